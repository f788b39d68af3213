"""Envelopes merge in any order, survive a restart, and leave once they are obsolete."""

import random

from rokstad.protocol.records import Envelope, LinkSummary, StateRecord
from rokstad.replication.coverage import find_missing_metadata
from rokstad.storage.envelopes import (
    MAX_STREAM_ENVELOPES,
    OBSOLETE_ENVELOPES_KEY,
    list_envelopes,
    plan_obsolescence,
)
from rokstad.storage.store import Store
from rokstad.storage.summary import HORIZON_KEY, encode_horizon, merge_records

STREAM_IDS = [3, (1 << 62) + 5, (1 << 63) - 1]


def create_envelope(stream_id, start, end):
    return Envelope(stream_id, start, end, -start, end, 0, end - 1, True)


def build_summary(records):
    summary = LinkSummary()
    merge_records(summary, records)
    return summary


def test_order_and_repetition_do_not_change_the_merge():
    envelopes = [create_envelope(each, end - 30, end) for each in STREAM_IDS for end in range(100)]
    rng = random.Random(1)
    merged = [build_summary(rng.sample(envelopes * 2, 2 * len(envelopes))) for _ in range(3)]
    assert merged[0] == merged[1] == merged[2]
    assert [each.end for each in merged[0].envelopes[3]] == [*range(100)][-MAX_STREAM_ENVELOPES:]


def test_obsolete_envelopes_leave_the_store_and_do_not_return(tmp_path):
    envelopes = [create_envelope(each, 100, 200) for each in STREAM_IDS]
    later = create_envelope(3, 200, 300)
    store = Store(tmp_path)
    store.write({"link": envelopes})
    stale = store.get_summary("link")
    assert list_envelopes(stale) == envelopes
    assert plan_obsolescence(stale, envelopes[1:]) is None
    value = plan_obsolescence(stale, envelopes[2:])
    store.write({"link": [StateRecord(OBSOLETE_ENVELOPES_KEY, (1, 1), value)]})
    assert list_envelopes(store.get_summary("link")) == envelopes[2:]
    assert find_missing_metadata(store.get_summary("link"), stale) == []
    store.write({"link": [*envelopes, later]})
    store.rewrite_metadata("link")
    store.close()
    store = Store(tmp_path)
    assert list_envelopes(store.get_summary("link")) == [later, envelopes[2]]
    assert later in find_missing_metadata(stale, store.get_summary("link"))
    store.close()


def test_retention_removes_an_envelope_with_an_expired_second():
    kept = create_envelope(3, 150, 300)
    records = [
        create_envelope(3, 149, 300),
        kept,
        StateRecord(HORIZON_KEY, (1, 1), encode_horizon(150)),
    ]
    assert list_envelopes(build_summary(records)) == [kept]
    assert list_envelopes(build_summary(records[::-1])) == [kept]
