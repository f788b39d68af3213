"""A new owner's collector continues where its predecessor stopped."""

import numpy as np

from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.rates import Epoch
from tests.support.link import START, LinkRun, create_values


def test_new_collector_continues_retries_with_syndromes_unless_they_are_overdue():
    run = LinkRun(create_values(30, 400)).run_until(303)
    run.transform_arrivals = lambda arrivals: []
    run.run_until(306).start_collector(Epoch(2, 1))
    run.transform_arrivals = list
    assert (run.run_until(322).ages[:250] >= 0).all()
    assert run.counters["granted_syndrome_packets"] and run.counters["syndrome_packets"]
    assert not run.counters["granted_self_contained_packets"]
    run.run_to_completion()


def test_failover_adds_at_most_a_tenth_of_the_budget():
    undisturbed, run = (LinkRun(create_values(300, 640)).run_until(400) for _ in range(2))
    run.start_collector(Epoch(2, 1))
    for second in range(400, 640, 60):
        byte_counts = [
            sum(each.run_until(second + 60).byte_counts[second + index] for index in range(60))
            for each in (undisturbed, run)
        ]
        assert byte_counts[1] - byte_counts[0] < 0.1 * 60 * 250
    assert run.ages[:570].min() >= 0 and np.percentile(run.ages[400:570], 99) <= 62
    acknowledgements = run.run_until(760).acknowledgements
    assert len({each[0] for each in acknowledgements if each[2] > START + 420}) == 300


def test_failovers_cost_no_packet_per_sensor_and_acknowledgements_continue():
    run = LinkRun(create_values(100, 700))
    run.collector.set_limits([(None, 9000)] * 100)
    run.run_until(400).start_collector(Epoch(2, 1))
    run.run_until(406).start_collector(Epoch(3, 2))
    run.run_until(430).collector.set_limits([(None, 9000)] * 100)
    assert run.run_until(520).counters["status_packets"] + run.counters["rate_commands"] <= 5
    assert {rate.limits for rate in run.get_sensor_rates()} == {(None, 9000)}
    acknowledgements = run.run_until(580).acknowledgements
    assert len({each[0] for each in acknowledgements if each[2] > START + 400}) == 100


def test_new_collector_continues_from_the_stored_symbols():
    values = np.random.default_rng(1).normal(0, 0.01, (700, 5)).cumsum(axis=0) + 300
    run = LinkRun(values, radio=RadioSettings(loss=0.0)).run_until(500)
    run.start_collector(Epoch(2, 1))
    assert run.run_until(620).counters["self_contained_packets"] >= 5
    assert not run.counters["granted_self_contained_packets"]


def test_new_collector_requests_the_first_blocks_that_its_predecessor_lost():
    run = LinkRun(create_values(30, 120)).run_until(20)
    run.transform_arrivals = lambda arrivals: []
    run.run_until(26).start_collector(Epoch(2, 1))
    run.transform_arrivals = list
    grid = run.run_until(36).grid
    due = [address for address in range(30) if grid.get_boundary(address, START + 26) > START]
    assert due and (run.ages[0, due] >= 0).all()


def test_stopped_sensor_is_acknowledged_although_a_failover_interrupted_its_admission():
    run = LinkRun(create_values(6, 10), max_age=20, radio=RadioSettings(loss=0.0))
    while (run.ages < 0).any() or not any(each.stream_id for each in run.summary.rates.values()):
        assert run.run_until(run.elapsed_seconds + 1).elapsed_seconds < 100
    run.start_collector(Epoch(2, 1))
    run.run_to_completion(120)
