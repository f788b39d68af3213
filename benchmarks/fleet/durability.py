"""Compares what the cluster holds with the acknowledgements that the sensors received."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.fleet.checker import convert_to_seconds
from benchmarks.fleet.workload import Workload
from rokstad.client import Client


@dataclass(frozen=True)
class Audit:
    """At the Unix time `second` or later, each sensor's readings before `ends` were stored."""

    second: int
    ends: np.ndarray


def audit_cluster(workload: Workload, client: Client) -> Audit:
    audit = Audit(int(time.time()), np.zeros(len(workload.sensor_ids), np.int64))
    latest = _select_sensors(workload, client.get_latest()).filter(pc.field("timestamp").is_valid())
    audit.ends[_index_sensors(workload, latest)] = convert_to_seconds(latest["timestamp"]) + 1
    gaps = _select_sensors(workload, client.get_gaps())
    np.minimum.at(audit.ends, _index_sensors(workload, gaps), convert_to_seconds(gaps["start"]))
    return audit


def check_acknowledgements(
    path: Path, workload: Workload, audits: Sequence[Audit]
) -> dict[str, int]:
    """Count the acknowledgements in an acks.parquet, and those that a later audit contradicts."""
    table = pq.read_table(path)
    indices, ends = _index_sensors(workload, table), convert_to_seconds(table["end"])
    # A retired sensor's device is released from the readings after its retirement.
    ends = np.minimum(ends, workload.get_retirement_seconds()[indices])
    seconds = convert_to_seconds(table["acknowledged_at"])
    counts = {"checked": len(table), "audits": len(audits), "unstored": 0}
    for audit in audits:
        unstored = table.filter((seconds < audit.second) & (ends > audit.ends[indices]))
        counts["unstored"] += len(unstored)
        for row in unstored[:5].to_pylist():
            print(f"not stored at Unix time {audit.second}: {row}")
    return counts


def _select_sensors(workload: Workload, table: pa.Table) -> pa.Table:
    """Return `table` without the rows of computed sensors."""
    return table.filter(pc.is_in(table["sensor_id"], pa.array(workload.sensor_ids)))


def _index_sensors(workload: Workload, table: pa.Table) -> np.ndarray:
    return pc.index_in(table["sensor_id"], pa.array(workload.sensor_ids)).to_numpy()
