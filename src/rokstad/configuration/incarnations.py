"""How a cluster continues once it may have lost confirmed changes: as a new incarnation.

The nodes that take part get an invitation, and then its first generation. Any other disk stops
when it meets the incarnation, until the operator lets it rejoin. As in `paxos.py`, each operation
is a generator without I/O.
"""

import math
from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from rokstad.configuration.edges import suspend_edges
from rokstad.configuration.lineage import advance_generation
from rokstad.configuration.local_copy import ConfigurationCopy, CopyUpdate, DiskState
from rokstad.configuration.model import Configuration, Incarnation
from rokstad.configuration.node_changes import set_disk_abandoned
from rokstad.configuration.paxos import (
    QUERY_TIMEOUT_SECONDS,
    Operation,
    Round,
    fetch_copy,
    find_holders,
)
from rokstad.configuration.placement import (
    choose_etcd_nodes,
    distribute_links,
    group_links,
)
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.configuration.revocations import record_removed_node
from rokstad.configuration.zones import choose_member_count
from rokstad.errors import UnavailableError

# Leaves room for 512 changes of a replica set in each second between two incarnations.
_REPLICA_SET_VERSION_SHIFT = 10


class Recovery(msgspec.Struct, frozen=True):
    """The operator's choices for a new incarnation."""

    # The hash of a token that the operator knows to be unrevoked, and that is not suspended.
    kept_token_hash: str = ""
    # The nodes that are removed without a drain, and the serial numbers of their certificates.
    given_up_nodes: tuple[str, ...] = ()
    serial_numbers: tuple[str, ...] = ()


def attach_copy(copy: ConfigurationCopy) -> Operation[bool]:
    """Make a restored or rejoining copy a member. Return whether it must begin an incarnation.

    A restored copy joins members that intersect every majority, since they have every confirmed
    change. Without those, the newest copy continues once all voters have answered.
    """
    base = copy.configuration
    reports = yield Round(base.nodes, CopyUpdate(), timeout_seconds=QUERY_TIMEOUT_SECONDS)
    statuses = {name: report.status for name, report in reports.items()}
    copy.awaited_nodes = base.voters.difference(statuses)
    sources = [name for name, status in statuses.items() if copy.may_adopt(status)]
    source = max(sources, key=lambda name: statuses[name].version, default=None)
    if source and statuses[source].version != base.version:
        yield from fetch_copy(copy, source)
        return False
    # A node that started empty is a member only if it serves what the backup has.
    disks = {
        name: status
        for name, status in statuses.items()
        if status.disk_state is not DiskState.REJOINING
        and (not status.is_pristine or (status.freshness and status.version >= base.version))
    }
    members = {
        name
        for name, status in disks.items()
        if status.disk_state is DiskState.MEMBER and copy.shares_history(status)
    }
    if not base.is_majority(base.voters - members) or copy.disk_state is DiskState.REJOINING:
        is_restored = copy.disk_state is DiskState.RESTORED
        if source and (yield from fetch_copy(copy, source)):
            intact = {name for name in members if not statuses[name].is_pristine}
            copy.is_revision_due = is_restored and any(
                copy.name in each.nodes and each.is_quorum(set(each.nodes) - intact)
                for each in copy.configuration.placements.values()
            )
            copy.disk_state = DiskState.MEMBER
        return False
    restored = [name for name, each in disks.items() if each.disk_state is DiskState.RESTORED]
    return (
        not copy.awaited_nodes
        and all(map(copy.shares_history, disks.values()))
        and copy.name == min(restored, default=None)
        and copy.configuration is base
    )


def begin_restore_revision(configuration: Configuration) -> Configuration:
    """Return `configuration` with a revision in which any row may have changed."""
    return replace(configuration, restore_revision=configuration.register_revision + 1)


def begin_incarnation(
    copy: ConfigurationCopy, recovery: Recovery, *, min_number: int, nonce: int, now_ns: int
) -> Operation[None]:
    """Continue from `copy` on the nodes that answer, which must be a majority of those that stay.

    `nonce` must be random and positive. The number exceeds `min_number` and every known one.
    """
    base = copy.configuration
    nodes = base.nodes.keys() - set(recovery.given_up_nodes)
    reports = yield Round(
        nodes, CopyUpdate(invitation=nonce), timeout_seconds=QUERY_TIMEOUT_SECONDS
    )
    numbers = (each.status.version.incarnation.number for each in reports.values())
    incarnation = Incarnation(max(max([min_number, *numbers]) + 1, now_ns // 10**9), nonce)
    first = create_first_generation(base, incarnation, recovery, now_ns)
    if copy.configuration is not base or copy.name not in reports or not first.is_majority(reports):
        raise UnavailableError(f"only {len(reports)} of {len(nodes)} nodes are ready; try again")
    yield Round([copy.name], CopyUpdate(configuration=first))
    if not first.is_majority((yield from find_holders(first, set(reports).issubset))):
        raise UnavailableError("too few nodes stored the new incarnation; repeat the command")


def create_first_generation(
    base: Configuration, incarnation: Incarnation, recovery: Recovery, now_ns: int
) -> Configuration:
    """Return the successor of `base` in `incarnation`.

    A lost generation may have revoked any token or edge, or changed any replica set. So those
    are suspended, and the sets get higher versions than a gateway can have seen.
    """
    if recovery.given_up_nodes:
        base = _give_up_nodes(base, recovery.given_up_nodes)
    version = incarnation.number << _REPLICA_SET_VERSION_SHIFT | 1
    first = replace(
        suspend_edges(base),
        placements={
            link: ReplicaSet(each.members, version=version)
            for link, each in base.placements.items()
        },
        tokens={
            key: token if key == recovery.kept_token_hash else replace(token, is_suspended=True)
            for key, token in base.tokens.items()
        },
        revoked_serial_numbers=base.revoked_serial_numbers + recovery.serial_numbers,
    )
    return advance_generation(first, now_ns).replace_incarnation(incarnation)


def _give_up_nodes(configuration: Configuration, names: Collection[str]) -> Configuration:
    """Keep each link on its other replicas. Lower `replica_count`, so that no disk fills up."""
    for name in names:
        configuration = set_disk_abandoned(configuration, name, is_abandoned=False)
        configuration = record_removed_node(configuration, configuration.nodes[name])
    kept = [node for name, node in configuration.nodes.items() if name not in names]
    etcd_names = choose_etcd_nodes(kept, choose_member_count(kept))
    nodes = {
        node.name: replace(node, state="active", has_etcd=node.name in etcd_names) for node in kept
    }
    share = min(len(nodes) / len(configuration.voters), 1)
    replica_count = math.ceil(round(configuration.replica_count * share, 6))
    shrunk = replace(configuration, nodes=nodes, replica_count=replica_count)
    shrunk = distribute_links(shrunk, group_links(shrunk.links), nodes)
    placements = {
        link: ReplicaSet(
            tuple(name for name in each.members if name in nodes) or shrunk.placement_targets[link]
        )
        for link, each in shrunk.placements.items()
    }
    return replace(shrunk, placements=placements)
