"""Damaged bytes may remove data from a replica, but must never change it."""

import errno
import itertools
import os
import random
import shutil
from contextlib import closing, suppress

import pytest

from rokstad.protocol.rates import INITIAL_RATE, Epoch
from rokstad.protocol.records import RateRecord, SeriesStart
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS
from rokstad.storage.database import DATABASE_NAME
from rokstad.storage.errors import DamagedDataError, StorageError
from rokstad.storage.store import Store
from tests.support.storage import (
    LINK,
    START,
    check_covered_symbols,
    create_block,
    flip_bit,
    generate_symbols,
    read_rollups,
    run_maintenance,
    write_symbols,
)

RATE = RateRecord(0, (3, 4), INITIAL_RATE, None)
EPOCH = Epoch(3, 99)


def check_damaged_store(directory, symbols):
    """Assert that the store serves only true facts, and that a repair completes it."""
    with closing(Store(directory)) as store:
        assert store.get_links() in ([], [LINK])
        assert store.get_epoch(LINK) in (EPOCH, Epoch(0, 0))
        assert store.get_summary(LINK).rates in ({}, {0: RATE})
        with suppress(DamagedDataError):
            read_rollups(store, [0, 1], START, START + 900, 300)
        with suppress(DamagedDataError):
            check_covered_symbols(store, symbols)
        rollups = read_rollups(store, [0, 1], START, START + 900, 300)
        assert check_covered_symbols(store, symbols) == rollups.count.sum()
        store.write({LINK: [RATE]})
        write_symbols(store, symbols, length=900)
        assert check_covered_symbols(store, symbols) == symbols.size
        return read_rollups(store, [0, 1], START, START + 900, 300).mean


def create_small_store(directory):
    symbols = generate_symbols(2, 900)
    with closing(Store(directory)) as store:
        write_symbols(store, symbols[:, :300])
        run_maintenance(store)
        write_symbols(store, symbols, length=10)
        store.write({LINK: [RATE, SeriesStart(0, START)]}, {LINK: EPOCH})
    return symbols


@pytest.mark.parametrize(
    ("pattern", "max_offset"),
    [
        (DATABASE_NAME, 110),
        (DATABASE_NAME, None),
        ("*.readings.parquet", None),
        ("*.rollups.parquet", None),
        ("*.index", None),
        ("manifest", None),
    ],
)
def test_flipped_bit_is_never_served(tmp_path, pattern, max_offset):
    symbols = create_small_store(tmp_path / "original")
    expected_means = check_damaged_store(tmp_path / "original", symbols)
    rng = random.Random(0)
    for trial in range(40):
        directory = shutil.copytree(tmp_path / "original", tmp_path / str(trial))
        [path] = directory.rglob(pattern)
        flip_bit(path, rng.randrange(max_offset or path.stat().st_size), rng.randrange(8))
        assert check_damaged_store(directory, symbols) == pytest.approx(expected_means)


@pytest.mark.parametrize(("marker", "offset"), [(b"PRIMARY KEY", -2), (b"SQLite format", 18)])
def test_flipped_bit_that_sqlite_accepts_is_detected(tmp_path, marker, offset):
    """The first changes the key's type. The second, the write version, makes the file read-only."""
    symbols, path = create_small_store(tmp_path), tmp_path / DATABASE_NAME
    flip_bit(path, path.read_bytes().index(marker) + offset)
    check_damaged_store(tmp_path, symbols)
    assert (tmp_path / "quarantine").exists()


def test_corrupt_database_is_quarantined_and_the_archive_is_kept(tmp_path):
    symbols = create_small_store(tmp_path)
    content = random.Random(0).randbytes(9000)
    (tmp_path / DATABASE_NAME).write_bytes(content)
    with closing(Store(tmp_path)) as store:
        assert store.get_epoch(LINK) == Epoch(0, 0)
        assert check_covered_symbols(store, symbols) == 600
    assert next(tmp_path.glob(f"quarantine/*/{DATABASE_NAME}")).read_bytes() == content


@pytest.mark.parametrize("function_name", ["fsync", "rename"])
def test_interrupted_salvage_is_completed_by_the_next_start(tmp_path, monkeypatch, function_name):
    symbols, real_function = create_small_store(tmp_path / "original"), getattr(os, function_name)
    flip_bit(tmp_path / "original" / DATABASE_NAME, 0)

    def call_or_fail(*arguments):
        if next(remaining_calls, None) is None:
            raise OSError(errno.ENOSPC, "No space left on device")
        real_function(*arguments)

    for call_count in itertools.count():
        directory = shutil.copytree(tmp_path / "original", tmp_path / str(call_count))
        remaining_calls = iter(range(call_count))
        with monkeypatch.context() as patch, suppress(StorageError):
            patch.setattr(os, function_name, call_or_fail)
            Store(directory).close()
        with closing(Store(directory)) as store:
            assert check_covered_symbols(store, symbols) == symbols.size
            assert store.get_epoch(LINK) == EPOCH
        if list(remaining_calls):
            break


def test_log_entry_damaged_while_open_loses_only_its_coverage(tmp_path):
    symbols = create_small_store(tmp_path)
    path = tmp_path / DATABASE_NAME
    offset = path.read_bytes().rindex(create_block(0, 0, symbols[0, 890:]).payload)
    with closing(Store(tmp_path)) as store:
        damaged_links = []
        store.add_damage_listener(damaged_links.append)
        flip_bit(path, offset)
        with pytest.raises(DamagedDataError):
            store.read_blocks(LINK, [(0, START, START + 900)])
        assert damaged_links == [LINK]
        assert check_covered_symbols(store, symbols) == symbols.size - 20


def test_scrub_drops_one_tile_and_a_repair_restores_it(store):
    symbols = generate_symbols(70, HOUR_SECONDS)
    write_symbols(store, symbols)
    run_maintenance(store)
    damaged_links = []
    store.add_damage_listener(damaged_links.append)
    flip_bit(next(store.directory.rglob("*.readings.parquet")), 5000)
    run_maintenance(store, now=DAY_SECONDS)
    assert damaged_links == []
    run_maintenance(store, now=15 * DAY_SECONDS)
    assert damaged_links == [LINK]
    assert len(list(store.directory.glob("quarantine/*/*.readings.parquet"))) == 1
    store.close()
    with closing(Store(store.directory)) as reopened:
        assert check_covered_symbols(reopened, symbols) == symbols[32:].size
        write_symbols(reopened, symbols)
        run_maintenance(reopened)
        assert check_covered_symbols(reopened, symbols) == symbols.size


def test_error_that_is_not_damage_keeps_the_coverage(store):
    symbols = generate_symbols(1, 10)
    write_symbols(store, symbols)
    run_maintenance(store)
    path = next(store.directory.rglob("*.readings.parquet"))
    moved_path = path.rename(store.directory / "moved")
    path.symlink_to(path)
    with pytest.raises(StorageError, match="symbolic links"):
        check_covered_symbols(store, symbols)
    moved_path.replace(path)
    assert check_covered_symbols(store, symbols) == symbols.size
