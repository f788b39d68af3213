"""Entries: exact readings from files and forms, and what their writers get back."""

from dataclasses import dataclass, field
from typing import Literal

# The earliest time of an entry: the first second of the year 1900.
MIN_ENTRY_SECOND = -2_208_988_800
# The number of rows of one call.
MAX_BATCH_ROWS = 1 << 21
# The number of conflicts that a result lists.
MAX_LISTED_CONFLICTS = 20

# An "overlap" is the owner's record that a device's readings cover entries, or no longer do.
LoadKind = Literal["load", "correction", "withdrawal", "overlap"]
# A "hidden" entry would be current, but a device or a formula supplies its second, or nothing does.
EntryState = Literal["current", "corrected", "withdrawn", "hidden"]


@dataclass(frozen=True, slots=True)
class StagedPart:
    """Entries that a majority of the replicas of `link` holds. A commit makes them visible."""

    link: str
    key: str


@dataclass(frozen=True, slots=True)
class Conflict:
    """A written `value` that differs from the stored one."""

    sensor_id: str
    second: int
    stored_value: float
    value: float


@dataclass(slots=True)
class LoadResult:
    """The rows of a write by how they compare with the stored ones, or those of a withdrawal.

    A correction has replaced its conflicts. Unless `is_stored`, nothing has changed.
    `skipped_count` of the unchanged rows repeat a corrected or withdrawn value, which stays so.
    """

    load_id: str
    row_count: int = 0
    new_count: int = 0
    unchanged_count: int = 0
    conflict_count: int = 0
    conflicts: list[Conflict] = field(default_factory=list)
    is_stored: bool = False
    skipped_count: int = 0

    def add_result(self, other: "LoadResult") -> None:
        """Include the result for other rows."""
        self.row_count += other.row_count
        self.new_count += other.new_count
        self.unchanged_count += other.unchanged_count
        self.conflict_count += other.conflict_count
        self.conflicts = [*self.conflicts, *other.conflicts][:MAX_LISTED_CONFLICTS]
        self.skipped_count += other.skipped_count
        self.is_stored |= other.is_stored


@dataclass(slots=True)
class LoadInfo:
    """A write or a withdrawal, whose rows lie in the seconds `[start, end)`."""

    load_id: str
    kind: LoadKind
    user: str
    recorded_at: int
    reason: str
    source: str
    sensor_count: int
    row_count: int
    start: int
    end: int
    is_withdrawn: bool = False
    # The load that a withdrawal has removed, unless it named a range of one sensor.
    withdrawn_load_id: str | None = None


@dataclass(frozen=True, slots=True)
class EntryVersion:
    """A value that was written for one second, with the load that wrote it."""

    second: int
    value: float
    state: EntryState
    load_id: str
    user: str
    recorded_at: int
    reason: str


@dataclass(frozen=True, slots=True)
class EntryChange:
    """A commit may have changed the entries of a sensor in `[start, end)`."""

    sensor_id: str
    start: int
    end: int
    revision: int
    kind: LoadKind
    recorded_at: int
