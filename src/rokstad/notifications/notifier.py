"""Feeds a link's committed alarm events to the dispatchers, and records which are confirmed."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

import structlog
from msgspec.structs import replace

from rokstad.alarms.channels import Channel, EmailChannel
from rokstad.alarms.event_log import MAX_PAGE_COUNT, PAGE_EVENT_COUNT, EventLog
from rokstad.alarms.model import Alarm, AlarmEvent, LogEntry
from rokstad.alarms.views import EventView, create_event_view
from rokstad.errors import UnavailableError
from rokstad.notifications.digest import get_urgency
from rokstad.notifications.dispatcher import Reply
from rokstad.notifications.dispatcher_pool import Destination, DispatcherPool
from rokstad.notifications.outbox import Effect
from rokstad.notifications.reminders import create_reminders, get_next_reminder_time, needs_reminder
from rokstad.processes import wait_for_event
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import add_range, remove_range

# The events of one link that a dispatcher holds. Further ones wait in the log.
MAX_QUEUED_COUNT = MAX_PAGE_COUNT * PAGE_EVENT_COUNT
# The entries that are queued without yielding to the event loop.
_LOAD_STEP_COUNT = 512
# The period at which a full queue, or an unavailable part of the log, is checked again.
_POLL_SECONDS = 2.0

_logger = structlog.get_logger()


@dataclass(frozen=True)
class EventSource:
    """A link's events. `request_commit` saves the `unsent_ranges` of `log`."""

    log: EventLog
    get_sensors: Callable[[], Sequence[SensorInfo]]
    get_open_alarms: Callable[[], Iterable[Alarm]]
    request_commit: Callable[[], None]
    # Returns some entries from a sequence number that `log` no longer retains, unless all expired.
    read_old_entries: Callable[[int], Awaitable[list[LogEntry]]] | None = None


class LinkNotifier:
    """Runs a feed in `group` for each channel, and for each recipient that has been deferred."""

    def __init__(self, source: EventSource, pool: DispatcherPool, group: asyncio.TaskGroup) -> None:
        self._source, self._pool, self._group = source, pool, group
        self._feeds: dict[Destination, _Feed] = {}

    @property
    def failing_channels(self) -> set[str]:
        """The names of the channels for which a notification has failed more than once."""
        return {channel.name for (channel, _), feed in self._feeds.items() if feed.is_failing}

    @property
    def has_new_refusal(self) -> bool:
        """Whether a channel has refused a further alarm since the last `take_refusals`."""
        return any(feed.new_refusal for feed in self._feeds.values())

    def take_refusals(self) -> list[str]:
        """Describe each channel that is refusing an event, or has done so since the last call."""
        return [text for feed in self._feeds.values() if (text := feed.take_refusal())]

    def count_pending_entries(self) -> dict[str, int]:
        """Return, by channel name, the log entries that its slowest recipient has not taken."""
        counts: dict[str, int] = {}
        for destination in self._feeds:
            name, key = destination[0].name, _get_log_key(destination)
            counts[name] = max(counts.get(name, 0), self._source.log.count_unsent_entries(key))
        return counts

    def set_channels(
        self, channels: Sequence[Channel], creation_times: Mapping[str, float] | None = None
    ) -> None:
        """Follow `channels`. A changed channel keeps its unsent events and retries at once."""
        log, destinations = self._source.log, [(channel, "") for channel in channels]
        destinations += [
            (channel, recipient)
            for channel in channels
            if isinstance(channel, EmailChannel)
            for recipient in channel.recipients
            if _get_log_key((channel, recipient)) in log.unsent_ranges
        ]
        if (keys := set(map(_get_log_key, destinations))) != log.unsent_ranges.keys():
            log.set_channels(keys, creation_times)
            self._source.request_commit()
        for destination in self._feeds.keys() - destinations:
            self._feeds.pop(destination).close()
        for destination in destinations:
            self._get_feed(destination)

    def notify_commit(self) -> None:
        """Wake the feeds after events were committed."""
        for feed in self._feeds.values():
            feed.wakeup.set()

    def _get_feed(self, destination: Destination) -> "_Feed":
        if destination not in self._feeds:
            self._source.log.unsent_ranges.setdefault(_get_log_key(destination), [])
            self._feeds[destination] = _Feed(
                destination, self._source, self._pool, self._group, self._settle_event
            )
        return self._feeds[destination]

    def _settle_event(self, destination: Destination, event: AlarmEvent, reply: Reply) -> None:
        """Pass `event` to the recipients that lack it, and end a recipient's feed that is empty."""
        for recipient in reply.deferred_recipients:
            self._get_feed((destination[0], recipient)).add_deferred_event(event)
        if destination[1] and self._feeds[destination].is_empty:
            self._feeds.pop(destination).close()
            del self._source.log.unsent_ranges[_get_log_key(destination)]
        self._source.request_commit()


