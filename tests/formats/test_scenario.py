from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tomli_w
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.errors import InvalidInputError
from rokstad.formats import readings_file
from rokstad.formats.scenario import (
    RadioOutage,
    RadioSettings,
    ScenarioSettings,
    SensorReboot,
    WeakPath,
    load_scenario,
    read_settings,
    write_scenario,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import RadioBudget

START = 1_798_761_600
SENSORS = [SensorInfo(name, "dam", "7", "strain") for name in ("a", "a.b", "007")]
OUTAGE = '[[events]]\ntype = "radio_outage"\n'
WEAK_PATH = '[[events]]\ntype = "weak_path"\nlink = 7\nstart = 0\nduration = 9\nloss = 0.5\n'


@pytest.fixture
def scenario_path(tmp_path):
    return write_scenario(tmp_path, ScenarioSettings(), SENSORS, START, np.zeros((3, 2)))


def replace_readings(scenario_path, **overrides):
    columns = {"timestamp": pa.array([START, START + 1], pa.timestamp("s"))}
    columns |= {sensor.sensor_id: [0.0, 0.0] for sensor in SENSORS} | overrides
    table = pa.table({name: cells for name, cells in columns.items() if cells is not None})
    pq.write_table(table, scenario_path.with_name("readings.parquet"))


def test_round_trip_across_windows_and_row_groups(tmp_path, monkeypatch):
    monkeypatch.setattr(readings_file, "_BUFFERED_VALUES", 3000)
    series = np.random.default_rng(0).normal(size=(3, 15_000))
    series[0, :4] = np.nan, np.inf, -1e308, 5e-324
    events = (
        RadioOutage("7", 5, 10),
        SensorReboot("7", 20, 0, 0.5),
        WeakPath("7", 0, 9, ("a",), 0.6),
    )
    expected = ScenarioSettings(9, radio=RadioSettings(300, 4, loss=0.2), events=events)
    scenario = load_scenario(write_scenario(tmp_path, expected, SENSORS, START, series))
    assert (scenario.seed, scenario.radio, scenario.events) == (9, expected.radio, events)
    assert (scenario.start, scenario.row_count) == (START, 15_000)
    chunks = list(scenario.iterate_readings(["007", "a", "007"]))
    assert max(map(len, chunks)) <= readings_file.CHUNK_ROWS
    np.testing.assert_array_equal(np.vstack(chunks), series[[2, 0, 2]].T)


def test_an_appended_event_may_have_an_integer_link(scenario_path):
    with scenario_path.open("a") as file:
        file.write(OUTAGE + "link = 7\nstart = 1\nduration = 2.0\n")
    assert load_scenario(scenario_path).events == (RadioOutage("7", 1, 2),)


def test_the_budget_has_the_radio_specification_without_the_offset(scenario_path):
    specification = {"guard_ms": 3, "sensor_delay_ms": 50, "downlink_duty_cycle": 0.1}
    scenario_path.write_text(tomli_w.dumps({"radio": specification | {"timestamp_offset_ms": 0.6}}))
    radio = load_scenario(scenario_path).radio
    assert (radio.budget, radio.timestamp_offset_ms) == (RadioBudget(**specification), 0.6)


def test_nulls_and_integers_become_floats(scenario_path):
    replace_readings(scenario_path, a=[None, 3], **{"007": [None, None]})
    (chunk,) = load_scenario(scenario_path).iterate_readings(["a", "007"])
    np.testing.assert_array_equal(chunk, [[np.nan, np.nan], [3.0, np.nan]])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("seed = ", "not a valid scenario TOML"),
        ("seed = -1", "seed: .*got -1"),
        ("sede = 1", "unknown field `sede`"),
        ("[radio]\nloss = 1.0", r"radio\.loss: .*got 1\.0"),
        ("[radio]\nloss = nan", r"radio\.loss: .*got nan"),
        ("[radio]\nloss = '5%'", r"radio\.loss: .*got '5%'"),
        ("[radio]\nbytes_per_second = 10", "bytes_per_second must be at least .*got 10"),
        ("[radio]\nreorder = 1", r"radio\.reorder: .*got 1"),
        ("[radio]\npacket_overhead_bytes = 231", "must be at least 251, .*got 250"),
        ("[radio]\npacket_overhead_bytes = 220\nguard_ms = 50", "at least 253, .*got 250"),
        ("[radio]\nguard_ms = nan", r"guard_ms must be in \[0, 100\], got nan"),
        ("[radio]\ndownlink_duty_cycle = 0", "downlink_duty_cycle must be in .*got 0"),
        ("[radio]\nmax_packet_bytes = 4", "max_packet_bytes must be in .*got 4"),
        (WEAK_PATH + "sensors = ['a', 7]", r"events\[0\]\.sensors: '7' is not on link '7'"),
        ("[[events]]\ntype = 'flood'", r"events\[0\]\.type: .*got 'flood'"),
        (OUTAGE + "link = 7\nstart = 1", "missing required field `duration`"),
        (OUTAGE + "link = '07'\nstart = 1\nduration = 1", r"events\[0\]\.link: '07' is not in"),
        ("sensors = 'absent.csv'", r"absent\.csv: cannot read"),
        ("readings = 'sensors.csv'", r"sensors\.csv: cannot read the Parquet file"),
    ],
)
def test_invalid_settings_name_the_cause(scenario_path, text, message):
    scenario_path.write_text(text)
    with pytest.raises(InvalidInputError, match=message):
        load_scenario(scenario_path)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"a": None}, "expected one column 'a', got 0"),
        ({"a": ["1", "2"]}, "column 'a' must be numeric, got string"),
        ({"timestamp": [1, 2]}, "must have a timestamp type, got int64"),
        ({"timestamp": pa.array([0, 2], pa.timestamp("s"))}, "row 2: .*00:00:01 .*00:00:02"),
        ({"timestamp": pa.array([0, None], pa.timestamp("s"))}, "row 2: .*NaT"),
        ({"timestamp": pa.array([500, 1500], pa.timestamp("ms"))}, "row 1: .*whole seconds"),
        ({"timestamp": pa.array([-2, -1], pa.timestamp("s"))}, "1970 to 2099"),
    ],
)
def test_invalid_readings_name_the_cause(scenario_path, columns, message):
    replace_readings(scenario_path, **columns)
    with pytest.raises(InvalidInputError, match=rf"readings\.parquet: .*{message}"):
        load_scenario(scenario_path)


ASSIGNMENTS = st.builds(
    "{} = {}".format,
    st.sampled_from(["seed", "radio", "events", "type", "link", "loss", "start", '"a` - at `$.b"']),
    st.sampled_from(["-1", "0.5", "inf", "true", "[]", "[1]", "[{}]", "{}", "'x'", "2027-01-01"]),
)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.lists(ASSIGNMENTS | st.sampled_from(["[radio]", OUTAGE]), max_size=4))
def test_any_settings_are_parsed_or_refused(tmp_path_factory, lines):
    path = tmp_path_factory.getbasetemp() / "scenario.toml"
    path.write_text("\n".join(lines))
    with suppress(InvalidInputError):
        assert 0 <= read_settings(path).radio.loss < 1
