"""Decides which sensors report an envelope of the seconds that they have not sent.

A *round* asks every sensor: when the link has fallen far behind, and when shaking ends. A *probe*
asks one, whose roughness shows whether there is shaking while no recent block does.
"""

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from statistics import median_high
from typing import NamedTuple

import msgspec
import numpy as np

from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.collector import events, tuning
from rokstad.collector.coverage import UNBOUNDED
from rokstad.collector.load import HEADER_BYTES
from rokstad.collector.sensor_table import Presence, SensorRow, SensorTable
from rokstad.collector.shaking import DetectorState, ShakingDetector
from rokstad.protocol.envelopes import (
    ROUGHNESS_SECONDS,
    EnvelopeReport,
    Extremes,
    encode_envelope,
    get_sort_key,
    measure_roughness,
)
from rokstad.protocol.grants import MAX_ENVELOPE_SECONDS, Grant, GrantKind, Terms
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.ranges import Range
from rokstad.protocol.schedule import MAX_FRAME_SECONDS, Airtime
from rokstad.protocol.validity import get_validity

# The key of the `_PlannerState`.
STATE_KEY = "collector/envelopes/1"
# A cell has room for the longest of this many recent bodies, and for at least the first size. A
# sensor whose envelope did not fit gets the second, in bytes.
_SIZE_MEMORY, _MIN_BODY_BYTES, _MAX_BODY_BYTES = 48, 7, 32
# A longer body has a symbol that is no index, and says nothing about other sensors.
_MAX_USUAL_BODY_BYTES = 15
# The seconds per probe during shaking. While no block waits, the blocks show its end instead.
_SHAKING_PROBE_SECONDS = 2
# This many sensors are asked for the seconds in which a single probe was rough.
_CONFIRMATION_COUNT = 8


class _PlannerState(NamedTuple):
    """Lets a new owner see the end of shaking, and complete its predecessor's round."""

    detector: DetectorState = DetectorState()
    has_shaken: bool = False
    round_end: int = -UNBOUNDED


@dataclass(slots=True)
class _Order:
    """An envelope that is needed unless the seconds before `required_end` become known."""

    required_end: int
    end: int = UNBOUNDED
    bounds: Range | None = None
    is_long: bool = False
    is_probe: bool = False
    # The second of its last cell, whose packet the next frame does not wait for.
    cell_second: int = -UNBOUNDED


