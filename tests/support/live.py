"""Streams and alarms of entered and computed sensors on one node, in one process."""

import asyncio
import itertools
from collections import defaultdict
from types import SimpleNamespace

from msgspec.structs import replace

from rokstad.alarms.rules import DEFAULT_RULES
from rokstad.alarms.settings import AlarmSettings
from rokstad.alarms.views import create_event_view
from rokstad.configuration.formula_changes import set_formulas
from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.delivery.batches import RowOptions
from rokstad.delivery.cursor import Cursor, decode_cursor
from rokstad.delivery.messages import PollRequest
from rokstad.delivery.packed_readings import PACKED_SCHEMA, unpack_blocks
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.polling import resolve_latest_positions
from rokstad.delivery.stream import OrderedStream
from rokstad.formulas.definitions import Definition
from rokstad.node.alarms.series_worker import SeriesWorker
from rokstad.node.alarms.worker import LinkWorker, WorkerResources
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.protocol.inventory import is_radio_link
from rokstad.protocol.records import SeriesStart, StateRecord
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from tests.support.delivery import create_block
from tests.support.entries import AUTHOR, EntryNode, build_table, list_rows

# The link of the sensors of dam "A" that have no radio.
GROUP = "no-radio:A"


class LiveNode(EntryNode):
    """`events` has the committed alarm events of all ownerships."""

    def __init__(self, sensors):
        super().__init__(sensors)
        links, placements = self.context.configuration.links, self.context.configuration.placements
        self.context.configuration = Configuration(
            cluster_id="cluster",
            nodes={"node": NodeInfo("node", "localhost", 1)},
            replica_count=1,
            links=links,
            placements=placements,
        )
        self.rules, self.events, self.workers = DEFAULT_RULES, [], {}
        self._state_numbers = itertools.count()

    def find_sensor(self, sensor_id):
        links = self.context.configuration.links.values()
        return [each for sensors in links for each in sensors if each.sensor_id == sensor_id][-1]

    def set_configuration(self, configuration):
        placements = dict.fromkeys(configuration.links, ReplicaSet(("node",)))
        generation = self.context.configuration.generation + 1
        self.context.configuration = replace(
            configuration, placements=placements, generation=generation
        )
        self.context.owners = dict.fromkeys(configuration.links, "node")
        self.begin_epoch()

    def set_formula(self, sensor_id, expression, **fields):
        definitions = [Definition(sensor_id, expression, **fields)]
        self.set_configuration(
            set_formulas(self.context.configuration, definitions, AUTHOR).configuration
        )

    async def collect_values(self, sensor_id, start, values, series_start=0):
        sensor = self.find_sensor(sensor_id)
        block = create_block(sensor.address, start, values, sensor.error_bound)
        await self.write_records(sensor.link, [SeriesStart(sensor.address, series_start), block])

    async def enter_rows(self, *rows, **options):
        return await self.writer.write_entries(build_table(rows), AUTHOR, **options)

    async def open_consumer(self, *sensor_ids, start=MIN_SECOND):
        consumer = Consumer(self)
        await consumer.open_stream(Cursor(Selection(sensor_ids), start))
        await resolve_latest_positions(self.context, consumer.stream)
        return consumer

    async def write_state(self, link, key, value, *, may_wait=False):
        revision = self.epoch_number, next(self._state_numbers)
        await self.write_records(link, [StateRecord(key, revision, value)])

    async def write_records(self, link, records, *, may_wait=False):
        await super().write_records(link, records)

    async def evaluate_alarms(self):
        """Run the alarm workers until they are idle, and return the new events of sensors."""
        count = len(self.events)
        for link, owned in self.owned_links.items():
            if link not in self.workers or self.workers[link].owned is not owned:
                self.workers[link] = self._create_worker(owned)
            worker, has_work = self.workers[link], True
            while has_work:
                worker.feed.wakeup.clear()
                await worker._evaluate_readings()
                await worker._commit_results()
                has_work = not is_radio_link(link) and await self._poll_inputs(worker)
        return [
            (
                each.alarm.sensor_id,
                each.alarm.condition,
                each.type,
                int(each.sampled_at.timestamp()),
            )
            for each in self.events[count:]
            if each.alarm.sensor_id and each.sampled_at
        ]

    async def _poll_inputs(self, worker):
        """Stand in for the follower's task, without its delays. Return whether a step is due."""
        if worker.feed.wakeup.is_set():
            return True
        follower = worker._follower
        polls = {link: follower.build_poll(link) for link in follower.links}
        deltas = await calls.POLL.send_request(self, "node", PollRequest(polls, 10_000, 0.0), 10)
        follower._deltas = {link: each for link, each in deltas.items() if not each.is_unchanged}
        return bool(follower._deltas)

    def _create_worker(self, owned):
        settings = SimpleNamespace(
            get_rules=lambda: self.rules, get_value=AlarmSettings, get_channel_times=dict
        )
        pool = DispatcherPool(None, None)
        resources = WorkerResources(
            self.context, self, settings, pool, lambda _: 0, lambda _: [], {}
        )
        if is_radio_link(owned.link):
            worker = LinkWorker(resources, owned)
            owned.second = 0
        else:
            worker = SeriesWorker(resources, owned, self.delivery.served)
        worker._announce_entries = lambda entries: self.events.extend(
            create_event_view(each, worker._get_sensors())
            for each in entries
            if hasattr(each, "alarm")
        )
        # No task of the worker runs.
        worker._load_state(SimpleNamespace(create_task=lambda coroutine: coroutine.close()))
        return worker


