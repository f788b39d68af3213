from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.errors import InvalidInputError
from rokstad.formats.inventory_file import (
    describe_similar_names,
    read_inventory,
    write_inventory,
)
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, SensorInfo, assign_addresses

HEADER = "sensor_id,dam,link,kind,x,y,z\n"
INSTRUMENT_HEADER = "sensor_id,dam,link,kind,error_bound,interval_seconds,valid_min,valid_max\n"


def parse_inventory(directory, text, encoding="utf-8"):
    path = directory / "sensors.csv"
    path.write_bytes(text.encode(encoding))
    return read_inventory(path)


@pytest.mark.parametrize(
    "text",
    [
        HEADER + "007,Åsen,01,strain,1.5,-2,3",
        "\ufeff" + HEADER.replace("\n", "\r\n") + "007,Åsen,01,strain,1.5,-2,3\r\n,,,,,,\r\n",
        "sep=;\nInventory;;\n\nSensor ID;Dam;Link;Kind;X;Y;Z\n007;Åsen;01;strain;1,5;-2;3\n",
        "z\ty\tx\tkind\tlink\tdam\tsensor_id\n3\t-2\t1.5\tstrain\t01\tÅsen\t007\n",
        "sensor_id, dam, link, kind, x, y, z\n007, Åsen, 01, strain, 1.5, -2, 3,\n",
    ],
)
def test_spreadsheet_dialects_give_the_same_sensor(tmp_path, text):
    expected = SensorInfo("007", "Åsen", "01", "strain", (1.5, -2.0, 3.0), address=0)
    assert parse_inventory(tmp_path, text) == [expected]


def test_incomplete_coordinates_give_no_position(tmp_path):
    sensors = parse_inventory(tmp_path, HEADER + "a,d,l,k,,,\nb,d,l,k,1,2,NA\nc,d,l,k\n")
    assert [sensor.position for sensor in sensors] == [None] * 3


def test_instrument_columns_and_attributes_survive_a_round_trip(tmp_path):
    header = "sensor_id;dam;link;kind;Error bound;interval_seconds;valid_min;valid_max;Serial;n;n\n"
    sensors = parse_inventory(tmp_path, header + "a;d;l;k;0,002;900;-1,5;20;0042;p;q\nb;d;l;k\n")
    attributes = (("Serial", "0042"), ("n", "p"), ("n (column 11)", "q"))
    fields = {"error_bound": 0.002, "interval_seconds": 900, "valid_min": -1.5, "valid_max": 20}
    assert sensors == [
        SensorInfo("a", "d", "l", "k", address=0, attributes=attributes, **fields),
        SensorInfo("b", "d", "l", "k", address=1),
    ]
    write_inventory(tmp_path / "copy.csv", sensors)
    assert read_inventory(tmp_path / "copy.csv") == sensors


def test_opaque_ids_survive_a_round_trip(tmp_path):
    ids = ["7", "007", " 7", "a/b", '"x", y', "=cmd", "<b>", "two\nlines"]
    sensors = [SensorInfo(name, "d", "../l", "k", None, "µm", "a;b") for name in ids]
    write_inventory(tmp_path / "sensors.csv", sensors)
    assert read_inventory(tmp_path / "sensors.csv") == assign_addresses(sensors)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "no column 'sensor_id'"),
        (HEADER, "sensors, got 0"),
        ("sensor_id,dam,kind\n", "expected one column 'link', got 0"),
        ("sensor_id,dam,link,kind,x,X\n", "expected one column 'x', got 2"),
        (HEADER + "a,d,l,k\n\na,d,l,k\n", "line 4: sensor_id 'a' is also on line 2"),
        (HEADER + "a,d,no-radio:d,k\n", "line 2: link must not begin with"),
        (INSTRUMENT_HEADER + "a,d,l,k,0\n", "error_bound must be in .* got 0.0"),
        (INSTRUMENT_HEADER + "a,d,l,k,,0.5\n", "interval_seconds must be a whole number"),
        (INSTRUMENT_HEADER + "a,d,l,k,,0\n", "interval_seconds must be in"),
        (INSTRUMENT_HEADER + "a,d,l,k,,,2,1\n", "valid_min must not exceed"),
        (INSTRUMENT_HEADER + "a,d,l,k,,,,inf\n", "valid_max must be empty or a finite number"),
        (HEADER + "timestamp,d,l,k\n", "reserved"),
        (HEADER + "a" * 257 + ",d,l,k\n", "at most 256 characters"),
        (HEADER + "a,d,l,k,1,inf,3\n", "y must be .* got 'inf'"),
        (HEADER + 'a,d,l,k,"1,234",2,3\n', "x is ambiguous"),
        (HEADER + "a,d,l,k,1,5,2,3\n", "expected 7 cells, got 8"),
        (HEADER + "a,d,l,k\nb,d,l ,k\n", "differ only in spaces"),
        (HEADER + 'a,d,l,"k\nb,d,l,k\n', "line 2: .*quote"),
        pytest.param(
            HEADER + "".join(f"{index},d,l,k\n" for index in range(MAX_LINK_ADDRESSES + 1)),
            f"link 'l' has {MAX_LINK_ADDRESSES + 1} sensors",
            id="oversized-link",
        ),
    ],
)
def test_invalid_inventory_names_the_cause(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=rf"sensors\.csv: .*{message}"):
        parse_inventory(tmp_path, text)


