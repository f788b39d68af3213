"""Which records of an edge collector's upload an owner replicates.

An edge works with the register and the devices that it knew before the outage, and may be stolen.
So an upload only fills the missing seconds of a device that the present register knows.
"""

import random
from collections.abc import Iterator, Sequence
from itertools import pairwise

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.collector import risk
from rokstad.collector.coverage import has_markers
from rokstad.collector.identity import SupersededSeries
from rokstad.ownership.spool_chunks import Chunk, DeviceRecords, compute_identity
from rokstad.protocol.envelopes import get_sort_key
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, find_gaps
from rokstad.protocol.rates import INITIAL_RATE, Epoch
from rokstad.protocol.records import (
    Block,
    Envelope,
    LinkSummary,
    NewestReading,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
)
from rokstad.storage.batches import pack_records
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND, clip_ranges
from rokstad.storage.summary import LATE_UPLOAD_KEY, get_horizon

# The revision of a device that an edge has bound. Any record of an owner replaces it.
_BINDING_REVISION = (0, 1)


def create_binding(address: int, series_id: int) -> RateRecord:
    """Return the record of the first device at `address`, which only an edge has heard."""
    return RateRecord(address, _BINDING_REVISION, INITIAL_RATE, None, series_id)


def validate_chunk(chunk: Chunk) -> None:
    """Raise `ValueError` unless a collector can have produced `chunk`."""
    for device in chunk.devices:
        if device.address < 0 or not 0 < device.series_id < 1 << 32:
            raise ValueError(f"device is out of range: {device.address=}, {device.series_id=}")
        for record in device.records:
            if record.stream_id != device.address or not MIN_SECOND <= record.start < MAX_SECOND:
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


def select_new_records(
    chunk: Chunk, sensors: Sequence[SensorInfo], summary: LinkSummary
) -> tuple[list[Record], list[int]]:
    """Return the records of a valid `chunk` that add to `summary`, and replace nothing in it.

    Also return the indices of the devices that the register has no place for yet, as after a
    restore. The edge keeps those.
    """
    superseded, horizon = SupersededSeries(summary.states), get_horizon(summary)
    records: list[Record] = []
    unplaced = []
    for index, device in enumerate(chunk.devices):
        address, rate = device.address, summary.rates.get(device.address)
        is_bound = rate is None or rate.series_id in (0, device.series_id)
        end = MAX_SECOND if is_bound else superseded.get_end(device.series_id)
        sensor = sensors[address] if address < len(sensors) else None
        if end is None or sensor is None or compute_identity(sensor) != device.identity:
            unplaced.append(index)
            continue
        # After a sealed end, a reading is stored but excluded. Before, it would move the end.
        if sensor.is_end_unsealed and sensor.valid_until is not None:
            end = min(end, sensor.valid_until)
            if any(
                type(each) is Block and each.end > sensor.valid_until for each in device.records
            ):
                unplaced.append(index)
        if rate is None:
            records.append(create_binding(address, device.series_id))
        start = max(summary.series_starts.get(address, MIN_SECOND), horizon)
        records += _clip_records(device, sensor, summary, (start, end))
    if LATE_UPLOAD_KEY not in summary.states and any(
        clip_ranges(summary.lost.get(each.stream_id, ()), each.start, each.end)
        for each in records
        if type(each) is Block
    ):
        records.insert(0, StateRecord(LATE_UPLOAD_KEY, (0, 0), b""))
    return records, unplaced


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


def _clip_records(
    device: DeviceRecords, sensor: SensorInfo, summary: LinkSummary, bounds: Range
) -> Iterator[Record]:
    address, (start, end) = device.address, bounds
    covered = summary.covered.get(address, ())
    valid_from = MIN_SECOND if sensor.valid_from is None else sensor.valid_from
    valid_until = MAX_SECOND if sensor.valid_until is None else sensor.valid_until
    for record in device.records:
        if isinstance(record, SeriesStart):
            if address not in summary.series_starts and start < end:
                yield record
        elif isinstance(record, NewestReading):
            newest = summary.newest.get(address)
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
                yield from (_slice_block(record, *part) for part in pairwise([low, *cuts, high]))


def _slice_block(block: Block, start: int, end: int) -> Block:
    if (start, end) == (block.start, block.end):
        return block
    symbols = unpack_symbols([block.payload])[start - block.start : end - block.start]
    return Block(block.stream_id, start, end, pack_symbols(symbols))
