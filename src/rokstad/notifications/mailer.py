"""One email for the events of all links, under a rate limit for the whole cluster.

The relay is the live node with the lowest name. It holds no durable state: an owner counts an
event as sent only after the relay has reported that the SMTP server accepted the email.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Collection
from typing import Any, Literal, cast

import msgspec

from rokstad.alarms.channels import EmailChannel
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.net.transport import Transport
from rokstad.notifications.digest import Digest, merge_digests
from rokstad.notifications.rate_limit import EmailRateLimit
from rokstad.notifications.senders import (
    NotificationError,
    NotificationSender,
    RecipientRefusalError,
    RefusalError,
    SessionRefusalError,
)

# The digests that reach the relay within this time share one email.
WINDOW_SECONDS = 1.0
# The relay answers within this time, if necessary only that the email is still being sent.
_RELAY_WAIT_SECONDS = 4.0
# A relay that gives no answer within this time has failed.
_RELAY_TIMEOUT_SECONDS = 12.0
# How long the relay keeps a result for which the submitter has not asked again.
_RESULT_RETENTION_SECONDS = 60.0


class _Submission(msgspec.Struct):
    channel: EmailChannel
    digest: Digest
    version: Literal[3] = 3


class EmailResult(msgspec.Struct, frozen=True):
    """The wait before a digest may be submitted again, or 0 if only the deferred still need it.

    `refusal` is the reason if the server has rejected the `refused_part` of the email.
    """

    delay_seconds: float = 0.0
    deferred_recipients: list[str] = []
    refusal: str = ""
    refused_part: Literal["session", "recipients", "content"] | None = None


# The result or the error of each digest of one window, by identity.
_WindowTask = asyncio.Task[dict[str, EmailResult | str]]


# The reply is None while the email is being sent, and the submitter then repeats its request.
_SUBMIT: Call[_Submission, EmailResult | None] = Call(
    "alarms.email", _Submission, cast(Any, EmailResult | None)
)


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
        self._windows: dict[EmailChannel, tuple[list[Digest], _WindowTask]] = {}
        # The task that sends each digest, by channel and identity, until its result is returned.
        self._tasks: dict[tuple[EmailChannel, str], _WindowTask] = {}
        _SUBMIT.register_handler(transport, self._handle_submission)

    async def submit_digest(self, channel: EmailChannel, digest: Digest) -> EmailResult:
        """Send `digest`, unless the rate limit delays it.

        If the relay fails, this node sends the email itself, or raises `NotificationError`.
        """
        relay = min(self._get_live_nodes(), default=self._transport.name)
        submission, result = _Submission(channel, digest), None
        with contextlib.suppress(UnavailableError):
            while result is None and relay != self._transport.name:
                result = await _SUBMIT.send_request(
                    self._transport, relay, submission, _RELAY_TIMEOUT_SECONDS
                )
        while result is None:
            result = await self._handle_submission(submission)
        return result

    async def send_digest(self, channel: EmailChannel, digest: Digest) -> EmailResult:
        """Send `digest` alone and without the rate limit, or raise `NotificationError`."""
        try:
            return EmailResult(0.0, await self._sender.send_email(channel, digest))
        except SessionRefusalError as error:
            return EmailResult(refusal=str(error), refused_part="session")
        except RecipientRefusalError as error:
            return EmailResult(refusal=str(error), refused_part="recipients")
        except RefusalError as error:
            return EmailResult(refusal=str(error), refused_part="content")

    async def _handle_submission(self, submission: _Submission) -> EmailResult | None:
        channel, digest = submission.channel, submission.digest
        if (task := self._tasks.get(key := (channel, digest.identity))) is None:
            if channel not in self._windows:
                limit = self._rate_limits.setdefault(
                    channel, EmailRateLimit(channel.digest_seconds)
                )
                if delay := limit.acquire_token(digest.urgency, now=time.monotonic()):
                    return EmailResult(delay)
                self._windows[channel] = [], asyncio.create_task(self._close_window(channel))
            digests, task = self._windows[channel]
            digests.append(digest)
            self._tasks[key] = task
            call_later = asyncio.get_running_loop().call_later
            task.add_done_callback(
                lambda done: call_later(_RESULT_RETENTION_SECONDS, self._remove_task, key, done)
            )
        # The end of one link's ownership must not cancel the email of the others.
        await asyncio.wait([task], timeout=_RELAY_WAIT_SECONDS)
        if not task.done():
            return None
        self._remove_task(key, task)
        if isinstance(result := task.result()[digest.identity], str):
            raise NotificationError(result)
        return result

    def _remove_task(self, key: tuple[EmailChannel, str], task: object) -> None:
        if self._tasks.get(key) is task:
            del self._tasks[key]

    async def _close_window(self, channel: EmailChannel) -> dict[str, EmailResult | str]:
        """Send the digests of the window that has just opened."""
        await asyncio.sleep(WINDOW_SECONDS)
        digests, _ = self._windows.pop(channel)
        results = await self._send_merged_digests(channel, digests)
        if all(isinstance(each, str) or each.refusal for each in results.values()):
            self._rate_limits[channel].release_token(digests[0].urgency)
        return results

    async def _send_merged_digests(
        self, channel: EmailChannel, digests: list[Digest]
    ) -> dict[str, EmailResult | str]:
        """Bisect `digests` while the server rejects the content, so that it affects one node."""
        identities = [each.identity for each in digests]
        try:
            result = await self.send_digest(channel, merge_digests(digests))
        except NotificationError as error:
            return dict.fromkeys(identities, str(error))
        if result.refused_part == "content" and (middle := len(digests) // 2):
            results = await self._send_merged_digests(channel, digests[:middle])
            return results | await self._send_merged_digests(channel, digests[middle:])
        return dict.fromkeys(identities, result)
