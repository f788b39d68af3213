"""Which sensors answer, how lossy the radio is, and when to call those that do not answer."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from rokstad.collector import tuning
from rokstad.collector.coverage import UNBOUNDED

# A shorter run of empty slots never makes a sensor absent.
_MIN_ABSENT_SLOTS = 4
# A shorter run of empty slots never makes a link silent.
_MIN_SILENT_SLOTS = 8
# The link's loss is averaged over about this many slots.
_LOSS_MEMORY_SLOTS = 300
# A sensor's own loss is averaged over about this many of its answers.
_LOSS_MEMORY_ANSWERS = 8
# The loss that is assumed before any slot has been observed.
_INITIAL_LOSS = 0.08
# The weight of `_INITIAL_LOSS`, in slots.
_INITIAL_LOSS_SLOTS = 20
# The highest loss that is planned for.
_MAX_LOSS = 0.9


@dataclass(slots=True)
class _Member:
    """`mean_misses` is the usual number of empty slots before an answer."""

    answer_count: int
    miss_count: int = 0
    mean_misses: float = 0.0
    # The frame of the last counted slot. A lost beacon empties all the slots that it grants.
    frame_second: int | None = None
    called_second: int = -UNBOUNDED
    has_heard_session: bool = False


class Roster:
    """`absences` maps each absent sensor to the second since which it is absent.

    `loss` is the probability that a packet is lost independently of the one before it. Copies
    of a beacon help against that, but not against bursts.
    """

    def __init__(self, has_delivered: Iterable[bool], block_length: int, second: int) -> None:
        self.absences: dict[int, int] = {}
        self.loss, self.is_airtime_scarce = _INITIAL_LOSS, False
        self._members = [_Member(answer_count=int(each)) for each in has_delivered]
        self._heard_count = sum(member.answer_count for member in self._members)
        self._block_length, self._reachable_since = block_length, second
        self._slot_count = _INITIAL_LOSS_SLOTS
        self._unanswered_count, self._unanswered_since = 0, second

    def record_slot(
        self, address: int, second: int, frame_second: int, copy_count: int, *, is_answered: bool
    ) -> bool:
        """Note a slot that `copy_count` beacons granted, or a periodic one if that is 0.

        Return whether the sensor is back after a long absence from a link that was working.
        """
        member, absent_since = self._members[address], self.absences.get(address)
        if member.frame_second == frame_second and not (is_answered and member.miss_count):
            return False
        member.frame_second = frame_second
        miss_probability = self.get_miss_probability(copy_count)
        if absent_since is None and not self._unanswered_count:
            self._slot_count = min(self._slot_count + 1, _LOSS_MEMORY_SLOTS)
            self.loss += ((not is_answered) - miss_probability) / self._slot_count
            self.loss = min(max(self.loss, 0.0), _MAX_LOSS)
        if not is_answered:
            self._record_miss(address, second, miss_probability)
            return False
        miss_count: float = member.miss_count
        if miss_count:
            miss_count = min(miss_count, 2 * self._get_miss_limit(member, miss_probability))
        self._heard_count += not member.answer_count
        member.answer_count = min(member.answer_count + 1, _LOSS_MEMORY_ANSWERS)
        member.mean_misses += (miss_count - member.mean_misses) / (member.answer_count + 1)
        member.miss_count = self._unanswered_count = 0
        member.has_heard_session |= copy_count > 0
        if absent_since is None:
            return False
        if self.is_empty:
            self._reachable_since = frame_second
        del self.absences[address]
        return second - max(absent_since, self._reachable_since) > 2 * self._block_length

    @property
    def is_empty(self) -> bool:
        """Whether every sensor is absent."""
        return len(self.absences) == len(self._members)

    @property
    def present_count(self) -> int:
        """The number of sensors that are not absent."""
        return len(self._members) - len(self.absences)

    def get_miss_probability(self, copy_count: int) -> float:
        """Return the probability that a slot stays empty. A periodic one needs no beacon."""
        return 1 - (1 - self.loss) * (1 - (self.loss**copy_count if copy_count else 0.0))

    def mark_absent(self, addresses: Iterable[int], second: int) -> None:
        """Only call these sensors, until they answer."""
        for address in addresses:
            self.absences.setdefault(address, second)

    def is_absent_alone(self, address: int, second: int) -> bool:
        """Return whether the sensor has been absent for a while, although the link kept working."""
        since = self.absences.get(address, self._reachable_since)
        is_known = self._members[address].answer_count > 0
        is_lasting = self._reachable_since < since < second - self._block_length // 2
        return is_known and is_lasting and not self.is_empty

    def is_silent_since(self, second: int) -> bool:
        """Return whether the current run of empty slots began before `second`."""
        return self._unanswered_count > 0 and self._unanswered_since <= second

    def needs_sync(self, address: int) -> bool:
        """Return whether the sensor may lack the time or the session."""
        member = self._members[address]
        return address in self.absences or (member.miss_count > 2 and not member.has_heard_session)

    def list_uncalled(self) -> list[int]:
        """Return the absent sensors that have not been called since the link became reachable."""
        since = self._reachable_since
        return [each for each in self.list_absent() if self.get_called_second(each) < since]

    def list_absent(self) -> list[int]:
        """Return the absent sensors, those that were called longest ago first."""
        return sorted(self.absences, key=lambda each: (self.get_called_second(each), each))

    def get_called_second(self, address: int) -> int:
        """Return when the sensor was last called."""
        return self._members[address].called_second

    def get_call_urgency(self, address: int, second: int) -> float:
        """Return the time since an absent sensor's last call, in units of its backoff."""
        since, called_second = self.absences[address], self._members[address].called_second
        if called_second < since:
            return math.inf
        backoff = tuning.CALL_BACKOFF * (second - max(since, self._reachable_since))
        # A sensor on a weak path needs several calls per answer.
        backoff = min(backoff, self._block_length) / (1 + self._members[address].mean_misses)
        return (second - called_second) / max(backoff, 1.0)

    def record_call(self, address: int, second: int) -> None:
        """Note that the beacon of `second` calls the sensor."""
        self._members[address].called_second = second

    def _get_miss_limit(self, member: _Member, miss_probability: float) -> float:
        probability = max(member.mean_misses / (1 + member.mean_misses), miss_probability, 0.01)
        return max(math.log(tuning.ABSENCE_PROBABILITY, probability), _MIN_ABSENT_SLOTS)

    def _record_miss(self, address: int, second: int, miss_probability: float) -> None:
        member = self._members[address]
        member.miss_count += not self.is_empty
        if address in self.absences:
            return
        limit = self._get_miss_limit(member, miss_probability)
        # While blocks wait for airtime, the delay of a call costs less than further empty slots.
        limit /= 1 + self.is_airtime_scarce
        if not member.answer_count:
            # It is probably off once that explains its empty slots better than the loss does.
            absent_share = (len(self.absences) + 1) / (len(self.absences) + self._heard_count + 8)
            limit = math.log(absent_share, max(miss_probability, 0.01))
        if member.miss_count >= limit:
            self.absences[address] = second
        if not self._unanswered_count:
            self._unanswered_since = second
        self._unanswered_count += 1
        if (
            second - self._unanswered_since >= tuning.SILENCE_SECONDS
            and self._unanswered_count >= _MIN_SILENT_SLOTS
            and miss_probability**self._unanswered_count < tuning.ABSENCE_PROBABILITY
        ):
            self.mark_absent(range(len(self._members)), second)
