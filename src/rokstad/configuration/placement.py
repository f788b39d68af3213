"""Which nodes store which links. journal/032-placement.md compares the alternatives.

Links are spread over a few copysets, so that few combinations of failures take a majority from any
link. The copysets overlap, so that ownership can move from a slow node to any other. Losing a node
moves only that node's replicas, and adding one only those that it gets. The limit per zone precedes
the balance of the load.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import cycle
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.configuration.model import Configuration, Inventory, NodeInfo
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.configuration.zones import count_zones, get_zone_limit
from rokstad.prediction.neighbourhood import plan_neighbourhoods
from rokstad.protocol.inventory import is_radio_link

Members = tuple[str, ...]

# A link moves only if staying would load a node above this multiple of the mean.
_LOAD_TOLERANCE = 1.1
# Growth returns to the fewest copysets if that copies at most this multiple of what it must.
_COPY_TOLERANCE = 1.25
# This many sensors without a radio, which nothing decodes, count as one with a radio.
_ENTERED_SENSORS_PER_RADIO = 32


class LinkGroup(NamedTuple):
    """Links that share side information, and so are best kept on the same nodes."""

    links: tuple[str, ...]
    sensor_count: int


def weigh_link(inventory: Inventory, link: str) -> int:
    """Return the load of a link on its replicas and its owner, in sensors with a radio."""
    sensor_count = len(inventory[link])
    return sensor_count if is_radio_link(link) else 1 + sensor_count // _ENTERED_SENSORS_PER_RADIO


def group_links(inventory: Inventory) -> list[LinkGroup]:
    """Return the groups of an inventory, largest first."""
    groups = [
        LinkGroup(links, sum(weigh_link(inventory, link) for link in links))
        for links in plan_neighbourhoods(inventory)
    ]
    return sorted(groups, key=lambda group: (-group.sensor_count, group.links))


def place_new_links(configuration: Configuration) -> Configuration:
    """Give a replica set to each link that has none."""
    placements = dict(configuration.placements)
    copysets = _list_copysets(configuration, configuration.placement_nodes)
    loads, set_loads = Counter[str](), Counter[Members]()

    def add_link(link: str, members: Members) -> None:
        _add_load(loads, members, weigh_link(configuration.links, link))
        set_loads[members] += weigh_link(configuration.links, link)

    def rank_copyset(members: Members) -> tuple[int, int]:
        """The loads of the nodes alone can be balanced without using the sets that overlap."""
        node_loads = [loads[node] for node in members]
        return sum(node_loads) + set_loads[members], max(node_loads)

    for link in placements:
        add_link(link, _get_target(configuration, link))
    for group in group_links(configuration.links):
        placed = [_get_target(configuration, link) for link in group.links if link in placements]
        members = min(placed or copysets, key=rank_copyset)
        for link in group.links:
            if link not in placements:
                placements[link] = ReplicaSet(members)
                add_link(link, members)
    return replace(configuration, placements=placements)


def distribute_links(
    configuration: Configuration,
    groups: Sequence[LinkGroup],
    nodes: Collection[str],
    dead_nodes: Collection[str] = (),
) -> Configuration:
    """Set the targets that spread all links over `nodes`, of which there must be enough.

    `dead_nodes` keep their replicas, but replace another node only if their zone must.
    """
    names = tuple(sorted(nodes))
    current = [_get_target(configuration, group.links[0]) for group in groups]
    is_resized = any(len(members) != configuration.replica_count for members in current)
    candidates = [configuration.nodes[name] for name in names]
    if is_resized:
        planned = _assign_copysets(groups, current, _list_copysets(configuration, names))
    elif added := set(names).difference(configuration.placement_nodes):
        planned = _plan_growth(configuration, groups, candidates, added, dead_nodes)
    else:
        planned = _substitute_nodes(groups, current, candidates, dead_nodes)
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


def exceeds_zone_limit(configuration: Configuration) -> bool:
    """Return whether a link's target has more members in one zone than the nodes make necessary."""
    nodes = configuration.nodes
    placed = [nodes[name] for name in configuration.placement_nodes]
    limit = get_zone_limit(placed, configuration.replica_count)
    targets = {_get_target(configuration, link) for link in configuration.placements}
    return any(max(count_zones(map(nodes.__getitem__, each)).values()) > limit for each in targets)


def choose_etcd_nodes(nodes: Iterable[NodeInfo], member_count: int) -> set[str]:
    """Keep the current members that the limit per zone allows, and add the least used zones'."""
    remaining, chosen = list(nodes), set[str]()
    limit, zone_counts = get_zone_limit(remaining, member_count), Counter[str]()
    while remaining and len(chosen) < member_count:
        node = min(
            (node for node in remaining if zone_counts[node.zone] < limit),
            key=lambda node: (not node.has_etcd, zone_counts[node.zone]),
        )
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


def _list_copysets(configuration: Configuration, names: Sequence[str]) -> list[Members]:
    """Return few copysets that keep the limit per zone, and use the nodes as evenly as it allows.

    The nodes' slots, sorted by zone, are assigned to the sets in turn. Any two sets therefore
    differ by at most one in their number of nodes of a zone. Each zone fills its slots with its
    oldest nodes first, so growth changes the first sets little.
    """
    members, replica_count = (
        [configuration.nodes[name] for name in names],
        configuration.replica_count,
    )
    sizes, limit = count_zones(members), get_zone_limit(members, replica_count)
    is_even = max(sizes.values()) * replica_count <= limit * len(names)
    set_count = len(names) // (math.gcd(len(names), replica_count) if is_even else 1)
    # Each slot goes to the zone with the fewest slots per node, among those below their limit.
    offers = sorted(
        (index / size, zone)
        for zone, size in sizes.items()
        for index in range(min(size, limit) * set_count)
    )
    slots = sorted(zone for _, zone in offers[: set_count * replica_count])
    nodes = {zone: cycle([node.name for node in members if node.zone == zone]) for zone in sizes}
    copysets = [
        tuple(sorted(next(nodes[zone]) for zone in slots[index::set_count]))
        for index in range(set_count)
    ]
    if len(slots) == len(names):
        copysets += _cross_copysets(copysets, {node.name: node.zone for node in members})
    return list(dict.fromkeys(copysets))


