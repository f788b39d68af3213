"""Clock faults, downtime and snapshots while a sensor gets no reply from its gateway."""

import random
from copy import deepcopy

import numpy as np
import pytest

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.devices.datagram import TimeReply, decode_datagram, encode_datagram
from rokstad.devices.local_clock import ClockState, compute_slew
from rokstad.devices.radio_clock import RadioClock
from rokstad.devices.sensor_host import SensorHost
from rokstad.devices.unverified_samples import UnverifiedSamples
from rokstad.gateway.offsets import Offset
from rokstad.sensor.flash import Flash, create_memory_flash
from rokstad.sensor.provisioning import provision_sensors
from tests.devices.test_sensor_host import CONFIG, DAY, KEY, MICROSECONDS, VirtualLink


def run_outage(link, seconds):
    """Lose the datagrams of both directions."""
    link.radio.receive_datagram = lambda *_, **__: None
    link.run_seconds(seconds, downlink_delay=np.inf)
    del link.radio.receive_datagram


def pause_sensor(link, seconds):
    paused_us = link.true_us
    link.run_seconds(seconds, is_sensor_stopped=True, downlink_delay=np.inf)
    link.sensor_offset_us -= link.true_us - paused_us


def step_link_time(link, seconds):
    step_us = seconds * MICROSECONDS
    link.true_us += step_us
    link.sensor_offset_us -= step_us
    link.verified_us += step_us
    link.raw_offsets_us = {key: each + step_us for key, each in link.raw_offsets_us.items()}
    link.run_times.clear()


def start_outage(seed=1):
    link = VirtualLink(seed)
    link.run_seconds(20)
    run_outage(link, 10)
    return link


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("pause_seconds", [1.5, 6, 20, 700])
def test_pause_in_an_outage_makes_only_the_samples_of_that_outage_lost(pause_seconds, has_restart):
    link = start_outage()
    pause_sensor(link, pause_seconds)
    run_outage(link, 10)
    if has_restart:
        link.reboot_sensor(keeps_clock=True)
        run_outage(link, 10)
    end = len(link.samples)
    link.run_seconds(20)
    states = link.collect_states()
    assert (set(states[21:end]), set(states[:18] + states[end + 2 :])) == ({"lost"}, {"ok"})


@pytest.mark.parametrize("seed", range(3))
def test_pause_together_with_the_gateway_shifts_no_timestamp(seed):
    link = VirtualLink(seed)
    link.run_seconds(20)
    paused_us = link.true_us
    link.gateway_error_us = -20 * MICROSECONDS
    link.run_seconds(20, is_sensor_stopped=True, downlink_delay=np.inf)
    link.gateway_error_us = paused_us - link.true_us
    link.sensor_offset_us += link.gateway_error_us
    link.run_seconds(3)
    link.raw_offsets_us[1] -= link.gateway_error_us
    link.gateway_error_us = 0
    link.run_seconds(20)
    states = link.collect_states()
    assert "hidden" not in states and 3 <= states.count("lost") <= 5


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("jump_seconds", [5, 100.4, DAY])
def test_forward_jump_in_an_outage_costs_only_the_samples_next_to_it(jump_seconds, seed):
    link = start_outage(seed)
    link.sensor_offset_us += round(jump_seconds * MICROSECONDS)
    run_outage(link, 10)
    link.run_seconds(20)
    assert link.collect_states().count("ok") >= len(link.samples) - 2


@pytest.mark.parametrize(
    ("outage_seconds", "drift_seconds"),
    [(30, -0.45), (30, 0.35), (30, -0.6), (12_000, -2.2), (12_000, 2.2)],
)
def test_drift_in_an_outage_makes_no_sample_lost(outage_seconds, drift_seconds):
    link = start_outage()
    for _ in range(100):
        run_outage(link, outage_seconds / 100)
        link.sensor_offset_us += round(drift_seconds * MICROSECONDS / 100)
    link.run_seconds(20)
    states = link.collect_states()
    # A fast clock takes two samples in some seconds, of which the first stays.
    assert "lost" not in states and states.count("hidden") <= max(np.ceil(drift_seconds), 0)


