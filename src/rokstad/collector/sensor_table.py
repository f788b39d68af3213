"""The scheduler's table of sensors: who answers, what is open, and what each one costs.

| Presence       | Event                                              | Next presence  |
|----------------|----------------------------------------------------|----------------|
| PRESENT        | a run of empty slots that its loss cannot explain  | UNRESPONSIVE   |
| UNRESPONSIVE   | that run, or one of the whole link, has lasted     | ABSENT         |
| any            | an answer                                          | PRESENT        |
| any            | its flash can hold nothing more that is needed     | RETIRED        |
"""

import enum
import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from rokstad.arrays import IntArray, allocation_free_kernel
from rokstad.collector import tuning
from rokstad.collector.coverage import UNBOUNDED, Series
from rokstad.collector.events import BlockId, Progress
from rokstad.collector.rate_table import RateEntry
from rokstad.protocol.beacon import RateCommand
from rokstad.protocol.duty_cycle import DutyCredit
from rokstad.protocol.grants import GrantKind
from rokstad.protocol.link import MICROSECONDS, RadioBudget
from rokstad.structs import compiled_struct, interpreted_method

# A shorter run of empty slots never makes a sensor unresponsive.
_MIN_UNRESPONSIVE_SLOTS = 4
# A shorter run of empty slots never makes a link silent.
_MIN_SILENT_SLOTS = 8
# This many consecutive answers end a link's silence for all of its sensors.
_RECOVERY_ANSWERS = 6
# The link's loss is averaged over about this many slots.
_LOSS_MEMORY_SLOTS = 300
# A sensor's own figures are averaged over about this many of its answers or blocks.
_MEMORY_BLOCKS = 12
# The loss that is assumed before any slot has been observed.
_INITIAL_LOSS = 0.08
# The weight of `_INITIAL_LOSS`, in slots.
_INITIAL_LOSS_SLOTS = 20
# The highest loss that is planned for.
_MAX_LOSS = 0.9
# A sensor can save up its share of the airtime for this many block lengths.
_BURST_BLOCKS = 2


class Presence(enum.Enum):
    """What a sensor is asked for."""

    PRESENT = enum.auto()
    # Its blocks get only the airtime that the others leave.
    UNRESPONSIVE = enum.auto()
    # It is only called.
    ABSENT = enum.auto()
    # It is asked for nothing.
    RETIRED = enum.auto()


@dataclass(slots=True)
class OpenBlock:
    """A block of which a packet is expected or has arrived. The receiver works on a held one."""

    progress: Progress = None
    slot_count: int = 0
    packet_count: int = 0
    is_held: bool = False


