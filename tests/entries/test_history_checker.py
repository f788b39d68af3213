"""The checker of the fault runs must reject each kind of invalid history."""

import math

import numpy as np
import pytest

from tests.support.entry_history import (
    EntryHistory,
    EntryRead,
    EntryWrite,
    Slot,
    check_entry_history,
)

SLOT = Slot("a", 2)
LOAD = EntryWrite(SLOT, "load", 10, 1, 2)
UNCONFIRMED = EntryWrite(SLOT, "correction", 20, 3, math.inf)


def create_read(time, number, row_count=3):
    rows = slice(row_count if number else 0)
    return EntryRead("a", time, time + 0.5, SLOT.seconds[rows], SLOT.list_values(number)[rows])


@pytest.mark.parametrize(
    ("writes", "reads", "message"),
    [
        ([LOAD], [create_read(3, 0)], "has None at 3.00, after the load 10"),
        ([LOAD], [create_read(0, 10)], "no write stored that"),
        ([LOAD], [create_read(3, 10, 2)], "not those of one write"),
        ([EntryWrite(SLOT, "load", 10, 1, is_refused=True)], [create_read(3, 10)], "no write"),
        ([LOAD, EntryWrite(SLOT, "withdrawal", 20, 3, 4)], [create_read(5, 10)], "withdrawal 20"),
        ([LOAD, UNCONFIRMED], [create_read(4, 20), create_read(5, 10)], "correction 20"),
        ([LOAD, EntryWrite(SLOT, "load", 20, 1, 3)], [], "both the load 10"),
        ([], [EntryRead("a", 0, 1, np.array([1 << 30]), np.ones(1))], "nobody wrote"),
    ],
)
def test_violation_is_found(writes, reads, message):
    [violation] = check_entry_history(EntryHistory(writes, reads))
    assert message in violation


def test_unconfirmed_write_may_take_effect_late_and_a_restore_may_undo_a_later_one():
    reads = [create_read(4, 10), create_read(5, 20)]
    assert not list(check_entry_history(EntryHistory([LOAD, UNCONFIRMED], reads)))
    assert not list(check_entry_history(EntryHistory([LOAD], [create_read(9, 0)], [(1.5, 8)])))
    assert list(check_entry_history(EntryHistory([LOAD], [create_read(9, 0)], [(2.5, 8)])))


@pytest.mark.parametrize(
    ("writes", "reads"),
    [
        pytest.param([LOAD], [create_read(4, 0)], id="lost before the restore"),
        pytest.param([LOAD], [create_read(9, 10), create_read(10, 0)], id="lost after the restore"),
        pytest.param([LOAD, EntryWrite(SLOT, "load", 20, 3, 4)], [], id="conflict before it"),
    ],
)
def test_restore_excuses_only_what_it_can_have_undone(writes, reads):
    assert list(check_entry_history(EntryHistory(writes, reads, [(1.5, 8)])))
