import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.protocol.records import LinkSummary, LostRange, SeriesStart, StateRecord
from rokstad.storage.archiver import Archiver
from rokstad.storage.coverage import DAY_SECONDS, HOUR_SECONDS
from rokstad.storage.policy import plan_horizon
from rokstad.storage.summary import HORIZON_KEY, encode_horizon, merge_summary
from tests.support.storage import (
    LINK,
    SENSORS,
    START,
    check_covered_symbols,
    create_block,
    generate_symbols,
    read_rollups,
    run_maintenance,
    write_symbols,
)


def list_segment_hours(store):
    return sorted((item.end - item.start) // HOUR_SECONDS for item in store.archive.list_segments())


def test_only_closed_and_idle_hours_are_sealed(store):
    write_symbols(store, generate_symbols(2, HOUR_SECONDS + 200))
    archiver = Archiver(store)
    for now, expected_hours in ((0, []), (10, [1]), (119, [1]), (120, [1, 1])):
        archiver.run_pass({LINK: SENSORS}, now)
        assert list_segment_hours(store) == expected_hours
    assert list(store.log.database.scan_rows()) == []


def test_compaction_bounds_the_file_count_and_absorbs_late_backfill(store):
    symbols = generate_symbols(1, 11 * DAY_SECONDS + 2 * HOUR_SECONDS)
    write_symbols(store, symbols[:, 1000:], START + 1000, length=HOUR_SECONDS)
    run_maintenance(store)
    run_maintenance(store, now=DAY_SECONDS)
    assert list_segment_hours(store) == [1, 1, 24, 240]
    write_symbols(store, symbols[:, :1500])
    run_maintenance(store, now=2 * DAY_SECONDS)
    assert list_segment_hours(store) == [1, 1, 1, 24, 240]
    assert check_covered_symbols(store, symbols) == symbols.size
    paths = store.directory.rglob("*.readings.parquet")
    assert sum(pq.read_metadata(path).num_rows for path in paths) == symbols.size
    run_maintenance(store, now=3 * DAY_SECONDS)
    assert list_segment_hours(store) == [1, 1, 24, 240]
    assert len(list(store.directory.glob("archive/*/*.parquet"))) == 8
    assert check_covered_symbols(store, symbols) == symbols.size


def test_aligned_rollups_do_not_read_symbols(store):
    write_symbols(store, generate_symbols(2, HOUR_SECONDS))
    run_maintenance(store)
    next(store.directory.rglob("*.readings.parquet")).unlink()
    rollups = read_rollups(store, [1], START, START + HOUR_SECONDS, 1800)
    assert rollups.count.tolist() == [[1800, 1800]]


def test_each_sensor_of_a_tile_with_gaps_can_be_read_alone(store):
    symbols = generate_symbols(35, 2 * HOUR_SECONDS)
    offsets = [address * 173 for address in range(len(symbols))]
    blocks = [
        create_block(address, START + offset, symbols[address, offset:])
        for address, offset in enumerate(offsets)
    ]
    store.write({LINK: [*blocks, create_block(0, START + 2 * DAY_SECONDS, symbols[0, :1])]})
    run_maintenance(store)
    run_maintenance(store, now=DAY_SECONDS)
    assert list_segment_hours(store) == [1, 24]
    for block, offset in zip(blocks, offsets, strict=True):
        expected = symbols[block.stream_id, offset:]
        actual = store.read_ranges(LINK, [(block.stream_id, block.start, block.end)])
        np.testing.assert_array_equal(actual, expected)
        rollups = read_rollups(store, [block.stream_id], block.start, block.end, 1001)
        intervals = np.split(reconstruct_values(expected), range(1001, expected.size, 1001))
        np.testing.assert_allclose(rollups.mean[0], list(map(np.mean, intervals)), atol=1e-12)


def test_unknown_address_stays_in_the_log_and_other_links_are_sealed(store):
    symbols = generate_symbols(len(SENSORS) + 1, 10)
    write_symbols(store, symbols)
    write_symbols(store, symbols[:1], link="other")
    # The second pass writes the tiers of the other link, so a third one follows.
    assert run_maintenance(store).failure_count == 2
    assert [segment.link for segment in store.archive.list_segments()] == ["other"]
    assert check_covered_symbols(store, symbols) == symbols.size


def test_reads_are_complete_during_sealing_and_compaction(store):
    symbols = generate_symbols(2, 2 * DAY_SECONDS + HOUR_SECONDS)
    write_symbols(store, symbols, length=HOUR_SECONDS)
    is_finished = threading.Event()

    def read_until_finished():
        while not is_finished.is_set():
            assert check_covered_symbols(store, symbols) == symbols.size
            rollups = read_rollups(store, [0, 1], START, START + 3 * DAY_SECONDS, DAY_SECONDS)
            assert rollups.count.sum() == symbols.size

    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_until_finished) for _ in range(2)]
        try:
            assert run_maintenance(store).failure_count == 0
        finally:
            is_finished.set()
    for reader in readers:
        reader.result()
    assert list_segment_hours(store) == [1, 24, 24]
    assert store.archive.damaged_segment_count == store.log.damaged_entry_count == 0


