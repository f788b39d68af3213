"""Which nodes store which links. journal/032-placement.md compares the alternatives.

Links are spread over a few copysets, at most one per node, so that few combinations of failures
take a majority from any link. Losing a node moves only that node's replicas.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from itertools import cycle
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.configuration.model import Configuration, Inventory, NodeInfo
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.prediction.neighbourhood import plan_neighbourhoods

Members = tuple[str, ...]

# A link moves only if staying would load a node above this multiple of the mean.
_LOAD_TOLERANCE = 1.1
_MAX_ETCD_MEMBERS = 5


class LinkGroup(NamedTuple):
    """Links that share side information, and so are best kept on the same nodes."""

    links: tuple[str, ...]
    sensor_count: int


def group_links(inventory: Inventory) -> list[LinkGroup]:
    """Return the groups of an inventory, largest first."""
    groups = [
        LinkGroup(links, sum(len(inventory[link]) for link in links))
        for links in plan_neighbourhoods(inventory)
    ]
    return sorted(groups, key=lambda group: (-group.sensor_count, group.links))


def get_default_replica_count(node_count: int) -> int:
    """Return 1, 3 or 5. This is also the number of etcd members."""
    return min(_MAX_ETCD_MEMBERS, (node_count - 1) | 1)


def place_new_links(configuration: Configuration) -> Configuration:
    """Give a replica set to each link that has none."""
    placements = dict(configuration.placements)
    copysets = _list_copysets(configuration, configuration.placement_nodes)
    loads: Counter[str] = Counter()
    for link in placements:
        _add_load(loads, _get_target(configuration, link), len(configuration.links[link]))
    for group in group_links(configuration.links):
        placed = [_get_target(configuration, link) for link in group.links if link in placements]
        members = min(placed or copysets, key=lambda copyset: _get_load(loads, copyset))
        for link in group.links:
            if link not in placements:
                placements[link] = ReplicaSet(members)
                _add_load(loads, members, len(configuration.links[link]))
    return replace(configuration, placements=placements)


def distribute_links(
    configuration: Configuration, groups: Sequence[LinkGroup], nodes: Collection[str]
) -> Configuration:
    """Set the targets that spread all links over `nodes`, of which there must be enough."""
    names = tuple(sorted(nodes))
    current = [_get_target(configuration, group.links[0]) for group in groups]
    is_resized = any(len(members) != configuration.replica_count for members in current)
    if is_resized or not set(names) <= set(configuration.placement_nodes):
        planned = _assign_copysets(groups, current, _list_copysets(configuration, names))
    else:
        planned = _substitute_nodes(groups, current, [configuration.nodes[name] for name in names])
    targets = {
        link: members
        for group, members in zip(groups, planned, strict=True)
        for link in group.links
    }
    return _set_targets(configuration, targets, names)


def transfer_links(configuration: Configuration, source: str, recipient: str) -> Configuration:
    """Set the targets that move the replicas of `source` to `recipient`, which has none."""

    def substitute_node(nodes: Members) -> Members:
        return tuple(sorted(recipient if node == source else node for node in nodes))

    targets = {
        link: substitute_node(_get_target(configuration, link)) for link in configuration.placements
    }
    return _set_targets(configuration, targets, substitute_node(configuration.placement_nodes))


def choose_etcd_nodes(nodes: Iterable[NodeInfo], member_count: int) -> set[str]:
    """Keep the current members among `nodes`, and add others from the least used zones."""
    remaining, chosen = list(nodes), set[str]()
    zone_counts: Counter[str] = Counter()
    while remaining and len(chosen) < member_count:
        node = min(remaining, key=lambda node: (not node.has_etcd, zone_counts[node.zone]))
        remaining.remove(node)
        chosen.add(node.name)
        zone_counts[node.zone] += 1
    return chosen


def has_reached_target(replicas: ReplicaSet, target: Members) -> bool:
    return not replicas.is_changing and set(replicas.members) == set(target)


def _set_targets(
    configuration: Configuration, targets: dict[str, Members], nodes: Members
) -> Configuration:
    unreached = {
        link: members
        for link, members in targets.items()
        if not has_reached_target(configuration.placements[link], members)
    }
    return replace(configuration, placement_targets=unreached, placement_nodes=nodes)


def _get_target(configuration: Configuration, link: str) -> Members:
    return configuration.placement_targets.get(link) or configuration.placements[link].next_members


def _add_load(loads: Counter[str], nodes: Iterable[str], sensor_count: int) -> None:
    for node in nodes:
        loads[node] += sensor_count


def _get_load(loads: Counter[str], nodes: Members) -> tuple[int, int]:
    node_loads = [loads[node] for node in nodes]
    return sum(node_loads), max(node_loads)


def _list_copysets(configuration: Configuration, names: Sequence[str]) -> list[Members]:
    """Return the fewest copysets that contain each node equally often and each zone evenly.

    The nodes' slots, sorted by zone, are assigned to the sets in turn. Any two sets therefore
    differ by at most one in their number of nodes of a zone. Each zone fills its slots with its
    oldest nodes first, so growth changes the first sets little.
    """
    divisor = math.gcd(len(names), configuration.replica_count)
    set_count, slot_count = len(names) // divisor, configuration.replica_count // divisor
    zones = {name: configuration.nodes[name].zone for name in names}
    slots = sorted(list(zones.values()) * slot_count)
    nodes = {zone: cycle([name for name in names if zones[name] == zone]) for zone in set(slots)}
    return [
        tuple(sorted(next(nodes[zone]) for zone in slots[index::set_count]))
        for index in range(set_count)
    ]


def _assign_copysets(
    groups: Sequence[LinkGroup], current: Sequence[Members], copysets: Sequence[Members]
) -> list[Members]:
    """Give each group the copyset that has capacity and needs the fewest copies."""
    capacity = _LOAD_TOLERANCE * sum(group.sensor_count for group in groups) / len(copysets)
    loads = dict.fromkeys(copysets, 0)
    planned = []
    for group, members in zip(groups, current, strict=True):
        limit = max(capacity - group.sensor_count, min(loads.values()))
        copyset = min(
            (len(set(copyset).difference(members)), load, copyset)
            for copyset, load in loads.items()
            if load <= limit
        )[2]
        loads[copyset] += group.sensor_count
        planned.append(copyset)
    return planned


def _substitute_nodes(
    groups: Sequence[LinkGroup], current: Sequence[Members], nodes: Sequence[NodeInfo]
) -> list[Members]:
    """Replace each member that is not in `nodes` by the least loaded node of a least used zone."""
    zones = {node.name: node.zone for node in nodes}
    loads: Counter[str] = Counter()
    for group, members in zip(groups, current, strict=True):
        _add_load(loads, members, group.sensor_count)
    planned = []
    for group, members in zip(groups, current, strict=True):
        kept = [node for node in members if node in zones]
        while len(kept) < len(members):
            zone_counts = Counter(zones[node] for node in kept)
            substitute = min(
                (zone_counts[zone], loads[node], node)
                for node, zone in zones.items()
                if node not in kept
            )[2]
            loads[substitute] += group.sensor_count
            kept.append(substitute)
        planned.append(tuple(sorted(kept)))
    return planned
