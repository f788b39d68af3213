"""Retries of the events that a webhook has refused while it accepted later ones."""

import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Sequence

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import AlarmEvent
from rokstad.alarms.refused_events import (
    MAX_REFUSED_COUNT,
    RefusedEvent,
    confirm_events,
    has_same_subject,
    select_unrelated_events,
)
from rokstad.alarms.views import create_event_view
from rokstad.net.outbound import compute_retry_delay
from rokstad.notifications.senders import DeferralError, NotificationError, NotificationSender
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range

# An event is in every round until it has failed this often. Then the events take turns.
_INITIAL_ATTEMPT_COUNT = 6


class RefusedEventRetrier:
    """Posts `refused_events` in rounds, with a growing delay, and removes the confirmed ones.

    A permanent filter costs at most two requests in a round. A success starts a round of all.
    Before a round, `load_spilled_events` refills `refused_events` from `spilled_ranges`.
    """

    def __init__(
        self,
        channel: WebhookChannel,
        sender: NotificationSender,
        refused_events: list[RefusedEvent],
        spilled_ranges: list[Range],
        load_spilled_events: Callable[[], Awaitable[None]],
    ) -> None:
        self._channel, self._sender, self._refused_events = channel, sender, refused_events
        self._spilled_ranges, self._load_spilled_events = spilled_ranges, load_spilled_events
        # By sequence number.
        self._attempt_counts: Counter[int] = Counter()
        self._queue: deque[RefusedEvent] = deque()
        self._round_count, self._is_full_round, self._due_time = 0, False, 0.0
        self._newest_sequence = self._turn_sequence = -1
        self._deferral_count = 0

    def get_delay(self) -> float | None:
        """Return the seconds until `post_next_event` is due, or None without refused events."""
        if not (self._refused_events or self._spilled_ranges):
            return None
        sequence = self._refused_events[-1].event.sequence if self._refused_events else -1
        if sequence > self._newest_sequence:
            self._newest_sequence, self._round_count = sequence, 0
            self._due_time = min(self._due_time, time.monotonic() + compute_retry_delay(1))
        return max(self._due_time - time.monotonic(), 0)

    async def post_next_event(
        self, sensors: Sequence[SensorInfo], pending: Sequence[AlarmEvent]
    ) -> AlarmEvent | None:
        """Make at most one request, and return its event if it was confirmed.

        A deferral or a cancellation leaves the event at the front of the round. An event with the
        subject of one of `pending` is left out: the receiver may have that one unconfirmed, and
        would then drop its repeat and keep the outdated state.
        """
        self._queue = deque(select_unrelated_events(self._queue, pending))
        try:
            if not self._queue:
                if self._spilled_ranges and len(self._refused_events) < MAX_REFUSED_COUNT:
                    await self._load_spilled_events()
                if not (events := select_unrelated_events(self._refused_events, pending)):
                    return None
                self._start_round(events)
            refused, is_confirmed = self._queue[0], False
            if any(each is refused for each in self._refused_events):
                is_confirmed = await self._post_event(refused, sensors)
        except NotificationError:
            self._deferral_count += 1
            self._due_time = time.monotonic() + compute_retry_delay(self._deferral_count)
            return None
        self._queue.popleft()
        self._deferral_count = 0
        if is_confirmed and not self._is_full_round:
            self._queue, self._is_full_round = deque(self._refused_events), True
            self._round_count = 0 if self._spilled_ranges else self._round_count
        if not self._queue:
            self._due_time = time.monotonic() + compute_retry_delay(max(self._round_count, 1))
        return refused.event if is_confirmed else None

    def _start_round(self, events: Sequence[RefusedEvent]) -> None:
        sequences = (each.event.sequence for each in self._refused_events)
        counts = {sequence: self._attempt_counts[sequence] for sequence in sequences}
        self._attempt_counts = Counter(counts)
        turn = next((e for e in events if e.event.sequence > self._turn_sequence), events[0])
        self._turn_sequence = turn.event.sequence
        # After a repair, an alarm's events must begin with its oldest.
        oldest = next(each for each in events if has_same_subject(each.event, turn.event))
        self._queue = deque(
            each
            for each in events
            if each is turn
            or each is oldest
            or counts[each.event.sequence] < _INITIAL_ATTEMPT_COUNT
        )
        self._round_count, self._is_full_round = self._round_count + 1, False

    async def _post_event(self, refused: RefusedEvent, sensors: Sequence[SensorInfo]) -> bool:
        views = [create_event_view(each, sensors) for each in refused.list_request_events()]
        try:
            await self._sender.retry_webhook(self._channel, views)
        except DeferralError:
            raise
        except NotificationError:
            self._attempt_counts[refused.event.sequence] += 1
            return False
        confirm_events(self._refused_events, [refused.event])
        return True
