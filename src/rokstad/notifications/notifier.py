"""Delivery of a link's committed alarm events to each channel, in order and at least once."""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import structlog

from rokstad.alarms.channels import Channel, EmailChannel, WebhookChannel
from rokstad.alarms.digest import get_urgency
from rokstad.alarms.event_log import EventLog
from rokstad.alarms.model import Alarm, AlarmEvent, LogEntry
from rokstad.alarms.refused_events import (
    RefusedEvent,
    SpilledEventLoader,
    restate_event,
    spill_oldest_events,
)
from rokstad.alarms.reminders import create_reminders, get_next_reminder_time
from rokstad.alarms.rules import SEVERITY_RANKS, Severity
from rokstad.errors import UnavailableError
from rokstad.net.outbound import compute_retry_delay
from rokstad.notifications.emails import EmailPoster
from rokstad.notifications.interruption import run_until_interrupted
from rokstad.notifications.mailer import Mailer
from rokstad.notifications.retrier import RefusedEventRetrier
from rokstad.notifications.senders import DeferralError, NotificationError, NotificationSender
from rokstad.notifications.webhooks import PosterCallbacks, WebhookPoster
from rokstad.protocol.inventory import SensorInfo

# The events that follow a webhook request within this time share the next, unless one is critical.
_WEBHOOK_INTERVAL_SECONDS = 2.0
# A commit that is slow or fails delays an event that overtakes another by this time.
_SAVE_TIMEOUT_SECONDS = 2.0
# The events that a channel holds in memory beyond those that the log retains.
_MAX_OLD_EVENT_COUNT = 16_384

_logger = structlog.get_logger()


@dataclass(frozen=True)
class Outbox:
    """A link's events and the means to send them. `request_commit` saves the cursors of `log`."""

    log: EventLog
    sender: NotificationSender
    mailer: Mailer
    get_sensors: Callable[[], Sequence[SensorInfo]]
    get_open_alarms: Callable[[], Iterable[Alarm]]
    request_commit: Callable[[], None]
    # Returns some entries from a sequence number that `log` no longer retains, unless all expired.
    read_old_entries: Callable[[int], Awaitable[list[LogEntry]]] | None = None
    # Returns once the present state of `log` is saved.
    save_state: Callable[[], Awaitable[None]] | None = None
    has_committed: asyncio.Event = field(default_factory=asyncio.Event)


class LinkNotifier:
    """Tasks in `group` for each channel, so that a failing receiver delays no other."""

    def __init__(self, outbox: Outbox, group: asyncio.TaskGroup) -> None:
        self._outbox, self._group = outbox, group
        self._followers: dict[Channel, _ChannelFollower] = {}

    @property
    def failing_channels(self) -> set[str]:
        """The names of the channels for which a notification has failed more than once."""
        return {channel.name for channel, each in self._followers.items() if each.is_failing}

    def take_refusals(self) -> list[str]:
        """Describe each channel that is refusing an event, or has done so since the last call."""
        return [text for each in self._followers.values() if (text := each.take_refusal())]

    def count_pending_entries(self) -> dict[str, int]:
        """Return, by channel name, the log entries that its slowest recipient has not taken."""
        log = self._outbox.log
        return {
            channel.name: log.committed_sequence
            - min(log.cursors[key] for key in _list_cursor_keys(channel, log))
            + log.count_refused_events(channel.name)
            for channel in self._followers
        }

    def set_channels(
        self, channels: Sequence[Channel], creation_times: Mapping[str, float] | None = None
    ) -> None:
        """Follow `channels`. A changed channel keeps its unsent events and retries at once."""
        log = self._outbox.log
        keys = {key for channel in channels for key in _list_cursor_keys(channel, log)}
        if keys != log.cursors.keys():
            log.set_channels(keys, creation_times)
            self._outbox.request_commit()
        for channel in self._followers.keys() - channels:
            self._followers.pop(channel).cancel_tasks()
        for channel in channels - self._followers.keys():
            self._followers[channel] = _ChannelFollower(channel, self._outbox, self._group)

    def restate_newest_event(self, channel_name: str) -> None:
        """Send a webhook its newest event again, after a late event from another log."""
        for channel, follower in self._followers.items():
            if channel.name == channel_name:
                follower.restate_newest_event()

    def notify_commit(self) -> None:
        """Wake the tasks after events were committed."""
        self._outbox.has_committed.set()
        self._outbox.has_committed.clear()


