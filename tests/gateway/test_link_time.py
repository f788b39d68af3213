"""Link time and its error, with wrong, pausing, jumping, restarted and unreachable clocks."""

import random

import msgspec
import pytest

from rokstad.gateway.clock_messages import EstablishedTimes, SensorTime, select_voters
from rokstad.gateway.link_time import EDGE, ClockSample, LinkTime, SavedTime
from rokstad.gateway.offsets import UNKNOWN_ERROR_US
from rokstad.protocol.link import MICROSECONDS

DAY = 86_400
ERRORS = [-30, 2, DAY, 4 * DAY]
UNKNOWN = UNKNOWN_ERROR_US / MICROSECONDS


class Machine:
    """The fields ending in `_us` are offsets from true time."""

    def __init__(self, rng, true_us):
        self.monotonic_us, self.system_us = rng.randrange(1 << 40) - true_us, 0
        self.clock_id, self.times, self.is_reachable = rng.getrandbits(63), EstablishedTimes(), True


class Site:
    def __init__(self, node_count, seed=1, *, has_edge=False, has_reference=False):
        self.rng, self.true_us = random.Random(seed), 1_798_761_600 * MICROSECONDS
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.peers, self.has_reference = self.nodes + [EDGE] * has_edge, has_reference
        self.machines, self.time, self.drift_ppm, self.has_sensor = {}, None, 0, False
        self._saved, self._remainder = None, 0
        # The errors of the sensors that have kept running.
        self.sensor_errors = []
        for name in (*self.peers, "gateway"):
            self.reboot_machine(name)

    def reboot_machine(self, name, error_seconds=0, downtime_seconds=0):
        if name == "gateway":
            self.true_us += downtime_seconds * MICROSECONDS
        else:
            self.run_seconds(downtime_seconds)
        self.machines[name] = Machine(self.rng, self.true_us)
        self.set_clock(name, error_seconds)
        self.restart_process(name)

    def restart_process(self, name):
        machine = self.machines[name]
        machine.times = EstablishedTimes()
        if name == "gateway":
            if state := self.time and self.time.export_state():
                self._saved = msgspec.json.decode(msgspec.json.encode(state), type=SavedTime)
            now_us = self._read_monotonic()
            self.time = LinkTime("l", now_us=now_us, clock_id=machine.clock_id, saved=self._saved)

    def set_clock(self, name, error_seconds):
        self.machines[name].system_us = round(error_seconds * MICROSECONDS)

    def cut_backhaul(self, is_reachable=False):
        for name in self.nodes:
            self.machines[name].is_reachable = is_reachable

    def run_seconds(self, seconds):
        for _ in range(round(4 * seconds)):
            self._advance_time(250_000)
            self.time.read_time(self._read_monotonic())

    def shift_clocks(self, name, seconds):
        """Pause both clocks of a machine if `seconds` is negative, and otherwise make them jump."""
        if name == "gateway":
            self.true_us += max(0, -seconds) * MICROSECONDS
        else:
            self.run_seconds(max(0, -seconds))
        self.machines[name].monotonic_us += seconds * MICROSECONDS
        self.machines[name].system_us += seconds * MICROSECONDS

    def report_time(self, name, error_seconds, bound_us):
        link_us = self.true_us + error_seconds * MICROSECONDS
        time = SensorTime(min(link_us, self.true_us), link_us, bound_us)
        self.time.record_sensor_time(name, time, now_us=self._read_monotonic())

    def run_votes(self, count=3, reply_delay_us=0, interval_seconds=1):
        """Return link time's error and its bound in seconds after each vote, or None."""
        results = []
        for _ in range(count):
            self.run_seconds(interval_seconds)
            if self.has_sensor:
                self.report_time("rebooted", 0, UNKNOWN_ERROR_US)
            for index, error_seconds in enumerate(self.sensor_errors):
                self.report_time(str(index), error_seconds, 20_000)
            query, sent_us = self.time.create_query(), self._read_monotonic()
            self._advance_time(self.rng.randrange(25_000))
            reports = {name: self._answer_query(name, query) for name in self.peers}
            self._advance_time(self.rng.randrange(25_000) + reply_delay_us)
            now_us = self._read_monotonic()
            self.time.count_votes(
                {
                    name: each and ClockSample(each, sent_us, now_us)
                    for name, each in reports.items()
                },
                self.nodes,
                system_us=self.true_us + self.machines["gateway"].system_us,
                now_us=now_us,
                is_outage=True,
            )
            link_us, bound_us = self.time.read_time(now_us), self.time.compute_error()
            results.append(
                link_us and ((link_us - self.true_us) / MICROSECONDS, bound_us / MICROSECONDS)
            )
        return results

    def check_votes(self, expected_error=0, expected_bound=0):
        for result in self.run_votes():
            assert result == pytest.approx((expected_error, expected_bound), abs=0.15, rel=1e-3)

    def _advance_time(self, elapsed_us):
        self.true_us += elapsed_us
        drift_us, self._remainder = divmod(self._remainder + elapsed_us * self.drift_ppm, 1e6)
        self.machines["gateway"].monotonic_us += int(drift_us)

    def _read_monotonic(self):
        return self.true_us + self.machines["gateway"].monotonic_us

    def _answer_query(self, name, query):
        if not (machine := self.machines[name]).is_reachable:
            return None
        now_us = self.true_us + machine.monotonic_us
        machine.times.record_query(query, now_us)
        has_reference = name != EDGE or self.has_reference
        system_us = self.true_us + machine.system_us
        return machine.times.create_report("l", now_us, system_us, has_reference=has_reference)


