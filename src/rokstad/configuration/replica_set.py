"""The nodes that store a link, and their quorums."""

import hashlib
from collections.abc import Collection
from dataclasses import dataclass
from functools import cached_property

import msgspec


def get_majority_size(member_count: int) -> int:
    """Return the size of the smallest majority of `member_count` members."""
    return member_count // 2 + 1


class ReplicaSet(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    """A link's replicas, with at most one change in progress.

    During a change, `members` is the old set, and a quorum is a majority of both the old and the
    new set.
    """

    members: tuple[str, ...]
    joining: str | None = None
    leaving: str | None = None
    # Even during a change, and odd otherwise.
    version: int = 1
    # Whether so many nodes store the change that no earlier set can have a quorum again. Only then
    # may it complete. It affects no quorum, so it is not part of `fingerprint`.
    is_settled: bool = False

    @property
    def is_changing(self) -> bool:
        """Whether a change has begun and is not complete."""
        return self.joining is not None or self.leaving is not None

    @cached_property
    def nodes(self) -> tuple[str, ...]:
        """The members of the old and the new set."""
        return self.members if self.joining is None else (*self.members, self.joining)

    @cached_property
    def next_members(self) -> tuple[str, ...]:
        """The members once the change is complete."""
        return tuple(node for node in self.nodes if node != self.leaving)

    @property
    def owner_candidates(self) -> tuple[str, ...]:
        """The members that remain after the change, or the only member if it is leaving."""
        return tuple(node for node in self.members if node != self.leaving) or self.members

    @cached_property
    def voter_groups(self) -> tuple[frozenset[str], ...]:
        """The sets of which a quorum contains a majority each."""
        groups = (self.members, self.next_members) if self.is_changing else (self.members,)
        return tuple(map(frozenset, groups))

    @cached_property
    def fingerprint(self) -> int:
        """A 64-bit hash. Nodes count each other's votes only if their fingerprints are equal."""
        fields = (self.members, self.joining, self.leaving, self.version)
        digest = hashlib.blake2s(msgspec.msgpack.encode(fields), digest_size=8).digest()
        return int.from_bytes(digest, signed=True)

    def supersedes_set(self, other: "ReplicaSet") -> bool:
        """Return whether a whole change lies between them, so that their quorums need not meet."""
        return other.version < self.version - (2 if self.is_changing else 1)

    def is_quorum(self, nodes: Collection[str]) -> bool:
        """Return whether `nodes` contains a majority of every voter group."""
        for group in self.voter_groups:
            if len(group.intersection(nodes)) < get_majority_size(len(group)):
                return False
        return True

    def is_quorum_without_newcomer(self, nodes: Collection[str]) -> bool:
        """Return whether `nodes` is a quorum, or an old majority with every member that stays.

        The two differ only for a new set of one or two members, whose majority needs the newcomer.
        """
        has_old_majority = len(self.voter_groups[0].intersection(nodes)) >= get_majority_size(
            len(self.members)
        )
        staying = (node for node in self.members if node != self.leaving)
        return self.is_quorum(nodes) or (
            has_old_majority and all(node in nodes for node in staying)
        )

    def intersects_every_majority(self, nodes: Collection[str]) -> bool:
        """Return whether every majority of every voter group contains one of `nodes`."""
        return all(
            len(group.difference(nodes)) < get_majority_size(len(group))
            for group in self.voter_groups
        )

    def begin_change(
        self, *, joining: str | None = None, leaving: str | None = None
    ) -> "ReplicaSet":
        """Return the set that adds `joining`, removes `leaving`, or replaces one by the other."""
        if self.is_changing:
            raise ValueError(f"a change is in progress: {self}")
        if joining in self.members or leaving not in (None, *self.members):
            raise ValueError(f"cannot apply {joining=}, {leaving=} to members={self.members}")
        changed = ReplicaSet(self.members, joining, leaving, self.version + 1)
        if not changed.is_changing or not changed.next_members:
            raise ValueError(f"{joining=}, {leaving=} must change the set and leave a member")
        return changed

    def complete_change(self) -> "ReplicaSet":
        """Return the new set. Only the link's owner can tell when this is safe."""
        return ReplicaSet(self.next_members, version=self.version + 1)

    def abort_change(self) -> "ReplicaSet":
        """Return the old set. This is safe at any time, since every quorum included it."""
        return ReplicaSet(self.members, version=self.version + 1)


@dataclass(frozen=True, slots=True)
class ChangeReady:
    """`replica_set.complete_change()` is safe. Repeated until the configuration changes."""

    link: str
    replica_set: ReplicaSet
