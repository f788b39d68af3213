"""No guess changes the sensor or the time of a reading."""

import re
import shlex
from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from rokstad.errors import InvalidInputError
from rokstad.importer.conversion import import_recordings
from rokstad.importer.options import ImportOptions, SpellingPolicy

FIRST, SECOND = "2024-03-13 15:00", "2024-03-13 16:00"
ONE_SERIES = [{FIRST: 1.5, SECOND: 2.5}]
TWO_SERIES = [{FIRST: 1.5}, {SECOND: 2.5}]


@pytest.fixture
def import_series(tmp_path):
    """Return a function that imports texts, and returns {UTC time: value} for each sensor."""

    def import_texts(*texts, **options):
        paths = [tmp_path / f"{index}.csv" for index in range(len(texts))]
        for path, text in zip(paths, texts, strict=True):
            path.write_text(text)
        result = import_recordings(paths, tmp_path / "output", ImportOptions(**options))
        start, step = datetime.fromisoformat(result.start), timedelta(0, result.interval_seconds)
        return [
            {
                f"{start + row * step:%Y-%m-%d %H:%M}": value
                for row, value in enumerate(column.to_pylist())
                if not np.isnan(value)
            }
            for column in pq.read_table(tmp_path / "output/readings.parquet").columns[1:]
        ]

    return import_texts


@pytest.mark.parametrize(
    "preamble",
    [
        "Site: R\nWell: {}",
        "Site,R,Well no.,{}",
        "Site:,,Well:,{}",
        "Location: R\nBorehole: {}",
        "Site: R\nBore ID: {}",
    ],
)
def test_every_label_above_a_table_separates_series(import_series, preamble):
    texts = [
        f"{preamble.format(name)}\ntime,a\n{row}\n"
        for name, row in (("P1", f"{FIRST},1.5"), ("P2", f"{SECOND},2.5"))
    ]
    assert import_series(*texts) == import_series("".join(texts)) == TWO_SERIES


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("Site: R\ntime,station,parameter,value", "P{},Level"),
        ("time,site,station,Level", "R,{}"),
        ("time,Point ID,Level", "{}"),
        ("time,Well name,Level", "P{}"),
        ("time,device_id,Level", "{}"),
        ("time,instrument,parameter,result", "P,p{}"),
        ("time,sensor,channel,value", "P,{}"),
        ("time,sensor_id,value", "US/PZ-{}"),
    ],
)
def test_every_label_column_separates_series(import_series, header, cells):
    text = f"{header}\n{FIRST},{cells.format(1)},1.5\n{SECOND},{cells.format(2)},2.5\n"
    assert import_series(text) == TWO_SERIES


@pytest.mark.parametrize("sensor_id", ["PDT", "Europe/Oslo", "TS", "TOA5", "Unit"])
def test_a_sensor_id_has_no_other_meaning(import_series, sensor_id):
    text = f"tag,time,value\n{sensor_id},{FIRST},1.5\n{sensor_id},{SECOND},2.5\n"
    assert import_series(text) == [{FIRST: 1.5, SECOND: 2.5}]
    assert import_series(f"tag,time,value\n{sensor_id},1710342000,1.5\n") == [{FIRST: 1.5}]


@pytest.mark.parametrize(
    ("names", "cells"),
    [
        ("Date,Time,Time zone", "2024-03-13,16:00,CET"),
        ("Date,Time,AM/PM", "2024-03-13,3:00,PM"),
        ("Timestamp,", "2024-03-13 3:00,p.m."),
        ("Date,Time", "2024-03-13 00:00:00,15:00"),
        ("Date (Y-M-D),Time (HH:MM)", "2024-03-13,15:00"),
        ("Date,Time", "45364,15:00"),
        ("Date,Time", "20240313,15:00"),
        ("Time", "20240313 1500"),
        ("Time", "20240313T150000"),
    ],
)
def test_the_time_comes_from_the_columns_that_name_it(import_series, names, cells):
    assert import_series(f"{names},a\n{cells},1.5\n") == [{FIRST: 1.5}]


