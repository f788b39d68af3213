"""Aggregates equal those of the raw samples, whichever tiers, segments and log entries exist."""

import functools
import itertools
import random
from contextlib import closing
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.delivery.annotations import Annotation, AnnotationIndex
from rokstad.delivery.grids import CalendarGrid, FixedGrid
from rokstad.delivery.selection import Catalog
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.ranges import add_range, subtract_ranges
from rokstad.protocol.records import Block, SeriesStart
from rokstad.protocol.validity import ERROR_CODES
from rokstad.storage.archiver import Archiver
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS, clip_ranges, split_range
from rokstad.storage.store import Store
from tests.support.delivery import DeliveryHarness, create_sensor, list_rows
from tests.support.storage import install_segment, run_maintenance

ZONES = [
    "UTC",
    "Europe/Oslo",
    "Asia/Kolkata",
    "Asia/Kathmandu",
    "America/St_Johns",
    # Its clocks change by 30 minutes.
    "Australia/Lord_Howe",
    "Pacific/Chatham",
    # Its clocks change at midnight.
    "America/Santiago",
]
# Readings surround these days: changes of clocks, ends of months and of the tiers' periods.
DATES = ["2025-12-08", "2026-01-01", "2026-03-08", "2026-03-29", "2026-04-05", "2026-04-07"]
LAST_DATES = ["2026-04-20", "2026-05-01"]
PATTERNS = {"day": "%Y%m%d", "week": "%G%V", "month": "%Y%m", "year": "%Y"}
SPECIAL_VALUES = [np.nan, -9999.0, -6999.0, 1e15, -3e200, 1.7e308, np.inf, 500.0]


def parse_date(date):
    return int(np.datetime64(date, "s").astype(int))


@functools.cache
def list_calendar_edges(grid):
    """Return the seconds at which the local date shows a later unit than ever before."""
    zone, pattern = ZoneInfo(grid.zone), PATTERNS[grid.unit]
    seconds = range(parse_date("2024-12-01"), parse_date("2027-02-01"), 900)
    labels = [int(datetime.fromtimestamp(each, zone).strftime(pattern)) for each in seconds]
    return np.array(seconds)[1:][np.diff(np.maximum.accumulate(labels)) > 0]


def find_edges(grid, start, end):
    """Return the edges that enclose `[start, end)`, without the grid's own arithmetic."""
    if isinstance(grid, FixedGrid):
        return np.arange(start - (start - grid.origin) % grid.step, end + grid.step, grid.step)
    edges = list_calendar_edges(grid)
    return edges[edges.searchsorted(start, "right") - 1 : edges.searchsorted(end) + 1]


