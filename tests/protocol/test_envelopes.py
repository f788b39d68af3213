"""A sensor's envelopes state the extremes of its samples, under a tag of the whole request."""

import random

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.protocol import envelopes
from rokstad.protocol.bits import MalformedPacketError
from rokstad.protocol.grants import MAX_ENVELOPE_SECONDS, Grant, GrantKind, Terms
from rokstad.sensor.flash import create_memory_flash
from tests.sensor.test_sensor import SESSION, boot_sensor, create_admission, deliver_beacon
from tests.support.strategies import seeded

TERMS = Terms(GrantKind.ENVELOPE, 32)
START, BEACON_SECOND = 100, 400
SAMPLES = st.lists(st.floats(-50, 50) | st.floats(), min_size=1, max_size=40)


def request_envelope(values, *, flash_capacity=1000, size=40, start=START, **fields):
    """Return the payload with which a sensor answers, and the grant."""
    sensor = boot_sensor(flash := create_memory_flash(random.Random(1), flash_capacity))
    sensor.record_samples(START, np.array(values, float))
    deliver_beacon(sensor, 100, create_admission(flash.stream_id))
    grant = Grant(3, TERMS, size, start, **fields)
    if deliver_beacon(sensor, BEACON_SECOND, grants=(grant,)) is None:
        return None, grant
    (packet,) = sensor.get_granted_packets(BEACON_SECOND + grant.delay)
    return packet.payload, grant


def read_envelope(values, **options):
    payload, grant = request_envelope(values, **options)
    return envelopes.decode_envelope(payload, grant, BEACON_SECOND)[1]


@seeded
@given(SAMPLES)
def test_an_envelope_has_the_extremes_of_any_samples(values):
    report, samples = read_envelope(values, end=START + len(values)), np.array(values)
    indices = np.flatnonzero(~np.isnan(samples))
    assert report.is_complete == bool(len(indices)) == bool(report.extremes)
    if extremes := report.extremes:
        actual = reconstruct_values(np.array([extremes.minimum, extremes.maximum, extremes.last]))
        expected = np.nanmin(samples), np.nanmax(samples), samples[indices[-1]]
        np.testing.assert_allclose(actual, expected, rtol=0, atol=0.05)
        assert extremes.last_second == START + indices[-1]


def test_an_open_range_ends_at_its_cell():
    report = read_envelope(np.arange(400), delay=3)
    assert (report.end, report.extremes.last_second) == (BEACON_SECOND + 3, BEACON_SECOND + 2)
    assert report.is_complete


def test_bounds_omit_error_codes():
    bounds = tuple(quantize_values(np.array([-7000.0, np.inf])).tolist())
    report = read_envelope([1, -7999, -3e9, -2, 5, -7999], end=START + 6, bounds=bounds)
    assert report.extremes == envelopes.Extremes(-20, 50, 50, START + 4)
    assert not report.is_complete


def test_seconds_that_the_flash_lacks_make_an_envelope_incomplete():
    assert not read_envelope(np.arange(299)).is_complete
    assert not read_envelope(np.arange(300), flash_capacity=100).is_complete


def test_the_presence_byte_replaces_an_envelope_that_does_not_fit_or_exist():
    assert len(request_envelope([1e5, -1e5] * 150, size=10)[0]) == 1
    assert len(request_envelope([1], start=START + 1)[0]) == 1


def test_a_range_has_at_most_72_hours():
    start = BEACON_SECOND - MAX_ENVELOPE_SECONDS
    assert request_envelope([1], start=start)[0]
    assert request_envelope([1], start=start - 1)[0] is None


def test_the_roughness_ignores_slopes_and_older_samples():
    assert envelopes.measure_roughness(np.r_[[900, -900] * 5, 7 * np.arange(10)]) == 0
    assert envelopes.measure_roughness(np.array([1, -1] * 5)) == (32**2).bit_length()


@pytest.mark.parametrize("change", [{"start": START + 1}, {"end": 399}, {"bounds": (-99, 99)}])
def test_the_tag_covers_the_request(change):
    sensor = boot_sensor(create_memory_flash(random.Random(1), 1000))
    sensor.record_samples(START, np.zeros(1))
    payload, grant = request_envelope(np.zeros(300))

    def is_authentic(grant):
        tag, report = envelopes.decode_envelope(payload, grant, BEACON_SECOND)
        identity = sensor._encoder.identity._replace(stream_id=sensor.admission.stream_id)
        return tag == envelopes.compute_envelope_tag(
            identity, BEACON_SECOND, SESSION, grant, report
        )

    assert is_authentic(grant)
    assert not is_authentic(replace(grant, **change))


def test_random_bytes_parse_or_are_malformed():
    rng, malformed_count = random.Random(1), 0
    for _ in range(2000):
        try:
            envelopes.decode_envelope(rng.randbytes(14), Grant(3, TERMS, 14, START), BEACON_SECOND)
        except MalformedPacketError:
            malformed_count += 1
    assert 0 < malformed_count < 2000
