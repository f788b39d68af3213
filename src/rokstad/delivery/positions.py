"""A stream's positions: one per sensor in its cursor, and one per address in its polls."""

from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate, pairwise, starmap

import numpy as np

from rokstad.delivery.cursor import LATEST, Cursor, LinkPositions, SensorPosition
from rokstad.delivery.selection import Catalog, group_addresses
from rokstad.delivery.times import MAX_SECOND, MIN_SECOND
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.register import get_installed_range


class StreamPositions:
    """The next second of each selected sensor, at the address of the installation being read.

    `seconds` has an array per selected link, with MAX_SECOND at all other addresses. `superseded`
    has the addresses being read whose sensor has a later selected installation. `suspended` has the
    next second of each sensor that is not read, because a restore has undone its current device.
    """

    def __init__(self, cursor: Cursor, catalog: Catalog) -> None:
        """Raise UnavailableError if `cursor` needs sensors that `catalog` lacks."""
        self._catalog, self._selection = catalog, cursor.selection
        self._request_second = cursor.request_second
        # LATEST applies to the sensors that exist now. Those added later are read in full.
        self._start = max(cursor.start, MIN_SECOND)
        addresses = _select_addresses(cursor, catalog)
        self._chains = _select_chains(catalog, addresses)
        links = sorted({*addresses, *(catalog.chains[each][0].link for each in self._chains)})
        *offsets, size = accumulate((len(catalog.links[link]) for link in links), initial=0)
        self._offsets = dict(zip(links, offsets, strict=True))
        # These have an element per address of `links`. The last two are used at origins only.
        self._seconds = np.full(size, cursor.start)
        self._completed_counts = np.zeros(size, np.int64)
        self._current_indices = np.arange(size)
        self._checksums = {
            link: catalog.compute_origin_checksum(link, catalog.stable_origin_counts[link])
            for link in links
        }
        loaded_indices = self._load_cursor(cursor)
        self.suspended: dict[str, int] = {}
        suspended_indices = []
        for link, offset in self._offsets.items():
            counts = self._completed_counts[offset:][: len(catalog.links[link])]
            for address in np.flatnonzero(counts).tolist():
                origin = catalog.links[link][address]
                chain, second = (
                    catalog.chains.get(origin.sensor_id, [origin]),
                    self._get_second(origin),
                )
                selected = [each for each in chain if each.address in addresses.get(each.link, ())]
                if selected and second != LATEST and counts[address] >= len(chain):
                    self.suspended[origin.sensor_id] = second
                    self._chains.pop(origin.sensor_id, None)
                    suspended_indices += [self._get_index(each) for each in selected]
        located = [self._locate_installation(cursor, chain) for chain in self._chains.values()]
        is_selected = np.zeros(size, np.bool_)
        for link, link_addresses in addresses.items():
            is_selected[self._offsets[link] :][link_addresses] = True
        is_selected[suspended_indices] = False
        self._is_selected, self._is_selected_origin = is_selected, is_selected.copy()
        self._chain_origins = np.array(
            [self._get_index(catalog.chains[sensor_id][0]) for sensor_id in self._chains], np.int64
        )
        self._is_selected_origin[self._chain_origins] = True
        self._named_indices = {
            sensor.sensor_id: self._get_index(sensor)
            for link in links
            for sensor in catalog.list_recent_origins(link)
            if self._is_selected_origin[self._get_index(sensor)]
        }
        self._named_array = np.array(list(self._named_indices.values()), np.int64)
        # A restore can take a sensor out of the selection, until its change is repeated.
        self._unselected_seconds = np.maximum(self._seconds, MIN_SECOND)
        self._unselected_links = {k: v for k, v in cursor.links.items() if k not in self._offsets}
        self._unselected_sensors = {
            name: position
            for name, position in cursor.sensors.items()
            if name not in loaded_indices or not self._is_selected_origin[loaded_indices[name]]
        }
        self._seconds[~is_selected] = MAX_SECOND
        self.seconds = {
            link: self._seconds[self._offsets[link] :][: len(catalog.links[link])]
            for link in addresses
        }
        # The indices of the origins that a cursor has by link, and each link's part of those.
        origins = [catalog.origins[link][: catalog.stable_origin_counts[link]] for link in links]
        bounds = accumulate(map(len, origins), initial=0)
        self._origin_slices = dict(zip(links, starmap(slice, pairwise(bounds)), strict=True))
        self._origin_indices = np.concatenate(
            [np.empty(0, np.int64), *map(np.add, origins, offsets)]
        )
        self.superseded: dict[str, set[int]] = {link: set() for link in addresses}
        for sensor, second in located:
            self.select_installation(sensor, second)

    def list_selected(self, sensors: Iterable[SensorInfo]) -> list[SensorInfo]:
        """Return those of the catalog's installations `sensors` that the stream reads."""
        return [
            each
            for each in sensors
            if each.link in self.seconds and self._is_selected[self._get_index(each)]
        ]

    def get_position(self, sensor_id: str) -> int:
        """Return the next second of a selected sensor."""
        link, address = self._catalog.get_sort_key(sensor_id)
        return int(self._seconds[self._current_indices[self._offsets[link] + address]])

    def select_installation(self, sensor: SensorInfo, second: int) -> None:
        """Read the sensor from `second` on in the installation `sensor`."""
        chain, whole_chain = self._chains[sensor.sensor_id], self._catalog.chains[sensor.sensor_id]
        for each in chain:
            self._seconds[self._get_index(each)] = second if each is sensor else MAX_SECOND
            self.superseded[each.link].discard(each.address)
        if sensor is not chain[-1]:
            self.superseded[sensor.link].add(sensor.address)
        origin_index = self._get_index(whole_chain[0])
        self._current_indices[origin_index] = self._get_index(sensor)
        self._completed_counts[origin_index] = whole_chain.index(sensor)

    def complete_installation(self, sensor: SensorInfo) -> None:
        """Continue with the successor, after the last second that `sensor` has provided."""
        chain = self._chains[sensor.sensor_id]
        self.select_installation(chain[chain.index(sensor) + 1], self._get_second(sensor))

    def skip_empty_installation(self, sensor: SensorInfo) -> None:
        """Resolve LATEST in the predecessor of `sensor`, which has no readings yet."""
        chain = self._chains.get(sensor.sensor_id, [sensor])
        if index := chain.index(sensor):
            self.select_installation(chain[index - 1], LATEST)
        else:
            self._seconds[self._get_index(sensor)] = MIN_SECOND

    def locate_resolved_position(self, sensor: SensorInfo) -> None:
        """Pass the second to which LATEST was resolved in `sensor` to the installation that has it.

        A cursor must not count that installation as complete, since that indicates a restore.
        """
        if chain := self._chains.get(sensor.sensor_id):
            second = self._get_second(sensor)
            self.select_installation(_find_installation(chain, chain.index(sensor), second), second)

    def skip_scheduled_installations(self, link: str, second: int) -> None:
        """Pass LATEST to the predecessor of each installation on `link` that starts later."""
        for chain in self._chains.values():
            for sensor in reversed(chain[1:]):
                is_scheduled = sensor.link == link and second < get_installed_range(sensor)[0]
                if is_scheduled and self._get_second(sensor) == LATEST:
                    self.skip_empty_installation(sensor)

    def build_cursor(self) -> Cursor:
        """Return the positions by sensor."""
        # Only the origins of sensors with several installations can be read at another index.
        seconds = np.where(self._is_selected_origin, self._seconds, self._unselected_seconds)
        seconds[self._chain_origins] = self._seconds[self._current_indices[self._chain_origins]]
        links, counts = self._unselected_links.copy(), self._completed_counts
        origin_seconds, origin_counts = seconds[self._origin_indices], counts[self._origin_indices]
        for link, part in self._origin_slices.items():
            checksum = self._checksums[link]
            links[link] = LinkPositions(checksum, origin_seconds[part], origin_counts[part])
        named = zip(
            seconds[self._named_array].tolist(), counts[self._named_array].tolist(), strict=True
        )
        positions = zip(self._named_indices, map(SensorPosition._make, named), strict=True)
        sensors = self._unselected_sensors | dict(positions)
        header = self._selection, self._start, self._catalog.generation
        if self._request_second is not None and LATEST not in seconds:
            self._request_second = None
        revision = self._catalog.revision
        return Cursor(
            *header, links, sensors, request_second=self._request_second, revision=revision
        )

    def _get_index(self, sensor: SensorInfo) -> int:
        return self._offsets[sensor.link] + sensor.address

    def _get_second(self, sensor: SensorInfo) -> int:
        return int(self._seconds[self._get_index(sensor)])

    def _load_cursor(self, cursor: Cursor) -> dict[str, int]:
        """Store each position at its sensor's origin, and return the named sensors' indices."""
        catalog, named_indices = self._catalog, {}
        for link, (checksum, seconds, counts) in cursor.links.items():
            is_complete = seconds.size <= len(catalog.origins.get(link, ()))
            if not is_complete or checksum != catalog.compute_origin_checksum(link, seconds.size):
                raise _create_inventory_error(cursor, f"link {link!r} has other sensors")
            if link in self._offsets:
                indices = self._offsets[link] + catalog.origins[link][: seconds.size]
                self._seconds[indices], self._completed_counts[indices] = seconds, counts
        for sensor_id, position in cursor.sensors.items():
            try:
                link, address = catalog.get_sort_key(sensor_id)
            except InvalidInputError:
                continue
            if link in self._offsets:
                index = named_indices[sensor_id] = self._offsets[link] + address
                self._seconds[index], self._completed_counts[index] = position
        for link, seconds in cursor.address_seconds.items():
            if seconds.size > len(catalog.links.get(link, ())):
                raise _create_inventory_error(cursor, f"link {link!r} has fewer installations")
            if link in self._offsets:
                self._seconds[self._offsets[link] :][: seconds.size] = seconds
        return named_indices

    def _locate_installation(
        self, cursor: Cursor, chain: Sequence[SensorInfo]
    ) -> tuple[SensorInfo, int]:
        """Return the installation of `chain` and the second at which `cursor` continues."""
        if cursor.address_seconds:
            index, second = _convert_address_seconds(chain, list(map(self._get_second, chain)))
        else:
            whole_chain = self._catalog.chains[chain[0].sensor_id]
            completed_count = self._completed_counts[self._get_index(whole_chain[0])]
            index = bisect_left(chain[:-1], completed_count, key=whole_chain.index)
            second = self._get_second(whole_chain[0])
        if second == LATEST:
            # A cursor with completed counts has already passed its empty installations.
            is_new = cursor.generation is None or cursor.address_seconds
            return chain[-1 if is_new else index], second
        # A seal, a correction or a repeated change can end a completed installation later.
        return _find_installation(chain, index, second), second