@pytest.mark.parametrize(
    ("header", "cells", "options"),
    [
        ("Date,Time", "2024-03-13,1500", {"time_column": "Time"}),
        ("Date,Visit", "2024-03-13,15:00", {"time_column": "Visit"}),
        ("Date,Fill time", "2024-03-14,1:25", {"exclude": ("Fill time",), "timezone": "+09:00"}),
        ("Date,Fill time,Time", "2024-03-13,1:25,15:00", {"time_column": "Time"}),
        ("Date,Fill time,Time", "2024-03-13,1:25,15:00", {"exclude": ("Fill time",)}),
        ("Date installed,timestamp", "2020-01-20,1710342000", {"time_column": "timestamp"}),
        ("Timestamp,Time", "2024-03-13 00:00:00,15:00", {"time_column": "Time"}),
        ("Date,Time", "130324,15:00", {"date_format": "%d%m%y"}),
        ("time", "2024031315", {"date_format": "%Y%m%d%H"}),
        ("time,z", f"{SECOND},Europe/Oslo", {"timezone": "+01:00"}),
        ("Time zone: UTC+1 without DST\ntime", SECOND, {"timezone": "+01:00"}),
        ("Sent,Taken", f"{SECOND},{FIRST}", {"time_column": "Taken"}),
        ("time", "24.03.13 15:00", {"date_format": "%y.%m.%d"}),
        ("time,type", f"{SECOND},PDT", {"timezone": "+01:00"}),
        ("time,drift", f"{SECOND},+00:05", {"timezone": "+01:00"}),
        ("time (cet)", SECOND, {"timezone": "+01:00"}),
        ("Station WEST time\ntime", FIRST, {"timezone": "UTC"}),
        ("Date,Start time", "2024-03-13,15.00", {"time_column": "Start time"}),
        ("Time (not UTC)", SECOND, {"timezone": "+01:00"}),
        ("Time series of the WEST abutment\ntime", FIRST, {"timezone": "UTC"}),
        ("WET WELL LEVEL, REAL-TIME DATA\ntime", SECOND, {"timezone": "+01:00"}),
        ("Times are local and not UTC\ntime", SECOND, {"timezone": "+01:00"}),
        ("Computer time zone: UTC\ntime", SECOND, {"timezone": "+01:00"}),
        ("Time zone: UTC+2 in summer\ntime", SECOND, {"timezone": "+01:00"}),
    ],
)
def test_an_ambiguous_time_needs_an_option(import_series, header, cells, options):
    text = f"{header},a\n{cells},1.5\n"
    with pytest.raises(InvalidInputError, match="--" + next(iter(options)).replace("_", "-")):
        import_series(text)
    assert import_series(text, **options) == [{FIRST: 1.5}]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("Date,Time,a\n2024-03-13,15:00-16:00,1\n", "may be a period"),
        ("time,a\n2024-03-13 08:00-09:00,1\n2024-03-14 08:00-09:00,2\n", "may be a period"),
        (f"time,a\n{FIRST},1\nTime zone: CET\n{SECOND},2\n", "line 3: .*or zone"),
        ("Date,Time,Shift,a\n2024-03-13,3:00,PM,1\n", "may be part of the time"),
        ("Date,Time,a,Time of b,b\n2024-03-13,10.00,1,10.20,2\n", "'Time of b'.*may be the time"),
        (f"time,Side,a\n{FIRST},NA,1\n{SECOND},NB,2\n", "'NB' is no number, and may be another"),
        ("Date,HH,MM,a\n2024-03-13,10,30,1\n", "'HH'.*may be the clock time"),
        (f"time,a\n{FIRST},1\nPZ-2\n{SECOND},2\n", "line 3: .*another series"),
        (f"time,station,a\n{FIRST},x,1\n{SECOND},,2\n{FIRST},y,3\n", "line 3: .*every row"),
        (f"Well: P1\ntime,a\n{FIRST},1\nWell: P2\n{SECOND},2\n", "line 4: .*another series"),
        (f'time,a,note\n{FIRST},1,"\n{SECOND},2,"\n', "line 2: .*ditto mark"),
        (f'time,tag,value\n{FIRST},x,1\n{SECOND},"""",2\n', "line 3: .*not a sensor id"),
    ],
)
def test_an_ambiguous_file_is_refused_with_its_cause(import_series, text, message):
    with pytest.raises(InvalidInputError, match=message):
        import_series(text)


