"""Acknowledgements after an owner has continued from a rolled-back checkpoint."""

import asyncio
from itertools import permutations
from unittest.mock import AsyncMock, Mock

import pytest

from rokstad.alarms.acknowledgements import AcknowledgementSet
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.state import CHECKPOINT_KEY
from rokstad.errors import UnavailableError
from rokstad.node.alarms.commits import StateCommitter
from rokstad.node.link_evaluation import Checkpoint
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LinkSummary
from tests.support.alarms import NOW, MonitorHarness


def acknowledge_alarms(harness):
    harness.acknowledge_alarms()
    saved, log = AcknowledgementSet(), harness.state.log
    saved.merge_chunk(None, log.get_entries(0, log.next_sequence))
    return saved


@pytest.mark.parametrize("has_old_alarm", [False, True])
@pytest.mark.parametrize(
    ("start", "values", "is_restored"),
    [(102, [12, 13], True), (102, [0, 11], False), (50, [0, 11, 0], False)],
)
def test_acknowledgement_is_restored_unless_the_alarm_recurred(
    has_old_alarm, start, values, is_restored
):
    harness = MonitorHarness([LimitRule(name="high", high=10)])
    harness.add_values(100, [0, 11])
    if has_old_alarm:
        harness.commit_state()
    saved = acknowledge_alarms(harness)

    harness.fail_over()
    harness.add_values(start, values)
    assert [alarm.acknowledgement for alarm in harness.get_open_alarms()] == [None]
    saved.restore_acknowledgements(harness.state)
    (alarm,) = harness.get_open_alarms()
    assert (alarm.acknowledgement is not None) == is_restored


def test_different_events_with_one_sequence_number_have_different_ids():
    harness = MonitorHarness([LimitRule(name="high", high=10)])
    harness.add_values(100, [0, 11])
    harness.commit_state()
    events = []
    for cleared_at in (None, 102, 103):
        harness.fail_over()
        if cleared_at is None:
            harness.acknowledge_alarms()
        else:
            harness.state.table.clear_alarm(0, "high", cleared_at, now=NOW)
        events.append(harness.state.log.get_tail()[-1])
    assert len({(event.alarm.id, event.sequence) for event in events}) == 1
    assert len({event.id for event in events}) == 3


@pytest.mark.parametrize("values", [[15], [15, 0]])
def test_live_peak_of_a_backfilled_alarm_does_not_prevent_restoration(values):
    harness = MonitorHarness([LimitRule(name="high", high=10)])
    harness.add_values(100, [0, 11])
    harness.add_values(50, [0, 11, 0])
    harness.commit_state()
    saved = acknowledge_alarms(harness)
    harness.fail_over()
    harness.add_values(102, values)
    saved.restore_acknowledgements(harness.state)
    (alarm,) = harness.state.table.get_alarms()
    assert alarm.is_backfilled and alarm.acknowledgement


@pytest.mark.parametrize("later_values", [[11], [15], [0]])
def test_acknowledgement_is_restored_for_any_order_of_the_blocks_that_it_covered(later_values):
    blocks = [(100, [0, 11, 0]), (103, [0, 13, 12]), (106, [14, 0, 0]), (109, [0, 0, 11])]
    original = MonitorHarness([LimitRule(name="high", high=10)])
    for start, values in blocks:
        original.add_values(start, values)
    saved = acknowledge_alarms(original)
    for order in permutations([*blocks, (112, later_values)]):
        for first_restoration in range(len(order)):
            harness = MonitorHarness(original.rules)
            for index, (start, values) in enumerate(order):
                harness.add_values(start, values)
                if index >= first_restoration:
                    saved.restore_acknowledgements(harness.state)
            assert all(alarm.acknowledgement for alarm in harness.get_open_alarms()), order


@pytest.mark.parametrize("later_values", [[11], [0]])
def test_acknowledgement_is_restored_after_backfill_has_moved_the_start(later_values):
    harness = MonitorHarness([LimitRule(name="high", high=10)])
    harness.add_values(100, [11, 11])
    saved = acknowledge_alarms(harness)
    harness.fail_over()
    harness.add_values(97, [0, 11, 11])
    harness.add_values(102, later_values)
    saved.restore_acknowledgements(harness.state)
    (alarm,) = harness.state.table.get_alarms()
    assert alarm.started_at == 98 and alarm.acknowledgement


def test_acknowledgement_is_not_restored_onto_an_earlier_excursion():
    original = MonitorHarness([LimitRule(name="high", high=10)])
    original.add_values(100, [11, 11])
    saved = acknowledge_alarms(original)
    harness = MonitorHarness(original.rules)
    harness.add_values(50, [0, 11])
    saved.restore_acknowledgements(harness.state)
    assert [alarm.acknowledgement for alarm in harness.get_open_alarms()] == [None]


def test_acknowledgement_that_backfill_withdrew_is_not_restored():
    harness = MonitorHarness([LimitRule(name="high", high=10)])
    harness.add_values(100, [0, 11])
    saved = acknowledge_alarms(harness)
    harness.add_values(103, [11, 0])
    harness.add_values(102, [15])
    saved.restore_acknowledgements(harness.state)
    assert [alarm.acknowledgement for alarm in harness.get_open_alarms()] == [None]


def test_failed_commit_shows_no_alarm_and_is_reported_until_a_retry_succeeds():
    harness, owned = MonitorHarness([]), OwnedLink("link", Epoch(1, 1), LinkSummary())
    write_state = AsyncMock(side_effect=[UnavailableError("the disks are full"), None])
    data_plane = Mock(
        owned_links={"link": owned}, write_state=write_state, write_records=AsyncMock()
    )
    committer = StateCommitter(
        data_plane,
        owned,
        Checkpoint(data_plane, owned, CHECKPOINT_KEY),
        harness.state,
        lambda _: None,
    )
    harness.add_values(0, [-7999])
    with pytest.raises(UnavailableError):
        asyncio.run(committer.commit_if_due())
    assert committer.is_failing and not committer.open_alarms
    asyncio.run(committer.commit_if_due())
    assert committer.open_alarms and not committer.is_failing
