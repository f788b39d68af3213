"""A process that forks workers, so that they share the node's modules and compiled kernels.

A node cannot fork safely once it has threads, and its children would inherit its sockets and locks.
"""

import os
import signal
import socket
import subprocess
import traceback
from collections.abc import Callable
from functools import partial

import structlog

from rokstad.processes import request_parent_death_signal

# The size of a request, which is the integer argument of a worker.
_REQUEST_BYTES = 4

WorkerMain = Callable[[socket.socket, int], None]

_logger = structlog.get_logger()


class ForkServer:
    """Create it on the main thread, before the process opens a file or starts an event loop.

    If the server dies, `start_replacement` gets the descriptor of a control socket. It must start
    a program that passes that socket to `serve_requests`.
    """

    def __init__(
        self, run_worker: WorkerMain, start_replacement: Callable[[int], subprocess.Popen[bytes]]
    ) -> None:
        self._start_replacement = start_replacement
        self._replacement: subprocess.Popen[bytes] | None = None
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
                    socket.send_fds(self._control, *request)
                except ConnectionError:
                    self._replace_server()
                    socket.send_fds(self._control, *request)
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

    def _replace_server(self) -> None:
        control, server_end = socket.socketpair()
        with server_end:
            replacement = self._start_replacement(server_end.fileno())
        self.close()
        self._control, self._replacement = control, replacement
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
    while True:
        request, descriptors, _, _ = socket.recv_fds(control, _REQUEST_BYTES, 1)
        if not request:
            return
        with socket.socket(fileno=descriptors[0]) as connection:
            _fork_process(partial(run_worker, connection, int.from_bytes(request)), control)
