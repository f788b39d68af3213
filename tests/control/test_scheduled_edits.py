"""Edits of a sensor whose next installation has not begun."""

import pytest

from rokstad.configuration import sensor_changes
from rokstad.configuration.register import SensorFields
from tests.control.test_sensor_changes import AUTHOR, BASE, list_installations

SERIAL = (("serial", "B"),)


@pytest.mark.parametrize(
    ("change", "link_second", "expected"),
    [
        ({}, 500, (9, ())),
        ({"action": "moved"}, 500, (9, SERIAL)),
        ({"action": "moved"}, 1000, (None, ())),
        ({"fields": SensorFields(unit="mm")}, 500, (None, ())),
    ],
)
def test_edit_applies_to_the_installation_in_service(change, link_second, expected):
    changed = sensor_changes.reinstall_sensors(BASE, ["0/0"], 1000, author=AUTHOR, **change)
    fields = SensorFields(valid_max=9, attributes=dict(SERIAL))
    edited = sensor_changes.edit_sensors(changed, ["0/0"], fields, AUTHOR, {"link-0": link_second})
    actual = [(each.valid_max, each.attributes) for each in list_installations(edited)]
    assert actual == [expected, (9, SERIAL)]
