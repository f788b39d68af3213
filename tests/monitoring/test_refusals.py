"""Real HTTP and SMTP servers that refuse events, or let them time out."""

import asyncio
import contextlib
import dataclasses
import re
import threading
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.chunks import decode_entries
from rokstad.errors import UnavailableError
from rokstad.notifications import dispatcher, outbox
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.notifications.notifier import EventSource, LinkNotifier
from rokstad.notifications.senders import NotificationSender
from tests.monitoring import test_email_flood
from tests.monitoring.test_email_flood import (
    CRITICAL_VALUE,
    WARNING_VALUE,
    AlarmedLink,
    start_links,
)
from tests.support.receivers import Mailbox, start_webhook_server

channel, mailbox = test_email_flood.channel, test_email_flood.mailbox


@pytest.fixture(autouse=True)
def smtp_filter(monkeypatch):
    """Shorten the retries. Return the pattern that the SMTP server rejects, by command."""
    monkeypatch.setattr(outbox, "RETRY_DELAYS", (0.02,) * len(outbox.RETRY_DELAYS))
    monkeypatch.setattr(outbox, "RETRY_INTERVAL_SECONDS", 0.02)
    patterns, accept_message = {}, Mailbox.handle_DATA

    async def filter_sender(_mailbox, _server, _session, envelope, address, _options):
        if "MAIL" in patterns:
            return "553 Sender rejected"
        envelope.mail_from = address
        return "250 OK"

    async def filter_message(mailbox, server, session, envelope):
        if "DATA" in patterns and re.search(patterns["DATA"], envelope.content):
            return "554 Content rejected"
        return await accept_message(mailbox, server, session, envelope)

    monkeypatch.setattr(Mailbox, "handle_MAIL", filter_sender, raising=False)
    monkeypatch.setattr(Mailbox, "handle_DATA", filter_message)
    return patterns


async def wait_until(predicate):
    async with asyncio.timeout(30):
        while not (result := predicate()):  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    return result


def list_mailed_addresses(mailbox, dam, event_type="raised"):
    text = "\n".join(message.get_content() for message in mailbox.messages)
    return [int(each) for each in re.findall(rf"{event_type}: dam-{dam} / s(\d+):", text)]


def test_rejected_content_blocks_no_other_event_of_any_link(
    tmp_path, mailbox, channel, smtp_filter
):
    async def send_alarms():
        async with start_links(tmp_path, channel) as (links, delays):
            for link in links:
                link.raise_alarms(WARNING_VALUE, 5)
            await wait_until(lambda: all(link.is_notified() for link in links))
            assert delays == []
            return [link.notifier.take_refusals() for link in links]

    smtp_filter["DATA"] = b"dam-3 / s[02]:"
    *others, [refusal] = asyncio.run(send_alarms())
    assert others == [[]] * 3 and "554" in refusal
    assert [sorted(list_mailed_addresses(mailbox, dam)) for dam in range(3)] == [list(range(5))] * 3
    assert sorted(list_mailed_addresses(mailbox, 3)) == [1, 3, 4]


@pytest.mark.parametrize("command", ["MAIL", "DATA"])
def test_server_that_rejects_every_email_is_reported_and_gets_all_after_its_repair(
    tmp_path, mailbox, channel, smtp_filter, command
):
    async def send_alarms():
        async with start_links(tmp_path, channel) as ((*_, link), _):
            link.raise_alarms(WARNING_VALUE, 3)
            await wait_until(lambda: link.notifier.failing_channels)
            assert link.notifier.take_refusals() == link.notifier.take_refusals() != []
            smtp_filter.clear()
            await wait_until(link.is_notified)
            assert link.notifier.take_refusals() == []

    smtp_filter[command] = b"."
    asyncio.run(send_alarms())
    assert sorted(list_mailed_addresses(mailbox, 3)) == [0, 1, 2]


def test_rejected_content_does_not_block_a_deferred_recipient(
    tmp_path, mailbox, channel, smtp_filter
):
    async def send_alarms():
        settings = replace(channel, recipients=("b@example.org", "c@example.org"))
        async with start_links(tmp_path, settings) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 2)
            await wait_until(lambda: link.notifier.failing_channels)
            smtp_filter["DATA"] = b"/ s0:"
            mailbox.deferred_recipients.clear()
            await wait_until(link.is_notified)

    mailbox.deferred_recipients.add("c@example.org")
    asyncio.run(send_alarms())
    assert list_mailed_addresses(mailbox, 0) == [0, 1, 1]


