"""Reminders across a change of the link's owner."""

import asyncio

from rokstad.alarms.channels import WebhookChannel
from tests.monitoring.test_email_flood import CRITICAL_VALUE, start_links
from tests.support.cluster import wait_until
from tests.support.receivers import start_webhook_server


def test_new_owner_sends_the_last_due_reminder(tmp_path, monkeypatch):
    def list_reminders():
        return [event for event in webhook.get_events() if event["type"] == "reminder"]

    async def take_over_link():
        channel = WebhookChannel(name="hook", url=webhook.url, reminder_seconds=86_400)
        async with start_links(tmp_path, channel) as ((link, *_), _):
            link.notifier.set_channels([])
            link.raise_alarms(CRITICAL_VALUE, 1)
            link.notifier.set_channels([channel])
            return await asyncio.to_thread(wait_until, list_reminders)

    monkeypatch.setattr("tests.support.alarms.NOW", 0.0)
    with start_webhook_server() as webhook:
        [reminder] = asyncio.run(take_over_link())
    assert reminder["alarm"]["condition"] == "high_high"
    assert "T00:00:00" in reminder["recorded_at"]
