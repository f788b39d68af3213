"""Makes `rokstad field` log the airtime that beacons and standing grants order.

The radio's own log would hide an excess whose packets were short, or whose beacon was lost.
"""

import json
from collections import defaultdict
from pathlib import Path

from rokstad.protocol.beacon import decode_beacon
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.rates import Session
from rokstad.protocol.schedule import ALERT_BYTES, AlertCells
from rokstad.sensor.device import Sensor
from rokstad.simulation.field import LinkField
from tests.faults.history import Schedule

_LOG_FILE = "schedules.ndjson"


def install_schedule_log(directory: Path) -> None:
    (directory / _LOG_FILE).touch()
    _install_beacon_log(directory)
    _install_cell_log(directory)


def _append_entry(directory: Path, *entry: object) -> None:
    with (directory / _LOG_FILE).open("a") as file:
        file.write(json.dumps(entry) + "\n")


def _install_beacon_log(directory: Path) -> None:
    transmit_beacon = LinkField.transmit_beacon
    sessions: dict[str, Session] = {}

    def log_and_transmit(self, packet):
        config, second = self.config, packet.time_us // MICROSECONDS
        session = sessions.get(config.link, self.devices[0].sensor.settings.session)
        key, size = config.derive_beacon_key(), len(packet.payload)
        is_on_air = transmit_beacon(self, packet)
        transmissions = [(packet.time_us, size)]
        # Before the first sync beacon of its session, no sensor can read a beacon either.
        if beacon := decode_beacon(packet.payload, key, self._grid.rotation, second, session):
            sessions[config.link] = session = beacon.session
            if beacon.copy_index == 0:
                answers = list(beacon.locate_answers(size, self._airtime))
                transmissions += [(start_us, grant.size) for grant, start_us in answers]
                transmissions += [(None, 0)] * (len(beacon.grants) - len(answers))
        source = f"the beacon of second {second - self._start} in {session}"
        _append_entry(directory, config.link, source, is_on_air, transmissions)
        return is_on_air

    LinkField.transmit_beacon = log_and_transmit


def _install_cell_log(directory: Path) -> None:
    """Log each standing or alert cell that a sensor uses, at its full size."""
    run_second = LinkField.run_second
    get_slot_packet, get_alert_packet = Sensor.get_slot_packet, Sensor.get_alert_packet
    standing_cells, alert_cells = [], set()

    def get_and_log_slot_packet(self, second):
        if packet := get_slot_packet(self, second):
            grant = self.settings.rate.grant
            standing_cells.append((self._airtime.get_standing_start(second, grant), grant.size))
        return packet

    def get_and_log_alert_packet(self, second):
        if packet := get_alert_packet(self, second):
            block_length = self._provisioning.rotation.block_length
            cells = AlertCells(self._airtime, self.settings.session.sensor_count, block_length)
            time_us = self.clock.to_link_time(packet.time_us)
            start_us = min(cells.list_starts(second), key=lambda each: abs(each - time_us))
            alert_cells.add((start_us, ALERT_BYTES))
        return packet

    def run_and_log_second(self):
        source = f"the standing and alert cells of second {self.second - self._start}"
        arrivals = run_second(self)
        if cells := [*standing_cells, *alert_cells]:
            _append_entry(directory, self.config.link, source, True, cells)
        standing_cells.clear()
        alert_cells.clear()
        return arrivals

    LinkField.run_second = run_and_log_second
    Sensor.get_slot_packet = get_and_log_slot_packet
    Sensor.get_alert_packet = get_and_log_alert_packet


def read_schedules(directory: Path, links: list[str]) -> list[Schedule]:
    """Return the schedules of `links`. The field also runs a link to compile its kernels."""
    transmissions = defaultdict(list)
    for *key, entries in map(json.loads, (directory / _LOG_FILE).read_text().splitlines()):
        transmissions[tuple(key)] += map(tuple, entries)
    return [
        Schedule(link, source, each, is_on_air)
        for (link, source, is_on_air), each in transmissions.items()
        if link in links
    ]
