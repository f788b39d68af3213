"""Summaries in periods, and their comparison by digests, against plain sets and lists."""

import random
from contextlib import closing

import msgspec
import numpy as np
import pytest

from rokstad.codec.packing import pack_symbols
from rokstad.protocol.rates import INITIAL_RATE
from rokstad.protocol.records import (
    Block,
    ChunkHeader,
    Envelope,
    LinkSummary,
    LogChunk,
    LostRange,
    NewestReading,
    RateRecord,
    SeriesStart,
    StateRecord,
    TimeErrorRange,
)
from rokstad.replication import comparison
from rokstad.storage.checksums import write_document
from rokstad.storage.coverage import HOUR_SECONDS, MAX_SECOND, MIN_SECOND
from rokstad.storage.packed_summary import PERIOD_SECONDS
from rokstad.storage.range_table import RangeTable
from rokstad.storage.store import Store
from rokstad.storage.stored_link import StoredLink
from rokstad.storage.summary import HORIZON_KEY, encode_horizon, merge_records
from tests.support import storage

LINK = "link"
START = 2000 * PERIOD_SECONDS
STREAMS = (0, 1, 7, 1 << 40, (1 << 63) - 1)


def create_block(address, start, end):
    return Block(address, start, end, pack_symbols(np.zeros(end - start, np.int64)))


def draw_record(rng):
    address = rng.randrange(4)
    second = START + rng.randrange(12) * PERIOD_SECONDS + rng.randrange(-20, 20)
    end = rng.randrange(1, 4)
    times = (float(second), float(second))
    return rng.choice(
        [
            *5 * [create_block(address, second, second + rng.randrange(1, 30))],
            LostRange(address, second, second + rng.choice((3, 3 * PERIOD_SECONDS))),
            SeriesStart(address, second),
            NewestReading(address, second, 0),
            Envelope(address, second, second + end, 0, 1, 0, second, True),
            RateRecord(address, (1, second), INITIAL_RATE, None),
            TimeErrorRange(address, second, second + end, end),
            StateRecord(f"key-{address}", (1, second), b""),
            LogChunk(ChunkHeader(f"chunk-{second}", 0, end, times, times), b""),
        ]
    )


def pack_records(*writes):
    with closing(Store(None)) as store:
        for records in writes:
            store.write({LINK: records})
            store.get_packed_summary(LINK)
        return store.get_packed_summary(LINK)


def list_pages(own, other):
    """Return the pages with which `other` answers `own`, and the summary that they reconstruct."""
    pages, end = [], MAX_SECOND
    while end is not None:
        pages.append(comparison.answer_query(other, comparison.build_query(own, end)))
        own, end = comparison.apply_page(own, pages[-1]), pages[-1].next_end
    return pages, own


@pytest.mark.parametrize("base", [MIN_SECOND, -20, MAX_SECOND - 50])
def test_range_tables_agree_with_sets(base):
    rng = random.Random(base)

    def draw_ranges():
        starts = [base + rng.randrange(40) for _ in range(rng.randrange(12))]
        return [(rng.choice(STREAMS), start, start + rng.randrange(11)) for start in starts]

    def expand_ranges(ranges):
        return {(stream, second) for stream, *bounds in ranges for second in range(*bounds)}

    for _ in range(300):
        ranges, removed = draw_ranges(), draw_ranges()
        table = RangeTable.from_ranges(ranges).subtract_table(RangeTable.from_ranges(removed))
        seconds = expand_ranges(ranges) - expand_ranges(removed)
        assert expand_ranges(table.list_ranges()) == seconds
        single_seconds = [(stream, second, second + 1) for stream, second in seconds]
        assert RangeTable.from_ranges(single_seconds).list_ranges() == table.list_ranges()
        parts = [part for _, part in table.split_periods(7)]
        assert sum(part.count_seconds() for part in parts) == len(seconds)
        assert RangeTable.from_tables(parts).build_coverage() == table.build_coverage()


def test_sparse_streams_and_full_periods_are_unpacked_exactly():
    covered = {stream: [(START - 5, START + 400 * PERIOD_SECONDS + 9)] for stream in STREAMS}
    gap = START + 100 * PERIOD_SECONDS
    covered[7] = [(START, gap), (gap + 2 * PERIOD_SECONDS, gap + 9 * PERIOD_SECONDS)]
    summary = LinkSummary(covered, lost={1 << 40: [(3, 4)]})
    packed = StoredLink(summary).build_summary()
    assert packed.unpack_summary() == summary
    assert packed.unpack_coverage(gap - 1, gap + 1)[7] == [(gap - 1, gap)]