@pytest.mark.parametrize("time", ["T07:00-08:00", " 07:00:00-08:00"])
def test_the_offset_of_a_timestamp_outranks_the_option(import_series, time):
    assert import_series(f"time,a\n2024-03-13{time},1.5\n", timezone="CET") == [{FIRST: 1.5}]


def format_autumn_rows(rows):
    return "time,a\n" + "".join(f"2024-10-27 {row}\n" for row in rows.split())


@pytest.mark.parametrize(
    "rows",
    [
        "01:50,0 02:00,1 02:10,2 02:10,2 02:20,3",
        "01:50,0 02:00,1 02:10,2 02:20,3 02:10,2 02:20,3 02:30,4",
        "01:40,0 01:50,0 02:00,1 02:20,3 02:10,2",
        "00:00,0 01:00,1 02:00,2 02:00,2",
    ],
)
def test_a_duplicate_or_unordered_row_is_no_clock_change(import_series, rows):
    with pytest.raises(InvalidInputError, match="occurs twice"):
        import_series(format_autumn_rows(rows), timezone="Europe/Oslo")


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ("01:00,0 02:00,1 02:00,1 02:00,2 03:00,3", [0, 1, 2, 3]),
        ("01:50,0 02:00,1 02:10,2 02:20,3 02:00,4", [0, 1, 2, 3, 4]),
        ("01:00,1 02:00,1 02:00,1 03:00,1", [1, 1, 1, 1]),
    ],
)
def test_a_clock_change_is_found_among_equal_rows(import_series, rows, expected):
    (series,) = import_series(format_autumn_rows(rows), timezone="Europe/Oslo")
    assert list(series.values()) == expected


def test_each_concatenated_file_may_have_a_byte_order_mark(import_series):
    table = '\ufeff"TOA5","{}"\n"TIMESTAMP","a"\n"TS","m"\n"","Smp"\n"{}",{}\n'
    text = table.format("North", FIRST, 1.5) + table.format("South", SECOND, 2.5)
    assert import_series(text) == TWO_SERIES
    text = f"tag,time,value\nx,{FIRST},1.5\n\ufeffx,{SECOND},2.5\n"
    assert import_series(text) == [{FIRST: 1.5, SECOND: 2.5}]


def test_a_removed_column_shifts_no_values(import_series):
    text = f"time,a,b\n2024-03-13 14:00,1,5\n{FIRST},6\n{SECOND},2,7\n"
    with pytest.raises(InvalidInputError, match=r"line 3: .*--pad-short-rows"):
        import_series(text)
    assert list(map(len, import_series(text, pad_short_rows=True))) == [3, 2]
    text = f"time,a,comment\n{FIRST},1.5\n{SECOND},2.5,rain\n"
    assert import_series(text) == ONE_SERIES


@pytest.mark.parametrize(("name", "offset"), [("time (CET)", ""), ("time", "+01:00")])
def test_start_is_in_the_zone_of_the_file(import_series, name, offset):
    text = f"{name},a\n{FIRST}{offset},1.5\n{SECOND}{offset},2.5\n"
    assert import_series(text, start=SECOND) == [{FIRST: 2.5}]
    with pytest.raises(InvalidInputError, match="several zones"):
        import_series(text, f"time,b\n{FIRST}Z,1\n", start=SECOND)
    with pytest.raises(InvalidInputError, match="clock time before its offset"):
        import_series(text, start="2024-03-13+01:00")


def test_a_selected_timestamp_at_midnight_has_no_clock_column(import_series):
    text = "Timestamp,Time,a\n2024-03-13 00:00:00,15:00,1.5\n"
    assert import_series(text, time_column="Timestamp") == [{"2024-03-13 00:00": 1.5}]


