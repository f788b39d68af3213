"""The labels, progress and start of a link's feed."""

import asyncio
import contextlib
import json
import time
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from rokstad.delivery.batches import RowOptions, build_reading_batch
from rokstad.delivery.cursor import encode_cursor
from rokstad.delivery.selection import Catalog
from rokstad.notifications.mqtt.service import MqttService
from rokstad.notifications.mqtt.settings import BrokerSettings, FeedSettings
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LinkSummary
from tests.support.receivers import HOST

SENSOR = SensorInfo("weir", "dam-a", "a", "seepage", unit="l/s", address=0)
CONNECT, PUBLISH = 1, 3
UNSPECIFIED_ERROR, QUOTA_EXCEEDED = 0x80, 0x97


def run_feed(
    links, second_count, *, get_reason=lambda _: 0, create_settings=None, check_service=id
):
    """Feed one batch to a broker that answers its n-th message with `get_reason(n)`.

    Return the accepted messages, and the cursor from which each connection read the stream.
    """
    messages, reasons, cursors = [], [], []

    async def serve_client(reader, writer):
        with contextlib.suppress(EOFError, OSError), contextlib.closing(writer):
            while True:
                packet_type, length, shift = (await reader.readexactly(1))[0] >> 4, 0, 0
                while (byte := (await reader.readexactly(1))[0]) > 127:
                    length, shift = length | (byte - 128) << shift, shift + 7
                body = await reader.readexactly(length | byte << shift)
                if packet_type == CONNECT:
                    writer.write(b"\x20\x03\0\0\0")
                elif packet_type == PUBLISH:
                    end = 2 + int.from_bytes(body[:2])
                    reasons.append(get_reason(len(reasons)))
                    if not reasons[-1]:
                        messages.append((body[2:end].decode(), json.loads(body[end + 3 :])))
                    writer.write(b"\x40\x03" + body[end : end + 2] + bytes(reasons[-1:]))

    async def publish_batch():
        async def follow_stream(cursor, schema):
            cursors.append(cursor)
            runs, symbols = [(SENSOR, 0, second_count)], np.zeros(second_count, int)
            readings = build_reading_batch(runs, symbols, RowOptions(schema))
            yield Mock(
                readings=readings,
                checkpoint=Mock(cursor=encode_cursor(cursor), waiting_count=0, changed=[]),
            )
            check_service(service)
            task.cancel()
            await asyncio.Future()

        async with await asyncio.start_server(serve_client, HOST) as server:
            port = server.sockets[0].getsockname()[1]
            broker = BrokerSettings(host=HOST, port=port, tls=False, start="earliest")
            settings = (create_settings or FeedSettings().replace_broker)(broker)
            documents = {"mqtt": msgspec.msgpack.encode(settings)}
            configuration = Mock(documents=documents, links=links, cluster_id="c", max_age=60)
            owned = OwnedLink("a", Epoch(1, 1), LinkSummary())
            service = MqttService(
                Mock(configuration=configuration),
                AsyncMock(owned_links={"a": owned}, add_listener=Mock()),
                Mock(
                    get_catalog=AsyncMock(return_value=Catalog(links, 1)),
                    follow_stream=follow_stream,
                    served=Mock(links={"a": Mock(source=Mock(get_link_end=lambda: 4000))}),
                ),
            )
            task = asyncio.create_task(service.run())
            await asyncio.wait([task], timeout=30)
            assert task.cancelled()

    asyncio.run(publish_batch())
    return messages, cursors


@pytest.mark.parametrize("new_link", ["a", "b"])
def test_each_reading_has_the_dam_and_unit_of_its_installation(new_link):
    links = {"a": [msgspec.structs.replace(SENSOR, valid_until=4)], "b": []}
    fields = {"dam": "dam-b", "link": new_link, "unit": "m3/s", "address": len(links[new_link])}
    links[new_link].append(msgspec.structs.replace(SENSOR, valid_from=4, **fields))
    messages, _ = run_feed(links, 10)
    assert [(topic, body["unit"], len(body["values"])) for topic, body in messages] == [
        ("rokstad/dam-a/weir", "l/s", 4),
        ("rokstad/dam-b/weir", "m3/s", 6),
    ]


@pytest.mark.parametrize(
    ("reason", "connection_count"), [(QUOTA_EXCEEDED, 1), (UNSPECIFIED_ERROR, 3)]
)
def test_feed_continues_within_a_batch_after_a_refusal(reason, connection_count):
    messages, cursors = run_feed(
        {"a": [SENSOR]}, 3600, get_reason=lambda index: reason if index % 3 == 2 else 0
    )
    assert [body["start"] for _, body in messages] == [f"1970-01-01T00:{n}0:00Z" for n in range(6)]
    assert len(cursors) == connection_count


@pytest.mark.parametrize(
    ("second_count", "expected"),
    [(3990, (10, None)), (3000, (1000, "publishes readings to the MQTT broker 1,000 s late"))],
)
def test_feed_reports_its_lag(second_count, expected):
    def record_lag(service):
        reports.append((service.measure_lag("a"), service.describe_problem()))

    reports = []
    run_feed({"a": [SENSOR]}, second_count, check_service=record_lag)
    assert reports == [expected]


@pytest.mark.parametrize("start", ["latest", "1970-01-01T00:16:41Z"])
def test_delayed_start_skips_no_reading_that_was_stored_since_the_request(monkeypatch, start):
    def create_settings(broker):
        """Enable the feed at second 1000, and change a setting 300 s later."""
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", Mock(return_value=time.time() - 300))
            settings = FeedSettings().replace_broker(msgspec.structs.replace(broker, start=start))
        return settings.replace_broker(msgspec.structs.replace(broker, start=None))

    gather_from_owners = AsyncMock(return_value={"a": {0: Mock(second=1300)}})
    monkeypatch.setattr("rokstad.delivery.serving.calls.gather_from_owners", gather_from_owners)
    _, [cursor] = run_feed({"a": [SENSOR]}, 1, create_settings=create_settings)
    assert 800 < (cursor.sensors["weir"].second if cursor.sensors else cursor.start) <= 1001
