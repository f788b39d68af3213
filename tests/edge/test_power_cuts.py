"""A dam restarts while it is cut off, with wrong clocks and no time reference.

Each value is its own sample time. First the gateway and the edge lose power, and the sensor `new`
starts meanwhile. Then the sensors lose it too, and `mains` twice. `firmware` is the C sensor.
"""

import os
import shutil
import subprocess
import time
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pytest

from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import start_cluster, wait_until
from tests.support.devices import DeviceLink, feed_times, get_feed_time, start_with_wrong_clock
from tests.support.edges import EdgeSite
from tests.support.firmware import FIRMWARE, run_compiler

DAY = 86_400
NAMES = "firmware", "mains", "mast", "new"
# A collector first waits for the end of an unknown lease, which is 120 s on a smaller link.
SPARES = [f"spare-{index}" for index in range(26)]
SENSORS = assign_addresses([SensorInfo(name, "dam", "7", "time") for name in (*NAMES, *SPARES)])

pytestmark = pytest.mark.skipif(not shutil.which("cc"), reason="the C sensor needs a compiler")


class Dam:
    def __init__(self, cluster, directory):
        self.cluster, self.processes, self.feeds = cluster, {}, {}
        self.site = EdgeSite(cluster, directory / "edge")
        self.link = DeviceLink(cluster, "7", directory / "devices")
        sources = FIRMWARE.glob("posix/*.c")
        run_compiler(self.link.directory, *sources, "-lm", "-pthread", "-o", "firmware")
        # The feed times of the events, by name.
        self.times = {}

    def start_process(self, name, error_seconds, boot_number, *arguments, **options):
        environment = os.environ | {"BOOT_NUMBER": str(boot_number)}
        process = start_with_wrong_clock(error_seconds, *arguments, env=environment, **options)
        self.cluster.commands.append(process)
        self.processes[name] = process

    def start_collectors(self, error_seconds, boot_number):
        site, directory = self.site, self.link.directory
        self.start_process(
            "edge", error_seconds, boot_number, "edge", site.directory / "edge.toml",
            "--listen", site.address, "--api", site.api_address,
        )  # fmt: skip
        self.start_process(
            "gateway", error_seconds, boot_number + 1, "gateway", directory / "gateway.toml",
            site.cluster_option, "--listen", self.link.address, "--edge", site.address,
            f"--airtime-file={directory}/airtime.json",
        )  # fmt: skip

    def start_sensor(self, name, error_seconds=0, boot_number=9):
        path = self.link.directory / f"sensor-{NAMES.index(name):04d}.toml"
        options = {"stdin": subprocess.PIPE, "bufsize": 0}
        if name == "firmware":
            command = ["./firmware", path, "flash.nor", *self.link.address.split(":")]
            self.processes[name] = subprocess.Popen(command, cwd=path.parent, **options)
            self.cluster.commands.append(self.processes[name])
        else:
            arguments = "sensor", path, "--gateway", self.link.address
            self.start_process(name, error_seconds, boot_number, *arguments, **options)
        self.feeds[name] = ExitStack()
        self.feeds[name].enter_context(feed_times(self.processes[name]))

    def kill_processes(self, *names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()
            if name in self.feeds:
                self.feeds[name].close()

    def wait_for_latest(self, event, names, **expected):
        """Wait until the edge has readings with the `expected` fields from after `event`."""
        start = self.times[event] = get_feed_time()

        def has_readings():
            readings = self.site.read_json("latest").get("readings", [])
            return set(names) <= {
                each["sensor_id"]
                for each in readings
                if each["value"] > start + 3 and expected.items() <= each.items()
            }

        wait_until(has_readings, 90)

    def read_rows(self, name):
        """Return each row's second as `feed_times` counts it, value, state and bound."""
        with self.cluster.create_client() as client:
            table = client.read_readings(sensor=name, column=["time_error_seconds"])
        seconds = table["timestamp"].cast(pa.int64()).to_numpy() / 1e6
        seconds = seconds - round(time.time() - get_feed_time())
        bounds = np.nan_to_num(table["time_error_seconds"].to_numpy(), nan=1, posinf=np.inf)
        return seconds, table["value"].to_numpy(), np.array(table["state"].to_pylist()), bounds


def run_outage(dam):
    dam.start_collectors(0, boot_number=1)
    for name in NAMES[:3]:
        dam.start_sensor(name)
    dam.wait_for_latest("start", NAMES[:3], is_saved=True)
    dam.cluster.kill_nodes("node-00")

    dam.kill_processes("edge", "gateway")
    dam.times["first sample"] = get_feed_time()
    dam.start_sensor("new", DAY)
    time.sleep(5)
    dam.start_collectors(DAY, boot_number=3)
    dam.wait_for_latest("restart", NAMES[:3], is_saved=False, state="ok")

    dam.kill_processes("edge", "gateway", *NAMES)
    dam.times["power cut"] = get_feed_time()
    for boot_number in (10, 11):
        time.sleep(3)
        dam.start_sensor("mains", -DAY, boot_number)
        if boot_number == 10:
            time.sleep(6)
            dam.kill_processes("mains")
    dam.start_collectors(-DAY, boot_number=5)
    wait_until(lambda: dam.site.get_link().get("is_collecting"))
    for name in ("mast", "firmware", "new"):
        dam.start_sensor(name)
    dam.wait_for_latest("reboot", NAMES[:3], is_saved=False, state="uncertain")

    dam.cluster.start_nodes("node-00")
    dam.wait_for_latest("return", NAMES, state="ok")
    for name in NAMES:
        dam.feeds[name].close()
    dam.times["end"] = get_feed_time()
    assert [dam.processes[name].wait(120) for name in NAMES] == [0] * len(NAMES)


@pytest.fixture(scope="module")
def outcome(tmp_path_factory):
    directory = tmp_path_factory.mktemp("power")
    with start_cluster(directory / "cluster", SENSORS, max_age=6) as cluster:
        run_outage(dam := Dam(cluster, directory))
        return dam.times, {name: dam.read_rows(name) for name in NAMES}


@pytest.mark.parametrize("name", NAMES)
def test_each_reading_is_within_its_reported_bound_and_none_is_lost(outcome, name):
    times, rows = outcome
    seconds, values, states, bounds = rows[name]
    assert "lost" not in states and not (np.abs(values - seconds) > bounds).any()
    assert ((states == "uncertain") == (bounds > 1))[~np.isnan(values)].all()
    assert set(states[(values > times["reboot"] + 15) & (values < times["return"])]) <= {
        "uncertain"
    }
    assert set(states[values < times["power cut"]]) == set(states[-2:]) - {"no_reading"} == {"ok"}


@pytest.mark.parametrize("name", ["mast", "firmware", "new"])
def test_sensor_delivers_every_sample(outcome, name):
    times, rows = outcome
    values = rows[name][1]
    values = values[~np.isnan(values)]
    assert values[0] < times["first sample"] + 4 and values[-1] > times["end"] - 2
    (index,) = np.flatnonzero(np.diff(values) > 2.5)
    assert abs(values[index] - times["power cut"]) < 2.5 and values[index + 1] < times["reboot"] + 4


def test_samples_between_two_power_cuts_are_delivered(outcome):
    times, rows = outcome
    _, values, states, _ = rows["mains"]
    is_between = (values > times["power cut"] + 3) & (values < times["power cut"] + 9)
    assert is_between.sum() >= 2 and set(states[is_between]) == {"uncertain"}
