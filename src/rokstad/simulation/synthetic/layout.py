"""Dams, links and sensor positions.

The x axis runs along the crest, y downstream through the wall, and z upward. Each link serves
one contiguous section of the crest.
"""

from dataclasses import dataclass

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.protocol.inventory import SensorInfo
from rokstad.simulation.synthetic.settings import FieldSettings, Physics

# The kind of half of a link's sensors.
STRAIN = "strain"
# The kind of a quarter of them.
SEEPAGE = "seepage"
# The kind of the remaining quarter.
TEMPERATURE = "temperature"
HEIGHT_METRES = 40.0
THICKNESS_METRES = 12.0
# The fewest sensors on a link of random size.
MIN_LINK_SIZE = 20
# The most sensors on a link of random size.
MAX_LINK_SIZE = 450

_CREST_METRES_PER_SENSOR = 0.2
_UNITS = {STRAIN: "um/m", SEEPAGE: "L/min", TEMPERATURE: "degC"}
_MISSING_COORDINATE_FRACTION = 0.6


@dataclass(frozen=True)
class SensorGroup:
    """The sensors of one kind on one link. `positions` is [sensors, 3]."""

    dam_index: int
    link_index: int
    kind: str
    positions: FloatArray


def create_groups(settings: FieldSettings, rng: np.random.Generator) -> list[SensorGroup]:
    """Return the groups in inventory order. About half of each link measures strain."""
    groups = []
    link_index = 0
    for dam_index, link_sizes in enumerate(_draw_link_sizes(settings, rng)):
        section_start = 0.0
        for size in link_sizes:
            section_end = section_start + size * _CREST_METRES_PER_SENSOR
            counts = {STRAIN: size - 2 * (size // 4), SEEPAGE: size // 4, TEMPERATURE: size // 4}
            for kind, count in counts.items():
                positions = rng.uniform(
                    (section_start, 0, 0),
                    (section_end, THICKNESS_METRES, HEIGHT_METRES),
                    (count, 3),
                )
                groups.append(SensorGroup(dam_index, link_index, kind, positions.round(2)))
            section_start = section_end
            link_index += 1
    return groups


def create_inventory(
    groups: list[SensorGroup], settings: FieldSettings, rng: np.random.Generator
) -> list[SensorInfo]:
    """Return the inventory entry of each sensor of `groups`."""
    sensors = []
    missing_fraction = _MISSING_COORDINATE_FRACTION * (
        Physics.MISSING_COORDINATES in settings.physics
    )
    for group in groups:
        dam, link = f"dam-{group.dam_index:02d}", f"link-{group.link_index:03d}"
        for index, (x, y, z) in enumerate(group.positions.tolist()):
            position = None if rng.random() < missing_fraction else (x, y, z)
            sensor_id = f"{link}-{group.kind}-{index:03d}"
            sensors.append(
                SensorInfo(sensor_id, dam, link, group.kind, position, _UNITS[group.kind])
            )
    return sensors


def _draw_link_sizes(settings: FieldSettings, rng: np.random.Generator) -> list[list[int]]:
    """Return the sensor count of each link of each dam."""
    if settings.link_count is not None:
        sizes = _split_evenly(settings.sensor_count, settings.link_count)
        return [sizes[index :: settings.dam_count] for index in range(settings.dam_count)]
    dams = []
    for remaining in _split_evenly(settings.sensor_count, settings.dam_count):
        sizes = []
        while remaining > MAX_LINK_SIZE:
            # The mean is close to 300 sensors.
            size = round(MIN_LINK_SIZE + (MAX_LINK_SIZE - MIN_LINK_SIZE) * rng.beta(1.0, 0.5))
            sizes.append(min(size, remaining - MIN_LINK_SIZE))
            remaining -= sizes[-1]
        dams.append([*sizes, remaining])
    return dams


def _split_evenly(total: int, part_count: int) -> list[int]:
    return [total // part_count + (index < total % part_count) for index in range(part_count)]
