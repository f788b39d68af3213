"""A message that a real SMTP or HTTP server refuses neither blocks nor reorders the others."""

import asyncio
import itertools
import json
import re
import threading
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState
from rokstad.notifications.notifier import LinkNotifier, Outbox
from rokstad.notifications.senders import NotificationError, NotificationSender
from tests.monitoring import test_email_flood
from tests.monitoring.test_email_flood import (
    CRITICAL_VALUE,
    WARNING_VALUE,
    post_alarms,
    start_links,
)
from tests.support.receivers import Mailbox, start_webhook_server

channel, mailbox = test_email_flood.channel, test_email_flood.mailbox


@pytest.fixture(autouse=True)
def smtp_filter(monkeypatch):
    """Shorten the retries. Return the pattern that the SMTP server rejects, by command."""
    monkeypatch.setattr("rokstad.net.outbound._MAX_RETRY_SECONDS", 0.02)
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
    assert [list_mailed_addresses(mailbox, dam) for dam in range(3)] == [list(range(5))] * 3
    assert list_mailed_addresses(mailbox, 3) == [1, 3, 4]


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
    assert list_mailed_addresses(mailbox, 3) == [0, 1, 2]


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


@pytest.mark.parametrize("status", [403, 500])
@pytest.mark.parametrize("failure_count", range(2, 9))
def test_webhook_that_fails_briefly_gets_every_event_in_order(tmp_path, status, failure_count):
    statuses = iter([status] * failure_count)
    assert post_alarms(tmp_path, 4, lambda _: next(statuses, 200))[0] == [0, 1, 2, 3]


@pytest.mark.parametrize("status", [302, 401, 404, 422, 451, 500, 502])
def test_event_that_always_fails_blocks_no_later_one(tmp_path, status):
    addresses, [refusal] = post_alarms(
        tmp_path, 5, lambda body: status if re.search(b'"s[12]"', body) else 200
    )
    assert addresses == [0, 3, 4] and str(status) in refusal


def test_refused_event_blocks_no_webhook_that_refuses_empty_requests_too(tmp_path):
    def get_status(body):
        return 400 if b'"s0"' in body or not json.loads(body)["events"] else 200

    assert post_alarms(tmp_path, 3, get_status)[0] == [1, 2]


@pytest.mark.parametrize("status", [400, 429, 500, 503])
def test_webhook_that_accepts_only_empty_requests_loses_no_event(tmp_path, status):
    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 3)
            await wait_until(lambda: webhook.refused_count > 30)
            webhook.get_status = lambda _: 200
            await wait_until(link.is_notified)

    with start_webhook_server() as webhook:
        webhook.get_status = lambda body: status if json.loads(body)["events"] else 200
        asyncio.run(send_alarms())
    assert [event["sequence"] for event in webhook.get_events()] == [0, 1, 2]


@pytest.mark.parametrize("status", [400, 500])
def test_webhook_that_is_repaired_while_later_events_are_tried_misses_none(tmp_path, status):
    def get_status(body):
        events = json.loads(body)["events"]
        requests.append([event["sequence"] for event in events])
        return 200 if not events or [3] in requests else status

    requests = []
    assert post_alarms(tmp_path, 5, get_status)[0][-5:] == [0, 1, 2, 3, 4]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="until event 3 is accepted, the replies equal those of a filter of events 0 to 2",
)
def test_webhook_that_is_repaired_while_later_events_are_tried_gets_none_early(tmp_path):
    def get_status(body):
        requests.append([event["sequence"] for event in json.loads(body)["events"]])
        return 200 if not requests[-1] or [3] in requests else 400

    requests = []
    assert post_alarms(tmp_path, 5, get_status)[0] == [0, 1, 2, 3, 4]


def test_server_that_is_repaired_while_an_email_is_split_misses_no_event(
    tmp_path, mailbox, channel, smtp_filter, monkeypatch
):
    async def send_alarms():
        async with start_links(tmp_path, channel) as ((*_, link), _):
            link.raise_alarms(WARNING_VALUE, 4)
            await wait_until(link.is_notified)

    async def repair_at_second_half(mailbox, server, session, envelope):
        if not re.search(b"/ s[01]:", envelope.content):
            smtp_filter.clear()
        return await filter_message(mailbox, server, session, envelope)

    smtp_filter["DATA"], filter_message = b".", Mailbox.handle_DATA
    monkeypatch.setattr(Mailbox, "handle_DATA", repair_at_second_half)
    asyncio.run(send_alarms())
    assert list_mailed_addresses(mailbox, 3)[-4:] == [0, 1, 2, 3]


