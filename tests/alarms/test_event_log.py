"""Retention of the alarm log."""

import pytest
from msgspec.structs import replace

from rokstad.alarms.chunks import CHUNK_ENTRY_COUNT, decode_entries
from rokstad.alarms.event_log import (
    END_SEQUENCE,
    MAX_PAGE_COUNT,
    PAGE_EVENT_COUNT,
    RETAINED_PAGE_COUNT,
)
from rokstad.alarms.log_query import LogQuery, LogScan, merge_log_parts, parse_log_cursor
from rokstad.alarms.model import Trigger
from rokstad.alarms.rules import DEFAULT_RULES, LimitRule
from rokstad.alarms.state import CHECKPOINT_KEY, UNSENT_KEY, LinkAlarmState
from rokstad.alarms.views import create_event_view
from rokstad.configuration.actions import OperatorAction
from rokstad.delivery.selection import Selection
from tests.support.alarms import NOW, MonitorHarness


def create_harness(event_count, channels, *, has_archive=True):
    harness = MonitorHarness(DEFAULT_RULES)
    harness.has_archive = has_archive
    harness.state.log.set_channels(channels)
    table, trigger = harness.state.table, Trigger("no_data", "warning", "rule", 600)
    for second in range(event_count):
        if second % 2:
            table.clear_alarm(0, "no_data", second, now=NOW + second // 7)
        else:
            table.raise_alarm(0, trigger, second, now=NOW + second // 7)
    harness.commit_state()
    harness.commit_state()
    return harness


def get_sequences_after_failover(harness):
    harness.fail_over()
    return [event.sequence for event in harness.state.log.get_committed_events()]


def test_log_retains_newest_events_in_bounded_number_of_records():
    event_count = (RETAINED_PAGE_COUNT + 3) * PAGE_EVENT_COUNT + 5
    harness = create_harness(event_count, [])
    assert len(harness.records) == RETAINED_PAGE_COUNT + 1
    assert get_sequences_after_failover(harness) == list(range(3 * PAGE_EVENT_COUNT, event_count))


def test_log_retains_unsent_events_up_to_its_limit_and_counts_all():
    event_count = (MAX_PAGE_COUNT + 1) * PAGE_EVENT_COUNT
    harness = create_harness(event_count, ["unreachable"])
    assert harness.state.log.count_unsent_entries("unreachable") == event_count
    assert get_sequences_after_failover(harness) == list(range(PAGE_EVENT_COUNT, event_count))


def test_log_overwrites_no_event_before_it_is_archived():
    event_count = (RETAINED_PAGE_COUNT + 3) * PAGE_EVENT_COUNT
    harness = create_harness(event_count, [], has_archive=False)
    assert get_sequences_after_failover(harness) == list(range(event_count))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, range(5000)),
        ({"start": int(NOW) + 100, "end": int(NOW) + 300}, range(700, 2100)),
        ({"start": 1023, "end": 1025, "clock": "sampled"}, range(1023, 1025)),
    ],
)
def test_pages_list_each_selected_event_once_and_skip_the_other_chunks(fields, expected):
    harness, sequences = create_harness(5000, []), []
    query = LogQuery(Selection(), limit=600, **fields)
    while query:
        scan, read_count = LogScan(query), 0
        for chunk in reversed(harness.chunks.values()):
            if scan.needs_chunk(chunk.header):
                scan.add_entries(decode_entries(chunk), harness.sensors)
                read_count += 1
        assert read_count <= 2 + query.limit // CHUNK_ENTRY_COUNT
        page = merge_log_parts([scan.create_part()], query.limit)
        sequences += [event.sequence for event in page.events]
        query = page.next_cursor and replace(query, before=parse_log_cursor(page.next_cursor))
    assert sequences == list(reversed(expected))


