import random

import pytest

from rokstad.ownership.load_shedding import LoadShedder

LINKS = [f"link-{index}" for index in range(100)]


class Node:
    """A shedder whose ticks wait for the first `delay` seconds of each second."""

    def __init__(self):
        self.shedder, self.step_count, self.missed_total = LoadShedder("A", random.Random(0)), 0, 0
        self.shedder.set_owners(dict.fromkeys(LINKS, "A"))

    def run_seconds(self, delays, missed_per_second=0, *, is_blocked=False):
        """Return the nonzero counts of offers, and how many of unlimited offers it accepted."""
        offer_counts, accepted_count = [], 0
        for delay in delays:
            self.missed_total += missed_per_second
            for step in range(10):
                self.step_count += 1
                wait = delay if step == 5 else 0.0
                now, queueing = self.step_count / 10, 0.0 if is_blocked else wait
                if count := self.shedder.record_step(now, wait, queueing, self.missed_total):
                    offer_counts.append(count)
                while self.shedder.accept_link():
                    accepted_count += 1
        return offer_counts, accepted_count


def test_node_that_misses_no_beacon_keeps_its_links_despite_long_waits():
    assert Node().run_seconds([0.9] * 60) == ([], 0)


def test_node_accepts_links_despite_a_long_wait_every_few_seconds():
    offer_counts, accepted_count = Node().run_seconds([0.3, 0.3, 0.3, 0.8] * 15)
    assert not offer_counts
    assert 30 <= accepted_count <= 120


@pytest.mark.parametrize(("missed_per_second", "expected_count"), [(1, 2), (40, 25)])
def test_node_offers_as_many_links_as_keep_missing_their_beacons(missed_per_second, expected_count):
    node = Node()
    assert node.run_seconds([0.3] * 6, missed_per_second) == ([], 0)
    assert node.run_seconds([0.3] * 6, missed_per_second) == ([expected_count] * 3, 0)
    assert node.run_seconds([0.3] * 6)[0] == []


def test_node_with_a_standing_queue_offers_links():
    assert Node().run_seconds([2.0] * 10) == ([25, 25], 0)


def test_node_whose_worker_is_blocked_neither_offers_nor_accepts():
    assert Node().run_seconds([5.0] * 30, is_blocked=True) == ([], 0)


def test_beacons_that_are_missed_during_the_training_of_new_links_cause_no_offer():
    node = Node()
    for index in range(5):
        node.shedder.set_owners(dict.fromkeys([*LINKS, f"new-{index}"], "A"))
        assert node.run_seconds([0.7] * 6, 10) == ([], 0)


def test_links_without_a_lease_are_offered_first():
    late_links = set(LINKS[40:43])
    assert set(Node().shedder.choose_offers(3, late_links.__contains__)) == late_links
