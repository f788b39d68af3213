"""When a scenario cuts each link off from the cluster, and which edge collectors that needs."""

from collections import defaultdict
from collections.abc import Callable, Mapping

import msgspec

from rokstad.formats.scenario import BackhaulOutage, Scenario
from rokstad.ownership.edge_messages import compress_value, decompress_value
from rokstad.protocol.link import LinkConfig
from rokstad.protocol.ranges import Range, add_range, find_gaps

_ENTRY_DECODER = msgspec.msgpack.Decoder(list[tuple[str, msgspec.Raw]])


class OutageSchedule:
    """The `backhaul_outage` events of a scenario."""

    def __init__(self, scenario: Scenario) -> None:
        self._ranges: dict[str, list[Range]] = defaultdict(list)
        for event in scenario.events:
            if isinstance(event, BackhaulOutage):
                add_range(self._ranges[event.link], event.start, event.start + event.duration)
        self._dams = {each.dam for each in scenario.sensors if each.link in self._ranges}

    def is_connected(self, link: str, elapsed_seconds: int) -> bool:
        ranges = self._ranges.get(link, ())
        return bool(find_gaps(ranges, elapsed_seconds, elapsed_seconds + 1))

    def group_links(self, configs: Mapping[str, LinkConfig]) -> dict[str, dict[str, LinkConfig]]:
        """Return the links of each dam that has an outage."""
        dams: dict[str, dict[str, LinkConfig]] = defaultdict(dict)
        for link, config in configs.items():
            if (dam := config.sensors[0].dam) in self._dams:
                dams[dam][link] = config
        return dams


def filter_edge_frame(frame: bytes, is_connected: Callable[[str], bool]) -> bytes | None:
    """Return a frame between an edge and a node with only the messages of connected links."""
    entries = decompress_value(frame, _ENTRY_DECODER) or []
    kept = [entry for entry in entries if is_connected(entry[0])]
    if len(kept) == len(entries):
        return frame
    return compress_value(kept) if kept else None
