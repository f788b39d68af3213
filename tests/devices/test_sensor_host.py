"""A sensor host, a UDP radio and a collector in virtual time, with network jitter."""

import random
from collections import deque

import numpy as np
import pyarrow as pa

from rokstad.devices.datagram import derive_datagram_key
from rokstad.devices.sensor_host import SensorHost
from rokstad.devices.udp_radio import UdpRadio
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.sensor.flash import create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from rokstad.simulation.runner import create_local_links

START = 1_798_761_600
CONFIG = LinkConfig("l", (SensorInfo("a", "d", "l", "k", address=0),), bytes(32), max_age=10)
KEY = derive_datagram_key(CONFIG.derive_beacon_key())
VALUES = np.random.default_rng(1).normal(size=120).cumsum()


class VirtualLink:
    def __init__(self):
        self.link_us, self.monotonic_us = START * MICROSECONDS, 777
        self.inputs, self.rng = deque(VALUES), random.Random(1)
        self.flash = create_memory_flash(self.rng)
        self.radio = UdpRadio(CONFIG.budget, KEY, now_us=self.link_us)
        self.collector = create_local_links({"l": CONFIG}, START, has_side_information=False)["l"]
        self.reboot_sensor()

    def reboot_sensor(self):
        (provisioning,) = provision_sensors(CONFIG)
        self.host = SensorHost(provisioning, self.flash, self.read_sample, now_us=self.monotonic_us)

    def read_sample(self, is_overdue):
        return self.inputs.popleft() if self.inputs else None

    def run_seconds(self, seconds, *, has_downlink=True):
        end_us = self.link_us + seconds * MICROSECONDS
        while self.link_us < end_us and not self.host.is_finished:
            for data in self.host.advance_time(self.monotonic_us):
                self.radio.receive_datagram(data, ("sensor",), now_us=self.link_us)
            downlink = []
            if (second := self.link_us // MICROSECONDS) > self.radio.second:
                beacon = self.collector.advance(second, self.radio.drain_arrivals(second)).beacon
                if beacon and has_downlink:
                    downlink = self.radio.address_beacon(beacon, now_us=self.link_us)
            delay_us = self.rng.randrange(10_000, 200_000)
            self.link_us += delay_us
            self.monotonic_us += delay_us
            for data, _ in downlink:
                self.host.receive_datagram(data, now_us=self.monotonic_us)

    def collect_readings(self):
        """Run to the end and check the values. Return their seconds after START."""
        self.run_seconds(2000)
        assert self.host.is_finished
        table = pa.Table.from_batches(self.collector.poll_readings()).drop_null()
        np.testing.assert_allclose(table["value"], VALUES, rtol=0, atol=0.05)
        return table["timestamp"].cast(pa.int64()).to_numpy() // MICROSECONDS - START


def test_samples_before_the_first_beacon_and_after_a_reboot_get_their_true_times():
    link = VirtualLink()
    link.run_seconds(25, has_downlink=False)
    assert link.flash.bounds is None
    link.run_seconds(29.6)
    link.reboot_sensor()
    link.run_seconds(15, has_downlink=False)
    assert link.collect_readings().tolist() == list(range(len(VALUES)))


def test_a_forward_jump_of_link_time_leaves_a_gap_and_loses_no_sample():
    link = VirtualLink()
    link.run_seconds(40)
    link.link_us += 300 * MICROSECONDS
    steps = np.diff(link.collect_readings())
    assert sorted(steps) == [1] * (len(VALUES) - 2) + [301]
