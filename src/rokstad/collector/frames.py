"""Fills one beacon, and the airtime that it grants."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.protocol.beacon import (
    MAC_BYTES,
    Announcement,
    Beacon,
    get_beacon_size,
    write_announcement,
    write_beacon,
)
from rokstad.protocol.grants import BLOCK_KINDS, FIRST_PACKET_MODES, Grant, GrantKind, Terms
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, Rotation

# The usual bits of a grant in its beacon.
GRANT_BITS = 14
# Few grants take more bits than this. The beacon is measured once it may be too long.
_MAX_GRANT_BITS = 96
# A grant can cheaply repeat about this many earlier terms.
_KNOWN_TERMS_COUNT = 4


class PlannedFrame(NamedTuple):
    """A beacon, its size, and each grant with the start of its answer."""

    beacon: Beacon
    size: int
    answers: list[tuple[Grant, int]]


def get_max_beacon_size(airtime: Airtime, available_us: int, copy_count: int) -> int:
    """Return the size of the largest beacon whose copies fit the start of a second."""
    if available_us < MICROSECONDS:
        available_us -= airtime.delay_us
    elif copy_count == 1:
        available_us += 2 * airtime.margin_us  # Nothing follows in that second.
    return airtime.get_capacity(available_us // copy_count)


class FrameBuilder:
    """Packs grants by first fit into seconds whose first `limits_us` are free.

    The beacon is expected to take `size` bytes. If it takes more, they are packed again.
    """

    def __init__(
        self, beacon: Beacon, rotation: Rotation, airtime: Airtime, limits_us: Sequence[int],
        size: int,
    ) -> None:  # fmt: skip
        self.beacon, self.is_beacon_full = beacon, False
        self.known_terms: list[Terms] = []
        self._rotation, self._airtime, self._limits_us = rotation, airtime, limits_us
        self.max_beacon_size = get_max_beacon_size(airtime, limits_us[0], beacon.copy_count)
        self._grants: list[Grant] = []
        self._header = write_beacon(beacon, rotation)
        self._grant_bits, self._are_short_answers_last = 0, False
        self._pack_grants(min(size, self.max_beacon_size))
        # The largest cell that the empty frame holds.
        self.max_cell_us = max(self._free_us)

    @property
    def spare_bytes(self) -> int:
        """The bytes by which the beacon can certainly grow."""
        bit_count = self._header.bit_count + self._grant_bits
        return self.max_beacon_size - (bit_count + 7) // 8 - MAC_BYTES

    def get_max_size(self, end: int) -> int:
        """Return the size of the largest packet for the block at `end` that still fits."""
        indices = range(len(self._free_us))
        return self._airtime.get_capacity(max(self._get_room(index, end) for index in indices))

    def has_room(self, size: int) -> bool:
        """Return whether the frame's airtime may hold `size` bytes."""
        return sum(self._free_us) >= self._airtime.get_cell(size)

    def find_second(self, size: int) -> int:
        """Return the first second that has room for `size` bytes, or else the beacon's."""
        cell_us = self._airtime.get_cell(size)
        indices = (index for index, free_us in enumerate(self._free_us) if free_us >= cell_us)
        return self.beacon.second + next(indices, 0)

    def add_announcement(self, item: Announcement) -> bool:
        """Add `item`, if the beacon has room."""
        header, self._header = self._header, self._header.copy_writer()
        write_announcement(self._header, item, self.beacon)
        if not self._is_within_size():
            self._header = header
            return False
        self.beacon = replace(self.beacon, announcements=(*self.beacon.announcements, item))
        growth = self._header.bit_count // 8 - header.bit_count // 8
        grants, size = self._grants, self._size
        self._pack_grants(min(size + growth, self.max_beacon_size))
        if len(self._grants) == len(grants):
            return True
        self.beacon = replace(self.beacon, announcements=self.beacon.announcements[:-1])
        self._header, self._grants = header, grants
        self._pack_grants(size)
        return False

    def add_grant(self, grant: Grant) -> bool:
        """Add `grant`, if both the airtime and the beacon have room."""
        if self.is_beacon_full or not (self._place_grant(grant) or self._insert_grant(grant)):
            return False
        self._grant_bits += GRANT_BITS if grant.terms.kind == GrantKind.CALL else _MAX_GRANT_BITS
        if not self._is_within_size():
            self._grants.pop()
            self.is_beacon_full = True
            return False
        if grant.terms not in self.known_terms:
            self.known_terms[:] = [grant.terms, *self.known_terms[: _KNOWN_TERMS_COUNT - 1]]
        return True

    def finish_frame(self) -> PlannedFrame:
        """Return the frame, without the last grants if the beacon's final size leaves no room."""
        if self.is_beacon_full:
            self._trim_frame()
        while (
            size := get_beacon_size(beacon := self._build_beacon(), self._rotation)
        ) > self._size:
            if size > self.max_beacon_size:
                self._grants.pop()
            self._pack_grants(min(size, self.max_beacon_size))
        return PlannedFrame(beacon, size, list(beacon.locate_answers(size, self._airtime)))

    def _trim_frame(self) -> None:
        """End with the beacon period that gives the highest share of granted airtime."""
        granted_us = [0] * len(self._limits_us)
        for grant in self._grants:
            granted_us[grant.delay] += self._airtime.get_cell(grant.size)
        counts = range(len(granted_us), 0, -BEACON_PERIOD_SECONDS)
        second_count = max(counts, key=lambda count: sum(granted_us[:count]) / count)
        # The first request must be served, or smaller ones could displace it without end.
        if self._grants and self._grants[0].delay < second_count:
            self._grants = [grant for grant in self._grants if grant.delay < second_count]

    def _is_within_size(self) -> bool:
        if self.spare_bytes < 0 and self._grants:
            self._grant_bits = write_beacon(self._build_beacon(), self._rotation).bit_count
            self._grant_bits -= write_beacon(self.beacon, self._rotation).bit_count
        return self.spare_bytes >= 0

    def _build_beacon(self) -> Beacon:
        coder = self.beacon.create_grant_coder(self._rotation)
        return replace(self.beacon, grants=tuple(sorted(self._grants, key=coder.locate_grant)))

    def _pack_grants(self, size: int) -> None:
        starts = self.beacon.list_grantable_starts(size, self._airtime, len(self._limits_us))
        second = self.beacon.second
        offsets = [at - (second + index) * MICROSECONDS for index, at in enumerate(starts)]
        self._free_us = [limit - at for limit, at in zip(self._limits_us, offsets, strict=True)]
        # By second: the airtime that stays idle if a packet needs that second's own sample.
        self._idle_us = [max(self._airtime.delay_us - at, 0) for at in offsets]
        grants, self._grants, self._size = self._grants, [], size
        placed = {}
        for index in sorted(range(len(grants)), key=lambda at: self._is_placed_last(grants[at])):
            if self._place_grant(grants[index]):
                placed[index] = self._grants[-1]
        self._grants = [placed[index] for index in sorted(placed)]

    def _is_placed_last(self, grant: Grant) -> bool:
        return self._are_short_answers_last and grant.terms.kind not in FIRST_PACKET_MODES

    def _insert_grant(self, grant: Grant) -> bool:
        """Pack again, with the short answers last, so that they fill the rests of the seconds."""
        if not self.has_room(grant.size):
            return False
        state = self._grants, self._free_us, self._idle_us, self._are_short_answers_last
        self._grants, self._are_short_answers_last = [*self._grants, grant], True
        self._pack_grants(self._size)
        if len(self._grants) > len(state[0]):
            return True
        self._grants, self._free_us, self._idle_us, self._are_short_answers_last = state
        return False

    def _get_room(self, index: int, end: int) -> int:
        newer_count = end - self.beacon.second - index
        return (
            0
            if newer_count > 1
            else self._free_us[index] - self._idle_us[index] * (newer_count > 0)
        )

    def _place_grant(self, grant: Grant) -> bool:
        cell_us = self._airtime.get_cell(grant.size)
        end = grant.end if grant.terms.kind in BLOCK_KINDS else self.beacon.second
        for index, free_us in enumerate(self._free_us):
            if free_us >= cell_us and (room_us := self._get_room(index, end)) >= cell_us:
                self._idle_us[index] -= free_us - room_us
                self._free_us[index] = room_us - cell_us
                self._grants.append(grant if grant.delay == index else replace(grant, delay=index))
                return True
        return False
