"""Write a deep archive of one link, with the segments that years of compaction would leave.

The readings are a scenario's, repeated, plus a daily trend. Use a scenario whose length is no
multiple of 300 s: otherwise the rollups repeat too, and compress better than real ones.
"""

import argparse
import json
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.storage_workload import LINK, Workload
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState
from rokstad.codec.quantizer import reconstruct_values
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, subtract_ranges
from rokstad.protocol.records import SeriesStart, StateRecord
from rokstad.storage.checksums import write_document
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, list_periods, split_range
from rokstad.storage.policy import SEGMENT_PERIODS
from rokstad.storage.segment import ARCHIVE_VERSION, list_segment_paths
from rokstad.storage.segment_reader import SegmentReader
from rokstad.storage.segment_writer import SegmentPlan, write_segment
from rokstad.storage.store import Store

# The default first second of the last day: 2027-01-01, which nine unmerged days precede.
_LAST_DAY = 1_798_761_600


class History:
    """A directory that this script wrote. It has the seconds `[start, end)`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        settings = json.loads((directory / "settings.json").read_text())
        self.start, self.end = settings["start"], settings["end"]
        self.gaps_per_day = settings["gaps_per_day"]
        self.symbols = np.load(directory / "symbols.npy", mmap_mode="r").view(np.ndarray)

    def get_symbols(self, address: int, start: int, end: int) -> np.ndarray:
        seconds = np.arange(start, end)
        trend = (seconds - _LAST_DAY) // DAY_SECONDS * (address * 37 % 301 - 150) // 100
        return self.symbols[address].take(seconds % self.symbols.shape[1]) + trend

    def get_values(self, address: int, start: int, end: int) -> np.ndarray:
        """Return the stored readings, with NaN in the gaps."""
        values = reconstruct_values(self.get_symbols(address, start, end))
        for first, last in self.list_gaps(address, start, end):
            values[max(first - start, 0) : max(last - start, 0)] = np.nan
        return values

    def list_gaps(self, address: int, start: int, end: int) -> list[Range]:
        """Return one-minute gaps that differ between sensors, for the days of `[start, end)`."""
        gaps = []
        for day in list_periods(start, end, DAY_SECONDS) if self.gaps_per_day else ():
            slots = np.random.default_rng([address, day]).choice(719, self.gaps_per_day, False)
            gaps += [(day + 120 * slot + 30, day + 120 * slot + 90) for slot in sorted(slots.data)]
        return gaps

    def list_sensors(self, links: list[str]) -> list[SensorInfo]:
        """The sensors have one kind, so that a cluster assigns addresses in this order."""
        return [
            SensorInfo(f"{link}/{address:04}", "dam", link, "strain", address=address)
            for link in links
            for address in range(len(self.symbols))
        ]

    def install_links(self, store_directory: Path, links: list[str]) -> None:
        """Hard-link the segments into a store, once for each of `links`. It gets no tiers."""
        source = self.directory / "segments"
        indexes = [SegmentReader(source, path.stem).index for path in source.glob("*.index")]
        addresses = range(len(self.symbols))
        with closing(Store(store_directory)) as store:
            for link in links:
                # Without a checkpoint, the owner would evaluate the whole archive for alarms.
                alarms = LinkAlarmState(link, {})
                alarms.progress.evaluated = {each: [(self.start, self.end)] for each in addresses}
                checkpoint = StateRecord(CHECKPOINT_KEY, (0, self.end), alarms.encode_checkpoint())
                starts = [SeriesStart(address, self.start) for address in addresses]
                store.write({link: [*starts, checkpoint]})
                catalog = store.archive.get_catalog(link)
                catalog.directory.mkdir(parents=True, exist_ok=True)
                for index in indexes:
                    *paths, index_path = list_segment_paths(source, index.segment.name)
                    for path in paths:
                        os.link(path, catalog.directory / path.name)
                    renamed = replace(index, segment=replace(index.segment, link=link))
                    write_document(catalog.directory / index_path.name, ARCHIVE_VERSION, renamed)
                catalog.load_segments()


def write_period(directory: Path, period: Range) -> int:
    history = History(directory)
    covered = max(period[0], history.start), period[1]
    coverage = {
        address: subtract_ranges([covered], history.list_gaps(address, *covered))
        for address in range(len(history.symbols))
    }
    plan = SegmentPlan(LINK, history.list_sensors([LINK]), period, coverage)

    def read_tile(_tile, runs):
        return np.concatenate([history.get_symbols(*run) for run in runs])

    return write_segment(directory / "segments", plan, read_tile, time.time()).byte_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--sensors", type=int, default=300)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--hours", type=int, default=12, help="of a further, unfinished day")
    parser.add_argument("--gaps-per-day", type=int, default=0, help="per sensor")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    (options.output / "segments").mkdir(parents=True)
    workload = Workload(options.scenario, options.sensors)
    duration = workload.values.shape[1]
    symbols = [workload.get_symbols(address, 0, duration) for address in range(options.sensors)]
    np.save(options.output / "symbols.npy", np.array(symbols))
    start, end = _LAST_DAY - options.days * DAY_SECONDS, _LAST_DAY + options.hours * HOUR_SECONDS
    settings = {"start": start, "end": end, "gaps_per_day": options.gaps_per_day}
    (options.output / "settings.json").write_text(json.dumps(settings))
    periods: list[Range] = []
    for length in reversed(SEGMENT_PERIODS):
        first = periods[-1][1] if periods else start
        periods += split_range(first - first % length, end - end % length, length)
    periods = [period for period in periods if period[1] > start]
    with ProcessPoolExecutor(options.workers, multiprocessing.get_context("spawn")) as executor:
        byte_count = sum(executor.map(partial(write_period, options.output), periods))
    count = options.sensors * (end - start)
    print(f"{len(periods)} segments, {count:,} readings, {byte_count / count:.3f} B per reading")


if __name__ == "__main__":
    main()
