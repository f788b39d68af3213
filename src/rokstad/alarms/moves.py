"""What a series takes along when it moves to another link, whose owner has its own state.

The new link cannot evaluate the old one's readings. It gets the runs that last until the move, the
readings of the last rate window, the newest value, the shelves and the start of a silence.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from rokstad.alarms.history import BlockHistory
from rokstad.alarms.model import Alarm, Sample, Trigger
from rokstad.alarms.persistence import Run
from rokstad.alarms.series import is_successor
from rokstad.configuration.model import Configuration
from rokstad.configuration.sensor_changes import index_installations
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_ranges
from rokstad.protocol.records import Block


class LinkMoves(NamedTuple):
    """The moves to and from one link."""

    # For each address that a move has begun: the earlier installations of its series, in order.
    predecessors: dict[int, list[SensorInfo]]
    # The addresses whose alarms stay active, because their successor has not yet reported.
    waiting_addresses: frozenset[int]


class HandoverRequest(msgspec.Struct, frozen=True):
    """Asks for the state of the installation `address`, which ends at second `end`."""

    address: int
    end: int
    # The first second that can affect a run after the move. None asks only for readings.
    start: int | None
    # The seconds whose readings the successor lacks.
    missing_ranges: list[Range]
    needs_silence: bool = False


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


class Handover(msgspec.Struct):
    """The answer to `request`. `blocks` has all readings of `ranges`."""

    request: HandoverRequest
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
    newest_samples: dict[int, Sample] = {}


class Predecessor:
    """The last readings of an installation on another link. `history` has them at address 0."""

    def __init__(self, sensor: SensorInfo) -> None:
        self.sensor = sensor
        self.known_ranges: list[Range] = []
        self.history = BlockHistory((), [sensor])

    def add_blocks(self, blocks: Iterable[Block], ranges: list[Range]) -> None:
        """Add the `blocks` that have all readings of `ranges`."""
        self.history.add_blocks(replace(block, address=0) for block in blocks)
        add_ranges(self.known_ranges, ranges)


def find_moves(configuration: Configuration, link: str) -> LinkMoves:
    """Return the moves of `link`. One waits while its second can still be redated."""
    sensor_ids = {
        each.sensor_id
        for each in configuration.links[link]
        if (each.valid_from, each.valid_until) != (None, None)
    }
    chains = index_installations(configuration, sensor_ids) if sensor_ids else {}
    moves = [
        (old, new)
        for chain in chains.values()
        for old, new in pairwise(chain)
        if old.link != new.link and is_successor(old, new)
    ]
    return LinkMoves(
        {
            new.address: _list_predecessors(chains[new.sensor_id], new)
            for _, new in moves
            if new.link == link
        },
        frozenset(old.address for old, new in moves if old.link == link and is_unreported(new)),
    )


def is_unreported(sensor: SensorInfo) -> bool:
    """Return whether the start of a current installation waits for its device's first report."""
    return sensor.is_start_provisional and sensor.valid_until is None


def _list_predecessors(chain: Sequence[SensorInfo], sensor: SensorInfo) -> list[SensorInfo]:
    start = end = chain.index(sensor)
    while start and is_successor(chain[start - 1], chain[start]):
        start -= 1
    return list(chain[start:end])
