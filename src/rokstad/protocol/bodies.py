"""The self-contained body of a block. A slow sensor's lists its few samples with their seconds."""

import contextlib
from itertools import groupby

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.codec.self_contained import decode_block, encode_block
from rokstad.protocol.bits import BitReader, BitWriter, MalformedPacketError
from rokstad.protocol.fields import read_symbol, write_symbol

# The unary codes of a list's entries.
_SAMPLE, _MARKER_RUN, _END = range(3)
# No symbol takes more bytes than this in either kind of body.
_MAX_SYMBOL_BYTES = 14


def get_max_body_size(length: int) -> int:
    """Return an upper bound on the size in bytes of the body of `length` symbols."""
    return _MAX_SYMBOL_BYTES * (length + 1)


def count_list_bits(length: int, symbol: int) -> int:
    """Return the bits of a slow sensor's body, if one of its `length` seconds has `symbol`."""
    writer = BitWriter()
    write_symbol(writer, symbol)
    return 1 + (length - 1).bit_length() + writer.bit_count


def _wrap_integer(value: int) -> int:
    return (value + 2**63) % 2**64 - 2**63


def encode_body(symbols: IntArray, interval_seconds: int, previous: int = MISSING) -> bytes:
    """Return the body of `symbols`. Appending zero bytes does not change its meaning.

    Unless it is a list, it continues from the `previous` symbol if that is an index.
    """
    if interval_seconds == 1:
        return encode_block(symbols, previous)
    writer, index_bits = BitWriter(), (len(symbols) - 1).bit_length()
    end, previous_index, previous_symbol = 0, None, 0
    for symbol, run in groupby(symbols.tolist()):
        start, end = end, end + len(list(run))
        if symbol in (ABSENT, OVERWRITTEN):
            writer.write_unary(_MARKER_RUN, _END)
            writer.write_bits(start, index_bits)
            writer.write_bits(end - 1, index_bits)
            writer.write_bits(symbol - ABSENT, 1)
        elif symbol != MISSING:
            for index in range(start, end):
                writer.write_unary(_SAMPLE, _END)
                if previous_index is None:
                    writer.write_bits(index, index_bits)
                else:
                    writer.write_signed(index - previous_index - interval_seconds)
                write_symbol(writer, _wrap_integer(symbol - previous_symbol))
                previous_index, previous_symbol = index, symbol
    return writer.to_bytes()


def decode_body(
    body: bytes, length: int, interval_seconds: int, previous: int = MISSING
) -> IntArray:
    """Return `length` unverified symbols. Every byte string decodes to some block."""
    if interval_seconds == 1:
        return decode_block(body, length, previous)
    reader, index_bits = BitReader(body + bytes(_MAX_SYMBOL_BYTES)), (length - 1).bit_length()
    symbols, index, symbol = np.full(length, MISSING, np.int64), None, 0
    with contextlib.suppress(MalformedPacketError):
        while (code := reader.read_unary(_END)) != _END:
            if code == _MARKER_RUN:
                start, last = reader.read_bits(index_bits), reader.read_bits(index_bits)
                symbols[start : last + 1] = ABSENT + reader.read_bits(1)
                continue
            if index is None:
                index = reader.read_bits(index_bits)
            else:
                index += interval_seconds + reader.read_signed()
            symbols[index % length] = symbol = _wrap_integer(symbol + read_symbol(reader))
    return symbols
