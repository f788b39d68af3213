"""Operators' flags and notes on ranges of time. They never alter a stored reading."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

import msgspec

from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range, add_range

# A flag marks a sensor's readings as invalid. A note only comments.
AnnotationType = Literal["flag", "note"]


class Annotation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A text about `[start, end)` of one sensor, or of a whole dam if `sensor_id` is None.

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


class AnnotationIndex:
    """The annotations that are in effect, by sensor and by dam."""

    def __init__(self, annotations: Iterable[Annotation] = ()) -> None:
        self._by_sensor: dict[str, list[Annotation]] = defaultdict(list)
        self._by_dam: dict[str, list[Annotation]] = defaultdict(list)
        for annotation in annotations:
            if annotation.undone_at is not None:
                continue
            if annotation.sensor_id is None:
                self._by_dam[annotation.dam].append(annotation)
            else:
                self._by_sensor[annotation.sensor_id].append(annotation)

    def find_annotations(
        self, annotation_type: AnnotationType, sensor: SensorInfo, start: int, end: int
    ) -> list[Annotation]:
        """Return the annotations of one type that apply to a second of `[start, end)`."""
        candidates = *self._by_sensor.get(sensor.sensor_id, ()), *self._by_dam.get(sensor.dam, ())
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
