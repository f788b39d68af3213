"""Entries before a sensor's radio readings."""

import pytest

from rokstad.delivery.annotations import Annotation, AnnotationIndex
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.packed_readings import unpack_readings
from rokstad.delivery.schemas import decode_dictionaries
from rokstad.delivery.serving import calls
from rokstad.delivery.snapshots import ResultChangedError, decode_snapshot
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart, StateRecord
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.delivery import create_block
from tests.support.entries import AUTHOR, EntryNode, build_table, list_rows

SENSORS = [SensorInfo(name, "A", "L", "strain") for name in "pq"]
HISTORY = [("p", -3600, 1.25), ("p", 0, -9999.0), ("p", 90, -2.5), ("q", 10, 4.0)]


async def collect_readings(node, address, start):
    await node.write_records(
        "L", [SeriesStart(address, start), create_block(address, start, [0] * 2)]
    )


async def create_node():
    node = EntryNode(SENSORS)
    await collect_readings(node, 0, 100)
    await node.writer.write_entries(build_table(HISTORY), AUTHOR)
    return node


async def gather_reports(node, call, *period):
    request = GatherRequest({"L": [0, 1]}, *period)
    return (await calls.gather_from_owners(node.context, call, request))["L"]


async def test_history_precedes_the_radio_readings_exactly_and_without_gaps():
    node = await create_node()
    plan = await node.plan_query(columns=["error_bound"])
    table = await node.execute_query(plan)
    assert list_rows(table, "value") == [*HISTORY, ("p", 100, 0.0), ("p", 101, 0.0)]
    assert table["error_bound"].to_pylist() == [0.0] * 4 + [0.05] * 2
    assert table["is_invalid"].to_pylist() == [False, True] + [False] * 4
    packed = node.delivery.execute_query(plan, is_packed=True)
    batches = [unpack_readings(each, plan.schema) async for each in packed]
    assert decode_dictionaries(batches, plan.schema).equals(table)
    assert await gather_reports(node, calls.GAPS) == []


async def test_write_never_changes_a_radio_reading():
    node = await create_node()
    with pytest.raises(InvalidInputError, match="its radio supplies it from 1970-01-01T00:01:40Z"):
        await node.writer.write_entries(build_table([("p", 100, 1.0)]), AUTHOR, is_correction=True)
    # This device had not reported its first sample when its history was loaded.
    await collect_readings(node, 1, 9)
    assert await node.read_rows("q") == [("q", 9, 0.0), ("q", 10, 0.0)]


async def test_earlier_first_sample_is_a_revision_and_its_entries_are_listed_as_hidden():
    node = await create_node()
    before = await node.plan_query()
    snapshot = decode_snapshot(before.encode_snapshot())
    await collect_readings(node, 0, 80)
    node.begin_epoch()
    for _ in range(2):
        assert (await node.plan_query()).entry_revisions == {"L": before.entry_revisions["L"] + 1}
    assert ("p", 90, -2.5) not in await node.read_rows("p")
    versions = await node.writer.list_versions("p", 0, 100)
    assert [(each.second, each.state) for each in versions] == [(90, "hidden"), (0, "current")]
    overlap, _ = await node.writer.list_loads()
    assert (overlap.kind, overlap.start, overlap.end) == ("overlap", 80, 91)
    with pytest.raises(InvalidInputError, match="is an overlap"):
        await node.writer.withdraw_load(overlap.load_id, AUTHOR)
    plan = await node.plan_query(entry_revisions=snapshot.entry_revisions)
    with pytest.raises(ResultChangedError):
        plan.continue_result(await node.delivery.get_catalog(), ("p", 0), snapshot)


async def test_hidden_entry_returns_in_a_revision_once_the_readings_have_expired():
    node = await create_node()
    await collect_readings(node, 0, 80)
    assert (await node.plan_query()).entry_revisions == {"L": 2}
    await node.write_records("L", [StateRecord(HORIZON_KEY, (1, 1), encode_horizon(3600))])
    assert await node.read_rows("p", end=3600) == HISTORY[:3]
    assert (await node.plan_query("p")).entry_revisions == {"L": 3}
    assert {each.state for each in await node.writer.list_versions("p", 0, 100)} == {"current"}


async def test_earlier_first_sample_that_hides_no_entry_is_no_revision():
    node = await create_node()
    await collect_readings(node, 0, 91)
    assert (await node.plan_query()).entry_revisions == {"L": 1}


async def test_interval_with_entries_and_radio_readings_is_one_row():
    table = await (await create_node()).read_table(grid=FixedGrid(3600))
    assert list_rows(table, "min", "mean", "max", "ok_count", "invalid_count") == [
        ("p", -3600, 1.25, 1.25, 1.25, 1, 0),
        ("q", 0, 4.0, 4.0, 4.0, 1, 0),
        ("p", 0, -2.5, pytest.approx(-2.5 / 3), 0.0, 4, 1),
    ]


@pytest.mark.parametrize("grid", [None, FixedGrid(60), FixedGrid(3600)])
async def test_result_continues_after_any_row(grid):
    node = await create_node()
    plan = await node.plan_query(grid=grid)
    snapshot, table = decode_snapshot(plan.encode_snapshot()), await node.execute_query(plan)
    await node.writer.write_entries(build_table([("p", 95, 1.0), ("q", 11, 1.0)]), AUTHOR)
    for index, row in enumerate(list_rows(table)):
        plan = await node.plan_query(grid=grid, entry_revisions=snapshot.entry_revisions)
        plan.continue_result(await node.delivery.get_catalog(), row, snapshot)
        assert (await node.execute_query(plan)).equals(table.slice(index + 1))


async def test_flags_and_notes_apply_to_entries():
    node = await create_node()
    flag = Annotation("1", "flag", "p", "A", 50, 101, "wet", "kari", 0)
    index = AnnotationIndex([flag])
    node.delivery.get_annotations = lambda: index
    table = await node.read_table("p", columns=["flag"])
    assert table["flag"].to_pylist() == ["", "", "wet", "wet", ""]
    assert table["is_invalid"].to_pylist() == [False, True, True, True, False]
    table = await node.read_table("p", grid=FixedGrid(3600))
    assert table["invalid_count"].to_pylist() == [0, 3]


async def test_latest_extremes_and_series_start_include_entries():
    node = await create_node()
    latest = await gather_reports(node, calls.LATEST)
    assert [(latest[i].second, latest[i].error_bound) for i in (0, 1)] == [(101, None), (10, 0.0)]
    sensors = await gather_reports(node, calls.SENSORS)
    assert [sensors[i].series_start for i in (0, 1)] == [-3600, 10]
    report = (await gather_reports(node, calls.EXTREMES, 1, 102))[0]
    assert (report.baseline, report.known, report.last) == ((-3600, 1.25), (90, 102), (101, 0.0))


async def test_installations_without_a_radio_share_a_row_unless_their_units_differ():
    def create_chain(name, unit):
        first = SensorInfo(name, "A", "", "weir", valid_until=10)
        return first, SensorInfo(name, "A", "", "weir", unit=unit, valid_from=10)

    node = EntryNode([*create_chain("a", ""), *create_chain("b", "l/s")])
    rows = [(name, second, float(second)) for name in "ab" for second in (5, 15, 70)]
    await node.writer.write_entries(build_table(rows), AUTHOR)
    assert await node.read_rows() == rows
    assert list_rows(await node.read_table(grid=FixedGrid(60)), "mean", "ok_count") == [
        ("a", 0, 10.0, 2),
        ("a", 60, 70.0, 1),
        ("b", 0, None, 2),
        ("b", 60, 70.0, 1),
    ]