@pytest.mark.parametrize("name", ["timestamp", "Date"])
def test_a_long_table_may_begin_at_midnight(import_series, name):
    text = f"{name},time,sensor_id,value\n" + "".join(
        f"2024-03-13 0{hour}:00:00,0{hour}:00,P{index},{hour}\n"
        for hour in range(2)
        for index in range(25)
    )
    expected = [{"2024-03-13 00:00": 0, "2024-03-13 01:00": 1}] * 25
    assert import_series(text, time_column=name) == expected


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("DateTimeUTC", FIRST),
        ("DateTimeCET", SECOND),
        ("Start time UTC", FIRST),
        ("Timestamp (ISO 8601 UTC)", FIRST),
        ("Dato,Klokke", "2024-03-13,15:00"),
        ("Date,UTC", "2024-03-13,15:00"),
        ("Date,CET", "2024-03-13,16:00"),
    ],
)
def test_an_unambiguous_time_needs_no_option(import_series, header, cells):
    assert import_series(f"{header},a\n{cells},1.5\n") == [{FIRST: 1.5}]


def test_a_regional_zone_without_summer_time_is_refused(import_series):
    with pytest.raises(InvalidInputError, match="--timezone"):
        import_series(f"Time zone: Europe/Oslo (no DST)\ntime,a\n{FIRST},1\n")


def parse_remedies(error):
    """Return the options that the first line of `error` gives for two sensors, and for one."""
    match = re.search(r"pass (.*?) if it is,.* or else --exclude (.*)", str(error.value))
    return tuple(shlex.split(match[1])[1::2]), tuple(shlex.split(match[2]))


def assert_options_decide(import_series, *texts):
    with pytest.raises(InvalidInputError, match="may be another sensor") as error:
        import_series(*texts)
    sensor_columns, exclude = parse_remedies(error)
    assert import_series(*texts, sensor_columns=sensor_columns) == TWO_SERIES
    assert import_series(*texts, exclude=exclude) == ONE_SERIES


@pytest.mark.parametrize(
    "line",
    ["Anchor: A{}", "Anchor,A{}", "Anchor no.: {}", "Depth: {}.5", "S/N: {}", "Dam log {}", "P{}"],
)
def test_a_header_line_that_differs_needs_an_option(import_series, line):
    rows = (f"{FIRST},1.5", f"{SECOND},2.5")
    texts = [f"{line.format(index)}\nSite: R\ntime,a\n{row}\n" for index, row in enumerate(rows)]
    assert_options_decide(import_series, *texts)
    assert_options_decide(import_series, "".join(texts))


def test_another_logger_at_a_campbell_station_needs_an_option(import_series):
    table = '"TOA5","Crest","CR6","{}"\n"TIMESTAMP","a"\n"TS","m"\n"","Smp"\n"{}",{}\n'
    assert_options_decide(import_series, table.format(1, FIRST, 1.5), table.format(2, SECOND, 2.5))


@pytest.mark.parametrize("line", ["Exported 2024-04-0{} 08:00", "Comment: {}", "Mean: {}.5"])
def test_times_comments_and_statistics_may_differ_between_files(import_series, line):
    rows = (f"{FIRST},1.5", f"{SECOND},2.5")
    texts = [f"{line.format(index)}\ntime,a\n{row}\n" for index, row in enumerate(rows, 1)]
    assert import_series(*texts) == ONE_SERIES


@pytest.mark.parametrize(
    ("header", "first", "second"),
    [
        ("Abutment,Level", "left", "right"),
        ("Well,Level", "Wet", "Dry"),
        ("Drain,Level", "muddy", "silty"),
        ("Well,Level", "1", "2"),
        ("Anchor no.,Load", "7", "12"),
        ("Anchor,Value", "1", "2"),
        ("Channel,Level", "1.1", "1.2"),
        ("Unit,Level (m)", "left", "right"),
        (",Level", "left", "right"),
        ("tag,depth,value", "T,1.5", "T,2.5"),
        ("sensor_id,channel,value", "P,1", "P,2"),
        ("sensor_id,type,value", "P,level", "P,flow"),
    ],
)
def test_a_varying_column_without_a_role_needs_an_option(import_series, header, first, second):
    header, rows = f"time,{header}\n", (f"{FIRST},{first},1.5\n", f"{SECOND},{second},2.5\n")
    assert_options_decide(import_series, header + "".join(rows))
    assert_options_decide(import_series, *(header + row for row in rows))


