"""Runs a node, and records its machine's counters once a second."""

import contextlib
import json
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

from rokstad.processes import start_process
from tests.support.cluster import ROKSTAD

# The kernel takes about 10 ms per GB to count a process's memory.
_MEMORY_SAMPLE_PERIOD = 5


def read_counters(node: psutil.Process, *, includes_memory: bool) -> Counter[str]:
    """Return cumulative figures, and the present `memory_bytes` or 0."""
    cpu, disk, network = psutil.cpu_times(), psutil.disk_io_counters(), psutil.net_io_counters()
    running, queued, _ = Path(f"/proc/{node.pid}/schedstat").read_text().split()
    counters = Counter(
        machine_seconds=sum(cpu),
        idle_seconds=cpu.idle + cpu.iowait,
        disk_seconds=disk.busy_time / 1000,
        sent_bytes=network.bytes_sent,
        loop_seconds=int(running) / 1e9,
        queued_seconds=int(queued) / 1e9,
    )
    for process in [node, *node.children(recursive=True)]:
        role = "node" if process == node else "etcd" if process.name() == "etcd" else "worker"
        counters[f"{role}_seconds"] += sum(process.cpu_times()[:2])
        counters["written_bytes"] += process.io_counters().write_bytes
        counters["memory_bytes"] += process.memory_full_info().pss if includes_memory else 0
    return counters


def run_node(node: Path, output: Path) -> None:
    """Run one node until it exits."""
    with (output / "node.log").open("ab") as log, (output / "node.jsonl").open("a", 1) as samples:
        process = start_process([*ROKSTAD, "node", str(node)], output=log)
        while process.poll() is None:
            with contextlib.suppress(psutil.Error, OSError):
                now, node_process = time.time(), psutil.Process(process.pid)
                includes_memory = int(now) % _MEMORY_SAMPLE_PERIOD == 0
                counters = read_counters(node_process, includes_memory=includes_memory)
                print(json.dumps({"time": now, **counters}), file=samples)
            time.sleep(1)
    sys.exit(process.returncode)
