"""The encodings between owners, nodes and the client change no row."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import array_shapes, arrays

from rokstad.delivery import reader
from rokstad.delivery.annotations import Annotation, AnnotationIndex
from rokstad.delivery.packed_readings import unpack_readings
from rokstad.delivery.schemas import decode_dictionaries, get_result_schema
from rokstad.protocol.records import LostRange, SeriesStart
from rokstad.steps import run_all_steps
from rokstad.storage.columns import decode_columns, encode_columns
from tests.support.delivery import DeliveryHarness, create_block, create_sensor, list_rows


@settings(derandomize=True, deadline=None)
@given(
    arrays(
        np.int64,
        array_shapes(min_dims=2, max_dims=2, max_side=40),
        elements=st.integers(-200, 200) | st.integers(-(2**63), 2**63 - 1),
    )
)
def test_any_columns_round_trip(columns):
    decoded = decode_columns(encode_columns(columns), encode_columns(columns[:, :2]))
    assert decoded.tolist() == np.hstack([columns, columns[:, :2]]).tolist()


@pytest.mark.parametrize("second_count", [10, 9000])
def test_client_builds_the_same_rows_as_the_node(second_count):
    sensors = [
        create_sensor("a", "x", 0, valid_max=3.0),
        create_sensor("moved", "x", 1, valid_until=5),
        create_sensor("moved", "y", 0, valid_from=5, error_bound=0.001),
        create_sensor("c", "x", 2),
    ]
    harness = DeliveryHarness(sensors)
    for sensor in sensors:
        start, end = sensor.valid_from or 0, sensor.valid_until or second_count
        values = np.resize([1, 4, np.nan, -9999, 1e300], end - start - 3)
        records = [SeriesStart(sensor.address, start), LostRange(sensor.address, start, start + 1)]
        for offset in range(0, values.size, 1000):
            part = values[offset : offset + 1000]
            records.append(
                create_block(sensor.address, start + 3 + offset, part, sensor.error_bound)
            )
        harness.commit_records(sensor.link, *records)
    annotations = [
        Annotation("1", "note", None, "dam-x", 4000, 4002, "later", "", 0),
        Annotation("2", "note", None, "dam-x", 0, 5000, "storm", "", 0),
        Annotation("3", "flag", "c", "dam-x", 3, 4, "cable", "", 0),
    ]
    schema = get_result_schema(None, ["error_bound", "flag", "note"])
    plan = harness.plan_query(schema=schema, annotations=AnnotationIndex(annotations))
    batches = []
    for page in plan.iterate_pages(is_packed=True):
        replies = {}
        for request in page.build_requests():
            plans = harness.sources[request.link].plan_spans(request)
            read = reader.PlannedRead(request.link, plans, None, {})
            replies[request.link] = run_all_steps(reader.read_page(harness.store, read))
        batches.append(unpack_readings(page.build_packed_batch(replies), schema))
    rows = list_rows([decode_dictionaries(batches, schema)])
    assert len(rows) == 3 * second_count and rows == list_rows(harness.execute_query(plan))