def test_a_refusal_lists_every_ambiguous_column_and_the_mapping(import_series):
    text = f"No,time,Side,Gauge,Level,Dam\n1,{FIRST},left,3,1.5,R\n2,{SECOND},right,4,2.5,R\n"
    with pytest.raises(InvalidInputError) as error:
        import_series(text)
    side, gauge, *mapping = str(error.value).splitlines()
    assert "line 3: column 'Side'" in side and "--include" not in side
    assert "--include Gauge if it has readings" in gauge
    assert mapping == [
        "columns:",
        "  time: 'time'",
        "  readings: 'Level'",
        "  skipped, constant for each sensor: 'Dam'",
        "  skipped, record number: 'No'",
        "  ambiguous: 'Side', 'Gauge'",
    ]
    series = import_series(text, exclude=("side",), include=("gauge",))
    assert series == [{FIRST: 3, SECOND: 4}, *ONE_SERIES]


@pytest.mark.parametrize(
    "column",
    ["Quality,0,192", "Level_QC,1,4", "LevelFlag,0.0,1.0", "Level_cd,P,A", "Comment,,rain", "b,,"],
)
def test_quality_codes_comments_and_empty_columns_are_no_sensors(import_series, column):
    name, first, second = column.split(",")
    text = f"time,Level,{name}\n{FIRST},1.5,{first}\n{SECOND},2.5,{second}\n"
    assert import_series(text) == ONE_SERIES


@pytest.mark.parametrize("name", ["station", "Side"])
def test_unicode_forms_of_one_text_are_one_sensor(import_series, name):
    text = f"time,{name},a\n{FIRST},\u00c5s,1.5\n{SECOND},A\u030as,2.5\n"
    assert import_series(text) == ONE_SERIES


def test_a_measured_quality_and_a_failed_instrument_are_sensors(import_series):
    text = f"time,Signal quality,b\n{FIRST},1.5,NAN\n{SECOND},2.5,NAN\n"
    assert import_series(text) == [*ONE_SERIES, {}]


def test_a_campbell_table_may_have_times_of_maxima_and_missing_texts(import_series):
    text = '"TOA5","Crest"\n"TIMESTAMP","a","a_TMx","Mode"\n"TS","m","",""\n"","Max","TMx","Smp"\n'
    text += f'"{FIRST}",1.5,"2024-03-13 14:10","NAN"\n"{SECOND}",2.5,"2024-03-13 15:20","night"\n'
    assert import_series(text) == ONE_SERIES


@pytest.mark.parametrize(
    ("header", "prefix"), [("Level,Unit", ""), ("Level,Enhet", ""), ("Sensor,Value,UOM", "A,")]
)
def test_a_column_of_units_separates_series(import_series, header, prefix):
    text = f"time,{header}\n{FIRST},{prefix}1.5,m\n{SECOND},{prefix}2.5,cm\n"
    assert import_series(text) == TWO_SERIES


def test_a_column_without_zones_is_reported_as_ignored(tmp_path):
    (tmp_path / "a.csv").write_text(f"time,utc_offset,a\n{FIRST},2,1\n")
    result = import_recordings(
        [tmp_path / "a.csv"], tmp_path / "out", ImportOptions(timezone="UTC")
    )
    assert any("ignored 'utc_offset'" in note for note in result.notes)


@pytest.mark.parametrize(
    ("header", "options"),
    [
        *((f"Date,a,{name},b", {}) for name in ("Date2", "Date.1", "Date (2)", "date_1", "Date")),
        *((f"Date,a,{name},b", {}) for name in ("Date_PZ2", "Date of b", "Updated", "")),
        ("timestamp,a,timestamp_right,b", {}),
        ("timestamp,a,timestamp.1,b", {}),
        ("Time (UTC),a,Time (UTC)2,b", {}),
        ("Date,a,Date,b", {"time_column": "Date"}),
    ],
)
def test_adjacent_pairs_of_time_and_value_must_share_their_times(import_series, header, options):
    with pytest.raises(InvalidInputError, match=r"may be the time.*file of their own"):
        import_series(f"{header}\n{FIRST},1.5,{SECOND},2.5\n{SECOND},1,{FIRST},2\n", **options)
    text = f"{header}\n{FIRST},1.5,{FIRST},2.5\n"
    assert import_series(text, **options) == [{FIRST: 1.5}, {FIRST: 2.5}]


