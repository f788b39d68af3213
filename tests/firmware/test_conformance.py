"""The C sensor, which follows the documents, and the product agree on every byte and time."""

import hashlib
import random

import numpy as np
import pytest
from hypothesis import given
from msgspec.structs import replace

from rokstad.codec.self_contained import encode_block
from rokstad.protocol.beacon import (
    Acknowledgement,
    Beacon,
    RateCommand,
    encode_beacon,
    pack_context,
)
from rokstad.protocol.grants import Grant, GrantKind, Terms, get_min_size
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.radio_profiles import RADIO_PROFILES
from rokstad.protocol.rates import Coding, Epoch, Mode, Rate, RateVersion, Session
from rokstad.protocol.schedule import Airtime, SlotPlan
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
    kind, span, tag_bits = rng.choice([*GrantKind]), rng.choice([1, 1, 2, 4]), rng.choice([32, 45])
    match kind:
        case GrantKind.SYNDROME:
            return Terms(kind, span, tag_bits, rng.randrange(32))
        case GrantKind.INCREMENT:
            return Terms(kind, span, 0, rng.randrange(32), rng.randint(1, 4))
        case GrantKind.ADAPTIVE_SYNDROME:
            return Terms(kind, span, tag_bits, 0, rng.randrange(20))
        case GrantKind.MESSAGE | GrantKind.INTRODUCTION:
            return Terms(kind, span, tag_bits)
        case GrantKind.FRAGMENT:
            return Terms(kind, span)
        case GrantKind.SETUP:
            return Terms(kind)
    return Terms(kind, 0, tag_bits)


def draw_coding(rng):
    tag_bits, line = rng.randint(32, 62), (rng.randint(1, 7), rng.randint(-40, 99))
    syndrome = Coding(Mode.SYNDROME, 0, tag_bits, rng.randrange(32), *line)
    return rng.choice([None, syndrome, syndrome, Coding(Mode.SELF_CONTAINED, 0, tag_bits)])


def draw_beacon(rng, own, session, second):
    def draw_address():
        return rng.choice([own.address, rng.randrange(session.sensor_count)])

    def draw_ranges():
        address = draw_address()
        return rng.choice([(), ((max(0, address - rng.randrange(30)), address + 1),)])

    grants, end = [], second - 5
    for _ in range(rng.choice([0, 1, 3, 9])):
        address, terms = draw_address(), draw_terms(rng)
        end += rng.choice([0, 0, -20, -300, 100])
        while own.rotation.get_address(end, address // own.rotation.block_length) != address:
            end += 1
        grant = Grant(address, end, terms, get_min_size(terms) + rng.choice([0, 1, 5, 12, 40]))
        if terms.kind == GrantKind.INTRODUCTION:
            grant = replace(grant, size=grant.size + 4)
        if terms.kind == GrantKind.FRAGMENT:
            grant = replace(grant, offset=rng.randrange(30))
        if terms.kind == GrantKind.SETUP:
            token = rng.choice([None, 7, *[compute_token(own, session)] * 3])
            grant = replace(grant, token=token, limits=rng.choice([(None, None), (-900, 900)]))
        grants.append(grant)
    rate = Rate(RateVersion(session.epoch, second - START + rng.randrange(9)), draw_coding(rng))
    copy_count, level, has_alerts = rng.choice([1, 1, 2]), rng.randrange(8), rng.random() < 0.7
    plan = SlotPlan(own.rotation, Airtime(own.budget), session.sensor_count, level, has_alerts)
    has_room = all(plan.get_grants_end(each) >= each * MICROSECONDS for each in range(112))
    return Beacon(
        second, session, rng.random() < 0.5,
        level if has_room else 0, has_alerts,
        copy_count, rng.randrange(copy_count),
        rng.choice([None, Acknowledgement(second - rng.randrange(99), draw_ranges())]),
        rng.choice([(), (RateCommand(draw_address(), rate),)]), draw_ranges(), tuple(grants),
    )  # fmt: skip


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
        if payload:
            call_both("receive_beacon", payload, end_us)
        packet_count += len(call_both("get_packets", second))
        call_both("get_acknowledged_until")
    assert packet_count > 10


def test_authentic_random_bytes_cause_no_undefined_behaviour(library):
    rng, sensor, session = random.Random(1), CSensor(library, OWN), Session(Epoch(1, 5), 1, 1)
    accepted_count = 0
    for second in range(START, START + 20_000, 2):
        beacon = Beacon(second, session, is_sync=True)
        payload = encode_beacon(beacon, OWN.beacon_key, OWN.rotation)
        if second > START + 2:
            # The prefix is a header without acknowledgement, command or roll call, and one grant.
            body = bytes([0x05, 0xE0 | rng.randrange(32)]) + rng.randbytes(rng.randrange(12))
            message = pack_context(second, session) + body
            mac = hashlib.blake2s(message, digest_size=8, key=OWN.beacon_key, person=b"beacon/2")
            payload = body + mac.digest()[:4]
        sensor.record_sample(second, rng.random())
        accepted_count += sensor.receive_beacon(payload, compute_beacon_end(OWN, beacon, payload))
        sensor.get_packets(second)
    assert 1000 < accepted_count < 9900


@seeded
@given(symbol_lists)
def test_bodies_of_arbitrary_symbols_are_identical(library, symbols):
    sensor = CSensor(library, OWN)
    sensor.append_symbols(START, symbols)
    assert sensor.encode_body(START, len(symbols)) == encode_block(np.array(symbols))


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
