"""Which of a receiver's unsent notifications go into which request, and when. It does no I/O.

Each alarm has a queue, which is sent in order and has one outstanding request at most. No queue
waits for another one's retry. Queues share a request until it fails, and are then retried in ever
smaller groups, so that the cause ends up alone.

Each urgency has its own connections and retry budgets. `now` is monotonic time in seconds.
"""

import enum
import math
from collections import OrderedDict, deque
from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field
from itertools import count, islice
from typing import Generic, TypeVar

from rokstad.alarms.rules import SEVERITY_RANKS, Severity

# The delay after each failure of a queue. Further failures have the last one.
RETRY_DELAYS = (0.5, 1.0, 2.0, 4.0, 8.0, 16.0, 30.0, 30.0, 30.0)
# The retries that can fail in a row, and the time in which the budget regains one.
RETRY_BURST_COUNT = 20
RETRY_INTERVAL_SECONDS = 5.0
# A request counts against `MAX_CONCURRENT_COUNT` for this long, so a slow one blocks no other.
CONCURRENCY_SECONDS = 1.0
MAX_CONCURRENT_COUNT = 8
MAX_OUTSTANDING_COUNT = 128
# See `Policy.splits_deferred`.
_MIN_SPLIT_DEFERRAL_COUNT = 5

_Payload = TypeVar("_Payload")


@dataclass(frozen=True, slots=True, eq=False)
class Notification(Generic[_Payload]):
    """An element of the queue `key`. `size` is in the unit of `Policy.max_request_size`.

    The queues of one `subject` are sent in order too, unless one of them is outstanding or refused.
    """

    key: Hashable
    subject: Hashable
    urgency: Severity
    size: int
    payload: _Payload


@dataclass(frozen=True)
class Policy:
    """What differs between the types of channel."""

    max_request_size: int
    # The least time between two first attempts that are neither critical nor full.
    interval_seconds: float
    # The parts into which a failed request is split.
    split_count: int
    # Whether a request that is deferred repeatedly is split too, because it may exceed a quota.
    # Otherwise all deferred queues share the next retry.
    splits_deferred: bool
    # Whether a notification is dropped if the receiver refuses it before and after accepting one.
    is_refusal_final: bool


class Outcome(enum.Enum):
    """What a request's reply says about its content."""

    ACCEPTED = enum.auto()
    # The receiver is unreachable or overloaded.
    DEFERRED = enum.auto()
    # The content may be the cause, as for a timeout.
    FAILED = enum.auto()
    # The receiver says that the content is the cause.
    REFUSED = enum.auto()


class Effect(enum.Enum):
    """What has become of a notification."""

    CONFIRMED = enum.auto()
    DROPPED = enum.auto()
    # It is the cause of its queue's failures. This is reported once.
    REFUSED = enum.auto()
    # It is critical, and behind a notification that has failed alone. This is reported once.
    BLOCKED = enum.auto()


@dataclass(slots=True, eq=False)
class _Queue(Generic[_Payload]):
    key: Hashable
    subject: Hashable
    urgency: Severity
    # Each notification with its number in the order of arrival.
    entries: deque[tuple[int, Notification[_Payload]]] = field(default_factory=deque)
    # None while a request is outstanding.
    stage: "_Stage[_Payload] | None" = None
    failure_count: int = 0
    retry_time: float = -math.inf
    # The most notifications of a request that it is retried in.
    max_count: float = math.inf
    # The outbox's `accepted_count` when the first notification first failed alone.
    isolation_count: int | None = None
    is_reported: bool = False
    # Whether a request with its notifications has failed, other than by a deferral.
    is_suspect: bool = False
    # Whether a critical notification was added after its last request began.
    has_new_critical: bool = False
    # The newest critical notification, until it is reported as blocked.
    unreported_critical: Notification[_Payload] | None = None


# Idle queues by key, in the order in which they are sent.
_Stage = OrderedDict[Hashable, _Queue[_Payload]]