def test_transient_failure_after_such_a_repair_loses_no_event(tmp_path):
    def get_status(body):
        requests.append([event["sequence"] for event in json.loads(body)["events"]])
        if [3] in requests:
            return 500 if len(requests) - requests.index([3]) in (2, 3) else 200
        return 500 if requests[-1] else 200

    requests = []
    assert post_alarms(tmp_path, 5, get_status)[0][-5:] == [0, 1, 2, 3, 4]


def test_each_further_refused_event_is_posted_alone_only_twice(tmp_path):
    def get_status(body):
        requests.append([event["sequence"] for event in json.loads(body)["events"]])
        return 422 if any(sequence < 9 for sequence in requests[-1]) else 200

    requests = []
    assert post_alarms(tmp_path, 10, get_status)[0] == [9]
    assert [requests.count([sequence]) for sequence in range(1, 9)] == [2] * 8


@pytest.mark.parametrize(("status", "delay_count"), [(422, 3), (500, 12)])
def test_known_refusal_is_not_repeated_with_delays_for_each_event(
    tmp_path, monkeypatch, status, delay_count
):
    def get_status(body):
        return status if any(e["sequence"] % 2 for e in json.loads(body)["events"]) else 200

    compute_delay = Mock(return_value=0)
    monkeypatch.setattr("rokstad.notifications.webhooks.compute_retry_delay", compute_delay)
    assert post_alarms(tmp_path, 9, get_status)[0] == [0, 2, 4, 6, 8]
    assert compute_delay.call_count == delay_count


def list_first_arrivals(webhook, sensor_id="s0"):
    """Return the types of a sensor's events, as a receiver that drops repeated ids has them."""
    events = {e["id"]: e for e in webhook.get_events() if e["alarm"]["sensor_id"] == sensor_id}
    return [event["type"] for event in events.values()]


def clear_first_alarm(link):
    link.add_values(1, [0], 0)
    link.raise_alarms(WARNING_VALUE, 0)


@pytest.mark.parametrize(
    ("refused_type", "expected"),
    [(b'"raised"', ["cleared", "raised", "cleared"]), (b'"cleared"', ["raised", "cleared"])],
)
def test_refused_event_arrives_after_a_failover_and_leaves_the_true_state(
    tmp_path, refused_type, expected
):
    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path / "first", hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 1)
            clear_first_alarm(link)
            link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(link.is_notified)
            link.commit_state()
        assert len(list_first_arrivals(webhook)) == len(list_first_arrivals(webhook, "s1")) == 1
        link.fail_over()
        log, sender = link.state.log, NotificationSender()
        async with asyncio.TaskGroup() as group:
            outbox = Outbox(log, sender, Mock(), link.sensors.copy, list, lambda: None)
            notifier = LinkNotifier(outbox, group)
            notifier.set_channels([hook])
            await wait_until(lambda: sender.counts["hook", "failed"] > 10)
            webhook.get_status = lambda _: 200
            await wait_until(lambda: not log.refused_events["hook"])
            notifier.set_channels([])

    with start_webhook_server() as webhook:
        webhook.get_status = lambda body: 422 if b'"s0"' in body and refused_type in body else 200
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook) == expected


def test_event_that_arrives_early_at_a_repair_leaves_the_true_state(tmp_path):
    def get_status(body):
        requests.append([event["sequence"] for event in json.loads(body)["events"]])
        return 200 if not requests[-1] or [1] in requests else 400

    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 1)
            clear_first_alarm(link)
            await wait_until(link.is_notified)

    requests = []
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook)[-2:] == ["raised", "cleared"]


def test_early_event_is_restated_again_after_an_event_that_was_set_aside(tmp_path):
    def get_status(body):
        requests.append(sequences := [each["sequence"] for each in json.loads(body)["events"]])
        return 400 if 0 in sequences or (sequences and [2] not in requests) else 200

    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 2)
            clear_first_alarm(link)
            await wait_until(link.is_notified)
            webhook.get_status = lambda _: 200
            await wait_until(lambda: not link.log.refused_events["hook"])

    requests = []
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook)[-2:] == ["raised", "cleared"]


