"""Real `rokstad gateway` and `rokstad sensor` processes, on links of their own and in real time."""

import logging
import math
import os
import re
import time
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from tests.faults.api import Api
from tests.faults.history import (
    DEVICE_VALUE_RANGE,
    ERROR_BOUND,
    Acknowledgement,
    Audit,
    Device,
    History,
    Workload,
)
from tests.faults.launcher import LINK_VARIABLE, SENSOR_VARIABLE
from tests.faults.network import NODES
from tests.faults.schedules import read_schedules
from tests.faults.sensor_log import read_sensor_log
from tests.faults.workload import INVENTORY_HEADER, RADIO, format_inventory, parse_second

if TYPE_CHECKING:
    from tests.faults.cluster import Cluster

# The name of all gateway processes in a partition.
GATEWAYS = "gateway"
EDGE = f"{GATEWAYS}.edge"
# The link of each sensor that is installed from the start.
INITIAL_LINKS = {f"{link}/{index}": link for link in ("east", "west") for index in range(3)}
# The link of each sensor that a fault adds.
ADDED_LINKS = {"added": "west", "added-after-backup": "east"}

logger = logging.getLogger(__name__)


def create_device_history(duration: int) -> History:
    """Return a history that starts now. Its samples are NaN: each `Device` has its own."""
    links, start = INITIAL_LINKS | ADDED_LINKS, int(time.time())
    samples = np.full((len(links), duration), np.nan)
    workload = Workload([*links], [*links.values()], start, samples, RADIO["bytes_per_second"])
    tick_times = time.monotonic() - time.time() + start + 1 + np.arange(duration)
    return History(workload, tick_times=dict.fromkeys(links.values(), tick_times))


