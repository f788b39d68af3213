"""JSON response bodies of the instrument register and of flags and notes, and their assembly."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import TYPE_CHECKING

from rokstad.configuration.model import Configuration
from rokstad.delivery.annotations import Annotation, AnnotationType
from rokstad.delivery.times import convert_optional_second, convert_to_datetime
from rokstad.protocol.inventory import Change, ChangeAction, SensorInfo
from rokstad.protocol.seconds import MAX_SECOND
from rokstad.series.branch_names import format_branch
from rokstad.series.register import needs_seal

if TYPE_CHECKING:
    # Clients need only the views, and this would import the predictor and SciPy.
    from rokstad.series.corrections import InstallationReport

# The changes with which an installation can begin.
_INITIAL_ACTIONS = ("added", "replaced", "moved", "reconfigured")


@dataclass(slots=True)
class FieldChangeView:
    """The values of a field or an attribute before and after a change."""

    name: str
    old: str | float | None
    new: str | float | None


@dataclass(slots=True)
class ChangeView:
    """An entry of an installation's log. `recorded_at` is wall-clock time."""

    action: ChangeAction
    user: str
    recorded_at: datetime
    reason: str
    fields: list[FieldChangeView]


@dataclass(slots=True)
class InstallationView:
    """One device of a sensor, which covers `[start, end)` of link time. Null is unbounded.

    `action` and `reason` are those of the change with which it began. `is_sealed` is false while
    its start, its end or its `lost` seconds are not yet final.
    """

    sensor_id: str
    dam: str
    link: str
    address: int
    start: datetime | None
    end: datetime | None
    action: ChangeAction
    reason: str
    unit: str
    description: str
    error_bound: float
    interval_seconds: int
    valid_min: float | None
    valid_max: float | None
    attributes: dict[str, str]
    is_abandoned: bool
    changes: list[ChangeView]
    # Hexadecimal, or empty for one from `cluster init` or from before release 0.3.0.
    installation_id: str = ""
    is_sealed: bool = True


@dataclass(slots=True)
class InstallationList:
    """Body of /installations. Those of one sensor are adjacent and in time order."""

    installations: list[InstallationView]


@dataclass(slots=True)
class ExcludedRange:
    """Stored readings of one device in `[start, end)`, which its sensor's series does not have.

    `branch` is null unless the address has had several flashes, or copies of one.
    """

    sensor_id: str
    link: str
    address: int
    start: datetime
    end: datetime
    branch: str | None = None


@dataclass(slots=True)
class ExcludedList:
    """Body of /installations/excluded, by installation and time."""

    excluded: list[ExcludedRange]


@dataclass(slots=True)
class InclusionResult:
    """The new `revision` of the register, and the range in which it has changed rows.

    `end` is null if the sensor follows another device from `start` on.
    """

    revision: int
    start: datetime
    end: datetime | None


@dataclass(slots=True)
class AnnotationView:
    """A flag or a note on `[start, end)`. A note on a whole dam has no `sensor_id`."""

    id: str
    type: AnnotationType
    sensor_id: str | None
    dam: str
    start: datetime
    end: datetime
    text: str
    created_by: str
    created_at: datetime
    undone_by: str | None
    undone_at: datetime | None


@dataclass(slots=True)
class AnnotationList:
    """Body of /annotations, in the order of creation."""

    annotations: list[AnnotationView]


def build_installation_list(sensors: Iterable[SensorInfo]) -> InstallationList:
    """Return a view of each installation."""
    return InstallationList(list(map(_build_installation_view, sensors)))


def build_excluded_list(reports: "Iterable[InstallationReport]") -> ExcludedList:
    """Return a view of each excluded range."""
    views = []
    for report in reports:
        sensor = report.sensor
        branches = report.sources.branches if report.sources else ()
        named = {format_branch(each.stream_id): each.excluded for each in branches}
        views += [
            ExcludedRange(
                sensor.sensor_id,
                sensor.link,
                sensor.address,
                convert_to_datetime(start),
                convert_to_datetime(end),
                name,
            )
            for name, ranges in [(None, report.excluded), *named.items()]
            for start, end in ranges
        ]
    return ExcludedList(views)


def build_inclusion_result(
    configuration: Configuration, reports: "Iterable[InstallationReport]"
) -> InclusionResult:
    """Return the newest revision in `configuration` of the installations of `reports`."""
    sensors = (configuration.links[each.sensor.link][each.sensor.address] for each in reports)
    corrections = [each.corrections[-1] for each in sensors if each.corrections]
    revision = max(each.revision for each in corrections)
    newest = [each for each in corrections if each.revision == revision]
    start, end = min(each.start for each in newest), max(each.end for each in newest)
    last = convert_to_datetime(end) if end < MAX_SECOND else None
    return InclusionResult(revision, convert_to_datetime(start), last)


def build_annotation_list(
    annotations: Iterable[Annotation],
    sensors: Sequence[SensorInfo],
    start: int,
    end: int,
    includes_undone: bool = False,
) -> AnnotationList:
    """Return the annotations of `sensors` and of their dams that overlap `[start, end)`."""
    subjects = {(each.dam, sensor_id) for each in sensors for sensor_id in (each.sensor_id, None)}
    return AnnotationList(
        [
            build_annotation_view(each)
            for each in annotations
            if (each.dam, each.sensor_id) in subjects
            and max(start, each.start) < min(end, each.end)
            and (includes_undone or each.undone_at is None)
        ]
    )


def build_annotation_view(annotation: Annotation) -> AnnotationView:
    """Return `annotation` with datetimes."""
    return AnnotationView(
        annotation.id,
        annotation.type,
        annotation.sensor_id,
        annotation.dam,
        convert_to_datetime(annotation.start),
        convert_to_datetime(annotation.end),
        annotation.text,
        annotation.created_by,
        convert_to_datetime(annotation.created_at),
        annotation.undone_by,
        convert_optional_second(annotation.undone_at),
    )


def _build_installation_view(sensor: SensorInfo) -> InstallationView:
    initial = next((each for each in sensor.changes if each.action in _INITIAL_ACTIONS), None)
    # `cluster init` and release 0.1.0 log no change.
    default_action: ChangeAction = "added" if sensor.valid_from is None else "replaced"
    return InstallationView(
        sensor.sensor_id,
        sensor.dam,
        sensor.link,
        sensor.address,
        convert_optional_second(sensor.valid_from),
        convert_optional_second(sensor.valid_until),
        initial.action if initial else default_action,
        initial.reason if initial else "",
        sensor.unit,
        sensor.description,
        sensor.error_bound,
        sensor.interval_seconds,
        sensor.valid_min,
        sensor.valid_max,
        dict(sensor.attributes),
        sensor.is_abandoned,
        list(map(_build_change_view, sensor.changes)),
        f"{sensor.installation_id:016x}" if sensor.installation_id else "",
        not (needs_seal(sensor) or sensor.is_start_unsealed),
    )


def _build_change_view(change: Change) -> ChangeView:
    return ChangeView(
        change.action,
        change.user,
        convert_to_datetime(change.recorded_at),
        change.reason,
        [FieldChangeView(field.name, field.old, field.new) for field in change.fields],
    )
