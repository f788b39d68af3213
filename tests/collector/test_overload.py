"""A link that falls behind stays efficient and fair, and catches up."""

import math

import numpy as np
import pytest

from rokstad.formats.scenario import RadioOutage, RadioSettings, WeakPath
from rokstad.protocol.rates import Mode
from tests.support.link import LINK, LinkRun, create_values

BURSTS = {"loss": 0.0}


def create_bursts(seed):
    """Return 15% loss in bursts of 10 s. The radio's own would differ with the traffic."""
    durations = np.random.default_rng(seed).exponential((10 * 0.85 / 0.15, 10), (40, 2))
    starts = durations.cumsum()[::2]
    return [
        RadioOutage(LINK, round(start), math.ceil(duration))
        for start, duration in zip(starts, durations[:, 1], strict=True)
    ]


@pytest.mark.parametrize(
    ("sensor_count", "budget", "options", "seeds"),
    [
        (100, 60, {}, [1]),
        (100, 100, {"loss": 0.3}, [1]),
        (60, 160, {"loss": 0.55}, [1]),
        (60, 160, {"loss": 0.55}, [1, 2, 3]),
        (100, 80, BURSTS, [1]),
        (100, 80, BURSTS, [1, 2, 3]),
        (100, 80, {"loss": 0.15, "burst_seconds": 10}, [1, 2, 3]),
        (80, 130, {"packet_overhead_bytes": 22}, [1]),
    ],
    ids=str,
)
def test_backlog_is_not_dearer_and_drains(sensor_count, budget, options, seeds):
    values, events = create_values(sensor_count, 1500), [RadioOutage(LINK, 400, 200)]
    byte_counts, ages = [], []
    for radio in (RadioSettings(each, **options) for each in (budget, 4 * budget)):
        runs = [
            LinkRun(
                values, radio=radio, seed=seed,
                events=events + (create_bursts(seed) if options is BURSTS else []),
            ).run_to_completion()
            for seed in seeds
        ]  # fmt: skip
        byte_counts.append(sum(run.byte_counts.total() for run in runs))
        ages.append(np.median([run.ages[1300:1420] for run in runs]))
    assert byte_counts[0] <= 1.1 * byte_counts[1] and ages[0] <= ages[1] + 10


@pytest.mark.parametrize("loss", [0.0, 0.1, 0.3])
def test_backlog_uses_the_airtime_and_keeps_the_newest_readings_current(loss):
    events = [RadioOutage(LINK, 400, 700)]
    run = LinkRun(create_values(200, 1400), radio=RadioSettings(loss=loss), events=events)
    for second in range(1180, 1300, 10):
        statuses = run.run_until(second).collector.get_sensor_statuses()
        ages = [run.field.second - each.newest_second for each in statuses]
        # Repeated losses can delay any one report.
        assert np.percentile(ages, 99 if loss else 100) <= 120 and max(ages) <= 150
    assert sum(run.byte_counts[second] for second in range(1130, 1270)) >= 0.8 * 250 * 140


def test_time_to_catch_up_is_estimated_soon_after_an_outage():
    events = [RadioOutage(LINK, 400, 600)]
    run = LinkRun(create_values(100, 2000), radio=RadioSettings(80), events=events).run_until(1090)
    status = run.collector.get_status()
    while run.collector.get_status().backlog_readings > 200:
        run.run_until(run.elapsed_seconds + 10)
    assert status.backlog_readings > 25_000
    assert 0.5 < status.catch_up_seconds / (run.elapsed_seconds - 1090) < 2


