"""The blocks that a link still needs, in the order in which they get airtime.

All sensors advance along one frontier: the block with the earliest end is next, whether it is
live, a retry or backlog. Each block therefore finds the same neighbours decoded as a live one
does. A sensor leaves the frontier only for a cause of its own, and then takes what is left.
"""

import enum
from bisect import bisect_left, insort
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from rokstad.collector import tuning
from rokstad.collector.coverage import UNBOUNDED, Series
from rokstad.collector.events import BlockId, Progress
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import BlockGrid

# A sensor can save up the airtime of this many block lengths.
_BURST_BLOCKS = 2
# Sensors off the frontier together earn this much of each second, or one equal share each.
_DEMOTED_US = 50_000
# An undecoded syndrome holds the frontier within its model's window for this many seconds.
_WINDOW_HOLD_SECONDS = 20


class Priority(enum.IntEnum):
    """The order in which sensors are served."""

    # An alarm waits for the block.
    URGENT = -1
    FRONTIER = 0
    # Behind the frontier, after an absence or an excess.
    RECOVERING = 1
    # Beyond its share of the airtime.
    EXCESSIVE = 2


class Candidate(NamedTuple):
    """A block that needs a grant."""

    priority: Priority
    block: BlockId


@dataclass(slots=True)
class _Request:
    """A block that has been granted. It `is_held` while the receiver works on it."""

    opened_second: int
    progress: Progress = None
    slot_count: int = 0
    is_held: bool = False
    needs_model: bool = False
    # Whether the rest of its message exceeds what the sensor can afford.
    is_excessive: bool = False


@dataclass(slots=True)
class _Source:
    """One sensor's open requests and its balance of airtime."""

    balance_second: int
    balance_us: float = float("inf")
    requests: dict[BlockId, _Request] = field(default_factory=dict)
    max_span: int = 1


