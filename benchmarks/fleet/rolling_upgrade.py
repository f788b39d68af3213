"""The rolling upgrade from `--old-source`, and the check of the format that it enables."""

import time

import numpy as np

from benchmarks.fleet.deployment import Deployment, use_release
from tests.support.cluster import run_command, wait_until
from tests.support.loads import stage_series
from tests.support.releases import use_short_grace_period

# The time between two nodes that docs/upgrade.md asks for.
_INTERVAL_SECONDS = 60
# Hourly, from 1990 on: two parts.
_SECONDS = 631_152_000 + 3600 * np.arange(50_000)


def roll_upgrade(deployment: Deployment) -> set[str]:
    """Upgrade half of the nodes, go back, upgrade all and finalize.

    The old release stores an abandoned load, which only the finalization lets the nodes delete.
    """
    cluster, client, directory = deployment.cluster, deployment.client, deployment.directory
    names, sensor_id = sorted(cluster.processes), deployment.workload.sensor_ids[0]
    part_count = 2 * len(client.get_links()[0].replicas)

    def count_part_files() -> int:
        return len(list(cluster.directory.glob("*/data/store/entries/*/*.part")))

    stage_series(client, [(sensor_id, _SECONDS, np.zeros(_SECONDS.size))])
    wait_until(lambda: count_part_files() == part_count)
    with use_short_grace_period(directory):
        restart_nodes(deployment, names[: len(names) // 2], _INTERVAL_SECONDS)
        with use_release(deployment.old_source):
            restart_nodes(deployment, names[: len(names) // 2], _INTERVAL_SECONDS)
        restart_nodes(deployment, names, _INTERVAL_SECONDS)
    assert count_part_files() == part_count, "a part was deleted before the finalization"
    print(run_command("cluster", "finalize-upgrade", cluster.directory).stdout, end="")
    start_time = time.monotonic()
    wait_until(lambda: count_part_files() == 0)
    print(f"The abandoned load was deleted {time.monotonic() - start_time:.0f} s later.")
    return set(names)


def restart_nodes(deployment: Deployment, names: list[str], interval_seconds: float = 0) -> None:
    """Restart one node at a time, once the previous one has recovered and the interval is over."""
    for name in names:
        print(time.strftime("%X"), f"{name} restarts", flush=True)
        end_time = time.monotonic() + interval_seconds
        deployment.cluster.stop_nodes(name)
        deployment.cluster.start_nodes(name)
        deployment.wait_until_recovered()
        time.sleep(max(end_time - time.monotonic(), 0))
