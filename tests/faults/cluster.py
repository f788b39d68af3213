"""Five node processes behind the partition proxy, each on the disk model."""

import contextlib
import json
import logging
import signal
import tomllib
from pathlib import Path

import httpx
import numpy as np
import tomli_w

from tests.faults import disk
from tests.faults.api import REQUEST_ERRORS, Api, create_tls_context
from tests.faults.devices import GATEWAYS, Devices
from tests.faults.faulty_field import COMMANDS_FILE
from tests.faults.history import History, Query
from tests.faults.launcher import CLOCK_VARIABLE, DEFECT_VARIABLE, DISK_VARIABLE
from tests.faults.network import NODES, Network
from tests.faults.processes import Processes, wait_until
from tests.faults.workload import parse_second

FIELD = "field"
MAX_AGE = 20

logger = logging.getLogger(__name__)


class Cluster:
    def __init__(self, run_directory: Path, inventory: Path, history: History, defect: str) -> None:
        self.run_directory = run_directory
        self.directory = run_directory / "cluster"
        self.history = history
        self.processes = Processes(run_directory / "logs")
        self.network = Network(NODES, self.processes.get_process_ids)
        # docs/architecture.md allows a node to exit once on an invalid SQLite structure.
        self.corrupted_nodes: set[str] = set()
        # By node, the name and the digest of each file that a fault has corrupted.
        self.corrupted_files: dict[str, set[tuple[str, bytes]]] = {node: set() for node in NODES}
        # Whether a restore has begun an incarnation since `save_old_disks`.
        self.has_outdated_snapshots = False
        self.backup_started_at = 0.0
        # The processes that may exit with status 0.
        self.finishing_processes: set[str] = set()
        self._defect = defect
        # The files through which the field process gets commands and reports what it did.
        self.control_directory = run_directory / "control"
        self.control_directory.mkdir()
        self._clock_offsets: dict[str, np.memmap] = {}
        self.processes.run_command(
            *("cluster", "init", self.directory, "--sensors", inventory, "--max-age", MAX_AGE),
            *("--hosts", ",".join(self.network.advertised_hosts.values())),
            *("--base-port", self.network.api_ports[NODES[0]]),
        )
        for node, host in self.network.listen_hosts.items():
            path = self.directory / node / "node.toml"
            path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {"listen_host": host}))
        self.api = Api(self.directory, self.network, history)
        self.devices = history.device_history and Devices(self, history.device_history)

    def close(self) -> None:
        self.processes.close()
        self.network.close()

    def get_data_directory(self, node: str) -> Path:
        return self.directory / node / "data"

    def get_disk_state_directory(self, node: str) -> Path:
        return self.run_directory / "disks" / node

    def start_nodes(self, nodes: list[str]) -> None:
        for node in nodes:
            state_directory = self.get_disk_state_directory(node)
            disk.reset_disk_model(state_directory, self.get_data_directory(node))
            variables = {DISK_VARIABLE: str(state_directory)}
            self.launch_process(node, "node", self.directory / node, **variables)
            self.network.open_ports(node)

    def launch_process(self, name: str, *arguments: object, **variables: str) -> None:
        """Start a node or a gateway, with its own wall clock and the injected defect."""
        variables[CLOCK_VARIABLE] = str(self._get_clock_offset(name).filename)
        variables[DEFECT_VARIABLE] = self._defect
        self.processes.start_process(name, *arguments, module="tests.faults.launcher", **variables)

    def kill_nodes(self, nodes: list[str]) -> None:
        logger.info("  killing %s", nodes)
        for node in nodes:
            self.network.close_ports(node)
            self.processes.kill_process(node)

    def terminate_node(self, node: str) -> None:
        logger.info("  terminating %s", node)
        self.processes.terminate_process(node)
        self.network.close_ports(node)

    def change_settings(self, *options: object) -> None:
        logger.info("  setting %s", options)
        self.processes.run_command("cluster", "set", self.directory, *options)

    def set_clock_offset(self, offset_seconds: int, names: list[str] = NODES) -> None:
        logger.info("  offsetting the wall clocks of %s by %d s", names, offset_seconds)
        for name in names:
            self._get_clock_offset(name)[0] = offset_seconds

    def _get_clock_offset(self, name: str) -> np.memmap:
        if name not in self._clock_offsets:
            path = self.control_directory / f"{name}.clock"
            self._clock_offsets[name] = np.memmap(path, np.int64, "w+", shape=1)
        return self._clock_offsets[name]

    def send_field_command(self, name: str, *arguments: int, link: str | None = None) -> None:
        """Call a method of `FaultyField` before the next second of `link`, or of every link."""
        logger.info("  %s%s on %s", name, arguments, link or "every link")
        with (self.control_directory / COMMANDS_FILE).open("a") as file:
            file.write(json.dumps([link, name, arguments]) + "\n")

    def cut_power(self, nodes: list[str]) -> None:
        """Kill `nodes` together and drop their unsynced writes. Their routes stay blocked."""
        self.network.partition_sides(nodes, [*NODES, FIELD, GATEWAYS])
        for node in nodes:
            self.processes.send_signal(node, signal.SIGKILL)
        for node in nodes:
            self.processes.kill_process(node)
            write_count = disk.drop_unsynced_writes(
                self.get_disk_state_directory(node), self.get_data_directory(node)
            )
            logger.info("  %s lost power and %d unsynced writes", node, write_count)

    def restart_exited_nodes(self) -> None:
        for name, status in self.processes.get_exit_statuses().items():
            if name in self.finishing_processes and status == 0:
                continue
            if name not in self.corrupted_nodes:
                log_path = self.processes.get_log_path(name)
                raise ChildProcessError(f"{name} exited with status {status}; see {log_path}")
            logger.info("  %s exited with status %d after corruption", name, status)
            self.corrupted_nodes.remove(name)
            self.processes.kill_process(name)
            self.start_nodes([name])

    def wait_for_response(self, send_request, description: str):
        """Return the first true result of `send_request`, retrying after request errors."""

        def get_result():
            self.restart_exited_nodes()
            with contextlib.suppress(*REQUEST_ERRORS):
                return send_request()

        return wait_until(get_result, description)

    def wait_for_readiness(self, nodes: list[str]) -> None:
        self.wait_for_response(
            lambda: all(self.api.get_json(node, "/readyz") for node in nodes), f"{nodes} are ready"
        )

    def wait_for_links(self, nodes: list[str] = NODES) -> dict[str, dict]:
        """Return the workload's links once each has a gateway and an owner among `nodes`."""
        names = self.history.workload.get_links()

        def get_links() -> dict[str, dict] | None:
            links = {
                link["link"]: link
                for link in self.api.get_json(nodes[0], "links")["links"]
                if link["is_available"] and link["owner"] in nodes and link["time"]
            }
            return {name: links[name] for name in names} if links.keys() >= set(names) else None

        return self.wait_for_response(get_links, f"every link has an owner among {nodes}")

    def get_link_seconds(self, nodes: list[str] = NODES) -> dict[str, float]:
        return {
            name: parse_second(self.history.workload, link["time"])
            for name, link in self.wait_for_links(nodes).items()
        }

    def wait_for_collection(self, seconds: int, nodes: list[str] = NODES) -> None:
        """Wait until owners among `nodes` have processed `seconds` more of each link's time."""
        starts = self.get_link_seconds(nodes)

        def has_advanced() -> bool:
            current = self.get_link_seconds(nodes)
            return all(current[link] >= start + seconds for link, start in starts.items())

        wait_until(has_advanced, f"{nodes} have collected for {seconds} s")

    def wait_for_new_readings(self, node: str) -> None:
        """Wait until `latest` on `node` has advanced for every link, recovered or not."""
        pending_links, initial = set(self.history.workload.get_links()), {}

        def has_advanced() -> bool:
            for link in sorted(pending_links):
                rows = self.api.get_json(node, f"latest?link={link}&partial=true")["readings"]
                newest = max((row["timestamp"] or "" for row in rows), default="")
                if newest and newest > initial.setdefault(link, newest):
                    pending_links.remove(link)
            return not pending_links

        self.wait_for_response(has_advanced, f"{node} returns new readings of every link")

    def wait_for_recovery(self, replica_count: int = len(NODES)) -> None:
        def is_recovered() -> bool:
            view = self.api.get_json(NODES[0], "cluster")
            return all(
                link["is_recovered"] and len(link["replicas"]) == replica_count
                for link in view["links"]
            ) and all(
                node["is_reachable"] and not node["recovering_links"] for node in view["nodes"]
            )

        self.wait_for_response(is_recovered, "every replica has recovered")

    def query_all_readings(self, node: str, api: Api | None = None) -> Query:
        api = api or self.api
        return self.wait_for_response(
            lambda: api.query_readings(node, None, 0, None), f"{node} returns all readings"
        )

    def find_etcd_leader(self) -> str:
        context = create_tls_context(self.directory)
        context.load_cert_chain(self.directory / NODES[0] / "identity.pem")

        def get_leader() -> str | None:
            for node, host in self.network.listen_hosts.items():
                url = f"https://{host}:{self.network.api_ports[node] + 2}/v3/maintenance/status"
                with contextlib.suppress(httpx.HTTPError):
                    response = httpx.post(url, json={}, verify=context, trust_env=False)
                    status = response.raise_for_status().json()
                    if status.get("leader") == status["header"]["member_id"]:
                        return node
            return None

        return wait_until(get_leader, "etcd has a leader")
