"""What a link's sensors are to be asked for: the difference of desired and confirmed state.

No request is stored. Each frame derives them from the table, so one that got no answer recurs.
"""

import enum
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from rokstad.collector import tuning
from rokstad.collector.coverage import UNBOUNDED
from rokstad.collector.envelopes import EnvelopePlanner
from rokstad.collector.events import BlockId, MessageProgress
from rokstad.collector.rate_table import RateState
from rokstad.collector.sensor_table import Presence, SensorRow, SensorTable
from rokstad.collector.sweep import Sweep
from rokstad.protocol.beacon import (
    ADMISSION_BITS,
    Admission,
    AlertAcknowledgement,
    Announcement,
    RateCommand,
)
from rokstad.protocol.grants import Grant, GrantKind
from rokstad.protocol.rates import INITIAL_RATE
from rokstad.protocol.reports import NEVER_SAMPLED
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, BlockGrid

# A sensor whose next request starts more block lengths than this before the frontier is behind.
_FRONTIER_BLOCKS = tuning.FRONTIER_BLOCKS + 2
# However long a round takes, newest readings are requested as if it took this many block lengths.
_MAX_ROUND_BLOCKS = 5
# Of this many attempts at a stream report, one is an identity report.
_IDENTITY_PERIOD = 3
# A sensor with a partly received block is called after this many empty slots.
_IGNORED_RETRY_SLOTS = 3
# An urgent block has at least this many seconds.
_MIN_URGENT_SECONDS = 4


class Need(enum.IntEnum):
    """What a request is for, in the order of service."""

    ALERT_ACKNOWLEDGEMENT = enum.auto()
    # An alarm waits for the block.
    URGENT_BLOCK = enum.auto()
    REPORT = enum.auto()
    CALL = enum.auto()
    ENVELOPE = enum.auto()
    NEWEST_READING = enum.auto()
    # A command that changes limits, or that a stopped sensor waits for.
    SETUP = enum.auto()
    # An admission without which a device takes no acknowledgement.
    ADMISSION = enum.auto()
    COMMAND = enum.auto()
    # Any need from REPORT on, of a sensor that needs many attempts per answer.
    WEAK_PATH = enum.auto()
    # A report or block of a device that supplies no series.
    SECOND_DEVICE = enum.auto()
    # A block or a retry near the frontier, which most sensors have reached.
    BLOCK = enum.auto()
    # A block of a sensor that is behind the frontier.
    BACKLOG = enum.auto()
    # A block of a sensor that will probably not answer, or that is weak.
    PROBE = enum.auto()
    # A block of a sensor beyond its share of the airtime.
    EXCESS = enum.auto()
    # A block from before the installation. It is the oldest, and must not delay the series.
    PRE_INSTALLATION = enum.auto()


class Request(NamedTuple):
    """It could be served from `ready_second` on, and forces a beacon at `deadline`.

    Requests sort by need, then oldest first, then in the order of the sensors' boundaries.
    """

    need: Need
    ready_second: int
    boundary: int
    address: int
    deadline: int
    block: BlockId | None = None
    kind: GrantKind | None = None
    announcement: Announcement | None = None
    grant: Grant | None = None


def _may_ignore_retries(row: SensorRow) -> bool:
    """A device that has lost its admission answers a call, but no increment or fragment."""
    return row.miss_count >= _IGNORED_RETRY_SLOTS and any(
        state.progress for state in row.blocks.values()
    )


