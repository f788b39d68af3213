"""The report of a period that the retention has partly deleted, from a real node."""

import re

from rokstad.delivery.times import format_time
from rokstad.protocol.records import SeriesStart, StateRecord
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.delivery import create_block, create_sensor
from tests.support.preloaded import START, create_http_client, start_cluster_with_records


def test_expired_seconds_are_not_missing(tmp_path):
    records = [
        SeriesStart(0, START - 30),
        create_block(0, START - 30, [7] * 30),
        create_block(0, START, [7] * 70),
        StateRecord(HORIZON_KEY, (1, 1), encode_horizon(START)),
    ]
    parameters = {"dam": "dam-x", "start": format_time(START - 30), "end": format_time(START + 80)}
    with (
        start_cluster_with_records(
            tmp_path / "cluster", [create_sensor("a", "x", 0)], {"x": records}, 1
        ) as cluster,
        create_http_client(cluster) as client,
    ):
        text = client.get("/api/v1/report", params=parameters).raise_for_status().text
    counts = dict(re.findall(r"^([a-z ]+) ([1-9]\d*)[;.]$", text, re.M))
    assert counts == {"valid": "70", "expired": "30", "not received": "10"}
    assert "without a valid reading: 10 of 80" in text and "retention has deleted" in text