class _Feed:
    """Queues one link's unsent events and reminders for one destination.

    A critical event that has to wait behind other events is announced by a reminder, which has a
    queue of its own.
    """

    def __init__(
        self,
        destination: Destination,
        source: EventSource,
        pool: DispatcherPool,
        group: asyncio.TaskGroup,
        settle_event: Callable[[Destination, AlarmEvent, Reply], None],
    ) -> None:
        self.wakeup = asyncio.Event()
        self._destination, self._channel, self._pool = destination, destination[0], pool
        self._source, self._log, self._settle_event = source, source.log, settle_event
        self._dispatcher = pool.acquire_dispatcher(destination)
        self._outbox, self._is_closed = self._dispatcher.outbox, False
        self._unsent = self._log.unsent_ranges[_get_log_key(destination)]
        self._unqueued = list(self._unsent)
        # The queued events of each alarm id, by sequence number, and each queued reminder.
        self._events: dict[str, dict[int, AlarmEvent]] = {}
        self._reminders: dict[str, AlarmEvent] = {}
        self._queued_count, self._is_log_unavailable = 0, False
        # The reminders reflect the events before this sequence number.
        self._observed_sequence = self._log.committed_sequence
        # The description of each queued event that was refused, by alarm id and whether it is a
        # reminder.
        self._refusals: dict[tuple[str, bool], str] = {}
        self.new_refusal = ""
        # Only the group's end cancels this task. An expiring timeout cancels the others too.
        self._sentinel: asyncio.Task[object] = group.create_task(asyncio.Event().wait())
        self._sentinel.add_done_callback(lambda _: self.close())
        self._tasks = [self._sentinel, group.create_task(self._queue_events())]
        if self._channel.reminder_seconds and not destination[1]:
            has_alarms = any(source.get_open_alarms())
            self._tasks.append(group.create_task(self._queue_reminders(is_overdue=has_alarms)))

    @property
    def is_empty(self) -> bool:
        return not (self._unsent or self._reminders)

    @property
    def is_failing(self) -> bool:
        keys = self._outbox.failing_keys
        return self._is_log_unavailable or bool(keys and not keys.isdisjoint(self._list_keys()))

    def take_refusal(self) -> str:
        text, self.new_refusal = self.new_refusal, ""
        return text or next(reversed(self._refusals.values()), "")

    def add_deferred_event(self, event: AlarmEvent) -> None:
        """Send an event that the channel's other recipients have got."""
        if event.type == "reminder":
            return self._queue_reminder(event)
        start = event.sequence
        if self._queued_count >= MAX_QUEUED_COUNT and self._unqueued:
            start = min(start, self._unqueued[-1][1])  # This bounds the number of ranges.
        for ranges in self._unsent, self._unqueued:
            add_range(ranges, start, event.sequence + 1)
        self.wakeup.set()

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            for task in self._tasks:
                task.cancel()
            for key in self._list_keys():
                self._outbox.remove_queue(key)
            self._pool.release_dispatcher(self._destination)

    def _list_keys(self) -> Iterable[tuple[object, ...]]:
        yield from ((self, alarm_id) for alarm_id in self._events)
        yield from ((self, alarm_id, "reminder") for alarm_id in self._reminders)

    async def _queue_events(self) -> None:
        while True:
            self.wakeup.clear()
            has_entries = self._unqueued and self._unqueued[0][0] < self._log.committed_sequence
            is_full = has_entries and not self._make_room()
            self._observe_new_events(is_stalled=bool(is_full or self._is_log_unavailable))
            if is_full or not has_entries:
                await (
                    wait_for_event(self.wakeup, _POLL_SECONDS) if is_full else self.wakeup.wait()
                )
                continue
            try:
                await self._queue_next_entries()
            except UnavailableError as error:
                _logger.warning("notification_failed", channel=self._channel.name, error=str(error))
                self._is_log_unavailable = True
                await wait_for_event(self.wakeup, _POLL_SECONDS)
            else:
                self._is_log_unavailable = False
                await asyncio.sleep(0)

    async def _queue_next_entries(self) -> None:
        log, start = self._log, self._unqueued[0][0]
        entries = log.get_entries(start, min(start + _LOAD_STEP_COUNT, log.committed_sequence))
        if start < (first := log.first_sequence):
            read_old_entries = self._source.read_old_entries
            entries = await read_old_entries(start) if read_old_entries else []
            if (found := min(entries[0].sequence, first) if entries else first) > start:
                log.dropped_notification_count += remove_range(self._unqueued, start, found)
                remove_range(self._unsent, start, found)
                return
        for entry in entries:
            sequence = entry.sequence
            if self._queued_count >= MAX_QUEUED_COUNT:
                return
            if not remove_range(self._unqueued, sequence, sequence + 1):
                continue
            if not (isinstance(entry, AlarmEvent) and self._is_subscribed(entry)):
                remove_range(self._unsent, sequence, sequence + 1)
            elif sequence not in (events := self._events.setdefault(entry.alarm.id, {})):
                events[sequence] = entry
                self._queued_count += 1
                create_view = partial(self._create_view, entry)
                handle_effect = partial(self._handle_effect, entry)
                self._dispatcher.add_event((self, entry.alarm.id), create_view, handle_effect)

    def _make_room(self) -> bool:
        """Return whether an event can be queued, if necessary in place of the oldest refused."""
        if self._queued_count < MAX_QUEUED_COUNT:
            return True
        if not all((self, alarm_id) in self._outbox.failing_keys for alarm_id in self._events):
            return False
        for alarm_id, events in self._events.items():
            if self._outbox.is_refused((self, alarm_id)):
                self._outbox.remove_queue((self, alarm_id))
                for event in list(events.values()):
                    self._handle_effect(event, Effect.DROPPED, Reply(None))
                return True
        return False

    def _observe_new_events(self, *, is_stalled: bool) -> None:
        """Keep the queued reminders current. If `is_stalled`, announce each critical event."""
        if self._reminders or is_stalled:
            for event in self._log.get_committed_events(self._observed_sequence):
                alarm = event.alarm
                is_critical = get_urgency(event.type, alarm.trigger.severity) == "critical"
                if not needs_reminder(alarm):
                    self._remove_reminder(alarm.id)
                    self._refusals.pop((alarm.id, True), None)
                elif is_stalled and is_critical and self._is_subscribed(event):
                    self._queue_reminder(AlarmEvent(0, "reminder", event.wall_time, alarm))
                elif reminder := self._reminders.get(alarm.id):
                    self._reminders[alarm.id] = replace(reminder, alarm=alarm)
        self._observed_sequence = self._log.committed_sequence

    async def _queue_reminders(self, *, is_overdue: bool) -> None:
        """If `is_overdue`, begin with the last due ones, which a previous owner may have missed."""
        interval = self._channel.reminder_seconds
        due_time = get_next_reminder_time(interval, now=time.time()) - interval * is_overdue
        while True:
            await asyncio.sleep(due_time - time.time())
            reminders = create_reminders(self._source.get_open_alarms(), interval, now=due_time)
            for reminder in filter(self._is_subscribed, reminders):
                self._queue_reminder(reminder, is_repeat=True)
            # The timer's clock may have run slightly ahead of the wall clock.
            now = time.time()
            due_time = get_next_reminder_time(interval, now=now + max(due_time - now, 0) % interval)

    def _queue_reminder(self, reminder: AlarmEvent, *, is_repeat: bool = False) -> None:
        """Replace any unsent reminder of the same alarm."""
        self._remove_reminder(alarm_id := reminder.alarm.id)
        self._reminders[alarm_id] = reminder
        self._dispatcher.add_event(
            (self, alarm_id, "reminder"),
            lambda: self._create_view(self._reminders[alarm_id]),
            partial(self._handle_effect, reminder),
            is_repeat=is_repeat,
        )

    def _remove_reminder(self, alarm_id: str) -> None:
        if self._reminders.pop(alarm_id, None):
            self._outbox.remove_queue((self, alarm_id, "reminder"))

    def _handle_effect(self, event: AlarmEvent, effect: Effect, reply: Reply) -> None:
        alarm_id = event.alarm.id
        if self._is_closed or self._sentinel.cancelling():
            return
        if effect in (Effect.CONFIRMED, Effect.DROPPED):
            self._refusals.pop((alarm_id, event.type == "reminder"), None)
        if effect is Effect.REFUSED:
            self._report_refusal(event, reply.reason)
        elif effect is Effect.BLOCKED:
            # The log can have events of the alarm that are not queued yet.
            later = [
                *self._events[alarm_id].values(),
                *self._log.get_committed_events(event.sequence),
            ]
            alarm = next(each.alarm for each in reversed(later) if each.alarm.id == alarm_id)
            if needs_reminder(alarm):
                self._queue_reminder(AlarmEvent(0, "reminder", event.wall_time, alarm))
        elif event.type == "reminder":
            self._settle_event(self._destination, self._reminders.pop(alarm_id), reply)
        else:
            del self._events[alarm_id][event.sequence]
            if not self._events[alarm_id]:
                del self._events[alarm_id]
            self._queued_count -= 1
            self._log.dropped_notification_count += effect is Effect.DROPPED
            remove_range(self._unsent, event.sequence, event.sequence + 1)
            self.wakeup.set()
            self._settle_event(self._destination, event, reply)

    def _report_refusal(self, event: AlarmEvent, reason: str) -> None:
        # The alarm would otherwise raise itself again without end.
        if (alarm := event.alarm).trigger.condition != "notification_refused":
            text = (
                f"channel {self._channel.name} has refused the event {event.type!r} of alarm "
                f"{alarm.id}: {reason}"
            )
            if self._refusals.keys().isdisjoint([(alarm.id, False), (alarm.id, True)]):
                self.new_refusal = text
            self._refusals[alarm.id, event.type == "reminder"] = text

    def _is_subscribed(self, event: AlarmEvent) -> bool:
        sensors = self._source.get_sensors()
        return not event.is_silent and self._channel.is_subscribed(event.alarm, sensors)

    def _create_view(self, event: AlarmEvent) -> EventView:
        return create_event_view(event, self._source.get_sensors())


def _get_log_key(destination: Destination) -> str:
    channel, recipient = destination
    return f"{channel.name} {recipient}" if recipient else channel.name
