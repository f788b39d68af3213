"""Webhooks and email against real servers."""

import asyncio
import hmac
import math
import ssl

import msgspec
import pytest
from aiosmtpd.smtp import AuthResult

from rokstad.alarms.channels import Channel, EmailChannel, WebhookChannel
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.views import create_event_view
from rokstad.notifications.digest import create_digest
from rokstad.notifications.senders import NotificationError, NotificationSender
from tests.support.alarms import MonitorHarness, create_sensors
from tests.support.receivers import (
    HOST,
    start_smtp_server,
    start_webhook_server,
    write_server_identity,
)

SENSORS = create_sensors(1)
EMAIL = {"name": "mail", "host": HOST, "sender": "a@example.org", "recipients": ("b@example.org",)}


def create_event():
    harness = MonitorHarness([LimitRule(name="limit", high=10)])
    harness.add_values(0, [12, math.inf])
    harness.commit_state()
    return harness.state.log.get_committed_events()[0]


def send_event(channel, sensor_id="s0"):
    sensors = [msgspec.structs.replace(SENSORS[0], sensor_id=sensor_id, description=sensor_id)]
    sender = NotificationSender()
    if isinstance(channel, WebhookChannel):
        asyncio.run(sender.send_webhook(channel, [create_event_view(create_event(), sensors)]))
    else:
        asyncio.run(
            sender.send_email(channel, create_digest([create_event_view(create_event(), sensors)]))
        )
    return sender.counts


def test_webhook_is_signed_and_keeps_infinite_peak():
    with start_webhook_server() as server:
        send_event(WebhookChannel(name="hook", url=server.url, secret="key"))
    ((headers, body),) = server.requests
    assert headers["X-Rokstad-Signature"] == "sha256=" + hmac.digest(b"key", body, "sha256").hex()
    assert server.get_events()[0]["alarm"]["peak_value"] == "Infinity"


@pytest.mark.parametrize("status", [307, 404, 503])
def test_webhook_fails_without_following_redirects_or_revealing_its_url(status):
    with start_webhook_server() as server, pytest.raises(NotificationError) as failure:
        server.status = status
        send_event(WebhookChannel(name="hook", url=server.url))
    assert str(failure.value) == f"the webhook returned status {status}"
    assert server.refused_count == 1


@pytest.mark.parametrize(
    "sensor_id", ["måler\r\nBcc: c@example.org", "=?utf-8?q?x=0D=0ABcc:_c@example.org?="]
)
def test_sensor_id_cannot_add_email_header(sensor_id):
    with start_smtp_server() as mailbox:
        send_event(EmailChannel(**EMAIL, port=mailbox.port, security="none"), sensor_id)
    (message,) = mailbox.messages
    assert message["Subject"].startswith("[Rokstad] WARNING raised: dam / ")
    assert "Bcc" not in message and mailbox.recipients == ["b@example.org"]
    assert "H limit 10 mm reached" in message.get_content()
    assert "\nBcc" not in message.get_content() and message.get_content_type() == "text/plain"


def test_refused_recipient_is_counted_and_does_not_block_the_others():
    fields = EMAIL | {"recipients": ("unknown@example.org", "b@example.org")}
    with start_smtp_server() as mailbox:
        counts = send_event(EmailChannel(**fields, port=mailbox.port, security="none"))
    assert counts == {("mail", "sent"): 1, ("mail", "recipient_refused"): 1}


@pytest.mark.filterwarnings("ignore:Session.login_data")
def test_email_logs_in_only_to_server_with_trusted_certificate(tmp_path):
    identity_path, ca_certificate = write_server_identity(tmp_path)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(identity_path)
    passwords = []

    def authenticate(_server, _session, _envelope, _mechanism, credentials):
        passwords.append(credentials.password)
        return AuthResult(success=True)

    fields = EMAIL | {"username": "user", "password": "word"}
    with start_smtp_server(tls_context=context, authenticator=authenticate) as mailbox:
        with pytest.raises(NotificationError, match="certificate"):
            send_event(EmailChannel(**fields, port=mailbox.port))
        send_event(EmailChannel(**fields, port=mailbox.port, ca_certificate=ca_certificate))
    assert passwords == [b"word"] and len(mailbox.messages) == 1


def test_email_does_not_fall_back_to_plain_text():
    with start_smtp_server() as mailbox, pytest.raises(NotificationError, match="STARTTLS"):
        send_event(EmailChannel(**EMAIL, port=mailbox.port))


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"min_severity": "warning", "dams": ("dam",)}, True),
        ({"min_severity": "critical"}, False),
        ({"dams": ("other",)}, False),
    ],
)
def test_channel_filters_by_severity_and_dam(fields, expected):
    assert EmailChannel(**EMAIL, **fields).is_subscribed(create_event().alarm, SENSORS) is expected


@pytest.mark.parametrize(
    "fields",
    [
        *(
            {"type": "webhook", "name": "hook", "url": url}
            for url in ("", "ftp://example.org", "http://", "http://a:99999", "http://a..b", "\n")
        ),
        EMAIL | {"type": "email", "sender": "a@example.org\n"},
        EMAIL | {"type": "email", "recipients": []},
        EMAIL | {"type": "email", "security": "none", "username": "user", "password": "word"},
    ],
)
def test_invalid_channel_is_refused(fields):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(fields, Channel)