def test_actions_survive_in_pages_and_appear_once_for_all_links():
    harness = create_harness(0, [])
    harness.state.log.append_action(
        OperatorAction(type="note", user="a", wall_time=1.0, message="")
    )
    for second in range(PAGE_EVENT_COUNT):
        harness.add_values(2 * second, [-7999, 0])
        harness.commit_state()
    harness.fail_over()
    scan = LogScan(LogQuery(Selection()))
    scan.add_entries(harness.state.log.get_committed_entries(), harness.sensors)
    assert [each.type for each in merge_log_parts([scan.create_part()] * 2, 999).actions] == [
        "note"
    ]


def test_uncommitted_event_is_not_visible():
    harness = MonitorHarness([])
    harness.add_values(0, [-7999])
    assert harness.state.log.get_committed_events() == [] != harness.get_events()


def test_event_that_a_rollback_renumbers_keeps_its_id():
    views = []
    for has_action in (False, True):
        harness = create_harness(1, [])
        log, table = harness.state.log, harness.state.table
        if has_action:
            log.append_action(OperatorAction(type="note", user="a", wall_time=1.0, message=""))
        else:
            table.raise_alarm(0, Trigger("invalid_value", "warning", "rule"), 1, now=NOW)
        table.clear_alarm(0, "no_data", 2, now=NOW)
        harness.commit_state()
        views.append(create_event_view(log.get_committed_events()[-1], harness.sensors))
    assert views[0].sequence != views[1].sequence
    assert views[0].id == views[1].id


def test_ids_depend_on_neither_the_blocks_nor_the_other_sensors():
    ids = []
    for addresses, length in (([0, 1], 1), ([1, 0], 4)):
        harness = MonitorHarness([LimitRule(name="high", high=10)], 2)
        for address in addresses:
            for start in range(0, 4, length):
                harness.add_values(start, [0, 11, 12, 0][start : start + length], address)
        harness.commit_state()
        ids.append({(each.id, each.alarm.id) for each in harness.state.log.get_committed_events()})
    assert ids[0] == ids[1] and len(ids[0]) == 4


def test_rule_that_is_set_again_raises_under_new_ids():
    harness = MonitorHarness([], 100)
    for address in range(100):
        harness.add_values(0, [11], address)
    for _ in range(9):
        harness.set_rules([LimitRule(name="high", high=10)])
        harness.set_rules([])
        harness.acknowledge_alarms()
        harness.commit_state()
        harness.commit_state()
        harness.fail_over()
    events = [event for chunk in harness.chunks.values() for event in decode_entries(chunk)]
    assert len(events) == len({each.id for each in events}) == 2700
    assert len({each.alarm.id for each in events}) == 900


def test_corrected_start_and_end_are_events_of_the_same_alarm():
    harness = MonitorHarness([LimitRule(name="high", high=10)])
    harness.add_values(0, [0])
    harness.add_newest_reading(10, 11)
    harness.acknowledge_alarms()
    harness.add_newest_reading(20, 0)
    values = [0] * 3 + [11] * 14 + [0] * 4
    for start in range(1, 21, 2):
        harness.add_values(start, values[start : start + 2])
    harness.commit_state()
    *_, start, end = events = harness.state.log.get_committed_events()
    assert [each.type for each in events[2:]] == ["cleared", "corrected", "corrected"]
    assert (start.sample.second, end.alarm.started_at, end.alarm.cleared_at) == (3, 3, 17)
    assert len({each.alarm.id for each in events}) == 1 and end.alarm.acknowledgement
    assert not any(each.is_silent for each in events)


def test_confirmed_notifications_amend_only_their_own_checkpoint():
    harness = create_harness(3, ["hook"])
    checkpoint = harness.records[CHECKPOINT_KEY]
    saved = {"hook": list(harness.state.log.unsent_ranges["hook"])}
    confirmed = harness.state.log.unsent_ranges = {"hook": [(3, END_SEQUENCE)]}
    harness.records[UNSENT_KEY] = harness.state.encode_unsent_ranges(checkpoint)
    assert LinkAlarmState("link", harness.records).log.unsent_ranges == confirmed != saved
    harness.records[UNSENT_KEY] = harness.state.encode_unsent_ranges(b"of another owner")
    assert LinkAlarmState("link", harness.records).log.unsent_ranges == saved
