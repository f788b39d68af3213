"""A write completes while another operation is suspended in its long step, and neither is lost."""

import itertools
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest

from rokstad.codec.quantizer import ABSENT
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LostRange, StateRecord
from rokstad.storage import archiver
from rokstad.storage.batches import pack_records
from rokstad.storage.compressed_rows import CompressedRows
from rokstad.storage.database import Database
from rokstad.storage.row_id_set import RowIdSet
from rokstad.storage.store import Store
from rokstad.storage.stored_link import StoredLink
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

# Only a failing test waits this long.
DEADLOCK_TIMEOUT_SECONDS = 60
SYMBOLS = generate_symbols(2, 900)
RANGES = [(0, START, START + 600)]


@contextmanager
def suspend_operation(operation, owner, function_name):
    """Run the body while `operation` waits in its first call of `owner.function_name`."""
    is_suspended, may_resume = threading.Event(), threading.Event()
    function, call_indices = getattr(owner, function_name), itertools.count()

    def call_function(*arguments, **options):
        if next(call_indices) == 0:
            is_suspended.set()
            assert may_resume.wait(DEADLOCK_TIMEOUT_SECONDS), f"{function_name} blocked the body"
        return function(*arguments, **options)

    with pytest.MonkeyPatch.context() as patch, ThreadPoolExecutor(1) as executor:
        patch.setattr(owner, function_name, call_function)
        future = executor.submit(operation)
        try:
            assert is_suspended.wait(DEADLOCK_TIMEOUT_SECONDS), f"{function_name} was not called"
            yield future
        finally:
            may_resume.set()
        future.result()


def delete_other_link(store):
    store.drop_link("other")
    archiver.Archiver(store).run_pass({}, now=0)


OPERATIONS = {
    "index read": (
        lambda store: store.read_ranges(LINK, RANGES),
        CompressedRows,
        "decompress_rows",
    ),
    "row read": (lambda store: store.read_ranges(LINK, RANGES), Database, "read_values"),
    "summary": (lambda store: store.get_summary(LINK), StoredLink, "build_summary"),
    "rollups": (
        lambda store: read_rollups(store, [0], START, START + 600, 300),
        StoredLink,
        "build_summary",
    ),
    "coverage rebuild": (lambda store: store.rebuild_coverage(LINK), Database, "read_values"),
    "metadata rewrite": (lambda store: store.rewrite_metadata(LINK), StoredLink, "build_summary"),
    "index release": (
        lambda store: store.log.release_hour(LINK, START, 0),
        CompressedRows,
        "decompress_rows",
    ),
    "seal": (run_maintenance, archiver, "write_segment"),
    "compaction": (lambda store: [run_maintenance(store, now) for now in (0, 9000)], os, "unlink"),
    "file removal": (delete_other_link, shutil, "rmtree"),
    "row selection": (delete_other_link, RowIdSet, "list_highest_ids"),
}


@pytest.fixture(autouse=True)
def fill_store(store):
    for link in (LINK, "other"):
        write_symbols(store, SYMBOLS[:, :300], link=link)
    run_maintenance(store)
    for link in (LINK, "other"):
        write_symbols(store, SYMBOLS[:, :600], link=link)
    store.write({LINK: [LostRange(5, 0, 1)]}, {LINK: Epoch(1, 1)})


@pytest.mark.parametrize("name", OPERATIONS)
def test_write_completes_during_another_operation(store, name):
    operation, owner, function_name = OPERATIONS[name]
    state = StateRecord("key", (2, 0), b"value")

    def check_records(checked_store):
        summary = checked_store.get_summary(LINK)
        assert (summary.lost, summary.states) == ({5: [(0, 2)]}, {"key": state})
        assert checked_store.get_epoch(LINK) == Epoch(2, 1)
        assert check_covered_symbols(checked_store, SYMBOLS) == SYMBOLS.size

    with suspend_operation(lambda: operation(store), owner, function_name):
        write_symbols(store, SYMBOLS)
        store.write({LINK: [LostRange(5, 1, 2), state]}, {LINK: Epoch(2, 1)})
    assert not store.delete_released_entries()
    check_records(store)
    store.close()
    with closing(Store(store.directory)) as reopened:
        check_records(reopened)


@pytest.mark.parametrize(
    "name", ["summary", "coverage rebuild", "metadata rewrite", "index release", "seal"]
)
def test_suspended_operation_does_not_restore_a_dropped_link(store, name):
    operation, owner, function_name = OPERATIONS[name]
    damaged_links = []
    store.add_damage_listener(damaged_links.append)
    with suspend_operation(lambda: operation(store), owner, function_name):
        store.drop_link(LINK)
    assert not store.delete_released_entries()
    assert (store.get_links(), store.log.list_hours(LINK), damaged_links) == (["other"], {}, [])
    store.close()
    with closing(Store(store.directory)) as reopened:
        assert reopened.get_links() == ["other"]


def test_read_during_a_drop_reports_no_damage(store):
    operation, owner, function_name = OPERATIONS["row read"]
    with suspend_operation(lambda: operation(store), owner, function_name) as read:
        store.drop_link(LINK)
        assert not store.delete_released_entries()
    assert (read.result() == ABSENT).all()
    assert store.log.damaged_entry_count == 0


def test_drop_neither_commits_nor_syncs_nor_reads_an_index(store, monkeypatch):
    # The writer thread executes a drop, so all of its work delays the next write.
    monkeypatch.delattr(Database, "change_rows")
    monkeypatch.delattr(CompressedRows, "decompress_rows")
    monkeypatch.delattr(os, "fsync")
    store.drop_link(LINK)
    assert store.get_links() == ["other"]


@pytest.mark.parametrize("has_archiver", [False, True])
def test_write_merges_a_summary_only_without_an_archiver(store, monkeypatch, has_archiver):
    batch = pack_records(create_block(address, START, SYMBOLS[0, :1]) for address in range(1000))
    merged_links = []
    for _ in range(20):
        with monkeypatch.context() as patch:
            patch.setattr(StoredLink, "build_summary", lambda link: merged_links.append(link))
            store.write({"dense": batch})
        if has_archiver:
            archiver.Archiver(store).run_pass({}, now=0)
    assert bool(merged_links) != has_archiver
