"""The replicated configuration of a cluster.

A configuration is immutable: derive the next one with `msgspec.structs.replace`, and never
modify its dictionaries in place.
"""

import enum
import hashlib
import secrets
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from rokstad.configuration.replica_set import ReplicaSet, get_majority_size
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import DEFAULT_MAX_AGE, MASTER_KEY_BYTES, LinkConfig, RadioBudget

# Each link's sensors, indexed by address.
Inventory = dict[str, Sequence[SensorInfo]]
# A joining node has never been live, so it has no replicas and is in no majority. A node in state
# "removing" is drained too, and the administrator will not start it again once it has stopped.
NodeState = Literal["joining", "active", "draining", "removing"]
CredentialType = Literal["token", "certificate"]
# The numbers of nodes that have ever left the state "joining", and that have been removed.
MembershipVersion = tuple[int, int]

PORTS_PER_NODE = 4
HASH_BYTES = 8
# With a node's name, the key of an empty document.
ABANDONED_DISK_PREFIX = "abandoned-disk/1/"
# With a node's name, the key of a document that holds a `RemovedNode`.
REMOVED_NODE_PREFIX = "removed-node/1/"
SIGN_OUTS_KEY = "sign-outs"
# The key of the document that has the number and the nonce of the incarnation, each as 8 big-endian
# bytes. Commit 5d861fb stored only the number.
_INCARNATION_KEY = "recovery-epoch/1"
_INTERNAL_DOCUMENT_PREFIXES = (
    ABANDONED_DISK_PREFIX,
    REMOVED_NODE_PREFIX,
    SIGN_OUTS_KEY,
    _INCARNATION_KEY,
)
# The number of nodes that may have restarted with an old or empty disk at the same time.
_MAX_STALE_DISKS = 2


class Incarnation(NamedTuple):
    """Identifies the history of a cluster from one restore or forced recovery to the next."""

    # 0 for the first. Any other is at least the Unix time at which it began.
    number: int = 0
    # Random, so that two recoveries from one state differ.
    nonce: int = 0

    def __str__(self) -> str:
        return f"{self.number}-{self.nonce:x}"


class ConfigurationVersion(NamedTuple):
    """A key that orders all configurations of a cluster."""

    incarnation: Incarnation
    membership: MembershipVersion
    generation: int
    updated_at_ns: int


class Freshness(enum.IntEnum):
    """What a node has established about its configuration since its process started."""

    # It may come from an old disk, and name replica sets that no longer exist.
    UNCHECKED = 0
    # A majority of the nodes has no newer one.
    CURRENT = 1
    # It includes every change confirmed before the start, even if some disks were old.
    RECOVERED = 2


class NodeInfo(msgspec.Struct, frozen=True):
    """A node, which listens on `PORTS_PER_NODE` consecutive ports starting at `api_port`."""

    name: str
    host: str
    api_port: int
    zone: str = ""
    has_etcd: bool = False
    state: NodeState = "active"
    # The node whose replicas this one takes over when it joins.
    predecessor: str = ""

    @property
    def transport_port(self) -> int:
        return self.api_port + 1

    @property
    def etcd_client_port(self) -> int:
        return self.api_port + 2

    @property
    def etcd_peer_port(self) -> int:
        return self.api_port + 3

    @property
    def api_url(self) -> str:
        return format_url(self.host, self.api_port)


class Role(enum.StrEnum):
    """The privileges of a token. Every role can read, and an admin has all the others."""

    VIEWER = "viewer"
    RECORDER = "recorder"
    OPERATOR = "operator"
    ADMIN = "admin"

    def includes_role(self, required: "Role") -> bool:
        return self is Role.ADMIN or required in (self, Role.VIEWER)


class Token(msgspec.Struct, frozen=True):
    """An API token without its secret. Times are in Unix seconds."""

    name: str
    role: Role
    created_at: int = 0
    # The name of the admin token that created it, or empty if that is unknown.
    created_by: str = ""
    expires_at: int | None = None
    # The only dams that it may read or change. Empty means all.
    dams: tuple[str, ...] = ()
    # Whether it is refused because a restore or a forced recovery may have undone its revocation.
    is_suspended: bool = False

    @property
    def is_permanent_admin(self) -> bool:
        return self.role is Role.ADMIN and self.expires_at is None and not self.is_suspended

    def is_expired(self, now: float) -> bool:
        return self.expires_at is not None and now >= self.expires_at


class TokenEvent(msgspec.Struct, frozen=True):
    """An entry of the token log. `wall_time` is in Unix seconds."""

    type: Literal["created", "revoked", "reinstated"]
    token: Token
    user: str
    wall_time: int


