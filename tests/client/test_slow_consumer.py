"""A stream whose consumer is slow, while one link has no owner."""

from itertools import islice
from types import SimpleNamespace

import httpx
import pyarrow as pa
import pytest

from rokstad.client import Client
from rokstad.delivery.formats import encode_stream_batch
from rokstad.delivery.views import Checkpoint


@pytest.mark.parametrize("consumer_seconds", [1, 5, 600])
def test_slow_consumer_gets_rows_from_each_node_in_turn(monkeypatch, consumer_seconds):
    empty, filled = (pa.record_batch({"value": pa.array(v, pa.float64())}) for v in ([], [1]))
    checkpoint = Checkpoint("cursor", 0, waiting=[], unavailable_links=["ownerless"])
    ports, clock = [], SimpleNamespace(seconds=0)

    def handle_request(_transport, request):
        ports.append(request.url.port)
        chunks = [
            encode_stream_batch(batch, checkpoint, None) for batch in [empty, *[filled] * 100]
        ]
        return httpx.Response(200, content=b"".join([empty.schema.serialize(), *chunks]))

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    monkeypatch.setattr("rokstad.client.api.time", SimpleNamespace(monotonic=lambda: clock.seconds))
    row_counts = []
    with Client(["https://127.0.0.1:1", "https://127.0.0.1:2"], "token") as client:
        for batch in islice(client.stream_readings(), 10):
            row_counts.append(batch.readings.num_rows)
            clock.seconds += consumer_seconds
    assert row_counts == [0, 1, 1, 1, 1] * 2
    assert sorted(ports) == [1, 2]
