"""The rows of a formula that follow from its inputs' records after a gap. No I/O.

In a backlog, the newest readings of several inputs are of different seconds. A row at such a second
is *provisional*: the other inputs are taken to stay within their recent readings and envelopes, and
the row raises or clears only what all those values would. It is revised when its readings arrive.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.exact_series import fill_block
from rokstad.alarms.excursions import classify_values
from rokstad.alarms.model import Condition, Trigger
from rokstad.alarms.revisions import list_value_alarms
from rokstad.alarms.state import LinkAlarmState
from rokstad.arrays import FloatArray
from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import MIN_ERROR_BOUND, quantize_values
from rokstad.delivery.computed_stream import ComputedRun, ComputedSeries
from rokstad.delivery.early_records import MAX_ALERT_SECONDS
from rokstad.formulas.evaluation import evaluate_program
from rokstad.formulas.register import Input, Piece
from rokstad.formulas.rows import EMPTY_ROWS, NO_READING, Rows, compute_rows, convert_symbols
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range, add_range, find_gaps
from rokstad.protocol.records import Block, Envelope, NewestReading
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.protocol.value_batches import ValueRecord

# The samples that are kept of each input, and for how long one shows how far the input moves.
_SAMPLE_COUNT, _MAX_SPAN_SECONDS = 8, 900
# Two newest readings enclose the seconds between them, unless an outage has separated them.
_MAX_PAUSE_SECONDS = 300

# A record of a computed sensor, and its error bounds.
EarlyRecord = tuple[ValueRecord, FloatArray | None]
# An installation's link and address.
InputKey = tuple[str, int]


class _Sample(NamedTuple):
    """The last value of a record. An envelope has its extremes since `start` in `values` too."""

    second: int
    start: int
    values: list[float]
    # A crossing is sent because it is extreme, so other inputs may have moved with it.
    is_crossing: bool


class _Enclosure(NamedTuple):
    """An input at one second. `value` is NaN if it is only known to be among `neighbours`."""

    value: float
    neighbours: list[float]


def get_input_key(sensor: SensorInfo) -> InputKey:
    """Return the key of an input's stored rows."""
    return sensor.link, sensor.address


def convert_record(sensor: SensorInfo, piece: Piece, record: ValueRecord) -> EarlyRecord | None:
    """Return what a `record` of the only input of `piece` means for `sensor`."""
    gauge, address = piece.inputs[0].sensor, sensor.address
    if record.start < piece.start or piece.end < record.end:
        return None
    rows = compute_rows(piece, [_convert_symbols(gauge, record)], MIN_SECOND, MAX_SECOND)
    if isinstance(record, Envelope):
        # The gauge has had these three values, so the formula has too, even if it is not monotonic.
        if math.isnan(rows.values[-1]):
            return None
        return _create_envelope(replace(record, stream_id=address), rows.values), None
    block, bounds = fill_block(address, rows, record.start, record.end)
    if isinstance(record, Block):
        return block, bounds
    return NewestReading(address, record.second, int(unpack_symbols([block.payload])[0])), bounds


def find_provisional_start(state: LinkAlarmState, run: ComputedRun) -> int | None:
    """Return the second from which to revise a series, if `run` has a provisional row's second."""
    address = run.series.sensor.address
    seconds = [each.second for each in state.progress.newest_readings.get(address, ())]
    if len(run.inputs) < 2 or not (passed := [e for e in seconds if run.start <= e < run.end]):
        return None
    # Only an alarm whose readings have all arrived can lose an occurrence.
    alarms = list_value_alarms(state.table, address) if max(seconds) < run.end else ()
    return min(passed + [each.started_at for each in alarms if each.is_open])


