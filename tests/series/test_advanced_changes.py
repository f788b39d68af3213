"""A command is dated before a scheduled replacement at second 30, and takes effect after it."""

import pytest

from rokstad.delivery.latest import LatestSamples
from rokstad.protocol.records import NewestReading
from tests.support.delivery import create_block
from tests.support.register import LINKS, Register, get_values


def schedule_replacement(spare_end):
    register = Register()
    register.end_installation(30)
    register.collect_samples(register.chain[0], 0, 0, 30)
    register.collect_samples(register.chain[1], 10, 10, spare_end, 20)
    return register


@pytest.mark.parametrize("abandons_backlog", [False, True])
@pytest.mark.parametrize("action", ["retired", "replaced"])
def test_delayed_command_keeps_the_readings_of_a_scheduled_device(action, abandons_backlog):
    register = schedule_replacement(36)
    expected = dict.fromkeys(range(30), 1) | dict.fromkeys(range(30, 36), 2)
    assert get_values(register.read_stream()) == expected
    register.end_installation(27, action, is_explicit=False, abandons_backlog=abandons_backlog)
    assert get_values(register.read_query()) == expected
    if action == "replaced":
        register.collect_samples(register.chain[2], 40, 40, 45, 30)
        expected |= dict.fromkeys(range(40, 45), 3)
    assert get_values(register.read_query()) == expected
    assert register.read_stream() == register.read_query()
    assert register.harness.read_rows(sensors=register.chain) == register.read_new_stream()


def test_gap_of_a_scheduled_device_that_has_begun_is_collected():
    register = schedule_replacement(32)
    register.collect_samples(register.chain[1], 10, 35, 36, 20)
    register.end_installation(27, "retired", is_explicit=False)
    assert len(register.read_stream()) == 32
    register.collect_samples(register.chain[1], 10, 32, 50, 20)
    assert list(get_values(register.read_stream())) == list(range(36))


@pytest.mark.parametrize(("second", "is_reported"), [(29, False), (30, True)])
@pytest.mark.parametrize("action", ["retired", "replaced"])
def test_latest_keeps_a_reading_from_the_scheduled_start_on(action, second, is_reported):
    register = schedule_replacement(20)
    address = register.chain[1].address
    register.harness.commit_records(LINKS[0], NewestReading(address, second, 20))
    register.end_installation(27, action, is_explicit=False)
    register.seal_installations()
    reports, _ = LatestSamples(register.harness.sources[LINKS[0]]).plan_reads([address], 40)
    assert (address in reports) == is_reported


def test_spare_that_is_collected_after_its_final_end_stays_outside_the_series():
    register = Register()
    register.end_installation(30)
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.collect_samples(register.chain[1], 10, 10, 22, 20)
    register.end_installation(20, is_explicit=False)
    register.collect_samples(register.chain[2], 20, 20, 40, 30)
    expected = dict.fromkeys(range(20), 1) | dict.fromkeys(range(20, 40), 3)
    assert get_values(register.read_stream()) == expected
    # An owner with a rolled-back configuration collects the spare.
    block = create_block(register.chain[1].address, 22, [2] * 14)
    register.harness.commit_records(LINKS[0], block)
    assert get_values(register.read_query()) == get_values(register.read_new_stream()) == expected


def test_early_replacement_omits_the_bench_samples_of_the_spare():
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.end_installation(1000)
    register.collect_samples(register.chain[1], 10, 10, 45, 20)
    register.end_installation(40, is_explicit=False, abandons_backlog=True)
    register.collect_samples(register.chain[2], 10, 10, 50, 30)
    assert list(get_values(register.read_query())) == [*range(20), *range(40, 50)]
