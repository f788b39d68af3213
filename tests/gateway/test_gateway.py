"""The gateway's fencing and buffering, with scripted replies."""

import random
from collections import Counter

import pytest

from rokstad.configuration.replica_set import ReplicaSet
from rokstad.gateway.host import GatewayHost
from rokstad.gateway.link import MAX_BUFFERED_TICKS
from rokstad.protocol.link import Packet, RadioBudget
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.rates import Epoch
from rokstad.replication import messages
from rokstad.replication.frames import GATEWAY_REQUEST_DECODER, Outbox, decode_frame

# The epoch of a deposed owner.
OLD_EPOCH = Epoch(5, 9)
# The epoch of its successor.
NEW_EPOCH = Epoch(6, 1)
# The gateway does not parse a beacon.
BEACON = Packet(0, b"beacon")


class ScriptedNodes:
    def __init__(self, **options):
        self.host = GatewayHost({"link": RadioBudget()}, "ABC", random.Random(0), **options)
        self.gateway = self.host.gateways["link"]
        self.host.advance_time(0)
        self.session = self.drain_requests()[0][1].session

    def drain_requests(self):
        return [
            (node, request)
            for node, frame in self.host.drain_frames()
            for _, _, request in decode_frame(frame, GATEWAY_REQUEST_DECODER)
        ]

    def drain_ticks(self):
        return [
            (node, tick.second)
            for node, request in self.drain_requests()
            if isinstance(request, messages.TickBatch)
            for tick in request.ticks
        ]

    def send_reply(self, node, reply):
        outbox = Outbox()
        outbox.add_message("gateway", "link", reply)
        return self.host.receive_frame(node, outbox.drain_frames()[0][1])

    def send_report(self, node, epoch, *, is_owner=False, is_recovered=True):
        replica_set, owned_epoch = ReplicaSet(tuple("ABC")), epoch if is_owner else None
        report = messages.OwnerReport(
            self.session, replica_set, epoch, is_recovered, owned_epoch, ord(node)
        )
        self.send_reply(node, report)

    def answer_ticks(self, node, epoch, answered, committed):
        reply = messages.TickReply(self.session, epoch, answered, committed, [BEACON])
        return self.send_reply(node, reply)

    def attach_old_owner(self, tick_count):
        self.send_report("A", OLD_EPOCH, is_owner=True)
        self.send_report("B", OLD_EPOCH)
        for second in range(1, tick_count + 1):
            self.host.submit_tick("link", second, [])


@pytest.fixture
def nodes():
    return ScriptedNodes()


def test_gateway_learns_the_epoch_from_a_majority(nodes):
    nodes.send_report("A", OLD_EPOCH, is_owner=True)
    assert not nodes.gateway.is_attached
    nodes.send_report("B", NEW_EPOCH)
    assert not nodes.gateway.is_attached
    nodes.send_report("C", NEW_EPOCH, is_owner=True)
    assert nodes.gateway.is_attached and nodes.gateway.epoch == NEW_EPOCH


def test_gateway_accepts_a_recovering_majority_only_after_a_delay(nodes):
    nodes.send_report("A", OLD_EPOCH, is_owner=True)
    for step in range(5):
        assert not nodes.gateway.is_attached
        nodes.host.advance_time(step / 2)
        nodes.send_report("B", OLD_EPOCH, is_recovered=False)
    assert nodes.gateway.is_attached


def test_next_owner_gets_uncommitted_ticks_and_the_old_one_is_refused(nodes):
    nodes.attach_old_owner(3)
    assert nodes.drain_ticks() == [("A", 1), ("A", 2), ("A", 3)]
    assert nodes.answer_ticks("A", OLD_EPOCH, 2, 1) == [("link", BEACON)]
    nodes.send_report("B", NEW_EPOCH, is_owner=True)
    assert nodes.drain_ticks() == [("B", 2), ("B", 3)]
    nodes.send_report("A", OLD_EPOCH, is_owner=True)
    assert nodes.answer_ticks("A", OLD_EPOCH, 3, 3) == []
    assert (nodes.gateway.uncommitted_count, nodes.gateway.refused_reply_count) == (2, 1)


