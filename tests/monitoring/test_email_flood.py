"""Notifications of an alarm flood, from two nodes' transports to real SMTP and HTTP servers."""

import asyncio
import contextlib
import re
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.alarms.channels import EmailChannel, WebhookChannel
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.state import LinkAlarmState
from rokstad.alarms.views import create_event_view
from rokstad.net.credentials import Credentials
from rokstad.net.transport import Transport
from rokstad.notifications import mailer
from rokstad.notifications.digest import (
    MAX_ENTRY_COUNT,
    create_digest,
    format_digest,
    merge_digests,
)
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.notifications.notifier import EventSource, LinkNotifier
from rokstad.notifications.rate_limit import BURST_EMAIL_COUNT, EmailRateLimit
from rokstad.notifications.senders import NotificationSender
from tests.support.alarms import MonitorHarness, create_sensors
from tests.support.cluster import wait_until
from tests.support.receivers import HOST, start_smtp_server, start_webhook_server

# A value that reaches H only.
WARNING_VALUE = 12
# A value that reaches HH.
CRITICAL_VALUE = 25


class AlarmedLink(MonitorHarness):
    """A link whose sensors exceed a limit one after another, at a second of its own."""

    def __init__(self, second, sensor_count=200):
        super().__init__([LimitRule(name="limit", high=10, high_high=20)], sensor_count)
        self.sensors = [replace(sensor, dam=f"dam-{second}") for sensor in self.sensors]
        self.log, self.notifier = self.state.log, None
        self._second, self._addresses = second, iter(range(sensor_count))

    def raise_alarms(self, value, count):
        for _ in range(count):
            self.add_values(self._second, [value], next(self._addresses))
        self.commit_state()
        if self.notifier:
            self.notifier.notify_commit()

    def is_notified(self):
        return self.log.notified_sequence == self.log.committed_sequence


@contextlib.asynccontextmanager
async def start_links(directory, channel, *, is_relay_reachable=True):
    """Yield two links on each of two nodes, and the list of the delays that they were given."""
    nodes = create_cluster(
        directory, create_sensors(1), base_port=reserve_base_port(2), node_count=2
    ).nodes
    links, delays = [AlarmedLink(second) for second in range(4)], []

    class RecordingMailer(mailer.Mailer):
        async def submit_digest(self, *arguments):
            if (result := await super().submit_digest(*arguments)).delay_seconds:
                delays.append(result.delay_seconds)
            return result

    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as group:
        for node, owned in zip(nodes.values(), (links[:2], links[2:]), strict=True):
            transport = Transport(node.name, Credentials(directory / node.name), nodes)
            stack.callback(transport.close)
            if is_relay_reachable:
                await transport.listen(HOST, node.transport_port)
            sender = NotificationSender()
            pool = DispatcherPool(sender, RecordingMailer(transport, sender, lambda: nodes))
            for link in owned:
                source = EventSource(
                    link.log, link.sensors.copy, link.get_open_alarms, lambda: None
                )
                link.notifier = LinkNotifier(source, pool, group)
                link.notifier.set_channels([channel])
        yield links, delays
        for link in links:
            link.notifier.set_channels([])


@pytest.fixture
def mailbox(monkeypatch):
    monkeypatch.setattr(mailer, "WINDOW_SECONDS", 0.05)
    with start_smtp_server() as mailbox:
        yield mailbox


@pytest.fixture
def channel(mailbox):
    addresses = {"sender": "a@example.org", "recipients": ("b@example.org",)}
    return EmailChannel(
        name="mail", host=HOST, port=mailbox.port, security="none", reminder_seconds=0, **addresses
    )


