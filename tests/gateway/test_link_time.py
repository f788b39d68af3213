"""The vote on link time, with wrong, jumping, restarted and unreachable clocks."""

import random
from dataclasses import dataclass

import pytest

from rokstad.devices.datagram import TimeReply
from rokstad.devices.radio_clock import RadioClock
from rokstad.gateway.link_time import ClockReport, ClockSample, LinkTime, select_voters
from rokstad.protocol.link import MICROSECONDS

DAY = 86_400
ERRORS = [-30, 2, DAY, 4 * DAY]


@dataclass
class Machine:
    """The fields ending in `_us` are offsets from true time."""

    incarnation: int
    monotonic_us: int
    system_us: int = 0
    link_offset_us: int | None = None
    is_reachable: bool = True
    stall_us: int = 0


class Site:
    def __init__(self, node_count, seed=1):
        self.rng, self.true_us = random.Random(seed), 1_798_761_600 * MICROSECONDS
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.machines = {}
        for name in (*self.nodes, "gateway"):
            self.restart_machine(name)

    def restart_machine(self, name, error_seconds=0):
        monotonic_us = self.rng.randrange(1 << 40) - self.true_us
        self.machines[name] = Machine(self.rng.getrandbits(63), monotonic_us)
        self.set_clock(name, error_seconds)
        if name == "gateway":
            self.time = LinkTime("l", now_us=self._read_monotonic())

    def set_clock(self, name, error_seconds):
        self.machines[name].system_us = round(error_seconds * MICROSECONDS)

    def shift_clocks(self, name, seconds):
        """Pause both clocks of a machine if `seconds` is negative, and otherwise make them jump."""
        machine, shift_us = self.machines[name], seconds * MICROSECONDS
        self.true_us += max(0, -shift_us)
        if name != "gateway":
            for step_us in range(shift_us, 0, 200_000):
                self.time.read_time(self._read_monotonic() + step_us)
        machine.monotonic_us += shift_us
        machine.system_us += shift_us
        machine.stall_us += max(0, shift_us)

    def stall_machines(self, paused_name, seconds):
        """Stop all machines for `seconds`. Only the clocks of `paused_name` stop too."""
        stall_us = seconds * MICROSECONDS
        self.true_us += stall_us
        for name, machine in self.machines.items():
            if name == paused_name:
                machine.monotonic_us -= stall_us
                machine.system_us -= stall_us
            else:
                machine.stall_us += stall_us

    def check_no_wrong_time(self):
        assert abs(self.run_votes()[-1] or 0) < 1

    def run_votes(self, count=3, reply_delay_us=0):
        """Return the error of link time in seconds after each vote, or None while it waits."""
        errors = []
        for _ in range(count):
            self.true_us += MICROSECONDS
            self.measure_error()
            query, sent_us = self.time.create_query(), self._read_monotonic()
            self.true_us += self.rng.randrange(50_000)
            reports = {name: self._answer_query(self.machines[name], query) for name in self.nodes}
            self.true_us += self.rng.randrange(50_000) + reply_delay_us
            now_us = self._read_monotonic()
            self.time.count_votes(
                {
                    name: each and ClockSample(each, sent_us, now_us)
                    for name, each in reports.items()
                },
                system_us=self.true_us + self.machines["gateway"].system_us,
                now_us=now_us,
            )
            errors.append(self.measure_error())
        return errors

    def measure_error(self):
        link_us = self.time.read_time(self._read_monotonic())
        return None if link_us is None else (link_us - self.true_us) / MICROSECONDS

    def check_votes(self, expected_error=0):
        assert self.run_votes() == pytest.approx([expected_error] * 3, abs=0.1)

    def _read_monotonic(self):
        return self.true_us + self.machines["gateway"].monotonic_us

    def _answer_query(self, node, query):
        if not node.is_reachable:
            return None
        node.link_offset_us = query.offsets_us.get(node.incarnation, node.link_offset_us)
        now_us = self.true_us + node.monotonic_us
        established_us = node.link_offset_us and now_us + node.link_offset_us
        return ClockReport(
            node.incarnation, now_us, self.true_us + node.system_us, established_us, node.stall_us
        )


def test_voters_are_the_replicas_and_at_least_three_nodes():
    assert select_voters(["d"], "dcba") == ["d", "a", "b"]
    assert select_voters(list("edcb"), "abcde") == list("edcb")


@pytest.mark.parametrize("error_seconds", ERRORS)
@pytest.mark.parametrize("name", ["gateway", "node-0"])
@pytest.mark.parametrize("node_count", [2, 3, 5])
def test_one_wrong_clock_is_outvoted_at_a_cold_start(node_count, name, error_seconds):
    site = Site(node_count)
    site.set_clock(name, error_seconds)
    site.check_votes()
    assert f"{name} is {abs(error_seconds):,} s" in site.time.problem
    site.set_clock(name, 0)
    site.check_votes()
    assert (site.time.problem, site.time.step_count) == ("", 1)


