"""Makes `rokstad field` log the transmissions that each beacon orders.

The simulated radio drops packets beyond the budget, so its own log cannot show an excess.
"""

import json
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from rokstad.protocol.beacon import Beacon, decode_beacon
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.rates import Session
from rokstad.protocol.schedule import (
    ALERT_BYTES,
    MAX_FRAME_SECONDS,
    Airtime,
    BlockGrid,
    Frame,
    SlotPlan,
)
from rokstad.simulation.field import LinkField
from tests.faults.history import Schedule

_LOG_FILE = "schedules.ndjson"


def install_schedule_log(directory: Path) -> None:
    transmit_beacon = LinkField.transmit_beacon
    sessions: dict[str, Session] = {}
    (directory / _LOG_FILE).touch()

    def log_and_transmit(self, packet):
        config, second = self.config, packet.time_us // MICROSECONDS
        session = sessions.get(config.link, self.devices[0].sensor.settings.session)
        key, size = config.derive_beacon_key(), len(packet.payload)
        # Before the first sync beacon of its session, no sensor can read a beacon either.
        if beacon := decode_beacon(packet.payload, key, self._grid.rotation, second, session):
            sessions[config.link] = beacon.session
            transmissions = [(packet.time_us, size)]
            if beacon.copy_index == 0:
                transmissions += _iterate_uplinks(config, self._grid, beacon, size)
            entry = config.link, beacon.second, str(beacon.session), transmissions
            with (directory / _LOG_FILE).open("a") as file:
                file.write(json.dumps(entry) + "\n")
        return transmit_beacon(self, packet)

    LinkField.transmit_beacon = log_and_transmit


def _iterate_uplinks(
    config: LinkConfig, grid: BlockGrid, beacon: Beacon, size: int
) -> Iterator[tuple[int | None, int]]:
    """Yield the start and the size of every packet that the receivers of `beacon` may send."""
    airtime, sensor_count = Airtime(config.budget), beacon.session.sensor_count
    plan = SlotPlan(grid.rotation, airtime, sensor_count, beacon.slot_level, beacon.has_alerts)
    frame = Frame(plan, beacon.second, size, beacon.copy_count)
    for _, grant, start_us in beacon.allocate_answers(frame):
        if grant or start_us is not None:
            yield start_us, grant.size if grant else 1
    for second in range(beacon.second, beacon.second + MAX_FRAME_SECONDS):
        for rank in range(len(grid.get_addresses(second + 1)) if plan.level else 0):
            yield plan.get_slot_start(second, rank), plan.width
        if (start_us := plan.get_alert_start(second)) is not None:
            yield start_us, ALERT_BYTES


def read_schedules(directory: Path, links: list[str]) -> list[Schedule]:
    """Return the schedules of `links`. The field also runs a link to compile its kernels."""
    transmissions = defaultdict(list)
    for *key, entries in map(json.loads, (directory / _LOG_FILE).read_text().splitlines()):
        transmissions[tuple(key)] += map(tuple, entries)
    return [
        Schedule(link, second, each)
        for (link, second, _), each in transmissions.items()
        if link in links
    ]
