import json
from types import SimpleNamespace

import numpy as np
import pytest
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.formats.scenario import (
    RadioSettings,
    ScenarioSettings,
    load_scenario,
    write_scenario,
)
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, SensorInfo
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.simulation.planning.assignment import LinkAssigner
from rokstad.simulation.planning.simulations import estimate_late_fractions
from rokstad.simulation.planning.workload import write_workload

START = 1_798_761_600


def run_command(*arguments):
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def write_series(directory, series, **radio):
    """Write a scenario in which even and odd sensors are at opposite ends of the dam."""
    sensors = [
        SensorInfo(str(index), "dam", "old", "strain", (1000.0 * (index % 2) + index, 0.0, 0.0))
        for index in range(len(series))
    ]
    settings = ScenarioSettings(radio=RadioSettings(**radio))
    return write_scenario(directory, settings, sensors, START, series)


def draw_noise(sensor_count, row_count):
    return np.random.default_rng(1).normal(0, 5, (sensor_count, row_count))


def test_the_plan_of_an_overloaded_link_is_on_time(tmp_path):
    # Independent noise of 14.4 bits per reading: the 65 sensors need at least 117 B/s.
    path = write_series(
        tmp_path / "site", 100 * draw_noise(65, 900), loss=0.02, bytes_per_second=125
    )
    output = run_command(
        "plan", path, "--output", tmp_path / "plan", "--seconds", 300, "--radio-profile=scenario"
    )
    links = json.loads((tmp_path / "plan/plan.json").read_text())["links"]
    assert "Links needed: 2." in output
    sensors = sorted(load_scenario(tmp_path / "plan").sensors, key=lambda sensor: sensor.position)
    expected_links = [link["link"] for link in links for _ in range(link["sensor_count"])]
    assert [sensor.link for sensor in sensors] == expected_links

    run_command("simulate", tmp_path / "plan", "--output", tmp_path / "run", "--no-report")
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    assert (summary["late_links"], summary["readings"]) == ([], 65 * 900)
    for link in links:
        load = summary["links"][link["link"]]["bits_per_reading"] * link["sensor_count"] / 1000
        assert link["headroom"] == pytest.approx(1 - load, abs=0.05)
        # No link recovers sooner than one that uses its whole budget.
        assert link["recovery_hours"] > 0.9 * 24 * load / (1 - load)


