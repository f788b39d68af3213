"""Which records of an edge collector's upload an owner replicates.

An edge works with the register and the devices that it knew before the outage, and may be stolen.
So an upload only fills the missing seconds of a device that the present register knows.
"""

import random
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.collector import risk
from rokstad.collector.coverage import has_markers
from rokstad.ownership.spool_chunks import Chunk, DeviceRecords, SpooledRecord, compute_identity
from rokstad.protocol.envelopes import get_sort_key
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, find_gaps
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import (
    Block,
    Branch,
    Envelope,
    LinkSummary,
    NewestReading,
    Record,
    SeriesStart,
    StateRecord,
)
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR, compute_stream_id, get_address
from rokstad.series.branches import BranchRecorder
from rokstad.series.time_errors import find_time_errors, list_time_errors
from rokstad.series.view import SeriesView, slice_block
from rokstad.storage.batches import pack_records
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, SensorRange, clip_ranges
from rokstad.storage.summary import LATE_UPLOAD_KEY, get_horizon


class UploadPlan(NamedTuple):
    """What an upload adds to a link. If it has `branches`, write those and plan again."""

    branches: list[Branch]
    records: list[Record]
    # The indices of the devices whose installation the register lacks, as after a restore, or has
    # not sealed. The edge keeps those.
    unplaced_indices: list[int]
    # The ranges of the other devices' blocks, by the branch that stores them.
    ranges: list[SensorRange]


def validate_chunk(chunk: Chunk) -> None:
    """Raise `ValueError` unless a collector can have produced `chunk`."""
    for device in chunk.devices:
        if device.address < 0 or not device.streams:
            raise ValueError(f"device is out of range: {device.address=}, {device.streams=}")
        _validate_streams(device)
        for record in device.records:
            if (
                get_address(record.stream_id) != device.address
                or not MIN_SECOND <= record.start < MAX_SECOND
            ):
                raise ValueError(f"record is out of range: {record.stream_id=}, {record.start=}")
            if type(record) is NewestReading and (
                record.symbol in (ABSENT, OVERWRITTEN) or not -(1 << 63) <= record.symbol < 1 << 63
            ):
                raise ValueError(f"symbol must be that of a reading, got {record.symbol}")
            if type(record) is Envelope and not _is_consistent(record):
                raise ValueError(f"envelope must have ordered samples of its range, got {record}")
    pack_records(blocks := chunk.list_blocks())
    if has_markers(unpack_symbols([block.payload for block in blocks])):
        raise ValueError("a block must not have an ABSENT or OVERWRITTEN symbol")


def plan_upload(
    chunk: Chunk, sensors: Sequence[SensorInfo], view: SeriesView, recorder: BranchRecorder
) -> UploadPlan:
    """Return what a valid `chunk` adds to `view.stored`, in which it replaces nothing."""
    summary, located = view.stored, _locate_devices(chunk, sensors)
    plan = UploadPlan([], [], sorted(set(range(len(chunk.devices))) - located.keys()), [])
    placed = recorder.place_devices([(each.streams, _find_end(each)) for each in located.values()])
    plan.branches.extend(each for each in placed if summary.branches.get(each.stream_id) != each)
    if plan.branches:
        return plan
    records, horizon = plan.records, get_horizon(summary)
    for (index, device), branch in zip(located.items(), placed, strict=True):
        sensor, key, end = sensors[device.address], branch.stream_id, MAX_SECOND
        # After a sealed end, a reading is stored but excluded. Before, it would move the end.
        if sensor.is_end_unsealed and sensor.valid_until is not None:
            end = min(end, sensor.valid_until)
            if _find_end(device) > sensor.valid_until:
                plan.unplaced_indices.append(index)
        keyed = [replace(each, stream_id=key) for each in device.records]
        plan.ranges.extend((key, each.start, each.end) for each in keyed if type(each) is Block)
        start = max(summary.series_starts.get(key, MIN_SECOND), horizon)
        added = list(_clip_records(keyed, sensor, summary, (start, end)))
        if errors := list_time_errors(Branch(key, (0, 0), device.streams)):
            records += find_time_errors(added, {key: errors})
        records += added
    if LATE_UPLOAD_KEY not in summary.states and any(
        clip_ranges(summary.lost.get(each.stream_id, ()), each.start, each.end)
        for each in records
        if type(each) is Block
    ):
        records.insert(0, StateRecord(LATE_UPLOAD_KEY, (0, 0), b""))
    return plan


