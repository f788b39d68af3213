"""Time the queries, failover, rebuild, backup and restore of entries on real nodes.

The instruments of `load_history` are in 12 dams. One more dam has manual sensors, whose weekly
entries are one commit each. The values of the queries are checked.
"""

import argparse
import statistics
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from benchmarks.load_history import (
    DAM_COUNT,
    HOURS_PER_YEAR,
    START,
    generate_series,
    list_seconds,
    measure_size,
    name_instrument,
)
from rokstad.protocol.inventory import SensorInfo
from tests.support.backup_history import start_restore
from tests.support.cluster import run_command, start_cluster

WEEK_SECONDS = 7 * 86_400


@contextmanager
def print_duration(name: str):
    started_at = time.perf_counter()
    yield
    print(f"{name}: {time.perf_counter() - started_at:.1f} s", flush=True)


def time_query(name: str, send_query):
    """Print the first and the median time of five, and return the result."""
    seconds = []
    for _ in range(5):
        started_at, table = time.perf_counter(), send_query()
        seconds.append(1000 * (time.perf_counter() - started_at))
    median = statistics.median(seconds)
    print(f"{name}: {len(table):,} rows, first {seconds[0]:.0f} ms, median {median:.0f} ms")
    return table


def time_queries(client, options: argparse.Namespace) -> None:
    years, year_seconds = range(options.years), 3600 * HOURS_PER_YEAR
    indices = range(-(-options.instruments // options.dams))
    values = np.stack([generate_series(options.seed, index, years) for index in indices])
    first, dam = {"sensor": name_instrument(0)}, {"dam": "dam-00"}
    day, year = (
        {"start": START, "end": START + 86_400},
        {"start": START, "end": START + year_seconds},
    )
    for name, parameters, expected in (
        ("one sensor, raw", first, values[0]),
        (
            "one sensor, 1,000 points",
            first | {"step": len(years) * year_seconds // 1000},
            values[0],
        ),
        ("one sensor, local days", first | {"step": "day", "timezone": "Europe/Oslo"}, values[0]),
        ("a dam's day, raw", dam | day, values[:, :24]),
        ("a dam's year, daily", dam | year | {"step": "1d"}, values[:, :HOURS_PER_YEAR]),
        ("a dam, local months", dam | {"step": "month", "timezone": "Europe/Oslo"}, values),
        ("a dam, raw", dam, values),
    ):
        table = time_query(name, lambda parameters=parameters: client.read_readings(**parameters))
        expected = expected[~np.isnan(expected)]
        if "step" in parameters:
            counts = table["ok_count"].to_numpy()
            assert counts.sum() == expected.size and table["max"].to_numpy().max() == expected.max()
            np.testing.assert_allclose(table["mean"].to_numpy() @ counts, expected.sum(), 1e-12)
        else:
            np.testing.assert_array_equal(table["value"], expected)
    time_query("all sensors, latest", client.get_latest)
    table = time_query("a dam, extremes", lambda: client.get_extremes(start=START, **dam))
    assert max(table["max"].to_pylist()) == np.nanmax(values)


def load_periods(client, series, period_seconds: int) -> None:
    """Write each period of all `series` as a load of its own."""
    for start in range(START, int(series[0][1][-1]) + 86_400, period_seconds):
        if selected := [
            (sensor_id, seconds[rows], values[rows])
            for sensor_id, seconds, values in series
            for rows in [slice(*seconds.searchsorted([start, start + period_seconds]))]
            if rows.start < rows.stop
        ]:
            client.load_series(selected)


def time_failovers(cluster, name: str, dam: str) -> None:
    """Print the time from killing the owner of a dam's entries to the next answer."""
    for _ in range(3):
        owner = cluster.get_owner(f"no-radio:{dam}")
        with cluster.create_client(*sorted(cluster.processes.keys() - {owner})) as client:
            started_at = time.perf_counter()
            cluster.kill_nodes(owner)
            client.get_latest(dam=dam)
            print(f"failover {name}: {time.perf_counter() - started_at:.2f} s", flush=True)
        cluster.start_nodes(owner)
        cluster.wait_until_healthy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instruments", type=int, default=2000)
    parser.add_argument("--dams", type=int, default=DAM_COUNT)
    parser.add_argument("--years", type=int, default=15)
    parser.add_argument("--manual-sensors", type=int, default=5)
    parser.add_argument("--days-per-load", type=int, help="by default, one load has all years")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    count, years = options.instruments, range(options.years)
    sensors = [
        SensorInfo(
            name_instrument(index), f"dam-{index * options.dams // count:02d}", "", "piezometer"
        )
        for index in range(count)
    ]
    manual_ids = [f"weir-{index}" for index in range(options.manual_sensors)]
    sensors += [SensorInfo(sensor_id, "manual", "", "weir") for sensor_id in manual_ids]

    def iterate_series():
        for index in range(count):
            values = generate_series(options.seed, index, years)
            yield (
                name_instrument(index),
                list_seconds(years)[~np.isnan(values)],
                values[~np.isnan(values)],
            )

    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name) / "cluster", sensors, node_count=5) as cluster,
        cluster.create_client() as client,
    ):
        time_failovers(cluster, "without entries", "manual")
        with print_duration(f"{520 * len(manual_ids):,} manual entries"):
            for second in range(START, START + 520 * WEEK_SECONDS, WEEK_SECONDS):
                for sensor_id in manual_ids:
                    client.add_reading(sensor_id, second / 7, timestamp=second)
        with print_duration("load"):
            if options.days_per_load is None:
                client.load_series(iterate_series())
            else:
                load_periods(client, list(iterate_series()), 86_400 * options.days_per_load)
        size = measure_size(cluster.get_data_directory("node-00") / "store")
        print(f"a replica has {size / 1e6:.0f} MB")
        time_queries(client, options)
        time_failovers(cluster, "with manual entries", "manual")
        time_failovers(cluster, "with a load", "dam-00")
        cluster.kill_nodes("node-04")
        cluster.delete_disks("node-04")
        with print_duration("start and rebuild of a node"):
            cluster.start_nodes("node-04")
            cluster.wait_until_healthy()
        for label in ("first", "second"):
            with print_duration(f"{label} backup of the cluster"):
                run_command("cluster", "backup", cluster.directory, Path(name) / "backup")
        nodes = cluster.list_nodes()
        cluster.kill_nodes(*nodes)
        cluster.delete_disks(*nodes)
        with print_duration("restore of the cluster"):
            restore = start_restore(cluster, Path(name) / "backup", "--keep-token")
            cluster.start_nodes(*nodes)
            restore.communicate()
        assert restore.returncode == 0
        assert len(client.read_readings(dam="manual")) == 520 * len(manual_ids)
        time_queries(client, options)
        for path in cluster.directory.glob("*.log"):
            path.unlink()


if __name__ == "__main__":
    main()
