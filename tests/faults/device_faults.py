"""Faults of the real gateways and sensors, and changes of their inventory."""

import random
import time

from rokstad.delivery.times import format_time
from tests.faults.cluster import FIELD, MAX_AGE, NODES, Cluster
from tests.faults.devices import ADDED_LINKS, EDGE, GATEWAYS
from tests.faults.history import State
from tests.faults.steps import (
    OUTAGE_SECONDS,
    back_up_nodes,
    kill_until_failover,
    pause_nodes,
    restore_cluster,
    shuffle_nodes,
)

DAY_SECONDS = 86_400
# The last one is longer than a flash ring lasts.
CLOCK_ERRORS = (-30, 3, DAY_SECONDS, 4 * DAY_SECONDS)
# Longer than a block, so that a backlog forms.
STOP_SECONDS = MAX_AGE + 5


def skew_gateway_clocks(cluster: Cluster, rng: random.Random) -> None:
    """Step the clock of one gateway, and restart the other with that error. Then fail over."""
    devices = cluster.devices
    for error_seconds in rng.sample(CLOCK_ERRORS, len(CLOCK_ERRORS)):
        for link in devices.links:
            cluster.set_clock_offset(error_seconds, [f"{GATEWAYS}.{link}"])
        _restart_gateway(cluster, rng.choice(devices.links))
        devices.wait_for_streams()
    kill_until_failover(cluster, [_find_owner(cluster, rng.choice(devices.links))])
    for link in devices.links:
        devices.wait_for_alarm(link, "clock_disagreement")
        cluster.set_clock_offset(0, [f"{GATEWAYS}.{link}"])
        devices.wait_for_alarm(link, "clock_disagreement", is_active=False)
    devices.wait_for_streams()


def skew_owner_clock(cluster: Cluster, rng: random.Random) -> None:
    """Restart a gateway while the clock of its link's owner is wrong."""
    devices, link = cluster.devices, rng.choice(cluster.devices.links)
    owner = _find_owner(cluster, link)
    cluster.set_clock_offset(rng.choice(CLOCK_ERRORS), [owner])
    _restart_gateway(cluster, link)
    devices.wait_for_streams()
    devices.wait_for_alarm(link, "clock_disagreement")
    cluster.set_clock_offset(0, [owner])


def stop_and_kill_devices(cluster: Cluster, rng: random.Random) -> None:
    """Pause a gateway and a sensor. Then kill two sensors twice while no gateway runs."""
    devices = cluster.devices
    stopped, *killed = rng.sample(devices.list_running(), 3)
    with pause_nodes(cluster, [stopped.name, f"{GATEWAYS}.{rng.choice(devices.links)}"]):
        time.sleep(STOP_SECONDS)
    time.sleep(OUTAGE_SECONDS)
    for link in devices.links:
        cluster.processes.kill_process(f"{GATEWAYS}.{link}")
    for device in 2 * killed:
        devices.kill_sensor(device)
        devices.start_sensor(device)
        time.sleep(rng.uniform(0, 3))
    for link in devices.links:
        devices.start_gateway(link)
    devices.wait_for_streams()


def cut_backhaul_with_edge(cluster: Cluster, rng: random.Random) -> None:
    """Cut the dams off in one direction and in both, while one has an edge that loses power.

    An owner fails during the first upload. The second spool never reaches the cluster.
    """
    devices, link = cluster.devices, rng.choice(cluster.devices.links)

    def restart_dam(*, provisions: bool) -> None:
        cluster.processes.kill_process(f"{GATEWAYS}.{link}")
        devices.start_gateway(link, "--edge", devices.start_edge(link, provisions=provisions))

    def wait_for_takeover(previous_count: int) -> None:
        cluster.wait_for_response(
            lambda: devices.count_edge_takeovers() > previous_count, "the edge has taken over"
        )
        time.sleep(STOP_SECONDS)

    def wait_for_standby() -> None:
        devices.wait_for_streams()
        cluster.wait_for_response(
            lambda: cluster.api.get_json(NODES[0], "cluster")["edges"][0]["state"] == "standby",
            "the edge is on standby",
        )

    restart_dam(provisions=True)
    wait_for_standby()
    count = devices.count_edge_takeovers()
    cluster.network.block_routes(*rng.sample(([GATEWAYS], NODES), 2))
    wait_for_takeover(count)
    cluster.network.partition_sides([GATEWAYS], NODES)
    cluster.processes.kill_process(EDGE)
    count = devices.count_edge_takeovers()
    restart_dam(provisions=False)
    wait_for_takeover(count)
    owner = _find_owner(cluster, link)
    cluster.network.heal_routes()
    time.sleep(rng.uniform(0, 3))
    kill_until_failover(cluster, [owner])
    wait_for_standby()

    count = devices.count_edge_takeovers()
    cluster.network.partition_sides([GATEWAYS], NODES)
    wait_for_takeover(count)
    cluster.processes.kill_process(EDGE)
    cluster.network.heal_routes()
    devices.wait_for_streams()
    _wait_for_backlogs(cluster)
    cluster.processes.run_command("cluster", "revoke-edge", cluster.directory, link, "--keep-keys")
    _restart_gateway(cluster, link)
    devices.wait_for_streams()


