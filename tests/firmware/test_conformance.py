"""The C sensor, which follows the documents, and the product agree on every byte and time."""

import hashlib
import random

import numpy as np
import pytest
from hypothesis import given
from msgspec.structs import replace

from rokstad.protocol.beacon import (
    ADMISSION_BITS,
    Acknowledgement,
    Admission,
    AlertAcknowledgement,
    Beacon,
    Bias,
    BranchAcknowledgement,
    RateCommand,
    encode_beacon,
    pack_context,
)
from rokstad.protocol.bodies import encode_body
from rokstad.protocol.grants import (
    FIXED_SIZES,
    RANGE_KINDS,
    SELECTIVE_KINDS,
    STREAM_KINDS,
    TRAILER_KINDS,
    Grant,
    GrantKind,
    Terms,
    get_min_size,
    get_selector,
)
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.rates import Coding, Epoch, Mode, RateVersion, Session, StandingGrant
from rokstad.sensor.flash import DEFAULT_CAPACITY, Flash, create_memory_flash
from rokstad.sensor.nor import MemoryDevice
from rokstad.sensor.provisioning import provision_sensors
from tests.support.firmware import (
    NONCE,
    CSensor,
    PythonSensor,
    compute_beacon_end,
    read_image,
)
from tests.support.link import START, create_config
from tests.support.strategies import seeded, symbol_lists

(OWN,) = provision_sensors(create_config(1))
NEGATIVE_FLOAT = np.float64(-1e13).view(np.int64).item()


def draw_terms(rng):
    terms = draw_plain_terms(rng)
    return terms._replace(has_trailer=terms.kind in TRAILER_KINDS and rng.random() < 0.5)


def draw_plain_terms(rng):
    kind, tag_bits = rng.choice([*GrantKind]), rng.choice([32, 45])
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


def draw_grant(rng, own, session, second, terms, stream_id):
    address, length = draw_address(rng, own, session), own.rotation.block_length
    size = get_min_size(terms) + rng.choice([0, 1, 5, 12, 40])
    size = FIXED_SIZES.get(terms.kind, size + 4 * (terms.kind == GrantKind.INTRODUCTION))
    grant = Grant(address, terms, size, delay=rng.choice([0, 0, 1, 1, 2, 15]))
    if terms.kind in SELECTIVE_KINDS:
        grant = replace(grant, offset=get_selector(stream_id) ^ (rng.random() < 0.2))
    if terms.kind in STREAM_KINDS:
        return replace(grant, offset=rng.choice([0, 0, 1, 2, 5]))
    if terms.kind == GrantKind.ENVELOPE:
        start = second - rng.choice([9, 40, 900])
        bounds = rng.choice([None, None, (-3, 2), (-900, 900), (NEGATIVE_FLOAT, 0), (7, 6)])
        return replace(grant, start=start, end=rng.choice([0, second - 8]), bounds=bounds)
    if terms.kind not in RANGE_KINDS:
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
    offset = rng.randrange(30) if terms.kind == GrantKind.FRAGMENT else grant.offset
    return replace(grant, start=end - count, end=end, offset=offset)


def draw_announcement(rng, own, session, second, stream_id):
    address = draw_address(rng, own, session)
    start = max(0, address - rng.randrange(30))
    ranges = (rng.choice([(0, session.sensor_count), (start, address + 1)]),)
    stream_id ^= rng.random() < 0.1
    until = second - rng.randrange(99)
    coding = draw_coding(rng)
    standing = StandingGrant(rng.randrange(1000), rng.randint(10, 40), rng.randrange(4))
    command = RateCommand(
        address,
        RateVersion(session.epoch, second - START + rng.randrange(9)),
        coding,
        coding and standing,
        rng.choice([None, (None, None), (-900, 900), (None, 0), (-3, None)]),
    )
    announcements = (
        command,
        Bias(rng.randrange(4), 2 * rng.randint(-20, 20)),
        Acknowledgement(rng.choice([None, until]), ranges, rng.choice([None, None, until - 40])),
        AlertAcknowledgement(address, second - rng.randrange(9)),
        Admission(address, stream_id % (1 << ADMISSION_BITS), rng.random() < 0.2),
        BranchAcknowledgement(address, stream_id, until),
    )
    return rng.choices(announcements, [5, 3, 3, 1, 4, 1])[0]


