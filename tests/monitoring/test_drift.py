"""A failing seal and a link-wide change in a real cluster, through a failover and a restart."""

import json
from types import SimpleNamespace

import numpy as np
import pytest

from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.formats.scenario import ScenarioSettings, write_scenario
from rokstad.protocol.inventory import SensorInfo, assign_addresses
from tests.support.cluster import run_command, start_cluster
from tests.support.drift import START, DailyField

# The second at which the change begins.
ONSET = 600
# The length of the scenario, in seconds.
DURATION = 1500
# The drift per second.
SLOPE = -0.02
SENSORS = assign_addresses(
    [
        SensorInfo(f"{link}{index}", "dam", link, "seepage", unit="L/min")
        for link in "ab"
        for index in range(10)
    ]
)
ALARMS = {("drift", "a0", "a"), ("link_change", None, "b")}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("drift")
    healthy = DailyField(len(SENSORS), 1).generate_series(DURATION)
    series = healthy.copy()
    series[0, ONSET:] += SLOPE * np.arange(DURATION - ONSET)
    series[10:, ONSET:] += np.random.default_rng(1).normal(0, 5, (10, 1))
    path = write_scenario(directory / "scenario", ScenarioSettings(), SENSORS, START, series)
    with (
        start_cluster(directory / "cluster", SENSORS, node_count=3) as cluster,
        cluster.create_client() as client,
    ):

        def get_json(path, **parameters):
            return client.send_request("GET", f"/api/v1/{path}", parameters).json()

        def get_active_alarms():
            return {
                (alarm["condition"], alarm["sensor_id"], alarm["link"])
                for alarm in get_json("alarms")["alarms"]
                if alarm["is_active"] and alarm["rule"] == "default-drift"
            }

        field = cluster.start_field(path, directory / "output", "--speed=100")
        cluster.wait_until(lambda: get_active_alarms() == ALARMS)
        cluster.kill_nodes(cluster.get_owner("a"))
        assert field.wait(240) == 0
        cluster.kill_nodes(*cluster.processes)
        cluster.start_nodes(*cluster.list_nodes())
        cluster.wait_until_healthy()
        yield SimpleNamespace(
            cluster=cluster,
            client=client,
            healthy=healthy,
            get_json=get_json,
            get_active_alarms=get_active_alarms,
        )


def test_expected_values_follow_the_healthy_signal_after_a_restart(run):
    result = run.client.read_expected_values("a0")
    healthy = run.healthy[0].reshape(-1, 60).mean(axis=1)
    ramp = SLOPE * np.maximum(np.arange(DURATION) - ONSET, 0).reshape(-1, 60).mean(axis=1)
    assert result.series["expected"].to_pylist() == pytest.approx(healthy, abs=0.5)
    assert result.series["residual"].to_pylist() == pytest.approx(ramp, abs=0.5)
    assert result.neighbours.keys() == {f"a{index}" for index in range(1, 10)}
    assert sum(result.neighbours.values()) == pytest.approx(1, abs=0.2)


def test_healthy_sensor_has_a_small_residual_and_no_departed_neighbour(run):
    result = run.client.read_expected_values("a1", start=START + 900, end=START + 1200, step=10)
    assert result.series.num_rows == 30 and "a0" not in result.neighbours
    assert (np.abs(result.series["residual"]) < result.series["tolerance"].to_numpy()).all()


def test_alarms_and_status_survive_a_restart(run):
    assert run.get_active_alarms() == ALARMS
    run.client.read_expected_values("a0")
    sensors = run.client.get_sensors().to_pylist()
    [drifting] = [sensor for sensor in sensors if sensor["is_drifting"]]
    assert drifting["sensor_id"] == "a0" and drifting["drift_score"] > 100
    assert [link.drifting_count for link in run.client.get_links()] == [1, 0]
    output = run_command("drift", "list", "--cluster", run.cluster.directory, "--link=a", "--json")
    [departure] = json.loads(output.stdout)["departures"]
    assert departure["residual"] == pytest.approx(SLOPE * (DURATION - ONSET), abs=1.5)


def test_edit_reaches_drift_and_ends_no_alarm(run):
    options = "--cluster", run.cluster.directory, "--unit=l/min", "--description=toe"
    run_command("instrument", "edit", "a0", *options)
    run.cluster.wait_until(lambda: "l/min" in str(run.get_json("alarms", sensor="a0")))
    assert run.get_json("drift/series", sensor="a0")["unit"] == "l/min"
    assert run.get_active_alarms() == ALARMS


@pytest.mark.parametrize(
    ("method", "path", "arguments", "message"),
    [
        ("GET", "series", {}, "sensor must be given once"),
        ("GET", "series", {"sensor": "unknown"}, "unknown"),
        ("GET", "series", {"sensor": "a0", "step": 0}, "step"),
        ("POST", "acceptances", {}, "sensor or link is required"),
        ("POST", "acceptances", {"sensor": ["a1"]}, "no selected sensor departs"),
        ("POST", "acceptances", {"link": ["a"]}, "no selected link has a link-wide change"),
    ],
)
def test_invalid_request_is_refused(run, method, path, arguments, message):
    options = {"params" if method == "GET" else "json": arguments}
    with pytest.raises(InvalidInputError, match=message):
        run.client.send_request(method, f"/api/v1/drift/{path}", **options)


def test_viewer_cannot_accept(run):
    body = {"name": "guest", "role": "viewer"}
    token = run.client.send_request("POST", "/api/v1/tokens", json=body).json()["token"]
    settings = load_client_settings(run.cluster.directory)
    with (
        Client(settings.urls, token, settings.ca_file) as viewer,
        pytest.raises(RokstadError, match="operator"),
    ):
        viewer.accept_departures(sensor="a0")


def test_acceptance_ends_the_alarms_and_is_logged_once(run):
    options = "--cluster", run.cluster.directory, "--sensor=a0", "--comment=seal replaced"
    assert "a0" in run_command("drift", "accept", *options).stdout
    assert run.client.accept_departures(link="b", comment="gate opened").num_rows > 3
    run.cluster.kill_nodes(run.cluster.get_owner("a"))
    run.cluster.wait_until(lambda: run.get_active_alarms() == set())
    assert "a0" in run_command("drift", "accept", *options).stdout
    assert run.client.accept_departures(link="b", comment="gate opened").num_rows > 3
    assert run.client.get_departures().num_rows == 0
    assert run.get_json("drift/series", sensor="a0")["accepted"]["comment"] == "seal replaced"
    log = run.get_json("alarms/events")
    actions = [each for each in log["actions"] if each["type"] == "drift_accepted"]
    assert sorted((each["user"], each["comment"]) for each in actions) == [
        ("admin", "gate opened"),
        ("admin", "seal replaced"),
    ]
    types = [event["type"] for event in log["events"] if event["alarm"]["rule"] == "default-drift"]
    assert sorted(types) == ["cleared", "cleared", "raised", "raised"]