@pytest.mark.parametrize("second_dam", ["a", "b"])
def test_each_link_is_planned_for_its_own_busiest_period(tmp_path, monkeypatch, second_dam):
    monkeypatch.setattr("rokstad.simulation.planning.spare_sensors._MAX_SIMULATIONS", 0)
    # The onset of so short a storm delays over 1% of its readings, with any number of links.
    monkeypatch.setattr("rokstad.simulation.planning.planner.MAX_LATE_FRACTION", 0.15)
    # Each storm overloads one link. The first has more sensors.
    series = draw_noise(34, 900) / 500
    series[:18, 300:540] *= 1e7
    series[18:, 620:860] *= 1e7
    sensors = [
        SensorInfo(str(index), "a" if index < 18 else second_dam, str(index // 18), "strain")
        for index in range(len(series))
    ]
    settings = ScenarioSettings(radio=RadioSettings(bytes_per_second=45, loss=0.02))
    path = write_scenario(tmp_path / "site", settings, sensors, START, series)
    run_command(
        "plan", path, "--output", tmp_path / "plan", "--seconds", 240, "--radio-profile=scenario"
    )
    run_command("simulate", tmp_path / "plan", "--output", tmp_path / "run", "--no-report")
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    for link in json.loads((tmp_path / "plan/plan.json").read_text())["links"]:
        assert summary["links"][link["link"]]["age"]["p99"] <= 1.2 * link["p99_age"]


def test_the_reported_room_holds_that_many_new_sensors(tmp_path):
    def list_late_links(sensor_count):
        directory = tmp_path / str(sensor_count)
        path = write_series(directory, 100 * draw_noise(sensor_count, 900), **plan["radio"])
        run_command("simulate", path, "--output", directory / "run", "--no-report")
        return json.loads((directory / "run/summary.json").read_text())["late_links"]

    path = write_series(tmp_path / "site", 100 * draw_noise(40, 900), bytes_per_second=150, loss=0)
    result = CliRunner().invoke(app, ["plan", str(path), f"--output={tmp_path}/plan"])
    assert "Dam 'dam': simulating more sensors" in result.stderr
    plan = json.loads((tmp_path / "plan/plan.json").read_text())
    assert (plan["radio"]["bytes_per_second"], plan["radio"]["packet_overhead_bytes"]) == (150, 8)
    (link,) = plan["links"]
    assert 0 < link["spare_sensor_count"] < 40 * link["headroom"] / (1 - link["headroom"])
    assert list_late_links(40 + link["spare_sensor_count"]) == []
    assert list_late_links(50 + link["spare_sensor_count"]) == ["old"]


def test_an_import_is_planned_at_its_recorded_interval(tmp_path, monkeypatch):
    # Further simulations only refine the room, which another test checks.
    monkeypatch.setattr("rokstad.simulation.planning.spare_sensors._MAX_SIMULATIONS", 1)
    # At one row per second, these sensors would need several links.
    lines = ["time," + ",".join(f"p{index}" for index in range(100))]
    for row, values in enumerate(1e4 * draw_noise(200, 100)):
        lines.append(",".join(map(str, [START + 900 * row, *values.round(2)])))
    (tmp_path / "site.csv").write_text("\n".join(lines) + "\n")
    run_command("import", tmp_path / "site.csv", "--output", tmp_path / "site")
    output = run_command(
        "plan",
        tmp_path / "site",
        "--output",
        tmp_path / "plan",
        "--seconds",
        900,
    )
    assert "Links needed: 1." in output
    scenario = load_scenario(tmp_path / "plan")
    assert scenario.radio.budget == RADIO_PROFILES["fsk"]
    assert {sensor.interval_seconds for sensor in scenario.sensors} == {900}
    seconds = np.flatnonzero(np.isfinite(np.vstack(list(scenario.iterate_readings(["p0"])))))
    assert {(scenario.start + second - START) % 900 for second in seconds} == {0}


def test_few_samples_make_a_link_late_only_beyond_chance():
    # By link: slow sensors with 2 and with 20 of 100 samples late, and sensors at 1 Hz.
    timeline = SimpleNamespace(
        reading_counts=np.array([[100], [100], [90_000]]),
        late_counts=np.array([[2], [20], [990]]),
        second_counts=np.full((3, 1), 90_000),
        late_second_counts=np.array([[450], [450], [990]]),
    )
    by_chance, beyond_chance, exact = estimate_late_fractions(timeline, np.ones(1))
    assert by_chance < 0.01 < beyond_chance and exact == pytest.approx(0.011)


def test_a_loss_that_no_number_of_links_overcomes_is_reported(tmp_path):
    path = write_series(tmp_path / "site", draw_noise(4, 300))
    with pytest.raises(RokstadError, match=r"no number of links meets --max-age 10 .* p99 age of"):
        run_command("plan", path, "--output", tmp_path / "plan", "--loss", 0.6, "--max-age", 10)


@pytest.mark.parametrize(
    ("output_name", "options", "message"),
    [
        ("plan", ["--radio-profile", "lora"], "--radio-profile must be one of"),
        ("site", [], "would overwrite"),
        ("plan", ["--min-headroom", "nan"], "--min-headroom must be"),
        ("plan", ["--outage-hours", 100], "--outage-hours must be"),
        ("plan", ["--max-age", 100], "must each cover 4 times --max-age"),
    ],
)
def test_invalid_plans_are_refused(tmp_path, output_name, options, message):
    path = write_series(tmp_path / "site", draw_noise(2, 300))
    with pytest.raises(InvalidInputError, match=message):
        run_command("plan", path, "--output", tmp_path / output_name, *options)


def test_the_workload_is_the_busiest_period(tmp_path):
    series = draw_noise(3, 5000) / 1000
    series[:, 3000:3300] *= 1000
    source = load_scenario(write_series(tmp_path / "site", series))
    workload = write_workload(source, tmp_path / "workload", 300, 60)
    assert workload.scenario.start + workload.warm_up_seconds - START in (3000, 3001)


@pytest.mark.parametrize(("sensor_count", "link_count"), [(5, 5), (6, 4), (8100, 2)])
def test_no_link_is_empty_or_too_large(sensor_count, link_count):
    sensors = [
        SensorInfo(str(index), "dam", "old", "level", interval_seconds=86_400 if index else 1)
        for index in range(sensor_count)
    ]
    sizes = np.bincount(LinkAssigner(sensors, RadioSettings(), 60).assign_links(link_count))
    assert len(sizes) == link_count and 1 <= sizes.min() <= sizes.max() <= MAX_LINK_ADDRESSES


def test_a_correlated_storm_does_not_hide_a_costlier_one(tmp_path, monkeypatch):
    monkeypatch.setattr("rokstad.simulation.planning.spare_sensors._MAX_SIMULATIONS", 0)
    series = draw_noise(60, 2400)
    series /= series.std()
    series *= np.where((np.arange(2400) >= 1700) & (np.arange(2400) < 2300), 20, 0.01)
    series[:, :1200] += np.random.default_rng(7).normal(0, 40, 1200)
    path = write_series(tmp_path / "site", series, bytes_per_second=60, loss=0.01)
    run_command(
        "plan", path, "--output", tmp_path / "plan", "--seconds", 600, "--radio-profile=scenario"
    )
    run_command("simulate", tmp_path / "plan", "--output", tmp_path / "run", "--no-report")
    assert json.loads((tmp_path / "run/summary.json").read_text())["late_links"] == []
