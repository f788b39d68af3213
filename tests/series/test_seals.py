"""Nothing past a boundary is delivered before its seal, and nothing moves it afterwards."""

import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import MISSING
from rokstad.configuration.sensor_changes import apply_seals
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.link import LinkConfig
from rokstad.series.continuity import StoredRanges
from rokstad.series.stored import find_series_coverage
from tests.support.register import AUTHOR, LINKS, Register, get_values


def create_register(stored_end):
    """Return a register, and its installation as an owner with the earlier register has it."""
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, stored_end)
    return register, register.chain[0]


def list_states(rows):
    return [row[3] for row in rows]


@pytest.mark.parametrize("symbol", [10, MISSING])
@pytest.mark.parametrize("action", ["moved", "replaced", "retired"])
def test_seal_keeps_the_readings_stored_before_it_and_excludes_later_ones(action, symbol):
    register, outdated = create_register(12)
    register.end_installation(10, action, LINKS[action == "moved"])
    if action == "retired":
        register.set_configuration(AddSensors((outdated,), AUTHOR).apply_to(register.configuration))
    register.collect_samples(register.chain[1], 14, 14, 20, 20)
    delivered = list(register.read_stream())
    assert list(get_values(delivered).values()) == [1] * 12 + [2] * 6
    assert [each.changes[-1].action for each in register.chain] == ["sealed", "sealed"]

    register.collect_samples(outdated, 0, 12, 50, symbol)
    register.collect_samples(register.chain[1], 14, 20, 40, 20)
    assert register.read_query()[:20] == delivered
    assert register.read_query() == register.read_stream() == register.read_new_stream()
    assert register.list_excluded(0) == [(12, 50)]
    assert len(register.read_device(0)) == 50


def test_nothing_past_an_unsealed_end_is_delivered():
    register, _ = create_register(12)
    register.end_installation(10)
    register.collect_samples(register.chain[1], 10, 10, 20, 20)
    assert len(register.read_stream(has_read_quorum=False)) == 10
    old, new = map(register.harness.get_series, register.chain)
    assert old.is_sealed(MIN_SECOND, 10) and not old.is_sealed(MIN_SECOND, 11)
    assert not new.is_sealed(15, MAX_SECOND)
    assert list(get_values(register.read_stream()).values()) == [1] * 12 + [2] * 8


def test_stream_of_the_new_link_has_the_rows_of_the_series():
    register, outdated = create_register(10)
    register.end_installation(10, "moved", LINKS[1])
    register.collect_samples(register.chain[1], 10, 10, 20, 20)
    assert not register.read_new_stream(LINKS[1:], has_read_quorum=False)
    register.collect_samples(outdated, 0, 10, 15)
    assert register.read_new_stream(LINKS[1:]) == register.read_query()[15:]


@pytest.mark.parametrize("action", ["moved", "retired"])
def test_stream_passes_an_abandoned_backlog_whose_successor_became_empty(action):
    register, _ = create_register(5)
    register.end_installation(10, abandons_backlog=True)
    register.end_installation(10, action, LINKS[1])
    assert list_states(register.read_stream()) == ["ok"] * 5 + ["lost"] * 5


@pytest.mark.parametrize("action", ["replaced", "retired"])
def test_range_past_a_sealed_end_needs_no_read_barrier(action):
    register, _ = create_register(10)
    register.end_installation(10, action)
    assert not register.harness.get_series(register.chain[0]).is_sealed(12, 15)
    register.seal_installations()
    sensor = register.chain[0]
    series = register.harness.get_series(sensor)
    assert series.is_sealed(0, 110) and series.is_fully_covered(0, 110)
    device = register.harness.sources[sensor.link].get_series(0, is_device_query=True)
    assert not device.is_fully_covered(12, 15)


def test_sealed_end_and_gaps_need_no_read_quorum():
    register, _ = create_register(5)
    register.end_installation(10, abandons_backlog=True)
    register.collect_samples(register.chain[1], 12, 12, 20, 20)
    assert not register.read_new_stream(has_read_quorum=False)
    expected = ["ok"] * 5 + ["lost"] * 5 + ["no_reading"] * 2 + ["ok"] * 8
    assert list_states(register.read_stream()) == expected
    assert register.read_new_stream(has_read_quorum=False) == register.streamed


@pytest.mark.parametrize("stored_end", [0, 5], ids=["never reported", "backlog"])
def test_lost_rows_stay_lost_when_their_readings_arrive(stored_end):
    register, outdated = Register(), Register().chain[0]
    if stored_end:
        register.collect_samples(outdated, 0, 0, stored_end)
    register.end_installation(10, "retired", abandons_backlog=True)
    delivered = list(register.read_stream())
    assert "lost" in list_states(delivered)
    register.collect_samples(outdated, 0, 0, 10)
    assert register.read_query() == register.read_new_stream() == delivered
    assert register.list_excluded(0) == [(stored_end, 10)]


