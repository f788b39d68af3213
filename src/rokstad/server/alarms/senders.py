"""Transmission of one notification by webhook or email."""

import asyncio
import contextlib
import logging
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Sequence
from datetime import UTC, datetime

import aiosmtplib
import httpx
import structlog

from rokstad.alarms.channels import Channel, EmailChannel, WebhookChannel
from rokstad.alarms.digest import Digest
from rokstad.alarms.messages import create_email, create_webhook_request
from rokstad.alarms.views import EventView
from rokstad.errors import UnavailableError
from rokstad.net.outbound import get_tls_context

SEND_TIMEOUT_SECONDS = 10
_MAX_CONNECTIONS_PER_CHANNEL = 4
_TRANSMISSION_ERRORS = (
    httpx.HTTPError,
    httpx.InvalidURL,
    aiosmtplib.SMTPException,
    OSError,
    ValueError,
)

_logger = structlog.get_logger()
# httpx logs each URL at level INFO, and the URL of a webhook is often its credential.
logging.getLogger("httpx").setLevel(logging.WARNING)


class NotificationError(UnavailableError):
    """The receiver did not confirm a notification. The message holds no credential."""


class NotificationSender:
    """Each method makes one attempt, and raises `NotificationError` unless it is confirmed.

    `counts` is keyed by channel name and result.
    """

    def __init__(self) -> None:
        self.counts: Counter[tuple[str, str]] = Counter()
        self._semaphores: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_MAX_CONNECTIONS_PER_CHANNEL)
        )

    async def send_test_notification(self, channel: Channel) -> None:
        """Send a notification that has no events."""
        if isinstance(channel, WebhookChannel):
            await self.send_webhook(channel, [])
        else:
            await self.send_email(channel, None)

    async def send_webhook(self, channel: WebhookChannel, events: Sequence[EventView]) -> None:
        """POST `events`. Only a 2xx status confirms them."""
        headers, body = create_webhook_request(channel, events)
        tls_context = get_tls_context(channel.ca_certificate)
        async with (
            self._track_attempt(channel),
            asyncio.timeout(SEND_TIMEOUT_SECONDS),
            httpx.AsyncClient(verify=tls_context, trust_env=False, timeout=None) as client,
            client.stream("POST", channel.url, headers=headers, content=body) as response,
        ):
            if not response.is_success:
                raise NotificationError(f"the webhook returned status {response.status_code}")

    async def send_email(self, channel: EmailChannel, digest: Digest | None) -> list[str]:
        """Send `digest` to at least one recipient. Return those that the server has deferred."""
        async with self._track_attempt(channel):
            refused, _ = await aiosmtplib.send(
                create_email(channel, digest, now=datetime.now(UTC)),
                sender=channel.sender,
                recipients=channel.recipients,
                hostname=channel.host,
                port=channel.port,
                username=channel.username,
                password=channel.password,
                use_tls=channel.security == "tls",
                start_tls=channel.security == "starttls",
                tls_context=get_tls_context(channel.ca_certificate),
                timeout=SEND_TIMEOUT_SECONDS,
            )
        if refused:
            codes = {recipient: response.code for recipient, response in refused.items()}
            _logger.error("email_recipients_refused", channel=channel.name, refused=codes)
            self.counts[channel.name, "recipient_refused"] += len(refused)
        # RFC 5321, 4.2.1: a request that failed with a 5yz code should not be repeated.
        return [recipient for recipient, response in refused.items() if response.code // 100 != 5]

    @contextlib.asynccontextmanager
    async def _track_attempt(self, channel: Channel) -> AsyncIterator[None]:
        """Limit the connections of `channel`, translate errors and count the result."""
        result = "failed"
        try:
            async with self._semaphores[channel.name]:
                yield
            result = "sent"
        except TimeoutError:
            raise NotificationError(f"no response in {SEND_TIMEOUT_SECONDS} s") from None
        except _TRANSMISSION_ERRORS as error:
            raise NotificationError(f"{type(error).__name__}: {error}") from None
        finally:
            self.counts[channel.name, result] += 1
