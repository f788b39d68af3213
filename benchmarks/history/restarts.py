"""Measure what daily restarts, and branches with sparse ids, cost a link.

The first table has the summary that a claim sends. The second has an archive of equal readings.
"""

import argparse
import tempfile
import time
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, LinkSummary, Stream
from rokstad.protocol.streams import NO_PARENT, compute_stream_id, derive_branch_id
from rokstad.series.branches import BranchRecorder
from rokstad.series.reads import SeriesStore
from rokstad.series.view import SeriesView
from rokstad.storage.archiver import Archiver
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, MIN_SECOND
from rokstad.storage.store import Store
from rokstad.storage.stored_link import StoredLink
from rokstad.storage.summary import copy_summary, merge_coverage, merge_records

START = 1_728_000_000


def measure_restarts(sensor_count: int, day_count: int) -> None:
    summary, parents = LinkSummary(), [NO_PARENT] * sensor_count
    view = SeriesView((), summary)
    recorder, cpu_seconds = BranchRecorder(view), 0.0
    print("days  summary bytes: without branches, with them  CPU per restart, us")
    for day in range(1, day_count + 1):
        start, streams = START + (day - 1) * DAY_SECONDS, []
        for address, parent_id in enumerate(parents):
            fields = parent_id, day * 4096 + address, start, 0
            streams.append(Stream(compute_stream_id(*fields), address, *fields))
        parents, start_time = [each.stream_id for each in streams], time.process_time()
        merge_records(summary, branches := recorder.record_streams(streams))
        view.note_records(branches)
        cpu_seconds += time.process_time() - start_time
        merge_coverage(
            summary, {each: [(start, start + DAY_SECONDS)] for each in range(sensor_count)}
        )
        if day in (2, 365, day_count):
            sizes = [
                len(msgspec.msgpack.encode(StoredLink(copy_summary(each)).build_summary()))
                for each in (replace(summary, branches={}), summary)
            ]
            print(day, *sizes, round(1e6 * cpu_seconds / day / sensor_count), flush=True)


def measure_archive(sensor_count: int, day_count: int, *, is_sparse: bool) -> None:
    rng, end = np.random.default_rng(0), START + day_count * DAY_SECONDS
    keys = [derive_branch_id(each + 1, each) if is_sparse else each for each in range(sensor_count)]
    sensors = [
        SensorInfo(f"s{each}", "dam", "link", "strain", address=each, sources=((MIN_SECOND, key),))
        for each, key in enumerate(keys)
    ]
    with tempfile.TemporaryDirectory() as directory, closing(Store(Path(directory))) as store:
        for hour in range(START, end, HOUR_SECONDS):
            rows = rng.normal(0, 1.5, (sensor_count, HOUR_SECONDS)).round().astype(np.int64)
            blocks = zip(keys, map(pack_symbols, rows), strict=True)
            store.write(
                {"link": [Block(key, hour, hour + HOUR_SECONDS, data) for key, data in blocks]}
            )
        archiver, start_time = Archiver(store), time.process_time()
        archiver.run_pass({"link": sensors}, 0)
        while archiver.run_pass({"link": sensors}, 100 * DAY_SECONDS):
            pass
        archive_seconds = time.process_time() - start_time
        series = SeriesStore(store, "link", SeriesView(sensors, LinkSummary()))
        edges, included = np.arange(START, end + 1, DAY_SECONDS), [[(START, end)]] * sensor_count
        hour_ranges = [(each, START, START + HOUR_SECONDS) for each in range(sensor_count)]
        timings = []
        for read in (
            lambda: series.read_rollups(sensors, edges, included),
            lambda: series.read_blocks(hour_ranges, 1 << 24),
        ):
            read()
            start_time = time.process_time()
            read()
            timings.append(round(1000 * (time.process_time() - start_time), 1))
        byte_count = sum(each.byte_count for each in store.archive.list_segments())
    bytes_per_reading = round(byte_count / sensor_count / (end - START), 3)
    print(
        "sparse" if is_sparse else "dense", bytes_per_reading, round(archive_seconds, 1), *timings
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=300)
    parser.add_argument("--days", type=int, default=3650)
    parser.add_argument("--archived-days", type=int, default=2)
    arguments = parser.parse_args()
    measure_restarts(arguments.sensors, arguments.days)
    print("ids  bytes per reading  archiver CPU, s  daily aggregates, ms  an hour's readings, ms")
    for is_sparse in (False, True):
        measure_archive(arguments.sensors, arguments.archived_days, is_sparse=is_sparse)


if __name__ == "__main__":
    main()
