"""Rate changes, failovers and acknowledgements against sensors that remember."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.collector.events import ReportVerified
from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.grants import FIRST_PACKET_MODES
from rokstad.protocol.rates import Coding, Epoch, Mode, RateVersion
from rokstad.protocol.reports import Parent, StreamReport, create_rate_report
from rokstad.protocol.streams import StreamHeader
from rokstad.sensor.answers import AnswerEncoder
from tests.support.link import START, LinkRun, create_values

NEXT_EPOCH = Epoch(2, 7)


@pytest.fixture
def run():
    return LinkRun(create_values(8, 1000), radio=RadioSettings(loss=0.0)).run_until(400)


def get_stable_address(run):
    entries = run.collector.rate_controller.table.entries
    return next(
        index for index, item in enumerate(entries) if item.active.coding and not item.pending
    )


def propose_rate(run, address, coding):
    entry = run.collector.rate_controller.table.entries[address]
    run.collector.rate_controller._propose_rate(address, (coding, entry.active.grant))
    return entry.pending


def test_stale_version_is_refused_and_counted(run, monkeypatch):
    monkeypatch.setattr(run.collector.rate_controller, "review_rates", lambda *_, **__: None)
    address = get_stable_address(run)
    sensor = run.field.devices[address].sensor
    old_rate = sensor.settings.rate
    new_rate = propose_rate(run, address, old_rate.coding)
    assert run.run_until(530).summary.rates[address].active == new_rate
    sensor.settings = replace(sensor.settings, rate=old_rate)
    assert run.run_until(588).counters["stale_version_packets"] == 1
    assert run.run_to_completion().ages[:, address].max() <= 70
    assert run.summary.rates[address].active == sensor.settings.rate


def test_stale_table_with_a_matching_version_bit_is_corrected(run):
    address = get_stable_address(run)
    rate = run.get_sensor_rates()[address]
    stale = replace(rate, version=RateVersion(Epoch(1, 1), rate.version.counter))
    run.summary.rates[address] = replace(run.summary.rates[address], revision=(1, 0), active=stale)
    run.start_collector(NEXT_EPOCH)
    assert run.run_until(900).counters["wrong_candidates"]
    record = run.summary.rates[address]
    assert run.get_sensor_rates()[address] in (record.active, record.pending)
    assert run.run_to_completion().ages[:, address].max() <= 120


def test_old_table_believed_complete_is_corrected(run):
    run.summary.rates.clear()
    run.start_collector(NEXT_EPOCH)
    for address, rate in enumerate(run.run_until(900).get_sensor_rates()):
        assert rate in (run.summary.rates[address].active, run.summary.rates[address].pending)
    assert run.run_to_completion().ages.max() <= 120


def test_incomplete_table_is_requested_from_the_sensors(run):
    run.summary.rates.clear()
    run.start_collector(NEXT_EPOCH, is_rate_table_complete=False)
    assert {status.mode for status in run.collector.get_sensor_statuses()} == {"unknown"}
    assert run.run_until(480).counters["status_packets"] >= 8
    assert "unknown" not in {status.mode for status in run.collector.get_sensor_statuses()}


def test_failover_causes_no_rate_command():
    run = LinkRun(create_values(60, 1200)).run_until(900)
    run.start_collector(NEXT_EPOCH)
    assert run.run_until(1020).counters["rate_commands"] == 0
    run.run_until(1194)
    assert run.get_bits_per_reading(1020, 1194) <= 1.1 * run.get_bits_per_reading(668, 900)


def test_nothing_is_acknowledged_or_commanded_before_it_is_durable():
    run = LinkRun(create_values(8, 400))
    while len(run.summary.branches) < 8:
        run.run_until(run.elapsed_seconds + 1)
    run.is_replicating, second = False, run.field.second
    assert run.run_until(300).counters["rate_changes"]
    assert run.blocks[-1].start > second and not run.counters["rate_commands"]
    assert all(end <= second for _, _, end, _ in run.acknowledgements)
    run.is_replicating = True
    assert run.run_to_completion().counters["rate_commands"]


def test_longer_retransmission_of_a_stored_block_is_not_dropped(run):
    run.summary.covered[0] = [(run.start, run.start + 55)]
    run.ages[55:, 0] = -1
    run.field.devices[0].reboot(run.field.second)
    run.start_collector(NEXT_EPOCH)
    assert run.run_to_completion().summary.covered[0] == [(run.start, run.start + 1000)]


def test_steady_sensors_cause_no_command_loop():
    run = LinkRun(np.full((1500, 6), 20.0)).run_until(900)
    command_count = run.counters["rate_commands"]
    assert run.run_until(1500).counters["rate_commands"] - command_count <= 6


def test_command_is_repeated_after_a_long_absence(run):
    address = get_stable_address(run)
    run.field.devices[address].reboot(run.start + 650)
    rate = propose_rate(run, address, Coding(Mode.SELF_CONTAINED, 0, 40))
    assert run.run_until(950).get_sensor_rates()[address].version >= rate.version


def test_report_that_precedes_a_command_keeps_the_change_pending(run):
    address = get_stable_address(run)
    report = ReportVerified(address, create_rate_report(run.get_sensor_rates()[address]))
    rate = propose_rate(run, address, Coding(Mode.SELF_CONTAINED, 0, 40))
    run.run_until(401).collector.rate_controller.handle_event(report)
    assert run.collector.rate_controller.table.entries[address].pending == rate


def test_authentic_but_invalid_report_is_refused(run, monkeypatch):
    report = StreamReport(StreamHeader(0, 1, START, 32), Parent.NONE)
    monkeypatch.setattr(AnswerEncoder, "_create_report", lambda *_: report)
    run.summary.rates.clear()
    run.summary.branches.clear()
    rates = copy.copy(run.summary.rates)
    run.start_collector(NEXT_EPOCH, is_rate_table_complete=False)
    assert run.run_until(470).counters["malformed_packets"]
    assert run.summary.rates == rates and not run.summary.lost


@pytest.mark.parametrize("is_table_stale", [False, True])
def test_packets_under_an_incomplete_table_wait_for_the_report(is_table_stale):
    run = LinkRun(create_values(60, 600), radio=RadioSettings(loss=0.0)).run_until(400)
    for address, record in run.summary.rates.items() if is_table_stale else ():
        version = RateVersion(Epoch(1, 1), record.active.version.counter)
        run.summary.rates[address] = replace(record, active=replace(record.active, version=version))
    run.start_collector(NEXT_EPOCH, is_rate_table_complete=False)
    arrivals = [packet for _ in range(50) for packet in run.field.run_second()]
    assert not run.collector.advance(run.field.second, arrivals, can_transmit=False).records
    # The reports follow the inherited lease, which ends at 481.
    assert (run.run_until(511).ages[:400] > 0).all()
    # The packets have the versions that the sensors reported, so none is requested again.
    grants = [grant for each in run.beacons if each.second > START + 450 for grant in each.grants]
    ends = [grant.end - START for grant in grants if grant.terms.kind in FIRST_PACKET_MODES]
    requested_count = sum(400 < end <= arrivals[-1].time_us // 10**6 - START for end in ends)
    assert run.counters["syndrome_packets"] >= len(arrivals) > 40 and requested_count < 5
    assert all(run.summary.rates[each].active.version.epoch != Epoch(1, 1) for each in range(60))
