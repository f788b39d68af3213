"""Each checker of the real devices rejects a history that violates its promise."""

import math

import numpy as np
import pytest

from tests.faults.checkers import DEVICE_CHECKERS
from tests.faults.history import (
    DEVICE_VALUE_RANGE,
    READING_DTYPE,
    Acknowledgement,
    Audit,
    Device,
    History,
    Query,
    Schedule,
    State,
    Workload,
)

# Sensor 0 has device 0 until second 7, and then device 1. Sensor 1 has device 2.
ROWS = [
    (0, 5, 5.04, State.OK),
    (0, 6, 5.96, State.OK),
    (0, 7, np.nan, State.NO_READING),
    (0, 8, DEVICE_VALUE_RANGE + 8.99, State.OK),
    (1, 5, 2 * DEVICE_VALUE_RANGE + 5, State.OK),
]


@pytest.fixture
def history():
    samples = np.full((2, 10), np.nan)
    return History(
        Workload(["a", "b"], ["link", "link"], 0, samples, 250, first_seconds={0: 5, 1: 5}),
        audits=[Audit("the last fault", math.inf, np.array(ROWS, READING_DTYPE))],
        tick_times={"link": np.arange(10) + 1.0},
        schedules=[Schedule("link", "beacon", [(0, 20)])],
        devices=[
            Device(0, 0, np.array([5.0, 6.0, 7.0]), [Acknowledgement(0, 5, 6, 9)], end=7),
            Device(1, 0, np.array([8.99])),
            Device(2, 1, np.array([5.0, 5.3])),
        ],
    )


def list_failed_checkers(history):
    return [name for name, checker in DEVICE_CHECKERS.items() if any(checker(history))]


def add_query(history, row, started_at=1.0):
    readings = np.array([row], READING_DTYPE)
    history.queries.append(
        Query(started_at, started_at + 1, [row[0]], row[1], row[1] + 1, readings)
    )


def test_uncertain_time_is_a_violation(history):
    add_query(history, (0, 5, 5.04, State.UNCERTAIN))
    assert "timestamps" in list_failed_checkers(history)


def test_valid_history_has_no_violation(history):
    assert list_failed_checkers(history) == []


@pytest.mark.parametrize(
    ("second", "value"),
    [(10, ROWS[3][2]), (7, ROWS[3][2]), (86_405, 5.0), (5, 5.06), (5, ROWS[4][2]), (5, np.nan)],
)
def test_wrong_time_value_or_device_violates_timestamps(history, second, value):
    add_query(history, (0, second, value, State.OK))
    assert list_failed_checkers(history) == ["timestamps"]


@pytest.mark.parametrize(
    ("second", "state"), [(6, State.NO_READING), (6, State.LOST), (7, State.LOST)]
)
def test_false_state_in_any_result_violates_device_samples(history, second, state):
    add_query(history, (0, second, np.nan, state))
    assert list_failed_checkers(history) == ["device_samples"]


def test_hidden_sample_violates_device_samples(history):
    history.address_readings = np.array([(1, 6, ROWS[4][2] + 1, State.OK)], READING_DTYPE)
    history.devices[2].sample_times = np.array([5.0, 6.0])
    assert list_failed_checkers(history) == ["device_samples"]


def test_acknowledgement_after_the_installation_violates_device_samples(history):
    history.devices[0].acknowledgements.append(Acknowledgement(0, 6, 8, 9))
    assert list_failed_checkers(history) == ["device_samples"]


@pytest.mark.parametrize(
    ("address_rows", "end_undone_at", "expected"),
    [
        ([(0, 8, 8.0, State.OK)], 8.5, []),
        ([(0, 8, 8.0, State.OK)], None, ["device_samples"]),
        ([], 8.5, ["device_samples"]),
    ],
)
def test_acknowledged_sample_that_a_successor_replaced_needs_its_address_query(
    history, address_rows, end_undone_at, expected
):
    history.devices[0].end_undone_at = end_undone_at
    history.devices[0].sample_times = np.array([5.0, 6.0, 8.0])
    history.devices[0].acknowledgements.append(Acknowledgement(0, 8, 9, 9))
    history.restore_periods.append((8.0, 9.5))
    history.address_readings = np.array(address_rows, READING_DTYPE)
    assert list_failed_checkers(history) == expected


@pytest.mark.parametrize(
    ("end_undone_at", "expected"),
    [(3.0, []), (1.5, ["device_samples"]), (None, ["device_samples"])],
)
def test_delivered_sample_may_be_denied_only_before_a_restore(history, end_undone_at, expected):
    history.devices[0].end_undone_at = end_undone_at
    history.audits[0].readings[2] = row = (0, 7, 7.0, State.OK)
    add_query(history, ROWS[2])
    add_query(history, row, started_at=5.0)
    assert list_failed_checkers(history) == expected


@pytest.mark.parametrize(("second", "expected"), [(6, []), (5, ["device_samples"])])
def test_abandoned_device_loses_only_unacknowledged_samples(history, second, expected):
    history.devices[0].is_abandoned = True
    history.audits[0].readings[second - 5] = (0, second, np.nan, State.LOST)
    assert list_failed_checkers(history) == expected


@pytest.mark.parametrize(("end", "expected"), [(5.5, []), (4.5, ["device_query_completeness"])])
def test_query_may_be_incomplete_only_during_a_restore(history, end, expected):
    add_query(history, ROWS[0])
    add_query(history, (0, 5, np.nan, State.UNDECODED), started_at=5.0)
    history.restore_periods.append((3.0, end))
    assert list_failed_checkers(history) == expected


@pytest.mark.parametrize(("offset", "is_violation"), [(-0.1, False), (0.1, True)])
def test_sample_acknowledged_before_a_restore_may_never_be_denied(history, offset, is_violation):
    device, acknowledgement = history.devices[0], Acknowledgement(0, 7, 8, 8)
    device.acknowledgements.append(acknowledgement)
    device.end_undone_at = history.get_receipt_time(acknowledgement) + offset
    history.audits[0].readings[2] = 0, 7, 7.0, State.OK
    add_query(history, ROWS[2])
    assert ("device_samples" in list_failed_checkers(history)) == is_violation


@pytest.mark.parametrize(
    ("seconds", "expected"), [([5, 6], []), ([6], ["device_samples"]), ([5, 7], ["timestamps"])]
)
def test_two_samples_within_the_error_bound_are_matched_in_order(history, seconds, expected):
    history.devices[2].sample_times = np.array([4.98, 5.03])
    rows = [(1, second, ROWS[4][2], State.OK) for second in seconds]
    history.audits[0] = history.audits[0]._replace(
        readings=np.array(ROWS[:4] + rows, READING_DTYPE)
    )
    assert [name for name in list_failed_checkers(history) if name != "device_order"] == expected


def test_sample_in_two_seconds_of_different_results_violates_timestamps(history):
    add_query(history, (1, 6, ROWS[4][2], State.OK))
    assert "timestamps" in list_failed_checkers(history)


def test_link_without_a_logged_schedule_violates_radio_budget(history):
    history.schedules.clear()
    assert list_failed_checkers(history) == ["device_radio_budget"]
