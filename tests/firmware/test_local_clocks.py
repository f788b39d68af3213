"""The C sensor and the product's sensor treat local clocks and doubted downtime alike."""

import random
from ctypes import c_int64, c_uint32
from itertools import product

import numpy as np
import pytest

from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.protocol.beacon import Acknowledgement, Beacon, encode_beacon
from rokstad.protocol.grants import Grant, GrantKind, Terms
from rokstad.protocol.rates import Epoch, Session
from rokstad.protocol.reports import Origin, decode_report
from rokstad.sensor.flash import DEFAULT_CAPACITY, ForkPoint, count_sectors, create_memory_flash
from rokstad.sensor.nor import SECTOR_BYTES, MemoryDevice
from rokstad.storage.coverage import DAY_SECONDS
from rokstad.storage.policy import compute_horizon
from tests.support.firmware import SERIES_ID, CSensor, PythonSensor, compute_beacon_end
from tests.support.protocol_vectors import OWN

START = 1_798_761_600


@pytest.mark.parametrize("seed", range(10))
def test_random_operations_give_identical_images(library, monkeypatch, seed):
    monkeypatch.setattr(MemoryDevice, "discard_sector", lambda *_: None)
    sensor, flash = CSensor(library, OWN), create_memory_flash(random.Random(1))
    rng, second, clock_id = random.Random(seed), 0, 7

    def call_both(name, *arguments):
        getattr(library, name)(sensor._flash, *map(c_int64, arguments))
        getattr(flash, name)(*arguments)

    for _ in range(40):
        second += rng.choice([3, 5, 600, 400_000])
        clock_id += rng.random() < 0.1
        for each, index in product((sensor, flash), range(3)):
            each.append_symbols(second + index, np.array([index]), clock_id)
        end, shift_seconds = second + rng.choice([-599, -1, 1, 3]), START + rng.randint(-1, 1)
        match rng.randrange(7):
            case 0:
                call_both("stamp_samples_before", end, shift_seconds)
            case 1:
                call_both("abandon_samples", end)
            case 2 | 3 as choice:
                call_both("stamp_samples", clock_id, 0, shift_seconds)
                if choice == 3:
                    call_both("unstamp_samples", clock_id, end, shift_seconds)
        sensor.reboot_sensor()
    call_both("stamp_samples", clock_id, 0, START)
    sectors = range(count_sectors(DEFAULT_CAPACITY))
    expected = b"".join(flash.device.read_bytes(sector, 0, SECTOR_BYTES) for sector in sectors)
    assert np.array_equal(np.frombuffer(sensor.chip.raw, "u1"), np.frombuffer(expected, "u1"))
    end = flash.bounds.next_second
    assert sensor.read_symbols(end - 700, end) == flash.read_block(end - 700, end).tolist()


def request_block(sensors, second, start, until):
    grant = Grant(OWN.address, Terms(GrantKind.MESSAGE, 40), 20, start, start + 10)
    beacon = Beacon(
        second, Session(Epoch(1, 1), 0, OWN.address + 1), is_sync=True, grants=(grant,),
        announcements=(Acknowledgement(until, ((0, OWN.address + 1),)),),
    )  # fmt: skip
    payload = encode_beacon(beacon, OWN.beacon_key, OWN.rotation)
    for sensor in sensors:
        sensor.receive_beacon(payload, compute_beacon_end(OWN, beacon, payload))
    c_answers, python_answers = (sensor.get_answers(second) for sensor in sensors)
    assert c_answers == python_answers
    return c_answers


@pytest.mark.parametrize("is_snapshot", [False, True])
@pytest.mark.parametrize("is_run_closed", [False, True])
def test_downtime_is_withheld_until_it_is_requested_or_acknowledged(
    library, is_snapshot, is_run_closed
):
    sensors = c_sensor, python_sensor = CSensor(library, OWN), PythonSensor(OWN)
    for sensor in sensors:
        sensor.record_sample(START - 1, 1.0)
    library.doubt_downtime(c_sensor._sensor)
    python_sensor._sensor.doubt_downtime()
    for sensor in sensors:
        if is_run_closed:
            sensor.record_sample(START + 500, 2.0)
        sensor.record_sample(START + 1000, 2.0)
    for second in (1002, 1004, 1100):
        assert not request_block(sensors, START + second, START + 50, START)
    start = START + 50 * is_snapshot
    assert request_block(sensors, START + 1200, start, start)
    assert c_sensor.read_symbols(START + 99, START + 100) == [
        OVERWRITTEN if is_snapshot else MISSING
    ]


