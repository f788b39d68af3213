"""Division of events into webhook requests, and isolation of the events that a receiver refuses."""

from collections.abc import Callable, Sequence

import msgspec

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import AlarmEvent
from rokstad.alarms.views import EventView, create_event_view
from rokstad.protocol.inventory import SensorInfo
from rokstad.server.alarms.senders import NotificationError, NotificationSender, RefusalError

# The size of the events of one request. Common web frameworks refuse a body above 100 KiB.
MAX_BATCH_BYTES = 60 << 10


class WebhookPoster:
    """Posts one sequence of events. `report_refusal` gets each event that is refused alone.

    Such an event is set aside only once the receiver has accepted a later one. A receiver that
    refuses everything is misconfigured, and must get all events after its repair.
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

    async def post_prefix(self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo]) -> int:
        """Return how many of the first `events` were confirmed or set aside, which is at least 1.

        Raises `NotificationError` if the call is to be repeated.
        """
        while True:
            views, size = self._create_batch(events, sensors)
            try:
                await self._sender.send_webhook(self._channel, views)
            except NotificationError as error:
                # A body that is too large can also cause a reset, a timeout or status 500.
                self._batch_bytes = size // 2
                if not isinstance(error, RefusalError):
                    raise
                if len(views) == 1:
                    return await self._skip_refused_events(events, sensors, error)
            else:
                self._batch_bytes = min(2 * max(size, self._batch_bytes), MAX_BATCH_BYTES)
                self.refused_ids.clear()
                return len(views)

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
        self, events: Sequence[AlarmEvent], sensors: Sequence[SensorInfo], error: RefusalError
    ) -> int:
        """Try each event after the refused first one once, until the receiver accepts one."""
        self._record_refusal(events[0], error)
        for index, event in enumerate(events):
            if event.id not in self.refused_ids and await self._post_event(event, sensors):
                # The receiver may have been repaired since it refused these.
                for earlier in events[:index]:
                    await self._post_event(earlier, sensors)
                self.refused_ids.clear()
                return index + 1
        raise error

    async def _post_event(self, event: AlarmEvent, sensors: Sequence[SensorInfo]) -> bool:
        try:
            await self._sender.send_webhook(self._channel, [create_event_view(event, sensors)])
        except RefusalError as error:
            self._record_refusal(event, error)
            return False
        return True

    def _record_refusal(self, event: AlarmEvent, error: RefusalError) -> None:
        if event.id not in self.refused_ids:
            self.refused_ids.add(event.id)
            self._report_refusal([event], str(error))
