"""A backlog's packets carry the newest readings, and its blocks follow the throughput."""

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import quantize_values
from rokstad.formats.scenario import RadioOutage, RadioSettings, WeakPath
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import NewestReading
from tests.support.link import LINK, LinkRun, create_values


def list_newest_ages(run, seconds):
    return np.array([
        [
            run.start + second - each.newest_second
            for each in run.run_until(second).collector.get_sensor_statuses()
        ]
        for second in seconds
    ])  # fmt: skip


@pytest.mark.parametrize(("budget", "min_length", "max_length"), [(100, 120, 230), (200, 230, 393)])
def test_trailers_keep_the_newest_readings_current(budget, min_length, max_length):
    radio, events = RadioSettings(budget, packet_overhead_bytes=8), [RadioOutage(LINK, 400, 2000)]
    run = LinkRun(create_values(100, 3000), radio=radio, events=events).run_until(2520)
    report_count, block_count = run.counters["newest_packets"], len(run.blocks)
    assert np.percentile(list_newest_ages(run, range(2520, 2850, 3)), 99) <= 124
    blocks = run.blocks[block_count:]
    assert run.counters["newest_packets"] - report_count < 0.1 * len(blocks)
    assert min_length < np.median([block.end - block.start for block in blocks]) < max_length
    for address, reading in run.summary.newest.items():
        expected = quantize_values(run.values[reading.second - run.start, address : address + 1])
        assert reading == NewestReading(address, reading.second, expected.item())


def test_newest_readings_continue_on_a_link_that_cannot_catch_up():
    values = np.random.default_rng(1).normal(0, 300, (1800, 200))
    run = LinkRun(values, radio=RadioSettings(packet_overhead_bytes=8))
    assert list_newest_ages(run, range(600, 1800, 20)).max() <= 300
    assert (run.ages[1000] < 0).all()


def test_weak_sensors_do_not_delay_the_healthy_ones_of_a_full_link():
    events = [WeakPath(LINK, 0, 9999, tuple(f"s{index}" for index in range(30)), 0.7)]
    radio = RadioSettings(packet_overhead_bytes=8, downlink_duty_cycle=0.1)
    run = LinkRun(create_values(300, 1600), radio=radio, events=events).run_until(1600)
    assert (ages := run.ages[900:1480, 30:]).min() >= 0 and np.percentile(ages, 99) <= 62
    statuses = run.collector.get_sensor_statuses()
    weak_addresses = [address for address, each in enumerate(statuses) if each.has_weak_path]
    assert len(weak_addresses) >= 25 and max(weak_addresses) < 30


def test_weak_sensors_do_not_pass_for_absent():
    events = [WeakPath(LINK, 300, 9999, tuple(f"s{index}" for index in range(10)), 0.7)]
    run = LinkRun(create_values(60, 2000), events=events)
    assert np.percentile(list_newest_ages(run, range(900, 2000, 10))[:, :10], 99) <= 240


def test_chance_losses_of_a_young_link_mark_no_path_as_weak():
    run = LinkRun(create_values(300, 400), radio=RadioSettings(loss=0.05))
    for second in (120, 240, 400):
        statuses = run.run_until(second).collector.get_sensor_statuses()
        assert not any(each.has_weak_path for each in statuses)


@pytest.mark.parametrize("max_age", [10, 60])
def test_a_backlog_requests_nothing_after_the_end_of_an_installation(max_age):
    run = LinkRun(create_values(6, 900), max_age=max_age, events=[RadioOutage(LINK, 200, 500)])
    first, *others = run.run_until(50).config.sensors
    run.config = replace(run.config, sensors=(replace(first, valid_until=run.start + 100), *others))
    run.start_collector(Epoch(2, 1))
    assert (run.run_until(900).ages[:800, 1:] >= 0).all()
    assert run.summary.covered[0] == [(run.start, run.start + 100)]


@pytest.mark.parametrize("budget", [110, 250])
def test_rounds_return_to_the_grid_without_short_blocks(budget):
    radio, events = RadioSettings(budget, loss=0.0), [RadioOutage(LINK, 400, 330)]
    run = LinkRun(create_values(150, 1900), radio=radio, events=events).run_until(1900)
    blocks = [each for each in run.blocks if each.start > run.start + 400]
    assert min(each.end - each.start for each in blocks) >= 56 // 2
    assert all(
        each.end - each.start == 56 and run.grid.get_boundary(each.stream_id, each.end) == each.end
        for each in blocks[-300:]
    )
    assert run.collector.scheduler.is_leasing and run.ages[1700:1800].max() <= 62
