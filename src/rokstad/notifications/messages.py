"""The content of webhook requests and emails."""

import hashlib
import hmac
from collections.abc import Sequence
from datetime import datetime
from email.message import EmailMessage

import msgspec

from rokstad.alarms.channels import EmailChannel, WebhookChannel
from rokstad.alarms.views import EventView
from rokstad.notifications.digest import Digest, compute_rank, format_digest, format_heading

WEBHOOK_VERSION = 1
_MAX_SUBJECT_LENGTH = 200
_TEST_SUBJECT = "[Rokstad] Test notification"


def create_webhook_request(
    channel: WebhookChannel, events: Sequence[EventView]
) -> tuple[dict[str, str], bytes]:
    """Return the headers and the body of a request. No `events` means a test notification."""
    text = _TEST_SUBJECT
    if events:
        most_urgent = max(events, key=lambda event: compute_rank(event.type, event.alarm.severity))
        text = _format_subject(format_heading(most_urgent), len(events))
    body = msgspec.json.encode({"version": WEBHOOK_VERSION, "text": text, "events": events})
    headers = {"Content-Type": "application/json"}
    if channel.secret is not None:
        signature = hmac.digest(channel.secret.encode(), body, "sha256")
        headers["X-Rokstad-Signature"] = f"sha256={signature.hex()}"
    return headers, body


def create_email(channel: EmailChannel, digest: Digest | None, *, now: datetime) -> EmailMessage:
    """Return the message for `digest`, or a test notification for None."""
    identity = f"{channel.name} {digest.identity if digest else now}"
    local_part = hashlib.blake2s(identity.encode(), digest_size=16).hexdigest()
    subject, text = _TEST_SUBJECT, f"Channel {channel.name} works."
    if digest is not None:
        subject = _format_subject(digest.entries[0].heading, digest.event_count)
        text = format_digest(digest)
    message = EmailMessage()
    message["From"] = channel.sender
    message["To"] = ", ".join(channel.recipients)
    message["Date"] = now
    message["Message-ID"] = f"<{local_part}@{channel.sender.partition('@')[2]}>"
    message["Auto-Submitted"] = "auto-generated"
    # "=?" would start an RFC 2047 encoded word, which can hold a line break.
    message["Subject"] = subject.replace("=?", "= ?")
    message.set_content(text, cte="quoted-printable")
    return message


def _format_subject(heading: str, event_count: int) -> str:
    suffix = f" (and {event_count - 1} more)" if event_count > 1 else ""
    return f"[Rokstad] {heading[:_MAX_SUBJECT_LENGTH]}{suffix}"
