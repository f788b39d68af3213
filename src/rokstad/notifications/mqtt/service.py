"""Publication of each owned link's ordered stream, resumed from a replicated cursor.

A sensor stays in the feed of its first link, whose stream keeps it in order across a move.
"""

import asyncio
import contextlib
import hashlib
import math
import time
from dataclasses import dataclass, field, replace
from typing import Literal

import msgspec
import pyarrow.compute as pc
import structlog

from rokstad.alarms.revisions import RECENT_SECONDS
from rokstad.context.documents import DocumentHandle
from rokstad.context.node_context import NodeContext
from rokstad.delivery.cursor import LATEST, Cursor, SensorPosition, decode_cursor, encode_cursor
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import Selection, group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.polling import fetch_stored_ends
from rokstad.delivery.serving.service import DeliveryService
from rokstad.delivery.times import MIN_SECOND
from rokstad.errors import RokstadError, UnavailableError
from rokstad.net.outbound import compute_retry_delay
from rokstad.notifications.mqtt.connection import BrokerConnection
from rokstad.notifications.mqtt.messages import FEED_SCHEMA
from rokstad.notifications.mqtt.settings import BrokerSettings, FeedSettings
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.events import OwnedLink
from rokstad.ownership.link_tasks import LinkTasks, write_owned_state
from rokstad.protocol.records import LinkSummary

_STATE_KEY = "mqtt/cursor"
# A new owner repeats at most this much of the feed.
_CHECKPOINT_SECONDS = 10.0
# An owner that resolves "latest" after this delay assumes that newer readings have been stored.
_MAX_START_DELAY_SECONDS = 5.0
# A lag of this many times `max_age` is a problem in the node's health.
_MAX_LAG_FACTOR = 5

_logger = structlog.get_logger()


class FeedPosition(msgspec.Struct, array_like=True):
    """The broker has accepted every reading before `cursor`."""

    feed_number: int
    cursor: str
    version: Literal[1] = 1
    # The second after the newest reading that the broker has accepted, if any.
    end: int | None = None


@dataclass
class FeedStatus:
    """`failure_count` counts the failures since the broker last accepted a message."""

    failure_count: int = 0
    reading_count: int = 0
    # See `BrokerConnection`.
    accepted_ends: dict[str, int] = field(default_factory=dict)
    # `FeedPosition.end`, or else the end of the link's readings when this owner's feed began.
    end: int = MIN_SECOND
    # Whether most sensors wait at an undecoded reading, so that the broker is not the cause of lag.
    is_waiting: bool = False

    def take_progress(self, connection: BrokerConnection) -> None:
        """Count the readings that `connection` has published since the last call."""
        if connection.reading_count:
            self.reading_count += connection.reading_count
            self.failure_count = connection.reading_count = 0


