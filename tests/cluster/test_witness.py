"""The exchange of a link's seals and branches between its owner and its gateway."""

import random

import pytest
from msgspec.structs import replace

from rokstad.ownership.witness import WitnessTracker
from rokstad.protocol.records import Branch, LinkSummary, StateRecord, Stream
from rokstad.protocol.witness import Witness
from rokstad.storage.summary import SEALED_GENERATION_KEY, merge_records

KEY = bytes(32)
SEAL_LOG = StateRecord(SEALED_GENERATION_KEY, (1, 1), bytes(8))


def create_branch(address, revision=1):
    return Branch(address, (1, revision), (Stream(revision, address, 0, 0, 100, 0),))


def create_summary(*records):
    merge_records(summary := LinkSummary(), records)
    return summary


def create_witness(*records):
    return WitnessTracker(KEY).create_update(create_summary(*records)).apply_to(Witness())


def test_owner_requests_the_witness_only_if_its_summary_differs():
    witness, tracker = create_witness(SEAL_LOG, create_branch(0, 2)), WitnessTracker(KEY)
    tracker.record_report(witness.tag, None)
    assert tracker.find_missing_records(create_summary(*witness.records), 1) == []
    old = create_summary(create_branch(0))
    assert tracker.find_missing_records(old, 1) is None
    tracker.record_report(witness.tag, witness)
    assert tracker.find_missing_records(old, 1) == [SEAL_LOG, create_branch(0, 2)]
    assert tracker.find_missing_records(old, 0) == [SEAL_LOG]


@pytest.mark.parametrize("fault", ["altered_record", "other_incarnation"])
def test_witness_with_a_wrong_tag_is_ignored_and_replaced(fault):
    witness = create_witness(create_branch(0), create_branch(1))
    if fault == "altered_record":
        witness = replace(witness, records=(create_branch(0, 99), create_branch(1)))
    tracker = WitnessTracker(KEY if fault == "altered_record" else bytes(range(32)))
    tracker.record_report(witness.tag, witness)
    durable = create_summary(create_branch(0))
    assert tracker.find_missing_records(durable, 2) == []
    assert tracker.create_update(durable).apply_to(witness).records == (create_branch(0),)


def test_update_has_only_the_changed_branch():
    durable, tracker = create_summary(*map(create_branch, range(300))), WitnessTracker(KEY)
    witness = tracker.create_update(durable).apply_to(Witness())
    tracker.record_report(witness.tag, None)
    assert tracker.create_update(durable) is None
    merge_records(durable, [create_branch(7, 2)])
    assert tracker.create_update(durable).records == (create_branch(7, 2),)


@pytest.mark.parametrize("seed", range(20))
def test_witness_stays_authentic_and_converges_under_loss_and_reordering(seed):
    rng, durable, tracker = random.Random(seed), LinkSummary(), WitnessTracker(KEY)
    witness, tags, updates = Witness(), [b""], []
    for revision in range(1, 200):
        merge_records(durable, [create_branch(rng.randrange(10), revision)])
        tracker.record_report(rng.choice(tags[-12:]), None)
        updates.append(tracker.create_update(durable))
        witness = rng.choice(updates[-12:]).apply_to(witness)
        tags.append(witness.tag)
        assert not witness.tag or witness == create_witness(*witness.records)
    tracker.record_report(witness.tag, None)
    if update := tracker.create_update(durable):
        witness = update.apply_to(witness)
    assert witness == create_witness(*durable.branches.values())
