"""An owner with an earlier configuration has collected a replaced device beyond its end."""

import itertools
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.rules import LimitRule
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.protocol.inventory import Change, FieldChange
from rokstad.protocol.records import Block, LinkSummary, NewestReading
from rokstad.storage.summary import create_final_end
from tests.support.alarm_owner import run_owners

RULES = (LimitRule(name="high", high=10),)
# The old device's values, of which those up to second 12 precede its final end.
VALUES = [0] * 5 + [15] + [0] * 5 + [20] + [999, 0, 999]
BLOCK = Block(0, 0, len(VALUES), pack_symbols(quantize_values(np.array(VALUES, float))))
NEWEST = NewestReading(0, 20, quantize_values(np.array([999.0])).item())
FINAL_END = create_final_end(LinkSummary(), 0, 10, 12, 1)


@pytest.fixture(autouse=True)
def _set_voted_time(monkeypatch):
    monkeypatch.setattr("rokstad.node.alarms.worker.vote_link_time", AsyncMock(return_value=[0]))


def replace_device(owner, **old_fields):
    (sensor,) = owner.sensors
    owner.sensors[:] = [
        replace(sensor, valid_until=10, **old_fields),
        replace(sensor, address=1, valid_from=10),
    ]


def list_peaks(owner):
    alarms = owner.worker.committer.open_alarms
    return [(round(each.peak.value), each.occurrence_count) for each in alarms]


@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize(
    ("end_kind", "expected_peak"), [("final", (20, 2)), ("redated", (15, 1)), ("open", (999, 3))]
)
def test_only_readings_of_the_series_are_evaluated(tmp_path, is_queued, end_kind, expected_peak):
    async def run_scenario(owner, _):
        owner.rules = RULES
        replace_device(owner, is_end_redated=end_kind == "redated")
        owner.copy_records([FINAL_END] if end_kind == "final" else [])
        await owner.take_over(1)
        if is_queued:
            await owner.write_records("link", [BLOCK, NEWEST])
        else:
            owner.copy_records([BLOCK, NEWEST])
        await owner.run_step()
        assert list_peaks(owner) == [expected_peak]

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize("record", [BLOCK, NEWEST], ids=["block", "newest"])
def test_returning_rule_is_not_compared_with_a_reading_after_the_final_end(tmp_path, record):
    async def run_scenario(owner, _):
        await owner.take_over(1)
        await owner.write_records("link", [record])
        await owner.run_step()
        owner.rules = RULES
        replace_device(owner)
        owner.copy_records([FINAL_END])
        await owner.take_over(2)
        assert list_peaks(owner) == []

    run_owners(tmp_path, run_scenario)


@pytest.mark.parametrize(
    ("block_ends", "expected_peaks"), [([8], []), ([11], [(15, 1)]), ([8, 11], [(15, 1)])]
)
def test_preempted_installation_is_evaluated_once_it_has_begun(
    tmp_path, block_ends, expected_peaks
):
    async def run_scenario(owner, _):
        fields = (FieldChange("valid_from", "1970-01-01T00:00:10Z", "1970-01-01T00:00:03Z"),)
        change = Change(action="redated", recorded_at=3, user="kari", fields=fields)
        owner.rules = RULES
        owner.sensors[0] = replace(
            owner.sensors[0], valid_from=3, valid_until=3, is_end_redated=True, changes=(change,)
        )
        await owner.take_over(1)
        for start, end in itertools.pairwise([3, *block_ends]):
            symbols = pack_symbols(quantize_values(np.array(VALUES[start:end], float)))
            await owner.write_records("link", [Block(0, start, end, symbols)])
            await owner.run_step()
        assert list_peaks(owner) == expected_peaks

    run_owners(tmp_path, run_scenario)
