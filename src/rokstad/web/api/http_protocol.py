"""One HTTP connection, with a timeout for every stage at which it waits for the client."""

import asyncio
from typing import Any, cast

import h11
from uvicorn.protocols.http.h11_impl import H11Protocol

from rokstad.web.api import limits
from rokstad.web.api.draining_transport import DrainingTransport

# The TLS layer pauses a response above this size. A stalled consumer fills its default of 512 KiB.
_TLS_WRITE_BUFFER_BYTES = 64 << 10


class HttpProtocol(H11Protocol):
    """Uvicorn limits only the time from a response to the next byte that the client sends."""

    _receive_stage: object = None
    _receive_timer: asyncio.TimerHandle | None = None
    _draining_transport: DrainingTransport

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self._draining_transport = DrainingTransport(transport, self._handle_drained)
        super().connection_made(cast(asyncio.Transport, self._draining_transport))
        transport.set_write_buffer_limits(_TLS_WRITE_BUFFER_BYTES)
        self.app = self._run_application
        self._update_receive_timer()

    def connection_lost(self, exc: Exception | None) -> None:
        self._draining_transport.handle_disconnection()
        super().connection_lost(exc)
        if self._receive_timer:
            self._receive_timer.cancel()

    def data_received(self, data: bytes) -> None:
        if self.transport.is_closing():
            return
        super().data_received(data)
        self._update_receive_timer()

    def on_response_complete(self) -> None:
        self._draining_transport.monitor_progress()
        super().on_response_complete()
        self._update_receive_timer()

    def pause_writing(self) -> None:
        super().pause_writing()
        self._draining_transport.set_paused(is_paused=True)

    def resume_writing(self) -> None:
        super().resume_writing()
        self._draining_transport.set_paused(is_paused=False)

    def timeout_keep_alive_handler(self) -> None:
        """A connection is not idle while the client is receiving the last response."""
        if self._draining_transport.is_sending:
            self.timeout_keep_alive_task = self.loop.call_later(
                self.timeout_keep_alive, self.timeout_keep_alive_handler
            )
        else:
            super().timeout_keep_alive_handler()

    def _update_receive_timer(self) -> None:
        """Restart the timer when the stage changes. Further bytes of a stage do not extend it."""
        is_responding = self.cycle is not None and not self.cycle.response_complete
        stage = self.cycle, self.conn.their_state, is_responding
        if stage == self._receive_stage:
            return
        self._receive_stage = stage
        if self._receive_timer:
            self._receive_timer.cancel()
        if self.conn.their_state in (h11.IDLE, h11.SEND_BODY):
            seconds = (
                limits.BODY_TIMEOUT_SECONDS if is_responding else limits.HEADER_TIMEOUT_SECONDS
            )
            self._receive_timer = self.loop.call_later(seconds, self._drop_connection)

    def _drop_connection(self) -> None:
        if self.cycle is None or not self.cycle.response_complete:
            self.transport.abort()
        elif self._draining_transport.is_sending and self.conn.their_state is h11.IDLE:
            self._receive_timer = self.loop.call_later(
                limits.HEADER_TIMEOUT_SECONDS, self._drop_connection
            )
        else:
            self.transport.close()

    async def _run_application(self, scope: Any, receive: Any, send: Any) -> None:
        """An HTTP/1.0 body can end with its connection, so only a reset shows its failure."""
        has_no_chunks = scope["http_version"] < "1.1"
        if has_no_chunks:
            # Set in advance, so that it also applies if the process is killed.
            self._draining_transport.set_reset_on_close(is_enabled=True)
        try:
            await self.config.loaded_app(scope, receive, send)
        finally:
            if has_no_chunks and self.cycle.response_started and not self.cycle.response_complete:
                # Unlike `close`, it sends no TLS close_notify, which marks a complete body.
                self.transport.abort()

    def _handle_drained(self) -> None:
        """Until this call, an abort or a crash can discard the end of a complete response."""
        if self.cycle is not None and self.cycle.response_complete:
            self._draining_transport.set_reset_on_close(is_enabled=False)
