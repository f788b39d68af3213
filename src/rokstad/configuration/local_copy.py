"""A node's copy of the configuration and its Paxos acceptor state.

Every field only grows, so one idempotent request, `CopyUpdate`, serves as prepare, accept, commit
and repair. The sender decides from the `CopyReport` whether the node counts as a vote. The only
exception is a copy that loses a fork (`forks.py`), which is discarded as if its disk were lost.
"""

from dataclasses import dataclass, field

import msgspec

from rokstad.configuration.ancestry import UserChange, get_user_change, may_lack_user_change
from rokstad.configuration.model import (
    RECOVERY_EPOCH_SHIFT,
    Configuration,
    ConfigurationVersion,
    Freshness,
    MembershipVersion,
)

# A number and a random nonce.
Ballot = tuple[int, int]
NO_BALLOT: Ballot = (0, 0)


def get_recovery_epoch(ballot: Ballot) -> int:
    """Return the epoch of the latest restore or forced recovery before `ballot`."""
    return ballot[0] >> RECOVERY_EPOCH_SHIFT


class AcceptorState(msgspec.Struct, frozen=True):
    """The highest ballot that a node has seen, and its newest proposal, on which it never acts."""

    promised: Ballot = NO_BALLOT
    proposal_ballot: Ballot = NO_BALLOT
    proposal: Configuration | None = None

    @property
    def proposal_rank(self) -> tuple[int, Ballot]:
        """A key that orders proposals by the ballot's recovery epoch, generation and ballot."""
        epoch = get_recovery_epoch(self.proposal_ballot)
        generation = self.proposal.generation if self.proposal else 0
        return (epoch << RECOVERY_EPOCH_SHIFT) + generation, self.proposal_ballot

    @property
    def proposal_membership(self) -> MembershipVersion:
        return self.proposal.membership_version if self.proposal else (0, 0)


class CopyOrigin(msgspec.Struct, frozen=True, array_like=True):
    """The state of the copy from which an update comes."""

    version: ConfigurationVersion
    user_change: UserChange
    is_verified: bool
    superseded_changes: frozenset[UserChange]
    undecided_rivals: frozenset[str]

    def may_supersede(self, change: UserChange) -> bool:
        """Return whether the copy may replace one with `change`, even if it lacks that."""
        return self.is_verified or change in self.superseded_changes


class CopyUpdate(msgspec.Struct, frozen=True, omit_defaults=True):
    """State to merge and sync. `configuration` must have been chosen by a quorum."""

    acceptor: AcceptorState | None = None
    configuration: Configuration | None = None
    returns_content: bool = False
    origin: CopyOrigin | None = None
    # A copy with this version has lost a fork, and is replaced although it ranks higher.
    discarded_version: ConfigurationVersion | None = None


class CopyReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """A copy after an update. `is_synced` tells whether all of it is on disk."""

    version: ConfigurationVersion
    promised: Ballot
    proposal_rank: tuple[int, Ballot]
    proposal_membership: MembershipVersion
    freshness: Freshness
    is_synced: bool
    user_change: UserChange
    is_verified: bool
    content: CopyUpdate | None = None


