"""The seconds at which a computed sensor has rows, given its inputs' extents. No I/O.

Its rows are the union of those of its inputs. They end where the readings of a radio input end,
since later ones are not yet known.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from rokstad.delivery.grids import Grid
from rokstad.delivery.messages import GatherRequest, LinkExtents
from rokstad.formulas.evaluation import is_affine
from rokstad.formulas.register import Input, Piece
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.ranges import Range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series import entry_index
from rokstad.series.register import get_installed_range, get_revision
from rokstad.storage.coverage import split_range

# The number of rows of a result in one piece of a page.
_PAGE_ROWS = 100_000
# A scan evaluates this many readings in the time that a row of a result takes.
_READINGS_PER_ROW = 4


class InputExtent(NamedTuple):
    """An input has a row for each second from `radio_start` on, and before that its `entries`."""

    radio_start: int
    entries: Sequence[entry_index.Piece]


class ComputedSpan(NamedTuple):
    """The seconds `[start, end)` of `sensor`, all of which `piece` defines."""

    sensor: SensorInfo
    start: int
    end: int
    piece: Piece
    extents: Sequence[InputExtent]

    @property
    def radio_start(self) -> int:
        """The second from which each second has a row."""
        return max(self.start, min(self.end, *(each.radio_start for each in self.extents)))

    def count_rows(self) -> int:
        """Return about how many rows it has."""
        return sum(each.row_count for each in self.split_span(MAX_SECOND))

    def clip_span(self, start: int, end: int) -> "ComputedSpan":
        """Return the part within `[start, end)`, which can be empty."""
        start, end = max(start, self.start), min(end, self.end)
        return ComputedSpan(self.sensor, start, end, self.piece, self.extents)

    def split_span(self, max_rows: int) -> Iterator[entry_index.Piece]:
        """Yield adjacent ranges of about `max_rows` rows. Dense ones end at its multiples."""
        radio_start = self.radio_start
        if self.start < radio_start:
            entries = [piece for each in self.extents for piece in each.entries]
            edges = {edge for each in entries for edge in each[:2] if self.start < edge}
            edges = {self.start, *(edge for edge in edges if edge < radio_start), radio_start}
            first, row_count = self.start, 0.0
            for start, end in pairwise(sorted(edges)):
                # Inputs usually have the same timestamps.
                row_count += (end - start) * max(
                    (p.row_count / (p.end - p.start) for p in entries if p.start <= start < p.end),
                    default=0,
                )
                if row_count >= max_rows or end == radio_start:
                    yield entry_index.Piece(first, end, int(row_count) + 1)
                    first, row_count = end, 0
        for start, end in split_range(radio_start, self.end, max_rows):
            yield entry_index.Piece(start, end, end - start)


class ComputedPlan:
    """The spans of some computed sensors, by link and address, for a query of `period`."""

    def __init__(
        self,
        sensors: Sequence[SensorInfo],
        pieces: Sequence[Sequence[Piece]],
        replies: Mapping[str, LinkExtents],
        period: Range,
    ) -> None:
        """`replies` answer `build_extent_request`."""
        self.period = period
        self.spans = {
            (sensor.link, sensor.address): _plan_spans(sensor, own, replies)
            for sensor, own in zip(sensors, pieces, strict=True)
        }
        self.entry_revisions = {link: each.entry_revision for link, each in replies.items()}
        inputs = (each.sensor for own in pieces for piece in own for each in piece.inputs)
        # That of the newest correction of an input.
        self.revision = get_revision(inputs)

    def list_ends(self) -> list[int]:
        """Return the end of each sensor's rows."""
        return [spans[-1].end if spans else MIN_SECOND for spans in self.spans.values()]

    def restore_ends(self, ends: Sequence[int]) -> None:
        """Remove the rows that have arrived since an earlier plan's `list_ends`."""
        for (key, spans), end in zip(self.spans.items(), ends, strict=True):
            self.spans[key] = clip_spans(spans, MIN_SECOND, end)

    def estimate_work(self, grid: Grid | None) -> int:
        """Return the work of the query's scans, in rows of a result."""
        reading_count = sum(
            span.count_rows() * len(span.extents)
            for spans in self.spans.values()
            for span in clip_spans(spans, *self.period)
            if grid is None or not is_affine(span.piece.program)
        )
        return reading_count // _READINGS_PER_ROW

    def add_extents(self, replies: dict[str, LinkExtents]) -> None:
        """Add the sensors to the `replies` about stored ones, as having no radio readings."""
        for link, revision in self.entry_revisions.items():
            reply = replies.setdefault(link, LinkExtents({}, {}, revision))
            # Every read has the revision that the result's snapshot names.
            self.entry_revisions[link] = reply.entry_revision = min(revision, reply.entry_revision)
        for link, address in self.spans:
            replies.setdefault(link, LinkExtents({})).ranges[address] = MAX_SECOND, MIN_SECOND

    def list_page_pieces(self, sensor: SensorInfo, grid: Grid | None) -> list[entry_index.Piece]:
        """Return the ranges that divide the rows of `sensor` among pages."""
        spans = clip_spans(self.spans[sensor.link, sensor.address], *self.period)
        step = 1 if grid is None else grid.step
        # Only the rows of the result count, so that a page can share its scans among many sensors.
        return [
            entry_index.Piece(start, end, min(row_count, (end - start) // step + 1))
            for span in spans
            for start, end, row_count in span.split_span(_PAGE_ROWS * step)
        ]


def clip_spans(spans: Iterable[ComputedSpan], start: int, end: int) -> list[ComputedSpan]:
    """Return the non-empty parts of `spans` within `[start, end)`."""
    return [part for each in spans if (part := each.clip_span(start, end)).start < part.end]


def group_inputs(pieces: Iterable[Piece]) -> dict[str, list[int]]:
    """Return the sorted addresses of the inputs of `pieces`, by link."""
    addresses = defaultdict(set)
    for sensor, _ in (each for piece in pieces for each in piece.inputs):
        addresses[sensor.link].add(sensor.address)
    return {link: sorted(each) for link, each in addresses.items()}


def build_extent_request(
    sensors: Sequence[SensorInfo], pieces_by_sensor: Sequence[Sequence[Piece]], period: Range
) -> GatherRequest:
    """Return the request of the inputs' extents.

    It names the sensors' own links too, since a result has the same revision as a stream.
    """
    pieces = [piece for own in pieces_by_sensor for piece in own]
    max_age = max((each.max_age for piece in pieces for each in piece.inputs), default=0)
    addresses = {each.link: list[int]() for each in sensors} | group_inputs(pieces)
    return GatherRequest(addresses, max(period[0] - max_age, MIN_SECOND), period[1])


def _plan_spans(
    sensor: SensorInfo, pieces: Sequence[Piece], replies: Mapping[str, LinkExtents]
) -> list[ComputedSpan]:
    """Return the spans of `pieces` that have rows. Only requested entries are among them."""
    spans: list[ComputedSpan] = []
    # A series that later readings continue has a state for each second up to them.
    is_continued = False
    for piece in reversed(pieces):
        radio_ranges = [_get_radio_range(each, replies) for each in piece.inputs]
        extents = [
            InputExtent(
                first if first < last else MAX_SECOND,
                replies[each.link].pieces.get(each.address, ()),
            )
            for (each, _), (first, last) in zip(piece.inputs, radio_ranges, strict=True)
        ]
        entries = [each for extent in extents for each in extent.entries]
        radio_start = min(each.radio_start for each in extents)
        ends = [
            # A device that has yet to report may have any of the other inputs' seconds.
            last if first < last else radio_start
            for (each, _), (first, last) in zip(piece.inputs, radio_ranges, strict=True)
            if has_radio(each)
        ]
        if radio_start == MAX_SECOND:
            end = max((each.end for each in entries), default=MIN_SECOND)
        else:
            end = piece.end if is_continued and min(ends) > radio_start else min(ends)
        start = min([radio_start, *(each.start for each in entries)])
        if (start := max(start, piece.start)) < (end := min(end, piece.end)):
            spans.append(ComputedSpan(sensor, start, end, piece, extents))
            is_continued |= radio_start < end
    return spans[::-1]


def _get_radio_range(definition: Input, replies: Mapping[str, LinkExtents]) -> Range:
    sensor = definition.sensor
    if not has_radio(sensor):
        return MAX_SECOND, MAX_SECOND
    first, last = replies[sensor.link].ranges[sensor.address]
    return max(first, get_installed_range(sensor)[0]), last
