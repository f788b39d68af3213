"""Restarts and exchanges of a simulated device's flash."""

import copy
import random

from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash, create_memory_flash
from rokstad.simulation.field import LinkField

# The distance between the values of two flashes of one address.
_VALUE_STEP = 10.0


class _ShiftedProbes:
    def __init__(self, probes, offset):
        self._probes, self._offset, self.end = probes, offset, probes.end

    def read_values(self, address, start, end):
        return self._probes.read_values(address, start, end) + self._offset


class FlashSlot:
    """One flash at a time runs the device at `address`. Each samples its own values."""

    def __init__(self, field: LinkField, address: int, rng: random.Random) -> None:
        self._field, self._rng = field, rng
        self.device = device = field.devices[address]
        # The memory and the value offset of each flash that is not in use.
        self._spares, self._offset, self._flash_count = [], 0.0, 1
        take_samples = device.take_samples
        device.take_samples = lambda probes, end: take_samples(
            _ShiftedProbes(probes, self._offset), end
        )

    def restart_device(self):
        self._insert_memory(self.device.flash.device, self._offset)

    def copy_flash(self):
        """Put a copy aside, which is out of date by the time that it runs, unless that is now."""
        self._take_samples()
        self._spares.append((copy.deepcopy(self.device.flash.device), self._create_offset()))
        if self._rng.random() < 0.5:
            self.exchange_flash(-1)

    def insert_new_flash(self):
        self._spares.append((create_memory_flash(self._rng).device, self._create_offset()))
        self.exchange_flash(-1)

    def exchange_flash(self, index=0):
        if self._spares:
            former = self.device.flash.device, self._offset
            self._insert_memory(*self._spares.pop(index))
            self._spares.append(former)

    def list_flashes(self):
        self._take_samples()
        return [self.device.flash, *(Flash(memory, 0) for memory, _ in self._spares)]

    def _create_offset(self):
        self._flash_count += 1
        return _VALUE_STEP * (self._flash_count - 1)

    def _take_samples(self):
        self.device.take_samples(self._field._probes, self._field.second)

    def _insert_memory(self, memory, offset):
        self._take_samples()
        device, self._offset = self.device, offset
        device.flash = Flash(memory, self._rng.getrandbits(24))
        device.sensor = Sensor(device._provisioning, device.flash)