@dataclass(eq=False)
class Request(Generic[_Payload]):
    """`notifications` are in the order of arrival. `is_split` says that they failed with others."""

    notifications: list[Notification[_Payload]]
    is_split: bool
    _start_time: float
    _lane: "_Lane[_Payload]"
    _stage: _Stage[_Payload]
    # The number of each queue's first entries that the request has.
    _counts: dict[_Queue[_Payload], int]


class _Budget:
    """A token bucket. Time refills it up to `idle_count`, and accepted requests beyond that."""

    def __init__(self, interval_seconds: float, idle_count: int) -> None:
        self._interval, self._idle_count = interval_seconds, idle_count
        # The time at which the bucket was or will be empty, if it had no capacity.
        self._empty_time, self._earned_count = -math.inf, 0

    @property
    def ready_time(self) -> float:
        return -math.inf if self._earned_count else self._empty_time + self._interval

    def take_token(self, now: float) -> None:
        if self._earned_count:
            self._earned_count -= 1
        else:
            self._empty_time = max(self._empty_time, now - self._idle_count * self._interval)
            self._empty_time += self._interval

    def add_tokens(self, token_count: int) -> None:
        self._earned_count = min(self._earned_count + token_count, RETRY_BURST_COUNT)


class _Lane(Generic[_Payload]):
    """The queues whose most urgent notification has one urgency."""

    def __init__(self) -> None:
        self.untried: _Stage[_Payload] = OrderedDict()
        # Indexed by the failure count. The queues of the last stage take turns, on `slow_budget`.
        self.retries = [_Stage[_Payload]() for _ in range(len(RETRY_DELAYS) + 1)]
        self.budget = _Budget(RETRY_INTERVAL_SECONDS, RETRY_BURST_COUNT)
        self.slow_budget = _Budget(RETRY_DELAYS[-1], 1)
        self.outstanding: list[Request[_Payload]] = []
        # The earliest times of any request, of a first attempt, and of a retry.
        self.resume_time = self.first_attempt_time = self.retry_time = -math.inf
        # The notifications that retries have delivered in a row. It raises every `max_count`, so
        # that the requests to a repaired receiver double in size.
        self.delivered_count = 0
        # The queue that reached the last stage most recently gets every second turn there.
        self.newest_slow_key: Hashable = None
        self.slow_turn_count = 0

    def list_ready_times(self) -> Iterator[tuple[float, _Stage[_Payload]]]:
        """Yield each stage that has a queue, by priority, with the time of its next request."""
        if len(self.outstanding) >= MAX_OUTSTANDING_COUNT:
            return
        for stage in filter(None, (self.untried, *self.retries)):
            is_retry, times = stage is not self.untried, [self.resume_time]
            others = [e for e in self.outstanding if (e._stage is not self.untried) == is_retry]
            if len(others) >= MAX_CONCURRENT_COUNT:
                times.append(others[-MAX_CONCURRENT_COUNT]._start_time + CONCURRENCY_SECONDS)
            if is_retry:
                first = next(iter(stage.values()))
                times += [first.retry_time, self.retry_time, self.get_budget(stage).ready_time]
            else:
                times.append(self.first_attempt_time)
            yield max(times), stage

    def get_budget(self, stage: _Stage[_Payload]) -> _Budget:
        return self.slow_budget if stage is self.retries[-1] else self.budget