class _ChannelFollower:
    """Sends one link's events and reminders to one channel.

    A recipient that the SMTP server defers gets a cursor of its own in the log, and is left out of
    the channel's emails until it has caught up. The others neither wait nor get a repeat.
    """

    def __init__(self, channel: Channel, outbox: Outbox, group: asyncio.TaskGroup) -> None:
        self._channel, self._outbox, self._log = channel, outbox, outbox.log
        self._has_deferral = asyncio.Event()
        self._refusal, self._is_refusal_new = "", False
        self._refused_events = self._log.refused_events.setdefault(channel.name, [])
        self._spilled_ranges = self._log.spilled_ranges.setdefault(channel.name, [])
        self._poster: WebhookPoster | None = None
        self._retrier: RefusedEventRetrier | None = None
        if isinstance(channel, WebhookChannel):
            callbacks = PosterCallbacks(
                self._report_refusal,
                self._wait_for_retry,
                self._save_state,
                lambda event: self._has_more_urgent_event(event.sequence, get_urgency(event)),
                self._wait_for_critical_event,
            )
            early_sequences = self._log.early_sequences.setdefault(channel.name, set())
            self._poster = WebhookPoster(
                channel, outbox.sender, callbacks, self._refused_events, early_sequences
            )
            self._retrier = RefusedEventRetrier(
                channel,
                outbox.sender,
                self._refused_events,
                self._spilled_ranges,
                self._load_spilled_events,
            )
        else:
            self._spilled_ranges.clear()
        self._refused_events[:] = [
            each
            for each in self._refused_events
            if self._retrier and self._select_events([each.event])
        ]
        # By the key of the cursor from which each sends.
        self._email_posters: dict[str, EmailPoster] = defaultdict(self._create_email_poster)
        steps = [self._send_events, self._send_deferred_events]
        self._failure_counts = dict.fromkeys(steps, 0)
        self._tasks = [group.create_task(self._repeat_step(step)) for step in steps]
        if channel.reminder_seconds:
            has_alarms = any(outbox.get_open_alarms())
            self._tasks.append(group.create_task(self._send_reminders(is_overdue=has_alarms)))

    @property
    def is_failing(self) -> bool:
        return max(self._failure_counts.values()) > 1

    def take_refusal(self) -> str:
        is_new, self._is_refusal_new = self._is_refusal_new, False
        posters = self._poster, *self._email_posters.values()
        if not (is_new or any(poster and poster.refused_ids for poster in posters)):
            self._refusal = ""
        return self._refusal

    def restate_newest_event(self) -> None:
        entries = self._log.get_entries(0, self._log.cursors[self._channel.name])
        owed = {each.event.sequence for each in self._refused_events}
        for event in self._select_events(entries)[-1:]:
            if self._retrier and event.sequence not in owed:
                self._refused_events.append(
                    RefusedEvent(restate_event(event, secrets.token_hex(8)))
                )

    def cancel_tasks(self) -> None:
        while self._tasks:
            self._tasks.pop().cancel()

    def _create_email_poster(self) -> EmailPoster:
        return EmailPoster(self._outbox.mailer, self._report_refusal)

    def _report_refusal(self, events: Sequence[AlarmEvent], reason: str) -> None:
        name = self._channel.name
        _logger.error(
            "notification_refused", channel=name, events=[each.id for each in events], error=reason
        )
        # The alarm would otherwise raise itself again without end.
        others = [each for each in events if each.alarm.trigger.condition != "notification_refused"]
        if others:
            event = max(others, key=lambda each: SEVERITY_RANKS[get_urgency(each)])
            self._refusal = (
                f"channel {name} has refused the event {event.type!r} of alarm {event.alarm.id}: "
                f"{reason}"
            )
            self._is_refusal_new = True

    async def _save_state(self) -> None:
        if self._outbox.save_state:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SAVE_TIMEOUT_SECONDS):
                    await self._outbox.save_state()

    async def _repeat_step(self, step: Callable[[], Coroutine[Any, Any, None]]) -> None:
        while self._tasks:
            # The step does not read the events that are committed while it runs.
            start = self._log.committed_sequence
            try:
                await step()
                self._failure_counts[step] = 0
            except NotificationError as error:
                self._failure_counts[step] += 1
                await self._wait_for_retry(error, self._failure_counts[step], start)

    async def _wait_for_retry(
        self, error: NotificationError, failure_count: int, start: int | None = None
    ) -> None:
        """After a refusal, a critical event from `start`, or else a new one, ends the delay."""
        name = self._channel.name
        _logger.warning(
            "notification_failed", channel=name, attempt=failure_count, error=str(error)
        )
        delay = compute_retry_delay(failure_count)
        start = self._log.committed_sequence if start is None else start
        await asyncio.sleep(first_delay := min(delay, compute_retry_delay(1)))
        posters = self._poster, self._email_posters.get(name)
        if any(poster and poster.is_refusing_content for poster in posters):
            await self._wait_for_urgent_event(delay - first_delay, start, "warning")
        else:
            await asyncio.sleep(delay - first_delay)

    async def _send_events(self) -> None:
        channel = self._channel
        events, end = await self._read_events(self._log.cursors[channel.name])
        if not events:
            self._log.advance_cursor(channel.name, end)
            if end == self._log.committed_sequence:
                await self._wait_for_commit()
        elif isinstance(channel, EmailChannel):
            await self._send_email(channel, events)
        else:
            await self._send_webhook(events)

    async def _wait_for_commit(self) -> None:
        """Return after a commit, or after a retry of a refused event."""
        if self._poster:
            self._poster.forget_content_error()
        try:
            async with asyncio.timeout(self._retrier.get_delay() if self._retrier else None):
                await self._outbox.has_committed.wait()
        except TimeoutError:
            await self._retry_refused_event()

    async def _retry_refused_event(self) -> None:
        if self._retrier and self._retrier.get_delay() == 0:
            await self._post_refused_event([], self._log.cursors[self._channel.name])

    async def _post_refused_event(self, pending: Sequence[AlarmEvent], start: int) -> bool:
        """Return whether an event that is set aside, and unrelated to `pending`, was confirmed.

        Only the task that sends the later events may call this, which keeps them in order. A
        critical event from `start` cancels the request. The refused event then stays owed.
        """
        assert self._poster is not None and self._retrier is not None
        if event := await run_until_interrupted(
            self._retrier.post_next_event(self._outbox.get_sensors(), pending),
            self._wait_for_critical_event(start),
        ):
            self._poster.record_late_confirmation(event)
            self._outbox.request_commit()
        return event is not None

    async def _retry_unrelated_events(self, pending: Sequence[AlarmEvent]) -> None:
        """Post the events that are set aside until one fails, or a new event is committed."""
        end = pending[-1].sequence + 1
        if self._refused_events and not self._has_more_urgent_event(end, "warning"):
            committed_sequence = self._log.committed_sequence
            while await self._post_refused_event(pending, end):
                if self._log.committed_sequence != committed_sequence:
                    return

    async def _load_spilled_events(self) -> None:
        loader = SpilledEventLoader(self._refused_events, self._spilled_ranges)
        start, end = self._spilled_ranges[0][0], self._log.cursors[self._channel.name]
        while start < end:
            events, start = await self._read_events(start, counts_expired=False)
            loader.add_events(each for each in events if each.sequence < end)
        self._log.dropped_notification_count += loader.apply_events()

    async def _send_webhook(self, events: list[AlarmEvent]) -> None:
        assert self._poster is not None
        end, previous = events[-1].sequence + 1, self._refused_events[-1:]
        while events:
            try:
                count = await self._poster.post_prefix(events, self._outbox.get_sensors())
            except NotificationError as error:
                if self._poster.refused_ids and not isinstance(error, DeferralError):
                    await self._retry_unrelated_events(events)
                raise
            dropped_count = spill_oldest_events(self._refused_events, self._spilled_ranges)
            self._log.dropped_notification_count += dropped_count
            self._log.advance_cursor(self._channel.name, events[count - 1].sequence + 1)
            self._outbox.request_commit()
            self._failure_counts[self._send_events] = 0
            del events[:count]
        if self._refused_events[-1:] != previous:
            # `early_sequences` does not cover the next events, which overtake the refused ones.
            await self._save_state()
        await self._pause_sending(_WEBHOOK_INTERVAL_SECONDS, end, "warning")
        if not self._has_more_urgent_event(end, "warning"):
            await self._retry_refused_event()

    async def _send_email(self, channel: EmailChannel, events: list[AlarmEvent]) -> None:
        omitted = _get_deferred_recipients(channel, self._log).keys()
        recipients = [each for each in channel.recipients if each not in omitted]
        poster, end = self._email_posters[channel.name], events[-1].sequence + 1
        sensors, deferred = self._outbox.get_sensors(), list(omitted)
        async for part, result in poster.mail_events(channel, recipients, events, sensors):
            if result.delay_seconds:
                urgency = max(map(get_urgency, events), key=SEVERITY_RANKS.__getitem__)
                await self._pause_sending(result.delay_seconds, end, urgency)
                continue
            if result.refusal:
                self._report_refusal(part, result.refusal)
            deferred += result.deferred_recipients
            for recipient in deferred:
                self._log.cursors.setdefault(_get_cursor_key(channel, recipient), part[0].sequence)
                self._has_deferral.set()
            self._log.advance_cursor(channel.name, part[-1].sequence + 1)
            self._outbox.request_commit()

    async def _send_deferred_events(self) -> None:
        """Try once to bring each deferred recipient up to the channel's cursor."""
        channel, log = self._channel, self._log
        if not (deferred := _get_deferred_recipients(channel, log)):
            await self._has_deferral.wait()
            self._has_deferral.clear()
            return await asyncio.sleep(compute_retry_delay(1))
        assert isinstance(channel, EmailChannel)
        errors, delays = [], []
        for recipient, key in deferred.items():
            try:
                delays.append(await self._mail_deferred_recipient(channel, recipient, key))
            except NotificationError as error:
                errors.append(error)
        if errors:
            raise errors[0]
        # A more urgent event may end the delay, so the rate limit is asked again meanwhile.
        await asyncio.sleep(min(*delays, _WEBHOOK_INTERVAL_SECONDS))

    async def _mail_deferred_recipient(
        self, channel: EmailChannel, recipient: str, key: str
    ) -> float:
        """Send the events from the cursor `key`, or return the delay of the rate limit."""
        log, sensors = self._log, self._outbox.get_sensors()
        events, end = await self._read_events(log.cursors[key])
        end, poster = min(end, log.cursors[channel.name]), self._email_posters[key]
        events = [each for each in events if each.sequence < end]
        # The deferral of an email's only recipient is an error. Its rejection is final.
        async for part, result in poster.mail_events(channel, [recipient], events, sensors):
            if part and not result.delay_seconds:
                log.advance_cursor(key, part[-1].sequence + 1)
        if not result.delay_seconds:
            log.advance_cursor(key, end)
            if end >= log.cursors[channel.name]:
                del log.cursors[key]
            self._outbox.request_commit()
        return result.delay_seconds

    async def _send_reminders(self, *, is_overdue: bool) -> None:
        """If `is_overdue`, begin with the last due ones, which a previous owner may have missed."""
        interval = self._channel.reminder_seconds
        while self._tasks:
            due_time = get_next_reminder_time(interval, now=time.time())
            if is_overdue:
                due_time, is_overdue = due_time - interval, False
            await asyncio.sleep(due_time - time.time())
            # A reminder that cannot be delivered is replaced by the next.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.9 * min(due_time + interval - time.time(), interval)):
                    await self._deliver_reminders(due_time)
            # The timer's clock may have run slightly ahead of the wall clock.
            await asyncio.sleep(max(due_time - time.time(), 0) % interval)

    async def _deliver_reminders(self, due_time: float) -> None:
        channel, sensors = self._channel, self._outbox.get_sensors()
        recipients = list(channel.recipients) if isinstance(channel, EmailChannel) else []
        poster, posted_ids = None, set[str]()
        if isinstance(channel, WebhookChannel):
            callbacks = PosterCallbacks(
                self._report_refusal, self._wait_for_retry, self._save_state
            )
            poster = WebhookPoster(channel, self._outbox.sender, callbacks, [], set())
        mail_events, deferred = self._create_email_poster().mail_events, list[str]()
        for attempt_count in itertools.count(1):
            alarms = (
                each
                for each in self._outbox.get_open_alarms()
                if channel.is_subscribed(each, sensors)
            )
            events = create_reminders(alarms, channel.reminder_seconds, now=due_time)
            events = [each for each in events if each.id not in posted_ids]
            try:
                while poster and events:
                    count = await poster.post_prefix(events, sensors)
                    posted_ids.update(each.id for each in events[:count])
                    del events[:count]
                if not isinstance(channel, EmailChannel):
                    return
                async for part, result in mail_events(channel, recipients, events, sensors):
                    posted_ids.update(each.id for each in part if not result.delay_seconds)
                    deferred += result.deferred_recipients
            except NotificationError as error:
                await self._wait_for_retry(error, attempt_count)
            else:
                if not (result.delay_seconds or deferred):
                    return
                await asyncio.sleep(result.delay_seconds or compute_retry_delay(attempt_count))
            if deferred:
                recipients, deferred, posted_ids = deferred, [], set()

    async def _pause_sending(self, seconds: float, start: int, urgency: Severity) -> None:
        self._failure_counts[self._send_events] = 0
        await self._wait_for_urgent_event(seconds, start, urgency)

    async def _wait_for_critical_event(self, start: int) -> None:
        await self._wait_for_urgent_event(None, start, "warning")

    async def _wait_for_urgent_event(
        self, seconds: float | None, start: int, urgency: Severity
    ) -> None:
        """Wait for `seconds`, or until an event from `start` is more urgent than `urgency`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while not self._has_more_urgent_event(start, urgency):
                    start = self._log.committed_sequence
                    await self._outbox.has_committed.wait()

    def _has_more_urgent_event(self, start: int, urgency: Severity) -> bool:
        """Return whether the channel gets an event from `start` that is above `urgency`."""
        return any(
            SEVERITY_RANKS[get_urgency(event)] > SEVERITY_RANKS[urgency]
            and self._select_events([event])
            for event in self._log.get_committed_events(start)
        )

    async def _read_events(
        self, start: int, *, counts_expired: bool = True
    ) -> tuple[list[AlarmEvent], int]:
        """Return the next events from `start`, and the sequence number read up to."""
        log, events = self._log, list[AlarmEvent]()
        while start < (first := log.first_sequence) and self._outbox.read_old_entries:
            try:
                entries = await self._outbox.read_old_entries(start)
            except UnavailableError as error:
                raise NotificationError(str(error)) from None
            found = min(entries[0].sequence, first) if entries else first
            if events and found > start:
                return events, start
            if found > start:
                log.dropped_notification_count += found - start if counts_expired else 0
                return [], found
            events += self._select_events(entries)
            start = entries[-1].sequence + 1
            if len(events) >= _MAX_OLD_EVENT_COUNT:
                return events, start
        events += self._select_events(log.get_committed_entries(start))
        return events, log.committed_sequence

    def _select_events(self, entries: Iterable[LogEntry]) -> list[AlarmEvent]:
        """Return the events among `entries` that the channel gets."""
        sensors = self._outbox.get_sensors()
        return [
            event
            for event in entries
            if isinstance(event, AlarmEvent) and not event.is_silent
            if self._channel.is_subscribed(event.alarm, sensors)
        ]


def _get_cursor_key(channel: Channel, recipient: str) -> str:
    return f"{channel.name} {recipient}"


def _get_deferred_recipients(channel: Channel, log: EventLog) -> dict[str, str]:
    """Return the key of each recipient of `channel` that has a cursor of its own."""
    recipients = channel.recipients if isinstance(channel, EmailChannel) else ()
    return {
        each: key for each in recipients if (key := _get_cursor_key(channel, each)) in log.cursors
    }


def _list_cursor_keys(channel: Channel, log: EventLog) -> list[str]:
    return [channel.name, *_get_deferred_recipients(channel, log).values()]
