"""Faults and cluster changes. Each returns the nodes that it disturbed, once it has ended."""

import json
import signal
import statistics
import subprocess
import time
from collections.abc import Callable

from benchmarks.fleet.deployment import RECOVERY_TIMEOUT_SECONDS, Deployment
from benchmarks.fleet.rolling_upgrade import restart_nodes, roll_upgrade
from benchmarks.fleet.sensor_changes import INSTALLATION_ID
from rokstad.delivery.times import convert_to_datetime
from rokstad.formats.inventory_file import write_inventory
from tests.support.cluster import run_command, wait_until

# Longer than a lease, so the paused node's links get new owners.
_PAUSE_SECONDS = 15
_OUTAGE_SECONDS = 60
_ZONE_OUTAGE_SECONDS = 120
_REBUILD_AFTER_SECONDS = 20
# Inventory changes are committed this long before they take effect.
_CHANGE_LEAD_SECONDS = 40


def inject_combined_faults(deployment: Deployment) -> set[str]:
    """Stop the etcd leader and a node of its replica set, and resume a stale owner elsewhere.

    SIGSTOP followed by SIGKILL resembles a power failure in that no connection is closed or
    refused. It does not drop unsynced writes.
    """
    cluster, links = deployment.cluster, deployment.client.get_links()
    leader = cluster.get_etcd_leader()
    peers = {name for link in links if leader in link.replicas for name in link.replicas}
    owners = {link.owner for link in links}
    stopped = {leader, min(peers & owners - {leader})}
    stale_owner = max(owners - peers or owners - stopped)
    cluster.signal_nodes(signal.SIGSTOP, stale_owner)
    time.sleep(_PAUSE_SECONDS)
    cluster.signal_nodes(signal.SIGSTOP, *stopped)
    cluster.signal_nodes(signal.SIGCONT, stale_owner)
    time.sleep(_OUTAGE_SECONDS)
    cluster.kill_nodes(*stopped)
    cluster.start_nodes(*stopped)
    return stopped | {stale_owner}


def crash_owner(deployment: Deployment) -> set[str]:
    """Silence the node that owns the most links, as a power failure would, and restart it."""
    name = statistics.mode(link.owner for link in deployment.client.get_links())
    deployment.cluster.signal_nodes(signal.SIGSTOP, name)
    time.sleep(_OUTAGE_SECONDS)
    deployment.cluster.kill_nodes(name)
    deployment.cluster.start_nodes(name)
    return {name}


def lose_zone(deployment: Deployment) -> set[str]:
    """Silence every node of the first zone, as a power failure would, and restart them."""
    nodes = deployment.client.get_cluster().nodes
    names = {node.name for node in nodes if node.zone == nodes[0].zone}
    deployment.cluster.signal_nodes(signal.SIGSTOP, *names)
    time.sleep(_ZONE_OUTAGE_SECONDS)
    deployment.cluster.kill_nodes(*names)
    deployment.cluster.start_nodes(*names)
    return names


def pause_owner(deployment: Deployment) -> set[str]:
    """Resume an owner after its successors have changed rates."""
    name = max(link.owner for link in deployment.client.get_links())
    deployment.cluster.signal_nodes(signal.SIGSTOP, name)
    time.sleep(_OUTAGE_SECONDS)
    deployment.cluster.signal_nodes(signal.SIGCONT, name)
    return {name}


def observe_external_fault(deployment: Deployment) -> set[str]:
    """Wait until nodes become unreachable, and return those that do within half an outage."""

    def get_unreachable_nodes() -> set[str]:
        return {
            each.name for each in deployment.client.get_cluster().nodes if not each.is_reachable
        }

    names = wait_until(get_unreachable_nodes, RECOVERY_TIMEOUT_SECONDS)
    deadline = time.monotonic() + _OUTAGE_SECONDS / 2
    while time.monotonic() < deadline:
        names |= get_unreachable_nodes()
        time.sleep(1)
    return names


