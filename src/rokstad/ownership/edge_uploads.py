"""Which records of an edge collector's upload an owner replicates.

An edge works with the register and the devices that it knew before the outage, and may be stolen.
So an upload only fills seconds that the present register expects of the device that sent them.
"""

import random
from collections.abc import Iterator, Sequence

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.codec.quantizer import ABSENT, OVERWRITTEN
from rokstad.collector import risk
from rokstad.collector.coverage import has_markers
from rokstad.collector.identity import SupersededSeries
from rokstad.ownership.spool_chunks import Chunk, DeviceRecords, compute_identity
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, find_gaps
from rokstad.protocol.rates import INITIAL_RATE, Epoch
from rokstad.protocol.records import (
    Block,
    LinkSummary,
    NewestReading,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
)
from rokstad.storage.batches import pack_records
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND
from rokstad.storage.summary import get_horizon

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
            if record.address != device.address or not MIN_SECOND <= record.start < MAX_SECOND:
                raise ValueError(f"record is out of range: {record.address=}, {record.start=}")
            if type(record) is NewestReading and (
                record.symbol in (ABSENT, OVERWRITTEN) or not -(1 << 63) <= record.symbol < 1 << 63
            ):
                raise ValueError(f"symbol must be that of a reading, got {record.symbol}")
    pack_records(blocks := chunk.list_blocks())
    if has_markers(unpack_symbols([block.payload for block in blocks])):
        raise ValueError("a block must not have an ABSENT or OVERWRITTEN symbol")


def select_new_records(
    chunk: Chunk, sensors: Sequence[SensorInfo], summary: LinkSummary
) -> list[Record]:
    """Return the records of a valid `chunk` that add to `summary`, and replace nothing in it."""
    superseded, horizon = SupersededSeries(summary.states), get_horizon(summary)
    records: list[Record] = []
    for device in chunk.devices:
        address = device.address
        if address >= len(sensors) or compute_identity(sensors[address]) != device.identity:
            continue
        sensor, rate = sensors[address], summary.rates.get(address)
        end = MAX_SECOND if sensor.valid_until is None else sensor.valid_until
        if rate is None:
            records.append(create_binding(address, device.series_id))
        elif rate.series_id not in (0, device.series_id):
            end = min(end, superseded.get_end(device.series_id) or MIN_SECOND)
        start = max(summary.series_starts.get(address, MIN_SECOND), horizon)
        records += _clip_records(device, sensor, summary, (start, end))
    return records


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


def _clip_records(
    device: DeviceRecords, sensor: SensorInfo, summary: LinkSummary, bounds: Range
) -> Iterator[Record]:
    address, (start, end) = device.address, bounds
    covered = summary.covered.get(address, ())
    valid_from = MIN_SECOND if sensor.valid_from is None else sensor.valid_from
    for record in device.records:
        if isinstance(record, SeriesStart):
            if address not in summary.series_starts and start < end:
                yield record
        elif isinstance(record, NewestReading):
            newest = summary.newest.get(address)
            first = max(start, valid_from, covered[-1][1] if covered else start)
            if max(first, newest.end if newest else first) <= record.second < end:
                yield record
        else:
            for low, high in find_gaps(covered, max(record.start, start), min(record.end, end)):
                # As from a collector, no block spans the start of its installation.
                cut = valid_from if low < valid_from < high else high
                parts = (part for part in ((low, cut), (cut, high)) if part[0] < part[1])
                yield from (_slice_block(record, *part) for part in parts)


def _slice_block(block: Block, start: int, end: int) -> Block:
    if (start, end) == (block.start, block.end):
        return block
    symbols = unpack_symbols([block.payload])[start - block.start : end - block.start]
    return Block(block.address, start, end, pack_symbols(symbols))