def create_risk_record(
    balance: float, sensor_count: int, summary: LinkSummary, epoch: Epoch, rng: random.Random
) -> StateRecord | None:
    """Return the record that lowers the link's allowance to an edge's `balance`, if it is higher.

    It keeps the epoch number of the record that it replaces, so the next collector's win.
    """
    saved = summary.states.get(risk.STATE_KEY)
    number, sequence = saved.revision if saved else (0, 0)
    value = risk.lower_balance(saved.value if saved else None, balance, sensor_count)
    if value is None or number >= epoch.number:
        return None
    return StateRecord(risk.STATE_KEY, (number, sequence + rng.randrange(1, 1 << 24)), value)


def _is_consistent(envelope: Envelope) -> bool:
    symbols = envelope.minimum, envelope.last, envelope.maximum
    return (
        envelope.start <= envelope.last_second < envelope.end <= MAX_SECOND
        and all(-(1 << 63) <= each < 1 << 63 for each in symbols)
        and not any(MISSING <= each <= OVERWRITTEN for each in symbols)
        and symbols == tuple(sorted(symbols, key=get_sort_key))
    )


def _validate_streams(device: DeviceRecords) -> None:
    for previous, stream in pairwise((None, *device.streams)):
        assert stream
        is_valid = (
            stream.address == device.address
            and 0 <= stream.parent_id | stream.nonce < 1 << 32
            and MIN_SECOND <= stream.start < MAX_SECOND
            and 0 <= stream.time_error <= UNKNOWN_TIME_ERROR
            and (previous is None or previous.start <= stream.start)
        )
        fields = stream.parent_id, stream.nonce, stream.start, stream.time_error
        if not is_valid or stream.stream_id != compute_stream_id(*fields):
            raise ValueError(f"stream is out of range or has another id: {stream}")


def _locate_devices(chunk: Chunk, sensors: Sequence[SensorInfo]) -> dict[int, DeviceRecords]:
    """Return the devices at the present addresses of their installations, by index in `chunk`."""
    located, addresses = {}, dict[int, int]()
    for index, device in enumerate(chunk.devices):
        if device.address < len(sensors) and (
            compute_identity(sensors[device.address]) == device.identity
        ):
            located[index] = device
            continue
        # After a restore, the repeated commands can have given out addresses in another order.
        addresses = addresses or {
            compute_identity(each): each.address for each in sensors if each.installation_id
        }
        if (address := addresses.get(device.identity)) is not None:
            streams = tuple(replace(each, address=address) for each in device.streams)
            located[index] = replace(device, address=address, streams=streams)
    return located


def _find_end(device: DeviceRecords) -> int:
    return max((each.end for each in device.records if type(each) is Block), default=MIN_SECOND)


def _clip_records(
    records: Sequence[SpooledRecord], sensor: SensorInfo, summary: LinkSummary, bounds: Range
) -> Iterator[Record]:
    start, end = bounds
    valid_from = MIN_SECOND if sensor.valid_from is None else sensor.valid_from
    valid_until = MAX_SECOND if sensor.valid_until is None else sensor.valid_until
    for record in records:
        covered = summary.covered.get(record.stream_id, ())
        if isinstance(record, SeriesStart):
            if record.stream_id not in summary.series_starts and start < end:
                yield record
        elif isinstance(record, NewestReading):
            newest = summary.newest.get(record.stream_id)
            first = max(start, valid_from, covered[-1][1] if covered else start)
            if max(first, newest.end if newest else first) <= record.second < min(end, valid_until):
                yield record
        elif isinstance(record, Envelope):
            is_within = max(start, valid_from) <= record.start < record.end <= min(end, valid_until)
            if is_within and find_gaps(covered, record.start, record.end):
                yield record
        else:
            for low, high in find_gaps(covered, max(record.start, start), min(record.end, end)):
                # As from a collector, no block spans a boundary of its installation.
                cuts = sorted({cut for cut in (valid_from, valid_until) if low < cut < high})
                yield from (slice_block(record, *part) for part in pairwise([low, *cuts, high]))
