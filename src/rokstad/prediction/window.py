"""An array whose last axis is a sliding range of seconds."""

from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from rokstad.arrays import Float32Matrix, FloatMatrix
from rokstad.structs import compiled_struct, interpreted_method

_Float = TypeVar("_Float", np.float32, np.float64)
_SPARE_SECONDS = 160


class _Window(Generic[_Float]):
    """Holds at least the `length` seconds before the newest one. Column 0 is second `origin`."""

    def __init__(self, row_count: int, length: int, head: int, fill: _Float) -> None:
        self.values: NDArray[_Float] = np.full((row_count, length + _SPARE_SECONDS), fill)
        self.origin = head - length
        self._length, self._fill = length, float(fill)

    def move_to(self, head: int) -> None:
        """Make `[head - length, head)` addressable. Moving backward clears the window."""
        if not 0 <= head - self._length - self.origin <= _SPARE_SECONDS:
            self._shift_columns(head - self._length - self.origin)

    @interpreted_method
    def _shift_columns(self, shift: int) -> None:
        width = self.values.shape[1]
        kept = max(0, width - shift) if shift > 0 else 0
        self.values[:, :kept] = self.values[:, width - kept :]
        self.values[:, kept:] = self._fill
        self.origin += shift

    def get_columns(self, start: int, end: int) -> NDArray[_Float]:
        """Return a view of the seconds `[start, end)`."""
        return self.values[:, start - self.origin : end - self.origin]


@compiled_struct
class TimeWindow(_Window[np.float64]):
    """A window of float64."""

    values: FloatMatrix
    origin: int
    _length: int


@compiled_struct
class ReadingWindow(_Window[np.float32]):
    """A window of float32."""

    values: Float32Matrix
    origin: int
    _length: int
