"""A webhook that has refused events gets the others promptly once it accepts them."""

import asyncio
import contextlib
import json
import threading
from unittest.mock import Mock

import pytest

from rokstad.alarms.channels import WebhookChannel
from rokstad.notifications.senders import DeferralError, NotificationSender
from tests.monitoring.test_email_flood import CRITICAL_VALUE, WARNING_VALUE, start_links
from tests.monitoring.test_refusals import clear_first_alarm, list_first_arrivals, wait_until
from tests.support.receivers import start_webhook_server

# The time by which each pass over the pending events advances `PassClock`.
PASS_SECONDS = 20


@pytest.fixture
def webhook(monkeypatch):
    monkeypatch.setattr("rokstad.net.outbound._MAX_RETRY_SECONDS", 0.02)
    monkeypatch.setattr("rokstad.notifications.notifier._WEBHOOK_INTERVAL_SECONDS", 0.02)
    with start_webhook_server() as webhook:
        yield webhook


@contextlib.asynccontextmanager
async def start_link(directory, webhook):
    channel = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
    async with start_links(directory, channel) as ((link, *_), _):
        yield link


def list_sequences(body):
    return [event["sequence"] for event in json.loads(body)["events"]]


class PassClock:
    """The poster's monotonic time. It advances with each retry of the first event."""

    def __init__(self, monkeypatch):
        self.now, self._has_trial = 0, False
        clock = Mock(monotonic=lambda: self.now)
        monkeypatch.setattr("rokstad.notifications.webhooks.time", clock)

    def record_request(self, body):
        sequences = list_sequences(body)
        self._has_trial |= sequences == [1]
        self.now += PASS_SECONDS * (self._has_trial and sequences == [0])


async def set_aside_flapping_events(link, value):
    """Raise and clear s0 twice at `value`, and return once an event of s1 has overtaken those."""
    link.raise_alarms(value, 1)
    for second in range(1, 4):
        link.add_values(second, [0 if second % 2 else value], 0)
        link.commit_state()
    link.raise_alarms(WARNING_VALUE, 1)
    await wait_until(link.is_notified)


def limit_retries(monkeypatch, count):
    """Defer each retry of an event that is set aside, except `count[0]` of them."""

    async def retry_webhook(sender, channel, events):
        if not count[0]:
            raise DeferralError("no retry is allowed")
        count[0] -= 1
        await sender.send_webhook(channel, events)

    monkeypatch.setattr(NotificationSender, "retry_webhook", retry_webhook)


@pytest.mark.parametrize(("value", "retry_count"), [(CRITICAL_VALUE, 0), (WARNING_VALUE, 1)])
def test_repaired_webhook_gets_a_new_alarm_before_the_events_that_timed_out(
    tmp_path, monkeypatch, webhook, value, retry_count
):
    async def send_alarms():
        async with start_link(tmp_path, webhook) as link:
            await set_aside_flapping_events(link, value)
            # Three events like the next are owed, so that two remain after a retry.
            for second in 4, 5:
                link.add_values(second, [0 if second % 2 else value], 0)
                link.raise_alarms(WARNING_VALUE, 1)
                await wait_until(link.is_notified)
            owed, start = link.log.refused_events["hook"], link.log.committed_sequence
            expected_count = len(owed) - retry_count
            webhook.get_status, allowed_count[0] = lambda _: 200, retry_count
            await wait_until(lambda: len(owed) == expected_count)
            link.add_values(6, [value], 0)
            link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(link.is_notified)
            return list(range(start, link.log.committed_sequence))

    limit_retries(monkeypatch, allowed_count := [0])
    monkeypatch.setattr("rokstad.notifications.webhooks._MIN_RECHECK_SECONDS", 30)
    webhook.get_status = lambda body: 504 if b'"s0"' in body else 200
    expected = asyncio.run(send_alarms())
    assert [event["sequence"] for event in webhook.get_events()][-len(expected) :] == expected


