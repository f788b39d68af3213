"""Lease revocation, election and the stall of an etcd member, under a scripted clock."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rokstad.configuration.encoding import encode_compressed
from rokstad.context.node_context import NodeContext
from rokstad.node.control import membership
from rokstad.node.control.failure_detection import ForkDetector, LeaseTracker, StallDetector
from rokstad.node.etcd.client import EtcdEntry, EtcdVersion
from rokstad.node.etcd.keys import NODE_PREFIX, OWNERS_KEY
from rokstad.node.etcd.lease import Lease, Renewal
from tests.support.simulated_cluster.cluster import ClusterOptions, build_configuration

OWNERS = {"link-0": "A", "link-1": "B", "link-2": "C"}


class ScriptedEtcd:
    """The etcd of the coordinator A. Real etcd cannot place an event inside a read."""

    def __init__(self, monkeypatch):
        self.now, self.raft_term, self.during_read = 100.0, 1, lambda: None
        self.entries = {OWNERS_KEY: EtcdEntry(OWNERS_KEY, encode_compressed(OWNERS))}
        monkeypatch.setattr(membership, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.context = NodeContext(
            settings=SimpleNamespace(name="A"),
            radio_key=b"",
            transport=Mock(refusal_times={}),
            store=None,
            configuration=build_configuration(
                ClusterOptions(node_count=3, replica_count=3, link_count=3)
            ),
            update_configuration=None,
            confirm_configuration=None,
            has_lease=None,
        )
        self.lease = Lease(None)
        self.lease.lease_id = 1
        self._membership = membership.Membership(self.context, self, self.lease)
        self.register_node("A", lease=1)

    @property
    def version(self):
        return EtcdVersion(raft_term=self.raft_term)

    def register_node(self, name, lease):
        key = NODE_PREFIX + name.encode()
        self.entries[key] = EtcdEntry(key, create_revision=lease, lease=lease)

    def poll_twice(self, after_seconds):
        self.now += after_seconds
        for _ in range(2):
            asyncio.run(self._membership.refresh_state())
            self.during_read = lambda: None

    async def get_entries(self, _prefix):
        self.during_read()
        return dict(self.entries)

    async def compare_and_put(self, expected, value, *, lease_id):
        self.entries[expected.key] = EtcdEntry(expected.key, value, lease=lease_id)
        return True

    async def revoke_lease(self, lease):
        self.entries = {key: entry for key, entry in self.entries.items() if entry.lease != lease}


def test_only_a_refusal_after_the_registration_revokes_a_lease(monkeypatch):
    etcd = ScriptedEtcd(monkeypatch)
    refusal_times = etcd.context.transport.refusal_times

    def start_node():
        refusal_times["B"] = etcd.now + 1
        etcd.register_node("B", lease=2)
        etcd.now += 2

    etcd.during_read = start_node
    etcd.poll_twice(after_seconds=0)
    assert etcd.context.live_nodes == {"A", "B"}

    refusal_times["B"] = etcd.now + 0.5
    etcd.poll_twice(after_seconds=1)
    assert etcd.context.live_nodes == {"A"}


def test_silent_node_loses_its_lease_after_an_election_that_delays_no_read(monkeypatch):
    etcd = ScriptedEtcd(monkeypatch)
    for lease, name in enumerate("BC", 2):
        etcd.register_node(name, lease)
    etcd.poll_twice(after_seconds=0)
    etcd.context.transport.gather_responses = AsyncMock(
        return_value=dict.fromkeys("AB", membership.PING.encode_message(None))
    )
    etcd.during_read = lambda: setattr(etcd, "raft_term", 2)
    etcd.poll_twice(after_seconds=1)

    async def send_pings():
        task = asyncio.create_task(etcd._membership._detect_silent_nodes())
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(send_pings())
    etcd.poll_twice(after_seconds=0.1)
    assert etcd.context.live_nodes == {"A", "B"}


def test_owners_keep_their_links_while_all_nodes_register_again(monkeypatch):
    etcd = ScriptedEtcd(monkeypatch)
    etcd.poll_twice(after_seconds=0)
    assert etcd.context.owners == OWNERS
    etcd.register_node("B", lease=2)
    etcd.poll_twice(after_seconds=1)
    assert etcd.context.owners == OWNERS
    etcd.poll_twice(after_seconds=3)
    assert etcd.context.owners == OWNERS | {"link-2": "A"}


@pytest.mark.parametrize(
    ("lease_id", "version", "is_extended"),
    [
        (1, EtcdVersion(raft_term=1), True),
        (2, EtcdVersion(raft_term=1), False),
        (1, EtcdVersion(raft_term=2), False),
        (1, EtcdVersion(revision=1, raft_term=1), False),
        (1, EtcdVersion(cluster_id=1, raft_term=1), False),
    ],
)
def test_renewal_replaces_a_read_only_if_it_shows_no_change(
    monkeypatch, lease_id, version, is_extended
):
    etcd = ScriptedEtcd(monkeypatch)
    etcd.poll_twice(after_seconds=0)
    etcd.lease.renewal = Renewal(lease_id, etcd.now + 3, version)
    etcd.now += 5
    assert etcd._membership.has_lease() == is_extended
    etcd.now += 2
    assert not etcd._membership.has_lease()


def test_damaged_owners_in_etcd_are_written_again(monkeypatch):
    etcd = ScriptedEtcd(monkeypatch)
    for lease, name in enumerate("BC", 2):
        etcd.register_node(name, lease)
    etcd.poll_twice(after_seconds=0)
    intact = etcd.entries[OWNERS_KEY].value
    etcd.entries[OWNERS_KEY] = EtcdEntry(OWNERS_KEY, intact[:-1])
    etcd.poll_twice(after_seconds=1)
    assert etcd.entries[OWNERS_KEY].value == intact


@pytest.mark.parametrize(
    ("raft_term", "now", "expected"),
    [(1, 13, set()), (2, 13, {"B"}), (2, 15, {"B"}), (2, 60, set())],
)
def test_recent_silence_counts_once_etcd_has_a_new_leader(raft_term, now, expected):
    tracker = LeaseTracker()
    tracker.observe_leases({"A": 1, "B": 2}, now=0)
    tracker.observe_silence(["B"], sent_at=10, raft_term=1, now=13)
    assert tracker.find_failed_nodes({}, raft_term=raft_term, now=now) == expected


def test_refusals_revoke_a_lease_once_a_minute():
    tracker = LeaseTracker()
    tracker.record_revocation("B", now=0)
    tracker.observe_leases({"B": 3}, now=1)
    assert tracker.find_failed_nodes({"B": 2}, raft_term=1, now=59) == set()
    assert tracker.find_failed_nodes({"B": 2}, raft_term=1, now=61) == {"B"}


@pytest.mark.parametrize(("check_seconds", "expected_seconds"), [(0.25, 15), (5, 30), (20, 120)])
def test_stall_is_detected_whether_checks_fail_or_time_out(check_seconds, expected_seconds):
    detector = StallDetector(now=-100)
    for _ in range(5):
        assert not detector.record_check(is_successful=False, now=-1)
    assert not detector.record_check(is_successful=True, now=0)
    times = itertools.count(check_seconds, check_seconds)
    stall_time = next(now for now in times if detector.record_check(is_successful=False, now=now))
    assert stall_time == expected_seconds


def test_stall_without_enough_logs_is_detected_at_the_second_check():
    detector = StallDetector(now=0)
    assert not detector.record_check(is_successful=False, is_quorum_possible=False, now=1)
    assert detector.record_check(is_successful=False, is_quorum_possible=False, now=2)


@pytest.mark.parametrize(
    ("own_ids", "other_ids", "expected"),
    [
        ((1, 2), [(1, 2, 3), (1, 2, 3)], True),
        ((1, 2), [(1, 2), (1, 2, 3)], False),
        ((1,), [(2,)], True),
        ((2,), [(1,)], False),
        ((1,), [(), ()], False),
        ((), [(1, 2), (1, 2)], False),
    ],
)
def test_exactly_one_side_of_a_lasting_fork_yields(own_ids, other_ids, expected):
    detector, all_ids = ForkDetector(), [own_ids, *other_ids]
    actual = [detector.record_check(own_ids, all_ids, now=now) for now in (100, 110, 115)]
    assert actual == [False, False, expected]


def test_changing_voters_are_no_fork():
    detector = ForkDetector()
    for index in range(20):
        stale_ids, own_ids = (0, index), (0, index + 1)
        assert not detector.record_check(own_ids, [own_ids, stale_ids, stale_ids], now=3 * index)


def test_silence_across_an_election_revokes_a_lease_again_within_a_minute():
    tracker = LeaseTracker()
    for term, now in enumerate((0, 20, 40), start=1):
        tracker.observe_leases({"B": term}, now=now)
        tracker.observe_silence({"B"}, sent_at=now + 1, raft_term=term, now=now + 4)
        assert tracker.find_failed_nodes({}, raft_term=term + 1, now=now + 4) == {"B"}
        tracker.record_revocation("B", now=now + 4)
        assert not tracker.find_failed_nodes({}, raft_term=term + 1, now=now + 5)
