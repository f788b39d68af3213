"""The consumer's side of an ordered stream: its positions, polls and checkpoints. No I/O.

A position advances only together with the batch that holds the readings before it, so the cursor
of a batch resumes the stream with no gap or repeat. A completed installation has MAX_SECOND.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import islice, pairwise

import numpy as np
import pyarrow as pa

from rokstad.arrays import BoolArray, IntArray
from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.delivery.batches import DEFAULT_ROW_OPTIONS, RowOptions, Run, build_reading_batch
from rokstad.delivery.cursor import LATEST, Cursor, encode_cursor
from rokstad.delivery.messages import LinkDelta, LinkPoll
from rokstad.delivery.selection import Catalog, get_installed_range, group_addresses
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, convert_optional_second
from rokstad.delivery.views import Checkpoint, WaitingSensor
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo

MAX_LISTED_WAITING = 100


@dataclass
class _LinkState:
    positions: IntArray
    is_polled: BoolArray
    superseded: set[int] = field(default_factory=set)
    # The addresses whose position in the outstanding poll is LATEST.
    latest_addresses: list[int] = field(default_factory=list)
    waiting: dict[int, int | None] = field(default_factory=dict)


class OrderedStream:
    """The state of one stream, for one generation of the inventory.

    After a change of the inventory, build a new stream from `get_cursor()`. At most one poll per
    link may be outstanding.
    """

    def __init__(self, cursor: Cursor, catalog: Catalog) -> None:
        _validate_cursor(cursor, catalog)
        self.catalog = catalog
        self._selection = cursor.selection
        # LATEST applies to the sensors that exist now. Those added later are read in full.
        self._start = max(cursor.start, MIN_SECOND)
        addresses = group_addresses(catalog.select_installations(cursor.selection))
        self._links = {
            link: _create_link_state(cursor, link, catalog, link_addresses)
            for link, link_addresses in addresses.items()
        }
        bounded = [
            sensor
            for link, state in self._links.items()
            for sensor in catalog.bounded_installations[link]
            if state.is_polled[sensor.address]
        ]
        # The installations of each changed sensor, in time order. One is polled at a time.
        self._chains: dict[str, list[SensorInfo]] = {}
        for sensor in sorted(bounded, key=get_installed_range):
            self._chains.setdefault(sensor.sensor_id, []).append(sensor)
        self._reopen_predecessors()
        self._select_installations()

    @property
    def links(self) -> Iterable[str]:
        """The links that have a selected sensor."""
        return self._links.keys()

    def count_positions(self) -> int:
        """Return the number of positions in a cursor."""
        return sum(state.positions.size for state in self._links.values())

    def build_poll(self, link: str) -> LinkPoll:
        """Return the request for the next readings of `link`."""
        state = self._links[link]
        positions = np.where(state.is_polled, state.positions, MAX_SECOND)
        state.latest_addresses = np.flatnonzero(positions == LATEST).tolist()
        return LinkPoll(pack_symbols(positions), state.superseded.copy())

    def apply_deltas(
        self, deltas: Mapping[str, LinkDelta], options: RowOptions = DEFAULT_ROW_OPTIONS
    ) -> pa.RecordBatch:
        """Advance by the answers to the outstanding polls, and return their readings."""
        runs: list[Run] = []
        payloads = []
        may_switch = False
        for link, delta in deltas.items():
            state, sensors = self._links[link], self.catalog.links[link]
            state.waiting = delta.waiting
            # A position that stays LATEST belongs to an installation with no readings yet.
            state.positions[state.latest_addresses] = MIN_SECOND
            for block in delta.blocks:
                state.positions[block.address] = block.end
                runs.append((sensors[block.address], block.start, block.end - block.start))
                payloads.append(block.payload)
            for address in delta.completed:
                self._complete_installation(sensors[address])
            for address in state.latest_addresses if self._chains else ():
                if state.positions[address] > MIN_SECOND:
                    self._skip_predecessors(sensors[address])
            may_switch |= bool(delta.completed or state.latest_addresses)
        if may_switch:
            self._select_installations()
        return build_reading_batch(runs, unpack_symbols(payloads), options)

    def get_cursor(self) -> Cursor:
        """Return the position after the last batch. It is valid until the next batch."""
        positions = {link: state.positions for link, state in self._links.items()}
        return Cursor(self._selection, self._start, self.catalog.generation, positions)

    def build_checkpoint(self, unavailable_links: Iterable[str] = ()) -> Checkpoint:
        """Return the cursor and the sensors at which the stream is waiting."""
        waiting = {
            self.catalog.links[link][address].sensor_id: second
            for link, state in self._links.items()
            for address, second in state.waiting.items()
        }
        for link, state in self._links.items():
            for address in state.superseded:
                sensor, position = self.catalog.links[link][address], int(state.positions[address])
                waiting.setdefault(sensor.sensor_id, position if position > MIN_SECOND else None)
        listed = [
            WaitingSensor(sensor_id, convert_optional_second(second))
            for sensor_id, second in islice(waiting.items(), MAX_LISTED_WAITING)
        ]
        cursor = encode_cursor(self.get_cursor())
        return Checkpoint(cursor, len(waiting), listed, sorted(unavailable_links))

    def _get_position(self, sensor: SensorInfo) -> int:
        return int(self._links[sensor.link].positions[sensor.address])

    def _set_position(self, sensor: SensorInfo, position: int) -> None:
        self._links[sensor.link].positions[sensor.address] = position

    def _complete_installation(self, sensor: SensorInfo) -> None:
        """Continue with the successor, after the last second that `sensor` has provided."""
        chain = self._chains[sensor.sensor_id]
        successor = chain[chain.index(sensor) + 1]
        self._set_position(successor, max(map(self._get_position, (sensor, successor))))
        self._set_position(sensor, MAX_SECOND)

    def _reopen_predecessors(self) -> None:
        """Return to a completed installation whose end a restore has moved past the position."""
        for chain in self._chains.values():
            for sensor, predecessor in pairwise(reversed(chain)):
                position = self._get_position(sensor)
                is_early = self._start < position < get_installed_range(sensor)[0]
                if is_early and self._get_position(predecessor) == MAX_SECOND:
                    self._set_position(predecessor, position)

    def _skip_predecessors(self, sensor: SensorInfo) -> None:
        chain = self._chains.get(sensor.sensor_id, [sensor])
        for predecessor in chain[: chain.index(sensor)]:
            self._set_position(predecessor, MAX_SECOND)

    def _select_installations(self) -> None:
        """Poll each sensor's first incomplete installation. LATEST is resolved from the last."""
        for chain in self._chains.values():
            unresolved = [each for each in chain if self._get_position(each) == LATEST]
            incomplete = (each for each in chain if self._get_position(each) < MAX_SECOND)
            polled = unresolved[-1] if unresolved else next(incomplete, chain[-1])
            for sensor in chain:
                state = self._links[sensor.link]
                state.is_polled[sensor.address] = sensor is polled
                state.superseded.discard(sensor.address)
            if polled is not chain[-1]:
                self._links[polled.link].superseded.add(polled.address)


def _create_link_state(
    cursor: Cursor, link: str, catalog: Catalog, addresses: list[int]
) -> _LinkState:
    sensor_count = len(catalog.links[link])
    state = _LinkState(np.full(sensor_count, cursor.start), np.zeros(sensor_count, np.bool_))
    state.is_polled[addresses] = True
    if (resumed := cursor.positions.get(link)) is not None:
        state.positions[: resumed.size] = resumed
    return state


def _validate_cursor(cursor: Cursor, catalog: Catalog) -> None:
    for link, positions in cursor.positions.items():
        if positions.size <= len(catalog.links.get(link, ())):
            continue
        if cursor.generation is not None and cursor.generation > catalog.generation:
            raise UnavailableError(
                f"the cursor needs configuration generation {cursor.generation}, "
                f"and this node has {catalog.generation}"
            )
        raise InvalidInputError(f"cursor has sensors of link {link!r} that this cluster lacks")
