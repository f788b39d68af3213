"""The first and last seconds of installations and of `field` runs, against a real node."""

import re
import subprocess
import time
from unittest.mock import Mock

import numpy as np
import pytest

from rokstad.delivery.times import format_time, parse_time
from rokstad.errors import InvalidInputError
from rokstad.formats.scenario import ScenarioSettings, load_scenario, write_scenario
from rokstad.protocol.inventory import SensorInfo
from rokstad.simulation.live.conflicts import validate_stored_readings
from rokstad.storage.coverage import DAY_SECONDS
from tests.support.cluster import run_command, start_cluster
from tests.support.devices import DeviceLink, start_with_wrong_clock
from tests.support.link import START

SLOW = SensorInfo("slow", "dam", "simulated", "joint", interval_seconds=20)
EARLY = SensorInfo("early", "dam", "real", "strain", valid_max=100)
RECENT = SensorInfo("c", "dam", "recent", "strain")
UNCONNECTED = [SensorInfo(name, "dam", "unconnected", "strain") for name in "abde"]
SCHEDULED = [SensorInfo(name, "dam", "scheduled", "strain") for name in ("retired", "moved")]
DAILY = SensorInfo("daily", "dam", "daily", "joint")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bounds") / "cluster"
    sensors = [SLOW, DAILY, EARLY, RECENT, *UNCONNECTED, *SCHEDULED]
    with start_cluster(directory, sensors, max_age=6) as started:
        yield started


def test_field_refuses_stored_seconds_without_a_sample_and_an_earlier_start(cluster, tmp_path):
    def run_field(start, end, sampled_until, expected_status):
        directory, indices = tmp_path / f"{start}-{end}", np.arange(start, end)
        values = np.where((indices % 20 == 0) & (indices < sampled_until), indices, np.nan)
        write_scenario(directory, ScenarioSettings(), [SLOW], START + start, values[None])
        options = f"--cluster={cluster.directory}", f"--output={directory}/field", "--speed=500"
        arguments = "field", directory / "scenario.toml", "--links=simulated", *options
        return run_command(*arguments, expected_status=expected_status).stderr

    run_field(0, 400, 100, expected_status=0)
    assert "already has other readings" in run_field(200, 600, 600, expected_status=2)
    assert "already has other readings" in run_field(-100, 400, 100, expected_status=2)
    run_field(400, 500, 500, expected_status=0)


def test_series_that_starts_at_midnight_counts_as_expired_only_after_the_retention(
    cluster, tmp_path
):
    midnight = START // DAY_SECONDS * DAY_SECONDS
    write_scenario(tmp_path, ScenarioSettings(), [DAILY], midnight, np.ones((1, 60)))
    options = f"--cluster={cluster.directory}", f"--output={tmp_path}/field", "--speed=500"
    run_command("field", tmp_path / "scenario.toml", "--links=daily", *options)
    write_scenario(tmp_path, ScenarioSettings(), [DAILY], midnight - 30, np.ones((1, 90)))
    arguments = load_scenario(tmp_path / "scenario.toml"), {"daily": Mock(sensors=[DAILY])}
    for retention_days in (1, 36_500):
        with pytest.raises(InvalidInputError, match="already has other readings"):
            validate_stored_readings(
                *arguments, cluster.directory, midnight - 30, retention_days=retention_days
            )


def test_samples_before_a_future_installation_are_stored_outside_the_series(cluster, tmp_path):
    at = format_time(int(time.time()) + 3600)
    run_command("cluster", "replace-sensors", cluster.directory, "early", "--at", at)
    link = DeviceLink(cluster, "real", tmp_path)
    assert (tmp_path / "sensor-0000.toml").exists()
    link.start_gateway()
    assert link.start_sensor(1, values=[200, 201, 202]).wait(120) == 0
    with cluster.create_client() as client:
        values = client.read_readings(sensor="early", address=1)["value"]
        np.testing.assert_allclose(values, [200, 201, 202], atol=0.05)
        assert not client.read_readings(sensor="early")["value"].drop_null()
        assert not client.get_latest(sensor="early")["value"].drop_null()
    assert not link.get_alarm_messages("invalid_value")


def collect_readings(cluster, directory, sensors, start):
    write_scenario(directory, ScenarioSettings(), sensors, start, np.ones((len(sensors), 20)))
    options = f"--cluster={cluster.directory}", f"--output={directory}/field", "--speed=500"
    run_command("field", directory / "scenario.toml", f"--links={sensors[0].link}", *options)


def get_document(cluster, path):
    with cluster.create_client() as client:
        return client.send_request("GET", f"/api/v1/{path}").json()


def test_sensor_stays_in_the_statistics_of_its_link_until_a_scheduled_end(cluster, tmp_path):
    at = f"--at={format_time(int(time.time()) + 86_400)}"
    run_command("cluster", "retire-sensors", cluster.directory, "retired", at)
    run_command("cluster", "move-sensors", cluster.directory, "moved", "--link=unconnected", at)
    collect_readings(cluster, tmp_path, SCHEDULED, int(time.time()) - 30)
    sensors = {each["sensor_id"]: each for each in get_document(cluster, "sensors")["sensors"]}
    links = {each["link"]: each for each in get_document(cluster, "cluster")["links"]}
    assert [links[name]["sensor_count"] for name in ("scheduled", "unconnected")] == [2, 4]
    assert None not in (links["scheduled"]["age"], links["scheduled"]["paths"]["max_loss"])
    assert None not in [
        sensors[name][key] for name in ("retired", "moved") for key in ("age", "loss")
    ]


def replace_sensor(cluster, sensor_id, clock_error_seconds, *options):
    arguments = "cluster", "replace-sensors", cluster.directory, sensor_id, *options
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return start_with_wrong_clock(clock_error_seconds, *arguments, **pipes).communicate()[0]


def parse_end(output):
    return parse_time("end", re.search(r"from (\S+Z)", output)[1])


def restart_with_slow_clock(cluster):
    cluster.kill_nodes("node-00")
    node = start_with_wrong_clock(-600, "node", cluster.directory / "node-00", process_group=0)
    cluster.processes["node-00"] = node
    cluster.wait_until_healthy()


def test_fast_administrator_clock_does_not_postdate_an_end(cluster):
    assert "needs --at" in replace_sensor(cluster, "e", 600)
    assert int(time.time()) <= parse_end(replace_sensor(cluster, "e", 0)) <= time.time()


def test_one_wrong_clock_does_not_backdate_an_end(cluster, tmp_path):
    write_scenario(tmp_path, ScenarioSettings(), [RECENT], int(time.time()) - 30, np.ones((1, 20)))
    options = f"--cluster={cluster.directory}", f"--output={tmp_path}/field", "--speed=500"
    run_command("field", tmp_path / "scenario.toml", "--links=recent", *options)
    assert "needs --at" in replace_sensor(cluster, "a", -600)
    restart_with_slow_clock(cluster)
    assert "correct the clocks" in replace_sensor(cluster, "c", -600)
    assert "needs --at" in replace_sensor(cluster, "b", 0, "--abandon-backlog")
    assert "needs --at" in replace_sensor(cluster, "b", 0)
    assert int(time.time()) <= parse_end(replace_sensor(cluster, "c", 0)) <= time.time()


@pytest.mark.xfail(strict=True, reason="no other clock and no stored reading shows the error")
def test_slow_clock_of_the_only_machine_does_not_backdate_an_end(cluster):
    restart_with_slow_clock(cluster)
    assert int(time.time()) <= parse_end(replace_sensor(cluster, "d", -600))