@pytest.mark.parametrize("has_restart", [False, True])
def test_power_loss_in_an_outage_keeps_the_samples_that_had_link_time(has_restart):
    link = start_outage()
    end = len(link.samples)
    if has_restart:
        link.reboot_sensor(keeps_clock=True)
        run_outage(link, 10)
    link.reboot_sensor(keeps_clock=False)
    link.run_seconds(20)
    states = link.collect_states()
    assert set(states[:end]) == {"ok"} and "hidden" not in states


def restore_snapshot(link, snapshot, second_downtime_seconds=0):
    """Return the states of the last 25 samples before the restore."""
    run_outage(link, 30)
    link.flash, end = Flash(snapshot), len(link.samples)
    link.reboot_sensor(keeps_clock=False)
    if second_downtime_seconds:
        run_outage(link, 10)
        link.run_seconds(second_downtime_seconds, is_sensor_stopped=True, downlink_delay=np.inf)
        link.reboot_sensor(keeps_clock=True)
    link.run_seconds(30)
    states = link.collect_states()
    assert set(states[end:]) == {"ok"}
    return states[end - 25 : end]


@pytest.mark.parametrize("seed", range(4))
def test_samples_that_a_snapshot_lacks_are_lost_if_the_collector_has_newer_readings(seed):
    link = VirtualLink(seed)
    link.run_seconds(20 + 40 * seed)
    snapshot = deepcopy(link.flash.device)
    link.run_seconds(30)
    assert set(restore_snapshot(link, snapshot)) == {"lost"}


@pytest.mark.xfail(strict=True, reason="such a restore leaves the same state as a power loss")
def test_samples_that_a_snapshot_from_the_same_outage_lacks_are_lost():
    link = start_outage()
    assert set(restore_snapshot(link, deepcopy(link.flash.device))) == {"lost"}


def test_clock_is_never_ahead_with_a_slow_uplink_and_a_fast_oscillator():
    clock = RadioClock(random.Random(1), now_us=0)
    for second in range(3000):
        sent_us, expected_us = second * MICROSECONDS, -150 * second
        link_us = sent_us + 350_000 + expected_us
        reply = TimeReply(clock.create_subscription(sent_us).nonce, link_us, link_us)
        clock.receive_reply(reply, sent_us + 351_000)
        assert not second or expected_us - 1000 <= clock.offset_us <= expected_us


def test_snapshot_is_detected_after_a_second_start_without_link_time():
    link = VirtualLink()
    link.run_seconds(20)
    snapshot = deepcopy(link.flash.device)
    link.run_seconds(30)
    assert set(restore_snapshot(link, snapshot, second_downtime_seconds=3)) == {"lost"}


@pytest.mark.xfail(strict=True, reason="a start doubts only the downtime after its stamped samples")
def test_snapshot_is_detected_after_a_second_start_between_link_time_and_a_beacon():
    link = VirtualLink()
    link.run_seconds(20)
    snapshot = deepcopy(link.flash.device)
    link.run_seconds(30)
    run_outage(link, 30)
    link.flash, end = Flash(snapshot), len(link.samples)
    link.radio.address_beacon = lambda *_, **__: []
    link.reboot_sensor(keeps_clock=False)
    link.run_seconds(10)
    link.reboot_sensor(keeps_clock=True)
    del link.radio.address_beacon
    link.run_seconds(30)
    assert set(link.collect_states()[end - 25 : end]) == {"lost"}


def test_two_downtimes_without_link_time_make_no_second_lost():
    link = start_outage()
    for _ in range(2):
        link.run_seconds(600, is_sensor_stopped=True, downlink_delay=np.inf)
        link.reboot_sensor(keeps_clock=True)
        run_outage(link, 10)
    link.run_seconds(30)
    assert set(link.collect_states()) == {"ok"}
    assert OVERWRITTEN not in link.flash.read_block(*link.flash.bounds)


def test_snapshot_is_detected_after_a_second_downtime_that_closes_the_run():
    link = VirtualLink()
    link.run_seconds(20)
    snapshot = deepcopy(link.flash.device)
    link.run_seconds(30)
    assert set(restore_snapshot(link, snapshot, second_downtime_seconds=600)) == {"lost"}


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("step_seconds", [-5, -1, 1, 5])
def test_step_of_link_time_in_an_outage_keeps_the_backlog(step_seconds, has_restart):
    link = start_outage()
    end = len(link.samples)
    run_outage(link, 10)
    if has_restart:
        link.reboot_sensor(keeps_clock=True)
        run_outage(link, 0.01)
    step_link_time(link, step_seconds)
    link.run_seconds(20)
    assert set(link.collect_states()[:end]) == {"ok"}


