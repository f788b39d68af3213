"""A deep archive for every link of a fleet, and the queries that check it.

It has the segments, tier sets and summaries of all its years, but few of their readings: the first
hour of each segment is stored, and the rest is `lost`. All links hard-link one template.
"""

import os
import time
import zlib
from contextlib import closing
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.fleet.checker import ERROR_BOUND, convert_to_seconds
from benchmarks.fleet.consumers import COMPLETION_TIMEOUT_SECONDS, ConsumerResult
from benchmarks.fleet.workload import MAX_FSK_LINK_SIZE, Workload
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState
from rokstad.client import Client
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import reconstruct_values
from rokstad.context.settings import load_settings
from rokstad.errors import UnavailableError
from rokstad.node.control.configuration_store import load_node_configuration
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, SeriesStart, StateRecord
from rokstad.storage.archiver import Archiver
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.checksums import read_document, write_document
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, pack_coverage
from rokstad.storage.files import ARCHIVE_DIRECTORY, TIERS_DIRECTORY
from rokstad.storage.packed_summary import PERIOD_SECONDS
from rokstad.storage.range_table import RangeTable, encode_table
from rokstad.storage.segment import ARCHIVE_VERSION, INDEX_SUFFIX, PAGE_ROWS, SegmentIndex
from rokstad.storage.segment_writer import SegmentPlan, write_segment
from rokstad.storage.statistics import build_validity_rules
from rokstad.storage.store import Store
from rokstad.storage.tier_set import LAYOUT_SUFFIX

_TEMPLATE_LINK = "template"
# A link has whole pages of the template, so up to three of its sensors have no history.
_ADDRESSES_PER_PAGE = PAGE_ROWS // HOUR_SECONDS
_QUERY_INTERVAL_SECONDS = 3.0
_LAYOUT_VERSION = 1


