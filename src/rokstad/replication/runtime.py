"""The inputs and outputs that the state machines of a node share."""

import hashlib
import random
from collections import Counter, deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

import msgspec

from rokstad.configuration.model import Freshness, NodeInfo
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.replication.disk import DiskQueue
from rokstad.replication.frames import Outbox
from rokstad.replication.messages import BulkProbe, NodeMessage, Probe
from rokstad.replication.probes import PeerProbes
from rokstad.replication.request_window import RequestWindow
from rokstad.replication.timers import BATCH_DELAY_SECONDS, Clock
from rokstad.storage.identities import Identities
from rokstad.storage.packed_summary import PackedSummary
from rokstad.storage.store import Store


@dataclass(eq=False)
class Runtime:
    """State machines use only the in-memory methods of `store`, and `disk` for all others."""

    name: str
    store: Store
    rng: random.Random
    # Whether this node's view of the elections is current. It affects only liveness.
    has_lease: Callable[[], bool]
    get_unix_time: Callable[[], float]
    configuration_freshness: Freshness = Freshness.UNCHECKED
    nodes: Mapping[str, NodeInfo] = field(default_factory=dict)
    abandoned_nodes: frozenset[str] = frozenset()
    # The number of links whose replica sets have this node.
    link_count: int = 0
    # By node: when its last frame arrived.
    frame_times: dict[str, float] = field(default_factory=dict)
    clock: Clock = field(default_factory=Clock)
    disk: DiskQueue = field(default_factory=DiskQueue)
    outbox: Outbox = field(default_factory=Outbox)
    # Messages from this node to itself, as (link, fingerprint, message).
    loopback: deque[tuple[str, int, NodeMessage]] = field(default_factory=deque)
    counters: Counter[str] = field(default_factory=Counter)

    def __post_init__(self) -> None:
        self.probe_nonce = self.rng.getrandbits(63)
        self.probes = PeerProbes(self.clock, partial(self._send_probe, Probe))
        self.bulk_probes = PeerProbes(self.clock, partial(self._send_probe, BulkProbe))
        self.repair_requests = RequestWindow(self.bulk_probes, self.rng)

    def receive_probe(self, node: str, probe: Probe) -> None:
        """Take an echo, or send one once the disk has finished the earlier requests."""

        def send_echo(*_results: object) -> None:
            self.send_message(node, "", msgspec.structs.replace(probe, is_echo=True))

        if not probe.is_echo:
            if probe.is_bulk:
                self.disk.wait_for_reads(send_echo)
            else:
                self.disk.submit_write("", (), None, send_echo)
        elif probe.nonce == self.probe_nonce:
            (self.bulk_probes if probe.is_bulk else self.probes).receive_echo(node, probe.time)

    def _send_probe(self, probe_type: type[Probe], node: str, time: float) -> None:
        self.send_message(node, "", probe_type(self.probe_nonce, time))

    def advance_time(self, reading: float) -> None:
        """Advance the clock to `reading`, and release the messages and writes that are due."""
        self.clock.advance_time(reading)
        self.outbox.advance_time(self.clock.now)
        self.disk.advance_time(self.clock.now)
        self.repair_requests.advance_time()

    def send_message(
        self, node: str, link: str, message: NodeMessage, fingerprint: int = 0
    ) -> None:
        if node == self.name:
            self.loopback.append((link, fingerprint, message))
        else:
            self.outbox.add_message(node, link, message, fingerprint)


@dataclass(eq=False)
class LinkContext:
    """A `Runtime` bound to one link."""

    runtime: Runtime
    link: str
    replica_set: ReplicaSet
    # Whether this node, which is no member, may soon become one.
    may_join: bool = False
    # Whether the link was created while this node ran, and its first recovery is in progress.
    is_new_link: bool = False
    _identities: Identities | None = field(default=None, init=False)
    _identities_hash: int = field(default=0, init=False)

    @property
    def fingerprint(self) -> int:
        """Nodes exchange records only if they agree on the replica set and on every address."""
        return self.replica_set.fingerprint ^ self._identities_hash

    def set_identities(self, identities: Identities) -> None:
        """Set the installations that the addresses in later messages and writes denote."""
        self.runtime.disk.identities[self.link] = identities
        if identities is not self._identities:
            digest = hashlib.blake2s(msgspec.msgpack.encode(identities), digest_size=8).digest()
            self._identities, self._identities_hash = (
                identities,
                int.from_bytes(digest, signed=True),
            )

    def get_local_summary(self) -> PackedSummary:
        """Return the summary of what is synced on this node's disk."""
        return self.runtime.store.get_packed_summary(self.link)

    def list_peers(self) -> list[str]:
        return [node for node in self.replica_set.nodes if node != self.runtime.name]

    def send_message(self, node: str, message: NodeMessage) -> None:
        self.runtime.send_message(node, self.link, message, self.fingerprint)

    def defer_message(self, node: str, message: NodeMessage, delay_seconds: float) -> None:
        """Send a routine message within `delay_seconds`, in a frame that it can share."""
        runtime = self.runtime
        if node == runtime.name:
            runtime.loopback.append((self.link, self.fingerprint, message))
        else:
            deadline = runtime.clock.now + delay_seconds
            runtime.outbox.defer_message(node, self.link, message, self.fingerprint, deadline)

    def broadcast_message(self, message: NodeMessage, *, may_wait: bool = False) -> None:
        """Send `message` to every replica, including a local one.

        With `may_wait`, it waits up to `BATCH_DELAY_SECONDS` for others that can share its frame.
        """
        for node in self.replica_set.nodes:
            if may_wait:
                self.defer_message(node, message, BATCH_DELAY_SECONDS)
            else:
                self.send_message(node, message)
