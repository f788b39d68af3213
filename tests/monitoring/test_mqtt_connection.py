"""Topics, payloads and refusals against a real broker."""

import asyncio
import contextlib
import math
import socket
from datetime import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import quantize_values
from rokstad.delivery.batches import LOST, RowOptions, build_reading_batch
from rokstad.notifications.mqtt.connection import BrokerConnection
from rokstad.notifications.mqtt.messages import FEED_SCHEMA
from rokstad.notifications.mqtt.session import BrokerError, BrokerSession
from rokstad.notifications.mqtt.settings import BrokerSettings
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import wait_until
from tests.support.receivers import HOST, start_broker, subscribe_to_feed, write_server_identity

SENSOR = SensorInfo("a/+#% ø", "$dam", "link", "strain", unit="mm", address=0)
FEED_OPTIONS = RowOptions(FEED_SCHEMA)
DISCONNECT = bytes.fromhex("e000")


def publish_symbols(symbols, sensor=SENSOR, **settings):
    async def publish():
        readings = build_reading_batch([(sensor, 0, len(symbols))], np.array(symbols), FEED_OPTIONS)
        async with BrokerConnection(BrokerSettings(host=HOST, **settings), "test") as connection:
            await connection.publish_readings(readings, {sensor.sensor_id: sensor})

    asyncio.run(publish())


def test_readings_are_split_by_state_and_size_under_one_escaped_topic(tmp_path):
    symbols = [*quantize_values(np.array([0.0] * 600 + [-math.inf, -7999, math.nan])), LOST, LOST]
    with start_broker(tmp_path) as port, subscribe_to_feed(port) as messages:
        publish_symbols(symbols, port=port, tls=False)
        wait_until(lambda: len(messages) == 5)
    assert {topic for topic, _ in messages} == {"rokstad/$dam/a%2F%2B%23%25%20%C3%B8"}
    assert [(body["start"], body["state"], body["values"]) for _, body in messages] == [
        ("1970-01-01T00:00:00Z", "ok", [0.0] * 600),
        ("1970-01-01T00:10:00Z", "ok", ["-Infinity"]),
        ("1970-01-01T00:10:01Z", "ok", [-7998.993]),
        ("1970-01-01T00:10:02Z", "no_reading", [None]),
        ("1970-01-01T00:10:03Z", "lost", [None, None]),
    ]
    assert [body["is_invalid"] for _, body in messages] == [False, False, True, False, False]


@pytest.mark.parametrize(
    ("interval_seconds", "max_packet_size", "message_count"),
    [(5, 100_000, 4), (5, 600, 21), (3600, 100_000, 55)],
)
def test_slow_sensor_has_no_message_for_the_seconds_between_its_samples(
    tmp_path, interval_seconds, max_packet_size, message_count
):
    values = np.full(55 * interval_seconds, math.nan)
    values[::interval_seconds] = 0
    values[10 * interval_seconds] = -7999
    symbols = quantize_values(values)
    symbols[-interval_seconds] = LOST
    sensor = replace(SENSOR, interval_seconds=interval_seconds)
    with (
        start_broker(tmp_path, f"max_packet_size {max_packet_size}") as port,
        subscribe_to_feed(port) as messages,
    ):
        publish_symbols(symbols, sensor, port=port, tls=False)
        wait_until(lambda: messages and messages[-1][1]["state"] == "lost")
    actual = [
        (datetime.fromisoformat(body["start"]).timestamp() + index, body["is_invalid"])
        for _, body in messages
        for index, value in enumerate(body["values"])
        if value is not None
    ]
    assert actual == [(index * interval_seconds, index == 10) for index in range(54)]
    assert {body["state"] for _, body in messages[:-1]} == {"ok"}
    assert len(messages) == message_count


def test_messages_fit_the_maximum_packet_size_of_the_broker(tmp_path):
    values = [-1.2345678901234567e300] * 100
    with start_broker(tmp_path, "max_packet_size 500") as port, subscribe_to_feed(port) as messages:
        publish_symbols(quantize_values(np.array(values)), port=port, tls=False)
        wait_until(lambda: [value for _, body in messages for value in body["values"]] == values)


