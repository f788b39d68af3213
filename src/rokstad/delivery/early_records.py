"""The newest records of a link, from which alarms of computed sensors take those after a gap."""

from collections import deque
from collections.abc import Iterable
from itertools import islice

from rokstad.protocol.records import Block, Envelope, NewestReading, Record
from rokstad.protocol.value_batches import ValueRecord

# About three minutes of a link, which is longer than a failover of the follower.
_MAX_RECORD_COUNT = 1024
# A critical crossing arrives as a block of at most this many seconds.
MAX_ALERT_SECONDS = 4


class EarlyRecords:
    """Numbers the records from `first_sequence`, which no other owner's numbers must be near."""

    def __init__(self, first_sequence: int) -> None:
        self._records: deque[ValueRecord] = deque(maxlen=_MAX_RECORD_COUNT)
        self._first_sequence = self._next_sequence = self._urgent_end = first_sequence

    def add_records(self, records: Iterable[Record]) -> bool:
        """Take committed `records`, and return whether one is a crossing or an envelope."""
        urgent_end = self._urgent_end
        for record in records:
            if type(record) is Block:
                is_urgent = record.end - record.start <= MAX_ALERT_SECONDS
            elif isinstance(record, NewestReading | Envelope):
                is_urgent = type(record) is Envelope
            else:
                continue
            self._records.append(record)
            self._next_sequence += 1
            self._urgent_end = self._next_sequence if is_urgent else self._urgent_end
        return self._urgent_end != urgent_end

    def has_urgent_record(self, sequence: int) -> bool:
        """Return whether a follower at `sequence` is new, or lacks a crossing or an envelope."""
        return not self._urgent_end <= sequence <= self._next_sequence

    def list_records(self, sequence: int) -> tuple[list[ValueRecord], int]:
        """Return the records from `sequence`, or all if it is unknown, and the next sequence."""
        is_known = self._first_sequence <= sequence <= self._next_sequence
        count = self._next_sequence - (sequence if is_known else self._first_sequence)
        return list(islice(reversed(self._records), count))[::-1], self._next_sequence
