"""Edits of the register's formulas: their validation, log and revisions."""

import pytest

from rokstad.configuration import formula_changes
from rokstad.configuration.encoding import decode_inventory, encode_compressed
from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_changes import add_sensors, edit_sensors, index_installations
from rokstad.configuration.sensor_commands import EndInstallations
from rokstad.configuration.validation import validate_successor
from rokstad.errors import InvalidInputError
from rokstad.formulas.definitions import Definition
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.register import find_changed_ranges
from tests.support.configurations import build_configuration

AUTHOR = Author("kari", 1000, "new certificate")
BASE = add_sensors(
    build_configuration(3, 1),
    [
        SensorInfo("P", "north", "a", "vw", (1, 2, 3), attributes=(("G", "0.5"), ("K", "n/a"))),
        SensorInfo("T", "north", "b", "t", (1, 2, 3), interval_seconds=60),
        SensorInfo("manual", "north", "", "weir"),
        SensorInfo("other", "south", "c", "vw"),
    ],
)


def set_formulas(configuration, *definitions):
    edited = formula_changes.set_formulas(configuration, definitions, AUTHOR).configuration
    validate_successor(configuration, edited)
    assert decode_inventory(encode_compressed(edited.links), {}) == edited.links
    return edited


def get_sensor(configuration, sensor_id):
    return index_installations(configuration, [sensor_id])[sensor_id][-1]


def list_changed_ranges(before, after):
    sensors = (each for members in after.links.values() for each in members)
    return find_changed_ranges(sensors, before.register_revision)


@pytest.fixture
def calibrated():
    """`head` precedes its input, which a file is free to do."""
    return set_formulas(
        BASE,
        Definition("head", '"kPa" / 9.81 + "P".z', unit="m"),
        Definition("kPa", None, 500, {"R0": 8700}),
        Definition("kPa", 'G * ("P" - R0)', None, {"R0": 8712}),
    )


def test_new_device_inherits_a_calibration_only_on_request(calibrated):
    def replace_gauge(configuration, attributes=(), **options):
        fields = SensorFields(attributes=dict(attributes))
        command = EndInstallations("replaced", ("P",), 2000, AUTHOR, fields, **options)
        return dict(get_sensor(command.apply_to(configuration), "P").attributes)["G"]

    with pytest.raises(InvalidInputError, match=r"'kPa' is computed from 'P'.*--attribute G=VAL"):
        replace_gauge(calibrated, {"serial": "7"})
    assert replace_gauge(calibrated, {"G": "0.6"}) == "0.6"
    assert replace_gauge(calibrated, keeps_calibration=True) == "0.5"
    literal = set_formulas(BASE, Definition("kPa", '0.5 * ("P" - 8712)'))
    with pytest.raises(InvalidInputError, match="constants; pass --keep-calibration"):
        replace_gauge(literal, {"G": "0.6"})
    assert replace_gauge(set_formulas(literal, Definition("kPa", '2 * "T"', 1500))) == "0.5"


def test_new_sensors_join_the_dam_of_their_inputs(calibrated):
    sensor = get_sensor(calibrated, "kPa")
    assert (sensor.dam, sensor.kind, sensor.position) == ("north", "computed", (1, 2, 3))
    assert not has_radio(sensor)
    assert [(each.start, dict(each.constants)) for each in sensor.formulas] == [
        (None, {"G": "P", "R0": 8712}),
        (500, {"G": "P", "R0": 8700}),
    ]
    assert get_sensor(calibrated, "head").unit == "m"
    assert calibrated.register_revision == BASE.register_revision


def test_repetition_changes_nothing(calibrated):
    definitions = [
        Definition("kPa", 'G * ("P" - R0)', None, {"R0": 8712}),
        Definition("kPa", None, 500, {"R0": 8700}),
    ]
    assert formula_changes.set_formulas(calibrated, definitions, AUTHOR) == (calibrated, [])


def test_dated_formula_lasts_until_the_next_and_is_logged(calibrated):
    edited = set_formulas(calibrated, Definition("kPa", None, 200, {"R0": 8705}))
    assert list_changed_ranges(calibrated, edited) == {"kPa": [(200, 500)], "head": [(200, 500)]}
    change = [each for each in get_sensor(edited, "kPa").changes if each.action == "defined"][-1]
    assert (change.user, change.reason) == ("kari", "new certificate")
    assert {each.name: each.new for each in change.fields} == {
        "expression": 'G * ("P" - R0)',
        "start": "1970-01-01T00:03:20Z",
        "constant G": '"P".G',
        "constant R0": 8705,
    }


