"""The sans-IO delivery logic on a real store, with the network replaced by direct calls."""

import csv
import io
import json
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import ERROR_BOUND, quantize_values
from rokstad.configuration.model import Configuration
from rokstad.configuration.sensor_changes import apply_seals
from rokstad.delivery import reader
from rokstad.delivery.batches import RowOptions
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.query import QueryPlan
from rokstad.delivery.selection import Catalog, SelectedDevice, Selection
from rokstad.delivery.source import LinkSource
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, parse_time
from rokstad.protocol.inventory import SensorInfo, group_by_link
from rokstad.protocol.records import Block, LinkSummary
from rokstad.series.seals import compute_seals
from rokstad.steps import run_all_steps
from rokstad.storage.store import Store
from rokstad.storage.summary import merge_records


def create_sensor(sensor_id, link, address, **fields) -> SensorInfo:
    return SensorInfo(sensor_id, f"dam-{link}", link, "strain", address=address, **fields)


def create_block(address, start, values, error_bound=ERROR_BOUND) -> Block:
    symbols = quantize_values(np.array(values, np.float64), error_bound)
    return Block(address, start, start + len(symbols), pack_symbols(symbols))


def list_rows(batches) -> list[tuple]:
    """Return the rows of record batches or tables as tuples, with Unix seconds as timestamps.

    An aggregate omits its last two columns if they say that all its times are exact.
    """
    rows = []
    for batch in batches:
        seconds = batch["timestamp"].cast(pa.timestamp("s")).cast(pa.int64())
        columns = batch.set_column(1, "timestamp", seconds).to_pydict().values()
        is_aggregate = "uncertain_count" in batch.schema.names
        rows += (
            row[:-2] if is_aggregate and row[-2:] == (0, None) else row
            for row in zip(*columns, strict=True)
        )
    return rows


def parse_document(data, result_format):
    if result_format == "arrow":
        return [row[:4] for row in list_rows(pa.ipc.open_stream(data))]
    if result_format == "parquet":
        return [row[:4] for row in list_rows([pq.read_table(pa.BufferReader(data))])]
    if result_format == "json":
        records = json.loads(data, parse_constant=pytest.fail)["readings"]
    else:
        records = csv.DictReader(io.StringIO(data.decode(), newline=""))
    return [
        (
            record["sensor_id"],
            parse_time("timestamp", record["timestamp"]),
            None if record["value"] in (None, "") else float(record["value"]),
            record["state"],
        )
        for record in records
    ]


class DeliveryHarness:
    """One owner of all links."""

    def __init__(self, sensors, store=None):
        self.catalog = Catalog(group_by_link(sensors), generation=1)
        self.store = store or Store(None)
        self.summaries = {link: LinkSummary() for link in self.catalog.links}
        self.replace_owner()

    def replace_owner(self):
        """Discard the owner's cache, as a failover does."""
        self.sources = {
            link: LinkSource(summary, self.catalog.links[link])
            for link, summary in self.summaries.items()
        }

    def commit_records(self, link, *records):
        self.store.write({link: records})
        merge_records(self.summaries[link], records)
        self.sources[link].note_records(records)

    def seal_installations(self):
        """Commit every pending seal, as the owners do with a read quorum."""
        links = self.catalog.links
        seals = [
            each for link in links for each in compute_seals(links[link], self.summaries[link])
        ]
        if seals:
            configuration = Configuration(cluster_id="", nodes={}, replica_count=1, links=links)
            self.set_inventory(apply_seals(configuration, seals).links, self.catalog.revision)

    def find_recoveries(self):
        return [
            recovery
            for source in self.sources.values()
            for _ in range(len(source.unchecked_addresses))
            for recovery in source.check_next_address()
        ]

    def set_inventory(self, links, revision=0):
        self.catalog = Catalog(links, self.catalog.generation + 1, revision)
        self.replace_owner()

    def poll_stream(self, stream: OrderedStream, max_rows=10**6, **options):
        """Return the rows of one round of polls, and whether more are ready."""
        deltas = {}
        if options.get("has_read_quorum", True):
            self.seal_installations()
        for link in stream.links:
            poll = stream.build_poll(link)
            deltas[link], plans, _ = self.sources[link].plan_poll(poll, max_rows, **options)
            deltas[link].blocks += reader.read_blocks(self.store, link, plans)
        has_more = any(delta.blocks or delta.completed for delta in deltas.values())
        return list_rows([stream.apply_deltas(deltas)]), has_more

    def drain_stream(self, stream: OrderedStream, **options):
        rows, has_more = [], True
        while has_more:
            added, has_more = self.poll_stream(stream, **options)
            rows += added
        return rows

    def plan_query(
        self, start=MIN_SECOND, end=MAX_SECOND, step=None, sensors=None, **options
    ) -> QueryPlan:
        """`step` is seconds or a grid, and `options` are the fields of `RowOptions`."""
        self.seal_installations()
        sensors = sensors or self.catalog.select_installations(Selection())
        extents = defaultdict(dict)
        for sensor in sensors:
            extents[sensor.link][sensor.address] = self.get_series(sensor).find_extent(start, end)
        grid = FixedGrid(step) if isinstance(step, int) else step
        return QueryPlan(sensors, extents, (start, end), grid, RowOptions(**options))

    def get_series(self, sensor):
        is_device_query = isinstance(sensor, SelectedDevice)
        return self.sources[sensor.link].get_series(
            sensor.address,
            is_device_query=is_device_query,
            branch_id=getattr(sensor, "branch_id", None),
        )

    def read_rows(self, *arguments, **options):
        return list_rows(self.execute_query(self.plan_query(*arguments, **options)))

    def execute_query(self, plan: QueryPlan) -> list[pa.RecordBatch]:
        batches = []
        for page in plan.iterate_pages():
            replies = {}
            for request in page.build_requests():
                plans = self.sources[request.link].plan_spans(request)
                read = reader.PlannedRead(request.link, plans, request.grid, request.flagged)
                replies[request.link] = run_all_steps(reader.read_page(self.store, read))
            batches.append(page.build_batch(replies))
        return batches
