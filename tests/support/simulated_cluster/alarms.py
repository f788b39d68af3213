"""The production alarm workers and notifiers on simulated nodes, and a run that checks them."""

import asyncio
import copy
import random
from collections import Counter, defaultdict
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import numpy as np

from rokstad.alarms.channels import WebhookChannel
from rokstad.alarms.log_query import LogQuery, LogScan, merge_log_parts
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.settings import AlarmSettings
from rokstad.delivery.selection import Selection
from rokstad.errors import UnavailableError
from rokstad.formats.scenario import RadioSettings
from rokstad.node.alarms.worker import LinkWorker, WorkerResources
from rokstad.node.link_evaluation import LinkEvaluators
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.notifications.senders import DeferralError, NotificationError, RefusalError
from rokstad.ownership import events
from rokstad.ownership.data_plane_service import DataPlaneService
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.faults import FaultInjector
from tests.support.simulated_cluster.node import SimulatedNode
from tests.support.simulated_cluster.validators import validate_history

FAULT_SECONDS = 70
LIMITS = {"high": 5, "high_high": 15}
RULES = (LimitRule(name="limit", hysteresis=1, **LIMITS),)
SETTINGS = AlarmSettings(
    channels=(WebhookChannel(name="hook", url="http://127.0.0.1/", reminder_seconds=0),)
)
# After these, an owner may continue from an old checkpoint, and never see the newer one.
ROLLBACK_FAULTS = {"empty_disk", "old_disk"}


class VirtualLoop(asyncio.BaseEventLoop):
    """Runs only in `run_ready_callbacks`, at the scheduler's time, and has no threads."""

    def __init__(self, scheduler):
        super().__init__()
        self._scheduler, self._selector = scheduler, SimpleNamespace(select=lambda _: [])

    def time(self):
        return self._scheduler.now

    def run_in_executor(self, _executor, function, *arguments):
        async def call_function():
            return function(*arguments)

        return self.create_task(call_function())

    def run_ready_callbacks(self):
        """Run one iteration, and return whether any callback was due."""
        is_due = bool(self._ready or (self._scheduled and self._scheduled[0].when() <= self.time()))
        if is_due:
            self.stop()
            self.run_forever()
        return is_due

    def _process_events(self, _events):
        pass


class SimulatedWebhook:
    """Fails at random, and for the sensor `refused_id`, until `is_healed`."""

    def __init__(self, rng):
        self.received, self.is_healed, self.failure_count = [], False, 0
        self._rng, self._failure_rate = rng, rng.choice((0, 0.1, 0.5))
        self._refused_id = rng.choice((None, f"{LINK}/0"))

    async def send_webhook(self, _channel, views):
        await asyncio.sleep(self._rng.expovariate(20))
        error_type = None
        if any(view.alarm.sensor_id == self._refused_id for view in views):
            error_type = RefusalError
        elif self._rng.random() < self._failure_rate:
            error_type = self._rng.choice((DeferralError, NotificationError))
        error_type = None if self.is_healed else error_type
        # A request that times out may have been processed.
        if error_type is None or (error_type is NotificationError and self._rng.random() < 0.5):
            self.received += views
        await asyncio.sleep(10 if error_type is NotificationError else 0.02)
        if error_type:
            self.failure_count += 1
            raise error_type("simulated")


class SimulatedDataPlane(DataPlaneService):
    """The service's requests and events, on a simulated node's `DataPlane`."""

    def __init__(self, node):
        self._context, self._plane = node, node.plane
        self._rounds = SimpleNamespace(request_round=lambda: None)
        self.owned_links, self._listeners, self._requests = {}, [], {}


class AlarmNode(SimulatedNode):
    """It is also the `NodeContext` of its workers."""

    is_configuration_current = True

    def __init__(self, webhook, rules, *arguments):
        super().__init__(*arguments)
        self._webhook, self._rules, self._task = webhook, rules, None
        self.loop = VirtualLoop(self.scheduler)
        self.loop.set_exception_handler(lambda _, context: self.errors.append(context))
        self.errors = []

    def start_process(self):
        if self.is_running:
            return
        super().start_process()
        self._data_plane = SimulatedDataPlane(self)
        settings = SimpleNamespace(
            get_rules=lambda: self._rules, get_value=lambda: SETTINGS, get_channel_times=dict
        )
        resources = WorkerResources(
            self,
            self._data_plane,
            settings,
            DispatcherPool(self._webhook, None),
            lambda owned: owned.second or START_SECOND + int(self.scheduler.now),
            lambda _: [],
            {},
        )
        self.evaluators = LinkEvaluators(self, self._data_plane, partial(LinkWorker, resources))
        self._task = self.loop.create_task(self.evaluators.run())

    def kill_process(self):
        super().kill_process()
        for task in asyncio.all_tasks(self.loop):
            task.cancel()
        while self.loop.run_ready_callbacks():
            pass

    def flush_output(self):
        super().flush_output()
        while self.loop.run_ready_callbacks():
            super().flush_output()
        assert not self.errors and not self._task.done(), self.errors or self._task
        assert self.evaluators.describe_failure("alarms") is None

    def _handle_event(self, event):
        super()._handle_event(event)
        if isinstance(event, events.LinkEvent):
            self._data_plane._dispatch_event(event)


