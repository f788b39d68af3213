"""No guess changes the sensor or the time of a reading."""

from datetime import datetime, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from rokstad.errors import InvalidInputError
from rokstad.importer.conversion import import_recordings
from rokstad.importer.options import ImportOptions

FIRST, SECOND = "2024-03-13 15:00", "2024-03-13 16:00"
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
        "Site: R\nS/N: {}",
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
        ("time,Well,Level", "P{}"),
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
        ("Date,Fill time,Time", "2024-03-13,1:25,15:00"),
        ("Date,Time to fill,Reading time", "2024-03-13,1:25,15:00"),
        ("Date,Time,Time zone", "2024-03-13,16:00,CET"),
        ("Date,On time,Time", "2024-03-13,1:25,15:00"),
        ("Date,Time,AM/PM", "2024-03-13,3:00,PM"),
        ("Timestamp,", "2024-03-13 3:00,p.m."),
        ("Date,Time", "2024-03-13 00:00:00,15:00"),
        ("Date installed,Reading date", f"2020-01-20,{FIRST}"),
        ("Date installed,timestamp", "2020-01-20,1710342000"),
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
        (f"time,tag,depth,value\n{FIRST},T,1,1\n{SECOND},T,2,2\n", "--sensor-column 'depth'"),
        (f"time,Well,a\n{FIRST},1,1\n{SECOND},2,2\n", "--sensor-column 'Well'"),
        (f"time,a\n{FIRST},1\nTime zone: CET\n{SECOND},2\n", "line 3: .*or zone"),
        ("Date,Time,Shift,a\n2024-03-13,3:00,PM,1\n", "may be part of the time"),
        ("Date,Time,a\n45364,15:00,1\n", "is not a date"),
        (f"time,Messstelle,a\n{FIRST},P1,1\n{SECOND},P2,2\n", "--sensor-column 'Messstelle'"),
        (f"time,parameter,name,value\n{FIRST},a,x,1\n{SECOND},a,y,2\n", "--sensor-column 'name'"),
        (f"time,station,a\n{FIRST},x,1\n{SECOND},,2\n{FIRST},y,3\n", "line 3: .*every row"),
        (f"Well: P1\ntime,a\n{FIRST},1\nWell: P2\n{SECOND},2\n", "line 4: .*another series"),
        (f'time,a,note\n{FIRST},1,"\n{SECOND},2,"\n', "line 2: .*ditto mark"),
        (f'time,tag,value\n{FIRST},x,1\n{SECOND},"""",2\n', "line 3: .*not a sensor id"),
    ],
)
def test_an_ambiguous_file_is_refused_with_its_cause(import_series, text, message):
    with pytest.raises(InvalidInputError, match=message):
        import_series(text)


@pytest.mark.parametrize("time", [" 10:00-05:00", "T07:00-08:00", " 07:00:00-08:00"])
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
    text = f"time,a,b\n2024-03-13 14:00,1,5\n{FIRST},6\n{SECOND},7\n"
    with pytest.raises(InvalidInputError, match=r"line 3: .*--pad-short-rows"):
        import_series(text)
    assert list(map(len, import_series(text, pad_short_rows=True))) == [3, 1]


@pytest.mark.parametrize(("name", "offset"), [("time (CET)", ""), ("time", "+01:00")])
def test_start_is_in_the_zone_of_the_file(import_series, name, offset):
    text = f"{name},a\n{FIRST}{offset},1.5\n{SECOND}{offset},2.5\n"
    assert import_series(text, start=SECOND) == [{FIRST: 2.5}]
    with pytest.raises(InvalidInputError, match="several zones"):
        import_series(text, f"time,b\n{FIRST}Z,1\n", start=SECOND)
    with pytest.raises(InvalidInputError, match="clock time before its offset"):
        import_series(text, start="2024-03-13+01:00")


@pytest.mark.parametrize(
    ("names", "cell"),
    [("Timestamp (UTC),Local time", "01:00"), ("timestamp,HR", "50.5"), ("DateTime,Time", "00:00")],
)
def test_a_daily_timestamp_at_midnight_has_no_clock_column(import_series, names, cell):
    series = import_series(f"{names},a\n2024-03-13 00:00:00,{cell},1.5\n")
    assert series[-1] == {"2024-03-13 00:00": 1.5}