class Devices:
    def __init__(self, cluster: "Cluster", history: History) -> None:
        self.history, self.links = history, history.workload.get_links()
        self.api = Api(cluster.directory, cluster.network, history)
        # The newest device of each sensor id.
        self.installed: dict[str, Device] = {}
        self._cluster, self._processes = cluster, cluster.processes
        self._directory = cluster.run_directory / "devices"
        self._arguments: dict[str, tuple] = {}

    def list_running(self) -> list[Device]:
        """Return the devices whose installations have not ended."""
        return [device for device in self.history.devices if device.end == math.inf]

    def start_devices(self) -> None:
        for sensor_id, link in INITIAL_LINKS.items():
            self.install_device(sensor_id, link)
        for link in self.links:
            self.start_gateway(link)
        self.wait_for_streams()

    def start_gateway(self, link: str, *options: str) -> None:
        self._cluster.launch_process(
            *(f"{GATEWAYS}.{link}", "gateway", self._directory / link / "gateway.toml"),
            *("--cluster", self._cluster.directory, "--listen", self._get_address(link)),
            *options,
            **{LINK_VARIABLE: str(self._directory / link)},
        )

    def start_edge(self, link: str, *, provisions: bool) -> str:
        """Provision and start the edge of a link's dam, behind the gateways' backhaul.

        Return its address for gateways.
        """
        directory, host = self._directory / f"{link}-edge", self._get_address(link).split(":")[0]
        if provisions:
            self._processes.run_command(
                *("provision", "--edge", "--dam", link, "--output", directory),
                *("--cluster", self._cluster.directory),
            )
        self._cluster.launch_process(
            *(EDGE, "edge", directory / "edge.toml", "--trust-clock"),
            *("--listen", f"{host}:8398", "--api", f"{host}:8397"),
        )
        return f"{host}:8398"

    def count_edge_takeovers(self) -> int:
        """Return how often the edge's log shows it collecting without an owner in reach."""
        log = self._processes.get_log_path(EDGE).read_text()
        return log.count('"is_collecting": true, "owner": null')

    def install_device(self, sensor_id: str, link: str) -> None:
        """Provision and start a device with a new flash file."""
        output = self._processes.run_command(
            *("provision", "--cluster", self._cluster.directory),
            *("--link", link, "--output", self._directory / link),
        )
        path = re.search(rf"^(.*)\t{sensor_id}$", output, re.MULTILINE)[1]
        device = Device(
            len(self.history.devices), self.history.workload.sensor_ids.index(sensor_id)
        )
        self.history.devices.append(device)
        self.installed[sensor_id] = device
        flash_path, address = self._directory / f"{device.name}.flash", self._get_address(link)
        self._arguments[device.name] = path, "--flash", flash_path, "--gateway", address
        self._get_log_path(device).touch()
        logger.info("  %s is %s on %s", device.name, sensor_id, link)
        self.start_sensor(device)

    def start_sensor(self, device: Device) -> None:
        """Return once the sensor has taken a sample."""
        offset = device.index * DEVICE_VALUE_RANGE - self.history.workload.start
        sample_count, (reader, writer) = len(self._read_sample_times(device)), os.pipe()
        self._processes.start_process(
            f"{device.name}.instrument", offset, module="tests.faults.instrument", stdout=writer
        )
        self._processes.start_process(
            *(device.name, "sensor", *self._arguments[device.name], "--latest"),
            module="tests.faults.launcher",
            stdin=reader,
            **{SENSOR_VARIABLE: str(self._get_log_path(device))},
            **{LINK_VARIABLE: str(Path(self._arguments[device.name][0]).parent)},
        )
        os.close(reader)
        os.close(writer)
        self._cluster.wait_for_response(
            lambda: len(self._read_sample_times(device)) > sample_count, f"{device.name} samples"
        )

    def kill_sensor(self, device: Device) -> None:
        self._processes.kill_process(device.name)
        self._processes.kill_process(f"{device.name}.instrument")

    def add_sensor(self, sensor_id: str, *options: str) -> None:
        path, link = self._directory / "added.csv", ADDED_LINKS[sensor_id]
        path.write_text(INVENTORY_HEADER + format_inventory([(sensor_id, link, link, 0)]))
        self._processes.run_command(
            "cluster", "add-sensors", self._cluster.directory, "--sensors", path, *options
        )

    def end_installation(self, command: str, sensor_id: str, *options: str) -> int:
        """Run `rokstad cluster COMMAND`, and return the second at which it takes effect."""
        output = self._processes.run_command(
            "cluster", command, self._cluster.directory, sensor_id, *options
        )
        second = int(parse_second(self.history.workload, re.search(r"from (\S+)\.", output)[1]))
        logger.info("  %s %s at second %d", command, sensor_id, second)
        return second

    def wait_for_streams(self) -> None:
        """Wait until every stream has a value of each installed device, sampled from now on."""
        now = time.time() - self.history.workload.start
        self._wait_for_samples({device.index: now for device in self.list_running()})

    def wait_for_alarm(self, link: str, condition: str, *, is_active: bool = True) -> None:
        def has_expected_state() -> bool:
            alarms = self.api.get_json(NODES[0], f"alarms?link={link}")["alarms"]
            return is_active == any(a["condition"] == condition and a["is_active"] for a in alarms)

        description = f"{condition} on {link} has is_active={is_active}"
        self._cluster.wait_for_response(has_expected_state, description)

    def finish_devices(self) -> None:
        """End the sensors' input, and wait until they have exited and the streams are complete."""
        devices = self.list_running()
        names = {device.name for device in devices}
        self._cluster.finishing_processes |= names
        for name in names:
            self._processes.kill_process(f"{name}.instrument")
        self._cluster.wait_for_response(
            lambda: names <= self._processes.get_exit_statuses().keys(), "the sensors have exited"
        )
        self._wait_for_samples({each.index: self._read_sample_times(each)[-1] for each in devices})

    def record_audit(self, fault: str, node: str, disconnected_at: float) -> None:
        readings = self._cluster.query_all_readings(node, self.api).readings
        completed_at = max(time.monotonic(), disconnected_at)
        self.history.audits.append(Audit(fault, completed_at, readings, disconnected_at))

    def read_logs(self) -> None:
        """Complete the history, after the processes have ended."""
        history, origin = self.history, self.history.workload.start
        for device in history.devices:
            device.sample_times = self._read_sample_times(device)
            device.acknowledgements = [
                Acknowledgement(device.sensor, *(each - origin for each in entry))
                for entry in read_sensor_log(self._get_log_path(device), "acknowledgement")
            ]
            history.acknowledgements += device.acknowledgements
        for path in self._directory.glob("*/gateway.toml"):
            history.schedules += read_schedules(path.parent, self.links)
        for audit in history.audits:
            sensors, indices = np.unique(audit.readings["sensor"], return_index=True)
            first_seconds = zip(sensors, audit.readings["second"][indices], strict=True)
            history.workload.first_seconds.update(first_seconds)

    def _wait_for_samples(self, min_times: dict[int, float]) -> None:
        """Wait until every stream has reached the sample time of each device index."""

        def has_samples(values: np.ndarray) -> bool:
            indices, times = np.divmod(values[~np.isnan(values)], DEVICE_VALUE_RANGE)
            return all((times[indices == i] >= t - ERROR_BOUND).any() for i, t in min_times.items())

        for stream in self.history.streams:
            self._cluster.wait_for_response(
                lambda stream=stream: has_samples(stream.get_readings()["value"]),
                f"the {stream.name} has reached the devices' sample times {min_times}",
            )

    def _read_sample_times(self, device: Device) -> np.ndarray:
        values = np.ravel(read_sensor_log(self._get_log_path(device), "sample"))
        return values[~np.isnan(values)] % DEVICE_VALUE_RANGE

    def _get_log_path(self, device: Device) -> Path:
        return self._directory / f"{device.name}.ndjson"

    def _get_address(self, link: str) -> str:
        """Return a UDP address in the subnet of this run."""
        network, node = self._cluster.network, NODES[self.links.index(link)]
        return f"{network.listen_hosts[node]}:{network.api_ports[node]}"