@pytest.mark.parametrize("has_rebooted_cluster", [False, True])
@pytest.mark.parametrize("step_seconds", [-10, 3, 10, 700])
def test_step_of_any_size_after_a_stall_makes_no_sample_lost(step_seconds, has_rebooted_cluster):
    link = start_outage()
    link.run_seconds(1.4, is_sensor_stopped=True, downlink_delay=np.inf)
    run_outage(link, 10)
    end = len(link.samples)
    step_link_time(link, step_seconds)
    if has_rebooted_cluster:
        link.raw_offsets_us = {3: 0, 4: 0}
    link.run_seconds(30)
    states = link.collect_states()
    assert set(states[:end]) == {"ok"} and "lost" not in states
    # A repeated second keeps its first sample.
    assert states.count("hidden") <= max(-step_seconds, 0)


def test_step_back_is_not_attributed_to_a_stall_of_the_same_length():
    link = start_outage()
    link.run_seconds(12, is_sensor_stopped=True, downlink_delay=np.inf)
    run_outage(link, 20)
    end = len(link.samples)
    step_link_time(link, -10)
    link.run_seconds(30)
    assert set(link.collect_states()[:end]) == {"ok"}


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize("correction_delay_seconds", [0, 5])
@pytest.mark.parametrize("pause_seconds", [2, 20.5])
def test_samples_after_the_correction_of_a_paused_system_clock_are_kept(
    pause_seconds, correction_delay_seconds, has_restart
):
    link = start_outage()
    pause_sensor(link, pause_seconds)
    run_outage(link, correction_delay_seconds)
    link.set_system_clock()
    run_outage(link, 3)
    start = len(link.samples)
    if has_restart:
        link.reboot_sensor(keeps_clock=True)
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()[start:]) == {"ok"}


@pytest.mark.xfail(strict=True, reason="no clock of the sensor shows when it was paused")
def test_pause_of_all_clocks_in_an_outage_makes_no_sample_lost():
    link = start_outage()
    pause_sensor(link, 20)
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()) == {"ok"}


@pytest.mark.xfail(strict=True, reason="a clock cannot be measured after a reboot")
def test_pause_in_an_outage_before_a_reboot_shifts_no_timestamp():
    link = start_outage()
    pause_sensor(link, 20)
    run_outage(link, 10)
    link.reboot_sensor(keeps_clock=False)
    link.run_seconds(20)
    assert "hidden" not in link.collect_states()


@pytest.mark.parametrize("error_seconds", [-20, 2, DAY])
def test_wrong_system_clock_in_an_outage_changes_no_timestamp(error_seconds):
    link = start_outage()
    link.set_system_clock(error_seconds)
    run_outage(link, 10)
    link.reboot_sensor(keeps_clock=True)
    link.run_seconds(20)
    assert set(link.collect_states()) == {"ok"}


class PipedLink(VirtualLink):
    """The instrument writes one line a second, at `phase_us` of true time."""

    def __init__(self, phase_us):
        # The local time and the value of each unread line.
        self.lines, self.next_line_us = [], phase_us
        super().__init__()

    def read_sample(self, sample_us, until_us):
        if not self.has_input:
            return None
        due = [line for line in self.lines if line[0] <= until_us]
        del self.lines[: len(due)]
        self.samples += [value for _, value in due]
        return min(due, key=lambda line: abs(line[0] - sample_us), default=(0, np.nan))[1]

    def _run_sensor(self):
        while (age_us := self.true_us - self.next_line_us) >= 0:
            if age_us <= 200_000:
                self.lines.append((self.monotonic_us - age_us, self.next_line_us / MICROSECONDS))
            self.next_line_us += MICROSECONDS
        return super()._run_sensor()