def change_inventory(cluster: Cluster, rng: random.Random) -> None:
    """Replace, move and retire devices that have a backlog, give one up, add one, and fail over."""
    devices = cluster.devices
    *old_devices, dead = (devices.installed[i] for i in ("east/0", "east/1", "west/0", "west/1"))
    devices.kill_sensor(dead)
    with pause_nodes(cluster, [device.name for device in old_devices]):
        old_devices[0].end = devices.end_installation("replace-sensors", "east/0")
        old_devices[1].end = devices.end_installation("move-sensors", "east/1", "--link", "west")
        old_devices[2].end = devices.end_installation("retire-sensors", "west/0")
        dead.end = devices.end_installation("replace-sensors", "west/1", "--abandon-backlog")
        dead.is_abandoned = True
        devices.add_sensor("added")
        devices.install_device("east/0", "east")
        for sensor_id in ("east/1", "west/1", "added"):
            devices.install_device(sensor_id, "west")
        kill_until_failover(cluster, [_find_owner(cluster, rng.choice(devices.links))])
        devices.wait_for_alarm("east", "backlog_wait")
    devices.wait_for_streams()
    _wait_for_backlogs(cluster)
    for device in old_devices:
        devices.kill_sensor(device)


def restore_older_inventory(cluster: Cluster, rng: random.Random) -> None:
    """Restore backups that precede two changes and acknowledged readings, and follow the runbook.

    The simulated field is disconnected meanwhile, so only the real devices' links go back.
    """
    devices, replaced_id, added_id = cluster.devices, "west/2", "added-after-backup"
    nodes, old_device = shuffle_nodes(cluster, rng), devices.installed[replaced_id]
    cluster.network.partition_sides([FIELD], NODES)
    backups = back_up_nodes(cluster, nodes[2:], "older-backups")
    id_option = f"--installation-id={rng.getrandbits(64):016x}"
    old_device.end = devices.end_installation("replace-sensors", replaced_id, id_option)
    devices.add_sensor(added_id, id_option)
    devices.install_device(replaced_id, "west")
    devices.install_device(added_id, ADDED_LINKS[added_id])
    devices.wait_for_streams()
    started_at = time.monotonic()
    old_device.end_undone_at = restore_cluster(cluster, rng, backups)
    cluster.network.heal_routes()
    cluster.wait_for_recovery()
    cluster.wait_for_readiness(NODES)
    at_option = f"--at={format_time(devices.history.workload.start + old_device.end)}"
    options = id_option, at_option, "--replace-readings"
    devices.end_installation("replace-sensors", replaced_id, *options)
    devices.add_sensor(added_id, id_option)
    devices.wait_for_streams()
    _wait_for_backlogs(cluster)
    devices.history.restore_periods.append((started_at, time.monotonic()))
    devices.kill_sensor(old_device)


def _restart_gateway(cluster: Cluster, link: str) -> None:
    cluster.processes.kill_process(f"{GATEWAYS}.{link}")
    cluster.devices.start_gateway(link)


def _find_owner(cluster: Cluster, link: str) -> str:
    def get_owner() -> str | None:
        links = cluster.api.get_json(NODES[0], "links")["links"]
        return next(each["owner"] for each in links if each["link"] == link)

    return cluster.wait_for_response(get_owner, f"{link} has an owner")


def _wait_for_backlogs(cluster: Cluster) -> None:
    def is_complete() -> bool:
        query = "&".join(f"link={link}" for link in cluster.devices.links)
        gaps = cluster.api.get_json(NODES[0], f"gaps?{query}")["gaps"]
        return all(State[gap["state"].upper()] == State.LOST for gap in gaps)

    cluster.wait_for_response(is_complete, "the devices have delivered their backlogs")


FAULTS = (
    skew_gateway_clocks,
    skew_owner_clock,
    stop_and_kill_devices,
    cut_backhaul_with_edge,
    change_inventory,
    restore_older_inventory,
)
