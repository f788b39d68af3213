"""A device is told that readings are saved only if they are its own."""

import copy
import random

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.formats.scenario import RadioSettings
from rokstad.protocol.beacon import RateCommand
from rokstad.protocol.grants import STREAM_KINDS, GrantKind
from rokstad.protocol.link import Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.ranges import find_gaps
from rokstad.protocol.rates import Epoch
from rokstad.protocol.streams import MIN_BRANCH_ID
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from tests.support.link import START, LinkRun, create_values


class Rival:
    """A second device at address 0, whose packets reach the gateway beside the first one's."""

    def __init__(self, run, offset=5.0, flash=None, **changes):
        provisioning = replace(provision_sensors(run.config)[0], **changes)
        self.flash = flash or create_memory_flash(random.Random(2))
        self.sensor = Sensor(provisioning, self.flash)
        self._run, self._offset = run, offset
        run.transform_arrivals = self._add_packets

    def _add_packets(self, arrivals):
        run, sensor, second = self._run, self.sensor, self._run.field.second - 1
        sensor.record_samples(second, run.values[second - run.start :, 0][:1] + self._offset)
        for time_us, direction, payload in run.field._log.packets:
            if direction == "down":
                end_us = time_us + run.airtime.get_duration(len(payload))
                sensor.receive_beacon(payload, local_us=end_us)
        packets = filter(
            None, [*sensor.get_granted_packets(second), sensor.get_slot_packet(second)]
        )
        own = [
            Packet(each.time_us + run.airtime.get_duration(len(each.payload)), each.payload)
            for each in packets
        ]
        return self.combine_packets(own, arrivals)

    def combine_packets(self, own, arrivals):
        return own + arrivals

    def assert_acknowledged_samples_are_stored(self, minimum_second):
        """Compare the flash with the one branch that is not the series."""
        run, until = self._run, self.sensor.settings.acknowledged_until
        (key,) = [each for each in run.summary.branches if each >= MIN_BRANCH_ID]
        assert until > START + minimum_second
        assert not find_gaps(run.summary.covered[key], self.flash.bounds.first_second, until)
        for block in run.branch_blocks:
            expected = self.flash.read_block(block.start, block.end)
            assert block.stream_id == key
            np.testing.assert_array_equal(unpack_symbols([block.payload]), expected)


def copy_flash(run, nonce=77):
    device = run.field.devices[0]
    device.take_samples(run.field._probes, run.field.second)
    return Flash(copy.deepcopy(device.flash.device), nonce)


def remove_collisions(run):
    def combine_packets(own, arrivals):
        packets = own + arrivals
        starts = [each.time_us - run.airtime.get_duration(len(each.payload)) for each in packets]
        return [each for each, at in zip(packets, starts, strict=True) if starts.count(at) == 1]

    return combine_packets


@pytest.mark.parametrize("do_packets_collide", [False, True])
@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("is_copy", [False, True], ids=["new_flash", "copied_flash"])
def test_second_device_is_reported_and_stored_apart(is_copy, has_failover, do_packets_collide):
    run = LinkRun(create_values(6, 1200), max_age=20).run_until(200)
    flash = copy_flash(run) if is_copy else None
    rival = Rival(run.run_until(230), flash=flash)
    if do_packets_collide:
        rival.combine_packets = remove_collisions(run)
    if has_failover:
        run.run_until(990).start_collector(Epoch(2, 1))
    statuses = run.run_until(1100).collector.get_sensor_statuses()
    assert [status.has_duplicate_device for status in statuses] == [True] + [False] * 5
    rival.assert_acknowledged_samples_are_stored(1040)
    run.transform_arrivals = list
    assert run.run_to_completion().ages[700:, 0].max() <= 40
    assert not run.run_until(1400).collector.list_duplicate_addresses()


@pytest.mark.parametrize("max_packet_bytes", [20, 255])
@pytest.mark.parametrize("is_restored", [False, True], ids=["new_flash", "restored_flash"])
def test_flash_that_lacks_collected_seconds_is_stored_apart(is_restored, max_packet_bytes):
    radio = RadioSettings(max_packet_bytes=max_packet_bytes)
    run = LinkRun(create_values(3, 900), max_age=20, radio=radio).run_until(100)
    flash = copy_flash(run) if is_restored else None
    run.run_until(200).field.devices[0].reboot(START + 9999)
    covered = list(run.run_until(230).summary.covered[0])
    rival = Rival(run, flash=flash)
    assert run.run_until(800).collector.list_duplicate_addresses() == [0]
    assert run.summary.covered[0] == covered and not run.summary.lost
    rival.assert_acknowledged_samples_are_stored(700)


