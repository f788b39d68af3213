"""What each decoded block tells the scheduler about the link's load and its delays."""

from rokstad.arrays import allocation_free_kernel
from rokstad.collector import tuning
from rokstad.collector.load import LoadEstimator
from rokstad.collector.sensor_table import SensorRow
from rokstad.protocol.link import MICROSECONDS
from rokstad.structs import compiled_struct

# The late share is averaged over about this many blocks per sensor.
_LATENESS_BLOCKS = 3
# The lasting late share is averaged over about this many.
_LASTING_LATENESS_BLOCKS = 150


@compiled_struct
class Lateness:
    """The share of the readings that were late: recently, and over hours."""

    share: float
    lasting_share: float
    _gain: float
    _lasting_gain: float
    _max_age: int

    def __init__(self, max_age: int, sensor_count: int) -> None:
        self.share, self._max_age = tuning.LATE_SHARE / 2, max_age
        self._gain = 1 / max(_LATENESS_BLOCKS * sensor_count, 100)
        self._lasting_gain = 1 / (_LASTING_LATENESS_BLOCKS * sensor_count)

    def record_block(self, start: int, end: int, second: int) -> None:
        """Note a decoded block. A reading of exactly `max_age` is late once it is replicated."""
        late_share = min(max((second + 1 - self._max_age - start) / (end - start), 0.0), 1.0)
        self.lasting_share += self._lasting_gain * (late_share - self.lasting_share)
        self.share = min(self.share + self._gain * (late_share - self.share), 2 * tuning.LATE_SHARE)


@compiled_struct
class BlockAccounts:
    """Updates a sensor's row, `load` and `lateness` with one call."""

    _load: LoadEstimator
    _lateness: Lateness
    _block_length: int

    def __init__(self, load: LoadEstimator, lateness: Lateness, block_length: int) -> None:
        self._load, self._lateness, self._block_length = load, lateness, block_length

    @allocation_free_kernel
    def record_block(
        self, row: SensorRow, start: int, end: int, size: int, extra_slots: int, retry_count: int,
        frontier: int, second: int,
    ) -> None:  # fmt: skip
        """Note a block with `size` bytes after its tag, which was decoded in `second`.

        After its first, it had `extra_slots`, of which `retry_count` brought a retry.
        """
        span = (end - start) / self._block_length
        row.record_block(span, size, extra_slots)
        self._load.record_block(size / span if span >= 0.5 else row.body_size, 1 + retry_count)
        is_on_frontier = end >= frontier - tuning.FRONTIER_BLOCKS * self._block_length
        if is_on_frontier and row.paid_us <= second * MICROSECONDS:
            self._lateness.record_block(start, end, second)
