"""Alarms and rules of sensors that move to another link or dam, on real nodes."""

import contextlib

import numpy as np
import pytest

from rokstad.admin.creation import create_cluster
from rokstad.admin.ports import reserve_base_port
from rokstad.cli.cluster_sensors import commit_command
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.delivery.times import format_time
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart
from rokstad.storage.store import Store
from tests.monitoring.test_administration import invoke_command
from tests.support.cluster import ProcessCluster, run_command
from tests.support.delivery import create_block
from tests.support.preloaded import START, create_http_client

SENSORS = [
    SensorInfo("plateau", "own", "old", "strain", address=0),
    SensorInfo("ramp", "own", "old", "strain", address=1),
    SensorInfo("reused", "own", "new", "strain", address=0),
]
SECONDS = np.arange(300)
VALUES = [np.where(SECONDS >= 100, 20.0, 0.0), 0.06 * np.clip(SECONDS, 100, 200)]


def store_values(cluster, link, first_address, start, end):
    with contextlib.closing(Store(cluster.get_data_directory("node-00") / "store")) as store:
        for address, values in enumerate(VALUES, first_address):
            blocks = [
                create_block(address, START + second, values[second : second + 50])
                for second in range(start, end, 50)
            ]
            store.write({link: [SeriesStart(address, START + start), *blocks]})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("moved_sensors") / "cluster"
    create_cluster(directory, SENSORS, base_port=reserve_base_port(1), node_count=1)
    with ProcessCluster(directory) as cluster:
        cluster.start_nodes("node-00")
        cluster.wait_until_healthy()
        yield cluster


def test_persistence_and_rate_window_span_a_move_to_another_link(cluster):
    for options in (
        "limit --sensor plateau --high 10 --persistence-seconds 180",
        "rate --type rate_of_change --sensor ramp --max-change 5 --window-seconds 100",
    ):
        invoke_command(cluster, f"alarm rule set {options}")
    options = "--link=new", f"--at={format_time(START + 150)}"
    run_command("cluster", "move-sensors", cluster.directory, "plateau", "ramp", *options)
    cluster.stop_nodes("node-00")
    store_values(cluster, "old", 0, 0, 150)
    store_values(cluster, "new", 1, 150, 300)
    cluster.start_nodes("node-00")
    cluster.wait_until_healthy()
    with create_http_client(cluster) as http:

        def get_starts():
            alarms = http.get("/api/v1/alarms").json().get("alarms", ())
            return {each["condition"]: each["started_at"] for each in alarms}

        cluster.wait_until(lambda: get_starts().keys() >= {"high", "rate_of_change"})
        assert get_starts()["high"] == format_time(START + 100)


def test_unshelving_an_alarm_ends_its_shelf_on_the_link_to_which_it_moved(cluster):
    with create_http_client(cluster) as http:

        def get_shelves(link):
            alarms = http.get(f"/api/v1/alarms?sensor=ramp&link={link}").json().get("alarms", ())
            return {
                each["id"]: each["shelved_by"] for each in alarms if each["condition"] == "high"
            }

        def shelve_alarm(duration_seconds):
            body = {"ids": [alarm_id], "duration_seconds": duration_seconds}
            http.post("/api/v1/alarms/shelves", json=body).raise_for_status()

        invoke_command(cluster, "alarm rule set level --sensor ramp --high 10")
        cluster.wait_until(lambda: get_shelves("new"))
        [alarm_id] = get_shelves("new")
        shelve_alarm(3600)
        options = "--link=old", f"--at={format_time(START + 300)}"
        run_command("cluster", "move-sensors", cluster.directory, "ramp", *options)
        cluster.wait_until(lambda: any(get_shelves("old").values()))
        shelve_alarm(0)
        assert list(get_shelves("old").values()) == [None]
        shelve_alarm(3600)
        assert any(get_shelves("old").values())


def test_limited_operators_rule_does_not_follow_its_sensor_to_another_dam(cluster):
    secret = invoke_command(cluster, "token create kari --role operator --dam own")
    rule = {"type": "limit", "name": "exempt", "sensor": "reused", "enabled": False}
    with create_http_client(cluster) as http:
        headers = {"Authorization": f"Bearer {secret}"}
        http.post("/api/v1/alarms/rules", json=rule, headers=headers).raise_for_status()
        assert "exempt" in http.get("/api/v1/alarms/rules?sensor=reused").text
        end = f"--at={format_time(START + 300)}"
        run_command("cluster", "retire-sensors", cluster.directory, "reused", end)
        reused = SensorInfo("reused", "other", "new", "strain")
        commit_command(cluster.directory, AddSensors((reused,)))
        response = http.get("/api/v1/alarms/rules?sensor=reused").raise_for_status()
        assert "exempt" not in response.text
