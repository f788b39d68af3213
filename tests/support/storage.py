"""Builders of blocks and stores, and disk damage, for tests of the storage package."""

from pathlib import Path

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import ABSENT
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block
from rokstad.series.reads import SeriesStore
from rokstad.storage.archiver import Archiver
from rokstad.storage.coverage import DAY_SECONDS, clip_ranges
from rokstad.storage.files import create_staging_directory
from rokstad.storage.segment_writer import SegmentPlan, write_segment
from rokstad.storage.store import Store

LINK = "dam/1 '007'"
SENSORS = [SensorInfo(f'=s/"{address:03}"', "dam", LINK, "strain") for address in range(70)]
# A multiple of every segment period.
START = 20_000 * DAY_SECONDS


def generate_symbols(sensor_count: int, second_count: int, seed: int = 0) -> IntArray:
    """Return noisy symbols of shape [sensors, seconds]."""
    return np.random.default_rng(seed).integers(-60, 60, (sensor_count, second_count))


def create_block(address: int, start: int, symbols: IntArray) -> Block:
    """Return the block of `symbols` from `start`."""
    return Block(address, start, start + len(symbols), pack_symbols(symbols))


def write_symbols(
    store: Store, symbols: IntArray, start: int = START, *, link: str = LINK, length: int = 580
) -> None:
    """Write `symbols` in one transaction per `length` seconds."""
    for offset in range(0, symbols.shape[1], length):
        rows = enumerate(symbols[:, offset : offset + length])
        store.write({link: [create_block(address, start + offset, row) for address, row in rows]})


def run_maintenance(store: Store, now: float = 0, sensors=SENSORS) -> Archiver:
    """Seal every hour, then run passes until no work is due."""
    archiver = Archiver(store)
    inventory = dict.fromkeys(store.get_links(), sensors)
    archiver.run_pass(inventory, now - 120)
    while archiver.run_pass(inventory, now):
        pass
    return archiver


def flip_bit(path: Path, offset: int, bit: int = 0) -> None:
    """Invert one bit of a file in place. A negative `offset` counts from the end."""
    with path.open("r+b") as file:
        position = file.seek(offset, 2 if offset < 0 else 0)
        value = file.read(1)[0]
        file.seek(position)
        file.write(bytes([value ^ (1 << bit)]))


def check_covered_symbols(store: Store, symbols: IntArray) -> int:
    """Assert that exactly the covered seconds read back, as `symbols`. Return their number."""
    expected = np.full_like(symbols, ABSENT)
    for address, ranges in store.get_summary(LINK).covered.items():
        for start, end in ranges:
            assert START <= start < end <= START + symbols.shape[1]
            seconds = slice(start - START, end - START)
            expected[address, seconds] = symbols[address, seconds]
    ranges = [(address, START, START + symbols.shape[1]) for address in range(len(symbols))]
    assert np.array_equal(store.read_ranges(LINK, ranges), expected.ravel())
    return int((expected != ABSENT).sum())


def read_rollups(store, addresses, start, end, step):
    """Return the rollups of `LINK` with no value taken as invalid."""
    sensors = [replace(SENSORS[each], address=each, valid_min=-np.inf) for each in addresses]
    edges = np.append(np.arange(start, end, step), end)
    return SeriesStore(store, LINK).read_rollups(sensors, edges, [[(start, end)]] * len(sensors))


def install_segment(store, link, sensors, period, covered, get_symbols):
    """Seal the part of `covered` within `period`, from `get_symbols(address, start, end)`."""
    clipped = {address: clip_ranges(ranges, *period) for address, ranges in covered.items()}
    if coverage := {address: ranges for address, ranges in clipped.items() if ranges}:
        with create_staging_directory(store.directory) as directory:
            segment = write_segment(
                directory,
                SegmentPlan(link, sensors, period, coverage),
                lambda _, runs: np.concatenate([get_symbols(*run) for run in runs]),
                now=0,
            )
            store.archive.get_catalog(link).install_segment(segment, directory)
