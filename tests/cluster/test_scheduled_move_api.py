"""The API's answers about a sensor whose move is scheduled."""

import time

from rokstad.delivery.overview import build_sensor_list
from rokstad.delivery.times import format_time
from tests.support.cluster import run_command, start_cluster
from tests.support.delivery import create_sensor
from tests.support.preloaded import create_http_client


def test_sensor_does_not_depend_on_its_future_link(tmp_path):
    sensors = [create_sensor("weir", "x", 0, valid_max=10), create_sensor("gauge", "y", 0)]
    with start_cluster(tmp_path / "cluster", sensors, node_count=3, replica_count=1) as cluster:
        option = f"--at={format_time(int(time.time()) + 86_400)}"
        run_command("cluster", "move-sensors", cluster.directory, "weir", "--link=y", option)
        cluster.wait_until_healthy()
        present_owner, future_owner = map(cluster.get_owner, "xy")
        assert present_owner != future_owner
        with create_http_client(cluster, present_owner) as client:
            edit = client.patch("/api/v1/sensors", json={"sensor": ["weir"], "valid_max": 100})
            assert [each["valid_max"] for each in edit.json()["installations"]] == [100, 100]
            cluster.kill_nodes(future_owner)
            listing = client.get("/api/v1/sensors?sensor=weir")
            assert listing.is_success and listing.json()["sensors"][0]["link"] == "x", listing.text
            assert client.get("/api/v1/drift/series?sensor=weir").status_code == 200


def test_scheduled_move_is_not_listed_as_present_while_no_owner_answers():
    second = int(time.time()) + 86_400
    sensors = [
        create_sensor("weir", "x", 0, valid_until=second),
        create_sensor("weir", "y", 0, valid_from=second),
    ]
    assert [each.link for each in build_sensor_list(sensors, {}, 60).sensors] == ["x"]
