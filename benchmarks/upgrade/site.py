"""The files and processes of a small installation, which either release can run."""

import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.processes import request_parent_death_signal, stop_processes
from tests.support.cluster import ROKSTAD, wait_until

# The nodes of the cluster. Each has a replica of every link.
NODES = ("node-00", "node-01", "node-02")
# The longest time for which one command or one condition is awaited.
TIMEOUT_SECONDS = 300


class Site:
    """Runs `rokstad` from `source_directory`. Each process logs to `directory`/logs/NAME.log."""

    def __init__(self, directory: Path, source_directory: Path) -> None:
        self.directory = directory
        self.source_directory = source_directory
        self.cluster_directory = directory / "cluster"
        self.processes: dict[str, subprocess.Popen] = {}
        (directory / "logs").mkdir(parents=True, exist_ok=True)
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.bind(("127.0.0.1", 0))
            self._gateway_address = "{}:{}".format(*udp_socket.getsockname())

    @property
    def is_first_release(self) -> bool:
        """Whether the source is that of 0.1.0, whose flash files have no journal."""
        return not (self.source_directory / "rokstad/sensor/journal.py").exists()

    def close(self) -> None:
        self.stop_processes(*self.processes)

    def run_command(self, *arguments: object, expected_status: int = 0) -> str:
        """Run `rokstad` to its end, and return its standard output and standard error."""
        command = [*ROKSTAD, *map(str, arguments)]
        result = subprocess.run(
            command, stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS, **self._build_options()
        )
        assert result.returncode == expected_status, (arguments, result.stdout.decode())
        return result.stdout.decode()

    def run_client_program(self, row_count: int, names: list[str]) -> dict[str, list]:
        """Return what the Python client of `source_directory` reads from the cluster."""
        # With -P, the program's directory is not on sys.path, where this module would hide `site`.
        path = Path(__file__).with_name("client_program.py")
        command = sys.executable, "-P", path, str(row_count), *names
        options = self._build_options() | {"stderr": None}
        return json.loads(subprocess.check_output(command, timeout=TIMEOUT_SECONDS, **options))

    def start_process(self, name: str, *arguments: object, input_path=Path(os.devnull)) -> None:
        options = self._build_options()
        with self.get_log_path(name).open("ab") as log, input_path.open("rb") as lines:
            self.processes[name] = subprocess.Popen(
                [*ROKSTAD, *map(str, arguments)], stdin=lines, stdout=log, **options
            )

    def stop_processes(self, *names: str) -> None:
        stop_processes([self.processes.pop(name) for name in names], timeout_seconds=20)

    def wait_for_exit(self, *names: str) -> None:
        for name in names:
            assert self.processes[name].wait(TIMEOUT_SECONDS) == 0, self.read_log(name)
            del self.processes[name]

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            assert not process.poll(), f"{name} failed: {self.read_log(name)[-2000:]}"

    def wait_until(self, get_result):
        """Return the first true result, polling once a second. Fail if a process has failed."""

        def poll_result():
            time.sleep(1)
            self.check_processes()
            return get_result()

        return wait_until(poll_result, TIMEOUT_SECONDS)

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def read_log(self, name: str) -> str:
        return self.get_log_path(name).read_text()

    def start_nodes(self) -> None:
        """Start all nodes, and wait until every replica has recovered."""

        def has_recovered():
            view = self.call_api("GET", "cluster")
            nodes = view["nodes"]
            is_ready = all(node["is_reachable"] and not node["recovering_links"] for node in nodes)
            return view["is_healthy"] and is_ready

        for name in NODES:
            self.start_process(name, "node", self.cluster_directory / name)
        self.wait_until(has_recovered)

    def start_gateway(self) -> None:
        listen_option = f"--listen={self._gateway_address}"
        self.start_process("gateway", "gateway", "devices/gateway.toml", listen_option)

    def start_sensor(self, address: int, values: np.ndarray) -> str:
        """Start the device at `address` with `values` as its input. Return its process's name."""
        name = format_device_name(address)
        input_path = self.directory / f"{name}.txt"
        np.savetxt(input_path, values)
        arguments = "sensor", f"devices/{name}.toml", f"--gateway={self._gateway_address}"
        self.start_process(name, *arguments, input_path=input_path)
        return name

    def create_client(self, token: str | None = None) -> Client:
        settings = load_client_settings(self.cluster_directory)
        return Client(settings.urls, token or settings.token, settings.ca_file)

    def call_api(self, method: str, path: str, **body: object) -> dict:
        with self.create_client() as client:
            response = client.send_request(method, f"/api/v1/{path}", json=body or None)
        return response.json() if response.content else {}

    def read_metrics(self) -> list[str]:
        """Return the body of each node's `/metrics`."""
        settings, bodies = load_client_settings(self.cluster_directory), []
        for url in settings.urls:
            with Client([url], settings.token, settings.ca_file) as client:
                bodies.append(client.send_request("GET", "/metrics").text)
        return bodies

    def _build_options(self) -> dict:
        paths = filter(None, (str(self.source_directory), os.environ.get("PYTHONPATH")))
        variables = {
            "PYTHONPATH": os.pathsep.join(paths),
            "ROKSTAD_CLUSTER": self.cluster_directory,
        }
        return {
            "cwd": self.directory,
            "env": os.environ | variables,
            "stderr": subprocess.STDOUT,
            "preexec_fn": request_parent_death_signal,
        }


def format_device_name(address: int) -> str:
    return f"sensor-{address:04d}"
