"""A file that is read in many chunks gives the readings that it gives in one."""

from collections import Counter
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from rokstad.errors import InvalidInputError
from rokstad.formats import delimited
from rokstad.importer import parquet_table, samples, table, text_blocks
from rokstad.importer.options import ConflictPolicy, ImportOptions
from rokstad.importer.recordings import read_recordings

START = datetime(2024, 1, 1)
TOA5_HEADER = (
    '"TOA5","{}","CR6","1"\n"TIMESTAMP","RECORD","a","b"\n"TS","RN","m","C"\n"","","",""\n'
)


def read_file(path, **options):
    """Return the notes, and {second: value} for each sensor."""
    with samples.SampleStore() as store:
        recordings = read_recordings([path], ImportOptions(**options), store, lambda _: None)
        counts, readings = Counter(), {sensor_id: [] for sensor_id in recordings.sensors}
        for sensor_id, pairs in readings.items():
            for seconds, values in recordings.iterate_readings(sensor_id, counts):
                pairs += zip(seconds.tolist(), values.tolist(), strict=True)
            assert pairs == sorted(dict(pairs).items())
        notes = sorted(recordings.notes), +counts
        return notes, {sensor_id: dict(pairs) for sensor_id, pairs in readings.items()}


@pytest.fixture(params=[30, 47, 101])
def read_in_chunks(request, monkeypatch):
    def read_chunks(path, **options):
        with monkeypatch.context() as patch:
            patch.setattr(table, "MAX_CHUNK_ROWS", request.param)
            patch.setattr(text_blocks, "BLOCK_CHARACTERS", 5 * request.param)
            patch.setattr(samples, "WINDOW_SAMPLES", request.param)
            return read_file(path, **options)

    return read_chunks


@pytest.fixture
def read_both_ways(tmp_path, read_in_chunks):
    def read_text(text, **options):
        path = tmp_path / "input.csv"
        path.write_bytes(text.encode(options.get("encoding", "utf-8")))
        expected = read_file(path, **options)
        assert read_in_chunks(path, **options) == expected
        return expected[1]

    return read_text


def format_rows(format_cells, count=400, *, hours=1.0, time_format="%Y-%m-%d %H:%M", delimiter=","):
    times = (START + timedelta(hours=hours * index) for index in range(count))
    return "".join(
        f"{time:{time_format}}{delimiter}{format_cells(index)}\n"
        for index, time in enumerate(times)
    )


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_concatenated_tables_with_a_truncated_end(read_both_ways, encoding):
    rows = format_rows(lambda i: f'{i},{i / 8},"NAN"' if i % 7 else f"{i},-7999,{i}.5").splitlines(
        keepends=True
    )
    text = "".join(
        TOA5_HEADER.format(station) + "".join(rows[start : start + 100])
        for start in range(0, 400, 100)
        for station in ("Crest", "Toe")
    )
    readings = read_both_ways(text + '"2024-02-01 00:', encoding=encoding)
    assert {name: len(values) for name, values in readings.items()} == {
        "Crest/a": 342,
        "Crest/b": 58,
        "Toe/a": 342,
        "Toe/b": 58,
    }


@pytest.mark.parametrize("time_format", ["%m/%d/%Y %H:%M", "%d/%m/%Y %H:%M"])
@pytest.mark.parametrize("hours", [0.2, 1])
def test_a_later_chunk_decides_the_date_format(read_both_ways, time_format, hours):
    count = int(400 / hours)
    rows = format_rows(lambda i: i + 0.5, count, hours=hours, time_format=time_format)
    seconds = list(read_both_ways("time,a\n" + rows)["a"])
    assert set(np.diff(seconds)) == {round(hours * 3600)}


def test_dates_that_no_chunk_decides_are_refused(tmp_path, read_in_chunks):
    path = tmp_path / "input.csv"
    path.write_text("time,a\n" + format_rows(str, 250, time_format="%m/%d/%Y %H:%M"))
    with pytest.raises(InvalidInputError, match="is ambiguous; pass --date-format"):
        read_in_chunks(path)


