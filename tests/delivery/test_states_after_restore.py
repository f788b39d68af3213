"""The states of seconds before a restore, and after its replacement of a device is repeated."""

import pytest

from rokstad.collector.undone_starts import UNDONE_STARTS_KEY, UndoneStarts
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.records import LinkSummary, StateRecord
from tests.delivery.test_register_commands import LINKS, RESTORE_RECORDS, Register, get_values
from tests.delivery.test_restore import apply_changes, collect_readings, redate_installations
from tests.support.delivery import create_block


def read_states(harness):
    return [row[3] for row in harness.read_rows() if row[0] == "0/0"]


def test_seconds_that_a_successor_may_provide_are_not_lost_after_a_restore():
    repeated = apply_changes(["0/0"], 30, abandons_backlog=True)
    harness = collect_readings(repeated, 0)
    assert read_states(harness)[10:] == ["lost"] * 20
    harness.commit_records("link-0", *RESTORE_RECORDS)
    assert read_states(harness)[10:] == ["undecoded"] * 20
    assert not harness.get_series(repeated.links["link-0"][0]).has_backlog(100)
    harness = collect_readings(redate_installations(repeated), 18)
    harness.commit_records("link-0", *RESTORE_RECORDS)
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


def restore_before_replacement(second, *, has_gateway_restarted=False, **options):
    """Return a register whose restore has undone a replacement at `second`."""
    original, restored = Register(), Register()
    original.end_installation(second, **options)
    starts = UndoneStarts(original.configuration.links[LINKS[0]], LinkSummary(), None)
    grants = (
        None if has_gateway_restarted else OpenGrants(0, 0, 0, (0, 0), b"", starts.encoded_starts)
    )
    starts = UndoneStarts(restored.configuration.links[LINKS[0]], LinkSummary(), grants)
    record = StateRecord(UNDONE_STARTS_KEY, (1, 1), starts.save_if_changed() or b"")
    restored.harness.commit_records(LINKS[0], *RESTORE_RECORDS, record)
    return restored


@pytest.mark.parametrize(
    ("has_original_time", "has_gateway_restarted"),
    [
        (True, True),
        (False, False),
        pytest.param(
            False,
            True,
            marks=pytest.mark.xfail(
                strict=True, reason="only the gateway keeps the --at of an undone command"
            ),
        ),
    ],
)
def test_repeated_scheduled_replacement_omits_the_bench_samples(
    has_original_time, has_gateway_restarted
):
    register = restore_before_replacement(30, has_gateway_restarted=has_gateway_restarted)
    register.end_installation(30 if has_original_time else 50, is_provisional=not has_original_time)
    register.collect_samples(register.chain[0], 0, 0, 35)
    register.collect_samples(register.chain[1], 10, 10, 60, 20)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 30 + [2] * 30


@pytest.mark.parametrize(
    ("second", "is_provisional", "is_inherited", "expected_start"),
    [(30, True, False, 10), (30, False, True, 10), (5, False, False, 10), (90, False, False, 50)],
    ids=["without --at", "reassigned flash", "before the first sample", "still in the future"],
)
def test_undone_start_limits_only_a_device_that_sampled_before_its_fixed_start(
    second, is_provisional, is_inherited, expected_start
):
    register = restore_before_replacement(second, is_provisional=is_provisional)
    register.end_installation(50, is_provisional=True)
    register.collect_samples(register.chain[0], 0, 0, 10)
    register.collect_samples(register.chain[1], 10, 10, 60, 20, is_inherited=is_inherited)
    register.redate_installations()
    successor = register.chain[1]
    assert (successor.valid_from, successor.is_start_provisional) == (expected_start, False)
