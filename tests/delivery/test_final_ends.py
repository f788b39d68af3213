"""An owner with a rolled-back configuration collects a device beyond its installation's end."""

import asyncio
import contextlib
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import MISSING
from rokstad.collector.inventory_guard import ENDS_KEY, InventoryEnds, encode_ends
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.delivery.cursor import LATEST, Cursor
from rokstad.delivery.messages import GatherRequest, ReadRequest
from rokstad.delivery.selection import Selection, select_device
from rokstad.delivery.serving import calls
from rokstad.delivery.stream import OrderedStream
from rokstad.errors import UnavailableError
from rokstad.ownership.events import OwnershipStarted
from rokstad.protocol.records import DEFERRED_BACKLOGS_KEY, SeriesStart, StateRecord
from rokstad.storage.summary import copy_summary, list_end_revocations
from tests.delivery.test_polling import SENSORS, Node
from tests.delivery.test_register_commands import AUTHOR, LINKS, SENSOR_ID, Register, get_values
from tests.support.delivery import DeliveryHarness, create_block, create_sensor


def read_new_stream(register, **options):
    stream = OrderedStream(Cursor(Selection((SENSOR_ID,))), register.harness.catalog)
    return register.harness.drain_stream(stream, **options)


def create_register(stored_end):
    """Return a register, and its installation as the earlier configuration has it."""
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, stored_end)
    return register, register.chain[0]


@pytest.mark.parametrize("symbol", [10, MISSING])
@pytest.mark.parametrize("action", ["moved", "replaced", "retired"])
def test_late_readings_replace_no_delivered_row_of_a_successor(action, symbol):
    register, outdated = create_register(12)
    register.end_installation(10, action, LINKS[action == "moved"])
    if action == "retired":
        register.set_configuration(AddSensors((outdated,), AUTHOR).apply_to(register.configuration))
    register.collect_samples(register.chain[1], 14, 14, 20, 20)
    delivered = list(register.read_stream())
    assert list(get_values(delivered).values()) == [1] * 12 + [2] * 6

    register.collect_samples(outdated, 0, 12, 50, symbol)
    register.collect_samples(register.chain[1], 14, 20, 40, 20)
    assert register.read_query()[:20] == delivered
    assert register.read_query() == register.read_stream() == read_new_stream(register)
    device = select_device(register.chain[:1], outdated.address)
    assert len(register.harness.read_rows(sensors=device)) == 50


def test_late_readings_extend_a_retired_sensor_without_a_successor():
    register, outdated = create_register(10)
    register.end_installation(10, "retired")
    register.read_stream()
    register.collect_samples(outdated, 0, 10, 50)
    assert register.read_stream() == register.read_query()
    assert len(register.streamed) == 50


def test_stream_stops_at_valid_until_while_the_final_end_is_unknown():
    register, _ = create_register(12)
    register.end_installation(10)
    assert len(read_new_stream(register, has_read_quorum=False)) == 10
    assert len(read_new_stream(register)) == 12


def test_stream_passes_a_final_end_without_a_read_quorum():
    register, _ = create_register(12)
    register.end_installation(10)
    register.collect_samples(register.chain[1], 12, 12, 20, 20)
    assert len(register.read_stream()) == 20
    assert read_new_stream(register, has_read_quorum=False) == register.streamed


def create_moved_node(owners, old_sensor):
    """Return a node whose old device has stored seconds 0 to 2, and its successor second 1."""
    sensors = [replace(SENSORS[0], valid_until=1), replace(SENSORS[0], link="y", valid_from=1)]
    node = Node(owners, sensors)
    for sensor in old_sensor, sensors[1]:
        owned = node.service.served.links[sensor.link].owned
        owned.sensors, owned.has_read_quorum = [sensor], True
        node.service.served.handle_event(OwnershipStarted(sensor.link, owned))
    for link, second in ("x", 1), ("x", 2), ("y", 1):
        node.commit_reading(link, second)
    node.stream = node.service.follow_stream(Cursor(Selection(), LATEST))
    return node


