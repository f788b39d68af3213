from contextlib import suppress
from datetime import datetime
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from typer.testing import CliRunner

from rokstad.cli.main import app
from rokstad.errors import InvalidInputError
from rokstad.formats.scenario import load_scenario
from rokstad.importer.conversion import import_recordings
from rokstad.importer.error_bounds import propose_error_bound
from rokstad.importer.options import ConflictPolicy, DecimalSeparator, ImportOptions
from rokstad.importer.text_table import iterate_text_chunks
from rokstad.simulation.simulate import simulate_scenario
from rokstad.simulation.synthetic.generator import generate_scenario
from rokstad.simulation.synthetic.settings import FieldSettings

LOGGER_DIRECTORY = Path(__file__).parents[3] / "shared" / "data" / "logger-files"
CASE_DIRECTORY = Path(__file__).with_name("cases")
TOA5 = """"TOA5","Crest","CR1000","1","OS","CPU:a.CR1","2","Table1"
"TIMESTAMP","RECORD","Status","level","flow"
"TS","RN","","m","L/min"
"","","Smp","Avg","Avg"
"2024-03-13 23:45:00",7,"ok",1204.5,"NAN"
"2024-03-13 24:00:00",0,"ok",-2,0.25
"""
EXPECTED = {"level": [1204.5, -2.0], "flow": [None, 0.25]}


def import_paths(directory, paths, **options):
    """Return the result, and each sensor's values with None for a missing one."""
    result = import_recordings(paths, directory / "output", ImportOptions(**options))
    scenario = load_scenario(directory / "output")
    sensor_ids = [sensor.sensor_id for sensor in scenario.sensors]
    series = np.vstack(list(scenario.iterate_readings(sensor_ids))).T
    values = np.where(np.isnan(series), None, series).tolist()
    return result, dict(zip(sensor_ids, values, strict=True))


def import_texts(directory, *texts, **options):
    paths = [directory / f"input-{index}.csv" for index in range(len(texts))]
    for path, text in zip(paths, texts, strict=True):
        path.write_bytes(text.encode(options.get("encoding", "utf-8")))
    return import_paths(directory, paths, **options)


def format_rows(*rows, date="2024-03-13"):
    return "time,a\n" + "".join(f"{date} {row}\n" for row in rows)


@pytest.mark.parametrize(
    "text",
    [
        TOA5,
        TOA5 + TOA5,
        TOA5.replace('"', "").replace(",", "\t").replace("2024-03-13", "13/03/2024"),
        "\ufeffDam log;;\nExported;1.4.2024 08:00\n\nZeit;level;flow\n"
        "13.03.2024 23:45;1 204,5;\r\n14.03.2024 00:00;\N{MINUS SIGN}2;0,25\r\n;;\r\n",
        'Date,Time,level,flow\n3/13/24,11:45 PM,"1,204.5",-7999\n3/14/24,12:00 AM,-2,.25\n',
        "level,flow,at\n-2,2.5E-1,2024-03-14T01:00:00+01:00\n+1204.5,NA,2024-03-13T23:45Z\n",
        "Dato;Tid;level;flow\n13.03.2024;23.45;1.204,5;\n14.03.2024;00.00;-2;0,25\n",
        "timestamp,level,flow\n1710373500000,1204.5,\n1710374400000,-2,0.25\n",
        ",time,level,flow\n0,45364.98958333,1204.5,#N/A\n1,45365,-2,0.25\n",
        "time,sensor,value\n2024-03-13 23:45,level,1204.5\n"
        "2024-03-14 00:00,flow,0.25\n2024-03-14,level,-2\n",
    ],
)
def test_dialects_give_the_same_readings(tmp_path, text):
    result, values = import_texts(tmp_path, text)
    assert values == EXPECTED
    assert (result.start, result.interval_seconds) == ("2024-03-13T23:45:00Z", 900)


