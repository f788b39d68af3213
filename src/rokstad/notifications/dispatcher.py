"""The driver of one receiver's `Outbox` on asyncio. It needs no node."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass
from functools import partial

import msgspec
import structlog

from rokstad.alarms.channels import Channel, WebhookChannel
from rokstad.alarms.rules import Severity
from rokstad.alarms.views import EventView
from rokstad.notifications.digest import get_urgency
from rokstad.notifications.outbox import Effect, Notification, Outbox, Outcome, Policy, Request
from rokstad.notifications.senders import (
    DeferralError,
    NotificationError,
    NotificationSender,
    RefusalError,
)

# The size is in bytes. Common web frameworks refuse a body above 100 KiB.
WEBHOOK_POLICY = Policy(
    max_request_size=60 << 10,
    interval_seconds=2.0,
    split_count=8,
    splits_deferred=True,
    is_refusal_final=False,
)
# The size is in events. People read each part of a split, and RFC 5321 makes a 5yz reply final.
EMAIL_POLICY = Policy(
    max_request_size=16_384,
    interval_seconds=0.0,
    split_count=2,
    splits_deferred=False,
    is_refusal_final=True,
)

_logger = structlog.get_logger()


@dataclass(frozen=True)
class Reply:
    """The result of one request. An `outcome` of None says that a rate limit has postponed it."""

    outcome: Outcome | None
    reason: str = ""
    delay_seconds: float = 0.0
    # Whether `reason` is a fault in the channel's settings, of which operators must be told.
    is_channel_refused: bool = False
    # The recipients of an accepted email that have not got it.
    deferred_recipients: Sequence[str] = ()


# Sends the events of one request. The second argument is `Request.is_split`.
SendFunction = Callable[[list[EventView], bool], Awaitable[Reply]]
EffectHandler = Callable[[Effect, Reply], None]


@dataclass(slots=True)
class _Event:
    create_view: Callable[[], EventView]
    handle_effect: EffectHandler
    # A view is several times as large as its event, so it is kept only for a prompt first attempt.
    view: EventView | None

    def take_view(self) -> EventView:
        view, self.view = self.view, None
        return view or self.create_view()


class Dispatcher:
    """Sends events to `channel` until they are confirmed. Use it within a running event loop."""

    def __init__(self, channel: Channel, send_events: SendFunction) -> None:
        self._name, self._send_events = channel.name, send_events
        self._is_webhook = isinstance(channel, WebhookChannel)
        self.outbox = Outbox[_Event](WEBHOOK_POLICY if self._is_webhook else EMAIL_POLICY)
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._deadline, self._is_closed = math.inf, False

    def add_event(
        self,
        key: Hashable,
        create_view: Callable[[], EventView],
        handle_effect: EffectHandler = lambda *_: None,
        *,
        is_repeat: bool = False,
    ) -> None:
        """Queue an event behind those of `key`. The caller bounds the unconfirmed events.

        With `is_repeat`, a critical event takes no connection that a webhook has for new ones.
        """
        view = create_view()
        urgency: Severity = get_urgency(view.type, view.alarm.severity)
        size, subject = 1, (view.alarm.link, view.alarm.sensor_id, view.alarm.condition)
        if self._is_webhook:
            size = len(msgspec.json.encode(view))
            # Sharing requests keeps the order of the log, unless one fails.
            urgency = urgency if urgency == "critical" and not is_repeat else "advisory"
        # A reminder states its alarm as of the request.
        is_kept = view.type != "reminder" and not self.outbox.failing_keys
        event = _Event(create_view, handle_effect, view if is_kept else None)
        self.outbox.add_notification(Notification(key, subject, urgency, size, event))
        self._report_effects(Reply(None))
        self._set_timer(self._loop.time())

    def close(self) -> None:
        """Cancel the outstanding requests, and start no other."""
        self._is_closed = True
        for each in filter(None, (self._timer, *self._tasks)):
            each.cancel()

    def _set_timer(self, deadline: float) -> None:
        if self._is_closed or deadline >= self._deadline:
            return
        if self._timer:
            self._timer.cancel()
        self._timer, self._deadline = self._loop.call_at(deadline, self._start_requests), deadline

    def _start_requests(self) -> None:
        self._timer, self._deadline = None, math.inf
        for request in self.outbox.take_requests(now=self._loop.time()):
            views = [each.payload.take_view() for each in request.notifications]
            self._tasks.add(task := asyncio.create_task(self._send_request(request, views)))
            task.add_done_callback(self._tasks.discard)
        self._set_timer(self.outbox.get_deadline())

    async def _send_request(self, request: Request[_Event], views: list[EventView]) -> None:
        try:
            reply = await self._send_events(views, request.is_split)
        except Exception as error:  # The queues of the request would otherwise never be sent.
            _logger.exception("notification_error", channel=self._name)
            reply = Reply(Outcome.FAILED, type(error).__name__)
        if reply.reason:
            _logger.warning(
                "notification_failed", channel=self._name, events=len(views), error=reply.reason
            )
        if reply.is_channel_refused:
            for each in request.notifications:
                each.payload.handle_effect(Effect.REFUSED, reply)
        now, seconds = self._loop.time(), reply.delay_seconds
        if reply.outcome is None:
            self.outbox.postpone_request(request, seconds, now=now)
        else:
            self.outbox.complete_request(request, reply.outcome, now=now, retry_seconds=seconds)
        self._report_effects(reply)
        self._set_timer(self.outbox.get_deadline())

    def _report_effects(self, reply: Reply) -> None:
        for effect, notification in self.outbox.take_effects():
            notification.payload.handle_effect(effect, reply)


def create_webhook_dispatcher(channel: WebhookChannel, sender: NotificationSender) -> Dispatcher:
    """Return a dispatcher that posts to `channel`."""
    return Dispatcher(channel, partial(_post_events, channel, sender))


async def _post_events(
    channel: WebhookChannel, sender: NotificationSender, events: list[EventView], _is_split: bool
) -> Reply:
    try:
        await sender.send_webhook(channel, events)
    except DeferralError as error:
        return Reply(Outcome.DEFERRED, str(error), error.retry_seconds)
    except RefusalError as error:
        return Reply(Outcome.REFUSED, str(error))
    except NotificationError as error:
        return Reply(Outcome.FAILED, str(error))
    return Reply(Outcome.ACCEPTED)