@pytest.mark.parametrize("has_final_end", [False, True])
def test_latest_stream_begins_in_a_predecessor_that_provides_its_second(has_final_end):
    old_sensor = replace(SENSORS[0], valid_until=1) if has_final_end else SENSORS[0]
    node = create_moved_node({"x": "live", "y": "live"}, old_sensor)
    if has_final_end:
        series = node.service.served.links["x"].source.get_series(0)
        node.harness.commit_records("x", series.build_final_end(1))
    assert asyncio.run(node.receive_keys()) == [("a", 1), ("a", 2)]


def test_latest_stream_does_not_wait_for_the_ownerless_link_of_a_predecessor():
    node = create_moved_node({"y": "live"}, SENSORS[0])
    assert asyncio.run(node.receive_keys()) == [("a", 1)]


@pytest.mark.parametrize(("newest_second", "expected_seconds"), [(2, []), (3, [3])])
def test_latest_stream_waits_for_an_unrecovered_predecessor_only_if_that_has_its_second(
    newest_second, expected_seconds
):
    async def run_test():
        node = create_moved_node({"x": "live", "y": "live"}, replace(SENSORS[0], valid_until=1))
        node.service.served.links["x"].owned.has_read_quorum = False
        for second in range(2, newest_second + 1):
            node.commit_reading("y", second)
        keys = []
        with contextlib.suppress(TimeoutError):
            keys = await asyncio.wait_for(node.receive_keys(), 10 if expected_seconds else 1)
        assert [second for _, second in keys] == expected_seconds

    asyncio.run(run_test())


def test_only_the_seconds_after_a_hidden_end_wait_for_the_recovery():
    async def run_test():
        sensors = [SENSORS[0], replace(SENSORS[0], sensor_id="b", address=1)]
        node = Node({"x": "live"}, sensors)
        owned = node.service.served.links["x"].owned
        ends = encode_ends(InventoryEnds({0: 1}))
        node.harness.commit_records(
            "x", StateRecord(ENDS_KEY, (1, 1), ends), SeriesStart(1, 0), create_block(1, 0, [1, 1])
        )
        node.commit_reading("x", 1)
        owned.sensors = sensors
        node.service.served.handle_event(OwnershipStarted("x", owned))
        assert await node.receive_keys() == [("a", 0), ("b", 0), ("b", 1)]
        request = ReadRequest("x", [(0, 0, 1), (1, 0, 2)], None)
        assert await calls.READ.send_request(node, "live", request, 5)
        with pytest.raises(UnavailableError, match="latest change"):
            await calls.READ.send_request(node, "live", ReadRequest("x", [(0, 0, 2)], None), 5)
        # With a recovered majority, the end is one that a restore has undone.
        owned.has_read_quorum = True
        assert await node.receive_keys() == [("a", 1)]

    asyncio.run(run_test())


@pytest.mark.parametrize(("start", "is_answered"), [(0, False), (10, True)])
def test_query_from_before_an_unverified_start_needs_a_read_barrier(start, is_answered):
    async def run_test():
        sensor = replace(SENSORS[0], sensor_id="b", address=1)
        node = Node({"x": "live"}, [SENSORS[0], sensor])
        owned = node.service.served.links["x"].owned
        deferral = StateRecord(DEFERRED_BACKLOGS_KEY, (1, 1), b"*\x91\x01")
        node.harness.commit_records("x", deferral, SeriesStart(1, 10), create_block(1, 10, [1, 1]))
        owned.sensors = [SENSORS[0], sensor]
        node.service.served.handle_event(OwnershipStarted("x", owned))
        node.data_plane.confirm_ownership = AsyncMock(side_effect=UnavailableError("no quorum"))
        request = GatherRequest({"x": [1]}, start, 12)
        assert bool(await calls.EXTENTS.send_request(node, "live", request, 5)) == is_answered

    asyncio.run(run_test())