def test_a_second_clock_column_is_refused_unless_an_option_selects_the_first(import_series):
    text = "Date,Time,a,Date2,Time2,b\n2024-03-13,15:00,1.5,2024-03-13,16:00,2.5\n"
    with pytest.raises(InvalidInputError, match=r"'Time2'.*may be the time"):
        import_series(text)
    assert import_series(text, time_column="Time") == [{FIRST: 1.5}, {FIRST: 2.5}]


@pytest.mark.parametrize(
    "cells", [("412,35", "412.365"), ("412.35", "412,365"), ("999", "1.000"), ("999", "1,000")]
)
def test_a_possible_thousands_separator_needs_evidence(import_series, cells):
    with pytest.raises(InvalidInputError, match=f"line 3: .*'{cells[1]}' is ambiguous"):
        import_series(f"time;a\n{FIRST};{cells[0]}\n{SECOND};{cells[1]}\n")


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        (("1.000,5;1", "1.001;1"), [1000.5, 1001]),
        (("412.345;1", "412.350;1"), [412.345, 412.35]),
        (("412;1", "412.345;0.5"), [412, 412.345]),
        (("0;1", "412.345;1"), [0, 412.345]),
    ],
)
def test_other_cells_settle_a_point_before_three_digits(import_series, rows, expected):
    series = import_series(f"time;a;b\n{FIRST};{rows[0]}\n{SECOND};{rows[1]}\n")
    assert list(series[0].values()) == expected


@pytest.mark.parametrize("index_row", ["timestamp,,\n", "measured_at,,\n", ""])
@pytest.mark.parametrize("label", ["sensor", "sensor_id", "Station"])
def test_pivot_table_of_pandas_has_its_times_under_the_name_of_its_columns(
    import_series, label, index_row
):
    text = f"{label},a,b\n{index_row}{FIRST},1.5,\n{SECOND},,2.5\n"
    assert import_series(text) == import_series(text, time_column=label) == TWO_SERIES


def test_numbered_columns_are_no_pairs_of_time_and_value(import_series):
    text = f"Column1,Column2,Column3\n{FIRST},45000,5\n{SECOND},45001,6\n"
    assert import_series(text) == [{FIRST: 45000, SECOND: 45001}, {FIRST: 5, SECOND: 6}]


def test_a_second_column_of_serial_dates_is_refused(import_series):
    with pytest.raises(InvalidInputError, match="--exclude 'Date of b'"):
        import_series("Date,a,Date of b,b\n45364.625,1.5,45364.75,2.5\n")


def test_an_unnamed_index_of_times_is_not_outranked_by_another_name(import_series):
    text = f",a,logged_at\n{FIRST},1.5,{SECOND}\n"
    with pytest.raises(InvalidInputError, match=r"'logged_at'.*may be the time"):
        import_series(text)
    assert import_series(text, exclude=("logged_at",)) == [{FIRST: 1.5}]


def test_a_comment_is_no_evidence_of_a_decimal_point(import_series):
    with pytest.raises(InvalidInputError, match=r"'1\.000' is ambiguous"):
        import_series(f"time;a;comment\n{FIRST};999;rain, wind\n{SECOND};1.000;J.K.\n")


def test_overflow_code_is_missing_in_single_precision(tmp_path):
    times = [datetime.fromisoformat(text) for text in (FIRST, SECOND)]
    table = pa.table({"time": times, "a": pa.array([1.5, 9.9e37], pa.float32())})
    pq.write_table(table, tmp_path / "a.parquet")
    result = import_recordings([tmp_path / "a.parquet"], tmp_path / "out", ImportOptions())
    assert any("as a missing value in 1 cells" in note for note in result.notes)


