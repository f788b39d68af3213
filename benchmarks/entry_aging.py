"""Time one owner of a dam's entries after years of separate writes, and check the values.

It is one process with the real writer, owner and query path and a store on disk, without sockets.
The first run stores the writes in DIRECTORY, and merges them as a replica does. Each further run is
a new owner of that store.
"""

import argparse
import asyncio
import gc
import resource
import statistics
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from benchmarks.load_history import HOURS_PER_YEAR, START, measure_size
from rokstad.delivery.grids import CalendarGrid
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import ENTRY_PAGE_PREFIX
from rokstad.series.entry_checkpoints import CheckpointUpdater
from rokstad.series.entry_commits import HAS_ENTRIES_RECORD, Commit, Load, encode_page
from rokstad.storage.entry_parts import Entries, encode_parts
from rokstad.storage.store import Store
from tests.support.entries import AUTHOR, EntryNode, build_table

LINK = "no-radio:dam"
SENSOR_IDS = [f"piezometer-{index:04d}" for index in range(167)]
# About 16 KiB, as an owner writes them.
COMMITS_PER_PAGE = 16


def store_writes(store: Store, values: np.ndarray, write_hours: int) -> None:
    """Store the records of the writes directly, since an owner would take an hour."""
    commits, records = [], []
    for revision, hour in enumerate(range(0, values.shape[1], write_hours), 1):
        selected = values[:, hour : hour + write_hours]
        seconds = START + 3600 * np.arange(hour, hour + selected.shape[1])
        entries = Entries(np.tile(seconds, len(SENSOR_IDS)), selected.ravel())
        parts = list(encode_parts(SENSOR_IDS, [seconds.size] * len(SENSOR_IDS), entries))
        load = Load(f"{revision:016x}", "load", AUTHOR, f"logger-{revision}.dat", revision)
        if selected.size <= 1024:
            commits.append(Commit(load, inline=parts[0], revision=revision))
        else:
            commits.append(Commit(load, {p.key: p.runs for p in parts}, revision=revision))
            records += [part.build_chunk() for part in parts]
        if len(commits) == COMMITS_PER_PAGE or hour + write_hours >= values.shape[1]:
            key = f"{ENTRY_PAGE_PREFIX}{revision:016x}"
            records.append(encode_page(key, float(seconds[0]), commits))
            commits = []
        if len(records) > 200:
            store.write({LINK: records})
            records = []
    store.write({LINK: [*records, HAS_ENTRIES_RECORD]})


async def time_call(name: str, call, repeat_count: int = 3):
    """Print the median CPU time, and return the result."""
    milliseconds = []
    for _ in range(repeat_count):
        started_at, result = time.process_time(), await call()
        milliseconds.append(1000 * (time.process_time() - started_at))
    median, maximum = statistics.median(milliseconds), max(milliseconds)
    print(f"{name}: median {median:.0f} ms, maximum {maximum:.0f} ms", flush=True)
    return result


async def time_owner(store: Store, values: np.ndarray) -> None:
    sensors = [SensorInfo(each, "dam", "", "piezometer") for each in [*SENSOR_IDS, "weir"]]
    node = EntryNode(sensors, store)
    end, resident_kib = START + 3600 * values.shape[1], read_peak_kib()
    await time_call("index after a failover", node.delivery.served.links[LINK].entries.get_index, 1)
    print(f"its peak memory: {(read_peak_kib() - resident_kib) / 1024:.0f} MiB")
    table = await time_call("one sensor, raw", lambda: node.read_table(SENSOR_IDS[5], end=end))
    np.testing.assert_array_equal(table["value"], values[5])
    table = await time_call(
        "a day, raw", lambda: node.read_table(start=START + 86_400, end=START + 2 * 86_400)
    )
    np.testing.assert_array_equal(table["value"], values[:, 24:48].ravel())
    grid = CalendarGrid("month", "Europe/Oslo")
    table = await time_call("all sensors, monthly", lambda: node.read_table(end=end, grid=grid))
    counts = table["ok_count"].to_numpy()
    assert counts.sum() == values.size and table["max"].to_numpy().max() == values.max()
    np.testing.assert_allclose(table["mean"].to_numpy() @ counts, values.sum(), 1e-12)
    loads = await time_call("the last 50 loads", lambda: node.writer.list_loads(limit=50))
    assert len(loads) == 50
    await node.writer.write_entries(build_table([("weir", end, 1.0)]), AUTHOR)
    loads = await time_call(
        "the only load of a sensor", lambda: node.writer.list_loads(sensor_ids=["weir"], limit=50)
    )
    assert len(loads) == 1
    # These writes follow the range that is checked, and those of earlier runs.
    seconds = iter(range(time.time_ns() // 10**9 - 130, 1 << 40))

    def write_readings():
        second = next(seconds)
        return node.writer.write_entries(
            build_table([(each, second, second / 7) for each in SENSOR_IDS]), AUTHOR
        )

    await time_call("a write of all sensors", write_readings, 128)


def read_peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--years", type=int, default=10)
    parser.add_argument("--write-hours", type=int, default=24)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    # As in a node, no allocation begins a full collection.
    gc.set_threshold(10_000, 2, 1 << 30)
    shape = len(SENSOR_IDS), options.years * HOURS_PER_YEAR
    values = np.random.default_rng(options.seed).normal(0, 0.01, shape)
    values[:, 0] += 100
    np.round(values.cumsum(axis=1, out=values), 3, out=values)
    with closing(Store(options.directory)) as store:
        if store.get_links():
            asyncio.run(time_owner(store, values))
            return
        store_writes(store, values, options.write_hours)
        byte_count, started_at = measure_size(options.directory), time.process_time()
        updater = CheckpointUpdater(store)
        while updater.merge_batch(LINK):
            pass
        print(f"merge of all writes: {time.process_time() - started_at:.1f} s")
        print(
            f"store: {byte_count / 1e6:.0f} MB, {measure_size(options.directory) / 1e6:.0f} merged"
        )


if __name__ == "__main__":
    main()