IN_SERIES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N116: a link's stream waits for no other link"
)


@pytest.mark.parametrize("is_link_query", [True, pytest.param(False, marks=IN_SERIES)])
def test_rows_of_a_link_stream_outlast_later_readings_of_a_predecessor(is_link_query):
    register, outdated = create_register(10)
    register.end_installation(10, "moved", LINKS[1])
    register.collect_samples(register.chain[1], 10, 10, 20, 20)
    stream = OrderedStream(Cursor(Selection((SENSOR_ID,), LINKS[1:])), register.harness.catalog)
    delivered = register.harness.drain_stream(stream)
    register.collect_samples(outdated, 0, 10, 15)
    sensors = register.chain[1:] if is_link_query else register.chain
    assert register.harness.read_rows(10, sensors=sensors) == delivered


def test_query_beyond_valid_until_waits_for_the_final_end():
    async def run_test():
        sensors = [replace(SENSORS[0], valid_until=1), replace(SENSORS[0], link="y", valid_from=1)]
        node = Node({"x": "live"}, sensors)
        service, owned = node.service, node.service.served.links["x"].owned
        owned.sensors = sensors[:1]
        service.served.handle_event(OwnershipStarted("x", owned))
        node.commit_reading("x", 1)
        assert (await service.plan_query(sensors[:1], 0, 1, None)).count_rows() == 1
        plan = asyncio.create_task(service.plan_query(sensors[:1], 0, 2, None))
        await asyncio.wait([plan], timeout=0.5)
        assert not plan.done()
        series = service.served.links["x"].source.get_series(0)
        node.harness.commit_records("x", series.build_final_end(1))
        assert (await plan).count_rows() == 2

    asyncio.run(run_test())


@pytest.mark.parametrize(("restored_end", "expected_row_count"), [(20, 10), (30, 30)])
def test_restore_revokes_a_final_end_only_if_it_adds_readings(restored_end, expected_row_count):
    register, outdated = create_register(10)
    register.end_installation(10)
    register.read_stream()
    register.collect_samples(outdated, 0, 10, 20)
    previous = copy_summary(summary := register.harness.summaries[LINKS[0]])
    register.collect_samples(outdated, 0, 0, restored_end)
    register.harness.commit_records(LINKS[0], *list_end_revocations(previous, summary))
    assert len(read_new_stream(register)) == len(register.read_query()) == expected_row_count


@pytest.mark.xfail(strict=True, reason="N77: a rollback that nothing shows streams the old device")
def test_rows_that_were_streamed_under_the_earlier_configuration_stay_in_the_series():
    register, outdated = create_register(10)
    earlier = register.configuration
    register.end_installation(10)
    register.read_stream()
    current = register.configuration
    register.set_configuration(earlier)
    register.collect_samples(outdated, 0, 10, 20)
    delivered = read_new_stream(register)
    register.set_configuration(current)
    assert register.read_query() == delivered


@pytest.mark.xfail(strict=True, reason="N77: a rollback that nothing shows collects a lost gap")
def test_late_readings_replace_no_delivered_lost_row():
    register, outdated = create_register(5)
    register.end_installation(10, "retired", abandons_backlog=True)
    delivered = register.read_stream()
    register.collect_samples(outdated, 0, 5, 10)
    assert register.read_query() == delivered


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N146: without evidence of a loss, the owner's inputs equal those for a new sensor",
)
def test_stream_delivers_an_earlier_start_that_only_an_absent_replica_held():
    harness = DeliveryHarness([create_sensor("a", "x", 0)])
    harness.commit_records("x", SeriesStart(0, 10), create_block(0, 10, [2] * 5))
    stream = OrderedStream(Cursor(Selection()), harness.catalog)
    rows = harness.drain_stream(stream, has_read_quorum=False)
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 10))
    assert len(rows + harness.drain_stream(stream)) == len(harness.read_rows()) == 15