@pytest.mark.parametrize("name", ["timestamp", "Date"])
@pytest.mark.parametrize(("clock_name", "cell"), [("hour", "{}"), ("time", "0{}:00")])
def test_a_long_table_may_begin_at_midnight(import_series, name, clock_name, cell):
    text = f"{name},{clock_name},sensor_id,value\n" + "".join(
        f"2024-03-13 0{hour}:00:00,{cell.format(hour)},P{index},{hour}\n"
        for hour in range(2)
        for index in range(25)
    )
    assert import_series(text) == [{"2024-03-13 00:00": 0, "2024-03-13 01:00": 1}] * 25


def test_a_clock_column_that_contradicts_midnight_needs_an_option(import_series):
    text = "Timestamp,Time,a\n2024-03-13 00:00:00,15:00,1.5\n"
    with pytest.raises(InvalidInputError, match="--time-column 'Time'"):
        import_series(text)
    assert import_series(text, time_column="Time") == [{FIRST: 1.5}]
    assert import_series(text, time_column="Timestamp") == [{"2024-03-13 00:00": 1.5}]


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("DateTimeUTC", FIRST),
        ("DateTimeCET", SECOND),
        ("Start time UTC", FIRST),
        ("Timestamp (ISO 8601 UTC)", FIRST),
        ("# Timezone: UTC (no daylight saving)\ntime", FIRST),
        ("Time zone: UTC+1 without DST\ntime", SECOND),
        ("# All timestamps are in UTC and values in metres\ntime", FIRST),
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


def format_successive_files(preamble):
    rows = (f"{FIRST},1.5", f"{SECOND},2.5")
    return [f"{preamble.format(index)}\ntime,a\n{row}\n" for index, row in enumerate(rows, 1)]


@pytest.mark.parametrize("line", ["Logger ID: 100{}", "S/N: {0}\nLogger: Model {0}", "Device: D{}"])
def test_only_a_successive_logger_at_a_station_continues_its_series(import_series, line):
    first, second = format_successive_files(f"Station: P\n{line}")
    assert import_series(first, second) == [{FIRST: 1.5, SECOND: 2.5}]
    assert import_series(first, second.replace(SECOND, FIRST)) == [{FIRST: 1.5}, {FIRST: 2.5}]
    assert import_series(*format_successive_files(f"Site: R\n{line}")) == TWO_SERIES


def format_long_table(name, cells, first_hour=10):
    return f"time,sensor_id,value,{name}\n" + "".join(
        f"2024-03-13 {hour}:00,P,{hour},{cell}\n"
        for hour, cell in enumerate(cells.split(), first_hour)
    )


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("channel", "1 1 2 2"),
        ("channel", "1 2 1 2"),
        ("S/N", "20 21 20 21"),
        ("sensor_name", "old old new new"),
        ("station,logger_id", "S,A S,A S,B S,B"),
        ("type", "auto manual auto auto"),
        ("quality", "Q0 Q1 Q0 Q1"),
        ("message_id", "m1 m2 m3 m4"),
    ],
)
def test_an_attribute_beside_a_sensor_id_may_vary(import_series, name, cells):
    expected = {f"2024-03-13 {hour}:00": hour for hour in range(10, 14)}
    assert import_series(format_long_table(name, cells)) == [expected]


def test_a_sensor_id_may_have_another_channel_in_a_later_file(import_series):
    texts = format_long_table("channel", "1 1"), format_long_table("channel", "2 2", 12)
    assert len(import_series(*texts)) == 1


def test_quantities_of_one_sensor_id_are_not_merged(import_series):
    text = f"time,sensor_id,channel,value\n{FIRST},P,1,1.5\n{FIRST},P,2,2.5\n"
    assert import_series(text) == [{FIRST: 1.5}, {FIRST: 2.5}]
    assert len(import_series(format_long_table("channel", "x y x y"))) == 2
    with pytest.raises(InvalidInputError, match="--sensor-column 'type'"):
        import_series(format_long_table("type", "level flow level flow"))


@pytest.mark.parametrize("name", ["Weir", "Name", "Bore ID"])
def test_an_instrument_below_a_site_separates_series(import_series, name):
    assert import_series(*format_successive_files(f"Site: R\n{name}: V{{}}")) == TWO_SERIES


@pytest.mark.parametrize("line", ["Anchor: A{}", "Anchor,A{}", "Anchor no.: {}"])
def test_an_unknown_label_that_differs_is_refused(import_series, line):
    texts = format_successive_files(f"Site: R\n{line}")
    for inputs in (texts, ["".join(texts)]):
        with pytest.raises(InvalidInputError, match="--exclude 'Anchor"):
            import_series(*inputs)
        assert len(import_series(*inputs, exclude=("Anchor", "Anchor no."))) == 1


