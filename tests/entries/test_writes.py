"""The rules of the write path, and what a lost reply or a late commit does."""

import asyncio
import time

import numpy as np
import pyarrow as pa
import pytest

from rokstad.configuration.register import Author
from rokstad.errors import ConflictError, InvalidInputError, UnavailableError
from rokstad.ownership.events import RecordsCommitted
from rokstad.protocol.inventory import Formula, SensorInfo
from rokstad.protocol.records import StateRecord
from rokstad.series import entry_checkpoints
from rokstad.series.entries import MIN_ENTRY_SECOND, StagedPart
from rokstad.storage.entry_parts import Entries, decode_part, encode_parts
from rokstad.storage.summary import HORIZON_KEY, encode_horizon, merge_records
from tests.support.entries import AUTHOR, EntryNode, build_table

LINK = "no-radio:A"
SENSORS = [
    SensorInfo("a", "A", "", "weir"),
    SensorInfo("b", "B", "", "weir"),
    SensorInfo("retired", "A", "", "weir", valid_until=100),
    SensorInfo("sum", "A", "", "weir", formulas=(Formula('"a"', 100),)),
]


async def write_rows(node, *rows, author=AUTHOR, **options):
    return await node.writer.write_entries(build_table(rows), author, **options)


@pytest.mark.parametrize("row_count", [1, 2, 4097, 40_000])
@pytest.mark.parametrize("kind", ["decimal", "float32", "bits", "special"])
def test_parts_keep_every_bit(row_count, kind):
    rng = np.random.default_rng(1)
    values = {
        "decimal": rng.normal(8000, 50, row_count).round(3),
        "float32": rng.normal(size=row_count).astype(np.float32).astype(float),
        "bits": rng.integers(0, 0x7FF << 52, row_count).view(float),
        "special": rng.choice([-0.0, 1.0, np.inf, -np.inf, 1.7e308, 5e-324, 2.0**63], row_count),
    }[kind]
    seconds = MIN_ENTRY_SECOND + np.cumsum(rng.integers(1, 9999, row_count))
    chunks = [
        each.build_chunk() for each in encode_parts(["a"], [row_count], Entries(seconds, values))
    ]
    decoded = [decode_part(chunk.payload).decode_entries() for chunk in chunks]
    assert np.concatenate([each.seconds for each in decoded]).tobytes() == seconds.tobytes()
    assert np.concatenate([each.values for each in decoded]).tobytes() == values.tobytes()


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (("unknown", 0, 1.0), "'unknown' is not in the inventory"),
        (("a", MIN_ENTRY_SECOND - 1, 1.0), "must not precede 1900, got 1899-12-31T23:59:59Z"),
        (("a", int(time.time()) + 86_400, 1.0), "must not be in the future"),
        (("a", None, 1.0), "must not be null"),
        (("b", 5, 2.0), "'b' has two values at 1970-01-01T00:00:05Z: 1.0 and 2.0"),
        (("retired", 100, 1.0), "it is retired"),
        (("sum", 100, 1.0), "a formula computes it from 1970-01-01T00:01:40Z on"),
    ],
)
async def test_invalid_row_stores_nothing_on_any_link(row, message):
    node = EntryNode(SENSORS)
    with pytest.raises(InvalidInputError, match=message):
        await write_rows(node, ("b", 5, 1.0), row)
    assert node.store.get_links() == []


async def test_fraction_of_a_second_is_refused():
    table = pa.table(
        {"sensor_id": ["a"], "timestamp": pa.array([1500], "timestamp[ms]"), "value": [1]}
    )
    with pytest.raises(InvalidInputError, match="whole seconds"):
        await EntryNode(SENSORS).writer.write_entries(table, AUTHOR)


async def test_rows_without_a_value_and_repeated_rows_are_omitted():
    node = EntryNode(SENSORS)
    rows = (
        ("a", MIN_ENTRY_SECOND, 1.5),
        ("a", 2, None),
        ("b", 3, np.nan),
        ("a", MIN_ENTRY_SECOND, 1.5),
    )
    assert (await write_rows(node, *rows)).row_count == 1
    assert await node.read_rows() == [rows[0]]
    assert not (await write_rows(node)).is_stored


async def test_batches_of_one_load_must_agree():
    node = EntryNode(SENSORS)
    parts = [
        part
        for value in (1.0, 2.0)
        for part in await node.writer.stage_entries(build_table([("a", 5, value)]))
    ]
    with pytest.raises(InvalidInputError, match="two values"):
        await node.writer.commit_load(parts, AUTHOR)
    with pytest.raises(InvalidInputError, match="no staged part"):
        await node.writer.commit_load([StagedPart(LINK, "entries/part/0")], AUTHOR)
    assert await node.read_rows() == []


