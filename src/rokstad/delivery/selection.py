"""Selection of sensors by id, link and dam."""

import heapq
import zlib
from array import array
from bisect import bisect_right, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, pairwise
from typing import Annotated, overload

import msgspec
import numpy as np
from numpy.typing import NDArray

from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.branch_names import parse_branch
from rokstad.series.register import get_installed_range, get_revision, has_bounds

# A longer selection builds its sensors on each access, so that it takes little memory.
_MAX_LISTED_INSTALLATIONS = 4096
# The number of values that one selector can have.
MAX_SELECTOR_VALUES = 10_000
# The number of most recently added sensors that cursors identify by their ids.
_RECENT_ORIGIN_COUNT = 1000

_Names = Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_SELECTOR_VALUES)]


class Selection(msgspec.Struct, frozen=True, array_like=True):
    """Selects the installations that match any value of every field that is not empty.

    `origin_link` selects the sensors that were first installed on that link, wherever they are now.
    """

    sensors: _Names = ()
    links: _Names = ()
    dams: _Names = ()
    origin_link: str | None = None
    kinds: _Names = ()

    def matches_sensor(self, sensor: SensorInfo) -> bool:
        """Return whether `sensor` satisfies every field except `origin_link`."""
        return (
            (not self.sensors or sensor.sensor_id in self.sensors)
            and (not self.links or sensor.link in self.links)
            and (not self.dams or sensor.dam in self.dams)
            and (not self.kinds or sensor.kind in self.kinds)
        )


def group_addresses(sensors: Iterable[SensorInfo]) -> dict[str, list[int]]:
    """Return the addresses of `sensors` by link."""
    if isinstance(sensors, _Installations):
        return sensors.catalog.group_indices(sensors.indices)
    addresses = defaultdict(list)
    for sensor in sensors:
        addresses[sensor.link].append(sensor.address)
    return dict(addresses)


class SelectedDevice(SensorInfo, frozen=True):
    """An installation whose query includes its excluded readings, or those of one branch."""

    branch_id: int | None = None


def select_device(
    sensors: Iterable[SensorInfo], address: int, branch: str | None = None
) -> list[SensorInfo]:
    """Return the one installation at `address`, with its readings outside the sensor's series."""
    matches = [sensor for sensor in sensors if sensor.address == address]
    if len(matches) != 1:
        raise InvalidInputError(
            f"address must match exactly one selected installation, got {address} with "
            f"{len(matches)} matches; select its sensor or link"
        )
    device = SelectedDevice(*msgspec.structs.astuple(matches[0]))
    branch_id = None if branch is None else parse_branch(branch, address)
    return [msgspec.structs.replace(device, valid_from=None, branch_id=branch_id)]


