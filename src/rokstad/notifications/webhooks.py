"""Division of events into webhook requests, and isolation of the events that a receiver refuses."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.digest import get_urgency
from rokstad.alarms.model import AlarmEvent
from rokstad.alarms.refused_events import (
    RefusedEvent,
    confirm_events,
    find_successor_sequences,
    has_same_subject,
    restate_event,
)
from rokstad.alarms.views import EventView, create_event_view
from rokstad.net.outbound import compute_retry_delay
from rokstad.notifications.interruption import run_until_interrupted
from rokstad.notifications.senders import (
    DeferralError,
    NotificationError,
    NotificationSender,
    RefusalError,
)
from rokstad.notifications.trials import TimeoutFilter, TrialSchedule
from rokstad.protocol.inventory import SensorInfo

# The size of the events of one request. Common web frameworks refuse a body above 100 KiB.
MAX_BATCH_BYTES = 60 << 10
# An event is the cause of a refusal if that recurs this often, each time after an accepted probe.
_REFUSAL_REPEAT_COUNT = 3
# The same for other errors, which an unreliable receiver also returns at random.
_FAILURE_REPEAT_COUNT = 12
# The most attempts of an event after one probe. One of them passes a round-robin balancer that has
# this many backends, of which one works.
_MAX_CONSECUTIVE_ATTEMPT_COUNT = 16
# The delay between the repetitions grows to that of this many failures, 4 s.
_MAX_BACKOFF_COUNT = 4
# A receiver that has failed this many probes and accepted none may accept no empty request.
_MAX_FAILED_PROBE_COUNT = 6
# After this many consecutive deferrals, the batch may exceed a quota: a part is tried too.
_MAX_DEFERRAL_COUNT = 4
# The first limit of the retries of one request whose failure says nothing about its content.
_INITIAL_RETRY_LIMIT = 3
# The least time between two passes that try failed later events again. It is the lower bound of
# the longest retry delay, so that each such delay can be followed by a retrial.
_RETRIAL_INTERVAL_SECONDS = 15.0
# Of the retrials of one pass, only the first two may begin after this time: new events wait.
_MAX_RETRIAL_SECONDS = 5.0
# A receiver that was repaired has this time to accept an overtaken event before a critical one.
_MIN_RECHECK_SECONDS = 2.0
# The trials that one commit covers. A failover among them causes up to this many needless copies.
_SAVED_TRIAL_COUNT = 32


@dataclass(frozen=True)
class PosterCallbacks:
    """`report_refusal` gets each event that is refused alone, and `wait_for_retry` a count.

    `wait_for_critical_event` returns once there is one from the given sequence number.
    """

    report_refusal: Callable[[Sequence[AlarmEvent], str], None]
    wait_for_retry: Callable[[NotificationError, int], Awaitable[None]]
    save_state: Callable[[], Awaitable[None]]
    has_more_urgent_successor: Callable[[AlarmEvent], bool] = lambda _: False
    wait_for_critical_event: Callable[[int], Coroutine[Any, Any, None]] | None = None


class WebhookPoster:
    """Posts one sequence of events, and isolates those that are refused alone.

    Such an event is set aside only if it fails again after the receiver has accepted a later one. A
    receiver that refuses everything is misconfigured, and must get all events after its repair.
    The events that are set aside are added to `refused_events`, for a `RefusedEventRetrier`.

    To keep the order, a later one is tried only once *probes*, which are requests without events,
    have shown that the receiver works while that event fails. That result also holds for the
    further events that fail alike, until `forget_content_error` is called.

    No step needs consecutive requests to succeed. An unrelated failure repeats only its own
    request, and the counts of repetitions and trials last until the first event is settled.

    `early_sequences` are saved before an event overtakes another, so that the next poster knows
    which events the receiver may have got early. Those are followed by a copy under a new id.
    """

    def __init__(
        self,
        channel: WebhookChannel,
        sender: NotificationSender,
        callbacks: PosterCallbacks,
        refused_events: list[RefusedEvent],
        early_sequences: set[int],
    ) -> None:
        self._channel, self._sender, self._callbacks = channel, sender, callbacks
        self._refused_events, self._early_sequences = refused_events, early_sequences
        # Those of `early_sequences` that were accepted, or that a previous poster may have sent.
        self._restated_sequences = set(early_sequences)
        # A copy can arrive early too, so the next one needs another id.
        self._restatement_id = secrets.token_hex(8)
        self._batch_bytes = MAX_BATCH_BYTES
        # The ids of the events that were refused alone, and are not set aside yet.
        self.refused_ids: set[str] = set()
        self._deferral_count = 0
        # The attempts after the first probe of the next series of repetitions.
        self._consecutive_attempt_count, self._was_last_probe_accepted = 2, False
        self._has_accepted_probe, self._failed_probe_count = False, 0
        # The message of the error that the repetitions have attributed to an event's content.
        self._content_error = ""
        # The failed repetitions of the first event by error message.
        self._repeat_counts: Counter[str] = Counter()
        self._trials = TrialSchedule(_RETRIAL_INTERVAL_SECONDS)
        self._retry_limit = _INITIAL_RETRY_LIMIT
        # The timeouts of the events that are set aside, and those of them that have recurred.
        self._timeouts, self._recurring_timeouts = TimeoutFilter(), TimeoutFilter()
        # The events below this sequence number were pending when `_recheck_first_event` failed.
        self._recheck_sequence = 0

    @property
    def is_refusing_content(self) -> bool:
        """Whether the first event is refused, and a later one would be tried."""
        return bool(self.refused_ids and (self._content_error or self._refused_events))

    def forget_content_error(self) -> None:
        """Require the delayed repetitions again. Call this when no event is pending."""
        self._content_error = ""
        self._early_sequences.clear()

    def record_late_confirmation(self, event: AlarmEvent) -> None:
        """Expect no timeout of the events like `event`, which was set aside and is now accepted."""
        self._timeouts.discard_events([event])

    async def post_prefix(self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo]) -> int:
        """Return how many of the first `events` were confirmed or set aside, which is at least 1.

        Raises `NotificationError` if the call is to be repeated.
        """
        count = await self._skip_recurring_timeouts(events, sensors)
        count = count or await self._post_first_events(events, sensors)
        self.refused_ids.clear()
        self._repeat_counts.clear()
        self._trials = TrialSchedule(_RETRIAL_INTERVAL_SECONDS)
        self._early_sequences -= (settled := {each.sequence for each in events[:count]})
        self._restated_sequences -= settled
        self._deferral_count, self._consecutive_attempt_count = 0, 2
        if not self._refused_events:
            self._failed_probe_count, self._retry_limit = 0, _INITIAL_RETRY_LIMIT
        return count

    async def _skip_recurring_timeouts(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo]
    ) -> int:
        """Set aside the first `events` that are expected to time out, if another one follows.

        Return their number, or 1 if the first is accepted. The expectation lasts while two events
        like them are still owed.
        """
        owed = [each.event for each in self._refused_events]
        self._timeouts = self._timeouts.restrict_to(owed, 1)
        self._recurring_timeouts = timeouts = self._timeouts.restrict_to(owed, 2)
        if count := next((i for i, e in enumerate(events) if not timeouts.matches_event(e)), 0):
            if any(
                get_urgency(each) == "critical" and each.sequence >= self._recheck_sequence
                for each in events[:count]
            ):
                if await self._recheck_first_event(events[0], sensors):
                    return self._confirm_prefix(events[:1])
                self._recheck_sequence = events[-1].sequence + 1
            successors = find_successor_sequences(events)
            await self._save_early_sequences(self._early_sequences | successors)
            self._refused_events += map(self._create_refused_event, events[:count])
        return count

    async def _recheck_first_event(self, event: AlarmEvent, sensors: Sequence[SensorInfo]) -> bool:
        """Return whether `event` is accepted within `_MIN_RECHECK_SECONDS`. Raise a deferral."""
        views, _, _ = self._create_batch([event], sensors, MAX_BATCH_BYTES)

        async def send_request() -> bool:
            await self._sender.send_webhook(self._channel, views)
            return True

        try:
            timeout = asyncio.sleep(_MIN_RECHECK_SECONDS)
            return bool(await run_until_interrupted(send_request(), timeout))
        except DeferralError:
            raise
        except NotificationError:
            return False

    async def _post_first_events(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo]
    ) -> int:
        while True:
            views, count, size = self._create_batch(events, sensors, self._batch_bytes)
            try:
                try:
                    await self._sender.send_webhook(self._channel, views)
                except DeferralError:
                    self._deferral_count += 1
                    shift = self._deferral_count - _MAX_DEFERRAL_COUNT
                    if shift <= 0 or count == 1:
                        raise
                    # The whole batch comes first, so it is the one that a request limit admits.
                    views, count, size = self._create_batch(events, sensors, size >> shift)
                    await self._sender.send_webhook(self._channel, views)
                    self._batch_bytes = size
            except DeferralError:
                raise
            except NotificationError as error:
                # A body that is too large can also cause a reset, a timeout or status 500.
                self._batch_bytes = size // 2
                is_content = isinstance(error, RefusalError) or str(error) == self._content_error
                if count > 1 and is_content:
                    continue
                if count > 1:
                    raise
                count = await self._skip_refused_events(events, sensors, error)
            else:
                self._batch_bytes = min(2 * max(size, self._batch_bytes), MAX_BATCH_BYTES)
                self._confirm_prefix(events[:count])
            return count

    def _create_batch(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], max_bytes: int
    ) -> tuple[list[EventView], int, int]:
        """Return the views of the first `events`, the number of those events, and the size."""
        views: list[EventView] = []
        count = size = 0
        for event in events:
            added = [create_event_view(event, sensors)]
            if event.sequence in self._restated_sequences:
                added.append(create_event_view(restate_event(event, self._restatement_id), sensors))
            added_size = sum(len(msgspec.json.encode(each)) for each in added)
            if views and (
                size + added_size > max_bytes or self._recurring_timeouts.matches_event(event)
            ):
                break
            views += added
            count, size = count + 1, size + added_size
        return views, count, size

    def _confirm_prefix(self, events: Sequence[AlarmEvent]) -> int:
        """Record that the receiver has accepted the first `events`, and return their number."""
        if events[0].id in self.refused_ids:
            self._content_error = ""  # The receiver was repaired, or fails at random.
        confirm_events(self._refused_events, events)
        self._timeouts.discard_events(events)
        return len(events)

    async def _skip_refused_events(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], error: NotificationError
    ) -> int:
        """Confirm that the first event causes `error`, and then try each later one once."""
        if isinstance(error, RefusalError):
            self._record_refusal(events[0], error)
        untried = self._trials.select_untried(events)
        indices = untried + self._trials.select_retrials(events, now=time.monotonic())
        if not indices and events[0].id in self.refused_ids:
            raise error
        if await self._repeat_event(events[0], sensors, error):
            return self._confirm_prefix(events[:1])
        self._content_error = str(error)
        self._record_refusal(events[0], error)
        self._trials.timeouts.record_failure(events[0], error)
        successors = find_successor_sequences(events)
        deadline = 0.0
        for position, index in enumerate(indices):
            if position == len(untried):
                deadline = time.monotonic() + _MAX_RETRIAL_SECONDS
            elif position > len(untried) + 1 and time.monotonic() > deadline:
                break
            if position < len(untried) and self._trials.timeouts.matches_event(events[index]):
                self._trials.record_failure(events[index], None, now=time.monotonic())
                continue
            if (
                sequence := events[index].sequence
            ) in successors and sequence not in self._early_sequences:
                trials = {events[each].sequence for each in indices[position:][:_SAVED_TRIAL_COUNT]}
                await self._save_early_sequences(self._restated_sequences | successors & trials)
            failure = await self._post_event(events[index], sensors, error)
            if failure is None:
                await self._save_early_sequences(self._early_sequences | successors)
                return await self._set_aside_events(events[:index], events[index], sensors, error)
            self._record_refusal(events[index], failure)
            self._trials.record_failure(events[index], failure, error, now=time.monotonic())
        await self._save_early_sequences(self._restated_sequences)
        raise error

    async def _save_early_sequences(self, sequences: set[int]) -> None:
        if sequences != self._early_sequences:
            self._early_sequences.clear()
            self._early_sequences |= sequences
            await self._callbacks.save_state()

    async def _repeat_event(
        self, event: AlarmEvent, sensors: Sequence[SensorInfo], error: NotificationError
    ) -> bool:
        """Return whether a repetition is accepted. Raise `error` if the receiver fails a probe.

        The sequence of requests must not be periodic, or the probes could take every turn of the
        working backends behind a round-robin balancer. So the first probe is followed by several
        attempts, and by one more each time that a probe fails after an accepted one.
        """
        is_known = str(error) == self._content_error or any(
            has_same_subject(each.event, event) for each in self._refused_events
        )
        delays = [0.0] * _REFUSAL_REPEAT_COUNT if is_known else _list_repeat_delays(error)
        for index, delay in enumerate(delays[self._repeat_counts[str(error)] :]):
            needs_probe = str(error) != self._content_error
            if needs_probe and not await self._probe_receiver(error):
                raise error
            has_filter = is_known or self._refused_events
            if has_filter and self._callbacks.has_more_urgent_successor(event):
                break
            for _ in range(self._consecutive_attempt_count if needs_probe and index == 0 else 1):
                await asyncio.sleep(delay)
                if await self._post_event(event, sensors, error) is None:
                    return True
            self._repeat_counts[str(error)] += 1
        return False

    async def _set_aside_events(
        self,
        failed: Sequence[AlarmEvent],
        accepted: AlarmEvent,
        sensors: Sequence[SensorInfo],
        error: NotificationError,
    ) -> int:
        """Set aside the `failed` events that fail again. Return the result of `post_prefix`.

        If one succeeds, the receiver was repaired, and the later ones follow in order. A further
        critical event ends these attempts, and all `failed` events are then set aside.
        """
        if accepted.sequence in self._early_sequences:
            self._restated_sequences.add(accepted.sequence)
            self._restatement_id = secrets.token_hex(8)
        recheck = self._find_accepted_index(failed, sensors, error)
        if wait_for_event := self._callbacks.wait_for_critical_event:

            async def wait_for_interruption() -> None:
                await asyncio.sleep(_MIN_RECHECK_SECONDS)
                await wait_for_event(accepted.sequence + 1)

            recheck = run_until_interrupted(recheck, wait_for_interruption())
        index = await recheck
        self._timeouts.add_filter(self._trials.timeouts)
        self._refused_events += map(self._create_refused_event, failed[:index])
        if index is None:
            return len(failed) + self._confirm_prefix([accepted])
        # `accepted` stays pending, but the receiver has it whatever becomes of its repeat.
        confirm_events(self._refused_events, [accepted])
        self._timeouts.discard_events([accepted])
        return index + self._confirm_prefix([failed[index]])

    async def _find_accepted_index(
        self, failed: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], error: NotificationError
    ) -> int | None:
        # A receiver that has no known filter was more probably repaired.
        first_count = 1 if self._refused_events else _REFUSAL_REPEAT_COUNT
        timeouts = TimeoutFilter()
        for index, event in enumerate(failed):
            if timeouts.matches_event(event):
                continue
            for _ in range(1 if index else first_count):
                if (failure := await self._post_event(event, sensors, error)) is None:
                    return index
                timeouts.record_failure(event, failure)
        return None

    def _create_refused_event(self, event: AlarmEvent) -> RefusedEvent:
        return RefusedEvent(event, [event] if event.sequence in self._restated_sequences else [])

    async def _probe_receiver(self, error: NotificationError) -> bool:
        """Return False if a probe shows that the receiver fails whatever the content.

        If it accepts no probe at all, only the status tells whether `error` is a refusal.
        """
        if await self._send_request([], error):
            is_refusal = isinstance(error, RefusalError)
            if self._consecutive_attempt_count < _MAX_CONSECUTIVE_ATTEMPT_COUNT:
                self._consecutive_attempt_count += self._was_last_probe_accepted
            self._was_last_probe_accepted = False
            self._failed_probe_count += is_refusal and not self._has_accepted_probe
            return is_refusal and self._failed_probe_count > _MAX_FAILED_PROBE_COUNT
        self._has_accepted_probe, self._failed_probe_count = True, 0
        self._was_last_probe_accepted = True
        return True

    async def _post_event(
        self, event: AlarmEvent, sensors: Sequence[SensorInfo], expected: NotificationError
    ) -> NotificationError | None:
        """Return None on success, or an error that `event` can have caused. Raise any other."""
        views, _, _ = self._create_batch([event], sensors, MAX_BATCH_BYTES)
        error = await self._send_request(views, expected)
        if error and not _is_conclusive(error, expected) and not await self._probe_receiver(error):
            raise error
        return error

    async def _send_request(
        self, views: Sequence[EventView], expected: NotificationError
    ) -> NotificationError | None:
        """Return None on success, or the error. An inconclusive one is retried with delays.

        Raises a `DeferralError` that outlasts the retries, so that the first event is the next
        request after an outage. The limit then grows, until it outlasts any rate limit.
        """
        failure_count = 0
        while True:
            try:
                await self._sender.send_webhook(self._channel, views)
            except NotificationError as error:
                if _is_conclusive(error, expected):
                    return error
                if (failure_count := failure_count + 1) <= self._retry_limit:
                    await self._callbacks.wait_for_retry(error, failure_count)
                elif isinstance(error, DeferralError):
                    self._retry_limit += 1
                    raise
                else:
                    return error
            else:
                return None

    def _record_refusal(self, event: AlarmEvent, error: NotificationError) -> None:
        if event.id not in self.refused_ids:
            self.refused_ids.add(event.id)
            self._callbacks.report_refusal([event], str(error))


def _is_conclusive(error: NotificationError, expected: NotificationError) -> bool:
    return isinstance(error, RefusalError) or error.args == expected.args


def _list_repeat_delays(error: NotificationError) -> list[float]:
    """Return the delay of each repetition that must fail before an event is the cause."""
    count = _REFUSAL_REPEAT_COUNT if isinstance(error, RefusalError) else _FAILURE_REPEAT_COUNT
    return [compute_retry_delay(min(index + 1, _MAX_BACKOFF_COUNT)) for index in range(count)]