class MqttService:
    """Runs one connection per owned link. `statuses` is keyed by link."""

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, delivery: DeliveryService
    ) -> None:
        self.settings = DocumentHandle(context, "mqtt", FeedSettings)
        self.statuses: dict[str, FeedStatus] = {}
        self._context, self._data_plane, self._delivery = context, data_plane, delivery
        self._applied_settings = self.settings.get_value()
        self._tasks = LinkTasks(data_plane, self._run_feed)
        # Connecting blocks a thread of the default executor, which disk reads need too.
        self._connect_lock = asyncio.Lock()
        context.add_listener(self._apply_settings)

    async def run(self) -> None:
        """Run the feeds until cancelled."""
        await self._tasks.run()

    def measure_lag(self, link: str) -> int:
        """Return the seconds from the newest published reading of `link` to its newest stored."""
        end = self.statuses[link].end
        return max(self._get_link_end(link) - end, 0) if end > MIN_SECOND else 0

    def describe_problem(self) -> str | None:
        """Return why the broker lacks readings that the feeds could publish, if it does."""
        if any(status.failure_count for status in self.statuses.values()):
            return "cannot publish readings to the MQTT broker"
        lags = (self.measure_lag(link) for link, e in self.statuses.items() if not e.is_waiting)
        if (lag := max(lags, default=0)) > _MAX_LAG_FACTOR * self._context.configuration.max_age:
            return f"publishes readings to the MQTT broker {lag:,} s late"
        return None

    def _get_link_end(self, link: str) -> int:
        served = self._delivery.served.links.get(link)
        return served.source.get_link_end() if served else MIN_SECOND

    def _apply_settings(self) -> None:
        if (settings := self.settings.get_value()) is not self._applied_settings:
            self._applied_settings = settings
            self._tasks.restart_tasks()

    async def _run_feed(self, owned: OwnedLink) -> None:
        settings, link = self._applied_settings, owned.link
        if settings.broker is None:
            return
        status = self.statuses[link] = FeedStatus(end=self._get_link_end(link))
        position = None
        try:
            while True:
                try:
                    position = position or await self._load_position(owned, settings)
                    status.end = status.end if position.end is None else position.end
                    await self._publish_stream(owned, settings.broker, position, status)
                except RokstadError as error:
                    status.failure_count += 1
                    _logger.warning("mqtt_feed_failed", link=link, error=str(error))
                    await asyncio.sleep(compute_retry_delay(status.failure_count))
        finally:
            if self.statuses.get(link) is status:
                del self.statuses[link]

    async def _load_position(self, owned: OwnedLink, settings: FeedSettings) -> FeedPosition:
        if not self._context.is_configuration_current:
            raise UnavailableError("this node has not yet confirmed its configuration")
        if find_position(owned.summary, settings) is None:
            # An old cursor only repeats readings, but a cursor that is overlooked skips them.
            await self._data_plane.confirm_ownership(owned.link)
        if (position := find_position(owned.summary, settings)) is None:
            cursor = await self._create_cursor(owned.link, settings)
            position = FeedPosition(settings.feed_number, encode_cursor(cursor))
            await self._store_position(owned, position)
        return position

    async def _create_cursor(self, link: str, settings: FeedSettings) -> Cursor:
        selection, start = Selection(origin_link=link), settings.get_start_position()
        if start != LATEST:
            return Cursor(selection, start)
        # Resolved now, since LATEST would move with each failover or failed connection.
        catalog = await self._delivery.get_catalog()
        # A live cursor begins each computed sensor at its newest row.
        sensors = [each for each in catalog.select_installations(selection) if not each.formulas]
        addresses = group_addresses(sensors)
        request = GatherRequest({link: addresses.pop(link)} if link in addresses else {})
        latest = await calls.gather_from_owners(self._context, calls.LATEST, request)
        ends = {(link, address): each.second + 1 for address, each in latest.get(link, {}).items()}
        # The links to which sensors have moved need no owner, so that they delay only those.
        for other_link, seconds in (await fetch_stored_ends(self._context, addresses)).items():
            ends |= {(other_link, address): end for address, end in enumerate(seconds)}
        stored_seconds = self._estimate_stored_seconds(settings)
        positions = {
            sensor.sensor_id: SensorPosition(end - stored_seconds)
            for sensor in sensors
            if (end := ends.get((sensor.link, sensor.address), MIN_SECOND)) > MIN_SECOND
        }
        return Cursor(selection, MIN_SECOND, catalog.generation, sensors=positions, is_live=True)

    def _estimate_stored_seconds(self, settings: FeedSettings) -> int:
        """Return the most by which an on-time series can have grown since the feed began."""
        delay = 0.0 if settings.start_time is None else time.time() - settings.start_time
        if delay <= _MAX_START_DELAY_SECONDS:
            return 0
        return math.ceil(delay) + 2 * self._context.configuration.max_age

    async def _publish_stream(
        self, owned: OwnedLink, broker: BrokerSettings, position: FeedPosition, status: FeedStatus
    ) -> None:
        # All owners of a link use one client id, so the broker disconnects a replaced owner.
        identity = msgspec.msgpack.encode((self._context.configuration.cluster_id, owned.link))
        client_id = f"rokstad{hashlib.blake2s(identity, digest_size=8).hexdigest()}"
        async with contextlib.AsyncExitStack() as stack:
            connection = BrokerConnection(broker, client_id, status.accepted_ends)
            stack.callback(status.take_progress, connection)
            async with self._connect_lock:
                await stack.enter_async_context(connection)
            # A loaded archive would take a message per value, and delay the live rows by hours.
            cursor = replace(decode_cursor(position.cursor), max_entry_age=RECENT_SECONDS)
            batches = self._delivery.follow_stream(cursor, FEED_SCHEMA)
            stack.push_async_callback(batches.aclose)
            stored_cursor, deadline, is_polled = position.cursor, time.monotonic(), False
            async for batch in batches:
                catalog, waiting_count = (
                    await self._delivery.get_catalog(),
                    batch.checkpoint.waiting_count,
                )
                status.is_waiting = 2 * waiting_count > len(catalog.links[owned.link])
                if batch.readings.num_rows or batch.checkpoint.changed:
                    sensors = {sensor.sensor_id: sensor for sensor in catalog.links[owned.link]}
                    await connection.publish_changes(batch.checkpoint, sensors)
                if batch.readings.num_rows:
                    await connection.publish_readings(batch.readings, sensors, catalog.chains)
                    status.take_progress(connection)
                    end = int(pc.max(batch.readings["timestamp"]).as_py().timestamp()) + 1
                    status.end = position.end = max(end, position.end or end)
                elif is_polled and not (waiting_count or batch.checkpoint.unavailable_links):
                    # The link's other readings are in the feeds of the links that they came from.
                    status.end = self._get_link_end(owned.link)
                is_polled = True
                position.cursor = batch.checkpoint.cursor
                if position.cursor != stored_cursor and time.monotonic() >= deadline:
                    await self._store_position(owned, position)
                    stored_cursor = position.cursor
                    deadline = time.monotonic() + _CHECKPOINT_SECONDS

    async def _store_position(self, owned: OwnedLink, position: FeedPosition) -> None:
        await write_owned_state(
            self._data_plane, owned, _STATE_KEY, msgspec.msgpack.encode(position)
        )


def find_position(summary: LinkSummary, settings: FeedSettings) -> FeedPosition | None:
    """Return the stored position of the current feed, if it has one."""
    if (record := summary.states.get(_STATE_KEY)) is None:
        return None
    position = msgspec.msgpack.decode(record.value, type=FeedPosition)
    return position if position.feed_number == settings.feed_number else None
