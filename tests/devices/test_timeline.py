"""Each sample's reported interval contains its true time, which `check_samples` asserts."""

import copy
import itertools
from contextlib import suppress

import numpy as np
import pytest

from rokstad.errors import RokstadError
from rokstad.gateway.offsets import UNKNOWN_ERROR_US
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.streams import UNKNOWN_TIME_ERROR
from rokstad.sensor.nor import MemoryDevice
from tests.support.timeline import DAY, HOUR, Machine, draw_machine, run_bad_day, run_ordinary_day


@pytest.mark.parametrize("seed", range(60))
def test_restarts_and_outages_give_exact_readings(seed):
    run_ordinary_day(machine := draw_machine(seed))
    assert set(machine.check_samples()) == {0}


@pytest.mark.parametrize("seed", range(60))
def test_faults_give_intervals_that_contain_true_time(seed):
    run_bad_day(machine := draw_machine(seed))
    # A second keeps its first sample where two spans meet.
    assert (machine.check_samples() < 0).sum() <= 12


@pytest.mark.parametrize("seed", range(30))
def test_several_jumps_in_one_outage_misdate_and_drop_no_sample(seed):
    run_bad_day(machine := draw_machine(seed), has_single_jumps=False)
    assert (machine.check_samples() < 0).sum() <= 12


def start_outage(**options):
    machine = Machine(**options)
    machine.run_seconds(20)
    machine.run_outage(10)
    return machine


def measure_drift(drift_ppm):
    machine = Machine(drift_ppm=drift_ppm)
    for _ in range(24):
        machine.run_seconds(6)
        machine.stall_process(HOUR)
    machine.run_seconds(6)
    return machine


def test_outage_of_72_hours_is_exact_if_the_measured_drift_predicts_it():
    machine = measure_drift(-40)
    machine.drift_ppm -= 3
    machine.run_outage(72 * HOUR - 200)
    assert set(machine.check_samples()) == {0}


@pytest.mark.parametrize(("change_ppm", "expected"), [(3, 0), (-3, 0), (10, 2), (-10, 2)])
def test_change_of_the_drift_is_reported_once_it_exceeds_a_second(change_ppm, expected):
    machine = measure_drift(20)
    start = len(machine.sample_times_us)
    machine.drift_ppm += change_ppm
    for _ in range(24):
        machine.run_outage(5)
        machine.restart_process(3 * HOUR)
    classes = machine.check_samples()
    assert set(classes[start + 5 : -6]) == {expected} and set(classes[:start]) == {0}


def test_error_grows_with_the_distance_from_the_only_anchor():
    machine = Machine(drift_ppm=150)
    for _ in range(12):
        machine.run_outage(1)
        machine.restart_process(HOUR)
    classes = machine.check_samples().tolist()
    assert classes == sorted(classes, reverse=True) and set(classes) == set(range(5))


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize(("pause_seconds", "expected"), [(0.5, 0), (3, 2), (20, 4), (700, 9)])
def test_pause_in_an_outage_is_reported_for_that_outage_only(pause_seconds, expected, has_restart):
    machine = start_outage()
    machine.pause_machine(pause_seconds)
    if has_restart:
        machine.restart_process(5)
    machine.run_outage(10)
    classes = machine.check_samples()
    assert set(classes[20:40]) == {expected} and {*classes[:20], *classes[42:]} == {0}


@pytest.mark.parametrize("jump_seconds", [5, 100.4, DAY])
def test_jump_that_fits_one_gap_leaves_only_the_error_of_a_short_one(jump_seconds):
    machine = start_outage()
    machine.jump_clock(jump_seconds)
    machine.run_outage(10)
    classes = machine.check_samples()
    assert set(classes[20:40]) <= {-1, 1, 2} and {*classes[:20], *classes[42:]} == {0}
    # The second of the jump can have two samples.
    assert (classes < 0).sum() <= 1


