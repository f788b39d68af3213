"""What a sensor keeps across reboots: its series id, its samples and the link settings.

Samples are consecutive cells of a ring. A *run* maps consecutive cells to consecutive seconds,
so downtime occupies no cells, and a run can get its time after its samples were written. A second
that no intact record accounts for is OVERWRITTEN. `docs/flash.md` specifies the layout.
"""

import random
import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.errors import RokstadError
from rokstad.protocol.reports import COPY_ID_BITS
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
    return _HEAD_SECTORS.stop + count_ring_sectors(capacity)


def format_flash(device: NorDevice, rng: random.Random, capacity: int = DEFAULT_CAPACITY) -> None:
    """Start an empty series with a random id on the erased `device`."""
    if capacity < 1:
        raise ValueError(f"capacity must be positive, got {capacity}")
    record = _SETTINGS_RECORD.pack(rng.randrange(1, 1 << 32), capacity, b"")
    Journal(device, _SETTINGS_SECTORS, _SETTINGS_RECORD.size).append_record(record)


def create_memory_flash(rng: random.Random, capacity: int = DEFAULT_CAPACITY) -> "Flash":
    """Return a newly formatted flash in memory."""
    device = MemoryDevice()
    format_flash(device, rng, capacity)
    return Flash(device)


class Flash:
    """A mounted flash. A reboot is a new instance on the same `device`.

    Each second of link time is written once. The public attributes are read-only. The first
    `inherited_count` cells were written under another series id or address.
    """

    series_id: int
    capacity: int
    settings: bytes
    # None until a sample has link time.
    bounds: Bounds | None

    def __init__(self, device: NorDevice, inherited_count: int = 0) -> None:
        self.device, self.inherited_count = device, inherited_count
        self._settings_journal = Journal(device, _SETTINGS_SECTORS, _SETTINGS_RECORD.size)
        self._run_journal = Journal(device, _RUN_SECTORS, _RUN_RECORD.size, keeps_history=True)
        self._head_journal = Journal(device, _HEAD_SECTORS, _HEAD_RECORD.size)
        if (record := self._settings_journal.recover_record()) is None:
            raise UnformattedFlashError("the flash has no intact record of its series id")
        self.series_id, self.capacity, self.settings = _SETTINGS_RECORD.unpack(record)
        self._run_journal.recover_record()
        record = self._head_journal.recover_record()
        next_index, open_crc, *head = _HEAD_RECORD.unpack(record) if record else (0, 0)
        self._head = _Head(*head)
        sectors = range(_HEAD_SECTORS.stop, count_sectors(self.capacity))
        self._ring = CellRing(device, sectors, next_index, open_crc)
        self.bounds = self._compute_bounds()
        if self._ring.complete_write():
            self._commit_head(self._head)

    def write_settings(self, settings: bytes) -> None:
        """Replace `settings` atomically and durably."""
        if len(settings) > MAX_SETTINGS_BYTES:
            raise ValueError(
                f"settings must have at most {MAX_SETTINGS_BYTES} bytes, got {len(settings)}"
            )
        record = _SETTINGS_RECORD.pack(self.series_id, self.capacity, settings)
        self._settings_journal.append_record(record)
        self.settings = settings

    def fork_series(self, rng: random.Random, inherited_count: int, settings: bytes) -> None:
        """Take another, related series id together with `settings`, atomically and durably."""
        original_id, self.inherited_count = self.series_id, inherited_count
        while self.series_id in (0, original_id):
            self.series_id = original_id ^ rng.getrandbits(COPY_ID_BITS)
        self.write_settings(settings)

    @property
    def cell_count(self) -> int:
        """The number of cells that have ever been written."""
        return self._ring.next_index

    @property
    def has_unstamped_samples(self) -> bool:
        """Whether the newest samples wait for `stamp_samples`."""
        return self._head.clock_id != LINK_CLOCK_ID

    def start_series(self, first_second: int, overwritten_count: int) -> None:
        """Begin the series of an empty flash with `overwritten_count` OVERWRITTEN seconds."""
        self._commit_head(_Head(start=first_second + overwritten_count, first_second=first_second))

    def append_symbols(self, start: int, symbols: IntArray, clock_id: int = LINK_CLOCK_ID) -> None:
        """Store one symbol per second from the second `start` of the clock `clock_id`.

        Written seconds are kept, and skipped ones are MISSING. The samples of a local clock are
        outside `bounds` until `stamp_samples`.
        """
        if not len(symbols):
            return
        # Only the open run can be stamped, so a local clock's run is continued if possible.
        max_gap_seconds = _MAX_FILLED_SECONDS if clock_id == LINK_CLOCK_ID else self.capacity
        if clock_id != self._head.clock_id or start > self._get_end() + max_gap_seconds:
            self._open_run(clock_id, start)
        gap_seconds = start - self._get_end()
        if gap_seconds > 0:
            symbols = np.concatenate([np.full(gap_seconds, MISSING, np.int64), symbols])
        index = max(0, -gap_seconds)
        while index < len(symbols):
            index += self._ring.write_symbols(symbols[index:])
            self._commit_head(self._head)

    def stamp_samples(self, clock_id: int, local_second: int, link_second: int) -> None:
        """Give link time to the unstamped samples. The arguments denote the next sample's time.

        If the samples are of another clock than `clock_id`, their time cannot be known, and all
        seconds in which they may have been taken become OVERWRITTEN.
        """
        head = self._head
        if head.clock_id == clock_id:
            self._commit_link_run(head._replace(start=head.start + link_second - local_second))
        elif self.has_unstamped_samples:
            self._open_run(LINK_CLOCK_ID, link_second)

    def abandon_samples(self, end: int) -> None:
        """Give up the unstamped samples before the second `end` of their clock.

        All seconds in which they may have been taken become OVERWRITTEN.
        """
        head = self._head
        if self.has_unstamped_samples and (count := min(end, self._get_end()) - head.start) > 0:
            self._commit_head(
                head._replace(
                    start=head.start + count,
                    first_index=head.first_index + count,
                    abandoned_count=head.abandoned_count + count,
                )
            )

    def record_rollback(self, clock_id: int, local_second: int) -> None:
        """Make the seconds from the newest sample to `local_second` OVERWRITTEN, not MISSING.

        The content is an older copy, so the sensor may have sampled them.
        """
        if self._head.clock_id == clock_id and local_second - self._get_end() <= self.capacity:
            symbols = np.full(max(0, local_second - self._get_end()), OVERWRITTEN, np.int64)
            self.append_symbols(self._get_end(), symbols, clock_id)
        elif self.bounds or self.has_unstamped_samples:
            self._open_run(clock_id, local_second)
            self._commit_head(self._head._replace(abandoned_count=self._head.abandoned_count or 1))

    def get_oldest_second(self) -> int:
        """Return the second before which the ring has overwritten all. Requires `bounds`."""
        assert self.bounds is not None
        if self._ring.next_index <= self.capacity and self._head.start == self.bounds.first_second:
            return self.bounds.first_second
        runs = self._iterate_runs(self.bounds.first_second)
        return min((run.gap_start for run in runs), default=self.bounds.next_second)

    def find_own_start(self) -> int:
        """Return the second of the first cell that is not inherited. Requires `bounds`."""
        assert self.bounds is not None
        if not (index := self.inherited_count):
            return self.bounds.first_second
        if (overwritten_count := self.cell_count - self.capacity - index) > 0:
            return self.get_oldest_second() - overwritten_count
        starts = (
            run.start + max(0, index - run.first_index)
            for run in self._iterate_runs(self.bounds.first_second)
            if index < run.first_index + run.cell_count
        )
        return min(starts, default=self.bounds.next_second)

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
            symbols[max(0, run.gap_start - start) : max(0, run.start - start)] = MISSING
            low, high = max(start, run.start), min(end, run.start + run.cell_count)
            if low < high:
                index = run.first_index + low - run.start
                symbols[low - start : high - start] = ring.read_symbols(index, index + high - low)
        return symbols

    def _get_end(self) -> int:
        """Return the second after the open run, on that run's clock."""
        return self._head.start + self._ring.next_index - self._head.first_index

    def _compute_bounds(self) -> Bounds | None:
        head = self._head
        if head.first_second == _NO_SECOND:
            return None
        is_stamped = head.clock_id == LINK_CLOCK_ID
        return Bounds(head.first_second, self._get_end() if is_stamped else head.previous_end)

    def _get_open_run(self) -> _Run:
        head = self._head
        has_gap = head.previous_end != _NO_SECOND and not head.abandoned_count
        gap_start = head.previous_end if has_gap else head.start
        return _Run(
            gap_start, head.start, head.first_index, self._ring.next_index - head.first_index
        )

    def _iterate_runs(self, start: int) -> Iterator[_Run]:
        """Yield what the ring holds of the runs in link time, at least of those after `start`."""
        oldest_index = max(0, self._ring.next_index - self.capacity)
        if not self.has_unstamped_samples:
            yield from _trim_run(self._get_open_run(), oldest_index)
        if start < self._head.previous_end and oldest_index < self._head.first_index:
            for record in self._run_journal.iterate_records():
                yield from _trim_run(_Run(*_RUN_RECORD.unpack(record)), oldest_index)

    def _open_run(self, clock_id: int, start: int) -> None:
        head, run = self._head, self._get_open_run()
        if self.has_unstamped_samples:
            head = head._replace(abandoned_count=head.abandoned_count + run.cell_count)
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


def _trim_run(run: _Run, oldest_index: int) -> Iterator[_Run]:
    """Yield the part of `run` from the cell `oldest_index`, if it has one."""
    excess = oldest_index - run.first_index
    if excess <= 0:
        yield run
    elif excess < run.cell_count:
        yield _Run(run.start + excess, run.start + excess, oldest_index, run.cell_count - excess)
