"""Options of the scenario generator."""

from dataclasses import dataclass
from enum import StrEnum

from rokstad.errors import InvalidInputError
from rokstad.formats.inventory_file import MAX_SENSORS
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES

MAX_DURATION = 7 * 86_400
# 2027-01-01T00:00:00Z
DEFAULT_START = 1_798_761_600


class Physics(StrEnum):
    """An effect that is added to the default field. `docs/reference/scenarios.md` lists each."""

    DRIVERS = "drivers"
    DELAYS = "delays"
    RESONANCE = "resonance"
    COUPLING = "coupling"
    HEAVY_NOISE = "heavy-noise"
    FAULTY_SENSORS = "faulty-sensors"
    MISSING_COORDINATES = "missing-coordinates"
    GATE_OPENING = "gate-opening"


class DriftKind(StrEnum):
    """The way in which a sensor departs from its neighbours."""

    STEP = "step"
    RAMP = "ramp"
    NOISE = "noise"
    STUCK = "stuck"
    SPIKES = "spikes"


class DriftLayout(StrEnum):
    """Whether drifting sensors are drawn from the whole fleet, or fill one link after another."""

    SCATTERED = "scattered"
    CONCENTRATED = "concentrated"


@dataclass(frozen=True)
class FieldSettings:
    """A synthetic field. With no `link_count`, links have uneven sizes; otherwise equal ones."""

    sensor_count: int = 300
    dam_count: int = 1
    link_count: int | None = None
    duration: int = 3600
    seed: int = 1
    start: int = DEFAULT_START
    storm_dam_count: int = 0
    drift_fraction: float = 0.0
    drift_kinds: tuple[DriftKind, ...] = tuple(DriftKind)
    drift_layout: DriftLayout = DriftLayout.SCATTERED
    physics: frozenset[Physics] = frozenset()

    def __post_init__(self) -> None:
        min_link_count = self.dam_count * -(
            -self.sensor_count // (max(1, self.dam_count) * MAX_LINK_ADDRESSES)
        )
        limits = {
            "sensor_count": (1, MAX_SENSORS),
            "dam_count": (1, self.sensor_count),
            "link_count": (min_link_count, self.sensor_count),
            "duration": (1, MAX_DURATION),
            "seed": (0, 2**63 - 1),
            "storm_dam_count": (0, self.dam_count),
            "drift_fraction": (0, 1),
        }
        for name, (minimum, maximum) in limits.items():
            value = getattr(self, name)
            if value is not None and not minimum <= value <= maximum:
                raise InvalidInputError(f"{name} must be in [{minimum}, {maximum}], got {value}")
