"""Fills a frame with the blocks that are next in order."""

import heapq
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from rokstad.collector.demand import BlockDemand, Candidate
from rokstad.collector.events import BlockId, MessageProgress, SyndromeProgress
from rokstad.collector.frames import FrameBuilder
from rokstad.collector.grants import FrameContext
from rokstad.protocol.grants import Grant, GrantKind, Terms, get_min_size
from rokstad.protocol.schedule import SlotPlan
from rokstad.protocol.uplink import SERIES_ID_BYTES

# The kinds of grant whose answers only a model can decode.
MODEL_KINDS = (GrantKind.SYNDROME, GrantKind.ADAPTIVE_SYNDROME, GrantKind.INCREMENT)
# A frame is full once this many blocks did not fit.
_MAX_UNPLACED_BLOCKS = 6
# A fragment that leaves a rest has at least this many bytes, and twice the packet overhead more.
_MIN_FRAGMENT_BYTES = 12


class GrantSizer(Protocol):
    """What the scheduler asks of the rate controller."""

    def plan_grant(
        self, block: BlockId, progress: SyndromeProgress | None, context: FrameContext
    ) -> Grant:
        """Return the next grant of `block`, at its preferred size."""

    def allows_long_blocks(self, address: int) -> bool:
        """Return whether several of the sensor's blocks may be coded as one."""

    def get_report_tag_bits(self) -> int:
        """Return the tag length for a report."""


@dataclass(frozen=True)
class BlockPlacer:
    """Adds blocks to the frame of `builder`. `needs_grant` is false for one that has a slot."""

    builder: FrameBuilder
    plan: SlotPlan
    demand: BlockDemand
    sizer: GrantSizer
    context: FrameContext
    needs_grant: Callable[[BlockId], bool]
    block_length: int

    def add_blocks(self, heap: list[Candidate]) -> list[BlockId]:
        """Grant blocks by priority and end. Return those that did not fit."""
        heapq.heapify(heap)
        queued = {each.block for each in heap}
        second, unplaced = self.context.second, []
        horizon = second + self.builder.second_count
        while heap:
            priority, block = heapq.heappop(heap)
            if block.end > horizon or self.demand.is_beyond_window(block):
                continue
            if not self._add_block(block):
                unplaced.append(block)
                is_full = sum(each.end < horizon - 1 for each in unplaced) >= _MAX_UNPLACED_BLOCKS
                if self.builder.is_beacon_full or is_full:
                    return unplaced + [each.block for each in heap]
                continue
            following = self.demand.find_next_block(block.address, block.end, second - 1, horizon)
            if following and following not in queued and self.needs_grant(following):
                queued.add(following)
                heapq.heappush(heap, Candidate(priority, following))
        return unplaced

    def _add_block(self, block: BlockId) -> bool:
        progress = self.demand.get_progress(block)
        if isinstance(progress, MessageProgress):
            return self._add_fragments(block, progress)
        grant = self.sizer.plan_grant(block, progress, self.context)
        # A packet that few seconds can hold is cut, and increments or fragments complete it.
        cut_size = self.plan.airtime.get_capacity(self.plan.get_free_airtime()[1] * 2 // 3)
        if grant.size > cut_size:
            min_size = get_min_size(grant.terms) + SERIES_ID_BYTES
            size = max(self.builder.get_max_size(block.end), cut_size, min_size)
            grant = replace(grant, size=min(grant.size, size))
        if (is_placed := self.builder.add_grant(grant)) and grant.terms.kind in MODEL_KINDS:
            self.demand.hold_window(block)
        return is_placed

    def _add_fragments(self, block: BlockId, progress: MessageProgress) -> bool:
        terms = Terms(GrantKind.FRAGMENT, (block.end - block.start) // self.block_length)
        airtime = self.plan.airtime
        min_size = 2 * airtime.budget.packet_overhead_bytes + _MIN_FRAGMENT_BYTES
        min_size = min(min_size, max(airtime.get_capacity(self.plan.get_free_airtime()[1]) // 2, 1))
        for offset, end in progress.missing:
            while offset < end:
                size = min(end - offset, self.builder.get_max_size(block.end))
                grant = Grant(block.address, block.end, terms, size, offset)
                if size < min(end - offset, min_size) or not self.builder.add_grant(grant):
                    return False
                offset += size
        return True
