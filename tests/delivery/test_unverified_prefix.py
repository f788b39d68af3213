"""The seconds before a first sample that an absent replica may have readings for."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from rokstad.delivery.cursor import Cursor
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving import calls
from rokstad.delivery.stream import OrderedStream
from rokstad.errors import UnavailableError
from rokstad.ownership.events import OwnershipStarted
from rokstad.protocol.records import DEFERRED_BACKLOGS_KEY, SeriesStart, StateRecord
from tests.delivery.test_polling import SENSORS, Node
from tests.support.delivery import DeliveryHarness, create_block, create_sensor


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
