"""The nodes that a thorough search spends on a syndrome that is far too short."""

from collections import Counter

import pytest

from rokstad.codec.quantizer import quantize_values
from rokstad.collector.decoder import Decoder, get_node_limit
from rokstad.collector.events import BlockId
from rokstad.collector.reception import Reception
from rokstad.collector.risk import RiskBudget
from rokstad.protocol import uplink
from rokstad.protocol.rates import INITIAL_RATE, Coding, Mode, Rate
from tests.support.link import LINK, LinkRun, create_values


@pytest.mark.parametrize(("size", "is_thorough"), [(9, False), (20, True)])
def test_thorough_search_needs_about_the_entropy_in_bits(size, is_thorough, monkeypatch):
    run = LinkRun(create_values(8, 300), max_age=20).run_until(200)
    key, start = run.config.derive_sensor_key(0), run.start + 150
    block, identity = BlockId(start + 18, 0, start), uplink.Identity(key, 1)
    group, index = run.neighbourhood.find_group(LINK, 0, start, block.end)
    rate = Rate(INITIAL_RATE.version, Coding(Mode.SYNDROME, size, 62))
    symbols, seed = quantize_values(run.values[150:168, 0].copy()), uplink.derive_seed(key, start)
    payload = uplink.encode_syndrome(rate.version, rate.coding, 0, symbols, seed, size)
    reception, node_limits = Reception(block, identity, rate, payload), []
    monkeypatch.setattr(
        "rokstad.codec.search.Search.find_candidate",
        lambda self: node_limits.append(self.node_limit),
    )
    Decoder(RiskBudget(8, 18, None), Counter()).search_block(
        block, reception, reception.lanes, group, group.predict_block(index, start, block.end),
        is_thorough=True,
    )  # fmt: skip
    assert node_limits == [get_node_limit(18, group.has_heavy_tails, is_thorough)]
