"""Round trips and fuzzing of the packet parsers."""

import random
from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from rokstad.protocol import reports, uplink
from rokstad.protocol.beacon import (
    Acknowledgement,
    Beacon,
    RateCommand,
    decode_beacon,
    encode_beacon,
)
from rokstad.protocol.bits import MalformedPacketError
from rokstad.protocol.bodies import decode_body, encode_body, get_max_body_size
from rokstad.protocol.grants import REPORT_KINDS, Grant, GrantKind, Terms
from rokstad.protocol.ranges import add_range, find_gaps
from rokstad.protocol.rates import Coding, Epoch, Mode, Rate, RateVersion, Session
from rokstad.protocol.schedule import BlockGrid
from tests.support.strategies import (
    codings,
    epochs,
    profiles,
    seeded,
    sizes,
    symbol_lists,
    tag_lengths,
)

KEY, SECOND, EPOCH = bytes(32), 1_798_761_600, Epoch(3, 4)
VERSION, SESSION, GRID = RateVersion(EPOCH, 1), Session(EPOCH, 0, 300), BlockGrid("link", 300, 60)
SPANS, INTEGERS = st.integers(1, 4), st.integers(-(2**63), 2**63 - 1)


def create_grant(address, age, *fields):
    return Grant(address, GRID.get_boundary(address, SECOND - age), *fields)


def build_grants(kind, *fields, **terms):
    terms = {name: st.just(0) for name in Terms._fields[1:]} | terms
    ages = st.integers(-16, 40) | st.integers(0, 10**6)
    terms = st.builds(Terms, st.just(kind), **terms)
    return st.builds(create_grant, st.integers(0, 299), ages, terms, sizes, *fields)


GRANTS = st.one_of(
    build_grants(GrantKind.SYNDROME, span=SPANS, tag_bits=tag_lengths, profile=profiles),
    build_grants(GrantKind.ADAPTIVE_SYNDROME, span=SPANS, tag_bits=tag_lengths, parameter=sizes),
    build_grants(GrantKind.MESSAGE, span=SPANS, tag_bits=tag_lengths),
    build_grants(GrantKind.INTRODUCTION, span=SPANS, tag_bits=tag_lengths),
    build_grants(GrantKind.INCREMENT, span=SPANS, profile=profiles, parameter=st.integers(1, 4)),
    build_grants(GrantKind.FRAGMENT, st.integers(0, 20_000), span=SPANS),
    build_grants(
        GrantKind.SETUP, st.just(0), st.none() | st.integers(0, 2**32 - 1),
        st.tuples(st.none() | INTEGERS, st.none() | INTEGERS),
    ),
    *(build_grants(kind, tag_bits=tag_lengths) for kind in REPORT_KINDS),
)  # fmt: skip


def decode_packet(payload, key=KEY, second=SECOND, session=SESSION):
    return decode_beacon(payload, key, GRID.rotation, second, session)


@seeded
@given(epochs, st.booleans(), st.lists(GRANTS, max_size=9), st.none() | codings, st.integers(0, 50))
def test_beacon_round_trip(epoch, is_sync, grants, coding, number):
    session = Session(epoch, number, 300)
    beacon = Beacon(
        SECOND, session, is_sync, number % 8, number % 3 == 1, number % 6 + 1, number % 6 // 2,
        Acknowledgement(SECOND - number**3, ((number, 60), (61, 4096))),
        (RateCommand(number, Rate(RateVersion(epoch, number**6), coding)),),
        ((number, 99),), tuple(grants),
    )  # fmt: skip
    assert decode_packet(encode_beacon(beacon, KEY, GRID.rotation), session=session) == beacon


@seeded
@given(
    st.lists(GRANTS, min_size=8, max_size=8),
    st.lists(st.integers(0, 9), max_size=30),
    st.booleans(),
)
def test_round_of_repeated_terms_round_trips(models, indices, has_slots):
    positions = [
        (each, end) for end in range(SECOND - 9, SECOND) for each in GRID.get_addresses(end)
    ]
    grants = tuple(
        replace(models[index], address=address, end=end)
        for (address, end), index in zip(positions, indices, strict=False)
        if index < len(models)
    )
    beacon = Beacon(SECOND, SESSION, slot_level=has_slots, grants=grants)
    assert decode_packet(encode_beacon(beacon, KEY, GRID.rotation)) == beacon