def format_table(header, rows, minutes=None):
    times = (
        datetime.fromisoformat(FIRST) + timedelta(minutes=i) for i in minutes or range(len(rows))
    )
    lines = (",".join(map(str, (time, *row))) for time, row in zip(times, rows, strict=True))
    return "\n".join([f"time,{header}", *lines, ""])


_RANDOM = np.random.default_rng(1)
LOADS = {7: 410.5, 12: 250.5, 31: 640.5, 40: 300.5}


@pytest.mark.parametrize(
    ("anchors", "spread", "is_grouped"),
    [
        ([7, 12] * 2, 1, False),
        ([7, 12, 31] * 3, 1, True),
        ([7, 12, 31, 40] * 10, 0, False),
        (np.concatenate([_RANDOM.permutation(list(LOADS)) for _ in range(3)]), 1, False),
        (_RANDOM.choice(list(LOADS), 60, p=[0.4, 0.3, 0.2, 0.1]), 1, False),
    ],
)
@pytest.mark.parametrize("options", [{}, {"value_column": "Load"}])
def test_integers_that_behave_like_ids_need_an_option(
    import_series, anchors, spread, is_grouped, options
):
    minutes = sorted(range(len(anchors)), key=lambda index: anchors[index] * is_grouped)
    rows = [(anchors[i], 0.25 + spread * LOADS[anchors[i]] + i * i % 7) for i in minutes]
    text = format_table("Anchor,Load", rows, minutes)
    with pytest.raises(InvalidInputError, match="--sensor-column Anchor if it is, --include"):
        import_series(text, **options)
    series = import_series(text, sensor_columns=("Anchor",), interval=60, **options)
    assert sorted(map(len, series)) == sorted(np.unique(anchors, return_counts=True)[1])
    assert len(import_series(text, include=("Anchor",), **options)) == 2


def test_depths_of_a_profile_need_an_option(import_series):
    text = format_table("Depth,Temperature", [(2.5, 14.5), (7.5, 6.5), (2.5, 14.6), (7.5, 6.4)])
    with pytest.raises(InvalidInputError, match="--sensor-column Depth"):
        import_series(text)


def test_a_file_for_each_numbered_sensor_needs_an_option(import_series):
    texts = [
        format_table("Anchor,Load", [(anchor, 1.5), (anchor, 2.5)], [anchor, anchor + 1])
        for anchor in (7, 12)
    ]
    with pytest.raises(InvalidInputError, match="--sensor-column Anchor"):
        import_series(*texts)
    assert list(map(len, import_series(*texts, sensor_columns=("Anchor",)))) == [2, 2]
    assert list(map(len, import_series(*texts, include=("Anchor",)))) == [4, 4]


@pytest.mark.parametrize("name", ["a (KPA)", "a [kPa]"])
def test_two_spellings_of_a_unit_need_an_option(import_series, name):
    texts = f"time,a (kPa)\n{FIRST},1.5\n", f"time,{name}\n{SECOND},2.5\n"
    with pytest.raises(InvalidInputError, match="--similar-ids"):
        import_series(*texts)
    assert import_series(*texts, similar_ids=SpellingPolicy.JOIN) == ONE_SERIES


@pytest.mark.parametrize("row_count", [12, 40, 2000])
@pytest.mark.parametrize("name", ["Counts", "Pump", "Humidity", "Rain", "Flicker", "Minute"])
def test_integer_readings_need_no_option(import_series, name, row_count):
    random, index = np.random.default_rng(row_count), np.arange(row_count)
    integers = {
        "Counts": random.integers(2040, 2048, row_count),
        "Pump": index // 5 % 2,
        "Humidity": 60 + random.integers(-2, 3, row_count).cumsum(),
        "Rain": random.poisson(0.5, row_count),
        "Flicker": random.integers(20, 22, row_count),
        "Minute": index % 60,
    }[name]
    levels = 0.125 + (integers * 3 if name in ("Counts", "Pump") else random.random(row_count))
    text = format_table(f"{name},Level", list(zip(integers, levels, strict=True)))
    assert len(import_series(text)) == 2


