"""Time the register, load, formula and report features through each interface, on one node.

A dam has `--sensors` gauges without a radio, a calibrated sensor for each, and as many
idle radio sensors. Each row is one checked call. Needs Chromium.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from benchmarks.dashboard_scale import measure_route
from rokstad.delivery.times import format_time
from rokstad.protocol.inventory import SensorInfo
from tests.support.browser import launch_browser, open_page, sign_in
from tests.support.cluster import ROKSTAD, ProcessCluster, start_cluster
from tests.support.preloaded import create_http_client

DAY_SECONDS = 86_400
LINK_SIZE = 300


class Interfaces:
    def __init__(self, cluster: ProcessCluster, sensor_count: int, day_count: int) -> None:
        self.cluster, self.directory = cluster, cluster.directory.parent
        self.node = psutil.Process(cluster.processes["node-00"].pid)
        self.client, self.http = cluster.create_client(), create_http_client(cluster)
        self.gauges = [f"P-{index}" for index in range(sensor_count)]
        self.values = np.random.default_rng().uniform(8000, 9000, (day_count, sensor_count))
        self.values = self.values.round(1)
        end = int(time.time()) // DAY_SECONDS * DAY_SECONDS - 30 * DAY_SECONDS
        self.seconds = np.arange(end - day_count * DAY_SECONDS, end, DAY_SECONDS)
        self.period = {"start": format_time(int(self.seconds[0])), "end": format_time(end)}

    def time_call(self, name: str, call: Callable, describe: Callable = lambda _: ""):
        start_time, start_cpu = time.perf_counter(), sum(self.node.cpu_times()[:2])
        result = call()
        seconds, cpu = time.perf_counter() - start_time, sum(self.node.cpu_times()[:2]) - start_cpu
        node = f"node: {cpu:6.2f} s of CPU, {self.node.memory_info().rss >> 20:4} MiB"
        print(f"{name:36} {seconds:6.2f} s; {node}{describe(result)}", flush=True)
        return result

    def time_command(self, name: str, *arguments: object) -> str:
        """Run `rokstad NAME ARGUMENTS`, and return its output."""
        command = [*ROKSTAD, *name.partition(",")[0].split(), *map(str, arguments)]
        environment = os.environ | {"ROKSTAD_CLUSTER": str(self.cluster.directory)}
        output_path = self.directory / "output"

        def run_process() -> tuple[float, int]:
            with output_path.open("w") as output:
                process = subprocess.Popen(command, stdout=output, stderr=output, env=environment)
            # A child's own peak would include the memory of this process before the exec.
            monitor, peak = psutil.Process(process.pid), 0
            while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
                time.sleep(0.01)
                peak = max(peak, monitor.memory_info().rss)
            process.returncode = result[1]
            assert not process.returncode, output_path.read_text()[-2000:]
            return result[2].ru_utime + result[2].ru_stime, peak >> 20

        template = "; command: {:5.2f} s of CPU, {:4} MiB"
        self.time_call(f"rokstad {name}", run_process, lambda usage: template.format(*usage))
        return output_path.read_text()

    def time_route(self, route: str, **parameters: object) -> None:
        def send_request() -> None:
            self.http.get(f"/api/v1/{route}", params=parameters, timeout=600).raise_for_status()

        self.time_call(f"GET {route}{', monthly' * ('step' in parameters)}", send_request)

    def time_method(self, name: str, row_count: int, *arguments: object, **options: object):
        method = getattr(self.client, name.partition(",")[0])
        result = self.time_call(f"client.{name}", lambda: method(*arguments, **options))
        assert not row_count or len(result) == row_count, (name, len(result))
        return result

    def write_rows(self, name: str, header: str, rows: Iterable[str]) -> Path:
        (path := self.directory / name).write_text("\n".join([header, *rows, ""]))
        return path

    def measure_writes(self) -> None:
        directory, gauges = self.cluster.directory, self.gauges
        rows = (f"{each},dam,,piezometer,{index},0,5,86400" for index, each in enumerate(gauges))
        path = self.write_rows("s.csv", "sensor_id,dam,link,kind,x,y,z,interval_seconds", rows)
        self.time_command("cluster add-sensors", directory, "--sensors", path)
        self.time_command("instrument edit", *gauges[:1000], "--unit", "digits")
        columns = {"timestamp": [format_time(each) for each in self.seconds.tolist()]}
        path = self.directory / "logger.csv"
        pyarrow.csv.write_csv(
            pa.table(columns | dict(zip(gauges, self.values.T, strict=True))), path
        )
        self.time_command("load", path)
        self.time_command("load, repeated", path)
        self.time_command("import", path, "--output", self.directory / "scenario")
        self.time_command("entry add", gauges[0], 8500, "--at", self.period["end"])
        self.time_method("add_reading", 0, gauges[1], 8500, timestamp=self.period["end"])
        rows = (f"{each}-kPa,{each},kPa,-0.25,{9000 + index}" for index, each in enumerate(gauges))
        path = self.write_rows("formulas.csv", "sensor_id,gauge,unit,G,R0", rows)
        self.time_command("formula import", path, "--expression", "G * ({gauge} - R0)")
        self.time_command("formula set", "sum", '"P-0" + "P-1"')
        self.time_method("set_formula", 0, "sum", '"P-0" - "P-1"')
        rows = (f"limit-{each},{each}-kPa,1e6,2e6" for each in gauges[:1900])
        self.time_command(
            "alarm rule import", self.write_rows("l.csv", "name,sensor,high,high_high", rows)
        )
        self.time_command("alarm rule set", "one", "--sensor", "sum", "--high", 1e6)
        period = [f"--{name}={value}" for name, value in self.period.items()]
        self.time_command("annotation note", "inspection", "--dam=dam", *period)

    def measure_reads(self) -> None:
        count, period = len(self.gauges), self.period
        options = [f"--{name}={value}" for name, value in period.items()]
        for name in "--help", "status", "instrument list", "formula list", "formula history":
            self.time_command(name)
        for name in "loads list", "alarm list", "alarm rule list":
            self.time_command(name)
        self.time_command("entry list", self.gauges[0])
        self.time_command("extremes", "--dam=dam", *options)
        path = self.directory / "export.parquet"
        self.time_command("export, one sensor", "--sensor=P-1", "--output", path)
        self.time_command("export, CSV", "--dam=dam", "--output", path.with_suffix(".csv"))
        self.time_command(
            "export, monthly", "--dam=dam", "--step=month", "--output", path, *options
        )
        self.time_command("export", "--kind=piezometer", "--output", path, *options)
        values = pyarrow.parquet.read_table(path)["value"]
        assert np.array_equal(np.sort(values), np.sort(self.values, axis=None))
        self.time_command("report", "--dam=dam", "--output", path.with_suffix(".html"), *options)
        for route in "cluster", "sensors", "installations", "formulas", "latest", "loads":
            self.time_route(route)
        for route in "extremes", "readings":
            self.time_route(route, dam="dam", **period)
        self.time_route("readings", dam="dam", step="month", **period)
        self.time_method("get_sensors", 3 * count + 1)
        self.time_method("get_installations", 3 * count + 1)
        self.time_method("get_formulas", count + 1)
        self.time_method("get_latest", 2 * count + 1, dam="dam")
        self.time_method("get_extremes", 2 * count + 1, dam="dam", **period)
        table = self.time_method("read_readings, one", len(self.values), sensor="P-1-kPa", **period)
        np.testing.assert_allclose(table["value"], -0.25 * (self.values[:, 1] - 9001))
        self.time_method("read_readings", (2 * count + 1) * len(self.values), dam="dam", **period)
        self.time_method("read_readings, monthly", 0, dam="dam", step="month", **period)
        self.time_command("cluster backup", self.cluster.directory, self.directory / "backup")
        self.time_command("cluster verify-backup", self.directory / "backup")

    def measure_dashboard(self) -> None:
        with (
            launch_browser(self.cluster, self.directory / "home") as browser,
            open_page(self.cluster, browser) as page,
        ):
            page.set_default_timeout(300_000)
            sign_in(page, self.cluster, "engineer", "admin")
            for route in "dam/dam", "entry/dam", "extremes/dam", "sensor/P-1-kPa", "rules", "fleet":
                self.time_call(f"dashboard {route}", lambda route=route: measure_route(page, route))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=2500)
    parser.add_argument("--days", type=int, default=365, help="each has a reading of every gauge")
    parser.add_argument("--hold", action="store_true", help="keep the node running, to profile it")
    options = parser.parse_args()
    sensors = [
        SensorInfo(f"S-{index}", "radio", f"link-{index // LINK_SIZE}", "strain")
        for index in range(options.sensors)
    ]
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(start_cluster(directory / "cluster", sensors))
        interfaces = Interfaces(cluster, options.sensors, options.days)
        if options.hold:
            print(f"{cluster.directory}, process {interfaces.node.pid}", flush=True)
            stack.callback(time.sleep, DAY_SECONDS)
        command = [sys.executable, "-c", "import rokstad.client"]
        interfaces.time_call("import rokstad.client", lambda: subprocess.run(command, check=True))
        interfaces.measure_writes()
        interfaces.measure_reads()
        interfaces.measure_dashboard()
        for log_path in cluster.directory.glob("*.log"):
            log_path.unlink()


if __name__ == "__main__":
    main()
