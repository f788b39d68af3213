"""One sensor against replayed, delayed, stale and random beacons."""

import random
import struct

import numpy as np
import pytest

from rokstad.codec.tags import compute_tag
from rokstad.protocol.beacon import (
    Acknowledgement,
    Beacon,
    RateCommand,
    encode_beacon,
)
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.link import MICROSECONDS, RadioBudget
from rokstad.protocol.rates import Coding, Epoch, Mode, Rate, RateVersion
from rokstad.sensor.device import BEACON_TIMEOUT_SECONDS, Sensor
from rokstad.sensor.flash import create_memory_flash
from rokstad.sensor.provisioning import Provisioning

KEY, EPOCH = bytes(32), Epoch(7, 100)
PROVISIONING = Provisioning(3, 0, 0, 10, RadioBudget(), b"sensor", KEY)


def deliver_beacon(sensor, second, epoch=EPOCH, *, delay_seconds=0, **fields):
    payload = encode_beacon(Beacon(second, epoch, **fields), KEY)
    return sensor.receive_beacon(payload, local_us=round((second + delay_seconds) * MICROSECONDS))


def deliver_command(sensor, second, epoch, counter, size=12):
    rate = Rate(RateVersion(epoch, counter), Coding(Mode.SYNDROME, size, 40))
    deliver_beacon(sensor, second, epoch, is_sync=True, commands=(RateCommand(1000, 0, rate),))
    return rate


def boot_sensor(flash, second=100):
    sensor = Sensor(PROVISIONING, flash)
    assert deliver_beacon(sensor, second - 1, is_sync=True) is None
    assert deliver_beacon(sensor, second, is_sync=True) is not None
    return sensor


@pytest.fixture
def flash():
    return create_memory_flash(random.Random(1))


@pytest.fixture
def sensor(flash):
    sensor = boot_sensor(flash)
    sensor.record_samples(0, np.zeros(400))
    return sensor


def test_acknowledgement_denotes_an_absolute_range_of_listed_addresses(sensor):
    others, own = Acknowledgement(90, ((0, 3), (4, 9))), Acknowledgement(50, ((3, 4),))
    assert deliver_beacon(sensor, 101, acknowledgement=others).acknowledged is None
    assert deliver_beacon(sensor, 102, acknowledgement=own).acknowledged == (0, 50)
    assert deliver_beacon(sensor, 103, acknowledgement=own).acknowledged is None


@pytest.mark.parametrize("is_sync", [False, True])
@pytest.mark.parametrize("delay_seconds", [0, 10, 2**8, 2**16, 2**32])
def test_replayed_beacon_is_refused_also_after_a_reboot(sensor, flash, is_sync, delay_seconds):
    fields = {"is_sync": is_sync, "acknowledgement": Acknowledgement(50, ((3, 4),))}
    assert deliver_beacon(sensor, 102, **fields).acknowledged
    for receiver in (sensor, Sensor(PROVISIONING, flash)):
        for second in (101, 102):
            assert deliver_beacon(receiver, second, delay_seconds=delay_seconds, **fields) is None


def test_one_delayed_beacon_does_not_step_the_clock(sensor):
    assert deliver_beacon(sensor, 101, is_sync=True, delay_seconds=0.3) is None
    assert deliver_beacon(sensor, 102) is not None


def test_only_a_higher_version_changes_the_rate(sensor, flash):
    rate = deliver_command(sensor, 101, EPOCH, 5)
    deliver_command(sensor, 102, EPOCH, 5, size=20)
    deliver_command(boot_sensor(flash, 110), 111, EPOCH, 4)
    assert Sensor(PROVISIONING, flash).settings.rate == rate


def test_resumed_owner_cannot_revert_the_rate(sensor, flash):
    rate = deliver_command(sensor, 101, Epoch(8, 0), 0)
    for receiver in (sensor, Sensor(PROVISIONING, flash)):
        for second in (102, 103, 104):
            deliver_command(receiver, second, EPOCH, 99)
    assert Sensor(PROVISIONING, flash).settings.rate == rate


def test_reused_epoch_number_is_another_epoch(sensor):
    assert deliver_beacon(sensor, 101, Epoch(EPOCH.number, 101)) is None


def test_slot_is_empty_without_recent_beacons_or_while_paused(sensor, flash):
    deliver_command(sensor, 101, EPOCH, 1)
    assert [second for second in range(101, 121) if sensor.get_slot_packet(second)] == [109, 119]
    assert sensor.get_slot_packet(109 + BEACON_TIMEOUT_SECONDS) is None
    assert Sensor(PROVISIONING, flash).get_slot_packet(109) is None
    deliver_beacon(sensor, 102, is_paused=True)
    assert sensor.get_slot_packet(109) is None


@pytest.mark.parametrize(
    "grant",
    [
        Grant(100, 0, GrantKind.SYNDROME, 7, tag_bits=62),
        Grant(100, 0, GrantKind.INCREMENT, 2**38, index=1),
    ],
)
def test_grant_of_an_impossible_size_is_refused(sensor, grant):
    assert deliver_beacon(sensor, 101, grants=(grant,)) is None


def test_authentic_random_beacons_raise_no_exception(sensor):
    rng, answer_count = random.Random(1), 0
    for second in range(109, 60_000, 10):
        sensor.record_samples(second - 9, np.zeros(10))
        # The prefixes announce one grant or one command for this sensor.
        body = rng.choice([b"", b"\xec", b"\xed", b"\xee", b"\xe2"]) + rng.randbytes(
            rng.randrange(20)
        )
        context = struct.pack(">qII", second, EPOCH.number, EPOCH.nonce)
        payload = body + compute_tag(KEY, b"beacon/1", context + body, 32).to_bytes(4)
        reception = sensor.receive_beacon(payload, local_us=second * MICROSECONDS)
        if reception and reception.granting_beacon:
            answer_count += len(sensor.answer_grants(reception.granting_beacon))
        if reception:
            sensor.get_slot_packet(second)
    assert answer_count > 100
