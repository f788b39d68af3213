"""A position LATEST whose link has no answering replica when the stream opens."""

import asyncio
import time

import pytest

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.delivery.cursor import LATEST, Cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.protocol.records import SeriesStart
from tests.delivery.test_checkpoints import Node, create_sensor
from tests.support.delivery import DeliveryHarness, create_block


@pytest.mark.parametrize("change_second", [100, int(time.time()) + 86_400], ids=["past", "future"])
def test_empty_successor_does_not_block_a_returning_link(change_second):
    sensors = [
        create_sensor("a", "x", 0),
        create_sensor("b", "y", 0, valid_until=change_second),
        create_sensor("b", "y", 1, valid_from=change_second),
    ]
    node = Node(owners := {"x": "live"}, sensors)
    node.configuration.placements["y"] = ReplicaSet(())
    node.commit_reading("y", 1)

    async def receive_sensor_ids():
        stream, sensor_ids = node.service.follow_stream(Cursor(Selection(), LATEST)), set()
        await anext(stream)
        owners["y"] = "live"
        for _ in range(20):
            sensor_ids.update((await anext(stream)).readings["sensor_id"].to_pylist())
            if "b" in sensor_ids:
                break
        return sensor_ids

    assert "b" in asyncio.run(receive_sensor_ids())


@pytest.mark.parametrize("old_link", ["x", "y"])
@pytest.mark.parametrize("start", [5, 10, 12])
def test_rewound_position_passes_a_change_of_device(old_link, start):
    old = create_sensor("a", old_link, 0, valid_until=10)
    address = int(old_link == "y")
    new = create_sensor("a", "y", address, valid_from=10)
    harness = DeliveryHarness([old, new])
    harness.commit_records(old_link, SeriesStart(0, 0), create_block(0, 0, [1] * 10))
    harness.commit_records("y", SeriesStart(address, 10), create_block(address, 10, [2] * 10))
    stream = OrderedStream(Cursor(Selection(), LATEST), harness.catalog)
    delta, _, _ = harness.sources["y"].plan_poll(stream.build_poll("y"), max_rows=0)
    stream.resolve_positions("y", delta, start)
    resumed = OrderedStream(stream.get_cursor(), harness.catalog)
    assert harness.drain_stream(resumed) == harness.read_rows(start)
