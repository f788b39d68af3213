"""What a sensor keeps across reboots: its streams, its samples and the link settings.

Samples are consecutive cells of a ring. A *run* maps consecutive cells to consecutive seconds,
so downtime occupies no cells, and a run can get its time after its samples were written. A second
that no intact record accounts for is OVERWRITTEN. `docs/reference/flash.md` specifies the layout.
"""

import random
import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.errors import RokstadError
from rokstad.protocol.streams import NO_PARENT, NONCE_BITS, StreamHeader
from rokstad.sensor.cell_ring import SECTOR_CELLS, CellRing, count_ring_sectors
from rokstad.sensor.journal import Journal
from rokstad.sensor.nor import MemoryDevice, NorDevice

# The number of samples that a flash holds: 72 hours.
DEFAULT_CAPACITY = 72 * 3600
# The limit of the link settings, whose content this module does not interpret.
MAX_SETTINGS_BYTES = 96
# The `clock_id` of link time. Any other 64-bit value identifies a local clock.
LINK_CLOCK_ID = 0

# Sector 0 is reserved for the device's label. These last 13 years at one write per 30 s.
_SETTINGS_SECTORS = range(1, 9)
# These hold the newest 1,984 closed runs or more.
_RUN_SECTORS = range(9, 41)
# These last 13 years at one write per second.
_HEAD_SECTORS = range(41, 169)
# These follow the ring, and hold the newest 2,511 streams or more.
_STREAM_SECTOR_COUNT = 32
# The fields of `StreamHeader`.
_STREAM_RECORD = struct.Struct("<IIqB")
# The series id, the capacity and the settings with their length.
_SETTINGS_RECORD = struct.Struct(f"<II{MAX_SETTINGS_BYTES + 1}p")
# The fields of `_Run`.
_RUN_RECORD = struct.Struct("<qqII")
# The ring's `next_index` and `open_crc`, and the fields of `_Head`.
_HEAD_RECORD = struct.Struct("<IIQqIqqI")
# A gap up to this length is stored as MISSING cells, so gaps alone never fill the run journal.
_MAX_FILLED_SECONDS = SECTOR_CELLS
# Stands for a second that does not exist yet. It is less than any other.
_NO_SECOND = -(1 << 63)
# A run record whose `gap_start` is below this has no link time: see `_encode_clock`.
_MIN_SECOND = -(1 << 62)
# A run record of layout 3 with this `gap_start` makes the gap before its `start` OVERWRITTEN.
_ABANDONED_GAP = _MIN_SECOND - 1


class UnformattedFlashError(RokstadError):
    """The device has no intact record of a series id."""


class Bounds(NamedTuple):
    """The series so far covers the seconds `[first_second, next_second)` of link time."""

    first_second: int
    next_second: int


class _Run(NamedTuple):
    """`[gap_start, start)` had no sample, and the cell `first_index` is the second `start`."""

    gap_start: int
    start: int
    first_index: int
    cell_count: int

    @property
    def end_index(self) -> int:
        return self.first_index + self.cell_count


class _Head(NamedTuple):
    """The open run, which ends at the newest cell. `start` is a second of the clock `clock_id`."""

    clock_id: int = LINK_CLOCK_ID
    start: int = _NO_SECOND
    first_index: int = 0
    first_second: int = _NO_SECOND
    # The end of the newest closed run.
    previous_end: int = _NO_SECOND
    # The samples between that run and this one. Their clock stopped before it was related to
    # link time.
    abandoned_count: int = 0


def count_sectors(capacity: int) -> int:
    """Return the number of sectors of a flash for `capacity` samples."""
    return _HEAD_SECTORS.stop + count_ring_sectors(capacity) + _STREAM_SECTOR_COUNT


def format_flash(device: NorDevice, rng: random.Random, capacity: int = DEFAULT_CAPACITY) -> int:
    """Start an empty series on the erased `device`, and return its random id."""
    if capacity < 1:
        raise ValueError(f"capacity must be positive, got {capacity}")
    record = _SETTINGS_RECORD.pack(series_id := rng.randrange(1, 1 << 32), capacity, b"")
    Journal(device, _SETTINGS_SECTORS, _SETTINGS_RECORD.size).append_record(record)
    return series_id


