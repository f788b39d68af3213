"""Finds the peers whose configuration equals this node's, with one short message each way.

That is nearly always all of them. A round of `configuration.paxos` shows the same at ten times the
CPU time, so it runs only for the others.
"""

import asyncio
import random
import time
from collections.abc import Collection
from dataclasses import dataclass, field

import msgspec

from rokstad.configuration.local_copy import ConfigurationCopy, DiskState
from rokstad.configuration.model import Configuration, Freshness
from rokstad.configuration.replica_set import get_majority_size
from rokstad.net.transport import Transport
from rokstad.processes import wait_for_event

_CHANNEL = "configuration.compare"
# The nearest majority has this long to answer, beyond twice its last round trip.
_DELAY_MARGIN_SECONDS = 0.015
_MAX_DELAY_SECONDS = 0.25

# The fields are a random id of the request, and in a reply the identity of the sender's copy.
_decoder = msgspec.msgpack.Decoder(tuple[int, bytes | None])


@dataclass
class _Request:
    identity: bytes
    pending_peers: set[str]
    start_time: float = field(default_factory=time.monotonic)
    equal_peers: set[str] = field(default_factory=set)
    is_answered: asyncio.Event = field(default_factory=asyncio.Event)


class CopyComparison:
    """Two copies are equal if both are recovered members with the same generation and history."""

    def __init__(self, copy: ConfigurationCopy, transport: Transport) -> None:
        self._copy, self._transport = copy, transport
        self._requests: dict[int, _Request] = {}
        # By peer: the duration of its last comparison, unless that showed a difference.
        self._round_trip_seconds: dict[str, float] = {}
        self._identity: tuple[Configuration | None, bytes] = None, b""
        transport.register_message_handler(_CHANNEL, self._receive_message)

    async def confirm_majority(self) -> bool:
        """Return whether the nearest majority has shown promptly that it has no newer copy."""
        voters, seconds = self._copy.configuration.voters, self._round_trip_seconds
        peer_count = get_majority_size(len(voters)) - (self._copy.name in voters)
        peers = sorted(voters.intersection(seconds), key=seconds.__getitem__)[:peer_count]
        if not peers or len(peers) < peer_count or seconds[peers[-1]] >= _MAX_DELAY_SECONDS:
            return False
        timeout_seconds = min(2 * seconds[peers[-1]] + _DELAY_MARGIN_SECONDS, _MAX_DELAY_SECONDS)
        return len(await self.find_equal_peers(peers, timeout_seconds)) == peer_count

    async def find_equal_peers(self, peers: Collection[str], timeout_seconds: float) -> set[str]:
        """Return those of `peers` whose copy, after the call, equals the present local one."""
        request_id, request = random.getrandbits(63), _Request(self._get_identity(), set(peers))
        if not (peers and request.identity):
            return set()
        self._requests[request_id], payload = request, msgspec.msgpack.encode((request_id, None))
        try:
            for peer in peers:
                self._transport.send_message(peer, _CHANNEL, payload)
            await wait_for_event(request.is_answered, timeout_seconds)
        finally:
            del self._requests[request_id]
        self._round_trip_seconds.update(dict.fromkeys(request.pending_peers, timeout_seconds))
        return request.equal_peers

    def _get_identity(self) -> bytes:
        """Return what identifies the copy, or nothing if it equals no other."""
        copy, configuration = self._copy, self._copy.configuration
        if copy.freshness is not Freshness.RECOVERED or copy.disk_state is not DiskState.MEMBER:
            return b""
        if self._identity[0] is not configuration:
            fields = configuration.version, configuration.generation_hash
            self._identity = configuration, msgspec.msgpack.encode(fields)
        return self._identity[1]

    def _receive_message(self, peer: str, payload: bytes) -> None:
        request_id, identity = _decoder.decode(payload)
        if identity is None:
            reply = msgspec.msgpack.encode((request_id, self._get_identity()))
            self._transport.send_message(peer, _CHANNEL, reply)
        elif (request := self._requests.get(request_id)) and peer in request.pending_peers:
            request.pending_peers.remove(peer)
            if identity == request.identity:
                request.equal_peers.add(peer)
                self._round_trip_seconds[peer] = time.monotonic() - request.start_time
            else:
                self._round_trip_seconds.pop(peer, None)
            if not request.pending_peers:
                request.is_answered.set()
