"""Undecodable packets against shortened tags, so that undetected errors become frequent."""

import random
from collections import Counter
from unittest.mock import patch

import numpy as np

from rokstad.codec.quantizer import quantize_values
from rokstad.codec.self_contained import encode_block
from rokstad.codec.tags import compute_tag
from rokstad.collector.decoder import Decoder
from rokstad.collector.events import BlockId
from rokstad.collector.reception import Reception
from rokstad.collector.risk import RiskBudget
from rokstad.protocol import uplink
from rokstad.protocol.rates import INITIAL_RATE, Coding, Mode, Rate
from tests.support.link import LINK, LinkRun, create_values


def count_undetected_errors(mode, effective_bits, trial_count, seed=1):
    """Return how many wrong blocks the decoder accepts, and how many its own counter predicts."""
    run, rng = LinkRun(create_values(8, 300), max_age=20).run_until(200), random.Random(seed)
    key, start = run.config.derive_sensor_key(0), run.start + 150
    decoder, identity = Decoder(RiskBudget(8, 18, None), Counter()), uplink.Identity(key, 1)
    block = BlockId(start + 18, 0, start)
    group, index = run.neighbourhood.find_group(LINK, 0, start, block.end)
    prediction = group.predict_block(index, start, block.end)
    version, tree_seed = INITIAL_RATE.version, uplink.derive_seed(key, start)
    # The syndrome has far fewer bits than the block's entropy, so most candidates are wrong.
    coding = Coding(mode, 10 if mode == Mode.SYNDROME else 100, 62)
    rate = Rate(version, coding)
    original = quantize_values(run.values[150:168, 0].copy())
    header = encode_block(original)[:6]
    undetected_count = 0

    def compute_short_tag(*arguments):
        return compute_tag(*arguments) % 2**effective_bits

    with patch.object(uplink, "compute_tag", compute_short_tag):
        for _ in range(trial_count):
            symbols = original + rng.choices((-1, 0, 1), k=18)
            tag = uplink.compute_block_tag(identity, start, symbols, rate)
            if mode == Mode.SYNDROME:
                payload = uplink.encode_syndrome(
                    version, coding, tag, symbols, tree_seed, coding.size
                )
            else:
                body = header + rng.randbytes(10)
                payload = uplink.encode_message(version, coding, tag, body, coding.size)
            reception = Reception(block, identity, rate, payload)
            if mode == Mode.SYNDROME:
                actual = decoder.search_block(
                    block, reception, reception.lanes, group, prediction, is_thorough=True
                )
            else:
                actual = decoder.decode_message(block, reception, 1)
            undetected_count += actual is not None and not np.array_equal(actual, symbols)
    wrong_count = decoder.counters["wrong_candidates"]
    return undetected_count, wrong_count / (2**effective_bits - 1)
