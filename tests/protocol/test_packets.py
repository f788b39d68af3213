"""Round trips and fuzzing of the packet parsers."""

import random
from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import asdict, replace

from rokstad.codec.quantizer import MISSING
from rokstad.protocol import reports, uplink
from rokstad.protocol.beacon import (
    Acknowledgement,
    Admission,
    AlertAcknowledgement,
    Beacon,
    Bias,
    BranchAcknowledgement,
    RateCommand,
    decode_beacon,
    encode_beacon,
)
from rokstad.protocol.bits import MalformedPacketError
from rokstad.protocol.bodies import decode_body, encode_body, get_max_body_size
from rokstad.protocol.grants import (
    FIXED_SIZES,
    RANGE_KINDS,
    REPORT_KINDS,
    SELECTIVE_KINDS,
    STREAM_KINDS,
    Grant,
    GrantKind,
    Terms,
)
from rokstad.protocol.ranges import add_range, find_gaps
from rokstad.protocol.rates import (
    Coding,
    Epoch,
    Mode,
    Rate,
    RateVersion,
    Session,
    StandingGrant,
    pack_rate,
    unpack_rate,
)
from rokstad.protocol.schedule import BlockGrid
from rokstad.protocol.streams import StreamHeader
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
LENGTH, ADDRESSES = GRID.block_length, st.integers(0, 299)
INTEGERS, WORDS = st.integers(-(2**63), 2**63 - 1), st.integers(0, 2**32 - 1)
AGES = st.integers(0, 40) | st.integers(0, 10**6)
LIMITS = st.tuples(*[st.none() | st.integers(1 - 2**63, 2**63 - 1)] * 2)
STANDING_GRANTS = st.builds(StandingGrant, st.integers(0, 999), sizes, st.integers(0, 3))
RANGES = st.just(((0, 300),)) | st.integers(0, 50).map(lambda start: ((start, 60), (61, 4096)))


def build_terms(kind, **fields):
    return st.builds(Terms, st.just(kind), **dict.fromkeys(Terms._fields[1:], st.just(0)) | fields)


TERMS = st.one_of(
    build_terms(GrantKind.SYNDROME, tag_bits=tag_lengths, profile=profiles),
    build_terms(GrantKind.ADAPTIVE_SYNDROME, tag_bits=tag_lengths, parameter=sizes),
    build_terms(GrantKind.CONTINUATION, tag_bits=tag_lengths),
    build_terms(GrantKind.MESSAGE, tag_bits=tag_lengths),
    build_terms(GrantKind.INTRODUCTION, tag_bits=tag_lengths),
    build_terms(GrantKind.BRANCH, tag_bits=tag_lengths),
    build_terms(GrantKind.INCREMENT, profile=profiles, parameter=st.integers(1, 4)),
    build_terms(GrantKind.FRAGMENT, parameter=st.integers(0, 1)),
    *(build_terms(kind) for kind in FIXED_SIZES),
    *(build_terms(kind, tag_bits=tag_lengths) for kind in sorted(REPORT_KINDS)),
    build_terms(GrantKind.ENVELOPE, tag_bits=tag_lengths),
)


@st.composite
def draw_grant(draw):
    address, terms, delay = draw(ADDRESSES), draw(TERMS), draw(st.integers(0, 15))
    size, start, end = FIXED_SIZES.get(terms.kind) or draw(sizes), 0, 0
    if terms.kind in RANGE_KINDS:
        end = SECOND + 16 - draw(AGES)
        if span := draw(st.integers(0, 4)):
            end = GRID.get_boundary(address, end)
        start = end - (span * LENGTH or draw(st.integers(1, 4 * LENGTH)))
    if terms.kind == GrantKind.ENVELOPE:
        end = draw(st.just(0) | AGES.map(lambda age: SECOND - age))
        start = (end or SECOND) - draw(st.integers(1, 259_000))
        bounds = draw(st.none() | st.tuples(INTEGERS, INTEGERS))
        return Grant(address, terms, size, start, end, delay=delay, bounds=bounds)
    has_offset = terms.kind in {GrantKind.FRAGMENT, *SELECTIVE_KINDS, *STREAM_KINDS}
    offset = draw(st.integers(0, 20_000)) if has_offset else 0
    return Grant(address, terms, size, start, end, offset, delay)


@st.composite
def draw_command(draw, epoch):
    version, coding = RateVersion(epoch, draw(st.integers(0, 2**39))), draw(st.none() | codings)
    grant = draw(STANDING_GRANTS) if coding else None
    return RateCommand(draw(ADDRESSES), version, coding, grant, draw(st.none() | LIMITS))


