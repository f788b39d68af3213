"""The cursor's format, size and robustness."""

import base64
import zlib
from contextlib import suppress

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.delivery.cursor import Cursor, decode_cursor, encode_cursor
from rokstad.delivery.selection import Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.records import SeriesStart
from tests.support.delivery import DeliveryHarness, create_block, create_sensor

VALID = encode_cursor(Cursor(Selection(links=("x",)), 5, 1, {"x": np.array([7, 1_800_000_000])}))


def wrap_payload(payload: bytes) -> str:
    return "1." + base64.urlsafe_b64encode(zlib.compress(payload)).decode()


def test_cursor_of_the_fleet_round_trips_in_under_two_bytes_per_sensor():
    positions = 1_800_000_000 + np.random.default_rng(1).integers(0, 58, (200, 300))
    text = encode_cursor(
        Cursor(Selection(), 0, 1, {f"link-{i}": p for i, p in enumerate(positions)})
    )
    assert len(text) < 2 * positions.size
    assert np.array_equal(list(decode_cursor(text).positions.values()), positions)


def test_cursor_of_version_1_is_read():
    cursor = decode_cursor(
        wrap_payload(msgspec.msgpack.encode([[["a"], [], [], None], 0, 1, {"x": 1}, b"\x0e"]))
    )
    assert (cursor.selection, cursor.positions["x"].tolist()) == (Selection(("a",)), [7])


def test_every_truncation_is_refused():
    for length in range(len(VALID)):
        with pytest.raises(InvalidInputError):
            decode_cursor(VALID[:length])


def test_no_changed_character_gives_other_positions():
    for index in range(len(VALID)):
        for character in "Aa9-é\0":
            with suppress(InvalidInputError):
                changed = decode_cursor(VALID[:index] + character + VALID[index + 1 :])
                assert encode_cursor(changed) == VALID


def test_decompression_is_bounded():
    oversized = msgspec.msgpack.encode([[["a" * (9 << 20)], [], []], 0, 1, {}, b""])
    with pytest.raises(InvalidInputError):
        decode_cursor(wrap_payload(oversized))


@settings(derandomize=True, deadline=None, max_examples=400)
@given(st.lists(st.tuples(st.integers(0, 40), st.binary(max_size=3)), min_size=1, max_size=3))
def test_mutated_payload_is_refused_or_delivers_a_suffix_of_the_series(mutations):
    payload = bytearray(zlib.decompress(base64.urlsafe_b64decode(VALID[2:])))
    for index, replacement in mutations:
        payload[index : index + 1] = replacement
    with suppress(InvalidInputError, UnavailableError):
        cursor = decode_cursor(wrap_payload(payload))
        harness = DeliveryHarness([create_sensor("a", "x", 0), create_sensor("b", "x", 1)])
        harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 10))
        stream = OrderedStream(cursor, harness.catalog)
        seconds = [row[1] for row in harness.drain_stream(stream)]
        assert seconds == list(range(10 - len(seconds), 10))
        assert stream.build_checkpoint().waiting == []
