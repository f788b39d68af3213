"""The options, the cluster and the field process that the benchmarks share."""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import msgspec

from benchmarks.fleet.workload import Workload, add_workload_options, generate_workload
from rokstad.admin.ports import reserve_base_port
from rokstad.client import Client
from rokstad.processes import interrupt_on_signals, start_process
from tests.support.cluster import ROKSTAD, ProcessCluster, run_command, wait_until

RECOVERY_TIMEOUT_SECONDS = 300
_ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 240


@dataclass(frozen=True)
class Deployment:
    """A running cluster. `cluster` has no processes if they were started externally."""

    directory: Path
    workload: Workload
    cluster: ProcessCluster
    client: Client
    # The `src` directory of the release with which the nodes began, if that is another one.
    old_source: Path | None = None

    def start_command(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Start `rokstad NAME ...`, which logs to NAME.log."""
        return self._start_process(name, *ROKSTAD, name, *arguments)

    def start_field(self, *options: str, module: str = "rokstad") -> subprocess.Popen[bytes]:
        paths = f"--cluster={self.cluster.directory}", f"--output={self.directory / 'field'}"
        scenario_path = self.workload.directory / "scenario.toml"
        command = sys.executable, "-m", module, "field", scenario_path, *paths, *options
        return self._start_process("field", *command)

    def start_real_time_field(self) -> subprocess.Popen[bytes]:
        if self.workload.changes is None:
            return self.start_field("--speed=1", "--start-now")
        (self.directory / "changes.json").write_bytes(msgspec.json.encode(self.workload.changes))
        module = "benchmarks.fleet.sensor_changes"
        return self._start_process("field", sys.executable, "-m", module, self.directory)

    def wait_until_recovered(self) -> dict[str, float]:
        """Wait until every link is available and recovered. Return each node's seconds for that."""
        start_time, durations = time.monotonic(), {}

        def is_recovered() -> bool:
            view = self.client.get_cluster()
            for node in view.nodes:
                if node.is_reachable and not node.recovering_links:
                    durations.setdefault(node.name, time.monotonic() - start_time)
                else:
                    durations.pop(node.name, None)
            return view.is_healthy and all(node.name in durations for node in view.nodes)

        wait_until(is_recovered, RECOVERY_TIMEOUT_SECONDS)
        return durations

    def finish_field(self, field: subprocess.Popen[bytes]) -> bool:
        """Stop the field. Return whether every reading was acknowledged before a timeout."""
        try:
            field.wait(_ACKNOWLEDGEMENT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            field.terminate()
            field.wait()
        last_lines = (self.directory / "field.log").read_text().splitlines()[-1:]
        print(f"field: status {field.returncode}", *last_lines, flush=True)
        return field.returncode == 0

    def _start_process(self, log_name: str, *command: object) -> subprocess.Popen[bytes]:
        with (self.directory / f"{log_name}.log").open("ab") as log:
            return start_process(list(map(str, command)), output=log)


def create_parser(description: str, **defaults: int) -> argparse.ArgumentParser:
    """`defaults` has the values of `sensors`, `nodes` and `seconds`."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_workload_options(parser)
    parser.add_argument("--nodes", type=int, help="number of node processes")
    parser.add_argument("--zones", type=int, default=1, help="number of zones, filled in turn")
    parser.add_argument(
        "--cores-per-node", type=int, help="pin each node to its own CPUs, and all else to the rest"
    )
    parser.add_argument("--warm-up", type=int, default=420, help="seconds reported separately")
    parser.add_argument("--directory", type=Path, help="a new directory that keeps all files")
    parser.add_argument("--base-port", type=int, help="first port of the nodes, or else a free one")
    parser.add_argument(
        "--old-source", type=Path, help="`src` of the release that creates and starts the cluster"
    )
    parser.set_defaults(**defaults)
    return parser


def use_release(source_directory: Path | None) -> contextlib.AbstractContextManager[object]:
    """Make the processes that start within the block run that release, or if None this one."""
    variables = {"PYTHONPATH": str(source_directory.resolve())} if source_directory else {}
    return mock.patch.dict(os.environ, variables)


def _start_nodes(cluster: ProcessCluster, cores_per_node: int | None) -> None:
    """A child process inherits the CPUs of this one."""
    for name in cluster.list_nodes():
        cpus = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cpus[:cores_per_node])
        cluster.start_nodes(name)
        os.sched_setaffinity(0, cpus[cores_per_node:])


@contextlib.contextmanager
def start_deployment(
    options: argparse.Namespace,
    *,
    external_cluster: Path | None = None,
    change_second: int | None = None,
) -> Iterator[Deployment]:
    """Generate the workload and start the cluster that the options of `create_parser` describe."""
    interrupt_on_signals()
    with contextlib.ExitStack() as stack:
        directory = options.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        workload = generate_workload(directory / "scenario", options, change_second)
        cluster = stack.enter_context(ProcessCluster(external_cluster or directory / "cluster"))
        if external_cluster is None:
            zones = (f"zone-{index % options.zones}" for index in range(options.nodes))
            with use_release(options.old_source):
                run_command(
                    *("cluster", "init", cluster.directory, f"--nodes={options.nodes}"),
                    f"--zones={','.join(zones)}",
                    f"--sensors={workload.directory / 'initial.csv'}",
                    f"--base-port={options.base_port or reserve_base_port(2 * options.nodes + 1)}",
                )
                _start_nodes(cluster, options.cores_per_node)
        client = stack.enter_context(Client.from_directory(cluster.directory))
        deployment = Deployment(directory, workload, cluster, client, options.old_source)
        deployment.wait_until_recovered()
        yield deployment