@pytest.mark.parametrize(
    "jumps", [(1.04, 100), (100, 1.04), (40, 100), (100, 40), (5, 3000, 2000), (30,) * 100]
)
def test_jumps_in_one_outage_keep_every_sample_within_its_bound(jumps):
    machine = start_outage()
    for seconds in jumps:
        machine.jump_clock(seconds)
        machine.run_outage(50)
    # Only the second of a jump can have two samples.
    assert (machine.check_samples() < 0).sum() <= len(jumps)


@pytest.mark.parametrize("fault", ["pause_machine", "jump_clock"])
def test_small_fault_before_a_start_in_a_long_outage_is_not_taken_for_drift(fault):
    machine = measure_drift(0)
    getattr(machine, fault)(3)
    machine.restart_process(5)
    machine.run_outage(4 * HOUR)
    assert set(machine.check_samples()[-4 * HOUR : -6]) == {2}


def test_jump_that_skips_no_sample_is_not_placed_in_a_later_gap():
    machine = start_outage()
    machine.jump_clock(1.03)
    machine.run_outage(10)
    machine.stall_process(100)
    assert machine.check_samples()[35] == 1


@pytest.mark.parametrize("step_seconds", [-10, 3, 700])
def test_step_of_link_time_in_an_outage_keeps_the_backlog(step_seconds):
    machine = start_outage()
    machine.run_outage(30)
    # True time is what the nodes verify.
    machine.true_us += step_seconds * MICROSECONDS
    assert (machine.check_samples() < 0).sum() <= max(-step_seconds, 0)


@pytest.mark.parametrize("system_error_seconds", [0, -DAY, 7.3])
def test_samples_between_two_power_cuts_are_bounded_by_the_downtime(system_error_seconds):
    machine = start_outage()
    for _ in range(2):
        machine.reboot_machine(50, system_error_seconds)
        machine.run_outage(10)
    assert machine.check_samples().tolist() == [0] * 30 + [6] * 10 + [0] * 16


def test_thousand_power_cuts_in_an_outage_open_few_streams():
    machine = start_outage()
    for _ in range(1000):
        machine.reboot_machine(3)
        machine.run_outage(2)
    assert machine.check_samples().min() == 0 and machine.timeline.flash.find_stream(4) is None


@pytest.mark.parametrize("is_in_outage", [False, True])
@pytest.mark.parametrize(("fault", "seconds"), [("pause_machine", 0.5), ("stall_process", 6)])
def test_clones_of_a_running_machine_stamp_no_second_in_one_stream(fault, seconds, is_in_outage):
    original = start_outage()
    original.run_seconds(0 if is_in_outage else 6)
    clone, shared_count = copy.deepcopy(original), len(original.sample_times_us)
    clone.rng.seed(2)
    shared_id, streams = original.timeline.flash.stream_id, []
    for machine in original, clone:
        getattr(machine, fault)(seconds)
        machine.check_samples()
        flash = machine.timeline.flash
        depth = next(each for each in range(9) if flash.find_stream(each).parent_id == shared_id)
        streams.append(stream := flash.find_stream(depth))
        assert flash.read_block(stream.start - 1, stream.start).item() < shared_count
    assert streams[0].stream_id != streams[1].stream_id


class PowerLossError(Exception):
    pass


@pytest.mark.parametrize("has_reboot", [False, True])
@pytest.mark.parametrize("fault", ["pause_machine", "jump_clock", "reboot_machine"])
def test_interrupted_stamping_misdates_no_sample(monkeypatch, fault, has_reboot):
    def interrupt_writes(write):
        def write_unless_due(*arguments):
            if next(writes_left) == 0:
                raise PowerLossError
            write(*arguments)

        return write_unless_due

    writes = {name: getattr(MemoryDevice, name) for name in ("program_bytes", "overwrite_bytes")}
    for write_count in range(1, 40):
        machine = start_outage()
        getattr(machine, fault)(30)
        machine.run_outage(10)
        # The first reply shows the fault, and a later one confirms it.
        machine.run_seconds(1)
        writes_left = itertools.count(write_count, -1)
        with monkeypatch.context() as patch, suppress(PowerLossError):
            for name, write in writes.items():
                patch.setattr(MemoryDevice, name, interrupt_writes(write))
            machine.run_seconds(6)
        (machine.reboot_machine if has_reboot else machine.restart_process)(5)
        machine.run_outage(3)
        # The interrupted sample, and one next to a jump, can be missing.
        assert (machine.check_samples(has_torn_write=True) < 0).sum() <= 2


