"""Decides between a node's copy and lower-ranking ones that have a user's change which it lacks.

A restore or a late disk can bring a history that the cluster has abandoned, with any version. Until
it is verified, that copy replaces no such rival unless it has won here.
"""

import enum
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from rokstad.configuration.ancestry import get_user_change, may_lack_user_change
from rokstad.configuration.local_copy import ConfigurationCopy, CopyReport
from rokstad.configuration.model import Configuration, Freshness, format_node_name
from rokstad.configuration.replica_set import get_majority_size


class ForkOutcome(enum.Enum):
    """The result for the node's own copy."""

    KEEP = enum.auto()
    DISCARD = enum.auto()
    # The result depends on nodes that are silent, or that the copy does not list.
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
    """Return what becomes of `copy`, given the `reports` of all the nodes that have answered.

    At best, each silent node has the copy. At worst, it is a verified rival if it can be one, and
    otherwise no longer exists. The outcome is certain if it is the same in both cases. A silent
    node that has verified the copy is not awaited, since it passes the copy on in any case. Nor
    does a majority with the latest change await any node on account of an unverified rival.
    """
    version, rivals = copy.configuration.version, find_rivals(copy, reports)
    if not rivals or any(each.is_verified and each.version >= version for each in reports.values()):
        return ForkOutcome.KEEP
    nodes = copy.configuration.nodes.keys()
    silent_nodes = nodes - reports.keys()
    holders = _list_change_holders(copy.configuration, reports, rivals)
    if _can_outvote_rivals(copy.configuration, holders, rivals, silent_nodes=()):
        return ForkOutcome.KEEP
    if _can_outvote_rivals(copy.configuration, holders, rivals, silent_nodes):
        best = ForkOutcome.KEEP
    else:
        best = _decide_outcome(copy.configuration, nodes, rivals)
    possible_rivals = _list_possible_rivals(silent_nodes, rivals)
    worst = _decide_outcome(copy.configuration, reports, rivals | possible_rivals)
    return best if best is worst else ForkOutcome.UNDECIDED


def _list_change_holders(
    configuration: Configuration,
    reports: Mapping[str, CopyReport],
    rivals: Mapping[str, CopyReport],
) -> list[str]:
    """Return the nodes that have the latest user change of `configuration` and outrank `rivals`."""
    own, rival_version = get_user_change(configuration), max(r.version for r in rivals.values())
    return [
        name
        for name, each in reports.items()
        if each.user_change == own and each.version > rival_version
    ]


def _can_outvote_rivals(
    configuration: Configuration,
    holders: Collection[str],
    rivals: Mapping[str, CopyReport],
    silent_nodes: Collection[str],
) -> bool:
    """Return whether a majority with the latest change can face an unverified rival.

    Each of `silent_nodes` can be that rival, or one more of `holders`.
    """
    if _has_later_change(configuration, rivals):
        return False
    candidates = {*holders, *silent_nodes}
    if all(each.is_verified for each in rivals.values()):
        return any(configuration.is_majority(candidates - {name}) for name in silent_nodes)
    return configuration.is_majority(candidates)


def _list_possible_rivals(
    silent_nodes: Collection[str], rivals: Mapping[str, CopyReport]
) -> dict[str, CopyReport]:
    """Return a verified report for each of `silent_nodes` that can share a history of `rivals`."""
    # Any other rival can be an ancestor from an earlier release, which must not delay an upgrade.
    evident = [
        each for each in rivals.values() if each.is_verified or each.user_change.user_generation
    ]
    if not evident:
        return {}
    report = max(evident, key=lambda each: each.user_change.user_generation)
    joined_count = max(each.version[0][0] for each in evident)
    names = map(format_node_name, range(joined_count))
    report = replace(report, is_verified=True, freshness=Freshness.RECOVERED)
    return {name: report for name in names if name in silent_nodes}


def _decide_outcome(
    configuration: Configuration, nodes: Collection[str], rivals: Mapping[str, CopyReport]
) -> ForkOutcome:
    """Return the outcome if only `nodes` and `rivals` exist, and none has verified the copy."""
    if not _is_abandoned(configuration, rivals):
        return ForkOutcome.KEEP
    memberships = {each.version[0] for each in rivals.values()}
    if configuration.membership_version in memberships:
        return ForkOutcome.DISCARD
    # The rivals have an earlier set of nodes, so they may be a restored minority of the cluster.
    # A majority of that set has their history, including nodes that the copy does not list.
    voter_count = max(joined - removed for joined, removed in memberships)
    rival_count = max(len(rivals), get_majority_size(voter_count))
    other_voters = configuration.voters.intersection(nodes).difference(rivals)
    if rival_count <= len(other_voters):
        return ForkOutcome.KEEP
    # Even a verified rival may owe its majority to old disks of nodes that have been removed.
    if not configuration.is_majority(other_voters):
        return ForkOutcome.DISCARD
    return ForkOutcome.UNDECIDED


def _is_abandoned(configuration: Configuration, rivals: Mapping[str, CopyReport]) -> bool:
    """Return whether the cluster appears to have continued with the history of `rivals`."""
    if any(rivals[name].is_verified for name in rivals.keys() - configuration.abandoned_nodes):
        return True
    # Without a recorded change, a rival can be an ancestor that was written with a fast clock.
    recorded = [name for name, each in rivals.items() if each.user_change.user_generation]
    return configuration.is_majority(recorded) or _has_later_change(configuration, rivals)


def _has_later_change(configuration: Configuration, rivals: Mapping[str, CopyReport]) -> bool:
    """Return whether one of `rivals` has recorded a later user change than `configuration`."""
    own = get_user_change(configuration)
    return any(
        (change.recovery_epoch, change.time_ns) > (own.recovery_epoch, own.time_ns)
        for change in (each.user_change for each in rivals.values())
        if change.user_generation
    )
