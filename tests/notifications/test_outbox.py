"""The outbox in seeded virtual time, against a receiver that keeps its own record."""

import heapq
import itertools
import math
import random
from collections import defaultdict
from dataclasses import dataclass, field, replace

import pytest

from rokstad.notifications.dispatcher import EMAIL_POLICY, WEBHOOK_POLICY
from rokstad.notifications.outbox import Effect, Notification, Outbox, Outcome

TIMEOUT_SECONDS = 10
LATENCY_SECONDS = 0.05
EVENT_BYTES = 900
ACCEPTED = Outcome.ACCEPTED, LATENCY_SECONDS
REPLIES = {
    "refusal": (Outcome.REFUSED, LATENCY_SECONDS),
    "error": (Outcome.FAILED, LATENCY_SECONDS),
    "timeout": (Outcome.FAILED, TIMEOUT_SECONDS),
    "deferral": (Outcome.DEFERRED, LATENCY_SECONDS),
}


@dataclass(frozen=True)
class Event:
    time: float
    alarm: object
    urgency: str = "advisory"
    subject: object = None
    number: int = field(default_factory=itertools.count().__next__)


@dataclass
class Attempt:
    start: float
    end: float
    events: list
    outcome: Outcome


class Run:
    """Sends `events` to `get_reply(now, events)`, which returns an outcome and a duration."""

    def __init__(self, events, get_reply, end=math.inf, policy=WEBHOOK_POLICY):
        self.events = sorted(events, key=lambda event: (event.time, event.number))
        self.attempts, self.effects, self.arrival_times = [], [], {}
        self.outbox = outbox = Outbox(policy)
        size = EVENT_BYTES if policy is WEBHOOK_POLICY else 1
        timeline = [(event.time, event.number, event) for event in self.events]
        now, numbers = 0.0, itertools.count(1 << 40)
        while True:
            now = max(now, min(outbox.get_deadline(), timeline[0][0] if timeline else math.inf))
            if now >= end:
                break
            assert len(self.attempts) < 100_000
            while timeline and timeline[0][0] <= now:
                if isinstance(item := heapq.heappop(timeline)[2], Event):
                    subject = item.alarm if item.subject is None else item.subject
                    outbox.add_notification(
                        Notification(item.alarm, subject, item.urgency, size, item)
                    )
                else:
                    outbox.complete_request(*item, now=now)
            self.effects += [(effect, each.payload) for effect, each in outbox.take_effects()]
            for request in outbox.take_requests(now=now):
                sent = [each.payload for each in request.notifications]
                outcome, seconds = get_reply(now, sent)
                self.attempts.append(Attempt(now, now + seconds, sent, outcome))
                heapq.heappush(timeline, (now + seconds, next(numbers), (request, outcome)))
                for event in sent if outcome is Outcome.ACCEPTED else ():
                    assert event not in self.arrival_times
                    self.arrival_times[event] = now

    def get_delay(self, event):
        return self.arrival_times.get(event, math.inf) - event.time

    def list_effects(self, effect):
        return [event for each, event in self.effects if each is effect]


def create_filter(kind, is_failing, end=math.inf):
    return lambda now, events: (
        REPLIES[kind] if now < end and any(map(is_failing, events)) else ACCEPTED
    )