class Consumer:
    """Keeps a copy of a stream's rows, and the ranges that its checkpoints have announced."""

    def __init__(self, node):
        self.node, self.changed = node, []
        self.rows = defaultdict(dict)
        self._ends = defaultdict(lambda: MIN_SECOND)

    async def open_stream(self, cursor):
        self.stream = OrderedStream(cursor, await self.node.delivery.get_catalog())
        self._read_checkpoint()

    async def resume_stream(self):
        await self.open_stream(decode_cursor(self.checkpoint.cursor))

    async def poll_once(self, max_rows=10_000, *, is_packed=False):
        """Return the rows of one round of polls, and whether another round could have more."""
        if self.stream.catalog is not await self.node.delivery.get_catalog():
            await self.resume_stream()
        polls = {link: self.stream.build_poll(link) for link in self.stream.links}
        request = PollRequest(polls, max_rows, 0.0)
        deltas = await calls.POLL.send_request(self.node, "node", request, 10)
        if is_packed:
            batch = unpack_blocks(self.stream.apply_deltas(deltas, RowOptions(PACKED_SCHEMA)))
        else:
            batch = self.stream.apply_deltas(deltas)
        self._read_checkpoint()
        rows = list_rows(batch, "value", "state")
        for sensor_id, second, value, state in rows:
            assert second >= self._ends[sensor_id], f"{sensor_id} is out of order at {second}"
            self.rows[sensor_id][second], self._ends[sensor_id] = (value, state), second + 1
        inputs = [each.inputs for each in deltas.values() if each.inputs]
        has_content = any(each.blocks or each.entries for each in (*deltas.values(), *inputs))
        return rows, has_content or any(each.has_more or each.changes for each in deltas.values())

    async def drain_rows(self, **options):
        """Return `(sensor id, second, value)` of all rows that are ready."""
        rows, idle_count = [], 0
        # Series at different positions of one input take turns.
        while idle_count < 4:
            added, has_more = await self.poll_once(**options)
            rows, idle_count = rows + added, 0 if added or has_more else idle_count + 1
            await asyncio.sleep(0)
        return [row[:3] for row in rows]

    def take_changed(self):
        changed, self.changed = self.changed, []
        return sorted(changed)

    def _read_checkpoint(self):
        self.checkpoint = self.stream.build_checkpoint()
        self.changed += [
            (
                each.sensor_id,
                int(each.start.timestamp()),
                int(each.end.timestamp()) if each.end else MAX_SECOND,
            )
            for each in self.checkpoint.changed
        ]