@pytest.mark.parametrize("spelling", ["pz-1", "PZ1", "PZ 1", "PZ_1.", "PZ\u20131"])
@pytest.mark.parametrize(
    "template",
    [
        "time,tag,value\n{},{name},{}\n",
        "time,station,a\n{},{name},{}\n",
        "time,{name}\n{},{}\n",
        "Well: {name}\ntime,a\n{},{}\n",
    ],
)
def test_two_spellings_of_an_id_need_an_option(import_series, template, spelling):
    first = template.format(FIRST, 1.5, name="PZ-1")
    texts = first, template.format(SECOND, 2.5, name=spelling)
    with pytest.raises(InvalidInputError, match="--similar-ids join"):
        import_series(*texts)
    assert import_series(*texts, similar_ids=SpellingPolicy.JOIN) == ONE_SERIES
    assert import_series(*texts, similar_ids=SpellingPolicy.SEPARATE) == TWO_SERIES
    simultaneous = template.format(FIRST, 2.5, name=spelling)
    assert import_series(first, simultaneous) == [{FIRST: 1.5}, {FIRST: 2.5}]


@pytest.mark.parametrize(
    "names", [("P1.1", "P11"), ("X+", "X-"), ("007", "7"), ("a (m)", "a (cm)")]
)
def test_similar_ids_with_a_meaningful_difference_need_no_option(import_series, names):
    texts = f"time,{names[0]}\n{FIRST},1.5\n", f"time,{names[1]}\n{SECOND},2.5\n"
    assert import_series(*texts) == TWO_SERIES


@pytest.mark.parametrize(
    ("above", "last", "is_kept"),
    [
        ("412.5", "413.5", True),
        ("10.25", "9.75", True),
        ("412", "413", True),
        ("412.5", "41", False),
        ("412.25", "413.2", False),
        ("412", "41", False),
        ("1.5E-05", "2.5", False),
    ],
)
def test_last_cell_of_a_campbell_table_is_kept_if_it_is_complete(
    import_series, above, last, is_kept
):
    text = (
        f'"TOA5","Crest"\n"TIMESTAMP","a"\n"TS","m"\n"","Smp"\n"{FIRST}",{above}\n"{SECOND}",{last}'
    )
    (series,) = import_series(text)
    assert series.get(SECOND) == (float(last) if is_kept else None)


@pytest.mark.parametrize("anchors", [[7, 12], [31, 7, 12], [1, 1, 1, 2, 2, 2], [12] * 30 + [7] * 9])
@pytest.mark.parametrize("header", ["Anchor,Load", "Dren,Vann"])
@pytest.mark.parametrize("fraction", [0, 0.5])
def test_integers_that_have_one_period_each_need_an_option(
    import_series, anchors, header, fraction
):
    name = header.partition(",")[0]
    rows = [(anchor, 400 + index % 3 + fraction) for index, anchor in enumerate(anchors)]
    text = format_table(header, rows)
    with pytest.raises(InvalidInputError, match=f"--sensor-column {name} if it is, --include"):
        import_series(text)
    series = import_series(text, sensor_columns=(name,), interval=60)
    assert list(map(len, series)) == [anchors.count(each) for each in dict.fromkeys(anchors)]


@pytest.mark.parametrize("name", ["Level", "Rain total", "P1", "RH", "Vann (cm)"])
def test_rising_integers_under_the_name_of_a_quantity_need_no_option(import_series, name):
    assert len(import_series(format_table(f"{name},b", [(7, 1.5), (8, 2.5), (9, 3.5)]))) == 2


@pytest.mark.parametrize(
    ("above", "last", "is_kept"),
    [
        ("8714.5", "-3.5", True),
        ("10.25", "9.75", True),
        ("10.25", "9.7", False),
        ("10.5", "9", False),
    ],
)
def test_last_cell_of_a_typed_file_is_kept_if_it_has_its_decimals(
    import_series, above, last, is_kept
):
    (series,) = import_series(f"time,a\n{FIRST},{above}\n{SECOND},{last}")
    assert series.get(SECOND) == (float(last) if is_kept else None)
