"""Steps that several faults share."""

import logging
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from tests.faults import disk
from tests.faults.cluster import FIELD, MAX_AGE, NODES, Cluster
from tests.faults.damage_reports import (
    compute_fingerprint,
    find_report_errors,
    list_corrupt_segments,
)
from tests.faults.devices import GATEWAYS
from tests.faults.history import Audit
from tests.faults.processes import wait_until

# Longer than the 4 s lease.
OUTAGE_SECONDS = 6

logger = logging.getLogger(__name__)


def shuffle_nodes(cluster: Cluster, rng: random.Random) -> list[str]:
    """Return all nodes in random order, beginning with the owner of a random link."""
    link = rng.choice(cluster.history.workload.get_links())
    owner = cluster.wait_for_links()[link]["owner"]
    nodes = sorted(rng.sample(NODES, len(NODES)), key=lambda node: node != owner)
    logger.info("  link %s, node order %s", link, nodes)
    return nodes


def wait_for_failover(cluster: Cluster, victims: list[str]) -> None:
    """Wait until the other nodes own all links, and have stored new readings of each."""
    survivors = [node for node in NODES if node not in victims]
    cluster.wait_for_collection(MAX_AGE, survivors)
    cluster.wait_for_new_readings(survivors[0])


def kill_until_failover(cluster: Cluster, victims: list[str]) -> None:
    cluster.kill_nodes(victims)
    wait_for_failover(cluster, victims)
    cluster.start_nodes(victims)


@contextmanager
def pause_nodes(cluster: Cluster, nodes: list[str]) -> Iterator[None]:
    for node in nodes:
        cluster.processes.send_signal(node, signal.SIGSTOP)
    yield
    for node in nodes:
        cluster.processes.send_signal(node, signal.SIGCONT)


def pause_until_failover(cluster: Cluster, victims: list[str]) -> None:
    with pause_nodes(cluster, victims):
        wait_for_failover(cluster, victims)


def write_to_bare_majority(cluster: Cluster, nodes: list[str]) -> None:
    cluster.network.partition_sides(nodes[:3], nodes[3:])
    wait_for_failover(cluster, nodes[3:])


@contextmanager
def audit_fault(cluster: Cluster, fault: str, reader: str) -> Iterator[None]:
    """Keep the gateways disconnected from before a fault until `reader` has returned all data.

    Neither a sensor nor a gateway can then send again what the fault has destroyed.
    """
    cluster.network.partition_sides([FIELD, GATEWAYS], NODES)
    disconnected_at = time.monotonic()
    yield
    cluster.network.heal_routes(except_for=[FIELD, GATEWAYS])
    readings = cluster.query_all_readings(reader).readings
    cluster.history.audits.append(Audit(fault, time.monotonic(), readings, disconnected_at))
    logger.info("  audited %d readings on %s", readings.size, reader)
    if cluster.devices:
        cluster.devices.record_audit(fault, reader, disconnected_at)


def back_up_nodes(cluster: Cluster, nodes: list[str], directory_name: str) -> dict[str, Path]:
    cluster.backup_started_at = time.monotonic()
    backups = {node: cluster.run_directory / directory_name / node for node in nodes}
    for node, path in backups.items():
        data_directory, corrupted = cluster.get_data_directory(node), cluster.corrupted_files[node]
        # An earlier backup's intact copy of a segment is not read again.
        is_new, before = not path.exists(), list_corrupt_segments(data_directory, corrupted)
        # The log may have lost the header of a part, which then is not read.
        corrupt_parts = list_corrupt_segments(data_directory, corrupted, "entries")
        arguments = "backup", cluster.directory / node, "--output", path
        output = cluster.processes.run_command(*arguments, may_report_damage=True)
        required = list_corrupt_segments(data_directory, corrupted) if is_new else ()
        # A corrupt entry of the log outlasts the changes of its file.
        allowed = before | {name for name, _ in corrupted if name == "log.sqlite"}
        allowed |= corrupt_parts
        _check_report(cluster, f"the backup of {node}", output, required, allowed)
    return backups


def _check_report(cluster: Cluster, subject: str, output: str, required, allowed) -> None:
    logger.info("  %s must report the damage of %s", subject, sorted(required) or "nothing")
    errors = find_report_errors(output, required, allowed)
    cluster.history.failures += [f"{subject}: {error}" for error in errors]


def restore_cluster(cluster: Cluster, rng: random.Random, backups: dict[str, Path]) -> float:
    """Erase all disks, and restore the nodes of `backups`. Return a time when no node ran."""
    cluster.kill_nodes(NODES)
    for node in NODES:
        damage_disk(cluster, rng, node, "empty")
    for node, path in backups.items():
        damaged = list_corrupt_segments(path, cluster.corrupted_files[node])
        arguments = "restore", path, cluster.directory / node, "--keep-token"
        output = cluster.processes.run_command(*arguments, may_report_damage=True)
        _check_report(cluster, f"the restore of {node}", output, damaged, damaged)
    cluster.has_outdated_snapshots = True
    restored_at = time.monotonic()
    cluster.history.entries.restore_periods.append((cluster.backup_started_at, restored_at))
    cluster.start_nodes(NODES)
    return restored_at


def rejoin_old_disk(cluster: Cluster, rng: random.Random, node: str) -> None:
    """Give `node` a disk from before a restore. It must exit, until it is told to rejoin."""
    cluster.kill_nodes([node])
    damage_disk(cluster, rng, node, "old")
    cluster.start_nodes([node])
    status = wait_until(
        lambda: cluster.processes.get_exit_statuses().get(node), f"{node} refuses its old disk"
    )
    if status != 1 or "rokstad rejoin" not in cluster.processes.get_log_path(node).read_text():
        cluster.history.failures.append(f"{node} exited with status {status} and no remedy")
    cluster.kill_nodes([node])
    cluster.processes.run_command("rejoin", cluster.directory / node)
    cluster.start_nodes([node])


def save_old_disks(cluster: Cluster) -> None:
    """Take the crash-consistent snapshots to which an `old` data directory is rolled back."""
    shutil.rmtree(cluster.run_directory / "snapshots", ignore_errors=True)
    (cluster.run_directory / "snapshots").mkdir()
    cluster.has_outdated_snapshots = False
    for node in NODES:
        paths = cluster.get_data_directory(node), cluster.run_directory / "snapshots" / node
        with pause_nodes(cluster, [node]):
            # etcd preallocates 128 MB, which shutil would copy in full.
            subprocess.run(["cp", "--archive", "--sparse=always", *paths], check=True)


def damage_disk(cluster: Cluster, rng: random.Random, node: str, kind: str) -> None:
    logger.info("  the data directory of %s becomes %s", node, kind)
    data_directory = cluster.get_data_directory(node)
    if kind == "corrupt":
        paths = disk.corrupt_files(data_directory, random.Random(rng.random()))
        cluster.corrupted_files[node].update(map(compute_fingerprint, paths))
        cluster.corrupted_nodes.add(node)
        return
    shutil.rmtree(data_directory)
    # No snapshot has a corrupt log, so a backup may no longer report one.
    corrupted = cluster.corrupted_files[node]
    corrupted -= {each for each in corrupted if each[0] == "log.sqlite"}
    if kind == "old":
        shutil.copytree(cluster.run_directory / "snapshots" / node, data_directory)