class Catalog:
    """An index of one generation of the inventory.

    Sensors are ordered by the link and address of their first installation, which no later change
    of the inventory alters. The installations of a sensor are adjacent and in time order.

    A sensor's first installation is its origin. A restore undoes the recent ones, and the repeated
    commands can give them other addresses.
    """

    def __init__(
        self,
        links: dict[str, Sequence[SensorInfo]],
        generation: int,
        revision: int = 0,
        restore_revision: int = 0,
    ) -> None:
        self.generation = generation
        self.links = links
        # The register's revision, and the one that its latest restore began.
        self.revision, self.restore_revision = revision, restore_revision
        self.link_revisions = dict.fromkeys(links, 0)
        # An installation's index is its position in the concatenation of the sorted links.
        self._link_names = sorted(links)
        self._first_indices = [0, *accumulate(len(links[link]) for link in self._link_names)]
        self._dam_codes: dict[str, int] = {}
        self._kind_codes: dict[str, int] = {}
        # By sensor id, in time order: the installations that have a start or an end.
        self.chains: dict[str, list[SensorInfo]] = {}
        hashes, id_checksums, dams, kinds = array("q"), array("I"), array("i"), array("i")
        additions: list[tuple[int, int]] = []
        for link in self._link_names:
            for sensor in links[link]:
                if sensor.changes and sensor.changes[0].action == "added":
                    additions.append((sensor.changes[0].recorded_at, len(hashes)))
                hashes.append(hash(sensor.sensor_id))
                id_checksums.append(zlib.crc32(sensor.sensor_id.encode()))
                dams.append(self._dam_codes.setdefault(sensor.dam, len(self._dam_codes)))
                kinds.append(self._kind_codes.setdefault(sensor.kind, len(self._kind_codes)))
                if sensor.corrections:
                    self.link_revisions[link] = max(
                        self.link_revisions[link], get_revision([sensor])
                    )
                if has_bounds(sensor):
                    chain = self.chains.setdefault(sensor.sensor_id, [])
                    insort(chain, sensor, key=get_installed_range)
        self._id_checksums = np.array(id_checksums, "<u4")
        self._dams, self._kinds = np.array(dams), np.array(kinds)
        self._indices_by_hash = np.argsort(hashes, kind="stable").astype(np.int32)
        self._sorted_hashes = np.sort(hashes)
        # The index of the sensor's first installation, and the number of earlier installations.
        sort_keys = np.stack([np.arange(len(dams)), np.zeros(len(dams), np.int64)])
        for index in self._indices_by_hash[1:][np.diff(self._sorted_hashes) == 0].tolist():
            indices = self._find_indices(self.get_installation(index).sensor_id)
            sort_keys[0, indices], sort_keys[1, indices] = indices[0], range(len(indices))
        self._ordered_indices = np.lexsort(sort_keys[::-1]).astype(np.int32)
        # By link: the sorted addresses of its origins, and how many precede the first recent one.
        self.origins = {
            link: np.flatnonzero(sort_keys[1, start:end] == 0).astype(np.int32)
            for link, (start, end) in zip(
                self._link_names, pairwise(self._first_indices), strict=True
            )
        }
        self.stable_origin_counts = {link: origins.size for link, origins in self.origins.items()}
        recent_indices = (index for _, index in heapq.nlargest(_RECENT_ORIGIN_COUNT, additions))
        for link, address in map(self._locate_index, sorted(recent_indices, reverse=True)):
            self.stable_origin_counts[link] = int(self.origins[link].searchsorted(address))

    def list_recent_origins(self, link: str) -> list[SensorInfo]:
        """Return the origins of `link` that follow its stable ones."""
        addresses = self.origins[link][self.stable_origin_counts[link] :]
        return [self.links[link][address] for address in addresses.tolist()]

    def compute_origin_checksum(self, link: str, count: int) -> int:
        """Return the checksum of the ids of a link's first `count` origins, which must exist."""
        if not count:
            return 0
        first_index = self._first_indices[bisect_right(self._link_names, link) - 1]
        return zlib.crc32(self._id_checksums[first_index + self.origins[link][:count]].tobytes())

    def get_installation(self, index: int) -> SensorInfo:
        """Return the installation at `index` in the concatenation of the sorted links."""
        link, address = self._locate_index(index)
        return self.links[link][address]

    def group_indices(self, indices: NDArray[np.int32]) -> dict[str, list[int]]:
        """Return the sorted addresses of the installations at `indices`, by link."""
        indices = np.sort(indices)
        parts = np.split(indices, indices.searchsorted(self._first_indices[1:]))
        return {
            link: (part - first_index).tolist()
            for link, first_index, part in zip(
                self._link_names, self._first_indices, parts, strict=False
            )
            if part.size
        }

    def get_sort_key(self, sensor_id: str) -> tuple[str, int]:
        """Return the key that orders a sensor in results."""
        return self._locate_index(self._find_indices(sensor_id)[0])

    def select_installations(self, selection: Selection) -> Sequence[SensorInfo]:
        """Return the matching installations in result order. An unknown name is an error."""
        links, dams, kinds = set(selection.links), set(selection.dams), set(selection.kinds)
        for field, unknown in (
            ("link", links - self.links.keys()),
            ("dam", dams - self._dam_codes.keys()),
            ("kind", kinds - self._kind_codes.keys()),
        ):
            if unknown:
                raise InvalidInputError(f"{field} {min(unknown)!r} is not in the inventory")
        indices = self._select_sensors(set(selection.sensors), selection.origin_link)
        if links:
            is_selected = np.repeat(
                [link in links for link in self._link_names], np.diff(self._first_indices)
            )
            indices = indices[is_selected.take(indices)]
        for names, column, codes in (
            (dams, self._dams, self._dam_codes),
            (kinds, self._kinds, self._kind_codes),
        ):
            if names:
                indices = indices[np.isin(column[indices], [codes[name] for name in names])]
        selected = _Installations(self, indices)
        return selected if len(selected) > _MAX_LISTED_INSTALLATIONS else list(selected)

    def _select_sensors(self, sensor_ids: set[str], origin: str | None) -> NDArray[np.int32]:
        if origin is not None:
            sensor_ids = sensor_ids or {sensor.sensor_id for sensor in self.links.get(origin, ())}
            sensor_ids = {name for name in sensor_ids if self.get_sort_key(name)[0] == origin}
        elif not sensor_ids:
            return self._ordered_indices
        sensors = sorted(map(self._find_indices, sensor_ids))
        return np.array([index for indices in sensors for index in indices], np.int32)

    def _find_indices(self, sensor_id: str) -> list[int]:
        """Return the indices of a sensor's installations, in time order."""
        key = hash(sensor_id)
        matches = slice(
            self._sorted_hashes.searchsorted(key), self._sorted_hashes.searchsorted(key, "right")
        )
        installations = sorted(
            (get_installed_range(sensor), index)
            for index in self._indices_by_hash[matches].tolist()
            if (sensor := self.get_installation(index)).sensor_id == sensor_id
        )
        if not installations:
            raise InvalidInputError(f"sensor {sensor_id!r} is not in the inventory")
        return [index for _, index in installations]

    def _locate_index(self, index: int) -> tuple[str, int]:
        link_index = bisect_right(self._first_indices, index) - 1
        return self._link_names[link_index], index - self._first_indices[link_index]


class _Installations(Sequence[SensorInfo]):
    def __init__(self, catalog: Catalog, indices: NDArray[np.int32]) -> None:
        self.catalog, self.indices = catalog, indices

    def __len__(self) -> int:
        return self.indices.size

    def __iter__(self) -> Iterator[SensorInfo]:
        return map(self.catalog.get_installation, self.indices.data)

    @overload
    def __getitem__(self, index: int) -> SensorInfo: ...
    @overload
    def __getitem__(self, index: slice) -> Sequence[SensorInfo]: ...
    def __getitem__(self, index: int | slice) -> SensorInfo | Sequence[SensorInfo]:
        if isinstance(index, slice):
            return _Installations(self.catalog, self.indices[index])
        return self.catalog.get_installation(int(self.indices[index]))