def test_critical_alarm_does_not_wait_for_the_retry_of_a_rejected_email(
    tmp_path, mailbox, channel, smtp_filter, monkeypatch
):
    async def send_alarms():
        async with start_links(tmp_path, channel) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(lambda: link.notifier.failing_channels)
            link.raise_alarms(CRITICAL_VALUE, 1)
            await wait_until(link.is_notified)

    monkeypatch.setattr(
        "rokstad.notifications.notifier.compute_retry_delay", lambda count: 3600 * (count - 1)
    )
    smtp_filter["DATA"] = b"/ s0:"
    asyncio.run(send_alarms())
    assert set(list_mailed_addresses(mailbox, 0)) == {1}


def test_long_rate_limit_does_not_split_a_request(tmp_path, monkeypatch):
    def get_status(body):
        if compute_delay.call_count < 8 * (len(accepted) + 1):
            return 429
        accepted.append(len(json.loads(body)["events"]))
        return 200

    accepted, compute_delay = [], Mock(return_value=0)
    monkeypatch.setattr(
        "rokstad.notifications.notifier.compute_retry_delay",
        lambda count: compute_delay() if count > 1 else 0,
    )
    assert post_alarms(tmp_path, 8, get_status)[0] == list(range(8))
    assert accepted == [8]


def test_rate_limit_does_not_split_a_request(tmp_path):
    def get_status(body):
        event_counts.append(len(json.loads(body)["events"]))
        return 200 if len(event_counts) % 4 == 0 else 429

    event_counts = []
    assert post_alarms(tmp_path, 8, get_status)[0] == list(range(8))
    assert event_counts == [8] * 4


@pytest.mark.parametrize("status", [429, 503])
def test_batch_above_an_event_quota_is_split(tmp_path, status):
    def get_status(body):
        return status if len(json.loads(body)["events"]) > 3 else 200

    assert post_alarms(tmp_path, 8, get_status)[0] == list(range(8))


def test_transient_refusal_after_a_content_refusal_loses_no_event(tmp_path):
    def get_status(body):
        requests.append(sequences := [each["sequence"] for each in json.loads(body)["events"]])
        return 400 if 0 in sequences or (2 in sequences and requests.count([2]) <= 3) else 200

    requests = []
    assert post_alarms(tmp_path, 4, get_status)[0] == [1, 2, 3]


@pytest.mark.parametrize("backend_count", range(2, 8))
def test_round_robin_balancer_with_one_working_backend_refuses_no_event(tmp_path, backend_count):
    # The second request is the first probe.
    statuses = itertools.cycle([502, 200, *[502] * (backend_count - 2)])
    assert post_alarms(tmp_path, 1, lambda _: next(statuses)) == ([0], [])


@pytest.mark.parametrize(("status", "limit_status"), [(422, 429), (500, 503), (422, 502)])
@pytest.mark.parametrize("burst_count", [1, 4])
def test_refused_event_blocks_no_webhook_with_a_request_limit(
    tmp_path, monkeypatch, status, limit_status, burst_count
):
    def refill_tokens(_failure_count):
        nonlocal token_count
        token_count = burst_count
        return 0

    def get_status(body):
        nonlocal token_count
        if (token_count := token_count - 1) < 0:
            return limit_status
        return status if b'"s0"' in body else 200

    token_count = burst_count
    monkeypatch.setattr("rokstad.notifications.notifier.compute_retry_delay", refill_tokens)
    assert post_alarms(tmp_path, 3, get_status)[0] == [1, 2]


def test_events_that_fail_with_different_statuses_block_no_later_one(tmp_path):
    def get_status(body):
        return 422 if b'"s0"' in body else 500 if b'"s1"' in body else 200

    assert post_alarms(tmp_path, 3, get_status)[0] == [2]


def test_later_event_that_fails_once_is_tried_again(tmp_path, monkeypatch):
    def get_status(body):
        return 422 if b'"s0"' in body else next(statuses, 200) if b'"s1"' in body else 200

    statuses = iter([422])
    monkeypatch.setattr("rokstad.notifications.webhooks._RETRIAL_INTERVAL_SECONDS", 0)
    assert post_alarms(tmp_path, 2, get_status)[0] == [1]


@pytest.mark.parametrize("is_set_aside", [False, True])
def test_critical_alarm_cancels_the_retry_of_a_refused_event(tmp_path, monkeypatch, is_set_aside):
    def get_status(body):
        has_begun = link.log.refused_events["hook"] if is_set_aside else webhook.get_events()
        if b'"s0"' in body and has_begun:
            is_retrying.set()
            is_finished.wait()
        return 422 if b'"s0"' in body else 200

    async def send_alarms():
        nonlocal link
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 2)
            await wait_until(is_retrying.is_set)
            link.raise_alarms(CRITICAL_VALUE, 1)
            await wait_until(link.is_notified)

    link, is_retrying, is_finished = None, threading.Event(), threading.Event()
    monkeypatch.setattr("rokstad.notifications.senders.SEND_TIMEOUT_SECONDS", 3600)
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        try:
            asyncio.run(send_alarms())
        finally:
            is_finished.set()
    assert [event["sequence"] for event in webhook.get_events()] == [1, 2, 3]


