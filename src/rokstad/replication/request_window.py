"""Admits a node's repair requests a few at a time, however many of its links need them."""

import math
import random
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

from rokstad.replication.messages import RepairReply
from rokstad.replication.probes import PeerProbes

# The limit of the outstanding requests to one peer.
_WINDOW_SIZE = 16
# A peer is unresponsive once it has answered none of them for this long.
_PEER_TIMEOUT_SECONDS = 3.0


@dataclass(eq=False)
class RepairRequest:
    """`send_message` takes the request's id. `on_reply` gets None if no reply will come."""

    peer: str
    send_message: Callable[[int], None]
    on_reply: Callable[[RepairReply | None], None]
    sent_time: float = 0.0
    # A cancelled request is not sent. If it has been sent, its reply is dropped.
    is_cancelled: bool = False


@dataclass
class _PeerQueue:
    waiting: deque[RepairRequest] = field(default_factory=deque)
    # By id, in the order of their transmission.
    outstanding: dict[int, RepairRequest] = field(default_factory=dict)
    reply_time: float = -math.inf


class RequestWindow:
    """Each peer has its own window, so a slow or dead one delays only the requests to itself."""

    def __init__(self, probes: PeerProbes, rng: random.Random) -> None:
        self._probes, self._clock, self._rng = probes, probes.clock, rng
        self._queues: dict[str, _PeerQueue] = defaultdict(_PeerQueue)
        self._outstanding_count = 0

    def get_reply_time(self, peer: str) -> float:
        """Return when `peer` last answered a request of any link."""
        return self._queues[peer].reply_time

    def is_unresponsive(self, peer: str) -> bool:
        """Return whether `peer` seems dead or stalled, so that no link should wait for it."""
        queue = self._queues[peer]
        oldest = next(iter(queue.outstanding.values()), None)
        start_time = max(oldest.sent_time, queue.reply_time) if oldest else math.inf
        return self._clock.now - start_time > _PEER_TIMEOUT_SECONDS

    def submit_request(self, request: RepairRequest, *, is_continuation: bool = False) -> None:
        """Queue `request`. A continuation goes first, so that links finish before others start."""
        queue = self._queues[request.peer]
        if is_continuation:
            queue.waiting.appendleft(request)
        else:
            queue.waiting.append(request)
        self._send_requests(queue)

    def cancel_request(self, request: RepairRequest) -> None:
        """Never call `request.on_reply`. If it has been sent, it still counts as outstanding."""
        request.is_cancelled = True
        if request in (waiting := self._queues[request.peer].waiting):
            waiting.remove(request)

    def receive_reply(self, peer: str, reply: RepairReply) -> None:
        queue = self._queues[peer]
        if reply.request_id in queue.outstanding:
            queue.reply_time = self._clock.now
            self._finish_request(queue, reply.request_id, reply)

    def advance_time(self) -> None:
        for peer, queue in list(self._queues.items()) if self._outstanding_count else ():
            for request_id, request in list(queue.outstanding.items()):
                if not self._probes.has_processed(peer, request.sent_time):
                    break
                self._finish_request(queue, request_id, None)

    def _finish_request(
        self, queue: _PeerQueue, request_id: int, reply: RepairReply | None
    ) -> None:
        request = queue.outstanding[request_id]
        # The request keeps its slot meanwhile, which a continuation then gets.
        if not request.is_cancelled:
            request.on_reply(reply)
        del queue.outstanding[request_id]
        self._outstanding_count -= 1
        self._send_requests(queue)

    def _send_requests(self, queue: _PeerQueue) -> None:
        while queue.waiting and len(queue.outstanding) < _WINDOW_SIZE:
            request, request_id = queue.waiting.popleft(), self._rng.getrandbits(63)
            request.sent_time = self._clock.now
            queue.outstanding[request_id] = request
            self._outstanding_count += 1
            request.send_message(request_id)
