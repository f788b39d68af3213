"""Checks delivered readings against the samples."""

from collections import Counter
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.fleet.workload import Workload

ERROR_BOUND = 0.05


def convert_to_seconds(timestamps: pa.Array | pa.ChunkedArray) -> np.ndarray:
    """Return Unix seconds, with 0 for null."""
    return timestamps.cast(pa.int64()).fill_null(0).to_numpy() // 1_000_000


class ReadingChecker:
    """Checks the ordered series of the sensors `indices`, and records each reading's age.

    All series of a workload start at `start_second`, by default that of the first reading.
    """

    def __init__(
        self, workload: Workload, indices: Sequence[int], start_second: int | None = None
    ) -> None:
        self._indices = np.array(indices)
        self._rows = {workload.sensor_ids[index]: row for row, index in enumerate(indices)}
        self._samples = np.asarray(workload.map_samples())
        self._next_offsets = np.zeros(len(self._indices), np.int64)
        self._retirement_seconds = workload.get_retirement_seconds()[self._indices]
        self.start_second = start_second
        self.error_bounds = np.full(len(self._indices), ERROR_BOUND)
        self.counts = Counter(checked=0, wrong=0, misordered=0)
        # [sensors, seconds]. The age of a reading that is undecoded or has not arrived is infinite.
        self.ages = np.full((len(self._indices), workload.duration), np.inf, np.float32)

    @property
    def is_complete(self) -> bool:
        return self.counts["checked"] >= self._count_expected_readings()

    def check_readings(self, readings: pa.Table, arrival_time: float) -> None:
        if not readings.num_rows:
            return
        names = readings["sensor_id"].combine_chunks().dictionary_encode()
        rows = np.array([self._rows[name] for name in names.dictionary.to_pylist()])
        rows = rows[names.indices.to_numpy()]
        order = np.argsort(rows, kind="stable")
        rows, values = rows[order], readings["value"].to_numpy()[order]
        seconds = convert_to_seconds(readings["timestamp"])[order]
        if self.start_second is None:
            self.start_second = int(seconds[0])
        offsets = seconds - self.start_second
        is_first = np.diff(rows, prepend=-1) != 0
        expected_offsets = np.where(is_first, self._next_offsets[rows], np.roll(offsets, 1) + 1)
        is_last = np.roll(is_first, -1)
        self._next_offsets[rows[is_last]] = offsets[is_last] + 1
        # The workload has no missing samples, so a null value (NaN) is wrong.
        errors = np.abs(values - self._samples[self._indices[rows], offsets])
        is_right = errors <= self.error_bounds[rows]
        is_right &= seconds < self._retirement_seconds[rows]
        # No event leaves a sample's time in doubt.
        is_right &= pc.not_equal(readings["state"], "uncertain").to_numpy()[order]
        is_undecoded = pc.equal(readings["state"], "undecoded").to_numpy()[order]
        self.counts["checked"] += len(rows)
        self.counts["wrong"] += int((~is_right & ~is_undecoded).sum())
        self.counts["misordered"] += int((offsets != expected_offsets).sum())
        self.ages[rows, offsets] = np.where(is_undecoded, np.inf, arrival_time - seconds)

    def get_final_counts(self) -> dict[str, int]:
        missing_count = self._count_expected_readings() - int(np.isfinite(self.ages).sum())
        return {**self.counts, "missing": max(0, missing_count)}

    def _count_expected_readings(self) -> int:
        lengths = self._retirement_seconds - (self.start_second or 0)
        return int(np.minimum(lengths, self.ages.shape[1]).sum())


def count_violations(counts: Counter[str]) -> int:
    names = "wrong", "misordered", "missing", "unstored", "failed_queries"
    return sum(counts[name] for name in names)
