"""The C sensor, which follows the documents, and the product agree on every byte and time."""

import hashlib
import random

import numpy as np
import pytest
from hypothesis import given
from msgspec.structs import replace

from rokstad.protocol.beacon import (
    Acknowledgement,
    AlertAcknowledgement,
    Beacon,
    Bias,
    RateCommand,
    Renewal,
    Token,
    compute_admission_id,
    decode_beacon,
    encode_beacon,
    pack_context,
)
from rokstad.protocol.bodies import encode_body
from rokstad.protocol.grants import (
    BLOCK_KINDS,
    FIXED_SIZES,
    TRAILER_KINDS,
    Grant,
    GrantKind,
    Terms,
    get_min_size,
)
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.rates import Coding, Epoch, Mode, RateVersion, Session, StandingGrant
from rokstad.sensor.flash import DEFAULT_CAPACITY, count_sectors, create_memory_flash
from rokstad.sensor.nor import SECTOR_BYTES
from rokstad.sensor.provisioning import provision_sensors
from tests.support.firmware import (
    CSensor,
    PythonSensor,
    compute_beacon_end,
    compute_token,
)
from tests.support.link import START, create_config
from tests.support.strategies import seeded, symbol_lists

(OWN,) = provision_sensors(create_config(1))


def draw_terms(rng):
    terms = draw_plain_terms(rng)
    return terms._replace(has_trailer=terms.kind in TRAILER_KINDS and rng.random() < 0.5)


def draw_plain_terms(rng):
    kinds = [kind for kind in GrantKind if kind != GrantKind.ENVELOPE]
    kind, tag_bits = rng.choice(kinds), rng.choice([32, 45])
    match kind:
        case GrantKind.SYNDROME:
            return Terms(kind, tag_bits, rng.randrange(32))
        case GrantKind.INCREMENT:
            return Terms(kind, 0, rng.randrange(32), rng.randint(1, 4))
        case GrantKind.ADAPTIVE_SYNDROME:
            return Terms(kind, tag_bits, 0, rng.randrange(20))
        case GrantKind.FRAGMENT:
            return Terms(kind, parameter=rng.randrange(2))
        case GrantKind.CALL | GrantKind.CLAIM:
            return Terms(kind)
    return Terms(kind, tag_bits)


def draw_coding(rng):
    tag_bits, line = rng.randint(32, 62), (rng.randint(1, 7), rng.randint(-40, 99))
    syndrome = Coding(Mode.SYNDROME, 0, tag_bits, rng.randrange(32), *line)
    return rng.choice([None, syndrome, syndrome, Coding(Mode.SELF_CONTAINED, 0, tag_bits)])


def draw_address(rng, own, session):
    return rng.choice([own.address, own.address, rng.randrange(session.sensor_count)])


