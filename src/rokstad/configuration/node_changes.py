"""Pure edits of a configuration's nodes."""

from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from rokstad.configuration.model import (
    ABANDONED_DISK_PREFIX,
    PORTS_PER_NODE,
    Configuration,
    NodeInfo,
    NodeState,
    format_node_name,
)
from rokstad.configuration.placement import (
    LinkGroup,
    choose_etcd_nodes,
    distribute_links,
    exceeds_zone_limit,
    group_links,
    transfer_links,
)
from rokstad.configuration.replica_moves import advance_placements
from rokstad.configuration.zones import choose_member_count, find_awaited_nodes
from rokstad.errors import InvalidInputError

MAX_NODES = 100
MAX_REPLICAS = 7
_DRAINED_STATES = ("draining", "removing")


def add_nodes(configuration: Configuration, added: Sequence[NodeInfo]) -> Configuration:
    """Return the configuration with `added`, whose ports must be free on their hosts."""
    nodes = dict(configuration.nodes)
    if len(nodes) + len(added) > MAX_NODES:
        raise InvalidInputError(
            f"a cluster has at most {MAX_NODES} nodes, got {len(nodes) + len(added)}"
        )
    for index, node in enumerate(added, configuration.next_node_index):
        if node.name != format_node_name(index):
            raise InvalidInputError(
                f"the next node must be named {format_node_name(index)}, got {node.name!r}"
            )
        if not 1 <= node.api_port <= 65536 - PORTS_PER_NODE:
            raise InvalidInputError(
                f"the first port of {node.name} must be in [1, {65536 - PORTS_PER_NODE}], "
                f"got {node.api_port}"
            )
        for other in nodes.values():
            if other.host == node.host and abs(other.api_port - node.api_port) < PORTS_PER_NODE:
                raise InvalidInputError(
                    f"the ports from {node.api_port} on {node.host} overlap those of {other.name}"
                )
        nodes[node.name] = node
    return replace(
        configuration, nodes=nodes, next_node_index=configuration.next_node_index + len(added)
    )


def get_node(configuration: Configuration, name: str) -> NodeInfo:
    if name not in configuration.nodes:
        raise InvalidInputError(f"node must be one of {sorted(configuration.nodes)}, got {name!r}")
    return configuration.nodes[name]


def drain_node(
    configuration: Configuration, name: str, *, is_removal: bool = False
) -> Configuration:
    """Mark a node so that its replicas and its etcd member move to other nodes."""
    if get_node(configuration, name).state in ("joining", "removing"):
        return configuration
    drained = _set_state(configuration, name, "removing" if is_removal else "draining")
    remaining_count = sum(node.state not in _DRAINED_STATES for node in drained.nodes.values())
    if remaining_count < configuration.replica_count:
        raise InvalidInputError(
            f"without {name}, {remaining_count} nodes would remain for "
            f"{configuration.replica_count} replicas; first add a node or lower --replicas"
        )
    return drained


def list_zone_nodes(configuration: Configuration, zone: str) -> list[str]:
    if names := [name for name, node in configuration.nodes.items() if node.zone == zone]:
        return names
    zones = sorted({node.zone for node in configuration.nodes.values()})
    raise InvalidInputError(f"zone must be one of {zones}, got {zone!r}")


def set_disk_abandoned(
    configuration: Configuration, name: str, *, is_abandoned: bool
) -> Configuration:
    """Set whether replicas may recover without the data of `name`, if that is silent."""
    key = ABANDONED_DISK_PREFIX + name
    documents = {other: value for other, value in configuration.documents.items() if other != key}
    return replace(configuration, documents=documents | ({key: b""} if is_abandoned else {}))


def cancel_drain(configuration: Configuration, name: str) -> Configuration:
    if get_node(configuration, name).state not in _DRAINED_STATES:
        return configuration
    return _set_state(set_disk_abandoned(configuration, name, is_abandoned=False), name, "active")


def count_assignments(configuration: Configuration, name: str) -> int:
    """Return how many links and etcd members must still move before a node can be removed."""
    link_count = sum(
        name in replicas.nodes or name in configuration.placement_targets.get(link, ())
        for link, replicas in configuration.placements.items()
    )
    count = link_count + get_node(configuration, name).has_etcd
    return max(count, int(name in configuration.placement_nodes))


def remove_node(configuration: Configuration, name: str) -> Configuration:
    if count_assignments(configuration, name):
        raise InvalidInputError(f"{name} still has replicas or an etcd member; drain it first")
    nodes = {other: node for other, node in configuration.nodes.items() if other != name}
    return replace(set_disk_abandoned(configuration, name, is_abandoned=False), nodes=nodes)


def set_replica_count(configuration: Configuration, replica_count: int) -> Configuration:
    usable_count = len(configuration.placement_nodes)
    validate_replica_count(replica_count, len(configuration.nodes))
    if replica_count > usable_count:
        unusable = sorted(configuration.nodes.keys() - set(configuration.placement_nodes))
        raise InvalidInputError(
            f"--replicas must be in [1, {usable_count}] while {', '.join(unusable)} are dead, "
            f"joining or draining, got {replica_count}"
        )
    resized = replace(configuration, replica_count=replica_count)
    return distribute_links(resized, group_links(resized.links), resized.placement_nodes)


