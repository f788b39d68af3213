"""The simulated radio applies each setting as often as it says."""

import random

import numpy as np
import pytest

from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.simulation.radio import Radio

PACKET = Packet(0, bytes(21))


def create_radio(outages=(), **options):
    return Radio(RadioSettings(**options), outages, random.Random(1))


def test_independent_faults_have_their_probabilities():
    radio = create_radio(loss=0.1, duplicate=0.2, corrupt=0.3, reorder=0.4)
    draws = [radio.draw_arrivals(PACKET) for _ in range(10_000)]
    arrivals = [arrival for draw in draws for arrival in draw]
    shares = [
        np.mean([not draw for draw in draws]),
        np.mean([len(draw) == 2 for draw in draws if draw]),
        np.mean([arrival.payload != PACKET.payload for arrival in arrivals]),
        np.mean([arrival.time_us > 0 for arrival in arrivals]),
    ]
    assert shares == pytest.approx([0.1, 0.2, 0.3, 0.4], abs=0.02)


def test_bursts_have_their_mean_length_and_loss():
    radio = create_radio(loss=0.2, burst_seconds=5)
    is_blocked = np.array(
        [radio.is_blocked(Packet(index * 200_000, b"")) for index in range(100_000)]
    )
    burst_count = (is_blocked[1:] & ~is_blocked[:-1]).sum()
    assert is_blocked.mean() == pytest.approx(0.2, rel=0.15)
    assert 0.2 * is_blocked.sum() / burst_count == pytest.approx(5, rel=0.15)


def test_outage_blocks_exactly_its_seconds():
    radio, times_us = create_radio([(1, 3)]), (999_999, 1_000_000, 2_999_999, 3_000_000)
    actual = [radio.is_blocked(Packet(time_us, b"")) for time_us in times_us]
    assert actual == [False, True, True, False]


def start_transmissions(radio, times_us, payload=PACKET.payload, is_contention=False):
    packets = [Packet(time_us, payload) for time_us in times_us]
    return [radio.start_transmission(each, is_contention=is_contention) for each in packets]


def test_overhead_counts_for_the_budget_and_for_collisions():
    radio = create_radio(packet_overhead_bytes=4)
    assert all(each.is_lost for each in start_transmissions(radio, [-1_000_000] * 12))
    assert radio.violations == {"bytes_per_second": 2}
    transmissions = start_transmissions(radio, (0, 100_000, 199_999, 300_000))
    assert [each.is_lost for each in transmissions] == [False, True, True, False]


def test_contending_packets_collide_and_are_charged_once():
    radio = create_radio()
    assert all(each.is_lost for each in start_transmissions(radio, [0] * 300, is_contention=True))
    assert not radio.violations


@pytest.mark.parametrize("sender", [None, 0], ids=["gateway", "sensor"])
def test_each_transmitter_has_a_duty_cycle_in_any_hour(sender):
    # Each packet takes 0.1 s of the 3.6 s per hour.
    radio = create_radio(packet_overhead_bytes=4, downlink_duty_cycle=0.001)

    def count_violations(seconds, sender):
        for second in seconds:
            packet = Packet(second * MICROSECONDS, PACKET.payload)
            radio.start_transmission(packet, sender, is_contention=False)
        return radio.violations["downlink_duty_cycle"]

    assert count_violations(range(3000, 3036), sender) == 0
    assert count_violations(range(3100, 3136), 1) == 0
    assert count_violations([6599], sender) == 1
    assert count_violations([6602], sender) == 1


def test_packet_within_the_guard_or_above_the_size_limit_is_lost():
    radio = create_radio(guard_ms=3, max_packet_bytes=21)
    transmissions = start_transmissions(radio, (0, 86_999, 173_999))
    transmissions += start_transmissions(radio, [500_000], bytes(22))
    assert [each.is_lost for each in transmissions] == [False, True, False, True]


def test_jitter_is_uniform_and_a_weak_path_has_its_own_loss():
    radio = create_radio(loss=0.1, timestamp_jitter_ms=1)
    times_us = [each.time_us for _ in range(10_000) for each in radio.draw_arrivals(PACKET, 0.6)]
    assert len(times_us) == pytest.approx(4000, rel=0.05)
    assert np.percentile(times_us, [0, 25, 100]) == pytest.approx([-1000, -500, 1000], abs=50)
