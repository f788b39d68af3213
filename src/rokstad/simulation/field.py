"""The sensors and the radio of one link, simulated a second at a time."""

import heapq
import itertools
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Literal

from rokstad.arrays import FloatArray
from rokstad.protocol.link import MICROSECONDS, LinkConfig, Packet
from rokstad.protocol.schedule import BlockGrid
from rokstad.sensor.flash import DEFAULT_CAPACITY, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from rokstad.simulation.hardware import Device, Probes
from rokstad.simulation.radio import Radio
from rokstad.simulation.scenario import RadioOutage, RadioSettings, Scenario, SensorReboot

Direction = Literal["up", "down"]
_GATEWAY = -1


@dataclass
class FieldLog:
    """Transmissions, uplink arrivals, and (address, start, end, time_us) of acknowledgements."""

    packets: list[tuple[int, Direction, bytes]] = field(default_factory=list)
    arrivals: list[Packet] = field(default_factory=list)
    acknowledgements: list[tuple[int, int, int, int]] = field(default_factory=list)


class LinkField:
    """Sensors exchange only bytes with the radio, and the caller plays the gateway.

    `chunks` yields true values [seconds, sensors by address] from the Unix second `start`, to
    which the times of `events` are relative.
    """

    def __init__(
        self,
        config: LinkConfig,
        *,
        radio: RadioSettings,
        events: Sequence[RadioOutage | SensorReboot],
        seed: int,
        start: int,
        chunks: Iterator[FloatArray],
        flash_capacity: int = DEFAULT_CAPACITY,
    ) -> None:
        self.config, self.second = config, start
        self._start, self._grid = start, BlockGrid.from_config(config)
        self._rng = random.Random(f"{seed}/{config.link}")
        outages = [
            (start + event.start, start + event.start + event.duration)
            for event in events
            if isinstance(event, RadioOutage)
        ]
        self.radio = Radio(radio, outages, self._rng)
        reboots = (event for event in events if isinstance(event, SensorReboot))
        self._reboots = sorted(reboots, key=lambda event: -event.start)
        self._probes = Probes(chunks, start, len(config.sensors))
        flash_rng = random.Random(f"{seed}/{config.link}/flash")
        self.devices = [
            Device(item, create_memory_flash(flash_rng, flash_capacity), start)
            for item in provision_sensors(config)
        ]
        self._scheduled: list[tuple[Packet, Direction]] = []
        self._on_air: list[tuple[Packet, Direction]] = []
        self._in_flight: list[tuple[int, int, int, bytes]] = []
        self._sequence = itertools.count()
        self._log = FieldLog()

    @property
    def is_finished(self) -> bool:
        """Whether the input has ended and every reading is acknowledged."""
        return self._probes.is_exhausted and all(
            self._is_acknowledged(address) for address in range(len(self.devices))
        )

    def transmit_beacon(self, beacon: Packet) -> bool:
        """Schedule a downlink packet. Return False if its time has passed."""
        return self.transmit_packet(beacon, "down")

    def transmit_packet(self, packet: Packet, direction: Direction) -> bool:
        """Schedule a transmission. Return False if its time has passed."""
        if packet.time_us < self.second * MICROSECONDS:
            return False
        self._scheduled.append((packet, direction))
        return True

    def run_second(self) -> list[Packet]:
        """Simulate `[second, second + 1)`, advance `second`, and return the uplink arrivals."""
        second = self.second
        self._probes.load_until(second + 2, second - self._grid.block_length)
        while self._reboots and self._start + self._reboots[-1].start <= second:
            event = self._reboots.pop()
            for device in self._rng.sample(self.devices, round(event.fraction * len(self.devices))):
                device.reboot(second + event.duration)
        for address in self._grid.get_addresses(second + 1):
            device = self.devices[address]
            device.take_samples(self._probes, second + 1)
            if packet := device.sensor.get_slot_packet(second):
                self._transmit_uplink(device, packet)
        self._propagate_packets((second + 1) * MICROSECONDS)
        arrivals = []
        while self._in_flight and self._in_flight[0][0] <= (second + 1) * MICROSECONDS:
            time_us, _, receiver, payload = heapq.heappop(self._in_flight)
            if receiver == _GATEWAY:
                arrivals.append(Packet(time_us, payload))
            else:
                self._deliver_beacon(self.devices[receiver], time_us, payload)
        self._log.arrivals += arrivals
        self.second += 1
        return arrivals

    def drain_log(self) -> FieldLog:
        """Return what happened since the previous call."""
        log, self._log = self._log, FieldLog()
        return log

    def _is_acknowledged(self, address: int) -> bool:
        sensor, end = self.config.sensors[address], self._probes.end
        end = end if sensor.valid_until is None else min(end, sensor.valid_until)
        if end <= self._start or (sensor.valid_from is not None and end <= sensor.valid_from):
            return True
        acknowledged_until = self.devices[address].sensor.settings.acknowledged_until
        return acknowledged_until is not None and acknowledged_until >= end

    def _transmit_uplink(self, device: Device, packet: Packet) -> None:
        self.transmit_packet(Packet(device.to_true_time(packet.time_us), packet.payload), "up")

    def _propagate_packets(self, end_us: int) -> None:
        """Start the transmissions that are due before `end_us`, and finish those that end by it."""
        self._scheduled.sort(key=lambda item: item[0].time_us)
        due = [item for item in self._scheduled if item[0].time_us < end_us]
        del self._scheduled[: len(due)]
        del due[self.radio.count_affordable([packet for packet, _ in due]) :]
        self._log.packets += [
            (packet.time_us, direction, packet.payload) for packet, direction in due
        ]
        active, self._on_air = self._on_air + due, []
        collisions = self.radio.find_collisions([packet for packet, _ in active])
        for index, (packet, direction) in enumerate(active):
            arrival = Packet(self.radio.get_end(packet), packet.payload)
            if index in collisions or self.radio.is_blocked(packet):
                continue
            if arrival.time_us > end_us:
                self._on_air.append((packet, direction))
                continue
            for receiver in range(len(self.devices)) if direction == "down" else (_GATEWAY,):
                for copy in self.radio.draw_arrivals(arrival):
                    if receiver != _GATEWAY and copy.time_us == arrival.time_us:
                        self._deliver_beacon(self.devices[receiver], copy.time_us, copy.payload)
                    else:
                        entry = (copy.time_us, next(self._sequence), receiver, copy.payload)
                        heapq.heappush(self._in_flight, entry)

    def _deliver_beacon(self, device: Device, time_us: int, payload: bytes) -> None:
        if self.second < device.on_air_from:
            return
        reception = device.sensor.receive_beacon(payload, local_us=device.to_local_time(time_us))
        if reception is None:
            return
        if reception.acknowledged:
            self._log.acknowledgements.append((device.address, *reception.acknowledged, time_us))
        if reception.granting_beacon:
            device.take_samples(self._probes, time_us // MICROSECONDS + 1)
            for packet in device.sensor.answer_grants(reception.granting_beacon):
                self._transmit_uplink(device, packet)


def create_field(scenario: Scenario, config: LinkConfig, *, time_shift: int = 0) -> LinkField:
    """Return the field of one link of `scenario`, with its timestamps moved by `time_shift`."""
    return LinkField(
        config,
        radio=scenario.radio,
        events=[event for event in scenario.events if event.link == config.link],
        seed=scenario.seed,
        start=scenario.start + time_shift,
        chunks=scenario.iterate_readings([sensor.sensor_id for sensor in config.sensors]),
    )
