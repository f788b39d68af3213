"""Under which branch an owner stores a device's records."""

import msgspec
import pytest

from rokstad.protocol.rates import INITIAL_RATE
from rokstad.protocol.records import LinkSummary, LostRange, RateRecord, SeriesStart, StateRecord
from rokstad.protocol.streams import MIN_BRANCH_ID, get_address
from rokstad.series.branches import BranchRecorder
from rokstad.series.view import SeriesView
from rokstad.storage.coverage import MAX_SECOND
from rokstad.storage.summary import merge_records
from tests.support.streams import create_chain, create_constant_block, create_stream

ROOT = create_stream(None, 0)


class Link:
    def __init__(self, *records):
        self.stored, self.pending = LinkSummary(), []
        merge_records(self.stored, records)
        self.view = SeriesView((), self.stored)
        self.recorder = BranchRecorder(self.view, 1, lambda: self.pending)

    def write_records(self, *records):
        merge_records(self.stored, records)
        self.view.note_records(records)

    def place_streams(self, *streams, end=MAX_SECOND):
        [branch] = self.recorder.place_devices([(streams, end)])
        self.write_records(branch)
        return branch.stream_id


@pytest.fixture
def link():
    link = Link()
    assert link.place_streams(ROOT) == 0
    link.write_records(SeriesStart(0, 0), create_constant_block(0, 0, 100))
    return link


def test_ten_years_of_daily_restarts_do_not_enlarge_the_summary(link):
    stream, sizes = ROOT, []
    for start in range(100, 365_100, 100):
        assert link.place_streams(stream := create_stream(stream, start)) == 0
        link.write_records(create_constant_block(0, start, start + 100))
        sizes.append(len(msgspec.msgpack.encode(link.stored)))
    assert max(sizes) < sizes[1] + 20


def test_streams_with_uncollected_seconds_stay_listed(link):
    streams = create_chain(range(100, 600, 100), ROOT)
    for stream in streams:
        assert link.place_streams(stream) == 0
    assert link.stored.branches[0].streams == tuple(streams)


@pytest.mark.parametrize(
    "other", [create_stream(ROOT, 99), create_stream(None, 200), create_stream(12345, 99)]
)
def test_restored_or_new_flash_begins_a_branch(link, other):
    key = link.place_streams(other)
    assert key >= MIN_BRANCH_ID
    assert get_address(key) == 0
    assert link.place_streams(create_stream(other, 300)) == key
    assert link.place_streams(create_stream(ROOT, 100)) == 0


@pytest.mark.parametrize("record", [create_constant_block(0, 100, 110), LostRange(0, 100, 110)])
def test_pending_write_counts_as_stored(link, record):
    link.pending.append(record)
    assert link.place_streams(create_stream(ROOT, 100)) != 0


def test_second_child_and_surviving_parent_begin_branches(link):
    first, second = (create_stream(ROOT, 100, nonce=nonce) for nonce in (1, 2))
    keys = [link.place_streams(stream) for stream in (first, second, ROOT, first, second, ROOT)]
    assert keys[0] == 0
    assert len(set(keys)) == 3
    assert keys[:3] == keys[3:]
    assert link.place_streams(ROOT, end=100) == 0


def test_streams_of_an_outage_can_arrive_in_any_order(link):
    streams = create_chain(range(100, 700, 100), ROOT)
    for index in (5, 2, 0, 4, 3, 1):
        assert link.place_streams(streams[index], end=streams[index].start + 100) == 0
        link.write_records(
            create_constant_block(0, streams[index].start, streams[index].start + 50)
        )
    assert link.stored.branches[0].streams[-6:] == tuple(streams)


def test_upgraded_flash_continues_the_readings_of_its_series_id():
    rate = RateRecord(0, (1, 1), INITIAL_RATE, None, series_id=7)
    link = Link(rate, SeriesStart(0, 0), create_constant_block(0, 0, 100))
    assert link.place_streams(create_stream(8, 150)) != 0
    assert link.place_streams(create_stream(None, 150)) != 0
    assert link.place_streams(create_stream(7, 150)) == 0


def test_first_branch_without_a_recovered_majority_is_provisional():
    link = Link()
    link.recorder.knows_first_branches = False
    key = link.place_streams(ROOT)
    assert link.view.provisional == {0: key}
    assert link.view.swapped_ids == {0: key, key: 0}
    link.recorder.knows_first_branches = True
    assert link.place_streams(create_stream(None, 5)) not in (0, key)
    link.write_records(*(StateRecord(k, (1, 1), v) for k, v in link.view.list_adoptions().items()))
    for view in (link.view, SeriesView((), link.stored)):
        assert (view.provisional, view.get_followed_id(0), view.is_outdated) == ({}, key, False)


def test_earlier_branch_of_an_absent_replica_replaces_the_provisional_one():
    link = Link()
    link.recorder.knows_first_branches = False
    link.place_streams(create_stream(None, 500))
    link.write_records(SeriesStart(0, 0))
    link.view.refresh()
    assert link.view.is_outdated
    assert SeriesView((), link.stored).get_followed_id(0) == 0


def test_fork_from_a_stream_that_the_branch_no_longer_lists_is_another_device(link):
    own = create_chain([100, 110, 120], ROOT)
    link.write_records(
        msgspec.structs.replace(link.stored.branches[0], revision=(1, 9), streams=tuple(own))
    )
    assert link.place_streams(ROOT, create_stream(ROOT, 200, nonce=1)) >= MIN_BRANCH_ID
