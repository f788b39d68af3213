"""One node's entry services in one process, over a store in memory."""

import asyncio
from types import SimpleNamespace

import pyarrow as pa

from rokstad.configuration.model import Incarnation
from rokstad.configuration.register import Author
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.configuration.versions import MAX_CLUSTER_VERSION
from rokstad.delivery.schemas import decode_dictionaries, get_result_schema
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.entries.owner import EntryHandlers
from rokstad.entries.writer import EntryWriter
from rokstad.ownership.events import OwnedLink, OwnershipStarted, RecordsCommitted
from rokstad.protocol.inventory import assign_addresses, group_by_link
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LinkSummary, StateRecord
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.view import SeriesView
from rokstad.storage.store import Store
from rokstad.storage.summary import merge_records, merge_summary

AUTHOR = Author("kari", 1_767_225_600, "a reason")


def build_table(rows):
    """Return `(sensor id, second, value)` triples as a batch."""
    schema = pa.schema({"sensor_id": pa.string(), "timestamp": pa.int64(), "value": pa.float64()})
    return pa.Table.from_pylist([dict(zip(schema.names, row, strict=True)) for row in rows], schema)


def list_rows(table, *columns):
    """Return the sensor id, the second and `columns` of each row."""
    seconds = [value // 1_000_000 for value in table["timestamp"].cast(pa.int64()).to_pylist()]
    others = (table[name].to_pylist() for name in columns)
    return list(zip(table["sensor_id"].to_pylist(), seconds, *others, strict=True))


class EntryNode:
    """Is its own transport and data plane. A write is durable at once, unless it is intercepted."""

    def __init__(self, sensors, store=None):
        self.store, self.handlers, self.owned_links = store or Store(None), {}, {}
        self.epoch_number = self._state_count = 0
        links = group_by_link(assign_addresses(sensors))
        self.context = SimpleNamespace(
            name="node",
            transport=self,
            may_delete_data=lambda: True,
            store=self.store,
            owners=dict.fromkeys(links, "node"),
            configuration=SimpleNamespace(
                links=links,
                placements=dict.fromkeys(links, ReplicaSet(("node",))),
                generation=1,
                register_revision=0,
                restore_revision=0,
                incarnation=Incarnation(),
                max_age=60,
                documents={},
                cluster_version=MAX_CLUSTER_VERSION,
            ),
        )
        self.delivery = DeliveryService(self.context, self)
        self.entry_handlers = EntryHandlers(self.context, self, self.delivery)
        self.writer = EntryWriter(self.context, self.delivery)
        self.begin_epoch()

    def begin_epoch(self):
        """Replace every owner by one that knows only the store."""
        self.epoch_number += 1
        for link, sensors in self.context.configuration.links.items():
            view, summary = SeriesView(sensors, self.store.get_summary(link)), LinkSummary()
            merge_summary(summary, view.select_summary(view.stored))
            owned = OwnedLink(link, Epoch(self.epoch_number, 0), summary, True, sensors=sensors)
            owned.view, self.owned_links[link] = view, owned
            self.delivery.served.handle_event(OwnershipStarted(link, owned))

    def add_listener(self, listener):
        pass

    def get_reachable_replicas(self, link):
        return {"node": True}

    def has_reconciled_replicas(self, link):
        return True

    async def write_state(self, link, key, value):
        self._state_count += 1
        revision = self.epoch_number, self._state_count
        await self.write_records(link, [StateRecord(key, revision, value)])

    async def refresh_statuses(self, links, *, includes_sensors):
        pass

    async def confirm_ownership(self, link):
        await asyncio.sleep(0)
        return self.owned_links[link]

    async def write_records(self, link, records):
        await asyncio.sleep(0)
        owned = self.owned_links[link]
        self.store.write({link: records})
        merge_records(owned.view.stored, records)
        if selected := owned.view.select_records(records):
            merge_records(owned.summary, selected)
            self.delivery.served.handle_event(RecordsCommitted(link, selected))

    def register_request_handler(self, channel, handler, *, senders):
        self.handlers[channel] = handler

    async def send_request(self, peer, channel, payload, *, timeout_seconds, is_bulk):
        return await self.handlers[channel](peer, payload)

    async def select_sensors(self, *sensor_ids):
        return (await self.delivery.get_catalog()).select_installations(Selection(sensor_ids))

    async def plan_query(self, *sensor_ids, start=MIN_SECOND, end=MAX_SECOND, grid=None, **options):
        schema = get_result_schema(grid, options.pop("columns", ()))
        sensors = await self.select_sensors(*sensor_ids)
        return await self.delivery.plan_query(sensors, start, end, grid, schema, **options)

    async def execute_query(self, plan):
        batches = [batch async for batch in self.delivery.execute_query(plan)]
        return decode_dictionaries(batches, plan.schema)

    async def read_table(self, *sensor_ids, **options):
        return await self.execute_query(await self.plan_query(*sensor_ids, **options))

    async def read_rows(self, *sensor_ids, **options):
        return list_rows(await self.read_table(*sensor_ids, **options), "value")
