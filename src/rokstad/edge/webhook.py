"""Posts an edge collector's warnings to a receiver at the dam, in the cluster's event format."""

import time
from collections.abc import Sequence
from functools import partial

import structlog

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.model import LINK_ADDRESS, Alarm, AlarmEvent, Condition, Sample, Trigger
from rokstad.alarms.views import create_event_view
from rokstad.notifications.dispatcher import Reply, create_webhook_dispatcher
from rokstad.notifications.outbox import Effect
from rokstad.notifications.senders import NotificationSender
from rokstad.protocol.inventory import SensorInfo

# The `rule` of these events. The edge knows the sensors' limits, but not the rules behind them.
EDGE_RULE = "(edge collector)"
# Further events are only logged. The cluster's alarm log gets every crossing in any case.
_MAX_PENDING_EVENTS = 20_000

_logger = structlog.get_logger()


class LocalWebhook:
    """Logs each warning, and with a `channel` delivers it at least once while the process runs."""

    def __init__(self, channel: WebhookChannel | None) -> None:
        self._dispatcher = channel and create_webhook_dispatcher(channel, NotificationSender())
        self._pending_count = self._sequence = 0

    def close(self) -> None:
        if self._dispatcher:
            self._dispatcher.close()

    def raise_warning(
        self,
        sensors: Sequence[SensorInfo],
        address: int,
        condition: Condition,
        sample: Sample,
        message: str,
    ) -> None:
        """Send a `raised` event about `address`, or `LINK_ADDRESS`. No other event follows it."""
        link, second = sensors[0].link, sample.second
        sensor_id = None if address == LINK_ADDRESS else sensors[address].sensor_id
        _logger.warning(condition, link=link, sensor_id=sensor_id, second=second, message=message)
        if not self._dispatcher or self._pending_count >= _MAX_PENDING_EVENTS:
            return
        self._pending_count, self._sequence = self._pending_count + 1, self._sequence + 1
        alarm = Alarm(
            id=f"edge/{link}/{address}/{condition}/{second}",
            address=address,
            trigger=Trigger(condition, "critical", EDGE_RULE),
            is_backfilled=False,
            started_at=second,
            cleared_at=None,
            last_raise=sample,
            peak=sample,
            occurrence_count=1,
            message=message,
        )
        event = AlarmEvent(
            self._sequence, "raised", time.time(), alarm, sample, derived_id=alarm.id
        )
        create_view = partial(create_event_view, event, sensors)
        self._dispatcher.add_event((link, address), create_view, self._count_effect)

    def _count_effect(self, effect: Effect, _reply: Reply) -> None:
        self._pending_count -= effect in (Effect.CONFIRMED, Effect.DROPPED)
