import shutil
import sqlite3
from contextlib import closing
from functools import partial

import numpy as np
import pytest

from rokstad.protocol.rates import INITIAL_RATE, Epoch
from rokstad.protocol.records import (
    Block,
    LinkSummary,
    LostRange,
    RateRecord,
    SeriesStart,
    StateRecord,
)
from rokstad.storage.archiver import Archiver
from rokstad.storage.database import DATABASE_NAME, compute_application_id
from rokstad.storage.errors import (
    DiskFullError,
    StorageError,
    SyncFailedError,
    UnsupportedFormatError,
)
from rokstad.storage.store import MAX_READ_SYMBOLS, Store
from tests.support.storage import (
    LINK,
    START,
    check_covered_symbols,
    create_block,
    generate_symbols,
    read_rollups,
    run_maintenance,
    write_symbols,
)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_records_merge_in_any_order_and_survive_a_restart(store, order, is_sealed):
    rate, state = RateRecord(1, (2, 0), INITIAL_RATE, None), StateRecord("k", (2, 0), b"new")
    records = [
        *(rate, RateRecord(1, (1, 9), INITIAL_RATE, INITIAL_RATE)),
        *(state, StateRecord("k", (1, 9), b"old")),
        *(SeriesStart(1, 5), SeriesStart(1, 7), LostRange(1, 5, 8), LostRange(1, 8, 10)),
        *(create_block(1, 10, np.arange(55)), create_block(1, 10, np.arange(300))),
    ]
    for number, record in list(enumerate(records, 1))[::order]:
        store.write({LINK: [record]}, {LINK: Epoch(number, 7)})
    if is_sealed:
        run_maintenance(store)
    expected = LinkSummary({1: [(10, 310)]}, {1: [(5, 10)]}, {1: 5}, {1: rate}, {"k": state})
    assert store.get_summary(LINK) == expected
    store.close()
    with closing(Store(store.directory)) as reopened:
        assert reopened.get_summary(LINK) == expected
        assert reopened.get_epoch(LINK) == Epoch(10, 7)
        assert reopened.read_blocks(LINK, [(1, 0, 1000)]) == records[-1:]


def test_commits_are_synced(store):
    writer = store.log.database._writer
    assert writer.execute("PRAGMA journal_mode").fetchall() == [("wal",)]
    assert writer.execute("PRAGMA synchronous").fetchall() == [(2,)]


def test_summary_is_a_copy(store):
    write_symbols(store, generate_symbols(1, 10))
    store.get_summary(LINK).covered[0].clear()
    assert store.get_summary(LINK).covered == {0: [(START, START + 10)]}


def test_snapshot_restores_an_earlier_state():
    store, symbols = Store(None), generate_symbols(2, 100)
    write_symbols(store, symbols[:, :40])
    snapshot = store.take_snapshot()
    write_symbols(store, symbols)
    restored = Store(None, snapshot=snapshot)
    assert check_covered_symbols(restored, symbols) == 80
    write_symbols(restored, symbols)
    assert check_covered_symbols(restored, symbols) == 200


def test_block_reads_are_bounded_and_oldest_first(store):
    write_symbols(store, generate_symbols(2, 9000))
    blocks = store.read_blocks(LINK, [(1, 0, 1 << 62), (0, 0, 1 << 62)], max_readings=7300)
    assert [(block.stream_id, block.start - START, block.end - START) for block in blocks] == [
        (0, 0, 3600),
        (1, 0, 3600),
        (0, 3600, 3700),
    ]


def test_oversized_reads_are_refused(store):
    with pytest.raises(ValueError, match="at most"):
        store.read_ranges(LINK, [(0, 0, MAX_READ_SYMBOLS + 1)])
    with pytest.raises(ValueError, match="at most"):
        read_rollups(store, [0], 0, 1 << 23, 1)


@pytest.mark.parametrize(
    "block",
    [
        Block(0, 0, 2, b"\0"),
        Block(0, 0, 1, b"\x80"),
        Block(-1, 0, 1, b"\0"),
        Block(0, 1 << 62, (1 << 62) + 1, b"\0"),
    ],
)
def test_invalid_block_fails_the_whole_write(store, block):
    with pytest.raises(ValueError, match=r"payload|out of range"):
        store.write({"other": [SeriesStart(0, 0)], LINK: [block]})
    assert store.get_links() == []


def test_full_disk_fails_the_whole_write_until_space_is_free(store):
    symbols = generate_symbols(1, 500)
    records = {f"link-{index}": [create_block(0, START, symbols[0])] for index in range(1000)}
    # The first statement of the transaction fits, and a later one does not.
    store.log.database._writer.execute("PRAGMA max_page_count = 100").fetchall()
    with pytest.raises(DiskFullError):
        store.write(records, {LINK: Epoch(1, 1)})
    assert (store.get_links(), store.get_epoch(LINK)) == ([], Epoch(0, 0))
    assert list(store.log.database.scan_rows()) == []
    store.log.database._writer.execute("PRAGMA max_page_count = 10000").fetchall()
    store.write(records)
    assert len(list(store.log.database.scan_rows())) == len(store.get_links()) == 1000