@pytest.mark.parametrize(
    ("names", "start", "expected", "note"),
    [
        ("toaci1.dat", "10:00", {"Level": [412.5, 413.5, 414.5]}, "'RECNBR'"),
        ("zone-in-header.csv", "13:00", {"Temp, C": [4.5, 5.5, 6.5]}, "zone UTC+01:00"),
        ("zone-column.txt", "06:30", {"1_00065": [4.1, 4.7, 5.3, 5.9]}, "'tz_cd'"),
        (
            "plus-7999.dat header-only.dat",
            "10:00",
            {"Level": [412.5, 413.5, 414.5, 415.5], "Weir": [4.2, None, None, 5.1]},
            "header-only.dat: skipped a table that has no data rows",
        ),
        (
            "cut-last-line.dat",
            "10:00",
            {"Level": [412.5, 413.5], "Weir": [4.2, 4.9]},
            "truncated row on line 7",
        ),
        (
            "header-changes.csv",
            "10:00",
            {"Level": [412.5, 413.5, 414.5, 415.5], "Weir": [4.2, 4.9, 5.2, 5.9]},
            "changed header on line 4",
        ),
        ("own-excel-export.csv", "00:00", {"007": [1, 2]}, "'state'"),
        (
            "well-a.csv well-b.csv",
            "10:00",
            {"PZ-1/LEVEL": [1810.5, 1811.5, 1812.5], "PZ-2/LEVEL": [320.5, 321.5, 322.5]},
            "milliseconds: 'ms'",
        ),
        ("row-counter-no.csv", "10:00", {"T1": [4.1, 4.12, 4.15]}, "record number: 'No'"),
        (
            "footer-with-comma.csv",
            "10:00",
            {"T1(oC)": [4.1, 4.12, 4.15], "T2(oC)": [5.2, 5.21, 5.19]},
            "text on line 5",
        ),
        (
            "summary-rows-between-headers.csv",
            "10:00",
            {"Depth m": [10.1, 10.2, 10.3, 10.4], "Temp C": [4.2, 4.3, 4.4, 4.5]},
            "fraction of the second: 'Time (Fract. Sec)'",
        ),
        ("compact-date.csv", "06:30", {"Level m": [101.25, 101.5, 101.75]}, "time: 'Stamp'"),
        ("diver-footer.csv", "10:00", {"Pressure[cm]": [1042.25, 1043.25]}, "text on line 6"),
        (
            "same-name-twice.csv",
            "08:00",
            {"Temp, C": [7.5, 5.5], "Temp, C (2)": [3.5, 4.5]},
            "another column named 'Temp, C'",
        ),
    ],
)
def test_instrument_exports(tmp_path, names, start, expected, note):
    result, values = import_paths(tmp_path, [CASE_DIRECTORY / name for name in names.split()])
    assert (values, result.start[11:]) == (expected, f"{start}:00Z")
    assert note in "\n".join(result.notes)


@pytest.mark.parametrize(
    "text",
    [
        (CASE_DIRECTORY / "units-below-calibration.csv").read_text(),
        "time,a,b\nGauge factor,0.12,1\nModel,VW,VW\nUnits:,kPa,Hz\n2024-03-13,1,2\n",
        "time,a,b\n# Calibrated\n,kPa,Hz\n2024-03-13,1,2\n",
    ],
)
def test_units_are_found_below_other_rows(tmp_path, text):
    import_texts(tmp_path, text)
    assert [sensor.unit for sensor in load_scenario(tmp_path / "output").sensors] == ["kPa", "Hz"]


@pytest.mark.parametrize(
    ("name", "cells", "is_sensor"),
    [
        ("Nr.", (7, 8, 9), False),
        ("Sample #", (3, 2, 1), False),
        ("ID", (1, 2, 3), False),
        ("NO", (12.5, 13.5, 11.5), True),
        ("tips", (1, 2, 3), True),
    ],
)
def test_a_row_counter_needs_its_name_and_its_values(tmp_path, name, cells, is_sensor):
    rows = [f"{cell},2024-03-{13 + index},5\n" for index, cell in enumerate(cells)]
    assert (name in import_texts(tmp_path, f"{name},time,a\n" + "".join(rows))[1]) == is_sensor


