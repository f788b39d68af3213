"""The processes: five nodes in three zones, a dam with an edge, one without, and a fast field."""

import contextlib
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import tomllib

import httpx
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import tomli_w

from tests.faults.network import Network

from .record import (
    DEVICE_RANGE,
    FIELD_SENSORS,
    FIELD_START,
    LINE_INTERVAL,
    MANUAL_SENSOR,
    REAL_SENSORS,
    SPIKE,
    Device,
    Record,
)

ALL_NODES = [f"node-{index:02}" for index in range(14)]
ZONES = "a", "b", "c", "a", "b"
FIELD_SPEED, FIELD_SECONDS, MAX_AGE = 20, 80_000, 20
LINK_PROCESSES = {"e1": "east.e1", "e2": "east.e2", "w1": "west.w1"}
EDGE = "east.edge"


def log_step(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


class Deployment:
    def __init__(self, directory, rng, replica_count, python, defect):
        self.root, self.cluster, self.rng = directory, directory / "cluster", rng
        self.python, self.defect, self.boot_number = python, defect, 0
        self.processes, self.inputs, self.device_files = {}, {}, {}
        (directory / "logs").mkdir()
        self.network = Network(
            ALL_NODES, lambda: {name: each.pid for name, each in self.processes.copy().items()}
        )
        self.zones = dict(zip(ALL_NODES, ZONES, strict=False))
        self.next_index = len(ZONES)
        self.record = Record(int(time.time()), self._write_scenario())
        self.run_command(
            *("cluster", "init", self.cluster, "--sensors", directory / "sensors.csv"),
            *("--max-age", MAX_AGE, "--replicas", replica_count, "--zones", ",".join(ZONES)),
            *("--hosts", ",".join(map(self.network.advertised_hosts.get, self.zones))),
            *("--base-port", self.network.api_ports[ALL_NODES[0]]),
        )
        self.token = tomllib.loads((self.cluster / "client.toml").read_text())["token"]
        # The recorder bypasses the proxy, so the certificates name other hosts.
        context = ssl.create_default_context(cafile=self.cluster / "ca.pem")
        context.check_hostname = False
        self.http = httpx.Client(verify=context, trust_env=False, timeout=20)
        self.context, self.host = context, self.network.listen_hosts[ALL_NODES[0]]
        self.is_stopped = threading.Event()
        threading.Thread(target=self._write_lines, daemon=True).start()

    @property
    def nodes(self):
        return list(self.zones)

    def start_process(self, name, *arguments, stdin=subprocess.DEVNULL, **variables):
        variables |= {"OPENBLAS_NUM_THREADS": "1", "DEFECT": self.defect}
        if self.python != sys.executable:
            variables["PYTHONPATH"] = ""
        if name.startswith(("east", "e-")):
            variables["BOOT_NUMBER"] = str(self.boot_number)
        with (self.root / "logs" / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.python, "-m", f"{__package__}.launcher", *map(str, arguments)],
                env=os.environ | variables,
                stdin=stdin,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def send_signal(self, names, number):
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, number)

    def kill_processes(self, *names):
        log_step("  kill", *names)
        self.send_signal(names, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
            self.network.close_ports(name)
            if descriptor := self.inputs.pop(name, (None, None))[1]:
                time.sleep(0.05)
                os.close(descriptor)

    def start_command(self, *arguments):
        name = f"command.{time.time_ns()}"
        log_step("  rokstad", *arguments)
        self.start_process(name, *arguments)
        return name

    def finish_command(self, name, statuses=(0,)):
        status = self.processes[name].wait(400)
        del self.processes[name]
        output = (self.root / "logs" / f"{name}.log").read_text()
        if status not in statuses:
            raise ChildProcessError(f"{name} exited with status {status}: {output[-1500:]}")
        return output

    def run_command(self, *arguments, statuses=(0,)):
        return self.finish_command(self.start_command(*arguments), statuses)

    def start_nodes(self, *nodes):
        log_step("  start", *nodes)
        for node in nodes:
            path = self.cluster / node / "node.toml"
            settings = tomllib.loads(path.read_text())
            path.write_text(
                tomli_w.dumps(settings | {"listen_host": self.network.listen_hosts[node]})
            )
            self.start_process(node, "node", self.cluster / node)
            self.network.open_ports(node)

    def add_nodes(self, *zones):
        nodes = ALL_NODES[self.next_index : self.next_index + len(zones)]
        self.next_index += len(zones)
        self.run_command(
            *("cluster", "add-nodes", self.cluster, "--zones", ",".join(zones)),
            *("--hosts", ",".join(map(self.network.advertised_hosts.get, nodes))),
            *("--base-port", self.network.api_ports[nodes[0]]),
        )
        self.context.load_verify_locations(self.cluster / "ca.pem")
        self.start_nodes(*nodes)
        self.zones |= dict(zip(nodes, zones, strict=True))
        return nodes

    def erase_disks(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.cluster / node / "data")

    def get_url(self, node, route):
        return f"https://{self.network.listen_hosts[node]}:{self.network.api_ports[node]}/api/v1/{route}"

    def send_request(self, route, *, node=None, method="GET", token=None, **options):
        node = node or self.rng.choice(self.nodes)
        headers = {"Authorization": f"Bearer {token or self.token}"}
        return self.http.request(method, self.get_url(node, route), headers=headers, **options)

    def fetch_json(self, route, **options):
        """Repeat the request on random running nodes until it succeeds."""

        def try_request():
            node = self.rng.choice([each for each in self.nodes if each in self.processes])
            response = self.send_request(route, node=node, **options)
            self.last_error = response.text[:300]
            return [response.raise_for_status().json()]

        return self.wait_until(try_request, route)[0]

    def wait_until(self, get_result, description, timeout=480):
        deadline, self.last_error = time.monotonic() + timeout, None
        while time.monotonic() < deadline:
            with contextlib.suppress(httpx.HTTPError, ssl.SSLError):
                if result := get_result():
                    return result
            time.sleep(0.5)
        raise TimeoutError(f"timed out after {timeout} s: {description}; {self.last_error}")

    def find_owner(self, link):
        def get_owner():
            links = self.fetch_json("links")["links"]
            owner = next(each["owner"] for each in links if each["link"] == link)
            return owner in self.processes and owner

        return self.wait_until(get_owner, f"{link} has an owner")

    def start_field(self):
        self.start_process(
            *("field", "field", self.root / "scenario" / "scenario.toml", "--speed", FIELD_SPEED),
            *("--cluster", self.cluster, "--output", self.root / "field", "--workers", 1),
        )

    def start_edge(self, webhook_url):
        self.start_process(
            *(EDGE, "edge", self.root / "edge" / "edge.toml", "--webhook", webhook_url),
            *("--listen", f"{self.host}:8398", "--api", f"{self.host}:8397"),
        )

    def start_gateway(self, link):
        self.start_process(
            *(LINK_PROCESSES[link], "gateway", self.root / link / "gateway.toml"),
            *("--cluster", self.cluster, "--listen", self._get_gateway_address(link)),
            *("--airtime-file", self.root / link / "airtime"),
            *(("--edge", f"{self.host}:8398") if link != "w1" else ()),
        )

    def provision_edge(self):
        self.run_command(
            *("provision", "--edge", "--dam", "east"),
            *("--cluster", self.cluster, "--output", self.root / "edge"),
        )

    def provision_device(self, device, link):
        output = self.run_command(
            "provision", "--cluster", self.cluster, "--link", link, "--output", self.root / link
        )
        path = self.root / f"device-{device.index}.toml"
        shutil.copy(re.search(rf"^(.*)\t{device.sensor_id}$", output, re.MULTILINE)[1], path)
        self.device_files[device.index] = path, link

    def install_device(self, sensor_id, link):
        device = Device(len(self.record.devices), sensor_id)
        self.provision_device(device, link)
        self.record.devices.append(device)
        self.start_sensor(device)
        return device

    def get_process_name(self, device):
        return f"{device.sensor_id[0]}-{device.sensor_id}-{device.index}"

    def get_device(self, sensor_id):
        devices = [each for each in self.record.devices if each.sensor_id == sensor_id]
        return max(devices, key=lambda each: each.end)

    def get_link(self, sensor_id):
        return self.device_files[self.get_device(sensor_id).index][1]

    def start_sensor(self, device):
        (path, link), (reader, writer) = self.device_files[device.index], os.pipe()
        os.set_blocking(writer, False)
        name = self.get_process_name(device)
        self.start_process(
            *(name, "sensor", path, "--flash", path.with_suffix(".flash"), "--latest"),
            *("--gateway", self._get_gateway_address(link)),
            stdin=reader,
            SAMPLE_LOG=str(path.with_suffix(".samples")),
        )
        os.close(reader)
        self.inputs[name] = device, writer

    def read_sample_logs(self):
        for device in self.record.devices:
            path = self.device_files[device.index][0].with_suffix(".samples")
            lines = path.read_text().splitlines() if path.exists() else []
            entries = [json.loads(line) for line in lines if line.endswith("]")]
            device.samples = [e[1] for e in entries if e[0] == "sample" and not np.isnan(e[1])]
            device.acknowledgements = [tuple(e[1:]) for e in entries if e[0] == "acknowledgement"]

    def close(self):
        self.is_stopped.set()
        self.kill_processes(*self.processes)
        self.network.close()

    def _get_gateway_address(self, link):
        return f"{self.host}:{8390 + list(LINK_PROCESSES).index(link)}"

    def _write_lines(self):
        record = self.record
        while not self.is_stopped.wait(LINE_INTERVAL - time.time() % LINE_INTERVAL):
            now = round(time.time() / LINE_INTERVAL) * LINE_INTERVAL
            spiking_ids = {name for name, start, end in record.spikes if start <= now < end}
            for device, descriptor in list(self.inputs.values()):
                value = device.index * DEVICE_RANGE + now - record.origin
                with contextlib.suppress(OSError):
                    value += SPIKE * (device.sensor_id in spiking_ids)
                    os.write(descriptor, f"{value}\n".encode())

    def _write_scenario(self):
        rng, directory = np.random.default_rng(self.rng.getrandbits(32)), self.root / "scenario"
        common = 20 * np.sin(np.cumsum(rng.normal(0.01, 0.02, FIELD_SECONDS)))
        samples = rng.uniform(-30, 30, (8, 1)) + rng.uniform(0.5, 1, (8, 1)) * common
        samples += rng.normal(0, 0.05, samples.shape) + 9 * (rng.random(samples.shape) < 1e-3)
        directory.mkdir()
        times = pa.array(FIELD_START + np.arange(FIELD_SECONDS), pa.timestamp("s", "UTC"))
        table = pa.table([times, *samples], names=["timestamp", *FIELD_SENSORS])
        pq.write_table(table, directory / "readings.parquet")
        radio = {"bytes_per_second": 250, "loss": 0.1, "corrupt": 0.03, "duplicate": 0.02}
        (directory / "scenario.toml").write_text(tomli_w.dumps({"seed": 1, "radio": radio}))
        text = "sensor_id,dam,link,kind,x,y,z\n" + "".join(
            f"{name},north,n{index // 4},strain,{index},0,0\n"
            for index, name in enumerate(FIELD_SENSORS)
        )
        (directory / "sensors.csv").write_text(text)
        for name, link in (REAL_SENSORS | {MANUAL_SENSOR: ""}).items():
            text += f"{name},{'west' if link == 'w1' else 'east'},{link},seepage,0,0,0\n"
        (self.root / "sensors.csv").write_text(text)
        return samples
