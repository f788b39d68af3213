"""The outages that a node raises or takes over when it becomes the watcher."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import LINK_ADDRESS, Acknowledgement, Shelf
from rokstad.node.alarms import watchdog
from rokstad.notifications.late_outages import LateEventDetector
from rokstad.notifications.outage_file import Outage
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
    node = watchdog.LinkWatchdog(context, Mock(), Mock(), Mock(), dict)
    assert [asyncio.run(node._is_watcher()) for _ in range(3)] == [False, False, True]
    assert not any(node._copies.values())


@pytest.fixture
def isolated_alarms(tmp_path, monkeypatch):
    """The alarms that node-00 raises in 20 surveys which only it answers."""
    context, outages = Mock(settings=Mock(data_directory=tmp_path)), {}
    nodes = dict.fromkeys(["node-00", "node-01", "node-02"])
    context.name = "node-00"
    context.configuration = Mock(
        voters=nodes, nodes=nodes, placements={"link": None}, links={}, documents={}
    )
    replies = [*[{"node-00": watchdog._GatherReply({}, {})}] * 20, asyncio.CancelledError]
    monkeypatch.setattr(watchdog._GATHER, "gather_replies", AsyncMock(side_effect=replies))
    monkeypatch.setattr(watchdog, "SURVEY_INTERVAL_SECONDS", 0)
    settings = Mock(get_value=lambda: Mock(channels=()))
    node = watchdog.LinkWatchdog(context, settings, Mock(), Mock(), dict)
    monkeypatch.setattr(node, "_start_reports", lambda added, _: outages.update(added))
    with pytest.raises(asyncio.CancelledError):
        asyncio.run(node.run())
    return [alarm for each in outages.values() for alarm in each.decode_state().table.get_alarms()]


def test_alarm_says_that_its_node_reaches_no_other(isolated_alarms):
    assert isolated_alarms[0].message.startswith("node-00 reaches no other node")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a cut-off node gets the same replies as the last live node, which must report",
)
def test_node_that_is_cut_off_from_a_serving_majority_raises_no_alarm(isolated_alarms):
    assert isolated_alarms == []


@pytest.mark.parametrize("name", ["node-00", "node-01"])
@pytest.mark.parametrize("state", ["shelved", "expired", "unshelved"])
def test_outage_is_silent_under_the_last_known_shelf(tmp_path, monkeypatch, name, state):
    context = Mock(settings=Mock(data_directory=tmp_path))
    nodes = dict.fromkeys(["node-00", "node-01"])
    context.name, context.configuration = name, Mock(voters=nodes, nodes=nodes, links={"link": []})
    settings = Mock(get_value=lambda: Mock(channels=()))
    node = watchdog.LinkWatchdog(context, settings, Mock(), Mock(), dict)
    shelves = {"link": Shelf(Acknowledgement("kari", 0), 1 if state == "expired" else 1e10)}
    for each in shelves, {} if state == "unshelved" else shelves:
        replies = {"node-00": watchdog._GatherReply({"link": ""}, {}, each)}
        monkeypatch.setattr(watchdog._GATHER, "gather_replies", AsyncMock(return_value=replies))
        if asyncio.run(node._is_watcher()):
            asyncio.run(node._gather_links())
    [outage] = node._create_outage("link", 100).values()
    [event] = outage.decode_state().log.get_committed_events()
    assert event.is_silent == bool(event.alarm.shelf) == (state == "shelved")


@pytest.fixture
def restart_watcher(tmp_path, monkeypatch):
    """Return the events of a shelved link's outage, after a restart at `miss_count` surveys."""

    async def run_watchdog(replies):
        async def get_replies(*_, **__):
            if not replies:
                is_finished.set()
                await asyncio.Future()
            return replies.pop(0)

        monkeypatch.setattr(watchdog._GATHER, "gather_replies", get_replies)
        node = watchdog.LinkWatchdog(context, settings, Mock(), Mock(), dict)
        task, is_finished = asyncio.create_task(node.run()), asyncio.Event()
        async with asyncio.timeout(30):
            await is_finished.wait()
            # Each write follows one iteration of the outage's task.
            for _ in range(5):
                await asyncio.sleep(0.01)
                if node._file.outages:
                    await node._file.is_saved.wait()
        task.cancel()
        return node._file.outages

    def list_events(miss_count):
        asyncio.run(run_watchdog(served + missed * miss_count))
        [outage] = asyncio.run(run_watchdog(missed * 8)).values()
        return outage.decode_state().log.get_committed_events()

    context, nodes = Mock(settings=Mock(data_directory=tmp_path)), {"node-00": None}
    context.name = "node-00"
    context.configuration = Mock(
        voters=nodes, nodes=nodes, placements={"link": None}, links={"link": []}, documents={}
    )
    settings = Mock(get_value=lambda: Mock(channels=()))
    shelves = {"link": Shelf(Acknowledgement("kari", 0), 1e10)}
    served = [{"node-00": watchdog._GatherReply({"link": ""}, {}, shelves)}] * 20
    missed = [{"node-00": watchdog._GatherReply({}, {})}]
    monkeypatch.setattr(watchdog, "SURVEY_INTERVAL_SECONDS", 0)
    return list_events


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N83: the node cannot tell whether the alarm was unshelved while it was stopped",
)
def test_restarted_watcher_knows_the_shelf(restart_watcher):
    assert all(event.is_silent for event in restart_watcher(0))


@pytest.mark.parametrize("miss_count", [0, 2, 10])
def test_restarted_watcher_reports_an_outage_whose_shelf_may_have_ended(
    restart_watcher, miss_count
):
    event = restart_watcher(miss_count)[-1]
    assert event.alarm.is_active and not event.is_silent