@pytest.mark.parametrize("step_seconds", [-2, 30])
def test_step_of_the_system_clock_in_an_outage_drops_no_piped_line(step_seconds):
    link = PipedLink(phase_us=300_000)
    link.run_seconds(20)
    start = len(link.samples)
    run_outage(link, 10)
    link.set_system_clock(step_seconds)
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()[start:]) == {"ok"}


@pytest.mark.parametrize(
    "pause_us",
    [
        20_000_000,
        pytest.param(
            20_600_000, marks=pytest.mark.xfail(strict=True, reason="the input is not centred")
        ),
    ],
)
def test_piped_line_after_a_corrected_pause_is_stamped_within_a_second(pause_us):
    link = PipedLink(phase_us=800_000)
    link.run_seconds(20)
    run_outage(link, 10)
    link.run_seconds(21, is_sensor_stopped=True, downlink_delay=np.inf)
    link.sensor_offset_us -= pause_us
    link.set_system_clock()
    run_outage(link, 10)
    link.run_seconds(20)
    assert link.collect_states()[-25] == "ok"


def test_pause_that_cancels_the_error_of_the_system_clock_shifts_no_timestamp():
    link = VirtualLink()
    link.set_system_clock(20)
    link.run_seconds(20)
    run_outage(link, 10)
    pause_sensor(link, 20)
    run_outage(link, 10)
    link.run_seconds(20)
    assert "hidden" not in link.collect_states()


@pytest.mark.parametrize("jump_seconds", [1.3, 1.4])
def test_short_forward_jump_in_an_outage_makes_no_sample_lost(jump_seconds):
    link = start_outage()
    link.sensor_offset_us += round(jump_seconds * MICROSECONDS)
    run_outage(link, 10)
    link.run_seconds(20)
    assert "lost" not in link.collect_states()


def measure_cold_start_error(offset_us):
    """Return the first sample's timestamp minus its time, with a downlink delay of 0.35 s."""
    rng, (provisioning,) = random.Random(1), provision_sensors(CONFIG)
    flash = create_memory_flash(rng)
    host = SensorHost(provisioning, flash, lambda *_: 1.0, rng=rng, clock_id=1, now_us=0)
    while flash.bounds is None:
        (data,) = host.poll_subscription(now_us := host.get_deadline())
        reply = TimeReply(decode_datagram(data, KEY).nonce, now_us + offset_us, now_us + offset_us)
        host.receive_datagram(encode_datagram(reply, KEY), now_us=now_us + 350_000)
        host.advance_time(now_us + 350_000)
    return (flash.bounds.first_second - 1) * MICROSECONDS - offset_us


@pytest.mark.parametrize(
    "max_error_us",
    [
        675_000,
        pytest.param(
            500_000, marks=pytest.mark.xfail(strict=True, reason="a delay's direction is unknown")
        ),
    ],
)
def test_cold_start_error_with_a_slow_downlink_is_bounded(max_error_us):
    """A line of input can be another 0.5 s from its sample."""
    for offset_us in range(10_030_000, 11_000_000, 50_000):
        assert abs(measure_cold_start_error(offset_us)) <= max_error_us


@pytest.mark.parametrize(
    "outage_seconds",
    [8000, pytest.param(80, marks=pytest.mark.xfail(strict=True, reason="exceeds 200 ppm"))],
)
def test_gain_of_over_half_a_second_is_corrected(outage_seconds):
    flash = create_memory_flash(random.Random(1))
    unverified = UnverifiedSamples(flash, 1)
    unverified.add_sample(0, 0)
    flash.append_symbols(0, np.arange(outage_seconds))
    unverified.unstamp_samples()
    unverified.resolve_samples(outage_seconds, Offset(-800_000, -800_000))
    assert flash.read_block(outage_seconds - 2, outage_seconds - 1) == [outage_seconds - 1]


def test_replies_of_a_gateway_without_voters_verify_samples():
    clock = RadioClock(random.Random(1), now_us=0)
    for now_us in range(0, 30 * MICROSECONDS, MICROSECONDS):
        nonce = clock.create_subscription(now_us).nonce
        clock.receive_reply(TimeReply(nonce, now_us, min(now_us, 5 * MICROSECONDS)), now_us)
    assert clock.voted_us == clock.sent_us