def create_random_run(seed):
    """Return a run whose receiver has several random faults until second 1,200."""
    generator = random.Random(seed)
    events = [
        Event(time, alarm, generator.choice(["advisory", "advisory", "critical"]), alarm // 3)
        for time in (generator.uniform(0, 900) for _ in range(100))
        for alarm in generator.choices(range(150), k=generator.choice([1, 1, 1, 2, 5, 80]))
    ]
    poison_kinds = {
        event: generator.choice(list(REPLIES))
        for event in generator.sample(events, generator.choice([0, 1, 5, 50]))
    }
    outage_start, outage_kind = generator.uniform(0, 1200), generator.choice(list(REPLIES))
    outage_end = outage_start + generator.choice([0, 3, 60, 600])
    failure_rate, max_count = generator.choice([0, 0, 0.3]), generator.choice([3, 20, 999, 999])

    def get_reply(now, sent):
        if now >= 1200:
            return ACCEPTED
        if outage_start <= now < outage_end:
            return REPLIES[outage_kind]
        if len(sent) > max_count or generator.random() < failure_rate:
            return REPLIES["error"]
        return next((REPLIES[poison_kinds[e]] for e in sent if e in poison_kinds), ACCEPTED)

    return Run(events, get_reply)


def group_by_alarm(events):
    groups = defaultdict(list)
    for event in events:
        groups[event.alarm].append(event)
    return groups


@pytest.mark.parametrize("seed", range(60))
def test_random_faults_break_no_rule_of_the_contract(seed):
    run = create_random_run(seed)
    assert group_by_alarm(run.arrival_times) == group_by_alarm(run.events)
    assert sorted(run.list_effects(Effect.CONFIRMED), key=id) == sorted(run.events, key=id)
    assert max(run.arrival_times.values()) < 1200 + 120
    assert not run.outbox.failing_keys

    attempts_by_alarm, tried = defaultdict(list), set()
    failed_retry_count = accepted_count = 0
    for attempt in run.attempts:
        assert len(attempt.events) * EVENT_BYTES <= 60 << 10
        for alarm in group_by_alarm(attempt.events):
            assert all(each.end <= attempt.start for each in attempts_by_alarm[alarm][-1:])
            attempts_by_alarm[alarm].append(attempt)
        accepted_count += attempt.outcome is Outcome.ACCEPTED
        failed_retry_count += attempt.outcome is not Outcome.ACCEPTED and tried.issuperset(
            attempt.events
        )
        tried.update(attempt.events)
        # Two urgencies, each with 21 tokens, one more every 5 s, and another every 30 s.
        budget = 2 * (21 + attempt.start / 5 + attempt.start / 30)
        assert failed_retry_count <= budget + 4 * accepted_count

    for event in (each for each in run.events if each.urgency == "critical"):
        attempts = attempts_by_alarm[event.alarm]
        ready_time = max([event.time, *(e.end for e in attempts if e.start < event.time)])
        start = min(each.start for each in attempts if each.start >= event.time)
        recent_count = sum(ready_time - 1 < each.start <= ready_time for each in run.attempts)
        assert start == ready_time or recent_count >= 8


@pytest.mark.parametrize("kind", REPLIES)
@pytest.mark.parametrize("poison_urgency", ["advisory", "critical"])
def test_failing_alarms_delay_no_later_alarm(kind, poison_urgency):
    poisons = [Event(0.5 * index, ("poison", index), poison_urgency) for index in range(600)]
    critical = [Event(0.25 + 7 * index, index, "critical") for index in range(100)]
    others = [Event(302.3 + 7 * index, ("other", index)) for index in range(50)]
    run = Run([*poisons, *critical, *others], create_filter(kind, set(poisons).__contains__), 800)
    assert max(map(run.get_delay, critical)) == 0
    assert max(map(run.get_delay, others)) <= WEBHOOK_POLICY.interval_seconds


@pytest.mark.parametrize(
    ("kind", "poison_count", "max_seconds"),
    [("refusal", 1, 0.2), ("error", 10, 0.5), ("refusal", 30, 30), ("timeout", 1, 20.1)],
)
def test_events_that_share_a_failed_request_are_separated(kind, poison_count, max_seconds):
    events = [Event(0, alarm, "critical") for alarm in range(60)]
    poisons = set(random.Random(0).sample(events, poison_count))
    run = Run(events, create_filter(kind, poisons.__contains__), 600)
    assert max(run.get_delay(each) for each in events if each not in poisons) <= max_seconds
    assert set(run.list_effects(Effect.REFUSED)) == poisons or kind != "refusal"


def test_refused_events_settle_at_one_retry_in_30_seconds_and_each_gets_its_turn():
    events = [Event(0, alarm) for alarm in range(100)]
    run = Run(events, lambda *_: REPLIES["refusal"], 20_000)
    late = [each for each in run.attempts if each.start >= 8000]
    assert len(late) == 12_000 / 30
    assert {event for each in late for event in each.events} == set(events)


@pytest.mark.parametrize("failure_seconds", [3, 600])
def test_event_that_fails_for_a_while_does_not_wait_behind_refused_ones(failure_seconds):
    poisons, event = {Event(0, alarm) for alarm in range(200)}, Event(20_000, "other")
    repair_time = event.time + failure_seconds

    def get_reply(now, sent):
        is_accepted = now >= repair_time and poisons.isdisjoint(sent)
        return ACCEPTED if is_accepted else REPLIES["refusal"]

    run = Run([*poisons, event], get_reply, 22_000)
    assert run.arrival_times[event] - repair_time <= min(failure_seconds, 60)


@pytest.mark.parametrize("kind", REPLIES)
def test_repaired_receiver_gets_the_backlog_promptly_in_few_requests(kind):
    events = [Event(index, index // 2) for index in range(5000)]
    run = Run(events, create_filter(kind, bool, 10_000))
    assert 10_000 <= max(run.arrival_times.values()) <= 10_000 + 45
    assert sum(each.start >= 10_000 for each in run.attempts) <= 150


@pytest.mark.parametrize("quota", [5, 20, 60])
def test_retries_leave_a_quota_per_minute_for_a_critical_event(quota):
    def get_reply(now, sent):
        request_counts[now // 60] += 1
        if request_counts[now // 60] > quota:
            return REPLIES["deferral"]
        return ACCEPTED if poisons.isdisjoint(sent) else REPLIES["refusal"]

    request_counts, poisons = defaultdict(int), {Event(0, alarm) for alarm in range(300)}
    critical = [Event(100 + 211 * index, ("critical", index), "critical") for index in range(30)]
    run = Run([*poisons, *critical], get_reply, 7000)
    assert max(map(run.get_delay, critical)) <= (0 if quota >= 20 else 92)


def test_request_above_a_quota_of_events_is_split():
    events = [Event(0, alarm) for alarm in range(8)]
    run = Run(events, lambda _, sent: REPLIES["deferral"] if len(sent) > 3 else ACCEPTED, 600)
    assert set(run.arrival_times) == set(events)


def test_short_deferral_splits_no_request():
    run = Run([Event(0, alarm) for alarm in range(8)], create_filter("deferral", bool, 7))
    assert [len(each.events) for each in run.attempts] == [8] * 5


def test_critical_event_takes_along_only_the_earlier_alarm_of_its_subject():
    first, other = Event(0, "first"), Event(0.5, "other")
    cleared, raised = Event(0.5, "old", subject="s0"), Event(1, "new", "critical", "s0")
    run = Run([first, other, cleared, raised], lambda *_: ACCEPTED)
    assert [(each.start, each.events) for each in run.attempts] == [
        (0, [first]),
        (1, [cleared, raised]),
        (2, [other]),
    ]


@pytest.mark.parametrize("raise_time", [0, 100])
def test_critical_event_behind_a_refused_one_is_reported_once(raise_time):
    refused, critical = Event(0, "alarm"), Event(raise_time, "alarm", "critical")
    run = Run([refused, critical], create_filter("refusal", refused.__eq__, 500))
    assert run.list_effects(Effect.BLOCKED) == [critical]
    assert list(run.arrival_times) == [refused, critical]


@pytest.mark.parametrize("has_other_event", [False, True])
def test_rejected_email_is_dropped_only_if_the_server_accepts_another(has_other_event):
    refused, later = Event(0, "alarm"), Event(1, "alarm")
    events = [refused, later, *[Event(50, "other")] * has_other_event]
    run = Run(events, create_filter("refusal", refused.__eq__, 500), policy=EMAIL_POLICY)
    assert run.list_effects(Effect.DROPPED) == [refused] * has_other_event
    assert (run.get_delay(later) < 100) == has_other_event and later in run.arrival_times


def test_retry_after_and_a_rate_limit_delay_no_more_urgent_event():
    outbox, event = Outbox(WEBHOOK_POLICY), Notification("a", "a", "advisory", 1, None)
    outbox.add_notification(event)
    [request] = outbox.take_requests(now=0)
    outbox.complete_request(request, Outcome.DEFERRED, now=0, retry_seconds=40)
    assert outbox.get_deadline() == 40
    [request] = outbox.take_requests(now=40)
    outbox.postpone_request(request, 60, now=40)
    assert outbox.get_deadline() == 100
    outbox.add_notification(critical := replace(event, key="b", subject="b", urgency="critical"))
    assert [each.notifications for each in outbox.take_requests(now=41)] == [[critical]]


def test_removed_queue_is_not_sent_again_and_a_reply_does_not_confirm_its_successor():
    outbox, event = Outbox(WEBHOOK_POLICY), Notification("a", "a", "critical", 1, None)
    outbox.add_notification(event)
    [request] = outbox.take_requests(now=0)
    assert outbox.remove_queue("a") == [event]
    outbox.add_notification(successor := replace(event))
    outbox.complete_request(request, Outcome.ACCEPTED, now=1)
    assert outbox.take_effects() == []
    assert [each.notifications for each in outbox.take_requests(now=1)] == [[successor]]
