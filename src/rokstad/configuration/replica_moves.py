"""Moves replica sets toward their targets, one member at a time."""

from collections import Counter
from collections.abc import Mapping
from itertools import product
from zlib import crc32

from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.configuration.placement import has_reached_target
from rokstad.configuration.replica_set import ChangeReady, ReplicaSet
from rokstad.configuration.zones import find_essential_zones

# A link has no owner from the start of a change until its replicas have exchanged summaries.
# On a busy node, all the changes that begin together wait for one another.
MAX_CHANGES_PER_NODE = 6


def advance_placements(
    configuration: Configuration, live_nodes: frozenset[str], owners: Mapping[str, str]
) -> Configuration:
    """Begin the next change of links that are not at their targets.

    A change is aborted if it lacks live nodes, or if it no longer leads to the target.
    """
    placements, change_counts = dict(configuration.placements), Counter[str]()
    for link, replicas in placements.items():
        target = configuration.placement_targets.get(link, replicas.next_members)
        is_needed = replicas.joining in (None, *target) and replicas.leaving not in target
        if replicas.is_changing and is_needed and _can_complete_change(replicas, live_nodes):
            change_counts.update(live_nodes.intersection(replicas.nodes))
        elif replicas.is_changing:
            placements[link] = replicas.abort_change()
    targets = {
        link: target
        for link, target in configuration.placement_targets.items()
        if not has_reached_target(placements[link], target)
    }
    for link in targets:
        if placements[link].is_changing:
            continue
        changed = _choose_change(
            configuration, link, placements[link], live_nodes, owners.get(link)
        )
        is_busy = any(change_counts[node] >= MAX_CHANGES_PER_NODE for node in changed.nodes)
        if _can_complete_change(changed, live_nodes) and not is_busy:
            placements[link] = changed
            change_counts.update(live_nodes.intersection(changed.nodes))
    return replace(configuration, placements=placements, placement_targets=targets)


def complete_changes(changes: set[ChangeReady], configuration: Configuration) -> Configuration:
    """Complete those of `changes` whose replica set is still the configured one."""
    completed = {
        change.link: change.replica_set.complete_change()
        for change in changes
        if configuration.placements.get(change.link) == change.replica_set
    }
    return replace(configuration, placements=configuration.placements | completed)


def _choose_change(
    configuration: Configuration,
    link: str,
    replicas: ReplicaSet,
    live_nodes: frozenset[str],
    owner: str | None,
) -> ReplicaSet:
    """Return the next step to the target, which makes no further zone essential if it need not."""
    target = configuration.placement_targets[link]
    missing: list[str | None] = [node for node in target if node not in replicas.members]
    surplus: list[str | None] = [node for node in replicas.members if node not in target]
    essential_zones = {
        zone
        for members in (replicas.members, target)
        for zone in find_essential_zones(configuration, members)
    }

    def rank_change(change: ReplicaSet) -> tuple[int, ...]:
        zones = set(find_essential_zones(configuration, change.next_members))
        return (
            len(zones - essential_zones),
            change.joining not in live_nodes,
            change.leaving in live_nodes,
            # The owner leaves last, so that the link changes owner only once.
            change.leaving == owner,
            len(zones),
            # The last newcomer cannot become the next owner, so the order differs between links.
            crc32(f"{change.joining}/{link}".encode()),
        )

    pairs = product(missing or [None], surplus or [None])
    changes = (
        replicas.begin_change(joining=joining, leaving=leaving) for joining, leaving in pairs
    )
    return min(changes, key=rank_change)


def _can_complete_change(replicas: ReplicaSet, live_nodes: frozenset[str]) -> bool:
    can_newcomer_recover = replicas.joining is None or (
        replicas.joining in live_nodes
        and (
            live_nodes.issuperset(replicas.members)
            or replicas.intersects_every_majority(live_nodes - {replicas.joining})
        )
    )
    return replicas.is_quorum(live_nodes) and can_newcomer_recover
