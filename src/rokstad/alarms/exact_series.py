"""The alarms of entered and computed sensors, whose rows become blocks of exact symbols. No I/O.

The first evaluated range of such a sensor begins at MIN_SECOND, so its rows continue after a
failover at the first gap. An entry that is made later than that is a revision.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, pairwise

import numpy as np

from rokstad.alarms.revisions import RECENT_SECONDS, find_revised_ranges
from rokstad.alarms.rules import DEFAULT_RULES, MAX_WINDOW_SECONDS
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.triggers import FORMULA_ERROR, LinkTriggers, Triggers, list_value_triggers
from rokstad.arrays import FloatArray, IntArray
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import MIN_ERROR_BOUND, quantize_values
from rokstad.delivery.computed_stream import ComputedRun, ComputedSeries
from rokstad.delivery.cursor import LATEST
from rokstad.delivery.messages import EntryBlock
from rokstad.formulas.register import FormulaIndex
from rokstad.formulas.rows import INVALID, Rows
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range, find_gaps
from rokstad.protocol.records import Block, SymbolRecord
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND, format_time
from rokstad.storage.coverage import DAY_SECONDS, clip_ranges

# A sensor whose newest entry is older than this, and than three intervals, is no longer read.
_DISUSED_SECONDS = 30 * DAY_SECONDS

# Records, and the error bound of each of their seconds unless the values are exact.
BoundedRecords = dict[SymbolRecord, FloatArray | None]
BoundedBlocks = dict[Block, FloatArray | None]


def get_recent_start(sensor: SensorInfo, now: float) -> int:
    """Return the first second whose entry raises alarms at the wall-clock time `now`."""
    return int(now) - max(RECENT_SECONDS, sensor.interval_seconds)


def has_radio_input(index: FormulaIndex, sensor: SensorInfo) -> bool:
    """Return whether the newest rows of `sensor` follow from radio readings, and not entries."""
    pieces = index.list_pieces(sensor)
    return bool(pieces) and any(has_radio(each.sensor) for each in pieces[-1].inputs)


def list_unevaluated_parts(
    index: FormulaIndex, sensor: SensorInfo, evaluated: Sequence[Range]
) -> dict[ComputedSeries, int]:
    """Return a series for each piece with unevaluated seconds, and the second at which it begins.

    So the backlog of a replaced gauge does not delay the alarms of its successor.
    """
    if not evaluated:
        return {ComputedSeries(sensor, LATEST): MIN_SECOND}
    ends = [each.end for each in index.list_pieces(sensor)[:-1]]
    return {
        ComputedSeries(sensor, gaps[0][0], end): gaps[0][0]
        for start, end in pairwise([MIN_SECOND, *ends, MAX_SECOND])
        if (gaps := find_gaps(evaluated, start, end))
    }


def find_changed_seconds(
    state: LinkAlarmState,
    sensor: SensorInfo,
    triggers: Triggers,
    start: int,
    *,
    is_entered: bool,
    now: float,
) -> list[Range]:
    """Return the seconds to evaluate again after the rows from `start` on have changed.

    That is all recent rows if they follow from entries alone. Otherwise MAX_SECOND stands for a
    change of the register, which like a new limit applies from the newest row on.
    """
    address, progress = sensor.address, state.progress
    if not (evaluated := progress.evaluated.get(address)):
        return []
    if is_entered:
        # No entry is in the future, so a later one shows that the clock is behind.
        present = int(now) if start == MAX_SECOND else max(int(now), start)
        start, end = _find_recent_period(state, sensor, triggers, present)
        ranges = find_revised_ranges(state, address, triggers, start, start)
        # A clock that was once ahead has counted the seconds up to its time as evaluated.
        return clip_ranges(ranges, MIN_SECOND, end)
    if start == MAX_SECOND:
        start = min_start = evaluated[-1][1] - sensor.interval_seconds
    else:
        min_start = evaluated[-1][1] - max(RECENT_SECONDS, sensor.interval_seconds)
    return find_revised_ranges(state, address, triggers, start, min_start)


def _find_recent_period(
    state: LinkAlarmState, sensor: SensorInfo, triggers: Triggers, present: int
) -> Range:
    """Return the seconds around `present`, from the start of a run that has yet to persist."""
    start = get_recent_start(sensor, present)
    persistences = (each.persistence_seconds for each in list_value_triggers(triggers))
    min_start = present - _get_disuse_seconds(sensor) - max(persistences, default=0)
    runs = chain.from_iterable(state.progress.runs.get(sensor.address, {}).values())
    pending = (each.samples[0].second for each in runs if each.samples and not each.is_raised)
    return min([start, *(each for each in pending if each >= min_start)]), 2 * present - start


def _get_disuse_seconds(sensor: SensorInfo) -> int:
    return max(_DISUSED_SECONDS, 3 * sensor.interval_seconds)


def select_alarm_rows(run: ComputedRun, first_second: int = MIN_SECOND) -> Rows:
    """Return the rows of `run` without the entries before `first_second`.

    An invalid entry has its value, and a formula that fails for valid inputs has `FORMULA_ERROR`.
    """
    rows, sensor_id = run.rows, run.series.sensor.sensor_id
    if rows.states.any() and (is_invalid := rows.states == INVALID).any():
        values = rows.values.copy()
        if own := [
            each.record for each in chain(*run.inputs) if each.sensor.sensor_id == sensor_id
        ]:
            parts = [each.unpack_rows() for each in own if isinstance(each, EntryBlock)]
            seconds, entered = map(np.concatenate, zip(*parts, strict=True))
            seconds, indices = np.unique(seconds, return_index=True)
            values = entered[indices[seconds.searchsorted(rows.seconds)]]
        elif not run.has_invalid_input:
            values[is_invalid] = FORMULA_ERROR
        rows = rows._replace(values=values)
    if rows.seconds.size and rows.seconds[0] < first_second:
        radio_starts = (e.record.start for e in chain(*run.inputs) if type(e.record) is Block)
        return rows.clip_rows(min([first_second, *radio_starts]), MAX_SECOND)
    return rows


def convert_to_blocks(address: int, rows: Rows) -> BoundedRecords:
    """Return blocks that have the non-empty `rows`, and none of their gaps of over a day."""
    seconds, count = rows.seconds, rows.seconds.size
    if seconds[-1] - seconds[0] < count:
        return dict([fill_block(address, rows, int(seconds[0]), int(seconds[-1]) + 1)])
    edges = [0, *((np.diff(seconds) > DAY_SECONDS).nonzero()[0] + 1).tolist(), count]
    return dict(
        fill_block(address, rows, int(seconds[first]), int(seconds[last - 1]) + 1)
        for first, last in pairwise(edges)
    )


def find_long_gaps(run: ComputedRun) -> list[Range]:
    """Return the gaps of over a day within `run`, if each of its rows persists by itself."""
    if run.series.sensor.interval_seconds <= MAX_WINDOW_SECONDS:
        return []
    seconds = np.concatenate([[run.start], run.rows.seconds, [run.end - 1]])
    indices = (np.diff(seconds) > DAY_SECONDS).nonzero()[0]
    return [(int(seconds[index]) + 1, int(seconds[index + 1])) for index in indices]


def fill_block(address: int, rows: Rows, start: int, end: int) -> tuple[Block, FloatArray | None]:
    """Return the seconds `[start, end)` as a block and its bounds. One without a row is missing."""
    rows = rows.clip_rows(start, end)
    values, bounds = rows.values, rows.bounds if isinstance(rows.bounds, np.ndarray) else None
    if values.size < end - start:
        values = _spread_column(values, rows.seconds - start, end - start)
        if bounds is not None:
            bounds = _spread_column(bounds, rows.seconds - start, end - start)
    elif bounds is None and rows.bounds:
        bounds = np.full(values.size, rows.bounds)
    return Block(
        address, start, end, pack_symbols(quantize_values(values, MIN_ERROR_BOUND))
    ), bounds


def list_followed_sensors(
    sensors: Iterable[SensorInfo], triggers: LinkTriggers
) -> list[SensorInfo]:
    """Return the entered `sensors`, and the computed ones with a limit or their own timeout."""
    return [
        each
        for each in sensors
        if not each.formulas
        or list_value_triggers(triggers[each.address])
        or _has_own_timeout(triggers[each.address])
    ]


def check_computed_silence(
    state: LinkAlarmState, run: ComputedRun, triggers: Triggers, now: float
) -> None:
    """Raise and clear `no_data` for a formula of radio inputs, whose `run` has been evaluated.

    Its limits are not checked while its rows have no value, or once an input is retired. Missing
    rows, and by default a single gauge without values, are left to the alarms of the inputs.
    """
    series, table = run.series, state.table
    address, is_ended = series.sensor.address, series.piece is None and series.end == MAX_SECOND
    if table.is_active(address, "no_data"):
        if (seconds := run.rows.seconds[~np.isnan(run.rows.values)]).size:
            table.clear_alarm(address, "no_data", int(seconds[0]), now=now)
        return
    since, trigger = state.progress.silent_since.get(address), triggers.get("no_data")
    if trigger is None or trigger.limit is None:
        return
    if is_ended:
        message = "The formula has ended with one of its inputs, so its limits are not checked"
        table.raise_alarm(address, trigger, series.position, now=now, message=message)
    elif (
        since is not None
        and series.position - since >= trigger.limit + series.sensor.interval_seconds
        and (len(run.inputs) > 1 or _has_own_timeout(triggers))
    ):
        message = "The formula has no value, since an input is missing, invalid or too old"
        table.raise_alarm(address, trigger, since, now=now, message=message)


def _has_own_timeout(triggers: Triggers) -> bool:
    trigger = triggers.get("no_data")
    return trigger is not None and all(trigger.rule != each.name for each in DEFAULT_RULES)


def check_overdue_entries(
    state: LinkAlarmState,
    sensors: Sequence[SensorInfo],
    triggers: LinkTriggers,
    newest_seconds: Mapping[str, int],
    now: float,
) -> None:
    """Raise and clear `no_data` for entered sensors, given each one's newest entry by id."""
    for sensor in sensors:
        address, interval = sensor.address, sensor.interval_seconds
        if (trigger := triggers[address].get("no_data")) is None or trigger.limit is None:
            continue
        newest, timeout = newest_seconds.get(sensor.sensor_id), trigger.limit + interval
        is_active = state.table.is_active(address, "no_data")
        if newest is None:
            state.table.clear_alarm(address, "no_data", int(now), now=now, is_cancelled=True)
        elif now - newest <= timeout:
            state.table.clear_alarm(address, "no_data", newest, now=now)
        elif is_active or now - newest < _get_disuse_seconds(sensor) + trigger.limit:
            message = f"An entry is overdue since {format_time(newest + interval)}"
            state.table.raise_most_severe(
                address, [trigger], [trigger], newest + 1, now=now, message=message
            )


def _spread_column(column: FloatArray, indices: IntArray, size: int) -> FloatArray:
    spread = np.full(size, np.nan)
    spread[indices] = column
    return spread
