"""One fault run: start the cluster and the load, inject the faults, and return the history."""

import logging
import math
import random
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext
from functools import partial
from pathlib import Path

from tests.faults import device_faults, disk_faults, machine_faults, radio_faults
from tests.faults.administration import INITIAL_RULE, record_entry_lists
from tests.faults.alarms import (
    configure_alarms,
    find_wrong_alarms,
    list_notifications,
    set_rule,
    wait_for_notifications,
)
from tests.faults.checkers import find_lagging_sensors
from tests.faults.cluster import FIELD, MAX_AGE, NODES, Cluster
from tests.faults.consumers import Consumers
from tests.faults.devices import INITIAL_LINKS, create_device_history
from tests.faults.entries import MANUAL_SENSORS, query_entries
from tests.faults.faulty_field import read_tick_times
from tests.faults.history import Audit, FaultPeriod, History
from tests.faults.launcher import FIELD_VARIABLE
from tests.faults.schedules import read_schedules
from tests.faults.stale_sensors import read_stale_packets
from tests.faults.steps import save_old_disks
from tests.faults.workload import format_inventory, read_acknowledgements, write_scenario
from tests.support.receivers import (
    HOST,
    WebhookServer,
    start_broker,
    start_webhook_server,
    subscribe_to_feed,
)

SPEED = 10
MIN_STALE_PACKETS = 20
# Each fault begins on a recovered cluster, and ends with all nodes running.
FAULTS = {
    fault.__name__: fault
    for fault in (
        *machine_faults.FAULTS,
        *disk_faults.FAULTS,
        *radio_faults.FAULTS,
        *device_faults.FAULTS,
    )
}
# An older backup lacks the alarm events that were logged after it.
ALARM_REVERTING_FAULTS = (
    *disk_faults.ALARM_REVERTING_FAULTS,
    device_faults.restore_older_inventory,
)

logger = logging.getLogger(__name__)


def run_faults(
    directory: Path, *, seed: int, faults: list[str], defect: str = "", has_feed: bool = False
) -> History:
    """With `has_feed`, also record the MQTT feed, which needs Mosquitto.

    If any of `faults` needs real devices, they run through all the faults.
    """
    # The scenario outlasts the faults, so that all of them happen under load.
    duration = SPEED * (600 + 60 * len(faults))
    scenario_directory, output_directory = directory / "scenario", directory / "field"
    workload = write_scenario(scenario_directory, seed=seed, duration=duration)
    history, inventory = History(workload), (scenario_directory / "sensors.csv").read_text()
    if any(FAULTS[fault] in device_faults.FAULTS for fault in faults):
        history.device_history = create_device_history(duration)
        inventory += format_inventory((name, link, link, 0) for name, link in INITIAL_LINKS.items())
    inventory += format_inventory((name, dam, "", 0) for name, dam in MANUAL_SENSORS.items())
    (directory / "sensors.csv").write_text(inventory)
    with (
        start_webhook_server() as webhook,
        _start_feed(directory) if has_feed else nullcontext((None, None)) as (port, feed_messages),
        closing(Cluster(directory, directory / "sensors.csv", history, defect)) as cluster,
        closing(Consumers(cluster, seed, feed_messages)),
    ):
        control_directory = cluster.control_directory
        cluster.start_nodes(NODES)
        configure_alarms(cluster, webhook)
        if has_feed:
            cluster.processes.run_command(
                *("mqtt", "enable", HOST, "--port", port, "--no-tls", "--start", "earliest"),
                *("--cluster", cluster.directory),
            )
        if disk_faults.roll_back_confirmed_writes.__name__ in faults:
            set_rule(cluster, INITIAL_RULE)
        if radio_faults.overflow_flash_ring.__name__ in faults:
            radio_faults.install_small_ring(cluster)
        cluster.processes.start_process(
            *(FIELD, "field", scenario_directory / "scenario.toml", "--speed", SPEED),
            *("--cluster", cluster.directory, "--output", output_directory, "--workers", 1),
            module="tests.faults.launcher",
            **{FIELD_VARIABLE: str(control_directory)},
        )
        try:
            if cluster.devices:
                cluster.devices.start_devices()
            _inject_faults(cluster, webhook, random.Random(seed), faults)
            if defect in ("", "stale-version"):
                cluster.wait_for_response(
                    lambda: (
                        len(read_stale_packets(control_directory, workload)) >= MIN_STALE_PACKETS
                    ),
                    f"sensors have sent {MIN_STALE_PACKETS} stale packets",
                )
            _finish_collection(cluster, checks_liveness=not defect)
            if not defect:
                wait_for_notifications(cluster, webhook)
        except (TimeoutError, ChildProcessError) as error:
            history.failures.append(str(error))
            if FIELD in cluster.processes.get_process_ids():
                cluster.processes.terminate_process(FIELD)
    history.failures += cluster.processes.list_tracebacks()
    assert (output_directory / "acks.parquet").exists(), history.failures
    history.acknowledgements = read_acknowledgements(workload, output_directory / "acks.parquet")
    history.schedules = read_schedules(control_directory, workload.get_links())
    if cluster.devices:
        cluster.devices.read_logs()
    history.stale_packets = read_stale_packets(control_directory, workload)
    history.notifications = list_notifications(webhook)
    history.tick_times = read_tick_times(control_directory, workload.get_links())
    return history