@dataclass(frozen=True)
class History:
    """`period_count` segments, and then the hour before `end`, which is a whole hour."""

    end: int
    period_count: int

    @cached_property
    def hours(self) -> list[int]:
        """The first second of each stored hour."""
        last_hour = self.end - HOUR_SECONDS
        archive_end = (last_hour - HOUR_SECONDS) // PERIOD_SECONDS * PERIOD_SECONDS
        archive_start = archive_end - self.period_count * PERIOD_SECONDS
        return [*range(archive_start, archive_end, PERIOD_SECONDS), last_hour]

    def get_symbols(self, address: int, hour: int) -> np.ndarray:
        rng = np.random.default_rng([address, hour])
        # The level is below any limit of the alarm rules.
        return rng.integers(-20, 21, HOUR_SECONDS) + rng.integers(-11_000, -10_000)

    def write_template(self, directory: Path) -> None:
        """Write a store with one link of the largest size."""
        sensors = [
            SensorInfo(f"{address:03}", "dam", _TEMPLATE_LINK, "strain", address=address)
            for address in range(MAX_FSK_LINK_SIZE)
        ]

        def read_tile(_tile, runs):
            return np.concatenate([self.get_symbols(address, hour) for address, hour, _ in runs])

        with closing(Store(directory)) as store:
            catalog = store.archive.get_catalog(_TEMPLATE_LINK)
            catalog.directory.mkdir(parents=True)
            for hour in self.hours[:-1]:
                coverage = {each.address: [(hour, hour + HOUR_SECONDS)] for each in sensors}
                plan = SegmentPlan(_TEMPLATE_LINK, sensors, (hour, hour + PERIOD_SECONDS), coverage)
                write_segment(catalog.directory, plan, read_tile, time.time())
            store.write({_TEMPLATE_LINK: self._create_last_blocks(len(sensors))})
        with closing(Store(directory)) as store:
            archiver = Archiver(store)
            while archiver.run_pass({_TEMPLATE_LINK: sensors}, time.time()):
                pass

    def install_links(
        self, template_directory: Path, node_directory: Path, field_start: int
    ) -> None:
        """Give a new node its links' history, which is `lost` from `end` until `field_start`."""
        settings = load_settings(node_directory)
        configuration = load_node_configuration(settings)
        with closing(Store(settings.data_directory / "store")) as store:
            for link, sensors in configuration.links.items():
                if settings.name in configuration.placements[link].nodes:
                    count = count_old_sensors(len(sensors))
                    self._link_files(template_directory, store.directory, link, sensors[:count])
                    self._write_records(store, link, count, field_start)

    def _create_last_blocks(self, sensor_count: int) -> list[Block]:
        hour = self.hours[-1]
        return [
            Block(address, hour, self.end, pack_symbols(self.get_symbols(address, hour)))
            for address in range(sensor_count)
        ]

    def _link_files(self, source: Path, target: Path, link: str, sensors: list[SensorInfo]) -> None:
        for name in ARCHIVE_DIRECTORY, TIERS_DIRECTORY:
            (directory := target / name / derive_directory_name(link)).mkdir(parents=True)
            for path in (source / name / derive_directory_name(_TEMPLATE_LINK)).glob("*.*"):
                if path.suffix == INDEX_SUFFIX:
                    index = read_document(path, ARCHIVE_VERSION, SegmentIndex)
                    hour = index.segment.start
                    coverage = {key: [(hour, hour + HOUR_SECONDS)] for key in range(len(sensors))}
                    coverage = pack_coverage(coverage)
                    segment = replace(index.segment, link=link, stored_coverage=coverage)
                    index = replace(index, segment=segment)
                    write_document(directory / path.name, ARCHIVE_VERSION, index)
                elif path.suffix == LAYOUT_SUFFIX:
                    layout = read_document(path, _LAYOUT_VERSION, dict)
                    layout["tier_set"]["rule_checksum"] = zlib.crc32(build_validity_rules(sensors))
                    write_document(directory / path.name, _LAYOUT_VERSION, layout)
                else:
                    os.link(path, directory / path.name)

    def _write_records(self, store: Store, link: str, sensor_count: int, field_start: int) -> None:
        addresses, hours = range(sensor_count), self.hours
        # Without a checkpoint, the owner would evaluate the whole archive for alarms.
        alarms = LinkAlarmState(link, {})
        alarms.progress.evaluated = {address: [(hours[0], self.end)] for address in addresses}
        checkpoint = StateRecord(CHECKPOINT_KEY, (0, self.end), alarms.encode_checkpoint())
        starts = [SeriesStart(address, hours[0]) for address in addresses]
        store.write({link: [*starts, checkpoint, *self._create_last_blocks(sensor_count)]})
        gaps = [(hour + HOUR_SECONDS, end) for hour, end in pairwise([*hours, field_start])]
        lost = dict.fromkeys(addresses, gaps)
        for start, table in RangeTable.from_coverage(lost).split_periods(PERIOD_SECONDS):
            store.write_lost_period(link, start, encode_table(table, start))

    def repeat_queries(
        self, workload: Workload, client: Client, sensor_ids: list[str], seed: int
    ) -> ConsumerResult:
        """Query an old hour or all daily means of random `sensor_ids`, which are by address."""
        rng, result = np.random.default_rng(seed), ConsumerResult()
        deadline = workload.start_second + workload.duration + COMPLETION_TIMEOUT_SECONDS / 4
        while time.time() < deadline:
            time.sleep(rng.exponential(_QUERY_INTERVAL_SECONDS))
            address = int(rng.integers(count_old_sensors(len(sensor_ids))))
            hour, is_daily = int(rng.choice(self.hours)), bool(rng.integers(2))
            period = {"start": hour, "end": hour + HOUR_SECONDS}
            if is_daily:
                end = self.hours[-2] + DAY_SECONDS
                period = {"start": self.hours[0], "end": end, "step": DAY_SECONDS}
            start_time = time.time()
            try:
                table = client.read_readings(sensor=sensor_ids[address], **period)
            except UnavailableError:
                result.counts["failed_queries"] += 1
                continue
            result.queries.append((start_time, time.time() - start_time))
            if is_daily:
                table = table.filter(table["mean"].is_valid())
                seconds, actual = self.hours[:-1], table["mean"].to_numpy()
                expected = [self.get_values(address, each).mean() for each in seconds]
            else:
                seconds, actual = range(hour, hour + HOUR_SECONDS), table["value"].to_numpy()
                expected = self.get_values(address, hour)
            is_right = np.array_equal(convert_to_seconds(table["timestamp"]), seconds)
            is_right = is_right and np.allclose(actual, expected, rtol=0, atol=ERROR_BOUND / 100)
            result.counts.update(history_queries=1, wrong=int(not is_right))
        return result

    def get_values(self, address: int, hour: int) -> np.ndarray:
        return reconstruct_values(self.get_symbols(address, hour))


def count_old_sensors(sensor_count: int) -> int:
    """Return how many of a link's first addresses have a history."""
    return sensor_count - sensor_count % _ADDRESSES_PER_PAGE
