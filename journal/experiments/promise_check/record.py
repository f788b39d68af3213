"""What the instruments measured, and what the clients sent and received. Times are Unix seconds."""

import math
from dataclasses import dataclass, field
from datetime import datetime

import numpy as np

# An instrument shows `index * DEVICE_RANGE + time - origin`, plus `SPIKE` during a spike.
DEVICE_RANGE, SPIKE, LINE_INTERVAL = 10_000, 1_000_000, 0.25
FIELD_START = 1_772_322_000
FIELD_SENSORS = [f"f{index}" for index in range(8)]
# By id: the link. Only the dam `east` has an edge collector.
REAL_SENSORS = {"e1a": "e1", "e1b": "e1", "e2a": "e2", "e2b": "e2", "w1a": "w1", "w1b": "w1"}
# By id: the expression, the inputs and the same function in Python.
FORMULAS = {
    "cal": ('2 * "e1a" + 1', ("e1a",), lambda a: 2 * a + 1),
    "sum": ('"e1b" + "e2a"', ("e1b", "e2a"), lambda a, b: a + b),
    "diff": ('"e1b" - "e2a"', ("e1b", "e2a"), lambda a, b: a - b),
    "fsq": ('"f0" ^ 2 / 10 + "f5"', ("f0", "f5"), lambda a, b: a * a / 10 + b),
}
MANUAL_SENSOR, MANUAL_FORMULA = "manual", "manual3"


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def convert_row(row):
    """Return (second, state, value, error_bound, time_error)."""
    time_error = float(row.get("time_error_seconds") or 1)
    second = int(parse_time(row["timestamp"]))
    return second, row["state"], row["value"], row.get("error_bound"), time_error


@dataclass
class Device:
    index: int
    sensor_id: str
    # The seconds for which it supplies its series.
    start: float = -math.inf
    end: float = math.inf
    samples: list = field(default_factory=list)
    # (start, end, time)
    acknowledgements: list = field(default_factory=list)


@dataclass
class Response:
    kind: str
    node: str
    parameters: dict
    sent_at: float
    received_at: float
    body: list


@dataclass
class Record:
    origin: int
    field_samples: np.ndarray
    devices: list = field(default_factory=list)
    # (sensor_id, start, end)
    spikes: list = field(default_factory=list)
    # By sensor: (second, state, value, error_bound, time_error, received_at)
    stream: dict = field(default_factory=dict)
    # (received_at, sensor_id, start, end)
    changed: list = field(default_factory=list)
    responses: list = field(default_factory=list)
    # By sensor, then by second: (state, value, error_bound, time_error)
    final: dict = field(default_factory=dict)
    final_alarms: list = field(default_factory=list)
    # (time, expected, actual, actual values of the formula)
    entry_reads: list = field(default_factory=list)
    # (received_at, event)
    events: list = field(default_factory=list)
    edge_events: list = field(default_factory=list)
    # The spikes that began while the edge collected.
    edge_spikes: list = field(default_factory=list)
    # (time, status) of the requests with a token whose revocation is complete.
    revoked_statuses: list = field(default_factory=list)
    # From a restore or a forced recovery until the sensors have resent what it lacks.
    restores: list = field(default_factory=list)
    # (time, sensor_id, start): an operator's command that may change rows from `start`.
    commands: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    failures: list = field(default_factory=list)
