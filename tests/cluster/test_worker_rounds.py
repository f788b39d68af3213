"""Which ticks wait for those of other links, so that a worker wakes once per second."""

import math
from types import SimpleNamespace

import pytest

from rokstad.ownership import worker_messages as messages
from rokstad.ownership.remote_collector import RemoteCollector
from rokstad.ownership.workers import WorkerPool
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.replication.messages import Tick
from rokstad.replication.timers import Clock

# The start of the alert cells within a second.
ALERT_US = 900_000


class Node:
    """A pool with one worker, which answers at once. Times are in hundredths of a second."""

    def __init__(self, link_count):
        self.clock, self.rounds = Clock(), []
        self.pool = WorkerPool(self.clock, 1)
        worker, self.collectors = self.pool.choose_worker(is_exclusive=False), []
        for _ in range(link_count):
            remote = self.pool.create_object(worker, None, sensor_count=1, timeout_seconds=15)
            remote.submit_request = lambda *_: None
            request = SimpleNamespace(second=0, open_grants=None)
            self.collectors.append(RemoteCollector(remote, request))

    def run_second(self, second, arrival_times, *, packet_us=0, deadline=10.0):
        """Return the time and the number of ticks of each round."""
        self.rounds = []
        for time in range(100):
            if time % 10 == 0:
                self.clock.advance_time(second + time / 100)
            for collector, arrival_time in zip(self.collectors, arrival_times, strict=False):
                if arrival_time == time:
                    tick = Tick(second, [Packet((second - 1) * MICROSECONDS + packet_us, b"x")])
                    collector.process_tick(tick, lambda _: None, deadline)
            for worker_id, frame in self.pool.drain_frames():
                assert self.pool.get_delay() < 0.11
                self._answer_round(worker_id, frame, second, time)
        return self.rounds

    def _answer_round(self, worker_id, frame, second, time):
        count = len(messages.ROUND_DECODER.decode(frame)[1])
        self.rounds.append((time, count))
        grants, alert_time_us = OpenGrants(0, 0, 1, (0, 0)), second * MICROSECONDS + ALERT_US
        result = messages.TickResult([], [], False, [], [], grants, 0, alert_time_us)
        self.pool.receive_frame(worker_id, messages.ENCODER.encode([result] * count))


@pytest.mark.parametrize(
    ("arrival_times", "options", "expected"),
    [
        ([2, 5, 14], {}, [(14, 3)]),
        ([2, 5], {}, [(20, 2)]),
        ([2, 5, 14], {"packet_us": ALERT_US + 1}, [(2, 1), (5, 1), (14, 1)]),
        ([2, 5, 14], {"deadline": math.inf}, [(2, 1), (5, 1), (14, 1)]),
        ([2, 5, 14], {"deadline": -math.inf}, [(2, 1), (5, 1), (14, 1)]),
    ],
    ids=["routine", "silent link", "alerts", "accelerated", "backlog"],
)
def test_only_routine_ticks_share_a_round(arrival_times, options, expected):
    node = Node(3)
    node.run_second(1, [2, 5, 14])
    assert node.run_second(2, arrival_times, **options) == expected


@pytest.mark.parametrize("arrival_times", [[2, 5], [2, 5, 55]], ids=["silent", "other phase"])
def test_ticks_do_not_wait_for_a_link_that_is_not_due(arrival_times):
    node = Node(3)
    node.run_second(1, [2, 5, 14])
    node.run_second(2, arrival_times)
    assert node.run_second(3, arrival_times)[0] == (5, 2)


def test_ticks_do_not_wait_while_an_alarm_waits_for_readings():
    node = Node(2)
    node.run_second(1, [2, 5])
    node.collectors[0].set_urgent_starts({0: 1})
    assert node.run_second(2, [2, 5]) == [(2, 1), (5, 1)]


def test_worker_with_many_links_starts_before_the_last_tick():
    node, arrival_times = Node(40), [1] * 32 + [9] * 8
    node.run_second(1, arrival_times)
    assert node.run_second(2, arrival_times) == [(1, 32), (9, 8)]