def start_site(node_count, **options):
    (site := Site(node_count, **options)).check_votes()
    return site


def start_outage(**options):
    site = start_site(3, has_edge=True, **options)
    site.cut_backhaul()
    site.check_votes()
    return site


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
def test_established_time_survives_a_reboot_with_one_node(
    wrong_name, restarted_name, error_seconds
):
    site = start_site(1)
    site.reboot_machine(restarted_name)
    site.set_clock(wrong_name, error_seconds)
    # The other machine may instead have paused.
    site.check_votes(0, max(error_seconds, 0) if wrong_name == restarted_name else 0)
    assert wrong_name in site.time.problem
    site.set_clock(wrong_name, 0)
    site.check_votes()


@pytest.mark.parametrize("jump_seconds", [2, DAY])
@pytest.mark.parametrize("name", ["gateway", "node-0"])
@pytest.mark.parametrize("node_count", [1, 3])
def test_a_jump_of_one_machine_never_advances_link_time(node_count, name, jump_seconds):
    site = start_site(node_count)
    site.shift_clocks(name, jump_seconds)
    site.check_votes(0, jump_seconds if node_count == 1 else 0)


@pytest.mark.parametrize("pause_seconds", [2, 20, 600])
@pytest.mark.parametrize("name", ["gateway", "node-0"])
@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_link_time_is_verified_after_pauses_of_one_machine(node_count, name, pause_seconds):
    site = start_site(node_count)
    site.has_sensor = pause_seconds > 2
    for count in range(1, 4):
        site.shift_clocks(name, -pause_seconds)
        if (node_count, name, site.has_sensor) == (1, "gateway", False):
            site.check_votes(-count * pause_seconds, count * pause_seconds)
        else:
            site.check_votes()
            assert f"{name} is {count * pause_seconds:,} s behind" in site.time.problem


def test_a_pause_during_a_reboot_of_the_only_node_is_reported():
    site = start_site(1)
    site.shift_clocks("gateway", -20)
    site.reboot_machine("node-0")
    site.check_votes(-20, 20)
    site.set_clock("gateway", 0)
    site.check_votes()


