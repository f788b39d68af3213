"""The dispatchers that all links of a node share, so that a receiver's limits apply to the node."""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from rokstad.alarms.channels import Channel, EmailChannel, WebhookChannel
from rokstad.alarms.views import EventView
from rokstad.notifications.digest import create_digest
from rokstad.notifications.dispatcher import Dispatcher, Reply, create_webhook_dispatcher
from rokstad.notifications.mailer import EmailResult, Mailer
from rokstad.notifications.outbox import Outcome
from rokstad.notifications.senders import NotificationError, NotificationSender

# A channel, and one of its recipients that the SMTP server has deferred, or "" for all others.
Destination = tuple[Channel, str]


class DispatcherPool:
    """While a recipient has a dispatcher of its own, the channel's emails omit it."""

    def __init__(self, sender: NotificationSender, mailer: Mailer) -> None:
        self._sender, self._mailer = sender, mailer
        self._dispatchers: dict[Destination, Dispatcher] = {}
        self._user_counts: Counter[Destination] = Counter()

    def acquire_dispatcher(self, destination: Destination) -> Dispatcher:
        """Return the dispatcher of `destination`. Call `release_dispatcher` after its use."""
        channel, recipient = destination
        if destination not in self._dispatchers:
            self._dispatchers[destination] = (
                create_webhook_dispatcher(channel, self._sender)
                if isinstance(channel, WebhookChannel)
                else Dispatcher(channel, partial(self._mail_events, channel, recipient))
            )
        self._user_counts[destination] += 1
        return self._dispatchers[destination]

    def release_dispatcher(self, destination: Destination) -> None:
        """Close the dispatcher of `destination` if this was its last user."""
        self._user_counts[destination] -= 1
        if not self._user_counts[destination]:
            del self._user_counts[destination]
            self._dispatchers.pop(destination).close()

    async def _mail_events(
        self, channel: EmailChannel, recipient: str, events: list[EventView], is_split: bool
    ) -> Reply:
        recipients, omitted, result = [recipient], [], EmailResult()
        if not recipient:
            omitted = [each for each in channel.recipients if (channel, each) in self._dispatchers]
            recipients = [each for each in channel.recipients if each not in omitted]
        # The rate limit has admitted the whole, so it does not delay the parts.
        send_digest = self._mailer.send_digest if is_split else self._mailer.submit_digest
        try:
            if recipients:
                addressed = replace(channel, recipients=tuple(recipients))
                result = await send_digest(addressed, create_digest(events))
        except NotificationError as error:
            return Reply(Outcome.DEFERRED, str(error))
        if result.delay_seconds:
            return Reply(None, delay_seconds=result.delay_seconds)
        if result.refused_part == "session":
            return Reply(Outcome.DEFERRED, result.refusal, is_channel_refused=True)
        if result.refused_part == "content":
            return Reply(Outcome.REFUSED, result.refusal)
        return Reply(
            Outcome.ACCEPTED,
            result.refusal,
            is_channel_refused=bool(result.refusal and not recipient),
            deferred_recipients=[*omitted, *result.deferred_recipients],
        )
