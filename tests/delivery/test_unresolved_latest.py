"""A position LATEST whose link has no answering replica when the stream opens."""

import asyncio
import time

import pytest

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.delivery.cursor import LATEST, Cursor
from rokstad.delivery.selection import Selection
from tests.delivery.test_checkpoints import Node, create_sensor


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