def _find_installation(chain: Sequence[SensorInfo], index: int, second: int) -> SensorInfo:
    """Return `chain[index]`, or the predecessor that had not yet ended at `second`."""
    while index and second < get_installed_range(chain[index - 1])[1]:
        index -= 1
    return chain[index]


def _select_addresses(cursor: Cursor, catalog: Catalog) -> dict[str, list[int]]:
    try:
        return group_addresses(catalog.select_installations(cursor.selection))
    except InvalidInputError as error:
        if cursor.generation is None:
            raise
        raise _create_inventory_error(cursor, str(error)) from None


def _select_chains(
    catalog: Catalog, addresses: Mapping[str, list[int]]
) -> dict[str, list[SensorInfo]]:
    """Return the selected part of each of `catalog.chains` that has one."""
    selected = {link: set(link_addresses) for link, link_addresses in addresses.items()}
    return {
        sensor_id: chain
        for sensor_id, whole_chain in catalog.chains.items()
        if (chain := [each for each in whole_chain if each.address in selected.get(each.link, ())])
    }


def _convert_address_seconds(chain: Sequence[SensorInfo], seconds: list[int]) -> tuple[int, int]:
    """Return the index in `chain` and the second that a cursor of version 1 or 2 has reached."""
    if LATEST in seconds:
        return 0, LATEST
    for index, second in enumerate(seconds[:-1]):
        # Version 2 gives a completed installation MAX_SECOND, and version 1 leaves it at its end.
        # A successor that delivered nothing has that position too, so any later one counts.
        next_second = max(seconds[index + 1 :])
        if (
            second != MAX_SECOND
            and not get_installed_range(chain[index])[1] <= second < next_second
        ):
            return index, second
    return len(chain) - 1, seconds[-1]


def _create_inventory_error(cursor: Cursor, reason: str) -> UnavailableError:
    return UnavailableError(
        f"the cursor is from configuration generation {cursor.generation}, and {reason}; after a "
        "restore, it resumes once the changes of the inventory have been repeated"
    )
