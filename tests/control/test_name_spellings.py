import pytest

from rokstad.configuration.sensor_changes import add_sensors
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from tests.support.configurations import build_configuration

BASE = add_sensors(
    build_configuration(3, link_count=3), [SensorInfo("P1", "Rokstad", "L1", "piezometer")]
)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ([("P2", "rokstad", "L1", "piezometer")], "dam 'rokstad' .* dam 'Rokstad'"),
        ([("P2", "Rokstad", "L1 ", "piezometer")], "link 'L1 ' .* link 'L1'"),
        ([("P2", "Rokstad", "L1", "Piezometer")], "kind 'Piezometer' .* kind 'piezometer'"),
        ([("P2", "Åsen", "L2", "weir"), ("P3", "A\u030asen", "L2", "weir")], "dam 'Åsen'"),
    ],
)
def test_another_spelling_of_a_name_is_refused(rows, message):
    with pytest.raises(InvalidInputError, match=message):
        add_sensors(BASE, [SensorInfo(*row) for row in rows])
