"""A device is told that readings are saved only if they are its own."""

import copy
import random

import pytest
from msgspec.structs import replace

from rokstad.protocol.link import Packet
from rokstad.protocol.rates import Epoch
from rokstad.sensor.device import Sensor
from rokstad.sensor.flash import Flash, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from tests.support.link import LinkRun, create_values


class Rival:
    """A second device at address 0, whose packets reach the gateway beside the first one's."""

    def __init__(self, run, offset=5.0, flash=None, **changes):
        provisioning = replace(provision_sensors(run.config)[0], **changes)
        self.sensor = Sensor(provisioning, flash or create_memory_flash(random.Random(2)), 77)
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


@pytest.mark.parametrize("has_failover", [False, True])
def test_duplicate_is_reported_and_neither_stored_nor_acknowledged(has_failover):
    run = LinkRun(create_values(6, 700), max_age=20).run_until(100)
    rival = Rival(run)
    if has_failover:
        run.run_until(590).start_collector(Epoch(2, 1))
    statuses = run.run_until(600).collector.get_sensor_statuses()
    assert [status.has_duplicate_device for status in statuses] == [True] + [False] * 5
    assert run.run_to_completion().ages[400:, 0].max() <= 40
    assert rival.sensor.settings.acknowledged_until is None
    run.transform_arrivals = list
    assert not run.run_until(1100).collector.get_sensor_statuses()[0].has_duplicate_device


def test_duplicate_does_not_take_over_seconds_that_are_stored_from_the_other_device():
    run = LinkRun(create_values(6, 700), max_age=20).run_until(100)
    rival = Rival(run)
    run.run_until(300).field.devices[0].reboot(run.start + 9999)
    assert run.run_until(700).collector.get_sensor_statuses()[0].has_duplicate_device
    assert rival.sensor.settings.acknowledged_until is None


@pytest.mark.parametrize("do_packets_collide", [False, True])
def test_copies_of_one_flash_are_reported_and_not_stored_until_one_is_left(do_packets_collide):
    run = LinkRun(create_values(6, 1900)).run_until(400)
    rival = Rival(run, offset=0.0, flash=Flash(copy.deepcopy(run.field.devices[0].flash.device)))
    rival._offset, run._check_block = 5.0, run.blocks.append

    def remove_collisions(own, arrivals):
        packets = own + arrivals
        starts = [each.time_us - run.airtime.get_duration(len(each.payload)) for each in packets]
        return [each for each, at in zip(packets, starts, strict=True) if starts.count(at) == 1]

    if do_packets_collide:
        rival.combine_packets = remove_collisions
    assert run.run_until(1000).collector.list_duplicate_addresses() == [0]
    covered = list(run.run_until(1100).summary.covered[0])
    assert run.run_until(1400).summary.covered[0] == covered
    run.transform_arrivals = list
    assert run.run_until(1900).summary.covered[0][-1][1] > run.start + 1800
    assert not run.collector.list_duplicate_addresses()


def test_device_admitted_after_a_backup_takes_no_acknowledgement_of_its_successor():
    run = LinkRun(create_values(6, 800), max_age=20)
    device = run.field.devices[0]
    device.reboot(run.start + 100)
    backup = copy.deepcopy(run.run_until(90).summary)
    until = run.run_until(300).field.devices[0].sensor.settings.acknowledged_until
    device.on_air_from = run.start + 500
    run.run_until(430).summary, run.ages[:], run.blocks = backup, -1, []
    run.start_collector(Epoch(2, 1))
    successor = Rival(run, offset=0.0)
    assert run.run_until(800).collector.list_duplicate_addresses() == [0]
    assert successor.sensor.settings.acknowledged_until > run.start + 700
    assert run.start + 200 < device.sensor.settings.acknowledged_until == until


def test_new_flash_takes_over_and_the_former_device_gets_no_more_acknowledgements():
    run = LinkRun(create_values(6, 2000), max_age=20).run_until(200)
    run.field.devices[0].reboot(run.start + 500)
    successor = Rival(run.run_until(230), offset=0.0)
    run.run_until(800)
    assert run.summary.lost[0][0][1] == run.start + 230 and (run.ages[230:760, 0] >= 0).all()
    assert successor.sensor.settings.acknowledged_until > run.start + 700
    # The former device answers only every second of the claims, which follow the renewals.
    while not run.collector.get_sensor_statuses()[0].has_duplicate_device:
        assert run.run_until(run.elapsed_seconds + 10).elapsed_seconds < 2000
    assert run.field.devices[0].sensor.settings.acknowledged_until <= run.start + 200


def test_successor_that_waits_for_its_admission_is_no_duplicate():
    run = LinkRun(create_values(3, 500), max_age=20).run_until(100)
    run.field.devices[0].reboot(run.start + 9999)
    successor = Rival(run, offset=0.0)
    run.is_replicating = False
    while not run.collector.scheduler.session.generation:
        assert run.run_until(run.elapsed_seconds + 1).elapsed_seconds < 300
    run.run_until(run.elapsed_seconds + 20).is_replicating = True
    for second in range(run.elapsed_seconds, 400):
        assert not run.run_until(second).collector.list_duplicate_addresses()
    assert successor.sensor.settings.acknowledged_until > run.start + 300


@pytest.mark.parametrize("seed", [4, 6])
def test_concurrent_takeovers_displace_no_successor(seed):
    run, rng = LinkRun(create_values(8, 1400), seed=seed).run_until(100), random.Random(seed)
    for round_number in (1, 2, 3):
        for device in run.field.devices:
            run.run_until(run.elapsed_seconds + rng.randint(0, 3))
            device.take_samples(run.field._probes, run.field.second)
            device.flash = create_memory_flash(rng)
            device.reboot(run.field.second + 2)
        for second in range(start := run.elapsed_seconds, start + 400):
            assert not run.run_until(second).collector.list_duplicate_addresses()
        assert (run.ages[start : start + 300] >= 0).all()
        assert run.collector.scheduler.session.generation == 8 * round_number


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
