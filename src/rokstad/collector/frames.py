"""Fills one beacon, and the airtime that it grants."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.protocol.beacon import MAC_BYTES, Beacon, get_beacon_size, write_beacon
from rokstad.protocol.grants import FIRST_PACKET_MODES, Grant, Terms
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.schedule import Frame, Rotation, SlotPlan

# The layout is made again whenever the beacon has grown by this many bytes.
_GROWTH_BYTES = 3
# The longest cell of a short answer.
_MAX_FILLER_US = 250_000


class PlannedFrame(NamedTuple):
    """A beacon, its size, and the address, grant and start of each answer."""

    beacon: Beacon
    size: int
    answers: list[tuple[int, Grant | None, int]]


def get_max_beacon_size(plan: SlotPlan, second: int, copy_count: int) -> int:
    """Return the size of the largest beacon whose copies end before the slots of `second`."""
    airtime = plan.airtime
    available_us = plan.get_grants_end(second) - second * MICROSECONDS
    if available_us < MICROSECONDS:
        available_us -= airtime.delay_us
    elif copy_count == 1:
        available_us += 2 * airtime.margin_us  # Nothing follows in that second.
    return airtime.get_capacity(available_us // copy_count)


def _allocate_grants(frame: Frame, grants: Sequence[Grant]) -> bool:
    """Return whether all `grants` fit `frame`."""
    return all(frame.allocate_packet(grant.size, grant.end) is not None for grant in grants)


class FrameBuilder:
    """Builds a beacon of at most `max_size` bytes. Its other contents precede the first grant.

    Short answers are admitted in order of priority, but laid out last, so that they fill the
    airtime that the first packets of blocks leave at the end of each second.
    """

    def __init__(
        self, beacon: Beacon, rotation: Rotation, plan: SlotPlan, second_count: int, max_size: int
    ) -> None:
        self.beacon, self.second_count = beacon, second_count
        self.is_beacon_full = False
        self._rotation, self._plan = rotation, plan
        self._max_size = max_size
        self._grants: list[Grant] = []
        self._fillers: list[Grant] = []
        self._filler_us = 0
        self._frame: Frame
        self._coder = beacon.create_grant_coder(rotation)
        self._writer = write_beacon(beacon, rotation)
        self._lay_out_frame()

    @property
    def known_terms(self) -> Sequence[Terms]:
        """The terms that the next grant can repeat."""
        return self._coder.history

    @property
    def spare_bytes(self) -> int:
        """The bytes by which the beacon can grow."""
        return self._max_size - self._estimate_size()

    def get_free_airtime(self) -> int:
        """Return the microseconds that are not allocated."""
        return self._frame.get_free_airtime()

    def replace_beacon(self, beacon: Beacon, max_share: float = 1.0) -> bool:
        """Take `beacon`, which has more contents, if it fits `max_share` of the largest size."""
        writer = write_beacon(beacon, self._rotation)
        if (writer.bit_count + 7) // 8 + MAC_BYTES > max_share * self._max_size:
            return False
        self.beacon, self._writer = beacon, writer
        self._lay_out_frame()
        return True

    def add_roll_call(self, addresses: Sequence[int], airtime_share: float) -> None:
        """Call as many of the first `addresses` as fit `airtime_share` of the frame."""
        count = int(airtime_share * self._frame.get_free_airtime() / self._plan.airtime.get_cell(1))
        count = min(max(count, 1), len(addresses))
        while count:
            ranges: list[Range] = []
            for address in sorted(addresses[:count]):
                add_range(ranges, address, address + 1)
            max_share = 1.0 if len(ranges) == 1 else max(airtime_share, 0.7)
            if self.replace_beacon(replace(self.beacon, roll_call=tuple(ranges)), max_share):
                return
            count //= 2

    def get_max_size(self, end: int) -> int:
        """Return the size of the largest grant for the block at `end` that still fits."""
        frame = self._frame.copy_frame()
        _allocate_grants(frame, self._fillers)
        return frame.get_max_size(end)

    def add_grant(self, grant: Grant) -> bool:
        """Add `grant`, if both the airtime and the beacon have room."""
        frame, cell_us = self._frame.copy_frame(), self._plan.airtime.get_cell(grant.size)
        is_filler = grant.terms.kind not in FIRST_PACKET_MODES and cell_us <= _MAX_FILLER_US
        is_filler &= not self._plan.level
        if self.is_beacon_full or not (is_filler or _allocate_grants(frame, [grant])):
            return False
        filler_us = self._filler_us + is_filler * cell_us
        is_tight = frame.get_free_airtime() < filler_us + self.second_count * _MAX_FILLER_US
        fillers = self._fillers + [grant] * is_filler
        if is_tight and not _allocate_grants(frame.copy_frame(), fillers):
            return False
        self._coder.write_grant(self._writer, grant)
        if self._estimate_size() > self._max_size:
            self.is_beacon_full = True
            return False
        self._frame, self._fillers, self._filler_us = frame, fillers, filler_us
        self._grants += [grant] * (not is_filler)
        if self._estimate_size() > self._assumed_size:
            self._lay_out_frame()
        return True

    def finish_frame(self) -> tuple[PlannedFrame, list[Grant]]:
        """Return the frame, and the grants that did not fit behind the beacon's final size."""
        dropped: list[Grant] = []
        while True:
            beacon = replace(self.beacon, grants=(*self._grants, *self._fillers))
            size = get_beacon_size(beacon, self._rotation)
            answers = list(beacon.allocate_answers(self._create_frame(size)))
            is_placed = all(start is not None for _, grant, start in answers if grant)
            if (is_placed and size <= self._max_size) or not beacon.grants:
                placed = [(address, grant, at) for address, grant, at in answers if at is not None]
                return PlannedFrame(beacon, size, placed), dropped
            dropped.append((self._grants or self._fillers).pop())

    def _estimate_size(self) -> int:
        count_bits = 2 * (len(self._grants) + len(self._fillers) + 3).bit_length() - 4
        return (self._writer.bit_count + count_bits + 7) // 8 + MAC_BYTES

    def _create_frame(self, beacon_size: int) -> Frame:
        beacon = self.beacon
        return Frame(self._plan, beacon.second, beacon_size, beacon.copy_count, self.second_count)

    def _lay_out_frame(self) -> None:
        self._assumed_size = self._estimate_size() + _GROWTH_BYTES
        self._frame = self._create_frame(self._assumed_size)
        for _ in replace(self.beacon, grants=tuple(self._grants)).allocate_answers(self._frame):
            pass
