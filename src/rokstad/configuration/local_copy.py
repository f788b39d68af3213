"""A node's copy of the configuration and its Paxos acceptor state.

Within an incarnation every field only grows, so one idempotent request, `CopyUpdate`, serves as
prepare, accept, commit and repair. The sender decides from the `CopyReport` whether the node counts
as a vote. Copies of different histories neither adopt each other nor vote for each other.
"""

import enum
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from rokstad.configuration.lineage import find_generation_hash, may_descend_from
from rokstad.configuration.model import (
    Configuration,
    ConfigurationVersion,
    Freshness,
    Incarnation,
    MembershipVersion,
)

# A number and a random nonce.
Ballot = tuple[int, int]
NO_BALLOT: Ballot = (0, 0)


class DiskState(enum.StrEnum):
    """A disk's relation to the cluster. Only a member votes, or has its configuration applied."""

    MEMBER = "member"
    # Its configuration is from a backup. It joins a cluster that has all of that, or begins one.
    RESTORED = "restored"
    # The operator has given up its configuration, for that of the running cluster.
    REJOINING = "rejoining"
    # The cluster has continued without its history, so the node does not run.
    SUPERSEDED = "superseded"


class AcceptorState(msgspec.Struct, frozen=True):
    """The highest ballot that a node has seen, and its newest proposal, on which it never acts."""

    promised: Ballot = NO_BALLOT
    proposal_ballot: Ballot = NO_BALLOT
    proposal: Configuration | None = None

    @property
    def proposal_rank(self) -> tuple[int, Ballot]:
        """A key that orders proposals by generation and ballot."""
        return self.proposal.generation if self.proposal else 0, self.proposal_ballot

    @property
    def proposal_voters(self) -> tuple[Incarnation, MembershipVersion]:
        return self.proposal.version[:2] if self.proposal else (Incarnation(), (0, 0))


class CopyStatus(msgspec.Struct, frozen=True, array_like=True):
    """What every request and reply says about its sender's copy."""

    version: ConfigurationVersion
    generation_hash: bytes
    freshness: Freshness
    disk_state: DiskState
    is_pristine: bool
    # Only the copy with the higher generation can detect a divergence, so it names the other.
    diverged_hashes: frozenset[bytes]


class CopyUpdate(msgspec.Struct, frozen=True, omit_defaults=True):
    """State to merge and sync. `configuration` must have been chosen by a quorum."""

    acceptor: AcceptorState | None = None
    configuration: Configuration | None = None
    returns_content: bool = False
    # None within a node.
    origin: CopyStatus | None = None
    # The nonce of an incarnation that is about to begin, and that the recipient is to adopt.
    invitation: int | None = None


class CopyReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """A copy after an update. `is_synced` tells whether it accepted that, and all is on disk."""

    status: CopyStatus
    promised: Ballot
    proposal_rank: tuple[int, Ballot]
    proposal_voters: tuple[Incarnation, MembershipVersion]
    is_synced: bool
    content: CopyUpdate | None = None