@pytest.mark.parametrize("seed", range(20))
def test_packed_summary_depends_only_on_the_set_of_records(seed):
    rng = random.Random(seed)
    records = [draw_record(rng) for _ in range(80)]
    if seed % 2:
        horizon = START + 5 * PERIOD_SECONDS + 3
        records.append(StateRecord(HORIZON_KEY, (1, 1), encode_horizon(horizon)))
    expected = LinkSummary()
    merge_records(expected, records)
    packed = pack_records(records)
    assert packed.unpack_summary() == expected

    parts = []
    for record in records:
        if type(record) is Block:
            cut = rng.randint(record.start, record.end)
            parts += [create_block(record.stream_id, record.start, cut)]
            parts += [create_block(record.stream_id, cut, record.end)]
        else:
            parts.append(record)
    rng.shuffle(parts)
    assert pack_records(*([part] for part in parts)) == packed


@pytest.mark.parametrize("seed", range(10))
def test_rewritten_lost_ranges_survive_a_restart(seed):
    rng = random.Random(seed)
    horizon = StateRecord(HORIZON_KEY, (1, 1), encode_horizon(START + 5 * PERIOD_SECONDS + 3))
    with closing(Store(None)) as store:
        for index in range(4):
            expiry = [horizon] if index == seed % 5 else []
            store.write({LINK: [*(draw_record(rng) for _ in range(60)), *expiry]})
            store.rewrite_metadata(LINK)
            # Obsolete entries that were not deleted are replayed too.
            if rng.random() < 0.5:
                store.erase_released_entries()
            with closing(Store(None, snapshot=store.take_snapshot())) as restarted:
                assert restarted.get_packed_summary(LINK) == store.get_packed_summary(LINK)
        assert store.get_summary(LINK).lost


@pytest.mark.parametrize("seed", range(30))
def test_pages_reconstruct_the_other_summary(seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(comparison, "_PAGE_BYTES", rng.choice((0, 100, 10_000)))
    common, *extras = ([draw_record(rng) for _ in range(rng.choice((0, 2, 60)))] for _ in range(3))
    own, other = (pack_records(common, extra) for extra in extras)
    assert list_pages(own, other)[1] == other


@pytest.mark.parametrize(("period_index", "page_count"), [(364, 1), (0, 2)])
def test_pages_have_only_the_period_that_differs(period_index, page_count):
    def pack_history(missing_index):
        seconds = [START + index * PERIOD_SECONDS for index in range(365) if index != missing_index]
        return pack_records([LostRange(0, second, second + 1) for second in seconds])

    pages, _ = list_pages(pack_history(period_index), pack_history(None))
    starts = [period.start for page in pages for period in page.periods]
    assert (starts, len(pages)) == ([START + period_index * PERIOD_SECONDS], page_count)
    assert not any(page.tables or page.states for page in pages)


@pytest.mark.parametrize("is_released_format", [False, True])
def test_fragmented_segments_keep_their_coverage_encoded(store, is_released_format):
    symbols = storage.generate_symbols(3, 2 * HOUR_SECONDS)
    blocks = [
        storage.create_block(
            address, storage.START + offset, symbols[address, offset : offset + 50]
        )
        for address in range(3)
        for offset in range(address, 2 * HOUR_SECONDS - 100, 100)
    ]
    store.write({storage.LINK: blocks})
    expected = store.get_packed_summary(storage.LINK)
    storage.run_maintenance(store)
    segments = store.archive.list_segments()
    assert [type(each.stored_coverage) for each in segments] == [bytes, bytes]
    store.close()
    if is_released_format:
        rows = [list(msgspec.structs.astuple(each)) for each in segments]
        for row, segment in zip(rows, segments, strict=True):
            row[4] = segment.coverage
        write_document(next(store.directory.glob("archive/*/manifest")), 1, rows)
    with closing(Store(store.directory)) as restarted:
        assert sorted(restarted.archive.list_segments(), key=str) == sorted(segments, key=str)
        assert restarted.get_packed_summary(storage.LINK) == expected
        assert storage.check_covered_symbols(restarted, symbols) == 50 * len(blocks)
