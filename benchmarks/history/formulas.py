"""Time checked queries of computed sensors on real nodes, beside those of their inputs.

The cluster is that of `benchmarks.history.queries`, with nine links, and with a history of
`benchmarks.history.gauges` as `--deep`.
"""

import argparse
import io
import subprocess
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from benchmarks.history.archive import History
from benchmarks.history.queries import Queries, download_result
from rokstad.delivery.formula_views import FormulaDefinition
from rokstad.delivery.times import format_time
from rokstad.storage.coverage import DAY_SECONDS
from tests.support.cluster import ProcessCluster

_GAUGE_COUNT = 2500
# By kind: the expression, and the same in NumPy. `t` and `b` are the gauge's neighbours.
_FORMULAS = {
    "linear": ('G * ("{r}" - R0)', lambda r, t, b, g: g * (r - 12)),
    "polynomial": (
        '3e-7 * "{r}" ^ 2 + G * ("{r}" - R0)',
        lambda r, t, b, g: 3e-7 * r**2 + g * (r - 12),
    ),
    "compensated": (
        'G * ("{r}" - R0) + 0.04 * ("{t}" - 5) - 0.1 * "{b}"',
        lambda r, t, b, g: g * (r - 12) + 0.04 * (t - 5) - 0.1 * b,
    ),
}


def list_addresses(address: int) -> tuple[int, int, int]:
    return address, address ^ 1, 7


def get_factor(address: int) -> float:
    return -0.17 - address / 1e4


def define_sensor(kind: str, link: str, address: int) -> FormulaDefinition:
    r, t, b = (f"{link}/{each:04}" for each in list_addresses(address))
    constants = {"G": get_factor(address), "R0": 12}
    expression = _FORMULAS[kind][0].format(r=r, t=t, b=b)
    return FormulaDefinition(f"{kind} {r}", expression, constants=constants, kind=kind)


