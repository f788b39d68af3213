"""Long lists of ranges in a sixteenth of the memory of tuples, for the summaries of owned links."""

from collections.abc import Iterable, Iterator, MutableSequence, Sequence
from itertools import chain
from typing import Any, cast, overload

import numpy as np

from rokstad.arrays import IntArray
from rokstad.protocol.ranges import Range
from rokstad.storage.coverage import Coverage

# A list is packed once it has more than twice this many tuples. As many of the newest stay tuples.
_TAIL_LENGTH = 16


class RangeList(MutableSequence[Range]):
    """An immutable array of the older ranges, which copies share, and a list of the newer ones.

    A change of an older range moves it and all later ones to the list. A slice is a plain list.
    It replaces a `list` in a `Coverage`, except that an encoder needs `unpack_long_lists`.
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


def unpack_long_lists(coverage: Coverage) -> Coverage:
    """Return a copy of `coverage` that has only plain lists."""
    return {address: ranges[:] for address, ranges in coverage.items()}


def pack_long_lists(coverage: Coverage, twin: Coverage) -> None:
    """Pack the long lists of `coverage` in place. An equal list of `twin` then shares its array."""
    for address, ranges in coverage.items():
        if len(ranges.tail if isinstance(ranges, RangeList) else ranges) > 2 * _TAIL_LENGTH:
            rows = list(ranges)
            split = len(rows) - _TAIL_LENGTH
            head = np.fromiter(chain.from_iterable(rows[:split]), np.int64).reshape(-1, 2)
            head = head.astype(np.uint32 if head.min() >= 0 and head.max() < 1 << 32 else np.int64)
            coverage[address] = _create_list(head, rows[split:])
            if (other := twin.get(address)) and other[:split] == rows[:split]:
                twin[address] = _create_list(head, other[split:])


def _create_list(head: IntArray, tail: list[Range]) -> list[Range]:
    return cast(list[Range], RangeList(head, tail))


def _list_rows(rows: IntArray) -> list[Range]:
    return list(zip(*rows.T.tolist(), strict=True))
