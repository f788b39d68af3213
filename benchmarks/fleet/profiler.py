"""Attributes the nodes' CPU time to packages and threads, with `sampler/sitecustomize.py`."""

import json
import os
import signal
from collections import Counter
from pathlib import Path

import psutil

from tests.support.cluster import ProcessCluster, wait_until

# Time in any other package, such as `protocol`, belongs to its caller.
_PACKAGES = (
    "codec",
    "prediction",
    "collector",
    "storage",
    "replication",
    "drift",
    "delivery",
    "alarms",
    "ownership",
    "notifications",
    "web",
    "node",
)


def enable_sampler(directory: Path) -> None:
    """Load the sampler into the processes that start later. They write to `directory`."""
    paths = str(Path(__file__).with_name("sampler")), os.environ.get("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    os.environ["PROFILE_DIRECTORY"] = str(directory.absolute())
    directory.mkdir(parents=True, exist_ok=True)


def _list_processes(cluster: ProcessCluster) -> list[psutil.Process]:
    """Return the nodes and their workers, which are the children of their fork servers."""
    nodes = [psutil.Process(process.pid) for process in cluster.processes.values()]
    return nodes + [
        each for node in nodes for child in node.children() for each in child.children()
    ]


def start_profile(cluster: ProcessCluster) -> None:
    for process in _list_processes(cluster):
        process.send_signal(signal.SIGUSR1)


def finish_profile(cluster: ProcessCluster, directory: Path) -> Counter[str]:
    """Return the CPU seconds since `start_profile`, by package of a main thread and by thread."""
    totals: Counter[str] = Counter()
    for process in _list_processes(cluster):
        process.send_signal(signal.SIGUSR2)
        path = directory / f"{process.pid}.profile"
        wait_until(path.exists)
        for stack, seconds in json.loads(path.read_text()).items():
            packages = (frame.partition("/")[0] for frame in stack.split(";"))
            default = stack if stack.startswith("thread/") else "event_loop"
            totals[next((each for each in packages if each in _PACKAGES), default)] += seconds
    return totals
