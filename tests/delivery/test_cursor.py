"""The cursor's format, size and robustness."""

import base64
import zlib
from contextlib import suppress

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.cursor import LATEST, Cursor, SensorPosition, decode_cursor, encode_cursor
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import Change, group_by_link
from rokstad.protocol.records import SeriesStart
from tests.support.delivery import DeliveryHarness, create_block, create_sensor

SENSORS = [create_sensor("a", "x", 0), create_sensor("b", "x", 1)]


def build_cursor(sensors, seconds):
    positions = {
        each.sensor_id: SensorPosition(int(second))
        for each, second in zip(sensors, seconds, strict=True)
    }
    cursor = Cursor(Selection(kinds=("strain",)), 5, 1, sensors=positions)
    return OrderedStream(cursor, Catalog(group_by_link(sensors), 1)).build_checkpoint().cursor


VALID = build_cursor(SENSORS, [7, 1_800_000_000])


def wrap_payload(payload: bytes, version=3) -> str:
    return f"{version}." + base64.urlsafe_b64encode(zlib.compress(payload)).decode()


@pytest.mark.parametrize("changes", [(), (Change("added", "admin", 1),)])
def test_cursor_of_the_fleet_round_trips_in_under_two_bytes_per_sensor(changes):
    sensors = [
        create_sensor(f"link-{i:03}-strain-{j:03}", f"link-{i:03}", j, changes=changes)
        for i, j in np.ndindex(200, 300)
    ]
    seconds = 1_800_000_000 + np.random.default_rng(1).integers(0, 58, len(sensors))
    text = build_cursor(sensors, seconds)
    assert len(text) < 2 * seconds.size
    stream = OrderedStream(decode_cursor(text), Catalog(group_by_link(sensors), 1))
    polls = [stream.build_poll(link).positions for link in stream.links]
    assert np.array_equal(unpack_symbols(polls), seconds)


@pytest.mark.parametrize(
    ("version", "seconds", "expected"),
    [
        (1, [7], 7),
        (1, [7, 10], 7),
        (1, [12, 15], 15),
        (1, [10, LATEST], 19),
        (2, [11, MIN_SECOND], 11),
        (2, [MAX_SECOND, 15], 15),
    ],
)
def test_released_cursor_resumes_also_after_its_conversion(version, seconds, expected):
    harness = DeliveryHarness(
        [
            create_sensor("a", "x", 0, valid_until=10, is_end_unsealed=True),
            create_sensor("a", "x", 1, valid_from=10),
        ]
    )
    harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 12))
    harness.commit_records("x", SeriesStart(1, 12), create_block(1, 12, [2] * 8))
    harness.seal_installations()
    fields = (
        [["a"], [], [], None],
        MIN_SECOND,
        1,
        {"x": len(seconds)},
        pack_symbols(np.array(seconds)),
    )
    text = wrap_payload(msgspec.msgpack.encode(fields), version)
    for _ in range(2):
        stream = OrderedStream(decode_cursor(text), harness.catalog)
        text, rows = stream.build_checkpoint().cursor, harness.drain_stream(stream)
        assert [(row[1], row[3]) for row in rows] == [(t, "ok") for t in range(expected, 20)]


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
        harness = DeliveryHarness(SENSORS)
        harness.commit_records("x", SeriesStart(0, 0), create_block(0, 0, [1] * 10))
        stream = OrderedStream(cursor, harness.catalog)
        seconds = [row[1] for row in harness.drain_stream(stream)]
        assert seconds == list(range(10 - len(seconds), 10))
        assert stream.build_checkpoint().waiting == []
