"""The alarm and drift workers on three data planes, with TLS sockets and stores on disk."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from rokstad.alarms.log_query import LogQuery
from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.request_router import AcknowledgeAlarms, AlarmRequestRouter, ListAlarms
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.configuration.model import Freshness
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.state import STATE_KEY, Departure, encode_state
from rokstad.node.alarms.service import AlarmService
from rokstad.node.drift.service import DriftService
from tests.node.test_data_plane_service import LINK, elect_owner, run_services, wait_until
from tests.support.delivery import create_block

RULES = (LimitRule(name="limit", high_high=10),)


@pytest.fixture(autouse=True)
def set_rules(monkeypatch):
    monkeypatch.setattr(AlarmSettingsHandle, "get_rules", lambda _: RULES)


@contextlib.asynccontextmanager
async def run_workers(directory, freshness=Freshness.RECOVERED):
    """Yield the second node once it owns the link, which has a crossing and a departure."""
    async with run_services(directory) as (contexts, services):
        await services[0].write_records(LINK, [create_block(0, 100, [0, 11, 12])])
        await services[0].write_state(LINK, STATE_KEY, encode_state([Departure(0, 100, 160)]))
        context, data_plane = contexts[1], services[1]
        delivery = SimpleNamespace(served=ServedLinks(context, data_plane, WorkerPool("query", 1)))
        alarms = AlarmService(context, data_plane, delivery)
        drift = DriftService(context, data_plane, delivery, alarms)
        elect_owner(contexts, context.name)
        await wait_until(lambda: data_plane.owned_links)
        context.configuration_freshness = freshness
        tasks = [asyncio.create_task(service.run()) for service in (alarms, drift)]
        try:
            yield SimpleNamespace(
                contexts=contexts,
                served=delivery.served.links[LINK],
                directory=AlarmRequestRouter(contexts[2]),
            )
            assert not any(task.done() for task in tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)


async def wait_for_alarm(node, is_expected):
    for _ in range(1000):
        operation = ListAlarms(Selection(), 10)
        listing = await node.directory.list_alarms([LINK], operation, is_partial=False)
        if alarm := next(filter(is_expected, listing.alarms), None):
            return alarm
        await asyncio.sleep(0.05)
    raise TimeoutError(listing)


async def acknowledge_crossing(node, user):
    alarm = await wait_for_alarm(node, lambda each: each.condition == "high_high")
    [(_, outcome)] = await node.directory.acknowledge_alarms(
        AcknowledgeAlarms({alarm.id}, user, "")
    )
    assert outcome == "acknowledged"
    return alarm.id


def test_both_branches_of_a_rollback_are_logged_and_the_first_acknowledgement_stands(tmp_path):
    async def run_test():
        async with run_workers(tmp_path / "lost") as node:
            alarm_id, store = await acknowledge_crossing(node, "kari"), node.contexts[1].store
            await wait_until(
                lambda: [each.end for each in store.log.list_chunk_headers(LINK)] == [2]
            )
            chunks = store.read_chunks(LINK, store.get_summary(LINK).chunks)
        async with run_workers(tmp_path / "continued") as node:
            assert await acknowledge_crossing(node, "ola") == alarm_id
            # One replica returns with the lost branch, and recovers.
            node.contexts[2].store.write({LINK: chunks})
            node.contexts[2].store._report_loss(LINK)
            alarm = await wait_for_alarm(node, lambda each: each.acknowledged_by == "kari")
            assert [each.user for each in alarm.later_comments] == ["ola"]
            # The merge then tells the receivers which acknowledgement stands.
            events, query = [], LogQuery(Selection())
            async with asyncio.timeout(120):
                while len(events) < 4:
                    await asyncio.sleep(0.05)
                    page = await node.directory.list_events([LINK], query, is_partial=False)
                    events = page.events
            entries = [each.user or each.type for each in events]
            assert entries == ["corrected", "ola", "kari", "raised"]
            assert events[0].alarm.acknowledged_by == "kari"

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("component", "monitor", "method"),
    [("alarms", LinkMonitor, "check_timeouts"), ("drift", DriftMonitor, "load_history")],
)
def test_exception_raises_an_alarm_until_evaluation_succeeds(
    tmp_path, monkeypatch, component, monitor, method
):
    original = getattr(monitor, method)
    monkeypatch.setattr(monitor, method, Mock(side_effect=AssertionError("injected")))

    async def run_test():
        async with run_workers(tmp_path / "cluster") as node:
            alarm = await wait_for_alarm(node, lambda each: each.condition == "evaluation_failure")
            check_health = node.contexts[1].health_checks[component]
            assert "injected" in alarm.message and "injected" in check_health()
            assert node.served.drift.drifting_since == {0: 100}
            monkeypatch.setattr(monitor, method, original)
            await wait_for_alarm(node, lambda each: each.id == alarm.id and not each.is_active)
            crossing = await wait_for_alarm(node, lambda each: each.condition == "high_high")
            assert crossing.occurrence_count == 1 and check_health() is None

    asyncio.run(run_test())


def test_limits_are_unknown_until_the_configuration_is_current(tmp_path):
    async def run_test():
        async with run_workers(tmp_path / "cluster", Freshness.UNCHECKED) as node:
            owned = node.served.owned
            owned.collector = Mock()
            await asyncio.sleep(0.2)
            assert owned.limits is None
            node.contexts[1].configuration_freshness = Freshness.RECOVERED
            await wait_for_alarm(node, lambda each: each.condition == "high_high")
            owned.collector.set_limits.assert_called_once_with([(None, 100)])

    asyncio.run(run_test())
