"""The ids of the log's rows that await deletion, of which a seal releases millions."""

import threading
from collections.abc import Iterable, Iterator

# The number of consecutive ids that share one integer of the bitmap.
_WORD_BITS = 1024


class RowIdSet:
    """A thread-safe sparse bitmap."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._words: dict[int, int] = {}

    def __bool__(self) -> bool:
        return bool(self._words)

    def add_ids(self, row_ids: Iterable[int]) -> None:
        with self._lock:
            for row_id in row_ids:
                index, bit = divmod(row_id, _WORD_BITS)
                self._words[index] = self._words.get(index, 0) | 1 << bit

    def remove_ids(self, row_ids: Iterable[int]) -> None:
        with self._lock:
            for row_id in row_ids:
                index, bit = divmod(row_id, _WORD_BITS)
                if word := self._words.pop(index, 0) & ~(1 << bit):
                    self._words[index] = word

    def list_highest_ids(self, max_id_count: int, max_run_count: int) -> list[int]:
        """Return the highest ids in descending order. A run is a sequence of consecutive ids."""
        row_ids: list[int] = []
        run_count = 0
        with self._lock:
            for row_id in self._iterate_descending():
                run_count += not row_ids or row_id != row_ids[-1] - 1
                if len(row_ids) == max_id_count or run_count > max_run_count:
                    break
                row_ids.append(row_id)
        return row_ids

    def _iterate_descending(self) -> Iterator[int]:
        for index in sorted(self._words, reverse=True):
            word = self._words[index]
            while word:
                bit = word.bit_length() - 1
                word ^= 1 << bit
                yield index * _WORD_BITS + bit