def test_refused_event_counts_as_pending_and_as_unsent_in_chunks(tmp_path):
    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 3)
            await wait_until(link.is_notified)
            return link.notifier.count_pending_entries(), link.log.notified_sequence

    with start_webhook_server() as webhook:
        webhook.get_status = lambda body: 422 if b'"s1"' in body else 200
        assert asyncio.run(send_alarms()) == ({"hook": 1}, 1)


def test_failover_right_after_an_early_event_leaves_the_true_state():
    async def send_events(state, is_finished):
        async def save_state():
            checkpoints.append(state.encode_checkpoint())

        async with asyncio.TaskGroup() as group:
            arguments = state.log, NotificationSender(), Mock(), link.sensors.copy, list, Mock()
            notifier = LinkNotifier(Outbox(*arguments, save_state=save_state), group)
            notifier.set_channels([hook])
            await wait_until(lambda: is_finished(notifier))
            notifier.set_channels([])

    def get_status(body):
        if b'"cleared"' in body and b'"raised"' not in body:
            early_checkpoints.append(checkpoints[-1])
        return 422 if b'"raised"' in body else 200

    link = test_email_flood.AlarmedLink(0, 1)
    link.log.set_channels(["hook"])
    link.raise_alarms(WARNING_VALUE, 1)
    clear_first_alarm(link)
    checkpoints, early_checkpoints = [link.state.encode_checkpoint()], []
    with start_webhook_server() as webhook:
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        webhook.get_status = get_status
        asyncio.run(send_events(link.state, lambda _: link.is_notified()))
        webhook.get_status = lambda _: 200
        state = LinkAlarmState("link", {CHECKPOINT_KEY: early_checkpoints[0]})
        asyncio.run(send_events(state, lambda each: not each.count_pending_entries()["hook"]))
    assert list_first_arrivals(webhook) == ["cleared", "raised", "cleared"]


def test_refused_events_beyond_the_checkpoint_limit_are_reloaded_from_the_log(
    tmp_path, monkeypatch
):
    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 7)
            clear_first_alarm(link)
            await wait_until(link.is_notified)
            restored = LinkAlarmState("link", {CHECKPOINT_KEY: link.state.encode_checkpoint()})
            assert len(restored.log.refused_events["hook"]) == 2
            assert restored.log.count_refused_events("hook") == 7
            webhook.get_status = lambda _: 200
            await wait_until(lambda: not link.notifier.count_pending_entries()["hook"])
            assert link.log.dropped_notification_count == 0

    for module in "rokstad.alarms.refused_events", "rokstad.notifications.retrier":
        monkeypatch.setattr(f"{module}.MAX_REFUSED_COUNT", 2)
    with start_webhook_server() as webhook:
        webhook.get_status = lambda body: 422 if b'"raised"' in body else 200
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook) == ["cleared", "raised", "cleared"]
    assert {event["sequence"] for event in webhook.get_events()} == set(range(8))


def test_early_event_that_is_then_set_aside_leaves_the_true_state(tmp_path):
    def get_status(body):
        requests.append(sequences := [each["sequence"] for each in json.loads(body)["events"]])
        if [1] in requests[:-1]:
            return 400 if 1 in sequences else 200
        return 200 if sequences in ([], [1]) else 400

    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 1)
            clear_first_alarm(link)
            link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(link.is_notified)
            webhook.get_status = lambda _: 200
            await wait_until(lambda: not link.log.refused_events["hook"])

    requests = []
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook) == ["cleared", "raised", "cleared"]


