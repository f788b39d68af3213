"""Segments: the immutable parts in which a link's log is kept for as long as its readings.

The link's replicas hold a segment as a file named by its digest. A small state record announces
it, so memory and failover grow by one record per segment, not by its entries.
"""

import zlib
from collections.abc import Iterable, Sequence
from typing import Literal, get_args

import msgspec

from rokstad.alarms.model import ActionEvent, LogEntry
from rokstad.protocol.records import StateRecord

_KEY_PREFIX = "alarms/segment/"

Clock = Literal["recorded", "sampled"]


class Segment(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A segment's digest, and the least and the greatest time of its entries by each clock."""

    version: Literal[1]
    digest: str
    times: dict[Clock, tuple[float, float]]

    def is_expired(self, horizon: int) -> bool:
        """Return whether every entry precedes the retention `horizon` by both clocks."""
        return all(last < horizon for _, last in self.times.values())


def get_entry_time(entry: LogEntry, clock: Clock) -> float:
    """Return when `entry` was recorded, or the sample time of the occurrence that it concerns."""
    if isinstance(entry, ActionEvent):
        return entry.action.wall_time
    return (
        entry.wall_time if clock == "recorded" else (entry.sample or entry.alarm.last_raise).second
    )


def encode_entries(entries: Sequence[LogEntry]) -> bytes:
    """Return the content of a segment's file."""
    return zlib.compress(msgspec.msgpack.encode((1, entries)))


def decode_entries(data: bytes) -> list[LogEntry]:
    """Return the entries of a segment's file."""
    return msgspec.msgpack.decode(zlib.decompress(data), type=tuple[Literal[1], list[LogEntry]])[1]


def encode_segment_record(digest: str, entries: Sequence[LogEntry]) -> tuple[str, bytes]:
    """Return the key and the value of the state record that announces a segment."""
    times: dict[Clock, tuple[float, float]] = {}
    for clock in get_args(Clock):
        entry_times = [get_entry_time(entry, clock) for entry in entries]
        times[clock] = min(entry_times), max(entry_times)
    return _KEY_PREFIX + digest, msgspec.msgpack.encode(Segment(1, digest, times))


def list_segments(records: Iterable[StateRecord]) -> list[Segment]:
    """Return the segments that `records` announce."""
    return [
        msgspec.msgpack.decode(record.value, type=Segment)
        for record in records
        if record.key.startswith(_KEY_PREFIX)
    ]