def crash_minority(deployment: Deployment) -> set[str]:
    """Kill the largest minority of all nodes, which may be a majority of some replica sets."""
    cluster = deployment.cluster
    names = sorted(cluster.processes)[::2][: (len(cluster.processes) - 1) // 2]
    cluster.kill_nodes(*names)
    time.sleep(_OUTAGE_SECONDS)
    cluster.start_nodes(*names)
    return set(names)


def crash_all_nodes(deployment: Deployment) -> set[str]:
    """Kill and restart every node, so that every link gets a new epoch and loses its model."""
    names = set(deployment.cluster.processes)
    deployment.cluster.kill_nodes(*names)
    deployment.cluster.start_nodes(*names)
    return names


def double_cluster(deployment: Deployment) -> set[str]:
    cluster = deployment.cluster
    run_command("cluster", "add-nodes", cluster.directory, f"--nodes={len(cluster.processes)}")
    cluster.start_nodes(*set(cluster.list_nodes()) - cluster.processes.keys())

    def is_balanced() -> bool:
        if not all(node.replica_links for node in deployment.client.get_cluster().nodes):
            return False
        output = run_command("cluster", "show", cluster.directory).stdout
        return not json.loads(output)["moving_links"]

    wait_until(is_balanced, RECOVERY_TIMEOUT_SECONDS)
    return set(cluster.processes)


def drain_node(deployment: Deployment) -> set[str]:
    name = min(deployment.cluster.processes)
    run_command("cluster", "drain-node", deployment.cluster.directory, name)
    return {name}


def remove_node(deployment: Deployment) -> set[str]:
    name = min(deployment.cluster.processes)
    run_command("cluster", "remove-node", deployment.cluster.directory, name)
    deployment.cluster.stop_nodes(name)
    return {name}


def rebuild_dead_node(deployment: Deployment) -> set[str]:
    """Kill an owner, wait until the cluster has rebuilt its replicas elsewhere, and remove it."""
    cluster, client = deployment.cluster, deployment.client
    name = min(link.owner for link in client.get_links())
    run_command("cluster", "set", cluster.directory, f"--rebuild-after={_REBUILD_AFTER_SECONDS}")
    cluster.kill_nodes(name)
    wait_until(
        lambda: all(name not in link.replicas for link in client.get_links()),
        RECOVERY_TIMEOUT_SECONDS,
    )
    run_command("cluster", "remove-node", cluster.directory, name)
    return {name}


def change_sensors(deployment: Deployment) -> set[str]:
    changes, added_path = deployment.workload.changes, deployment.directory / "added.csv"
    time.sleep(changes.second - _CHANGE_LEAD_SECONDS - time.time())
    write_inventory(added_path, changes.added)
    at_option = f"--at={convert_to_datetime(changes.second).isoformat()}"
    id_option = f"--installation-id={INSTALLATION_ID:016x}"
    link_option = f"--link={changes.destination_link}"
    for command, *arguments in (
        ("add-sensors", f"--sensors={added_path}", id_option),
        ("replace-sensors", *changes.replaced_ids, at_option, id_option),
        ("move-sensors", *changes.moved_ids, link_option, at_option, id_option),
        ("retire-sensors", *changes.retired_ids, at_option),
    ):
        run_command("cluster", command, deployment.cluster.directory, *arguments)
    time.sleep(changes.second + _CHANGE_LEAD_SECONDS - time.time())
    return set(deployment.cluster.processes)


def replace_node(deployment: Deployment) -> set[str]:
    cluster = deployment.cluster
    name = min(link.owner for link in deployment.client.get_links())
    known_names = set(cluster.list_nodes())
    command = deployment.start_command("cluster", "replace-node", cluster.directory, name)
    cluster.start_nodes(*wait_until(lambda: set(cluster.list_nodes()) - known_names))
    if command.wait(RECOVERY_TIMEOUT_SECONDS):
        raise subprocess.CalledProcessError(command.returncode, command.args)
    cluster.stop_nodes(name)
    return {name}


def restart_nodes_in_turn(deployment: Deployment) -> set[str]:
    names = set(deployment.cluster.processes)
    restart_nodes(deployment, sorted(names))
    return names


EVENTS: dict[str, Callable[[Deployment], set[str]]] = {
    "combined-faults": inject_combined_faults,
    "crash-owner": crash_owner,
    "lose-zone": lose_zone,
    "pause-owner": pause_owner,
    "external-fault": observe_external_fault,
    "external-crash": observe_external_fault,
    # The scenario schedules this one.
    "reboot-sensors": lambda deployment: set(deployment.cluster.list_nodes()),
    "crash-minority": crash_minority,
    "crash-all": crash_all_nodes,
    "double": double_cluster,
    "drain": drain_node,
    "remove": remove_node,
    "rebuild": rebuild_dead_node,
    "change-sensors": change_sensors,
    "replace": replace_node,
    "rolling-restart": restart_nodes_in_turn,
    "rolling-upgrade": roll_upgrade,
}
# After these, the field is paused until an audit, so that no retransmission can hide a loss.
FIELD_PAUSING_EVENTS = {"crash-minority", "external-crash"}
