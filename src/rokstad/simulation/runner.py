"""Runs fields against their collectors in one process, in virtual time, with one ideal replica."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import pyarrow as pa

from rokstad.collector.link import LinkCollector, Step
from rokstad.delivery.cursor import Cursor
from rokstad.delivery.reader import read_blocks
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.source import LinkSource
from rokstad.delivery.stream import OrderedStream
from rokstad.prediction.neighbourhood import Neighbourhood, plan_neighbourhoods
from rokstad.protocol.link import LinkConfig, Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.rates import Epoch, Limits
from rokstad.protocol.records import Block, LinkSummary, Record
from rokstad.series.branches import BranchRecorder
from rokstad.series.view import SeriesView
from rokstad.storage.coverage import SensorRange
from rokstad.storage.store import Store
from rokstad.storage.summary import merge_records

_EPOCH = Epoch(1, 0)
_MAX_POLL_ROWS = 1 << 20
_WRITE_BATCH_RECORDS = 4096


class LocalLink:
    """The collector of one link and a consumer of its ordered stream. It sees only packets."""

    def __init__(
        self, config: LinkConfig, neighbourhood: Neighbourhood | None, store: Store, start: int
    ) -> None:
        self.collector = LinkCollector(
            config, epoch=_EPOCH, summary=LinkSummary(), is_rate_table_complete=True,
            neighbourhood=neighbourhood, second=start,
        )  # fmt: skip
        self.config, self.neighbourhood = config, neighbourhood
        # The stored records, and their part in the view.
        self.summary, self.series_summary = LinkSummary(), LinkSummary()
        self.view = SeriesView(config.sensors, self.summary)
        self._branches = BranchRecorder(self.view)
        self._limits: Sequence[Limits] | None = None
        self._earlier_counters: Counter[str] = Counter()
        self._link, self._store = config.link, store
        self._source = LinkSource(self.series_summary, config.sensors, self.view)
        self._stream = OrderedStream(
            Cursor(Selection()), Catalog({config.link: config.sensors}, generation=0)
        )
        self._unwritten: list[Record] = []

    def advance(self, second: int, arrivals: list[Packet], *, can_transmit: bool = True) -> Step:
        """Process one tick. Its records are durable at once."""
        step = self.collector.advance(second, arrivals, can_transmit=can_transmit)
        self.add_records(self.view.convert_collected_records(step.records))
        if branches := self._branches.record_streams(step.records):
            self.add_records(list(branches))
            step.records.extend(branches)
        self.collector.confirm_records(step.records)
        return step

    def add_records(self, records: list[Record]) -> None:
        """Store `records`, and pass them to the stream."""
        merge_records(self.summary, records)
        self.view.note_records(records)
        merge_records(self.series_summary, selected := self.view.select_records(records))
        self._source.note_records(selected)
        self._unwritten += records
        if len(self._unwritten) >= _WRITE_BATCH_RECORDS:
            self._write_records()

    def set_limits(self, limits: Sequence[Limits]) -> None:
        """Give this and each later collector the sensors' critical limits."""
        self._limits = limits
        self.collector.set_limits(limits)

    def restart_collector(
        self,
        epoch: Epoch,
        neighbourhood: Neighbourhood | None,
        second: int,
        open_grants: OpenGrants | None,
    ) -> None:
        """Replace the collector, as the owner of a new epoch does."""
        self._earlier_counters, self.neighbourhood = self.sum_counters(), neighbourhood
        self.collector = LinkCollector(
            self.config, epoch=epoch, summary=self.summary, is_rate_table_complete=True,
            neighbourhood=neighbourhood, second=second, open_grants=open_grants,
        )  # fmt: skip
        if self._limits is not None:
            self.collector.set_limits(self._limits)

    def sum_counters(self) -> Counter[str]:
        """Return the sums of `LinkStatus.counters` over all collectors so far."""
        return self._earlier_counters + Counter(self.collector.get_status().counters)

    def poll_readings(self) -> Iterator[pa.RecordBatch]:
        """Yield the readings that the stream can deliver now."""
        has_more = True
        while has_more:
            delta, plans, _ = self._source.plan_poll(
                self._stream.build_poll(self._link), _MAX_POLL_ROWS
            )
            if plans:
                self._write_records()
                delta.blocks += read_blocks(self._store, self._link, plans)
            has_more = delta.has_more and bool(delta.blocks)
            if delta.blocks:
                yield self._stream.apply_deltas({self._link: delta})

    def read_blocks(self, ranges: Sequence[SensorRange]) -> list[Block]:
        """Return the verified part of `ranges`."""
        if not ranges:
            return []
        self._write_records()
        return self._store.read_blocks(self._link, ranges)

    def _write_records(self) -> None:
        self._store.write({self._link: self._unwritten})
        self._unwritten = []


def create_local_links(
    configs: Mapping[str, LinkConfig], start: int, *, has_side_information: bool = True
) -> dict[str, LocalLink]:
    """Return a cold collector for each link, with the links of a neighbourhood sharing models."""
    links, store = {}, Store(None)
    sensors = {link: config.sensors for link, config in configs.items()}
    for members in plan_neighbourhoods(sensors):
        neighbourhood = Neighbourhood(
            {link: sensors[link] for link in members}, configs[members[0]].max_age
        )
        for link in members:
            links[link] = LocalLink(
                configs[link], neighbourhood if has_side_information else None, store, start
            )
    return links