def test_publication_that_access_control_refuses_is_an_error(tmp_path):
    (tmp_path / "acl").write_text("topic write allowed/#\n")
    with start_broker(tmp_path, f"acl_file {tmp_path / 'acl'}") as port:
        publish_symbols([0], port=port, tls=False, topic_prefix="allowed")
        with pytest.raises(BrokerError, match="Not authorized"):
            publish_symbols([0], port=port, tls=False)


def test_messages_in_flight_do_not_exceed_the_receive_maximum_of_the_broker(tmp_path, monkeypatch):
    sensors = {name: SensorInfo(name, "dam", "link", "strain") for name in "abcdefgh"}
    runs = [(sensor, 0, 1) for sensor in sensors.values()]
    readings = build_reading_batch(runs, np.arange(len(sensors)), FEED_OPTIONS)
    in_flight_changes = []

    publish_message = BrokerSession.publish_message

    async def record_publication(*arguments):
        in_flight_changes.append(1)
        await publish_message(*arguments)
        in_flight_changes.append(-1)

    monkeypatch.setattr(BrokerSession, "publish_message", record_publication)

    async def publish_batch(settings):
        async with BrokerConnection(settings, "test") as connection:
            await connection.publish_readings(readings, sensors)

    with start_broker(tmp_path, "max_inflight_messages 2") as port:
        asyncio.run(publish_batch(BrokerSettings(host=HOST, port=port, tls=False)))
    assert in_flight_changes.count(-1) == len(sensors)
    assert np.cumsum(in_flight_changes).max() == 2


def test_broker_certificate_is_verified(tmp_path):
    identity_path, ca_certificate = write_server_identity(tmp_path)
    with start_broker(tmp_path, f"certfile {identity_path}", f"keyfile {identity_path}") as port:
        publish_symbols([0] * 6000, port=port, ca_certificate=ca_certificate)
        with pytest.raises(BrokerError, match="certificate"):
            publish_symbols([0], port=port)


def test_broker_without_qos_1_is_refused(tmp_path):
    with (
        start_broker(tmp_path, "max_qos 0") as port,
        pytest.raises(BrokerError, match="Maximum QoS"),
    ):
        publish_symbols([0], port=port, tls=False)


def test_keep_alive_of_the_broker_replaces_that_of_the_client(tmp_path):
    async def get_keep_alive(settings):
        async with BrokerConnection(settings, "test") as connection:
            return connection._session._client.keepalive

    with start_broker(tmp_path, "max_keepalive 10") as port:
        assert asyncio.run(get_keep_alive(BrokerSettings(host=HOST, port=port, tls=False))) == 10


def test_lost_connection_fails_each_publication_and_leaves_the_loop_clean(tmp_path):
    async def publish_and_close(settings):
        errors, loop = [], asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, context: errors.append(context))
        with contextlib.closing(BrokerSession(settings, "test")) as session:
            await session.connect()
            descriptor = session._client.socket().fileno()
            session._client.socket().shutdown(socket.SHUT_RDWR)
            for _ in range(2):
                with pytest.raises(BrokerError, match="connection to the broker ended"):
                    await session.publish_message("topic", b"")
            assert not loop.remove_reader(descriptor) and not loop.remove_writer(descriptor)
        return errors

    with start_broker(tmp_path) as port:
        assert asyncio.run(publish_and_close(BrokerSettings(host=HOST, port=port, tls=False))) == []


def test_refused_credentials_are_an_error(tmp_path):
    with (
        start_broker(tmp_path, "allow_anonymous false") as port,
        pytest.raises(BrokerError, match="refused the connection: Not authorized"),
    ):
        publish_symbols([0], port=port, tls=False)


def test_cancelled_attempt_closes_its_connection():
    async def cancel_attempt():
        streams = asyncio.Queue()
        async with await asyncio.start_server(
            lambda *pair: streams.put_nowait(pair), HOST
        ) as server:
            settings = BrokerSettings(host=HOST, port=server.sockets[0].getsockname()[1], tls=False)
            attempt = asyncio.create_task(BrokerConnection(settings, "test").__aenter__())
            reader, writer = await streams.get()
            await reader.readuntil(b"test")
            attempt.cancel()
            with contextlib.closing(writer):
                return await asyncio.wait_for(reader.read(), 60)

    assert asyncio.run(cancel_attempt()) == DISCONNECT
