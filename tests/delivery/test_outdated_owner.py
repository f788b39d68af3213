"""Answers for a link whose owner lacks a confirmed change, or is unavailable."""

import asyncio

from msgspec.structs import replace

from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import LatestReport
from rokstad.delivery.overview import build_latest_list
from tests.delivery.test_polling import SENSORS, Node
from tests.delivery.test_stream import MOVED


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
        sensors = [replace(SENSORS[0], valid_until=5, is_abandoned=True)]
        service = Node({"x": "live"}, sensors).service
        plan = asyncio.create_task(service.plan_query(sensors, 0, 1, None))
        await asyncio.wait([plan], timeout=0.5)
        assert not plan.done()
        service.served.links["x"].source.sensors = sensors
        assert (await plan).count_rows() == 1

    asyncio.run(run_test())


def test_latest_has_no_reading_of_the_old_device_while_the_new_link_is_unavailable():
    body = build_latest_list(MOVED, {"x": {0: LatestReport(9, 1.0, 0)}}, 60, AnnotationIndex())
    assert (body.readings[0].value, body.unavailable_links) == (None, ["y"])
