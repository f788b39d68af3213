"""Operators' flags and notes on ranges of time. They never alter a stored reading."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Literal

import msgspec

from rokstad.delivery.times import format_time
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo, validate_text
from rokstad.protocol.ranges import Range, add_range
from rokstad.series.register import get_installed_range

# The limit of an annotation's text, in characters.
MAX_TEXT_LENGTH = 1000
# The encoded size of all annotations, which every change of the configuration sends to each node.
MAX_LOG_BYTES = 2 << 20

# A flag marks a sensor's readings as invalid. A note only comments.
AnnotationType = Literal["flag", "note"]


class Annotation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A text about `[start, end)` of one sensor, or of a whole dam if `sensor_id` is None.

    It applies only within `dam`. One that covers a sensor's periods in several dams has an entry
    for each, with the same `id`.

    An undone annotation has no effect, and is kept as a record. Times are Unix seconds.
    """

    id: str
    type: AnnotationType
    sensor_id: str | None
    dam: str
    start: int
    end: int
    text: str
    created_by: str
    created_at: int
    undone_by: str | None = None
    undone_at: int | None = None


def split_by_dam(annotation: Annotation, installations: Iterable[SensorInfo]) -> list[Annotation]:
    """Return an entry for each dam in which one of `installations` overlaps `annotation`."""
    dams = []
    for sensor in installations:
        start, end = get_installed_range(sensor)
        if max(start, annotation.start) < min(end, annotation.end):
            dams.append(sensor.dam)
    return [msgspec.structs.replace(annotation, dam=dam) for dam in dict.fromkeys(dams)]


def upgrade_annotations(
    log: Iterable[Annotation], chains: Mapping[str, Sequence[SensorInfo]]
) -> Iterator[Annotation]:
    """Split annotations whose `dam` is that of their sensor's newest installation at the time."""
    for annotation in log:
        installations = list(chains.get(annotation.sensor_id or "", ()))
        while installations and installations[-1].dam != annotation.dam:
            installations.pop()
        yield from split_by_dam(annotation, installations) or [annotation]


def append_annotation(log: tuple[Annotation, ...], added: Annotation) -> tuple[Annotation, ...]:
    """Return `log` followed by `added`, or raise `InvalidInputError`."""
    validate_text("text", added.text, MAX_TEXT_LENGTH, is_required=True)
    if added.end <= added.start:
        raise InvalidInputError(f"end must be after start, got {format_time(added.end)}")
    if len(msgspec.msgpack.encode(extended := (*log, added))) > MAX_LOG_BYTES:
        raise InvalidInputError(
            f"the cluster's {len(log):,} flags and notes have reached the limit of "
            f"{MAX_LOG_BYTES} bytes"
        )
    return extended


def undo_annotation(
    log: tuple[Annotation, ...], annotation_id: str, user: str, now: int, dams: Collection[str] = ()
) -> tuple[Annotation, ...]:
    """Return `log` with an annotation marked as undone in `dams`, or in all if that is empty."""
    if not any(annotation.id == annotation_id for annotation in log):
        raise InvalidInputError(f"no flag or note has the id {annotation_id[:60]!r}")
    return tuple(
        msgspec.structs.replace(annotation, undone_by=user, undone_at=now)
        if annotation.id == annotation_id
        and annotation.undone_at is None
        and (not dams or annotation.dam in dams)
        else annotation
        for annotation in log
    )


class AnnotationIndex:
    """The annotations that are in effect, by sensor and by dam. `log` has the undone ones too."""

    def __init__(self, annotations: Iterable[Annotation] = ()) -> None:
        self.log = tuple(annotations)
        self._by_sensor: dict[tuple[str, str], list[Annotation]] = defaultdict(list)
        self._by_dam: dict[str, list[Annotation]] = defaultdict(list)
        for annotation in self.log:
            if annotation.undone_at is not None:
                continue
            if annotation.sensor_id is None:
                self._by_dam[annotation.dam].append(annotation)
            else:
                self._by_sensor[annotation.sensor_id, annotation.dam].append(annotation)

    def find_annotations(
        self, annotation_type: AnnotationType, sensor: SensorInfo, start: int, end: int
    ) -> list[Annotation]:
        """Return the annotations of one type that apply to a second of `[start, end)`."""
        candidates = (
            *self._by_sensor.get((sensor.sensor_id, sensor.dam), ()),
            *self._by_dam.get(sensor.dam, ()),
        )
        return [
            annotation
            for annotation in candidates
            if annotation.start < end
            and start < annotation.end
            and annotation.type == annotation_type
        ]

    def find_flagged_ranges(self, sensor: SensorInfo, start: int, end: int) -> list[Range]:
        """Return the seconds of `[start, end)` that a flag marks as invalid."""
        ranges: list[Range] = []
        for flag in self.find_annotations("flag", sensor, start, end):
            add_range(ranges, max(start, flag.start), min(end, flag.end))
        return ranges
