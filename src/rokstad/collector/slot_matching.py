"""Assigns arrivals to slots by their times, and calibrates the gateway's timestamp offset."""

from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Sequence
from functools import lru_cache
from operator import itemgetter

from rokstad.protocol.link import Packet
from rokstad.protocol.schedule import Airtime

# The largest offset that is searched for, either way.
MAX_OFFSET_US = 100_000
# Offsets are compared by the packets that they explain among about this many.
_MEMORY_PACKETS = 200
# A new offset must explain this many more packets than the current one.
_MIN_LEAD_PACKETS = 2.5
# The offset follows the mean error of about this many matched packets.
_TRACKING_PACKETS = 16
_CACHED_SIZES = 256


class SlotMatcher:
    """Holds the arrivals that no slot has claimed. `offset_us` is how late their times are."""

    def __init__(self, airtime: Airtime) -> None:
        self.offset_us = 0.0
        self._get_duration = lru_cache(_CACHED_SIZES)(airtime.get_duration)
        self._tolerance_us = airtime.margin_us + airtime.jitter_us
        self._arrivals: deque[tuple[int, bytes]] = deque()
        # Recent packets: those that matched, and by offset those that would have. Each counts
        # `_weight`, which grows instead of the counts decaying.
        self._matched_score, self._weight = 0.0, 1.0
        self._scores: dict[int, float] = defaultdict(float)

    def add_arrivals(self, arrivals: Sequence[Packet]) -> None:
        """Take the packets of a tick, with the times at which they ended."""
        get_duration = self._get_duration
        starts = [
            (each.time_us - get_duration(len(each.payload)), each.payload) for each in arrivals
        ]
        self._arrivals.extend(sorted(starts, key=itemgetter(0)))

    def match_slots(self, starts: Sequence[int]) -> tuple[dict[int, list[bytes]], list[bytes]]:
        """Return the distinct payloads by slot start, and the unmatched ones before the last."""
        matched: dict[int, list[bytes]] = {}
        unmatched, starts = [], sorted(starts)
        while starts and self._arrivals:
            if self._arrivals[0][0] - self.offset_us > starts[-1] + self._tolerance_us:
                break
            time_us, payload = self._arrivals.popleft()
            if not payload or (start := self._find_slot(time_us, starts)) is None:
                unmatched.append(payload)
            elif payload not in matched.setdefault(start, []):
                matched[start].append(payload)
        return matched, unmatched

    def drain_arrivals(self, starts: Sequence[int]) -> list[bytes]:
        """Return the payloads that are later than all `starts`, the tick's last slots."""
        arrivals, self._arrivals = self._arrivals, deque()
        for time_us, _ in arrivals:
            self._acquire_offset(time_us, starts)
        return [payload for _, payload in arrivals]

    def _find_slot(self, time_us: int, starts: Sequence[int]) -> int | None:
        corrected_us = time_us - round(self.offset_us)
        index = bisect_left(starts, corrected_us, 0, len(starts) - 1)
        nearest = starts[index]
        if index and corrected_us - starts[index - 1] <= nearest - corrected_us:
            nearest = starts[index - 1]
        if abs(corrected_us - nearest) > self._tolerance_us:
            self._acquire_offset(time_us, starts)
            return None
        self.offset_us += (corrected_us - nearest) / _TRACKING_PACKETS
        self._matched_score += self._count_packet()
        return nearest

    def _count_packet(self) -> float:
        self._weight *= 1 + 1 / _MEMORY_PACKETS
        if self._weight > 2:
            self._matched_score, self._weight = self._matched_score / 2, self._weight / 2
            for index in self._scores:
                self._scores[index] /= 2
        return self._weight

    def _acquire_offset(self, time_us: int, starts: Sequence[int]) -> None:
        offsets = [time_us - start for start in starts if abs(time_us - start) <= MAX_OFFSET_US]
        weight, scores = self._count_packet(), self._scores
        for offset in sorted(offsets, key=abs):
            index = offset // self._tolerance_us
            scores[index] += weight
            score = scores[index] + max(scores[index - 1], scores[index + 1])
            if score > self._matched_score + _MIN_LEAD_PACKETS * weight:
                self.offset_us, self._matched_score = offset, 0.0
                scores.clear()
                return