@pytest.mark.parametrize(
    ("metadata", "time_name"),
    [
        ("Date format,ISO,with dashes", "Time"),
        ("Time base,logger clock,not adjusted,see manual", "Time"),
        ("Exported by,Ola,Date,unknown", "Zeit"),
        ("Time base,logger clock", "Zeit"),
        ("Operator:,Ola,Nordmann", "Zeit"),
    ],
)
def test_a_header_is_told_from_metadata_by_the_rows_below_it(tmp_path, metadata, time_name):
    text = f"{metadata}\n{time_name},a,b\n2024-03-13,1,2\nEnd of file, 1 row, no errors\n"
    assert import_texts(tmp_path, text)[1] == {"a": [1], "b": [2]}
    concatenated = text + text.replace("03-13", "03-14")
    assert import_texts(tmp_path, concatenated)[1] == {"a": [1, 1], "b": [2, 2]}


def test_a_remark_between_records_renames_no_sensor(tmp_path):
    text = "time,a,b\n2024-03-13,1,2\n{}\n2024-03-14,3,4\n"
    with pytest.raises(InvalidInputError, match=r"line 3: .*--skip-invalid-rows"):
        import_texts(tmp_path, text.format("Time adjusted,by Ola"))
    _, values = import_texts(tmp_path, text.format("Time adjusted,by Ola"), skip_invalid_rows=True)
    assert values == {"a": [1, 3], "b": [2, 4]}
    with pytest.raises(InvalidInputError, match=r"line 3: .*'Zeit' is not a date"):
        import_texts(tmp_path, text.format("Zeit,b,a"))


@pytest.mark.parametrize("timezone", [None, "+05:00"])
@pytest.mark.parametrize(
    "text",
    [
        "Time (CET),a\n2024-03-13 10:00,1\n",
        "Date,Time [UTC +1],a\n2024-03-13,10:00,1\n",
        "time,a\nUTC+01:00,m\n2024-03-13 10:00,1\n",
        "time,a\n# Times are in CET\n2024-03-13 10:00,1\n",
        "time,UTC offset (h),a\n2024-03-13 10:00,+1,1\n",
        "time,a,tz\n2024-03-13 10:00,1,Europe/Oslo\n",
        format_rows("10:00 CET,1"),
        "Time zone,Europe/Oslo\n" + format_rows("10:00,1"),
        "WEST abutment\nUTC offset:\n+1\n" + format_rows("10:00,1"),
        "# All times are GMT+0100.\n" + format_rows("10:00,1"),
        format_rows("10:00,1") + "Timezone: MEZ\n",
    ],
)
def test_a_zone_is_read_wherever_the_file_states_it(tmp_path, text, timezone):
    result, values = import_texts(tmp_path, text, timezone=timezone)
    assert (result.start, values) == ("2024-03-13T09:00:00Z", {"a": [1]})


@pytest.mark.parametrize(
    "text",
    [
        "Time (CET/CEST),a\n2024-03-13 10:00,1\n",
        "Time (UTC+5.5),a\n2024-03-13 10:00,1\n",
        "time,tz_cd,a\n2024-03-13 10:00,CST,1\n",
        "Time zone: W. Europe Standard Time\n" + format_rows("10:00,1"),
        "UTC offset (minutes): -300\n" + format_rows("10:00,1"),
        "Exported 2024-04-01 08:00 CEST\n" + format_rows("10:00,1"),
    ],
)
def test_an_ambiguous_zone_needs_the_option(tmp_path, text):
    with pytest.raises(InvalidInputError, match="pass --timezone"):
        import_texts(tmp_path, text)
    assert import_texts(tmp_path, text, timezone="Europe/Oslo")[0].start == "2024-03-13T09:00:00Z"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (
            format_rows("10:00,1") + "b,c,d,a,time\n5,6,7,2,2024-03-13 10:01\n",
            {"a": [1, 2], "b": [None, 5], "c": [None, 6], "d": [None, 7]},
        ),
        ("Zeit;a\n13.03.2024;1\nZeit;b\n14.03.2024;2\n", {"a": [1, None], "b": [None, 2]}),
        ("time,1,2\n1710373500,5,6\ntime,2,1\n1710373501,7,8\n", {"1": [5, 8], "2": [6, 7]}),
        (
            TOA5 + TOA5.replace("Crest", "Toe"),
            {f"{site}/{name}": EXPECTED[name] for site in ("Crest", "Toe") for name in EXPECTED},
        ),
        (TOA5[: TOA5.index('"2024')].replace("level", "old") + TOA5, EXPECTED),
        (
            "time,a\n,m\n2024-03-13,1\ntime,a\n,cm\n2024-03-14,100\n",
            {"a (m)": [1, None], "a (cm)": [None, 100]},
        ),
        ("time CEST,a\n2024-10-27 02:00,1\ntime CET,a\n2024-10-27 02:00,2\n", {"a": [1, 2]}),
    ],
)
def test_each_header_applies_to_the_rows_below_it(tmp_path, text, expected):
    assert import_texts(tmp_path, text)[1] == expected