def stop_sensor(downtime_seconds=5, seed=1):
    """Return a link whose sensor has stopped with all samples verified."""
    link = VirtualLink(seed)
    link.run_seconds(20)
    link.run_seconds(downtime_seconds, is_sensor_stopped=True, downlink_delay=np.inf)
    return link


@pytest.mark.parametrize("has_second_restart", [False, True])
@pytest.mark.parametrize("downtime_seconds", [5, 600])
@pytest.mark.parametrize("pause_seconds", [0, 2, 20])
def test_pause_after_a_start_in_an_outage_shifts_no_timestamp(
    pause_seconds, downtime_seconds, has_second_restart
):
    link = stop_sensor(downtime_seconds)
    start = len(link.samples)
    link.reboot_sensor(keeps_clock=True)
    run_outage(link, 10)
    pause_sensor(link, pause_seconds)
    if has_second_restart:
        link.reboot_sensor(keeps_clock=True)
    run_outage(link, 10)
    link.run_seconds(20)
    states = link.collect_states()
    assert set(states[:start] + states[-15:]) == {"ok"}
    assert set(states[start : start + 15]) == {"lost" if pause_seconds else "ok"}


@pytest.mark.parametrize("jump_seconds", [5, DAY])
def test_jump_after_a_start_in_an_outage_shifts_no_timestamp(jump_seconds):
    link = stop_sensor()
    link.reboot_sensor(keeps_clock=True)
    run_outage(link, 10)
    link.sensor_offset_us += jump_seconds * MICROSECONDS
    run_outage(link, 10)
    link.run_seconds(20)
    # The samples next to the jump can share a second, of which the first stays.
    assert link.collect_states().count("hidden") <= 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("event", "outage_seconds"),
    [("pause", 0), ("corrected pause", 10), ("jump", 10), ("drift", 10), ("cluster reboot", 10)],
)
def test_clock_change_before_a_start_makes_no_second_lost(event, outage_seconds, seed):
    link = stop_sensor(5000 if event == "drift" else 5, seed)
    if "pause" in event:
        pause_sensor(link, 20)
    if event == "corrected pause":
        link.set_system_clock()
    link.sensor_offset_us += {"jump": 20 * MICROSECONDS, "drift": -950_000}.get(event, 0)
    if event == "cluster reboot":
        step_link_time(link, 30)
        link.raw_offsets_us = {3: 0, 4: 0}
    link.reboot_sensor(keeps_clock=True)
    run_outage(link, outage_seconds)
    link.run_seconds(20)
    assert set(link.collect_states()) == {"ok"}
    assert OVERWRITTEN not in link.flash.read_block(*link.flash.bounds)


@pytest.mark.parametrize("drift_seconds", [-1.55, 1.55])
def test_drift_after_a_start_in_an_outage_shifts_no_timestamp(drift_seconds):
    link = stop_sensor()
    link.reboot_sensor(keeps_clock=True)
    for _ in range(100):
        run_outage(link, 80)
        link.sensor_offset_us += round(drift_seconds * MICROSECONDS / 100)
    link.run_seconds(20)
    states = link.collect_states()
    # A fast clock takes two samples in some seconds, of which the first stays.
    assert "lost" not in states and states.count("hidden") <= (2 if drift_seconds > 0 else 0)


@pytest.mark.parametrize(
    ("pause_seconds", "errors_seconds"), [(20, (0, 0)), (0, (-20, 0)), (0, (0, -20)), (0, (0, 0))]
)
def test_reboot_in_an_outage_loses_samples_only_after_a_corrected_pause(
    pause_seconds, errors_seconds
):
    link = VirtualLink()
    link.set_system_clock(errors_seconds[0])
    link.run_seconds(20)
    run_outage(link, 10)
    pause_sensor(link, pause_seconds)
    run_outage(link, 5)
    link.set_system_clock(errors_seconds[1])
    run_outage(link, 5)
    link.reboot_sensor(keeps_clock=False)
    link.run_seconds(20)
    assert set(link.collect_states()) == ({"ok", "lost"} if pause_seconds else {"ok"})