@pytest.mark.parametrize("line", ["Firmware: V{}", "File name: F{}", "Battery: 9{}", "Rows: {}"])
def test_other_lines_may_differ_between_the_files_of_a_sensor(import_series, line):
    assert len(import_series(*format_successive_files(f"Site: R\n{line}"))) == 1


@pytest.mark.parametrize("line", ["Month: March 202{}", "Period: Q{}", "Week no.: {}", "Uke: U{}"])
def test_a_calendar_period_does_not_name_a_sensor(import_series, line):
    texts = format_successive_files(f"Site: R\n{line}")
    assert import_series(*texts) == [{FIRST: 1.5, SECOND: 2.5}]


def format_wide_table(name, first_cell, second_cell):
    return f"time,level,{name}\n{FIRST},1.5,{first_cell}\n{SECOND},2.5,{second_cell}\n"


@pytest.mark.parametrize(
    "column", ["Drain open closed", "Weir Dry Flowing", "Gauge OK fault", "Logger on off"]
)
def test_a_column_of_states_does_not_split_a_series(import_series, column):
    name, *cells = column.split()
    assert import_series(format_wide_table(name, *cells)) == [{FIRST: 1.5, SECOND: 2.5}]
    assert len(import_series(format_long_table(name, " ".join(cells * 2)))) == 1


def test_a_column_of_names_splits_a_series_and_a_mixed_one_is_refused(import_series):
    assert import_series(format_wide_table("Drain", "north", "south")) == TWO_SERIES
    with pytest.raises(InvalidInputError, match="--sensor-column 'Drain'"):
        import_series(format_wide_table("Drain", "dry", "muddy"))


@pytest.mark.xfail(strict=True, reason="F1: an unknown label looks like a remark")
def test_an_unknown_label_does_not_merge_series(import_series):
    with pytest.raises(InvalidInputError, match="--sensor-column 'Abutment'"):
        import_series(format_wide_table("Abutment", "left", "right"))


@pytest.mark.parametrize("column", ["type wet dry", "Quarter_point QP1 QP2"])
def test_a_label_that_resembles_a_state_or_a_period_is_not_merged(import_series, column):
    with pytest.raises(InvalidInputError, match="--sensor-column"):
        import_series(format_wide_table(*column.split()))


@pytest.mark.parametrize("column", ["Gauge Active Dummy", "Målepunkt NO NV"])
def test_a_name_that_resembles_a_state_separates_series(import_series, column):
    header, *rows = format_wide_table(*column.split()).splitlines(keepends=True)
    assert import_series(header + "".join(rows)) == TWO_SERIES
    assert import_series(*(header + row for row in rows)) == TWO_SERIES


def test_a_state_may_be_qualified_or_missing(import_series):
    text = format_wide_table("Drain", "partly open", "NA") + "2024-03-13 17:00,3.5,open\n"
    assert len(import_series(text)) == 1
    assert len(import_series(*format_successive_files("Season: Spring 202{}"))) == 1


STATE_OR_NAME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F1: a word list tells states from names"
)


@pytest.mark.parametrize("cells", ["dry wet", pytest.param("muddy silty", marks=STATE_OR_NAME)])
def test_unknown_states_do_not_split_a_series(import_series, cells):
    assert import_series(format_wide_table("Drain", *cells.split())) == [{FIRST: 1.5, SECOND: 2.5}]


@pytest.mark.parametrize("cells", ["North South", pytest.param("Wet Dry", marks=STATE_OR_NAME)])
def test_sensors_that_are_named_by_states_are_not_merged(import_series, cells):
    assert import_series(format_wide_table("Well", *cells.split())) == TWO_SERIES


def format_rounds(header, cells, hours):
    rows = (f"2024-03-13 0{hour}:00,{cell},8.5\n" for cell, hour in zip(cells, hours, strict=True))
    return f"time,{header}\n{''.join(rows)}"


@pytest.mark.parametrize("hours", ["01234", "01233"])
def test_numbers_that_never_repeat_may_be_ids_or_readings(import_series, hours):
    with pytest.raises(InvalidInputError, match="may be a sensor id or a reading"):
        import_series(format_rounds("Piezometer,Reading", "12345", hours))


