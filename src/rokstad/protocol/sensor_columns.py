"""A link's sensors in a fifth of the memory, since every node holds the whole inventory."""

import math
from array import array
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import overload

import numpy as np
from msgspec.structs import replace

from rokstad.protocol.inventory import SensorInfo, is_in_service

_NO_POSITION = (math.nan,) * 3


class SensorColumns(Sequence[SensorInfo]):
    """An immutable sequence, indexed by address, that equals the tuple of its sensors.

    Each access builds a new `SensorInfo`.
    """

    __slots__ = (
        "_coordinates",
        "_id_offsets",
        "_ids",
        "_template_counts",
        "_template_indices",
        "_templates",
    )

    def __init__(self, sensors: Sequence[SensorInfo]) -> None:
        sensor_ids = [sensor.sensor_id for sensor in sensors]
        self._ids = "".join(sensor_ids)
        self._id_offsets = array("I", [0, *accumulate(map(len, sensor_ids))])
        self._coordinates = array(
            "d", [value for sensor in sensors for value in sensor.position or _NO_POSITION]
        )
        # A template has the remaining fields, which most sensors share with many others.
        templates = [replace(each, sensor_id="", position=None, address=0) for each in sensors]
        indices: dict[SensorInfo, int] = {}
        self._template_indices = array(
            "I", [indices.setdefault(template, len(indices)) for template in templates]
        )
        self._templates = tuple(indices)
        self._template_counts = array("I", Counter(self._template_indices).values())

    def __len__(self) -> int:
        return len(self._template_indices)

    def __iter__(self) -> Iterator[SensorInfo]:
        return map(self._build_sensor, range(len(self)))

    @overload
    def __getitem__(self, index: int) -> SensorInfo: ...
    @overload
    def __getitem__(self, index: slice) -> tuple[SensorInfo, ...]: ...
    def __getitem__(self, index: int | slice) -> SensorInfo | tuple[SensorInfo, ...]:
        addresses = range(len(self._template_indices))
        if isinstance(index, slice):
            return tuple(map(self._build_sensor, addresses[index]))
        return self._build_sensor(addresses[index])

    def __eq__(self, other: object) -> bool:
        if isinstance(other, SensorColumns):
            return self._get_columns() == other._get_columns()
        return tuple(self) == other if isinstance(other, tuple) else NotImplemented

    def list_templates(self) -> list[tuple[SensorInfo, int]]:
        """Return the distinct sensors without id, position and address, and the number of each."""
        return list(zip(self._templates, self._template_counts, strict=True))

    def compute_centroid(self) -> list[float]:
        """Return the mean of the known positions, or the origin."""
        positions = np.frombuffer(self._coordinates).reshape(-1, 3)
        positions = positions[~np.isnan(positions[:, 0])]
        return list(positions.mean(axis=0)) if positions.size else [0.0] * 3

    def _get_columns(self) -> tuple[object, ...]:
        coordinates = self._coordinates.tobytes()  # NaN would differ from itself.
        return self._ids, self._id_offsets, coordinates, self._template_indices, self._templates

    def _build_sensor(self, address: int) -> SensorInfo:
        x, y, z = self._coordinates[3 * address : 3 * address + 3]
        return replace(
            self._templates[self._template_indices[address]],
            sensor_id=self._ids[self._id_offsets[address] : self._id_offsets[address + 1]],
            position=None if math.isnan(x) else (x, y, z),
            address=address,
        )


def pack_sensors(sensors: Sequence[SensorInfo]) -> SensorColumns:
    """Return `sensors` as columns, without a copy if they already are."""
    return sensors if isinstance(sensors, SensorColumns) else SensorColumns(sensors)


def count_in_service(sensors: Sequence[SensorInfo], second: int) -> Counter[str]:
    """Return the number of `sensors` that are in service at `second`, for each of their dams."""
    counts = Counter[str]()
    for sensor, count in pack_sensors(sensors).list_templates():
        counts[sensor.dam] += count * is_in_service(sensor, second)
    return counts