@pytest.mark.parametrize("name", ["plus-7999.dat", "header-changes.csv", "well-a.csv"])
def test_no_truncation_of_the_last_line_gives_a_wrong_reading(tmp_path, name):
    text = (CASE_DIRECTORY / name).read_text().rstrip()
    expected_result, expected = import_texts(tmp_path, text + "\n")
    for length in range(text.rindex("\n") + 1, len(text)):
        result, values = import_texts(tmp_path, text[:length])
        assert result.start == expected_result.start
        for sensor_id, series in expected.items():
            assert values[sensor_id] in (series, series[:-1], [*series[:-1], None])


def test_a_complete_last_line_needs_no_line_break(tmp_path):
    assert import_texts(tmp_path, format_rows("10:00,1.5", "10:01,2.5")[:-1])[1] == {
        "a": [1.5, 2.5]
    }


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (format_rows("10:00,4.5", "10:01,9999"), [4.5, None]),
        (format_rows("10:00,7998", "10:01,7999"), [7998, 7999]),
        (TOA5.replace("1204.5", "7999").replace(",-2,", ",7990,"), [None, 7990]),
        (TOA5.replace("1204.5", "7999").replace(",-2,", ",8001,"), [7999, 8001]),
        (TOA5.replace("1204.5", '"INF"'), [None, -2]),
    ],
)
def test_an_overflow_code_is_a_reading_only_within_the_range_of_its_column(
    tmp_path, text, expected
):
    assert next(iter(import_texts(tmp_path, text)[1].values())) == expected


@pytest.mark.parametrize(
    ("texts", "expected_ids"),
    [
        (["time,a,a,a (2)\n2024-03-13,1,2,3\n"], ["a", "a (3)", "a (2)"]),
        (["time,site_no,a\n2024-03-13,01,1\n2024-03-14,02,2\n"], ["01/a", "02/a"]),
        (
            ["time,site,sensor,value\n2024-03-13,x,a,1\n2024-03-13,y,a,2\n2024-03-13,y,b,3\n"],
            ["a (x)", "a (y)", "b"],
        ),
        (["time,sensor,value,unit\n2024-03-13,a,1,m\n2024-03-14,a,2,cm\n"], ["a (m)", "a (cm)"]),
        (["time,sensor,value\n2024-03-13,'-a,1\n2024-03-13,'b,2\n"], ["-a", "'b"]),
    ],
)
def test_different_instruments_get_different_ids(tmp_path, texts, expected_ids):
    assert list(import_texts(tmp_path, *texts)[1]) == expected_ids


@pytest.mark.parametrize(("name", "cell"), [("ms", "500"), ("Time (Fract. Sec)", "0.5")])
def test_a_fraction_of_the_second_is_part_of_the_time(tmp_path, name, cell):
    text = f"Date,Time,{name},a\n2024/03/13,10:00:00,0,1\n2024/03/13,10:00:00,{cell},2\n"
    result, values = import_texts(tmp_path, text)
    assert (result.interval_seconds, values) == (0.5, {"a": [1, 2]})


def test_a_date_format_may_include_the_clock_time(tmp_path):
    paths = [CASE_DIRECTORY / "compact-date.csv"]
    result, _ = import_paths(tmp_path, paths, time_column="Stamp", date_format="%Y%m%d_%H%M")
    assert (result.start, result.row_count) == ("2024-05-02T06:30:00Z", 3)


def test_the_command_reports_what_it_skipped_and_assumed(tmp_path):
    (tmp_path / "crest.dat").write_text(TOA5.replace('"NAN"', "-7999"))
    arguments = ["import", str(tmp_path / "crest.dat"), "--output", str(tmp_path)]
    output = CliRunner().invoke(app, arguments).stdout
    for text in ("'RECORD'", "'Status'", "-7999", "as UTC", "every 900 s", "one row per second"):
        assert text in output
    assert [sensor.unit for sensor in load_scenario(tmp_path).sensors] == ["m", "L/min"]


