"""Side information for a set of nearby links, whichever nodes own them."""

import copy
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.packing import unpack_symbols
from rokstad.prediction.anchors import Anchors
from rokstad.prediction.group import Group
from rokstad.prediction.readings import Readings, get_open_seconds, get_recent_seconds
from rokstad.protocol.inventory import SensorInfo, is_radio_link
from rokstad.protocol.records import Block
from rokstad.protocol.schedule import BlockGrid, get_block_length
from rokstad.protocol.sensor_columns import pack_sensors
from rokstad.structs import compiled_struct, interpreted_method

# More sensors than this add little to a prediction, and each owner must process them all.
MAX_SHARED_SENSORS = 360
# A kind with fewer sensors is pooled with other kinds.
_MIN_GROUP_SENSORS = 32
# A larger group is split evenly.
_MAX_GROUP_SENSORS = 512
# A new model is fitted to this many stored seconds, besides the recent ones.
_STORED_FIT_SECONDS = 600
# Of the recent seconds. It is three blocks per sensor, unless blocks are short.
_REPLAYED_SHARE = 0.43
_MAX_TRACKS = 3
# A block of this length is fetched far ahead of a backlog, and has no model.
_NEWEST_READING_SECONDS = 1
# A backlog's model may be replaced after this many look-ups per sensor that did not use it.
_IDLE_LOOKUPS = 4


def plan_neighbourhoods(links: Mapping[str, Sequence[SensorInfo]]) -> list[tuple[str, ...]]:
    """Partition the links into sets of one dam. The smallest links pick their nearest first."""
    dams: dict[str, list[str]] = defaultdict(list)
    for link in filter(is_radio_link, sorted(links)):
        dams[links[link][0].dam].append(link)
    neighbourhoods: list[tuple[str, ...]] = [(n,) for n in sorted(links) if not is_radio_link(n)]
    for remaining in dams.values():
        centroids = {link: pack_sensors(links[link]).compute_centroid() for link in remaining}
        while remaining:
            smallest = min(remaining, key=lambda link: len(links[link]))
            remaining.remove(smallest)
            members, sensor_count = [smallest], len(links[smallest])
            distances = {
                link: math.dist(centroids[smallest], centroids[link]) for link in remaining
            }
            for link in sorted(remaining, key=distances.__getitem__):
                if sensor_count + len(links[link]) <= MAX_SHARED_SENSORS:
                    remaining.remove(link)
                    members.append(link)
                    sensor_count += len(links[link])
            neighbourhoods.append(tuple(sorted(members)))
    return neighbourhoods


def create_anchors(grid: BlockGrid) -> Anchors:
    """Return the empty anchors of the link that has `grid`."""
    return Anchors([each.phase for each in grid.positions], grid.block_length)


def _plan_groups(sensors: Sequence[SensorInfo]) -> list[list[SensorInfo]]:
    """Return one group per kind. Rare kinds are pooled, since they may share drivers."""
    counts = Counter(sensor.kind for sensor in sensors)
    rare_count = sum(count for count in counts.values() if count < _MIN_GROUP_SENSORS)
    pool = None if rare_count >= _MIN_GROUP_SENSORS else counts.most_common(1)[0][0]
    kinds: dict[str | None, list[SensorInfo]] = defaultdict(list)
    for sensor in sensors:
        kinds[sensor.kind if counts[sensor.kind] >= _MIN_GROUP_SENSORS else pool].append(sensor)
    groups = []
    for members in kinds.values():
        size = math.ceil(len(members) / math.ceil(len(members) / _MAX_GROUP_SENSORS))
        groups += [members[start : start + size] for start in range(0, len(members), size)]
    return groups


@compiled_struct
class _Track:
    """The groups of a neighbourhood around one point in time."""

    readings: Readings
    groups: list[Group]
    # The number of the last look-up that found it.
    last_use: int

    def __init__(self, readings: Readings, group_sizes: Sequence[int]) -> None:
        self.readings = readings
        bounds = pairwise(accumulate(group_sizes, initial=0))
        self.groups = [Group(readings, slice(*pair)) for pair in bounds]

    def copy_to(self, head: int) -> "_Track":
        """Return a copy that continues at a distant `head`."""
        track = copy.deepcopy(self)
        track.readings.move_to(head)
        for group in track.groups:
            group.resume_after_jump()
        return track


