"""A cluster of real node and etcd processes on free loopback ports.

with start_cluster(tmp_path / "cluster", sensors, node_count=3) as cluster:
    field = cluster.start_field(scenario_path, tmp_path / "output", "--speed=50")
    cluster.kill_nodes(cluster.get_owner("link-000"))
    assert field.wait(120) == 0
"""

import asyncio
import contextlib
import shutil
import ssl
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import httpx

from rokstad.admin.creation import create_cluster
from rokstad.admin.directory import ClusterDirectory
from rokstad.admin.local_cluster import LocalCluster
from rokstad.admin.ports import reserve_base_port
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.configuration.encoding import decode_compressed
from rokstad.configuration.model import Configuration, format_url
from rokstad.context.settings import load_settings
from rokstad.errors import UnavailableError
from rokstad.net.credentials import Credentials
from rokstad.node.control.configuration_store import load_node_configuration
from rokstad.node.etcd.client import EtcdClient, EtcdEntry
from rokstad.node.etcd.keys import NODE_PREFIX, OWNERS_KEY, STATE_PREFIX
from rokstad.processes import start_process, stop_processes
from rokstad.protocol.inventory import SensorInfo

_Result = TypeVar("_Result")

ROKSTAD = (sys.executable, "-m", "rokstad")


def wait_until(get_result: Callable[[], _Result], timeout_seconds: float = 120) -> _Result:
    """Return the first true result. `UnavailableError` counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            if outcome := get_result():
                return outcome
        except UnavailableError as error:
            outcome = error
        assert time.monotonic() < deadline, f"still {outcome!r} after {timeout_seconds} s"
        time.sleep(0.25)


def run_command(
    *arguments: object, expected_status: int | None = 0
) -> subprocess.CompletedProcess[str]:
    """Run `rokstad` and check its exit status, unless `expected_status` is None."""
    command = [*ROKSTAD, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert expected_status in (None, result.returncode), result.stdout + result.stderr
    return result


def find_processes(argument: str) -> list[int]:
    """Return the ids of the processes whose command line contains `argument`. Linux only."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if argument.encode() in (path / "cmdline").read_bytes():
                process_ids.append(int(path.name))
    return process_ids


