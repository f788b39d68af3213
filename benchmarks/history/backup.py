"""Time the backup of a cluster with a deep history, and its restore after the loss of every disk.

With --s3 the backup goes to a local SeaweedFS, and otherwise to a directory. Run --store-mbit
only under `unshare --map-root-user --net`, after `ip link set lo up`.
"""

import asyncio
import os
import subprocess
import time
from contextlib import ExitStack

from benchmarks.history.deep_cluster import DeepCluster, create_parser, start_deep_cluster
from rokstad.admin.cluster_backup.object_store import ObjectStore
from rokstad.storage.coverage import HOUR_SECONDS
from tests.support.backup_history import start_restore
from tests.support.cluster import run_command
from tests.support.object_server import start_object_server

_READER_COUNT = 4


async def measure_store(location: str) -> float:
    """Return the bytes per second at which a few streams read the segments, and discard them."""
    objects, limit = ObjectStore(location), asyncio.Semaphore(_READER_COUNT)
    sizes = await objects.list_sizes("archive")

    async def read_object(name: str) -> None:
        async with limit:
            for start in range(0, sizes[name], 8 << 20):
                await objects.read_range(name, start, min(start + (8 << 20), sizes[name]))

    start_time = time.monotonic()
    await asyncio.gather(*map(read_object, sizes))
    return sum(sizes.values()) / (time.monotonic() - start_time)


def limit_port(port: int, megabits: int) -> None:
    for arguments in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {megabits}mbit burst 256k quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *arguments.split()], check=True)


def time_command(title: str, *arguments: object) -> None:
    start_time = time.monotonic()
    output = run_command("cluster", *arguments).stdout.strip()
    print(f"{title}: {time.monotonic() - start_time:.1f} s. {output}")


def time_restore(cluster: DeepCluster, location: str) -> None:
    processes, history = cluster.processes, cluster.history
    names = processes.list_nodes()
    cluster.stop_gateway()
    processes.kill_nodes(*names)
    processes.delete_disks(*names)
    start_time = time.monotonic()
    command = start_restore(processes, location, "--keep-token")
    print(f"Nodes prepared after {time.monotonic() - start_time:.1f} s")
    processes.start_nodes(*names)
    next(line for line in command.stdout if "Sending the history" in line)
    send_time = time.monotonic()
    with processes.create_client() as client:
        table = client.read_readings(link=cluster.links[0], start=history.end - HOUR_SECONDS)
    assert table.num_rows == len(history.symbols) * HOUR_SECONDS
    print(f"The newest hour is served after {time.monotonic() - start_time:.1f} s")
    output, _ = command.communicate()
    assert command.returncode == 0, output
    byte_count = int(output.split("Sent ")[1].split()[0].replace(",", ""))
    seconds = time.monotonic() - send_time
    print(f"History on a majority: {seconds:.1f} s, {byte_count / seconds / 1e6:.1f} MB/s")
    cluster.check_live_readings()
    processes.wait_until(lambda: all(map(cluster.has_whole_history, names)), 3600)
    processes.stop_nodes(*names)
    for name in names:
        cluster.check_store(name)
    print("The live readings and every restored archive are right")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--store-mbit", type=int, help="in a network namespace: the store's rate")
    options = parser.parse_args()
    with start_deep_cluster(options) as cluster, ExitStack() as cleanup:
        directory = cluster.processes.directory
        location = str(directory.parent / "backup")
        if options.s3:
            server = cleanup.enter_context(start_object_server(directory.parent / "s3"))
            server.create_bucket("backups")
            os.environ.update(server.environment)
            location = "s3://backups/cluster"
        time_command("First backup", "backup", directory, location)
        cluster.report_latency("During the backup")
        time_command("Second backup", "backup", directory, location)
        time_command("Verification", "verify-backup", location)
        if options.store_mbit:
            limit_port(server.http.base_url.port, options.store_mbit)
        print(f"The store reads {asyncio.run(measure_store(location)) / 1e6:.1f} MB/s")
        time_restore(cluster, location)


if __name__ == "__main__":
    main()