def test_redating_and_removal_revise_only_their_range(calibrated):
    redated = formula_changes.redate_formula(calibrated, "kPa", 500, 650, AUTHOR).configuration
    assert list_changed_ranges(calibrated, redated) == {"kPa": [(500, 650)], "head": [(500, 650)]}
    removed = formula_changes.remove_formulas(redated, ["kPa"], 650, AUTHOR).configuration
    assert list_changed_ranges(redated, removed)["head"] == [(650, MAX_SECOND)]
    with pytest.raises(InvalidInputError, match="'head' is computed from"):
        formula_changes.remove_formulas(removed, ["kPa"], None, AUTHOR)
    emptied = formula_changes.remove_formulas(removed, ["kPa", "head"], None, AUTHOR).configuration
    assert not get_sensor(emptied, "kPa").formulas
    assert list_changed_ranges(removed, emptied)["kPa"] == [(MIN_SECOND, MAX_SECOND)]


@pytest.mark.parametrize(
    ("fields", "is_revised"),
    [
        (SensorFields(attributes={"G": "0.6"}), True),
        (SensorFields(valid_min=2000), True),
        (SensorFields(attributes={"serial": "1"}, description="crest"), False),
    ],
)
def test_edit_of_a_gauge_revises_its_calibrations(calibrated, fields, is_revised):
    edited = edit_sensors(calibrated, ["P"], fields, AUTHOR)
    edited = formula_changes.record_revisions(calibrated, edited, ["P"], AUTHOR)
    expected = {name: [(MIN_SECOND, MAX_SECOND)] for name in ("kPa", "head") if is_revised}
    assert list_changed_ranges(calibrated, edited) == expected


def test_undated_constant_or_unit_keeps_the_dates(calibrated):
    edited = set_formulas(calibrated, Definition("kPa", None, None, {"G": 2}, unit="kPa"))
    assert [(each.start, dict(each.constants)) for each in get_sensor(edited, "kPa").formulas] == [
        (None, {"G": 2, "R0": 8712}),
        (500, {"G": 2, "R0": 8700}),
    ]


def test_revision_names_its_range_and_its_cause(calibrated):
    def list_logged(configuration):
        fields = get_sensor(configuration, "head").changes[-1].fields
        return [(each.name, each.old, each.new) for each in fields[1:]]

    edited = edit_sensors(calibrated, ["P"], SensorFields(attributes={"G": "0.6"}), AUTHOR)
    assert list_logged(formula_changes.record_revisions(calibrated, edited, ["P"], AUTHOR)) == [
        ("changed rows", None, "from the beginning on"),
        ('"P".G', "0.5", "0.6"),
    ]
    assert list_logged(set_formulas(calibrated, Definition("kPa", None, 60, {"R0": 1}))) == [
        ("changed rows", None, "from 1970-01-01T00:01:00Z until 1970-01-01T00:08:20Z"),
        ("changed formula", None, "kPa"),
    ]


def test_interval_is_that_of_the_fastest_input():
    definitions = ("a", '"b"'), ("b", '"T"'), ("c", '"T" + "P"'), ("manual", '"T"')
    edited = set_formulas(BASE, *(Definition(*each) for each in definitions))
    assert [get_sensor(edited, name).interval_seconds for name, _ in definitions] == [60, 60, 1, 60]


def test_registered_sensor_keeps_its_earlier_entries():
    edited = set_formulas(BASE, Definition("manual", '2 * "P"', 300))
    assert get_sensor(edited, "manual").kind == "weir"
    assert list_changed_ranges(BASE, edited) == {"manual": [(300, MAX_SECOND)]}


@pytest.mark.parametrize(
    ("definitions", "message"),
    [
        ([Definition("x", '"Q" + 1')], "'Q' is not in the inventory"),
        ([Definition("x", '"P" + "Q"')], "'Q' is not in the inventory"),
        ([Definition("x", "2 * P")], "sensor id in quotes"),
        ([Definition("x", '"P" * F')], "name F is neither"),
        ([Definition("x", '"P" * K')], "must be a finite number"),
        ([Definition("x", '"P" + "T" + z')], "attribute of both"),
        ([Definition("x", '"P" * "T".G')], "no attribute G, only x, y, z"),
        ([Definition("x", '"P" - "manual".z')], "a position needs x, y and z"),
        ([Definition("x", '"P"', None, {"r0": 1})], "no constant 'r0'"),
        ([Definition("x", '"P" + "other"')], "must be in dam 'north'"),
        ([Definition("x", '"P"', max_age=-1)], "max_age"),
        ([Definition("timestamp", '"P"')], "reserved"),
        ([Definition("kPa\xa0", '"P"')], "only in spaces"),
        ([Definition("kPa", '2 * ("P" - R0)')], "R0 has changed over time"),
        ([Definition("P", '"T"')], "has a radio"),
        ([Definition("manual", None)], "expression is required"),
        ([Definition("manual", '"P"', kind="other")], "kind must stay"),
        ([Definition("x", '"x" + 1')], "cycle"),
        ([Definition("x", '"P" + "x"')], "cycle"),
        ([Definition("kPa", '"head"', 900)], "cycle"),
        ([Definition("x", '"P"', 5), Definition("x", '"T"', 5)], "same effective date"),
    ],
)
def test_invalid_definitions_are_refused(calibrated, definitions, message):
    with pytest.raises(InvalidInputError, match=message):
        set_formulas(calibrated, *definitions)
