"""Search of the inventory by text and by position."""

import heapq
import math
import time
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from itertools import chain
from typing import Literal

from rokstad.configuration.model import Inventory
from rokstad.protocol.inventory import SensorInfo, group_by_link
from rokstad.series.register import get_installed_range

# The number of matches that a search returns by default.
DEFAULT_MATCH_COUNT = 20
# The largest number of matches that a search returns.
MAX_MATCH_COUNT = 1000
# The number of nearest sensors that a plot is compared with.
NEIGHBOUR_COUNT = 4


@dataclass(slots=True)
class Match:
    """A result of a search."""

    type: Literal["dam", "link", "sensor"]
    id: str
    detail: str


@dataclass(slots=True)
class SearchResult:
    """The first `matches` of `match_count`."""

    matches: list[Match]
    match_count: int


def search_inventory(
    inventory: Inventory, text: str, limit: int, *, sensors_only: bool, dams: Collection[str] = ()
) -> SearchResult:
    """Find the entries that contain every word of `text`, ignoring case. Exact ids come first."""
    if dams:
        sensors = chain.from_iterable(inventory.values())
        inventory = dict(group_by_link(sensor for sensor in sensors if sensor.dam in dams))
    text = text.casefold()
    matches = [
        match
        for match in _iterate_matches(inventory, set(text.split()))
        if match.type == "sensor" or not sensors_only
    ]
    first_matches = heapq.nsmallest(limit, matches, key=lambda match: match.id.casefold() != text)
    return SearchResult(first_matches, len(matches))


def find_neighbours(inventory: Inventory, sensor: SensorInfo) -> list[SensorInfo]:
    """Return the nearest sensors of the same dam, kind and unit.

    Without positions, the nearest are those with adjacent addresses on the same link.
    """

    def measure_distance(other: SensorInfo) -> tuple[float, bool, int]:
        distance = math.inf
        if sensor.position and other.position:
            distance = math.dist(sensor.position, other.position)
        return distance, other.link != sensor.link, abs(other.address - sensor.address)

    now = time.time()
    installed = (
        other
        for other in chain.from_iterable(inventory.values())
        if other.dam == sensor.dam and get_installed_range(other)[1] > now
    )
    # Before a scheduled replacement, an id has two installations that have not ended.
    by_id = {other.sensor_id: other for other in sorted(installed, key=get_installed_range)}
    candidates = (
        other
        for other in by_id.values()
        if (other.kind, other.unit) == (sensor.kind, sensor.unit)
        and other.sensor_id != sensor.sensor_id
    )
    return heapq.nsmallest(NEIGHBOUR_COUNT, candidates, key=measure_distance)


def _iterate_matches(inventory: Inventory, words: set[str]) -> Iterator[Match]:
    def is_match(*fields: str) -> bool:
        return all(map("\n".join(fields).casefold().__contains__, words))

    dams = sorted({sensor.dam for sensor in chain.from_iterable(inventory.values())})
    yield from (Match("dam", dam, "dam") for dam in dams if is_match(dam))
    yield from (Match("link", link, "link") for link in inventory if is_match(link))
    sensors = {
        sensor.sensor_id: sensor
        for sensor in chain.from_iterable(inventory.values())
        if is_match(sensor.sensor_id, sensor.kind, sensor.description, sensor.dam)
    }
    for sensor_id, sensor in sensors.items():
        yield Match("sensor", sensor_id, f"{sensor.description or sensor.kind}, {sensor.dam}")