def test_reading_that_arrives_before_the_commit_of_a_seal_is_never_delivered():
    register, outdated = create_register(5)
    register.end_installation(10, "retired", abandons_backlog=True)
    seals = register.compute_seals()
    register.collect_samples(outdated, 0, 5, 15)
    register.read_stream(has_read_quorum=False)
    register.set_configuration(apply_seals(register.configuration, seals))
    assert list_states(register.read_stream()) == ["ok"] * 5 + ["lost"] * 5


def test_gaps_are_not_sealed_while_an_edge_may_hold_them():
    register, outdated = create_register(5)
    register.end_installation(10, "retired", abandons_backlog=True)
    register.seal_installations(drained_second=9)
    assert not register.chain[0].is_end_unsealed and register.chain[0].sealed_gaps is None
    assert not register.compute_seals(drained_second=9)
    register.collect_samples(outdated, 0, 5, 8)
    register.seal_installations(drained_second=10)
    assert list_states(register.read_stream()) == ["ok"] * 8 + ["lost"] * 2


def test_seal_of_a_schedule_that_has_since_been_advanced_is_dropped():
    register, _ = create_register(5)
    register.end_installation(100)
    seals = register.compute_seals()
    register.end_installation(10)
    assert apply_seals(register.configuration, seals) is register.configuration


def test_later_links_wait_for_the_seal_of_the_first():
    register, outdated = create_register(10)
    register.end_installation(10, "moved", LINKS[1])
    register.end_installation(12, link=LINKS[1])
    register.collect_samples(register.chain[2], 12, 12, 20, 30)
    register.seal_installations(LINKS[1:])
    assert not register.read_new_stream(LINKS[1:], has_read_quorum=False)
    register.collect_samples(outdated, 0, 10, 15)
    assert list(get_values(register.read_stream()).values()) == [1] * 15 + [3] * 5


def test_gap_before_a_reading_that_was_stored_after_the_end_is_collected():
    register, outdated = create_register(10)
    register.collect_samples(outdated, 0, 14, 15)
    register.end_installation(10)
    assert len(register.read_stream()) == 10
    assert register.harness.get_series(register.chain[0]).has_backlog(20)
    register.collect_samples(register.chain[0], 0, 0, 20)
    assert list_states(register.read_stream()) == ["ok"] * 15


@pytest.mark.parametrize("first_sample", [0, 10], ids=["older flash", "newer flash"])
def test_returning_device_supplies_no_second_of_its_substitute(first_sample):
    register, _ = create_register(20)
    register.end_installation(20)
    register.collect_samples(register.chain[1], 20, 20, 30, 20)
    register.end_installation(40)
    register.collect_samples(register.chain[2], first_sample, first_sample, 50, 30)
    register.read_stream()
    register.collect_samples(register.chain[1], 20, 30, 40, 20)
    assert list(get_values(register.read_stream()).values()) == [1] * 20 + [2] * 20 + [3] * 10
    assert register.list_excluded(2) == [(first_sample, 40)]


@pytest.mark.parametrize("expired_links", [LINKS, LINKS[1:]])
def test_stream_passes_an_expired_installation_that_never_reported(expired_links):
    register, _ = create_register(5)
    register.end_installation(10, "moved", LINKS[1], abandons_backlog=True)
    register.end_installation(20, link=LINKS[1])
    register.collect_samples(register.chain[2], 20, 20, 40)
    register.expire_readings(30, expired_links)
    assert register.read_stream()[-1][1] == 39


def test_repeated_command_gives_another_key_unless_it_has_the_same_installation_id():
    def derive_key(**options):
        register = Register()
        register.end_installation(10, **options)
        config = LinkConfig(LINKS[0], register.configuration.links[LINKS[0]], bytes(32))
        return config.derive_sensor_key(register.chain[1].address)

    assert derive_key() != derive_key()
    assert derive_key(installation_id=7) == derive_key(installation_id=7)


def test_added_sensor_gets_an_installation_id():
    register = Register()
    command = AddSensors((replace(register.chain[0], sensor_id="new"),))
    assert command.apply_to(register.configuration).links[LINKS[0]][-1].installation_id


def test_alarms_wait_for_no_excluded_reading():
    register, outdated = create_register(5)
    register.end_installation(10, abandons_backlog=True)
    register.seal_installations()
    register.collect_samples(outdated, 0, 5, 8)
    summary = register.harness.summaries[LINKS[0]]
    stored = StoredRanges(summary.series_starts, summary.covered, summary.lost)
    assert stored.find_empty_ranges(register.chain[0]) == [(MIN_SECOND, 0), (5, 10)]
    assert find_series_coverage(register.chain, summary) == {0: [(0, 5)]}
