"""The figures of a run, counted at the radio and at the consumer."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import IntArray
from rokstad.collector.risk import RISK_PER_READING, RISK_UNIT
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.simulation.field import FieldLog


class AgeHistogram:
    """Counts of ages, rounded up to whole seconds."""

    def __init__(self) -> None:
        self.counts: IntArray = np.zeros(1, np.int64)

    def add_counts(self, counts: IntArray) -> None:
        """Add `counts`, indexed by age."""
        if len(counts) > len(self.counts):
            self.counts = np.pad(self.counts, (0, len(counts) - len(self.counts)))
        self.counts[: len(counts)] += counts

    def get_percentiles(self) -> dict[str, int]:
        """Return the median, the 99th percentile and the maximum."""
        cumulative = self.counts.cumsum()
        shares = {"p50": 0.5, "p99": 0.99, "max": 1.0}
        return {
            name: int(cumulative.searchsorted(share * cumulative[-1]))
            for name, share in shares.items()
        }


class RunSummary:
    """Accumulates the contents of `summary.json`."""

    def __init__(self, max_age: int, sensors: Sequence[SensorInfo]) -> None:
        self._max_age = max_age
        self._slow_ids = pa.array([each.sensor_id for each in sensors if each.interval_seconds > 1])
        self._reading_counts: Counter[str] = Counter()
        self._byte_counts: dict[str, Counter[str]] = defaultdict(Counter)
        self._listening_us = self._sensor_seconds = 0
        self._ages: dict[str, AgeHistogram] = defaultdict(AgeHistogram)

    def add_log(self, config: LinkConfig, log: FieldLog) -> None:
        """Count the transmissions on one link."""
        byte_counts = self._byte_counts[config.link]
        self._listening_us += log.listening_us
        self._sensor_seconds += log.second_count * len(config.sensors)
        for _, direction, payload in log.packets:
            byte_counts[direction] += len(payload) + config.budget.packet_overhead_bytes

    def add_readings(
        self, link: str, readings: pa.Table | pa.RecordBatch, delivered_at_us: int
    ) -> None:
        """Count readings of one link that the consumer got at `delivered_at_us`.

        The seconds between a slow instrument's samples have no age.
        """
        self._reading_counts[link] += readings.num_rows
        ages_us = delivered_at_us - readings["timestamp"].to_numpy().view(np.int64)
        if len(self._slow_ids):
            is_slow = np.array(pc.is_in(readings["sensor_id"], self._slow_ids))
            ages_us = ages_us[~is_slow | np.array(readings["value"].is_valid())]
        self._ages[link].add_counts(np.bincount(np.maximum(-(-ages_us // MICROSECONDS), 0)))

    def build_document(self, counters: Mapping[str, Mapping[str, int]]) -> dict[str, Any]:
        """Return the summary, given each link's `LinkStatus.counters`."""
        total_ages, total_bytes, total_counters = AgeHistogram(), Counter[str](), Counter[str]()
        links = {}
        for link, byte_counts in sorted(self._byte_counts.items()):
            link_counters = Counter(counters.get(link, {}))
            links[link] = _build_figures(
                self._reading_counts[link], byte_counts, self._ages[link], link_counters
            )
            total_ages.add_counts(self._ages[link].counts)
            total_bytes += byte_counts
            total_counters += link_counters
        late_links = [
            link for link, figures in links.items() if figures["age"]["p99"] > self._max_age
        ]
        return {
            "version": 1,
            "max_age": self._max_age,
            **_build_figures(self._reading_counts.total(), total_bytes, total_ages, total_counters),
            "sensor_receive_share": round(
                self._listening_us / MICROSECONDS / max(self._sensor_seconds, 1), 4
            ),
            "late_links": late_links,
            "links": links,
        }


def _build_figures(
    reading_count: int, byte_counts: Counter[str], ages: AgeHistogram, counters: Counter[str]
) -> dict[str, Any]:
    purposes = {
        name.removesuffix("_bytes"): count
        for name, count in sorted(counters.items())
        if name.endswith("_bytes")
    }
    purposes["beacon"] = byte_counts["down"]
    # The collector cannot tell what these were for, and an unscheduled packet may be a duplicate.
    for refused in ("unscheduled", "malformed", "stale_version"):
        purposes.pop(refused, None)
    purposes["lost_or_refused"] = max(0, byte_counts.total() - sum(purposes.values()))
    scale = 8 / max(reading_count, 1)
    return {
        "readings": reading_count,
        "bits_per_reading": round(scale * byte_counts.total(), 4),
        "bits_per_reading_by_purpose": {
            name: round(scale * count, 4) for name, count in purposes.items()
        },
        "age": ages.get_percentiles(),
        "blocks": counters["blocks"],
        "retries": counters["retries"],
        "increments": counters["increment_packets"],
        "fallbacks": counters["fallbacks"],
        "rate_changes": counters["rate_changes"],
        "refused_packets": {
            "unscheduled": counters["unscheduled_packets"],
            "malformed": counters["malformed_packets"],
            "stale_version": counters["stale_version_packets"],
            "short_tag": counters["refused_short_tags"],
        },
        "wrong_candidates_tested": counters["wrong_candidates"],
        "expected_undetected_blocks": counters["risk_units"] * RISK_UNIT,
        "allowed_undetected_blocks": reading_count * RISK_PER_READING,
        "search_nodes_per_reading": round(scale / 8 * counters["search_nodes"], 2),
    }
