"""The outages that a node raises or takes over when it becomes the watcher."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.alarms.state import LinkAlarmState
from rokstad.node.alarms import watchdog
from rokstad.node.alarms.outage_file import Outage
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.notifications.senders import NotificationSender
from tests.monitoring.test_refusals import wait_until
from tests.support.alarms import create_sensors
from tests.support.receivers import start_webhook_server


def test_copy_from_a_former_watcher_is_dropped_once_another_node_watches(tmp_path, monkeypatch):
    context = Mock(settings=Mock(data_directory=tmp_path))
    context.name, context.configuration.voters = "node-02", {"node-00", "node-01", "node-02"}
    replies = [
        {},
        {"node-01": watchdog._GatherReply({}, {"ended later": Outage("link", b"")})},
        {"node-00": watchdog._GatherReply({}, {})},
        {},
        {},
    ]
    monkeypatch.setattr(watchdog._GATHER, "gather_replies", AsyncMock(side_effect=replies))
    node = watchdog.LinkWatchdog(context, Mock(), Mock(), dict)
    assert [asyncio.run(node._is_watcher()) for _ in range(3)] == [False, False, True]
    assert not any(node._copies.values())


@pytest.fixture
def isolated_alarms(tmp_path, monkeypatch):
    """The alarms that node-00 raises in 20 surveys which only it answers."""
    context, outages = Mock(settings=Mock(data_directory=tmp_path)), {}
    nodes = dict.fromkeys(["node-00", "node-01", "node-02"], Mock(zone=""))
    context.name = "node-00"
    context.configuration = Mock(
        voters=nodes, nodes=nodes, placements=dict.fromkeys("abc"), links={}, documents={}
    )
    replies = [*[{"node-00": watchdog._GatherReply({}, {})}] * 20, asyncio.CancelledError]
    monkeypatch.setattr(watchdog._GATHER, "gather_replies", AsyncMock(side_effect=replies))
    monkeypatch.setattr(watchdog, "SURVEY_INTERVAL_SECONDS", 0)
    settings = Mock(get_value=lambda: Mock(channels=()))
    node = watchdog.LinkWatchdog(context, settings, Mock(), dict)
    monkeypatch.setattr(node, "_start_reports", lambda added, _: outages.update(added))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(node.run())
    return [alarm for each in outages.values() for alarm in each.decode_state().table.get_alarms()]


def test_node_that_reaches_no_other_says_so_in_one_alarm(isolated_alarms):
    [alarm] = isolated_alarms
    assert alarm.message.startswith("node-00 reaches no other node") and "3 links" in alarm.message


@pytest.fixture
def report_outage(tmp_path, monkeypatch):
    """Return the events at a webhook and in each link's log, for an outage of node-00's peers."""

    async def run_watchdog(webhook, zones, link_count):
        async def get_replies(*_, **__):
            nonlocal round_count
            round_count += 1
            # The links fail in two steps, and return one after another.
            missed = [*links][: link_count // 2 if round_count < 3 else link_count]
            served = dict.fromkeys(
                [*links.keys() - missed, *missed[: max(round_count - 20, 0)]], ""
            )
            return dict.fromkeys(["node-00", "node-01"], watchdog._GatherReply(served, {}))

        async def record_outage(_router, link, events):
            logs[link] = events

        round_count, logs = 0, {}
        monkeypatch.setattr(watchdog._GATHER, "gather_replies", get_replies)
        monkeypatch.setattr(watchdog.AlarmRequestRouter, "record_outage", record_outage)
        nodes = {f"node-0{index}": Mock(zone=zone) for index, zone in enumerate(zones)}
        links = {
            f"link-{n:03}": [replace(create_sensors(1)[0], link=f"link-{n:03}", dam=f"dam-{n % 2}")]
            for n in range(link_count)
        }
        context = Mock(settings=Mock(data_directory=tmp_path))
        context.name = "node-00"
        context.configuration = Mock(
            voters=nodes, nodes=nodes, placements=links, links=links, documents={}
        )
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0, dams=("dam-1",))
        settings = Mock(get_value=lambda: Mock(channels=(hook,)))
        pool = DispatcherPool(NotificationSender(), Mock())
        node = watchdog.LinkWatchdog(context, settings, pool, dict)
        task = asyncio.create_task(node.run())
        await wait_until(lambda: len(logs) == link_count and not node._file.outages)
        task.cancel()
        return webhook.get_events(), logs

    monkeypatch.setattr(watchdog, "SURVEY_INTERVAL_SECONDS", 0.01)
    with start_webhook_server() as webhook:
        yield lambda *arguments: asyncio.run(run_watchdog(webhook, *arguments))


@pytest.mark.parametrize(
    ("zones", "link_count", "expected"),
    [
        (["a", "b", "north"], 4, "Site 'north' is not reachable. node-00 finds no owner"),
        (["a", "b", "north"], 200, "Site 'north' is not reachable. node-00 finds no owner"),
        (["", "", ""], 20, "node-00 finds no owner"),
    ],
)
def test_links_that_fail_together_share_one_alarm(report_outage, zones, link_count, expected):
    events, logs = report_outage(zones, link_count)
    assert [each["type"] for each in events] == ["raised", "cleared"]
    assert events[0]["message"].startswith(expected)
    assert f"readings of {link_count} links" in events[0]["message"]
    assert [each.id for each in logs["link-000"]] == [each["id"] for each in events]
    assert [link for link, (_, ended) in logs.items() if ended.alarm.is_open] == ["link-000"]


def test_few_links_have_an_alarm_each_while_no_site_is_down(report_outage):
    events, logs = report_outage(["a", "b", "b"], 4)
    raised = [each["alarm"]["link"] for each in events if each["type"] == "raised"]
    assert sorted(raised) == ["link-001", "link-003"]
    assert all(ended.alarm.is_open for _, ended in logs.values())


def test_outages_of_two_watchers_that_end_in_one_second_have_different_event_ids():
    def list_event_ids(start):
        state = LinkAlarmState("link", {})
        state.table.raise_alarm(LINK_ADDRESS, watchdog._TRIGGER, start, now=start)
        state.table.clear_alarm(LINK_ADDRESS, "link_unavailable", 200, now=200)
        return [event.id for event in state.log.take_new_entries(0)]

    assert len({*list_event_ids(100), *list_event_ids(103)}) == 4
    # A successor that continues an outage repeats its ids.
    assert list_event_ids(100) == list_event_ids(100)
