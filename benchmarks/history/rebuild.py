"""Time the rebuild of a wiped node of a cluster that has a deep history and a live link.

For 1 Gbit/s, which all nodes then share, run it in a network namespace:

    unshare --map-root-user --net sh -c 'ip link set lo up &&
        tc qdisc add dev lo root tbf rate 1gbit burst 256kb latency 20ms &&
        python -m benchmarks.history.rebuild HISTORY SCENARIO'
"""

import os
import shutil
import socket
import time
from pathlib import Path

import psutil

from benchmarks.history.deep_cluster import (
    DeepCluster,
    create_parser,
    measure_size,
    start_deep_cluster,
)
from rokstad.net.credentials import Credentials
from rokstad.net.transport import format_node_host
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.tier_set import LAYOUT_SUFFIX

_BUFFER_BYTES = 1 << 20


def time_file_copy(cluster: DeepCluster, name: str, max_bytes: int) -> float:
    """Return the bytes per second of one TLS connection that writes and syncs the node's files."""
    credentials = Credentials(cluster.processes.directory / name)
    output_directory = cluster.processes.directory / "copy"
    output_directory.mkdir()
    sizes: dict[Path, int] = {}
    for path in sorted(cluster.get_store_directory(name).glob("archive/old-*/*")):
        if sum(sizes.values()) < max_bytes:
            sizes[path] = path.stat().st_size

    def send_files() -> None:
        context = credentials.create_context(is_server=True)
        with context.wrap_socket(server.accept()[0], server_side=True) as connection:
            for path in sizes:
                with path.open("rb") as file:
                    while data := file.read(_BUFFER_BYTES):
                        connection.sendall(data)
            connection.recv(1)

    with socket.create_server(("127.0.0.1", 0)) as server:
        if not (process_id := os.fork()):
            send_files()
            os._exit(0)
        context, start_time = credentials.create_context(is_server=False), time.monotonic()
        plain = socket.create_connection(server.getsockname())
        with context.wrap_socket(plain, server_hostname=format_node_host(name)) as connection:
            stream = connection.makefile("rb")
            for index, size in enumerate(sizes.values()):
                with (output_directory / str(index)).open("wb") as file:
                    for offset in range(0, size, _BUFFER_BYTES):
                        file.write(stream.read(min(_BUFFER_BYTES, size - offset)))
                    file.flush()
                    os.fsync(file.fileno())
            connection.sendall(b"0")
        seconds = time.monotonic() - start_time
    os.waitpid(process_id, 0)
    shutil.rmtree(output_directory)
    return sum(sizes.values()) / seconds


def rebuild_node(cluster: DeepCluster, name: str) -> None:
    processes, store = cluster.processes, cluster.get_store_directory(name)
    directories = [derive_directory_name(link) for link in cluster.links]

    def count_tier_sets() -> int:
        return sum(len([*store.glob(f"tiers/{each}/*{LAYOUT_SUFFIX}")]) for each in directories)

    def is_recovered() -> bool:
        nonlocal report_time
        view = client.get_cluster()
        if time.monotonic() > report_time:
            report_time += 15
            print(" ", *(each for each in view.problems if each.startswith(name)), flush=True)
        [node] = [node for node in view.nodes if node.name == name]
        return node.is_reachable and not node.recovering_links

    tier_set_count = count_tier_sets()
    processes.kill_nodes(name)
    processes.delete_disks(name)
    start_time = time.monotonic()
    processes.start_nodes(name)
    processes.wait_until(lambda: any(store.glob("staging/*")) or any(store.glob("archive/*")))
    copy_time = report_time = time.monotonic()
    with processes.create_client(name, retry_seconds=0) as client:
        processes.wait_until(is_recovered, 86_400)
    end_time, process = time.monotonic(), psutil.Process(processes.processes[name].pid)
    byte_count = sum(measure_size(store / "archive" / each) for each in directories)
    file_count = len([*store.glob("archive/old-*/*")])
    print(
        f"{byte_count / 1e9:.2f} GB in {file_count:,} files, {end_time - start_time:.1f} s "
        f"after the start, with {sum(process.cpu_times()[:2]):.0f} s of CPU and "
        f"{process.memory_info().rss >> 20} MiB"
    )
    print(f"Rebuild from the first file on: {byte_count / (end_time - copy_time) / 1e6:.1f} MB/s")
    cluster.report_latency("During the rebuild")
    processes.wait_until(lambda: count_tier_sets() >= tier_set_count, 86_400)
    print(f"All tiers {time.monotonic() - end_time:.1f} s after the recovery")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--copy-gigabytes", type=float, default=2, help="of the plain file copy")
    options = parser.parse_args()
    with start_deep_cluster(options) as cluster:
        name = min(
            cluster.processes.processes.keys() - {cluster.processes.get_owner(cluster.live_link)}
        )
        if options.copy_gigabytes:
            rate = time_file_copy(cluster, name, int(options.copy_gigabytes * 1e9))
            print(f"File copy over TLS: {rate / 1e6:.1f} MB/s")
            cluster.report_latency("During the file copy")
        rebuild_node(cluster, name)
        cluster.check_live_readings()
        cluster.processes.stop_nodes(name)
        cluster.check_store(name)
        print("The live readings and the rebuilt archive are right")


if __name__ == "__main__":
    main()