def test_a_gateway_that_shares_a_wrong_clock_with_one_node_is_outvoted():
    site = Site(3)
    site.set_clock("gateway", 30)
    site.set_clock("node-0", 30)
    site.check_votes()


def test_a_cold_start_waits_while_its_only_two_clocks_disagree():
    site = Site(1)
    site.set_clock("gateway", -30)
    assert site.run_votes() == [None] * 3
    assert "waits" in site.time.problem and "node-0 is 30 s ahead" in site.time.problem
    site.set_clock("gateway", 0)
    site.check_votes()


@pytest.mark.parametrize("error_seconds", ERRORS)
@pytest.mark.parametrize("restarted_name", ["gateway", "node-0"])
@pytest.mark.parametrize("wrong_name", ["gateway", "node-0"])
def test_established_time_survives_a_restart_with_one_node(
    wrong_name, restarted_name, error_seconds
):
    site = Site(1)
    site.check_votes()
    site.restart_machine(restarted_name)
    site.set_clock(wrong_name, error_seconds)
    site.check_votes()
    assert wrong_name in site.time.problem
    assert site.true_us - site.time.verified_us < MICROSECONDS


@pytest.mark.parametrize("node_count", [1, 3])
def test_a_jump_of_both_gateway_clocks_is_never_served(node_count):
    site = Site(node_count)
    site.check_votes()
    site.machines["gateway"].monotonic_us += DAY * MICROSECONDS
    site.set_clock("gateway", DAY)
    assert site.measure_error() is None
    site.check_votes()


def test_a_paused_virtual_machine_steps_to_the_time_of_the_nodes():
    site = Site(3)
    site.check_votes()
    site.true_us += 25 * MICROSECONDS
    site.machines["gateway"].monotonic_us -= 25 * MICROSECONDS
    site.set_clock("gateway", -25)
    site.check_votes()
    assert site.time.step_count == 2


@pytest.mark.parametrize(("error_seconds", "expected_error"), [(-1, -1), (DAY, 0)])
def test_a_running_link_follows_only_a_small_step_of_all_clocks(error_seconds, expected_error):
    site = Site(3)
    site.check_votes()
    for name in site.machines:
        site.set_clock(name, error_seconds)
    site.check_votes(expected_error)
    assert bool(site.time.problem) == (error_seconds != expected_error)
    site.restart_machine("gateway", error_seconds)
    site.check_votes(error_seconds)


def test_link_time_and_its_alarm_continue_while_nodes_are_unreachable():
    site = Site(3)
    site.set_clock("node-0", 30)
    site.check_votes()
    for name in site.nodes:
        site.machines[name].is_reachable = False
        site.check_votes()
        assert "node-0" in site.time.problem


@pytest.mark.parametrize("pause_seconds", [2, 20, 600])
@pytest.mark.parametrize("name", ["gateway", "node-0"])
@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_link_time_is_verified_after_pauses_of_one_machine(node_count, name, pause_seconds):
    site = Site(node_count)
    site.check_votes()
    for _ in range(3):
        site.shift_clocks(name, -pause_seconds)
        site.check_votes()
        assert site.true_us - site.time.verified_us < MICROSECONDS
    assert f"{name} is {3 * pause_seconds:,} s behind" in site.time.problem


@pytest.mark.parametrize(("name", "jump_seconds"), [("gateway", 1), ("node-0", 1), ("node-0", DAY)])
def test_a_jump_that_may_be_a_pause_of_the_other_machine_is_not_verified(name, jump_seconds):
    site = Site(1)
    site.check_votes()
    verified_us = site.time.verified_us
    site.shift_clocks(name, jump_seconds)
    site.run_votes()
    assert site.time.verified_us == verified_us and site.time.problem
    site.set_clock(name, 0)
    site.check_votes()


@pytest.mark.parametrize("stall_seconds", [1, 2])
def test_link_time_continues_after_a_short_stall_with_a_paused_node(stall_seconds):
    site = Site(1)
    site.check_votes()
    site.stall_machines("node-0", stall_seconds)
    assert abs(site.measure_error()) < 0.1
    site.check_votes()
    assert site.time.problem == f"the clock of node-0 is {stall_seconds} s behind link time"


def test_a_slew_of_the_only_node_in_an_outage_is_no_pause_of_the_gateway():
    site = Site(1)
    site.check_votes()
    node = site.machines["node-0"]
    node.is_reachable = False
    site.run_votes(60)
    node.monotonic_us += 5 * MICROSECONDS
    site.set_clock("node-0", 5)
    node.is_reachable = True
    site.check_votes()