def test_field_stores_false_timestamps_only_with_consent(tmp_path):
    import_texts(tmp_path, TOA5)
    arguments = ["field", f"{tmp_path}/output", f"--cluster={tmp_path}", f"--output={tmp_path}/run"]
    assert "900 s apart" in str(CliRunner().invoke(app, arguments).exception)
    # With consent, the command proceeds to the cluster directory, which is empty.
    error = CliRunner().invoke(app, [*arguments, "--allow-false-timestamps"]).exception
    assert isinstance(error, InvalidInputError) and "900 s apart" not in str(error)


def test_keep_interval_gives_each_reading_its_recorded_second(tmp_path):
    text = "time,a,b\n" + "".join(
        f"2024-03-13 10:{clock},{cells}\n"
        for clock, cells in [
            ("00:00", "1,"),
            ("00:07", ",5"),
            ("01:00", "2,"),
            ("02:00", "3,"),
            ("02:07", ",6"),
        ]
    )
    result, values = import_texts(tmp_path, text, keep_interval=True)
    assert (result.start, result.interval_seconds) == ("2024-03-13T10:00:00Z", 1)
    samples = [{row: value for row, value in enumerate(each) if value} for each in values.values()]
    assert samples == [{0: 1, 60: 2, 120: 3}, {7: 5, 127: 6}]
    sensors = load_scenario(tmp_path / "output").sensors
    assert [sensor.interval_seconds for sensor in sensors] == [60, 120]
    with pytest.raises(InvalidInputError, match="the first with --end 2023-03-03"):
        import_texts(tmp_path, "time,a\n2020-01-01,1\n2024-01-01,2\n", keep_interval=True)


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (np.linspace(0.31, 0.36, 500), 0.0002),
        (np.append(np.linspace(0.31, 0.36, 500), [900, np.nan, np.inf]), 0.0002),
        (np.linspace(2.10, 2.14, 500).round(2), 0.005),
        (np.linspace(0, 5000, 500), 0.05),
        ([0.003, 0.003], 0.00001),
        ([-1e308, 1e308], 0.05),
        ([0, np.nan], 0.05),
    ],
)
def test_the_proposed_bound_follows_range_and_resolution(values, expected):
    assert propose_error_bound(np.array(values)) == expected


def test_a_small_signal_keeps_its_detail_through_a_simulation(tmp_path):
    samples = np.linspace(0.31, 0.36, 51).round(3)
    import_texts(
        tmp_path, format_rows(*(f"10:{row:02d},{value}" for row, value in enumerate(samples)))
    )
    simulate_scenario(load_scenario(tmp_path / "output"), tmp_path / "run")
    delivered = pq.read_table(tmp_path / "run" / "delivered.parquet")
    np.testing.assert_allclose(delivered["value"], samples, rtol=0, atol=0.0005)


def test_long_parquet_keeps_ids_and_zones(tmp_path):
    times = pa.array([datetime(2024, 1, 1, 0, 0, second) for second in (0, 0, 1)])
    table = {
        "at": times.cast(pa.timestamp("ns", "Europe/Oslo")),
        "sensor_id": pa.array(["007", "7", "007"]).dictionary_encode(),
        "value": [0.1, 2.0, None],
    }
    pq.write_table(pa.table(table), tmp_path / "long.parquet")
    result, values = import_paths(tmp_path, [tmp_path / "long.parquet"])
    assert values == {"007": [0.1, None], "7": [2.0, None]}
    assert result.start == "2024-01-01T00:00:00Z"


def test_parquet_page_that_fails_its_checksum_is_refused(tmp_path):
    import_texts(tmp_path, "timestamp,a\n2024-01-01T00:00:00,1.2345\n2024-01-01T00:00:01,2\n")
    path = tmp_path / "output/readings.parquet"
    original, damaged = (np.float64(value).tobytes() for value in (1.2345, 5.4321))
    path.write_bytes(path.read_bytes().replace(original, damaged))
    with pytest.raises(InvalidInputError, match="CRC"):
        list(load_scenario(tmp_path / "output").iterate_readings(["a"]))
    with pytest.raises(InvalidInputError, match="CRC"):
        import_paths(tmp_path / "second", [path])


