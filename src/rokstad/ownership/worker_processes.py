"""The processes of a `WorkerPool`. A frame on their sockets has a 4-byte big-endian length."""

import asyncio
import contextlib
import faulthandler
import itertools
import mmap
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from rokstad.kernel_loading import compile_kernels
from rokstad.ownership import worker_messages as messages
from rokstad.ownership.collector_host import CollectorHost
from rokstad.ownership.fork_server import ForkServer, serve_requests
from rokstad.ownership.workers import WorkerPool
from rokstad.processes import start_process

# The size of a frame's length field.
_LENGTH_BYTES = 4
# A round that takes longer is answered in parts, so that beacons do not wait for a backlog.
_MAX_ANSWER_SECONDS = 0.1
# The same for a round with an urgent result.
_MAX_URGENT_ANSWER_SECONDS = 0.025
# The number of workers that a node can have at once.
_SLOT_COUNT = 1 << 16


def count_available_cores() -> int:
    """Return the number of CPUs on which this process may run."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


class _WorkerSlots:
    """Each worker has a slot in the shared memory `descriptor`, which outlasts a crash."""

    def __init__(self, descriptor: int) -> None:
        slots = memoryview(mmap.mmap(descriptor, 0)).cast("q")
        self.process_ids = slots[:_SLOT_COUNT]
        # The object whose request the worker is executing, or 0.
        self.object_ids = slots[_SLOT_COUNT:]

    def run_worker(self, connection: socket.socket, slot: int) -> None:
        self.process_ids[slot] = os.getpid()
        faulthandler.enable()
        host = CollectorHost(report_object=partial(self.object_ids.__setitem__, slot))
        stream = connection.makefile("rb")
        with contextlib.suppress(ConnectionError):
            while size := int.from_bytes(stream.read(_LENGTH_BYTES)):
                if len(frame := stream.read(size)) == size:
                    _answer_round(host, frame, connection)


def _answer_round(host: CollectorHost, frame: bytes, connection: socket.socket) -> None:
    results, start_time, max_seconds = [], time.monotonic(), _MAX_ANSWER_SECONDS
    for result, is_urgent in host.execute_round(frame):
        results.append(result)
        if is_urgent:
            max_seconds = _MAX_URGENT_ANSWER_SECONDS
        if time.monotonic() - start_time >= max_seconds:
            connection.sendall(_add_length(messages.ENCODER.encode(results)))
            results, start_time, max_seconds = [], time.monotonic(), _MAX_ANSWER_SECONDS
    if results:
        connection.sendall(_add_length(messages.ENCODER.encode(results)))


class WorkerLauncher(_WorkerSlots):
    """Starts workers. See `ForkServer` for when to create it."""

    def __init__(self) -> None:
        self._descriptor = os.memfd_create("worker-slots")
        os.ftruncate(self._descriptor, 2 * 8 * _SLOT_COUNT)
        super().__init__(self._descriptor)
        self._server = ForkServer(self.run_worker, self._start_server)

    def start_worker(self, slot: int) -> socket.socket:
        self.process_ids[slot] = self.object_ids[slot] = 0
        return self._server.start_worker(slot)

    def close(self) -> None:
        self._server.close()
        os.close(self._descriptor)

    def _start_server(self, control_descriptor: int) -> subprocess.Popen[bytes]:
        descriptors = control_descriptor, self._descriptor
        command = [sys.executable, "-P", "-m", __name__, *map(str, descriptors)]
        return start_process(command, descriptors=descriptors)


@dataclass
class _Process:
    slot: int
    connection: socket.socket
    # None until the event loop has adopted the socket. Frames wait in `unsent` until then.
    writer: asyncio.StreamWriter | None = None
    unsent: list[bytes] = field(default_factory=list)


class WorkerProcesses:
    """Performs the I/O of `pool`. Its inputs go through `queue_input`."""

    def __init__(
        self,
        pool: WorkerPool,
        launcher: WorkerLauncher,
        tasks: asyncio.TaskGroup,
        queue_input: Callable[[Callable[[], None]], None],
    ) -> None:
        self._pool, self._launcher = pool, launcher
        self._tasks, self._queue_input = tasks, queue_input
        self._processes: dict[int, _Process] = {}

    def flush_output(self) -> None:
        """Send the pool's frames, and start and kill processes as it demands."""
        for worker_id, frame in self._pool.drain_frames():
            process = self._processes.get(worker_id) or self._start_process(worker_id)
            send = process.writer.write if process.writer else process.unsent.append
            if not (process.writer and process.writer.is_closing()):
                send(_add_length(frame))
        for worker_id in self._pool.drain_stopped_ids():
            self._kill_process(worker_id)

    def _start_process(self, worker_id: int) -> _Process:
        used = {process.slot for process in self._processes.values()}
        slots = (number % _SLOT_COUNT for number in itertools.count(worker_id))
        slot = next(each for each in slots if each not in used)
        process = self._processes[worker_id] = _Process(slot, self._launcher.start_worker(slot))
        self._tasks.create_task(self._receive_frames(worker_id, process))
        return process

    def _kill_process(self, worker_id: int) -> None:
        if (process := self._processes.get(worker_id)) is None:
            self._queue_input(partial(self._pool.handle_exit, worker_id, 0))
        elif not (process.writer and process.writer.is_closing()):
            with contextlib.suppress(OSError):
                if process_id := self._launcher.process_ids[process.slot]:
                    os.kill(process_id, signal.SIGKILL)
                # This also ends a worker that has not started yet.
                process.connection.shutdown(socket.SHUT_RDWR)

    async def _receive_frames(self, worker_id: int, process: _Process) -> None:
        reader, writer = await asyncio.open_unix_connection(sock=process.connection)
        with contextlib.closing(writer), contextlib.suppress(EOFError, OSError):
            writer.writelines(process.unsent)
            process.writer, process.unsent = writer, []
            while True:
                size = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
                frame = await reader.readexactly(size)
                self._queue_input(partial(self._pool.receive_frame, worker_id, frame))
        self._queue_input(partial(self._handle_exit, worker_id))

    def _handle_exit(self, worker_id: int) -> None:
        slot = self._processes.pop(worker_id).slot
        self._pool.handle_exit(worker_id, self._launcher.object_ids[slot])


def _add_length(frame: bytes) -> bytes:
    return len(frame).to_bytes(_LENGTH_BYTES) + frame


def _run_replacement_server(control_descriptor: int, slot_descriptor: int) -> None:
    compile_kernels()
    serve_requests(
        socket.socket(fileno=control_descriptor), _WorkerSlots(slot_descriptor).run_worker
    )


if __name__ == "__main__":
    _run_replacement_server(*map(int, sys.argv[1:]))
