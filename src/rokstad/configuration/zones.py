"""The rule that no zone holds a majority of a link's replicas or of etcd's members."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator

from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.replica_set import get_majority_size

_MAX_DEFAULT_MEMBERS = 5


def count_zones(nodes: Iterable[NodeInfo]) -> Counter[str]:
    return Counter(node.zone for node in nodes)


def can_spread_members(nodes: Iterable[NodeInfo], member_count: int) -> bool:
    """Return whether `member_count` of `nodes` can keep their majority without any one zone."""
    limit = member_count - get_majority_size(member_count)
    return sum(min(size, limit) for size in count_zones(nodes).values()) >= member_count


def get_zone_limit(nodes: Iterable[NodeInfo], member_count: int) -> int:
    """Return how many members one zone may have. Zones that cannot spread them have no limit."""
    if can_spread_members(nodes, member_count):
        return member_count - get_majority_size(member_count)
    return member_count


def choose_member_count(nodes: Collection[NodeInfo]) -> int:
    """Return the number of etcd's members, and the default number of replicas: 1, 3 or 5."""
    max_count = min(_MAX_DEFAULT_MEMBERS, (len(nodes) - 1) | 1)
    counts = (count for count in range(max_count, 1, -2) if can_spread_members(nodes, count))
    return next(counts, max_count)


def find_awaited_nodes(configuration: Configuration, live_nodes: Collection[str]) -> set[str]:
    """Return the dead nodes whose replicas cannot be rebuilt without giving a zone a majority."""
    nodes = [node for node in configuration.nodes.values() if node.state == "active"]
    live = [node for node in nodes if node.name in live_nodes]
    dead = [
        node for node in nodes if node not in live and node.name in configuration.placement_nodes
    ]
    replica_count = configuration.replica_count
    if can_spread_members(live, replica_count):
        return set()
    limit, sizes = get_zone_limit([*live, *dead], replica_count), count_zones(live)
    return {node.name for node in dead if sizes[node.zone] < limit < replica_count}


def find_essential_zones(configuration: Configuration, members: Collection[str]) -> list[str]:
    """Return the zones without which `members` have no majority."""
    sizes = count_zones(configuration.nodes[name] for name in members)
    limit = len(members) - get_majority_size(len(members))
    return sorted(zone for zone, size in sizes.items() if size > limit)


def describe_layout_risks(configuration: Configuration) -> Iterator[str]:
    """Yield what a zone's loss would cost once all present joins and drains have finished."""
    nodes = [node for node in configuration.nodes.values() if node.state in ("active", "joining")]
    sizes, replica_count = count_zones(nodes), configuration.replica_count
    if len(sizes) < 2:
        return
    listing = ", ".join(f"{size} in {zone!r}" for zone, size in sorted(sizes.items()))
    if not can_spread_members(nodes, replica_count):
        default_count = choose_member_count(nodes)
        remedy = (
            f"Set --replicas {default_count}"
            if can_spread_members(nodes, default_count)
            else "Add nodes in a third zone"
        )
        yield (
            f"The nodes ({listing}) cannot spread {replica_count} replica(s) over the zones. The "
            "loss of one zone can stop links and their failovers, and destroy their newest "
            f"acknowledged readings. {remedy}."
        )
    for zone in find_essential_zones(configuration, [node.name for node in nodes]):
        yield (
            f"Zone {zone!r} has at least half of the nodes ({listing}). Its loss stops the API, "
            "changes of the configuration, and restarts of nodes. Add nodes in the other zones."
        )


def describe_placement_risks(configuration: Configuration) -> Iterator[str]:
    """Yield what a zone's loss would cost with the present replicas and members of etcd."""
    if len(count_zones(configuration.nodes.values())) < 2:
        return
    set_counts = Counter(replicas.members for replicas in configuration.placements.values())
    link_counts = Counter[str]()
    for members, link_count in set_counts.items():
        link_counts.update(dict.fromkeys(find_essential_zones(configuration, members), link_count))
    for zone, link_count in sorted(link_counts.items()):
        yield f"{link_count} of {set_counts.total()} links have no majority without zone {zone!r}."
    for zone in find_essential_zones(
        configuration, [each.name for each in configuration.etcd_nodes]
    ):
        yield f"etcd has no majority without zone {zone!r}."


def describe_lost_zones(configuration: Configuration, reachable: Collection[str]) -> Iterator[str]:
    """Yield the remedy for each zone whose replicas wait for it instead of being rebuilt."""
    nodes = configuration.nodes
    awaited_zones = {nodes[name].zone for name in find_awaited_nodes(configuration, reachable)}
    for zone in sorted(awaited_zones - {nodes[name].zone for name in nodes if name in reachable}):
        yield (
            f"No node of zone {zone!r} responds. Its replicas are not rebuilt, because another "
            "zone would then hold a majority. Start or replace its nodes, or give it up with "
            "`rokstad cluster remove-zone`."
        )
