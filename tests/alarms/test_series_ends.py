"""An owner with an earlier configuration has collected a replaced device beyond its end."""

from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.rules import LimitRule
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.protocol.records import Block, NewestReading
from tests.support.alarm_owner import run_owners

RULES = (LimitRule(name="high", high=10),)
# The old device's values, of which those up to second 12 precede its sealed end.
VALUES = [0] * 5 + [15] + [0] * 5 + [20] + [999, 0, 999]
BLOCK = Block(0, 0, len(VALUES), pack_symbols(quantize_values(np.array(VALUES, float))))
NEWEST = NewestReading(0, 20, quantize_values(np.array([999.0])).item())


@pytest.fixture(autouse=True)
def _set_voted_time(monkeypatch):
    monkeypatch.setattr("rokstad.node.alarms.worker.vote_link_time", AsyncMock(return_value=[0]))


def replace_device(owner, end):
    (sensor,) = owner.sensors
    owner.sensors[:] = [
        replace(sensor, valid_until=end),
        replace(sensor, address=1, valid_from=end),
    ]


def list_peaks(owner):
    alarms = owner.worker.committer.open_alarms
    return [(round(each.peak.value), each.occurrence_count) for each in alarms]


@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize(("end", "expected_peak"), [(12, (20, 2)), (10, (15, 1)), (100, (999, 3))])
def test_only_readings_of_the_series_are_evaluated(tmp_path, is_queued, end, expected_peak):
    async def run_scenario(owner, _):
        owner.rules = RULES
        replace_device(owner, end)
        await owner.take_over(1)
        if is_queued:
            await owner.write_records("link", [BLOCK, NEWEST])
        else:
            owner.copy_records([BLOCK, NEWEST])
        await owner.run_step()
        assert list_peaks(owner) == [expected_peak]

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("record", [BLOCK, NEWEST], ids=["block", "newest"])
def test_returning_rule_is_not_compared_with_a_reading_after_the_end(tmp_path, record):
    async def run_scenario(owner, _):
        await owner.take_over(1)
        await owner.write_records("link", [record])
        await owner.run_step()
        owner.rules = RULES
        replace_device(owner, 12)
        await owner.take_over(2)
        assert list_peaks(owner) == []

    run_owners(tmp_path, run_scenario)