def validate_replica_count(replica_count: int, node_count: int) -> None:
    if not 1 <= replica_count <= min(node_count, MAX_REPLICAS):
        raise InvalidInputError(
            f"--replicas must be in [1, {min(node_count, MAX_REPLICAS)}] with {node_count} nodes, "
            f"got {replica_count}"
        )


def reconcile_nodes(
    configuration: Configuration,
    groups: Sequence[LinkGroup],
    live_nodes: frozenset[str],
    expired_nodes: Collection[str],
    owners: Mapping[str, str],
    *,
    has_recent_join: bool = False,
) -> Configuration:
    """Return the coordinator's next step. `expired_nodes` have been dead long enough to rebuild.

    An expired node keeps its replicas if their rebuild would give another zone a majority.
    Each number of nodes has other copysets. After a recent join, the links therefore wait for the
    nodes that are still joining.
    """
    # One node at a time, so that the majorities of consecutive generations intersect.
    for name, node in configuration.nodes.items():
        if node.state == "joining" and name in live_nodes:
            return _activate_node(configuration, node)
    placed = set(configuration.placement_nodes)
    usable = live_nodes | placed.difference(expired_nodes)
    usable |= find_awaited_nodes(configuration, live_nodes)
    eligible = {
        name: node
        for name, node in configuration.nodes.items()
        if node.state == "active" and name in usable
    }
    if len(eligible) >= configuration.replica_count:
        is_growing = has_recent_join and configuration.voters != configuration.nodes.keys()
        is_outdated = eligible.keys() != placed or exceeds_zone_limit(configuration)
        if is_outdated and not (is_growing and eligible.keys() > placed):
            dead_nodes = eligible.keys() - live_nodes
            configuration = distribute_links(configuration, groups, eligible, dead_nodes)
        configuration = _move_etcd_member(configuration, eligible, live_nodes)
    elif any(
        node.state in _DRAINED_STATES and node.name not in configuration.placement_nodes
        for node in configuration.etcd_nodes
    ):
        # Too few nodes remain for a rebuild, so the expired ones keep their assignments.
        placed_nodes = {name: configuration.nodes[name] for name in configuration.placement_nodes}
        configuration = _move_etcd_member(configuration, placed_nodes, live_nodes)
    return advance_placements(configuration, live_nodes, owners)


def has_lost_etcd_majority(configuration: Configuration, reachable: Collection[str]) -> bool:
    """Return whether `reachable` is a majority of the nodes, but not of those that run etcd."""
    flags = [node.name in reachable for node in configuration.etcd_nodes]
    return configuration.is_majority(reachable) and 2 * sum(flags) <= len(flags)


def relocate_etcd(configuration: Configuration, reachable: Collection[str]) -> Configuration:
    """Run etcd only on `reachable` nodes, if they have lost its majority."""
    if not has_lost_etcd_majority(configuration, reachable):
        return configuration
    nodes = [
        configuration.nodes[name] for name in sorted(configuration.voters) if name in reachable
    ]
    chosen = choose_etcd_nodes(nodes, choose_member_count(nodes))
    return _set_etcd_nodes(configuration, chosen)


def _activate_node(configuration: Configuration, node: NodeInfo) -> Configuration:
    if node.predecessor in configuration.placement_nodes:
        configuration = transfer_links(configuration, node.predecessor, node.name)
        configuration = _set_state(configuration, node.predecessor, "removing")
    return _set_state(configuration, node.name, "active")


def _move_etcd_member(
    configuration: Configuration, eligible: dict[str, NodeInfo], live_nodes: frozenset[str]
) -> Configuration:
    """Add or else remove one etcd member, if the current ones are not the best choice.

    A step is taken only if a majority of the resulting members is live.
    """
    member_count = choose_member_count(eligible.values())
    members = [node for node in eligible.values() if node.has_etcd]
    dead_members = [node.name for node in members if node.name not in live_nodes]
    # A member that is briefly dead stays, as long as such members are a minority.
    usable = live_nodes.union(dead_members[: member_count // 2])
    candidates = [node for name, node in eligible.items() if name in usable]
    chosen = choose_etcd_nodes(candidates, member_count)
    current = {node.name for node in configuration.etcd_nodes}
    for name in sorted(
        chosen ^ current, key=lambda name: (name in current, name in live_nodes, name)
    ):
        names = current ^ {name}
        if chosen and 2 * len(names & live_nodes) > len(names):
            return _set_etcd_nodes(configuration, names)
    return configuration


def _set_etcd_nodes(configuration: Configuration, names: Collection[str]) -> Configuration:
    nodes = {
        name: replace(node, has_etcd=name in names) for name, node in configuration.nodes.items()
    }
    return replace(configuration, nodes=nodes)


def _set_state(configuration: Configuration, name: str, state: NodeState) -> Configuration:
    node = replace(configuration.nodes[name], state=state)
    return replace(configuration, nodes=configuration.nodes | {name: node})
