"""Aggregates of long periods, which come from the inputs' statistics wherever those suffice."""

import asyncio

import msgspec
import numpy as np
import pytest

from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.delivery import computed_scans, computed_tiers
from rokstad.delivery.annotations import Annotation
from rokstad.delivery.grids import CalendarGrid, FixedGrid
from rokstad.delivery.serving.service import AnnotationLog
from rokstad.protocol.inventory import Formula, SensorInfo
from rokstad.protocol.records import SeriesStart
from tests.support.delivery import create_block
from tests.support.entries import EntryNode, list_rows

START, LENGTH = 1_766_000_123, 5 * 86_400
FLAGGED = slice(100_000, 130_000)
# By id: the expression, the same in NumPy, and the greatest fraction of rows that is scanned.
FORMULAS = {
    "polynomial": ('3e-7 * "P" ^ 2 - 0.18 * "P"', lambda p, t: 3e-7 * p**2 - 0.18 * p, 0.05),
    "compensated": ('-0.18 * "P" + 0.04 * "T"', lambda p, t: -0.18 * p + 0.04 * t, 0.5),
    "weir": ('max("P" - 8705, 0) ^ 2.5', lambda p, t: np.maximum(p - 8705, 0) ** 2.5, 1),
    "root": ('sqrt("P" - 8700) / "T"', lambda p, t: np.sqrt(p - 8700) / t, 1),
    "wave": ('sin("P")', lambda p, t: np.sin(p), 1),
}


def generate_inputs():
    generator, seconds = np.random.default_rng(5), np.arange(LENGTH)
    digits = 8700 + 30 * np.sin(seconds / 40_000) + generator.normal(0, 0.1, LENGTH)
    temperatures = 6 + np.cos(seconds / 14_000) + generator.normal(0, 0.05, LENGTH)
    digits[generator.integers(LENGTH, size=4)] = np.nan
    temperatures[generator.integers(LENGTH, size=4)] = -9999
    return [reconstruct_values(quantize_values(each)) for each in (digits, temperatures)]


async def read_aggregates(sensor_id, inputs, grid):
    formulas = (Formula(FORMULAS[sensor_id][0]),)
    sensors = [SensorInfo(name, "dam", name, "gauge") for name in "PT"]
    node = EntryNode([*sensors, SensorInfo(sensor_id, "dam", "", "computed", formulas=formulas)])
    period = START + FLAGGED.start, START + FLAGGED.stop
    flag = Annotation("1", "flag", sensor_id, "dam", *period, "fault", "kari", 0)
    log = msgspec.msgpack.encode(AnnotationLog(annotations=(flag,)))
    node.context.configuration.documents["annotations"] = log
    for link, values in zip("PT", inputs, strict=True):
        blocks = [create_block(0, START + i, values[i:][:3600]) for i in range(0, LENGTH, 3600)]
        await node.write_records(link, [SeriesStart(0, START), *blocks])
    return await node.read_table(sensor_id, grid=grid)


@pytest.mark.parametrize("sensor_id", FORMULAS)
@pytest.mark.parametrize("grid", [FixedGrid(150_001), CalendarGrid("day", "Europe/Oslo")])
def test_aggregates(sensor_id, grid, monkeypatch):
    scanned_counts, divide_tasks = [], computed_scans._group_tasks

    def count_tasks(tasks):
        scanned_counts.extend(span.end - span.start for _, span in tasks)
        return divide_tasks(tasks)

    monkeypatch.setattr(computed_scans, "_group_tasks", count_tasks)
    monkeypatch.setattr(computed_tiers, "_MAX_SCANNED_READINGS", 0)
    digits, temperatures = inputs = generate_inputs()
    table = asyncio.run(read_aggregates(sensor_id, inputs, grid))

    _, function, max_fraction = FORMULAS[sensor_id]
    with np.errstate(invalid="ignore"):
        temperatures = np.where(temperatures < -9000, np.nan, temperatures)
        expected, shifted = (function(digits + offset, temperatures) for offset in (0, 0.05))
    expected[FLAGGED] = np.nan
    rows = list_rows(table, "min", "mean", "max", "ok_count", "invalid_count", "no_reading_count")
    edges = [0, *(row[1] - START for row in rows[1:]), LENGTH]
    for index, (*_, minimum, mean, maximum, ok_count, invalid_count, missing_count) in enumerate(
        rows
    ):
        seconds = slice(*edges[index : index + 2])
        values = expected[seconds][~np.isnan(expected[seconds])]
        assert ok_count - invalid_count == values.size
        assert missing_count == np.isnan(digits[seconds]).sum() == len(digits[seconds]) - ok_count
        if values.size:
            assert (minimum, maximum) == pytest.approx((values.min(), values.max()), rel=1e-12)
            assert abs(mean - values.mean()) <= 0.01 * np.nanmean(abs(shifted - expected)[seconds])
    assert sum(scanned_counts) <= max_fraction * LENGTH
