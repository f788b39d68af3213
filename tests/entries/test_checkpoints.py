"""A replica's merged copy of many small writes."""

from contextlib import closing

import pytest

from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.serving import calls
from rokstad.ownership.events import RecordsCommitted
from rokstad.protocol.inventory import SensorInfo
from rokstad.series import entry_checkpoints
from rokstad.series.entry_checkpoints import CheckpointUpdater
from rokstad.storage import derived_files
from rokstad.storage.errors import DiskFullError
from rokstad.storage.store import Store
from rokstad.storage.summary import merge_records
from tests.support.entries import AUTHOR, EntryNode, build_table
from tests.support.storage import flip_bit

SENSORS = [SensorInfo(name, "A", "", "weir") for name in "ab"]
LINK = "no-radio:A"
WRITE_COUNT = 20
ROWS = [(name, second, second / 4) for name in "ab" for second in range(WRITE_COUNT)]


@pytest.fixture(autouse=True)
def _use_small_units(monkeypatch):
    monkeypatch.setattr(entry_checkpoints, "MERGE_COMMIT_COUNT", 3)
    monkeypatch.setattr(entry_checkpoints, "BLOCK_ROWS", 8)


@pytest.fixture
def store(tmp_path):
    with closing(Store(tmp_path)) as store:
        yield store


async def write_seconds(node):
    """Write `ROWS` a second at a time, and return the load ids."""
    tables = (build_table(ROWS[second::WRITE_COUNT]) for second in range(WRITE_COUNT))
    return [(await node.writer.write_entries(each, AUTHOR)).load_id for each in tables]


async def get_index(node):
    return await node.delivery.served.links[LINK].entries.get_index()


async def test_new_owner_reads_no_page_that_its_replica_has_merged(store, monkeypatch):
    former = EntryNode(SENSORS)
    await write_seconds(former)
    former.begin_epoch()
    await former.writer.write_entries(build_table([("b", 99, 1.0)]), AUTHOR)
    store.write({LINK: former.store.read_chunks(LINK, former.store.get_summary(LINK).chunks)})
    updater = CheckpointUpdater(store)
    assert [updater.merge_batch(LINK) for _ in range(2)] == [True, False]

    keys, read_chunks = [], store.read_chunks
    monkeypatch.setattr(store, "read_chunks", lambda *a: keys.extend(a[1]) or read_chunks(*a))
    node = EntryNode(SENSORS, store)
    assert await node.read_rows() == [*ROWS, ("b", 99, 1.0)]
    assert len(keys) == 1
    assert [each.row_count for each in (await get_index(node)).blocks] == [8, 8, 4] * 2


async def test_merged_load_is_listed_corrected_and_withdrawn(store):
    node = EntryNode(SENSORS, store)
    load_ids = await write_seconds(node)
    await node.writer.write_entries(build_table([("a", 1, 9.0)]), AUTHOR, is_correction=True)
    assert (await node.writer.withdraw_load(load_ids[0], AUTHOR)).row_count == 2
    node.begin_epoch()
    assert (await get_index(node)).merged_indices.size == WRITE_COUNT + 2
    assert await node.read_rows("a", end=3) == [("a", 1, 9.0), ("a", 2, 0.5)]
    versions = await node.writer.list_versions("a", 0, 2)
    assert [(each.value, each.state) for each in versions] == [
        (9.0, "current"),
        (0.25, "corrected"),
        (0.0, "withdrawn"),
    ]
    loads = {each.load_id: each for each in await node.writer.list_loads()}
    assert [(loads[each].start, loads[each].row_count) for each in load_ids] == [
        (second, 2) for second in range(WRITE_COUNT)
    ]
    reports = await calls.gather_from_owners(
        node.context, calls.SENSORS, GatherRequest({LINK: [1]})
    )
    assert reports[LINK][1].series_start == 1


@pytest.mark.parametrize("pattern", ["checkpoint", "?" * 32])
@pytest.mark.parametrize("is_deleted", [False, True])
async def test_damaged_file_is_rebuilt(store, pattern, is_deleted):
    node = EntryNode(SENSORS, store)
    await write_seconds(node)
    path = min(store.directory.glob(f"entries/*/merged/{pattern}"))
    path.unlink() if is_deleted else flip_bit(path, 5)
    node.begin_epoch()
    assert await node.read_rows() == ROWS
    assert (await get_index(node)).merged_indices.size == WRITE_COUNT


async def test_full_disk_prevents_only_the_merge(store, monkeypatch):
    def refuse_space(*arguments):
        raise DiskFullError("no space")

    node = EntryNode(SENSORS, store)
    monkeypatch.setattr(derived_files, "require_free_space", refuse_space)
    await write_seconds(node)
    assert await node.read_rows() == ROWS
    assert not (await get_index(node)).blocks
    monkeypatch.setattr(derived_files, "require_free_space", lambda *arguments: None)
    assert CheckpointUpdater(store).merge_batch(LINK)
    assert (await get_index(node)).blocks and await node.read_rows() == ROWS


async def test_checkpoint_with_commits_that_the_store_lacks_is_not_used(store):
    node, other = EntryNode(SENSORS, store), EntryNode(SENSORS)
    await write_seconds(node)
    checkpoint = store.log.part_files.derived.read_file(LINK, "checkpoint")
    for second in range(7):
        await other.writer.write_entries(build_table([("a", second, -1.0)]), AUTHOR)
    other.store.log.part_files.derived.write_file(LINK, "checkpoint", checkpoint)
    for merged_count in (0, 6):
        other.begin_epoch()
        assert await other.read_rows() == [("a", second, -1.0) for second in range(7)]
        assert (await get_index(other)).merged_indices.size == merged_count
        CheckpointUpdater(other.store).merge_batch(LINK)


async def test_commit_that_surfaces_below_merged_ones_replaces_none_of_them(store):
    former, node = EntryNode(SENSORS), EntryNode(SENSORS, store)
    await former.writer.write_entries(build_table([("a", -1, 7.0), ("a", 0, 7.0)]), AUTHOR)
    node.begin_epoch()
    await write_seconds(node)
    chunks = former.store.read_chunks(LINK, former.store.get_summary(LINK).chunks)
    store.write({LINK: chunks})
    merge_records(node.owned_links[LINK].view.stored, chunks)
    node.delivery.served.handle_event(RecordsCommitted(LINK, []))
    for _ in range(2):
        assert await node.read_rows() == [("a", -1, 7.0), *ROWS]
        node.begin_epoch()
    assert (await get_index(node)).merged_indices.size == WRITE_COUNT + 1
