"""Counters and running averages of one link."""

import math
from collections import Counter
from functools import cache

import numpy as np

from rokstad.arrays import IntArray, allocation_free_kernel
from rokstad.collector.cost_learning import CostLearner
from rokstad.collector.load import HEADER_BYTES
from rokstad.collector.sensor_table import SensorTable
from rokstad.collector.status import LinkStatus
from rokstad.protocol.link import LinkConfig
from rokstad.structs import compiled_struct

# The time constant of the running sums.
_AVERAGE_SECONDS = 300
# The time constant of the throughput from which the time to catch up is estimated.
_THROUGHPUT_SECONDS = 60
# A link that is not catching up is overloaded if more than this share of its readings is late.
_LATE_LIMIT = 0.01
# A link is overloaded only if it uses more than this share of its budget.
_BUSY_SHARE = 0.6
_ROUTINE_KEYS = (
    "self_contained_packets", "self_contained_bytes", "syndrome_packets", "syndrome_bytes",
    "search_nodes",
)  # fmt: skip


@cache
def _get_counter_keys(purpose: str) -> tuple[str, str]:
    return f"{purpose}_packets", f"{purpose}_bytes"


@compiled_struct
class LinkStatistics:
    """`intervals` has each sensor's seconds per reading."""

    intervals: IntArray
    _max_age: int
    # The counters that kernels update.
    _block_count: int
    _reading_count: int
    _empty_slot_count: int
    # By `_ROUTINE_KEYS`: what kernels have counted besides `counters`.
    _routine_counts: IntArray
    _overhead_bytes: int
    # Running sums.
    _seconds: float
    _uplink_bytes: float
    _downlink_bytes: float
    _readings: float
    _late_readings: float
    _slots: float
    _empty_slots: float
    _recent_seconds: float
    _recent_readings: float

    def __init__(self, config: LinkConfig) -> None:
        self.counters: Counter[str] = Counter(refused_short_tags=0, rate_changes=0)
        self.intervals = np.array([sensor.interval_seconds for sensor in config.sensors], np.int64)
        self._last_arrival_second: int | None = None
        self._budget, self._max_age = config.budget, config.max_age
        self._routine_counts = np.zeros(len(_ROUTINE_KEYS), np.int64)
        self._overhead_bytes = config.budget.packet_overhead_bytes

    @allocation_free_kernel
    def advance_time(self, seconds: int) -> None:
        """Age the running sums."""
        decay = (1 - 1 / _AVERAGE_SECONDS) ** seconds
        self._seconds = (self._seconds - _AVERAGE_SECONDS) * decay + _AVERAGE_SECONDS
        self._uplink_bytes *= decay
        self._downlink_bytes *= decay
        self._readings *= decay
        self._late_readings *= decay
        self._slots *= decay
        self._empty_slots *= decay
        decay = (1 - 1 / _THROUGHPUT_SECONDS) ** seconds
        # The calls and envelopes that precede a backlog say nothing about its throughput.
        recent_seconds = self._recent_seconds * decay + _THROUGHPUT_SECONDS * (1 - decay)
        self._recent_seconds = recent_seconds if self._recent_readings else 0.0
        self._recent_readings *= decay

    def record_arrival(self, second: int) -> None:
        """Note a second with a packet. The silence of an outage says nothing about throughput."""
        if self._last_arrival_second is None or second - self._last_arrival_second > self._max_age:
            self._recent_seconds = self._recent_readings = 0.0
        self._last_arrival_second = second

    def record_undecoded_seconds(self, address: int, second_count: int) -> None:
        """Count readings toward the throughput on arrival, since a backlog decodes in batches.

        A negative `second_count` withdraws them once their block is decoded or discarded.
        """
        self._recent_readings += second_count / self.intervals.item(address)

    def record_packet(self, purpose: str, payload: bytes) -> None:
        """Count a packet that arrived, or a beacon that was sent."""
        size = len(payload) + self._overhead_bytes
        packets_key, bytes_key = _get_counter_keys(purpose)
        self.counters[packets_key] += 1
        self.counters[bytes_key] += size
        if purpose == "beacon":
            self._downlink_bytes += size
        else:
            self._uplink_bytes += size
        if purpose == "envelope":
            # A round of envelopes happens once, so its time says nothing about throughput.
            self._recent_seconds -= size / self._budget.bytes_per_second

    def record_routine_packet(self, mode: int, size: int, node_count: int) -> None:
        """Like `record_packet`, for a kernel that has decoded a standing grant's packet."""
        counts = self._routine_counts
        counts[2 * mode] += 1
        counts[2 * mode + 1] += size + self._overhead_bytes
        counts[-1] += node_count
        self._uplink_bytes += size + self._overhead_bytes

    @allocation_free_kernel
    def record_slot(self, copy_count: int, is_empty: bool) -> None:
        """Count a slot for a block. A granted one is also empty if all `copy_count` are lost."""
        unheard = self.get_loss() ** copy_count if copy_count else 0.0
        self._slots += 1 - unheard
        self._empty_slots = max(self._empty_slots + is_empty - unheard, 0.0)
        self._empty_slot_count += is_empty

    @allocation_free_kernel
    def record_block(self, address: int, start: int, end: int, second: int) -> None:
        """Count verified readings, and those among them that are older than `max_age`."""
        length, interval = end - start, self.intervals[address]
        self._block_count += 1
        self._reading_count += length
        self._readings += length / interval
        self._recent_readings += length / interval
        self._late_readings += min(max(second - self._max_age - start, 0), length) / interval

    def get_loss(self) -> float:
        """Return the share of the uplink packets that were lost."""
        return min(self._empty_slots / (self._slots + 1), 1.0)

    @allocation_free_kernel
    def _sum_sensors(
        self, table: SensorTable, learner: CostLearner, second: int
    ) -> tuple[float, float, float, float]:
        """Return the backlog, that of the sensors that answer, and their readings per second.

        The last result is the size of their blocks over that of messages, or NaN.
        """
        backlog = available_backlog = sample_rate = size = message_size = 0.0
        due_before, header_size = second - self._max_age, HEADER_BYTES + self._overhead_bytes
        for row in table.rows:
            interval, sampled_until = self.intervals[row.address], row.sampled_until
            end = due_before if sampled_until is None else min(due_before, sampled_until)
            count = row.series.count_outstanding(end) / interval
            backlog += count
            if row.is_reachable:
                available_backlog += count
                sample_rate += (end == due_before < row.series.valid_until) / interval
            if row.is_reachable and row.block_count > 1:
                size += header_size + row.body_size
                message_size += header_size + learner.estimate_message_size(row.address)
        return backlog, available_backlog, sample_rate, size / message_size

    def get_status(self, table: SensorTable, learner: CostLearner, second: int) -> LinkStatus:
        """Return the link's health. Lost packets are estimated from the loss."""
        backlog, available_backlog, sample_rate, size_ratio = self._sum_sensors(
            table, learner, second
        )
        seconds, loss = max(self._seconds, 1.0), self.get_loss()
        byte_count = self._downlink_bytes + self._uplink_bytes / max(1 - loss, 0.5)
        budget_used = min(1.0, byte_count / seconds / self._budget.bytes_per_second)
        surplus = self._recent_readings / max(self._recent_seconds, 1.0) - sample_rate
        late_fraction = self._late_readings / max(self._readings, 1.0)
        is_catching_up = surplus > 0.02 * sample_rate and available_backlog > 0
        catch_up_seconds = available_backlog / surplus if is_catching_up else None
        is_busy = budget_used > _BUSY_SHARE
        retry_count = self.counters["increment_packets"] + self.counters["fallback_packets"]
        counts = {"blocks": self._block_count, "readings": self._reading_count}
        for key, count in zip(_ROUTINE_KEYS, self._routine_counts.tolist(), strict=True):
            counts |= {key: self.counters[key] + count} if count else {}
        return LinkStatus(
            second=second,
            last_arrival_second=self._last_arrival_second,
            budget_used=budget_used,
            bits_per_reading=8 * byte_count / self._readings if self._readings >= 1 else None,
            loss=loss,
            late_fraction=late_fraction,
            backlog_readings=int(backlog),
            catch_up_seconds=catch_up_seconds if backlog >= 1 else 0.0,
            is_overloaded=is_busy and late_fraction > _LATE_LIMIT and not is_catching_up,
            counters=dict(self.counters)
            | counts
            | {"retries": retry_count + self._empty_slot_count},
            saving=None if math.isnan(size_ratio) else 1 - size_ratio,
        )
