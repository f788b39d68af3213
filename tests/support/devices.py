"""Real `rokstad gateway` and `rokstad sensor` processes around a `ProcessCluster`."""

import contextlib
import select
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

from rokstad.admin.ports import reserve_base_port
from tests.support.cluster import ROKSTAD, run_command

_ROOT = Path(__file__).parents[2]
# A value of `feed_times` is the seconds since this time.
_TIME_ORIGIN = int(time.time())


def find_udp_address():
    return f"127.0.0.1:{reserve_base_port(1)}"


def start_with_wrong_clock(error_seconds, *arguments, **options):
    command = [sys.executable, "-m", "tests.support.wrong_clock", error_seconds, *arguments]
    return subprocess.Popen(list(map(str, command)), cwd=_ROOT, **options)


@contextlib.contextmanager
def open_recording(values):
    with tempfile.TemporaryFile("w+") as file:
        file.writelines(f"{value}\n" for value in values)
        file.seek(0)
        yield file


class DeviceLink:
    """The provisioned devices of one link. Their processes end with the cluster."""

    def __init__(self, cluster, link, directory, *provision_options):
        self.cluster, self.link, self.directory = cluster, link, directory
        self.address = find_udp_address()
        self._cluster_option = f"--cluster={cluster.directory}"
        self.provision_devices(*provision_options)

    def provision_devices(self, *options):
        arguments = self._cluster_option, "--link", self.link, "--output", self.directory
        run_command("provision", *arguments, *options)

    def start_gateway(self, clock_error_seconds=0, *options):
        arguments = self.directory / "gateway.toml", self._cluster_option, "--listen", self.address
        airtime_option = f"--airtime-file={self.directory}/airtime.json"
        arguments = "gateway", *arguments, airtime_option, *options
        process = start_with_wrong_clock(clock_error_seconds, *arguments)
        self.cluster.commands.append(process)
        return process

    def start_sensor(self, address, *options, gateway=None, values=None):
        """Return the process once it samples `values`, or else a pipe.

        Its log is at its attribute `log_path`.
        """
        path = self.directory / f"sensor-{address:04d}.toml"
        command = [*ROKSTAD, "sensor", path, "--gateway", gateway or self.address, *options]
        log_path = self.directory / f"sensor-{address}-{time.monotonic_ns()}.log"
        with log_path.open("w") as log, open_recording(values or ()) as recording:
            stdin = subprocess.PIPE if values is None else recording
            process = subprocess.Popen(command, stdin=stdin, stderr=log, bufsize=0)
        self.cluster.commands.append(process)
        process.log_path = log_path
        self.cluster.wait_until(lambda: "waiting for link time" in log_path.read_text())
        return process

    def get_alarm_messages(self, condition):
        """Return the messages of the link's active alarms of `condition`, joined."""
        with self.cluster.create_client() as client:
            alarms = client.send_request("GET", "/api/v1/alarms").json()["alarms"]
        return " ".join(
            alarm["message"]
            for alarm in alarms
            if (alarm["link"], alarm["condition"], alarm["is_active"])
            == (self.link, condition, True)
        )

    def read_values(self, sensor_id):
        """Return the seconds, as `feed_times` counts them, and values of the `ok` readings."""
        with self.cluster.create_client() as client:
            table = (
                client.read_readings(sensor=sensor_id).select(["timestamp", "value"]).drop_null()
            )
        seconds = table["timestamp"].cast(pa.int64()).to_numpy() / 1e6
        return seconds - _TIME_ORIGIN, table["value"].to_numpy()

    def check_timestamps(self, sensor_id):
        """Check the timestamps of the readings from `feed_times`, and return them."""
        seconds, values = self.read_values(sensor_id)
        assert np.abs(values - seconds).max() <= 1, values - seconds
        return seconds


def get_feed_time():
    return time.time() - _TIME_ORIGIN


@contextlib.contextmanager
def _run_repeatedly(run_step):
    is_stopped = threading.Event()

    def run_steps():
        while not is_stopped.is_set():
            run_step()

    thread = threading.Thread(target=run_steps, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


@contextlib.contextmanager
def feed_times(sensor):
    """Write the true time to a sensor 20 times a second, and then end its input."""

    def write_time():
        with contextlib.suppress(BrokenPipeError):
            sensor.stdin.write(f"{get_feed_time():.3f}\n".encode())
        time.sleep(0.05)

    with sensor.stdin, _run_repeatedly(write_time):
        yield


@contextlib.contextmanager
def delay_downlinks(gateway, get_delay_seconds):
    """Yield the address of a UDP proxy between one sensor and `gateway`."""
    host, port = gateway.split(":")
    gateway_address, sensor_addresses, delayed = (host, int(port)), [], []

    def forward_datagrams():
        if select.select([proxy], [], [], 0.02)[0]:
            data, sender = proxy.recvfrom(1 << 16)
            if sender == gateway_address:
                delayed.append((time.monotonic() + get_delay_seconds(), data))
            else:
                sensor_addresses[:] = [sender]
                proxy.sendto(data, gateway_address)
        for entry in [entry for entry in delayed if entry[0] <= time.monotonic()]:
            delayed.remove(entry)
            proxy.sendto(entry[1], sensor_addresses[0])

    with socket.socket(type=socket.SOCK_DGRAM) as proxy:
        proxy.bind(("127.0.0.1", 0))
        with _run_repeatedly(forward_datagrams):
            yield "{}:{}".format(*proxy.getsockname())
