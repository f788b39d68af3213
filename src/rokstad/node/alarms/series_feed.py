"""The rows of a link's entered and computed sensors, from the owners of their inputs."""

import asyncio
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import closing

from rokstad.alarms.exact_series import BoundedBlocks, fill_block, find_long_gaps, select_alarm_rows
from rokstad.context.node_context import NodeContext
from rokstad.delivery.computed_stream import ComputedRun, ComputedSeries, ComputedStream
from rokstad.delivery.messages import LinkDelta, LinkPoll, PollRequest
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.polling import MAX_POLL_ROWS, OwnerPoller
from rokstad.errors import UnavailableError
from rokstad.node.reading_feed import ReadingFeed
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, find_gaps
from rokstad.protocol.records import Block
from rokstad.protocol.value_batches import ValueRecord
from rokstad.series.register import get_revision
from rokstad.storage.coverage import SensorRange

_Inventory = Mapping[str, Sequence[SensorInfo]]
# An installation, one of its records, and the series that read it.
InputRecord = tuple[SensorInfo, ValueRecord, list[ComputedSeries]]
# The longest wait for any owner, after which the polls are sent to the current ones.
_FETCH_SECONDS = 1.0


class InputFollower:
    """Polls the inputs of `series`. `entry_revisions` has those that were evaluated, by link."""

    def __init__(
        self,
        inventory: _Inventory,
        series: Iterable[ComputedSeries],
        entry_revisions: Mapping[str, int],
    ) -> None:
        self.inventory = inventory
        self.stream = ComputedStream(inventory, series, int(time.time()))
        self.links = list(self.stream.links)
        self.entry_revisions = {k: v for k, v in entry_revisions.items() if k in self.stream.links}
        self._revisions = {link: get_revision(inventory[link]) for link in self.links}
        self._versions: dict[str, int | None] = {}
        self._early_sequences = dict.fromkeys(self.links, 0)
        # The answers that `apply_answers` has yet to take, and the event that it has.
        self._deltas: dict[str, LinkDelta] = {}
        self._is_applied = asyncio.Event()

    def count_positions(self) -> int:
        return sum(len(self.inventory[link]) for link in self.links)

    def build_poll(self, link: str) -> LinkPoll:
        versions = self._revisions[link], self._versions.get(link), self.entry_revisions.get(link)
        poll = LinkPoll(b"", set(), *versions, early_sequence=self._early_sequences[link])
        self.stream.add_inputs(link, poll)
        return poll

    async def run(self, context: NodeContext, request_step: Callable[[], None]) -> None:
        """Fetch answers until cancelled. The step must call `apply_answers` and `resume_polls`."""
        with closing(OwnerPoller(context, self, is_deferrable=True)) as poller:
            while self.links:
                deltas = await poller.fetch_deltas(time.monotonic() + _FETCH_SECONDS, 1)
                self._deltas = {link: e for link, e in deltas.items() if not e.is_unchanged}
                if self._deltas:
                    self._is_applied.clear()
                    request_step()
                    await self._is_applied.wait()

    def apply_answers(
        self,
    ) -> tuple[dict[ComputedSeries, list[Range]], list[InputRecord]]:
        """Return each series' ranges whose entries have changed, and its inputs' early records."""
        deltas, self._deltas, stream = self._deltas, {}, self.stream
        changed = stream.apply_changes(
            {k: v for e in deltas.values() for k, v in e.changes.items()}
        )
        early = []
        for link, delta in deltas.items():
            self._versions[link] = None if delta.has_more else delta.version
            self.entry_revisions[link] = delta.entry_revision
            self._early_sequences[link] = delta.early_sequence
            stream.apply_inputs(link, delta)
            for record in delta.early_records:
                gauge = self.inventory[link][record.stream_id]
                early.append((gauge, record, stream.list_readers(link, gauge.address)))
        return changed, early

    def resume_polls(self) -> None:
        """Send the next polls, unless an answer has arrived since `apply_answers`."""
        if not self._deltas:
            self._is_applied.set()


class SeriesFeed(ReadingFeed):
    """Reads the blocks of a link without a radio, as `alarms.exact_series` defines them."""

    async def read_blocks(
        self, ranges: Iterable[SensorRange], max_readings: int | None = None
    ) -> list[Block]:
        """Return `ranges`, up to any undecoded input. A second without a row has no sample."""
        return list(await self.read_bounded_blocks(ranges))

    async def read_bounded_blocks(
        self, ranges: Iterable[SensorRange], gaps: Mapping[int, list[Range]] | None = None
    ) -> BoundedBlocks:
        """Like `read_blocks`, with their error bounds.

        The blocks of each address in `gaps` omit `find_long_gaps`, which are added to its list.
        """
        sensors = self._context.configuration.links[self._owned.link]
        series = (ComputedSeries(sensors[address], start, end) for address, start, end in ranges)
        blocks = BoundedBlocks()
        for run in await self.read_runs(series):
            address, rows, omitted = run.series.sensor.address, select_alarm_rows(run), []
            if gaps and address in gaps:
                gaps[address].extend(omitted := find_long_gaps(run))
            parts = find_gaps(omitted, run.start, run.end)
            blocks.update(fill_block(address, rows, *each) for each in parts)
        return blocks

    async def read_runs(
        self,
        series: Iterable[ComputedSeries],
        add_record: Callable[[SensorInfo, ValueRecord], None] | None = None,
    ) -> list[ComputedRun]:
        """Return the rows of `series`, or raise UnavailableError if an input has no owner.

        `add_record` gets the inputs' recent records that follow a gap.
        """
        inventory = self._context.configuration.links
        stream, runs = ComputedStream(inventory, series, 0), list[ComputedRun]()
        # The polls whose positions have no rows yet.
        empty_polls: set[tuple[str, bytes]] = set()
        while True:
            while stream.has_ready_rows:
                runs += (each for each in stream.compute_runs() if each.start < each.end)
            polls = {
                link: LinkPoll(b"", set(), get_revision(inventory[link]))
                for link in filter(stream.is_read, stream.links)
            }
            for link, poll in polls.items():
                stream.add_inputs(link, poll)
                poll.early_sequence = 0 if add_record else None
            if all((link, poll.input_positions) in empty_polls for link, poll in polls.items()):
                return runs
            for link, delta in (await self._send_polls(polls)).items():
                stream.apply_inputs(link, delta)
                for record in delta.early_records:
                    assert add_record is not None
                    add_record(inventory[link][record.stream_id], record)
                inputs = delta.inputs or LinkDelta()
                if not (inputs.blocks or inputs.entries or inputs.has_more):
                    empty_polls.add((link, polls[link].input_positions))

    async def _send_polls(self, polls: dict[str, LinkPoll]) -> dict[str, LinkDelta]:
        deltas: dict[str, LinkDelta] = {}

        async def poll_node(node: str, links: list[str]) -> Iterable[str]:
            request = PollRequest({link: polls[link] for link in links}, MAX_POLL_ROWS, 0.0)
            transport, timeout = self._context.transport, calls.GATHER_TIMEOUT_SECONDS
            deltas.update(reply := await calls.POLL.send_request(transport, node, request, timeout))
            return reply

        if missing := await calls.request_from_owners(
            self._context, polls, poll_node, is_partial=True
        ):
            raise UnavailableError(f"the owner of the input link {missing[0]!r} does not answer")
        return deltas