def test_rejected_reminder_does_not_block_the_others(
    tmp_path, mailbox, channel, smtp_filter, monkeypatch
):
    async def send_alarms():
        async with start_links(tmp_path, replace(channel, reminder_seconds=1)) as ((link, *_), _):
            link.raise_alarms(CRITICAL_VALUE, 2)
            return await wait_until(lambda: list_mailed_addresses(mailbox, 0, "reminder"))

    monkeypatch.setattr("tests.support.alarms.NOW", 0.0)
    smtp_filter["DATA"] = b"reminder: dam-0 / s0:"
    assert asyncio.run(send_alarms()) == [1]


@pytest.fixture
def webhook():
    with start_webhook_server() as server:
        server.channel = WebhookChannel(name="hook", url=server.url, reminder_seconds=0)
        yield server


@contextlib.asynccontextmanager
async def notify_channel(link, channel):
    """Send the events of `link` as its owner does. The end of the block is a failover."""

    async def read_old_entries(start):
        if link.is_log_unavailable:
            raise UnavailableError("the chunk is being repaired")
        chunks = (each for each in link.chunks.values() if each.header.end > start)
        return [each for each in decode_entries(next(chunks)) if each.sequence >= start]

    link.log, link.is_log_unavailable = link.state.log, getattr(link, "is_log_unavailable", False)
    source = EventSource(link.log, link.sensors.copy, list, lambda: None, read_old_entries)
    async with asyncio.TaskGroup() as group:
        link.notifier = LinkNotifier(source, DispatcherPool(NotificationSender(), Mock()), group)
        link.notifier.set_channels([channel])
        yield
        link.commit_state()
        link.notifier.set_channels([])
    link.fail_over()


def list_arrivals(webhook):
    """Return the sensor and type of each event, as a receiver that drops repeated ids has them."""
    events = {event["id"]: event for event in webhook.get_events()}
    return [(event["alarm"]["sensor_id"], event["type"]) for event in events.values()]


def set_value(link, second, value, address=0):
    link.add_values(second, [value], address)
    link.raise_alarms(WARNING_VALUE, 0)


@pytest.mark.parametrize("status", [302, 401, 422, 429, 500, 503])
def test_refused_alarm_delays_no_other_and_arrives_in_order_after_a_failover(webhook, status):
    async def send_alarms():
        async with notify_channel(link, webhook.channel):
            link.raise_alarms(WARNING_VALUE, 3)
            set_value(link, 1, 0)
            await wait_until(lambda: link.notifier.count_pending_entries() == {"hook": 2})
            await wait_until(lambda: link.notifier.failing_channels)
        assert sorted(list_arrivals(webhook)) == [("s1", "raised"), ("s2", "raised")]
        webhook.get_status = lambda _: 200
        async with notify_channel(link, webhook.channel):
            await wait_until(link.is_notified)

    link = AlarmedLink(0)
    webhook.get_status = lambda body: status if re.search(b'"raised".*"s0"', body) else 200
    asyncio.run(send_alarms())
    assert list_arrivals(webhook)[2:] == [("s0", "raised"), ("s0", "cleared")]
    assert len(webhook.get_events()) == 4


def test_refusal_is_reported_until_the_webhook_accepts_that_event(webhook):
    async def send_alarms():
        async with notify_channel(link := AlarmedLink(0), webhook.channel):
            link.raise_alarms(WARNING_VALUE, 1)
            [refusal] = await wait_until(link.notifier.take_refusals)
            assert "channel hook has refused the event 'raised'" in refusal and "422" in refusal
            link.raise_alarms(CRITICAL_VALUE, 1)
            await wait_until(webhook.get_events)
            assert not link.notifier.has_new_refusal
            assert link.notifier.take_refusals() == [refusal]
            webhook.get_status = lambda _: 200
            await wait_until(link.is_notified)
            assert link.notifier.take_refusals() == []

    webhook.get_status = lambda body: 422 if b'"s0"' in body else 200
    asyncio.run(send_alarms())


def test_critical_alarm_arrives_while_the_requests_of_twenty_others_are_outstanding(webhook):
    def get_status(body):
        if b'"s20"' not in body:
            is_released.wait()
        return 200

    async def send_alarms():
        async with notify_channel(link := AlarmedLink(0), webhook.channel):
            for _ in range(21):
                link.raise_alarms(CRITICAL_VALUE, 1)
                await asyncio.sleep(0.2)
            await wait_until(webhook.get_events)
            assert link.notifier.take_refusals() == []
            assert list_arrivals(webhook)[0] == ("s20", "raised")
            is_released.set()
            await wait_until(link.is_notified)

    is_released, webhook.get_status = threading.Event(), get_status
    asyncio.run(send_alarms())
    assert len(list_arrivals(webhook)) == 42