def test_corrected_channel_gets_no_copies_of_events_that_all_failed(tmp_path):
    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 1)
            clear_first_alarm(link)
            await wait_until(lambda: webhook.refused_count > 20)
            webhook.get_status = lambda _: 200
            link.notifier.set_channels([replace(hook, url=f"{hook.url}?corrected")])
            await wait_until(link.is_notified)

    with start_webhook_server() as webhook:
        webhook.get_status = lambda body: 400 if json.loads(body)["events"] else 200
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook) == ["raised", "cleared"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N104: older refused events are reloaded only once one of the newest is accepted",
)
def test_refused_event_beyond_the_checkpoint_limit_is_retried_while_the_newest_fail(
    tmp_path, monkeypatch
):
    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 3)
            await wait_until(link.is_notified)
            webhook.get_status = lambda body: 422 if b'"s1"' in body else 200
            end = webhook.refused_count + 10
            await wait_until(lambda: webhook.refused_count > end)

    for module in "rokstad.alarms.refused_events", "rokstad.notifications.retrier":
        monkeypatch.setattr(f"{module}.MAX_REFUSED_COUNT", 1)
    with start_webhook_server() as webhook:
        webhook.get_status = lambda body: 422 if re.search(b'"s[01]"', body) else 200
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook) == ["raised"]


def list_subjects(body):
    alarms = [event["alarm"] for event in json.loads(body)["events"]]
    return [f"{alarm['sensor_id']} {alarm['condition']}" for alarm in alarms]


def post_critical_alarm(tmp_path, get_status, value, count, on_poll=lambda _link: None):
    """Raise `count` alarms at `value` and a critical one, and return once an event is accepted."""

    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(value, count)
            link.raise_alarms(CRITICAL_VALUE, 1)
            await wait_until(lambda: on_poll(link) or webhook.get_events())

    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        asyncio.run(send_alarms())


@pytest.mark.parametrize(("value", "count"), [(WARNING_VALUE, 40), (CRITICAL_VALUE, 10)])
def test_critical_event_that_fails_its_trial_is_in_the_next_retrial(
    tmp_path, monkeypatch, value, count
):
    def get_status(body):
        requests.append(ids := list_subjects(body))
        return 200 if not ids or (ids == [f"s{count} high_high"] and ids in requests[:-1]) else 422

    requests = []
    monkeypatch.setattr("rokstad.notifications.webhooks._RETRIAL_INTERVAL_SECONDS", 0)
    monkeypatch.setattr("rokstad.notifications.webhooks._MAX_RETRIAL_SECONDS", 3600)
    post_critical_alarm(tmp_path, get_status, value, count)
    first, second, *_ = (
        index for index, ids in enumerate(requests) if ids == [f"s{count} high_high"]
    )
    # Each pass begins with the first event.
    assert requests[first:second].count([requests[0][0]]) == 1


def test_new_refused_events_do_not_postpone_a_retrial(tmp_path, monkeypatch):
    def get_status(body):
        requests.append(ids := list_subjects(body))
        return 200 if not ids or (ids == ["s1 high_high"] and ids in requests[:-1]) else 422

    def toggle_alarm(link):
        second = next(seconds)
        link.add_values(second, [WARNING_VALUE * (second % 2)], 0)
        link.raise_alarms(WARNING_VALUE, 0)

    requests, seconds = [], itertools.count(1)
    monkeypatch.setattr("rokstad.notifications.webhooks._RETRIAL_INTERVAL_SECONDS", 0.3)
    post_critical_alarm(tmp_path, get_status, WARNING_VALUE, 1, toggle_alarm)
    assert requests.count(["s1 high_high"]) >= 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="N101: until event 2 times out, the replies equal those of a webhook that accepts it",
)
def test_critical_event_does_not_wait_for_each_event_that_times_out(tmp_path, monkeypatch):
    def get_status(body):
        requests.append(ids := list_subjects(body))
        if ids in (["s1 high"], ["s2 high"]):
            time.sleep(0.4)
        return 200 if ids in ([], ["s3 high_high"]) else 422

    requests = []
    monkeypatch.setattr("rokstad.notifications.senders.SEND_TIMEOUT_SECONDS", 0.2)
    post_critical_alarm(tmp_path, get_status, WARNING_VALUE, 3)
    assert ["s2 high"] not in requests[: requests.index(["s3 high_high"])]


