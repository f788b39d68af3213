"""Long lists of ranges in a sixteenth of the memory of tuples, for the summaries of owned links."""

from collections.abc import Iterable, Iterator, MutableSequence, Sequence
from itertools import chain
from typing import Any, cast, overload

import numpy as np

from rokstad.arrays import IntArray
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import MAX_SECOND, Coverage, clip_ranges

# A list is packed once it has more than twice this many tuples. As many of the newest stay tuples.
_TAIL_LENGTH = 16


class RangeList(MutableSequence[Range]):
    """An immutable array of the older ranges, which copies share, and a list of the newer ones.

    A change of an older range moves it and all later ones to the list. A slice is a plain list.
    It replaces a `list` in a `Coverage`, except that no encoder takes it.
    """

    __slots__ = ("head", "tail")
    __hash__ = None  # type: ignore[assignment]

    def __init__(self, head: IntArray, tail: list[Range]) -> None:
        self.head, self.tail = head, tail

    def __len__(self) -> int:
        return len(self.head) + len(self.tail)

    def __iter__(self) -> Iterator[Range]:
        return chain(_list_rows(self.head), self.tail)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and len(self) == len(other) and self[:] == other[:]

    def __add__(self, other: Iterable[Range]) -> list[Range]:
        return [*self, *other]

    def __radd__(self, other: Iterable[Range]) -> list[Range]:
        return [*other, *self]

    @overload
    def __getitem__(self, index: int) -> Range: ...
    @overload
    def __getitem__(self, index: slice) -> list[Range]: ...
    def __getitem__(self, index: int | slice) -> Range | list[Range]:
        if index == -1 and self.tail:
            return self.tail[-1]
        head, length = self.head, len(self.head)
        if isinstance(index, slice):
            start, stop, step = index.indices(len(self))
            if step != 1:
                return list(self)[index]
            tail = self.tail[max(start - length, 0) : max(stop - length, 0)]
            return _list_rows(head[start:stop]) + tail
        index = range(len(self))[index]
        if index >= length:
            return self.tail[index - length]
        return head.item(index, 0), head.item(index, 1)

    @overload
    def __setitem__(self, index: int, value: Range) -> None: ...
    @overload
    def __setitem__(self, index: slice, value: Iterable[Range]) -> None: ...
    def __setitem__(self, index: int | slice, value: Any) -> None:
        tail_index = index if index == -1 and self.tail else self._move_to_tail(index)
        self.tail[tail_index] = value

    def __delitem__(self, index: int | slice) -> None:
        tail_index = self._move_to_tail(index)
        del self.tail[tail_index]

    def insert(self, index: int, value: Range) -> None:
        """See `list.insert`."""
        self[index:index] = [value]

    def copy(self) -> "RangeList":
        """Return an independent list that shares the array."""
        return RangeList(self.head, self.tail.copy())

    def _move_to_tail(self, index: int | slice) -> int | slice:
        """Unpack the ranges from `index` on, and return their index in `tail`."""
        indices = range(len(self))[index]
        if isinstance(indices, range) and indices.step != 1:
            raise ValueError(f"the step of a changed slice must be 1, got {indices.step}")
        first = indices if isinstance(indices, int) else indices.start
        self.head, self.tail = self.head[:first], _list_rows(self.head[first:]) + self.tail
        length = len(self.head)
        if isinstance(indices, int):
            return first - length
        return slice(first - length, max(indices.stop, first) - length)


def create_range_list(rows: IntArray) -> list[Range]:
    """Return the ranges of an array of shape [count, 2], packed if they are many."""
    if len(rows) <= 2 * _TAIL_LENGTH:
        return _list_rows(rows)
    head = rows[:-_TAIL_LENGTH]
    head = head.astype(np.uint32 if head[0, 0] >= 0 and head[-1, 1] < 1 << 32 else np.int64)
    return cast(list[Range], RangeList(head, _list_rows(rows[-_TAIL_LENGTH:])))


def pack_long_lists(coverage: Coverage, twin: Coverage) -> None:
    """Pack the long lists of `coverage` in place. An equal list of `twin` then shares its array."""
    for address, ranges in coverage.items():
        if len(ranges.tail if isinstance(ranges, RangeList) else ranges) > 2 * _TAIL_LENGTH:
            coverage[address] = create_range_list(_build_rows(ranges))
            if twin.get(address) == ranges:
                twin[address] = coverage[address].copy()


def remove_seconds_before(ranges: list[Range], second: int) -> None:
    """Remove the seconds before `second` in place. A packed list stays packed."""
    if not ranges or ranges[0][0] >= second:
        return
    packed: object = ranges
    if isinstance(packed, RangeList) and len(packed.head) and packed.head[-1, 1] > second:
        head = packed.head = packed.head[packed.head[:, 1] > second]
        head[0, 0] = max(head.item(0, 0), second)
    else:
        ranges[:] = clip_ranges(ranges, second, MAX_SECOND)


def collapse_history(covered: Coverage, lost: Coverage) -> tuple[Coverage, Coverage]:
    """Return plain lists with the same union, in which old covered ranges count as lost.

    A series with many lost ranges then has a few. Its newest covered ranges remain.
    """
    covered, lost = covered.copy(), lost.copy()
    for address in covered.keys() | lost.keys():
        lists = covered.get(address, []), lost.get(address, [])
        if any(isinstance(each, RangeList) for each in lists):
            starts, ends = np.sort(np.concatenate(list(map(_build_rows, lists))), axis=0).T
            is_gap = starts[1:] > ends[:-1]
            bounds = starts[np.append(True, is_gap)], ends[np.append(is_gap, True)]
            lost[address] = _list_rows(np.column_stack(bounds))
            if address in covered:
                covered[address] = covered[address][-_TAIL_LENGTH:]
    return covered, lost


def _build_rows(ranges: Sequence[Range]) -> IntArray:
    if isinstance(ranges, RangeList):
        return np.concatenate([ranges.head, _build_rows(ranges.tail)])
    return np.fromiter(chain.from_iterable(ranges), np.int64).reshape(-1, 2)


def _list_rows(rows: IntArray) -> list[Range]:
    return list(zip(*rows.T.tolist(), strict=True))