@pytest.mark.xfail(strict=True, reason="no reply has measured the clock of this boot")
def test_pause_after_a_reboot_in_an_outage_shifts_no_timestamp():
    link = stop_sensor(30)
    link.reboot_sensor(keeps_clock=False)
    run_outage(link, 10)
    pause_sensor(link, 20)
    run_outage(link, 10)
    link.run_seconds(20)
    assert "hidden" not in link.collect_states()


@pytest.mark.xfail(strict=True, reason="only a step of the system clock counts as a correction")
def test_pause_corrected_by_a_slew_before_a_reboot_shifts_no_timestamp():
    link = start_outage()
    pause_sensor(link, 3)
    for _ in range(40):
        run_outage(link, 1)
        link.system_offset_us += 75_000
    link.reboot_sensor(keeps_clock=False)
    link.run_seconds(20)
    assert "hidden" not in link.collect_states()


@pytest.mark.parametrize("jump_seconds", [1.2, 1.8])
def test_jump_in_the_downtime_before_a_slow_start_up_makes_no_sample_lost(jump_seconds):
    link = stop_sensor()
    link.sensor_offset_us += round(jump_seconds * MICROSECONDS)
    link.reboot_sensor(keeps_clock=True)
    link.run_seconds(2.5, is_sensor_stopped=True, downlink_delay=np.inf)
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()) == {"ok"}


def run_two_downtimes(jumps_seconds):
    """Return the states of the samples between two downtimes in an outage, and after them."""
    link, starts = stop_sensor(0), []
    for jump_seconds in jumps_seconds:
        link.run_seconds(5, is_sensor_stopped=True, downlink_delay=np.inf)
        link.sensor_offset_us += round(jump_seconds * MICROSECONDS)
        link.reboot_sensor(keeps_clock=True)
        starts.append(len(link.samples))
        run_outage(link, 10)
    link.run_seconds(20)
    states = link.collect_states()
    return states[starts[0] : starts[1]], states[starts[1] :]


@pytest.mark.parametrize("jumps_seconds", [(1.2, 0), (4, 0), (0, 4), (0, 20)])
def test_jump_in_either_of_two_downtimes_keeps_the_samples_after_them(jumps_seconds):
    between_states, later_states = run_two_downtimes(jumps_seconds)
    assert "hidden" not in between_states and set(later_states) == {"ok"}


@pytest.mark.xfail(strict=True, reason="a jump in the second downtime gives the same measurements")
def test_jump_in_the_first_of_two_downtimes_makes_no_sample_lost():
    between_states, _ = run_two_downtimes((4, 0))
    assert set(between_states) == {"ok"}


@pytest.mark.parametrize(
    "slew_ppm",
    [
        -190,
        -300,
        pytest.param(-240, marks=pytest.mark.xfail(strict=True, reason="counts as a pause")),
    ],
)
def test_backward_slew_in_a_long_downtime_makes_no_sample_lost(slew_ppm):
    """The raw oscillator is 50 ppm slow, and `slew_ppm` is relative to link time."""
    link, downtime_seconds = VirtualLink(), 20_000
    link.system_offset_us -= downtime_seconds * slew_ppm
    link.run_seconds(20)
    link.run_seconds(downtime_seconds, is_sensor_stopped=True, downlink_delay=np.inf)
    elapsed_us = [downtime_seconds * (MICROSECONDS + rate_ppm) for rate_ppm in (slew_ppm, -50)]
    subtracted_us = compute_slew(ClockState(0, 0, 0, 0), ClockState(0, *elapsed_us, 0))
    link.sensor_offset_us += downtime_seconds * slew_ppm - subtracted_us
    link.system_offset_us += subtracted_us
    link.reboot_sensor(keeps_clock=True)
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()) == {"ok"}


@pytest.mark.xfail(strict=True, reason="the mark does not locate the second longest stall")
def test_jump_in_the_downtime_keeps_the_samples_after_two_short_stalls():
    link = stop_sensor()
    link.sensor_offset_us += 2 * MICROSECONDS
    link.reboot_sensor(keeps_clock=True)
    for _ in range(2):
        run_outage(link, 5)
        link.run_seconds(1.4, is_sensor_stopped=True, downlink_delay=np.inf)
    run_outage(link, 3)
    start = len(link.samples)
    run_outage(link, 10)
    link.run_seconds(20)
    assert set(link.collect_states()[start:]) == {"ok"}
