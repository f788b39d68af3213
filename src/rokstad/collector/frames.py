"""Fills one beacon, and the airtime that it grants."""

from collections.abc import Sequence
from operator import itemgetter
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.collector.packing import assign_bins, fill_second
from rokstad.protocol.beacon import (
    MAC_BYTES,
    Announcement,
    Beacon,
    get_beacon_size,
    write_announcement,
    write_beacon,
)
from rokstad.protocol.grants import BLOCK_KINDS, Grant, GrantKind, Terms
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, Rotation

# The usual bits of a grant in its beacon.
GRANT_BITS = 14
# Few grants take more bits than this. The beacon is measured once it may be too long.
_MAX_GRANT_BITS = 96
# A grant can cheaply repeat about this many earlier terms.
_KNOWN_TERMS_COUNT = 4


class PlannedFrame(NamedTuple):
    """A beacon, its size with and without grants, and each grant with the start of its answer."""

    beacon: Beacon
    size: int
    header_size: float
    answers: list[tuple[Grant, int]]


def get_max_beacon_size(airtime: Airtime, available_us: int, copy_count: int) -> int:
    """Return the size of the largest beacon whose copies fit the start of a second."""
    if available_us < MICROSECONDS:
        available_us -= airtime.delay_us
    elif copy_count == 1:
        available_us += 2 * airtime.margin_us  # Nothing follows in that second.
    return airtime.get_capacity(available_us // copy_count)


def _clear_delays(grants: Sequence[Grant]) -> list[Grant]:
    return [replace(grant, delay=0) for grant in grants]


class FrameBuilder:
    """Packs grants by first fit into seconds whose first `limits_us` are free.

    The beacon is expected to take `size` bytes. If it takes more, they are packed again. So
    they are if only another division among the seconds has room for a further grant.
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
        self._grant_bits, self._is_dense = 0, False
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
        if (terms := grant.terms._replace(has_trailer=False)) not in self.known_terms:
            self.known_terms[:] = [terms, *self.known_terms[: _KNOWN_TERMS_COUNT - 1]]
        return True

    def finish_frame(self, *, is_filled: bool) -> PlannedFrame:
        """Return the frame, without the last grants if the beacon's final size leaves no room.

        If it `is_filled`, its packets grow into the airtime that would stay idle.
        """
        if self.is_beacon_full:
            self._trim_frame()
        if is_filled and (frame := self._fill_seconds()):
            return frame
        while (
            size := get_beacon_size(beacon := self._build_beacon(), self._rotation)
        ) > self._size:
            if size > self.max_beacon_size:
                self._grants.pop()
            self._pack_grants(min(size, self.max_beacon_size))
        return self._create_frame(beacon, size)

    def _create_frame(self, beacon: Beacon, size: int) -> PlannedFrame:
        answers = list(beacon.locate_answers(size, self._airtime))
        return PlannedFrame(beacon, size, self._header.bit_count / 8 + MAC_BYTES, answers)

    def _fill_seconds(self) -> PlannedFrame | None:
        """Return the frame with sizes that fill its seconds exactly, if its grants allow that."""
        grants, size = self._grants, get_beacon_size(self._build_beacon(), self._rotation)
        if any(grant.end > self.beacon.second for grant in grants):
            return None
        if delays := self._assign_delays(grants, self._list_free_airtime(size)):
            grants = [replace(each, delay=at) for each, at in zip(grants, delays, strict=True)]
        # Other sizes change the beacon's size, and so the airtime of its first second.
        while size <= self.max_beacon_size:
            filled: list[Grant] = []
            for delay, free_us in enumerate(self._list_free_airtime(size)):
                members = [grant for grant in grants if grant.delay == delay]
                if (resized := fill_second(members, max(free_us, 0), self._airtime)) is None:
                    return None
                filled += resized
            beacon, assumed_size = self._build_beacon(filled), size
            if (size := get_beacon_size(beacon, self._rotation)) <= assumed_size:
                return self._create_frame(beacon, size)
        return None

    def _list_free_airtime(self, size: int) -> list[int]:
        offsets = self._list_offsets(size)
        return [limit - at for limit, at in zip(self._limits_us, offsets, strict=True)]

    def _list_offsets(self, size: int) -> list[int]:
        """Return by second the airtime that a beacon of `size` bytes leaves unusable."""
        starts = self.beacon.list_grantable_starts(size, self._airtime, len(self._limits_us))
        return [at - (self.beacon.second + index) * MICROSECONDS for index, at in enumerate(starts)]

    def _trim_frame(self) -> None:
        """End with the beacon period that gives the highest share of granted airtime."""
        size = min(get_beacon_size(self._build_beacon(), self._rotation), self.max_beacon_size)
        grants, limits_us, options = self._grants, self._limits_us, []
        for second_count in range(len(limits_us), 0, -BEACON_PERIOD_SECONDS):
            self._grants, self._limits_us = grants, limits_us[:second_count]
            self._is_dense = False
            self._pack_grants(size)
            granted_us = sum(self._airtime.get_cell(grant.size) for grant in self._grants)
            # The first request must be served, or smaller ones could displace it without end.
            has_first = _clear_delays(self._grants[:1]) == _clear_delays(grants[:1])
            options.append(((has_first, granted_us / second_count), self._grants, self._limits_us))
        _, self._grants, self._limits_us = max(options, key=itemgetter(0))

    def _is_within_size(self) -> bool:
        if self.spare_bytes < 0 and self._grants:
            self._grant_bits = write_beacon(self._build_beacon(), self._rotation).bit_count
            self._grant_bits -= write_beacon(self.beacon, self._rotation).bit_count
        return self.spare_bytes >= 0

    def _build_beacon(self, grants: Sequence[Grant] | None = None) -> Beacon:
        coder = self.beacon.create_grant_coder(self._rotation)
        return replace(
            self.beacon, grants=tuple(sorted(grants or self._grants, key=coder.locate_grant))
        )

    def _pack_grants(self, size: int) -> None:
        """Place the grants after a beacon of `size` bytes. Those that find no room are dropped."""
        self._free_us, offsets = self._list_free_airtime(size), self._list_offsets(size)
        # By second: the airtime that stays idle if a packet needs that second's own sample.
        self._idle_us = [max(self._airtime.delay_us - at, 0) for at in offsets]
        grants, self._grants, self._size = self._grants, [], size
        delays = self._assign_delays(grants, self._free_us) if self._is_dense else None
        for index, grant in enumerate(grants):
            self._place_grant(grant, delays[index] if delays else 0)

    def _assign_delays(self, grants: Sequence[Grant], free_us: Sequence[int]) -> list[int] | None:
        """Return the seconds in which `grants` leave similar rests, if their samples allow any."""
        if any(grant.end > self.beacon.second for grant in grants):
            return None
        cells_ms = [-(-self._airtime.get_cell(grant.size) // 1000) for grant in grants]
        free_ms, delays = [max(each, 0) // 1000 for each in free_us], dict[int, int]()
        # Somebody waits for each report, so it takes the first second that has room.
        for index, grant in enumerate(grants):
            if grant.terms.kind not in BLOCK_KINDS:
                delay = next((at for at, ms in enumerate(free_ms) if ms >= cells_ms[index]), None)
                if delay is None:
                    return None
                delays[index] = delay
                free_ms[delay] -= cells_ms[index]
        others = [index for index in range(len(grants)) if index not in delays]
        if (bins := assign_bins([cells_ms[index] for index in others], free_ms)) is None:
            return None
        delays.update(zip(others, bins, strict=True))
        return [delays[index] for index in range(len(grants))]

    def _insert_grant(self, grant: Grant) -> bool:
        """Pack again, so that the rests of the seconds make room for `grant`."""
        if not self.has_room(grant.size):
            return False
        state = self._grants, self._free_us, self._idle_us, self._is_dense
        self._grants, self._is_dense = [*self._grants, grant], True
        self._pack_grants(self._size)
        if len(self._grants) > len(state[0]):
            return True
        self._grants, self._free_us, self._idle_us, self._is_dense = state
        return False

    def _get_room(self, index: int, end: int) -> int:
        newer_count = end - self.beacon.second - index
        return (
            0
            if newer_count > 1
            else self._free_us[index] - self._idle_us[index] * (newer_count > 0)
        )

    def _place_grant(self, grant: Grant, first_index: int = 0) -> bool:
        cell_us = self._airtime.get_cell(grant.size)
        end = grant.end if grant.terms.kind in BLOCK_KINDS else self.beacon.second
        for index, free_us in enumerate(self._free_us[first_index:], first_index):
            if free_us >= cell_us and (room_us := self._get_room(index, end)) >= cell_us:
                self._idle_us[index] -= free_us - room_us
                self._free_us[index] = room_us - cell_us
                self._grants.append(grant if grant.delay == index else replace(grant, delay=index))
                return True
        return False
