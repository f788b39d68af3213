import numpy as np
import pytest

from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.protocol.records import Block
from rokstad.protocol.value_batches import decode_blocks


def test_values_and_extremes_are_those_of_each_block_alone():
    samples = np.r_[np.random.default_rng(1).normal(0, 1000, 500), np.nan, -1e300, np.inf, np.nan]
    bounds = [0.05, 1e-5, 3.3]
    symbols = [quantize_values(samples, bound) for bound in bounds]
    blocks = [Block(7, 5, 5 + len(samples), pack_symbols(each)) for each in symbols]
    batch = decode_blocks(blocks, bounds)
    np.testing.assert_array_equal(
        batch.values, np.hstack([*map(reconstruct_values, symbols, bounds)])
    )
    assert batch.compute_extremes() == [[-1e300, np.inf, 2]] * 3


def test_block_with_another_number_of_symbols_is_refused():
    with pytest.raises(ValueError, match="blocks of 3 seconds have 2 symbols"):
        decode_blocks([Block(0, 0, 3, b"\0\0\x80")], [0.05])
