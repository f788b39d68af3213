"""Decides between a node's copy and lower-ranking ones that have a user's change which it lacks.

A restore or a late disk can bring a history that the cluster has abandoned, with any version. Until
it is verified, that copy replaces no such rival unless it has won here.
"""

import enum
from collections.abc import Mapping

from rokstad.configuration.ancestry import get_user_change, may_lack_user_change
from rokstad.configuration.local_copy import ConfigurationCopy, CopyReport
from rokstad.configuration.replica_set import get_majority_size


class ForkOutcome(enum.Enum):
    """The result for the node's own copy."""

    KEEP = enum.auto()
    DISCARD = enum.auto()
    # Silent nodes may be a majority that has the copy.
    UNDECIDED = enum.auto()


def find_rivals(
    copy: ConfigurationCopy, reports: Mapping[str, CopyReport]
) -> dict[str, CopyReport]:
    """Return the reports of the copies that `copy` outranks although it lacks their user change."""
    return {
        name: report
        for name, report in reports.items()
        if not copy.is_verified
        and name != copy.name
        and report.version < copy.configuration.version
        and may_lack_user_change(copy.configuration, report.user_change)
    }


def resolve_fork(copy: ConfigurationCopy, reports: Mapping[str, CopyReport]) -> ForkOutcome:
    """Return what becomes of `copy`, given the `reports` of all the nodes that have answered."""
    configuration, rivals = copy.configuration, find_rivals(copy, reports)
    if not (rivals and _is_abandoned(copy, reports, rivals)):
        return ForkOutcome.KEEP
    memberships = {each.version[0] for each in rivals.values()}
    if configuration.membership_version in memberships:
        return ForkOutcome.DISCARD
    # The rivals have an earlier set of nodes, so they may be a restored minority of the cluster.
    # A majority of that set has their history, including nodes that the copy does not list.
    voter_count = max(joined - removed for joined, removed in memberships)
    rival_count = max(len(rivals), get_majority_size(voter_count))
    if rival_count <= len(configuration.voters.intersection(reports).difference(rivals)):
        return ForkOutcome.KEEP
    if configuration.is_majority(configuration.voters.difference(rivals)):
        return ForkOutcome.UNDECIDED
    return ForkOutcome.DISCARD


def _is_abandoned(
    copy: ConfigurationCopy, reports: Mapping[str, CopyReport], rivals: Mapping[str, CopyReport]
) -> bool:
    """Return whether the cluster appears to have continued with the history of `rivals`."""
    configuration, own = copy.configuration, get_user_change(copy.configuration)
    if any(each.is_verified and each.version >= configuration.version for each in reports.values()):
        return False
    if any(rivals[name].is_verified for name in rivals.keys() - configuration.abandoned_nodes):
        return True
    # Without a recorded change, a rival can be an ancestor that was written with a fast clock.
    recorded = {
        name: each.user_change for name, each in rivals.items() if each.user_change.user_generation
    }
    return configuration.is_majority(recorded) or any(
        (change.recovery_epoch, change.time_ns) > (own.recovery_epoch, own.time_ns)
        for change in recorded.values()
    )
