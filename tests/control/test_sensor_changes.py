import pytest
from msgspec.structs import replace

from rokstad.configuration import sensor_changes
from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_commands import EndInstallations
from rokstad.configuration.validation import validate_successor
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, Change, FieldChange, SensorInfo
from rokstad.protocol.link import RadioBudget
from tests.support.configurations import build_configuration

BASE = build_configuration(3, link_count=3)
AUTHOR = Author("kari", 5, "why")


def test_moved_sensor_has_adjacent_installations_and_a_new_address():
    moved = sensor_changes.reinstall_sensors(BASE, ["0/1"], 1000, SensorFields(link="link-1"))
    old, new = moved.links["link-0"][1], moved.links["link-1"][-1]
    assert (old.sensor_id, old.valid_from, old.valid_until) == ("0/1", None, 1000)
    assert (new.sensor_id, new.valid_from, new.valid_until) == ("0/1", 1000, None)
    assert new.address == len(BASE.links["link-1"])
    assert moved.links["link-2"] is BASE.links["link-2"]
    with pytest.raises(InvalidInputError, match="must not precede"):
        sensor_changes.retire_sensors(moved, ["0/1"], 999)


def test_retired_id_continues_where_it_ended_on_a_new_link():
    retired = sensor_changes.retire_sensors(BASE, ["0/0"], 1000)
    added = sensor_changes.add_sensors(retired, [SensorInfo("0/0", "dam", "new", "strain")])
    assert added.links["new"][0].valid_from == 1000
    assert added.placements == BASE.placements | {"new": added.placements["new"]}


@pytest.mark.parametrize("scheduled_action", ["retired", "replaced", "moved"])
@pytest.mark.parametrize("action", ["retired", "replaced"])
def test_failed_device_ends_before_its_scheduled_change(scheduled_action, action):
    fields = SensorFields(link="link-1") if scheduled_action == "moved" else None
    scheduled = EndInstallations(scheduled_action, ("0/0",), 1000, AUTHOR, fields).apply_to(BASE)
    ended = EndInstallations(
        action, ("0/0",), 400, AUTHOR, is_explicit=False, abandons_backlog=True
    ).apply_to(scheduled)
    if action == "retired":
        ended = sensor_changes.add_sensors(ended, [SensorInfo("0/0", "dam", "link-0", "strain")])
    old, *unused, new = sensor_changes.index_installations(ended, ["0/0"])["0/0"]
    assert (old.valid_until, old.is_abandoned, old.is_end_unsealed) == (400, True, True)
    assert all(each.valid_from == each.valid_until == 400 for each in unused)
    assert (new.valid_from, new.valid_until, new.is_start_unsealed) == (400, None, True)


def retire_as_earlier_release(changes):
    first, *others = BASE.links["link-0"]
    retired = replace(first, valid_until=1000, changes=changes)
    return replace(BASE, links=BASE.links | {"link-0": (retired, *others)})


@pytest.mark.parametrize("changes", [(), (Change("retired", "kari", 5),)], ids=["0.1.0", "0.2.0"])
@pytest.mark.parametrize("action", ["retired", "replaced"])
def test_retirement_that_an_earlier_release_scheduled_can_be_advanced(changes, action):
    scheduled = retire_as_earlier_release(changes)
    ended = EndInstallations(action, ("0/0",), 400, AUTHOR, is_explicit=False).apply_to(scheduled)
    assert list_installations(ended)[0].valid_until == 400
    with pytest.raises(InvalidInputError, match="already retired"):
        EndInstallations(action, ("0/0",), 1001, AUTHOR).apply_to(scheduled)


@pytest.mark.parametrize("action", ["retired", "replaced"])
def test_start_after_a_future_end_without_a_log_entry_can_be_advanced(action):
    sensors = [SensorInfo("0/0", "dam", "link-0", "strain")]
    added = sensor_changes.add_sensors(retire_as_earlier_release(()), sensors, Author("kari", 300))
    ended = EndInstallations(action, ("0/0",), 400, AUTHOR, is_explicit=False).apply_to(added)
    assert [each.valid_until for each in list_installations(ended)[:2]] == [400, 400]


def test_invalid_changes_name_the_value():
    with pytest.raises(InvalidInputError, match="'0/0' is already installed"):
        sensor_changes.add_sensors(BASE, [SensorInfo("0/0", "dam", "new", "strain")])
    with pytest.raises(InvalidInputError, match="'007' is unknown"):
        sensor_changes.retire_sensors(BASE, ["007"], 0)
    with pytest.raises(InvalidInputError, match="'absent' is not in the inventory"):
        sensor_changes.reinstall_sensors(BASE, ["0/0"], 0, SensorFields(link="absent"))
    sensors = [SensorInfo(str(index), "dam", "link-0", "") for index in range(MAX_LINK_ADDRESSES)]
    with pytest.raises(InvalidInputError, match="at most 4096 addresses"):
        sensor_changes.add_sensors(BASE, sensors)


def list_installations(configuration):
    return sensor_changes.index_installations(configuration, ["0/0"])["0/0"]


def test_edit_corrects_the_unit_of_every_installation_and_other_fields_of_the_newest():
    gauge = SensorFields(error_bound=0.001, attributes={"serial": "B", "make": "X"})
    replaced = sensor_changes.reinstall_sensors(BASE, ["0/0"], 100, gauge)
    fields = SensorFields(unit="mm", valid_max=9, attributes={"make": None})
    edited = sensor_changes.edit_sensors(replaced, ["0/0"], fields, AUTHOR)
    old, new = list_installations(edited)
    assert (old.unit, old.valid_max, old.error_bound, old.attributes) == ("mm", None, 0.05, ())
    assert (new.unit, new.valid_max, new.error_bound) == ("mm", 9, 0.001)
    assert new.attributes == (("serial", "B"),)
    assert old.changes == (Change("edited", "kari", 5, "why", (FieldChange("unit", "", "mm"),)),)
    assert FieldChange("make", "X", None) in new.changes[-1].fields
    assert sensor_changes.edit_sensors(edited, ["0/0"], fields, AUTHOR) is edited


def test_bound_of_an_installation_never_changes():
    edited = sensor_changes.edit_sensors(BASE, ["0/0"], SensorFields(error_bound=1), AUTHOR)
    with pytest.raises(InvalidInputError, match="must keep its error_bound"):
        validate_successor(BASE, edited)


def test_new_link_uses_the_newest_radio_key_in_use():
    rotated = sensor_changes.rotate_link_key(BASE, "link-0", 1)
    sensors = [SensorInfo(link, "dam", link, "strain") for link in ("new", "link-1")]
    added = sensor_changes.add_sensors(rotated, sensors)
    assert added.radio_key_indices == {"link-0": 1, "new": 1}


def test_key_rotation_affects_one_link():
    keys = [
        [c.build_link_config(link, bytes(32), RadioBudget()).master_key for link in sorted(c.links)]
        for c in (BASE, sensor_changes.rotate_link_key(BASE, "link-0"))
    ]
    assert keys[0][1:] == keys[1][1:]
    assert len({*keys[0], *keys[1]}) == 4
