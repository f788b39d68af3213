"""The error of the timestamps of stored seconds, from the streams that supplied them."""

import math
from collections.abc import Iterable, Mapping, Sequence

from rokstad.protocol.records import Block, Branch, Envelope, NewestReading, Record, TimeErrorRange
from rokstad.protocol.streams import MIN_BRANCH_ID, NO_PARENT, UNKNOWN_TIME_ERROR
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND
from rokstad.storage.time_errors import clip_time_errors


def list_time_errors(branch: Branch) -> list[TimeErrorRange]:
    """Return the uncertain seconds of the streams of `branch`. The last stream has no end."""
    ranges, end = [], MAX_SECOND
    for stream in reversed(branch.streams):
        if stream.time_error and stream.start < end:
            ranges.append(TimeErrorRange(branch.stream_id, stream.start, end, stream.time_error))
        end = stream.start
    # A fork inherits seconds of streams that its parent's branch may no longer list.
    if branch.stream_id >= MIN_BRANCH_ID and branch.streams[0].parent_id != NO_PARENT:
        ranges.append(TimeErrorRange(branch.stream_id, MIN_SECOND, end, UNKNOWN_TIME_ERROR))
    return ranges[::-1]


def find_time_errors(
    records: Iterable[Record], time_errors: Mapping[int, Sequence[TimeErrorRange]]
) -> list[TimeErrorRange]:
    """Return the parts of `time_errors`, by branch, for which `records` have values."""
    return [
        part
        for record in records
        if isinstance(record, Block | NewestReading | Envelope)
        for part in clip_time_errors(
            time_errors.get(record.stream_id, ()), record.start, record.end
        )
    ]


def convert_time_error(time_error: int) -> float:
    """Return the bound in seconds, which is NaN for an exact time and infinite if it is unknown."""
    return {0: math.nan, UNKNOWN_TIME_ERROR: math.inf}.get(time_error, 2.0**time_error)


def format_time_error(seconds: float) -> str:
    """Return a bound from `convert_time_error` as the words after "uncertain by"."""
    return "an unknown amount" if math.isinf(seconds) else f"up to {seconds:,.0f} s"
