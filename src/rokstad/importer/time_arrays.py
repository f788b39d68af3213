"""Conversion of whole columns of times to Unix microseconds.

Python code runs once per distinct date and per distinct clock time, not once per row.
"""

from datetime import datetime, timedelta, timezone, tzinfo

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.arrays import BoolArray, IntArray
from rokstad.formats.readings_file import MAX_TIMESTAMP
from rokstad.importer.table import SAMPLED_CELLS
from rokstad.importer.time_text import COMPACT_TIME, DATE_AND_CLOCK_PATTERN, parse_clock, parse_date
from rokstad.protocol.link import MICROSECONDS

# Stays negative after any clock time or UTC offset is added.
INVALID_TIME = -(1 << 60)

_NAIVE_EPOCH = datetime(1970, 1, 1)
_MICROSECOND = timedelta(microseconds=1)
_DAY_US = 86_400 * MICROSECONDS
# The serial date of 1970-01-01 in a spreadsheet.
_SERIAL_DATE_OF_EPOCH = 25_569


def split_timestamps(
    cells: pa.Array, date_format: str | None
) -> tuple[pa.DictionaryArray, pa.DictionaryArray]:
    """Return the date and the clock time of each cell. An absent part is "".

    A `date_format` that has the hour applies to the whole cell, which is then the date.
    """
    pattern = DATE_AND_CLOCK_PATTERN
    if date_format and ("%H" in date_format or "%I" in date_format):
        pattern = "(?P<date>.*)(?P<clock>)"
    elif date_format:
        pattern = pattern.replace("<date>", r"<date>\d{6,8}|")
    elif pc.any(pc.match_substring_regex(cells[:SAMPLED_CELLS], f"^{COMPACT_TIME}$")).as_py():
        cells = pc.replace_substring_regex(cells, f"^{COMPACT_TIME}$", r"\1-\2-\3 \4:\5:\6")
        cells = pc.utf8_rtrim(cells, ":")
    dates, clocks = pc.extract_regex(cells, pattern).flatten()
    return dates.fill_null("").dictionary_encode(), clocks.fill_null("").dictionary_encode()


def parse_timestamps(
    dates: pa.DictionaryArray, clocks: pa.DictionaryArray, date_format: str
) -> tuple[IntArray, BoolArray, set[tzinfo]]:
    """Return the times, which of them have no zone and are still local, and the others' zones."""
    zones: set[tzinfo] = set()
    midnights = np.full(len(dates.dictionary), INVALID_TIME)
    for index, text in enumerate(dates.dictionary.to_pylist()):
        if date := parse_date(text, date_format):
            midnights[index] = (date.replace(tzinfo=None) - _NAIVE_EPOCH) // _MICROSECOND
    offsets = np.full(len(clocks.dictionary), INVALID_TIME)
    is_local = np.zeros(len(offsets), bool)
    for index, text in enumerate(clocks.dictionary.to_pylist()):
        if clock := parse_clock(text or "00:00"):
            time_of_day, utc_offset = clock
            offsets[index] = (time_of_day - (utc_offset or timedelta())) // _MICROSECOND
            is_local[index] = utc_offset is None
            if utc_offset is not None:
                zones.add(timezone(utc_offset))
    clock_indices = clocks.indices.to_numpy()
    times = midnights[dates.indices.to_numpy()] + offsets[clock_indices]
    return times, is_local[clock_indices], zones


def parse_numeric_times(cells: pa.Array, *, may_be_old: bool = False) -> tuple[IntArray, BoolArray]:
    """Return the times for serial dates or Unix seconds to nanoseconds, and which are local.

    The ranges of these are disjoint. The lower bound of Unix times, in 1979, excludes compact dates
    such as 202401011200. Serial dates begin in 1973, or with `may_be_old` in 1920: smaller numbers
    are more often years or elapsed times.
    """
    is_number = pc.match_substring_regex(cells, r"^\d{1,19}([.,]\d+)?(e\+?\d\d?)?$")
    texts = pc.replace_substring(pc.if_else(is_number, cells, "0"), ",", ".")
    numbers = texts.cast(pa.float64()).to_numpy()
    times = np.full(len(cells), INVALID_TIME)
    is_serial = (numbers >= (7306 if may_be_old else 26_665)) & (numbers < 73_051)
    times[is_serial] = np.rint((numbers[is_serial] - _SERIAL_DATE_OF_EPOCH) * 86_400) * MICROSECONDS
    for ticks_per_second in (1, 1e3, 1e6, 1e9):
        seconds = numbers / ticks_per_second
        is_unix = (seconds >= 3e8) & (seconds < MAX_TIMESTAMP)
        times[is_unix] = np.rint(seconds[is_unix] * MICROSECONDS)
    return times, is_serial


def format_serial_dates(cells: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return `cells` with each whole serial date of a spreadsheet in ISO 8601."""
    is_serial = pc.match_substring_regex(cells, r"^[2-7]\d{4}$")
    days = pc.subtract(pc.if_else(is_serial, cells, "0").cast(pa.int32()), _SERIAL_DATE_OF_EPOCH)
    return pc.if_else(is_serial, days.cast(pa.int32()).cast(pa.date32()).cast(pa.string()), cells)


def parse_second_fractions(cells: pa.ChunkedArray, ticks_per_second: int) -> IntArray:
    """Return the cells in microseconds, or `INVALID_TIME` unless they are under a second."""
    is_number = pc.match_substring_regex(cells, r"^\d{1,3}([.,]\d*)?$")
    texts = pc.replace_substring(pc.if_else(is_number, cells, "1000"), ",", ".")
    seconds = texts.cast(pa.float64()).to_numpy() / ticks_per_second
    return np.where(seconds < 1, np.rint(seconds * MICROSECONDS).astype(np.int64), INVALID_TIME)


def convert_local_times(times: IntArray, zone: tzinfo) -> IntArray:
    """Return [rows, 2]: the UTC time of each of the local `times` with fold 0 and with fold 1."""
    if (fixed_offset := zone.utcoffset(None)) is not None:
        return np.broadcast_to((times - fixed_offset // _MICROSECOND)[:, None], (len(times), 2))

    def get_offset(time: int, fold: int) -> int:
        local_time = (_NAIVE_EPOCH + time * _MICROSECOND).replace(fold=fold)
        return (zone.utcoffset(local_time) or timedelta()) // _MICROSECOND

    days, day_indices = np.unique(times // _DAY_US * _DAY_US, return_inverse=True)
    day_offsets = [(get_offset(day, 0), get_offset(day + _DAY_US, 1)) for day in days.tolist()]
    offsets = np.array(day_offsets, np.int64).reshape(-1, 2)[day_indices]
    for row in np.flatnonzero(offsets[:, 0] != offsets[:, 1]):
        offsets[row] = [get_offset(int(times[row]), fold) for fold in (0, 1)]
    return times[:, None] - offsets