@pytest.mark.parametrize("is_sync", [False, True])
def test_damaged_beacon_is_refused(is_sync):
    beacon = Beacon(SECOND, SESSION, is_sync, acknowledgement=Acknowledgement(5, ((0, 9),)))
    payload = encode_beacon(beacon, KEY, GRID.rotation)
    for bit in range(8 * len(payload)):
        assert decode_packet((int.from_bytes(payload) ^ 1 << bit).to_bytes(len(payload))) is None
        assert decode_packet(payload[: bit // 8]) is None


def test_beacon_is_bound_to_its_key_time_and_session():
    payload = encode_beacon(Beacon(SECOND, SESSION), KEY, GRID.rotation)
    assert decode_packet(payload) and decode_packet(payload, key=b"other") is None
    for change in ({"epoch": Epoch(3, 5)}, {"generation": 1}, {"sensor_count": 301}):
        assert decode_packet(payload, session=SESSION._replace(**change)) is None
    assert not any(decode_packet(payload, second=SECOND + 2**bit) for bit in range(40))


@seeded
@given(epochs, st.none() | codings, INTEGERS, st.integers(0, 2**33))
def test_report_round_trip(epoch, coding, symbol, count):
    expected = (
        reports.Reading(SECOND - 1 - count, symbol),
        reports.SeriesReport(7, SECOND - 2 * count, SECOND - count),
        Rate(RateVersion(epoch, count), coding),
    )
    for kind, report in zip(REPORT_KINDS, expected, strict=True):
        payload = reports.encode_report(report, SECOND, 99, 35)
        assert reports.decode_report(payload, SECOND, Terms(kind, 0, 35)) == (99, report)


@seeded
@given(symbol_lists, st.sampled_from([1, 2, 60, 86_400]), st.binary(max_size=30))
def test_body_round_trip(symbols, interval_seconds, random_body):
    body = encode_body(np.array(symbols), interval_seconds)
    assert len(body) <= get_max_body_size(len(symbols))
    assert decode_body(body.rstrip(b"\0"), len(symbols), interval_seconds).tolist() == symbols
    assert len(decode_body(random_body, len(symbols), interval_seconds)) == len(symbols)


@seeded
@given(st.integers(10, 30), tag_lengths, st.integers(0, 2**32 - 1), st.binary(max_size=40))
def test_message_round_trip(size, tag_bits, tag, body):
    coding = Coding(Mode.SELF_CONTAINED, size, tag_bits)
    message = uplink.decode_message(
        uplink.encode_message(VERSION, coding, tag, body, size), coding, size
    )
    fragment = body[len(message.body) : message.body_size]
    assert (message.tag, (message.body + fragment).rstrip(b"\0")) == (tag, body.rstrip(b"\0"))


@pytest.mark.parametrize(
    ("parse_packet", "arguments"),
    [
        *((reports.decode_report, (SECOND, Terms(kind, 0, 32))) for kind in REPORT_KINDS),
        (reports.decode_alert, (SECOND,)),
        (uplink.decode_message, (Coding(Mode.SELF_CONTAINED, 14, 47), 14)),
        (uplink.decode_syndrome, (Coding(Mode.SYNDROME, 14, 40),)),
        (uplink.decode_syndrome, (Coding(Mode.SYNDROME, 14, 39, 0, 5),)),
    ],
)
def test_random_bytes_parse_or_are_malformed(parse_packet, arguments):
    rng, outcomes = random.Random(1), Counter()
    for _ in range(3000):
        payload = bytes(
            rng.choice([0, 255, byte, byte]) for byte in rng.randbytes(rng.randrange(30))
        )
        try:
            parse_packet(payload, *arguments)
            outcomes["parsed"] += 1
        except MalformedPacketError:
            outcomes["malformed"] += 1
    assert outcomes["parsed"] and outcomes["malformed"]


def test_block_tag_covers_every_parameter():
    coding, symbols = Coding(Mode.SYNDROME, 14, 40), np.arange(9)
    original = {
        "identity": uplink.Identity(KEY, 1),
        "start": 0,
        "symbols": symbols,
        "version": VERSION,
        "coding": coding,
    }
    changes = {
        "identity": [uplink.Identity(*each) for each in ((KEY, 1), (b"other", 1), (KEY, 2))],
        "start": [2**16, 2**32],
        "symbols": [symbols + 2**32, symbols[:-1]],
        "version": [
            RateVersion(EPOCH, 3),
            RateVersion(Epoch(3, 5), 1),
            RateVersion(Epoch(4, 4), 1),
        ],
        "coding": [
            replace(coding, **{name: getattr(coding, name) ^ 1})
            for name in ("mode", "size", "profile", "activity_weight", "activity_offset")
        ],
    }
    tags = [
        uplink.compute_block_tag(**original | {name: value})
        for name, values in changes.items()
        for value in values
    ]
    assert len(set(tags)) == len(tags)


@seeded
@given(st.lists(st.tuples(st.integers(0, 40), st.integers(0, 8)), max_size=8))
def test_ranges_match_a_set_of_seconds(additions):
    ranges, seconds = [], set()
    for start, length in additions:
        add_range(ranges, start, start + length)
        seconds.update(range(start, start + length))
    uncovered = [second for gap in find_gaps(ranges, 3, 45) for second in range(*gap)]
    assert uncovered == sorted(set(range(3, 45)) - seconds)


@pytest.mark.parametrize("max_age", [6, 60, 600])
def test_positions_are_unique_and_stable(max_age):
    positions = BlockGrid("link", 4096, max_age).positions
    assert len(set(positions)) == 4096
    assert BlockGrid("link", 300, max_age).positions == positions[:300]