def _cross_copysets(copysets: Sequence[Members], zones: Mapping[str, str]) -> list[Members]:
    """Partition the nodes of disjoint `copysets` again, into sets that overlap those the least.

    A link can change its owner only within its set, so one partition alone confines the load of a
    lost zone or a slow node to the rest of that set. Each new set has the zones of an old one.
    """
    unused = {name: index for index, members in enumerate(copysets) for name in members}
    crossed = []
    for members in copysets:
        chosen, overlaps = [], Counter[int]()
        for zone in map(zones.__getitem__, members):
            sizes = Counter(unused.values())
            name = min(
                (name for name in unused if zones[name] == zone),
                key=lambda name: (overlaps[unused[name]], -sizes[unused[name]]),
            )
            overlaps[unused.pop(name)] += 1
            chosen.append(name)
        crossed.append(tuple(sorted(chosen)))
    return crossed


def _plan_growth(
    configuration: Configuration,
    groups: Sequence[LinkGroup],
    nodes: Sequence[NodeInfo],
    added: set[str],
    dead_nodes: Collection[str],
) -> list[Members]:
    """Give the `added` nodes their share. One that has returned keeps the replicas that it has."""
    current = []
    for group in groups:
        replicas, target = (
            configuration.placements[group.links[0]],
            _get_target(configuration, group.links[0]),
        )
        returned = added.intersection(replicas.members).difference(target)
        ranked = sorted(
            (*target, *returned),
            key=lambda node: (node not in replicas.members, node not in replicas.nodes, node),
        )
        current.append(tuple(sorted(ranked[: len(target)])))

    def count_copies(planned: Sequence[Members]) -> int:
        rows = zip(groups, current, planned, strict=True)
        return sum(group.sensor_count * len({*new} - {*old}) for group, old, new in rows)

    copysets = _list_copysets(configuration, [node.name for node in nodes])
    regrouped = _assign_copysets(groups, current, copysets)
    substituted = _substitute_nodes(groups, current, nodes, dead_nodes)
    minimal = _fill_nodes(groups, substituted, nodes, added)
    is_cheap = count_copies(regrouped) <= _COPY_TOLERANCE * count_copies(minimal)
    return regrouped if is_cheap else minimal


def _fill_nodes(
    groups: Sequence[LinkGroup],
    current: Sequence[Members],
    nodes: Sequence[NodeInfo],
    added: set[str],
) -> list[Members]:
    """Move single replicas from the most loaded nodes to `added`, while that evens the load."""
    planned, zones = list(current), {node.name: node.zone for node in nodes}
    limit, loads = get_zone_limit(nodes, len(current[0]) if current else 1), Counter[str]()
    # By node: the indices of its groups.
    indices: dict[str, list[int]] = {name: [] for name in zones}
    for index, members in enumerate(planned):
        _add_load(loads, members, groups[index].sensor_count)
        for name in members:
            indices[name].append(index)
    set_sizes = Counter(planned)

    def iterate_moves(donor: str, recipient: str) -> Iterator[tuple[bool, int, Members]]:
        for index in indices[donor]:
            kept = [name for name in planned[index] if name != donor]
            if (
                groups[index].sensor_count < loads[donor] - loads[recipient]
                and recipient not in kept
                and sum(zones[name] == zones[recipient] for name in kept) < limit
            ):
                members = tuple(sorted([*kept, recipient]))
                yield not set_sizes[members], index, members

    recipients = set(added)
    while recipients:
        recipient = min(recipients, key=lambda name: (loads[name], name))
        for donor in sorted(zones.keys() - added, key=lambda name: (-loads[name], name)):
            # A set that exists is preferred, and then the largest group.
            if move := min(iterate_moves(donor, recipient), default=None):
                _, index, members = move
                set_sizes.update({planned[index]: -1, members: 1})
                loads.update(
                    {donor: -groups[index].sensor_count, recipient: groups[index].sensor_count}
                )
                indices[donor].remove(index)
                planned[index] = members
                break
        else:
            recipients.remove(recipient)
    return planned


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
    groups: Sequence[LinkGroup],
    current: Sequence[Members],
    nodes: Sequence[NodeInfo],
    dead_nodes: Collection[str],
) -> list[Members]:
    """Replace each member that is not in `nodes` or exceeds the limit of its zone.

    Its substitute is the least loaded node of a least used zone.
    """
    zones = {node.name: node.zone for node in nodes}
    loads: Counter[str] = Counter()
    for group, members in zip(groups, current, strict=True):
        _add_load(loads, members, group.sensor_count)
    planned = []
    for group, members in zip(groups, current, strict=True):
        limit, zone_counts, kept = get_zone_limit(nodes, len(members)), Counter[str](), set[str]()
        _add_load(loads, members, -group.sensor_count)
        while len(kept) < len(members):
            node = min(
                (node not in members, node in dead_nodes, zone_counts[zone], loads[node], node)
                for node, zone in zones.items()
                if node not in kept and zone_counts[zone] < limit
            )[-1]
            kept.add(node)
            zone_counts[zones[node]] += 1
        _add_load(loads, kept, group.sensor_count)
        planned.append(tuple(sorted(kept)))
    return planned