class EnvelopePlanner:
    """`covered_ends` has, by address, the end of the newest envelope that is stored.

    `saved` is the last result of an earlier planner's `save_if_changed`.
    """

    def __init__(
        self, sensors: Sequence[SensorInfo], table: SensorTable, covered_ends: Mapping[int, int],
        airtime: Airtime, block_length: int, second: int, saved: bytes | None,
    ) -> None:  # fmt: skip
        state = msgspec.msgpack.decode(saved, type=_PlannerState) if saved else _PlannerState()
        self._saved, self._round_end, self._review_second = state, state.round_end, second
        self.detector = ShakingDetector(len(sensors), state.detector)
        self._sensors, self._table, self._block_length = sensors, table, block_length
        self._covered_ends = [covered_ends.get(each, -UNBOUNDED) for each in range(len(sensors))]
        self._orders: dict[int, _Order] = {}
        self._body_sizes = deque([_MIN_BODY_BYTES + 1], _SIZE_MEMORY)
        self._probe_second, self._probe_count = second, 0
        self._was_shaking = state.detector.is_shaking
        cell_seconds = airtime.get_cell(HEADER_BYTES + _MIN_BODY_BYTES) / MICROSECONDS
        self._probe_interval = max(cell_seconds / tuning.SHAKING_PROBE_SHARE, ROUGHNESS_SECONDS)
        # Whether the link has not caught up since it last shook.
        self.has_shaken = state.has_shaken
        # The least lag since the last round, or None until the first lag is known.
        self._least_lag: int | None = None

    def order_envelopes(self, second: int, frontier: int, block_lag: int) -> None:
        """Start the round or the probes that are due, given the `frontier` of the blocks.

        `block_lag` is for how long the oldest block that waits for airtime has been due.
        """
        lag, length, detector = second - frontier, self._block_length, self.detector
        if not self._table.reachable_count:
            return
        if self._least_lag is None:
            # An earlier collector's round is completed, and not repeated.
            # An edge collector's round shows only in its envelopes.
            covered_end = median_high(self._covered_ends)
            self._least_lag = max(covered_end, self._round_end, frontier) - frontier
            if self._least_lag:
                self._start_round(max(covered_end - 2 * length, self._round_end))
        self._least_lag = min(self._least_lag, lag)
        self.has_shaken = detector.is_shaking or (self.has_shaken and block_lag > 0)
        detector.is_disrupted = self.has_shaken or length // 4 < block_lag < length
        has_fallen_behind = lag - self._least_lag >= max(tuning.ENVELOPE_BLOCKS * length, lag // 5)
        if has_fallen_behind or (self._was_shaking and not detector.is_shaking):
            self._least_lag = lag
            self._start_round(second)
        self._was_shaking = detector.is_shaking
        if detector.is_shaking and block_lag > 0:
            count = (second - self._probe_second) // _SHAKING_PROBE_SECONDS
            self._order_probes(min(count, 2), second, list(detector.indicators))
        elif block_lag <= length // 2:
            return
        elif self.has_shaken and second - self._probe_second >= ROUGHNESS_SECONDS:
            self._order_probes(1, second, list(detector.indicators))
        elif second - self._probe_second >= self._probe_interval:
            self._order_probes(1, second, range(len(self._sensors)))

    def save_if_changed(self, second: int) -> bytes | None:
        """Return the state to replicate, if a successor would act differently on the saved one."""
        saved, detector = self._saved, self.detector
        has_changed = (
            self._round_end != saved.round_end
            or self.has_shaken != saved.has_shaken
            or detector.is_shaking != saved.detector.is_shaking
            or (detector.is_shaking and detector.indicators != dict(saved.detector.indicators))
        )
        if not has_changed and second >= self._review_second:
            self._review_second = second + self._block_length
            has_changed = detector.has_departed_from(saved.detector)
        if not has_changed:
            return None
        self._saved = _PlannerState(detector.get_state(), self.has_shaken, self._round_end)
        return msgspec.msgpack.encode(self._saved)

    def order_envelope(self, address: int, required_end: int) -> None:
        """Ask one sensor, unless its seconds before `required_end` are known or in an envelope."""
        if self._covered_ends[address] < required_end:
            order = self._orders.get(address)
            is_long = order is not None and order.is_long
            if order is None or order.is_probe or order.end < required_end:
                self._orders[address] = _Order(required_end, is_long=is_long)
            self._table.changed.add(address)

    def order_backlog(self, row: SensorRow) -> None:
        """Ask a sensor that is behind the others, unless an envelope has its next seconds."""
        first = row.series.find_next_unknown(row.series.installed_start)
        if self._covered_ends[row.address] <= first:
            self.order_envelope(row.address, UNBOUNDED)

    def find_range(self, row: SensorRow, second: int) -> Range | None:
        """Return the range of the envelope that `row` is asked for. An open one ends at 0."""
        if (order := self._orders.get(row.address)) is None or second <= order.cell_second:
            return None
        series = row.series
        if series.start is None or not row.rate.stream_id:
            return None
        end = min(order.end, UNBOUNDED if row.sampled_until is None else row.sampled_until)
        if series.valid_until < second + 2 * MAX_FRAME_SECONDS:
            end = min(end, series.valid_until, second)
        first = max(series.installed_start, second + 2 * MAX_FRAME_SECONDS - MAX_ENVELOPE_SECONDS)
        start = series.find_next_unknown(max(first, self._covered_ends[row.address]))
        if order.is_probe:
            start = max(min(start, min(end, second) - ROUGHNESS_SECONDS), first)
        if start >= min(end, order.required_end, second):
            del self._orders[row.address]
            return None
        return start, end * (end <= second)

    def create_grant(self, row: SensorRow, second: int, tag_bits: int, max_size: int) -> Grant:
        """Return the grant of a sensor for which `find_range` has a result."""
        seconds, order = self.find_range(row, second), self._orders[row.address]
        assert seconds is not None
        body_size = _MAX_BODY_BYTES if order.is_long else max(self._body_sizes)
        size = min(body_size + (tag_bits + 7) // 8, max_size)
        terms = Terms(GrantKind.ENVELOPE, tag_bits)
        return Grant(row.address, terms, size, *seconds, bounds=order.bounds)

    def record_cell(self, address: int, second: int) -> None:
        """Note that the sensor has a cell for its envelope in `second`."""
        if order := self._orders.get(address):
            order.cell_second = second

    def record_block(self, event: events.BlockDecoded) -> None:
        """Observe the roughness of a decoded block."""
        block = event.block
        if block.end - block.start >= ROUGHNESS_SECONDS:
            self.detector.record_block(block.address, block.end, measure_roughness(event.symbols))

    def record_presence(self, address: int, second: int) -> None:
        """Note an envelope that did not fit its cell, or that the sensor cannot state."""
        if (order := self._orders.get(address)) and not order.is_long:
            order.is_long = True
        elif self._orders.pop(address, None):
            self._covered_ends[address] = second

    def accept_report(self, address: int, report: EnvelopeReport) -> Extremes | None:
        """Return the extremes to store. If one is invalid, ask for the other samples instead."""
        order, extremes = self._orders.pop(address, _Order(report.end)), report.extremes
        if extremes and not order.bounds:
            self._observe_report(
                address, report, is_single=order.is_probe and order.end == UNBOUNDED
            )
        if extremes and (bounds := self._exclude_invalid(address, extremes)):
            if bounds != (extremes.minimum, extremes.maximum):
                self._orders[address] = _Order(report.end, report.end, bounds, order.is_long)
                return None
            extremes = None
        self._covered_ends[address] = max(self._covered_ends[address], report.end)
        return extremes

    def _start_round(self, required_end: int) -> None:
        self._round_end = required_end
        for address in range(len(self._sensors)):
            self.order_envelope(address, required_end)

    def _order_probes(
        self, count: int, second: int, addresses: Sequence[int], end: int = UNBOUNDED
    ) -> None:
        """Ask the next `count` suitable ones of `addresses`, in an order that mixes the kinds."""
        for _ in range(min(4 * count, len(addresses))):
            self._probe_second, self._probe_count = second, self._probe_count + 1
            # A prime above the greatest number of sensors.
            row = self._table.rows[addresses[self._probe_count * 4_999 % len(addresses)]]
            if (
                row.presence is Presence.PRESENT
                and not row.is_weak
                and row.address not in self._orders
                and self._sensors[row.address].interval_seconds == 1
                and self.detector.has_reference(row.address)
            ):
                self._orders[row.address] = _Order(UNBOUNDED, end, is_probe=True)
                self._table.changed.add(row.address)
                if not (count := count - 1):
                    return

    def _observe_report(self, address: int, report: EnvelopeReport, *, is_single: bool) -> None:
        if (size := len(encode_envelope(report, 0, 0))) <= _MAX_USUAL_BODY_BYTES:
            self._body_sizes.append(max(size, _MIN_BODY_BYTES))
        if report.end - report.start < ROUGHNESS_SECONDS:
            return
        is_suspicious = self.detector.record_observation(address, report.end, report.roughness)
        if is_suspicious and is_single:
            addresses = (
                [*self.detector.indicators] if self.has_shaken else range(len(self._sensors))
            )
            self._order_probes(_CONFIRMATION_COUNT, report.end, addresses, report.end)

    def _exclude_invalid(self, address: int, extremes: Extremes) -> Range | None:
        """Return bounds without an invalid minimum or maximum, or None if all three are valid."""
        error_bound = (sensor := self._sensors[address]).error_bound
        validity = get_validity(sensor)
        symbols = np.array([extremes.minimum, extremes.maximum, extremes.last], np.int64)
        if not (
            is_invalid := validity.find_invalid(reconstruct_values(symbols, error_bound))
        ).any():
            return None
        limits = quantize_values(np.array([validity.minimum, validity.maximum]), error_bound)
        low = max(get_sort_key(limits.item(0)), get_sort_key(extremes.minimum) + is_invalid.item(0))
        high = min(
            get_sort_key(limits.item(1)), get_sort_key(extremes.maximum) - is_invalid.item(1)
        )
        return get_sort_key(low), get_sort_key(high)
