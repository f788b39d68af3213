"""A sensor host, a UDP radio and a collector in virtual time. Each value is its own sample time."""

import heapq
import random
from collections import deque

import numpy as np
import pyarrow as pa
import pytest

from rokstad.devices.datagram import derive_datagram_key
from rokstad.devices.sample_input import Sample
from rokstad.devices.sensor_host import SensorHost
from rokstad.devices.udp_radio import UdpRadio
from rokstad.errors import RokstadError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.sensor.flash import Flash, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from rokstad.simulation.runner import create_local_links
from tests.support.timeline import DAY, START, list_time_errors

CONFIG = LinkConfig("l", (SensorInfo("a", "d", "l", "k", address=0),), bytes(32), max_age=10)
KEY = derive_datagram_key(CONFIG.derive_beacon_key())


class VirtualLink:
    """`true_us` counts from START. The gateway's time is right unless `gateway_error_us` is set."""

    def __init__(self, seed=1):
        self.rng = random.Random(seed)
        self.true_us = self.gateway_error_us = self.verified_us = self.clock_id = 0
        self.flash, self.samples, self.has_input = create_memory_flash(self.rng), [], True
        self.downlink, self.run_times = [], deque(maxlen=100)
        self.radio = UdpRadio(CONFIG.budget, KEY, now_us=START * MICROSECONDS)
        self.collector = create_local_links({"l": CONFIG}, START, has_side_information=False)["l"]
        self.reboot_sensor(keeps_clock=False)

    @property
    def monotonic_us(self):
        return self.true_us + self.sensor_offset_us

    def set_system_clock(self, error_seconds=0):
        self.system_offset_us = (START + error_seconds) * MICROSECONDS - self.sensor_offset_us

    def reboot_sensor(self, *, keeps_clock):
        self.run_seconds(1, is_sensor_stopped=True)
        if not keeps_clock:
            self.clock_id += 1
            self.sensor_offset_us = self.rng.randrange(1 << 40)
            self.set_system_clock()
        self.flash = Flash(self.flash.device, self.rng.getrandbits(24))
        (provisioning,) = provision_sensors(CONFIG)
        self.host = SensorHost(
            provisioning, self.flash, self.read_sample,
            rng=self.rng, clock_id=self.clock_id, now_us=self.monotonic_us,
            system_us=self.monotonic_us + self.system_offset_us,
        )  # fmt: skip

    def read_sample(self, sample_us, _until_us):
        """The instrument has a value for the times at which the process ran."""
        if not self.has_input:
            return None
        local_us, true_us = min(self.run_times, key=lambda times: abs(times[0] - sample_us))
        if abs(local_us - sample_us) > 300_000:
            return Sample(np.nan)
        self.samples.append(true_us / MICROSECONDS)
        return Sample(self.samples[-1], local_us - sample_us, local_us - sample_us)

    def run_seconds(self, seconds, *, downlink_delay=0.0, is_sensor_stopped=False):
        end_us = self.true_us + seconds * MICROSECONDS
        while self.true_us < end_us and (is_sensor_stopped or not self.host.is_finished):
            for data in self._run_gateway([] if is_sensor_stopped else self._run_sensor()):
                heapq.heappush(self.downlink, (self.true_us + downlink_delay * MICROSECONDS, data))
            self.true_us += self.rng.randrange(10_000, 200_000)

    def collect_states(self):
        """Run to the end and check each timestamp. Return the state of each sample's second."""
        self.has_input = False
        self.run_seconds(2000)
        assert self.host.is_finished
        table = pa.Table.from_batches(self.collector.poll_readings())
        seconds = table["timestamp"].cast(pa.int64()).to_numpy() // MICROSECONDS - START
        values, states = table["value"].to_numpy(), np.array(table["state"].to_pylist())
        assert (np.diff(seconds) == 1).all()
        errors = list_time_errors(self.flash)[seconds + START - self.flash.bounds.first_second]
        assert not (np.abs(values - seconds) > 2.0**errors).any()
        states = np.where(errors > 0, np.where(states == "lost", "lost", "uncertain"), states)
        return [
            str(states[is_match][0]) if (is_match := np.abs(values - sample) <= 0.05).any()
            else "lost" if "lost" in states[np.abs(seconds - sample) < 1]
            else "hidden"
            for sample in self.samples
        ]  # fmt: skip

    def run_outage(self, seconds):
        """Lose the datagrams of both directions."""
        self.radio.receive_datagram = lambda *_, **__: None
        self.run_seconds(seconds, downlink_delay=np.inf)
        del self.radio.receive_datagram

    def pause_sensor(self, seconds):
        paused_us = self.true_us
        self.run_seconds(seconds, is_sensor_stopped=True, downlink_delay=np.inf)
        self.sensor_offset_us -= self.true_us - paused_us

    def _run_sensor(self):
        while self.downlink and self.downlink[0][0] <= self.true_us:
            self.host.receive_datagram(heapq.heappop(self.downlink)[1], now_us=self.monotonic_us)
        now_us = self.monotonic_us
        self.run_times.append((now_us, self.true_us))
        self.host.record_system_time(now_us + self.system_offset_us, now_us=now_us)
        return self.host.advance_time(now_us) + self.host.poll_subscription(now_us)

    def _run_gateway(self, uplink):
        link_us = START * MICROSECONDS + self.true_us
        for data in uplink:
            now_us = link_us + self.gateway_error_us
            if subscription := self.radio.receive_datagram(data, ("sensor",), now_us=now_us):
                yield self.radio.encode_reply(
                    subscription, now_us=now_us, verified_us=self.verified_us
                )
        if (second := link_us // MICROSECONDS) > self.radio.second:
            if not self.gateway_error_us:
                self.verified_us = link_us
            for beacon in self.collector.advance(second, self.radio.drain_arrivals(second)).beacons:
                yield from (data for data, _ in self.radio.address_beacon(beacon, now_us=link_us))


@pytest.mark.parametrize("seed", range(4))
def test_samples_without_link_time_survive_restarts_of_the_process(seed):
    link = VirtualLink(seed)
    link.run_seconds(25, downlink_delay=np.inf)
    link.reboot_sensor(keeps_clock=True)
    assert link.flash.bounds is None
    link.run_seconds(30)
    for _ in range(2):
        link.reboot_sensor(keeps_clock=True)
        link.run_seconds(15, downlink_delay=np.inf)
    assert set(link.collect_states()) == {"ok"}


@pytest.mark.parametrize("healthy_seconds", [0, 20])
@pytest.mark.parametrize("downlink_delay", [0.2, 0.9, 2, 5])
def test_delayed_downlinks_shift_no_timestamp(healthy_seconds, downlink_delay):
    link = VirtualLink()
    link.run_seconds(healthy_seconds)
    link.run_seconds(60, downlink_delay=downlink_delay)
    assert set(link.collect_states()) == {"ok"}


@pytest.mark.parametrize("running_seconds", [0.01, 0.8, 1.5, 3, 20])
def test_a_stopped_process_shifts_no_timestamp(running_seconds):
    link = VirtualLink()
    link.run_seconds(running_seconds)
    link.run_seconds(25, is_sensor_stopped=True)
    link.run_seconds(20)
    assert set(link.collect_states()) == {"ok"}


@pytest.mark.parametrize("healthy_seconds", [0, 20])
@pytest.mark.parametrize("error_seconds", [-30, DAY, 4 * DAY])
def test_a_gateway_time_that_no_node_verified_is_not_adopted(healthy_seconds, error_seconds):
    link = VirtualLink()
    link.run_seconds(healthy_seconds)
    link.gateway_error_us = error_seconds * MICROSECONDS
    link.run_seconds(25)
    link.gateway_error_us = 0
    link.run_seconds(20)
    assert set(link.collect_states()) == {"ok"}


@pytest.mark.parametrize("seed", range(4))
def test_a_jump_of_the_sensor_clock_writes_no_future_timestamp(seed):
    link = VirtualLink(seed)
    link.run_seconds(20)
    link.sensor_offset_us += DAY * MICROSECONDS
    link.run_seconds(20)
    # Depending on its phase, the second of the jump is sampled twice, and keeps its first sample.
    states = link.collect_states()
    assert states.count("ok") + states.count("uncertain") >= len(link.samples) - 1
    # A shorter jump, which leaves no gap, may precede two more samples before the next anchor.
    assert states.count("ok") >= len(link.samples) - 3


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("pause_seconds", [2, 40])
def test_a_pause_of_the_machine_and_its_clock_shifts_no_timestamp(seed, pause_seconds):
    link = VirtualLink(seed)
    link.run_seconds(20 + seed / 4)
    paused_us = link.true_us
    link.run_seconds(pause_seconds, is_sensor_stopped=True)
    link.sensor_offset_us -= link.true_us - paused_us
    link.run_seconds(20)
    states = link.collect_states()
    assert (states.count("ok"), states.count("uncertain")) == (len(states) - 2, 2)


@pytest.mark.parametrize("pause_seconds", [6, 700])
def test_pause_in_an_outage_makes_only_the_samples_of_that_outage_uncertain(pause_seconds):
    link = VirtualLink()
    link.run_seconds(20)
    link.run_outage(10)
    link.pause_sensor(pause_seconds)
    link.run_outage(10)
    end = len(link.samples)
    link.run_seconds(20)
    states = link.collect_states()
    assert (set(states[21:end]), set(states[:18] + states[end + 3 :])) == ({"uncertain"}, {"ok"})


def test_no_unverified_second_is_transmitted_while_only_beacons_arrive():
    """A second that was on air must not get another timestamp."""
    link = VirtualLink()
    link.run_seconds(60)
    link.radio.encode_reply = lambda *_, **__: b""
    link.run_seconds(2)
    packet_count = link.radio.counters["packets"]
    link.run_seconds(30)
    assert link.radio.counters["packets"] == packet_count > 0
    link.pause_sensor(20)
    del link.radio.encode_reply
    link.run_seconds(20)
    assert set(link.collect_states()[63:90]) == {"uncertain"}


def test_a_drifting_oscillator_is_corrected_without_a_lost_sample():
    link = VirtualLink()
    for _ in range(150):
        link.run_seconds(1)
        link.sensor_offset_us += 20_000
    assert set(link.collect_states()) == {"ok"}


def test_a_flash_with_future_timestamps_is_reported_instead_of_discarding_samples():
    link = VirtualLink()
    link.flash.append_symbols(START + DAY, np.array([1]))
    with pytest.raises(RokstadError, match=r"86,39\d s after link time"):
        link.run_seconds(20)


def test_samples_between_two_power_losses_without_link_time_are_delivered_as_uncertain():
    link = VirtualLink()
    link.run_seconds(30)
    sample_counts = []
    for _ in range(2):
        link.reboot_sensor(keeps_clock=False)
        sample_counts.append(len(link.samples))
        link.run_seconds(15, downlink_delay=np.inf)
    states, (start, end) = link.collect_states(), sample_counts
    assert (set(states[start:end]), set(states[:start] + states[end:])) == ({"uncertain"}, {"ok"})


def test_a_flipped_bit_in_the_backlog_is_delivered_as_sixteen_lost_readings():
    link = VirtualLink()
    link.run_seconds(60, downlink_delay=np.inf)
    device, sector = link.flash.device, 169
    content = bytearray(device.read_bytes(sector, 0, 4096))
    content[300] ^= 1
    device.erase_sector(sector)
    device.program_bytes(sector, 0, bytes(content))
    states = link.collect_states()
    assert (set(states[16:32]), set(states[:16] + states[32:])) == ({"lost"}, {"ok"})
