"""Each checker rejects a history that violates its promise."""

from dataclasses import replace

import numpy as np
import pytest

from tests.faults.checkers import find_violations
from tests.faults.history import (
    AGGREGATE_DTYPE,
    ERROR_CODE,
    READING_DTYPE,
    Acknowledgement,
    AggregateResult,
    Audit,
    Batch,
    ConfirmedChange,
    EntryList,
    Gap,
    GapResult,
    History,
    LatestResult,
    Notification,
    Query,
    RateTable,
    RateVersion,
    Schedule,
    StalePacket,
    State,
    Stream,
    Workload,
)

SAMPLES = np.array([[1.0, np.nan, np.inf, 4.0]])
VERSION = RateVersion(7, "a", 1)


def create_readings(seconds=(0, 1, 2, 3)):
    values = SAMPLES[0, list(seconds)] + 0.049
    rows = [
        (0, second, value, State.NO_READING if np.isnan(value) else State.OK)
        for second, value in zip(seconds, values, strict=True)
    ]
    return np.array(rows, READING_DTYPE)


@pytest.fixture
def history():
    return History(
        Workload(["sensor"], ["link"], 0, SAMPLES, bytes_per_second=250),
        streams=[Stream("stream", [0], [Batch(1.0, create_readings())])],
        queries=[Query(2.0, 3.0, [0], 1, 3, create_readings([1, 2]))],
        latest_results=[LatestResult(0.5, 4.0, [0], create_readings([2]))],
        audits=[Audit("fault", 10, create_readings())],
        acknowledgements=[Acknowledgement(0, 0, 4, 9.5)],
        rate_tables=[RateTable("link", 7, {"sensor": VERSION}, 1.0, 2.0)],
        stale_packets=[StalePacket(0, 3)],
        schedules=[Schedule("link", "first", [(0, 200), (800_000, 50), (1_000_000, 1)])],
        tick_times={"link": np.arange(10) + 0.25},
        healed_second=3,
    )


def test_valid_history_has_no_violation(history):
    assert find_violations(history) == {}


@pytest.mark.parametrize(("completed_at", "expected"), [(10, ["durability"]), (9, [])])
def test_later_audit_does_not_mask_an_acknowledged_loss(history, completed_at, expected):
    history.audits.insert(0, Audit("earlier", completed_at, create_readings([0, 1, 2])))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    "row",
    [
        (0, 0, 1.051, State.OK),
        (0, 0, np.nan, State.OK),
        (0, 1, 0.0, State.OK),
        (0, 2, -np.inf, State.OK),
        (0, 0, np.nan, State.NO_READING),
        (0, 0, np.nan, State.LOST),
    ],
)
def test_incorrect_reading_violates_error_bound(history, row):
    history.streams[0].batches[0].readings[row[1]] = row
    assert list(find_violations(history)) == ["error_bound"]


@pytest.mark.parametrize("seconds", [[1, 0, 2, 3], [0, 1, 3], [0, 1, 1, 2], [1, 2, 3]])
def test_swap_gap_or_repeat_violates_order(history, seconds):
    history.streams[0].batches = [Batch(1.0, create_readings([second])) for second in seconds]
    assert list(find_violations(history)) == ["order"]


def test_loss_of_a_streamed_reading_violates_durability(history):
    history.audits = [Audit("fault", 9, create_readings([0, 1, 2]), disconnected_at=1.5)]
    assert list(find_violations(history)) == ["durability"]


def test_stream_that_passes_an_undecoded_reading_violates_order(history):
    history.streams[0].batches[0].readings[0] = (0, 0, np.nan, State.UNDECODED)
    assert list(find_violations(history)) == ["order"]


def test_delivered_stale_packet_violates_rate_versions(history):
    history.audits[0].readings["value"][3] += 0.2
    assert list(find_violations(history)) == ["error_bound", "rate_versions"]


@pytest.mark.parametrize("version", [VERSION._replace(counter=0), VERSION._replace(nonce="b")])
def test_decreased_or_ambiguous_version_violates_rate_versions(history, version):
    history.rate_tables.append(RateTable("link", 8, {"sensor": version}, 3.0, 4.0))
    assert list(find_violations(history)) == ["rate_versions"]


