"""The threads that execute a data plane's disk operations, apart from those of queries."""

import asyncio
import ctypes
import os
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import structlog

from rokstad.replication.disk import DiskOperation, FileOperation, WriteOperation
from rokstad.storage.store import Store

_SLOW_WRITE_SECONDS = 5.0
# The event loop blocks this long for a write. On a fast disk, the writer then does not compete
# for the GIL, and the votes share the frames of the round that received the requests.
_BLOCKING_TIMEOUT_SECONDS = 0.003
# After a timeout, the event loop does not block for this many writes.
_NON_BLOCKING_WRITE_COUNT = 4
# The pieces of a copied segment are written while other segments are being synced.
_FILE_WRITER_COUNT = 4

# `PyDLL` keeps the GIL during the call.
_get_current_cpu = ctypes.PyDLL(None).sched_getcpu if sys.platform == "linux" else None
_logger = structlog.get_logger()


class DiskThreads:
    """One thread writes the log, one reads, and a few write files. Use this on the event loop only.

    `finish_operation` is called either by `start_operation` or by a callable passed to
    `queue_input`. An unexpected exception of a thread is raised there.
    """

    def __init__(
        self,
        store: Store,
        finish_operation: Callable[[DiskOperation], None],
        queue_input: Callable[[Callable[[], None]], None],
    ) -> None:
        self._store, self._finish_operation = store, finish_operation
        self._queue_input = queue_input
        self._writer = ThreadPoolExecutor(1, thread_name_prefix="writer")
        self._reader = ThreadPoolExecutor(1, thread_name_prefix="reader")
        self._file_writers = ThreadPoolExecutor(_FILE_WRITER_COUNT, thread_name_prefix="copier")
        self._writer_id = self._writer.submit(threading.get_native_id).result()
        self._writer_cpu = -1
        self._non_blocking_count = 0
        self._write_start_time: float | None = None
        self._write_error: str | None = None

    @property
    def is_healthy(self) -> bool:
        """Whether the last write succeeded and the current one is not overdue."""
        start_time = self._write_start_time
        is_slow = start_time is not None and time.monotonic() - start_time > _SLOW_WRITE_SECONDS
        return self._write_error is None and not is_slow

    def close(self) -> None:
        """Wait for the operations in progress, so that the store can be closed."""
        self._writer.shutdown()
        self._reader.shutdown()
        self._file_writers.shutdown()

    def start_operation(self, operation: DiskOperation, *, may_block: bool) -> None:
        """Execute `operation`. With `may_block`, a fast write is finished before this returns."""
        if isinstance(operation, WriteOperation):
            self._write_start_time = time.monotonic()
            self._move_writer()
            future = self._writer.submit(operation.execute_on, self._store)
            if may_block and self._wait_for_write(future):
                self._handle_result(operation, future)
                return
        elif isinstance(operation, FileOperation) and operation.is_write:
            future = self._file_writers.submit(operation.execute_on, self._store)
        else:
            future = self._reader.submit(operation.execute_on, self._store)
        loop = asyncio.get_running_loop()
        future.add_done_callback(
            lambda done: loop.call_soon_threadsafe(
                self._queue_input, partial(self._handle_result, operation, done)
            )
        )

    def _move_writer(self) -> None:
        """Bind the writer to the event loop's current CPU, whose cache holds the records."""
        if _get_current_cpu and (cpu := _get_current_cpu()) not in (self._writer_cpu, -1):
            self._writer_cpu = cpu
            with suppress(OSError):
                os.sched_setaffinity(self._writer_id, {cpu})

    def _wait_for_write(self, future: Future[None]) -> bool:
        if self._non_blocking_count:
            self._non_blocking_count -= 1
            return False
        try:
            future.exception(_BLOCKING_TIMEOUT_SECONDS)
        except TimeoutError:
            self._non_blocking_count = _NON_BLOCKING_WRITE_COUNT
            return False
        return True

    def _handle_result(self, operation: DiskOperation, future: Future[None]) -> None:
        future.result()
        if isinstance(operation, WriteOperation):
            self._write_start_time = None
            error = next(map(str, operation.errors.values()), None)
            if operation.records and error != self._write_error:
                self._write_error = error
                if error is None:
                    _logger.info("disk_writes_resumed")
                else:
                    _logger.error("disk_write_failed", error=error)
        elif isinstance(operation, FileOperation) and operation.errors:
            error = str(operation.errors[operation.link])
            _logger.warning("segment_copy_failed", link=operation.link, error=error)
        self._finish_operation(operation)
