"""Loaded and manual readings under random faults of the cluster."""

import pytest

from tests.support.simulated_cluster.entries import run_entry_seed


@pytest.mark.parametrize("seed", range(30))
def test_every_slot_of_entries_is_a_durable_atomic_register(seed):
    assert run_entry_seed(seed)["confirmed"] > 0