@pytest.mark.parametrize(("epoch", "started_at"), [(7, 1.5), (6, 3.0)])
def test_concurrent_request_or_deposed_owner_may_report_a_lower_version(history, epoch, started_at):
    versions = {"sensor": VERSION._replace(epoch=6)}
    history.rate_tables.append(RateTable("link", epoch, versions, started_at, 4.0))
    assert find_violations(history) == {}


def test_incorrect_latest_value_violates_error_bound(history):
    history.latest_results[0].readings["value"] = 0
    assert list(find_violations(history)) == ["error_bound"]


@pytest.mark.parametrize(("has_row", "expected"), [(True, []), (False, ["query_completeness"])])
def test_query_needs_a_row_for_a_second_that_only_latest_has_shown(history, has_row, expected):
    readings = np.array([(0, 2, np.nan, State.UNDECODED)] * has_row, READING_DTYPE)
    history.streams, history.queries = [], [Query(5.0, 6.0, [0], 2, 3, readings)]
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(("seconds", "expected"), [([3], []), ([2], ["latest"]), ([], ["latest"])])
def test_latest_needs_the_newest_delivered_reading(history, seconds, expected):
    history.latest_results.append(LatestResult(2.0, 3.0, [0], create_readings(seconds)))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    ("gaps", "expected"),
    [
        ([Gap(0, 0, 2, State.UNDECODED)], []),
        ([Gap(0, 0, 3, State.UNDECODED)], ["gaps"]),
        ([Gap(0, 0, 2, State.LOST)], ["gaps"]),
        ([Gap(0, 0, 1, State.UNDECODED)], ["gaps"]),
    ],
)
def test_gaps_are_exactly_the_unverified_seconds(history, gaps, expected):
    undecoded = np.array([(0, 1, np.nan, State.UNDECODED)], READING_DTYPE)
    history.streams, history.queries = [], [Query(7.0, 8.0, [0], 1, 2, undecoded)]
    history.gap_results.append(GapResult(5.0, 6.0, [0], gaps))
    history.queries.append(Query(0.5, 4.0, [0], 2, 3, create_readings([2])))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(("gap_end", "expected"), [(3, []), (1, ["gaps"])])
def test_gaps_reach_a_second_that_only_latest_has_shown(history, gap_end, expected):
    undecoded = np.array([(0, 1, np.nan, State.UNDECODED)], READING_DTYPE)
    history.streams, history.acknowledgements = [], []
    history.queries = [Query(7.0, 8.0, [0], 1, 2, undecoded)]
    history.gap_results.append(GapResult(5.0, 6.0, [0], [Gap(0, 0, gap_end, State.UNDECODED)]))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ([(0, 0, (1.049, np.inf, np.inf), (3, 1, 0, 0), 0)], []),
        ([(0, 0, (1.051, np.inf, np.inf), (3, 1, 0, 0), 0)], ["aggregates"]),
        ([(0, 0, (1.0, np.inf, np.inf), (4, 0, 0, 0), 0)], ["aggregates"]),
        ([(0, 0, (1.0, np.inf, np.inf), (2, 1, 1, 0), 0)], ["aggregates"]),
        ([], ["aggregates"]),
    ],
)
def test_aggregates_are_complete_and_within_the_error_bound(history, rows, expected):
    history.aggregate_results.append(AggregateResult(2.0, [0], 4, np.array(rows, AGGREGATE_DTYPE)))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    ("minimum", "invalid_count", "is_valid"), [(4, 1, True), (4, 0, False), (ERROR_CODE, 1, False)]
)
def test_aggregates_omit_and_count_an_error_code(history, minimum, invalid_count, is_valid):
    history.workload = replace(history.workload, samples=np.array([[ERROR_CODE, 4, 4, 4]]))
    rows = np.array([(0, 0, (minimum, 4, 4), (4, 0, 0, 0), invalid_count)], AGGREGATE_DTYPE)
    history.aggregate_results.append(AggregateResult(2.0, [0], 4, rows))
    assert ("aggregates" not in find_violations(history)) == is_valid