@pytest.mark.parametrize(
    "format_cells",
    [
        lambda i: f"{i},5" if i > 200 else i,
        lambda i: "1,234" if i > 10 else "1,5",
        lambda i: "1.000" if i > 300 else "999" if i > 10 else "1.5",
    ],
)
def test_decimal_separator_applies_to_all_chunks(read_both_ways, format_cells):
    assert max(read_both_ways("time;a\n" + format_rows(format_cells, delimiter=";"))["a"].values())


def test_a_column_that_begins_late_renames_the_sensors_of_a_long_table(read_both_ways):
    rows = format_rows(lambda i: f"P{i % 2},{i}.5,{'' if i < 300 else 2.5}")
    readings = read_both_ways("time,sensor,level,temp\n" + rows)
    assert sorted(readings) == ["P0/level", "P0/temp", "P1/level", "P1/temp"]


@pytest.mark.parametrize(("later_value", "count"), [(10.5, 399), (8000.5, 400)])
def test_the_whole_column_decides_whether_a_value_is_an_overflow_code(
    read_both_ways, later_value, count
):
    rows = format_rows(lambda i: 9999 if i == 3 else later_value if i > 300 else 1.5)
    assert len(read_both_ways("time,a\n" + rows)["a"]) == count


@pytest.mark.parametrize("sensor_count", [1, 7])
@pytest.mark.parametrize("direction", [1, -1])
def test_the_repeated_hour_can_span_chunks(read_both_ways, sensor_count, direction):
    first = datetime(2024, 10, 26, 22, tzinfo=UTC)
    times = [first + timedelta(minutes=2 * index) for index in range(200)]
    rows = [
        f"{time.astimezone(ZoneInfo('Europe/Oslo')):%Y-%m-%d %H:%M},P{sensor},{time.timestamp()}\n"
        for time in times[::direction]
        for sensor in range(sensor_count)
    ]
    readings = read_both_ways("time,sensor,value\n" + "".join(rows), timezone="Europe/Oslo")
    expected = {time.timestamp(): time.timestamp() for time in times}
    assert list(readings.values()) == [expected] * sensor_count


@pytest.mark.parametrize("policy", [ConflictPolicy.FIRST, ConflictPolicy.LAST])
def test_shuffled_rows_keep_the_order_of_their_lines(read_both_ways, policy):
    random = np.random.default_rng(1)
    offsets = random.integers(0, 200_000, 900).tolist()
    times = [START + timedelta(milliseconds=offset) for offset in offsets]
    rows = "".join(f"{time.isoformat()},{index}.5\n" for index, time in enumerate(times))
    pairs = [((offset + 500) // 1000, index + 0.5) for index, offset in enumerate(offsets)]
    expected = dict(pairs if policy is ConflictPolicy.LAST else pairs[::-1])
    start = START.replace(tzinfo=UTC).timestamp()
    readings = read_both_ways("time,a\n" + rows, on_conflict=policy)["a"]
    assert {second - start: value for second, value in readings.items()} == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("time,Well,a\n" + format_rows(lambda i: f"{'Wet' if i < 300 else 'Dry'},1.5"), "another"),
        ("time,Anchor,a\n" + format_rows(lambda i: f"{7 if i < 303 else 12},1.5"), "Anchor"),
        ("time,Quality,a\n" + format_rows(lambda i: f"{1 if i < 300 else 0.5},1.5"), "--include"),
        ("time,a\n" + format_rows(lambda i: "1.5") + "All times are UTC+1\n", "--timezone"),
        (
            "time,a,b\n" + format_rows(lambda i: "1.5,2.5" if i < 50 else "1.5" + "," * (i != 390)),
            "line 392: the row has 2 of 3",
        ),
        (
            "time;a\n" + format_rows(lambda i: "1.234" if i < 300 else "1,5", delimiter=";"),
            "--decimal",
        ),
        ("time,a\n" + format_rows(lambda i: "x" if i == 333 else 1.5), "line 335: column 'a'"),
    ],
    ids=["label", "id", "role", "zone", "short row", "separator", "text"],
)
def test_a_chunk_that_contradicts_the_earlier_ones_is_refused(
    tmp_path, read_in_chunks, text, message
):
    (tmp_path / "input.csv").write_text(text)
    with pytest.raises(InvalidInputError, match=message):
        read_in_chunks(tmp_path / "input.csv")


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_parquet_values_are_exact_back_to_1900(tmp_path, read_in_chunks, unit):
    random = np.random.default_rng(2)
    seconds = np.arange(400) * 86_400 * 100 - 2_208_988_800
    values = random.normal(size=400) * 10.0 ** random.integers(-300, 300, 400)
    times = pa.array(seconds, pa.timestamp("s", "UTC")).cast(pa.timestamp(unit, "UTC"))
    columns = {"sensor_id": ["007", "7"] * 200, "timestamp": times, "value": values}
    pq.write_table(pa.table(columns), tmp_path / "input.parquet", row_group_size=150)
    assert read_in_chunks(tmp_path / "input.parquet", first_year=1900)[1] == {
        sensor_id: dict(zip(seconds[index::2].tolist(), values[index::2].tolist(), strict=True))
        for index, sensor_id in enumerate(["007", "7"])
    }