@compiled_struct
class SensorRow:
    """One sensor. `series` and `rate` have other owners, and are only read."""

    address: int
    series: Series
    rate: RateEntry
    duty: DutyCredit
    # Whether `blocks` has any. Whoever changes that calls `open_block` or `update_blocks`.
    has_blocks: bool
    # Where its series ends, if it has stopped sampling.
    sampled_until: int | None
    # Whether it has been far behind the frontier, and has not reached it since.
    is_behind: bool
    # How often a stream report will still be granted.
    stream_attempts: int
    # Whether the outcome of a stream report is outstanding, or of its streams' proposal.
    awaits_stream: bool
    awaits_branch: bool
    needs_admission: bool
    answer_count: int
    # Whether its `presence` is PRESENT, and whether it is asked for more than its presence.
    is_present: bool
    is_reachable: bool
    # The current run of empty slots, its start, and the usual length of such a run.
    miss_count: int
    miss_second: int
    mean_misses: float
    # The share of its slots that stayed empty while other sensors were heard.
    own_loss: float
    # The log-likelihood ratio of a weak path against the link's loss, and the decision.
    weak_evidence: float
    is_weak: bool
    # The frame of the last counted slot. A lost beacon empties all the slots that it grants.
    frame_second: int
    has_heard_session: bool
    wrong_tag_count: int
    # The link time at which it will have paid for its single grants with its share of the airtime.
    paid_us: float
    # The airtime since its last decoded block.
    unaccounted_us: int
    # Per block length: the bytes after the tag, the further packets, and the airtime.
    block_count: int
    body_size: float
    retry_count: float
    airtime_us: float

    presence: Presence = Presence.PRESENT
    # A report that is needed although the state of `series` and `rate` does not show it.
    needed_report: GrantKind | None = None
    # The depth of the stream report that is needed.
    stream_depth: int = 0
    # Unauthenticated requests for a stream report are ignored before this second.
    inquiry_second: int = -UNBOUNDED
    # When the device reported a new stream. One that `is_restarting` has sent only a restart
    # report, and no block until the admission.
    reported_second: int | None = None
    is_restarting: bool = False
    # Whether a device may be wrongly displaced or not, so that none can report the unknown rate.
    needs_provisional_admission: bool = False
    has_second_device: bool = False
    sent_command: RateCommand | None = None
    command_second: int = 0
    # When its requests are next derived unless it changes or a beacon is sent, or 0 for never.
    wake_second: int = 0
    # The reading of an alert that is to be acknowledged.
    alert_second: int | None = None
    has_long_readings: bool = False
    # Its blocks are not requested before this second.
    resume_second: int = -UNBOUNDED

    def __init__(
        self, address: int, series: Series, rate: RateEntry, duty: DutyCredit, newest_second: int
    ) -> None:
        self.address, self.series, self.rate, self.duty = address, series, rate, duty
        self.answer_count, self.frame_second, self.paid_us = (
            bool(series.known),
            -UNBOUNDED,
            -math.inf,
        )
        self.is_present = self.is_reachable = True
        self.sampled_until = None
        # When it last reported its newest reading, or returned from a long absence.
        self.newest_second = newest_second
        self.blocks: dict[BlockId, OpenBlock] = {}
        # By kind of report or call: the second in which the last one was due.
        self.answer_seconds: dict[GrantKind, int] = {}

    @property
    def is_identifying(self) -> bool:
        """Whether the sensor's stream may have changed, so that its blocks would not verify."""
        return self.stream_attempts > 0 or self.awaits_stream or self.awaits_branch

    @property
    def loss(self) -> float:
        """The share of its recent slots that stayed empty."""
        misses = max(self.mean_misses, self.miss_count * (not self.is_present))
        return misses / (1 + misses)

    @property
    def needs_sync(self) -> bool:
        """Whether the sensor may lack the time or the session."""
        is_new = self.miss_count > 2 and not self.has_heard_session
        return is_new or not (self.is_present or (self.is_weak and self.is_reachable))

    def open_block(self, block: BlockId) -> OpenBlock:
        """Return the state of `block`, which is new unless the block is open."""
        self.has_blocks = True
        return self.blocks.setdefault(block, OpenBlock())

    def update_blocks(self) -> None:
        """Note that blocks may have been closed."""
        self.has_blocks = bool(self.blocks)

    def is_routine(self, start: int, end: int) -> bool:
        """Return whether the sensor will have no new request, if its block at `start` decodes."""
        return (
            not (self.has_blocks or self.is_behind)
            and self.rate.is_certain
            and self.is_present
            and self.sampled_until is None
            # The block after it is to be collected too.
            and self.series.can_append(start, 2 * end - start)
        )

    def record_block(self, span: float, body_size: float, retry_count: int) -> None:
        """Note a decoded block of `span` block lengths. A short one says little."""
        self.block_count = min(self.block_count + 1, _MEMORY_BLOCKS)
        weight = min(span, 1.0)
        self.body_size += (body_size / span - self.body_size) * (1 - 3.0**-span)
        self.retry_count += (retry_count - self.retry_count) / self.block_count
        self.airtime_us += (
            (self.unaccounted_us / span - self.airtime_us) * weight / self.block_count
        )
        self.unaccounted_us = self.wrong_tag_count = 0


