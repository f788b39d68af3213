"""The position and the unavailable links that a checkpoint gives."""

import asyncio
import time

import numpy as np
import pytest

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.delivery.cursor import LATEST, Cursor, decode_cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.errors import UnavailableError
from rokstad.protocol.records import SeriesStart
from tests.delivery.test_polling import SENSORS, Node
from tests.delivery.test_stream import MOVED
from tests.support.delivery import DeliveryHarness, create_block, create_sensor


def test_first_cursor_of_a_latest_stream_skips_nothing():
    async def run_test():
        node = Node({"x": "live"}, SENSORS[:1])
        node.commit_reading("x", 1)
        first = await anext(node.service.follow_stream(Cursor(Selection(), LATEST)))
        for second in 2, 3:
            node.commit_reading("x", second)
        node.stream = node.service.follow_stream(decode_cursor(first.checkpoint.cursor))
        assert await node.receive_keys() == [("a", 1), ("a", 2), ("a", 3)]

    asyncio.run(run_test())


@pytest.mark.parametrize("has_replica", [True, False])
@pytest.mark.parametrize("clock_offset", [0, 1_000_000])
def test_ownerless_link_delays_only_itself_in_a_latest_stream(
    monkeypatch, has_replica, clock_offset
):
    owners = {"x": "live"}
    node = Node(owners)
    if not has_replica:
        node.configuration.placements["y"] = ReplicaSet(())
    owned = node.service.served.links["y"].owned
    owned.second = request_second = 1000
    monkeypatch.setattr(time, "time", lambda: owned.second + clock_offset)
    expected_start = request_second - (0 if has_replica else 2 * node.configuration.max_age)
    start_time = time.monotonic()

    async def check_readings():
        keys = await node.receive_keys()
        tolerance = 0 if has_replica else time.monotonic() - start_time + 1
        assert abs(keys[0][1] - expected_start) <= tolerance
        assert keys == [("b", second) for second in range(keys[0][1], 1500)]

    async def run_test():
        for second in range(1, request_second + 1):
            node.commit_reading("y", second)
        node.stream = node.service.follow_stream(Cursor(Selection(), LATEST))
        checkpoint = (await node.receive_batch(lambda batch: batch.readings.num_rows)).checkpoint
        assert checkpoint.unavailable_links == ["y"]

        for second in range(request_second + 1, 1500):
            node.commit_reading("y", second)
        owners["y"] = "live"
        await check_readings()
        # The second resumption uses the first one's cursor, which is still unresolved.
        for _ in range(2):
            owned.second += 5000
            node.stream = node.service.follow_stream(decode_cursor(checkpoint.cursor))
            checkpoint = (await anext(node.stream)).checkpoint
            await check_readings()

    asyncio.run(run_test())


def test_scheduled_move_to_an_unavailable_link_does_not_delay_a_latest_stream():
    move_second = int(time.time()) + 86_400
    sensors = [
        create_sensor("a", "x", 0, valid_until=move_second),
        create_sensor("a", "y", 0, valid_from=move_second),
    ]
    node = Node({"x": "live"}, sensors)
    node.configuration.placements["y"] = ReplicaSet(())
    node.commit_reading("x", 1)
    node.stream = node.service.follow_stream(Cursor(Selection(), LATEST))
    assert asyncio.run(node.receive_keys()) == [("a", 1)]


def test_latest_stream_fails_if_no_replica_of_any_link_answers():
    node = Node({})
    node.configuration.placements = dict.fromkeys("xy", ReplicaSet(()))
    stream = node.service.follow_stream(Cursor(Selection(), LATEST))

    async def run_test():
        with pytest.raises(UnavailableError, match="'x'"):
            await anext(stream)

    asyncio.run(run_test())


def test_first_checkpoint_lists_a_link_without_an_owner():
    batch = asyncio.run(Node({"x": "live"}).receive_batch(lambda _: True))
    assert batch.checkpoint.unavailable_links == ["y"]


def test_link_that_a_moved_sensor_has_left_is_not_listed_as_unavailable():
    harness = DeliveryHarness(MOVED)
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 10))
    stream = OrderedStream(Cursor(Selection()), harness.catalog)
    assert stream.build_checkpoint(["x"]).unavailable_links == ["x"]
    harness.drain_stream(stream)
    assert stream.build_checkpoint(["x", "y"]).unavailable_links == ["y"]


@pytest.mark.parametrize(("second_end", "positions"), [(20, [30, 30, 38]), (10, [10, 10, 38])])
def test_cursor_of_version_1_passes_an_installation_that_delivered_nothing(second_end, positions):
    harness = DeliveryHarness(
        [
            create_sensor("a", "x", 0, valid_until=10),
            create_sensor("a", "x", 1, valid_from=10, valid_until=second_end),
            create_sensor("a", "x", 2, valid_from=second_end),
        ]
    )
    block = create_block(2, second_end, range(second_end, 40))
    harness.commit_records("x", SeriesStart(2, second_end), block)
    cursor = Cursor(Selection(), generation=1, address_seconds={"x": np.array(positions)})
    rows = harness.drain_stream(OrderedStream(cursor, harness.catalog))
    assert [row[1] for row in rows] == [38, 39]


CLOCK_DIFFERENCE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N36: the delay is the difference of two clocks"
)


@pytest.mark.parametrize("clock_offset", [0, pytest.param(-300, marks=CLOCK_DIFFERENCE)])
def test_unresolved_latest_cursor_skips_nothing_on_another_node(monkeypatch, clock_offset):
    owners = {"x": "live"}
    node = Node(owners)
    node.configuration.placements["y"] = ReplicaSet(())
    owned = node.service.served.links["y"].owned
    owned.second = request_second = 1000

    async def run_test():
        monkeypatch.setattr(time, "time", lambda: request_second)
        first = await anext(node.service.follow_stream(Cursor(Selection(), LATEST)))
        for second in range(1, 1500):
            node.commit_reading("y", second)
        owners["y"], owned.second = "live", 1500
        monkeypatch.setattr(time, "time", lambda: owned.second + clock_offset)
        node.stream = node.service.follow_stream(decode_cursor(first.checkpoint.cursor))
        seconds = []
        while not seconds:
            seconds = [second for name, second in await node.receive_keys() if name == "b"]
        assert seconds[0] <= request_second

    asyncio.run(run_test())