class ProcessCluster(LocalCluster):
    """Also has `start_nodes`, `stop_nodes`, `kill_nodes` and `signal_nodes`."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.commands: list[subprocess.Popen[bytes]] = []

    def create_client(self, *names: str, retry_seconds: float = 60) -> Client:
        """Return a client with the admin token, of the named nodes or else of all."""
        settings = load_client_settings(self.directory)
        nodes = ClusterDirectory(self.directory).read_nodes()
        urls = [
            node.api_url for name in names for node in nodes if node.name == name
        ] or settings.urls
        return Client(urls, settings.token, settings.ca_file, retry_seconds=retry_seconds)

    def wait_until(
        self, get_result: Callable[[], _Result], timeout_seconds: float = 120
    ) -> _Result:
        """Like the function, but fail at once if a node exits."""
        return wait_until(lambda: self.check_processes() or get_result(), timeout_seconds)

    def wait_until_healthy(self) -> None:
        """Wait until every link is available and every running node is live and recovered."""

        def is_healthy() -> bool:
            view = client.get_cluster()
            ready = {
                node.name for node in view.nodes if node.is_reachable and not node.recovering_links
            }
            return view.is_healthy and ready >= self.processes.keys()

        self.wait_for_control_plane()
        with self.create_client(retry_seconds=0) as client:
            self.wait_until(is_healthy)

    def wait_for_control_plane(self) -> None:
        """Wait until exactly the running nodes are live, and their etcd members vote."""
        self.wait_until(lambda: self.get_live_nodes() == self.processes.keys())
        self.wait_until(lambda: self.processes.keys() >= set(self.get_owners().values()) > set())
        for name in self.processes:
            if self.read_configuration(name).nodes[name].has_etcd:
                self.wait_until(lambda name=name: self.call_etcd(EtcdClient.probe_quorum, name))

    def get_owner(self, link: str) -> str:
        """Wait until a running node owns `link`, and return it."""
        return self.wait_until(lambda: self.processes.keys() & {self.get_owners().get(link)}).pop()

    def get_owners(self) -> dict[str, str]:
        entry = self.read_etcd_state().get(OWNERS_KEY)
        return decode_compressed(entry.value, dict[str, str]) if entry else {}

    def get_live_nodes(self) -> set[str]:
        keys = [key for key in self.read_etcd_state() if key.startswith(NODE_PREFIX)]
        return {key.removeprefix(NODE_PREFIX).decode() for key in keys}

    def get_etcd_leader(self) -> str:
        for node in ClusterDirectory(self.directory).read_nodes():
            if node.has_etcd and node.name in self.processes:
                url = format_url(node.host, node.etcd_client_port) + "/v3/maintenance/status"
                status = httpx.post(url, json={}, verify=self._create_tls(), trust_env=False).json()
                if status.get("leader") == status["header"]["member_id"]:
                    return node.name
        raise UnavailableError("etcd has no leader")

    def read_etcd_state(self) -> dict[bytes, EtcdEntry]:
        return self.call_etcd(lambda etcd: etcd.get_entries(STATE_PREFIX))

    def call_etcd(self, call: Callable[[EtcdClient], Awaitable[_Result]], *names: str) -> _Result:
        """Make a call to the etcd members of the named nodes, or else of any running node."""
        nodes = ClusterDirectory(self.directory).read_nodes()
        selected = [node for node in nodes if node.name in (names or self.processes)]

        async def make_call() -> _Result:
            async with contextlib.aclosing(
                EtcdClient(self._create_tls(), lambda: selected)
            ) as etcd:
                return await call(etcd)

        # On its own thread, because Playwright runs an event loop on the main one.
        with ThreadPoolExecutor(1) as executor:
            return executor.submit(asyncio.run, make_call()).result()

    def read_configuration(self, name: str) -> Configuration:
        """Return the configuration on a node's disk."""
        return load_node_configuration(load_settings(self.directory / name))

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name / "data"

    def delete_disks(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.get_data_directory(name))

    def start_command(self, *arguments: object) -> subprocess.Popen[bytes]:
        """Run `rokstad` in the background, at most until the cluster stops."""
        self.commands.append(start_process([*ROKSTAD, *map(str, arguments)]))
        return self.commands[-1]

    def start_field(
        self, scenario_path: Path, output_directory: Path, *options: str
    ) -> subprocess.Popen[bytes]:
        options = (f"--cluster={self.directory}", f"--output={output_directory}", *options)
        return self.start_command("field", scenario_path, *options)

    def _create_tls(self) -> ssl.SSLContext:
        directory = self.directory / next(iter(self.processes))
        return Credentials(directory).create_context(is_server=False)


@contextlib.contextmanager
def start_cluster(
    directory: Path, sensors: Sequence[SensorInfo], *, node_count: int = 1, **options: object
) -> Iterator[ProcessCluster]:
    """Yield a healthy cluster. `options`, such as `max_age`, go to `create_cluster`.

    The ends of the nodes' logs are printed, so pytest shows them after a failure.
    """
    base_port = reserve_base_port(node_count + 3)
    local_count = None if "hosts" in options else node_count
    create_cluster(directory, sensors, base_port=base_port, node_count=local_count, **options)
    with ProcessCluster(directory) as cluster:
        try:
            cluster.start_nodes(*cluster.list_nodes())
            cluster.wait_until_healthy()
            yield cluster
            for path in directory.glob("*.log"):
                failures = [
                    each for each in path.read_text().splitlines() if "collector_failed" in each
                ]
                assert not failures, failures[0]
        finally:
            stop_processes(cluster.commands, timeout_seconds=5)
            cluster.kill_nodes(*cluster.processes)
            for path in sorted(directory.glob("*.log")):
                print(f"--- {path}\n{path.read_text()[-4000:]}")
