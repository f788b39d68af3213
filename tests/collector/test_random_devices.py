"""Devices at one address restart, are copied and fall deaf at random, under changing collectors."""

import copy
import random

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import MISSING
from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.link import Packet
from rokstad.protocol.rates import Epoch
from rokstad.protocol.streams import get_address
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from tests.support.link import START, LinkRun, create_values

FAULT_SECONDS, RECOVERY_SECONDS = 700, 2500


class Device:
    """Its samples differ from those of every other boot."""

    def __init__(self, provisioning, chip, rng):
        self.flash = Flash(chip, rng.getrandbits(24))
        self.sensor = Sensor(provisioning, self.flash)
        self.value, self.time_error = float(rng.randrange(-3000, 3000)), 0
        self.start_second = self.deaf_until = 0


class RandomRun(LinkRun):
    """`devices` replace the simulated one at address 0. Packets in one cell destroy each other."""

    def __init__(self, seed, max_device_count):
        self.rng = rng = random.Random(seed)
        radio = RadioSettings(
            loss=rng.choice([0, 0.05, 0.2]), max_packet_bytes=rng.choice([24, 255])
        )
        values = create_values(4, FAULT_SECONDS + RECOVERY_SECONDS)
        super().__init__(values, radio=radio, max_age=rng.choice([10, 20, 60]), seed=seed)
        self.field.devices[0].reboot(START + 10**6)
        self._own, self._loss = provision_sensors(self.config)[0], radio.loss
        self._max_device_count, self._owner_rates = max_device_count, None
        self.devices = [Device(self._own, create_memory_flash(rng).device, rng)]
        self._stored, self._block_count = {}, 0
        self.transform_arrivals = self._run_devices

    def inject_fault(self):
        rng, second = self.rng, self.field.second
        index = rng.randrange(len(self.devices))
        device, action = self.devices[index], rng.randrange(7)
        if action <= 1:
            self.devices[index] = Device(self._own, device.flash.device, rng)
            self.devices[index].start_second = second + rng.choice([0, 3, 50])
            self.devices[index].deaf_until = device.deaf_until
        elif action == 2:
            device.deaf_until = second + rng.choice([10, 60, 200])
        elif action == 3:
            device.time_error = rng.randrange(3)
        elif action == 4 and len(self.devices) < self._max_device_count:
            flash = device.flash if rng.random() < 0.7 else create_memory_flash(rng)
            self.devices.append(Device(self._own, copy.deepcopy(flash.device), rng))
        elif action >= 5:
            self.change_collector(is_edge=action == 6 and rng.random() < 0.5)

    def change_collector(self, *, is_edge):
        """An edge's rate records never reach the cluster."""
        self.is_replicating = True
        grants = self.run_until(self.elapsed_seconds + 1).collector.get_open_grants()
        if self._owner_rates is not None:
            self.summary.rates, self._owner_rates = self._owner_rates, None
        grants = replace(grants, rate_revision=self.summary.rate_revision)
        epoch = self.epoch if is_edge else Epoch(self.epoch.number + 1, 1)
        is_complete = self.rng.random() < 0.8
        self.start_collector(epoch, open_grants=grants, is_rate_table_complete=is_complete)
        if is_edge:
            self._owner_rates = dict(self.summary.rates)
            self.collector.restrict_to_edge(self.rng.randrange(1, 127))

    def _run_devices(self, arrivals):
        second, packets = self.field.second - 1, []
        for device in self.devices:
            if second >= device.start_second:
                packets += self._run_device(device, second)
        starts = [each.time_us for each in packets]
        return arrivals + [
            Packet(each.time_us + self.airtime.get_duration(len(each.payload)), each.payload)
            for each in packets
            if starts.count(each.time_us) == 1 and self.rng.random() >= self._loss
        ]

    def _run_device(self, device, second):
        sensor = device.sensor
        sensor.record_samples(second, np.array([device.value]), time_error=device.time_error)
        if second < device.deaf_until:
            return []
        packets = [sensor.get_slot_packet(second)]
        for time_us, direction, payload in self.field._log.packets:
            if direction == "down" and self.rng.random() >= self._loss:
                end_us = time_us + self.airtime.get_duration(len(payload))
                reception = sensor.receive_beacon(payload, local_us=end_us)
                if reception and reception.acknowledged:
                    self._assert_stored(device.flash, *reception.acknowledged)
        return list(filter(None, [*packets, *sensor.get_granted_packets(second)]))

    def _assert_stored(self, flash, start, end):
        keys = [key for key in self.summary.branches if get_address(key) == 0]
        for second, symbol in enumerate(flash.read_block(start, end).tolist(), start):
            assert symbol == MISSING or symbol in [self._stored.get((key, second)) for key in keys]

    def _check_block(self, block):
        if block.stream_id:
            super()._check_block(block)
        else:
            self._record_block(block)

    def _run_second(self):
        super()._run_second()
        while self.branch_blocks:
            self._record_block(self.branch_blocks.pop())

    def _record_block(self, block):
        for second, symbol in enumerate(unpack_symbols([block.payload]).tolist(), block.start):
            assert self._stored.setdefault((block.stream_id, second), symbol) == symbol

    def _check_envelope(self, envelope):
        if envelope.stream_id:
            super()._check_envelope(envelope)

    def assert_branches_are_unmixed(self):
        """Each device has a branch, which holds nothing but that device's samples."""
        branches = {each.streams[-1].stream_id: key for key, each in self.summary.branches.items()}
        for device in self.devices:
            key, (start, end) = branches[device.flash.stream_id], device.flash.bounds
            for second, symbol in enumerate(device.flash.read_block(start, end).tolist(), start):
                assert self._stored.get((key, second), symbol) == symbol


def run_seed(seed, max_device_count):
    run = RandomRun(seed, max_device_count)
    while run.elapsed_seconds < FAULT_SECONDS:
        run.is_replicating = run.rng.random() < 0.9
        run.run_until(run.elapsed_seconds + run.rng.choice([1, 2, 5, 20, 60])).inject_fault()
    run.change_collector(is_edge=False)
    end = run.field.second + 60
    # The reports of two displaced devices collide, so a third device may not be found.
    del run.devices[2:]
    sensors = [each.sensor for each in (*run.devices, *run.field.devices[1:])]
    while min(each.settings.acknowledged_until or 0 for each in sensors) < end:
        assert run.run_until(run.elapsed_seconds + 10).elapsed_seconds < len(run.values)
    run.assert_branches_are_unmixed()
    return run


@pytest.mark.parametrize("seed", range(8))
def test_one_device_never_leaves_its_series(seed):
    assert sorted(run_seed(seed, 1).summary.branches) == [0, 1, 2, 3]


@pytest.mark.parametrize("seed", range(16))
def test_each_device_is_stored_apart_and_acknowledged_only_its_own_samples(seed):
    run_seed(seed, 2 + seed % 2)
