"""When to give up on another node's lease, or on the local etcd member. No I/O.

All times are seconds of the machine's monotonic clock.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

# A firewall can refuse connections too. This bounds the failovers that it causes.
_REVOCATION_INTERVAL_SECONDS = 60.0
_SILENCE_VALIDITY_SECONDS = 3.0
# A count, not a duration: it takes 15 s on an idle machine, and longer on an overloaded one.
_MAX_FAILED_CHECKS = 60
# After this long without a success, fewer failed checks suffice. A resumed member that never had a
# leader answers nothing, so each check runs to its timeout.
_MAX_STALL_SECONDS = 25.0
# The failed checks that suffice after _MAX_STALL_SECONDS.
_MIN_STALLED_CHECKS = 6
# The members' reports of one quorum differ for a few seconds after its voters have changed.
_FORK_SECONDS = 15.0

# The sorted ids of the voting members of an etcd cluster.
VoterIds = tuple[int, ...]


class LeaseTracker:
    """Finds the leases whose holders have failed, so that failover need not await their expiry."""

    def __init__(self) -> None:
        # When each lease was first seen. Its holder had started before that.
        self.first_seen_times: dict[int, float] = {}
        self._leases: Mapping[str, int] = {}
        self._revocation_times: dict[str, float] = {}
        self._silence_times: dict[str, float] = {}
        self._silence_term, self._silence_deadline = 0, -math.inf

    def observe_leases(self, leases: Mapping[str, int], *, now: float) -> None:
        """Take each live node's lease from a read that ended, rather than began, at `now`."""
        self._leases = leases
        self.first_seen_times = {
            lease: self.first_seen_times.get(lease, now) for lease in leases.values()
        }

    def observe_silence(
        self, nodes: Collection[str], *, sent_at: float, raft_term: int, now: float
    ) -> None:
        """Record that `nodes` did not answer a ping sent at `sent_at`, during `raft_term`."""
        self._silence_times = dict.fromkeys(nodes, sent_at)
        self._silence_term, self._silence_deadline = raft_term, now + _SILENCE_VALIDITY_SECONDS

    def find_failed_nodes(
        self, refusal_times: Mapping[str, float], *, raft_term: int, now: float
    ) -> set[str]:
        """Return the nodes whose leases should be revoked.

        A node listens for as long as it has a lease, so a later refusal proves a crash. Silence
        counts only across an etcd election, which extends the leases of dead nodes too.
        """
        failures = [
            (name, refusal_time)
            for name, refusal_time in refusal_times.items()
            if now > self._revocation_times.get(name, -math.inf) + _REVOCATION_INTERVAL_SECONDS
        ]
        if raft_term != self._silence_term and now < self._silence_deadline:
            failures += self._silence_times.items()
        return {
            name
            for name, failure_time in failures
            if name in self._leases and failure_time > self.first_seen_times[self._leases[name]]
        }

    def record_revocation(self, name: str, *, now: float) -> None:
        self._revocation_times[name] = now
        self._silence_times.pop(name, None)


class StallDetector:
    """Counts the checks at which a member had no quorum although a majority was reachable."""

    def __init__(self, now: float) -> None:
        self.failed_check_count = 0
        self._success_time = now

    def record_check(
        self, *, is_successful: bool, now: float, is_quorum_possible: bool = True
    ) -> bool:
        """Return whether the member should discard its log.

        `is_quorum_possible` is False if too few of the reachable nodes have a log to vote with.
        """
        if is_successful:
            self.failed_check_count, self._success_time = 0, now
            return False
        self.failed_check_count += 1
        if not is_quorum_possible:
            return self.failed_check_count > 1
        is_overdue = now - self._success_time > _MAX_STALL_SECONDS
        return self.failed_check_count >= (
            _MIN_STALLED_CHECKS if is_overdue else _MAX_FAILED_CHECKS
        )


class ForkDetector:
    """Finds that a member's quorum is the smaller of two with one cluster id.

    A rolled-back member can form a second quorum with members whose removal it has forgotten.
    Simultaneous quorums have different voters.
    """

    def __init__(self) -> None:
        self._conflict: tuple[VoterIds, VoterIds] | None = None
        self._conflict_time = 0.0

    def record_check(self, own_ids: VoterIds, all_ids: Iterable[VoterIds], *, now: float) -> bool:
        """Return whether the member should discard its log. Without a quorum, ids are empty."""
        counts = Counter(filter(None, all_ids))
        prevailing_ids = max(counts, key=lambda ids: (counts[ids], ids), default=own_ids)
        conflict = (own_ids, prevailing_ids) if own_ids and own_ids != prevailing_ids else None
        if conflict != self._conflict:
            self._conflict, self._conflict_time = conflict, now
        return conflict is not None and now - self._conflict_time >= _FORK_SECONDS
