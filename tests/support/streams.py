"""Synthetic device streams."""

import numpy as np

from rokstad.codec.packing import pack_symbols
from rokstad.protocol.records import Block, Stream
from rokstad.protocol.streams import NO_PARENT, compute_stream_id


def create_stream(parent, start, *, nonce=0, time_error=0, address=0):
    parent_id = parent.stream_id if isinstance(parent, Stream) else parent or NO_PARENT
    stream_id = compute_stream_id(parent_id, nonce, start, time_error)
    return Stream(stream_id, address, parent_id, nonce, start, time_error)


def create_chain(starts, parent=None, **fields):
    streams = []
    for start in starts:
        streams.append(parent := create_stream(parent, start, **fields))
    return streams


def create_constant_block(stream_id, start, end, symbol=0):
    return Block(stream_id, start, end, pack_symbols(np.full(end - start, symbol, np.int64)))
