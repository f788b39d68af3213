"""Creates and fills a cluster with the old release."""

import shutil
import time
from collections.abc import Iterable

from benchmarks.upgrade.site import NODES, Site
from benchmarks.upgrade.snapshot import read_rows, read_stream, take_snapshot
from rokstad.admin.ports import reserve_base_port
from rokstad.delivery.times import format_time
from tests.release import workload
from tests.release.workload import START
from tests.support.receivers import HOST, WebhookServer

# The time for which sensors sample without a gateway before they are stopped.
_BACKLOG_SECONDS = 10


def fill_old_cluster(site: Site, webhook: WebhookServer, broker_port: int) -> dict:
    """Return the last snapshot. The nodes are then stopped; the gateway and three sensors run."""
    secrets = _create_cluster(site, webhook.url, broker_port)
    channel_time = time.time()
    _collect_readings(site)
    webhook.status = 503  # The acknowledgements stay unsent until after the upgrade.
    alarms = site.call_api("GET", "alarms")["alarms"]
    drift_ids = [
        each["id"] for each in alarms if each["condition"] == "drift" and each["is_active"]
    ]
    assert drift_ids or not site.is_first_release, f"0.1.0 has no active drift alarm: {alarms}"
    alarm_ids = list(
        {*drift_ids[:1], *(each["id"] for each in alarms if each["rule"] == "override")}
    )
    site.call_api("POST", "alarms/acknowledgements", ids=alarm_ids, comment="inspected")
    streamed_rows, cursor = read_stream(site, None)
    snapshot = take_snapshot(site) | {"is_first_release": site.is_first_release}
    site.stop_processes(*NODES)
    site.run_command("backup", "cluster/node-00", "--output=old/backup")
    snapshot["channel_time"] = channel_time
    return snapshot | {"secrets": secrets, "cursor": cursor, "streamed_rows": streamed_rows}


def _create_cluster(site: Site, webhook_url: str, broker_port: int) -> dict[str, str]:
    """Start and configure the cluster. Return the secrets of its tokens by name."""
    workload.write_scenarios(site.directory)
    options = "--sensors=all/sensors.csv", "--nodes=3", f"--base-port={reserve_base_port(3)}"
    site.run_command("cluster", "init", "cluster", *options, "--max-age=20")
    shutil.copytree(site.cluster_directory, site.directory / "old/cluster")
    site.start_nodes()
    for rule in workload.RULES:
        is_explicit = rule["name"] == "override" and not site.is_first_release
        site.call_api(
            "POST", "alarms/rules", **rule | ({"high_high": "off"} if is_explicit else {})
        )
    site.call_api("POST", "alarms/channels", type="webhook", name="hook", url=webhook_url)
    site.call_api("PUT", "mqtt", host=HOST, port=broker_port, tls=False, start="earliest")
    secrets = {
        name: site.call_api("POST", "tokens", name=name, role="operator")["token"]
        for name in ("kari", "revoked")
    }
    site.call_api("DELETE", "tokens/revoked")
    _change_sensors(site, "replace-sensors", START + 600, "måler-3")
    _change_sensors(site, "retire-sensors", workload.SERIES_ENDS["måler-4"], "måler-4")
    return secrets


def _collect_readings(site: Site) -> None:
    site.start_process("field", "field", "old/scenario.toml", "--output=old/run", "--speed=200")
    names = _start_devices(site, range(4))
    site.wait_for_exit("field")
    site.stop_processes("gateway")
    time.sleep(_BACKLOG_SECONDS)
    site.stop_processes(*names[1:])
    _change_sensors(site, "replace-sensors", int(time.time()) + 1, "replaced", "destroyed")
    _start_devices(site, (4, 5))
    # 0.1.0 hides the readings that it has stored after this second. Later releases refuse it.
    end = START + 800 if site.is_first_release else workload.SERIES_ENDS["måler-5"]
    _change_sensors(site, "retire-sensors", end, "måler-5")
    pattern = "node-*/data/store/archive/field*/manifest"
    site.wait_until(lambda: len(list(site.cluster_directory.glob(pattern))) == len(NODES))


def _change_sensors(site: Site, command: str, second: int, *sensor_ids: str) -> None:
    site.run_command("cluster", command, "cluster", *sensor_ids, f"--at={format_time(second)}")


def _start_devices(site: Site, addresses: Iterable[int]) -> list[str]:
    """Start the gateway and the sensors at `addresses`, and wait for a reading of each."""

    def list_collected_addresses():
        rows = site.call_api("GET", "latest?link=radio")["readings"]
        return {workload.find_address(row["value"]) for row in rows if row["value"] is not None}

    site.run_command("provision", "--link=radio", "--output=devices")
    site.start_gateway()
    names = [
        site.start_sensor(each, workload.create_device_values(each, 2500)) for each in addresses
    ]
    site.wait_until(lambda: list_collected_addresses() >= set(addresses))
    # A query from the start is unavailable until each new device has reported its first second.
    site.wait_until(lambda: read_rows(site, link="radio"))
    return names
