"""Limits on the block transfers of repair, so that they do not delay live writes."""

from collections.abc import Callable

from rokstad.replication.coverage import clip_coverage, list_sensor_ranges
from rokstad.replication.disk import MAX_BATCH_READINGS
from rokstad.replication.messages import MAX_REQUEST_RANGES
from rokstad.storage.coverage import HOUR_SECONDS, Coverage, SensorRange

_MAX_ACTIVE_TRANSFERS = 2


def plan_batch(missing: Coverage) -> list[SensorRange]:
    """Return the newest whole hours of the non-empty `missing`.

    Streams and sensors wait for the newest readings, and the archive decodes whole hours.
    """
    newest_second = max(ranges[-1][1] for ranges in missing.values()) - 1
    hour_count = max(1, MAX_BATCH_READINGS // (HOUR_SECONDS * len(missing)))
    start = (newest_second // HOUR_SECONDS - hour_count + 1) * HOUR_SECONDS
    return list_sensor_ranges(clip_coverage(missing, start))[:MAX_REQUEST_RANGES]


class TransferScheduler:
    """Admits a node's bulk transfers one batch at a time, in round-robin order of links."""

    def __init__(self) -> None:
        self._active: set[str] = set()
        self._waiting: dict[str, Callable[[], None]] = {}

    def acquire_slot(self, link: str, start_transfer: Callable[[], None]) -> None:
        """Call `start_transfer` once `link` has a slot."""
        self._waiting[link] = start_transfer
        self._start_transfers()

    def release_slot(self, link: str) -> None:
        """Free the slot of `link`, or cancel its request for one."""
        self._active.discard(link)
        self._waiting.pop(link, None)
        self._start_transfers()

    def _start_transfers(self) -> None:
        while self._waiting and len(self._active) < _MAX_ACTIVE_TRANSFERS:
            link = next(iter(self._waiting))
            self._active.add(link)
            self._waiting.pop(link)()