@pytest.mark.parametrize(
    ("max_bytes", "status"), [(100 << 10, 413), (8 << 10, 413), (4 << 10, 500)]
)
def test_webhook_with_a_size_limit_gets_every_event_once(webhook, max_bytes, status):
    async def send_alarms():
        async with notify_channel(link := AlarmedLink(0), webhook.channel):
            link.raise_alarms(WARNING_VALUE, 200)
            await wait_until(link.is_notified)
            assert link.notifier.take_refusals() == []

    webhook.get_status = lambda body: 200 if len(body) <= max_bytes else status
    asyncio.run(send_alarms())
    assert sorted(each["sequence"] for each in webhook.get_events()) == list(range(200))
    assert max(len(body) for _, body in webhook.requests) <= 64 << 10


def test_critical_event_behind_a_refused_one_is_announced_by_a_reminder(webhook):
    def list_types():
        events = webhook.get_events()
        return [each["type"] for each in events if each["alarm"]["condition"] == "high_high"]

    async def send_alarms():
        async with notify_channel(link := AlarmedLink(0), webhook.channel):
            for second, value in enumerate([CRITICAL_VALUE, WARNING_VALUE, CRITICAL_VALUE]):
                set_value(link, second, value)
                await wait_until(list_types)
            await wait_until(lambda: "reminder" in list_types())
            assert webhook.get_events()[-1]["alarm"]["occurrence_count"] == 2
            webhook.get_status = lambda _: 200
            await wait_until(link.is_notified)

    webhook.get_status = lambda body: 422 if b'"cleared"' in body else 200
    asyncio.run(send_alarms())
    assert list_types() == ["raised", "reminder", "cleared", "raised"]


@pytest.fixture
def small_log(monkeypatch):
    for name, value in (("PAGE_EVENT_COUNT", 2), ("RETAINED_PAGE_COUNT", 2), ("MAX_PAGE_COUNT", 4)):
        monkeypatch.setattr(f"rokstad.alarms.event_log.{name}", value)
    monkeypatch.setattr("rokstad.alarms.chunks.CHUNK_ENTRY_COUNT", 8)
    monkeypatch.setattr("rokstad.notifications.notifier.MAX_QUEUED_COUNT", 8)
    monkeypatch.setattr("rokstad.notifications.notifier._POLL_SECONDS", 0.02)
    policy = dataclasses.replace(dispatcher.WEBHOOK_POLICY, interval_seconds=0.02)
    monkeypatch.setattr(dispatcher, "WEBHOOK_POLICY", policy)


def test_backlog_beyond_the_queue_waits_in_the_log_and_delays_no_critical_alarm(webhook, small_log):
    async def send_alarms():
        async with notify_channel(link, webhook.channel):
            for _ in range(40):
                link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(lambda: link.notifier.failing_channels)
        webhook.status, link.is_log_unavailable = 200, True
        async with notify_channel(link, webhook.channel):
            await wait_until(lambda: link.notifier.failing_channels)
            link.raise_alarms(CRITICAL_VALUE, 1)
            assert await wait_until(lambda: list_arrivals(webhook)) == [("s40", "reminder")]
            link.is_log_unavailable = False
            await wait_until(link.is_notified)
            assert link.log.dropped_notification_count == 0

    link, webhook.status = AlarmedLink(0), 503
    asyncio.run(send_alarms())
    assert sorted(each["sequence"] for each in webhook.get_events()[1:]) == list(range(42))


# Without a poll interval, confirmations arrive while the wait for room times out.
@pytest.mark.parametrize("poll_seconds", [0.02, 0])
def test_full_queue_drops_the_oldest_refused_alarm_and_counts_it(
    webhook, small_log, monkeypatch, poll_seconds
):
    async def send_alarms():
        async with notify_channel(link := AlarmedLink(0), webhook.channel):
            link.raise_alarms(WARNING_VALUE, 20)
            await wait_until(lambda: ("s19", "raised") in list_arrivals(webhook))
            webhook.get_status = lambda _: 200
            await wait_until(link.is_notified)
            return link.log.dropped_notification_count

    monkeypatch.setattr("rokstad.notifications.notifier._POLL_SECONDS", poll_seconds)
    webhook.get_status = lambda body: 422 if re.search(rb'"s1?[02468]"', body) else 200
    dropped_count = asyncio.run(send_alarms())
    assert 0 < dropped_count == 20 - len(list_arrivals(webhook)) <= 3
