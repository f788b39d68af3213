"""The report of a range's least, greatest and last sample, which precedes a backlog's blocks.

    tag | status | roughness | last second | last | maximum - last | last - minimum

Its roughness tells the collector whether the sensor was still shaking at the range's end.
"""

import struct

import msgspec
import numpy as np

from rokstad.arrays import IntArray, allocation_free_kernel
from rokstad.codec.escapes import count_bits
from rokstad.codec.quantizer import INDEX_LIMIT, MISSING, OVERWRITTEN
from rokstad.protocol import fields
from rokstad.protocol.beacon import pack_context
from rokstad.protocol.bits import BitReader, BitWriter
from rokstad.protocol.grants import Grant
from rokstad.protocol.ranges import Range
from rokstad.protocol.rates import Session
from rokstad.protocol.uplink import Identity

# The roughness is that of this many last seconds.
ROUGHNESS_SECONDS = 10
# The width of the roughness.
_ROUGHNESS_BITS = 6
# The status of a report without a sample. 0 and 1 are those of a complete and an incomplete one.
_NO_SAMPLE = 2
_MAX_SYMBOL = (1 << 63) - 1
_NO_BOUNDS = (-_MAX_SYMBOL - 1, _MAX_SYMBOL)
_REQUEST = struct.Struct(">4q")


class Extremes(msgspec.Struct, frozen=True, gc=False):
    """The symbols of the least, the greatest and the last sample, and the second of the last."""

    minimum: int
    maximum: int
    last: int
    last_second: int


class EnvelopeReport(msgspec.Struct, frozen=True, gc=False):
    """The samples of `[start, end)` that are within the grant's bounds, if there are any.

    It `is_complete` unless it omits a sample, or the flash lacks a second.
    """

    start: int
    end: int
    extremes: Extremes | None
    is_complete: bool = False
    roughness: int = 0


def get_envelope_range(grant: Grant, beacon_second: int) -> Range:
    """Return the seconds that the answer to `grant` covers. An open range ends at its cell."""
    return grant.start, grant.end or beacon_second + grant.delay


def get_sort_key(symbol: int) -> int:
    """Return an integer that sorts as the value of `symbol`. The function is its own inverse."""
    return symbol ^ _MAX_SYMBOL if symbol < -INDEX_LIMIT else symbol


@allocation_free_kernel
def measure_roughness(symbols: IntArray) -> int:
    """Return twice the logarithm of the summed absolute second differences of the last symbols."""
    total = 0
    for index in range(max(len(symbols) - ROUGHNESS_SECONDS, 0), len(symbols) - 2):
        first, middle, last = symbols[index], symbols[index + 1], symbols[index + 2]
        if min(first, middle, last) > -INDEX_LIMIT and max(first, middle, last) < INDEX_LIMIT:
            total += abs(first - 2 * middle + last)
    return count_bits(min(total, (1 << 31) - 1) ** 2)


def create_envelope(start: int, symbols: IntArray, bounds: Range | None) -> EnvelopeReport:
    """Return the report of `symbols`. `bounds` are the least and the greatest included symbol."""
    low, high = map(get_sort_key, bounds) if bounds else _NO_BOUNDS
    keys = np.where(symbols < -INDEX_LIMIT, symbols ^ _MAX_SYMBOL, symbols)
    is_included = (low <= keys) & (keys <= high) & ((keys < MISSING) | (keys > OVERWRITTEN))
    if not len(indices := np.flatnonzero(is_included)):
        return EnvelopeReport(start, start + len(symbols), None)
    included = keys[indices]
    minimum, maximum = get_sort_key(included.min().item()), get_sort_key(included.max().item())
    extremes = Extremes(minimum, maximum, symbols.item(indices[-1]), start + indices.item(-1))
    is_complete = bool(np.all(is_included | (symbols == MISSING)))
    roughness = measure_roughness(symbols)
    return EnvelopeReport(start, start + len(symbols), extremes, is_complete, roughness)


def compute_envelope_tag(
    identity: Identity, second: int, session: Session, grant: Grant, report: EnvelopeReport
) -> int:
    """Return the tag of a report that answers `grant` in the beacon of `second` and `session`."""
    request = _REQUEST.pack(report.start, report.end, *(grant.bounds or (0, -1)))
    message = pack_context(second, session) + request + _write_body(BitWriter(), report).to_bytes()
    return identity.compute_tag(b"extent/5", message, grant.terms.tag_bits)


def encode_envelope(report: EnvelopeReport, tag: int, tag_bits: int) -> bytes:
    """Return the packet of `report`."""
    writer = BitWriter()
    writer.write_bits(tag, tag_bits)
    return _write_body(writer, report).to_bytes()


def decode_envelope(payload: bytes, grant: Grant, second: int) -> tuple[int, EnvelopeReport]:
    """Return the tag and the unverified report. Raises MalformedPacketError."""
    reader, (start, end) = BitReader(payload), get_envelope_range(grant, second)
    tag, status = reader.read_bits(grant.terms.tag_bits), reader.read_unary(_NO_SAMPLE)
    if status == _NO_SAMPLE:
        return tag, EnvelopeReport(start, end, None)
    roughness = reader.read_bits(_ROUGHNESS_BITS)
    last_second = end - 1 - fields.validate_field("age", reader.read_number(), 0, end - 1 - start)
    last = fields.read_symbol(reader)
    maximum = _wrap_symbol(last + fields.read_symbol(reader))
    minimum = _wrap_symbol(last - fields.read_symbol(reader))
    extremes = Extremes(minimum, maximum, last, last_second)
    return tag, EnvelopeReport(start, end, extremes, not status, roughness)


def _wrap_symbol(value: int) -> int:
    return (value + (1 << 63)) % (1 << 64) - (1 << 63)


def _write_body(writer: BitWriter, report: EnvelopeReport) -> BitWriter:
    writer.write_unary(int(not report.is_complete) if report.extremes else _NO_SAMPLE, _NO_SAMPLE)
    if extremes := report.extremes:
        writer.write_bits(report.roughness, _ROUGHNESS_BITS)
        writer.write_number(report.end - 1 - extremes.last_second)
        fields.write_symbol(writer, extremes.last)
        fields.write_symbol(writer, _wrap_symbol(extremes.maximum - extremes.last))
        fields.write_symbol(writer, _wrap_symbol(extremes.last - extremes.minimum))
    return writer