@dataclass(slots=True)
class RequestFinder:
    """Derives the requests of one frame, whose blocks can end up to `horizon`.

    `second` is the present tick, `frontier` the time up to which a quarter of the sensors are
    decoded, and `origin` where a series probably starts. `get_max_length` returns the seconds that
    suit one packet of a sensor.
    """

    table: SensorTable
    grid: BlockGrid
    airtime: Airtime
    second: int
    horizon: int
    frontier: int
    origin: int | None
    sweep: Sweep
    wait_seconds: int
    newest_interval: float
    urgent_starts: Mapping[int, int]
    get_max_length: Callable[[SensorRow], int]
    allows_trailer: Callable[[int], bool]
    has_standing_grant: Callable[[SensorRow, int], bool]
    envelopes: EnvelopePlanner

    def iterate_requests(self, row: SensorRow) -> Iterator[Request]:
        """Yield all requests of a sensor, including some that are not ready."""
        if row.alert_second is not None and row.series.is_durable(row.alert_second):
            item = AlertAcknowledgement(row.address, row.alert_second)
            yield self._create_request(Need.ALERT_ACKNOWLEDGEMENT, row)._replace(announcement=item)
        if row.needs_admission and self._may_admit(row):
            yield self._create_admission(row)
        if kind := self._choose_report(row):
            yield self._create_request(Need.REPORT, row, kind)
        # A device that sends no blocks shows by a call that it needs an admission.
        if row.presence is Presence.ABSENT or self._has_ended(row) or _may_ignore_retries(row):
            yield self._create_call(row)
        # A restarted device would answer with its report again.
        is_restarting = row.is_restarting and not row.rate.durable_stream_id
        if not row.is_reachable or row.is_identifying or is_restarting:
            return
        if row.rate.command:
            yield self._create_command(row, row.rate.command)
        if row.resume_second > self.second:
            yield self._create_request(Need.CALL, row, GrantKind.CALL, row.resume_second + 1)
            return
        yield from (requests := list(self._iterate_block_requests(row)))
        series = row.series
        needs_newest = (
            self.second - row.newest_second >= self.newest_interval
            and self.second - series.known_end >= self.newest_interval
            and self.second - series.known_end >= self._get_trailer_interval(row, requests)
            and row.sampled_until is None
            and row.presence is Presence.PRESENT
            and row.rate.stream_id
            and self.second < series.valid_until
        )
        if needs_newest and self.envelopes.detector.is_shaking:
            self.envelopes.order_envelope(row.address, self.second)
        elif row.is_behind:
            self.envelopes.order_backlog(row)
        if self.envelopes.find_range(row, self.second):
            # In the order of the blocks, so that each newest reading lasts for one round of them.
            request = self._create_request(Need.ENVELOPE, row, GrantKind.ENVELOPE)
            yield request._replace(boundary=self.grid.get_boundary(row.address, self.frontier))
        elif needs_newest:
            yield self._create_request(Need.NEWEST_READING, row, GrantKind.NEWEST_REPORT)

    def _get_trailer_interval(self, row: SensorRow, requests: Sequence[Request]) -> float:
        """Return the age up to which the sensor's blocks are expected to bring a newest reading."""
        has_turn = bool(requests or row.blocks or self.sweep.is_active)
        has_turn &= all(each.need <= Need.BLOCK for each in requests)
        if not (has_turn and self.allows_trailer(row.address)):
            return 0
        length = self.grid.block_length
        round_seconds = min(self.sweep.round_seconds, _MAX_ROUND_BLOCKS * length)
        return self.sweep.round_factor * tuning.TRAILER_TIMEOUT_ROUNDS * round_seconds

    def find_block_request(self, row: SensorRow, first: int) -> Request | None:
        """Return the request for the sensor's next seconds from `first` on, if they are due.

        They end at its next boundary, or in a backlog where the sweep says.
        """
        series, length = row.series, self.grid.block_length
        if series.start is not None:
            # Another flash may have stored the series, so its stream report comes first.
            if not row.rate.stream_id:
                return None
            start = self._find_unrequested(row, max(first, series.start))
        elif (origin := self._estimate_start(row)) is None or row.blocks or first > origin:
            return None
        else:
            start = self.grid.get_boundary(row.address, origin)
        if start >= (UNBOUNDED if row.sampled_until is None else row.sampled_until):
            return None
        end = self._choose_end(row, start)
        if (urgent_start := self.urgent_starts.get(row.address, UNBOUNDED)) <= start:
            end = min(end, start + max(start - urgent_start, _MIN_URGENT_SECONDS))
        if end > self.second and (end > self.horizon or self.has_standing_grant(row, end)):
            return None
        block = self.create_block(row, start, end)
        return self._create_block_request(row, block, max(end, start + length))

    def create_block(self, row: SensorRow, start: int, end: int) -> BlockId:
        """Return the block from `start` to the last second before `end` that is still needed."""
        if row.series.start is not None:
            for limit in (row.series.valid_from, *[other.start for other in row.blocks]):
                end = limit if start < limit < end else end
            end = row.series.find_unknown(start, end)[-1][1]
        return BlockId(end, row.address, start)

    def _choose_end(self, row: SensorRow, start: int) -> int:
        """Return the sensor's next boundary after `start`, or a later end in a backlog."""
        sweep, length = self.sweep, self.grid.block_length
        boundary = self.grid.get_boundary(row.address, start) + length
        if not sweep.is_active and boundary >= self.frontier - length:
            return boundary
        if (max_length := self.get_max_length(row)) <= length:
            return boundary
        end = sweep.find_end(row.address, start)
        if not sweep.is_active and end > self.frontier - 2 * length:
            end = max(self.grid.get_boundary(row.address, self.frontier - 1), boundary + length)
        return start + (end - start) // math.ceil((end - start) / max_length)

    def _iterate_block_requests(self, row: SensorRow) -> Iterator[Request]:
        """Yield the retries, and the next seconds of the oldest gap, and the urgent ones."""
        row.is_behind = self._is_behind(row)
        for block, state in row.blocks.items():
            if not (state.slot_count or state.is_held):
                ready_second = min(block.end, block.start + self.grid.block_length)
                yield self._create_block_request(row, block, ready_second)
        series = row.series
        if request := self.find_block_request(row, series.valid_from):
            yield request
        # Urgent seconds do not wait until the block before them is due.
        first = self.urgent_starts.get(row.address)
        if (
            first is not None
            and not (request and request.block and first < request.block.end)
            and (urgent := self.find_block_request(row, first))
        ):
            yield urgent
        # Samples from before the installation have their own request, so that they delay no stream.
        if series.start is not None and series.start < series.valid_from:
            request = self.find_block_request(row, series.start)
            if request and request.block and request.block.start < series.valid_from:
                yield request

    def _estimate_start(self, row: SensorRow) -> int | None:
        """Return a second whose block probably shows the start, or None if that needs a report."""
        series, origin = row.series, self.origin
        if origin is None or series.known or series.valid_from > -UNBOUNDED:
            return None
        return origin if series.find_next_unknown(origin) == origin else None

    def _is_behind(self, row: SensorRow) -> bool:
        """A retry does not put a sensor behind, but a backlog lasts until it is decoded."""
        if row.series.start is None:
            return False
        start = row.series.installed_start
        if row.is_behind:
            first, block_count = row.series.find_next_unknown(start), tuning.FRONTIER_BLOCKS
        else:
            first, block_count = self._find_unrequested(row, start), _FRONTIER_BLOCKS
        is_sampled = row.sampled_until is None or first < row.sampled_until
        return is_sampled and first < self.frontier - block_count * self.grid.block_length

    def _find_unrequested(self, row: SensorRow, first: int) -> int:
        first = row.series.find_next_unknown(first)
        for other in sorted(row.blocks) if row.blocks else ():
            if other.start <= first < other.end:
                first = row.series.find_next_unknown(other.end)
        return first

    def _create_block_request(self, row: SensorRow, block: BlockId, ready_second: int) -> Request:
        state, missing_us, need = row.blocks.get(block), 0, Need.BLOCK
        if state and isinstance(state.progress, MessageProgress):
            missing_us = sum(self.airtime.get_cell(end - at) for at, end in state.progress.missing)
        # A share of its own would let a sensor run ahead, and move the model past all others.
        is_ahead = block.start >= self.frontier
        if block.end > self.urgent_starts.get(row.address, UNBOUNDED):
            need = Need.URGENT_BLOCK
        elif block.end <= row.series.valid_from:
            need = Need.PRE_INSTALLATION
        elif not (is_ahead or self.table.can_afford(row, missing_us, self.second)):
            need = Need.EXCESS
        elif (row.is_weak and not is_ahead) or self.table.is_unlikely_to_answer(row):
            need = Need.PROBE
        elif row.is_behind and not is_ahead:
            need = Need.BACKLOG
        # A lost packet's retry is rarely the last chance of a punctual block, so it waits longest.
        wait_seconds = self.wait_seconds
        if need is Need.URGENT_BLOCK or not self.has_standing_grant(row, block.end):
            wait_seconds = min(wait_seconds // 2, BEACON_PERIOD_SECONDS) - BEACON_PERIOD_SECONDS
        elif state and state.progress:
            wait_seconds //= 2
        return Request(need, ready_second, block.end, row.address, block.end + wait_seconds, block)

    def _choose_report(self, row: SensorRow) -> GrantKind | None:
        if row.awaits_stream or row.awaits_branch:
            return None
        if row.stream_attempts:
            # Two devices that are not admitted would collide, and an admitted one would not answer.
            is_shared = row.stream_attempts % (_IDENTITY_PERIOD - row.has_second_device) == 0
            return GrantKind.IDENTITY_REPORT if is_shared else GrantKind.STREAM_REPORT
        kind = self._choose_state_report(row)
        if row.needed_report != GrantKind.IDENTITY_REPORT:
            return kind
        # A second device renews the suspicion forever, so the two reports take turns.
        kinds = filter(None, (GrantKind.IDENTITY_REPORT, kind))
        return min(kinds, key=lambda each: row.answer_seconds.get(each, -UNBOUNDED))

    def _choose_state_report(self, row: SensorRow) -> GrantKind | None:
        series, has_stopped = row.series, row.sampled_until is not None
        if not row.is_reachable or row.sampled_until == NEVER_SAMPLED:
            return None
        lacks_start = series.start is None and (has_stopped or self._estimate_start(row) is None)
        # Without further blocks, nothing else shows whether it took an earlier owner's command.
        has_ended = self._has_ended(row)
        needs_rate = row.rate.is_doubted or (has_ended and row.rate.state is RateState.INHERITED)
        if not row.rate.stream_id and row.has_second_device:
            # No admission can displace that device, so it would answer every stream report.
            last_second = row.answer_seconds.get(GrantKind.IDENTITY_REPORT, -UNBOUNDED)
            is_due = self.second - last_second >= self.grid.block_length
            return GrantKind.IDENTITY_REPORT if is_due else None
        if not row.rate.stream_id:
            # It is not asked for a block that could introduce it.
            is_needed = lacks_start or needs_rate or series.start is not None
            return GrantKind.STREAM_REPORT if is_needed else None
        if row.needed_report == GrantKind.BOUNDS_REPORT or lacks_start:
            return GrantKind.BOUNDS_REPORT
        return GrantKind.RATE_REPORT if needs_rate else None

    def _has_ended(self, row: SensorRow) -> bool:
        return row.sampled_until is not None or row.series.valid_until <= self.second

    def _may_admit(self, row: SensorRow) -> bool:
        """A stream's record waits for an unknown rate, and a lasting admission for that record."""
        rate = row.rate
        is_provisional = row.needs_provisional_admission and rate.state is RateState.UNKNOWN
        is_allowed = rate.durable_stream_id or (is_provisional and rate.stream_id)
        return bool(is_allowed) and not row.is_identifying

    def _create_admission(self, row: SensorRow) -> Request:
        """A new device needs it only for acknowledgements, so its blocks go first."""
        rate, need, ready_second = row.rate, Need.REPORT, 0
        is_awaited = self._has_ended(row) or row.is_restarting or row.has_second_device
        is_provisional = rate.is_frozen or not rate.durable_stream_id
        is_awaited |= rate.active.grant is not None or not rate.durable_stream_id
        if row.reported_second is not None and not is_awaited:
            need, ready_second = Need.ADMISSION, row.reported_second + self.grid.block_length
        request = self._create_request(need, row, None, ready_second)
        item = Admission(row.address, rate.stream_id % (1 << ADMISSION_BITS), is_provisional)
        deadline = ready_second + self.grid.block_length * (need is Need.ADMISSION)
        return request._replace(deadline=deadline, announcement=item)

    def _create_call(self, row: SensorRow) -> Request:
        length = self.grid.block_length
        called_second = row.answer_seconds.get(GrantKind.CALL, -UNBOUNDED)
        if row.is_reachable and row.sampled_until is not None:
            # Stopped sensors are called together, so that they share a beacon.
            last_second = max(called_second, row.sampled_until + length // 2)
            ready_second, backoff = (last_second // length + 1) * length, length
        else:
            since = max(row.miss_second, self.table.reachable_second)
            interval = min(tuning.CALL_BACKOFF * (self.second - since), length)
            # A sensor on a weak path needs several calls per answer.
            backoff = math.floor(interval / (1 + row.mean_misses))
            if row.is_weak:
                delay = tuning.CALL_BACKOFF * (self.second - since) / (1 + self.table.weak_misses)
                backoff = min(backoff, math.floor(delay))
            if not self.table.reachable_count:
                backoff = math.floor(min(interval, tuning.SILENCE_SECONDS / 3))
            ready_second = max(called_second, since - length) + backoff
        request = self._create_request(Need.CALL, row, GrantKind.CALL, ready_second)
        return request._replace(deadline=ready_second + backoff // 2)

    def _create_command(self, row: SensorRow, command: RateCommand) -> Request:
        """The next block confirms a command. Changed limits cannot wait, so a report does."""
        length, second = self.grid.block_length, self.second
        is_setup = command.limits is not None or row.sampled_until is not None
        need = Need.SETUP if is_setup else Need.COMMAND
        # A cold start's reports would cost more airtime than its commands.
        is_first = row.rate.active.version == INITIAL_RATE.version and row.sampled_until is None
        needs_report = is_setup and not is_first
        ready_second = deadline = min(row.command_second, second)
        if not needs_report and command is row.sent_command:
            ready_second = deadline = row.command_second + _FRONTIER_BLOCKS * length
            needs_report = True
        elif not is_setup:
            deadline = self.grid.get_boundary(row.address, second + length + 2) - 3
        kind = GrantKind.RATE_REPORT if needs_report else None
        request = self._create_request(need, row, kind, ready_second)
        return request._replace(deadline=deadline, announcement=command)

    def _create_request(
        self, need: Need, row: SensorRow, kind: GrantKind | None = None, ready: int | None = None
    ) -> Request:
        if row.is_weak and need is not Need.ALERT_ACKNOWLEDGEMENT:
            need = Need.WEAK_PATH
        if ready is None:
            ready = min(row.answer_seconds.get(kind, -UNBOUNDED), self.second) if kind else 0
            # Its empty standing grants put a weak sensor's rate in doubt most of the time.
            is_routine = row.is_weak and row.rate.state is not RateState.UNKNOWN
            ready += self.grid.block_length * (is_routine and kind == GrantKind.RATE_REPORT)
        boundary = self.grid.get_boundary(row.address, self.second + 1)
        return Request(need, ready, boundary, row.address, ready, kind=kind)