class FormulaQueries(Queries):
    def compute_values(self, sensor_id: str, start: int, end: int) -> np.ndarray:
        kind, _, gauge = sensor_id.rpartition(" ")
        history, address = self.deep if "deep" in gauge else self.history, int(gauge[-4:])
        inputs = [history.get_values(each, start, end) for each in list_addresses(address)]
        return _FORMULAS[kind][1](*inputs, get_factor(address)) if kind else inputs[0]

    def check_table(self, period, step, sensor_count, table: pa.Table) -> None:
        if step is None:
            assert table.num_rows == sensor_count * (period[1] - period[0])
            table = table.filter(pa.compute.equal(table["sensor_id"], table["sensor_id"][-1]))
            expected = self.compute_values(table["sensor_id"][0].as_py(), *period)
            return np.testing.assert_allclose(table["value"], expected, 0, 1e-9)
        assert table["ok_count"].to_numpy().sum() == sensor_count * (period[1] - period[0])
        for row in 0, table.num_rows - 1, *self.rng.integers(table.num_rows, size=3).tolist():
            [item] = table.slice(row, 1).to_pylist()
            first = int(item["timestamp"].timestamp())
            bounds = max(first, period[0]), min(first + step, period[1])
            values = self.compute_values(item["sensor_id"], *bounds)
            actual = [item[name] for name in ("min", "mean", "max")]
            np.testing.assert_allclose(actual[::2], [values.min(), values.max()], 0, 1e-8)
            # A hundredth of the error bound.
            tolerance = 8e-5 if item["sensor_id"].startswith("polynomial") else 1e-8
            np.testing.assert_allclose(actual[1], values.mean(), 0, tolerance)

    def time_query(self, name, period, step, count, interface="client", **selectors) -> None:
        sensor_count = 1 if isinstance(selectors.get("sensor"), str) else _GAUGE_COUNT
        times = {"start": format_time(period[0]), "end": format_time(period[1])}
        parameters = times | selectors | ({"step": step} if step else {})

        def download_csv():
            content = download_result(self.cluster.directory, format="csv", **parameters)
            return pyarrow.csv.read_csv(io.BytesIO(content))

        def export_parquet():
            with tempfile.TemporaryDirectory() as directory:
                options = parameters | {"output": f"{directory}/result.parquet"}
                self.run_command("export", *(f"--{key}={each}" for key, each in options.items()))
                return pyarrow.parquet.read_table(options["output"])

        calls = {"HTTP": download_csv, "CLI": export_parquet}
        call = calls.get(interface, partial(self.client.read_readings, **parameters))
        check = partial(self.check_table, period, step, sensor_count)
        self.time_calls(f"{name}, {interface}", call, check, count)

    def run_command(self, *arguments: str) -> None:
        command = [sys.executable, "-m", "rokstad", *arguments]
        command.append(f"--cluster={self.cluster.directory}")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def measure_setup(self) -> None:
        gauges = [(link, address) for link in self.links for address in range(300)][:_GAUGE_COUNT]
        for kind in _FORMULAS:
            for name, members in ("a dam's", gauges), ("one", [("deep", 2)]):
                definitions = [define_sensor(kind, *each) for each in members]
                start_time = time.perf_counter()
                self.client.set_formulas(definitions)
                print(f"set {name} {kind}: {time.perf_counter() - start_time:.2f} s", flush=True)
        self.cluster.wait_until_healthy()

    def measure_sensor(self) -> None:
        for name, days in ("a day", 1), ("a year", 365), ("ten years", 3650):
            period = self.last_day - days * DAY_SECONDS, self.last_day
            # The dashboard's steps are multiples of the tiers' periods.
            step = {1: 90, 365: 9 * 3600, 3650: 4 * DAY_SECONDS}[days]
            for prefix in ("", *(f"{kind} " for kind in _FORMULAS)):
                is_slow = days > 1 and prefix not in ("", "linear ")
                count = 1 if is_slow else 21
                for interface in ("client",) if is_slow else ("client", "HTTP"):
                    label = f"{prefix or 'raw '}sensor, {name} as 1,000 points"
                    self.time_query(
                        label, period, step, count, interface, sensor=f"{prefix}deep/0002"
                    )

    def measure_rows(self) -> None:
        for name, days in ("a day", 1), ("a month", 30):
            period = self.last_day - days * DAY_SECONDS, self.last_day
            for prefix in ("", *(f"{kind} " for kind in _FORMULAS)):
                for interface in ("client", "HTTP", "CLI"):
                    label = f"{prefix or 'raw '}sensor, the rows of {name}"
                    self.time_query(label, period, None, 3, interface, sensor=f"{prefix}deep/0002")

    def measure_dam(self) -> None:
        for name, seconds, step in (
            ("a minute's rows", 60, None),
            ("a day, hourly", DAY_SECONDS, 3600),
            ("a month, daily", 30 * DAY_SECONDS, DAY_SECONDS),
        ):
            period = self.last_day - seconds, self.last_day
            raw_ids = [f"{link}/{each:04}" for link in self.links for each in range(300)]
            self.time_query(f"2,500 raw, {name}", period, step, 3, sensor=raw_ids[:_GAUGE_COUNT])
            for kind in _FORMULAS:
                is_slow = kind == "compensated" and step is not None
                if is_slow and seconds > DAY_SECONDS:
                    continue  # These inputs swing so fast that it is a scan of 30 times a day's.
                for interface in ("client",) if is_slow else ("client", "HTTP", "CLI"):
                    label, count = f"2,500 {kind}, {name}", 1 if is_slow else 3
                    self.time_query(label, period, step, count, interface, dam="dam", kind=kind)

    def measure_latest(self) -> None:
        period = {"start": self.end - 600, "end": self.end}
        for kind in ("strain", *_FORMULAS):

            def check_column(table, second_name="timestamp", value_name="value"):
                assert table.num_rows >= _GAUGE_COUNT and not table[value_name].null_count
                [row] = table.slice(self.rng.integers(table.num_rows), 1).to_pylist()
                assert row[second_name].timestamp() == self.end - 1
                expected = self.compute_values(row["sensor_id"], self.end - 1, self.end)
                np.testing.assert_allclose(row[value_name], expected, 0, 1e-9)

            call = partial(self.client.get_latest, dam="dam", kind=kind)
            self.time_calls(f"a dam's {kind}, latest", call, check_column)
            call = partial(self.client.get_extremes, dam="dam", kind=kind, **period)
            check = partial(check_column, second_name="last_at", value_name="last")
            self.time_calls(f"a dam's {kind}, extremes of ten minutes", call, check, 3)


def main() -> None:
    names = [each[8:] for each in vars(FormulaQueries) if each.startswith("measure_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    parser.add_argument("deep", type=Path)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("measures", nargs="+", choices=[*names, "hold"])
    options = parser.parse_args()
    with ProcessCluster(options.cluster) as cluster:
        cluster.start_nodes(*cluster.list_nodes())
        links = [f"link-{index:02}" for index in range(9)]
        queries = FormulaQueries(cluster, History(options.history), links, History(options.deep))
        queries.wait_until_idle()
        for measure in options.measures:
            getattr(queries, f"measure_{measure}")()


if __name__ == "__main__":
    main()
