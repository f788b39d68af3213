"""The queries from which a report gets its readings."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from rokstad.context.node_context import NodeContext
from rokstad.delivery.grids import FixedGrid
from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.selection import group_addresses
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.service import DeliveryService
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.ranges import Range
from rokstad.series.register import get_installed_range
from rokstad.web.report.limit_history import LimitSpan
from rokstad.web.report.plots import Series, choose_step
from rokstad.web.report.readings import Aggregate, SpanReadings

# A dam whose limits were changed one sensor at a time needs a query for each change.
_CONCURRENT_QUERY_COUNT = 4


class ReportReader:
    """Reads the installations `sensors`, which are in result order."""

    def __init__(
        self, context: NodeContext, delivery: DeliveryService, sensors: Sequence[SensorInfo]
    ) -> None:
        self._context, self._delivery, self._sensors = context, delivery, sensors
        self._installations: dict[str, list[SensorInfo]] = defaultdict(list)
        for sensor in sensors:
            self._installations[sensor.sensor_id].append(sensor)
        self._query_slots = asyncio.Semaphore(_CONCURRENT_QUERY_COUNT)

    async def read_spans(self, spans: Sequence[LimitSpan], period: Range) -> list[SpanReadings]:
        """Return the readings of each of `spans`. Those with the same range share a query."""
        request = GatherRequest(group_addresses(self._sensors), *period)
        extents = await calls.gather_from_owners(self._context, calls.EXTENTS, request)
        computed = await self._delivery.computed.plan_reads(
            [each for each in self._sensors if each.formulas], period
        )
        ids_by_range: dict[Range, list[str]] = defaultdict(list)
        for span in spans:
            ids_by_range[span.start, span.end].append(span.sensor.sensor_id)
        queries = {
            start_and_end: asyncio.create_task(self._read_aggregates(ids, start_and_end))
            for start_and_end, ids in ids_by_range.items()
        }
        try:
            aggregates = {key: await query for key, query in queries.items()}
        finally:
            calls.discard_tasks(queries.values())
        # Read last, so that it covers an expiry during the queries.
        reports, _ = await self._delivery.answers.gather_sensors(request)

        def describe_span(span: LimitSpan) -> SpanReadings:
            link, address = span.sensor.link, span.sensor.address
            report, (first, last) = reports[link][address], extents[link].ranges[address]
            sparse_ends = [each.end for each in extents[link].pieces.get(address, ())]
            for each in computed.spans.get((link, address), ()):
                sparse_ends.append(each.end)
                first, last = min(first, each.radio_start), each.end
            is_sparse = first >= last
            if report.series_start is not None and (sparse_ends or is_sparse):
                first = report.series_start
                last = max([first + 1, last, *sparse_ends])
            aggregate = aggregates[span.start, span.end].get(span.sensor.sensor_id, Aggregate())
            is_sparse &= not has_radio(span.sensor)
            return SpanReadings(span, aggregate, (first, last), report.horizon, is_sparse)

        return list(map(describe_span, spans))

    async def read_series(
        self, sensor_ids: Iterable[str], period: Range
    ) -> dict[str, list[Series]]:
        """Return the points to plot for each sensor: a series per unit that it had in `period`."""
        sensor_ids, step = list(dict.fromkeys(sensor_ids)), choose_step(period)
        table = await self._read_table(sensor_ids, period, FixedGrid(step))
        table = table.filter(table["min"].is_valid()) if table.num_rows else table
        row_ids = table["sensor_id"].cast(pa.string()).to_numpy()
        starts = table["timestamp"].cast(pa.int64()).to_numpy() // MICROSECONDS
        values = [table[name].to_numpy() for name in ("min", "mean", "max")]
        series: dict[str, list[Series]] = {}
        for sensor_id in sensor_ids:
            rows, series[sensor_id] = np.flatnonzero(row_ids == sensor_id), []
            for sensor, others in self._group_units(sensor_id, period):
                own = rows
                for start, end in others:
                    own = own[(starts[own] + step <= start) | (starts[own] >= end)]
                minima, means, maxima = (column[own] for column in values)
                series[sensor_id].append(Series(sensor, step, starts[own], minima, means, maxima))
        return series

    def _group_units(self, sensor_id: str, period: Range) -> list[tuple[SensorInfo, list[Range]]]:
        """Return the last installation with each unit, and the ranges that had another unit."""
        ranges = {each: get_installed_range(each) for each in self._installations[sensor_id]}
        overlapping = [
            sensor
            for sensor, (start, end) in ranges.items()
            if start < period[1] and end > period[0]
        ]
        last_by_unit = {sensor.unit: sensor for sensor in overlapping or list(ranges)[-1:]}
        return [
            (sensor, [ranges[each] for each in overlapping if each.unit != unit])
            for unit, sensor in last_by_unit.items()
        ]

    async def _read_aggregates(self, sensor_ids: list[str], period: Range) -> dict[str, Aggregate]:
        table = await self._read_table(
            sensor_ids, period, FixedGrid(period[1] - period[0], period[0])
        )
        rows = table.drop_columns("timestamp").to_pylist()
        return {row["sensor_id"]: msgspec.convert(row, Aggregate) for row in rows}

    async def _read_table(self, sensor_ids: list[str], period: Range, grid: FixedGrid) -> pa.Table:
        members = [sensor for name in sensor_ids for sensor in self._installations[name]]
        async with self._query_slots:
            plan = await self._delivery.plan_query(members, *period, grid)
            batches = [batch async for batch in self._delivery.execute_query(plan)]
        return pa.Table.from_batches(batches, plan.schema)