def test_files_merge_by_station_and_column(tmp_path):
    _, values = import_texts(tmp_path, TOA5, TOA5.replace("Crest", "Toe"), TOA5.replace("NAN", "9"))
    assert values["Crest/flow"] == [9.0, 0.25] and values["Toe/flow"] == [None, 0.25]


def test_gaps_jitter_and_unordered_rows_are_aligned(tmp_path):
    text = format_rows("00:05:00,6", "00:00:01,1", "00:01:00,2", "00:01:58,3", "00:03:00,4")
    result, values = import_texts(tmp_path, text)
    assert values == {"a": [1, 2, 3, 4, None, 6]}
    assert result.start == "2024-03-13T00:00:00Z"
    assert "moved readings to the nearest row: 2" in result.notes


@pytest.mark.parametrize("direction", [1, -1])
def test_row_order_resolves_the_repeated_hour(tmp_path, direction):
    rows = ["01:30,1", "02:00,2", "02:30,3", "02:00,4", "02:30,5", "03:00,6"][::direction]
    text = format_rows(*rows, date="2024-10-27")
    result, values = import_texts(tmp_path, text, timezone="Europe/Oslo")
    assert values == {"a": [1, 2, 3, 4, 5, 6]} and result.start == "2024-10-26T23:30:00Z"


@pytest.mark.parametrize(
    ("text", "message", "options", "expected"),
    [
        (
            "time,a\n01/02/2024,1\n01/03/2024,2\n01/05/2024,3\n",
            "line 2: .*'01/02/2024' is ambiguous; pass --date-format",
            {"date_format": "%m/%d/%Y"},
            [1, 2, None, 3],
        ),
        (
            format_rows('00:00,"1,234"'),
            "'1,234' is ambiguous; pass --decimal",
            {"decimal": DecimalSeparator.COMMA},
            [1.234],
        ),
        (
            format_rows("00:00,1", "00:01,ERR"),
            "line 3: column 'a': 'ERR' is not a number.*--missing",
            {"missing": ("ERR",)},
            [1, None],
        ),
        (
            format_rows("00:00,1", "00:00,2"),
            r"1\.0 \(.*line 2\) and 2\.0 \(.*line 3\); pass --on-conflict",
            {"on_conflict": ConflictPolicy.LAST},
            [2],
        ),
        (
            format_rows("00:00,1") + "Total,1\n",
            "line 3: .*'Total' is not a date.*--skip-invalid-rows",
            {"skip_invalid_rows": True},
            [1],
        ),
        (
            format_rows("00:00,1", "00:15,2", "00:30,3") + "1990-01-01 00:00,4\n",
            "longest gap is from 1990.*--start",
            {"start": "2024-01-01"},
            [1, 2, 3],
        ),
    ],
)
def test_an_error_names_the_option_that_resolves_it(tmp_path, text, message, options, expected):
    with pytest.raises(InvalidInputError, match=message):
        import_texts(tmp_path, text)
    assert import_texts(tmp_path, text, **options)[1] == {"a": expected}


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        ("", {}, "no header"),
        ("2024-03-13 00:00,1\n2024-03-13 00:01,2\n", {}, "no header"),
        ("time,a\n", {}, "no data rows"),
        ("time,a\n2024010112,1\n", {}, "YYYYMMDDHH or Unix seconds"),
        ("time;a;b\n2024-01-01;1,5;1.234\n", {}, "'1.234' is ambiguous"),
        (format_rows("00:00,1,5"), {}, "line 2: the header has 2 cells"),
        (format_rows("02:30,1", date="2024-03-31"), {"timezone": "Europe/Oslo"}, "does not exist"),
        (format_rows("02:30,1", date="2024-10-27"), {"timezone": "Europe/Oslo"}, "occurs twice"),
        (TOA5, {"date_format": "%Y-%m-%d %H:%M%z"}, "must have no zone"),
        (TOA5, {"timezone": "Oslo"}, "--timezone must be"),
        (TOA5, {"timezone": "__init__/x"}, "--timezone must be"),
        (TOA5, {"value_column": "depth"}, "no column 'depth'"),
    ],
)
def test_invalid_recordings_are_refused(tmp_path, text, options, message):
    with pytest.raises(InvalidInputError, match=message):
        import_texts(tmp_path, text, **options)


