"""Division of events into webhook requests, and isolation of the events that a receiver refuses."""

import asyncio
from collections.abc import Callable, Sequence

import msgspec

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import AlarmEvent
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
# The delay between those repetitions grows to that of this many failures, 4 s.
_MAX_BACKOFF_COUNT = 4
# A receiver that has failed this many probes and accepted none may accept no empty request.
_MAX_FAILED_PROBE_COUNT = 6
# After this many consecutive deferrals, the batch may exceed a quota: further ones halve it.
_MAX_DEFERRAL_COUNT = 4


class WebhookPoster:
    """Posts one sequence of events. `report_refusal` gets each event that is refused alone.

    Such an event is set aside only if it fails again after the receiver has accepted a later one. A
    receiver that refuses everything is misconfigured, and must get all events after its repair.

    To keep the order, a later one is tried only once *probes*, which are requests without events,
    have shown that the receiver works while that event fails.
    """

    def __init__(
        self,
        channel: WebhookChannel,
        sender: NotificationSender,
        report_refusal: Callable[[Sequence[AlarmEvent], str], None],
    ) -> None:
        self._channel, self._sender, self._report_refusal = channel, sender, report_refusal
        self._batch_bytes = MAX_BATCH_BYTES
        # The ids of the events that were refused alone, and are not set aside yet.
        self.refused_ids: set[str] = set()
        self._deferral_count = 0
        self._has_accepted_probe, self._failed_probe_count = False, 0

    async def post_prefix(self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo]) -> int:
        """Return how many of the first `events` were confirmed or set aside, which is at least 1.

        Raises `NotificationError` if the call is to be repeated.
        """
        while True:
            views, size = self._create_batch(events, sensors)
            try:
                await self._sender.send_webhook(self._channel, views)
            except DeferralError:
                self._deferral_count += 1
                if self._deferral_count > _MAX_DEFERRAL_COUNT:
                    self._batch_bytes = size // 2
                raise
            except NotificationError as error:
                # A body that is too large can also cause a reset, a timeout or status 500.
                self._batch_bytes = size // 2
                if len(views) > 1 and isinstance(error, RefusalError):
                    continue
                if len(views) > 1:
                    raise
                count = await self._skip_refused_events(events, sensors, error)
            else:
                self._batch_bytes = min(2 * max(size, self._batch_bytes), MAX_BATCH_BYTES)
                count = len(views)
            self.refused_ids.clear()
            self._failed_probe_count = self._deferral_count = 0
            return count

    def _create_batch(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo]
    ) -> tuple[list[EventView], int]:
        views: list[EventView] = []
        size = 0
        for event in events:
            view = create_event_view(event, sensors)
            view_size = len(msgspec.json.encode(view))
            if views and size + view_size > self._batch_bytes:
                break
            views.append(view)
            size += view_size
        return views, size

    async def _skip_refused_events(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], error: NotificationError
    ) -> int:
        """Confirm that the first event causes `error`, and then try each later one once."""
        is_refusal = isinstance(error, RefusalError)
        if is_refusal:
            self._record_refusal(events[0], error)
        if all(event.id in self.refused_ids for event in events):
            raise error
        for delay in _list_repeat_delays(error):
            if not await self._probe_receiver(is_refusal):
                raise error
            await asyncio.sleep(delay)
            if await self._post_event(events[0], sensors, error) is None:
                return 1
        self._record_refusal(events[0], error)
        for index, event in enumerate(events):
            if event.id not in self.refused_ids:
                if (refusal := await self._post_event(event, sensors, error)) is None:
                    await self._repeat_events(events[: index + 1], sensors, error)
                    return index + 1
                self._record_refusal(event, refusal)
        raise error

    async def _repeat_events(
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], error: NotificationError
    ) -> None:
        """Post the failed `events` again. If one succeeds, repeat the accepted last one."""
        is_repaired = False
        for event in events[:-1]:
            # Unless the first one shows a repair, repeating the others would delay later events.
            for delay in _list_repeat_delays(error) if is_repaired or event is events[0] else [0.0]:
                if await self._post_event(event, sensors, error) is None:
                    is_repaired = True
                    break
                await asyncio.sleep(delay)
        if is_repaired and (failure := await self._post_event(events[-1], sensors, error)):
            raise failure

    async def _probe_receiver(self, is_refusal: bool) -> bool:
        """Return False if a probe shows that the receiver fails whatever the content.

        If it accepts no probe at all, only the status tells: `is_refusal` is then the result.
        """
        try:
            await self._sender.send_webhook(self._channel, [])
        except DeferralError:
            return False
        except NotificationError:
            self._failed_probe_count += is_refusal and not self._has_accepted_probe
            return is_refusal and self._failed_probe_count > _MAX_FAILED_PROBE_COUNT
        self._has_accepted_probe, self._failed_probe_count = True, 0
        return True

    async def _post_event(
        self, event: AlarmEvent, sensors: Sequence[SensorInfo], expected: NotificationError
    ) -> NotificationError | None:
        """Return None on success, or a refusal or an error equal to `expected`. Raise any other."""
        try:
            await self._sender.send_webhook(self._channel, [create_event_view(event, sensors)])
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
