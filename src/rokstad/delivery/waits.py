"""The seconds at which the streams of a link wait, so that a poll plans only the other sensors.

Most series of a backlog or a cold start have such a second, and few of those change between polls.
"""

import numpy as np

from rokstad.arrays import IntArray
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.ranges import has_second
from rokstad.protocol.records import LinkSummary
from rokstad.storage.summary import get_horizon


class StreamWaits:
    """At most one wait per address of the live `summary`."""

    def __init__(self, summary: LinkSummary) -> None:
        self._summary, self._horizon = summary, get_horizon(summary)
        # By address: the waiting position or MAX_SECOND, and its value in `LinkDelta.waiting`.
        self._positions = np.full(MAX_LINK_ADDRESSES, MAX_SECOND, np.int64)
        self._values = np.full(MAX_LINK_ADDRESSES, None, object)
        # By address: the blocking second, and the series start that was known with it.
        self._causes: dict[int, tuple[int, int | None]] = {}
        # Whether `summary` has had a change that was not passed to `release_wait`.
        self.is_stale = False

    def is_missing(self, address: int, second: int) -> bool:
        """Return whether `second` is neither covered nor lost."""
        covered, lost = self._summary.covered.get(address), self._summary.lost.get(address)
        return not (
            (covered and has_second(covered, second)) or (lost and has_second(lost, second))
        )

    def add_wait(self, address: int, position: int, second: int) -> None:
        """Record that a stream at `position` waits for `second`."""
        self._positions[address] = position
        self._values[address] = None if second == MIN_SECOND else second
        self._causes[address] = second, self._summary.series_starts.get(address)

    def release_wait(self, address: int, start: int = MIN_SECOND) -> None:
        """Forget the wait of `address`, if a record that begins at second `start` can end it."""
        if (cause := self._causes.get(address)) and start <= cause[0]:
            del self._causes[address]
            self._positions[address] = MAX_SECOND

    def split_addresses(
        self, addresses: IntArray, positions: IntArray
    ) -> tuple[dict[int, int | None], IntArray]:
        """Return `LinkDelta.waiting` for those of `addresses` that wait, and the others."""
        if self.is_stale:
            self._check_causes()
        if not self._causes:
            return {}, addresses
        is_waiting = self._positions[addresses] == positions[addresses]
        waiting = addresses[is_waiting]
        values = self._values[waiting].tolist()
        return dict(zip(waiting.tolist(), values, strict=True)), addresses[~is_waiting]

    def _check_causes(self) -> None:
        horizon, starts = get_horizon(self._summary), self._summary.series_starts
        for address, (second, start) in list(self._causes.items()):
            is_same = horizon == self._horizon and start == starts.get(address)
            if not (is_same and self.is_missing(address, second)):
                self.release_wait(address)
        self._horizon, self.is_stale = horizon, False