def create_memory_flash(rng: random.Random, capacity: int = DEFAULT_CAPACITY) -> "Flash":
    """Return a newly formatted flash in memory."""
    device = MemoryDevice()
    return Flash(device, format_flash(device, rng, capacity) % (1 << NONCE_BITS))


class Flash:
    """A mounted flash. A reboot is a new instance on the same `device`.

    Each second of link time is written once, in a stream with the random `boot_nonce`. The public
    attributes are read-only.
    """

    # The parent of the first stream, if an earlier release has written samples.
    series_id: int
    capacity: int
    settings: bytes
    # None until a sample has link time.
    bounds: Bounds | None
    # The id of the newest stream, or 0.
    stream_id: int

    def __init__(self, device: NorDevice, boot_nonce: int) -> None:
        self.device, self._boot_nonce = device, boot_nonce
        self._settings_journal = Journal(device, _SETTINGS_SECTORS, _SETTINGS_RECORD.size)
        self._run_journal = Journal(device, _RUN_SECTORS, _RUN_RECORD.size, keeps_history=True)
        self._head_journal = Journal(device, _HEAD_SECTORS, _HEAD_RECORD.size)
        if (record := self._settings_journal.recover_record()) is None:
            raise UnformattedFlashError("the flash has no intact record of its series id")
        self.series_id, self.capacity, self.settings = _SETTINGS_RECORD.unpack(record)
        run_record = self._run_journal.recover_record()
        record = self._head_journal.recover_record()
        next_index, open_crc, *head = _HEAD_RECORD.unpack(record) if record else (0, 0)
        self._head = _Head(*head)
        sectors = range(_HEAD_SECTORS.stop, count_sectors(self.capacity) - _STREAM_SECTOR_COUNT)
        stream_sectors = range(sectors.stop, count_sectors(self.capacity))
        self._stream_journal = Journal(
            device, stream_sectors, _STREAM_RECORD.size, keeps_history=True
        )
        record = self._stream_journal.recover_record()
        self._stream = StreamHeader(*_STREAM_RECORD.unpack(record)) if record else None
        # Whether this boot has opened `_stream`, and the error of the seconds being stamped.
        self._is_stream_open, self._time_error = False, 0
        self._ring = CellRing(device, sectors, next_index, open_crc)
        self.bounds = self._compute_bounds()
        if self._ring.complete_write():
            self._commit_head(self._head)
        if run_record and self.has_unstamped_samples:
            # A power loss may have interrupted `stamp_samples_before`.
            run = _Run(*_RUN_RECORD.unpack(run_record))
            if (
                run.gap_start >= _MIN_SECOND
                and run.start + run.cell_count > self._head.previous_end
            ):
                self._commit_stamped_run(run)
        self.stream_id = self._stream.stream_id if self._stream and self.bounds else 0
        if self.bounds and not self._stream:
            self.stream_id = self.series_id
            self._open_stream(self.bounds.first_second)

    def renew_stream(self, entropy: int) -> None:
        """Stamp the next second in a new stream, whose nonce depends on `entropy`."""
        self._boot_nonce = (self._boot_nonce ^ entropy) % (1 << NONCE_BITS)
        self._is_stream_open = False

    def write_settings(self, settings: bytes) -> None:
        """Replace `settings` atomically and durably."""
        if len(settings) > MAX_SETTINGS_BYTES:
            raise ValueError(
                f"settings must have at most {MAX_SETTINGS_BYTES} bytes, got {len(settings)}"
            )
        record = _SETTINGS_RECORD.pack(self.series_id, self.capacity, settings)
        self._settings_journal.append_record(record)
        self.settings = settings

    @property
    def cell_count(self) -> int:
        """The number of cells that have ever been written."""
        return self._ring.next_index

    @property
    def clock_id(self) -> int:
        """The clock of the newest samples."""
        return self._head.clock_id

    @property
    def has_unstamped_samples(self) -> bool:
        """Whether the newest samples wait for `stamp_samples`."""
        return self._head.clock_id != LINK_CLOCK_ID

    def find_stream(self, depth: int) -> StreamHeader | None:
        """Return the stream that precedes the newest by `depth`, if the journal has it."""
        if not (depth and self.stream_id):
            return self._stream if self.stream_id else None
        record = self._stream_journal.find_record(depth)
        return StreamHeader(*_STREAM_RECORD.unpack(record)) if record else None

    def import_series(self, first_second: int, start: int, symbols: IntArray) -> None:
        """Fill an empty flash without a stream, as a release did. `symbols` are from `start`."""
        while len(symbols):
            symbols = symbols[self._ring.write_symbols(symbols) :]
        self._commit_head(_Head(start=start, first_second=first_second))

    def append_symbols(
        self, start: int, symbols: IntArray, clock_id: int = LINK_CLOCK_ID, time_error: int = 0
    ) -> None:
        """Store one symbol per second from the second `start` of the clock `clock_id`.

        Written seconds are kept, and skipped ones are MISSING. The samples of a local clock are
        outside `bounds` until `stamp_samples`, and ignore `time_error`.
        """
        if not len(symbols):
            return
        self._time_error = time_error
        if clock_id != self._head.clock_id or start > self.get_end() + _MAX_FILLED_SECONDS:
            self._open_run(clock_id, start)
        gap_seconds = start - self.get_end()
        if gap_seconds > 0:
            symbols = np.concatenate([np.full(gap_seconds, MISSING, np.int64), symbols])
        index = max(0, -gap_seconds)
        if clock_id == LINK_CLOCK_ID and index < len(symbols):
            self._open_stream(start)
        while index < len(symbols):
            index += self._ring.write_symbols(symbols[index:])
            self._commit_head(self._head)

    def stamp_samples(
        self, clock_id: int, local_second: int, link_second: int, time_error: int = 0
    ) -> None:
        """Give link time to the unstamped samples. The arguments denote the next sample's time.

        If the samples are of another clock than `clock_id`, their time cannot be known, and all
        seconds in which they may have been taken become OVERWRITTEN.
        """
        if not self.has_unstamped_samples:
            return
        self._time_error = time_error
        if self.clock_id != clock_id:
            self._open_run(LINK_CLOCK_ID, link_second)
            return
        self.stamp_samples_before(self._head.start, link_second - local_second, time_error)
        head = self._head
        self._commit_link_run(head._replace(start=head.start + link_second - local_second))

    def stamp_samples_before(self, end: int, shift_seconds: int, time_error: int = 0) -> None:
        """Give the unstamped samples before `end` their local second plus `shift_seconds`."""
        self._time_error = time_error
        for run, has_lost_predecessor in self._list_unstamped_runs(end):
            if has_lost_predecessor and not self._head.abandoned_count:
                # The gap before the run becomes OVERWRITTEN, not MISSING.
                self._commit_head(self._head._replace(abandoned_count=1))
            if run.cell_count:
                start = max(run.start + shift_seconds, self._head.previous_end)
                count = max(run.start + shift_seconds + run.cell_count - start, 0)
                stamped = self._create_run(start, run.end_index - count, count)
                self._open_stream(start - self._head.abandoned_count)
                self._run_journal.append_record(_RUN_RECORD.pack(*stamped))
                self._commit_stamped_run(stamped)

    def find_unstamped_burst(self, end: int, gap_seconds: int) -> range:
        """Return the first unstamped samples before `end`, up to `gap_seconds` without one."""
        for run, _ in self._list_unstamped_runs(end):
            symbols = self._ring.read_symbols(run.first_index, run.end_index)
            if (seconds := run.start + np.flatnonzero(symbols != MISSING)).size:
                last = np.argmax(
                    np.diff(seconds, append=seconds[-1] + gap_seconds + 1) > gap_seconds
                )
                return range(seconds.item(0), seconds.item(last) + 1)
        return range(0)

    def unstamp_samples(self, clock_id: int, start: int, shift_seconds: int) -> None:
        """Move the open run's samples from the second `start` of `clock_id` back to that clock.

        Their link time is their local second plus `shift_seconds`. Requires `bounds`.
        """
        run = self._get_open_run()
        count = min(max(start + shift_seconds - run.start, 0), run.cell_count)
        self._run_journal.append_record(_RUN_RECORD.pack(*run._replace(cell_count=count)))
        end, index = run.start + count, run.first_index + count
        self._commit_head(_Head(clock_id, end - shift_seconds, index, self._head.first_second, end))

    def get_oldest_second(self) -> int:
        """Return the second before which the ring has overwritten all. Requires `bounds`."""
        assert self.bounds is not None
        if self._ring.next_index <= self.capacity and self._head.start == self.bounds.first_second:
            return self.bounds.first_second
        runs = self._iterate_runs(self.bounds.first_second)
        return min((run.gap_start for run in runs), default=self.bounds.next_second)

    def read_block(self, start: int, end: int) -> IntArray | None:
        """Return the symbols of `[start, end)`, or None if the series has not reached `start`.

        Seconds outside `bounds` are ABSENT. Any second within them can be OVERWRITTEN.
        """
        bounds, head, ring = self.bounds, self._head, self._ring
        if bounds is None or bounds.next_second <= start:
            return None
        if head.clock_id == LINK_CLOCK_ID and head.start <= start and end <= bounds.next_second:
            index = head.first_index + start - head.start
            if index >= ring.next_index - self.capacity:
                return ring.read_symbols(index, index + end - start)
        symbols = np.full(end - start, ABSENT, np.int64)
        symbols[max(0, bounds.first_second - start) : bounds.next_second - start] = OVERWRITTEN
        for run in self._iterate_runs(start):
            gap = range(run.gap_start, run.start)
            if start < gap.stop and gap.start < end and self._is_missing(gap):
                symbols[max(0, gap.start - start) : gap.stop - start] = MISSING
            low, high = max(start, run.start), min(end, run.start + run.cell_count)
            if low < high:
                index = run.first_index + low - run.start
                symbols[low - start : high - start] = ring.read_symbols(index, index + high - low)
        return symbols

    def get_end(self) -> int:
        """Return the second after the open run, on that run's clock."""
        return self._head.start + self._ring.next_index - self._head.first_index

    def _compute_bounds(self) -> Bounds | None:
        head = self._head
        if head.first_second == _NO_SECOND:
            return None
        is_stamped = head.clock_id == LINK_CLOCK_ID
        return Bounds(head.first_second, self.get_end() if is_stamped else head.previous_end)

    def _get_open_run(self) -> _Run:
        head = self._head
        return self._create_run(head.start, head.first_index, self.cell_count - head.first_index)

    def _create_run(self, start: int, first_index: int, cell_count: int) -> _Run:
        """Return the run that follows the newest closed one in link time."""
        head = self._head
        has_gap = head.previous_end != _NO_SECOND and not head.abandoned_count
        return _Run(head.previous_end if has_gap else start, start, first_index, cell_count)

    def _iterate_records(self) -> Iterator[_Run]:
        return (_Run(*_RUN_RECORD.unpack(each)) for each in self._run_journal.iterate_records())

    def _is_missing(self, gap: range) -> bool:
        """Return whether the `gap` before a run has any second, and is not abandoned."""
        if not gap or gap.stop > self._head.previous_end:
            return bool(gap)
        return _Run(_ABANDONED_GAP, gap.stop, 0, 0) not in self._iterate_records()

    def _list_unstamped_runs(self, end: int) -> list[tuple[_Run, bool]]:
        """Return the unstamped runs up to `end`, each with whether cells of no run precede it."""
        if not self.has_unstamped_samples:
            return []
        runs, index = [], 0
        for run in self._iterate_records():
            if run.gap_start >= _MIN_SECOND or run.gap_start == _NO_SECOND:
                index = max(index, run.end_index)
            elif run.gap_start == _encode_clock(self.clock_id):
                runs.append(run)
        parts = []
        for whole in [*sorted(runs), self._get_open_run()]:
            for run in _trim_run(whole, index):
                if run.start <= end:
                    count = min(run.cell_count, end - run.start)
                    parts.append((run._replace(cell_count=count), run.first_index > index))
            index = max(index, whole.end_index)
        return parts

    def _skip_cells(self, end_index: int) -> _Head:
        """Return the head without the cells before `end_index`."""
        head = self._head
        count = max(end_index - head.first_index, 0)
        return head._replace(start=head.start + count, first_index=head.first_index + count)

    def _commit_stamped_run(self, run: _Run) -> None:
        head = self._skip_cells(run.end_index)
        if head.first_second == _NO_SECOND:
            head = head._replace(first_second=run.start - head.abandoned_count)
        self._commit_head(head._replace(previous_end=run.start + run.cell_count, abandoned_count=0))

    def _iterate_runs(self, start: int) -> Iterator[_Run]:
        """Yield what the ring holds of the runs in link time, at least of those after `start`."""
        oldest_index = max(0, self._ring.next_index - self.capacity)
        if not self.has_unstamped_samples:
            yield from _trim_run(self._get_open_run(), oldest_index)
        if start < self._head.previous_end and oldest_index < self._head.first_index:
            for run in self._iterate_records():
                if run.gap_start >= _MIN_SECOND:
                    yield from _trim_run(run, oldest_index)

    def _open_stream(self, first_second: int) -> None:
        """Prepare to stamp seconds with `_time_error`. An empty flash begins at `first_second`."""
        stream, bounds = self._stream, self.bounds
        start = bounds.next_second if bounds else first_second
        is_open = self._is_stream_open and stream and stream.time_error == self._time_error
        if not (is_open and stream and stream.start <= start):
            parent_id = self.stream_id if bounds else NO_PARENT
            stream = StreamHeader(parent_id, self._boot_nonce, start, self._time_error)
            self._stream_journal.append_record(_STREAM_RECORD.pack(*stream))
            self._stream, self._is_stream_open, self.stream_id = stream, True, stream.stream_id

    def _open_run(self, clock_id: int, start: int) -> None:
        head, run = self._head, self._get_open_run()
        if self.has_unstamped_samples and clock_id == head.clock_id:
            self._run_journal.append_record(_RUN_RECORD.pack(_encode_clock(clock_id), *run[1:]))
        elif self.has_unstamped_samples:
            runs = self._list_unstamped_runs(self.get_end())
            count = sum(each.cell_count for each, _ in runs)
            head = head._replace(abandoned_count=head.abandoned_count + count)
        elif self.bounds is not None:
            self._run_journal.append_record(_RUN_RECORD.pack(*run))
            head = head._replace(previous_end=self.bounds.next_second, abandoned_count=0)
        head = head._replace(clock_id=clock_id, start=start, first_index=self._ring.next_index)
        if clock_id == LINK_CLOCK_ID:
            self._commit_link_run(head)
        else:
            self._commit_head(head)

    def _commit_link_run(self, head: _Head) -> None:
        """Commit `head`, whose `start` is link time, without the seconds that earlier runs have."""
        if head.first_second == _NO_SECOND:
            head = head._replace(first_second=head.start - head.abandoned_count)
        self._open_stream(head.first_second)
        start = max(head.start, head.previous_end)
        first_index = min(head.first_index + start - head.start, self._ring.next_index)
        self._commit_head(
            head._replace(clock_id=LINK_CLOCK_ID, start=start, first_index=first_index)
        )

    def _commit_head(self, head: _Head) -> None:
        ring = self._ring
        self._head_journal.append_record(_HEAD_RECORD.pack(ring.next_index, ring.open_crc, *head))
        self._head = head
        self.bounds = self._compute_bounds()


def _encode_clock(clock_id: int) -> int:
    """Return the `gap_start` of a closed run of a local clock.

    A `gap_start` of `_NO_SECOND` instead gives up the unstamped cells before `first_index`.
    """
    return _NO_SECOND + 1 + clock_id % (1 << 61)


def _trim_run(run: _Run, oldest_index: int) -> Iterator[_Run]:
    """Yield the part of `run` from the cell `oldest_index`, if it has one."""
    excess = oldest_index - run.first_index
    if excess <= 0:
        yield run
    elif excess < run.cell_count:
        yield _Run(run.start + excess, run.start + excess, oldest_index, run.cell_count - excess)