def test_other_encodings_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="CSV UTF-8"):
        parse_inventory(tmp_path, HEADER + "a,Åsen,l,k\n", "cp1252")


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.lists(st.sampled_from([*',;"\n\r\0 1.é', "a,d,l,k", "e999", "-"])).map("".join))
def test_any_text_is_parsed_or_refused(tmp_path_factory, body):
    with suppress(InvalidInputError):
        sensors = parse_inventory(tmp_path_factory.getbasetemp(), HEADER + body)
        assert len({(sensor.link, sensor.address) for sensor in sensors}) == len(sensors) > 0


def test_concatenated_inventories_have_one_header(tmp_path):
    text = f"\ufeff{HEADER}a,d,l,k\n\ufeff{HEADER.upper()}b,d,l,k\n"
    assert [sensor.sensor_id for sensor in parse_inventory(tmp_path, text)] == ["a", "b"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (HEADER + "a,d,l,k\nsensor_id,link,dam,kind\nb,l,d,k\n", "line 3: this header differs"),
        (HEADER + 'a,d,l,k\nb,",l,k\nc,",l,k\n', "line 3: .*ditto mark"),
        (HEADER + 'a,d,l,k\nb,",","\nc,",","\n', "line 3: .*ditto mark"),
        (HEADER + 'a,d,l,k\nb,"""",l,k\n', "line 3: dam is the ditto mark"),
        ("sensor_id,dam,link,kind,unit,Error bound (mm)\na,d,l,k,m,2\n", "must be in 'm'"),
        ("sensor_id,dam,link,kind,Interval (min)\na,d,l,k,2\n", "must be in 's'"),
    ],
)
def test_ambiguous_rows_and_units_are_refused(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_inventory(tmp_path, text)


def test_a_numeric_column_may_state_its_unit(tmp_path):
    header = "sensor_id,dam,link,kind,unit,Error bound (m),ValidMax [m],Interval (s)\n"
    (sensor,) = parse_inventory(tmp_path, header + "a,d,l,k,m,0.002,7,60\n")
    assert (sensor.error_bound, sensor.valid_max, sensor.interval_seconds) == (0.002, 7, 60)


def test_kinds_that_differ_only_in_spelling_are_reported():
    kinds = ("seepage", "strain", "Seepage")
    sensors = [SensorInfo(kind, "dam", "link", kind) for kind in kinds]
    (warning,) = describe_similar_names(sensors)
    assert "'seepage' and 'Seepage'" in warning


def test_coordinates_in_a_named_system_are_attributes(tmp_path):
    header = "sensor_id,dam,link,kind,X (UTM32),Y (UTM32),Z (m)\n"
    (sensor,) = parse_inventory(tmp_path, header + "a,d,l,k,1,2,3\n")
    assert dict(sensor.attributes) == {"X (UTM32)": "1", "Y (UTM32)": "2", "Z (m)": "3"}


def test_columns_with_units_determine_the_decimal_separator(tmp_path):
    header = "sensor_id;dam;link;kind;Error bound (m);Valid max (m)\n"
    with pytest.raises(InvalidInputError, match="valid_max is ambiguous"):
        parse_inventory(tmp_path, header + "a;d;l;k;0.05;1,200\n")
    assert parse_inventory(tmp_path, header + "a;d;l;k;0.05;1.200\n")[0].valid_max == 1.2
