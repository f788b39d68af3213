"""`rokstad edge` with a real gateway, sensors and node, through an outage and a power cut."""

import time
from datetime import datetime

import numpy as np
import pytest

from rokstad.configuration.edges import read_edges
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import run_command, start_cluster, wait_until
from tests.support.devices import DeviceLink, feed_times, find_udp_address, get_feed_time
from tests.support.edges import EdgeSite
from tests.support.receivers import start_webhook_server

SENSORS = assign_addresses(
    [
        SensorInfo("clock", "dam", "7", "time"),
        SensorInfo("weir", "dam", "7", "seepage"),
        SensorInfo("far", "other", "8", "seepage"),
    ]
)


@pytest.fixture
def site(tmp_path):
    with start_cluster(tmp_path / "cluster", SENSORS, max_age=10) as cluster:
        yield EdgeSite(cluster, tmp_path / "edge")


def test_dam_is_collected_and_warned_while_the_cluster_is_down(site, tmp_path, monkeypatch):
    cluster = site.cluster
    monkeypatch.setenv("ROKSTAD_EDGE", site.address)
    link = DeviceLink(cluster, "7", tmp_path / "devices")
    run_command(
        "alarm", "rule", "set", "weir", "--sensor=weir", "--high-high=18", site.cluster_option
    )
    addresses = {each.sensor_id: each.address for each in SENSORS}
    with start_webhook_server() as webhook:
        options = "--trust-clock", "--webhook", webhook.url
        edge, gateway = site.start_edge(*options), link.start_gateway()
        clock, weir = link.start_sensor(addresses["clock"]), link.start_sensor(addresses["weir"])

        def feed_weir(value, seconds):
            for _ in range(5 * seconds):
                weir.stdin.write(f"{value}\n".encode())
                time.sleep(0.2)

        with feed_times(clock):
            feed_weir(5, 30)
            assert [each["is_saved"] for each in site.read_json("latest")["readings"]] == [True] * 2
            assert not site.get_link()["is_collecting"]
            assert site.send_request("latest", token="wrong").status_code == 401

            cluster.kill_nodes("node-00")
            outage_time = get_feed_time()
            wait_until(lambda: site.has_unsaved_time_after(outage_time + 5), 60)
            feed_weir(20, 6)
            (event,) = webhook.get_events()
            assert (event["alarm"]["sensor_id"], event["alarm"]["condition"]) == (
                "weir",
                "high_high",
            )
            assert abs(event["value"] - 20) <= 0.05 and "not yet saved" in event["message"]
            feed_weir(5, 2)

            for process in edge, gateway:
                process.kill()
                process.wait()
            site.start_edge(*options)
            link.start_gateway()
            restart_time = get_feed_time()
            wait_until(lambda: site.has_unsaved_time_after(restart_time + 5), 90)
            assert site.get_link()["spool_readings"] > 2 * (restart_time - outage_time - 10)

            cluster.start_nodes("node-00")
            wait_until(
                lambda: not (site.get_link()["is_collecting"] or site.get_link()["spool_bytes"])
            )
        weir.stdin.close()
        wait_until(lambda: site.get_view().state == "standby")

    seconds = link.check_timestamps("clock")
    assert seconds[0] < outage_time - 10 and seconds[-1] > restart_time + 5
    assert np.diff(seconds).max() <= 2
    with cluster.create_client() as client:
        events = client.send_request("GET", "/api/v1/alarms/events").json()["events"]
    crossings = [each for each in events if each["alarm"]["condition"] == "high_high"]
    # The restarted edge's envelope can end the alarm before the readings give the exact time.
    *corrected, cleared, raised = (each["type"] for each in crossings)
    assert (raised, cleared) == ("raised", "cleared") and set(corrected) <= {"corrected"}
    alarm = crossings[0]["alarm"]
    assert (alarm["started_at"], alarm["occurrence_count"]) == (event["sampled_at"], 1)
    start, end = (datetime.fromisoformat(alarm[name]) for name in ("started_at", "cleared_at"))
    assert 5 <= (end - start).total_seconds() <= 8


def test_edge_has_only_its_links_and_revoking_it_rotates_their_keys(site, tmp_path):
    cluster = site.cluster
    assert list(site.settings["link_keys"]) == ["7"]
    provision = "provision", site.cluster_option, "--edge", "--output", tmp_path / "second"
    for options, expected in (
        (["--link=7", "--name=second"], "link '7' has the edge collector 'dam'"),
        (["--link=8", "--name=dam"], "has the key of link '7'"),
        (["--link=7", "--link=8", "--name=dam"], "must be of one dam"),
        (["--dam=none"], "the cluster has no dam 'none'"),
        ([], "either --dam or --link"),
    ):
        assert expected in run_command(*provision, *options, expected_status=2).stderr

    status = run_command("status", site.cluster_option).stdout
    assert "The edge collector dam does not report" in status and "unreachable" in status
    with (site.directory / "edge.toml").open("a") as file:
        file.write(f'"8" = "{site.settings["link_keys"]["7"]}"\n')
    site.start_edge()
    wait_until(lambda: site.get_link().get("owner") and not site.get_link()["problem"])
    wait_until(
        lambda: "not registered for link '8'" in site.read_json("edge")["links"][1]["problem"]
    )
    with cluster.create_client() as client:
        metrics = client.send_request("GET", "/metrics").text
    assert 'rokstad_edge_reachable{edge="dam",link="7"} 1.0' in metrics
    assert 'rokstad_edge_spool_bytes{edge="dam",link="7"} 0.0' in metrics
    second_edge = "edge", site.directory / "edge.toml", "--listen", find_udp_address()
    assert "database is locked" in run_command(*second_edge, expected_status=1).stderr

    def list_actions():
        return [each.action for each in read_edges(cluster.read_configuration("node-00")).events]

    run_command("cluster", "abandon-spool", cluster.directory, "dam", "--reason=flooded")
    wait_until(lambda: list_actions() == ["provisioned", "spool_abandoned", "returned"])
    run_command("cluster", "revoke-edge", cluster.directory, "dam")
    assert cluster.read_configuration("node-00").link_key_versions == {"7": 1}
    wait_until(lambda: "not registered for link '7'" in (site.get_link()["problem"] or ""))