@pytest.mark.parametrize(
    ("sequence", "event_id", "expected"),
    [(0, "a", []), (1, "b", []), (0, "b", ["notifications"]), (2, "b", ["notifications"])],
)
def test_notifications_are_consecutive_or_exact_repeats(history, sequence, event_id, expected):
    history.notifications = [Notification("link", 0, "a"), Notification("link", sequence, event_id)]
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    ("sequences", "revertible_indices", "expected"),
    [
        ([0, 1, 0, 1, 2], {0, 1}, []),
        ([0, 0, 0], {0, 1}, []),
        ([0, 0, 0], {0, 2}, ["notifications"]),
        ([0, 1, 0], {0}, ["notifications"]),
        ([0, 1, 2, 0, 2], {0, 1, 2}, ["notifications"]),
    ],
)
def test_sequence_goes_back_only_over_revertible_events(
    history, sequences, revertible_indices, expected
):
    history.notifications = [
        Notification("link", sequence, str(index)) for index, sequence in enumerate(sequences)
    ]
    history.revertible_notifications = revertible_indices
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    ("events", "revertible_indices", "is_valid"),
    [
        ("a0 b0 a1", {0}, True),
        ("a0 b1 b0 a1 b0 a1 c2", {0, 1}, True),
        ("a0 a1", set(), False),
        ("a0 b0 a2", {0}, False),
        ("a0 a1", {0}, False),
        ("a0 b1 b0", {1}, False),
        ("a0 b1 b0 c2", {0, 1}, False),
        ("a0 b1 c2 d0 b1 e2 f3", {0, 1, 2}, True),
        ("a0 b1 c2 d0 e2 f3", {0, 1, 2}, False),
        ("a0 b1 c2 b1 d0 e2 f3", {0, 1, 2}, False),
    ],
)
def test_only_a_reverted_event_is_renumbered_and_leaves_no_gap(
    history, events, revertible_indices, is_valid
):
    """Each of `events` is an id and a sequence number."""
    history.notifications = [Notification("link", int(each[1]), each[0]) for each in events.split()]
    history.revertible_notifications = revertible_indices
    assert list(find_violations(history)) == ([] if is_valid else ["notifications"])


@pytest.mark.parametrize(
    ("events", "revertible_indices", "is_valid"),
    [
        ("a0 b1 c2 d0 b1' e2 f3", {0, 1, 2}, True),
        ("a0 b1 c2 d0 b1' b1 b1' e2 f3", {0, 1, 2}, True),
        ("a0 b1 c2 d0 b1 e2 f3", {0, 1, 2}, False),
        ("a0 b1 c2 d0 b1' e2 f3", {0, 2}, False),
        ("a0 b1 c2 a0' e2 f3", {0, 1, 2}, False),
        ("a0 b1 a0' c2", set(), True),
    ],
)
def test_late_repetition_is_not_an_event_that_is_found_again(
    history, events, revertible_indices, is_valid
):
    """Each id has its own alarm. A prime after the sequence number is a later `recorded_at`."""
    history.notifications = [
        Notification("link", int(each[1]), each[0], alarm_id=each[0], recorded_at=each[2:])
        for each in events.split()
    ]
    history.revertible_notifications = revertible_indices
    assert list(find_violations(history)) == ([] if is_valid else ["notifications"])


@pytest.mark.parametrize(
    ("sequences", "is_valid"),
    [
        ([0, 1, 2, 3, 2, 0, 1, 3, 4], True),
        ([0, 1, 2, 3, 2, 0, 3, 4], False),
        ([0, 1, 2, 1, 0, 2, 0, 2, 3], False),
        ([0, 1, 2, 1, 2, 3, 4, 5, 6, 0, 2, 3], False),
    ],
)
def test_alarms_overtake_each_other_after_a_rollback_but_leave_no_gap(history, sequences, is_valid):
    history.notifications = [
        Notification("link", sequence, str(index), alarm_id=str(index))
        for index, sequence in enumerate(sequences)
    ]
    history.revertible_notifications = set(range(len(sequences)))
    history.fault_start_indices = [9]
    assert list(find_violations(history)) == ([] if is_valid else ["notifications"])


@pytest.mark.parametrize(("alarm_id", "expected"), [("other", []), ("first", ["notifications"])])
def test_event_overtakes_only_those_of_other_alarms(history, alarm_id, expected):
    history.notifications = [
        Notification("link", 1, "b", alarm_id=alarm_id),
        Notification("link", 0, "a", alarm_id="first"),
    ]
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize("sequence", [0, None])
def test_two_events_with_one_id_violate_notifications(history, sequence):
    history.notifications = [
        Notification("link", sequence, "a", name) for name in ("raised", "cleared")
    ]
    history.revertible_notifications = {0}
    assert list(find_violations(history)) == ["notifications"]


