"""A sensor's samples, one number per line: a recording in a regular file, or live input."""

import math
import os
import select
import stat
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import structlog

from rokstad.errors import InvalidInputError


class Sample(NamedTuple):
    """`value`, or NaN for "no reading", was measured between these offsets from the sample time."""

    value: float
    min_offset_us: int = 0
    max_offset_us: int = 0


# Takes the local time of a sample, and the time by which its input must have arrived. Returns None
# after the last sample.
ReadSample = Callable[[int, int], Sample | None]

# A longer line is an error.
MAX_LINE_BYTES = 1024

# The size of one read, which empties a pipe.
_READ_BYTES = 1 << 16
# The interval between polls of live input.
_POLL_INTERVAL_SECONDS = 0.05
# After a longer interval between polls, the age of the waiting lines is too uncertain.
_MAX_POLL_INTERVAL_US = 400_000
# More lines in one poll come from a recording.
_MAX_POLL_LINES = 1000
# After this long with live input, they are instead an instrument's lines of a pause.
_MAX_RECORDING_DELAY_US = 5_000_000
# Input that ends is a recording if all its lines arrived within this time.
_MIN_LIVE_US = 1_000_000
_logger = structlog.get_logger()


class _LineReader:
    """Reads a file descriptor without blocking."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._partial_line = descriptor, b""
        self.is_open = True

    def read_lines(self) -> list[bytes]:
        lines: list[bytes] = []
        # The second read finds the end of the input.
        for _ in range(2):
            if self.is_open and select.select([self._descriptor], [], [], 0)[0]:
                data = os.read(self._descriptor, _READ_BYTES)
                if not data:
                    self.is_open = False
                    data = b"\n" if self._partial_line else b""
                lines += (self._partial_line + data).split(b"\n")
                self._partial_line = lines.pop()
            if len(self._partial_line) > MAX_LINE_BYTES:
                raise InvalidInputError(f"standard input: a line exceeds {MAX_LINE_BYTES} bytes")
        return lines


class RecordedInput:
    """Each line is one sample."""

    def __init__(self, descriptor: int) -> None:
        self._reader = _LineReader(descriptor)
        self._lines: deque[bytes] = deque()

    def read_sample(self, _sample_us: int, _until_us: int) -> Sample | None:
        """Implements `ReadSample`."""
        if not self._lines:
            self._lines += self._reader.read_lines()
        return Sample(_parse_line(self._lines.popleft())) if self._lines else None


class LiveInput:
    """A sample is the line whose arrival is nearest to its time. Thread-safe.

    With `refuses_recordings`, input that arrives all at once is an error.
    """

    def __init__(
        self, descriptor: int, read_clock_us: Callable[[], int], *, refuses_recordings: bool
    ) -> None:
        self._reader, self._read_clock_us = _LineReader(descriptor), read_clock_us
        self._refuses_recordings = refuses_recordings
        self._lock = threading.RLock()
        # The newest line of each poll, after the times between which it arrived.
        self._arrivals: deque[tuple[int, int, bytes]] = deque()
        self._poll_us = self._first_line_us = self._last_line_us = -math.inf
        self._line_count = self._kept_count = 0
        self._error: Exception | None = None

    def read_sample(self, sample_us: int, until_us: int) -> Sample | None:
        """Implements `ReadSample`."""
        with self._lock:
            self.poll_lines()
            if self._error:
                raise self._error
            due = []
            while self._arrivals and self._arrivals[0][1] <= until_us:
                due.append(self._arrivals.popleft())
            if not due:
                return Sample(math.nan) if self._reader.is_open or self._arrivals else None
        earliest_us, latest_us, line = min(due, key=lambda arrival: abs(arrival[0] - sample_us))
        return Sample(_parse_line(line), earliest_us - sample_us, latest_us - sample_us)

    def poll_lines(self) -> bool:
        """Note the arrival of the waiting lines. Return whether more can follow."""
        with self._lock:
            try:
                if self._reader.is_open and not self._error:
                    self._collect_lines()
            except (InvalidInputError, OSError) as error:
                self._error = error
            return self._reader.is_open and not self._error

    def _collect_lines(self) -> None:
        previous_us, self._poll_us = self._poll_us, self._read_clock_us()
        lines = self._reader.read_lines()
        read_us = self._read_clock_us()
        is_timely = read_us - previous_us <= _MAX_POLL_INTERVAL_US
        is_live = self._last_line_us - self._first_line_us > _MAX_RECORDING_DELAY_US
        if lines:
            if not self._line_count:
                self._first_line_us = self._poll_us
            self._line_count, self._last_line_us = self._line_count + len(lines), self._poll_us
            if is_timely:
                self._arrivals.append((int(previous_us), read_us, lines[-1]))
                self._kept_count += 1
            else:
                _logger.warning("skipped input lines of unknown age", line_count=len(lines))
        is_burst = (
            not self._reader.is_open
            and self._last_line_us - self._first_line_us < _MIN_LIVE_US
            and self._line_count > min(self._kept_count, 1)
        )
        is_burst |= is_timely and not is_live and len(lines) > _MAX_POLL_LINES
        if self._refuses_recordings and is_burst:
            raise InvalidInputError(
                f"standard input: {self._line_count:,} line(s) arrived at once, but a pipe is "
                "sampled live; replay a recording from a regular file, with `< FILE`, or pass "
                "--latest if this is an instrument"
            )


def open_sample_input(
    descriptor: int, read_clock_us: Callable[[], int], *, refuses_recordings: bool
) -> RecordedInput | LiveInput:
    """Replay a regular file. Poll any other input on a thread, so that no stall delays it."""
    if stat.S_ISREG(os.fstat(descriptor).st_mode):
        return RecordedInput(descriptor)
    live = LiveInput(descriptor, read_clock_us, refuses_recordings=refuses_recordings)

    def poll_input() -> None:
        while live.poll_lines():
            time.sleep(_POLL_INTERVAL_SECONDS)

    threading.Thread(target=poll_input, name="sample-input", daemon=True).start()
    return live


def _parse_line(line: bytes) -> float:
    text = line.decode("utf-8-sig", errors="replace").strip()
    try:
        return float(text or "nan")
    except ValueError:
        _logger.warning("input line is not a number; recorded no reading", line=text[:60])
        return math.nan
