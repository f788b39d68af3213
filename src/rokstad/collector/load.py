"""Estimates from the sizes of its blocks how much of the airtime a link needs."""

from rokstad.collector import tuning
from rokstad.protocol.beacon import EMPTY_BEACON_BYTES
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime
from rokstad.structs import compiled_struct

# The bytes of a first packet that do not grow with its block.
HEADER_BYTES = 5
# The bytes that a block takes besides: its single grant, or the unused rest of its standing one.
_FRAMING_BYTES = 2
# The usual load is the mean over about this many blocks per sensor.
_USUAL_BLOCKS = 40
# The recent load is the mean over one block per sensor, and at least this many.
_MIN_RECENT_BLOCKS = 8


@compiled_struct
class LoadEstimator:
    """The share of the airtime that one sensor's blocks take: `recent`, and `usual`."""

    recent: float
    usual: float
    _byte_share: float
    _cell_share: float
    _sensor_count: int
    _block_count: int

    def __init__(self, airtime: Airtime, sensor_count: int, block_length: int) -> None:
        self._sensor_count, self._block_count = sensor_count, 0
        self._byte_share = 1 / airtime.budget.bytes_per_second / block_length
        self._cell_share = airtime.get_cell(_FRAMING_BYTES) / MICROSECONDS / block_length
        beacon_us = airtime.get_cell(EMPTY_BEACON_BYTES) + airtime.delay_us
        self.beacon_share = beacon_us / (2 * BEACON_PERIOD_SECONDS * MICROSECONDS)

    def record_block(self, body_size: float, packet_count: int) -> None:
        """Note the bytes after the tag per block length, and the packets that carried them."""
        share = (HEADER_BYTES + body_size) * self._byte_share + packet_count * self._cell_share
        # A sensor beyond its share is served last, so it adds no more to the others' load.
        share = min(share, tuning.MAX_AIRTIME_SHARES / self._sensor_count)
        self._block_count = min(self._block_count + 1, _USUAL_BLOCKS * self._sensor_count)
        self.usual += (share - self.usual) / self._block_count
        recent_count = min(self._block_count, max(self._sensor_count, _MIN_RECENT_BLOCKS))
        self.recent += (share - self.recent) / recent_count
