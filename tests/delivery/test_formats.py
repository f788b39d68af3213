"""Every result format, read back by an independent parser."""

import codecs
import csv
import io
from zoneinfo import ZoneInfo

import duckdb
import numpy as np
import pandas
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.codec.quantizer import quantize_values
from rokstad.delivery.batches import build_reading_batch
from rokstad.delivery.formats import ParquetEncoder, ResultFormat, create_encoder
from rokstad.delivery.schemas import READING_SCHEMA
from rokstad.delivery.text import CsvDialect
from rokstad.delivery.times import parse_time
from tests.support.delivery import create_sensor, list_rows, parse_document


def create_batch(sensor_id, values, start=0):
    symbols = quantize_values(np.array(values, np.float64))
    return build_reading_batch([(create_sensor(sensor_id, "x", 0), start, len(values))], symbols)


def encode_document(batches, result_format, dialect="raw", is_ascii=True, zone=None):
    encoder = create_encoder(
        ResultFormat(result_format),
        READING_SCHEMA,
        CsvDialect(dialect),
        is_ascii=is_ascii,
        zone=zone,
    )
    chunks = [chunk for batch in batches for chunk in encoder.encode_batch(batch)]
    return b"".join([*chunks, encoder.encode_end()])


@pytest.mark.parametrize("result_format", list(ResultFormat))
@settings(derandomize=True, deadline=None, max_examples=50)
@given(
    st.lists(
        st.builds(
            create_batch,
            st.text(min_size=1) | st.sampled_from(['a,"b"\r\n', "=1", "inf", "\\"]),
            st.lists(st.floats(), min_size=1),
            st.integers(-(10**9), 10**10),
        ),
        max_size=3,
    )
)
def test_any_id_and_value_round_trips_exactly(result_format, batches):
    data = encode_document(batches, result_format)
    assert parse_document(data, result_format) == list_rows(batches)


@pytest.mark.parametrize("result_format", ["json", "csv"])
def test_batch_longer_than_a_text_slice(result_format):
    batches = [create_batch("a", [np.inf, -np.inf, 1e308, *range(17_000)])]
    assert parse_document(encode_document(batches, result_format), result_format) == list_rows(
        batches
    )


def test_flipped_bit_in_a_parquet_page_is_detectable():
    data = bytearray(encode_document([create_batch("s", [1, 2, 3])], "parquet"))
    column = pq.read_metadata(io.BytesIO(data)).row_group(0).column(2)
    data[column.data_page_offset - 1] ^= 1
    with pytest.raises(OSError, match="CRC"):
        pq.read_table(io.BytesIO(data), page_checksum_verification=True)


def test_parquet_row_groups_grow_with_the_result(monkeypatch):
    monkeypatch.setattr(ParquetEncoder, "_INITIAL_GROUP_ROWS", 2)
    monkeypatch.setattr(ParquetEncoder, "_GROUPS_PER_DOUBLING", 2)
    batches = [create_batch(f"s{index}", [index]) for index in range(30)]
    data = encode_document(batches, "parquet")
    row_groups = pq.read_metadata(io.BytesIO(data)).to_dict()["row_groups"]
    assert [group["num_rows"] for group in row_groups] == [2, 2, 4, 4, 8, 8, 2]
    assert parse_document(data, "parquet") == list_rows(batches)


@pytest.mark.parametrize("sensor_id", ["=cmd|x", "+1", "-1+2", "@SUM(A1)", "\t=1", " =1"])
@pytest.mark.parametrize("dialect", ["standard", "excel"])
def test_formulas_are_neutralized(sensor_id, dialect):
    text = encode_document([create_batch(sensor_id, [-1])], "csv", dialect).decode("utf-8-sig")
    [record] = csv.DictReader(io.StringIO(text))
    assert (record["sensor_id"], record["value"]) == (f"'{sensor_id}", "-0.999")


def test_semicolon_dialect_keeps_numeric_ids_as_text():
    data = encode_document([create_batch("007", [1])], "csv", "excel-semicolon")
    assert data == codecs.BOM_UTF8 + (
        b'sensor_id;timestamp;value;state\r\n"=""007""";1970-01-01 00:00:00;0,999;ok\r\n'
    )


@pytest.mark.parametrize("date", ["2026-10-25", "2099-10-25"])
def test_spreadsheet_has_local_times_whose_offsets_tell_the_repeated_hour_apart(date):
    batches = [create_batch("s", [0, 0], parse_time("start", f"{date}T00:59:59Z"))]
    zone = ZoneInfo("Europe/Oslo")
    assert encode_document(batches, "csv", "excel", zone=zone).decode("utf-8-sig").splitlines() == [
        "sensor_id,timestamp,value,state,utc_offset",
        f"s,{date} 02:59:59,0.0,ok,UTC+02:00",
        f"s,{date} 02:00:00,0.0,ok,UTC+01:00",
    ]
    assert f"{date}T00:59:59Z" in encode_document(batches, "csv", "standard", zone=zone).decode()


@pytest.mark.parametrize("is_ascii", [True, False])
def test_standard_dialect_has_a_byte_order_mark_only_if_needed(is_ascii):
    assert encode_document([], "csv", "standard", is_ascii).startswith(codecs.BOM_UTF8) != is_ascii


@pytest.mark.parametrize("sensor_id", ["SEP-01", "1-Jan", "TRUE", "5%", "$5", "(1)", " 07", "1E3"])
def test_excel_dialect_protects_ids_that_a_spreadsheet_would_convert(sensor_id):
    data = encode_document([create_batch(sensor_id, [1])], "csv", "excel")
    assert data.decode().splitlines()[1].startswith(f'"=""{sensor_id}""",')


@pytest.mark.parametrize(("dialect", "decimal"), [("standard", "."), ("excel-semicolon", ",")])
@pytest.mark.parametrize("first", [0.0, -999.0, 1e9, 1e22])
def test_csv_that_begins_with_whole_numbers_loads_as_floats(tmp_path, dialect, decimal, first):
    batches = [create_batch("a", [first] * 30_000), create_batch("a", [0.5, np.nan, -np.inf])]
    path, separator = tmp_path / "readings.csv", CsvDialect(dialect).delimiter
    path.write_bytes(encode_document(batches, "csv", dialect))
    columns = [
        pandas.read_csv(path, sep=separator, decimal=decimal)["value"],
        polars.read_csv(path, separator=separator, decimal_comma=decimal == ",")["value"],
        duckdb.read_csv(str(path), sep=separator, decimal=decimal).df()["value"],
    ]
    expected = pa.Table.from_batches(batches)["value"].to_numpy()
    for column in columns:
        np.testing.assert_array_equal(column.to_numpy(), expected)