@pytest.mark.parametrize(
    ("error_seconds", "expected"), [(-1, (-1, 0)), (DAY, (0, DAY)), (36_500 * DAY, (0, UNKNOWN))]
)
def test_a_running_link_follows_only_a_small_step_of_all_clocks(error_seconds, expected):
    site = start_site(3)
    for name in site.machines:
        site.set_clock(name, error_seconds)
    site.check_votes(*expected)
    assert bool(site.time.problem) == bool(expected[1])
    site.restart_process("gateway")
    site.check_votes(error_seconds)


@pytest.mark.parametrize("error_seconds", [-50 * 365 * DAY, -30, 30, 100 * 365 * DAY])
@pytest.mark.parametrize("node_count", [1, 3, 5])
def test_wrong_clocks_of_all_nodes_change_nothing_while_the_gateway_agrees(
    node_count, error_seconds
):
    site = start_site(node_count)
    for name in site.nodes:
        site.set_clock(name, error_seconds)
    site.check_votes()
    if node_count > 1:
        site.restart_process("node-0")
        site.check_votes()
    assert "node-0" in site.time.problem


def test_a_corrected_pause_of_all_machines_is_reported():
    site = start_site(3)
    site.true_us += 600 * MICROSECONDS
    for machine in site.machines.values():
        machine.monotonic_us -= 600 * MICROSECONDS
    site.check_votes(-600, 600)


def test_link_time_and_its_alarm_continue_for_a_minute_without_any_reply():
    site = Site(3)
    site.set_clock("node-0", 30)
    site.check_votes()
    for name in site.nodes:
        site.machines[name].is_reachable = False
        site.check_votes()
        assert "node-0" in site.time.problem
    assert site.run_votes(60)[-1] is None
    site.cut_backhaul(is_reachable=True)
    site.check_votes()


@pytest.mark.parametrize(("node_count", "error_seconds"), [(2, 0), (3, 20)])
def test_a_sensor_overrules_no_majority(node_count, error_seconds):
    site = start_site(node_count)
    site.set_clock("gateway", error_seconds)
    link_us = site.true_us + 20 * MICROSECONDS
    site.time.record_sensor_time(
        "a", SensorTime(link_us, link_us, 0), now_us=site._read_monotonic()
    )
    site.check_votes()


def test_slow_replies_set_no_time():
    assert Site(3).run_votes(reply_delay_us=2 * MICROSECONDS) == [None] * 3


