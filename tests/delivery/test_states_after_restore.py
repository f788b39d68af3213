"""The states of seconds before a restore, and after its replacement of a device is repeated."""

import pytest

from rokstad.storage.summary import RESTORE_RECORD
from tests.delivery.test_register_commands import LINKS, Register, get_values
from tests.delivery.test_restore import apply_changes, collect_readings, redate_installations
from tests.support.delivery import create_block


def read_states(harness):
    return [row[3] for row in harness.read_rows() if row[0] == "0/0"]


def test_seconds_that_a_successor_may_provide_are_not_lost_after_a_restore():
    repeated = apply_changes(["0/0"], 30, abandons_backlog=True)
    harness = collect_readings(repeated, 0)
    assert read_states(harness)[10:] == ["lost"] * 20
    harness.commit_records("link-0", RESTORE_RECORD)
    assert read_states(harness)[10:] == ["undecoded"] * 20
    assert not harness.get_series(repeated.links["link-0"][0]).has_backlog(100)
    harness = collect_readings(redate_installations(repeated), 18)
    harness.commit_records("link-0", RESTORE_RECORD)
    assert read_states(harness)[10:] == ["lost"] * 2 + ["ok"] * 18


@pytest.mark.xfail(
    strict=True, reason="the time of a command that a restore undoes is in no backup"
)
def test_seconds_without_a_reading_keep_their_state_across_a_restore():
    original = collect_readings(redate_installations(apply_changes(["0/0"], 10)), 18)
    restored = collect_readings(redate_installations(apply_changes(["0/0"], 30)), 18)
    # The old device had kept sampling, and the restored cluster has collected that.
    restored.commit_records("link-0", create_block(0, 10, [1, 1]))
    assert read_states(restored) == read_states(original)


@pytest.mark.parametrize(
    "has_original_time",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, reason="the --at of a command that a restore undoes is in no backup"
            ),
        ),
    ],
)
def test_repeated_scheduled_replacement_omits_the_bench_samples(has_original_time):
    register = Register()
    register.harness.commit_records(LINKS[0], RESTORE_RECORD)
    register.end_installation(30 if has_original_time else 50, is_provisional=not has_original_time)
    register.collect_samples(register.chain[0], 0, 0, 35)
    register.collect_samples(register.chain[1], 10, 10, 60, 20)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 30 + [2] * 30
