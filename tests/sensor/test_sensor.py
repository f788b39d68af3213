"""One sensor against replayed, delayed, stale and random beacons."""

import random

import numpy as np
import pytest

from rokstad.codec.tags import compute_tag
from rokstad.protocol.beacon import (
    Acknowledgement,
    Beacon,
    RateCommand,
    encode_beacon,
    pack_context,
)
from rokstad.protocol.grants import Grant, GrantKind, Terms
from rokstad.protocol.link import MICROSECONDS, RadioBudget
from rokstad.protocol.rates import Coding, Epoch, Mode, Rate, RateVersion, Session
from rokstad.protocol.reports import compute_token
from rokstad.protocol.schedule import MAX_LEASE_SECONDS, Airtime, Rotation
from rokstad.protocol.uplink import Identity
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import create_memory_flash
from rokstad.sensor.provisioning import Provisioning

KEY, EPOCH, ROTATION, AIRTIME = bytes(32), Epoch(7, 100), Rotation(10, 3, 3), Airtime(RadioBudget())
PROVISIONING = Provisioning(3, ROTATION, 0.05, 1, RadioBudget(), b"sensor", KEY)
SESSION, OWN_ACKNOWLEDGEMENT = Session(EPOCH, 0, 9), Acknowledgement(50, ((3, 4),))


def deliver_payload(sensor, second, payload, delay_seconds=0):
    end_us = AIRTIME.get_beacon_start(second, len(payload), 0) + AIRTIME.get_duration(len(payload))
    return sensor.receive_beacon(payload, local_us=end_us + round(delay_seconds * MICROSECONDS))


def deliver_beacon(sensor, second, epoch=EPOCH, *, delay_seconds=0, **fields):
    payload = encode_beacon(Beacon(second, SESSION._replace(epoch=epoch), **fields), KEY, ROTATION)
    return deliver_payload(sensor, second, payload, delay_seconds)


def deliver_command(sensor, second, epoch, counter, offset=12):
    rate = Rate(RateVersion(epoch, counter), Coding(Mode.SYNDROME, 0, 40, 0, 1, offset))
    commands = (RateCommand(3, rate),)
    deliver_beacon(sensor, second, epoch, is_sync=True, slot_level=3, commands=commands)
    return rate


def deliver_token(sensor, second, series_id):
    token = compute_token(Identity(b"sensor", series_id), SESSION)
    deliver_beacon(sensor, second, grants=(Grant(3, 90, Terms(GrantKind.SETUP), 1, 0, token),))


def boot_sensor(flash, second=98):
    sensor = Sensor(PROVISIONING, flash)
    assert deliver_beacon(sensor, second - 2, is_sync=True) is None
    assert deliver_beacon(sensor, second, is_sync=True) is not None
    return sensor


@pytest.fixture
def flash():
    return create_memory_flash(random.Random(1))


@pytest.fixture
def sensor(flash):
    sensor = boot_sensor(flash)
    deliver_token(sensor, 100, flash.series_id)
    sensor.record_samples(0, np.zeros(400))
    return sensor


def test_acknowledgement_denotes_an_absolute_range_of_listed_addresses(sensor):
    others = Acknowledgement(90, ((0, 3), (4, 9)))
    assert deliver_beacon(sensor, 102, acknowledgement=others).acknowledged is None
    assert deliver_beacon(sensor, 104, acknowledgement=OWN_ACKNOWLEDGEMENT).acknowledged == (0, 50)
    assert deliver_beacon(sensor, 106, acknowledgement=OWN_ACKNOWLEDGEMENT).acknowledged is None


def test_acknowledgement_needs_an_admission_in_the_same_session(sensor):
    fields = {"is_sync": True, "acknowledgement": OWN_ACKNOWLEDGEMENT}
    assert deliver_beacon(sensor, 102, Epoch(8, 0), **fields).acknowledged is None


def test_token_of_another_device_ends_acknowledgements_and_periodic_packets(sensor, flash):
    deliver_token(sensor, 102, flash.series_id ^ 1)
    assert deliver_beacon(sensor, 104, acknowledgement=OWN_ACKNOWLEDGEMENT).acknowledged is None
    deliver_command(sensor, 106, EPOCH, 1)
    assert sensor.get_slot_packet(109) is None


