"""Every interface of a real node marks the readings whose time is uncertain."""

import numpy as np
import pytest

from rokstad.errors import InvalidInputError
from rokstad.protocol.records import SeriesStart, TimeErrorRange
from tests.support.cluster import run_command
from tests.support.delivery import create_block, create_sensor
from tests.support.preloaded import START, start_cluster_with_records

SENSORS = [create_sensor("uncertain", "link", 0), create_sensor("exact", "link", 1)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    records = [TimeErrorRange(0, START + 60, START + 100, 3)]
    for address in range(2):
        records += [SeriesStart(address, START), create_block(address, START, np.arange(100))]
    directory = tmp_path_factory.mktemp("uncertain") / "cluster"
    with start_cluster_with_records(directory, SENSORS, {"link": records}, 1) as started:
        yield started


def test_arrow_aggregates_without_the_time_error_are_refused(cluster):
    parameters = {"sensor": "uncertain", "step": 60, "format": "arrow"}
    with cluster.create_client() as client:
        with pytest.raises(InvalidInputError, match="column=time_error_seconds"):
            client.send_request("GET", "/api/v1/readings", params=parameters)
        client.send_request("GET", "/api/v1/readings", params=parameters | {"end": START + 60})
        table = client.read_readings(sensor="uncertain", step=60)
    assert table["time_error_seconds"].to_pylist() == [None, 8]


def test_report_counts_the_uncertain_readings(cluster):
    parameters = {"dam": SENSORS[0].dam, "start": START, "end": START + 100}
    with cluster.create_client() as client:
        page = client.send_request("GET", "/api/v1/report", params=parameters).text
    assert "Readings whose time may be off by over 1 s: 40." in page
    assert page.count("Time of 40 readings uncertain by up to 8 s") == 1


def test_alarm_and_its_event_state_the_time_error(cluster):
    run_command("alarm", "rule", "set", "limit", "--high=90", "--cluster", cluster.directory)

    def list_alarms(route, key):
        rows = client.send_request("GET", f"/api/v1/{route}").json()[key]
        alarms = (row.get("alarm", row) for row in rows)
        return {each["sensor_id"]: each for each in alarms if each["condition"] == "high"}

    with cluster.create_client() as client:
        for source in (("alarms", "alarms"), ("alarms/events", "events")):
            cluster.wait_until(lambda source=source: len(list_alarms(*source)) == len(SENSORS))
            alarms = list_alarms(*source)
            assert [alarms[each.sensor_id]["time_error_seconds"] for each in SENSORS] == [8, None]
            assert alarms["uncertain"]["message"].endswith("uncertain by up to 8 s")
