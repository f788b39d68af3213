"""Serves the queue of requests, as far as one frame has room."""

import heapq
from collections import defaultdict
from collections.abc import Iterable
from typing import Protocol

from msgspec.structs import replace

from rokstad.collector.events import BlockId, MessageProgress, SyndromeProgress, get_block_id
from rokstad.collector.frames import FrameBuilder, PlannedFrame
from rokstad.collector.grants import FrameContext
from rokstad.collector.load import HEADER_BYTES
from rokstad.collector.requests import Need, Request, RequestFinder
from rokstad.collector.sensor_table import SensorRow
from rokstad.protocol.beacon import Admission
from rokstad.protocol.grants import (
    BLOCK_KINDS,
    STREAM_KINDS,
    TRAILER_KINDS,
    Grant,
    GrantKind,
    Terms,
    get_min_size,
    get_selector,
)
from rokstad.protocol.reports import INTRODUCTION_BYTES, MAX_BODY_BITS
from rokstad.protocol.schedule import RETRY_SECONDS

# A frame is full for a need once this many of its requests did not fit.
_MAX_REFUSALS = 6
# A fragment that leaves a rest has at least this many bytes, and twice the packet overhead more.
_MIN_FRAGMENT_BYTES = 12
# A truncated message takes at least this many times the airtime of a packet without a body.
_MIN_TRUNCATED_CELLS = 3.5
# The bits of the body of a newest reading that is a small index, and of any.
_NEWEST_BITS = (24, 104)
# The usual sizes of a command and of an admission.
_COMMAND_BYTES, _ADMISSION_BYTES = 10, 5


class GrantSizer(Protocol):
    """What the scheduler asks of the rate controller."""

    def plan_grant(
        self, block: BlockId, progress: SyndromeProgress | None, context: FrameContext,
        *, is_urgent: bool,
    ) -> Grant:  # fmt: skip
        """Return the next grant of `block`, at its preferred size."""

    def allows_long_blocks(self, address: int) -> bool:
        """Return whether the sensor's blocks may go beyond its next boundary."""

    def allows_trailer(self, address: int) -> bool:
        """Return whether a trailer can state the sensor's readings."""

    def get_report_tag_bits(self) -> int:
        """Return the tag length for a report."""


