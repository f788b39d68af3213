"""The headers of a link's alarm log, encoded by period.

Ten years can have thousands of chunks. Encoded, a header takes a sixth of the memory, and an
operation decodes only the periods that it concerns.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from operator import attrgetter

import msgspec

from rokstad.protocol.records import ChunkHeader
from rokstad.storage.policy import SEGMENT_PERIODS

PERIOD_SECONDS = SEGMENT_PERIODS[-1]

# The id of a row of the log, and the header of its chunk.
ChunkRow = tuple[int, ChunkHeader]

_decoder = msgspec.msgpack.Decoder(list[ChunkHeader])


class ChunkIndex:
    """The row of the longest stored chunk of each key. The caller serializes all calls."""

    def __init__(self) -> None:
        # The result of `encode_headers`, by the start of each period. A change replaces the dict.
        self.periods: Mapping[int, bytes] = {}
        # In the order of the encoded headers.
        self._row_ids: dict[int, array[int]] = {}

    def list_row_ids(self) -> list[int]:
        return [row_id for each in self._row_ids.values() for row_id in each]

    def find_row(self, key: str) -> ChunkRow | None:
        return self._decode_rows(find_key_periods(self.periods, key)).get(key)

    def add_rows(self, added: Sequence[ChunkRow]) -> list[int]:
        """Index `added`, oldest row first, and return the ids of the rows that are now obsolete."""
        starts = set(self.periods)
        if len(added) < len(starts):  # Otherwise decoding all of them is faster than searching.
            starts = {get_period_start(header) for _, header in added}
            starts.update(*(find_key_periods(self.periods, header.key) for _, header in added))
        rows, obsolete_ids = self._decode_rows(starts), []
        for row in added:
            previous = rows.setdefault(row[1].key, row)
            if previous is not row:
                shorter, rows[row[1].key] = sorted((previous, row), key=lambda each: each[1].end)
                obsolete_ids.append(shorter[0])
        self._encode_rows(starts, rows)
        return obsolete_ids

    def remove_headers(self, headers: Iterable[ChunkHeader]) -> list[int]:
        """Remove the chunks that still have `headers`, and return the ids of their rows."""
        headers = set(headers)
        rows = self._decode_rows(starts := set(map(get_period_start, headers)))
        row_ids = [rows.pop(key)[0] for key, (_, header) in list(rows.items()) if header in headers]
        if row_ids:
            self._encode_rows(starts, rows)
        return row_ids

    def _decode_rows(self, starts: Iterable[int]) -> dict[str, ChunkRow]:
        return {
            header.key: (row_id, header)
            for start in self._row_ids.keys() & starts
            for row_id, header in zip(
                self._row_ids[start], decode_headers(self.periods[start]), strict=True
            )
        }

    def _encode_rows(self, starts: set[int], rows: Mapping[str, ChunkRow]) -> None:
        periods = dict(self.periods)
        for start in starts & periods.keys():
            del periods[start], self._row_ids[start]
        for start, headers in group_chunks(header for _, header in rows.values()).items():
            periods[start] = encode_headers(headers)
            self._row_ids[start] = array("q", [rows[each.key][0] for each in headers])
        self.periods = periods


def get_period_start(header: ChunkHeader) -> int:
    """Return the start of the period in which a chunk was begun."""
    return int(header.recorded[0]) // PERIOD_SECONDS * PERIOD_SECONDS


def group_chunks(headers: Iterable[ChunkHeader]) -> dict[int, list[ChunkHeader]]:
    """Return `headers` by the start of their period, in the order of their keys."""
    groups = defaultdict(list)
    for header in sorted(headers, key=attrgetter("key")):
        groups[get_period_start(header)].append(header)
    return groups


def find_key_periods(periods: Mapping[int, bytes], key: str) -> list[int]:
    """Return a superset of the `periods` that have `key`. A step of the clock can move a chunk."""
    encoded_key = msgspec.msgpack.encode(key)
    return [start for start, data in periods.items() if encoded_key in data]


def encode_headers(headers: list[ChunkHeader]) -> bytes:
    """Return the encoding of one group of `group_chunks`. It is empty without a header."""
    return msgspec.msgpack.encode(headers) if headers else b""


def decode_headers(data: bytes) -> list[ChunkHeader]:
    """Invert `encode_headers`."""
    return _decoder.decode(data) if data else []
