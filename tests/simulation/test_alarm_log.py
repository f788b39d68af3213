"""`rokstad simulate --rules`."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from rokstad.errors import InvalidInputError
from rokstad.formats.scenario import RadioSettings, ScenarioSettings
from tests.simulation.test_simulate import invoke_simulate, write_values
from tests.support.link import START, create_values

RULES = (
    "name,sensor,type,low_low,high_high,max_change,window_seconds\n"
    "step,0,,,12\nfault,1,,-5\nramp,2,rate_of_change,,,5,150\n"
)


def simulate_rules(directory, text):
    values = np.zeros((400, 4))
    values[100:300, 0], values[200, 1], values[390:, 2] = 12.03, -7999, 6
    write_values(directory, values, ScenarioSettings())
    (directory / "rules.csv").write_text(text)
    invoke_simulate(directory, directory / "run", "--rules", str(directory / "rules.csv"))
    return pq.read_table(directory / "run/alarms.parquet").to_pylist()


def test_events_have_the_times_of_their_samples(tmp_path):
    rows = [row for row in simulate_rules(tmp_path, RULES) if row["rule"] != "default-drift"]
    events = [
        (row["sensor_id"], row["sampled_at"].timestamp() - START, row["condition"], row["type"])
        for row in rows
    ]
    assert sorted(events) == [
        ("0", 100, "high_high", "raised"),
        ("0", 300, "high_high", "cleared"),
        ("1", 200, "invalid_value", "raised"),
        ("1", 201, "invalid_value", "cleared"),
        ("2", 390, "rate_of_change", "raised"),
    ]
    for row in rows:
        is_crossing = (row["severity"], row["type"]) == ("critical", "raised")
        delay = (row["recorded_at"] - row["sampled_at"]).total_seconds()
        assert 0 < delay <= (5 if is_crossing else 120), row


def test_rules_that_a_cluster_would_refuse_are_refused_before_the_run(tmp_path):
    with pytest.raises(InvalidInputError, match=r"rules\.csv: no sensor matches rule 'a'"):
        simulate_rules(tmp_path, "name,sensor,high\na,9,1\n")
    assert not (tmp_path / "run").exists()


def test_second_crossing_does_not_wait_for_the_next_block(tmp_path):
    values, seconds = np.zeros((300, 12)), [150 + 5 * index for index in range(12)]
    for index, second in enumerate(seconds):
        values[second - 10, index], values[second:, index] = 19, 40
    write_values(tmp_path, values, ScenarioSettings())
    (tmp_path / "rules.csv").write_text("name,high_high\nall,18\n")
    invoke_simulate(tmp_path, tmp_path / "run", "--rules", str(tmp_path / "rules.csv"))
    delays = [
        (row["recorded_at"] - row["sampled_at"]).total_seconds()
        for row in pq.read_table(tmp_path / "run/alarms.parquet").to_pylist()
        if (row["condition"], row["type"]) == ("high_high", "raised") and row["value"] > 30
    ]
    assert len(delays) == len(seconds) and max(delays) <= 10, delays


def test_envelopes_raise_alarms_before_the_backlog_of_an_earthquake(tmp_path):
    values = create_values(80, 1100)
    values -= values.mean(axis=0)
    values[500:620] += np.random.default_rng(1).normal(0, 20, (120, 80))
    values[600], values[610, ::2] = 200, -7999
    radio = RadioSettings(80, packet_overhead_bytes=4)
    write_values(tmp_path, values, ScenarioSettings(radio=radio))
    (tmp_path / "rules.csv").write_text("name,low,high\nall,-150,150\n")
    invoke_simulate(tmp_path, tmp_path / "run", "--rules", str(tmp_path / "rules.csv"))
    rows = pq.read_table(tmp_path / "run/alarms.parquet").to_pylist()
    assert not any(row["condition"] == "low" for row in rows)
    for index in range(80):
        first, *later = (
            r for r in rows if (r["sensor_id"], r["condition"]) == (str(index), "high")
        )
        assert first["type"] == "raised" and first["recorded_at"].timestamp() < START + 700
        assert {row["type"] for row in later} <= {"cleared", "corrected"}
        assert START + 600 in {row["sampled_at"].timestamp() for row in (first, *later)}
    assert sum("not known yet" in row["message"] for row in rows if row["type"] == "raised") > 40