@compiled_struct
class Tracks:
    """One track follows the newest link. The others follow links that are far behind it."""

    # Whether the neighbourhood has stored blocks that are still to be processed.
    is_outdated: bool
    _newest_first: list[_Track]
    _open_seconds: int
    _lookup_count: int

    def __init__(self, phases: IntArray, group_sizes: Sequence[int], block_length: int) -> None:
        self._phases, self._group_sizes, self._block_length = phases, group_sizes, block_length
        self._open_seconds, self._newest_first = get_open_seconds(block_length), []

    def find_group(self, number: int, start: int, end: int) -> Group | None:
        """Return the group `number` of the track that can model the seconds `[start, end)`."""
        self._lookup_count += 1
        if end - start > self._open_seconds or end - start == _NEWEST_READING_SECONDS:
            return None
        # Where two tracks could serve, the newer one does, so that they never split the sensors.
        for track in self._newest_first:
            if end - self._open_seconds <= track.readings.head <= start + self._open_seconds:
                track.last_use = self._lookup_count
                return track.groups[number]
        return self._add_track(number, end)

    @interpreted_method
    def _add_track(self, number: int, head: int) -> Group | None:
        if not (track := self._create_track(head)):
            return None
        track.last_use = self._lookup_count
        self._newest_first = sorted(
            [*self._newest_first, track], key=lambda each: -each.readings.head
        )
        return track.groups[number]

    def _create_track(self, head: int) -> _Track | None:
        if not (tracks := self._newest_first):
            return _Track(Readings(self._phases, self._block_length, head), self._group_sizes)
        newest, source = tracks[0], min(tracks, key=lambda track: abs(track.readings.head - head))
        # A track of their own for a backlog's stragglers would split the sensors between two.
        if source is not newest and 0 < source.readings.head - head < 2 * self._open_seconds:
            return None
        idle_before = self._lookup_count - _IDLE_LOOKUPS * len(self._phases)
        self._newest_first = [
            track for track in tracks if track is newest or track.last_use >= idle_before
        ]
        if len(self._newest_first) >= _MAX_TRACKS and head < newest.readings.head:
            return None
        return source.copy_to(head)


def get_history_seconds(max_age: int) -> int:
    """Return the length of the stored history on which a new `Neighbourhood` is trained."""
    return _STORED_FIT_SECONDS + get_recent_seconds(get_block_length(max_age))


class Neighbourhood:
    """The models of one neighbourhood in one process. They are recomputed, never replicated."""

    def __init__(self, links: Mapping[str, Sequence[SensorInfo]], max_age: int) -> None:
        self._block_length = length = get_block_length(max_age)
        # By link and address: the number of the sensor's group, and its index there.
        self.members: dict[str, dict[int, tuple[int, int]]] = {link: {} for link in links}
        self._unprocessed: list[tuple[str, Block]] = []
        self._grids = {
            link: BlockGrid(link, len(sensors), max_age) for link, sensors in links.items()
        }
        self._anchors = {link: create_anchors(grid) for link, grid in self._grids.items()}
        groups = _plan_groups([sensor for link in sorted(links) for sensor in links[link]])
        phases = []
        for number, members in enumerate(groups):
            for index, sensor in enumerate(members):
                self.members[sensor.link][sensor.address] = number, index
                phases.append(self._grids[sensor.link].positions[sensor.address].phase)
        self.tracks = Tracks(np.array(phases), list(map(len, groups)), length)

    def find_group(self, link: str, address: int, start: int, end: int) -> tuple[Group | None, int]:
        """Return the group that can model a sensor's `[start, end)`, and its index there."""
        if self._unprocessed:
            self._process_history()
        number, index = self.members[link][address]
        return self.tracks.find_group(number, start, end), index

    def get_anchors(self, link: str) -> Anchors:
        """Return the anchors of `link`. They include its stored blocks once those are processed."""
        return self._anchors[link]

    def load_history(self, link: str, blocks: Sequence[Block]) -> None:
        """Take stored blocks in any order. They are processed when a model is next needed."""
        self._unprocessed += [
            (link, block)
            for block in blocks
            if block.stream_id in self.members[link]
            and block.end - block.start != _NEWEST_READING_SECONDS
        ]
        self.tracks.is_outdated = bool(self._unprocessed)

    def fit_history(self) -> None:
        """Process the stored blocks now."""
        if self._unprocessed:
            self._process_history()

    def observe_blocks(self, link: str, blocks: Sequence[Block]) -> None:
        """Learn from fresh blocks of a link that another node owns."""
        for block in blocks:
            if block.stream_id in self.members.get(link, ()):
                symbols = unpack_symbols([block.payload])
                group, index = self.find_group(link, block.stream_id, block.start, block.end)
                self._anchors[link].record_symbols(block.stream_id, block.start, symbols)
                if group and len(symbols) == block.end - block.start > 0:
                    group.observe_block(index, block.start, symbols)

    def _process_history(self) -> None:
        """Fit the older readings at once, then replay the newest to learn each sensor's state.

        A store merges blocks into runs. The replay restores the blocks and their original order.
        """
        runs, self._unprocessed, self.tracks.is_outdated = self._unprocessed, [], False
        replay_start = max(run.end for _, run in runs)
        replay_start -= int(_REPLAYED_SHARE * get_recent_seconds(self._block_length))
        unfitted: dict[Group, None] = {}
        replayed = []
        for link, run in runs:
            symbols, address = unpack_symbols([run.payload]), run.stream_id
            if not len(symbols) == run.end - run.start > 0:
                continue
            self._anchors[link].record_symbols(address, run.start, symbols)
            boundary = self._grids[link].get_boundary(address, max(run.start, replay_start))
            group, index = self.find_group(link, address, replay_start, replay_start)
            if group and run.start < boundary:
                group.store_symbols(index, run.start, symbols[: boundary - run.start])
                unfitted[group] = None
            for first in range(boundary, run.end, self._block_length):
                start, end = max(first, run.start), min(first + self._block_length, run.end)
                replayed.append((end, address, link, symbols[start - run.start : end - run.start]))
        for group in unfitted:
            group.review_models()
        for end, address, link, symbols in sorted(replayed, key=lambda item: item[:2]):
            group, index = self.find_group(link, address, end - len(symbols), end)
            if group:
                group.observe_block(index, end - len(symbols), symbols)