@pytest.mark.xfail(strict=True, reason="it looks like a node that has booted with a wrong clock")
def test_a_pause_during_a_restart_of_the_only_node_is_not_verified():
    site = Site(1)
    site.check_votes()
    site.shift_clocks("gateway", -20)
    site.restart_machine("node-0")
    site.check_no_wrong_time()


@pytest.mark.xfail(strict=True, reason="it looks like a jump of the stalled machine's clocks")
@pytest.mark.parametrize("paused_name", ["gateway", "node-0"])
def test_a_pause_while_the_only_other_machine_stalls_gives_no_wrong_time(paused_name):
    site = Site(1)
    site.check_votes()
    site.stall_machines(paused_name, 20)
    site.check_no_wrong_time()


@pytest.mark.xfail(strict=True, reason="it looks like a short stall during a pause of the node")
def test_a_short_jump_of_both_gateway_clocks_gives_no_wrong_time_with_one_node():
    site = Site(1)
    site.check_votes()
    site.shift_clocks("gateway", 2)
    site.check_no_wrong_time()


class Subscriber:
    """A sensor on a third machine, which measures link time after each vote."""

    def __init__(self, site):
        self.site, self.jump_us = site, 0
        self.clock = RadioClock(random.Random(1), now_us=site.true_us)

    def run_votes(self):
        """Return the error in seconds of each time that the sensor has accepted."""
        site, clock, errors = self.site, self.clock, []
        for _ in range(5):
            site.run_votes(1)
            for true_us in range(clock.sent_us, site.true_us, MICROSECONDS):
                clock.create_subscription(true_us + self.jump_us)
            now_us, gateway_us = site.true_us + self.jump_us, site._read_monotonic()
            nonce, link_us = (
                clock.create_subscription(now_us).nonce,
                site.time.read_time(gateway_us),
            )
            reply = TimeReply(nonce, link_us, site.time.verified_us, site.time.references)
            clock.receive_reply(reply, now_us)
            if report := clock.poll_report(now_us):
                site.time.record_sensor_time(report.link_us, now_us=gateway_us)
            if clock.offset_us is not None:
                errors.append((clock.offset_us + self.jump_us) / MICROSECONDS)
        return errors

    def check_votes(self):
        assert max(map(abs, self.run_votes())) < 0.2 and self.clock.is_verified


@pytest.mark.parametrize("has_restart", [False, True])
@pytest.mark.parametrize(
    ("paused_name", "other_name"), [("gateway", "node-0"), ("node-0", "gateway")]
)
def test_a_sensor_reveals_a_pause_while_the_only_other_machine_stalls_or_restarts(
    paused_name, other_name, has_restart
):
    sensor = Subscriber(site := Site(1))
    sensor.check_votes()
    site.stall_machines(paused_name, 20)
    if has_restart:
        site.restart_machine(other_name)
    sensor.check_votes()
    assert f"{paused_name} is 20 s behind" in site.time.problem


def test_a_sensor_that_has_jumped_with_the_gateway_does_not_move_link_time():
    sensor = Subscriber(site := Site(1))
    sensor.check_votes()
    site.shift_clocks("gateway", DAY)
    sensor.jump_us = DAY * MICROSECONDS
    sensor.check_votes()


@pytest.mark.parametrize(("node_count", "error_seconds"), [(1, 0), (3, 20)])
def test_a_sensor_needs_an_agreeing_system_clock_and_overrules_no_majority(
    node_count, error_seconds
):
    site = Site(node_count)
    site.check_votes()
    site.set_clock("gateway", error_seconds)
    site.time.record_sensor_time(site.true_us + 20 * MICROSECONDS, now_us=site._read_monotonic())
    site.check_votes()


def test_slow_replies_set_no_time():
    assert Site(3).run_votes(reply_delay_us=2 * MICROSECONDS) == [None] * 3


@pytest.mark.parametrize("node_count", [1, 2, 3, 5])
def test_no_sequence_of_single_wrong_clocks_and_restarts_moves_link_time(node_count):
    site = Site(node_count, seed=node_count)
    errors = site.run_votes()
    for _ in range(500):
        for name in site.machines:
            site.set_clock(name, 0)
            site.machines[name].is_reachable = site.rng.random() < 0.85
            if site.rng.random() < 0.2:
                site.restart_machine(name)
        site.set_clock(site.rng.choice([*site.machines]), site.rng.choice([*ERRORS, 0.4, -0.6]))
        errors += site.run_votes(2)
    served = [abs(error) for error in errors if error is not None]
    assert max(served) < 0.35 and len(served) > len(errors) / 2