class EarlyRows:
    """Combines the records of the inputs of formulas that have several."""

    def __init__(self) -> None:
        self._samples: dict[InputKey, deque[_Sample]] = defaultdict(
            lambda: deque(maxlen=_SAMPLE_COUNT)
        )
        # The second after the last row that was computed.
        self._ends: dict[ComputedSeries, int] = {}

    def add_record(self, gauge: SensorInfo, record: ValueRecord) -> None:
        """Take a record of `gauge`, unless it is an ordinary block or a later one is known."""
        if isinstance(record, Block) and record.end - record.start > MAX_ALERT_SECONDS:
            return
        samples = self._samples[get_input_key(gauge)]
        is_envelope = isinstance(record, Envelope)
        second = record.last_second if isinstance(record, Envelope) else record.end - 1
        if not samples or second > samples[-1].second - is_envelope:
            values = _convert_symbols(gauge, record).values.tolist()[0 if is_envelope else -1 :]
            if not math.isnan(values[-1]):
                start = record.start if is_envelope else second
                samples.append(_Sample(second, start, values, isinstance(record, Block)))

    def list_stored_inputs(self, series: Iterable[ComputedSeries]) -> list[ComputedSeries]:
        """Return the rows of the inputs that `compute_records` needs, if they are stored."""
        inputs: dict[InputKey, ComputedSeries] = {}
        for each in series:
            if not (each.piece and (pending := self._list_pending(each))):
                continue
            start, end = min(sample.start for _, sample in pending), pending[-1][1].second + 1
            for source in each.piece.inputs:
                # An envelope can span days, which is too many readings for one step.
                first = max(start, end - _MAX_SPAN_SECONDS) if has_radio(source.sensor) else start
                key, first = get_input_key(source.sensor), first - _get_age(source)
                read = inputs.setdefault(key, ComputedSeries(source.sensor, first, end))
                read.position, read.end = min(read.position, first), max(read.end, end)
        return list(inputs.values())

    def compute_records(
        self,
        series: ComputedSeries,
        stored: Mapping[InputKey, Rows],
        limits: Sequence[Trigger],
        is_active: Callable[[Condition], bool],
    ) -> Iterator[EarlyRecord]:
        """Yield the new records of `series`. `is_active` has the state of each of its `limits`."""
        piece = series.piece
        assert piece is not None
        address = series.sensor.address
        for index, sample in self._list_pending(series):
            second = sample.second
            inputs = [self._enclose_second(each, second, stored) for each in piece.inputs]
            is_exact = not any(math.isnan(each.value) for each in inputs)
            hulls = [[each.value] if is_exact else each.neighbours for each in inputs]
            if not all(hulls) or (sample.is_crossing and not is_exact):
                continue
            self._ends[series] = second + 1
            value, bound, spread = _evaluate_hulls(piece, hulls)
            values, bounds = value + np.array([0, -spread, spread]), np.full(3, bound)
            is_usable = ~np.isnan(values)
            for limit in limits:
                _, _, is_raising, is_decisive = classify_values(limit, second, values, bounds)
                changes_state = is_decisive & (is_raising != is_active(limit.condition))
                is_usable &= ~changes_state | changes_state.all()
            if not is_usable.any():
                continue
            last = values[is_usable][:1]
            symbol = int(quantize_values(last, MIN_ERROR_BOUND)[0])
            yield NewestReading(address, second, symbol), bounds[:1]
            if sample.start < second:
                envelope = Envelope(address, sample.start, second + 1, 0, 0, 0, second, False)
                extremes = self._bound_extremes(piece, index, sample, last[0], stored)
                yield _create_envelope(envelope, np.array([*extremes, *last])), None

    def _list_pending(self, series: ComputedSeries) -> list[tuple[int, _Sample]]:
        """Return the index and the sample of each input that can give a new row, in time order."""
        piece = series.piece
        assert piece is not None
        start, end = max(series.scanned_end, self._ends.get(series, MIN_SECOND)), piece.end
        pending = (
            (index, sample)
            for index, each in enumerate(piece.inputs)
            for sample in self._samples[get_input_key(each.sensor)]
            if start <= sample.second < end and piece.start <= sample.start
        )
        return sorted(pending, key=lambda each: each[1].second)

    def _enclose_second(
        self, source: Input, second: int, stored: Mapping[InputKey, Rows]
    ) -> _Enclosure:
        key, age = get_input_key(source.sensor), _get_age(source)
        if held := _list_samples(stored.get(key, EMPTY_ROWS), second - age, second + 1)[-1:]:
            return _Enclosure(held[0], held)
        samples = self._samples[key]
        reports = [each for each in samples if not each.is_crossing]
        earlier = [each for each in reports if each.second <= second]
        if known := [each.values[-1] for each in samples if 0 <= second - each.second <= age]:
            if age:
                return _Enclosure(known[-1], known[-1:])
            value, pair = known[-1], earlier[-2:]
            neighbours = [value, *(each.values[-1] for each in pair)]
        else:
            value, pair = math.nan, earlier[-1:] + reports[len(earlier) :][:1]
            recent = (each for each in samples if second - each.second <= _MAX_SPAN_SECONDS)
            neighbours = [value for each in recent for value in each.values]
        if len(pair) == 2 and pair[1].second - pair[0].second <= _MAX_PAUSE_SECONDS + age:
            return _Enclosure(value, neighbours)
        # An envelope encloses each of its seconds.
        covering = (each.values for each in samples if each.start < second <= each.second)
        return _Enclosure(value, next(covering, []))

    def _bound_extremes(
        self,
        piece: Piece,
        index: int,
        envelope: _Sample,
        last: float,
        stored: Mapping[InputKey, Rows],
    ) -> list[float]:
        """Return values that the formula has passed when its input `index` had its extremes."""
        start, end, ranges = envelope.start, envelope.second + 1, []
        for source in piece.inputs:
            key, age = get_input_key(source.sensor), _get_age(source)
            rows = stored.get(key, EMPTY_ROWS)
            samples = [e for e in self._samples[key] if e.start < end and start - age <= e.second]
            known: list[Range] = []
            if rows.seconds.size:
                add_range(known, int(rows.seconds[0]), int(rows.seconds[-1]) + 1)
            for sample in samples:
                add_range(known, sample.start, sample.second + age + 1)
            values = [value for each in samples for value in each.values]
            ranges.append([*values, *_list_samples(rows, start - age, end)])
            if not ranges[-1] or (has_radio(source.sensor) and find_gaps(known, start, end)):
                return []
        results = [
            _evaluate_hulls(piece, [*ranges[:index], [extreme], *ranges[index + 1 :]])
            for extreme in envelope.values[:2]
        ]
        # Of the possible values, only the one nearest to the last row is certain to be passed.
        return [np.clip(last, value - spread, value + spread) for value, _, spread in results]


