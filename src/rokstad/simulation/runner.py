"""Runs fields against their collectors in one process, in virtual time, with one ideal replica."""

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
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Block, LinkSummary, Record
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
        self.summary = LinkSummary()
        self._link, self._store = config.link, store
        self._source = LinkSource(self.summary, config.sensors)
        self._stream = OrderedStream(
            Cursor(Selection()), Catalog({config.link: config.sensors}, generation=0)
        )
        self._unwritten: list[Record] = []

    def advance(self, second: int, arrivals: list[Packet]) -> Step:
        """Process one tick. Its records are durable at once."""
        step = self.collector.advance(second, arrivals)
        merge_records(self.summary, step.records)
        self._source.note_records(step.records)
        self.collector.confirm_records(step.records)
        self._unwritten += step.records
        if len(self._unwritten) >= _WRITE_BATCH_RECORDS:
            self._write_records()
        return step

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