def test_an_old_serial_date_needs_a_column_named_as_a_date(tmp_path):
    path = tmp_path / "input.csv"
    path.write_text("Date,a\n20162,1.5\n")
    assert read_file(path, first_year=1900)[1] == {"a": {-467_164_800: 1.5}}
    path.write_text("Time,a\n20162,1.5\n")
    with pytest.raises(InvalidInputError, match="years 1900 to 2099"):
        read_file(path, first_year=1900)


def test_a_wide_parquet_file_is_read_some_columns_at_a_time(tmp_path, monkeypatch):
    random, path = np.random.default_rng(3), tmp_path / "input.parquet"
    columns = {f"P.{index}": random.normal(size=50) for index in range(9)}
    columns |= {"time": 1.7e9 + 60 * np.arange(50), "count": random.integers(0, 9000, 50)}
    pq.write_table(pa.table(columns | {"station": ["Crest", "Toe"] * 25}), path)
    expected = read_file(path)[1]
    monkeypatch.setattr(parquet_table, "MAX_FLOAT_COLUMNS", 4)
    assert len(expected) == 20
    assert read_file(path)[1] == expected


def test_a_parquet_decimal_is_the_nearest_float(tmp_path):
    texts = [f"{number:.6f}" for number in np.random.default_rng(4).uniform(0, 5, 500)]
    values = pa.array(map(Decimal, texts), pa.decimal128(38, 18))
    times = pa.array(np.arange(500), pa.timestamp("s"))
    pq.write_table(pa.table({"time": times, "a": values}), tmp_path / "input.parquet")
    assert list(read_file(tmp_path / "input.parquet")[1]["a"].values()) == list(map(float, texts))


@pytest.mark.parametrize("line_number", [1, 2, 300])
def test_line_above_the_limit_is_refused_before_its_end_is_read(tmp_path, monkeypatch, line_number):
    monkeypatch.setattr(delimited, "MAX_LINE_LENGTH", 10_000)
    monkeypatch.setattr(text_blocks, "BLOCK_CHARACTERS", 500)
    lines = ("time,a\n" + format_rows(str)).splitlines(keepends=True)[: line_number - 1]
    # Reading the last byte would raise an encoding error instead.
    (path := tmp_path / "input.csv").write_bytes("".join(lines).encode() + b"1," * 50_000 + b"\xff")
    with pytest.raises(InvalidInputError, match=f"line {line_number} has over 10,000 characters"):
        read_file(path)