class Revocation(msgspec.Struct, frozen=True):
    """A revocation, made by `generation`, that `unconfirmed_nodes` may lack."""

    credential_type: CredentialType
    # The name of the token or of the node.
    name: str
    generation: int
    unconfirmed_nodes: tuple[str, ...]


class RequestOutcome(msgspec.Struct, frozen=True, array_like=True):
    """The generation that decided a command. `refusal` is None if the command was applied."""

    request_id: bytes
    generation: int
    refusal: str | None


class Configuration(msgspec.Struct, frozen=True, kw_only=True):
    """One generation of the settings that all nodes share."""

    cluster_id: str
    # See `versions`.
    cluster_version: int = 1
    generation: int = 1
    updated_at_ns: int = 0
    # The `generation_hash` of the parent, and then those of the latest other ancestors.
    ancestor_hashes: bytes = b""
    nodes: dict[str, NodeInfo]
    # Node names are never reused.
    next_node_index: int = 0
    replica_count: int
    # Stored apart from the rest, under `inventory_digest`. Within a process, an unchanged
    # inventory and the tuple of an unchanged link keep their identity between generations.
    links: Inventory = {}
    inventory_digest: str = ""
    # The revision of the newest `Correction` in `links`, or 0.
    correction_revision: int = 0
    # The revision that a restore of a link's replicas has begun within this incarnation, or 0.
    restore_revision: int = 0
    placements: dict[str, ReplicaSet] = {}
    # The replicas that a link is moving toward, one change at a time, and the nodes over which
    # the links were last distributed.
    placement_targets: dict[str, tuple[str, ...]] = {}
    placement_nodes: tuple[str, ...] = ()
    max_age: int = DEFAULT_MAX_AGE
    # The number of rotations of a link's key; absent means 0.
    link_key_versions: dict[str, int] = {}
    # The index of the radio key from which a link's key is derived; absent means 0.
    radio_key_indices: dict[str, int] = {}
    # Keyed by `hash_token(secret)`.
    tokens: dict[str, Token] = {}
    # Oldest first.
    token_events: tuple[TokenEvent, ...] = ()
    incomplete_revocations: tuple[Revocation, ...] = ()
    # The hexadecimal serial numbers of the removed nodes' certificates.
    revoked_serial_numbers: tuple[str, ...] = ()
    # None keeps readings indefinitely.
    retention_days: int | None = None
    # The time for which a node must be dead before its replicas are rebuilt elsewhere.
    rebuild_after_seconds: int = 600
    # Settings of higher layers, such as alarm rules, each encoded by the layer that owns it.
    documents: dict[str, bytes] = {}
    # The latest commands of administrators, oldest first.
    request_outcomes: tuple[RequestOutcome, ...] = ()

    def __repr__(self) -> str:
        """Omit `documents`, which can hold passwords, and the inventory."""
        return f"Configuration(cluster_id={self.cluster_id!r}, generation={self.generation})"

    @property
    def register_revision(self) -> int:
        """Increases with each correction or restore, which alone can change a delivered row."""
        return max(self.correction_revision, self.last_restore_revision)

    @property
    def version(self) -> ConfigurationVersion:
        return ConfigurationVersion(
            self.incarnation, self.membership_version, self.generation, self.updated_at_ns
        )

    @property
    def generation_hash(self) -> bytes:
        """Identifies this generation and, through its parent's hash, all of its history."""
        fields = self.generation, self.updated_at_ns, self.ancestor_hashes[:HASH_BYTES]
        return hashlib.blake2s(msgspec.msgpack.encode(fields), digest_size=HASH_BYTES).digest()

    @property
    def membership_version(self) -> MembershipVersion:
        """Increases with each change of the voters.

        A majority of earlier voters can be a minority of the present ones. Whatever it commits
        after a rollback must therefore rank lower, with any generation.
        """
        removed_count = max(self.next_node_index - len(self.nodes), 0)
        return len(self.voters) + removed_count, removed_count

    @property
    def incarnation(self) -> Incarnation:
        data = self.documents.get(_INCARNATION_KEY, b"")
        return Incarnation(int.from_bytes(data[:8]), int.from_bytes(data[8:]))

    @property
    def last_restore_revision(self) -> int:
        """The revision that the last restore or forced recovery has begun, or 0."""
        return max(self.restore_revision, self.incarnation.number)

    @property
    def user_documents(self) -> dict[str, bytes]:
        """The `documents` other than the cluster's own records, whose size is bounded."""
        return {
            key: data
            for key, data in self.documents.items()
            if not key.startswith(_INTERNAL_DOCUMENT_PREFIXES)
        }

    @property
    def etcd_nodes(self) -> list[NodeInfo]:
        return [node for node in self.nodes.values() if node.has_etcd]

    @property
    def voters(self) -> frozenset[str]:
        """The nodes of which a majority must store a configuration to confirm it."""
        return frozenset(name for name, node in self.nodes.items() if node.state != "joining")

    @property
    def removed_nodes(self) -> frozenset[str]:
        return frozenset(map(format_node_name, range(self.next_node_index))).difference(self.nodes)

    @property
    def abandoned_nodes(self) -> frozenset[str]:
        """The nodes that are being removed by force, so that their disks may count as lost."""
        return frozenset(
            name for name in self.nodes if ABANDONED_DISK_PREFIX + name in self.documents
        )

    def replace_incarnation(self, incarnation: Incarnation) -> "Configuration":
        data = b"".join(value.to_bytes(8) for value in incarnation)
        return replace(self, documents=self.documents | {_INCARNATION_KEY: data})

    def is_majority(self, nodes: Iterable[str]) -> bool:
        return len(self.voters.intersection(nodes)) >= get_majority_size(len(self.voters))

    def assess_freshness(self, peers: Mapping[str, Freshness]) -> Freshness:
        """Return what follows if none of `peers`, which includes the caller, has a newer copy."""
        answers = [peers[name] for name in self.voters.intersection(peers)]
        silent_count = len(self.voters) - len(answers)
        stale_count = min(len(answers) - answers.count(Freshness.RECOVERED), _MAX_STALE_DISKS)
        if not self.is_majority(peers):
            return Freshness.UNCHECKED
        if self._can_hide_change(silent_count, stale_count):
            return Freshness.CURRENT
        return Freshness.RECOVERED

    def find_unsettled_changes(self) -> dict[str, ReplicaSet]:
        return {
            link: replica_set
            for link, replica_set in self.placements.items()
            if replica_set.is_changing and not replica_set.is_settled
        }

    def can_settle_change(self, replica_set: ReplicaSet, holders: Collection[str]) -> bool:
        """Return whether no earlier set can have a quorum again, if `holders` store this change.

        Such a quorum includes a holder whose disk was rolled back. That node votes only if a
        majority of the nodes lacks the change: those that never stored it, and those rolled back.
        """
        missing_count = sum(
            self.nodes[name].state != "removing" for name in self.voters.difference(holders)
        )
        stale_count = min(max(1, (len(replica_set.members) - 1) // 2), _MAX_STALE_DISKS)
        return replica_set.is_quorum(holders) and not self._can_hide_change(
            missing_count, stale_count
        )

    def settle_changes(self, changes: Mapping[str, ReplicaSet]) -> "Configuration":
        """Mark as settled those of `changes` that are still in progress."""
        settled = {
            link: replace(replica_set, is_settled=True)
            for link, replica_set in changes.items()
            if self.placements.get(link) == replica_set
        }
        return replace(self, placements=self.placements | settled)

    def build_link_config(self, link: str, radio_key: bytes, budget: RadioBudget) -> LinkConfig:
        """Return the settings of `link`, with its master key derived from the cluster's.

        `radio_key` is the concatenation of the cluster's radio keys, oldest first.
        """
        index = self.radio_key_indices.get(link, 0)
        key = radio_key[index * MASTER_KEY_BYTES : (index + 1) * MASTER_KEY_BYTES]
        if len(key) != MASTER_KEY_BYTES:
            raise InvalidInputError(f"radio.key lacks key {index + 1}, which link {link!r} uses")
        message = msgspec.msgpack.encode((link, self.link_key_versions.get(link, 0)))
        master_key = hashlib.blake2s(message, key=key, person=b"link").digest()
        return LinkConfig(link, tuple(self.links[link]), master_key, budget, self.max_age)

    def _can_hide_change(self, absent_count: int, stale_count: int) -> bool:
        """Return whether absent nodes and nodes with old disks together are a majority."""
        return absent_count > 0 and absent_count + stale_count >= get_majority_size(
            len(self.voters)
        )


def generate_token_secret() -> str:
    """Return a new secret of 256 random bits."""
    return "rokstad_" + secrets.token_urlsafe(32)


def hash_token(secret: str) -> str:
    """Return the key of a token. Secrets are random, so the hash needs no salt or stretching."""
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


def format_node_name(index: int) -> str:
    return f"node-{index:02d}"


def format_url(host: str, port: int) -> str:
    """Return the HTTPS URL of a host name or an IPv4 or IPv6 address."""
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"
