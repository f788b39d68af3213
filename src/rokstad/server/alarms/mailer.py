"""One email for the events of all links, under a rate limit for the whole cluster.

The relay is the live node with the lowest name. It holds no durable state: an owner advances its
cursor only after the relay has reported that the SMTP server accepted the email.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection
from typing import Literal

import msgspec

from rokstad.alarms.channels import EmailChannel
from rokstad.alarms.digest import Digest, merge_digests
from rokstad.alarms.rate_limit import EmailRateLimit
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.net.transport import Transport
from rokstad.server.alarms.senders import (
    SEND_TIMEOUT_SECONDS,
    NotificationError,
    NotificationSender,
)

# The digests that reach the relay within this time share one email.
WINDOW_SECONDS = 1.0

_RELAY_TIMEOUT_SECONDS = WINDOW_SECONDS + SEND_TIMEOUT_SECONDS + 1


class _Submission(msgspec.Struct):
    channel: EmailChannel
    digest: Digest
    version: Literal[2] = 2


class EmailResult(msgspec.Struct, frozen=True):
    """The wait before a digest may be submitted again, or 0 if all but the deferred have it."""

    delay_seconds: float = 0.0
    deferred_recipients: list[str] = []


_SUBMIT = Call("alarms.email", _Submission, EmailResult)


class Mailer:
    """Submits this node's digests to the relay, and acts as the relay when asked."""

    def __init__(
        self,
        transport: Transport,
        sender: NotificationSender,
        get_live_nodes: Callable[[], Collection[str]],
    ) -> None:
        self._transport, self._sender, self._get_live_nodes = transport, sender, get_live_nodes
        self._rate_limits: dict[EmailChannel, EmailRateLimit] = {}
        self._windows: dict[EmailChannel, tuple[list[Digest], asyncio.Task[EmailResult | str]]] = {}
        _SUBMIT.register_handler(transport, self._handle_submission)

    async def submit_digest(self, channel: EmailChannel, digest: Digest) -> EmailResult:
        """Send `digest`, unless the rate limit delays it.

        If the relay fails, this node sends the email itself, or raises `NotificationError`.
        """
        relay = min(self._get_live_nodes(), default=self._transport.name)
        if relay != self._transport.name:
            with contextlib.suppress(UnavailableError):
                return await _SUBMIT.send_request(
                    self._transport, relay, _Submission(channel, digest), _RELAY_TIMEOUT_SECONDS
                )
        return await self._join_window(channel, digest)

    async def _handle_submission(self, submission: _Submission) -> EmailResult:
        return await self._join_window(submission.channel, submission.digest)

    async def _join_window(self, channel: EmailChannel, digest: Digest) -> EmailResult:
        if channel not in self._windows:
            limit = self._rate_limits.setdefault(channel, EmailRateLimit(channel.digest_seconds))
            if delay := limit.acquire_token(digest.urgency, now=time.monotonic()):
                return EmailResult(delay)
            self._windows[channel] = [], asyncio.create_task(self._close_window(channel))
        digests, task = self._windows[channel]
        digests.append(digest)
        # The end of one link's ownership must not cancel the email of the others.
        if isinstance(result := await asyncio.shield(task), str):
            raise NotificationError(result)
        return result

    async def _close_window(self, channel: EmailChannel) -> EmailResult | str:
        """Send the digests of the window that has just opened. Return the result or the error."""
        await asyncio.sleep(WINDOW_SECONDS)
        digests, _ = self._windows.pop(channel)
        try:
            return EmailResult(0.0, await self._sender.send_email(channel, merge_digests(digests)))
        except NotificationError as error:
            self._rate_limits[channel].release_token(digests[0].urgency)
            return str(error)
