"""What a series takes along when it moves to another link, whose owner has its own state.

The new link cannot evaluate the old one's readings. It gets the runs that last until the move, the
readings of the last rate window, the newest value, the shelves and the start of a silence.
"""

from collections.abc import Collection, Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from rokstad.alarms.history import BlockHistory
from rokstad.alarms.model import Alarm, Sample, Trigger
from rokstad.alarms.persistence import Run
from rokstad.alarms.shelves import SeriesShelves
from rokstad.configuration.model import Configuration
from rokstad.configuration.sensor_changes import index_installations, is_scheduled
from rokstad.delivery.times import MAX_SECOND
from rokstad.protocol.inventory import SensorInfo, is_collectable
from rokstad.protocol.ranges import Range, add_ranges
from rokstad.protocol.records import Block
from rokstad.series.continuity import is_successor
from rokstad.series.register import get_installed_range, has_bounds, has_ended


class LinkMoves(NamedTuple):
    """The moves to and from one link."""

    # For each address that a move has begun: the earlier installations of its series, in order.
    predecessors: dict[int, list[SensorInfo]]
    # The addresses whose alarms stay active, because their successor has not yet reported.
    waiting_addresses: frozenset[int]
    # The first scheduled end of those successors, from which the result is outdated.
    valid_until: int = MAX_SECOND


class TransferRequest(msgspec.Struct, frozen=True):
    """Asks for the state of the installation `address`, which ends at second `end`."""

    address: int
    end: int
    # The first second that can affect a run after the move. None asks only for readings.
    start: int | None
    # The seconds whose readings the successor lacks.
    missing_ranges: list[Range]
    needs_silence: bool = False
    needs_shelves: bool = False
    # Unless 0: a rate window for which the successor lacks the newest change.
    window_seconds: int = 0


class Silence(msgspec.Struct, frozen=True):
    """The time from `start` until a move without a value, and the `no_data` alarm that it raised.

    `start` is None if the old link has observed no silence. The timeout then starts at the move.
    """

    start: int | None = None
    alarm: Alarm | None = None


class OpenRun(msgspec.Struct, frozen=True):
    """A run that lasts until a move, with the alarm that it has raised."""

    trigger: Trigger
    run: Run
    alarm: Alarm | None = None


class StateTransfer(msgspec.Struct):
    """The answer to `request`. `blocks` has all readings of `ranges`."""

    request: TransferRequest
    runs: list[OpenRun]
    # The alarms of the series' readings, with those that ended before the move.
    alarms: list[Alarm]
    # Whether no block is outstanding from `request.start` on, or within `runs`.
    is_complete: bool
    ranges: list[Range]
    blocks: list[Block] = []
    # None unless it was requested, and the old link has the silence of its own predecessor.
    silence: Silence | None = None
    # If `is_complete`: the newest value under the key 0, and its change under the rate window.
    # A requested window has a change of NaN if no reading precedes it by that time.
    newest_samples: dict[int, Sample] = {}
    # The old link's triggers that apply to those samples.
    newest_triggers: list[Trigger] = []
    # None unless it was requested.
    shelves: SeriesShelves | None = None
    # False if the installation has no final end yet. The answer then has only `shelves`.
    has_ended: bool = True


class Predecessor:
    """The last readings of an installation on another link. `history` has them at address 0."""

    def __init__(self, sensor: SensorInfo) -> None:
        self.sensor = sensor
        self.known_ranges: list[Range] = []
        self.history = BlockHistory((), [sensor])

    def add_blocks(self, blocks: Iterable[Block], ranges: list[Range]) -> None:
        """Add the `blocks` that have all readings of `ranges`."""
        self.history.add_blocks(replace(block, stream_id=0) for block in blocks)
        add_ranges(self.known_ranges, ranges)


def find_moves(configuration: Configuration, link: str, second: int) -> LinkMoves:
    """Return the moves of `link` at link time `second`. One waits until it is sealed."""
    sensor_ids = {each.sensor_id for each in configuration.links[link] if has_bounds(each)}
    chains = index_installations(configuration, sensor_ids) if sensor_ids else {}
    moves = [
        (old, new)
        for chain in chains.values()
        for old, new in pairwise(chain)
        if _is_move(old, new)
    ]
    waiting = {
        old.address: new for old, new in moves if old.link == link and awaits_seal(new, second)
    }
    return LinkMoves(
        {
            new.address: _list_predecessors(chains[new.sensor_id], new)
            for _, new in moves
            if new.link == link
        },
        frozenset(waiting),
        min((get_installed_range(each)[1] for each in waiting.values()), default=MAX_SECOND),
    )


def list_later_links(
    configuration: Configuration, origins: Collection[tuple[str, str]], second: int
) -> list[set[str]]:
    """Return the links that the sensors have reached by their first, second, ... move.

    `origins` has each sensor's id, and the link from which its moves until `second` are counted.
    """
    chains = index_installations(configuration, {sensor_id for sensor_id, _ in origins})
    steps: list[set[str]] = []
    for sensor_id, link in origins:
        chain = chains[sensor_id]
        start = next((index for index, each in enumerate(chain) if each.link == link), len(chain))
        moves = (new for old, new in pairwise(chain[start:]) if _is_move(old, new))
        for index, sensor in enumerate(each for each in moves if not is_scheduled(each, second)):
            if index == len(steps):
                steps.append(set())
            steps[index].add(sensor.link)
    return steps


def _is_move(old: SensorInfo, new: SensorInfo) -> bool:
    return old.link != new.link and is_successor(old, new)


def awaits_seal(sensor: SensorInfo, second: int) -> bool:
    """Return whether an installation's start waits for a seal at link time `second`."""
    return sensor.is_start_unsealed and is_collectable(sensor) and not has_ended(sensor, second)


def _list_predecessors(chain: Sequence[SensorInfo], sensor: SensorInfo) -> list[SensorInfo]:
    start = end = chain.index(sensor)
    while start and is_successor(chain[start - 1], chain[start]):
        start -= 1
    return list(chain[start:end])