def test_inclusion_of_the_only_running_device_ends_its_report_as_a_duplicate():
    run = LinkRun(create_values(3, 400), max_age=20).run_until(200)
    run.field.devices[0].reboot(START + 9999)
    Rival(run.run_until(230))
    assert run.run_until(390).collector.list_duplicate_addresses() == [0]
    branches = run.summary.branches
    key = max(branches)
    branches |= {0: replace(branches[key], stream_id=0), key: replace(branches[0], stream_id=key)}
    run.start_collector(Epoch(2, 1))
    assert run.collector.list_duplicate_addresses() == []


def test_restored_flash_first_sends_its_seconds_after_the_end_of_the_series():
    run = LinkRun(create_values(3, 900), max_age=20).run_until(300)
    flash = copy_flash(run)
    run.run_until(400).field.devices[0].reboot(START + 9999)
    series_end = run.run_until(500).summary.covered[0][-1][1]
    rival = Rival(run, flash=flash)
    starts = [block.start for block in run.run_until(880).branch_blocks]
    first_older_index = next(index for index, start in enumerate(starts) if start < series_end)
    assert starts[0] == series_end and run.branch_blocks[first_older_index - 1].end > START + 500
    rival.assert_acknowledged_samples_are_stored(800)


def test_clone_of_a_running_sensor_is_stored_apart():
    run = LinkRun(create_values(3, 600), max_age=20).run_until(200)
    device = run.field.devices[0]
    device.take_samples(run.field._probes, run.field.second)
    clone = copy.deepcopy((device.sensor, device.flash))
    rival = Rival(run.run_until(230))
    rival.sensor, rival.flash = clone
    # `Timeline` does this after the clone's pause.
    rival.flash.renew_stream(77)
    assert run.run_until(590).collector.list_duplicate_addresses() == [0]
    rival.assert_acknowledged_samples_are_stored(500)


def test_new_flash_at_an_address_of_an_earlier_release_is_asked_for_few_reports():
    run = LinkRun(create_values(3, 700), max_age=20).run_until(100)
    run.field.devices[0].reboot(START + 9999)
    del run.summary.branches[0]
    run.summary.rates[0] = replace(run.summary.rates[0], series_id=7, stream_id=0)
    run.start_collector(Epoch(2, 1))
    rival = Rival(run)
    assert run.run_until(600).collector.list_duplicate_addresses() == [0]
    rival.assert_acknowledged_samples_are_stored(540)
    assert sum(g.terms.kind in STREAM_KINDS for each in run.beacons for g in each.grants) < 50


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("copy_second", [None, 150], ids=["reassigned", "older_copy"])
def test_reassigned_flash_completes_its_former_installation(copy_second, has_failover):
    run = LinkRun(create_values(2, 900), max_age=20)
    run.values[:, 1] = run.values[:, 0]
    first, second = run.config.sensors
    sensors = replace(first, valid_until=START + 400), replace(second, valid_from=START + 400)
    run.config = replace(run.config, sensors=(sensors[0], replace(sensors[1], sensor_id="s0")))
    former, device = run.field.devices
    device._provisioning = provision_sensors(run.config)[1]
    device.reboot(START + 9999)
    run.start_collector(Epoch(2, 1))
    flash = copy_flash(run.run_until(copy_second)) if copy_second else None
    run.run_until(200)
    for restart_second in (200, 300):
        former.take_samples(run.run_until(restart_second).field._probes, START + restart_second)
        former.reboot(START + 9999)
    stored = list(run.run_until(420).summary.covered[0])
    device.flash, device.on_air_from = flash or copy_flash(run), START + 420
    device._sampled_until = device.flash.bounds.next_second
    device.reboot(START + 420)
    while 1 not in run.summary.branches:
        run.run_until(run.elapsed_seconds + 1)
    if has_failover:
        run.start_collector(Epoch(3, 1))
    assert run.run_until(800).summary.covered[0] == (stored if flash else [(START, START + 400)])
    assert sorted(run.summary.branches) == [0, 1] and not run.collector.list_duplicate_addresses()


