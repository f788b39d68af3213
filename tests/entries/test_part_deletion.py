"""The deletion of the parts of refused and abandoned loads, and the rules that keep all others."""

import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from rokstad.admin.cluster_backup.period_backup import PeriodBackup, PeriodVersion
from rokstad.errors import ConflictError, InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import LogChunk
from rokstad.series.part_deletion import GRACE_SECONDS, PartFileCleaner
from rokstad.storage.backup import merge_store
from rokstad.storage.files import block_deletions
from rokstad.storage.store import Store
from tests.support.entries import AUTHOR, EntryNode, build_table

LINK, SENSORS = "no-radio:A", [SensorInfo(name, "A", "", "weir") for name in "ab"]


def list_series_rows(sensor_id, row_count=2000, offset=0.0):
    return [(sensor_id, 3600 * row, row + offset) for row in range(row_count)]


ROWS = list_series_rows("a")


class SweepingNode(EntryNode):
    """Its clock advances only in `sweep_parts`."""

    def __init__(self, directory):
        super().__init__(SENSORS, Store(directory))
        self.now, self.cleaner = time.time(), PartFileCleaner(self.store)

    async def sweep_parts(self, *delays):
        for delay in delays:
            self.now += delay
            await self.entry_handlers.sweep_parts(LINK)
            self.cleaner.clean_link(LINK)

    def count_part_files(self):
        return len(list(self.store.directory.rglob("*.part")))


@pytest.fixture
def node(tmp_path, monkeypatch):
    node = SweepingNode(tmp_path / "node")
    monkeypatch.setattr(time, "time", lambda: node.now)
    with closing(node.store):
        yield node


async def test_refused_and_abandoned_parts_are_deleted_after_the_grace_period(node):
    await node.writer.write_entries(build_table(ROWS), AUTHOR)
    withdrawn = await node.writer.write_entries(build_table(list_series_rows("b")), AUTHOR)
    await node.writer.withdraw_load(withdrawn.load_id, AUTHOR)
    with pytest.raises(ConflictError):
        await node.writer.write_entries(build_table(list_series_rows("a", offset=0.5)), AUTHOR)
    abandoned_rows = list_series_rows("b", offset=0.5)
    parts = await node.writer.stage_entries(build_table(abandoned_rows))
    await node.sweep_parts(0, GRACE_SECONDS - 1)
    assert node.count_part_files() == 4
    node.begin_epoch()
    await node.sweep_parts(1)
    assert node.count_part_files() == 2
    assert await node.read_rows() == ROWS
    assert len(await node.writer.list_versions("b", 0, 1 << 30)) == 2000

    with pytest.raises(InvalidInputError, match="repeat the load"):
        await node.writer.commit_load(parts, AUTHOR)
    await node.writer.write_entries(build_table(abandoned_rows), AUTHOR)
    await node.sweep_parts(0, GRACE_SECONDS, GRACE_SECONDS)
    node.begin_epoch()
    assert await node.read_rows() == ROWS + abandoned_rows


async def test_nothing_is_written_before_the_upgrade_is_finalized_or_while_a_replica_is_absent(
    node,
):
    await node.writer.stage_entries(build_table(ROWS))
    summary = node.store.get_summary(LINK)
    node.context.configuration.cluster_version = 1
    await node.sweep_parts(0, GRACE_SECONDS)
    node.context.configuration.cluster_version, node.has_reconciled_replicas = 2, lambda _: False
    await node.sweep_parts(0, GRACE_SECONDS)
    assert node.store.get_summary(LINK) == summary


async def test_resumed_load_has_a_whole_grace_period_again(node):
    await node.writer.stage_entries(build_table(ROWS))
    await node.sweep_parts(0, GRACE_SECONDS - 1)
    parts = await node.writer.stage_entries(build_table(ROWS))
    await node.sweep_parts(1, GRACE_SECONDS - 1)
    await node.writer.commit_load(parts, AUTHOR)
    assert await node.read_rows() == ROWS