def test_measured_drift_keeps_an_outage_of_72_hours_within_a_second():
    site = Site(3, has_edge=True)
    site.drift_ppm = 35
    site.run_votes(2 * DAY // 50 + 9, interval_seconds=50)
    site.cut_backhaul()
    site.drift_ppm += 1.5
    # Free-running system clocks do not count against it.
    site.set_clock(EDGE, 7)
    results = site.run_votes(3 * DAY // 50 - 9, interval_seconds=50)
    assert all(abs(error) <= bound + 0.03 for error, bound in results)
    assert 0.5 < results[-1][1] < 0.75
    site.cut_backhaul(is_reachable=True)
    site.check_votes()


@pytest.mark.parametrize("error_seconds", [-3600, 0, 3600])
@pytest.mark.parametrize("name", ["gateway", EDGE])
def test_reboot_of_one_machine_in_an_outage_keeps_the_time(name, error_seconds):
    site = start_outage()
    site.reboot_machine(name, error_seconds, downtime_seconds=20)
    site.check_votes(0, max(error_seconds, 0) if name == "gateway" else 0)


def test_restart_of_both_processes_in_an_outage_keeps_the_time():
    site = start_outage()
    site.true_us += 600 * MICROSECONDS
    for name in EDGE, "gateway":
        site.restart_process(name)
    site.check_votes()


@pytest.mark.parametrize(
    ("errors_seconds", "has_sensor", "expected_error"),
    [
        ((0, 0), False, 0),
        ((DAY, 0), False, 0),
        ((-20, DAY), False, -20),
        ((-DAY, 0), False, -600),
        ((-DAY, -DAY), True, 0),
    ],
)
def test_power_cut_without_a_reference_gives_an_unknown_time_that_is_not_late(
    errors_seconds, has_sensor, expected_error
):
    site = start_outage()
    site.has_sensor = has_sensor
    site.reboot_machine("gateway", errors_seconds[0], downtime_seconds=600)
    site.reboot_machine(EDGE, errors_seconds[1])
    site.check_votes(expected_error, UNKNOWN)
    site.set_clock("gateway", 0)
    site.cut_backhaul(is_reachable=True)
    site.check_votes()


@pytest.mark.parametrize("error_seconds", [-DAY, 0, DAY])
@pytest.mark.parametrize("sensor_errors", [[0], [0, 0], [-500, 0, 0, 0, DAY]])
def test_sensors_that_kept_running_continue_the_time_after_a_power_cut(
    sensor_errors, error_seconds
):
    site = start_outage()
    site.sensor_errors = sensor_errors
    site.reboot_machine("gateway", error_seconds, downtime_seconds=600)
    site.reboot_machine(EDGE, error_seconds)
    # One sensor may instead have paused.
    site.check_votes(0, max(error_seconds, 0) if len(sensor_errors) == 1 else 0)


def test_only_node_ends_an_unknown_time_although_the_gateway_clock_stays_slow():
    site = start_site(1, has_edge=True)
    site.cut_backhaul()
    site.reboot_machine("gateway", -DAY, downtime_seconds=600)
    site.reboot_machine(EDGE, -DAY)
    site.check_votes(-600, UNKNOWN)
    site.cut_backhaul(is_reachable=True)
    site.check_votes()


@pytest.mark.parametrize(("error_seconds", "expected"), [(0, (0, 0)), (-DAY, (0, 0)), (9, (0, 9))])
def test_power_cut_with_a_reference_gives_its_time(error_seconds, expected):
    site = start_outage(has_reference=True)
    site.reboot_machine("gateway", error_seconds, downtime_seconds=600)
    site.reboot_machine(EDGE)
    site.check_votes(*expected)


@pytest.mark.parametrize("seed", range(40))
def test_reported_interval_contains_true_time_while_one_machine_has_a_fault(seed):
    rng = random.Random(seed)
    options = {"has_edge": rng.random() < 0.6, "has_reference": rng.random() < 0.3}
    site = start_site(rng.choice([1, 2, 3, 5]), seed=seed, **options)
    site.drift_ppm, served_count = rng.uniform(-100, 100), 0
    for _ in range(60):
        name, seconds = rng.choice([*site.machines]), rng.choice([2, 30, 500])
        site.has_sensor = rng.random() < 0.5
        site.sensor_errors = rng.choice([[], [], [0], [0, 0], [0, 0, 0, -9, DAY]])
        site.cut_backhaul(is_reachable=rng.random() < 0.6)
        site.run_votes(2)
        match fault := rng.choice(["clock", "pause", "jump", "reboot", "restart", "power cut"]):
            case "clock":
                site.set_clock(name, rng.choice(ERRORS))
            case "pause" | "jump":
                site.shift_clocks(name, seconds if fault == "jump" else -seconds)
            case "reboot":
                site.reboot_machine(name, rng.choice([0, -seconds, *ERRORS]), seconds)
            case "restart":
                site.restart_process(name)
            case "power cut":
                error_seconds = 0 if site.has_reference else -seconds
                site.reboot_machine("gateway", error_seconds, seconds)
                if EDGE in site.machines:
                    site.reboot_machine(EDGE, error_seconds)
        verified_us = site.time.verified_us
        for result in site.run_votes(3):
            # Without any reply, a gateway cannot notice a fault of its own clocks.
            if result and site.time.verified_us != verified_us:
                error, bound = result
                assert abs(error) <= bound + 0.15 and error < 0.15, (fault, name)
                served_count += 1
        for each in site.machines:
            site.set_clock(each, 0)
        site.cut_backhaul(is_reachable=True)
        site.check_votes()
    assert served_count > 60
