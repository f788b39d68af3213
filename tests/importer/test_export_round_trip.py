"""An export imports back with the same sensors, times and values."""

from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st

from rokstad.delivery.formats import ResultFormat, create_encoder
from rokstad.delivery.schemas import get_result_schema
from rokstad.delivery.text import CsvDialect
from rokstad.formats.delimited import unescape_cell
from rokstad.formats.scenario import load_scenario
from rokstad.importer.conversion import import_recordings
from rokstad.importer.options import ImportOptions

# Four seconds before summer time ends in Oslo.
START = 1_729_990_796
FRAGMENTS = [
    *("US/PZ-1", "PDT", "UTC", "Europe/Oslo", "+01:00", "TS", "TOA5", "units", "Well: 1", "time"),
    *("sensor_id", "Timestamp", "value", "2024-03-13", "15:00", "PM", "007", "1e3", "NAN", "a.b"),
    *('="007"', "'=", "\r\n", "\ufeff", *"a \t\n\r,;|\"'=-@#å"),
]
SENSOR_IDS = (
    st.lists(st.sampled_from(FRAGMENTS), min_size=1, max_size=3).map("".join)
    | st.text(st.characters(codec="utf-8", exclude_characters="\0"), max_size=8)
).filter(lambda text: text.strip() and text != "timestamp")
VALUES = st.sampled_from([1.234, 9999.0, -9999.0, 0.0]) | st.floats(-1e15, 1e15)
READINGS = st.dictionaries(
    SENSOR_IDS, st.dictionaries(st.integers(0, 7), VALUES, min_size=1), min_size=1, max_size=4
)


@pytest.mark.parametrize(
    ("result_format", "dialect", "zone"),
    [
        *((ResultFormat.CSV, dialect, None) for dialect in CsvDialect),
        (ResultFormat.CSV, CsvDialect.EXCEL, ZoneInfo("Europe/Oslo")),
        (ResultFormat.PARQUET, CsvDialect.STANDARD, None),
    ],
)
@settings(derandomize=True, deadline=None, max_examples=80)
@given(readings=READINGS)
@example(readings={name: {0: 1.0, 1: 2.0} for name in ("US/PZ-1", "US/PZ-2")})
@example(readings={name: {0: 1.234} for name in ("=a", "'=a", " 7", "7", "\ufeff7")})
def test_an_export_imports_back(tmp_path_factory, result_format, dialect, zone, readings):
    if dialect is CsvDialect.RAW and not any(name.startswith("=") for name in readings):
        # The raw export of '=a has the same bytes as the standard export of =a.
        assume(all(unescape_cell(name) == name for name in readings))
    schema = get_result_schema(None)
    rows = [
        dict(zip(schema.names, (name, (START + offset) * 10**6, value, "ok", False), strict=True))
        for name, series in readings.items()
        for offset, value in sorted(series.items())
    ]
    is_ascii = "".join(readings).isascii()
    encoder = create_encoder(result_format, schema, dialect, is_ascii=is_ascii, zone=zone)
    chunks = list(encoder.encode_batch(pa.RecordBatch.from_pylist(rows, schema)))
    directory = tmp_path_factory.mktemp("export")
    path = directory / f"export.{result_format}"
    path.write_bytes(b"".join([*chunks, encoder.encode_end()]))

    result = import_recordings([path], directory / "output", ImportOptions())
    scenario = load_scenario(directory / "output")
    names = [sensor.sensor_id for sensor in scenario.sensors]
    columns = np.vstack(list(scenario.iterate_readings(names))).T
    offsets = scenario.start - START + np.arange(result.row_count) * result.interval_seconds
    assert readings == {
        name: {offsets[row]: values[row] for row in np.flatnonzero(~np.isnan(values))}
        for name, values in zip(names, columns, strict=True)
    }