def test_documented_duckdb_view_returns_the_readings(store, tmp_path, monkeypatch):
    values = np.array([[1.5, np.nan, -2.25, 99_999_999.99], [1e300, -np.inf, 0.0123, -1e8]])
    sensors = [SENSORS[0], replace(SENSORS[1], error_bound=0.001)]
    symbols = [
        quantize_values(row, each.error_bound) for row, each in zip(values, sensors, strict=True)
    ]
    write_symbols(store, np.array(symbols))
    run_maintenance(store, sensors=sensors)
    (tmp_path / "archive").symlink_to(store.directory / "archive")
    manual = (Path(__file__).parents[2] / "docs" / "formats.md").read_text()
    monkeypatch.chdir(tmp_path)
    with duckdb.connect() as connection:
        for statement in re.findall(r"```sql\n(.*?)```", manual, re.DOTALL):
            connection.execute(statement)
        rows = connection.execute(
            "SELECT sensor_id, epoch(timestamp), value FROM readings ORDER BY ALL"
        ).fetchall()
    assert rows == [
        (
            SENSORS[address].sensor_id,
            START + second,
            None if np.isnan(value) else pytest.approx(value, abs=sensors[address].error_bound),
        )
        for (address, second), value in np.ndenumerate(values)
    ]


def test_expired_readings_are_deleted_and_not_resurrected(store):
    symbols = generate_symbols(1, 3 * HOUR_SECONDS)
    write_symbols(store, symbols)
    store.write({LINK: [SeriesStart(0, START - 9), LostRange(0, START - 9, START)]})
    run_maintenance(store)
    stale_summary, horizon = store.get_summary(LINK), START + 2 * HOUR_SECONDS
    store.write({LINK: [StateRecord(HORIZON_KEY, (1, 1), encode_horizon(horizon))]})
    store.write({LINK: [StateRecord(HORIZON_KEY, (2, 1), encode_horizon(START))]})
    write_symbols(store, symbols)
    run_maintenance(store)
    assert len(list(store.directory.rglob("*.readings.parquet"))) == 1
    assert check_covered_symbols(store, symbols) == HOUR_SECONDS
    summary = store.get_summary(LINK)
    assert (summary.series_starts, summary.lost) == ({0: horizon}, {})
    merge_summary(summary, stale_summary)
    merge_summary(stale_summary, store.get_summary(LINK))
    assert summary == stale_summary == store.get_summary(LINK)


@pytest.mark.parametrize(
    ("newest_day", "clock_day", "expected_day"),
    [(40, 40, 10), (40, 9000, 10), (9000, 40, 10), (20, 9000, None), (9000, 20, None)],
)
def test_horizon_needs_both_clocks(newest_day, clock_day, expected_day):
    summary = LinkSummary(covered={0: [(0, newest_day * DAY_SECONDS + 5)]})
    horizon = plan_horizon(summary, retention_days=30, now=clock_day * DAY_SECONDS + 7.5)
    assert horizon == (expected_day and expected_day * DAY_SECONDS)