class BlockDemand:
    """`sampled_until` maps each sensor that has stopped sampling to the end of its series.

    A series whose start is unknown is first requested at `origin`, unless that is None. A model
    predicts blocks that start at most `window_seconds` before the newest one ends.
    """

    def __init__(
        self,
        grid: BlockGrid,
        series: Sequence[Series],
        allows_long_blocks: Callable[[int], bool],
        window_seconds: int,
        origin: int | None,
        second: int,
    ) -> None:
        self.sampled_until: dict[int, int] = {}
        self.urgent_starts: Mapping[int, int] = {}
        self.origin = origin
        # A superset of the sensors that have an unknown block.
        self.addresses = set(range(len(series)))
        self._grid, self._series, self._window_seconds = grid, series, window_seconds
        self._allows_long_blocks = allows_long_blocks
        self._sources = [_Source(second) for _ in series]
        self._demoted: set[int] = set()
        self._share_us = MICROSECONDS / len(series)
        # The sorted starts of undecoded syndromes: on the frontier, and off it.
        self._window_starts: tuple[list[int], list[int]] = ([], [])

    def is_on_frontier(self, address: int) -> bool:
        """Return whether the sensor is served first."""
        return address not in self._demoted

    def set_max_span(self, address: int, max_span: int) -> None:
        """Let one request cover up to `max_span` blocks, which is a power of two."""
        self._sources[address].max_span = max_span

    def demote_sensor(self, address: int) -> None:
        """Serve the sensor after the others, until it has caught up with them."""
        self._demoted.add(address)

    def get_live_block(self, address: int, end: int) -> BlockId | None:
        """Return the block of a periodic slot, unless it is known or has been requested."""
        start = end - self._grid.block_length
        is_open = any(each.start < end <= each.end for each in self._sources[address].requests)
        if is_open or not self._series[address].find_unknown(start, end):
            return None
        return BlockId(end, address, start)

    def list_candidates(
        self,
        second: int,
        horizon: int,
        excluded: Container[int],
        present_count: int,
        lag_seconds: int,
    ) -> list[Candidate]:
        """Return the retries, and each sensor's next block if it ends by `horizon`."""
        self._share_us = MICROSECONDS / max(present_count, 1)
        blocks: list[BlockId] = []
        self._window_starts, positions = ([], []), {}
        for address in [each for each in self.addresses if each not in excluded]:
            requests = self._sources[address].requests
            for block, request in requests.items():
                if not (request.slot_count or request.is_held):
                    blocks.append(block)
                if request.needs_model and second - request.opened_second < _WINDOW_HOLD_SECONDS:
                    self.hold_window(block)
            if following := self.find_next_block(address, -UNBOUNDED, second, horizon):
                blocks.append(following)
                positions[address] = following.end
            elif not requests and self._series[address].start is not None:
                self.addresses.remove(address)
        # While most sensors are current, the backlog of a few does not move the frontier back.
        if 2 * sum(each not in excluded for each in self.addresses) < present_count:
            oldest = second - _BURST_BLOCKS * self._grid.block_length
            self._demoted.update(address for address, end in positions.items() if end < oldest)
        ends = (end for address, end in positions.items() if address not in self._demoted)
        frontier, priorities = min([second, *ends]), {}
        for address in [each for each in self._demoted if each not in excluded]:
            if self._update_balance(address, second) < 0:
                priorities[address] = Priority.EXCESSIVE
            elif positions.get(address, frontier) >= frontier and not any(
                request.is_excessive for request in self._sources[address].requests.values()
            ):
                self._demoted.remove(address)
            # A frontier that is late itself leaves nothing, so the others then get their share.
            elif lag_seconds <= self._grid.block_length // 2:
                priorities[address] = Priority.RECOVERING
        for address, start in self.urgent_starts.items():
            urgent = address in positions and self.find_next_block(address, start, second, horizon)
            if urgent and urgent.end > positions[address]:
                blocks.append(urgent)
        return [
            Candidate(Priority.URGENT, each)
            if each.end > self.urgent_starts.get(each.address, UNBOUNDED)
            else Candidate(priorities.get(each.address, Priority.FRONTIER), each)
            for each in blocks
        ]

    def find_next_block(
        self, address: int, first: int, second: int, horizon: int
    ) -> BlockId | None:
        """Return the sensor's next unrequested block from `first` on, if it ends by `horizon`.

        Blocks that ended before `second` are merged, under one tag. Their ends stay staggered.
        """
        series, source, length = (
            self._series[address],
            self._sources[address],
            self._grid.block_length,
        )
        if series.start is not None:
            first = max(first, series.start)
        elif self.origin is None or series.known or source.requests or first > self.origin:
            return None
        else:
            first = self.origin
        first, limit = series.find_next_unknown(first), second
        for other in sorted(source.requests):
            if first < other.start:
                limit = min(limit, other.start)
            elif first < other.end:
                first = series.find_next_unknown(other.end)
        start, sampled_until = (
            self._grid.get_boundary(address, first),
            self.sampled_until.get(address),
        )
        if start + length > horizon or (sampled_until is not None and first >= sampled_until):
            return None
        end, span = start + length, source.max_span if self._allows_long_blocks(address) else 1
        while span > 1:
            merged_end = end + length * (-sum(divmod(end, length)) % span)
            is_sampled = sampled_until is None or merged_end <= sampled_until
            if (
                merged_end <= limit
                and is_sampled
                and series.find_unknown(merged_end - 2, merged_end)
            ):
                return BlockId(merged_end, address, start)
            span //= 2
        return BlockId(end, address, start)

    def is_beyond_window(self, block: BlockId) -> bool:
        """Return whether a new `block` would move its model past a syndrome that is undecoded."""
        if block in self._sources[block.address].requests:
            return False
        starts = self._window_starts[block.address in self._demoted]
        oldest = block.end - self._window_seconds
        return bisect_left(starts, oldest - self._window_seconds) < bisect_left(starts, oldest)

    def hold_window(self, block: BlockId) -> None:
        """Note that the frame that is being planned has a syndrome for `block`."""
        insort(self._window_starts[block.address in self._demoted], block.start)

    def get_progress(self, block: BlockId) -> Progress:
        """Return what has arrived for `block`."""
        request = self._sources[block.address].requests.get(block)
        return request.progress if request else None

    def record_grant(self, block: BlockId, cell_us: int, second: int, *, needs_model: bool) -> None:
        """Note a slot for `block`, and charge its airtime to the sensor."""
        source = self._sources[block.address]
        request = source.requests.setdefault(block, _Request(second))
        request.slot_count += 1
        request.needs_model = needs_model
        source.balance_us = self._update_balance(block.address, second) - cell_us
        if source.balance_us < 0:
            self._demoted.add(block.address)

    def record_slot(
        self, block: BlockId, second: int, *, is_granted: bool, is_answered: bool
    ) -> bool:
        """Note that a slot for `block` is over. Return whether the block is still needed."""
        requests = self._sources[block.address].requests
        if is_answered and not is_granted:
            requests[block] = _Request(second)
        if request := requests.get(block):
            request.slot_count = max(request.slot_count - is_granted, 0)
            request.is_held |= is_answered
        return request is not None

    def record_progress(self, block: BlockId, progress: Progress, missing_us: int) -> None:
        """Note that `block` needs more packets, which take at least `missing_us` of airtime."""
        if request := self._sources[block.address].requests.get(block):
            request.progress, request.is_held = progress, False
            self.addresses.add(block.address)
            request.is_excessive |= missing_us > max(self._sources[block.address].balance_us, 0)
            if request.is_excessive:
                self._demoted.add(block.address)

    def close_request(self, block: BlockId) -> None:
        """Forget `block`. Any second of it that is still unknown is requested again."""
        self._sources[block.address].requests.pop(block, None)

    def _update_balance(self, address: int, second: int) -> float:
        source, rate_us = self._sources[address], tuning.MAX_AIRTIME_SHARES * self._share_us
        limit_us = _BURST_BLOCKS * self._grid.block_length * rate_us
        if address in self._demoted:
            rate_us = max(self._share_us, _DEMOTED_US / len(self._demoted))
        balance_us = max(source.balance_us, -2 * limit_us)
        source.balance_us = min(balance_us + (second - source.balance_second) * rate_us, limit_us)
        source.balance_second = second
        return source.balance_us