def test_ticks_that_two_owners_left_unanswered_do_not_reach_a_third(nodes):
    nodes.attach_old_owner(messages.TICK_WINDOW + 1)
    nodes.send_report("B", NEW_EPOCH, is_owner=True)
    nodes.drain_ticks()
    nodes.send_report("C", Epoch(7, 1), is_owner=True)
    assert nodes.drain_ticks() == [("C", messages.TICK_WINDOW + 1)]


def test_owner_that_reports_the_end_of_its_epoch_costs_no_ticks(nodes):
    nodes.attach_old_owner(2)
    nodes.send_report("B", NEW_EPOCH, is_owner=True)
    nodes.send_report("A", NEW_EPOCH)
    nodes.drain_ticks()
    nodes.send_report("C", Epoch(7, 1), is_owner=True)
    assert nodes.drain_ticks() == [("C", 1), ("C", 2)]


def test_reply_to_an_earlier_session_is_ignored(nodes):
    nodes.session += 1
    nodes.attach_old_owner(0)
    assert not nodes.gateway.is_attached


def test_buffer_and_window_are_bounded(nodes):
    nodes.attach_old_owner(MAX_BUFFERED_TICKS + 10)
    nodes.drain_ticks()
    nodes.send_report("B", NEW_EPOCH, is_owner=True)
    assert nodes.gateway.uncommitted_count == MAX_BUFFERED_TICKS
    assert nodes.drain_ticks() == [("B", 11 + index) for index in range(messages.TICK_WINDOW)]


def test_lost_commit_report_is_requested_again():
    nodes = ScriptedNodes(reports_commits=True)
    nodes.attach_old_owner(1)
    nodes.drain_ticks()
    nodes.answer_ticks("A", OLD_EPOCH, 1, 0)
    nodes.host.advance_time(0.5)
    assert nodes.drain_ticks() == [("A", 1)]


def test_link_time_must_increase(nodes):
    nodes.attach_old_owner(2)
    with pytest.raises(ValueError, match="second must be greater than 2, got 2"):
        nodes.host.submit_tick("link", 2, [])


def test_links_share_one_frame_per_node():
    budgets = {str(index): RadioBudget() for index in range(500)}
    host = GatewayHost(budgets, "ABC", random.Random(0))
    host.advance_time(0)
    assert sorted(node for node, _ in host.drain_frames()) == list("ABC")


def test_beacon_is_dropped_if_its_frame_also_reveals_a_higher_epoch(nodes):
    nodes.attach_old_owner(1)
    report = messages.OwnerReport(nodes.session, ReplicaSet(tuple("ABC")), NEW_EPOCH, True, None, 0)
    outbox = Outbox()
    for reply in messages.TickReply(nodes.session, OLD_EPOCH, 1, 1, [BEACON]), report:
        outbox.add_message("gateway", "link", reply)
    assert nodes.host.receive_frame("A", outbox.drain_frames()[0][1]) == []


def test_duplicated_reply_is_transmitted_once(nodes):
    nodes.attach_old_owner(2)
    actual = [nodes.answer_ticks("A", OLD_EPOCH, second, 0) for second in (1, 1, 2)]
    assert actual == [[("link", BEACON)], [], [("link", BEACON)]]


def test_delayed_reply_does_not_replace_the_grants_of_a_later_beacon(nodes):
    nodes.attach_old_owner(3)
    grants = {second: OpenGrants(second + 2, 0, 1, (0, 0)) for second in (3, 1)}
    replies = (
        messages.TickReply(nodes.session, OLD_EPOCH, second, 0, [BEACON], grants[second])
        for second in grants
    )
    assert [nodes.send_reply("A", reply) for reply in replies] == [[("link", BEACON)], []]
    nodes.drain_requests()
    nodes.host.submit_tick("link", 4, [])
    assert [request.open_grants for _, request in nodes.drain_requests()] == [grants[3]]


def test_silent_nodes_get_one_resend_and_a_query_every_two_seconds(nodes):
    def count_requests(start, end):
        for step in range(10 * start, 10 * end):
            nodes.host.advance_time(step / 10)
        return Counter((node, type(request)) for node, request in nodes.drain_requests())

    nodes.attach_old_owner(3)
    nodes.drain_requests()
    counts = count_requests(0, 10)
    assert counts["A", messages.TickBatch] == 1 and 4 <= counts["A", messages.OwnerQuery] <= 5
    nodes.send_report("A", OLD_EPOCH, is_owner=True)
    assert count_requests(10, 20)["A", messages.TickBatch] == 1
