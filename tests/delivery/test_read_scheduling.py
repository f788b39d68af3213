"""A large query delays no small one, is shared by replicas, and fails only without progress."""

import asyncio
import threading
import time
from types import SimpleNamespace

import pytest

from rokstad.delivery import reader
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.serving import calls, read_scheduler, remote_reads, service
from rokstad.delivery.serving.read_scheduler import ReadScheduler
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.errors import UnavailableError
from rokstad.storage.identities import list_identities
from tests.delivery.test_polling import SENSORS, Node
from tests.support.delivery import DeliveryHarness, create_block, list_rows

TIMEOUT_SECONDS = 1.0


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(calls, "FAILOVER_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(remote_reads, "_PROGRESS_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(service, "_QUERY_HEARTBEAT_SECONDS", 0.1)


class SlowNode(Node):
    """Its aggregates, unlike its readings, do not finish before `is_released` is set."""

    def __init__(self, monkeypatch, *, has_progress):
        super().__init__({"x": "live"})
        self.is_released, self.replica_handlers = threading.Event(), {}

        def read_page(store, read):
            while read.grid and store is self.harness.store and not self.is_released.is_set():
                time.sleep(0.005)
                if has_progress:
                    yield
            return (yield from reader.read_page(store, read))

        monkeypatch.setattr(read_scheduler, "read_page", read_page)

    def add_replica(self, records, identities):
        harness = DeliveryHarness(SENSORS)
        harness.store.identities.extend_link("x", identities)
        harness.commit_records("x", *records)
        transport = SimpleNamespace(
            register_request_handler=lambda channel, handler, senders: self.replica_handlers.update(
                {channel: handler}
            )
        )
        context = SimpleNamespace(transport=transport, store=harness.store)
        ReadScheduler(context, None, WorkerPool("small", 1), WorkerPool("large", 1))
        self.reachable.add("replica")

    async def send_request(self, peer, channel, payload, **_options):
        handlers = self.replica_handlers if peer == "replica" else self.handlers
        return await handlers[channel](peer, payload)

    async def read_batches(self, *, is_large):
        plan = await self.service.plan_query(SENSORS[:1], 0, 1, FixedGrid(9) if is_large else None)
        plan.is_large = is_large
        return [batch async for batch in self.service.execute_query(plan)]

    def start_large_queries(self, count):
        return [asyncio.create_task(self.read_batches(is_large=True)) for _ in range(count)]


def run_with_node(monkeypatch, check_node, *, has_progress=True):
    async def run_test():
        node = SlowNode(monkeypatch, has_progress=has_progress)
        try:
            async with asyncio.timeout(30):
                await check_node(node)
        finally:
            node.is_released.set()

    asyncio.run(run_test())


def get_ok_counts(batches):
    return [row[5] for row in list_rows(batches)]


def test_queued_queries_outlast_the_timeout_and_a_small_one_passes_them(monkeypatch):
    async def check_node(node):
        tasks = node.start_large_queries(8)
        await asyncio.sleep(2.5 * TIMEOUT_SECONDS)
        assert len(list_rows(await node.read_batches(is_large=False))) == 1
        assert not any(task.done() for task in tasks)
        node.is_released.set()
        for batches in await asyncio.gather(*tasks):
            assert get_ok_counts(batches) == [1]
            # Empty batches have shown the consumer that the node is alive.
            assert [batch.num_rows for batch in batches[:2]] == [0, 0]

    run_with_node(monkeypatch, check_node)


def test_queries_without_progress_fail(monkeypatch):
    async def check_node(node):
        for task in node.start_large_queries(4):
            with pytest.raises(UnavailableError, match="live made no progress"):
                await task

    run_with_node(monkeypatch, check_node, has_progress=False)


@pytest.mark.parametrize("defect", [None, "lacks the second", "has another sensor"])
def test_replica_answers_for_a_busy_owner_if_it_has_the_same_readings(monkeypatch, defect):
    async def check_node(node):
        # Its further second is not on a majority.
        block = create_block(0, int(defect == "lacks the second"), [1, 50])
        sensor = SENSORS[defect == "has another sensor"]
        node.add_replica([block], list_identities([sensor]))
        tasks = node.start_large_queries(read_scheduler.MAX_RUNNING_READS + 1)
        done, _ = await asyncio.wait(
            tasks, timeout=2 if defect else 20, return_when="FIRST_COMPLETED"
        )
        assert len(done) == (defect is None)
        node.is_released.set()
        results = [list_rows(batches) for batches in await asyncio.gather(*tasks)]
        assert results == [[("a", 0, 0.999, 0.999, 0.999, 1, 0, 0, 0, 0)]] * len(tasks)

    run_with_node(monkeypatch, check_node)