async def test_tombstone_that_surfaces_after_a_commit_deletes_nothing(node, monkeypatch):
    async def time_out(link, records):
        unconfirmed.extend(records)
        raise UnavailableError("the write timed out")

    parts, unconfirmed = await node.writer.stage_entries(build_table(ROWS)), []
    await node.sweep_parts(0)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(node, "write_records", time_out)
        await node.sweep_parts(GRACE_SECONDS)
    assert [chunk.header.is_tombstone for chunk in unconfirmed] == [True]
    node.begin_epoch()
    await node.writer.commit_load(parts, AUTHOR)
    node.store.write({LINK: unconfirmed})
    assert not node.store.get_summary(LINK).chunks[parts[0].key].is_tombstone


@pytest.mark.parametrize("is_restore", [False, True])
async def test_part_returns_with_a_disk_or_backup_that_has_its_commit(node, tmp_path, is_restore):
    parts = await node.writer.stage_entries(build_table(ROWS))
    merge_store(tmp_path / "node", tmp_path / "other", now=0)
    with closing((other := SweepingNode(tmp_path / "other")).store):
        await other.writer.commit_load(parts, AUTHOR)
    await node.sweep_parts(0, GRACE_SECONDS)
    assert node.count_part_files() == 0
    node.store.close()

    source, destination = ("other", "node") if is_restore else ("node", "other")
    assert not merge_store(tmp_path / source, tmp_path / destination, now=0).damage
    with closing((merged := SweepingNode(tmp_path / destination)).store):
        merged.cleaner.clean_link(LINK)
        [chunk] = merged.store.read_chunks(LINK, [parts[0].key])
        assert chunk.payload and not chunk.header.is_tombstone
        assert await merged.read_rows() == ROWS


async def test_deletion_waits_for_a_backup_and_survives_a_restart_and_a_late_copy(node, tmp_path):
    [part] = await node.writer.stage_entries(build_table(ROWS))
    late_copies = node.store.read_chunks(LINK, [part.key])
    with block_deletions(node.store.directory):
        await node.sweep_parts(0, GRACE_SECONDS)
    assert node.count_part_files() == 1
    await node.sweep_parts(0)
    assert not merge_store(tmp_path / "node", tmp_path / "backup", now=0, is_backup=True).damage
    assert not list((tmp_path / "backup").rglob("*.part"))
    node.store.write({LINK: late_copies})
    await node.sweep_parts(0)
    assert node.count_part_files() == 0
    tombstone = LogChunk(node.store.get_summary(LINK).chunks[part.key], b"")
    node.store.close()
    with closing(Store(tmp_path / "node")) as store:
        assert store.read_chunks(LINK, [part.key]) == [tombstone]


async def test_backup_omits_a_commit_that_follows_the_report_of_its_parts(node):
    async def read_records(call, name, request):
        return SimpleNamespace(chunks=node.store.read_chunks(LINK, request.chunk_keys))

    await node.writer.write_entries(build_table(ROWS), AUTHOR)
    *_, page_period = sorted(
        node.store.get_packed_summary(LINK).periods.values(), key=lambda p: p.start
    )
    expected = node.store.read_chunks(LINK, [each.key for each in page_period.decode_chunks()])
    await node.writer.write_entries(build_table(list_series_rows("b")), AUTHOR)
    source = SimpleNamespace(
        repository=None, view=None, choose_node=lambda _: "node", send_request=read_records
    )
    backup = PeriodBackup(source, None, [version := PeriodVersion(page_period, ["node"])])
    await backup._copy_chunks(version)
    assert backup._content.chunks == expected


async def test_cumulative_downloads_store_each_row_once(node):
    load_ids = []
    for row_count in 500, 1000, 40_000, 41_000, 80_000:
        rows = list_series_rows("a", row_count) + list_series_rows("b", row_count // 2)
        load_ids.append((await node.writer.write_entries(build_table(rows), AUTHOR)).load_id)
        assert await node.read_rows() == rows
    assert sum(each.row_count for each in await node.writer.list_loads()) == len(rows)
    await node.sweep_parts(0, GRACE_SECONDS)
    headers = node.store.log.list_chunk_headers(LINK)
    stored_count = sum(each.end - each.start for each in headers if "/part/" in each.key)
    assert stored_count == len(rows) - 750  # The first load is inside its commit.

    assert (await node.writer.withdraw_load(load_ids[3], AUTHOR)).row_count == 1500
    assert len(await node.read_rows()) == len(rows) - 1500
    assert (await node.writer.write_entries(build_table(rows), AUTHOR)).new_count == 1500
    assert await node.read_rows() == rows
