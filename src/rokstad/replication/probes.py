"""How a node tells a lost request from one that still waits for a slow peer.

A timeout cannot: once a peer's answers take longer than the timeout, repeated requests sustain its
overload. So a node that misses an answer sends a probe, of which one serves all of its links. The
probe takes the request's path through the network and the peer's queues. Only if its echo
overtakes the answer is the request repeated. Safety depends on none of this.
"""

import math
from collections.abc import Callable

from rokstad.replication.timers import Clock

# The age at which a request causes a probe, and the interval of the probes to one peer.
_PROBE_INTERVAL_SECONDS = 0.2


class PeerProbes:
    """The probes of one path. `send_probe` takes the peer and the time that it is to echo."""

    def __init__(self, clock: Clock, send_probe: Callable[[str, float], None]) -> None:
        self.clock = clock
        self._send_probe = send_probe
        self._probe_times: dict[str, float] = {}
        self._echoed_times: dict[str, float] = {}

    def has_processed(self, peer: str, sent_time: float) -> bool:
        """Return whether each request to `peer` until `sent_time` has been answered or lost.

        Otherwise this probes `peer`, so call it at every step for as long as an answer is missing.
        """
        if self._echoed_times.get(peer, -math.inf) > sent_time:
            return True
        now = self.clock.now
        if now - max(sent_time, self._probe_times.get(peer, -math.inf)) >= _PROBE_INTERVAL_SECONDS:
            self._probe_times[peer] = now
            self._send_probe(peer, now)
        return False

    def receive_echo(self, peer: str, probe_time: float) -> None:
        self._echoed_times[peer] = max(probe_time, self._echoed_times.get(peer, -math.inf))


class OutstandingRequests:
    """The unanswered requests of one sender, which has at most one for each peer."""

    def __init__(self, probes: PeerProbes) -> None:
        self._probes = probes
        self._sent_times: dict[str, float] = {}

    def is_outstanding(self, peer: str) -> bool:
        """Return whether an answer of `peer` may still arrive. See `PeerProbes.has_processed`."""
        sent_time = self._sent_times.get(peer)
        return sent_time is not None and not self._probes.has_processed(peer, sent_time)

    def add_request(self, peer: str) -> None:
        self._sent_times[peer] = self._probes.clock.now

    def remove_request(self, peer: str) -> None:
        self._sent_times.pop(peer, None)
