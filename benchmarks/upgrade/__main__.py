"""Follow docs/upgrade.md on three nodes that an old release filled.

The releases are 88a501c (0.1.0), a51c5a4, 9348237 (0.2.0) and 5d861fb.
Run from the repository root, with mosquitto installed, and for 0.1.0 its dependency aiomqtt:

    mkdir /tmp/old && git archive a51c5a4 src | tar -x -C /tmp/old
    python -m benchmarks.upgrade /tmp/old/src /tmp/trial

The output directory keeps all data and logs. The exit status is 1 if a check fails. With --stage,
a copy of the directory that `fill` left can be upgraded repeatedly; the old devices are then off
between the stages.
"""

import argparse
import json
import shutil
import sys
import time
from contextlib import closing
from pathlib import Path

import rokstad
from benchmarks.upgrade.checks import Checker
from benchmarks.upgrade.old_cluster import fill_old_cluster
from benchmarks.upgrade.site import Site, format_device_name
from rokstad.configuration.versions import MAX_CLUSTER_VERSION
from tests.release import workload
from tests.support.receivers import start_broker, start_webhook_server, subscribe_to_feed

# The source directory of this release.
NEW_SOURCE = Path(rokstad.__file__).parents[1]
# The parts of the trial. The last two need the directory of the first.
STAGES = ("fill", "upgrade", "restore")
# The time for which the old sensors run beside the new gateway.
OVERLAP_SECONDS = 15


def upgrade_cluster(site: Site, checker: Checker, *, is_first_release: bool) -> None:
    # The nodes send their unsent events once, so a second attempt's webhook would lack them.
    if (marker_path := site.directory / "upgrade-started").exists():
        sys.exit(f"{site.directory} has been upgraded before; use a copy of what `fill` left")
    marker_path.touch()
    site.source_directory = NEW_SOURCE
    site.start_nodes()
    checker.check_stored_data(site)
    site.start_process("field", "field", "new/scenario.toml", "--output=new/run", "--speed=200")
    if is_first_release:
        options = "--link=radio", "--output=devices", "--former-devices", "--radio-profile=ideal"
        site.run_command("provision", *options)
    site.check_processes()
    site.stop_processes(*site.processes.keys() & {"gateway"})
    site.start_gateway()
    if old_sensors := [name for name in site.processes if name.startswith("sensor")]:
        time.sleep(OVERLAP_SECONDS)
        site.check_processes()
        site.stop_processes(*old_sensors)
    shutil.copytree(site.directory / "devices", site.directory / "old/devices")
    names = [
        site.start_sensor(address, workload.create_new_device_values(address))
        for address in range(len(workload.DEVICE_IDS))
        if address != workload.DESTROYED_ADDRESS
    ]
    if is_first_release:
        site.run_command("cluster", "renew-certificates", "cluster")
    site.run_command("instrument", "abandon-backlog", "destroyed")
    # A replaced device does not exit, because its samples after the replacement are not collected.
    names.remove(format_device_name(workload.FORMER_ADDRESS))
    site.wait_for_exit("field", *names)
    # The field's gateway has exited with it.
    output = site.run_command("cluster", "finalize-upgrade", "cluster", "--ignore-unreachable")
    checker.check_equal("finalized", output, f"The cluster is at version {MAX_CLUSTER_VERSION}.\n")


def restore_backup(directory: Path, name: str, source_directory: Path) -> Site:
    """Return three stopped nodes, of which one has the old backup and two are empty."""
    site = Site(directory / name, source_directory)
    shutil.copytree(directory / "old/cluster", site.cluster_directory)
    options = ["--keep-token"] if source_directory == NEW_SOURCE else []
    site.run_command("restore", directory / "old/backup", "cluster/node-00", *options)
    return site


def run_trial(old_source: Path, directory: Path, stages: list[str]) -> int:
    """Return the number of failed checks."""
    snapshot_path = directory / "old/snapshot.json"
    directory.mkdir(exist_ok="fill" not in stages)
    old = {} if "fill" in stages else json.loads(snapshot_path.read_text())
    with (
        start_broker(directory, "log_dest none", port=old.get("broker_port")) as broker_port,
        subscribe_to_feed(broker_port) as messages,
        start_webhook_server(old.get("webhook_port", 0)) as webhook,
        closing(Site(directory, old_source)) as site,
    ):
        if "fill" in stages:
            print(f"Filling a cluster with {old_source}")
            old = fill_old_cluster(site, webhook, broker_port)
            old.update(broker_port=broker_port, messages=list(messages))
            old.update(webhook_port=webhook.server_port, webhook_events=webhook.get_events())
            snapshot_path.write_text(json.dumps(old))
            messages.clear()
            webhook.status = 200
        checker = Checker(old)
        if "upgrade" in stages:
            print("Upgrading it")
            upgrade_cluster(site, checker, is_first_release=old["is_first_release"])
            checker.check_readings(site, may_be_copy="fill" not in stages)
            checker.check_streams(site, messages)
            checker.check_old_client(site, old_source)
            checker.check_names(site)
            checker.check_alarms(site, webhook.get_events())
            checker.check_drift_alarms(site)
            shutil.copytree(directory / "old/backup", directory / "new/backup")
            site.run_command("backup", "cluster/node-00", "--output=new/backup", "--verify")
            print(site.run_command("status"))
    restores = ("restored-new", NEW_SOURCE), ("restored-old", old_source)
    for name, source_directory in restores if "restore" in stages else ():
        print(f"Restoring the old backup with {source_directory}")
        with closing(restore_backup(directory, name, source_directory)) as site:
            site.start_nodes()
            if source_directory == NEW_SOURCE:
                checker.check_restored_tokens(site)
            checker.check_stored_data(site)
    logs = [path for path in directory.rglob("logs/*.log") if "Traceback" in path.read_text()]
    checker.check_equal("no log has a traceback", logs, [])
    return checker.failure_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_source", type=Path, help="The directory src of the old release.")
    parser.add_argument("output_directory", type=Path, help="The stage `fill` creates it.")
    parser.add_argument("--stage", nargs="+", choices=STAGES, default=STAGES)
    arguments = parser.parse_args()
    directories = arguments.old_source.resolve(), arguments.output_directory.resolve()
    failure_count = run_trial(*directories, arguments.stage)
    print(f"{failure_count} checks failed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