def test_critical_events_that_time_out_cost_one_short_request(tmp_path, monkeypatch, webhook):
    def get_status(body):
        if b'"s0"' in body:
            is_finished.wait()
        return 504 if b'"s0"' in body else 200

    async def send_alarms():
        async with start_link(tmp_path, webhook) as link:
            await set_aside_flapping_events(link, CRITICAL_VALUE)
            webhook.get_status = get_status
            for second in range(4, 10):
                link.add_values(second, [0 if second % 2 else CRITICAL_VALUE], 0)
                link.raise_alarms(WARNING_VALUE, 1)
            start_count = len(requests)
            await wait_until(link.is_notified)
            return sum("s0" in sensor_ids for sensor_ids in requests[start_count:])

    async def record_request(sender, channel, events):
        requests.append({event.alarm.sensor_id for event in events})
        await send_webhook(sender, channel, events)

    requests, is_finished, send_webhook = [], threading.Event(), NotificationSender.send_webhook
    limit_retries(monkeypatch, [0])
    monkeypatch.setattr(NotificationSender, "send_webhook", record_request)
    monkeypatch.setattr("rokstad.notifications.senders.SEND_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr("rokstad.notifications.webhooks._MIN_RECHECK_SECONDS", 0.2)
    webhook.get_status = lambda body: 504 if b'"s0"' in body else 200
    try:
        assert asyncio.run(send_alarms()) == 1
    finally:
        is_finished.set()


def test_event_that_is_set_aside_is_retried_while_a_pending_event_is_refused(tmp_path, webhook):
    """That of s0 must wait: the webhook may have its pending `cleared`, and drop the repeat."""

    async def send_alarms():
        async with start_link(tmp_path, webhook) as link:
            link.raise_alarms(WARNING_VALUE, 3)
            await wait_until(link.is_notified)
            clear_first_alarm(link)
            await wait_until(lambda: link.notifier.failing_channels)
            webhook.get_status = lambda body: 422 if b'"cleared"' in body else 200
            await wait_until(lambda: list_first_arrivals(webhook, "s1"))
            end = webhook.refused_count + 5
            await wait_until(lambda: webhook.refused_count > end)
            assert list_first_arrivals(webhook) == []
            webhook.get_status = lambda _: 200
            await wait_until(lambda: not link.notifier.count_pending_entries()["hook"])

    webhook.get_status = lambda body: 422 if b'"s0"' in body or b'"s1"' in body else 200
    asyncio.run(send_alarms())
    assert list_first_arrivals(webhook)[-1] == "cleared"


@pytest.mark.parametrize(
    ("value", "later_count"),
    [
        (CRITICAL_VALUE, 0),
        (CRITICAL_VALUE, 1),
        (WARNING_VALUE, 0),
        pytest.param(
            WARNING_VALUE,
            1,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="N242: it has the backoff of the warnings that are always refused",
            ),
        ),
    ],
)
def test_cleared_event_among_refused_ones_arrives_soon_after_a_short_failure(
    tmp_path, monkeypatch, webhook, value, later_count
):
    def get_status(body):
        clock.record_request(body)
        is_accepted = b'"cleared"' in body and b'"raised"' not in body and clock.now >= 70
        return 200 if is_accepted or not list_sequences(body) else 400

    async def send_alarms():
        async with start_link(tmp_path, webhook) as link:
            link.raise_alarms(value, 1)
            link.raise_alarms(WARNING_VALUE, 6)
            link.raise_alarms(CRITICAL_VALUE, 1)
            link.add_values(1, [WARNING_VALUE * (value == CRITICAL_VALUE)], 0)
            link.raise_alarms(WARNING_VALUE, 0)
            link.raise_alarms(WARNING_VALUE, later_count)
            await wait_until(lambda: webhook.get_events() or clock.now > 200)

    clock, webhook.get_status = PassClock(monkeypatch), get_status
    asyncio.run(send_alarms())
    assert list_first_arrivals(webhook)[:1] == ["cleared"]


@pytest.mark.parametrize("failure_count", [0, 2])
def test_retrials_of_refused_events_leave_a_request_quota_for_a_critical_event(
    tmp_path, monkeypatch, webhook, failure_count
):
    """The quota is 100 requests. The event fails `failure_count` trials, and is not the newest."""

    def get_status(body):
        clock.record_request(body)
        requests.append(sequences := list_sequences(body))
        if len(requests) > 100:
            return 429
        if sequences == [17] and requests.count([17]) > failure_count:
            return 200
        return 422 if sequences else 200

    async def send_alarms():
        async with start_link(tmp_path, webhook) as link:
            link.raise_alarms(WARNING_VALUE, 16)
            await wait_until(lambda: clock.now >= 200)
            # Each sensor has a warning and a critical event, so the critical ones are 17 and 19.
            link.raise_alarms(CRITICAL_VALUE, 2)
            deadline = clock.now + 8 * PASS_SECONDS
            await wait_until(lambda: webhook.get_events() or clock.now > deadline)

    requests, clock, webhook.get_status = [], PassClock(monkeypatch), get_status
    asyncio.run(send_alarms())
    events = [(each["sequence"], each["alarm"]["severity"]) for each in webhook.get_events()]
    assert events[:1] == [(17, "critical")]
