"""The warm-up of a replica that is about to become the owner of a link."""

from rokstad.ownership.runtime import ShardContext
from rokstad.ownership.side_information import SideInformation
from rokstad.storage.batches import PackedRecord, unpack_blocks

# A standby ends this long after the last request for it, since the transfer was cancelled.
_EXPIRY_SECONDS = 30.0


class Standby:
    """Trains the link's predictor, and keeps it current from the writes of the present owner."""

    def __init__(self, context: ShardContext, side_information: SideInformation) -> None:
        self._link, self._clock = context.link, context.runtime.clock
        self._request_time = self._clock.now
        second = max(context.runtime.store.get_time_bounds(context.link)[1], 0)
        self._predictor = side_information.acquire_predictor(context.link, second, lambda: None)

    @property
    def is_expired(self) -> bool:
        return self._clock.now >= self._request_time + _EXPIRY_SECONDS

    def poll_completion(self) -> bool:
        """Postpone the expiry, and return whether the training has ended."""
        self._request_time = self._clock.now
        return self._predictor.is_ready(self._link) or self._predictor.remote.is_closed

    def observe_write(self, records: list[PackedRecord]) -> None:
        self._predictor.observe_blocks(self._link, unpack_blocks(records))