@pytest.mark.parametrize("sensor_count", [1, 6])
def test_two_new_devices_whose_answers_always_collide_are_found(sensor_count):
    run = LinkRun(create_values(sensor_count, 1500), max_age=10)
    Rival(run, offset=0.0).combine_packets = remove_collisions(run)
    run._check_log = lambda log: None  # Either device may supply the series.
    while not run.collector.list_duplicate_addresses():
        assert run.run_until(run.elapsed_seconds + 10).elapsed_seconds < 900
    assert (run.run_until(run.elapsed_seconds + 400).ages[: run.elapsed_seconds - 30] >= 0).all()


def test_moved_flash_continues_the_series_with_its_backlog():
    run = LinkRun(create_values(3, 600), max_age=20).run_until(100)
    run.field.devices[0].reboot(START + 9999)
    successor = Rival(run.run_until(300), offset=0.0, flash=copy_flash(run))
    assert (run.run_until(500).ages[:460, 0] >= 0).all()
    assert successor.sensor.settings.acknowledged_until > START + 420
    assert not run.collector.list_duplicate_addresses() and len(run.summary.branches) == 3


@pytest.mark.parametrize("has_failover", [False, True])
def test_original_that_missed_the_start_of_its_copy_takes_no_acknowledgement_of_it(has_failover):
    run = LinkRun(create_values(3, 1000), max_age=20).run_until(200)
    original, copied = run.field.devices[0], copy_flash(run)
    # It keeps its RAM, and so its admission, but samples other values and hears nothing.
    sensor, flash = original.sensor, original.flash
    original.flash = copied
    original.reboot(START + 200)
    sensor.record_samples(START + 200, np.full(300, 7.0))
    if has_failover:
        run.run_until(450).start_collector(Epoch(2, 1))
    rival = Rival(run.run_until(500))
    rival.sensor, rival.flash = sensor, flash
    while sensor.settings.acknowledged_until <= START + 200:
        assert run.run_until(run.elapsed_seconds + 1).elapsed_seconds < 900
    rival.assert_acknowledged_samples_are_stored(200)
    run.run_until(990)
    rival.assert_acknowledged_samples_are_stored(930)
    assert (run.ages[:950, 0] >= 0).all()


def test_device_admitted_after_a_backup_takes_no_acknowledgement_of_its_successor():
    run = LinkRun(create_values(6, 1200), max_age=20)
    device = run.field.devices[0]
    device.reboot(run.start + 100)
    backup = copy.deepcopy(run.run_until(90).summary)
    sensor, flash = run.run_until(300).field.devices[0].sensor, device.flash
    device.take_samples(run.field._probes, START + 300)
    device.flash = create_memory_flash(random.Random(5))
    device.reboot(START + 300)
    run.summary, run.ages[:], run.blocks, run.acknowledgements = backup, -1, [], []
    run.start_collector(Epoch(2, 1), is_rate_table_complete=False)
    rival = Rival(run.run_until(500))
    rival.sensor, rival.flash = sensor, flash
    assert run.run_until(1100).collector.list_duplicate_addresses() == [0]
    rival.assert_acknowledged_samples_are_stored(1040)


def test_restart_costs_the_other_sensors_no_packet():
    run = LinkRun(create_values(60, 900), radio=RadioSettings(loss=0.0)).run_until(400)
    count, status_count = len(run.beacons), run.counters["status_packets"]
    for index in range(5):
        run.run_until(400 + 50 * index).field.devices[7 * index].reboot(run.field.second + 3)
    run.run_until(880)
    assert run.counters["status_packets"] - status_count <= 2 * 5
    assert not any(
        g.terms.kind in STREAM_KINDS for each in run.beacons[count:] for g in each.grants
    )
    assert run.ages[400:800].max() <= 75
    assert all(each.sensor.settings.acknowledged_until > START + 760 for each in run.field.devices)


