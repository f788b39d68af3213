"""Answers for a link whose owner lacks a confirmed change, or is unavailable."""

import asyncio

from msgspec.structs import replace

from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import LatestReport
from rokstad.delivery.overview import build_latest_list
from rokstad.delivery.query import QueryPlan
from rokstad.delivery.selection import select_device
from rokstad.protocol.inventory import SealedGaps
from tests.delivery.test_polling import SENSORS, Node
from tests.delivery.test_stream import MOVED
from tests.support.delivery import create_block, list_rows


def test_aggregate_applies_a_valid_range_that_the_owner_lacks():
    async def run_test():
        sensors = [replace(SENSORS[0], valid_max=0.0)]
        service = Node({"x": "live"}, sensors).service
        plan = await service.plan_query(sensors, 0, 1, FixedGrid(300))
        [batch] = [batch async for batch in service.execute_query(plan)]
        assert batch["invalid_count"].to_pylist() == [1]

    asyncio.run(run_test())


def test_query_waits_for_an_owner_that_lacks_an_abandonment():
    async def run_test():
        gaps = SealedGaps(0, ((1, 5),))
        sensors = [replace(SENSORS[0], valid_until=5, is_abandoned=True, sealed_gaps=gaps)]
        service = Node({"x": "live"}, sensors).service
        plan = asyncio.create_task(service.plan_query(sensors, 0, 1, None))
        await asyncio.wait([plan], timeout=0.5)
        assert not plan.done()
        service.served.links["x"].source.sensors = sensors
        assert (await plan).count_rows() == 1

    asyncio.run(run_test())


async def read_states(service, plan):
    return [row[3] for row in list_rows([batch async for batch in service.execute_query(plan)])]


def test_query_of_a_device_has_no_undecoded_second_after_its_end():
    async def run_test():
        sensors = [replace(SENSORS[0], valid_until=5)]
        node = Node({"x": "live"}, sensors)
        service, source = node.service, node.service.served.links["x"].source
        source.sensors, service.served.links["x"].owned.has_read_quorum = sensors, True
        node.harness.commit_records("x", create_block(0, 2, [1]))
        plan = QueryPlan(sensors, {"x": {0: (0, 3)}}, (0, 3), None)
        assert await read_states(service, plan) == ["ok", "undecoded", "ok"]
        ended = [replace(sensors[0], valid_until=1)]
        node.configuration.links, source.sensors = {"x": ended}, ended
        # The successor provides the gap, so this device will never send it.
        plan = QueryPlan(select_device(ended, 0), {"x": {0: (0, 3)}}, (0, 3), None)
        assert await read_states(service, plan) == ["ok", "lost", "ok"]

    asyncio.run(run_test())


def test_latest_has_no_reading_of_the_old_device_while_the_new_link_is_unavailable():
    body = build_latest_list(MOVED, {"x": {0: LatestReport(9, 1.0, 0)}}, 60, AnnotationIndex())
    assert (body.readings[0].value, body.unavailable_links) == (None, ["y"])


def test_latest_has_the_old_devices_reading_until_its_move_to_an_unavailable_link():
    body = build_latest_list(MOVED, {"x": {0: LatestReport(5, 1.0, 2)}}, 60, AnnotationIndex())
    assert (body.readings[0].value, body.unavailable_links) == (1.0, ["y"])
