import pytest

from rokstad.formats.scenario import Scenario, load_scenario
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.settings import FieldSettings


@pytest.fixture
def scenario(tmp_path) -> Scenario:
    settings = FieldSettings(sensor_count=40, dam_count=2, link_count=2, duration=600)
    return load_scenario(generate_scenario(tmp_path / "scenario", settings))
