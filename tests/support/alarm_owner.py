"""A link's alarm worker on a real store, which stands for a majority of its replicas."""

import asyncio
import contextlib
import math
from unittest.mock import Mock

import numpy as np

from rokstad.alarms.log_query import LogQuery, LogScan, merge_log_parts
from rokstad.alarms.settings import AlarmSettings
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.delivery.selection import Selection
from rokstad.node.alarms.worker import LinkWorker, WorkerResources
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LinkSummary, NewestReading, StateRecord
from rokstad.storage.store import Store
from rokstad.storage.summary import merge_records
from tests.support.alarms import create_sensors


class AlarmOwner:
    """`records` is the content of the disks, and `received` has the events at the webhook."""

    def __init__(self, store, group, received, sensor_count):
        self.records, self.rules, self.channels = [], (), ()
        self.channel_times, self.sources = {}, {}
        self.received, self.is_sending = received, asyncio.Event()
        self.is_sending.set()
        self.sensors, self.worker = create_sensors(sensor_count), None
        self._store, self._group, self._summary = store, group, LinkSummary()

    async def take_over(self, epoch):
        """Continue from the records, as a new owner does."""
        self.stop_sending()
        owned = OwnedLink("link", Epoch(epoch, 1), self._summary, has_read_quorum=True)
        self.owned_links = {"link": owned}
        configuration = Mock(
            links={"link": self.sensors}, last_restore_revision=0, max_age=60, documents={}
        )
        settings = Mock(
            get_rules=lambda: self.rules, get_value=lambda: AlarmSettings(channels=self.channels)
        )
        settings.get_channel_times = lambda: self.channel_times
        context = Mock(store=self._store, configuration=configuration)
        resources = WorkerResources(
            context,
            self,
            settings,
            DispatcherPool(self, None),
            lambda _: 0,
            lambda _: [],
            self.sources,
        )
        self.worker = LinkWorker(resources, owned)
        self.worker._time_estimator.next_vote_time = math.inf  # The context has no voters.
        self.worker._load_state(self._group)
        await self.run_step()

    def stop_sending(self):
        if self.worker:
            self.worker.notifier.set_channels([])

    async def run_step(self):
        while not await self.worker._evaluate_readings():
            pass
        await self.worker._commit_results()
        async with asyncio.timeout(30):
            count_pending = self.worker.notifier.count_pending_entries
            while self.is_sending.is_set() and any(count_pending().values()):  # noqa: ASYNC110
                await asyncio.sleep(0)
        await self.worker.committer.commit_state()

    async def add_values(self, start, values, address=0):
        payload = pack_symbols(quantize_values(np.array(values, float)))
        await self.write_records("link", [Block(address, start, start + len(values), payload)])
        await self.run_step()

    async def add_newest_reading(self, second, value):
        symbol = quantize_values(np.array([value], float)).item()
        await self.write_records("link", [NewestReading(0, second, symbol)])
        await self.run_step()

    def copy_records(self, records):
        """Add the records of other replicas, as repair does."""
        self._store_records(records)
        if self.worker:
            self.worker.feed.add_records([])

    async def read_log(self):
        scan, reader = LogScan(LogQuery(Selection())), self.worker.create_log_reader()
        for header in reader.headers:
            scan.add_entries(await reader.read_original_entries(header), self.sensors)
        return merge_log_parts([scan.create_part()], 5000).events[::-1]

    async def send_webhook(self, _channel, events):
        await self.is_sending.wait()
        self.received += events

    async def write_state(self, link, key, value, *, may_wait=False):
        revision = self.owned_links[link].epoch.number, len(self.records)
        self._store_records([StateRecord(key, revision, value)])

    async def write_records(self, _link, records, *, may_wait=False):
        self._store_records(records)
        self.worker.feed.add_records(records)

    def _store_records(self, records):
        self.records += records
        self._store.write({"link": [each for each in records if type(each) is not StateRecord]})
        merge_records(self._summary, records)


def run_owners(directory, run_scenario, sensor_count=1):
    """Run `run_scenario` with two owners that share only the webhook."""

    async def run_tasks(stores):
        async with asyncio.TaskGroup() as group:
            received = []
            owners = [AlarmOwner(store, group, received, sensor_count) for store in stores]
            await run_scenario(*owners)
            for owner in owners:
                owner.stop_sending()

    with (
        contextlib.closing(Store(directory / "first")) as first,
        contextlib.closing(Store(directory / "second")) as second,
    ):
        try:
            asyncio.run(run_tasks([first, second]))
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