@dataclass
class ConfigurationCopy:
    """The state of node `name`. Its driver syncs `configuration`, `acceptor` and `disk_state`."""

    name: str
    configuration: Configuration
    acceptor: AcceptorState = field(default_factory=AcceptorState)
    freshness: Freshness = Freshness.UNCHECKED
    disk_state: DiskState = DiskState.MEMBER
    # Whether the process started from the administrator's copy, because its own was lost or older.
    is_provisioned: bool = False
    # Whether the process started without a copy of its own, and has adopted none since.
    is_pristine: bool = False
    invitation: int | None = None
    # The nodes that a restored copy needs, and that did not answer its last query.
    awaited_nodes: frozenset[str] = frozenset()
    # Whether a restored disk has joined, and no intact replica may have some delivered readings.
    is_revision_due: bool = False
    _diverged_hashes: dict[str, bytes] = field(default_factory=dict)

    @property
    def is_empty(self) -> bool:
        """Whether the disk has taken part in no history, so that it may adopt any."""
        return self.is_pristine and self.freshness is Freshness.UNCHECKED

    def create_status(self) -> CopyStatus:
        return CopyStatus(
            self.configuration.version,
            self.configuration.generation_hash,
            self.freshness,
            self.disk_state,
            self.is_pristine,
            frozenset(self._diverged_hashes.values()),
        )

    def shares_history(self, other: CopyStatus) -> bool:
        """Return whether one of the two copies is an ancestor of the other, in one incarnation."""
        return (
            other.version.incarnation == self.configuration.incarnation
            and self.configuration.generation_hash not in other.diverged_hashes
            and not self._has_diverged_from(other)
        )

    def is_fellow_member(self, other: CopyStatus) -> bool:
        """Return whether the two copies count in each other's quorums."""
        are_members = self.disk_state is other.disk_state is DiskState.MEMBER
        return are_members and self.shares_history(other)

    def conflicts_with(self, other: CopyStatus) -> bool:
        """Return whether only the operator can decide between the two copies."""
        own, is_restored = self.configuration.version, self.disk_state is DiskState.RESTORED
        if other.is_pristine or other.disk_state is DiskState.REJOINING or self.may_adopt(other):
            return False
        if other.version.incarnation < own.incarnation:
            return is_restored and other.disk_state is DiskState.MEMBER
        if other.disk_state is DiskState.RESTORED and not is_restored:
            return False
        # A running cluster that lacks the changes of a backup may never have had them.
        lacks_changes = is_restored and other.freshness >= Freshness.CURRENT and other.version < own
        return lacks_changes or not self.shares_history(other)

    def observe_status(self, peer: str, other: CopyStatus) -> None:
        """Note a divergence from `peer`. Stop if that shows that the cluster has other nodes."""
        self._diverged_hashes.pop(peer, None)
        if self._has_diverged_from(other):
            self._diverged_hashes[peer] = other.generation_hash
        is_later = other.version[:2] > self.configuration.version[:2]
        if is_later and other.freshness >= Freshness.CURRENT and not self.shares_history(other):
            self._stop_member(other.version.incarnation)

    def observe_incarnation(self, incarnation: Incarnation) -> None:
        """Stop if `incarnation`, which a majority of its nodes has had, follows this copy's."""
        if incarnation > self.configuration.incarnation:
            self._stop_member(incarnation)

    def may_adopt(self, other: CopyStatus) -> bool:
        """Return whether the configuration that `other` describes may replace this one."""
        own, state = self.configuration.version, self.disk_state
        is_other_incarnation = other.version.incarnation != own.incarnation
        if state is DiskState.SUPERSEDED:
            return False
        if is_other_incarnation and other.version.incarnation.nonce == self.invitation:
            return True
        if state is DiskState.REJOINING:
            return other.freshness >= Freshness.CURRENT
        if other.disk_state not in (DiskState.MEMBER, state) or other.version < own:
            return False
        if other.version == own:
            # A member's copy has the credentials that a restore may have been unable to decrypt.
            return state is not other.disk_state
        is_restored = state is DiskState.RESTORED
        return self.is_empty or (
            is_restored if is_other_incarnation else self.shares_history(other)
        )

    def is_replaced_by(self, update: CopyUpdate) -> bool:
        if (offered := update.configuration) is None:
            return False
        origin = update.origin or self.create_status()
        is_diverged = offered.incarnation == self.configuration.incarnation and not (
            self.is_empty
            or self.disk_state is DiskState.REJOINING
            or may_descend_from(offered, self.configuration)
        )
        return not is_diverged and self.may_adopt(replace(origin, version=offered.version))

    def get_pending_proposal(self) -> Configuration | None:
        """Return the proposal for a later generation, which a quorum may have chosen."""
        proposal = self.acceptor.proposal
        if proposal is None or self.is_obsolete(self.acceptor.proposal_voters):
            return None
        return proposal if proposal.generation > self.configuration.generation else None

    def is_obsolete(self, voters: tuple[Incarnation, MembershipVersion]) -> bool:
        """Return whether a proposal with `voters` can no longer be chosen, whatever its rank."""
        return voters < self.configuration.version[:2]

    def merge_update(self, update: CopyUpdate) -> None:
        self.invitation = update.invitation or self.invitation
        if update.configuration and self.is_replaced_by(update):
            self._adopt_configuration(update.configuration)
        states = [self.acceptor]
        if update.acceptor and self._accepts_update(update):
            states.append(update.acceptor)
        newest = max(
            (state for state in states if not self.is_obsolete(state.proposal_voters)),
            key=lambda state: state.proposal_rank,
            default=AcceptorState(),
        )
        self.acceptor = replace(newest, promised=max(state.promised for state in states))

    def create_report(self, update: CopyUpdate, *, is_synced: bool) -> CopyReport:
        status = self.create_status()
        content = CopyUpdate(self.acceptor, self.configuration, origin=status)
        return CopyReport(
            status,
            self.acceptor.promised,
            self.acceptor.proposal_rank,
            self.acceptor.proposal_voters,
            is_synced and self._accepts_update(update),
            content if update.returns_content else None,
        )

    def _has_diverged_from(self, other: CopyStatus) -> bool:
        own = self.configuration
        if own_hash := find_generation_hash(own, other.version.generation):
            return own_hash != other.generation_hash
        return other.version.generation < own.generation and other.version > own.version

    def _stop_member(self, successor: Incarnation) -> None:
        is_exempt = self.is_empty or successor.nonce == self.invitation
        if self.disk_state is DiskState.MEMBER and not is_exempt:
            self.disk_state, self.freshness = DiskState.SUPERSEDED, Freshness.UNCHECKED

    def _accepts_update(self, update: CopyUpdate) -> bool:
        """The origin may be unaware of a divergence, if it has sent `update` without a query."""
        own, offered = self.configuration, (update.acceptor and update.acceptor.proposal)
        return self.is_fellow_member(update.origin or self.create_status()) and all(
            each.generation <= own.generation or may_descend_from(each, own)
            for each in (update.configuration, offered)
            if each
        )

    def _adopt_configuration(self, configuration: Configuration) -> None:
        is_other_incarnation = configuration.incarnation != self.configuration.incarnation
        is_invited = is_other_incarnation and configuration.incarnation.nonce == self.invitation
        if is_other_incarnation or self.disk_state is not DiskState.MEMBER:
            self.acceptor = AcceptorState()
        if is_invited or self.disk_state is DiskState.REJOINING:
            self.disk_state = DiskState.MEMBER
        if is_invited:
            # The incarnation is younger than this process, so the disk cannot have lost a vote.
            self.freshness, self.invitation = Freshness.RECOVERED, None
        self.configuration, self.is_pristine = configuration, False
        self._diverged_hashes.clear()
