"""Adds the faults that a scenario cannot express to `rokstad field`, and logs its pace."""

import json
import random
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import numpy as np

from rokstad.gateway.host import GatewayHost
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.schedule import BlockGrid
from rokstad.sensor.flash import create_memory_flash
from rokstad.simulation.field import LinkField

COMMANDS_FILE = "commands.ndjson"
_DRIFT_PPB = 50_000
_JUMPS_US = (0, 0, 0, 0, 300_000, 30 * MICROSECONDS, 86_400 * MICROSECONDS)
_REPLAY_PROBABILITY, _FORGERY_PROBABILITY = 0.2, 0.1


class FaultyField:
    """One link of the field process. `Cluster.send_field_command` calls the public methods."""

    def __init__(self, field: LinkField, restart_gateways: Callable[[], None]) -> None:
        self.restart_gateways = restart_gateways
        self.command_count = 0
        self._field = field
        self._rng = random.Random(field.config.link)
        self._period_ms = 1000 * BlockGrid.from_config(field.config).block_length
        self._forgery_end = 0
        # Earlier payloads by their time within the block period, which identifies a slot.
        self._payloads: dict[int, list[bytes]] = defaultdict(list)
        self._draw_authentic_arrivals = field.radio.draw_arrivals

    def shrink_ring(self, address: int, ring_seconds: int) -> None:
        """Set the capacity of a flash ring that is still empty."""
        device = self._field.devices[address]
        device.flash = create_memory_flash(self._rng, ring_seconds)
        device.reboot(self._field.second)

    def silence_sensor(self, address: int, seconds: int) -> None:
        self._field.devices[address].reboot(self._field.second + seconds)

    def reboot_sensors(self) -> None:
        for device in self._field.devices:
            device.reboot(self._field.second)

    def block_radio(self, seconds: int) -> None:
        self._field.radio._outages.append((self._field.second, self._field.second + seconds))

    def skew_clocks(self, seed: int) -> None:
        """Make every oscillator drift by 50 ppm from now on, and some clocks jump."""
        rng, now_us = random.Random(seed), self._field.second * MICROSECONDS
        for device in self._field.devices:
            local_us = device.to_local_time(now_us) + rng.choice([-1, 1]) * rng.choice(_JUMPS_US)
            device.drift_ppb = rng.choice([-1, 1]) * _DRIFT_PPB
            device.offset_us += local_us - device.to_local_time(now_us)

    def forge_packets(self, seconds: int) -> None:
        """Deliver replayed and random packets before the authentic ones, in both directions."""
        self._forgery_end = self._field.second + seconds
        self._field.radio.draw_arrivals = self._draw_arrivals

    def _draw_arrivals(self, arrival: Packet, path_loss: float | None) -> Sequence[Packet]:
        rng, payloads = self._rng, []
        if self._field.second < self._forgery_end:
            earlier = self._payloads[round(arrival.time_us / 1000) % self._period_ms]
            if earlier and rng.random() < _REPLAY_PROBABILITY:
                payloads.append(rng.choice(earlier))
            if rng.random() < _FORGERY_PROBABILITY:
                payloads.append(rng.randbytes(len(arrival.payload)))
            if arrival.payload not in earlier:
                earlier.append(arrival.payload)
        injected = [Packet(arrival.time_us, payload) for payload in payloads]
        return [*injected, *self._draw_authentic_arrivals(arrival, path_loss)]


def install_field_faults(directory: Path) -> None:
    run_second, initialize_host = LinkField.run_second, GatewayHost.__init__
    links: dict[LinkField, FaultyField] = {}
    restart_gateways = None
    (directory / COMMANDS_FILE).touch()

    def initialize_and_register(self, *arguments, **options):
        nonlocal restart_gateways
        # A gateway stores nothing, so a restart is another call of its constructor.
        restart_gateways = partial(initialize_host, self, *arguments, **options)
        restart_gateways()

    def run_commands_and_second(self):
        if self not in links:
            links[self] = FaultyField(self, restart_gateways)
        lines = (directory / COMMANDS_FILE).read_text().split("\n")[:-1]
        for link, name, arguments in map(json.loads, lines[links[self].command_count :]):
            if link in (None, self.config.link):
                getattr(links[self], name)(*arguments)
        links[self].command_count = len(lines)
        arrivals = run_second(self)
        with (directory / f"{self.config.link}.ticks").open("ab") as file:
            file.write(np.float64(time.monotonic()).tobytes())
        return arrivals

    GatewayHost.__init__, LinkField.run_second = initialize_and_register, run_commands_and_second


def read_tick_times(directory: Path, links: list[str]) -> dict[str, np.ndarray]:
    return {link: np.fromfile(directory / f"{link}.ticks") for link in links}