@pytest.mark.parametrize("failing_statement", ["INSERT", "PRAGMA wal_checkpoint(PASSIVE)"])
def test_failed_fsync_refuses_writes_until_the_store_is_reopened(
    tmp_path, monkeypatch, failing_statement
):
    errors = [sqlite3.OperationalError("disk I/O error")]
    errors[0].sqlite_errorcode = sqlite3.SQLITE_IOERR_FSYNC

    class FailingConnection(sqlite3.Connection):
        def execute(self, statement, *parameters):
            if errors and statement.startswith(failing_statement):
                raise errors.pop()
            return super().execute(statement, *parameters)

    monkeypatch.setattr(sqlite3, "connect", partial(sqlite3.connect, factory=FailingConnection))
    with closing(Store(tmp_path)) as store:
        with pytest.raises(SyncFailedError):
            store.write({LINK: [StateRecord("key", (1, 1), bytes(5 << 20))]})
        with pytest.raises(StorageError, match="fsync failed"):
            store.write({}, {LINK: Epoch(1, 1)})
        assert store.get_links() == []
    with closing(Store(tmp_path)) as store:
        store.write({}, {LINK: Epoch(1, 1)})
        assert store.get_epoch(LINK) == Epoch(1, 1)


def test_wal_shrinks_after_a_long_read_transaction(store):
    def write_mebibytes(count):
        for _ in range(count):
            store.write({LINK: [StateRecord("key", (1, 1), bytes(1 << 20))]})
        return (store.directory / f"{DATABASE_NAME}-wal").stat().st_size >> 20

    assert write_mebibytes(10) <= 5
    with closing(sqlite3.connect(store.directory / DATABASE_NAME)) as reader:
        reader.executescript("BEGIN; SELECT count(*) FROM log")
        assert write_mebibytes(10) >= 10
    assert write_mebibytes(2) <= 5


def test_open_read_transaction_does_not_block_writes(store):
    database = store.log.database
    with database._reader_lock:
        database._reader.execute("BEGIN")
        database._reader.execute("SELECT * FROM log").fetchall()
        write_symbols(store, generate_symbols(1, 10))
    assert store.get_links() == [LINK]


def test_dropped_link_stays_dropped(store):
    symbols = generate_symbols(2, 200)
    for link in (LINK, "../other"):
        write_symbols(store, symbols[:, :100], link=link)
        run_maintenance(store)
        write_symbols(store, symbols, link=link)
    store.write({}, {"../other": Epoch(1, 1)})
    store.drop_link("../other")
    assert store.get_links() == [LINK]
    Archiver(store).run_pass({}, now=0)
    directories = {path.parent.name for path in store.directory.rglob("*.parquet")}
    assert directories == {store.archive.get_catalog(LINK).directory.name}
    store.close()
    with closing(Store(store.directory)) as reopened:
        assert (reopened.get_links(), reopened.get_epoch("../other")) == ([LINK], Epoch(0, 0))
        assert check_covered_symbols(reopened, symbols) == symbols.size


def test_restart_during_the_deletion_of_a_dropped_link_keeps_newer_records(store, tmp_path):
    symbols = generate_symbols(2, 200)
    for offset in range(150):
        block = create_block(0, START + offset, symbols[0, offset : offset + 1])
        store.write({LINK: [block], "other": [block]}, {LINK: Epoch(1, 1)})
    store.drop_link(LINK)
    store.write({LINK: [create_block(1, START, symbols[1])]}, {LINK: Epoch(2, 1)})
    restored_counts = []
    for index in range(4):
        with closing(Store(shutil.copytree(store.directory, tmp_path / str(index)))) as restarted:
            assert restarted.get_epoch(LINK) == Epoch(2, 1)
            assert restarted.get_summary(LINK).covered[1] == [(START, START + 200)]
            assert restarted.get_summary("other").covered == {0: [(START, START + 150)]}
            restored_counts.append(check_covered_symbols(restarted, symbols) - 200)
        store.delete_released_entries()
    assert restored_counts == [150, 86, 22, 0]


def test_directory_is_locked(store):
    with pytest.raises(StorageError, match="in use"):
        Store(store.directory)


def test_other_format_version_is_refused_and_kept(store):
    store.close()
    with closing(sqlite3.connect(store.directory / DATABASE_NAME)) as connection:
        connection.execute("PRAGMA user_version = 4")
        connection.execute(f"PRAGMA application_id = {compute_application_id(4)}")
    with pytest.raises(UnsupportedFormatError, match="must be 3, got 4"):
        Store(store.directory)
    assert not (store.directory / "quarantine").exists()