@dataclass
class ConfigurationCopy:
    """The state of node `name`. Its driver syncs `configuration` and `acceptor` to disk."""

    name: str
    configuration: Configuration
    acceptor: AcceptorState = field(default_factory=AcceptorState)
    freshness: Freshness = Freshness.UNCHECKED
    # Whether the process started from the administrator's copy, because its own was lost or older.
    is_provisioned: bool = False
    # The changes of other nodes against which this copy has won a fork.
    superseded_changes: frozenset[UserChange] = frozenset()
    # Whether the configuration is from an unverified copy, and no quorum has been asked since.
    has_unverified_origin: bool = False
    # The nodes with the other history, if the last comparison left a fork undecided.
    undecided_rivals: frozenset[str] = frozenset()

    @property
    def is_verified(self) -> bool:
        """Whether the configuration is known to lack no change that a quorum has."""
        return self.freshness is Freshness.RECOVERED and not self.has_unverified_origin

    def create_origin(self) -> CopyOrigin:
        change = get_user_change(self.configuration)
        return CopyOrigin(
            self.configuration.version,
            change,
            self.is_verified,
            self.superseded_changes,
            self.undecided_rivals,
        )

    def has_unresolved_fork(self, update: CopyUpdate) -> bool:
        """Return whether to refuse `update`, since one copy would undo a change of the other."""
        own, other = self.create_origin(), update.origin
        if other is None or update.discarded_version:
            return False
        if update.configuration and update.configuration.version > own.version:
            configuration, origin, change = update.configuration, other, own.user_change
        elif own.version > other.version:
            configuration, origin, change = self.configuration, own, other.user_change
        else:
            return False
        return not origin.may_supersede(change) and may_lack_user_change(configuration, change)

    def is_replaced_by(self, update: CopyUpdate) -> bool:
        version = self.configuration.version
        if update.discarded_version:
            return update.discarded_version == version and not self.is_verified
        return update.configuration is not None and update.configuration.version > version

    def get_pending_proposal(self) -> Configuration | None:
        """Return the proposal for a later generation, which a quorum may have chosen."""
        proposal, current = self.acceptor.proposal, self.configuration
        if proposal is None or proposal.recovery_epoch < current.recovery_epoch:
            return None
        if self.is_superseded(proposal.membership_version):
            return None
        return proposal if proposal.generation > current.generation else None

    def is_superseded(self, membership: MembershipVersion) -> bool:
        """Return whether a proposal with `membership` is obsolete, whatever its rank."""
        return membership < self.configuration.membership_version

    def get_ballot_number(self) -> int:
        """Return the highest ballot number that is known to have been used."""
        epoch = self.configuration.recovery_epoch
        return max(self.acceptor.promised[0], epoch << RECOVERY_EPOCH_SHIFT)

    @property
    def has_recovery_epoch(self) -> bool:
        """Whether a restore or a forced recovery is known to have given up any generations."""
        return self.get_ballot_number() >> RECOVERY_EPOCH_SHIFT > 0

    def begin_recovery_epoch(self, wall_time: float) -> None:
        """Promise a ballot of a new recovery epoch, which the other nodes then adopt.

        `wall_time`, in Unix seconds, only orders recoveries that have no record of each other.
        """
        epoch = max((self.get_ballot_number() >> RECOVERY_EPOCH_SHIFT) + 1, int(wall_time))
        self.merge_update(CopyUpdate(AcceptorState((epoch << RECOVERY_EPOCH_SHIFT, 0))))

    def merge_update(self, update: CopyUpdate) -> None:
        if update.configuration and self.is_replaced_by(update):
            self.configuration = update.configuration
            self.has_unverified_origin = not (update.origin is None or update.origin.is_verified)
            if update.discarded_version:
                self.acceptor = AcceptorState(self.acceptor.promised)
                self.superseded_changes = frozenset()
        states = self.acceptor, update.acceptor or AcceptorState()
        newest = max(
            (state for state in states if not self.is_superseded(state.proposal_membership)),
            key=lambda state: state.proposal_rank,
            default=AcceptorState(),
        )
        promised = max(state.promised for state in states)
        self.acceptor = msgspec.structs.replace(newest, promised=promised)

    def create_report(self, update: CopyUpdate, *, is_synced: bool) -> CopyReport:
        origin = self.create_origin()
        content = CopyUpdate(self.acceptor, self.configuration, origin=origin)
        return CopyReport(
            self.configuration.version,
            self.acceptor.promised,
            self.acceptor.proposal_rank,
            self.acceptor.proposal_membership,
            self.freshness,
            is_synced,
            origin.user_change,
            origin.is_verified,
            content if update.returns_content else None,
        )
