"""Figures of one link's run that depend on when it was behind. Times are from the first reading."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.links.cases import Case
from benchmarks.links.reference import check_delivery, generate_stress
from benchmarks.links.runs import Result

# The share of the budget that a link must be able to use.
USABLE_SHARE = 0.8
# The share of the readings, at the end of a run, whose ages show whether the link has recovered.
_FINAL_SHARE = 0.1


def measure_timeline(case: Case, directory: Path, queue_bytes_per_second: int) -> Result:
    """Return the figures of `directory`/run. If it was interrupted, ages are lower bounds.

    `final_queue_seconds` is the backlog that this run's packets would leave just before the final
    readings, in a queue that is served at the usable share of `queue_bytes_per_second`.
    """
    with pq.ParquetFile(directory / "readings.parquet") as file:
        sensor_ids = file.schema_arrow.names[1:]
        start = check_delivery.convert_to_seconds(file.read(["timestamp"])[0])[0]
    byte_counts, airtime = _read_traffic(case, directory / "run", start)
    delivered, verified = _read_delivery_times(case, directory / "run", sensor_ids, start)
    ages = np.minimum(delivered, len(airtime)) - np.arange(case.seconds)
    healthy_ages = np.delete(ages, case.impaired_indices, axis=0)
    final = slice(round((1 - _FINAL_SHARE) * case.seconds), case.seconds)

    is_backlog = _find_backlog_seconds(delivered, len(airtime), 2 * case.max_age)
    is_backlog[case.outage] = False
    newest_ages = _compute_newest_ages(np.delete(verified, case.impaired_indices, axis=0))
    is_judged = np.ones(case.seconds, bool)
    is_judged[case.outage.start : case.outage.stop + 2 * case.max_age] = False
    lags = np.delete(_compute_lags(delivered, case.seconds), case.impaired_indices, axis=0)
    is_behind = (lags > 2 * case.max_age) & is_judged
    byte_counts[case.outage] = 0
    queue_seconds = _simulate_queue(case, byte_counts, USABLE_SHARE * queue_bytes_per_second)
    figures = {
        "throughput": np.mean(delivered <= case.seconds + case.max_age) * case.sensor_count,
        "traffic_bytes": byte_counts.sum(),
        "p99_age": np.percentile(healthy_ages, 99),
        "final_p90_age": np.percentile(healthy_ages[:, final], 90),
        "final_queue_seconds": queue_seconds[: final.start][-case.max_age :].min(),
        "completion_seconds": np.percentile(np.minimum(delivered, len(airtime)), 99),
        "backlog_seconds": is_backlog.sum(),
        "backlog_airtime": airtime[is_backlog].sum() / max(1, is_backlog.sum()),
        "backlog_newest_p99_age": np.percentile(np.append(newest_ages[is_behind], 0), 99),
        "behind_share": is_behind.mean(),
    }
    return {name: round(float(value), 3) for name, value in figures.items()}


def _read_traffic(case: Case, directory: Path, start: float) -> tuple[np.ndarray, np.ndarray]:
    """Return each second's bytes, and the share of it that packets and their guards occupy."""
    packets = pq.read_table(directory / "packets.parquet")
    seconds = (check_delivery.convert_to_seconds(packets["timestamp"]) - start).clip(0).astype(int)
    sizes = pc.binary_length(packets["payload"]).to_numpy() + case.packet_overhead_bytes
    sizes = check_delivery.compute_charged_sizes(packets, sizes, case.bytes_per_second)
    guard_seconds = case.has_hardware_timing * generate_stress.HARDWARE_RADIO["guard_ms"] / 1000
    durations = sizes / case.bytes_per_second + guard_seconds
    return np.bincount(seconds, sizes, 1), np.bincount(seconds, durations, 1)


def _read_delivery_times(
    case: Case, directory: Path, sensor_ids: list[str], start: float
) -> np.ndarray:
    """Return [2, sensors, seconds]: when each reading was delivered and verified, or infinity."""
    table = pq.read_table(directory / "delivered.parquet")
    rows = pc.index_in(table["sensor_id"].cast(pa.string()), pa.array(sensor_ids)).to_numpy()
    columns = (check_delivery.convert_to_seconds(table["timestamp"]) - start).astype(int)
    times = np.full((2, case.sensor_count, case.seconds), np.inf)
    verified_name = "verified_at" if "verified_at" in table.column_names else "delivered_at"
    for index, name in enumerate(["delivered_at", verified_name]):
        times[index, rows, columns] = check_delivery.convert_to_seconds(table[name]) - start
    return times


def _compute_lags(available_times: np.ndarray, second_count: int) -> np.ndarray:
    """Return [sensors, `second_count`]: the age of the oldest reading that is not available."""
    seconds = np.arange(second_count, dtype=np.int32)
    counts = np.array([row.searchsorted(seconds, "right") for row in available_times], np.int32)
    return np.where(counts < available_times.shape[1], seconds - counts, 0)


def _compute_newest_ages(verified: np.ndarray) -> np.ndarray:
    """Return [sensors, seconds]: the age of the newest verified reading."""
    superseded_times = np.minimum.accumulate(verified[:, ::-1], axis=1)[:, ::-1]
    return _compute_lags(superseded_times, verified.shape[1]) + 1


def _find_backlog_seconds(delivered: np.ndarray, second_count: int, min_lag: int) -> np.ndarray:
    """Return whether most sensors are more than `min_lag` behind in each second."""
    counts = sum(_compute_lags(row[None], second_count)[0] > min_lag for row in delivered)
    return 2 * counts > len(delivered)


def _simulate_queue(case: Case, byte_counts: np.ndarray, service_rate: float) -> np.ndarray:
    service = np.full(len(byte_counts), service_rate)
    service[case.outage] = 0
    surplus = np.cumsum(byte_counts - service)
    return (surplus - np.minimum.accumulate(np.minimum(surplus, 0))) / service_rate
