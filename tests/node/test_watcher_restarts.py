"""The count of surveys that have missed a link, across restarts of the watcher."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from rokstad.node.alarms import watchdog

NODES = dict.fromkeys(["node-00", "node-01", "node-02"], Mock(zone=""))


class WatchdogCluster:
    """Watchdogs that survey in turn. `alarms` has the node and the round of each raised alarm."""

    def __init__(self, directory, monkeypatch):
        self.served_links, self.alarms, self.round_count = {}, [], 0
        self._directory, self._tasks, self._handlers, self._turns = directory, {}, {}, {}
        scheduler = SimpleNamespace(sleep=self._wait_for_turn, TaskGroup=asyncio.TaskGroup)
        monkeypatch.setattr(watchdog, "asyncio", scheduler)

    async def start_node(self, name):
        def record_alarms(outages, _group):
            for outage in outages.values():
                self.alarms.append((name, self.round_count))
                node._unavailable_links.add(outage.link)

        context = Mock(settings=Mock(data_directory=self._directory))
        context.name, handlers = name, self._handlers.setdefault(name, {})
        context.configuration = Mock(
            voters=NODES, nodes=NODES, placements={"link": None}, links={}, documents={}
        )
        context.transport.register_request_handler = lambda key, each, **_: handlers.update(
            {key: each}
        )
        context.transport.gather_responses = self._gather_responses
        settings = Mock(get_value=lambda: Mock(channels=()))
        node = watchdog.LinkWatchdog(context, settings, Mock(), lambda: self.served_links)
        node._start_reports, self._turns[name] = record_alarms, asyncio.Queue()
        self._tasks[name] = asyncio.create_task(node.run(), name=name)
        self._turns[name].put_nowait(None)
        await self._turns[name].join()

    def stop_node(self, name):
        self._tasks.pop(name).cancel()
        del self._handlers[name]

    async def run_rounds(self, count):
        for _ in range(count):
            self.round_count += 1
            for name in sorted(self._tasks):
                self._turns[name].put_nowait(None)
                await self._turns[name].join()

    async def _wait_for_turn(self, _seconds):
        turns = self._turns[asyncio.current_task().get_name()]
        if not turns.empty():
            turns.get_nowait()  # The item with which `start_node` waits for the first call.
        turns.task_done()
        await turns.get()

    async def _gather_responses(self, nodes, channel, payload, **_):
        return {
            name: await self._handlers[name][channel]("peer", payload)
            for name in nodes
            if name in self._handlers
        }


@pytest.fixture
def run_cluster(tmp_path, monkeypatch):
    def run_scenario(scenario):
        cluster = WatchdogCluster(tmp_path, monkeypatch)
        asyncio.run(asyncio.wait_for(scenario(cluster), 30))
        return cluster.alarms

    return run_scenario


async def start_serving_nodes(cluster):
    cluster.served_links = {"link": ""}
    for name in NODES:
        await cluster.start_node(name)
    await cluster.run_rounds(10)
    cluster.served_links, cluster.round_count = {}, 0


@pytest.mark.parametrize(("up_rounds", "down_rounds"), [(8, 0), (1, 0), (5, 0), (2, 1), (0, 1)])
def test_outage_is_reported_once_although_the_watcher_restarts(run_cluster, up_rounds, down_rounds):
    async def run_scenario(cluster):
        await start_serving_nodes(cluster)
        while not cluster.alarms and cluster.round_count < 20:
            await cluster.run_rounds(up_rounds)
            cluster.stop_node("node-00")
            await cluster.run_rounds(down_rounds)
            await cluster.start_node("node-00")

    assert [round_count for _, round_count in run_cluster(run_scenario)] == [8]


def test_restarted_watcher_continues_no_count_of_an_ended_outage(run_cluster):
    async def run_scenario(cluster):
        await start_serving_nodes(cluster)
        await cluster.run_rounds(7)
        cluster.served_links = {"link": ""}
        await cluster.run_rounds(1)
        cluster.served_links = {}
        cluster.stop_node("node-00")
        await cluster.start_node("node-00")
        await cluster.run_rounds(7)

    assert run_cluster(run_scenario) == []


def test_staggered_start_of_the_cluster_raises_no_alarm(run_cluster):
    async def run_scenario(cluster):
        for name in "node-01", "node-00":
            await cluster.start_node(name)
            await cluster.run_rounds(7)

    assert run_cluster(run_scenario) == []
