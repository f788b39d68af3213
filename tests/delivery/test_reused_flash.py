"""A device's samples from before its installation, against the predecessor's stored readings."""

import pytest

from rokstad.codec.quantizer import MISSING
from rokstad.configuration.register import SensorFields
from rokstad.configuration.sensor_commands import EndInstallations
from rokstad.storage.summary import create_restore_records
from tests.delivery.test_register_commands import AUTHOR, LINKS, SENSOR_ID, Register, get_values


def create_register(restore_range=None):
    register = Register()
    if restore_range:
        register.harness.commit_records(LINKS[0], *create_restore_records(*restore_range))
    return register


@pytest.mark.parametrize("bench_symbol", [MISSING, 0])
@pytest.mark.parametrize("restore_range", [None, (5, 8), (0, 45)])
def test_returning_device_keeps_the_readings_of_its_substitute(restore_range, bench_symbol):
    register = create_register(restore_range)
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.end_installation(20, is_provisional=True)
    register.collect_samples(register.chain[1], 22, 22, 40, 20)
    register.redate_installations()
    register.end_installation(40, is_provisional=True)
    expected = get_values(register.read_query()) | dict.fromkeys(range(40, 50), 3)
    for start, end, symbol in ((40, 50, 30), (0, 20, 10), (20, 40, bench_symbol)):
        register.collect_samples(register.chain[2], 0, start, end, symbol, is_inherited=True)
        register.redate_installations()
    assert get_values(register.read_query()) == get_values(register.read_stream()) == expected


@pytest.mark.parametrize("is_inherited", [False, True])
@pytest.mark.parametrize(
    "restore_range",
    [
        pytest.param(None, id="never restored"),
        pytest.param((2, 8), id="restored before the first sample"),
        pytest.param((15, 25), id="backed up after the first sample"),
        pytest.param(
            (5, 25),
            id="first sample between the backup and the restore",
            marks=pytest.mark.xfail(
                strict=True, reason="a restore does not record which changes it has undone"
            ),
        ),
    ],
)
def test_spare_that_was_never_installed_replaces_no_reading(restore_range, is_inherited):
    register = create_register(restore_range)
    register.collect_samples(register.chain[0], 0, 0, 40)
    register.end_installation(40, is_provisional=True)
    register.collect_samples(register.chain[1], 10, 10, 50, 20, is_inherited=is_inherited)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 40 + [2] * 10


@pytest.mark.parametrize(("recovery_second", "start"), [(8, 40), (25, 10)])
def test_repeated_change_moves_back_on_a_link_that_no_backup_has(recovery_second, start):
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 40)
    register.end_installation(40, is_provisional=True)
    register.collect_samples(register.chain[1], 10, 10, 50, 20)
    register.redate_installations(recovery_second=recovery_second)
    assert list(get_values(register.read_query()).values()) == [1] * start + [2] * (50 - start)


@pytest.mark.parametrize("stored_end", [20, 40], ids=["backlog", "no backlog"])
def test_flash_with_another_error_bound_supplies_no_earlier_second(stored_end):
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, stored_end)
    fields = SensorFields(error_bound=0.01)
    command = EndInstallations(
        "reconfigured", (SENSOR_ID,), 40, AUTHOR, fields, is_provisional=True
    )
    register.set_configuration(command.apply_to(register.configuration))
    register.collect_samples(register.chain[1], 0, 0, 50)
    register.redate_installations()
    successor = register.chain[1]
    assert (successor.valid_from, successor.is_start_provisional) == (40, False)


def test_repeated_move_to_a_link_without_a_backup_regains_its_seconds():
    register = create_register((5, 25))
    register.collect_samples(register.chain[0], 0, 0, 30)
    register.end_installation(40, "moved", LINKS[1], is_provisional=True)
    register.collect_samples(register.chain[1], 10, 10, 50, 20)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 10 + [2] * 40


@pytest.mark.parametrize("restore_range", [None, (5, 8), (30, 38)])
def test_returning_device_leaves_the_backlog_to_its_substitute(restore_range):
    register = create_register(restore_range)
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.end_installation(20, is_provisional=True)
    register.collect_samples(register.chain[1], 20, 20, 30, 20)
    register.redate_installations()
    register.end_installation(40, is_provisional=True)
    for start, end, symbol in ((40, 50, 30), (0, 20, 10), (20, 40, MISSING)):
        register.collect_samples(register.chain[2], 0, start, end, symbol, is_inherited=True)
        register.redate_installations()
    assert not register.chain[2].is_start_provisional
    register.collect_samples(register.chain[1], 20, 30, 40, 20)
    assert list(get_values(register.read_stream()).values()) == [1] * 20 + [2] * 20 + [3] * 10


def test_older_flash_of_a_repeated_replacement_provides_the_seconds_since_the_backup():
    register = create_register((20, 35))
    register.collect_samples(register.chain[0], 10, 10, 20)
    register.end_installation(40, is_provisional=True)
    register.collect_samples(register.chain[1], 0, 0, 50, 20, is_inherited=True)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 10 + [2] * 30


@pytest.mark.xfail(strict=True, reason="N252: a query reports `lost` before a provisional end")
def test_lost_seconds_of_a_query_are_final():
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.end_installation(30, is_provisional=True, abandons_backlog=True)
    lost_seconds = {row[1] for row in register.read_query() if row[3] == "lost"}
    register.collect_samples(register.chain[1], 0, 0, 40, is_inherited=True)
    register.redate_installations()
    assert lost_seconds <= {row[1] for row in register.read_query() if row[3] == "lost"}


@pytest.mark.xfail(strict=True, reason="N212: a flash that began later is not compared")
def test_newer_flash_leaves_the_backlog_to_the_device_that_it_replaces():
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 30)
    register.end_installation(40, is_provisional=True)
    for start, end, symbol in ((40, 50, 30), (10, 20, 30), (20, 40, MISSING)):
        register.collect_samples(register.chain[1], 10, start, end, symbol, is_inherited=True)
        register.redate_installations()
    register.collect_samples(register.chain[0], 0, 30, 40)
    assert list(get_values(register.read_query()).values()) == [1] * 40 + [3] * 10
