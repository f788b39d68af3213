"""Makes the sensors of `rokstad field` send authentic packets with a stale rate version.

Correct sensors never do, so a collector that accepted such packets would pass unnoticed. Once the
API reports a new version in use, the sensor replaces a few periodic packets by packets of its
previous version, each with one altered symbol. If that value is delivered, the packet was accepted.
"""

import json
import threading
from dataclasses import dataclass
from pathlib import Path

from rokstad.protocol.link import Packet
from rokstad.protocol.rates import Epoch, Rate
from rokstad.sensor.device import Sensor
from rokstad.simulation import field
from tests.faults.history import RateTable, StalePacket, Workload

_MAX_ORDINARY_SYMBOL = 1 << 20
_PACKETS_PER_CHANGE = 3


def publish_rate_table(directory: Path, table: RateTable) -> None:
    versions = {name: [table.epoch, v.epoch, v.counter] for name, v in table.versions.items()}
    temporary_path = directory / f"{threading.get_ident()}.tmp"
    temporary_path.write_text(json.dumps(versions))
    temporary_path.replace(directory / f"{table.link}.json")


def read_stale_packets(directory: Path, workload: Workload) -> list[StalePacket]:
    rows = map(json.loads, (directory / "packets.ndjson").read_text().splitlines())
    return [StalePacket(workload.sensor_ids.index(sensor_id), second) for sensor_id, second in rows]


@dataclass
class StaleSender:
    directory: Path
    link: str
    sensor_id: str
    rate: Rate | None = None
    stale_rate: Rate | None = None
    remaining_count: int = 0
    # The owner that reported `rate` in use, and the link time at which that was first known.
    report: tuple[Epoch, int] | None = None

    def create_stale_payload(self, sensor: Sensor, second: int) -> bytes | None:
        settings = sensor.settings
        if settings.rate != self.rate:
            self.stale_rate, self.rate, self.report = self.rate, settings.rate, None
            has_coding = self.stale_rate and self.stale_rate.coding
            self.remaining_count = _PACKETS_PER_CHANGE if has_coding else 0
        if not self.remaining_count:
            return None
        if self.report is None or self.report[0] != settings.session.epoch:
            self.report = (
                (settings.session.epoch, second)
                if self._is_in_use(settings.session.epoch)
                else None
            )
            return None
        # The same owner's acknowledgement of a later block shows that its table is replicated.
        if (settings.acknowledged_until or 0) <= self.report[1]:
            return None
        return self._encode_payload(sensor, second)

    def _is_in_use(self, epoch: Epoch) -> bool:
        path, version = self.directory / f"{self.link}.json", self.rate.version
        report = path.exists() and json.loads(path.read_text()).get(self.sensor_id)
        # After a replica set change, an owner's epoch is above that of its beacons.
        is_current_owner = bool(report) and report[0] >= epoch.number
        return is_current_owner and report[1:] == [version.epoch.number, version.counter]

    def _encode_payload(self, sensor: Sensor, second: int) -> bytes | None:
        rate, start = self.stale_rate, second + 1 - sensor._provisioning.rotation.block_length
        symbols = sensor._flash.read_block(start, second + 1).copy()
        if abs(int(symbols[-1])) > _MAX_ORDINARY_SYMBOL:
            return None
        symbols[-1] += 2
        payload = sensor._encoder.encode_block(
            start,
            symbols,
            rate,
            is_continuation=True,
            bias_bits=sensor._biases[rate.grant.bias_group],
        )
        # The collector listens only in the current cell, and refuses a longer packet as malformed.
        if len(payload) > sensor.settings.rate.grant.size:
            return None
        self.remaining_count -= 1
        with (self.directory / "packets.ndjson").open("a") as log:
            print(
                json.dumps([self.sensor_id, second - sensor._flash.bounds.first_second]), file=log
            )
        return payload


def install_stale_senders(directory: Path) -> None:
    provision_sensors, get_slot_packet = field.provision_sensors, Sensor.get_slot_packet
    senders: dict[bytes, StaleSender] = {}
    (directory / "packets.ndjson").touch()

    def provision_and_register(config):
        provisionings = provision_sensors(config)
        for provisioning, sensor in zip(provisionings, config.sensors, strict=True):
            senders[provisioning.sensor_key] = StaleSender(directory, sensor.link, sensor.sensor_id)
        return provisionings

    def get_current_or_stale_packet(self, second):
        packet = get_slot_packet(self, second)
        if packet is None:
            return None
        payload = senders[self._provisioning.sensor_key].create_stale_payload(self, second)
        return Packet(packet.time_us, payload) if payload else packet

    field.provision_sensors = provision_and_register
    Sensor.get_slot_packet = get_current_or_stale_packet
