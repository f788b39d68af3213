"""Quorum, epoch and coverage arithmetic, compared with brute force."""

import random
from itertools import combinations, product

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.protocol.ranges import add_range
from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.replication.coverage import find_quorum_coverage
from rokstad.replication.epochs import admits_epoch, choose_epoch, merge_epochs

SUBSETS = [set(subset) for size in range(7) for subset in combinations("ABCDEF", size)]


@pytest.mark.parametrize("members", ["AB", "ABC", "ABCD", "ABCDE"])
@pytest.mark.parametrize(("joining", "leaving"), [("F", None), (None, "A"), ("F", "A")])
def test_joint_quorums_and_recoveries_intersect_old_and_new_quorums(members, joining, leaving):
    joint = ReplicaSet(tuple(members)).begin_change(joining=joining, leaving=leaving)
    quorums = [
        subset
        for subset in SUBSETS
        if joint.abort_change().is_quorum(subset) or joint.complete_change().is_quorum(subset)
    ]
    for subset in SUBSETS:
        intersects_all = all(subset & quorum for quorum in quorums)
        assert joint.intersects_every_majority(subset) == intersects_all
        assert intersects_all or not joint.is_quorum(subset)


@pytest.mark.parametrize("change", [{}, {"joining": "A"}, {"leaving": "B"}, {"leaving": "A"}])
def test_invalid_change_is_refused(change):
    with pytest.raises(ValueError, match="joining="):
        ReplicaSet(("A",)).begin_change(**change)


def test_merged_promise_refuses_whatever_either_promise_refuses():
    epochs = [Epoch(number, nonce) for number in (1, 2, 3) for nonce in (1, 2)]
    for first, second, epoch in product(epochs, repeat=3):
        if admits_epoch(merge_epochs(first, second), epoch):
            assert admits_epoch(first, epoch) and admits_epoch(second, epoch)


def test_clock_raises_the_epoch_of_a_restored_cluster_but_never_lowers_one():
    rng, now = random.Random(0), 1.8e9
    before_restore = choose_epoch(NO_EPOCH, now, rng)
    assert choose_epoch(NO_EPOCH, now + 60, rng).number > before_restore.number
    assert choose_epoch(before_restore, 0, rng).number == before_restore.number + 1
    assert choose_epoch(NO_EPOCH, 1e15, rng).number == 2**30


def build_coverage(seconds):
    ranges = []
    for second in seconds:
        add_range(ranges, second, second + 1)
    return {0: ranges} if ranges else {}


@settings(derandomize=True, deadline=None)
@given(st.dictionaries(st.sampled_from("ABCD"), st.sets(st.integers(-5, 10))))
def test_quorum_coverage_has_exactly_the_seconds_of_a_quorum(held):
    is_quorum = ReplicaSet(tuple("ABC"), joining="D", leaving="A").is_quorum
    expected = [s for s in range(-5, 11) if is_quorum([node for node in held if s in held[node]])]
    coverages = {node: build_coverage(seconds) for node, seconds in held.items()}
    assert find_quorum_coverage(coverages, is_quorum) == build_coverage(expected)
