"""A local cluster that is created, run and changed only through the commands."""

import json
import time
from dataclasses import replace
from unittest.mock import Mock

import pyarrow.compute as pc
import pytest

from rokstad.admin.ports import reserve_base_port
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.processes import start_process, stop_processes
from rokstad.simulation.live.conflicts import validate_stored_readings
from rokstad.simulation.live.verification import verify_readings
from tests.support.cluster import ROKSTAD, find_processes, run_command


def test_readings_shifted_to_the_present_survive_replacement_of_the_only_node(
    scenario, tmp_path, monkeypatch
):
    directory, inventory_path = tmp_path / "cluster", scenario.path.with_name("sensors.csv")
    options = (f"--sensors={inventory_path}", "--nodes=1", f"--base-port={reserve_base_port(2)}")
    run_command("cluster", "init", directory, *options)
    supervisor = start_process([*ROKSTAD, "cluster", "up", str(directory)])
    try:
        earliest_start = time.time()
        options = (f"--cluster={directory}", f"--output={tmp_path / 'field'}", "--speed=1000")
        run_command("field", scenario.path, "--start-now", *options)
        latest_start = time.time()

        run_command("cluster", "replace-node", directory, "node-00")
        shown = json.loads(run_command("cluster", "show", directory).stdout)
        assert [node["name"] for node in shown["nodes"]] == ["node-01"]
        settings = load_client_settings(directory)
        with Client(settings.urls, settings.token, settings.ca_file, retry_seconds=120) as client:
            readings = client.read_readings()
        start = int(pc.min(readings["timestamp"]).as_py().timestamp())
        assert earliest_start <= start <= latest_start
        verify_readings(replace(scenario, start=start), readings)

        refusal = run_command("field", scenario.path, "--start-now", *options, expected_status=2)
        assert "already has other readings" in refusal.stderr
        configs = {sensor.link: Mock(sensors=scenario.sensors) for sensor in scenario.sensors}
        validate_stored_readings(scenario, configs, directory, start)
        with pytest.raises(InvalidInputError, match="already has other readings"):
            validate_stored_readings(scenario, configs, directory, start - scenario.row_count)

        supervisor.terminate()
        assert supervisor.wait(60) == 0
        assert not find_processes(str(directory))
        monkeypatch.setattr("rokstad.simulation.live.conflicts._TIMEOUT_SECONDS", 0)
        with pytest.raises(UnavailableError, match="cannot be compared"):
            validate_stored_readings(scenario, configs, directory, start)
    finally:
        stop_processes([supervisor], timeout_seconds=20)
