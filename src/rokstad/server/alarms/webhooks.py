"""Division of events into webhook requests, and isolation of the events that a receiver refuses."""

import asyncio
from collections.abc import Callable, Sequence

import msgspec

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import AlarmEvent
from rokstad.alarms.refused_events import (
    RefusedEvent,
    confirm_events,
    has_same_subject,
    restate_event,
)
from rokstad.alarms.views import EventView, create_event_view
from rokstad.net.outbound import compute_retry_delay
from rokstad.protocol.inventory import SensorInfo
from rokstad.server.alarms.senders import (
    DeferralError,
    NotificationError,
    NotificationSender,
    RefusalError,
)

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


class WebhookPoster:
    """Posts one sequence of events. `report_refusal` gets each event that is refused alone.

    Such an event is set aside only if it fails again after the receiver has accepted a later one. A
    receiver that refuses everything is misconfigured, and must get all events after its repair.
    The events that are set aside are added to `refused_events`, for a `RefusedEventRetrier`.

    To keep the order, a later one is tried only once *probes*, which are requests without events,
    have shown that the receiver works while that event fails. That result also holds for the
    further events that fail alike, until `forget_content_error` is called.
    """

    def __init__(
        self,
        channel: WebhookChannel,
        sender: NotificationSender,
        report_refusal: Callable[[Sequence[AlarmEvent], str], None],
        refused_events: list[RefusedEvent],
        has_more_urgent_successor: Callable[[AlarmEvent], bool] = lambda _: False,
    ) -> None:
        self._channel, self._sender, self._report_refusal = channel, sender, report_refusal
        self._refused_events = refused_events
        self._has_more_urgent_successor = has_more_urgent_successor
        self._batch_bytes = MAX_BATCH_BYTES
        # The ids of the events that were refused alone, and are not set aside yet.
        self.refused_ids: set[str] = set()
        self._deferral_count = 0
        # The attempts after the first probe of the next series of repetitions.
        self._consecutive_attempt_count, self._was_last_probe_accepted = 2, False
        self._has_accepted_probe, self._failed_probe_count = False, 0
        # The message of the error that the repetitions have attributed to an event's content.
        self._content_error = ""
        # The replacement of each event that was accepted before an earlier one of its alarm, by id.
        self._restatements: dict[str, AlarmEvent] = {}

    @property
    def is_refusing_content(self) -> bool:
        """Whether the first event is refused, and a later one would be tried."""
        return bool(self.refused_ids and (self._content_error or self._refused_events))

    def forget_content_error(self) -> None:
        """Require the delayed repetitions again. Call this when no event is pending."""
        self._content_error = ""
        self._restatements.clear()

    async def post_prefix(self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo]) -> int:
        """Return how many of the first `events` were confirmed or set aside, which is at least 1.

        Raises `NotificationError` if the call is to be repeated.
        """
        while True:
            views, size = self._create_batch(events, sensors, self._batch_bytes)
            try:
                try:
                    await self._sender.send_webhook(self._channel, views)
                except DeferralError:
                    self._deferral_count += 1
                    shift = self._deferral_count - _MAX_DEFERRAL_COUNT
                    if shift <= 0 or len(views) == 1:
                        raise
                    # The whole batch comes first, so it is the one that a request limit admits.
                    views, size = self._create_batch(events, sensors, size >> shift)
                    await self._sender.send_webhook(self._channel, views)
                    self._batch_bytes = size
            except DeferralError:
                raise
            except NotificationError as error:
                # A body that is too large can also cause a reset, a timeout or status 500.
                self._batch_bytes = size // 2
                is_content = isinstance(error, RefusalError) or str(error) == self._content_error
                if len(views) > 1 and is_content:
                    continue
                if len(views) > 1:
                    raise
                count = await self._skip_refused_events(events, sensors, error)
            else:
                self._batch_bytes = min(2 * max(size, self._batch_bytes), MAX_BATCH_BYTES)
                count = self._confirm_prefix(events[: len(views)])
            self.refused_ids.clear()
            self._deferral_count, self._consecutive_attempt_count = 0, 2
            if not self._refused_events:
                self._failed_probe_count = 0
            return count

    def _create_batch(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], max_bytes: int
    ) -> tuple[list[EventView], int]:
        views: list[EventView] = []
        size = 0
        for event in events:
            view = create_event_view(self._restatements.get(event.id, event), sensors)
            view_size = len(msgspec.json.encode(view))
            if views and size + view_size > max_bytes:
                break
            views.append(view)
            size += view_size
        return views, size

    def _confirm_prefix(self, events: Sequence[AlarmEvent]) -> int:
        """Record that the receiver has accepted the first `events`, and return their number."""
        if events[0].id in self.refused_ids:
            self._content_error = ""  # The receiver was repaired, or fails at random.
        confirm_events(self._refused_events, events)
        return len(events)

    async def _skip_refused_events(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], error: NotificationError
    ) -> int:
        """Confirm that the first event causes `error`, and then try each later one once."""
        if isinstance(error, RefusalError):
            self._record_refusal(events[0], error)
        if all(event.id in self.refused_ids for event in events):
            raise error
        if await self._repeat_event(events[0], sensors, error):
            return self._confirm_prefix(events[:1])
        self._content_error = str(error)
        self._record_refusal(events[0], error)
        for index, event in enumerate(events):
            if event.id not in self.refused_ids:
                if (refusal := await self._post_event(event, sensors, error)) is None:
                    return await self._set_aside_events(events[:index], event, sensors, error)
                self._record_refusal(event, refusal)
        raise error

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
        for index, delay in enumerate(delays):
            needs_probe = str(error) != self._content_error
            if needs_probe and not await self._probe_receiver(isinstance(error, RefusalError)):
                raise error
            if (is_known or self._refused_events) and self._has_more_urgent_successor(event):
                break
            for _ in range(self._consecutive_attempt_count if needs_probe and index == 0 else 1):
                await asyncio.sleep(delay)
                if await self._post_event(event, sensors, error) is None:
                    return True
        return False

    async def _set_aside_events(
        self,
        failed: Sequence[AlarmEvent],
        accepted: AlarmEvent,
        sensors: Sequence[SensorInfo],
        error: NotificationError,
    ) -> int:
        """Set aside the `failed` events that fail again. Return the result of `post_prefix`.

        If one succeeds, the receiver was repaired, and the later ones follow in order.
        """
        if any(has_same_subject(each, accepted) for each in failed):
            # The id must differ from that of the copy after any event that is set aside.
            posted = self._restatements.get(accepted.id, accepted)
            self._restatements[accepted.id] = restate_event(posted, accepted)
        # A receiver that has no known filter was more probably repaired.
        first_count = 1 if self._refused_events else _REFUSAL_REPEAT_COUNT
        for index, event in enumerate(failed):
            for _ in range(1 if index else first_count):
                if await self._post_event(event, sensors, error) is None:
                    self._refused_events += map(RefusedEvent, failed[:index])
                    return index + self._confirm_prefix([event])
        self._refused_events += map(RefusedEvent, failed)
        return len(failed) + self._confirm_prefix([accepted])

    async def _probe_receiver(self, is_refusal: bool) -> bool:
        """Return False if a probe shows that the receiver fails whatever the content.

        If it accepts no probe at all, only the status tells: `is_refusal` is then the result.
        """
        try:
            await self._sender.send_webhook(self._channel, [])
        except DeferralError:
            return False
        except NotificationError:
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
        """Return None on success, or a refusal or an error equal to `expected`. Raise any other."""
        try:
            views, _ = self._create_batch([event], sensors, MAX_BATCH_BYTES)
            await self._sender.send_webhook(self._channel, views)
        except NotificationError as error:
            if isinstance(error, RefusalError) or error.args == expected.args:
                return error
            raise
        return None

    def _record_refusal(self, event: AlarmEvent, error: NotificationError) -> None:
        if event.id not in self.refused_ids:
            self.refused_ids.add(event.id)
            self._report_refusal([event], str(error))


def _list_repeat_delays(error: NotificationError) -> list[float]:
    """Return the delay of each repetition that must fail before an event is the cause."""
    count = _REFUSAL_REPEAT_COUNT if isinstance(error, RefusalError) else _FAILURE_REPEAT_COUNT
    return [compute_retry_delay(min(index + 1, _MAX_BACKOFF_COUNT)) for index in range(count)]
