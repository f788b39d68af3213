"""What an edge collector has verified, in the form in which it is spooled and uploaded."""

import zlib
from collections.abc import Iterable
from operator import attrgetter

import msgspec

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, Envelope, NewestReading, SeriesStart, Stream

SpooledRecord = Block | NewestReading | SeriesStart | Envelope


class DeviceRecords(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Records of one device, verified with the key of the installation `identity`.

    `streams` are consecutive, and reach from the records' first second to the device's newest.
    """

    address: int
    identity: int
    records: list[SpooledRecord]
    streams: tuple[Stream, ...]


class Chunk(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`risk_balance` is the link's allowance of undetected errors, if that has changed."""

    devices: list[DeviceRecords]
    risk_balance: float | None = None

    def list_blocks(self) -> list[Block]:
        return [each for device in self.devices for each in device.records if type(each) is Block]


def compute_identity(sensor: SensorInfo) -> int:
    """Return a checksum of what a restore can change at an address."""
    identity = sensor.sensor_id, float(sensor.error_bound), sensor.installation_id
    return zlib.crc32(msgspec.msgpack.encode(identity))


def merge_chunks(chunks: Iterable[Chunk]) -> Chunk:
    """Return one chunk for `chunks`, oldest first, with each run of a device as one block."""
    records: dict[tuple[int, int, tuple[Stream, ...]], list[SpooledRecord]] = {}
    risk_balance = None
    for chunk in chunks:
        risk_balance = risk_balance if chunk.risk_balance is None else chunk.risk_balance
        for device in chunk.devices:
            key = device.address, device.identity, device.streams
            records.setdefault(key, []).extend(device.records)
    devices = [
        DeviceRecords(*key[:2], _merge_records(records[key]), key[2])
        for key in sorted(records, key=lambda each: each[:2])
    ]
    return Chunk(devices, risk_balance)


def _merge_records(records: list[SpooledRecord]) -> list[SpooledRecord]:
    merged: list[SpooledRecord] = [
        each for each in records if isinstance(each, SeriesStart | Envelope)
    ]
    runs: list[list[Block]] = []
    for block in sorted((each for each in records if type(each) is Block), key=attrgetter("start")):
        if runs and runs[-1][-1].end == block.start:
            runs[-1].append(block)
        else:
            runs.append([block])
    for run in runs:
        payload = pack_symbols(unpack_symbols([block.payload for block in run]))
        merged.append(Block(run[0].stream_id, run[0].start, run[-1].end, payload))
    if readings := [each for each in records if type(each) is NewestReading]:
        merged.append(max(readings, key=lambda each: each.second))
    return merged