@pytest.mark.parametrize("name", ["scenario.toml", "sensors.csv", "readings.parquet"])
def test_import_and_generate_overwrite_no_file_of_the_user(tmp_path, name):
    path = tmp_path / "output" / name
    path.parent.mkdir()
    path.write_text("original")
    with pytest.raises(InvalidInputError, match="would overwrite"):
        import_texts(tmp_path, TOA5)
    with pytest.raises(InvalidInputError, match="would overwrite"):
        generate_scenario(path.parent, FieldSettings(sensor_count=2, duration=10))
    assert list(path.parent.iterdir()) == [path] and path.read_text() == "original"


def test_an_inventory_supplies_links_and_is_not_overwritten(tmp_path):
    inventory_path = tmp_path / "inventory.csv"
    inventory_path.write_text("sensor_id,dam,link,kind\nflow,d,east,seepage\nnivå,d,west,level\n")
    text = TOA5.replace("level", "nivå")
    import_texts(tmp_path, text, sensors=inventory_path, encoding="cp1252")
    sensors = load_scenario(tmp_path / "output").sensors
    assert {sensor.sensor_id: sensor.link for sensor in sensors} == {"nivå": "west", "flow": "east"}
    with pytest.raises(InvalidInputError, match="would overwrite"):
        import_texts(tmp_path, text, sensors=tmp_path / "output" / "sensors.csv")


@pytest.mark.skipif(not LOGGER_DIRECTORY.exists(), reason="the shared logger files are absent")
@pytest.mark.parametrize(
    ("name", "row_count", "sensor_id", "row", "expected"),
    [
        ("toa5-soil-record-resets.dat", 399, "TerosC(1,1)", 398, 2940.15),
        ("toa5-spreadsheet-resaved.dat", 600, "shf_Avg", 599, -0.271),
        ("toa5-waterlevel-duplicates.dat", 3196, "Resistivity600", 139, 6190.9),
    ],
)
def test_real_logger_files(tmp_path, name, row_count, sensor_id, row, expected):
    result, values = import_paths(tmp_path, [LOGGER_DIRECTORY / name])
    assert (result.row_count, values[sensor_id][row]) == (row_count, expected)


FRAGMENTS = st.sampled_from([*',;"\n\t\0.:-/ 9e', "", "inf", "1e999", "+19", "sensor", "٣"])


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.lists(st.tuples(st.integers(0, len(TOA5)), st.integers(0, 8), FRAGMENTS), max_size=4))
def test_a_corrupt_recording_is_imported_or_refused(tmp_path_factory, edits):
    text = TOA5
    for offset, length, fragment in edits:
        text = text[:offset] + fragment + text[offset + length :]
    with suppress(InvalidInputError):
        result, values = import_texts(tmp_path_factory.getbasetemp(), text)
        assert {len(series) for series in values.values()} == {result.row_count}


@settings(max_examples=200, derandomize=True, deadline=None)
@given(
    st.sampled_from(["", "\ufeff", "Title\n\n", '"Two\nlines"\r\n', "Title\r"]),
    st.lists(
        st.sampled_from(["1", "1", ",", '"', '""', " ", "\n", "\r\n", "\r", "\ntime,a"]), max_size=6
    ),
)
def test_regular_files_are_read_like_irregular_ones(tmp_path_factory, preamble, pieces):
    path = tmp_path_factory.getbasetemp() / "regular.csv"

    def read_cells(ending):
        rows = format_rows("10:00,1", "10:01," + "".join(pieces), "10:02,3")
        path.write_bytes((preamble + rows + ending).encode())
        try:
            tables = list(iterate_text_chunks(path, ImportOptions(), lambda _: None))
        except InvalidInputError as error:
            return str(error)
        cells = [column.cells.to_pylist() for table in tables for column in table.columns]
        return cells, [(table.line_numbers.tolist(), table.notes) for table in tables]

    # A last line of one space makes the file irregular, and changes nothing else.
    assert read_cells("") == read_cells(" ")