def test_flood_is_limited_across_nodes_and_delays_no_critical_alarm(tmp_path, mailbox, channel):
    channel = replace(channel, digest_seconds=8)

    async def run_flood():
        async with start_links(tmp_path, channel) as (links, delays):
            for _ in range(BURST_EMAIL_COUNT):
                for link in links[:2]:
                    link.raise_alarms(WARNING_VALUE, 3)
                await asyncio.to_thread(wait_until, links[1].is_notified)
            for link in links:
                link.raise_alarms(WARNING_VALUE, 50)
            await asyncio.to_thread(wait_until, lambda: len(delays) == 2)
            assert len(mailbox.messages) == BURST_EMAIL_COUNT
            assert max(delays) <= channel.digest_seconds
            for link in links:
                link.raise_alarms(CRITICAL_VALUE, 1)
            await asyncio.to_thread(wait_until, lambda: all(link.is_notified() for link in links))
            return [event.alarm.id for link in links for event in link.log.get_committed_events()]

    expected_ids = asyncio.run(run_flood())
    actual_ids = Counter()
    for message in mailbox.messages:
        actual_ids.update(set(re.findall(r"\w{6}-\w{12}", message.get_content())))
    assert actual_ids == Counter(expected_ids)
    assert "CRITICAL raised" in mailbox.messages[BURST_EMAIL_COUNT]["Subject"]


def test_owner_sends_deferred_events_itself_while_the_relay_is_unreachable(
    tmp_path, mailbox, channel, monkeypatch
):
    async def run_flood():
        settings = replace(channel, digest_seconds=1)
        async with start_links(tmp_path, settings, is_relay_reachable=False) as (links, _):
            for _ in range(2):
                links[-1].raise_alarms(WARNING_VALUE, 1)
                await asyncio.to_thread(wait_until, links[-1].is_notified)

    monkeypatch.setattr("rokstad.notifications.rate_limit.BURST_EMAIL_COUNT", 1)
    asyncio.run(run_flood())
    assert [message["Subject"].split()[5] for message in mailbox.messages] == ["s0:", "s1:"]


def test_email_is_retried_after_the_server_refused_the_relay_and_the_owner(
    tmp_path, mailbox, channel
):
    async def raise_alarm():
        async with start_links(tmp_path, channel) as (links, _):
            links[-1].raise_alarms(WARNING_VALUE, 1)
            await asyncio.to_thread(wait_until, links[-1].is_notified)

    mailbox.failure_count = 2
    asyncio.run(raise_alarm())
    assert (mailbox.failure_count, len(mailbox.messages)) == (0, 1)


@pytest.mark.parametrize(
    ("digest_seconds", "urgency", "expected"),
    [
        (300, "warning", [0, 1, 2, 3, 4, 300, 600]),
        (300, "critical", [0, 1, 2, 3, 4, *range(60, 700, 60)]),
        (0, "advisory", list(range(700))),
    ],
)
def test_burst_is_followed_by_one_email_per_interval(digest_seconds, urgency, expected):
    limit = EmailRateLimit(digest_seconds)
    assert [now for now in range(700) if not limit.acquire_token(urgency, now=now)] == expected


def test_failed_emails_do_not_count_against_the_limit():
    limit = EmailRateLimit(300)
    for now in range(20):
        assert limit.acquire_token("warning", now=now) == 0
        limit.release_token("warning")


def test_digest_counts_every_event_and_lists_the_most_urgent():
    links = [AlarmedLink(second, 400) for second in range(2)]
    for link in links:
        link.raise_alarms(WARNING_VALUE, 399)
    links[1].raise_alarms(CRITICAL_VALUE, 1)
    parts = [
        create_digest([create_event_view(e, link.sensors) for e in link.log.get_committed_events()])
        for link in links
    ]
    text = format_digest(merge_digests([*parts, parts[0]]))
    assert text.splitlines()[:4] == [
        "800 events:",
        "     399  dam-0: WARNING high raised",
        "       1  dam-1: CRITICAL high_high raised",
        "     400  dam-1: WARNING high raised",
    ]
    assert "CRITICAL raised: dam-1 / s399: HH limit 20 mm reached, peak 24.975 mm\n  Link:" in text
    assert len(re.findall("^1970-", text, re.MULTILINE)) == MAX_ENTRY_COUNT


