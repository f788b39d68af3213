"""Samples from a file descriptor, one number per line, read without blocking."""

import math
import os
import select
from collections import deque

import structlog

from rokstad.errors import InvalidInputError

MAX_LINE_BYTES = 1024

_READ_BYTES = 1 << 16
_logger = structlog.get_logger()


class SampleInput:
    """Returns lines in order or, with `keeps_latest`, only the newest one of each second."""

    def __init__(self, descriptor: int, *, keeps_latest: bool) -> None:
        self._descriptor = descriptor
        self._keeps_latest = keeps_latest
        self._lines: deque[bytes] = deque(maxlen=1 if keeps_latest else None)
        self._partial_line = b""
        self._is_open = True

    def read_sample(self, is_overdue: bool = False) -> float | None:
        """Return the next value, NaN if none is ready or valid, or None after the last line."""
        if self._is_open and (self._keeps_latest or not self._lines):
            self._read_lines()
        if is_overdue and self._keeps_latest and self._lines:
            _logger.warning("input line of unknown age after a stall; recorded no reading")
            self._lines.clear()
        if not self._lines:
            return math.nan if self._is_open else None
        text = self._lines.popleft().decode("utf-8-sig", errors="replace").strip()
        try:
            return float(text or "nan")
        except ValueError:
            _logger.warning("input line is not a number; recorded no reading", line=text[:60])
            return math.nan

    def _read_lines(self) -> None:
        # A second read finds the end of a file whose last line has no line feed.
        for _ in range(2):
            if not self._is_open or not select.select([self._descriptor], [], [], 0)[0]:
                return
            data = os.read(self._descriptor, _READ_BYTES)
            if not data:
                self._is_open = False
                data = b"\n" if self._partial_line else b""
            *lines, self._partial_line = (self._partial_line + data).split(b"\n")
            self._lines += lines
            if len(self._partial_line) > MAX_LINE_BYTES:
                raise InvalidInputError(f"standard input: a line exceeds {MAX_LINE_BYTES} bytes")