class AlarmCluster(SimulatedCluster):
    def __init__(self, options, rules):
        self.webhook = SimulatedWebhook(random.Random(options.seed))
        self.node_type = partial(AlarmNode, self.webhook, rules)
        super().__init__(options)

    def heal_faults(self):
        super().heal_faults()
        self.webhook.is_healed = True

    async def fetch_transfers(self, link, requests):
        """Stand for the request to the owner of a link from which sensors have moved."""
        node = self.nodes.get(self.coordinator.owners.get(link))
        if not (node and node.get_owner(link) and (worker := node.evaluators.workers.get(link))):
            raise UnavailableError(link)
        task = node.loop.create_task(worker.export_series(copy.deepcopy(requests)))
        for _ in range(50):
            await asyncio.sleep(0.1)
            if task.done() and not task.cancelled():
                return copy.deepcopy(task.result())
        raise UnavailableError(link)

    def read_log(self, link):
        """Return the views of the link's logged events, oldest first, and its worker."""

        async def read_events():
            scan, reader = LogScan(LogQuery(Selection(), limit=20_000)), worker.create_log_reader()
            for header in reader.headers:
                scan.add_entries(await reader.read_original_entries(header), worker.owned.sensors)
            return merge_log_parts([scan.create_part()], 20_000).events[::-1]

        node = self.nodes[self.coordinator.owners[link]]
        worker = node.evaluators.workers[link]
        task = node.loop.create_task(read_events())
        self.wait_until(task.done)
        return task.result(), worker


@contextmanager
def open_alarm_cluster(options, rules, rng):
    """Yield a cluster whose alarm workers read its virtual time."""
    refuse_vote = AsyncMock(side_effect=UnavailableError)
    with ExitStack() as stack:
        cluster = stack.enter_context(closing(AlarmCluster(options, rules)))
        for target, replacement in {
            "time.monotonic": lambda: cluster.scheduler.now,
            "time.time": lambda: START_SECOND + cluster.scheduler.now,
            "rokstad.node.alarms.moves.AlarmRequestRouter": lambda _: cluster,
            "secrets.token_hex": lambda byte_count: rng.randbytes(byte_count).hex(),
            "rokstad.node.alarms.link_clock.vote_link_time": refuse_vote,
            "rokstad.node.alarms.worker.vote_link_time": refuse_vote,
        }.items():
            stack.enter_context(patch(target, replacement))
        stack.callback(_close_loops, cluster)
        yield cluster


def run_alarm_seed(seed):
    """Return the counts of what the run exercised. A violation raises `AssertionError`."""
    rng = random.Random(seed)
    replica_count, sensor_count = rng.choice((1, 3, 3, 5)), rng.choice((2, 4, 8))
    levels = np.random.default_rng(seed).choice([0.0, 0, 0, 10, 20], (1, 16, sensor_count))
    options = ClusterOptions(
        seed=seed,
        replica_count=replica_count,
        node_count=replica_count + rng.randint(0, 2),
        sensor_count=sensor_count,
        sample_count=80,
        samples=np.repeat(levels, 5, axis=1),
        radio=RadioSettings(loss=rng.choice((0.0, 0.05, 0.2))),
    )
    with open_alarm_cluster(options, RULES, rng) as cluster:
        injector = FaultInjector(cluster)
        injector.run_for(FAULT_SECONDS)
        cluster.heal_faults()
        cluster.wait_for_convergence()
        # A merge of two branches waits for up to a minute.
        cluster.run_for(70)
        validate_history(cluster.history)
        logged, worker = cluster.read_log(LINK)
    webhook, alarms = cluster.webhook, worker.committer.open_alarms
    has_rollback = worker.state.chunks.merged_ends or ROLLBACK_FAULTS & injector.counts.keys()
    _check_occurrences(options.samples[0], alarms)
    check_notifications(logged, alarms, webhook.received, has_rollback)
    return Counter(
        events=len(logged),
        repeats=len(webhook.received) - len(logged),
        failed_requests=webhook.failure_count,
        faults=injector.counts.total(),
    )


def _close_loops(cluster):
    for node in cluster.nodes.values():
        node.kill_process()
        node.loop.close()


def _check_occurrences(samples, alarms):
    """No operator acknowledges, so each sensor and limit has one alarm, with every crossing."""
    expected = {}
    for address, values in enumerate(samples.T):
        for condition, limit in LIMITS.items():
            is_beyond = values >= limit
            if count := np.count_nonzero(np.diff(is_beyond.astype(int), prepend=0) == 1):
                start = START_SECOND + int(is_beyond.argmax())
                expected[address, condition] = [(start, count, is_beyond[-1])]
    actual = defaultdict(list)
    for alarm in (each for each in alarms if each.trigger.condition in LIMITS):
        state = alarm.started_at, alarm.occurrence_count, alarm.is_active
        actual[alarm.address, alarm.trigger.condition].append(state)
    differences = {
        key: (expected.get(key), actual.get(key))
        for key in expected.keys() | actual.keys()
        if expected.get(key) != actual.get(key)
    }
    assert not differences, f"(expected, actual) alarms: {differences}"


def check_notifications(logged, alarms, received, has_rollback):
    first_arrivals = {}
    for view in received:
        first_arrivals.setdefault(view.id, view)
    missing_ids = {view.id for view in logged} - first_arrivals.keys()
    assert not missing_ids, f"the webhook lacks {missing_ids}"
    histories = defaultdict(list)
    for view in first_arrivals.values():
        histories[view.alarm.id].append(view)
    for alarm in alarms:
        last = histories[alarm.id][-1].alarm
        assert (last.is_active, last.occurrence_count) == (alarm.is_active, alarm.occurrence_count)
    if not has_rollback:
        event_count = sum(view.type != "reminder" for view in first_arrivals.values())
        assert event_count == len(logged), "the webhook has an event that is in no log"
        for views in histories.values():
            sequences = [view.sequence for view in views if view.type != "reminder"]
            assert sequences == sorted(set(sequences)), f"{views[0].alarm.id}: {sequences}"
