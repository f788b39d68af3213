"""What an owner accepts of an upload, from an honest edge with an old register or a stolen one."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.codec.quantizer import ABSENT
from rokstad.collector import risk
from rokstad.ownership.edge_uploads import (
    create_risk_record,
    plan_upload,
    validate_chunk,
)
from rokstad.ownership.spool_chunks import Chunk, DeviceRecords, compute_identity, merge_chunks
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import (
    Block,
    Branch,
    Envelope,
    LinkSummary,
    NewestReading,
    SeriesStart,
    Stream,
    TimeErrorRange,
)
from rokstad.protocol.streams import MIN_BRANCH_ID, compute_stream_id
from rokstad.series.branches import BranchRecorder
from rokstad.series.view import SeriesView
from rokstad.storage.summary import merge_records
from tests.support.streams import create_stream

SENSOR = SensorInfo("s", "dam", "link", "strain", address=0)
STREAM, OTHER_STREAM = (
    Stream(compute_stream_id(0, nonce, 100, 0), 0, 0, nonce, 100, 0) for nonce in (7, 8)
)
BRANCH = Branch(0, (0, 1), (STREAM,))


def create_block(start, end):
    """Each symbol is its own second."""
    return Block(0, start, end, pack_symbols(np.arange(start, end)))


def create_chunk(*records, sensor=SENSOR, stream=STREAM):
    return Chunk([DeviceRecords(0, compute_identity(sensor), list(records), (stream,))])


def create_summary(*records):
    summary = LinkSummary()
    merge_records(summary, [BRANCH, SeriesStart(0, 100), *records])
    return summary


def select_new_records(chunk, sensors, summary):
    view = SeriesView(sensors, summary)
    plan = plan_upload(chunk, sensors, view, BranchRecorder(view))
    if plan.branches:
        merge_records(summary, plan.branches)
        return select_new_records(chunk, sensors, summary)
    return plan.records, plan.unplaced_indices


def test_upload_fills_only_the_gaps_of_the_series():
    summary = create_summary(create_block(120, 130))
    chunk = create_chunk(create_block(90, 140), SeriesStart(0, 0), NewestReading(0, 125, 1))
    expected = [create_block(100, 120), create_block(130, 140)]
    assert select_new_records(chunk, [SENSOR], summary) == (expected, [])


def test_installation_that_has_ended_or_begun_meanwhile_cuts_the_upload():
    sensor = replace(SENSOR, valid_from=110, valid_until=130)
    chunk = create_chunk(create_block(100, 140), NewestReading(0, 150, 1))
    expected = [create_block(100, 110), create_block(110, 130)]
    unsealed = replace(sensor, is_end_unsealed=True)
    assert select_new_records(chunk, [unsealed], create_summary()) == (expected, [0])
    expected.append(create_block(130, 140))
    assert select_new_records(chunk, [sensor], create_summary()) == (expected, [])


def test_only_an_envelope_of_missing_seconds_within_the_installation_is_stored():
    ranges = (105, 120), (110, 120), (115, 130), (125, 131)
    envelopes = [Envelope(0, start, end, 1, 3, 2, end - 1, True) for start, end in ranges]
    sensor = replace(SENSOR, valid_from=110, valid_until=130)
    summary = create_summary(create_block(110, 120))
    assert select_new_records(create_chunk(*envelopes), [sensor], summary) == ([envelopes[2]], [])


@pytest.mark.parametrize("change", [{"sensor_id": "other"}, {"error_bound": 0.5}])
def test_readings_of_another_installation_at_the_address_are_not_stored(change):
    chunk = create_chunk(create_block(100, 140), sensor=replace(SENSOR, **change))
    assert select_new_records(chunk, [SENSOR], create_summary()) == ([], [0])
    assert select_new_records(chunk, [], LinkSummary()) == ([], [0])


def test_second_device_is_stored_under_its_own_branch():
    chunk = create_chunk(create_block(100, 140), stream=OTHER_STREAM)
    (block,), unplaced = select_new_records(chunk, [SENSOR], create_summary())
    assert block.stream_id >= MIN_BRANCH_ID and (block.start, block.end, unplaced) == (100, 140, [])


def test_first_device_of_an_address_is_bound_with_its_readings():
    records = [SeriesStart(0, 100), create_block(100, 110)]
    actual = select_new_records(create_chunk(*records), [SENSOR], LinkSummary())
    assert actual == (records, [])


@pytest.mark.parametrize(
    "record",
    [
        Block(0, 100, 110, b"\0"),
        Block(1, 100, 101, b"\0"),
        Block(0, 100, 99, b""),
        Block(0, 100, 101, pack_symbols(np.array([ABSENT]))),
        NewestReading(0, 100, ABSENT),
        NewestReading(0, 100, 1 << 63),
        SeriesStart(0, -(1 << 50)),
        Envelope(0, 100, 110, 5, 3, 4, 109, True),
        Envelope(0, 100, 110, 3, ABSENT, 4, 109, True),
        Envelope(0, 100, 110, 3, 5, 4, 110, True),
    ],
)
def test_invalid_record_is_refused(record):
    validate_chunk(create_chunk(create_block(100, 110)))
    with pytest.raises(ValueError, match=r"must|out of range"):
        validate_chunk(create_chunk(record))


def test_edge_can_only_lower_the_allowance_and_not_beyond_the_overdraft():
    summary, arguments = LinkSummary(), (Epoch(5, 1), random.Random(0))
    debt = -100 * risk.RISK_PER_READING
    merge_records(summary, [create_risk_record(debt, 300, summary, *arguments)])
    assert risk.decode_balance(summary.states[risk.STATE_KEY].value) == debt
    for balance in debt, 1.0, float("nan"):
        assert create_risk_record(balance, 300, summary, *arguments) is None
    record = create_risk_record(float("-inf"), 300, summary, *arguments)
    assert -1e-6 < risk.decode_balance(record.value) < debt
    assert summary.states[risk.STATE_KEY].revision < record.revision < (5, 1)


def test_merged_chunk_has_the_runs_of_each_device():
    chunks = [create_chunk(create_block(*each)) for each in ((110, 120), (100, 110), (130, 140))]
    chunks += [
        create_chunk(create_block(120, 130), stream=OTHER_STREAM),
        Chunk([], risk_balance=-1.0),
    ]
    merged = merge_chunks(chunks)
    actual = [
        (each.streams[0].nonce, [(b.start, b.end) for b in each.records]) for each in merged.devices
    ]
    assert actual == [(7, [(100, 120), (130, 140)]), (8, [(120, 130)])]
    assert unpack_symbols([merged.list_blocks()[0].payload]).tolist() == list(range(100, 120))
    assert merged.risk_balance == -1.0


def test_upload_follows_an_installation_to_its_address_after_a_restore():
    sensor, stream = replace(SENSOR, installation_id=5), create_stream(None, 100, time_error=2)
    device = DeviceRecords(0, compute_identity(sensor), [create_block(100, 110)], (stream,))
    sensors = [replace(sensor, sensor_id="other"), replace(sensor, address=1)]
    view = SeriesView(sensors, LinkSummary())
    first = plan_upload(Chunk([device]), sensors, view, BranchRecorder(view))
    assert ([each.stream_id for each in first.branches], first.records) == ([1], [])
    merge_records(view.stored, first.branches)
    second = plan_upload(Chunk([device]), sensors, view, BranchRecorder(view))
    expected = [TimeErrorRange(1, 100, 110, 2), replace(create_block(100, 110), stream_id=1)]
    assert second[:3] == ([], expected, [])
