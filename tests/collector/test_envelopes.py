"""Envelopes state the extremes after shaking and outages, long before the readings arrive."""

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import reconstruct_values
from rokstad.formats.scenario import RadioOutage, RadioSettings
from rokstad.protocol.rates import Epoch
from tests.support.link import LINK, START, LinkRun, assert_within_bound, create_values

RADIO = RadioSettings(60, packet_overhead_bytes=4)
OUTAGE = [RadioOutage(LINK, 300, 900)]


def add_shaking(values, start, end, columns=slice(None)):
    shaken = values[start:end, columns]
    shaken += np.random.default_rng(start).normal(0, 20, shaken.shape)


def list_covered_addresses(run, start, end):
    """Return the sensors whose readings and complete envelopes have all of `[start, end)`."""
    is_covered = run.ages >= 0
    for each in run.envelopes:
        is_covered[each.start - START : each.end - START, each.stream_id] |= each.is_complete
    return np.flatnonzero(is_covered[start:end].all(axis=0)).tolist()


@pytest.mark.parametrize("columns", [slice(None), slice(None, None, 2)], ids=["all", "half"])
def test_the_extremes_of_a_shock_and_its_aftershock_are_known_within_a_minute(columns):
    values = create_values(80, 1000)
    add_shaking(values, 500, 620, columns)
    add_shaking(values, 760, 800, columns)
    run = LinkRun(values, radio=RadioSettings(80, packet_overhead_bytes=4)).run_until(500)
    assert not run.envelopes
    for start, end in ((500, 620), (760, 800)):
        assert len(list_covered_addresses(run.run_until(end + 60), start, end)) >= 78
        assert (run.ages[end - 1] < 0).mean() > 0.5
        assert len(list_covered_addresses(run.run_until(end + 90), start, end)) == 80
        assert min(each.second for each in run.summary.newest.values()) >= START + end
    assert len(run.envelopes) < 4 * 80


def test_spikes_and_single_noisy_sensors_cost_no_envelope():
    values = create_values(80, 1500)
    values += 50 * (np.random.default_rng(1).random(values.shape) < 5e-4)
    add_shaking(values, 600, 1500, slice(None, None, 30))
    assert not LinkRun(values).run_until(1500).counters["envelope_packets"]


def test_a_storm_is_no_shaking():
    values = create_values(80, 1000)
    levels = values.mean(axis=0)
    values = levels + (values - levels) * np.interp(range(1000), [400, 500], [1, 5])[:, None]
    assert not LinkRun(values).run_until(1000).counters["envelope_packets"]


def test_an_outage_is_followed_by_one_round_also_across_a_failover():
    run = LinkRun(create_values(60, 2000), radio=RADIO, events=OUTAGE).run_until(1270)
    assert len(list_covered_addresses(run, 300, 1200)) == 60 and (run.ages[900] < 0).all()
    run.start_collector(Epoch(2, 1))
    run.run_to_completion()
    assert len(run.envelopes) < 2 * 60


@pytest.mark.parametrize(
    ("sensor_fields", "invalid_values"),
    [({}, [-7999, -9999, -7999]), ({"valid_min": -900, "valid_max": 900}, [-7999, 1e30, 950])],
)
def test_invalid_values_pass_for_no_extreme(sensor_fields, invalid_values):
    values, rows = create_values(60, 1400), [500, 600, 700]
    valid_values = values.copy()
    values[rows, 7], valid_values[rows, 7] = invalid_values, np.nan
    run = LinkRun(values, radio=RADIO, events=OUTAGE, sensor_fields=sensor_fields).run_until(1290)
    envelope = next(each for each in run.envelopes if each.stream_id == 7)
    samples = valid_values[envelope.start - START : envelope.end - START, 7]
    actual = reconstruct_values(np.array([envelope.minimum, envelope.maximum]))
    assert_within_bound(actual, [np.nanmin(samples), np.nanmax(samples)])
    assert not envelope.is_complete and envelope.start <= START + 300 < START + 1200 <= envelope.end


def test_huge_values_and_slow_sensors_have_envelopes():
    values = create_values(60, 1400)
    values[600, 3], values[700, 3], values[1:, 4] = -1e30, np.inf, np.nan
    values[::50, 4] = 7
    run = LinkRun(values, radio=RADIO, events=OUTAGE).run_until(1290)
    assert len(list_covered_addresses(run, 300, 1200)) == 60


def test_an_envelope_covers_one_installation():
    run = LinkRun(create_values(60, 1400), radio=RADIO, events=OUTAGE).run_until(1190)
    sensors = [*run.config.sensors]
    sensors[1] = replace(sensors[1], valid_until=START + 800)
    sensors[2] = replace(sensors[2], valid_from=START + 700)
    run.config = replace(run.config, sensors=tuple(sensors))
    run.start_collector(Epoch(2, 1))
    envelopes = {each.stream_id: each for each in reversed(run.run_until(1300).envelopes)}
    assert (envelopes[1].end, envelopes[2].start) == (START + 800, START + 700)


@pytest.mark.parametrize("failover_second", [440, 505, 580, 640])
def test_a_new_owner_detects_the_end_of_shaking(failover_second):
    values = create_values(80, 1000)
    add_shaking(values, 500, 620)
    run = LinkRun(values, radio=RadioSettings(80, packet_overhead_bytes=4))
    run.run_until(failover_second).start_collector(Epoch(2, 1))
    assert len(list_covered_addresses(run.run_until(620 + 90), 500, 620)) == 80


def test_the_model_restarts_at_the_end_of_shaking_although_long_blocks_span_it():
    values = create_values(250, 1300)
    add_shaking(values, 500, 620)
    run = LinkRun(values, radio=RadioSettings(packet_overhead_bytes=8)).run_until(1300)
    group, _ = run.neighbourhood.find_group(LINK, 0, START + 1100, START + 1156)
    assert 615 <= group.regime_start - START <= 635


def test_lasting_shaking_costs_no_probes_while_the_blocks_are_on_time():
    values = create_values(14, 1200)
    add_shaking(values, 500, 1100)
    run = LinkRun(values, radio=RadioSettings(60, loss=0.01)).run_until(1100)
    assert run.collector.scheduler._envelopes.detector.is_shaking
    assert not run.counters["envelope_packets"]
    assert len(list_covered_addresses(run.run_until(1100 + 60), 500, 1100)) == 14