class History:
    """Three sensors, of which one changes its device. Every stored second has a known sample."""

    def __init__(self, store, seed):
        self.rng, self.random, self.store = np.random.default_rng(seed), random.Random(seed), store
        days = [*self.random.sample(DATES, 3), self.random.choice(LAST_DATES)]
        self.periods = []
        for day in map(parse_date, days):
            margins = [self.random.randrange(DAY_SECONDS, 2 * DAY_SECONDS) for _ in range(2)]
            add_range(self.periods, day - margins[0], day + margins[1])
        self.start, self.end = self.periods[0][0], self.periods[-1][1]
        self.seconds = np.concatenate([np.arange(*period) for period in self.periods])
        change = self.choose_second()
        self.sensors = [
            create_sensor("plain", "x", 0),
            create_sensor("limited", "x", 1, error_bound=0.003, valid_min=-20.0, valid_max=30.0),
            create_sensor("changed", "x", 2, valid_until=change),
            create_sensor("changed", "x", 3, valid_from=change, error_bound=0.5),
        ]
        self.symbols = [self.generate_symbols(sensor) for sensor in self.sensors]
        self.harness = DeliveryHarness(self.sensors, store)
        self.summary = self.harness.summaries["x"]
        self.flags = []
        self.harness.commit_records("x", *(SeriesStart(each, self.start) for each in range(4)))

    def choose_second(self):
        second = int(self.rng.choice(self.seconds))
        aligned = second - second % self.random.choice([1, 1, 300, HOUR_SECONDS, DAY_SECONDS])
        return max(aligned, self.start + 1)

    def choose_ranges(self, count):
        ranges = []
        for start in (self.choose_second() for _ in range(count)):
            length = self.random.choice([1, 7, 300, 1000, HOUR_SECONDS, 20_000])
            for part in clip_ranges(self.periods, start, min(start + length, self.end - 1)):
                add_range(ranges, *part)
        return ranges

    def generate_symbols(self, sensor):
        values = np.cumsum(self.rng.normal(0, 0.04, self.seconds.size))
        for start, end in self.choose_ranges(25):
            values[self.locate_range(start, end)] = self.random.choice(SPECIAL_VALUES)
        return quantize_values(values, sensor.error_bound)

    def locate_range(self, start, end):
        return slice(*self.seconds.searchsorted([start, end]))

    def get_symbols(self, address, start, end):
        return self.symbols[address][self.locate_range(start, end)]

    def write_archive(self):
        """Write segments as an earlier release left them: with gaps, and without tiers."""
        covered = {each: subtract_ranges(self.periods, self.choose_ranges(12)) for each in range(4)}
        length = self.random.choice([1, 10]) * DAY_SECONDS
        last_day = self.end - self.end % DAY_SECONDS
        periods = [
            *split_range(self.start - self.start % length, last_day - last_day % length, length),
            *split_range(last_day - last_day % length, last_day, DAY_SECONDS),
            *split_range(last_day, self.end + -self.end % HOUR_SECONDS),
        ]
        for period in periods:
            install_segment(self.store, "x", self.sensors, period, covered, self.get_symbols)
        self.store.rebuild_coverage("x")
        self.summary.covered = covered

    def backfill_gaps(self, *, is_committed):
        """Store parts of gaps. Unless they are committed, no majority has them."""
        blocks = []
        for address in range(4):
            gaps = subtract_ranges(self.periods, self.summary.covered[address])
            for start, end in self.random.sample(gaps, min(len(gaps), 3)):
                start = self.random.choice([start, self.random.randrange(start, end)])
                for part in split_range(start, min(end, start + 2000)):
                    symbols = self.get_symbols(address, *part)
                    blocks.append(Block(address, *part, pack_symbols(symbols)))
        if is_committed:
            self.harness.commit_records("x", *blocks)
        else:
            self.store.write({"x": blocks})

    def add_flags(self):
        for start, end in self.choose_ranges(6):
            sensor_id = self.random.choice(self.sensors).sensor_id
            self.flags.append(Annotation("", "flag", sensor_id, "dam-x", start, end, "", "", 0))

    def edit_valid_ranges(self):
        for address in self.random.sample(range(4), 2):
            low, high = self.random.choice([(None, None), (-5.0, 5.0), (-1e300, None), (None, 0.0)])
            self.sensors[address] = replace(self.sensors[address], valid_min=low, valid_max=high)
        self.sensors = self.sensors.copy()
        self.harness.catalog = Catalog(group_by_link(self.sensors), generation=2)
        self.harness.replace_owner()

    def list_samples(self, sensor):
        """Return the committed seconds of an installation, their values, and which are valid."""
        is_included = np.zeros(self.seconds.size, bool)
        for each in clip_ranges(
            self.summary.covered[sensor.address],
            sensor.valid_from or self.start,
            sensor.valid_until or self.end,
        ):
            is_included[self.locate_range(*each)] = True

        def quantize(*samples):
            symbols = quantize_values(np.array(samples), sensor.error_bound)
            return reconstruct_values(symbols, sensor.error_bound)

        values = reconstruct_values(self.symbols[sensor.address], sensor.error_bound)
        is_valid = values <= quantize(np.inf if sensor.valid_max is None else sensor.valid_max)
        if sensor.valid_min is None:
            is_valid &= ~np.isin(values, quantize(*ERROR_CODES))
        else:
            is_valid &= values >= quantize(sensor.valid_min)
        for flag in self.flags:
            if flag.sensor_id == sensor.sensor_id:
                is_valid[self.locate_range(flag.start, flag.end)] = False
        return self.seconds[is_included], values[is_included], is_valid[is_included]

    def choose_grid(self):
        if self.random.random() < 0.6:
            return CalendarGrid(
                self.random.choice(["day", "month", *PATTERNS]), self.random.choice(ZONES)
            )
        step = self.random.choice([900, 1001, 3600, 43_200, 86_400, 315_300, 315_360, 10**7])
        return FixedGrid(step, self.random.choice([0, 0, self.start]))

    def check_queries(self, count):
        samples = {}
        for sensor_id, group in itertools.groupby(self.sensors, lambda each: each.sensor_id):
            parts = zip(*map(self.list_samples, group), strict=True)
            samples[sensor_id] = [np.concatenate(each) for each in parts]
        for _ in range(count):
            grid, (start, end) = self.choose_grid(), (self.start, self.end)
            if self.random.random() < 0.5:
                start, end = sorted([self.choose_second(), self.choose_second()])
                end += 1
            plan = self.harness.plan_query(
                start, end, grid, annotations=AnnotationIndex(self.flags)
            )
            table = pa.Table.from_batches(self.harness.execute_query(plan))
            rows, edges = list_rows([table]), find_edges(grid, start, end)
            for sensor_id, columns in samples.items():
                actual = np.array([row[1:] for row in rows if row[0] == sensor_id], float)
                expected = compute_expected(*columns, edges, start, end)
                message = f"{sensor_id=}, {grid=}, {start=}, {end=}"
                exact = [0, 1, 3, 4, 5, 6, 7, 8]
                np.testing.assert_array_equal(actual[:, exact], expected[:, exact], message)
                np.testing.assert_allclose(
                    actual[:, 2], expected[:, 2], 1e-9, 1e-9, err_msg=message
                )