def build_announcements(epoch):
    seconds = AGES.map(lambda age: SECOND - age)
    return st.one_of(
        draw_command(epoch),
        st.builds(Bias, st.integers(0, 3), st.integers(-999, 999).map(lambda units: 2 * units)),
        st.builds(Acknowledgement, st.none() | seconds, RANGES, st.none() | seconds),
        st.builds(AlertAcknowledgement, ADDRESSES, seconds),
        st.builds(Admission, ADDRESSES, st.integers(0, 2**24 - 1), st.booleans()),
        st.builds(BranchAcknowledgement, ADDRESSES, WORDS, seconds),
    )


def add_grants(beacon, grants):
    coder = beacon.create_grant_coder(GRID.rotation)
    return replace(beacon, grants=tuple(sorted(grants, key=coder.locate_grant)))


def decode_packet(payload, key=KEY, second=SECOND, session=SESSION):
    return decode_beacon(payload, key, GRID.rotation, second, session)


@seeded
@given(epochs, st.booleans(), st.lists(draw_grant(), max_size=9), st.integers(0, 50), st.data())
def test_beacon_round_trip(epoch, is_sync, grants, number, data):
    session = Session(epoch, number, 300, number % 32)
    items = tuple(data.draw(st.lists(build_announcements(epoch), max_size=9)))
    copies = number % 6 + 1, number % 6 // 2
    beacon = add_grants(Beacon(SECOND, session, is_sync, number % 3 == 1, *copies, items), grants)
    assert decode_packet(encode_beacon(beacon, KEY, GRID.rotation), session=session) == beacon


@seeded
@given(
    st.lists(draw_grant(), min_size=8, max_size=8),
    st.lists(st.integers(0, 9), min_size=12, max_size=30),
    st.booleans(),
)
def test_round_of_repeated_terms_round_trips(models, indices, renews_lease):
    def move_grant(grant, address, end):
        shift = end - grant.end if grant.end else 0
        size = FIXED_SIZES.get(grant.terms.kind) or grant.size + address % 5
        return replace(
            grant, address=address, size=size, start=grant.start + shift, end=grant.end + shift
        )

    positions = [
        (each, end) for end in range(SECOND - 9, SECOND) for each in GRID.get_addresses(end)
    ]
    grants = [
        move_grant(models[index], *position)
        for position, index in zip(positions, indices, strict=False)
        if index < len(models)
    ]
    beacon = add_grants(Beacon(SECOND, SESSION, renews_lease=renews_lease), grants)
    assert decode_packet(encode_beacon(beacon, KEY, GRID.rotation)) == beacon


@seeded
@given(st.sets(ADDRESSES), st.sets(ADDRESSES))
def test_consecutive_calls_share_an_entry(omitted, delayed):
    calls = [
        Grant(address, Terms(GrantKind.CALL), 1, delay=int(address in delayed))
        for address in set(range(300)) - omitted
    ]
    beacon = add_grants(Beacon(SECOND, SESSION), calls)
    payload = encode_beacon(beacon, KEY, GRID.rotation)
    assert decode_packet(payload) == beacon
    assert len(payload) <= 11 + 3 * len(omitted) + 4 * len(delayed)


@seeded
@given(epochs, st.just((None, None)) | st.tuples(codings, STANDING_GRANTS), LIMITS, WORDS)
def test_rate_round_trip(epoch, parameters, limits, counter):
    version, (coding, grant) = RateVersion(epoch, counter**2), parameters
    rate = Rate(version, coding, grant=grant, limits=limits, is_commanded=int(epoch.number > 0))
    assert unpack_rate(pack_rate(rate)) == rate


@seeded
@given(st.integers(0, 4095), AGES, INTEGERS)
def test_alert_round_trip(address, age, symbol):
    reading = reports.Reading(SECOND - age, symbol)
    payload = reports.encode_alert(address, SECOND, reading, 99)
    assert reports.read_alert_address(payload) == address
    assert reports.decode_alert(payload, SECOND) == (99, reading)


