"""A connection to the broker on which a publication returns only if it was accepted."""

from collections.abc import Iterator, Mapping
from contextlib import ExitStack
from typing import Self

import pyarrow as pa

from rokstad.processes import run_concurrently
from rokstad.protocol.inventory import SensorInfo
from rokstad.server.mqtt.messages import PayloadEncoder, format_topic
from rokstad.server.mqtt.session import BrokerError, BrokerSession
from rokstad.server.mqtt.settings import BrokerSettings

_MAX_IN_FLIGHT = 8
_MAX_PACKET_BYTES = 1 << 28
# A PUBLISH packet without its topic and payload.
_PACKET_HEADER_BYTES = 10


class BrokerConnection:
    """An asynchronous context manager that publishes readings. It raises `BrokerError`."""

    def __init__(self, broker: BrokerSettings, client_id: str) -> None:
        self._session = BrokerSession(broker, client_id)
        self._topic_prefix = broker.topic_prefix
        self._max_in_flight = _MAX_IN_FLIGHT
        self._max_packet_bytes = _MAX_PACKET_BYTES

    async def __aenter__(self) -> Self:
        with ExitStack() as stack:
            stack.callback(self._session.close)
            properties = await self._session.connect()
            # paho ignores these limits, and a broker refuses messages beyond them.
            if getattr(properties, "MaximumQoS", 1) < 1:
                raise BrokerError("the broker's Maximum QoS must be at least 1, got 0")
            receive_maximum = getattr(properties, "ReceiveMaximum", _MAX_IN_FLIGHT)
            self._max_in_flight = min(_MAX_IN_FLIGHT, receive_maximum)
            self._max_packet_bytes = getattr(properties, "MaximumPacketSize", _MAX_PACKET_BYTES)
            stack.pop_all()
        return self

    async def __aexit__(self, *_: object) -> None:
        self._session.close()

    async def publish_readings(
        self, readings: pa.RecordBatch, sensors: Mapping[str, SensorInfo]
    ) -> None:
        """Publish a batch of the stream. `sensors` is keyed by id.

        A sensor has one message in flight at most, so none overtakes a refused one.
        """
        encoder = PayloadEncoder(readings)
        remaining = (sensors[sensor_id] for sensor_id in encoder.row_ranges)
        task_count = min(self._max_in_flight, len(encoder.row_ranges))
        await run_concurrently(
            *(self._publish_sensors(encoder, remaining) for _ in range(task_count))
        )

    async def _publish_sensors(
        self, encoder: PayloadEncoder, sensors: Iterator[SensorInfo]
    ) -> None:
        for sensor in sensors:
            topic = format_topic(self._topic_prefix, sensor)
            max_bytes = self._max_packet_bytes - _PACKET_HEADER_BYTES - len(topic)
            for payload in encoder.encode_payloads(sensor, max_bytes):
                await self._session.publish_message(topic, payload)