def draw_grant(rng, own, session, second, terms):
    address, length = draw_address(rng, own, session), own.rotation.block_length
    size = get_min_size(terms) + rng.choice([0, 1, 5, 12, 40])
    size = FIXED_SIZES.get(terms.kind, size + 4 * (terms.kind == GrantKind.INTRODUCTION))
    grant = Grant(address, terms, size, delay=rng.choice([0, 0, 1, 1, 2, 15]))
    if terms.kind not in BLOCK_KINDS:
        return grant
    end = second - rng.choice([0, length, length, 300, 100])
    while own.rotation.get_address(end, address // length) != address:
        end += 1
    end -= rng.choice([0, 0, rng.randrange(length)])
    count = rng.choice([length, rng.randint(1, 8) * length, rng.randint(1, 8 * length)])
    if count != length and terms.profile:
        grant = replace(
            grant, terms=terms._replace(profile=rng.choice([terms.profile, rng.randrange(128)]))
        )
    offset = rng.randrange(30) if terms.kind == GrantKind.FRAGMENT else 0
    return replace(grant, start=end - count, end=end, offset=offset)


def draw_announcement(rng, own, session, second):
    address = draw_address(rng, own, session)
    start = max(0, address - rng.randrange(30))
    ranges = (rng.choice([(0, session.sensor_count), (start, address + 1)]),)
    admitting = session._replace(generation=session.generation - (rng.random() < 0.1))
    token = Token(admitting.generation, compute_token(own, admitting) ^ (rng.random() < 0.1))
    coding = draw_coding(rng)
    standing = StandingGrant(rng.randrange(1000), rng.randint(10, 40), rng.randrange(4))
    command = RateCommand(
        address,
        RateVersion(session.epoch, second - START + rng.randrange(9)),
        coding,
        coding and standing,
        rng.choice([None, (None, None), (-900, 900), (None, 0), (-3, None)]),
        rng.choice([None, token]),
    )
    announcements = (
        command,
        Bias(rng.randrange(4), 2 * rng.randint(-20, 20)),
        Acknowledgement(second - rng.randrange(99), ranges),
        AlertAcknowledgement(address, second - rng.randrange(9)),
        Renewal(compute_admission_id(admitting.epoch, admitting.generation), ranges),
    )
    return rng.choices(announcements, [5, 3, 3, 1, 1])[0]


def draw_beacon(rng, own, session, second):
    terms = rng.choices([draw_terms(rng) for _ in range(12)], k=rng.choice([0, 1, 3, 9]))
    copy_count = rng.choice([1, 1, 2])
    beacon = Beacon(
        second, session, rng.random() < 0.5, rng.random() < 0.5,
        copy_count, rng.randrange(copy_count),
        tuple(draw_announcement(rng, own, session, second) for _ in range(rng.randrange(4))),
    )  # fmt: skip
    grants = [draw_grant(rng, own, session, second, each) for each in terms]
    grants.sort(key=beacon.create_grant_coder(own.rotation).locate_grant)
    return replace(beacon, grants=tuple(grants))


@pytest.mark.parametrize("seed", range(24))
def test_random_beacons_get_identical_answers(library, seed):
    rng = random.Random(seed)
    config = create_config(
        rng.choice([1, 5, 70, 300]),
        max_age=rng.choice([6, 20, 60]),
        interval_seconds=rng.choice([1, 1, 7]),
        error_bound=rng.choice([0.05, 0.05, 0.003]),
    )
    own = rng.choice(
        provision_sensors(replace(config, budget=rng.choice([*RADIO_PROFILES.values()])))
    )
    sensors = PythonSensor(own), CSensor(library, own)
    session = Session(Epoch(1, 5), 1, len(config.sensors))
    value, noise, packet_count = 0, rng.choice([0.03, 0.3, 3]), 0

    def call_both(method, *arguments):
        expected, actual = (getattr(sensor, method)(*arguments) for sensor in sensors)
        assert actual == expected, f"{method} in second {second - START}, after {beacon}"
        return expected

    for second in range(START, START + 700):
        if second % 2 == 0 and (second == START or rng.random() < 0.3) and second % 400 < 260:
            if rng.random() < 0.04:
                epoch = Epoch(session.epoch.number + rng.randrange(2), 5)
                session = session._replace(epoch=epoch, generation=session.generation + 1)
            beacon = draw_beacon(rng, own, session, second)
            payload = encode_beacon(beacon, own.beacon_key, own.rotation)
            end_us = compute_beacon_end(own, beacon, payload)
        else:
            payload = None
        if rng.random() < 0.005:
            call_both("reboot_sensor")
        value = 0.9 * value + rng.gauss(0, noise)
        if 30 < second - START < 650 and second % own.interval_seconds == 0:
            outlier = rng.choice([np.nan, np.inf, -1e12, 500, -500])
            call_both("record_sample", second, outlier if rng.random() < 0.02 else value)
        packet_count += len(call_both("get_ungranted_packets", second))
        if payload:
            call_both("receive_beacon", payload, end_us)
        packet_count += len(call_both("get_answers", second))
        call_both("get_acknowledged_until")
    assert packet_count > 10


def test_authentic_random_bytes_get_identical_answers(library):
    rng, session = random.Random(1), Session(Epoch(1, 5), 1, 1)
    sensors = PythonSensor(OWN), CSensor(library, OWN)
    accepted_count = 0

    def run_second(sensor):
        sensor.record_sample(second, value)
        is_accepted = sensor.receive_beacon(payload, compute_beacon_end(OWN, beacon, payload))
        return is_accepted, sensor.get_answers(second)

    for second in range(START, START + 40_000, 2):
        beacon, value = Beacon(second, session, is_sync=True), rng.random()
        payload = encode_beacon(beacon, OWN.beacon_key, OWN.rotation)
        if second > START + 2:
            # The bits 001 are the header of a single copy without time, session or lease.
            body = bytes([0x20 | rng.randrange(32)]) + rng.randbytes(rng.randrange(12))
            body += bytes(rng.randrange(2))
            message = pack_context(second, session) + body
            mac = hashlib.blake2s(message, digest_size=8, key=OWN.beacon_key, person=b"beacon/5")
            payload = body + mac.digest()[:4]
            decoded = decode_beacon(payload, OWN.beacon_key, OWN.rotation, second, session)
            if decoded and any(each.terms.kind == GrantKind.ENVELOPE for each in decoded.grants):
                payload = b"\0"  # The C sensor has no envelopes yet.
        expected, actual = map(run_second, sensors)
        assert actual == expected, payload.hex()
        accepted_count += actual[0]
    assert 1000 < accepted_count < 9900


@seeded
@given(symbol_lists)
def test_bodies_of_arbitrary_symbols_are_identical(library, symbols):
    sensor = CSensor(library, OWN)
    sensor.append_symbols(START, symbols)
    assert sensor.encode_body(START, len(symbols)) == encode_body(np.array(symbols), 1)
    if len(symbols) > 1:
        expected = encode_body(np.array(symbols[1:]), 1, symbols[0])
        assert sensor.encode_body(START + 1, len(symbols) - 1, is_continuation=True) == expected


def test_flash_images_are_identical_and_read_alike(library):
    sensor, flash = CSensor(library, OWN), create_memory_flash(random.Random(1))

    def read_image():
        sectors = range(count_sectors(DEFAULT_CAPACITY))
        return b"".join(flash.device.read_bytes(sector, 0, SECTOR_BYTES) for sector in sectors)

    for each in (sensor, flash):
        for clock_id, second in ((7, 1), (0, 50), (0, 90), (0, 900), (8, 3), (9, 1), (9, 30)):
            each.append_symbols(second, np.array([second]), clock_id)
        each.stamp_samples(9, 31, 1000)
    assert sensor.chip.raw == read_image()
    for count in (0, DEFAULT_CAPACITY - 50, 900):
        flash.append_symbols(flash.bounds.next_second, np.arange(count))
        sensor.chip.raw = read_image()
        sensor.reboot_sensor()
        for start in (0, max(0, flash.bounds.next_second - 1990)):
            expected = flash.read_block(start, start + 2000).tolist()
            assert sensor.read_symbols(start, start + 2000) == expected


def test_a_flash_with_the_settings_of_radio_format_2_keeps_its_samples(library):
    sensor = CSensor(library, OWN)
    sensor.append_symbols(START, range(40))
    sensor.write_settings(bytes([3] * 88))
    image = sensor.chip.raw
    sensor.reboot_sensor()
    assert sensor.read_symbols(START, START + 40) == list(range(40))
    assert sensor.get_acknowledged_until() is None and sensor.chip.raw == image
