"""How the scheduler divides the airtime, as seen in its beacons."""

from collections import Counter

import numpy as np
import pytest

from rokstad.formats.scenario import RadioOutage, RadioSettings, WeakPath
from rokstad.protocol.grants import GrantKind
from tests.support.link import LINK, LinkRun, create_values


def list_grants(run, start):
    return [
        grant for each in run.beacons if each.second > run.start + start for grant in each.grants
    ]


def test_lease_lapses_in_an_outage_and_resumes_after_its_backlog():
    radio, events = RadioSettings(loss=0.0, packet_overhead_bytes=8), [RadioOutage(LINK, 300, 300)]
    run = LinkRun(create_values(100, 1000), radio=radio, events=events)
    states = [run.run_until(each).collector.scheduler.is_leasing for each in (300, 400, 630, 990)]
    assert states == [True, False, False, True]
    assert not any(kind == "up" and 420 < at / 1e6 - run.start < 600 for at, kind, _ in run.packets)
    assert run.ages[850:930].min() > 0 and np.percentile(run.ages[850:930], 99) <= 56


def test_backlog_advances_along_one_frontier_in_long_staggered_blocks():
    radio, events = RadioSettings(loss=0.0), [RadioOutage(LINK, 400, 1500)]
    # Constant values need no retries, which would reorder the blocks.
    run = LinkRun(np.zeros((2200, 200)), radio=radio, events=events).run_until(2200)
    blocks = [each for each in run.blocks if 800 < each.start - run.start < 1300]
    ends = np.array([block.end for block in blocks])
    assert (np.maximum.accumulate(ends) - ends).max() <= 56
    assert all(6 * 56 <= block.end - block.start <= 7 * 56 + 1 for block in blocks)
    assert max(Counter(ends.tolist()).values()) <= 4


def test_long_blocks_drain_the_lag_of_a_nearly_full_link():
    radio = RadioSettings(130, packet_overhead_bytes=12, loss=0.0)
    run = LinkRun(create_values(200, 1200), radio=radio).run_until(1200)
    assert sum(block.end - block.start > 70 for block in run.blocks) >= 150
    assert run.collector.scheduler.is_leasing
    assert run.ages[900:1100].min() > 0 and np.percentile(run.ages[900:1100], 99) <= 60


def test_throughput_stays_at_capacity_under_overload():
    values = np.random.default_rng(1).normal(0, 300, (600, 200))
    run = LinkRun(values, radio=RadioSettings(loss=0.0)).run_until(600)
    assert sum(run.byte_counts[second] for second in range(200, 600)) >= 0.8 * 250 * 400


@pytest.mark.parametrize(("loss", "expected_counts"), [(0.0, {1}), (0.3, {2, 3}), (0.6, {3, 4, 5})])
def test_beacon_is_repeated_as_often_as_the_loss_repays(loss, expected_counts):
    values = np.random.default_rng(1).normal(0, 30, (600, 200))
    run = LinkRun(values, radio=RadioSettings(loss=loss)).run_until(600)
    assert {beacon.copy_count for beacon in run.beacons[-30:]} <= expected_counts
    assert run.collector.scheduler.table.loss == pytest.approx(loss, abs=0.08)
    assert run.collector.scheduler.table.reachable_count >= 198


def test_absent_sensors_get_no_airtime_for_blocks():
    run = LinkRun(create_values(100, 900))
    for device in run.field.devices[:75]:
        device.reboot(run.start + 9999)
    kinds = Counter(
        each.terms.kind for each in list_grants(run.run_until(900), 600) if 0 < each.address < 75
    )
    assert set(kinds) == {GrantKind.CALL} and 3 * 74 <= kinds[GrantKind.CALL] <= 6 * 74


def test_status_shows_the_weak_sensor_the_saving_and_the_room():
    events = [WeakPath(LINK, 0, 9999, ("s7",), 0.6)]
    collector = LinkRun(create_values(60, 900), events=events).run_until(900).collector
    statuses, status = collector.get_sensor_statuses(), collector.get_status()
    weak = statuses.pop(7)
    assert weak.loss > 0.5 > max(each.loss for each in statuses)
    assert weak.retries_per_block > max(each.retries_per_block for each in statuses)
    assert weak.airtime_share > max(each.airtime_share for each in statuses)
    assert 0.4 < status.saving < 0.8 and 400 < status.spare_sensors < 800
