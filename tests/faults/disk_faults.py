"""Faults of disks, alone and combined with partitions and configuration changes."""

import random
import time

from tests.faults import disk
from tests.faults.administration import acknowledge_alarms, raise_permanent_alarms, replace_tokens
from tests.faults.cluster import FIELD, MAX_AGE, NODES, Cluster
from tests.faults.processes import wait_until
from tests.faults.steps import (
    OUTAGE_SECONDS,
    audit_fault,
    back_up_nodes,
    damage_disk,
    rejoin_old_disk,
    restore_cluster,
    shuffle_nodes,
    wait_for_failover,
    write_to_bare_majority,
)

DAMAGE_KINDS = ("empty", "old", "corrupt")
# Long enough for a majority of the nodes to start a new etcd cluster and elect owners.
PARTITION_SECONDS = 60
# Long enough for a replica set change to complete, unless the cluster postpones it.
MOVE_SECONDS = 20


def damage_disks(cluster: Cluster, rng: random.Random) -> None:
    """Restart an owner under load with each kind of damaged data directory in turn."""
    for kind in DAMAGE_KINDS:
        owner = shuffle_nodes(cluster, rng)[0]
        cluster.kill_nodes([owner])
        damage_disk(cluster, rng, owner, kind)
        cluster.start_nodes([owner])
        cluster.wait_for_recovery()


def destroy_minority(cluster: Cluster, rng: random.Random) -> None:
    """Audit three nodes, only one of which has the newest writes, while the others are down."""
    nodes = shuffle_nodes(cluster, rng)
    write_to_bare_majority(cluster, nodes)
    with audit_fault(cluster, "destroy_minority", rng.choice(nodes[2:])):
        cluster.kill_nodes(nodes[:2])
    for node in nodes[:2]:
        damage_disk(cluster, rng, node, "empty")
    cluster.start_nodes(nodes[:2])


def restart_cluster_with_full_disks(cluster: Cluster, rng: random.Random) -> None:
    """Fill three disks, then restart every node without the two disks that accepted writes."""
    nodes = shuffle_nodes(cluster, rng)
    _set_disk_flag(cluster, nodes[2:], disk.FULL_FLAG)
    with audit_fault(cluster, "restart_cluster_with_full_disks", rng.choice(NODES)):
        cluster.kill_nodes(NODES)
        for node in nodes[:2]:
            damage_disk(cluster, rng, node, "old")
        cluster.start_nodes(NODES)


def cut_cluster_power(cluster: Cluster, rng: random.Random) -> None:
    """Cut all power during a sync, and damage two of the three disks with the newest writes.

    A corrupt disk can keep those writes, and so hide a premature confirmation by the third. The
    cut is then repeated with two disks that lose them.
    """
    nodes, reader = shuffle_nodes(cluster, rng), rng.choice(NODES)

    def cut_power(kinds: list[str]) -> None:
        write_to_bare_majority(cluster, nodes)
        _set_disk_flag(cluster, [nodes[2]], disk.STALLED_FLAG)
        with audit_fault(cluster, "cut_cluster_power", reader):
            cluster.cut_power(NODES)
            for node, kind in zip(nodes[:2], kinds, strict=True):
                damage_disk(cluster, rng, node, kind)
            cluster.start_nodes(NODES)

    cut_power(kinds := rng.sample(DAMAGE_KINDS, 2))
    if "corrupt" in kinds:
        cluster.network.heal_routes()
        cluster.wait_for_recovery()
        cut_power(["old", "empty"])


def stall_and_fill_disks(cluster: Cluster, rng: random.Random) -> None:
    """Stall the syncs of an owner and one other node, and then fill two disks. No node restarts."""
    for flag in (disk.STALLED_FLAG, disk.FULL_FLAG):
        victims = shuffle_nodes(cluster, rng)[:2]
        _set_disk_flag(cluster, victims, flag)
        wait_for_failover(cluster, victims)
        for node in victims:
            (cluster.get_disk_state_directory(node) / flag).unlink()
        cluster.wait_for_recovery()


def restore_backups(cluster: Cluster, rng: random.Random) -> None:
    """Back up three running nodes, lose all five disks, and restore those three.

    A disk of the earlier incarnation then returns.
    """
    nodes = shuffle_nodes(cluster, rng)[2:]
    with audit_fault(cluster, "restore_backups", rng.choice(NODES)):
        restore_cluster(cluster, rng, back_up_nodes(cluster, nodes, "backups"))
    cluster.network.heal_routes()
    cluster.wait_for_recovery()
    rejoin_old_disk(cluster, rng, rng.choice(NODES))


def roll_back_confirmed_writes(cluster: Cluster, rng: random.Random) -> None:
    """Confirm writes of every kind on three nodes. Roll back two while the third is down."""
    nodes = shuffle_nodes(cluster, rng)
    token_name = replace_tokens(cluster, nodes[0], set())
    alarm_ids = raise_permanent_alarms(cluster, nodes[0])
    write_to_bare_majority(cluster, nodes)
    replace_tokens(cluster, nodes[0], {token_name})
    acknowledge_alarms(cluster, nodes[0], alarm_ids)
    cluster.kill_nodes(nodes[:3])
    cluster.network.drop_connections(nodes[:3])
    for node, kind in zip(nodes[1:3], ("old", rng.choice(["old", "empty"])), strict=True):
        damage_disk(cluster, rng, node, kind)
    cluster.network.heal_routes()
    cluster.start_nodes(nodes[1:3])
    cluster.wait_for_collection(3 * MAX_AGE, nodes[1:])
    cluster.start_nodes(nodes[:1])


