"""Readings as symbols, for the Python client, which then builds their rows itself.

A row of Arrow takes 21 bytes that the node would have to build, compress and encrypt. A symbol
takes about one. The form is no interface for other programs.
"""

from collections.abc import Mapping, Sequence
from typing import get_args

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from rokstad.delivery.annotations import Annotation, AnnotationIndex, AnnotationType
from rokstad.delivery.batches import RowOptions, Run, build_reading_batch
from rokstad.delivery.columns import decode_columns

# The request header with which a client offers a version. Without a match, it gets plain rows.
PACKING_HEADER, PACKING_VERSION = "Rokstad-Packing", "1"
# A batch has one row, which is a `_Page`.
PACKED_SCHEMA = pa.schema({"page": pa.binary()})


class _Page(msgspec.Struct, array_like=True):
    runs: list[Run]
    replies: Mapping[str, bytes]
    annotations: list[Annotation]


def build_batch_from_replies(
    runs: Sequence[Run], replies: Mapping[str, bytes], options: RowOptions
) -> pa.RecordBatch:
    """Return the rows of `runs`, given the encoded symbols of each link's runs."""
    symbols = {link: decode_columns(reply)[0] for link, reply in replies.items()}
    if len(symbols) == 1:
        return build_reading_batch(runs, symbols.popitem()[1], options)
    parts = []
    for sensor, _, row_count in runs:
        parts.append(symbols[sensor.link][:row_count].data)
        symbols[sensor.link] = symbols[sensor.link][row_count:]
    # `np.concatenate` would release the GIL for each part, and wait for the event loop.
    return build_reading_batch(runs, np.frombuffer(b"".join(parts), np.int64), options)


def pack_readings(
    runs: Sequence[Run], replies: Mapping[str, bytes], options: RowOptions
) -> pa.RecordBatch:
    """Return the arguments of `build_batch_from_replies` as a batch."""
    # One period for all the runs keeps the order in which the texts of a row are joined.
    period = min(run[1] for run in runs), max(run[1] + run[2] for run in runs)
    annotations = dict.fromkeys(
        annotation
        for sensor, _, _ in runs
        for name in get_args(AnnotationType)
        if name == "flag" or name in options.schema.names
        for annotation in options.annotations.find_annotations(name, sensor, *period)
    )
    runs = [(replace(run[0], description="", attributes=(), changes=()), *run[1:]) for run in runs]
    page = _Page(runs, replies, list(annotations))
    return pa.record_batch([[msgspec.msgpack.encode(page)]], PACKED_SCHEMA)


def unpack_readings(batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    """Return the rows of a result of `pack_readings`."""
    page = msgspec.msgpack.decode(batch["page"][0].as_buffer(), type=_Page)
    options = RowOptions(schema, annotations=AnnotationIndex(page.annotations))
    return build_batch_from_replies(page.runs, page.replies, options)