@pytest.mark.parametrize("is_sync", [False, True])
@pytest.mark.parametrize("delay_seconds", [0, 10, 2**8, 2**16, 2**32])
def test_replayed_beacon_is_refused_also_after_a_reboot(sensor, flash, is_sync, delay_seconds):
    fields = {"is_sync": is_sync, "acknowledgement": OWN_ACKNOWLEDGEMENT}
    assert deliver_beacon(sensor, 104, **fields).acknowledged
    for receiver in (sensor, Sensor(PROVISIONING, flash)):
        for second in (102, 104):
            assert deliver_beacon(receiver, second, delay_seconds=delay_seconds, **fields) is None


def test_one_delayed_beacon_does_not_step_the_clock(sensor):
    assert deliver_beacon(sensor, 102, is_sync=True, delay_seconds=0.3) is None
    assert deliver_beacon(sensor, 104) is not None


def test_only_a_higher_version_changes_the_rate(sensor, flash):
    rate = deliver_command(sensor, 102, EPOCH, 5)
    deliver_command(sensor, 104, EPOCH, 5, offset=20)
    deliver_command(boot_sensor(flash, 110), 112, EPOCH, 4)
    assert Sensor(PROVISIONING, flash).settings.rate == rate


def test_resumed_owner_cannot_revert_the_rate(sensor, flash):
    rate = deliver_command(sensor, 102, Epoch(8, 0), 0)
    for receiver in (sensor, Sensor(PROVISIONING, flash)):
        for second in (104, 106, 108):
            deliver_command(receiver, second, EPOCH, 99)
    assert Sensor(PROVISIONING, flash).settings.rate == rate


def test_reused_epoch_number_is_another_epoch(sensor):
    assert deliver_beacon(sensor, 102, Epoch(EPOCH.number, 101)) is None


def test_slot_is_empty_without_recent_beacons_or_at_level_zero(sensor, flash):
    deliver_command(sensor, 102, EPOCH, 1)
    assert [second for second in range(102, 121) if sensor.get_slot_packet(second)] == [109, 119]
    assert sensor.get_slot_packet(109 + MAX_LEASE_SECONDS) is None
    assert Sensor(PROVISIONING, flash).get_slot_packet(109) is None
    deliver_beacon(sensor, 104)
    assert sensor.get_slot_packet(109) is None


def test_grant_of_an_impossible_size_is_refused(sensor):
    grant = Grant(3, 100, Terms(GrantKind.INCREMENT, 1, parameter=1), 2**38)
    assert deliver_beacon(sensor, 102, grants=(grant,)) is None


def test_largest_settings_fit_the_flash(flash):
    sensor, epoch, second = Sensor(PROVISIONING, flash), Epoch(2**32 - 1, 2**32 - 1), 2**34
    sensor.record_samples(second - 9, np.zeros(9))
    session, limits = Session(epoch, 2**39, 4096), (-(2**63), 2**63 - 1)
    token = compute_token(Identity(b"sensor", flash.series_id), session)
    rate = Rate(RateVersion(epoch, 2**39), Coding(Mode.SYNDROME, 0, 62, 31, 7, -100_000))
    for each in (second, second + 2):
        beacon = Beacon(
            each, session, True, acknowledgement=Acknowledgement(second, ((3, 4),)),
            commands=(RateCommand(3, rate),),
            grants=(Grant(3, second - 4, Terms(GrantKind.SETUP), 1, 0, token, limits),),
        )  # fmt: skip
        deliver_payload(sensor, each, encode_beacon(beacon, KEY, ROTATION))
    settings = Sensor(PROVISIONING, flash).settings
    assert (settings.rate, settings.limits, settings.acknowledged_until) == (rate, limits, second)


def test_authentic_random_beacons_raise_no_exception(sensor):
    rng, answer_count = random.Random(1), 0
    for second in range(110, 60_000, 10):
        sensor.record_samples(second - 9, np.zeros(10))
        # The prefixes announce one to three grants, or one command.
        prefix = rng.choice([b"", b"\x05\xe9", b"\x05\xa1", b"\x35\xa9", b"\x34\x8e"])
        body = prefix + rng.randbytes(rng.randrange(20))
        mac = compute_tag(KEY, b"beacon/2", pack_context(second, SESSION) + body, 32)
        if reception := deliver_payload(sensor, second, body + mac.to_bytes(4)):
            answer_count += sum(len(sensor.get_granted_packets(each)) for each in reception[1])
            sensor.get_slot_packet(second + 9)
    assert answer_count > 100
