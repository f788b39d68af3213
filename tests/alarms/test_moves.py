"""A series that moves to another link keeps its alarms, persistence runs and rate window."""

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.alarms.moves import Predecessor
from rokstad.protocol.inventory import Change
from tests.alarms.test_series import HIGH, RATE, list_periods
from tests.support.alarms import NOW, MonitorHarness

MOVE_SECOND = 150


def create_links(rule):
    old = MonitorHarness([rule], valid_until=MOVE_SECOND)
    old.series_starts[0] = 0
    return old, MonitorHarness([rule], valid_from=MOVE_SECOND, changes=(Change("moved", "", 0),))


def transfer_series(old, new):
    new.commit_state()
    new.fail_over()
    new.state.predecessors = {0: Predecessor(old.sensors[0])}
    for harness in (old, new):
        harness.set_rules(harness.rules)
        harness.monitor.check_timeouts(MOVE_SECOND, now=NOW)
    if request := new.monitor.handovers.create_request(0):
        handover = replace(old.monitor.handovers.export_series(request), blocks=old.blocks)
        new.monitor.handovers.continue_series(0, handover, now=NOW)


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("value", [9, 20])
def test_alarm_continues_with_its_start_peak_and_acknowledgement(value, is_late):
    old, new = create_links(HIGH)
    old.add_values(0, [0] * 100 + [20, 30] + [20] * 28)
    old.acknowledge_alarms()
    if not is_late:
        transfer_series(old, new)
    new.add_values(150, [value] * 10)
    transfer_series(old, new)
    old.add_values(130, [20] * 20)
    transfer_series(old, new)
    (alarm,) = new.get_open_alarms()
    assert (alarm.started_at, alarm.peak.second, alarm.occurrence_count) == (100, 101, 1)
    assert alarm.is_active and alarm.acknowledgement and not old.get_open_alarms()
    new.add_values(160, [0])
    assert not new.get_open_alarms()


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(("count", "expected"), [(49, []), (50, [(100, 200)])])
def test_persistence_counts_the_readings_of_both_links(count, expected, is_late):
    old, new = create_links(replace(HIGH, persistence_seconds=100))
    old.add_values(0, [0] * 100 + [20] * 50)
    if not is_late:
        transfer_series(old, new)
    new.add_values(150, [20] * count + [0])
    transfer_series(old, new)
    assert list_periods(new) == expected


def test_rate_window_spans_the_move():
    (old, new), unmoved = create_links(RATE), MonitorHarness([RATE])
    values = 0.06 * np.clip(np.arange(300), 100, 200)
    unmoved.add_values(0, values)
    old.add_values(0, values[:150])
    transfer_series(old, new)
    new.add_values(150, values[150:])
    assert list_periods(new) == list_periods(unmoved) != []
