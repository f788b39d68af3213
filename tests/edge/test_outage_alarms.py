"""A drift and a limit crossing that begin and end within an outage reach the alarm log."""

from datetime import datetime

import pyarrow.parquet as pq

from rokstad.alarms.rules import DriftRule, LimitRule
from rokstad.configuration.edges import read_edges
from rokstad.formats.scenario import BackhaulOutage, ScenarioSettings, load_scenario, write_scenario
from rokstad.simulation.live.verification import verify_readings
from rokstad.simulation.simulate import simulate_scenario
from tests.support.cluster import run_command, start_cluster
from tests.support.link import LINK, START, create_config, create_values

OUTAGE = BackhaulOutage(LINK, start=1200, duration=3000)
DRIFT_START, DRIFT_END, CROSSING_SECOND = 1800, 2400, 3000
LIMIT = 1000


def create_scenario(directory):
    values = create_values(40, OUTAGE.start + OUTAGE.duration + 200)
    values[DRIFT_START:DRIFT_END, 3] += 5
    values[CROSSING_SECOND, 7] = 2 * LIMIT
    sensors, settings = create_config(40).sensors, ScenarioSettings(events=(OUTAGE,))
    return load_scenario(write_scenario(directory, settings, sensors, START, values.T))


def check_raised_events(events):
    """`events` are (sensor id, condition, sample time)."""
    seconds = {(name, condition): time.timestamp() - START for name, condition, time in events}
    assert seconds["s7", "high_high"] == CROSSING_SECOND
    assert abs(seconds["s3", "drift"] - DRIFT_START) <= 60


def test_in_virtual_time(tmp_path):
    rules = [LimitRule(name="all", high_high=LIMIT), DriftRule(name="drift")]
    scenario = create_scenario(tmp_path / "scenario")
    summary = simulate_scenario(scenario, tmp_path, rules=rules)
    reports = [(each["sensor_id"], each["is_drifting"]) for each in summary["drift_reports"]]
    assert reports == [("s3", True), ("s3", False)]
    events = pq.read_table(tmp_path / "alarms.parquet").to_pylist()
    drift_events = [each for each in events if each["condition"] == "drift"]
    assert [each["type"] for each in drift_events] == ["raised", "cleared"]
    assert drift_events[1]["sampled_at"].timestamp() >= START + DRIFT_END
    raised = (each for each in events if each["type"] == "raised")
    check_raised_events(
        (each["sensor_id"], each["condition"], each["sampled_at"]) for each in raised
    )


def test_on_a_real_node(tmp_path):
    scenario = create_scenario(tmp_path / "scenario")
    with start_cluster(tmp_path / "cluster", scenario.sensors) as cluster:
        cluster_option = f"--cluster={cluster.directory}"
        run_command("alarm", "rule", "set", "all", f"--high-high={LIMIT}", cluster_option)
        assert cluster.start_field(scenario.path, tmp_path / "field", "--speed=1000").wait(150) == 0
        assert not read_edges(cluster.read_configuration("node-00")).edges
        with cluster.create_client() as client:
            verify_readings(scenario, client.read_readings())

            def list_raised_events():
                events = client.send_request("GET", "/api/v1/alarms/events").json()["events"]
                return [
                    (
                        alarm["sensor_id"],
                        alarm["condition"],
                        datetime.fromisoformat(each["sampled_at"]),
                    )
                    for each in events
                    if each["type"] == "raised" and (alarm := each["alarm"])["sensor_id"]
                ]

            cluster.wait_until(lambda: "drift" in [each[1] for each in list_raised_events()], 30)
            check_raised_events(list_raised_events())