def _get_age(source: Input) -> int:
    """Return for how long no other sample of an input replaces one."""
    sensor, max_age = source
    return min(max_age, sensor.interval_seconds - 1) if has_radio(sensor) else max_age


def _list_samples(rows: Rows, start: int, end: int) -> list[float]:
    rows = rows.clip_rows(start, end)
    values: list[float] = rows.values[rows.states != NO_READING].tolist()
    return values


def _evaluate_hulls(piece: Piece, hulls: Sequence[list[float]]) -> tuple[float, float, float]:
    """Return the value at the middle of `hulls`, its bound, and how far others can be from it."""
    values, bounds = [], []
    for (sensor, _), hull in zip(piece.inputs, hulls, strict=True):
        low, high = np.min(hull), np.max(hull)
        values.append(np.full(2, (low + high) / 2))
        bounds.append(np.array([0, (high - low) / 2]) + sensor.error_bound * has_radio(sensor))
    (value, _), (bound, wider) = evaluate_program(piece.program, piece.constants, values, bounds)
    return value, bound, wider - bound


def _convert_symbols(gauge: SensorInfo, record: ValueRecord) -> Rows:
    """Return the rows of `record`, or the minimum, the maximum and the last row of an envelope."""
    if isinstance(record, Envelope):
        symbols = np.array([record.minimum, record.maximum, record.last])
    else:
        symbols = unpack_symbols([record.payload])
    return convert_symbols(gauge, record.start + np.arange(symbols.size), symbols)


def _create_envelope(template: Envelope, values: FloatArray) -> Envelope:
    """Return `template` with the extremes of `values`, and with their last one."""
    values = np.array([np.nanmin(values), np.nanmax(values), values[-1]])
    minimum, maximum, last = quantize_values(values, MIN_ERROR_BOUND).tolist()
    return replace(template, minimum=minimum, maximum=maximum, last=last)