class FrameService:
    """Turns requests into the contents of `builder`. `credits_us` has each need's airtime.

    A need goes before the frontier's blocks while it has credit, and otherwise after them.
    Weak sensors get no more than their credit unless it `serves_weak`.
    """

    def __init__(
        self, builder: FrameBuilder, finder: RequestFinder, sizer: GrantSizer,
        context: FrameContext, credits_us: dict[Need, float], *, serves_weak: bool,
    ) -> None:  # fmt: skip
        self._builder, self._finder, self._airtime = builder, finder, finder.airtime
        self._sizer, self._context, self._credits_us = sizer, context, credits_us
        self._serves_weak = serves_weak
        # By address: the airtime in this frame.
        self._granted_us: dict[int, int] = defaultdict(int)
        self._blocks: dict[int, list[BlockId]] = {}
        # The blocks of the frontier. The final frame may lack some of the served ones.
        self._served_blocks: set[BlockId] = set()
        self._refused_ends: list[int] = []
        # The sensors whose duty cycle allows no further block in this frame.
        self._exhausted: set[int] = set()
        # Whether a request other than a call was due, and did not fit.
        self.has_overflowed = False

    def serve_requests(self, requests: Iterable[Request]) -> None:
        """Add as many of `requests` as fit, and the blocks that follow theirs."""
        finder, refusals = self._finder, defaultdict[Need, int](int)
        queue = [
            (int(each.need is Need.BLOCK), each[:4], at, each) for at, each in enumerate(requests)
        ]
        heapq.heapify(queue)
        while queue:
            tier, key, index, request = heapq.heappop(queue)
            need, row = request.need, finder.table.rows[request.address]
            if not tier and self._credits_us[need] <= 0:
                if self._serves_weak or not row.is_weak:
                    heapq.heappush(queue, (2, key, index, request))
                continue
            earlier_us = self._granted_us[row.address]
            if request.block and not self._is_servable(row, request.block):
                continue
            if refusals[need] >= _MAX_REFUSALS or not self._serve_request(row, request):
                if row.address in self._exhausted:
                    continue
                refusals[need] += request.boundary < finder.horizon - 1 or not request.block
                is_due = request.ready_second <= finder.second
                self.has_overflowed |= is_due and need not in (
                    Need.CALL,
                    Need.WEAK_PATH,
                    Need.PROBE,
                )
                if need is Need.BLOCK:
                    self._refused_ends.append(request.boundary)
                continue
            if need is Need.BLOCK and request.block:
                self._served_blocks.add(request.block)
            if not tier:
                self._credits_us[need] -= self._granted_us[row.address] - earlier_us
            if request.block and request.block not in row.blocks:
                following = finder.find_block_request(row, self._blocks[row.address][-1].end)
                if following:
                    tier = int(following.need is Need.BLOCK)
                    heapq.heappush(queue, (tier, following[:4], index, following))

    def list_lags(self, frame: PlannedFrame) -> list[int]:
        """Return for how long each block of the frontier that `frame` lacks has been due."""
        granted = set(map(get_block_id, frame.beacon.grants))
        ends = self._refused_ends + [block.end for block in self._served_blocks - granted]
        return [self._finder.second - end for end in ends]

    def _is_servable(self, row: SensorRow, block: BlockId) -> bool:
        """Return whether `block` is still needed, and within its sensor's duty cycle."""
        granted = self._blocks.get(row.address, ())
        return row.address not in self._exhausted and (
            not granted
            or block in row.blocks
            or not any(each.start <= block.start < each.end for each in granted)
        )

    def _serve_request(self, row: SensorRow, request: Request) -> bool:
        if request.block:
            return self._add_block(row, request.block, is_urgent=request.need is Need.URGENT_BLOCK)
        grant = self._create_report(row, request.kind) if request.kind else request.grant
        if request.announcement:
            builder = self._builder
            has_room = (
                not grant
                or grant.size + _COMMAND_BYTES <= builder.get_max_size(0)
                or grant.size + _COMMAND_BYTES > self._airtime.get_capacity(builder.max_cell_us)
            )
            if not (has_room and builder.add_announcement(request.announcement)):
                return False
            size = _ADMISSION_BYTES if type(request.announcement) is Admission else _COMMAND_BYTES
            size *= builder.beacon.copy_count
            self._granted_us[row.address] += self._airtime.get_cell(size) - self._airtime.get_cell(
                0
            )
        return not grant or self._add_grant(grant)

    def _create_report(self, row: SensorRow, kind: GrantKind) -> Grant:
        if kind == GrantKind.CALL:
            return Grant(row.address, Terms(kind), 1)
        terms, body_bits = Terms(kind, self._sizer.get_report_tag_bits()), MAX_BODY_BITS
        if kind == GrantKind.ENVELOPE:
            planner, second = self._finder.envelopes, self._finder.second
            return planner.create_grant(row, second, terms.tag_bits, self._airtime.max_size)
        if kind == GrantKind.NEWEST_REPORT:
            body_bits = _NEWEST_BITS[row.has_long_readings]
        size = min((terms.tag_bits + body_bits + 7) // 8, self._airtime.max_size)
        offset = row.stream_depth if kind in STREAM_KINDS else 0
        if kind == GrantKind.BOUNDS_REPORT:
            offset = get_selector(row.rate.stream_id)
        return Grant(row.address, terms, size, offset=offset)

    def _add_grant(self, grant: Grant) -> bool:
        duty = self._finder.table.rows[grant.address].duty
        total_us = self._granted_us[grant.address] + self._airtime.get_duration(grant.size)
        if grant.terms.kind in BLOCK_KINDS and not duty.covers_packet(
            self._context.second, total_us
        ):
            self._exhausted.add(grant.address)
            return False
        is_added = self._builder.add_grant(grant)
        self._granted_us[grant.address] += is_added * self._airtime.get_cell(grant.size)
        return is_added

    def _add_block(self, row: SensorRow, block: BlockId, *, is_urgent: bool) -> bool:
        builder, state = self._builder, row.blocks.get(block)
        if is_urgent and state is None:
            block = self._extend_block(row, block)
        progress = state.progress if state else None
        if isinstance(progress, MessageProgress):
            return self._add_fragments(block, progress)
        if (
            not builder.has_room(1 if progress else HEADER_BYTES + 2)
            or block.end > self._finder.horizon
        ):
            return False
        grant = self._sizer.plan_grant(block, progress, self._context, is_urgent=is_urgent)
        if grant.terms.kind in TRAILER_KINDS and self._needs_trailer(row, block):
            terms = grant.terms._replace(has_trailer=True)
            grant = replace(grant, terms=terms, size=max(grant.size + 1, get_min_size(terms)))
        # A packet that few seconds can hold is cut, and increments or fragments complete it.
        if grant.size > (cut_size := self._airtime.get_capacity(builder.max_cell_us * 2 // 3)):
            min_size = get_min_size(grant.terms) + INTRODUCTION_BYTES
            size = max(builder.get_max_size(block.end), cut_size, min_size)
            grant = replace(grant, size=min(grant.size, size))
        if is_added := self._add_grant(grant) or self._add_truncated_message(grant):
            self._blocks.setdefault(row.address, []).append(block)
        return is_added

    def _add_truncated_message(self, grant: Grant) -> bool:
        """Let a backlog's message take a large rest of a second. A fragment will complete it."""
        if not (self._finder.sweep.is_active and grant.terms.kind == GrantKind.CONTINUATION):
            return False
        # The beacon grows with the grant.
        size, get_cell = self._builder.get_max_size(grant.end) - 2, self._airtime.get_cell
        is_large = get_cell(size) > _MIN_TRUNCATED_CELLS * get_cell(HEADER_BYTES)
        return is_large and size < grant.size and self._add_grant(replace(grant, size=size))

    def _needs_trailer(self, row: SensorRow, block: BlockId) -> bool:
        """Return whether the newest reading could be too old before the sensor's next block."""
        second, length = self._context.second, self._finder.grid.block_length
        sweep = self._finder.sweep
        interval = min(sweep.length, sweep.round_seconds) if sweep.is_active else length
        return (
            self._sizer.allows_trailer(row.address)
            and second - block.end + interval >= self._finder.newest_interval
            and second - row.series.known_end >= length // 2
            and second - block.end >= length // 8
        )

    def _extend_block(self, row: SensorRow, block: BlockId) -> BlockId:
        """Let an urgent block reach the present."""
        finder = self._finder
        end = self._builder.find_second(HEADER_BYTES + round(row.body_size))
        end = min(end, block.start + finder.grid.block_length)
        if end <= block.end + RETRY_SECONDS or row.sampled_until is not None:
            return block
        later_starts = (each.start for each in self._blocks.get(row.address, ()))
        return finder.create_block(
            row, block.start, min([end, *(at for at in later_starts if at > block.start)])
        )

    def _add_fragments(self, block: BlockId, progress: MessageProgress) -> bool:
        builder, airtime = self._builder, self._airtime
        terms = Terms(GrantKind.FRAGMENT, parameter=progress.is_continuation)
        min_size = 2 * airtime.budget.packet_overhead_bytes + _MIN_FRAGMENT_BYTES
        min_size = min(min_size, max(airtime.get_capacity(builder.max_cell_us) // 2, 1))
        for offset, end in progress.missing:
            while offset < end:
                size = min(end - offset, builder.get_max_size(block.end))
                grant = Grant(block.address, terms, size, block.start, block.end, offset)
                if size < min(end - offset, min_size) or not self._add_grant(grant):
                    return False
                offset += size
        return True
