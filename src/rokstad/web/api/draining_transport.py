"""A TLS transport that sends all its data before it closes, while the client accepts any."""

import asyncio
import fcntl
import socket
import struct
import sys
import termios
from collections.abc import Callable
from typing import Any

import structlog

from rokstad.processes import compute_period_delay
from rokstad.web.api import limits

_POLL_INTERVAL_SECONDS = 0.2
# A connection that has written no more closes at once, since the kernel buffers this much.
_SOCKET_BUFFER_BYTES = 16 << 10

_logger = structlog.get_logger()


class DrainingTransport:
    """Wraps `transport`, whose own `close` discards what is unsent after 30 s.

    Progress is any change of the kernel's send queue. The transport's buffers do not show it: the
    TLS layer hides the one below it, and the kernel accepts data only in large steps.
    `on_drained` is called just before a close, when no data is left in this process.
    """

    def __init__(self, transport: asyncio.Transport, on_drained: Callable[[], None]) -> None:
        self._on_drained = on_drained
        self._transport = transport
        self._socket = transport.get_extra_info("socket")
        # The small writes of a stream to a client that has vanished fill no buffer for hours.
        timeout_ms = round(1000 * limits.SEND_TIMEOUT_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._is_paused = self._is_closing = self._is_disconnected = False
        self._queued_bytes: int | None = None
        self._progress_time = 0.0
        self._written_bytes = 0

    def __getattr__(self, name: str) -> Any:
        return getattr(self._transport, name)

    @property
    def is_sending(self) -> bool:
        """Whether the client may lack data that was written before `monitor_progress`."""
        return self._timer is not None

    def write(self, data: bytes) -> None:
        self._written_bytes += len(data)
        self._transport.write(data)

    def is_closing(self) -> bool:
        return self._is_closing or self._transport.is_closing()

    def close(self) -> None:
        """Close once the client has acknowledged all data."""
        self._is_closing = True
        is_buffered = self._written_bytes > _SOCKET_BUFFER_BYTES and not self._is_disconnected
        if is_buffered and (self.is_sending or self._count_queued_bytes()):
            self.monitor_progress()
        else:
            self._close_drained()

    def set_reset_on_close(self, *, is_enabled: bool) -> None:
        """A linger time of 0 resets the connection, and discards what the kernel has not sent."""
        if not (self._is_disconnected or self._transport.is_closing()):
            linger = struct.pack("ii", is_enabled, 0)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)

    def monitor_progress(self) -> None:
        """Until all data is sent, abort if the client accepts none for `SEND_TIMEOUT_SECONDS`."""
        self._queued_bytes = None
        if self._timer is None and not self._is_disconnected:
            self._schedule_check()

    def set_paused(self, *, is_paused: bool) -> None:
        """Call this when the transport pauses or resumes its protocol's writing."""
        self._is_paused = is_paused
        self.monitor_progress()

    def handle_disconnection(self) -> None:
        self._is_disconnected = True
        if self._timer:
            self._timer.cancel()
        self._timer = None

    def _close_drained(self) -> None:
        self._on_drained()
        self._transport.close()

    def _schedule_check(self) -> None:
        delay_seconds = compute_period_delay(_POLL_INTERVAL_SECONDS)
        self._timer = self._loop.call_later(delay_seconds, self._check_progress)

    def _check_progress(self) -> None:
        self._timer = None
        previous_bytes, self._queued_bytes = self._queued_bytes, self._count_queued_bytes()
        if self._queued_bytes != previous_bytes:
            self._progress_time = self._loop.time()
        # One empty sample is not enough: the event loop may have yet to refill the queue.
        if previous_bytes == self._queued_bytes == 0 and not self._is_paused:
            if self._is_closing:
                self._close_drained()
        elif self._loop.time() - self._progress_time >= limits.SEND_TIMEOUT_SECONDS:
            _logger.warning("response_aborted", reason="the client accepts no data")
            self._transport.abort()
        else:
            self._schedule_check()

    def _count_queued_bytes(self) -> int:
        """Return the bytes that the client has not acknowledged, or 0 if the kernel cannot tell."""
        try:
            result = fcntl.ioctl(self._socket.fileno(), termios.TIOCOUTQ, bytes(4))
        except (OSError, ValueError):
            return 0
        return int.from_bytes(result, sys.byteorder)