async def test_dams_limit_every_call():
    node = EntryNode(SENSORS)
    load_id = (await write_rows(node, ("a", 1, 1.0), ("b", 1, 1.0))).load_id
    parts = await node.writer.stage_entries(build_table([("b", 2, 1.0)]))
    for call in (
        write_rows(node, ("b", 2, 1.0), dams=["A"]),
        node.writer.commit_load(parts, AUTHOR, dams=["A"]),
        node.writer.withdraw_entries("b", 0, 9, AUTHOR, dams=["A"]),
        node.writer.list_versions("b", 0, 9, dams=["A"]),
        node.writer.list_loads(sensor_ids=["b"], dams=["A"]),
    ):
        with pytest.raises(InvalidInputError):
            await call
    assert [each.row_count for each in await node.writer.list_loads(dams=["A"])] == [1]
    await node.writer.withdraw_load(load_id, AUTHOR, dams=["A"])
    assert await node.read_rows() == [("b", 1, 1.0)]


async def test_each_dam_has_the_entries_of_its_own_period_of_a_reused_id():
    first = SensorInfo("a", "A", LINK, "weir", valid_until=100)
    node = EntryNode([first, SensorInfo("a", "B", LINK, "weir", valid_from=100)])
    load_ids = {
        dam: (await write_rows(node, ("a", second, 1.0), dams=[dam])).load_id
        for dam, second in (("A", 99), ("B", 100))
    }
    for dam, second, other_dam, other_second in ("A", 99, "B", 100), ("B", 100, "A", 99):
        for call in (
            write_rows(node, ("a", other_second, 1.0), dams=[dam]),
            node.writer.check_entries(build_table([("a", other_second, 2.0)]), dams=[dam]),
            node.writer.withdraw_entries("a", 99, 101, AUTHOR, dams=[dam]),
            node.writer.withdraw_load(load_ids[other_dam], AUTHOR, dams=[dam]),
        ):
            with pytest.raises(InvalidInputError, match="a dam that the token lacks"):
                await call
        versions = await node.writer.list_versions("a", 0, 200, dams=[dam])
        assert [each.second for each in versions] == [second]
        loads = await node.writer.list_loads(sensor_ids=["a"], dams=[dam])
        assert [each.load_id for each in loads] == [load_ids[dam]]
    assert len(await node.writer.list_versions("a", 0, 200, dams=["A", "B"])) == 2
    await node.writer.withdraw_entries("a", 100, 200, AUTHOR, dams=["B"])
    assert await node.read_rows() == [("a", 99, 1.0)]


async def test_correction_keeps_the_old_value_and_survives_a_repeated_load():
    node, rows = EntryNode(SENSORS), [("a", 1, 1.0), ("a", 2, 2.0)]
    load = await write_rows(node, *rows, source="weirs.csv")
    with pytest.raises(InvalidInputError, match="a correction needs a reason"):
        await write_rows(node, ("a", 1, 7.0), author=Author("ola", 0), is_correction=True)
    author = Author("ola", AUTHOR.recorded_at + 1, "misread")
    correction = await write_rows(node, ("a", 1, 7.0), author=author, is_correction=True)
    repeated = await write_rows(node, *rows[::-1])
    assert (repeated.load_id, repeated.is_stored) == (load.load_id, False)
    versions = (await node.writer.list_versions("a", 0, 9))[::-1]
    assert [(each.value, each.state, each.user, each.reason) for each in versions] == [
        (1.0, "corrected", "kari", "a reason"),
        (7.0, "current", "ola", "misread"),
        (2.0, "current", "kari", "a reason"),
    ]
    await node.writer.withdraw_load(correction.load_id, Author("per", author.recorded_at + 1, "no"))
    assert await node.read_rows() == rows
    assert [each.state for each in await node.writer.list_versions("a", 1, 2)] == [
        "withdrawn",
        "current",
    ]
    loads = await node.writer.list_loads()
    assert [(each.kind, each.row_count, each.is_withdrawn, each.source) for each in loads] == [
        ("withdrawal", 1, False, ""),
        ("correction", 1, True, ""),
        ("load", 2, False, "weirs.csv"),
    ]


