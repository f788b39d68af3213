"""Range coding of a block from its sensor's symbols alone, in integer arithmetic.

The first bit selects the model. The encoder tries each one, and sends the shortest code.
"""

import numpy as np

from rokstad.arrays import ByteArray, IntArray, kernel
from rokstad.codec.difference_coder import code_differences
from rokstad.codec.linear_coder import choose_header, code_linear_block
from rokstad.codec.quantizer import MISSING
from rokstad.codec.range_coder import CODER_SIZE, code_bits, finish_encoder, start_coder

# No model takes more bytes than this for a symbol.
_MAX_TRIAL_BYTES_PER_SYMBOL = 14
_DIFFERENCES = -1


@kernel
def code_block(
    symbols: IntArray, previous: int, data: ByteArray, header: int, is_decoding: bool
) -> int:
    """Decode `data` into zero `symbols`, or encode them there and return the size."""
    coder = np.empty(CODER_SIZE, np.int64)
    start_coder(coder, data, is_decoding)
    if code_bits(coder, data, int(header != _DIFFERENCES), np.int64(1).item()):
        code_linear_block(coder, data, symbols, previous, header)
    else:
        code_differences(coder, data, symbols, previous)
    return 0 if is_decoding else finish_encoder(coder, data)


def encode_block(symbols: IntArray, previous: int = MISSING) -> bytes:
    """Return the code of `symbols`. Appending zero bytes does not change its meaning.

    If the `previous` symbol is an index, the models start from it, which saves a literal.
    """
    linear = choose_header(np.append(previous, symbols))
    data = np.empty(_MAX_TRIAL_BYTES_PER_SYMBOL * (len(symbols) + 1), np.uint8)
    codes = (
        data[: code_block(symbols.copy(), previous, data, header, False)].tobytes()
        for header in (_DIFFERENCES, linear, linear | 1)
    )
    return min(codes, key=len)


def decode_block(code: bytes, length: int, previous: int = MISSING) -> IntArray:
    """Return `length` unverified symbols. Every byte string decodes to some block."""
    symbols = np.zeros(length, np.int64)
    code_block(symbols, previous, np.frombuffer(bytearray(code), np.uint8), 0, True)
    return symbols