def test_deferred_recipient_is_retried_without_delaying_or_repeating_for_the_other(
    tmp_path, mailbox, channel
):
    mailbox.deferred_recipients.add("c@example.org")
    channel = replace(channel, recipients=("b@example.org", "c@example.org"))

    async def send_alarms():
        async with start_links(tmp_path, channel) as ((*_, link), _):
            for _ in range(2):
                link.raise_alarms(WARNING_VALUE, 1)
                await asyncio.to_thread(
                    wait_until, lambda: not link.log.count_unsent_entries("mail")
                )
            await asyncio.to_thread(wait_until, lambda: link.notifier.failing_channels)
            link.commit_state()
            assert (
                LinkAlarmState("link", link.records).log.count_unsent_entries("mail c@example.org")
                == 2
            )
            mailbox.deferred_recipients.clear()
            await asyncio.to_thread(wait_until, link.is_notified)
            link.raise_alarms(WARNING_VALUE, 1)
            await asyncio.to_thread(wait_until, link.is_notified)

    asyncio.run(send_alarms())
    assert [address[0] for address in mailbox.recipients] == ["b", "b", "c", "b", "c"]
    assert re.findall(r"/ (s\d)", mailbox.messages[2].get_content()) == ["s0", "s1"]


def test_critical_alarm_is_repeated_until_acknowledged(tmp_path, mailbox, channel, monkeypatch):

    async def send_alarms(webhook):
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=1)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.notifier.set_channels([hook, replace(channel, reminder_seconds=1)])
            link.raise_alarms(WARNING_VALUE, 1)
            await asyncio.to_thread(wait_until, link.is_notified)
            link.raise_alarms(CRITICAL_VALUE, 1)
            await asyncio.to_thread(wait_until, link.is_notified)
            await asyncio.to_thread(wait_until, lambda: len(webhook.get_events()) >= 5)
            await asyncio.to_thread(
                wait_until, lambda: "CRITICAL reminder" in mailbox.messages[-1]["Subject"]
            )

    monkeypatch.setattr("tests.support.alarms.NOW", time.time())
    with start_webhook_server() as webhook:
        asyncio.run(send_alarms(webhook))
    reminders = [event for event in webhook.get_events() if event["type"] == "reminder"]
    assert {event["alarm"]["condition"] for event in reminders} == {"high_high"}
    assert len({event["id"] for event in reminders}) == len(reminders) >= 2


@pytest.mark.parametrize("other_recipients", [(), ("b@example.org",)])
def test_recipient_that_is_deferred_and_then_rejected_is_not_retried(
    tmp_path, mailbox, channel, other_recipients
):
    mailbox.deferred_recipients.add("c@example.org")
    channel = replace(channel, recipients=(*other_recipients, "c@example.org"))

    async def send_alarm():
        async with start_links(tmp_path, channel) as ((*_, link), _):
            link.raise_alarms(WARNING_VALUE, 1)
            await asyncio.to_thread(wait_until, lambda: link.notifier.failing_channels)
            mailbox.rejected_recipients.add("c@example.org")
            await asyncio.to_thread(wait_until, link.is_notified)
            return list(link.log.unsent_ranges), len(link.notifier.take_refusals())

    assert asyncio.run(send_alarm()) == (["mail"], 0 if other_recipients else 1)
    assert tuple(mailbox.recipients) == other_recipients


def test_server_that_is_slower_than_the_other_timeouts_gets_one_email(
    tmp_path, mailbox, channel, monkeypatch
):
    async def send_alarm():
        async with start_links(tmp_path, channel) as ((*_, link), _):
            link.raise_alarms(WARNING_VALUE, 1)
            await asyncio.to_thread(wait_until, link.is_notified)

    monkeypatch.setattr("rokstad.notifications.senders.SEND_TIMEOUT_SECONDS", 2)
    monkeypatch.setattr(mailer, "_RELAY_TIMEOUT_SECONDS", 2)
    monkeypatch.setattr(mailer, "_RELAY_WAIT_SECONDS", 0.05)
    mailbox.delay_seconds = 2.5
    asyncio.run(send_alarm())
    assert len(mailbox.messages) == 1