class Outbox(Generic[_Payload]):
    """The caller bounds the notifications that it adds.

    After any other method, it sends `take_requests`, handles `take_effects`, and repeats both at
    `get_deadline`. `failing_keys` are those of the queues that have failed more than once.
    """

    def __init__(self, policy: Policy) -> None:
        self.accepted_count = 0
        self.failing_keys: set[Hashable] = set()
        self._policy, self._numbers = policy, count()
        self._queues: dict[Hashable, _Queue[_Payload]] = {}
        self._subjects: dict[Hashable, dict[Hashable, _Queue[_Payload]]] = {}
        urgencies = sorted(SEVERITY_RANKS, key=SEVERITY_RANKS.__getitem__, reverse=True)
        self._lanes = {urgency: _Lane[_Payload]() for urgency in urgencies}
        self._effects: list[tuple[Effect, Notification[_Payload]]] = []

    def add_notification(self, notification: Notification[_Payload]) -> None:
        """Append `notification` to its queue. A critical one ends the queue's retry delay."""
        key, subject, urgency = notification.key, notification.subject, notification.urgency
        if (queue := self._queues.get(key)) is None:
            queue = self._queues[key] = _Queue(key, subject, urgency)
            self._subjects.setdefault(subject, {})[key] = queue
            self._move_queue(queue, self._lanes[urgency].untried)
        queue.entries.append((next(self._numbers), notification))
        is_promoted = SEVERITY_RANKS[urgency] > SEVERITY_RANKS[queue.urgency]
        if urgency == "critical":
            queue.has_new_critical, queue.unreported_critical = True, notification
        if is_promoted or urgency == "critical":
            queue.urgency, untried = urgency, self._lanes[urgency].untried
            if queue.stage is not None and queue.stage is not untried:
                self._move_queue(queue, untried)
        self._report_blocking(queue)

    def remove_queue(self, key: Hashable) -> list[Notification[_Payload]]:
        """Forget the queue `key`, if it exists, and return its notifications."""
        if (queue := self._queues.pop(key, None)) is None:
            return []
        self._move_queue(queue, None)
        self.failing_keys.discard(key)
        del self._subjects[queue.subject][key]
        if not self._subjects[queue.subject]:
            del self._subjects[queue.subject]
        return [notification for _, notification in queue.entries]

    def is_refused(self, key: Hashable) -> bool:
        """Return whether the queue `key` has failed alone, and another was accepted since."""
        queue = self._queues.get(key)
        return queue is not None and queue.isolation_count not in (None, self.accepted_count)

    def take_effects(self) -> list[tuple[Effect, Notification[_Payload]]]:
        """Return the effects since the last call."""
        effects, self._effects = self._effects, []
        return effects

    def get_deadline(self) -> float:
        """Return the time of the next request, which is infinite if none waits for a time."""
        times = (time for lane in self._lanes.values() for time, _ in lane.list_ready_times())
        return min(times, default=math.inf)

    def take_requests(self, *, now: float) -> list[Request[_Payload]]:
        """Return the due requests. Pass each to `complete_request` or `postpone_request`."""
        requests = []
        for lane in self._lanes.values():
            while stage := next((s for time, s in lane.list_ready_times() if time <= now), None):
                lane.outstanding.append(request := self._create_request(lane, stage, now))
                requests.append(request)
        return requests

    def postpone_request(self, request: Request[_Payload], seconds: float, *, now: float) -> None:
        """Take back a request that was not sent, and send none of its urgency for `seconds`."""
        lane = request._lane
        lane.resume_time = now + seconds
        for queue in reversed(self._end_request(request)):
            is_same_lane = self._lanes[queue.urgency] is lane
            stage = request._stage if is_same_lane else self._lanes[queue.urgency].untried
            self._move_queue(queue, stage, is_first=True)
        if request._stage is not lane.untried:
            lane.get_budget(request._stage).add_tokens(1)

    def complete_request(
        self, request: Request[_Payload], outcome: Outcome, *, now: float, retry_seconds: float = 0
    ) -> None:
        """Apply the reply to `request`. `retry_seconds` is a delay that the receiver asks for."""
        lane, queues = request._lane, self._end_request(request)
        is_retry = request._stage is not lane.untried
        if outcome is Outcome.ACCEPTED:
            self.accepted_count += 1
            lane.get_budget(request._stage).add_tokens(1 + is_retry)
            lane.delivered_count += len(request.notifications) * is_retry
            if any(queue.failure_count for queue in queues):
                for each in self._lanes.values():
                    each.slow_budget.add_tokens(1)
            for queue in queues:
                self._remove_entries(queue, request._counts[queue], Effect.CONFIRMED, is_retry)
            return
        if not is_retry and lane is not self._lanes["critical"]:
            lane.first_attempt_time = now + self._policy.interval_seconds
        if outcome is Outcome.DEFERRED:
            self._defer_queues(request, queues, now, retry_seconds)
        elif (notification_count := len(request.notifications)) > 1:
            lane.delivered_count = 0
            self._split_queues(queues, math.ceil(notification_count / self._policy.split_count))
        elif queues:
            lane.delivered_count = 0
            self._isolate_queue(queues[0], outcome, now)

    def _create_request(
        self, lane: _Lane[_Payload], stage: _Stage[_Payload], now: float
    ) -> Request[_Payload]:
        if stage is lane.retries[-1]:
            lane.slow_turn_count += 1
            newest = stage.get(lane.newest_slow_key)
            if lane.slow_turn_count % 2 and newest and newest.retry_time <= now:
                stage.move_to_end(newest.key, last=False)
        counts, is_full = self._select_entries(lane, stage, now)
        if stage is not lane.untried:
            lane.get_budget(stage).take_token(now)
        elif not is_full and lane is not self._lanes["critical"]:
            lane.first_attempt_time = now + self._policy.interval_seconds
        entries = sorted(each for queue, n in counts.items() for each in islice(queue.entries, n))
        for queue in counts:
            queue.has_new_critical = False
            self._move_queue(queue, None)
        is_split = any(queue.is_suspect for queue in counts)
        return Request([each for _, each in entries], is_split, now, lane, stage, counts)

    def _select_entries(
        self, lane: _Lane[_Payload], stage: _Stage[_Payload], now: float
    ) -> tuple[dict[_Queue[_Payload], int], bool]:
        """Return the entry count of each queue in the next request, and whether more are due."""
        counts: dict[_Queue[_Payload], int] = {}
        size, total_count, max_count = 0, 0, math.inf
        min_count = lane.delivered_count // MAX_CONCURRENT_COUNT
        for queue in self._iterate_due_queues(lane, stage, now):
            if queue in counts:
                continue
            if stage is not lane.untried:
                max_count = min(max_count, max(queue.max_count, min_count))
            elif queue.is_suspect:
                # It has failed before, and must not spoil the first attempt of another queue.
                if counts:
                    return counts, True
                max_count = len(queue.entries)
            for _, notification in queue.entries:
                size += notification.size
                if counts and (total_count >= max_count or size > self._policy.max_request_size):
                    return counts, True
                counts[queue], total_count = counts.get(queue, 0) + 1, total_count + 1
        return counts, False

    def _iterate_due_queues(
        self, lane: _Lane[_Payload], stage: _Stage[_Payload], now: float
    ) -> Iterator[_Queue[_Payload]]:
        """Yield the due queues of `stage`, each after the earlier ones of its subject."""
        for queue in stage.values():
            if stage is not lane.untried and queue.retry_time > now:
                break
            for earlier in self._subjects[queue.subject].values():
                if earlier is queue or queue.is_suspect:
                    break
                if earlier.stage is not None and not earlier.is_suspect:
                    yield earlier
            yield queue
        is_deferred = stage is not lane.untried and not next(iter(stage.values())).is_suspect
        if is_deferred and not self._policy.splits_deferred:
            yield from (e for each in lane.retries for e in each.values() if not e.is_suspect)

    def _end_request(self, request: Request[_Payload]) -> list[_Queue[_Payload]]:
        """Return the queues of `request` that have not been removed."""
        request._lane.outstanding.remove(request)
        return [queue for queue in request._counts if self._queues.get(queue.key) is queue]

    def _remove_entries(
        self, queue: _Queue[_Payload], entry_count: int, effect: Effect, is_retry: bool
    ) -> None:
        for _ in range(entry_count):
            self._effects.append((effect, notification := queue.entries.popleft()[1]))
            if notification is queue.unreported_critical:
                queue.unreported_critical = None
        if not queue.entries:
            self.remove_queue(queue.key)
            return
        urgencies = {notification.urgency for _, notification in queue.entries}
        queue.urgency = max(urgencies, key=SEVERITY_RANKS.__getitem__)
        queue.failure_count, queue.retry_time = 0, -math.inf
        queue.isolation_count, queue.is_reported = None, False
        queue.max_count *= 2
        self.failing_keys.discard(queue.key)
        lane = self._lanes[queue.urgency]
        self._move_queue(queue, self._get_retry_stage(queue) if is_retry else lane.untried)

    def _split_queues(self, queues: list[_Queue[_Payload]], max_count: int) -> None:
        for queue in queues:
            queue.max_count, queue.retry_time = min(queue.max_count, max_count), -math.inf
            queue.is_suspect = True
            if queue.isolation_count is None:
                queue.failure_count = 0
            stage = self._get_retry_stage(queue)
            self._move_queue(queue, stage, is_first=queue.failure_count > 0)

    def _isolate_queue(self, queue: _Queue[_Payload], outcome: Outcome, now: float) -> None:
        """Apply a failure of a request that had only the first notification of `queue`."""
        is_refusal, has_accepted_other = outcome is Outcome.REFUSED, self.is_refused(queue.key)
        if queue.isolation_count is None:
            queue.isolation_count = self.accepted_count
        queue.max_count, queue.is_suspect = 1, True
        is_lasting = has_accepted_other and queue.failure_count >= len(RETRY_DELAYS) // 2
        if (is_refusal or is_lasting) and not queue.is_reported:
            queue.is_reported = True
            self._effects.append((Effect.REFUSED, queue.entries[0][1]))
        if is_refusal and has_accepted_other and self._policy.is_refusal_final:
            self._remove_entries(queue, 1, Effect.DROPPED, True)
        else:
            self._delay_queue(queue, now)
            self._report_blocking(queue)

    def _defer_queues(
        self, request: Request[_Payload], queues: list[_Queue[_Payload]], now: float, seconds: float
    ) -> None:
        retry_time = now + seconds
        for queue in queues:
            self._delay_queue(queue, now)
            if queue.failure_count < len(RETRY_DELAYS):
                retry_time = max(retry_time, queue.retry_time + CONCURRENCY_SECONDS)
            is_repeated = queue.failure_count >= _MIN_SPLIT_DEFERRAL_COUNT
            if is_repeated and self._policy.splits_deferred and not queue.is_suspect:
                queue.max_count = len(request.notifications) // 2 or math.inf
                request._lane.delivered_count = 0
        lanes = list(self._lanes.values())
        # The receiver's next free request goes to the more urgent notification.
        for lane in lanes[lanes.index(request._lane) + 1 :]:
            lane.retry_time = max(lane.retry_time, retry_time)
        for lane in lanes:
            lane.retry_time = max(lane.retry_time, now + seconds)
            if lane is not self._lanes["critical"]:
                lane.resume_time = max(lane.resume_time, now + seconds)

    def _delay_queue(self, queue: _Queue[_Payload], now: float) -> None:
        queue.retry_time = now + RETRY_DELAYS[min(queue.failure_count, len(RETRY_DELAYS) - 1)]
        queue.failure_count += 1
        if queue.failure_count > 1:
            self.failing_keys.add(queue.key)
        if queue.failure_count == len(RETRY_DELAYS):
            self._lanes[queue.urgency].newest_slow_key = queue.key
        self._move_queue(queue, self._get_retry_stage(queue))

    def _get_retry_stage(self, queue: _Queue[_Payload]) -> _Stage[_Payload]:
        lane = self._lanes[queue.urgency]
        if queue.has_new_critical:
            return lane.untried
        return lane.retries[min(queue.failure_count, len(RETRY_DELAYS))]

    def _report_blocking(self, queue: _Queue[_Payload]) -> None:
        critical = queue.unreported_critical
        if critical and queue.isolation_count is not None and critical is not queue.entries[0][1]:
            self._effects.append((Effect.BLOCKED, critical))
            queue.unreported_critical = None

    def _move_queue(
        self, queue: _Queue[_Payload], stage: _Stage[_Payload] | None, *, is_first: bool = False
    ) -> None:
        if queue.stage is not None:
            del queue.stage[queue.key]
        queue.stage = stage
        if stage is not None:
            stage[queue.key] = queue
            stage.move_to_end(queue.key, last=not is_first)