def test_announced_unshelving_overrides_an_older_survey_reply(tmp_path, monkeypatch):
    async def deliver_change(_transport, _nodes, change, _timeout_seconds):
        await handlers["alarms/shelves"]("node-01", msgspec.msgpack.encode(change))

    context, handlers = Mock(settings=Mock(data_directory=tmp_path)), {}
    context.name, context.configuration = "node-00", Mock(nodes={"node-00": None}, links={})
    context.transport.register_request_handler = lambda channel, handler, **_: handlers.update(
        {channel: handler}
    )
    settings = Mock(get_value=lambda: Mock(channels=()))
    node = watchdog.LinkWatchdog(context, settings, Mock(), Mock(), dict)
    shelves = {"link": Shelf(Acknowledgement("kari", 0), 1e10)}
    replies = {"node-01": watchdog._GatherReply({"link": ""}, {}, shelves)}
    monkeypatch.setattr(watchdog._GATHER, "gather_replies", AsyncMock(return_value=replies))
    monkeypatch.setattr(watchdog._CHANGE_SHELVES, "gather_replies", deliver_change)
    asyncio.run(node.announce_shelves(shelves, {}))
    asyncio.run(node._gather_links())
    [outage] = node._create_outage("link", 100).values()
    assert not outage.decode_state().log.get_committed_events()[0].is_silent


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N83: a watcher that missed the unshelving gets the same replies as if there was none",
)
def test_outage_is_sent_after_an_unshelving_that_the_watcher_missed(tmp_path, monkeypatch):
    def create_watchdog(name):
        context = Mock(settings=Mock(data_directory=tmp_path / name))
        context.name, context.configuration = name, Mock(nodes={"node-00": None}, links={})
        settings = Mock(get_value=lambda: Mock(channels=()))
        return watchdog.LinkWatchdog(context, settings, Mock(), Mock(), dict)

    watcher, owner = map(create_watchdog, ("node-00", "node-01"))
    shelves = {"link": Shelf(Acknowledgement("kari", 0), 1e10)}
    replies = [{"node-01": watchdog._GatherReply({"link": ""}, {}, shelves)}, {}]
    monkeypatch.setattr(watchdog._GATHER, "gather_replies", AsyncMock(side_effect=replies))
    monkeypatch.setattr(watchdog._CHANGE_SHELVES, "gather_replies", AsyncMock(return_value={}))
    asyncio.run(watcher._gather_links())
    asyncio.run(owner.announce_shelves(shelves, {}))
    asyncio.run(watcher._gather_links())
    [outage] = watcher._create_outage("link", 100).values()
    assert not outage.decode_state().log.get_committed_events()[0].is_silent


def test_late_event_of_an_ended_outage_is_followed_by_the_present_outage(tmp_path, monkeypatch):
    async def report_outages():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        settings = Mock(get_value=lambda: Mock(channels=(hook,)))
        node = watchdog.LinkWatchdog(context, settings, NotificationSender(), Mock(), dict)
        async with asyncio.TaskGroup() as group:
            writer = group.create_task(node._file.run())
            await node._file.read_outages()
            [first_id] = first = node._create_outage("link", 100)
            webhook.get_status = lambda body: (
                422 if first_id.encode() in body and b'"raised"' in body else 200
            )
            node._start_reports(first, group)
            node._unavailable_links.clear()
            await wait_until(webhook.get_events)
            [second_id] = second = node._create_outage("link", 200)
            node._start_reports(second, group)
            await wait_until(lambda: webhook.get_events()[-1]["alarm"]["id"] == second_id)
            webhook.get_status = lambda _: 200
            await wait_until(lambda: first_id not in node._file.outages)
            await wait_until(lambda: webhook.get_events()[-1]["alarm"]["id"] == second_id)
            # A receiver drops an event whose id it has seen.
            last_event = [*{each["id"]: each for each in webhook.get_events()}.values()][-1]
            node._unavailable_links.clear()
            await wait_until(lambda: not node._file.outages)
            writer.cancel()
        return last_event

    context = Mock(settings=Mock(data_directory=tmp_path))
    context.name, context.configuration = "node-00", Mock(links={"link": create_sensors(1)})
    monkeypatch.setattr(watchdog, "SURVEY_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(watchdog.AlarmRequestRouter, "record_outage", AsyncMock())
    monkeypatch.setattr("rokstad.net.outbound._MAX_RETRY_SECONDS", 0.02)
    with start_webhook_server() as webhook:
        assert asyncio.run(report_outages())["alarm"]["is_active"]


def test_late_event_from_a_former_watcher_is_detected_once(tmp_path):
    def find_channels():
        outages = {alarm_id: Outage("link", state.encode_checkpoint())}
        return detector.find_channels({"node-01": outages})

    context = Mock(settings=Mock(data_directory=tmp_path), configuration=Mock(links={}))
    hooks = [WebhookChannel(name=name, url="http://localhost") for name in ("early", "late")]
    settings = Mock(get_value=lambda: Mock(channels=hooks))
    node = watchdog.LinkWatchdog(context, settings, Mock(), Mock(), dict)
    [(alarm_id, outage)] = node._create_outage("link", 100).items()
    state, detector = outage.decode_state(), LateEventDetector("next outage", "link")
    assert find_channels() == set()
    state.log.cursors.update(early=1, late=1)
    assert find_channels() == set()
    state.table.clear_alarm(LINK_ADDRESS, "link_unavailable", 150, now=150)
    assert find_channels() == set()
    state.log.cursors["early"] = 2
    assert [find_channels(), find_channels()] == [{"early"}, set()]
    assert detector.find_channels({"node-01": {}}) == {"late"}