def test_numbers_that_recur_in_order_are_ids(import_series):
    text = format_rounds("Channel,Level", ["1.1", "1.2"] * 2, "0123")
    assert list(map(len, import_series(text))) == [2, 2]


def test_a_device_in_a_column_named_unit_does_not_replace_the_stated_unit(import_series):
    text = f"time,Level (m),Unit\n{FIRST},1.5,left\n{SECOND},2.5,right\n"
    assert import_series(text) == [{FIRST: 1.5, SECOND: 2.5}]


@pytest.mark.parametrize("titles", [("Jan-2024", "Feb-2024"), ("Uke11", "Uke12")])
def test_a_title_that_names_a_period_is_no_sensor(import_series, titles):
    texts = f"{titles[0]}\ntime,a\n{FIRST},1.5\n", f"{titles[1]}\ntime,a\n{SECOND},2.5\n"
    assert import_series(*texts) == [{FIRST: 1.5, SECOND: 2.5}]


@pytest.mark.parametrize(
    ("header", "cells"), [("Gauge,Value", ("1", "2")), ("Channel,Level", ("1.1", "1.2"))]
)
def test_numbers_are_ids_if_they_share_a_time(import_series, header, cells):
    def format_table(time):
        return f"time,{header}\n{FIRST},{cells[0]},1.5\n{time},{cells[1]},2.5\n"

    name = header.partition(",")[0]
    with pytest.raises(InvalidInputError, match=f"id or a reading; pass --sensor-column '{name}'"):
        import_series(format_table(SECOND))
    assert import_series(format_table(SECOND), sensor_column=name) == TWO_SERIES
    assert import_series(format_table(FIRST)) == [{FIRST: 1.5}, {FIRST: 2.5}]


@pytest.mark.parametrize(
    ("header", "prefix"), [("Level,Unit", ""), ("Level,Enhet", ""), ("Sensor,Value,UOM", "A,")]
)
def test_a_column_of_units_separates_series(import_series, header, prefix):
    text = f"time,{header}\n{FIRST},{prefix}1.5,m\n{SECOND},{prefix}2.5,cm\n"
    assert import_series(text) == TWO_SERIES


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"time,a,b,Unit\n{FIRST},1,1,m\n{SECOND},2,2,cm\n", "line 3: .*changes the unit"),
        (f"PZ-1\ntime,a\n{FIRST},1\n\nPZ-2\ntime,a\n{SECOND},2\n", "'PZ-2' may be another sensor"),
        ("Date,HH,MM,a\n2024-03-13,10,30,1\n", "'HH'.*may be the clock time"),
    ],
)
def test_a_unit_title_or_hour_is_not_ignored(import_series, text, message):
    with pytest.raises(InvalidInputError, match=message):
        import_series(text)


def test_a_column_without_zones_is_not_reported_as_read(tmp_path):
    (tmp_path / "a.csv").write_text(f"time,utc_offset,a\n{FIRST},2,1\n")
    result = import_recordings(
        [tmp_path / "a.csv"], tmp_path / "out", ImportOptions(timezone="UTC")
    )
    (note,) = (note for note in result.notes if "utc_offset" in note)
    assert "ignored 'utc_offset'" in note


@pytest.mark.parametrize(
    ("header", "options"),
    [
        *((f"Date,a,{name},b", {}) for name in ("Date2", "Date.1", "Date (2)", "date_1", "Date")),
        *((f"Date,a,{name},b", {}) for name in ("Date_PZ2", "Table2.Date", "")),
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


def test_a_constant_date_between_readings_is_no_time(import_series):
    text = f"Date,a,Calibration date,b\n{FIRST},1.5,2023-01-01,\n{SECOND},,2023-01-01,2.5\n"
    assert import_series(text) == TWO_SERIES


@pytest.mark.parametrize(
    "names", ["Date,a,Updated", "Date,a,Date of max", "timestamp,a,received_timestamp"]
)
def test_dates_with_another_meaning_are_no_time(import_series, names):
    text = f"{names},b\n{FIRST},1.5,2024-03-14,\n{SECOND},,2024-03-15,2.5\n"
    assert import_series(text) == TWO_SERIES


@pytest.mark.xfail(strict=True, reason="N196: the name does not tell it from `Date of max`")
def test_a_pair_of_time_and_value_under_any_name_is_refused(import_series):
    with pytest.raises(InvalidInputError, match="may be the time"):
        import_series(f"Date,a,Date of b,b\n{FIRST},1.5,{SECOND},2.5\n{SECOND},1,{FIRST},2\n")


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