def test_flapping_alarm_whose_requests_time_out_is_tried_once_per_event_type(tmp_path, monkeypatch):
    def get_status(body):
        requests.append([event["sequence"] for event in json.loads(body)["events"]])
        return 504 if b'"s1"' in body else 422 if b'"s0"' in body else 200

    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 2)
            for second in range(1, 10):
                link.add_values(second, [0 if second % 2 else WARNING_VALUE], 1)
                link.commit_state()
            link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(link.is_notified)
            for second in range(10, 14):
                link.add_values(second, [0 if second % 2 else WARNING_VALUE], 1)
                link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(link.is_notified)
            tried = {sequence for each in requests[requests.index([0]) :] for sequence in each}
            webhook.get_status = lambda _: 200
            await wait_until(lambda: not link.log.refused_events["hook"])
            return tried

    # The retries of the events that are set aside are not counted.
    async def retry_after_repair(sender, channel, events):
        if webhook.get_status is get_status:
            raise NotificationError("timeout")
        await sender.send_webhook(channel, events)

    requests = []
    monkeypatch.setattr(NotificationSender, "retry_webhook", retry_after_repair)
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        assert asyncio.run(send_alarms()) == {0, 1, 2, 11, 13, 15, 17, 19}
    assert {event["sequence"] for event in webhook.get_events()} == set(range(20))
    assert list_first_arrivals(webhook, "s1")[-1] == "cleared"


def test_critical_event_that_is_committed_during_a_pass_ends_the_retry_delay(tmp_path, monkeypatch):
    def get_status(body):
        if b'"s0"' in body and link.notifier.failing_channels:
            is_requested.set()
            is_committed.wait(30)
        return 422 if re.search(b'"s[01]"', body) else 200

    async def send_alarms():
        nonlocal link
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 2)
            await wait_until(is_requested.is_set)
            link.raise_alarms(CRITICAL_VALUE, 1)
            is_committed.set()
            await wait_until(link.is_notified)

    link, is_requested, is_committed = None, threading.Event(), threading.Event()
    monkeypatch.setattr(
        "rokstad.notifications.notifier.compute_retry_delay", lambda count: 3600 * (count > 2)
    )
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        asyncio.run(send_alarms())
    assert {event["alarm"]["sensor_id"] for event in webhook.get_events()} == {"s2"}


@pytest.mark.parametrize(
    ("value", "status", "max_trial_count"),
    [(WARNING_VALUE, 422, 3), (WARNING_VALUE, 500, 6), (CRITICAL_VALUE, 422, 6)],
)
def test_retrials_of_refused_events_back_off(tmp_path, monkeypatch, value, status, max_trial_count):
    def get_status(body):
        nonlocal now
        requests.append(sequences := [each["sequence"] for each in json.loads(body)["events"]])
        if sequences == [0] and [15] in requests:
            now += 20
        return status if sequences else 200

    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            # A critical value raises two alarms.
            link.raise_alarms(value, 8 if value == CRITICAL_VALUE else 16)
            await wait_until(lambda: now >= 840)

    # Each pass takes 20 s of this clock.
    requests, now = [], 0
    monkeypatch.setattr("rokstad.notifications.webhooks.time", Mock(monotonic=lambda: now))
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        asyncio.run(send_alarms())
    assert all(3 <= requests.count([sequence]) <= max_trial_count for sequence in range(1, 15))
    assert requests.count([15]) >= 20


@pytest.mark.parametrize("is_refused_again", [False, True])
def test_early_event_of_an_alarm_with_refused_events_leaves_the_true_state(
    tmp_path, monkeypatch, is_refused_again
):
    def get_status(body):
        requests.append(sequences := [each["sequence"] for each in json.loads(body)["events"]])
        if [7] in requests:
            return 504 if is_refused_again and 7 in sequences and [7] in requests[:-1] else 200
        return 504 if b'"s0"' in body else 422 if b'"s2"' in body else 200

    async def retry_after_repair(sender, channel, events):
        if webhook.get_status is get_status:
            raise NotificationError("timeout")
        await sender.send_webhook(channel, events)

    async def send_alarms():
        hook = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=0)
        async with start_links(tmp_path, hook) as ((link, *_), _):
            link.raise_alarms(WARNING_VALUE, 1)
            for second in range(1, 5):
                link.add_values(second, [0 if second % 2 else WARNING_VALUE], 0)
                link.commit_state()
            link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(link.is_notified)
            # Event 6 is refused, and the receiver is repaired at event 7, which clears s0.
            link.raise_alarms(WARNING_VALUE, 1)
            link.add_values(5, [0], 0)
            link.raise_alarms(WARNING_VALUE, 1)
            await wait_until(link.is_notified)
            webhook.get_status = lambda _: 200
            await wait_until(lambda: not link.log.refused_events["hook"])

    requests = []
    monkeypatch.setattr(NotificationSender, "retry_webhook", retry_after_repair)
    with start_webhook_server() as webhook:
        webhook.get_status = get_status
        asyncio.run(send_alarms())
    assert list_first_arrivals(webhook)[-1] == "cleared"
