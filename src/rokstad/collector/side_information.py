"""One link's view of its neighbourhood's models, which may be absent."""

import numpy as np

from rokstad.arrays import IntMatrix, allocation_free_kernel
from rokstad.collector.events import BlockId
from rokstad.prediction.anchors import Anchors
from rokstad.prediction.group import Group
from rokstad.prediction.neighbourhood import Neighbourhood, Tracks, create_anchors
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.schedule import BlockGrid
from rokstad.structs import compiled_struct, interpreted_method


@compiled_struct
class SideInformation:
    """The models of one link's sensors. A slow sensor has none, since its blocks are lists."""

    # The symbols from which messages continue. A neighbourhood also has the stored ones.
    anchors: Anchors
    _tracks: Tracks
    # [address, (the number of its group or -1, its index there)]
    _members: IntMatrix

    def __init__(self, config: LinkConfig, neighbourhood: Neighbourhood | None) -> None:
        self._neighbourhood = neighbourhood
        self._members = np.full((len(config.sensors), 2), -1)
        if neighbourhood is None:
            self.anchors = create_anchors(BlockGrid.from_config(config))
            return
        self.anchors, self._tracks = neighbourhood.get_anchors(config.link), neighbourhood.tracks
        for address, sensor in enumerate(config.sensors):
            member = neighbourhood.members[config.link][address]
            self._members[address] = member if sensor.interval_seconds == 1 else -1

    def get_previous(self, block: BlockId) -> int | None:
        """Return the symbol before `block`, if it is known."""
        self._fit_history()
        return self.anchors.get_previous(block.address, block.start)

    def has_model(self, address: int) -> bool:
        """Return whether the sensor's blocks can ever be predicted."""
        return bool(self._members[address, 0] >= 0)

    def find_group(self, block: BlockId) -> tuple[Group | None, int]:
        """Return the group that can model `block`, and the sensor's index in it."""
        return self.find_model(block.address, block.start, block.end)

    @allocation_free_kernel
    def find_model(self, address: int, start: int, end: int) -> tuple[Group | None, int]:
        """Like `find_group`, for kernels."""
        number, index = self._members[address]
        if number >= 0 and self._tracks.is_outdated:
            self._fit_history()
        group = self._tracks.find_group(number, start, end) if number >= 0 else None
        return group, max(index, 0)

    @interpreted_method
    def _fit_history(self) -> None:
        if self._neighbourhood:
            self._neighbourhood.fit_history()
