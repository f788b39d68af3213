"""Long polls between delivery services, over a transport whose peers can stop responding."""

import asyncio
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rokstad.configuration.model import Incarnation
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import LinkDelta
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.polling import OwnerPoller
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import UnavailableError
from rokstad.ownership.events import OwnedLink, OwnershipStarted, RecordsCommitted
from rokstad.protocol.inventory import group_by_link
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import SeriesStart
from rokstad.storage.coverage import DAY_SECONDS
from tests.support.delivery import DeliveryHarness, create_block, create_sensor, list_rows

SENSORS = [create_sensor("a", "x", 0), create_sensor("b", "y", 0)]


class Node:
    """The node "live", which serves both links. A request to any other node never completes."""

    def __init__(self, owners, sensors=SENSORS):
        self.harness, self.handlers, self.reachable = DeliveryHarness(SENSORS), {}, {"live"}
        self.configuration = SimpleNamespace(
            links=group_by_link(sensors),
            placements=dict.fromkeys("xy", ReplicaSet(("live",))),
            generation=1,
            register_revision=0,
            restore_revision=0,
            incarnation=Incarnation(),
            max_age=60,
            documents={},
        )
        context = SimpleNamespace(
            name="live",
            transport=self,
            configuration=self.configuration,
            owners=owners,
            store=self.harness.store,
        )
        self.data_plane = SimpleNamespace(
            add_listener=lambda _: None, get_reachable_replicas=lambda _: self.reachable
        )
        self.service = DeliveryService(context, self.data_plane)
        for link, summary in self.harness.summaries.items():
            owned = OwnedLink(link, Epoch(1, 0), summary, sensors=self.harness.catalog.links[link])
            self.service.served.handle_event(OwnershipStarted(link, owned))
            self.commit_reading(link, 0)
        self.stream = self.service.follow_stream(Cursor(Selection()))

    def register_request_handler(self, channel, handler, *, senders):
        self.handlers[channel] = handler

    async def send_request(self, peer, channel, payload, *, timeout_seconds, is_bulk):
        return await (self.handlers[channel](peer, payload) if peer == "live" else asyncio.Future())

    def commit_reading(self, link, second):
        records = [SeriesStart(0, 0), create_block(0, second, [1])]
        self.harness.commit_records(link, *records)
        self.service.served.handle_event(RecordsCommitted(link, records))

    async def receive_batch(self, is_expected):
        async with asyncio.timeout(30):
            while not is_expected(batch := await anext(self.stream)):
                pass
        return batch

    async def receive_keys(self):
        batch = await self.receive_batch(lambda batch: batch.readings.num_rows)
        return [row[:2] for row in list_rows([batch.readings])]


def test_unresponsive_owner_delays_only_its_links_until_it_is_replaced():
    async def run_test():
        owners = {"x": "live", "y": "paused"}
        node = Node(owners)
        assert await node.receive_keys() == [("a", 0)]
        asyncio.get_running_loop().call_later(0.3, node.commit_reading, "x", 1)
        assert await node.receive_keys() == [("a", 1)]
        owners["y"] = "live"
        assert await node.receive_keys() == [("b", 0)]

    asyncio.run(run_test())


def test_backlog_does_not_wait_for_an_owner_that_has_nothing_new(monkeypatch):
    async def poll_node(_poller, node, _request):
        return {"x": LinkDelta(has_more=True)} if node == "live" else await asyncio.Future()

    async def run_test():
        node = Node({"x": "live", "y": "idle"})
        stream = OrderedStream(Cursor(Selection()), await node.service.get_catalog())
        with closing(OwnerPoller(node.service._context, stream)) as poller:
            await poller.fetch_deltas(time.monotonic() + 30, 1)
            poller._coalescing_seconds = 3600
            async with asyncio.timeout(30):
                while not await poller.fetch_deltas(time.monotonic() + 30, 1):
                    pass

    monkeypatch.setattr(OwnerPoller, "_poll_node", poll_node)
    asyncio.run(run_test())


def test_running_stream_picks_up_a_new_link():
    async def run_test():
        node = Node({"x": "live", "y": "live"}, SENSORS[:1])
        assert await node.receive_keys() == [("a", 0)]
        node.configuration.links = group_by_link(SENSORS)
        assert await node.receive_keys() == [("b", 0)]

    asyncio.run(run_test())


def test_stream_of_a_stopping_node_fails_with_a_retryable_error():
    node = Node({"x": "live"})
    node.service.stream_workers.close()
    with pytest.raises(UnavailableError, match="stopping"):
        asyncio.run(node.receive_keys())


def test_owner_without_a_quorum_serves_its_readings_but_does_not_claim_to_be_current():
    async def run_test():
        node = Node({"x": "live"}, SENSORS[:1])
        node.reachable.clear()
        node.service.served.sample_links()
        assert await node.receive_keys() == [("a", 0)]
        batch = await node.receive_batch(lambda batch: batch.checkpoint.unavailable_links)
        assert batch.checkpoint.unavailable_links == ["x"]

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("last_second", "grid", "expected_requests"),
    [(9, None, 1), (9, FixedGrid(5), 1), (DAY_SECONDS, None, 2)],
)
def test_short_query_of_one_sensor_takes_one_request(last_second, grid, expected_requests):
    async def run_query():
        node = Node({"x": "live", "y": "live"})
        node.commit_reading("x", last_second)
        owned = node.service.served.links["x"].owned
        owned.has_read_quorum = True
        node.data_plane.confirm_ownership = AsyncMock(return_value=owned)
        node.send_request = AsyncMock(side_effect=node.send_request)
        await node.service.get_catalog()
        plan = await node.service.plan_query(SENSORS[:1], MIN_SECOND, MAX_SECOND, grid)
        rows = list_rows([batch async for batch in node.service.execute_query(plan)])
        assert rows and rows == node.harness.read_rows(step=grid, sensors=SENSORS[:1])
        assert node.data_plane.confirm_ownership.await_count == 1
        return node.send_request.await_count

    assert asyncio.run(run_query()) == expected_requests


def test_poll_plans_only_the_links_that_have_changed():
    async def run_test():
        node = Node({"x": "live", "y": "live"})
        node.harness.commit_records("y", block := create_block(0, 2, [1]))
        node.service.served.handle_event(RecordsCommitted("y", [block]))
        assert sorted(await node.receive_keys()) == [("a", 0), ("b", 0)]
        source = node.service.served.links["y"].source
        source.plan_poll = Mock(side_effect=source.plan_poll)
        node.commit_reading("x", 1)
        batch = await node.receive_batch(lambda batch: batch.readings.num_rows)
        assert [each.sensor_id for each in batch.checkpoint.waiting] == ["b"]
        assert not source.plan_poll.called
        node.commit_reading("y", 1)
        assert await node.receive_keys() == [("b", 1), ("b", 2)]

    asyncio.run(run_test())
