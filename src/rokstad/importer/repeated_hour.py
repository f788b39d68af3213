"""The row at which a clock was set back, in the hour that repeats after summer time."""

import numpy as np

from rokstad.arrays import FloatArray, IntArray


def find_clock_change(
    times: IntArray, values: FloatArray, shift: int, usual_step: float, *, is_followed: bool
) -> int | None:
    """Return the index of the first row after the change, or None if the rows do not show it.

    `times` and `values` [rows, columns] are one series' rows in that hour, in recorded order.
    The clock goes back by `shift`. `is_followed` tells whether the next row is after that hour.
    """
    rows = [(time, row.tobytes()) for time, row in zip(times.tolist(), values, strict=True)]
    restarts = (np.flatnonzero(np.diff(times) <= 0) + 1).tolist()
    restarts = [index for index in restarts if rows[index] != rows[index - 1]] or restarts
    if len(restarts) != 1:
        return None
    index: int = restarts[0]
    step = times[index] - times[index - 1]
    is_regular = abs(step + shift - usual_step) < usual_step / 2
    if rows[index] in rows[:index]:
        # Either a constant reading or a duplicate row.
        return index if is_regular and is_followed else None
    # A row that is only out of order gives no time a second value.
    has_second_value = times[index] in times[:index]
    return index if is_regular or (step < 0 and (is_followed or has_second_value)) else None