@pytest.mark.parametrize("is_sync", [False, True])
def test_damaged_beacon_is_refused(is_sync):
    beacon = Beacon(SECOND, SESSION, is_sync, announcements=(Acknowledgement(5, ((0, 9),)),))
    payload = encode_beacon(beacon, KEY, GRID.rotation)
    for bit in range(8 * len(payload)):
        assert decode_packet((int.from_bytes(payload) ^ 1 << bit).to_bytes(len(payload))) is None
        assert decode_packet(payload[: bit // 8]) is None


def test_beacon_is_bound_to_its_key_time_and_session():
    payload = encode_beacon(Beacon(SECOND, SESSION), KEY, GRID.rotation)
    assert decode_packet(payload) and decode_packet(payload, key=b"other") is None
    for change in (
        {"epoch": Epoch(3, 5)},
        {"generation": 1},
        {"sensor_count": 301},
        {"time_error": 1},
    ):
        assert decode_packet(payload, session=SESSION._replace(**change)) is None
    assert not any(decode_packet(payload, second=SECOND + 2**bit) for bit in range(40))


@seeded
@given(epochs, st.none() | codings, INTEGERS, st.integers(0, 2**33))
def test_report_round_trip(epoch, coding, symbol, count):
    expected = {
        GrantKind.NEWEST_REPORT: reports.Reading(SECOND - 1 - count, symbol),
        GrantKind.BOUNDS_REPORT: reports.BoundsReport(SECOND - 2 * count, SECOND - count),
        GrantKind.STREAM_REPORT: reports.StreamReport(
            StreamHeader(0, count % 2**24, SECOND - count, count % 32), reports.Parent.NONE
        ),
        GrantKind.IDENTITY_REPORT: reports.StreamReport(
            StreamHeader(count % 2**32, 7, SECOND + 1, 0), reports.Parent(count % 3 + 1)
        ),
        GrantKind.RATE_REPORT: reports.create_rate_report(Rate(RateVersion(epoch, count), coding)),
    }
    assert expected.keys() == REPORT_KINDS
    for kind, report in expected.items():
        payload = reports.encode_report(report, SECOND, 99, 35)
        assert reports.decode_report(payload, SECOND, Terms(kind, 35)) == (99, report)


def test_report_of_a_ten_year_old_stream_fits_the_shortest_packet():
    header = StreamHeader(2**32 - 1, 2**24 - 1, SECOND - 3653 * 86_400, 31)
    report = reports.StreamReport(header, reports.Parent.UNKNOWN)
    assert len(reports.encode_report(report, SECOND, 0, 48)) <= 20
    assert 8 * len(reports.encode_introduction(report, SECOND)) <= reports.MAX_BODY_BITS


@seeded
@given(symbol_lists, st.sampled_from([1, 2, 60, 86_400]), st.binary(max_size=30), symbol_lists)
def test_body_round_trip(symbols, interval_seconds, random_body, earlier):
    parameters = interval_seconds, earlier[-1]
    body = encode_body(np.array(symbols), *parameters)
    assert len(body) <= get_max_body_size(len(symbols))
    assert decode_body(body.rstrip(b"\0"), len(symbols), *parameters).tolist() == symbols
    assert len(decode_body(random_body, len(symbols), *parameters)) == len(symbols)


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
        *((reports.decode_report, (SECOND, Terms(kind, 32))) for kind in REPORT_KINDS),
        (reports.decode_alert, (SECOND,)),
        (uplink.read_trailer, (SECOND,)),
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


@pytest.mark.parametrize(
    ("difference", "size"),
    [(0, 1), (63, 1), (-63, 1), (64, 2), (-1983, 2), (16383, 3), (-16383, 3)],
)
def test_trailer_round_trip(difference, size):
    trailer = uplink.encode_trailer(SECOND, 700 + difference, 700)
    assert uplink.read_trailer(trailer.data + b"\xff" * 9, SECOND) == trailer
    assert (trailer.decode_symbol(700), len(trailer.data)) == (700 + difference, size)


@pytest.mark.parametrize(("symbol", "last_symbol"), [(16384, 0), (MISSING, MISSING), (0, 2**62)])
def test_trailer_states_only_a_small_difference_of_indices(symbol, last_symbol):
    assert uplink.encode_trailer(SECOND, symbol, last_symbol).decode_symbol(last_symbol) is None


def list_field_changes(struct):
    return [replace(struct, **{name: value ^ 1}) for name, value in asdict(struct).items()]


def test_block_tag_covers_every_parameter():
    coding, symbols = Coding(Mode.SYNDROME, 14, 40), np.arange(9)
    rate = Rate(VERSION, coding, grant=StandingGrant(500, 20))
    original = {"identity": uplink.Identity(KEY, 1), "start": 0, "symbols": symbols, "rate": rate}
    rate_changes = {
        "version": [
            RateVersion(EPOCH, 3),
            RateVersion(Epoch(3, 5), 1),
            RateVersion(Epoch(4, 4), 1),
        ],
        "coding": list_field_changes(coding),
        "grant": list_field_changes(rate.grant),
        "limits": [(0, None), (None, 0)],
    }
    changes = {
        "identity": [uplink.Identity(*each) for each in ((KEY, 1), (b"other", 1), (KEY, 2))],
        "start": [2**16, 2**32],
        "trailer": [uplink.Trailer(*each) for each in ((9, b"\x81"), (10, b"\x81"), (9, b"\x82"))],
        "symbols": [symbols + 2**32, symbols[:-1]],
        "rate": [
            replace(rate, **{name: value}) for name in rate_changes for value in rate_changes[name]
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
