"""Register commands and seals under the random faults of the simulated cluster."""

from collections import Counter
from types import SimpleNamespace

import pytest

from rokstad.delivery.times import convert_to_datetime
from tests.support.series_model import SeriesModel, SeriesViolationError
from tests.support.simulated_cluster.register_run import run_register_seed

LOST, READING = ("a", 5, None, "lost"), ("a", 5, 1.0, "ok")


def test_rows_change_only_by_command_and_the_stream_equals_the_query():
    counts = Counter()
    for seed in range(40):
        try:
            counts += run_register_seed(seed)
        except AssertionError as error:
            error.add_note(f"{seed=}")
            raise
    names = "streamed_lost", "corrections", "excluded_ranges", "included_branches", "restores"
    assert all(counts[name] for name in (*names, "copy_flash", "forked_addresses"))


@pytest.mark.parametrize("seed", [*range(40, 50), 158])
def test_each_crossed_limit_has_one_active_alarm_after_moves_and_restores(seed):
    assert run_register_seed(seed, has_alarms=True)["events"] > 0


@pytest.mark.parametrize("revision", [0, 1])
def test_model_refuses_a_change_without_a_command(revision):
    model = SeriesModel()
    model.record_stream(0, [], [LOST])
    with pytest.raises(SeriesViolationError):
        model.record_query(revision, [READING])


@pytest.mark.parametrize("row", [LOST, ("a", 4, 1.0, "ok"), ("a", 6, None, "undecoded")])
def test_model_refuses_a_repeated_or_unfinished_stream_row(row):
    model = SeriesModel()
    model.record_stream(0, [], [LOST])
    with pytest.raises(SeriesViolationError):
        model.record_stream(0, [], [row])


def test_model_accepts_a_changed_row_only_if_the_stream_was_told():
    model = SeriesModel()
    model.record_stream(0, [], [LOST])
    model.record_correction()
    with pytest.raises(SeriesViolationError):
        model.validate_final_query([READING])
    changed = SimpleNamespace(sensor_id="a", start=convert_to_datetime(5), end=None)
    model.record_stream(1, [changed], [])
    model.validate_final_query([READING])


def test_model_refuses_a_changed_row_that_was_streamed_after_the_notice():
    model = SeriesModel()
    model.record_stream(0, [SimpleNamespace(sensor_id=None, start=None, end=None)], [LOST])
    with pytest.raises(SeriesViolationError):
        model.validate_final_query([READING])