@pytest.mark.parametrize("loss", [0.0, 0.3])
def test_restarts_that_no_collector_heard_are_one_branch(loss):
    run = LinkRun(create_values(3, 600), max_age=20, radio=RadioSettings(loss=loss)).run_until(100)
    device = run.field.devices[0]
    for second in range(100, 200, 5):
        device.take_samples(run.run_until(second).field._probes, START + second)
        device.reboot(START + 200)
    run.is_replicating = False
    run.run_until(210).is_replicating = True
    assert sorted(run.run_to_completion().summary.branches) == [0, 1, 2]
    assert run.summary.branches[0].streams[-1].stream_id == device.flash.stream_id


def test_sensors_that_restart_every_two_minutes_are_collected_and_acknowledged():
    run, rng = LinkRun(create_values(20, 1200), max_age=20), random.Random(1)
    for second in range(50, 1100, 6):
        device = rng.choice(run.run_until(second).field.devices)
        device.take_samples(run.field._probes, START + second)
        device.reboot(START + second + rng.randrange(5))
        if second % 200 == 2:
            run.start_collector(Epoch(second, 1), open_grants=run.collector.get_open_grants())
    assert len({each[0] for each in run.acknowledgements if each[2] > START + 700}) == 20
    assert sorted(run.run_to_completion(200).summary.branches) == list(range(20))


def test_edge_collects_restarted_sensors_without_a_command_and_acknowledges_nothing():
    run = LinkRun(create_values(20, 900), max_age=20).run_until(300)
    run.start_collector(run.epoch, open_grants=run.collector.get_open_grants())
    run.collector.restrict_to_edge(5)
    rates = copy.deepcopy(run.summary.rates)
    run.run_until(320)
    acknowledgement_count, beacon_count = len(run.acknowledgements), len(run.beacons)
    for device in run.field.devices:
        device.take_samples(run.field._probes, START + 320)
        device.reboot(START + 330)
    assert run.run_until(600).ages[400:560].min() >= 0 and run.ages[400:560].max() <= 40
    items = [item for each in run.beacons[beacon_count:] for item in each.announcements]
    assert RateCommand not in map(type, items) and run.beacons[-1].renews_lease
    assert len(run.acknowledgements) == acknowledgement_count
    run.summary.rates = rates
    run.start_collector(Epoch(2, 1))
    run.run_to_completion(200)


def test_alert_of_a_restarted_sensor_does_not_wait_for_its_block():
    values = create_values(3, 500)
    run = LinkRun(values, radio=RadioSettings(loss=0.0))
    second = run.grid.get_boundary(0, START + 380) - START + 4
    values[second + 25, 0] = 5000
    run.collector.set_limits([(None, 9000)] * 3)
    device = run.run_until(second).field.devices[0]
    device.take_samples(run.field._probes, START + second)
    device.flash.append_symbols(START + second, quantize_values(values[second, :1]), time_error=1)
    assert 0 <= run.run_until(second + 40).ages[second + 25, 0] <= 10


@pytest.mark.parametrize(
    "changes", [{"sensor_key": bytes(32)}, {"error_bound": 0.5}], ids=["key", "bound"]
)
def test_device_of_another_installation_is_neither_stored_nor_acknowledged(changes):
    run = LinkRun(create_values(6, 400), max_age=20)
    if "error_bound" in changes:
        other = replace(run.config, sensors=(replace(run.config.sensors[0], **changes),))
        changes = changes | {"sensor_key": other.derive_sensor_key(0)}
    rival = Rival(run, **changes)
    assert (run.run_to_completion().ages >= 0).all()
    assert rival.sensor.settings.acknowledged_until is None


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("has_rates", [True, False])
def test_device_with_another_key_does_not_suspend_a_stopped_sensor(has_rates, seed):
    run = LinkRun(create_values(3, 40), max_age=6, seed=seed, start=START + seed)
    no_grants = OpenGrants(0, 0, 3, (0, 0))
    run.start_collector(run.epoch, is_rate_table_complete=has_rates, open_grants=no_grants)
    rival = Rival(run, sensor_key=random.Random(seed).randbytes(32))
    assert (run.run_to_completion(timeout_seconds=30).ages >= 0).all()
    run.run_until(400)
    assert rival.sensor.settings.acknowledged_until is None
    # Each stream report suspends the sensor, and is due once in four block lengths.
    kinds = [grant.terms.kind for each in run.beacons for grant in each.grants]
    assert kinds.count(GrantKind.STREAM_REPORT) <= 400 // (4 * run.grid.block_length) + 2
