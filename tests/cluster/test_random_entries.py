"""Loaded and manual readings under random faults of the cluster."""

import pytest

from rokstad.delivery.serving.owned import ServedLinks
from tests.support.simulated_cluster.entries import run_entry_seed


@pytest.mark.parametrize("seed", range(30))
def test_every_slot_of_entries_is_a_durable_atomic_register(seed):
    assert run_entry_seed(seed)["confirmed"] > 0


@pytest.mark.parametrize("seed", range(8))
def test_only_the_parts_that_no_commit_names_are_deleted(seed):
    counts = run_entry_seed(seed, deletes_parts=True)
    assert min(counts["confirmed"], counts["deleted"]) > 0


def test_owner_that_answers_without_a_read_barrier_is_detected(monkeypatch):
    async def get_link(self, link):
        return self.get_link(link)

    monkeypatch.setattr(ServedLinks, "confirm_link", get_link)
    with pytest.raises(AssertionError, match="Slot"):
        for seed in range(30):
            run_entry_seed(seed)