@pytest.mark.parametrize("fault", ["garbage", "weak_path", "long_absence"])
def test_impaired_sensors_do_not_delay_the_others(fault):
    values, events = create_values(100, 1500), []
    if fault == "garbage":
        values[400:, :8] = np.random.default_rng(1).normal(0, 1e12, (1100, 8))
    elif fault == "weak_path":
        events.append(WeakPath(LINK, 0, 9999, tuple(f"s{index}" for index in range(8)), 0.6))
    run = LinkRun(values, radio=RadioSettings(100), events=events).run_until(200)
    impaired_count = 60 if fault == "long_absence" else 8
    for device in run.field.devices[:60] if fault == "long_absence" else ():
        device.reboot(run.start + 1000)
    ages = run.run_until(1500).ages[400:1400, impaired_count:]
    assert ages.min() >= 0 and np.percentile(ages, 99) <= 62
    statuses = run.collector.get_sensor_statuses()[:impaired_count]
    assert max(run.field.second - each.newest_second for each in statuses) <= 120


def test_lossy_link_returns_to_standing_grants_after_a_disturbance():
    radio, events = RadioSettings(loss=0.2, corrupt=0.03), [RadioOutage(LINK, 400, 30)]
    run = LinkRun(create_values(120, 900), radio=radio, max_age=20, events=events)
    assert not run.run_until(450).collector.scheduler.is_leasing
    assert (run.run_until(600).ages[:580] < 0).sum() < 120
    assert sum(rate.coding is not None for rate in run.get_sensor_rates()) > 60
    assert run.run_until(880).collector.scheduler.is_leasing
    assert (run.ages[:860] < 0).sum() < 120


def test_increments_resolve_most_blocks_after_a_change_of_regime():
    values, other = create_values(100, 700), create_values(100, 700, seed=10)
    values[500:] += 0.6 * (other[500:] - other.mean(axis=0))
    run = LinkRun(values, radio=RadioSettings(loss=0.0)).run_until(500)
    fallback_count = run.counters["fallbacks"]
    assert run.run_until(650).counters["fallbacks"] - fallback_count < 15


def test_backlog_of_large_blocks_drains_through_a_narrow_link_that_corrupts_packets():
    radio = RadioSettings(64, loss=0.0, corrupt=0.15)
    run = LinkRun(1e5 * create_values(2, 900), radio=radio, events=[RadioOutage(LINK, 200, 700)])
    assert run.run_to_completion().elapsed_seconds < 2000


def test_backlog_drains_on_a_light_link_whose_standing_grants_carry_messages():
    values = np.random.default_rng(1).normal(0, 0.3, (1200, 100)).cumsum(axis=0)
    radio, events = RadioSettings(loss=0.1, corrupt=0.03), [RadioOutage(LINK, 400, 300)]
    run = LinkRun(values, radio=radio, max_age=20, events=events).run_until(400)
    modes = [rate.coding.mode for rate in run.get_sensor_rates() if rate.coding]
    assert modes.count(Mode.SELF_CONTAINED) > 80
    assert (run.run_until(1200).ages[:1100] >= 0).all()


def test_sensors_beyond_their_share_get_only_what_the_others_leave():
    values = create_values(100, 900)
    values[:, :10] = np.random.default_rng(1).normal(0, 1e12, (900, 10))
    run = LinkRun(values, radio=RadioSettings(100, loss=0.0)).run_until(400)
    byte_count = run.counters["granted_self_contained_bytes"]
    ages = run.run_until(900).ages[400:830, 10:]
    assert ages.min() >= 0 and np.percentile(ages, 99) <= 60
    assert run.counters["granted_self_contained_bytes"] - byte_count >= 0.4 * 100 * 500


def test_sensor_beyond_its_share_does_not_overtake_the_backlog():
    values = np.zeros((2700, 200))
    values[300:500, 0] = np.random.default_rng(1).normal(0, 1e12, 200)
    events = [RadioOutage(LINK, 200, 2000)]
    run = LinkRun(values, radio=RadioSettings(100, loss=0.0), events=events).run_until(2700)
    assert (run.ages[:2000] > 0).all()
    delivery_seconds = run.ages[:2000] + np.arange(2000)[:, None]
    # It would move the model's window past the others' blocks.
    assert (delivery_seconds[900:, 0] >= delivery_seconds[:-900, 1:].max(axis=1)).all()
