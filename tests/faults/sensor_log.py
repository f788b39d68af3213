"""Makes `rokstad sensor` log the values in its flash and the acknowledgements that it takes."""

import json
import time
from pathlib import Path

from rokstad.sensor.device import Sensor


def install_sensor_log(path: Path) -> None:
    record_samples, receive_beacon = Sensor.record_samples, Sensor.receive_beacon

    def append_entry(*entry: object) -> None:
        with path.open("a") as file:
            file.write(json.dumps(entry) + "\n")

    def record_and_log(self, start, values, *arguments):
        record_samples(self, start, values, *arguments)
        append_entry("sample", values.item())

    def receive_and_log(self, payload, *, local_us):
        reception = receive_beacon(self, payload, local_us=local_us)
        if reception and reception.acknowledged:
            append_entry("acknowledgement", *reception.acknowledged, time.time())
        return reception

    Sensor.record_samples, Sensor.receive_beacon = record_and_log, receive_and_log


def read_sensor_log(path: Path, kind: str) -> list[list]:
    entries = map(json.loads, path.read_text().splitlines())
    return [fields for entry_kind, *fields in entries if entry_kind == kind]