def test_boot_without_any_anchor_has_an_unknown_time():
    machine = Machine()
    machine.run_outage(10)
    machine.reboot_machine(DAY)
    assert machine.check_samples().tolist() == [UNKNOWN_TIME_ERROR] * 10 + [0] * 6


def test_pause_before_a_power_cut_is_reported_if_the_system_clock_was_corrected():
    machine = start_outage()
    machine.pause_machine(20)
    machine.set_system_clock()
    machine.run_outage(10)
    machine.reboot_machine(5)
    assert machine.check_samples().tolist() == [0] * 20 + [5] * 20 + [0] * 6


@pytest.mark.parametrize("phase_us", range(0, MICROSECONDS, 70_000))
def test_piped_lines_are_exact_in_any_phase(phase_us):
    machine = Machine(line_phase_us=phase_us)
    machine.reboot_machine(1, system_error_seconds=0.37)
    for _ in range(2):
        machine.run_outage(600)
        machine.run_seconds(6)
    assert set(machine.check_samples()) == {0}


def test_error_of_link_time_is_added_and_spares_the_samples_before_it():
    machine = start_outage()
    machine.link_offset_us, machine.link_error_us = 0, UNKNOWN_ERROR_US
    machine.run_seconds(10)
    machine.link_error_us = 0
    classes = machine.check_samples()
    assert classes.tolist() == [0] * 31 + [UNKNOWN_TIME_ERROR] * 9 + [0] * 6


def test_class_only_rises_while_the_error_of_link_time_grows():
    machine = Machine(line_phase_us=0)
    for index in range(300):
        machine.link_error_us, machine.line_phase_us = index * 20_000, index % 2 * 350_000
        machine.run_seconds(1)
    assert (np.diff(machine.check_samples()[5:]) >= 0).all()


def test_sensor_waits_for_an_uncertain_link_time_that_precedes_its_samples():
    machine = start_outage()
    machine.link_offset_us, machine.link_error_us = -HOUR * MICROSECONDS, UNKNOWN_ERROR_US
    machine.run_seconds(10)
    min_link_us, link_us, error_us = machine.sensor_time
    assert abs(machine.true_us - link_us) <= error_us < 100_000 and link_us - min_link_us < 100_000
    machine.link_offset_us = machine.link_error_us = 0
    assert set(machine.check_samples()) == {0}


def test_verified_link_time_that_precedes_the_flash_is_an_error():
    machine = start_outage()
    machine.link_offset_us = -HOUR * MICROSECONDS
    with pytest.raises(RokstadError, match=r"3,5\d\d s after link time"):
        machine.run_seconds(10)


def test_lost_replies_cost_no_record_of_the_run_journal():
    machine = Machine()
    machine.run_seconds(10)
    record_count = len(list(machine.timeline.flash._iterate_records()))
    machine.run_seconds(2000, loss=0.5)
    assert set(machine.check_samples()) == {0}
    assert len(list(machine.timeline.flash._iterate_records())) == record_count


@pytest.mark.parametrize("has_series", [False, True])
def test_unstamped_samples_of_a_release_are_delivered_with_an_unknown_time(has_series):
    machine = Machine()
    flash = machine.timeline.flash
    if has_series:
        flash.append_symbols(machine.true_us // MICROSECONDS, np.array([0]))
        machine.sample_times_us.append(machine.true_us)
    start = len(machine.sample_times_us)
    flash.append_symbols(5000, np.arange(start, start + 10), clock_id=0xABCDEF)
    machine.sample_times_us += [0] * 10
    machine.reboot_machine(100)
    assert machine.check_samples().tolist() == [0] * start + [UNKNOWN_TIME_ERROR] * 10 + [0] * 6
