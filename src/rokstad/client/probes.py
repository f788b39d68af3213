"""Tells a silent node from a slow one, so that a request need not wait for its timeout."""

import contextlib
import queue
import socket
import threading
from collections.abc import Iterator, Sequence
from typing import Any
from weakref import WeakKeyDictionary

import httpx

# While a request is unfinished, its node is probed at this interval.
_PROBE_INTERVAL_SECONDS = 1.5
# A node that does not answer a probe within this time is silent.
_PROBE_TIMEOUT_SECONDS = 2.5
# The delay between the probes of two candidates, each of which may be silent too.
_STAGGER_SECONDS = 0.2


class NodeProber:
    """Probes `/healthz` of `urls`, on daemon threads so that none delays the program's exit."""

    def __init__(self, http: httpx.Client, urls: Sequence[str]) -> None:
        self._http = http
        self._urls = urls
        self._node_indices = WeakKeyDictionary[socket.socket, int]()
        self._lock = threading.Lock()

    def find_successor(self, index: int) -> int | None:
        """Return the index of the first other node that answers, beginning after `index`."""
        indices = queue.SimpleQueue[int]()

        def probe_candidate(candidate: int) -> None:
            if self._probe_node(candidate):
                indices.put(candidate)

        node_count = len(self._urls)
        for offset in range(1, node_count):
            candidate = (index + offset) % node_count
            threading.Thread(target=probe_candidate, args=[candidate], daemon=True).start()
            is_last = offset == node_count - 1
            with contextlib.suppress(queue.Empty):
                return indices.get(timeout=_PROBE_TIMEOUT_SECONDS if is_last else _STAGGER_SECONDS)
        return None

    def build_extensions(self, index: int) -> dict[str, Any]:
        """Return the extensions of a request to node `index`, which record its connection."""

        def record_socket(event: str, info: dict[str, Any]) -> None:
            if event == "connection.start_tls.complete":
                with self._lock:
                    self._node_indices[info["return_value"].get_extra_info("socket")] = index

        return {"trace": record_socket}

    @contextlib.contextmanager
    def watch_node(self, index: int, successors: list[int]) -> Iterator[None]:
        """End the connections to node `index` if it falls silent while another one answers.

        That one's index is appended to `successors`.
        """
        finished = threading.Event()

        def probe_periodically() -> None:
            while not finished.wait(_PROBE_INTERVAL_SECONDS):
                successor = None if self._probe_node(index) else self.find_successor(index)
                if successor is not None and not finished.is_set():
                    successors.append(successor)
                    self._disconnect_node(index)
                    return

        threading.Thread(target=probe_periodically, daemon=True).start()
        try:
            yield
        finally:
            finished.set()

    def _probe_node(self, index: int) -> bool:
        url, extensions = f"{self._urls[index]}/healthz", self.build_extensions(index)
        # A client that has been closed raises RuntimeError.
        with contextlib.suppress(httpx.HTTPError, RuntimeError):
            self._http.get(url, timeout=_PROBE_TIMEOUT_SECONDS, extensions=extensions)
            return True
        return False

    def _disconnect_node(self, index: int) -> None:
        with self._lock:
            sockets = [each for each, owner in self._node_indices.items() if owner == index]
        for each in sockets:
            # The method of `SSLSocket` would discard the TLS state that a blocked read uses.
            with contextlib.suppress(OSError):
                socket.socket.shutdown(each, socket.SHUT_RDWR)