@pytest.mark.parametrize("row_count", [6, 3000])
@pytest.mark.parametrize("is_merged", [False, True])
async def test_grown_file_undoes_no_correction_or_withdrawal(row_count, is_merged, monkeypatch):
    monkeypatch.setattr(entry_checkpoints, "MERGE_COMMIT_COUNT", 1 if is_merged else 100)
    node, rows = EntryNode(SENSORS), [("a", second, float(second)) for second in range(row_count)]
    await write_rows(node, *rows[:-1])
    await node.writer.withdraw_entries("a", 0, 2, AUTHOR)
    correction = await write_rows(node, ("a", 3, -1.0), is_correction=True)
    for selected, new_count in ((rows[:-1], 0), (rows, 1), (rows, 0)):
        checked = await node.writer.check_entries(build_table(selected))
        for result in (checked, await write_rows(node, *selected)):
            counts = result.new_count, result.conflict_count, result.skipped_count
            assert counts == (new_count, 0, 3) and result.row_count == len(selected)
    node.begin_epoch()
    assert await node.read_rows("a") == [rows[2], ("a", 3, -1.0), *rows[4:]]
    assert [each.state for each in await node.writer.list_versions("a", 0, 1)] == ["withdrawn"]
    with pytest.raises(ConflictError):
        await write_rows(node, ("a", 3, 3.0))

    checked = await node.writer.check_entries(build_table(rows), is_correction=True)
    assert (checked.new_count, checked.conflict_count, checked.skipped_count) == (2, 1, 0)
    await node.writer.withdraw_load(correction.load_id, AUTHOR)
    assert await node.read_rows("a") == rows[2:]
    await write_rows(node, *rows, is_correction=True)
    assert await node.read_rows("a") == rows


async def test_withdrawn_entry_can_be_entered_again():
    node = EntryNode(SENSORS)
    load_id = (await write_rows(node, ("a", 1, 1.0))).load_id
    for withdrawal in (
        node.writer.withdraw_entries("a", 1, 2, AUTHOR),
        node.writer.withdraw_load(load_id, AUTHOR),
    ):
        await withdrawal
        assert await node.read_rows() == []
        assert (await write_rows(node, ("a", 1, 1.0))).is_stored
        assert await node.read_rows() == [("a", 1, 1.0)]


async def test_one_of_concurrent_different_values_is_stored():
    node = EntryNode(SENSORS)
    writes = (write_rows(node, ("a", 1, float(value))) for value in range(5))
    results = await asyncio.gather(*writes, return_exceptions=True)
    [value] = [index for index, each in enumerate(results) if not isinstance(each, ConflictError)]
    assert await node.read_rows() == [("a", 1, value)]


async def test_commit_that_timed_out_is_confirmed_once():
    node = EntryNode(SENSORS)
    write_records = node.write_records

    async def fail_once(link, records):
        node.write_records = write_records
        await write_records(link, records)
        raise UnavailableError("no majority answered in time")

    node.write_records = fail_once
    result = await write_rows(node, ("a", 1, 1.0))
    assert (result.is_stored, result.new_count) == (True, 1)
    assert len(await node.writer.list_loads()) == 1


async def test_repeated_staging_does_not_send_a_pending_part_again():
    node, writes = EntryNode(SENSORS), []
    write_records = node.write_records

    async def commit_with_the_next_write(link, records):
        writes.append(records)
        if len(writes) == 1:
            raise UnavailableError("no majority answered in time")
        await write_records(link, [*writes[-2], *records])

    node.write_records = commit_with_the_next_write
    await node.writer.stage_entries(build_table([("a", 1, 1.0)]))
    assert list(map(len, writes)) == [1, 0]


async def test_commit_that_surfaces_late_is_announced_and_replaces_no_confirmed_value():
    former, node = EntryNode(SENSORS), EntryNode(SENSORS)
    await write_rows(former, ("a", 1, 1.0), ("a", 2, 2.0))
    await write_rows(former, ("a", 3, 3.0))
    node.begin_epoch()
    for second in (3, 4, 5):
        await write_rows(node, ("a", second, 9.0))
    entries = node.delivery.served.links[LINK].entries
    assert (await entries.get_index()).revision == 3

    chunks = former.store.read_chunks(LINK, former.store.get_summary(LINK).chunks)
    node.store.write({LINK: chunks})
    merge_records(node.owned_links[LINK].view.stored, chunks)
    node.delivery.served.handle_event(RecordsCommitted(LINK, []))
    assert [row[2] for row in await node.read_rows()] == [1.0, 2.0, 9.0, 9.0, 9.0]
    assert min(each.start for each in (await entries.get_index()).list_changes(3)) == 1
    await write_rows(node, ("a", 6, 9.0))
    assert [each.start for each in (await entries.get_index()).list_changes(5)] == [6]


async def test_commits_share_pages_and_outlast_the_retention():
    node = EntryNode(SENSORS)
    for second in range(100):
        await write_rows(node, ("a", second, 1.0))
    horizon = encode_horizon(int(time.time()) + 86_400)
    await node.write_records(LINK, [StateRecord(HORIZON_KEY, (1, 1), horizon)])
    await write_rows(node, ("a", -1, 2.0))
    assert await node.read_rows(end=0) == [("a", -1, 2.0)]
    node.begin_epoch()
    assert len(node.store.get_summary(LINK).chunks) == 1
    assert node.owned_links[LINK].summary.chunks == {}
    assert len(await node.read_rows()) == 101
