import json
from collections import Counter

import numpy as np
import pytest
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.errors import InvalidInputError
from rokstad.formats.scenario import load_scenario
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.layout import create_groups
from rokstad.simulation.synthetic.settings import DriftKind, DriftLayout, FieldSettings, Physics


def generate_field(directory, **overrides):
    """Return the inventory, each sensor's series by id, and reference.json."""
    settings = FieldSettings(**{"sensor_count": 60, "duration": 600} | overrides)
    scenario = load_scenario(generate_scenario(directory, settings))
    sensor_ids = [sensor.sensor_id for sensor in scenario.sensors]
    values = np.vstack(list(scenario.iterate_readings(sensor_ids)))
    reference = json.loads((directory / "reference.json").read_text())
    return scenario.sensors, dict(zip(sensor_ids, values.T, strict=True)), reference


def select_series(series, prefix=""):
    return np.array([values for name, values in series.items() if name.startswith(prefix)])


def test_the_seed_determines_the_field(tmp_path):
    first, second, third = (
        select_series(generate_field(tmp_path, seed=seed, physics=frozenset(Physics))[1])
        for seed in (1, 1, 2)
    )
    assert np.array_equal(first, second, equal_nan=True)
    assert not np.array_equal(first, third, equal_nan=True)


def test_the_fleet_has_uneven_links_within_the_limits():
    settings = FieldSettings(sensor_count=60_000, dam_count=12)
    sizes = Counter()
    for group in create_groups(settings, np.random.default_rng(1)):
        sizes[group.dam_index, group.link_index] += len(group.positions)
    assert sizes.total() == 60_000
    assert {dam_index for dam_index, _ in sizes} == set(range(12))
    assert 20 <= min(sizes.values()) < 60 and 400 < max(sizes.values()) <= 450


def test_an_adjacent_link_predicts_a_sensor(tmp_path):
    _, series, _ = generate_field(tmp_path, link_count=2)
    neighbours = np.diff(select_series(series, "link-000-strain")).T
    target = np.diff(series["link-001-strain-000"])
    residual = target - neighbours @ np.linalg.lstsq(neighbours, target)[0]
    assert 0.04 < residual.std() < target.std() / 10


def test_a_storm_affects_only_its_dam(tmp_path):
    _, series, _ = generate_field(tmp_path, dam_count=2, storm_dam_count=1, duration=3000)
    for link, expected_ratio in (("link-000", 4), ("link-001", 1)):
        steps = np.diff(series[f"{link}-strain-000"])
        assert steps[1450:2000].std() / steps[:1000].std() == pytest.approx(expected_ratio, rel=0.2)


def test_exactly_the_listed_sensors_drift_from_their_listed_start(tmp_path):
    _, expected, _ = generate_field(tmp_path, link_count=6)
    sensors, actual, reference = generate_field(
        tmp_path, link_count=6, drift_fraction=1 / 6, drift_layout=DriftLayout.CONCENTRATED
    )
    changed_ids = {name for name in expected if (expected[name] != actual[name]).any()}
    assert changed_ids == set(reference["drifting_sensor_ids"]) and len(changed_ids) == 10
    assert len({sensor.link for sensor in sensors if sensor.sensor_id in changed_ids}) == 1
    assert {drift["kind"] for drift in reference["drifts"].values()} == set(DriftKind)
    for name, drift in reference["drifts"].items():
        assert (expected[name] == actual[name])[: drift["start"]].all()


@pytest.mark.parametrize("effect", Physics)
def test_each_effect_changes_the_scenario(tmp_path, effect):
    _, default_series, _ = generate_field(tmp_path)
    sensors, series, _ = generate_field(tmp_path, physics=frozenset({effect}))
    if effect is Physics.MISSING_COORDINATES:
        assert {sensor.position is None for sensor in sensors} == {False, True}
    else:
        change = np.diff(select_series(series) - select_series(default_series))
        assert np.nanmax(np.abs(change)) > 0.4  # Five standard deviations of redrawn noise.


def test_one_sensor_for_one_second_supports_every_effect(tmp_path):
    _, series, _ = generate_field(
        tmp_path, sensor_count=1, duration=1, drift_fraction=1.0, physics=frozenset(Physics)
    )
    assert select_series(series).shape == (1, 1)


@pytest.mark.parametrize(
    ("name", "value"),
    [("sensor_count", 0), ("dam_count", 0), ("link_count", 301), ("storm_dam_count", 2)],
)
def test_invalid_settings_are_refused(name, value):
    with pytest.raises(InvalidInputError, match=f"{name} must be in .*got {value}"):
        FieldSettings(**{name: value})


def test_the_command_passes_its_options(tmp_path):
    options = "--sensors 100 --dams 2 --duration 30 --seed 5 --failing-seals --loss 0.2"
    assert CliRunner().invoke(app, ["generate", str(tmp_path), *options.split()]).exit_code == 0
    scenario = load_scenario(tmp_path)
    assert (len(scenario.sensors), scenario.row_count) == (100, 30)
    assert (scenario.seed, scenario.radio.loss) == (5, 0.2)
    assert len(json.loads((tmp_path / "reference.json").read_text())["drifting_sensor_ids"]) == 2
