"""Measure a store's RSS over simulated hours, and its write latency during background work.

Every link gets the same batch and a rate record in each second, as a replica does. The latency
includes the start of the operation where the node's writer thread executes that.
"""

import itertools
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil

from benchmarks.storage_workload import Workload, create_parser, format_percentiles
from rokstad.protocol.rates import INITIAL_RATE
from rokstad.protocol.records import RateRecord
from rokstad.storage.archiver import Archiver
from rokstad.storage.batches import PackedRecord, pack_records
from rokstad.storage.coverage import HOUR_SECONDS
from rokstad.storage.store import Store

# The link time after the end of an hour at which it is sealed.
_SEAL_DELAY_SECONDS = 180
# The pause between two timed writes.
_WRITE_INTERVAL_SECONDS = 0.05

Writes = Iterator[dict[str, list[PackedRecord]]]


def generate_writes(workload: Workload, links: list[str]) -> Writes:
    for second, blocks in enumerate(workload.generate_batches(0, 0, 1 << 30)):
        rate = RateRecord(second % len(workload.sensors), (1, second), INITIAL_RATE, None)
        yield dict.fromkeys(links, pack_records([*blocks, rate]))


def time_writes(
    title: str,
    store: Store,
    writes: Writes,
    run_in_background: Callable[[], object],
    run_in_writer: Callable[[], object] = lambda: None,
) -> None:
    start_time, milliseconds = time.perf_counter(), []
    run_in_writer()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_in_background)
        while not (milliseconds and future.done()):
            store.write(next(writes))
            milliseconds.append(1000 * (time.perf_counter() - start_time))
            time.sleep(_WRITE_INTERVAL_SECONDS)
            start_time = time.perf_counter()
        future.result()
    print(
        f"{title}: {len(milliseconds)} writes, {format_percentiles(np.array(milliseconds))}, "
        f"maximum {max(milliseconds):.1f} ms; RSS {read_resident_mebibytes()} MiB",
        flush=True,
    )


def read_resident_mebibytes() -> int:
    return psutil.Process().memory_info().rss >> 20


def measure_store(store: Store, workload: Workload, link_count: int, hour_count: int) -> None:
    links = [f"link-{index:03}" for index in range(link_count)]
    writes, archiver = generate_writes(workload, links), Archiver(store)
    pass_times = itertools.count(step=10)

    def seal_hour() -> None:
        # The first pass notes that the hour is idle.
        for now in itertools.islice(pass_times, 2):
            archiver.run_pass(dict.fromkeys(links, workload.sensors), now)

    print(f"empty: RSS {read_resident_mebibytes()} MiB")
    for hour in range(1, hour_count + 1):
        while store.get_time_bounds(links[-1])[1] < hour * HOUR_SECONDS + _SEAL_DELAY_SECONDS:
            store.write(next(writes))
            store.merge_summaries()  # A node's archiver does this between its seals.
        time_writes(f"hour {hour}", store, writes, lambda: time.sleep(1))
        if hour == hour_count:
            time_writes("rebuild", store, writes, lambda: store.rebuild_coverage(links[0]))
            time_writes(
                "drop",
                store,
                writes,
                lambda: archiver.run_pass({}, next(pass_times)),
                lambda: store.drop_link(links[0]),
            )
        time_writes(f"seal {hour}", store, writes, seal_hour)
    assert not archiver.failure_count
    assert len(store.archive.get_catalog(links[-1]).segments) >= hour_count


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--links", type=int, default=500, help="stored links, at least 2")
    parser.add_argument("--hours", type=int, default=6, help="simulated hours")
    options = parser.parse_args()
    workload = Workload(options.scenario, options.sensors)
    with tempfile.TemporaryDirectory() as name, closing(Store(Path(name))) as store:
        measure_store(store, workload, options.links, options.hours)


if __name__ == "__main__":
    main()
