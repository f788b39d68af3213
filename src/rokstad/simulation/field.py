"""The sensors and the radio of one link, simulated a second at a time."""

import heapq
import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal

from rokstad.arrays import FloatArray
from rokstad.formats.scenario import (
    RadioOutage,
    RadioSettings,
    Scenario,
    ScenarioEvent,
    SensorReboot,
    WeakPath,
)
from rokstad.protocol.grants import CLAIM_BYTES
from rokstad.protocol.link import MICROSECONDS, LinkConfig, Packet
from rokstad.protocol.schedule import Airtime, BlockGrid
from rokstad.sensor.flash import DEFAULT_CAPACITY, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from rokstad.simulation.hardware import Device, LimitWatch, Probes
from rokstad.simulation.radio import Radio, Transmission

Direction = Literal["up", "down"]


@dataclass
class FieldLog:
    """Transmissions, uplink arrivals, and (address, start, end, time_us) of acknowledgements.

    `contention_indices` are those of the `packets` in a shared cell. `listening_us` is the time
    for which the sensors' receivers were on, summed over the sensors.
    """

    packets: list[tuple[int, Direction, bytes]] = field(default_factory=list)
    arrivals: list[Packet] = field(default_factory=list)
    acknowledgements: list[tuple[int, int, int, int]] = field(default_factory=list)
    contention_indices: set[int] = field(default_factory=set)
    listening_us: int = 0
    second_count: int = 0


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
        events: Sequence[ScenarioEvent],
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
            Device(item, create_memory_flash(flash_rng, flash_capacity), start, sensor.valid_from)
            for item, sensor in zip(provision_sensors(config), config.sensors, strict=True)
        ]
        self._airtime, self._watch = Airtime(config.budget), LimitWatch(config.sensors)
        self._weak_paths = [event for event in events if isinstance(event, WeakPath)]
        self._path_changes = {
            path.start + end for path in self._weak_paths for end in (0, path.duration)
        }
        self._path_losses: dict[int | None, float] = {}
        # By second: the sensors that have been granted airtime.
        self._granted: dict[int, set[int]] = defaultdict(set)
        # The sensors that are simulated every second. The others can sample in batches.
        self._alerting: set[int] = set()
        # The sensors that await a beacon in the current second.
        self._listeners: list[Device] = []
        self._actions: list[tuple[int, int, Callable[..., object], tuple[Any, ...]]] = []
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
        self._schedule_action(packet.time_us, self._start_transmission, packet, direction, None)
        return True

    def run_second(self) -> list[Packet]:
        """Simulate `[second, second + 1)`, advance `second`, and return the uplink arrivals."""
        second = self.second
        self._probes.load_until(second + 2, second - self._grid.block_length)
        self._apply_events(second)
        self._send_ungranted_packets()
        for address in sorted(self._granted.pop(second, ())):
            self._send_granted_packets(self.devices[address])
        has_beacons = self._grid.rotation.get_beacon_second(second) == second
        self._listeners = self.devices if has_beacons else []
        self._log.listening_us += len(self._listeners) * self._airtime.get_cell(1)
        arrival_count = len(self._log.arrivals)
        while self._actions and self._actions[0][0] < (second + 1) * MICROSECONDS:
            _, _, action, arguments = heapq.heappop(self._actions)
            action(*arguments)
        self.second += 1
        self._log.second_count += 1
        return self._log.arrivals[arrival_count:]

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

    def _schedule_action(
        self, time_us: int, action: Callable[..., object], *arguments: Any
    ) -> None:
        heapq.heappush(self._actions, (time_us, next(self._sequence), action, arguments))

    def _apply_events(self, second: int) -> None:
        while self._reboots and self._start + self._reboots[-1].start <= second:
            event = self._reboots.pop()
            for device in self._rng.sample(self.devices, round(event.fraction * len(self.devices))):
                device.reboot(second + event.duration)
        if second - self._start in self._path_changes:
            self._path_losses = {
                address: path.loss
                for path in self._weak_paths
                if path.start <= second - self._start < path.start + path.duration
                for address, sensor in enumerate(self.config.sensors)
                if sensor.sensor_id in path.sensors
            }

    def _send_ungranted_packets(self) -> None:
        """Send the packets of the standing grants and the alerts, before this second's beacon."""
        second, ready_us = self.second, self._airtime.get_ready_time(self.second + 1)
        if self._watch.has_limits and second < self._probes.end:
            self._alerting.update(self._watch.list_near(self._probes.read_row(second)))
        for address in sorted(self._alerting.union(self._grid.get_addresses(second + 1))):
            device = self.devices[address]
            device.take_samples(self._probes, second + 1)
            packets = device.sensor.get_slot_packet(second), device.sensor.get_alert_packet(second)
            for is_alert, packet in enumerate(packets):
                if packet:
                    self._check_delay(device.sensor.clock.to_link_time(packet.time_us), ready_us)
                    self._transmit_uplink(device, packet, is_contention=bool(is_alert))
            if not device.sensor.has_alert:
                self._alerting.discard(address)

    def _check_delay(self, start_us: int, ready_us: int) -> None:
        if start_us < ready_us:
            self.radio.violations["sensor_delay_ms"] += 1

    def _send_granted_packets(self, device: Device) -> None:
        device.take_samples(self._probes, self.second + 1)
        may_claim = device.sensor.admission.may_claim
        for packet in device.sensor.get_granted_packets(self.second):
            self._transmit_uplink(device, packet, may_claim and len(packet.payload) == CLAIM_BYTES)

    def _transmit_uplink(self, device: Device, packet: Packet, is_contention: bool = False) -> None:
        packet = Packet(device.to_true_time(packet.time_us), packet.payload)
        # A sensor whose clock has jumped finds that the time has passed.
        if packet.time_us >= self.second * MICROSECONDS:
            arguments = packet, "up", device.address, is_contention
            self._schedule_action(packet.time_us, self._start_transmission, *arguments)

    def _start_transmission(
        self, packet: Packet, direction: Direction, sender: int | None, is_contention: bool = False
    ) -> None:
        transmission = self.radio.start_transmission(packet, sender, is_contention=is_contention)
        if is_contention:
            self._log.contention_indices.add(len(self._log.packets))
        self._log.packets.append((packet.time_us, direction, packet.payload))
        if direction == "up":
            self._schedule_action(transmission.end_us, self._finish_uplink, transmission, sender)
        else:
            self._schedule_action(transmission.end_us, self._finish_downlink, transmission)

    def _finish_uplink(self, transmission: Transmission, sender: int | None) -> None:
        if transmission.is_lost:
            return
        offset_us = round(1000 * self.radio.settings.timestamp_offset_ms)
        arrival = Packet(transmission.end_us, transmission.packet.payload)
        for copy in self.radio.draw_arrivals(arrival, self._path_losses.get(sender)):
            stamped = Packet(copy.time_us + offset_us, copy.payload)
            self._schedule_action(copy.time_us, self._record_arrival, stamped)

    def _record_arrival(self, packet: Packet) -> None:
        self._log.arrivals.append(packet)

    def _finish_downlink(self, transmission: Transmission) -> None:
        """Deliver a beacon. A sensor stops listening once it has accepted a copy."""
        if transmission.is_lost:
            return
        arrival = Packet(transmission.end_us, transmission.packet.payload)
        extra_us = self._airtime.get_cell(len(arrival.payload))
        extra_us -= self._airtime.get_cell(1) * (self._listeners is self.devices)
        self._log.listening_us += len(self._listeners) * extra_us
        latest_us, listeners = arrival.time_us + self._airtime.jitter_us, []
        draw_arrivals, path_losses = self.radio.draw_arrivals, self._path_losses
        for device in self._listeners or self.devices * (
            transmission.packet.time_us < self.second * MICROSECONDS
        ):
            is_accepted = False
            for copy in draw_arrivals(arrival, path_losses.get(device.address)):
                if copy.time_us <= latest_us:
                    is_accepted |= self._deliver_beacon(device, copy, latest_us)
                else:
                    arguments = device, copy, latest_us
                    self._schedule_action(copy.time_us, self._deliver_beacon, *arguments)
            if not is_accepted:
                listeners.append(device)
        self._listeners = listeners

    def _deliver_beacon(self, device: Device, packet: Packet, latest_us: int) -> bool:
        """Return whether it is accepted. An arrival after `latest_us` is the radio's delay."""
        if self.second < device.on_air_from:
            return False
        sensor, settings = device.sensor, device.sensor.settings
        reception = sensor.receive_beacon(
            packet.payload, local_us=device.to_local_time(packet.time_us)
        )
        if reception is None:
            return False
        if reception.acknowledged:
            self._log.acknowledgements.append(
                (device.address, *reception.acknowledged, packet.time_us)
            )
        if sensor.settings is not settings and sensor.settings.rate.limits != settings.rate.limits:
            self._watch.set_limits(device.address, sensor.settings.rate.limits)
        if reception.turns:
            ready_us = min(packet.time_us, latest_us) + self._airtime.delay_us
            for grant, start_us in reception.turns:
                sample_us = self._airtime.get_ready_time(grant.end) if grant.end else ready_us
                self._check_delay(start_us, max(ready_us, sample_us))
            for second in {start_us // MICROSECONDS for _, start_us in reception.turns}:
                if second == self.second:
                    self._send_granted_packets(device)
                elif second > self.second:
                    self._granted[second].add(device.address)
        return True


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
