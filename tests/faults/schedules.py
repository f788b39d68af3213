"""Logs the airtime that beacons and standing grants order, in the field and in real devices.

The radio's own log would hide an excess whose packets were short, or whose beacon was lost.
"""

import json
from collections import defaultdict
from pathlib import Path

from rokstad.devices.device_files import SensorFile, read_device_file
from rokstad.devices.udp_radio import UdpRadio
from rokstad.protocol.beacon import decode_beacon
from rokstad.protocol.fields import get_min_packet_size
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.rates import Session
from rokstad.protocol.schedule import ALERT_BYTES, Airtime, AlertCells, get_lease_seconds
from rokstad.sensor.device import Sensor
from rokstad.sensor.provisioning import Provisioning
from rokstad.sensor.settings import Settings
from rokstad.simulation.field import LinkField
from tests.faults.history import Schedule

_LOG_FILE = "schedules.ndjson"


class _BeaconLog:
    """Decodes and logs one link's beacons with the `provisioning` of any of its sensors."""

    def __init__(self, directory: Path, link: str, provisioning: Provisioning, origin: int) -> None:
        self._directory, self._link, self._origin = directory, link, origin
        self._provisioning, self._session = provisioning, Settings().session
        # By session, the seconds that the leases of its beacons on air cover.
        self.leased_seconds: dict[Session, set[int]] = defaultdict(set)

    def append_beacon(self, packet: Packet, *, is_on_air: bool) -> None:
        own, second, size = self._provisioning, packet.time_us // MICROSECONDS, len(packet.payload)
        transmissions = [(packet.time_us, size)]
        beacon = decode_beacon(packet.payload, own.beacon_key, own.rotation, second, self._session)
        # Before the first sync beacon of its session, no sensor can read a beacon either.
        if beacon:
            self._session = session = beacon.session
            if beacon.copy_index == 0:
                answers = list(beacon.locate_answers(size, Airtime(own.budget)))
                transmissions += [(start_us, grant.size) for grant, start_us in answers]
                transmissions += [(None, 0)] * (len(beacon.grants) - len(answers))
            if beacon.renews_lease and is_on_air:
                duration = get_lease_seconds(session.sensor_count, own.rotation.block_length)
                start = beacon.second + 1
                self.leased_seconds[session].update(range(start, start + duration))
        source = f"the beacon of second {second - self._origin} in {self._session}"
        _append_entry(self._directory, self._link, source, is_on_air, transmissions)


def install_schedule_log(directory: Path) -> None:
    """Log the field's beacons, its standing cells and its used alert cells, at their full size."""
    transmit_beacon, run_second = LinkField.transmit_beacon, LinkField.run_second
    get_slot_packet, get_alert_packet = Sensor.get_slot_packet, Sensor.get_alert_packet
    logs: dict[LinkField, _BeaconLog] = {}
    standing_cells, alert_cells, leased_seconds = [], set(), {}

    def get_log(field: LinkField) -> _BeaconLog:
        if field not in logs:
            provisioning = field.devices[0].sensor._provisioning
            logs[field] = _BeaconLog(directory, field.config.link, provisioning, field._start)
        return logs[field]

    def transmit_and_log_beacon(self, packet):
        is_on_air = transmit_beacon(self, packet)
        get_log(self).append_beacon(packet, is_on_air=is_on_air)
        return is_on_air

    def get_and_log_slot_packet(self, second):
        packet = get_slot_packet(self, second)
        if packet or _holds_cell(self, second, leased_seconds):
            standing_cells.append(_get_standing_cell(self, second))
        return packet

    def get_and_log_alert_packet(self, second):
        if packet := get_alert_packet(self, second):
            rotation = self._provisioning.rotation
            cells = AlertCells(self._airtime, self.settings.session.sensor_count, rotation)
            time_us = self.clock.to_link_time(packet.time_us)
            start_us = min(cells.list_starts(second), key=lambda each: abs(each - time_us))
            alert_cells.add((start_us, ALERT_BYTES))
        return packet

    def run_and_log_second(self):
        nonlocal leased_seconds
        leased_seconds = get_log(self).leased_seconds
        source = f"the standing and alert cells of second {self.second - self._start}"
        arrivals = run_second(self)
        if cells := [*standing_cells, *alert_cells]:
            _append_entry(directory, self.config.link, source, True, cells)
        standing_cells.clear()
        alert_cells.clear()
        return arrivals

    LinkField.transmit_beacon = transmit_and_log_beacon
    LinkField.run_second = run_and_log_second
    Sensor.get_slot_packet = get_and_log_slot_packet
    Sensor.get_alert_packet = get_and_log_alert_packet


def install_device_schedule_log(directory: Path) -> None:
    """Log a real gateway's beacons or a real sensor's cells. `directory` has their link's files."""
    file = read_device_file(min(directory.glob("sensor-*.toml")), SensorFile)
    log = _BeaconLog(directory, file.link, file.provisioning, origin=0)
    (directory / _LOG_FILE).touch()
    address_beacon, get_slot_packet = UdpRadio.address_beacon, Sensor.get_slot_packet

    def address_and_log_beacon(self, beacon, *, now_us):
        beacon_count = self.counters["beacons"]
        datagrams = address_beacon(self, beacon, now_us=now_us)
        log.append_beacon(beacon, is_on_air=self.counters["beacons"] > beacon_count)
        return datagrams

    def get_and_log_slot_packet(self, second):
        packet = get_slot_packet(self, second)
        if packet or _holds_cell(self, second, {}):
            source = f"the standing cells of second {second}"
            _append_entry(directory, file.link, source, True, [_get_standing_cell(self, second)])
        return packet

    UdpRadio.address_beacon = address_and_log_beacon
    Sensor.get_slot_packet = get_and_log_slot_packet


def _holds_cell(sensor: Sensor, second: int, leased_seconds: dict[Session, set[int]]) -> bool:
    """Return whether `sensor` may send in `second`, or could if it had heard every beacon."""
    own, settings = sensor._provisioning, sensor.settings
    coding, grant = settings.rate.coding, settings.rate.grant
    has_lease = sensor._lease_start <= second < sensor._lease_end or (
        sensor.takes_lease and second in leased_seconds.get(settings.session, ())
    )
    rank = own.address // own.rotation.block_length
    return (
        bool(has_lease and coding and grant)
        and grant.size >= get_min_packet_size(coding.tag_bits)
        and own.rotation.get_address(second + 1, rank) == own.address
    )


def _get_standing_cell(sensor: Sensor, second: int) -> tuple[int, int]:
    grant = sensor.settings.rate.grant
    return sensor._airtime.get_standing_start(second, grant), grant.size


def _append_entry(directory: Path, *entry: object) -> None:
    with (directory / _LOG_FILE).open("a") as file:
        file.write(json.dumps(entry) + "\n")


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