@pytest.mark.parametrize(
    ("retention_days", "stored_count", "expected_symbol"),
    [(1, 0, MISSING), (2, 0, MISSING), (1, 50, OVERWRITTEN), (0, 0, OVERWRITTEN)],
)
def test_acknowledged_horizon_does_not_prove_a_snapshot(
    library, retention_days, stored_count, expected_symbol
):
    sensors = c_sensor, python_sensor = CSensor(library, OWN), PythonSensor(OWN)
    now = START + 3 * DAY_SECONDS + 1000
    horizon = compute_horizon(now, retention_days)
    for sensor in sensors:
        sensor.record_sample(START - 1, 1.0)
    library.doubt_downtime(c_sensor._sensor)
    python_sensor._sensor.doubt_downtime()
    for sensor in sensors:
        sensor.record_sample(now, 2.0)
    for second in (now + 2, now + 4, now + 100):
        answers = request_block(sensors, second, horizon + 50, horizon)
    assert bool(answers) == (retention_days == 0)
    assert request_block(sensors, now + 200, horizon + stored_count, horizon + stored_count)
    assert c_sensor.read_symbols(now - 1, now) == [expected_symbol]


NO_ROOM = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K4: the origin of an old flash exceeds 20 bytes"
)


@pytest.mark.parametrize(
    ("size", "age_seconds", "has_origin"),
    [
        (16, 1000, False),
        (20, 1000, True),
        (27, 1000, True),
        (22, 250_000, True),
        pytest.param(20, 250_000, True, marks=NO_ROOM),
    ],
)
def test_copy_reports_its_origin_if_that_fits(library, size, age_seconds, has_origin):
    copy_start = START + age_seconds
    sensors = c_sensor, python_sensor = CSensor(library, OWN), PythonSensor(OWN)
    for sensor, second in product(sensors, (START, START + 1, copy_start)):
        sensor.record_sample(second, 1.0)
    library.set_fork(2, c_uint32(SERIES_ID ^ 6), 2)
    python_sensor._flash.inherited_count = 2
    python_sensor._flash._fork_point = ForkPoint(SERIES_ID ^ 6, 2)
    session = Session(Epoch(1, 1), 0, OWN.address + 1)
    grant = Grant(OWN.address, Terms(GrantKind.SERIES_REPORT, 32), size)
    for second in (copy_start + 2, copy_start + 4, copy_start + 100):
        beacon = Beacon(second, session, is_sync=True, grants=(grant,))
        payload = encode_beacon(beacon, OWN.beacon_key, OWN.rotation)
        for sensor in sensors:
            sensor.receive_beacon(payload, compute_beacon_end(OWN, beacon, payload))
    (answer,) = answers = c_sensor.get_answers(second)
    assert answers == python_sensor.get_answers(second)
    _, report = decode_report(answer.payload, second, grant.terms)
    assert report.origin == (Origin(SERIES_ID ^ 6, START + 2) if has_origin else None)


@pytest.mark.parametrize("downtime_seconds", [0, 1, 20, 400, 2000])
def test_rollback_under_the_same_clock_gives_identical_symbols(library, downtime_seconds):
    sensor, flash = CSensor(library, OWN), create_memory_flash(random.Random(1))
    second = 101 + downtime_seconds
    for each in (sensor, flash):
        each.append_symbols(100, np.array([1]), 7)
    library.record_rollback(sensor._flash, c_int64(second))
    flash.record_rollback(7, second)
    sensor.reboot_sensor()
    for each in (sensor, flash):
        each.append_symbols(second, np.array([2]), 7)
    library.stamp_samples(sensor._flash, *map(c_int64, (7, 0, START)))
    flash.stamp_samples(7, 0, START)
    bounds = START + 100, START + second + 1
    expected = [1, *[OVERWRITTEN] * downtime_seconds, 2]
    assert sensor.read_symbols(*bounds) == flash.read_block(*bounds).tolist() == expected
