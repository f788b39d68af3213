"""Transmission of one notification by webhook or email."""

import asyncio
import contextlib
import email.policy
from collections import Counter
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

import aiohttp
import aiosmtplib
import httpx
import structlog
import yarl

from rokstad.alarms.channels import Channel, EmailChannel, WebhookChannel
from rokstad.alarms.views import EventView
from rokstad.errors import UnavailableError
from rokstad.net.outbound import get_tls_context
from rokstad.notifications.digest import Digest
from rokstad.notifications.messages import create_email, create_webhook_request
from rokstad.notifications.smtp import open_smtp_session

# The timeout of a webhook request, and of each SMTP command.
SEND_TIMEOUT_SECONDS = 10
# The timeout of the reply to a whole email, which the server may deliver without one (RFC 1047).
_DATA_TIMEOUT_SECONDS = 300
# The HTTP statuses with which a receiver can refuse the content of a request.
_REFUSAL_STATUSES = frozenset({400, 403, 406, 409, 413, 415, 422})
# The HTTP statuses that ask for the same request at a later time.
_DEFERRAL_STATUSES = frozenset({429, 503})
# The SMTP code that asks for authentication. It concerns the channel, and not a recipient.
_AUTHENTICATION_REQUIRED = 530
# The characters of a server's reply that an alarm's message can include.
_MAX_REASON_LENGTH = 200
# The longest delay that a webhook can ask for.
_MAX_RETRY_AFTER_SECONDS = 300
_TRANSMISSION_ERRORS = (
    aiohttp.ClientError,
    aiosmtplib.SMTPException,
    OSError,
    ValueError,
)

_logger = structlog.get_logger()


class NotificationError(UnavailableError):
    """The receiver did not confirm a notification. The message holds no credential."""


class DeferralError(NotificationError):
    """The receiver is unreachable, unavailable or overloaded, whatever the content."""

    def __init__(self, message: str, retry_seconds: float = 0.0) -> None:
        super().__init__(message)
        self.retry_seconds = retry_seconds


class RefusalError(NotificationError):
    """The receiver has refused the content of this notification."""


class RecipientRefusalError(NotificationError):
    """The SMTP server has rejected every recipient."""


class SessionRefusalError(NotificationError):
    """The SMTP server has rejected the connection, the login or the sender."""


class NotificationSender:
    """Each method makes one attempt, and raises `NotificationError` unless it is confirmed.

    `counts` is keyed by channel name and result.
    """

    def __init__(self) -> None:
        self.counts: Counter[tuple[str, str]] = Counter()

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
        with self._track_attempt(channel):
            # A signed URL must arrive with the escapes that it was given.
            url = yarl.URL(str(httpx.URL(channel.url)), encoded=True)
            connector = aiohttp.TCPConnector(ssl=tls_context, resolver=aiohttp.ThreadedResolver())
            async with (
                asyncio.timeout(SEND_TIMEOUT_SECONDS),
                aiohttp.ClientSession(connector=connector) as session,
                session.post(url, headers=headers, data=body, allow_redirects=False) as response,
            ):
                _check_status(response)

    async def send_email(self, channel: EmailChannel, digest: Digest | None) -> list[str]:
        """Send `digest` to at least one recipient. Return those that the server has deferred."""
        with self._track_attempt(channel):
            return await self._transmit_email(channel, digest)

    async def _transmit_email(self, channel: EmailChannel, digest: Digest | None) -> list[str]:
        async with open_smtp_session(channel, SEND_TIMEOUT_SECONDS) as client:
            await client.mail(channel.sender)
            codes = {}
            for recipient in channel.recipients:
                try:
                    await client.rcpt(recipient)
                except aiosmtplib.SMTPRecipientRefused as error:
                    codes[recipient] = error.code
            # RFC 5321, 4.2.1: a request that failed with a 5yz code should not be repeated.
            deferred = [
                recipient
                for recipient, code in codes.items()
                if code // 100 != 5 or code == _AUTHENTICATION_REQUIRED
            ]
            if codes:
                _logger.error("email_recipients_refused", channel=channel.name, refused=codes)
                self.counts[channel.name, "recipient_refused"] += len(codes)
            if codes.keys() == set(channel.recipients):
                error_type = NotificationError if deferred else RecipientRefusalError
                if _AUTHENTICATION_REQUIRED in codes.values():
                    error_type = SessionRefusalError
                raise error_type(
                    f"the SMTP server refused every recipient with {sorted(set(codes.values()))}"
                )
            message = create_email(channel, digest, now=datetime.now(UTC))
            await client.data(
                message.as_bytes(policy=email.policy.SMTP), timeout=_DATA_TIMEOUT_SECONDS
            )
        return deferred

    @contextlib.contextmanager
    def _track_attempt(self, channel: Channel) -> Iterator[None]:
        """Translate errors and count the result."""
        result = "failed"
        try:
            yield
            result = "sent"
        except TimeoutError:
            raise NotificationError("the receiver did not respond in time") from None
        except _TRANSMISSION_ERRORS as error:
            raise _translate_error(error) from None
        finally:
            self.counts[channel.name, result] += 1


def _check_status(response: aiohttp.ClientResponse) -> None:
    message = f"the webhook returned status {response.status}"
    if response.status in _REFUSAL_STATUSES:
        raise RefusalError(message)
    if response.status in _DEFERRAL_STATUSES:
        delay = response.headers.get("Retry-After", "")
        seconds = float(delay) if delay.isdecimal() else 0.0
        raise DeferralError(message, min(seconds, _MAX_RETRY_AFTER_SECONDS))
    if response.status // 100 != 2:
        raise NotificationError(message)


def _translate_error(error: Exception) -> NotificationError:
    message = f"{type(error).__name__}: {error}"
    if isinstance(error, aiohttp.ClientConnectorError):
        return DeferralError(message)
    if isinstance(error, aiohttp.ClientError):
        # Its text can have the URL, which is often the webhook's credential.
        return NotificationError(f"the request failed with {type(error).__name__}")
    if not (isinstance(error, aiosmtplib.SMTPResponseException) and error.code // 100 == 5):
        return NotificationError(message)
    if isinstance(error, aiosmtplib.SMTPDataError):
        # The reply's text can quote the rejected content, which would get the alarm rejected too.
        return RefusalError(f"the SMTP server rejected the message with {error.code}")
    return SessionRefusalError(message[:_MAX_REASON_LENGTH])
