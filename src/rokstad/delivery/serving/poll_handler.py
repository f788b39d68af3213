"""A node's answers to the long polls of streams."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.context.node_context import NodeContext
from rokstad.delivery import reader
from rokstad.delivery.entry_source import EntrySpan, merge_changes, plan_without_entries
from rokstad.delivery.messages import LinkDelta, LinkPoll, PollRequest
from rokstad.delivery.serving import calls
from rokstad.delivery.serving.owned import ServedLink, ServedLinks
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import is_radio_link
from rokstad.series.stored import SpanPlan


@dataclass(slots=True)
class _Answer:
    """The answer for one link, once each of `reads` has added its part to `delta`."""

    delta: LinkDelta
    reads: list[Callable[[], Awaitable[None]]] = field(default_factory=list)
    row_count: int = 0

    @property
    def has_content(self) -> bool:
        parts = filter(None, (self.delta, self.delta.inputs))
        return bool(self.reads or self.delta.early_records) or any(
            each.blocks or each.entries or each.completed for each in parts
        )


class PollHandler:
    """Serves streams. A durable reading is right whoever serves it, so there is no barrier."""

    def __init__(self, context: NodeContext, served: ServedLinks, workers: WorkerPool) -> None:
        self._context, self._served, self._workers = context, served, workers
        calls.POLL.register_handler(context.transport, self._answer_poll)

    async def _answer_poll(self, request: PollRequest) -> dict[str, LinkDelta]:
        deadline = time.monotonic() + request.wait_seconds
        if request.is_deferrable:
            if not self._served.has_urgent_news(request.links):
                await self._served.wait_for_change(
                    request.links, request.wait_seconds, is_urgent=True
                )
        elif self._served.is_unchanged(request.links):
            await self._wait_for_commits(request, deadline)
        answers = self._plan_answers(request)
        while not (request.is_deferrable or any(each.has_content for each in answers.values())):
            if not await self._wait_for_commits(request, deadline):
                break
            answers = self._plan_answers(request)
        deltas = {}
        for link, answer in answers.items():
            try:
                for read in answer.reads:
                    await read()
            except UnavailableError:
                continue
            delta = deltas[link] = answer.delta
            delta.has_more |= bool(delta.inputs and delta.inputs.has_more)
        return deltas

    async def _wait_for_commits(self, request: PollRequest, deadline: float) -> bool:
        """Return whether a link of `request` has changed by the monotonic time `deadline`."""
        if not await self._served.wait_for_change(request.links, deadline - time.monotonic()):
            return False
        if len(request.links) > 1:
            await asyncio.sleep(calls.COALESCING_SECONDS)
        return True

    def _plan_answers(self, request: PollRequest) -> dict[str, _Answer]:
        links = [link for link in request.links if link in self._served.links]
        random.shuffle(links)  # A link with a long backlog must not always take all the rows.
        answers, remaining_rows = {}, request.max_rows
        for link in links:
            served, poll = self._served.links[link], request.links[link]
            if not served.source.accepts_poll(poll, self._context.configuration):
                continue
            if (poll.entry_revision or 0) > served.entries.revision and not served.has_read_quorum:
                continue
            self._served.start_boundary_check(served)
            answer = self._plan_answer(served, poll, remaining_rows)
            remaining_rows -= answer.row_count
            # "Nothing new" may be false without a quorum: another node may own the link by now.
            if served.has_quorum or answer.has_content:
                answers[link] = answer
        return answers

    def _plan_answer(self, served: ServedLink, poll: LinkPoll, max_rows: int) -> _Answer:
        if poll.known_version == served.version:
            return _Answer(LinkDelta(is_unchanged=True))
        answer = _Answer(LinkDelta())
        delta = answer.delta = self._plan_rows(served, poll, max_rows, answer, is_input=False)
        if poll.input_positions:
            inputs = LinkPoll(poll.input_positions, poll.ending_inputs)
            delta.inputs = self._plan_rows(served, inputs, max_rows, answer, is_input=True)
            if poll.early_sequence is not None:
                records, delta.early_sequence = served.early.list_records(poll.early_sequence)
                delta.early_records = records and served.source.select_early_records(
                    records, inputs.positions, delta.inputs.blocks
                )
        delta.link_second, delta.version = served.estimate_second(), served.version
        delta.entry_revision = served.entries.revision
        if poll.entry_revision not in (None, delta.entry_revision):
            answer.reads.append(partial(self._read_changes, served, poll, delta))
        return answer

    def _plan_rows(
        self, served: ServedLink, poll: LinkPoll, max_rows: int, answer: _Answer, *, is_input: bool
    ) -> LinkDelta:
        """Return the cached rows after `poll.positions`, and add reads of the rest to `answer`."""
        if not poll.positions:
            return LinkDelta()
        sensors, is_radio = served.source.sensors, is_radio_link(served.owned.link)
        spans: list[EntrySpan] = []
        plans: list[SpanPlan] = []
        if served.entries.revision or not is_radio:
            positions = unpack_symbols([poll.positions])[: len(sensors)]
            if spans := served.get_entry_source().take_spans(positions):
                poll = replace(poll, positions=pack_symbols(positions))
        if is_radio:
            delta, plans, row_count = served.plan_poll(poll, max_rows)
            answer.row_count += row_count
        else:
            delta = plan_without_entries(sensors, positions, poll.superseded, is_input=is_input)
        if plans:
            answer.reads.append(partial(self._read_blocks, served.owned.link, plans, delta))
        if spans:
            source = served.get_entry_source()

            async def read_entries() -> None:
                entry_reader = await served.entries.create_reader(source.revision)
                read = partial(source.read_spans, entry_reader, spans, max_rows, is_input=is_input)
                part = await self._workers.run_function(read)
                delta.blocks, delta.entries = (
                    delta.blocks + part.blocks,
                    delta.entries + part.entries,
                )
                delta.has_more |= part.has_more or any(
                    each.sensor.address in poll.superseded for each in spans
                )

            answer.reads.append(read_entries)
            # The number of rows is not known before the read.
            answer.row_count += min(max_rows, max_rows // 4 + 1)
        return delta

    async def _read_blocks(self, link: str, plans: list[SpanPlan], delta: LinkDelta) -> None:
        store = self._context.store
        delta.blocks += await self._workers.run_function(reader.read_blocks, store, link, plans)

    async def _read_changes(self, served: ServedLink, poll: LinkPoll, delta: LinkDelta) -> None:
        # After a restore, the register's revision tells streams that any row may have changed.
        revision = min(poll.entry_revision or 0, delta.entry_revision)
        index = await served.entries.get_index()
        delta.changes = await self._workers.run_function(merge_changes, index, revision)
