"""A process that forks workers, so that they share the node's modules and compiled kernels.

A node cannot fork safely once it has threads, and its children would inherit its sockets and locks.
"""

import math
import os
import signal
import socket
import subprocess
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import structlog

from rokstad.processes import request_parent_death_signal

# The size of a request, which is the integer argument of a worker.
_REQUEST_BYTES = 4
# The server replies with one byte per request. It is replaced if one is overdue by this timeout.
_REPLY_TIMEOUT_SECONDS = 10.0
# The same for the first reply of a replacement, which loads its modules and kernels before.
_START_TIMEOUT_SECONDS = 300.0

WorkerMain = Callable[[socket.socket, int], None]

_logger = structlog.get_logger()


class ForkServer:
    """Create it on the main thread, before the process opens a file or starts an event loop.

    If the server dies or hangs, `start_replacement` gets the descriptor of a control socket. It
    must start a program that passes that socket to `serve_requests`.
    """

    def __init__(
        self, run_worker: WorkerMain, start_replacement: Callable[[int], subprocess.Popen[bytes]]
    ) -> None:
        self._start_replacement = start_replacement
        self._replacement: subprocess.Popen[bytes] | None = None
        self._pending_count, self._reply_deadline = 0, math.inf
        self._control, server_end = socket.socketpair()
        with server_end:
            run_server = partial(serve_requests, server_end, run_worker)
            self._process_id = _fork_process(run_server, self._control)

    def start_worker(self, argument: int) -> socket.socket:
        """Return a socket whose other end, with `argument`, goes to `run_worker` in a child.

        If no child can be started, that end is closed, as if the worker had exited.
        """
        node_end, worker_end = socket.socketpair()
        with worker_end:
            request = [argument.to_bytes(_REQUEST_BYTES)], [worker_end.fileno()]
            try:
                try:
                    self._check_server()
                    socket.send_fds(self._control, *request)
                except ConnectionError:
                    self._replace_server()
                    socket.send_fds(self._control, *request)
                self._pending_count += 1
            except OSError as error:
                _logger.error("worker_not_started", error=str(error))
        return node_end

    def close(self) -> None:
        """Kill the server. Its workers exit with it, or at the end of their sockets."""
        self._control.close()
        if self._replacement:
            self._replacement.kill()
            self._replacement.wait()
        else:
            os.kill(self._process_id, signal.SIGKILL)
            os.waitpid(self._process_id, 0)

    def _check_server(self) -> None:
        """Raise `ConnectionError` if the server is stopped by a signal, or a reply is overdue."""
        reply_count = 0
        with suppress(BlockingIOError):
            reply_count = len(self._control.recv(self._pending_count + 1, socket.MSG_DONTWAIT))
        self._pending_count -= reply_count
        if reply_count or not self._pending_count:
            self._reply_deadline = time.monotonic() + _REPLY_TIMEOUT_SECONDS
        options = os.WEXITED | os.WSTOPPED | os.WNOHANG | os.WNOWAIT
        if (
            os.waitid(os.P_PID, self._process_id, options)
            or time.monotonic() > self._reply_deadline
        ):
            raise ConnectionError(f"fork server {self._process_id} does not respond")

    def _replace_server(self) -> None:
        control, server_end = socket.socketpair()
        with server_end:
            replacement = self._start_replacement(server_end.fileno())
        self.close()
        self._control, self._replacement = control, replacement
        self._process_id, self._pending_count = replacement.pid, 0
        self._reply_deadline = time.monotonic() + _START_TIMEOUT_SECONDS
        _logger.error("fork_server_replaced")


def _fork_process(run_child: Callable[[], None], parent_socket: socket.socket) -> int:
    if process_id := os.fork():
        return process_id
    try:
        parent_socket.close()
        request_parent_death_signal()
        run_child()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
    finally:
        # The parent's context managers and exit handlers must not run here.
        os._exit(0)


def serve_requests(control: socket.socket, run_worker: WorkerMain) -> None:
    """Fork a worker for each request on `control`, until that is closed."""
    # A terminal or a service manager signals the whole group, but the node stops its workers.
    # With SIGCHLD ignored, the kernel reaps them.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGCHLD):
        signal.signal(signal_number, signal.SIG_IGN)
    # A socket that is closed with unread replies is reset.
    with suppress(ConnectionError):
        while True:
            request, descriptors, _, _ = socket.recv_fds(control, _REQUEST_BYTES, 1)
            if not request:
                return
            with socket.socket(fileno=descriptors[0]) as connection:
                _fork_process(partial(run_worker, connection, int.from_bytes(request)), control)
            control.sendall(b"\x00")
