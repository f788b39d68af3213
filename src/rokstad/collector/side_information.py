"""One link's view of its neighbourhood's models, which may be absent."""

from rokstad.collector.events import BlockId
from rokstad.prediction.group import Group
from rokstad.prediction.neighbourhood import Neighbourhood, create_anchors
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.schedule import BlockGrid


class SideInformation:
    """The models of one link's sensors. A slow sensor has none, since its blocks are lists."""

    def __init__(self, config: LinkConfig, neighbourhood: Neighbourhood | None) -> None:
        self._link, self._neighbourhood = config.link, neighbourhood
        self._is_slow = [sensor.interval_seconds > 1 for sensor in config.sensors]
        # The symbols from which messages continue. A neighbourhood also has the stored ones.
        self.anchors = (
            neighbourhood.get_anchors(config.link)
            if neighbourhood
            else create_anchors(BlockGrid.from_config(config))
        )

    def get_previous(self, block: BlockId) -> int | None:
        """Return the symbol before `block`, if it is known."""
        if self._neighbourhood:
            self._neighbourhood.fit_history()
        return self.anchors.get_previous(block.address, block.start)

    def has_model(self, address: int) -> bool:
        """Return whether the sensor's blocks can ever be predicted."""
        return self._neighbourhood is not None and not self._is_slow[address]

    def find_group(self, block: BlockId) -> tuple[Group | None, int]:
        """Return the group that can model `block`, and the sensor's index in it."""
        if self._neighbourhood is None or self._is_slow[block.address]:
            return None, 0
        return self._neighbourhood.find_group(self._link, block.address, block.start, block.end)