def draw_beacon(rng, own, session, second, stream_id):
    terms = rng.choices([draw_terms(rng) for _ in range(12)], k=rng.choice([0, 1, 3, 9]))
    copy_count, count = rng.choice([1, 1, 2]), rng.randrange(4)
    announcements = [draw_announcement(rng, own, session, second, stream_id) for _ in range(count)]
    beacon = Beacon(
        second, session, rng.random() < 0.5, rng.random() < 0.5,
        copy_count, rng.randrange(copy_count),
        tuple(announcements),
    )  # fmt: skip
    grants = [draw_grant(rng, own, session, second, each, stream_id) for each in terms]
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
    beacon = None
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
                session = session._replace(time_error=rng.choice([0, 0, 3, 31]))
            beacon = draw_beacon(rng, own, session, second, call_both("get_stream_id"))
            payload = encode_beacon(beacon, own.beacon_key, own.rotation)
            end_us = compute_beacon_end(own, beacon, payload)
        else:
            payload = None
        if rng.random() < 0.005:
            call_both("reboot_sensor", rng.getrandbits(24))
        value = 0.9 * value + rng.gauss(0, noise)
        if 30 < second - START < 650 and second % own.interval_seconds == 0:
            outlier = rng.choice([np.nan, np.inf, -1e12, 500, -500])
            sample = outlier if rng.random() < 0.02 else value
            if rng.random() < 0.004:
                call_both("record_sample", second - START, sample, 7)
                call_both("call_flash", "stamp_samples", 7, 0, START, 2)
            else:
                call_both("record_sample", second, sample, 0, session.time_error)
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


@pytest.mark.parametrize("seed", range(10))
def test_random_operations_give_identical_images(library, monkeypatch, seed):
    monkeypatch.setattr(MemoryDevice, "discard_sector", lambda *_: None)
    sensors = python, c_sensor = PythonSensor(OWN), CSensor(library, OWN)
    rng, second, clock_id = random.Random(seed), 0, 7
    for _ in range(40):
        second += rng.choice([3, 5, 600, 400_000])
        clock_id += rng.random() < 0.1
        end, shift_seconds = second + rng.choice([-599, -1, 1, 3]), START + rng.randint(-1, 1)
        choice, time_error, nonce = rng.randrange(7), rng.choice([0, 0, 4]), rng.getrandbits(24)
        for sensor in sensors:
            for index in range(3):
                sensor.record_sample(second + index, index, clock_id)
            if choice == 0:
                sensor.call_flash("stamp_samples_before", end, shift_seconds, time_error)
            if choice in (1, 2):
                sensor.call_flash("stamp_samples", clock_id, 0, shift_seconds, time_error)
            if choice == 2:
                sensor.call_flash("unstamp_samples", clock_id, end, shift_seconds)
            if nonce % 2:
                sensor.reboot_sensor(nonce)
    for sensor in sensors:
        sensor.call_flash("stamp_samples", clock_id, 0, START, 0)
    flash = python._flash
    images = c_sensor.chip.raw, read_image(flash.device)
    assert np.array_equal(*(np.frombuffer(image, "u1") for image in images))
    end = flash.bounds.next_second
    assert c_sensor.read_symbols(end - 700, end) == flash.read_block(end - 700, end).tolist()


def test_flash_images_are_identical_and_read_alike(library):
    sensor, flash = CSensor(library, OWN), create_memory_flash(random.Random(1))
    flash = Flash(flash.device, NONCE)
    for each in (sensor, flash):
        for clock_id, second in ((7, 1), (0, 50), (0, 90), (0, 900), (8, 3), (9, 1), (9, 30)):
            each.append_symbols(second, np.array([second]), clock_id)
    flash.stamp_samples(9, 31, 1000)
    sensor.call_flash("stamp_samples", 9, 31, 1000, 0)
    assert sensor.chip.raw == read_image(flash.device)
    for count in (0, DEFAULT_CAPACITY - 50, 900):
        flash.append_symbols(flash.bounds.next_second, np.arange(count))
        sensor.chip.raw = read_image(flash.device)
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