@contextmanager
def _start_feed(directory: Path) -> Iterator[tuple[int, list]]:
    """Yield the port of a broker, and the messages of a subscriber."""
    with start_broker(directory, "log_dest none") as port, subscribe_to_feed(port) as messages:
        yield port, messages


def _inject_faults(
    cluster: Cluster, webhook: WebhookServer, rng: random.Random, faults: list[str]
) -> None:
    cluster.wait_for_recovery()
    logger.info("the cluster is up")
    cluster.wait_for_collection(3 * MAX_AGE)
    save_old_disks(cluster)
    for fault in faults:
        cluster.wait_for_collection(MAX_AGE)
        logger.info("%s at link times %s", fault, cluster.get_link_seconds())
        started_at, event_count = time.monotonic(), len(webhook.get_events())
        cluster.history.fault_start_indices.append(event_count)
        FAULTS[fault](cluster, rng)
        cluster.network.heal_routes()
        cluster.wait_for_recovery()
        cluster.history.fault_periods.append(FaultPeriod(fault, started_at, time.monotonic()))
        if FAULTS[fault] in ALARM_REVERTING_FAULTS:
            indices = range(event_count, len(webhook.get_events()))
            cluster.history.revertible_notifications.update(indices)
        if cluster.history.confirmed_changes:
            record_entry_lists(cluster)
        # A node does not start from a disk of an earlier incarnation.
        if cluster.has_outdated_snapshots:
            save_old_disks(cluster)


def _finish_collection(cluster: Cluster, *, checks_liveness: bool) -> None:
    history = cluster.history
    if checks_liveness:
        history.healed_second = int(max(cluster.get_link_seconds().values()))
    logger.info("waiting for the streams to reach second %d", history.healed_second)
    cluster.wait_for_response(
        lambda: not any(find_lagging_sensors(history)), "the streams have caught up"
    )
    cluster.processes.terminate_process(FIELD)
    readings = cluster.query_all_readings(NODES[-1]).readings
    history.audits.append(Audit("the last fault", math.inf, readings, math.inf))
    for sensor_id in MANUAL_SENSORS:
        query = partial(query_entries, cluster.api, NODES[-1], history.entries, sensor_id)
        cluster.wait_for_response(query, f"{NODES[-1]} returns the entries of {sensor_id}")
    if cluster.devices:
        cluster.devices.finish_devices()
        cluster.devices.record_audit("the last fault", NODES[-1], math.inf)
        cluster.devices.history.address_readings = cluster.devices.api.query_addresses(NODES[-1])
    if checks_liveness:
        history.failures += find_wrong_alarms(cluster)