def change_replica_sets(cluster: Cluster, rng: random.Random) -> None:
    """Shrink and grow the replica sets. During each change, roll back an owner's disk."""
    for replica_count in (3, len(NODES)):
        owner = shuffle_nodes(cluster, rng)[0]
        cluster.change_settings("--replicas", replica_count)
        cluster.kill_nodes([owner])
        damage_disk(cluster, rng, owner, "old")
        cluster.start_nodes([owner])
        cluster.wait_for_recovery(replica_count)


def partition_replica_set_changes(cluster: Cluster, rng: random.Random) -> None:
    """Isolate two nodes and roll back a third, while the replica sets shrink, and then grow."""
    for replica_count in (3, len(NODES)):
        nodes = shuffle_nodes(cluster, rng)
        cluster.change_settings("--replicas", replica_count)
        time.sleep(rng.uniform(0, 2))
        cluster.network.partition_sides(nodes[:2], nodes[2:])
        cluster.kill_nodes([nodes[2]])
        damage_disk(cluster, rng, nodes[2], "old")
        cluster.start_nodes([nodes[2]])
        time.sleep(PARTITION_SECONDS)
        cluster.network.heal_routes()
        cluster.wait_for_recovery(replica_count)


def roll_back_replica_set_change(cluster: Cluster, rng: random.Random) -> None:
    """Move all links to three nodes. Roll back one, which joins the gateways and the other two.

    If the change has completed, one side then has a recovered majority of the new replica sets.
    The other has a majority of the previous sets, and no copy of the change.
    """
    nodes = shuffle_nodes(cluster, rng)
    members = nodes[:3]
    write_to_bare_majority(cluster, nodes)
    _drop_unreachable_nodes(cluster, members)
    time.sleep(MOVE_SECONDS)
    _roll_back_member(cluster, rng, members, reachable_nodes=members)


def roll_back_completed_change(cluster: Cluster, rng: random.Random) -> None:
    """Complete a change from four to three replicas without one of them. Roll back another.

    No change may complete with more nodes down.
    """
    link = rng.choice(cluster.history.workload.get_links())
    cluster.change_settings("--replicas", 4)
    cluster.wait_for_recovery(4)
    isolated_node = rng.choice(sorted(cluster.wait_for_links()[link]["replicas"]))
    others = [node for node in NODES if node != isolated_node]
    cluster.network.partition_sides([isolated_node], others)
    wait_for_failover(cluster, [isolated_node])
    _drop_unreachable_nodes(cluster, others)

    def get_new_members() -> list[str] | None:
        view = cluster.wait_for_links(others)[link]
        has_moved = len(view["replicas"]) == 3 and isolated_node not in view["replicas"]
        return sorted(view["replicas"]) if has_moved and view["is_recovered"] else None

    members = cluster.wait_for_response(get_new_members, f"{link} has left {isolated_node}")
    _roll_back_member(cluster, rng, members, reachable_nodes=others)


def _roll_back_member(
    cluster: Cluster, rng: random.Random, members: list[str], *, reachable_nodes: list[str]
) -> None:
    """Roll back one of `members` and isolate the rest. Then restore the initial settings."""
    cluster.change_settings("--rebuild-after", 600)
    cluster.wait_for_collection(MAX_AGE, reachable_nodes)
    owners = [link["owner"] for link in cluster.wait_for_links(reachable_nodes).values()]
    victim, *survivors = sorted(members, key=owners.count)
    cluster.kill_nodes([victim])
    cluster.network.drop_connections([victim])
    damage_disk(cluster, rng, victim, "old")
    cluster.network.partition_sides(survivors, sorted({*NODES, FIELD} - {*survivors}))
    cluster.network.heal_routes(except_for=survivors)
    cluster.start_nodes([victim])
    time.sleep(PARTITION_SECONDS)
    # Until they restart, the gateways refuse a replica set that they have seen replaced.
    cluster.send_field_command("restart_gateways", link=cluster.history.workload.get_links()[0])
    time.sleep(PARTITION_SECONDS / 2)
    cluster.network.heal_routes()
    cluster.wait_for_recovery(len(members))
    _restore_replica_count(cluster)


def _drop_unreachable_nodes(cluster: Cluster, reachable_nodes: list[str]) -> None:
    """Ask for three replicas among `reachable_nodes`, which may first have to restart etcd."""
    cluster.wait_for_readiness(reachable_nodes)
    cluster.change_settings("--replicas", 3, "--rebuild-after", 1)


def _restore_replica_count(cluster: Cluster) -> None:
    """Repeat the change only while it is refused because returned nodes still count as dead."""

    def try_change() -> bool:
        try:
            cluster.change_settings("--replicas", len(NODES))
        except ChildProcessError as error:
            if "are dead" not in str(error).splitlines()[-1]:
                raise
            return False
        return True

    cluster.wait_for_readiness(NODES)
    wait_until(try_change, "the returned nodes can hold replicas")


def _set_disk_flag(cluster: Cluster, nodes: list[str], flag: str) -> None:
    for node in nodes:
        (cluster.get_disk_state_directory(node) / flag).touch()
    time.sleep(OUTAGE_SECONDS)  # Time for a premature acknowledgement to reach the sensors.


FAULTS = (
    damage_disks,
    destroy_minority,
    restart_cluster_with_full_disks,
    cut_cluster_power,
    stall_and_fill_disks,
    restore_backups,
    roll_back_confirmed_writes,
    change_replica_sets,
    partition_replica_set_changes,
    roll_back_replica_set_change,
    roll_back_completed_change,
)
# These can leave an owner with a majority that lacks the newest alarm state.
ALARM_REVERTING_FAULTS = (
    roll_back_confirmed_writes,
    partition_replica_set_changes,
    roll_back_replica_set_change,
)
