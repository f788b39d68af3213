"""What consumers may assume of a series. It knows nothing of installations or seals.

A row is `(sensor_id, second, value, state)`. Only one that is `undecoded` is not final.
"""

import math
from collections import defaultdict


class SeriesViolationError(AssertionError):
    pass


class SeriesModel:
    """Checks the rows of all queries, and of one stream whose consumer keeps a copy."""

    def __init__(self):
        self._correction_count = 0
        self._rows_by_revision = defaultdict(dict)
        # The consumer's copy, and each sensor's next second.
        self._copy, self._positions = {}, {}
        # Each range that it has been told to read again, with the first seconds streamed since.
        self._changed = []

    def record_correction(self):
        """Note an operator's command that may begin a revision."""
        self._correction_count += 1

    def record_query(self, revision, rows):
        """All results of one revision agree, and only a correction begins a revision."""
        known = self._rows_by_revision[revision]
        if len(self._rows_by_revision) > self._correction_count + 1:
            raise SeriesViolationError(f"no command began revision {revision}")
        for row in rows:
            if row[3] != "undecoded" and known.setdefault(row[:2], row) != row:
                raise SeriesViolationError(f"{known[row[:2]]} became {row} in revision {revision}")

    def record_stream(self, revision, changed, rows):
        """A stream is such a result, and never returns to a second."""
        self.record_query(revision, rows)
        self._changed += [(each, {}) for each in changed]
        for row in rows:
            if row[3] == "undecoded" or row[1] < self._positions.get(row[0], row[1]):
                raise SeriesViolationError(f"{row} is undecoded, repeated or out of order")
            self._copy[row[:2]], self._positions[row[0]] = row, row[1] + 1
            for _, resumed_seconds in self._changed:
                resumed_seconds.setdefault(row[0], row[1])

    def validate_final_query(self, rows, first_second=0):
        """The copy equals `rows` from `first_second` on, outside the ranges that it was told."""
        final = {row[:2]: row for row in rows}
        for key in sorted(final.keys() | self._copy.keys()):
            streamed, queried = self._copy.get(key), final.get(key)
            if key[1] >= first_second and streamed != queried and not self._is_changed(*key):
                raise SeriesViolationError(f"the stream has {streamed}, and the query {queried}")

    def _is_changed(self, sensor_id, second):
        """A changed range excuses no second from the first row that was streamed after it."""
        return any(
            each.sensor_id in (None, sensor_id)
            and second < resumed_seconds.get(sensor_id, math.inf)
            and (each.start is None or each.start.timestamp() <= second)
            and (each.end is None or second < each.end.timestamp())
            for each, resumed_seconds in self._changed
        )