@compiled_struct
class SensorTable:
    """`changed` is a superset of the addresses whose requests may force a beacon.

    `loss` is the probability that a packet is lost independently of the one before it. Copies
    of a beacon help against that, but not against bursts.
    """

    rows: list[SensorRow]
    loss: float
    reachable_count: int
    # The usual run of empty slots before a weak sensor answers.
    weak_misses: float
    _slot_count: int
    _heard_count: int
    _weak_count: int
    # The link's current run of empty slots, and its run of answered ones.
    miss_count: int
    _answer_count: int
    # The workspace of `find_frontier`.
    _prefix_ends: IntArray

    def __init__(
        self, series: Sequence[Series], rates: Sequence[RateEntry], budget: RadioBudget,
        block_length: int, second: int,
    ) -> None:  # fmt: skip
        self.rows = [
            SensorRow(
                address, each, rates[address], DutyCredit(budget, second),
                second - block_length * bool(each.known),
            )
            for address, each in enumerate(series)
        ]  # fmt: skip
        self.changed, self._prefix_ends = set(range(len(series))), np.empty(len(series), np.int64)
        self.loss, self.reachable_count, self.reachable_second = _INITIAL_LOSS, len(series), second
        self._block_length, self._slot_count = block_length, _INITIAL_LOSS_SLOTS
        self._heard_count = sum(row.answer_count for row in self.rows)
        # The start of the link's current run of empty slots.
        self._miss_second = second
        self._outliers: list[int] = []
        # The sensors that became absent with the whole link, until it has recovered.
        self._silenced_rows: list[SensorRow] = []

    def drain_outliers(self) -> list[int]:
        """Return the sensors with far more empty slots than the link's loss explains."""
        outliers, self._outliers = self._outliers, []
        return outliers

    def set_presence(self, row: SensorRow, presence: Presence, second: int) -> None:
        """Move `row` to `presence`."""
        if not self.reachable_count:
            self.reachable_second = (
                second if presence is Presence.PRESENT else self.reachable_second
            )
        if row.presence is Presence.PRESENT and not row.miss_count:
            row.miss_second = second
        if not row.is_reachable and second - row.series.known_end > 2 * self._block_length:
            # Its first block has a trailer, so a report waits for most of a round.
            row.newest_second = second - self._block_length // 4
        self.reachable_count -= row.is_reachable
        row.presence, row.is_present = presence, presence is Presence.PRESENT
        row.is_reachable = row.is_present or presence is Presence.UNRESPONSIVE
        self.reachable_count += row.is_reachable
        self.changed.add(row.address)
        if not row.is_reachable:
            row.blocks = {
                block: state
                for block, state in row.blocks.items()
                if state.progress or state.is_held or state.slot_count
            }
            row.update_blocks()

    def find_frontier(self) -> int | None:
        """Return the second up to which a quarter of the reachable sensors are decoded."""
        ends = np.sort(self._prefix_ends[: self._collect_prefix_ends()])
        return ends.item(len(ends) * 3 // 4) if len(ends) else None

    @allocation_free_kernel
    def _collect_prefix_ends(self) -> int:
        count = 0
        for row in self.rows:
            self._prefix_ends[count] = row.series.prefix_end
            count += row.is_reachable and row.series.prefix_end > -UNBOUNDED
        return count

    @allocation_free_kernel
    def confirm_range(self, address: int, start: int, end: int) -> None:
        """See `Series.confirm_range`. This loads none of the sensor's Python objects."""
        self.rows[address].series.confirm_range(start, end)

    def get_miss_probability(self, copy_count: int) -> float:
        """Return the probability that a slot stays empty. A standing one has no `copy_count`."""
        return 1 - (1 - self.loss) * (1 - (self.loss**copy_count if copy_count else 0.0))

    def is_unlikely_to_answer(self, row: SensorRow) -> bool:
        """While nearly all slots stay empty, the sensors that have missed none are tried first."""
        is_suspect = row.miss_count > 0 and self.miss_count >= _MIN_SILENT_SLOTS
        return is_suspect or row.presence is Presence.UNRESPONSIVE

    def charge_airtime(self, row: SensorRow, cell_us: int, second: int) -> None:
        """Charge a single grant to the sensor's share."""
        burst_us, now_us = _BURST_BLOCKS * self._block_length * MICROSECONDS, second * MICROSECONDS
        paid_us = max(row.paid_us, now_us - burst_us) + self._get_payment_time(cell_us)
        row.paid_us = min(paid_us, now_us + 2 * burst_us)

    def can_afford(self, row: SensorRow, cell_us: int, second: int) -> bool:
        """Return whether the sensor's share has room for `cell_us` of airtime."""
        now_us = second * MICROSECONDS
        paid_us = max(row.paid_us, now_us - _BURST_BLOCKS * self._block_length * MICROSECONDS)
        return paid_us + self._get_payment_time(cell_us) <= now_us

    @allocation_free_kernel
    def record_slot(
        self, row: SensorRow, frame_second: int, copy_count: int, second: int, is_answered: bool
    ) -> None:
        """Note whether a slot in which the sensor was due had a packet.

        The beacon of `frame_second` granted it, in `copy_count` copies. A standing one has none.
        """
        if row.frame_second == frame_second and not (is_answered and row.miss_count):
            return
        row.frame_second = frame_second
        miss_probability = self.get_miss_probability(copy_count)
        is_typical = not row.is_weak or 2 * self._weak_count > self.reachable_count
        if row.is_present and is_typical and not self.miss_count:
            self._slot_count = min(self._slot_count + 1, _LOSS_MEMORY_SLOTS)
            self.loss += ((not is_answered) - miss_probability) / self._slot_count
            self.loss = min(max(self.loss, 0.0), _MAX_LOSS)
        # A run of the whole link's empty slots says nothing about one sensor.
        if row.answer_count and self.miss_count <= row.miss_count and self.reachable_count:
            row.own_loss += ((not is_answered) - row.own_loss) / _MEMORY_BLOCKS
            if row.own_loss > (1 + miss_probability) / 2:
                self._add_outlier(row.address)
            self._weigh_slot(row, miss_probability, is_answered)
        if not is_answered:
            self._answer_count = 0
            self._record_miss(row, second, miss_probability)
            return
        miss_count = float(row.miss_count)
        if miss_count:
            miss_count = min(miss_count, 2 * self._get_miss_limit(row, miss_probability))
        self._heard_count += not row.answer_count
        row.answer_count = min(row.answer_count + 1, _MEMORY_BLOCKS)
        # A weak sensor's answers are rare, and it must not pass for absent between them.
        weight = 2 if row.is_weak and miss_count > row.mean_misses else row.answer_count + 1
        row.mean_misses += (miss_count - row.mean_misses) / weight
        self.weak_misses += row.is_weak * (miss_count - self.weak_misses) / _MEMORY_BLOCKS
        row.miss_count = self.miss_count = 0
        row.has_heard_session |= copy_count > 0
        self._answer_count += 1
        if self._answer_count == _RECOVERY_ANSWERS or not row.is_present:
            self._restore_presence(row, frame_second)

    @interpreted_method
    def _add_outlier(self, address: int) -> None:
        self._outliers.append(address)

    @interpreted_method
    def _restore_presence(self, row: SensorRow, frame_second: int) -> None:
        rows = [row]
        # Consecutive answers show that the radio has recovered, so the others need no call.
        if self._answer_count == _RECOVERY_ANSWERS:
            rows += (each for each in self._silenced_rows if each.presence is Presence.ABSENT)
            self._silenced_rows = []
        for each in rows:
            if each.presence is not Presence.PRESENT:
                self.set_presence(each, Presence.PRESENT, frame_second)

    def _weigh_slot(self, row: SensorRow, miss_probability: float, is_answered: bool) -> None:
        """Test sequentially whether the sensor answers only half as often as the others."""
        usual = max(miss_probability, 0.05)
        evidence = row.weak_evidence + math.log(0.5 if is_answered else (1 + usual) / 2 / usual)
        row.weak_evidence = min(max(evidence, 0.0), tuning.WEAK_PATH_EVIDENCE)
        if row.weak_evidence == (0.0 if row.is_weak else tuning.WEAK_PATH_EVIDENCE):
            row.is_weak = not row.is_weak
            self._weak_count += 1 if row.is_weak else -1

    def _get_payment_time(self, cell_us: int) -> float:
        return cell_us * self.reachable_count / tuning.MAX_AIRTIME_SHARES

    def _get_miss_limit(self, row: SensorRow, miss_probability: float) -> float:
        probability = max(row.mean_misses / (1 + row.mean_misses), miss_probability, 0.01)
        return max(
            math.log(tuning.ABSENCE_PROBABILITY) / math.log(probability), _MIN_UNRESPONSIVE_SLOTS
        )

    @interpreted_method
    def _record_miss(self, row: SensorRow, second: int, miss_probability: float) -> None:
        if row.presence is Presence.PRESENT and not row.miss_count:
            row.miss_second = second
        row.miss_count += self.reachable_count > 0
        if not row.is_reachable:
            return
        if not row.answer_count:
            # It is probably off once that explains its empty slots better than the loss does.
            absent_count = len(self.rows) - self.reachable_count
            absent_share = (absent_count + 1) / (absent_count + self._heard_count + 8)
            if miss_probability**row.miss_count <= absent_share:
                self.set_presence(row, Presence.ABSENT, second)
        elif row.miss_count >= self._get_miss_limit(row, miss_probability):
            has_lasted = second - row.miss_second >= tuning.SILENCE_SECONDS
            self.set_presence(row, Presence.ABSENT if has_lasted else Presence.UNRESPONSIVE, second)
        if not self.miss_count:
            self._miss_second = second
        self.miss_count += 1
        if (
            second - self._miss_second >= tuning.SILENCE_SECONDS
            and self.miss_count >= _MIN_SILENT_SLOTS
            and miss_probability**self.miss_count < tuning.ABSENCE_PROBABILITY
        ):
            self._silenced_rows = [each for each in self.rows if each.is_reachable]
            for each in self._silenced_rows:
                each.miss_count, each.miss_second = 0, second
                self.set_presence(each, Presence.ABSENT, second)