def compute_expected(seconds, values, is_valid, edges, start, end):
    rows = np.full((edges.size - 1, 9), np.nan)
    bounds = seconds.searchsorted(edges.clip(start, end))
    rows[:, 0], rows[:, 4:] = edges[:-1], 0
    rows[:, 6] = np.diff(edges.clip(start, end)) - np.diff(bounds)
    for index in np.flatnonzero(np.diff(bounds)):
        part = slice(bounds[index], bounds[index + 1])
        valid, missing_count = values[part][is_valid[part]], np.isnan(values[part]).sum()
        ok_count = part.stop - part.start - missing_count
        rows[index, [4, 5, 8]] = ok_count, missing_count, ok_count - valid.size
        if valid.size:
            rows[index, 1:4] = valid.min(), (valid / valid.size).sum(), valid.max()
    return rows


@pytest.mark.parametrize("seed", range(8))
def test_aggregates_equal_those_of_the_samples_at_every_stage(tmp_path, seed):
    with closing(Store(tmp_path)) as store:
        history, clock = History(store, seed), itertools.count(1000, 1000)

        def run_passes():
            assert run_maintenance(store, next(clock), history.sensors).failure_count == 0

        def compact_segments():
            run_maintenance(store, 10**6 + next(clock), history.sensors)

        history.write_archive()
        changes = [
            lambda: history.backfill_gaps(is_committed=True),
            lambda: history.backfill_gaps(is_committed=False),
            history.add_flags,
            history.edit_valid_ranges,
            compact_segments,
            run_passes,
        ] * 2
        history.random.shuffle(changes)
        first_pass = [lambda: Archiver(store).run_pass({"x": history.sensors}, 0)]
        for change in [lambda: None, *first_pass, run_passes, *changes, compact_segments]:
            change()
            history.check_queries(5)
        assert store.archive.tiers.find_current_sets(store.archive.get_catalog("x"), 0, history.end)