@pytest.mark.parametrize(("started_at", "expected"), [(2.0, ["query_completeness"]), (0.5, [])])
def test_query_needs_readings_delivered_before_it_began(history, started_at, expected):
    history.queries.append(Query(started_at, 3.0, [0], 0, None, create_readings([0, 1, 2])))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(("started_at", "expected"), [(9.3, ["query_completeness"]), (9.2, [])])
def test_query_needs_readings_acknowledged_before_it_began(history, started_at, expected):
    history.streams = []
    history.queries.append(Query(started_at, 10.0, [0], 0, None, create_readings([0, 1, 2])))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize("is_gap", [False, True])
@pytest.mark.parametrize(
    ("received_at", "acknowledged_start", "expected"),
    [(3.5, 1, []), (3.0, 1, ["lost_readings"]), (3.5, 0, ["lost_readings"])],
)
def test_lost_reading_must_be_overwritten_and_unacknowledged(
    history, is_gap, received_at, acknowledged_start, expected
):
    history.workload.ring_seconds[0] = 3
    history.streams, history.acknowledgements = [], [Acknowledgement(0, acknowledged_start, 4, 9.5)]
    if is_gap:
        history.gap_results.append(GapResult(2.5, received_at, [0], [Gap(0, 0, 1, State.LOST)]))
    else:
        lost = np.array([(0, 0, np.nan, State.LOST)], READING_DTYPE)
        history.queries.append(Query(2.5, received_at, [0], 0, 1, lost))
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize(
    ("names", "expected"),
    [({"new"}, []), (set(), ["confirmed_changes"]), ({"old", "new"}, ["confirmed_changes"])],
)
def test_reverted_creation_or_removal_violates_confirmed_changes(history, names, expected):
    changes = [("old", True, 1.0), ("old", False, 3.0), ("new", True, 3.0)]
    history.confirmed_changes = [ConfirmedChange(*change) for change in changes]
    history.entry_lists = [EntryList("node", {"old"}, 2.0), EntryList("node", names, 4.0)]
    assert list(find_violations(history)) == expected


@pytest.mark.parametrize("transmission", [(800_000, 51), (799_999, 1), (None, 1)])
@pytest.mark.parametrize("is_on_air", [False, True])
def test_excess_byte_overlap_or_void_grant_violates_radio_budget(history, transmission, is_on_air):
    history.schedules = [Schedule("link", "first", [(0, 200), transmission], is_on_air)]
    assert list(find_violations(history)) == ["radio_budget"]


def test_two_beacons_that_order_480_bytes_into_one_second_violate_radio_budget(history):
    history.schedules = [
        Schedule("link", "first", [(0, 10), (3_000_000, 240)]),
        Schedule("link", "second", [(2_000_000, 10), (3_960_000, 240)]),
    ]
    expected = ["link: 480 bytes are ordered into second 3"]
    assert find_violations(history) == {"radio_budget": expected}


@pytest.mark.parametrize(
    ("link", "is_on_air", "expected"),
    [("link", True, ["radio_budget"]), ("link", False, []), ("other", True, [])],
)
def test_schedules_on_one_radio_must_not_overlap(history, link, is_on_air, expected):
    history.schedules.append(Schedule(link, "second", [(1_003_999, 1)], is_on_air))
    assert list(find_violations(history)) == expected


def test_stalled_stream_violates_liveness(history):
    history.streams[0].batches = [Batch(1.0, create_readings([0, 1]))]
    assert list(find_violations(history)) == ["liveness"]


@pytest.mark.parametrize("fields", [{"sensor_id": "other"}, {"condition": "low"}])
def test_renumbered_id_must_keep_its_sensor_and_condition(history, fields):
    history.notifications = [
        Notification("link", 0, "a"),
        Notification("link", 0, "b"),
        Notification("link", 1, "a", **fields),
    ]
    history.revertible_notifications = {0}
    assert list(find_violations(history)) == ["notifications"]
