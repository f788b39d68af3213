"""Limits on the block transfers of repair, so that they do not delay live writes."""

from collections.abc import Callable

from rokstad.replication.disk import MAX_BATCH_READINGS
from rokstad.replication.messages import MAX_REQUEST_RANGES
from rokstad.storage.coverage import HOUR_SECONDS, SensorRange
from rokstad.storage.range_table import RangeTable

# No transfer starts while those of a node have this many readings.
_MAX_ACTIVE_READINGS = 2 * MAX_BATCH_READINGS


def plan_batch(missing: RangeTable) -> list[SensorRange]:
    """Return the newest whole hours of `missing`.

    Streams and sensors wait for the newest readings, and the archive decodes whole hours.
    """
    if not missing.range_count:
        return []
    newest_second = int(missing.ends.max()) - 1
    hour_count = max(1, MAX_BATCH_READINGS // (HOUR_SECONDS * missing.list_streams().size))
    if missing.count_seconds() > MAX_BATCH_READINGS:
        missing = missing.clip_seconds(
            (newest_second // HOUR_SECONDS - hour_count + 1) * HOUR_SECONDS
        )
    return missing.list_ranges(MAX_REQUEST_RANGES)


class TransferScheduler:
    """Admits a node's bulk transfers one batch at a time, in round-robin order of links."""

    def __init__(self) -> None:
        # The reading count of each link's batch.
        self._active: dict[str, int] = {}
        self._waiting: dict[str, tuple[int, Callable[[], None]]] = {}

    def acquire_slot(
        self, link: str, reading_count: int, start_transfer: Callable[[], None]
    ) -> None:
        """Call `start_transfer` once `link`, which lacks `reading_count` readings, has a slot."""
        self._waiting[link] = min(reading_count, MAX_BATCH_READINGS), start_transfer
        self._start_transfers()

    def release_slot(self, link: str) -> None:
        """Free the slot of `link`, or cancel its request for one."""
        self._active.pop(link, None)
        self._waiting.pop(link, None)
        self._start_transfers()

    def _start_transfers(self) -> None:
        while self._waiting and sum(self._active.values()) < _MAX_ACTIVE_READINGS:
            link = next(iter(self._waiting))
            self._active[link], start_transfer = self._waiting.pop(link)
            start_transfer()
