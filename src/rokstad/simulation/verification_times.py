"""When each delivered reading was verified, which can be long before a stream reaches it."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from rokstad.arrays import IntArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.records import Block, NewestReading, Record

# A key is a sensor's index times this, plus a Unix second.
_KEY_STRIDE = 1 << 40


class VerificationTimes:
    """Holds the blocks that are verified, until their last reading has been looked up."""

    def __init__(self) -> None:
        self._indices: dict[str, int] = {}
        # The keys of each block's start and end, and its time of verification.
        self._blocks: list[list[int]] = []
        # By key: the time of a newest reading, which precedes that of its block.
        self._newest_times: dict[int, int] = {}

    def add_records(
        self, sensors: Sequence[SensorInfo], records: Sequence[Record], time_us: int
    ) -> None:
        """Note the readings among `records` of a link with `sensors`."""
        for block in (each for each in records if isinstance(each, Block | NewestReading)):
            base = _KEY_STRIDE * self._get_index(sensors[block.stream_id].sensor_id)
            if isinstance(block, Block):
                self._blocks.append([base + block.start, base + block.end, time_us])
            else:
                self._newest_times[base + block.second] = time_us

    def look_up_times(self, readings: pa.Table, delivery_times_us: IntArray) -> IntArray:
        """Return each row's time of verification, or of delivery if no block has it."""
        if not self._blocks:
            return delivery_times_us
        sensor_ids = readings["sensor_id"].cast(pa.string()).combine_chunks().dictionary_encode()
        indices = np.array([self._get_index(each) for each in sensor_ids.dictionary.to_pylist()])
        keys = _KEY_STRIDE * indices[sensor_ids.indices.to_numpy()]
        keys += readings["timestamp"].to_numpy().view(np.int64) // MICROSECONDS
        blocks = np.array(sorted(self._blocks))
        rows = np.searchsorted(blocks[:, 0], keys, side="right") - 1
        self._blocks = np.delete(blocks, rows[keys + 1 == blocks[rows, 1]], axis=0).tolist()
        times = np.where((rows >= 0) & (keys < blocks[rows, 1]), blocks[rows, 2], delivery_times_us)
        if self._newest_times:
            times[:] = list(map(self._newest_times.pop, keys.tolist(), times.tolist()))
        return times

    def _get_index(self, sensor_id: str) -> int:
        return self._indices.setdefault(sensor_id, len(self._indices))
