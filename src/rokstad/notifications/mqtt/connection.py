"""A connection to the broker on which a publication returns only if it was accepted."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack
from typing import Self

import pyarrow as pa

from rokstad.delivery.times import MIN_SECOND
from rokstad.delivery.views import Checkpoint
from rokstad.notifications.mqtt.messages import PayloadEncoder, encode_change, format_topic
from rokstad.notifications.mqtt.session import MAX_IN_FLIGHT, BrokerError, BrokerSession
from rokstad.notifications.mqtt.settings import BrokerSettings
from rokstad.processes import run_concurrently
from rokstad.protocol.inventory import SensorInfo

_MAX_PACKET_BYTES = 1 << 28
# A PUBLISH packet without its topic and payload.
_PACKET_HEADER_BYTES = 10


class BrokerConnection:
    """An asynchronous context manager that publishes readings. It raises `BrokerError`.

    It keeps in `accepted_ends`, by sensor id, the second after the last reading that the broker
    has accepted, and skips earlier ones. A feed's next connection so continues within a batch.
    """

    def __init__(
        self, broker: BrokerSettings, client_id: str, accepted_ends: dict[str, int] | None = None
    ) -> None:
        # The readings that the broker has accepted, until the caller resets it.
        self.reading_count = 0
        self._accepted_ends = {} if accepted_ends is None else accepted_ends
        self._session = BrokerSession(broker, client_id)
        self._topic_prefix = broker.topic_prefix
        self._max_in_flight = MAX_IN_FLIGHT
        self._max_packet_bytes = _MAX_PACKET_BYTES

    async def __aenter__(self) -> Self:
        with ExitStack() as stack:
            stack.callback(self._session.close)
            properties = await self._session.connect()
            # paho ignores these limits, and a broker refuses messages beyond them.
            if getattr(properties, "MaximumQoS", 1) < 1:
                raise BrokerError("the broker's Maximum QoS must be at least 1, got 0")
            receive_maximum = getattr(properties, "ReceiveMaximum", MAX_IN_FLIGHT)
            self._max_in_flight = min(MAX_IN_FLIGHT, receive_maximum)
            self._max_packet_bytes = getattr(properties, "MaximumPacketSize", _MAX_PACKET_BYTES)
            stack.pop_all()
        return self

    async def __aexit__(self, *_: object) -> None:
        self._session.close()

    async def publish_readings(
        self,
        readings: pa.RecordBatch,
        sensors: Mapping[str, SensorInfo],
        chains: Mapping[str, Sequence[SensorInfo]] | None = None,
    ) -> None:
        """Publish a batch of the stream. `sensors` is keyed by id, like `Catalog.chains`.

        A sensor has one message in flight at most, so none overtakes a refused one.
        """
        encoder = PayloadEncoder(readings)
        remaining = ((chains or {}).get(each) or [sensors[each]] for each in encoder.row_ranges)
        task_count = min(self._max_in_flight, len(encoder.row_ranges))
        await run_concurrently(
            *(self._publish_sensors(encoder, remaining) for _ in range(task_count))
        )

    async def publish_changes(
        self, checkpoint: Checkpoint, sensors: Mapping[str, SensorInfo]
    ) -> None:
        """Publish the ranges of `sensors` that `checkpoint` announces as changed."""
        remaining = (each for each in checkpoint.changed if each.sensor_id in sensors)

        async def publish_ranges() -> None:
            for changed in remaining:
                sensor = sensors[changed.sensor_id or ""]
                payload = encode_change(sensor, changed, checkpoint.revision)
                await self._session.publish_message(
                    format_topic(self._topic_prefix, sensor), payload
                )

        task_count = min(self._max_in_flight, len(checkpoint.changed))
        await run_concurrently(*(publish_ranges() for _ in range(task_count)))

    async def _publish_sensors(
        self, encoder: PayloadEncoder, chains: Iterator[Sequence[SensorInfo]]
    ) -> None:
        for chain in chains:
            first_second = self._accepted_ends.get(chain[0].sensor_id, MIN_SECOND)
            payloads = encoder.encode_payloads(chain, first_second, self._get_max_payload_bytes)
            for sensor, payload, seconds in payloads:
                await self._session.publish_message(
                    format_topic(self._topic_prefix, sensor), payload
                )
                self._accepted_ends[sensor.sensor_id] = seconds.stop
                self.reading_count += len(seconds)

    def _get_max_payload_bytes(self, sensor: SensorInfo) -> int:
        topic = format_topic(self._topic_prefix, sensor)
        return self._max_packet_bytes - _PACKET_HEADER_BYTES - len(topic)
