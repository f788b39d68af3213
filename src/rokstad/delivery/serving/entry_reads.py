"""What the entries of a link add to its owner's answers."""

from collections.abc import Iterable, Mapping, Sequence
from functools import partial

from rokstad.delivery.entry_pages import find_invalid_entries
from rokstad.delivery.extremes import ExtremesReport
from rokstad.delivery.messages import LatestReport, SensorReport
from rokstad.delivery.overview import compute_delay
from rokstad.delivery.serving.owned import ServedLink
from rokstad.delivery.serving.workers import WorkerPool
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.ranges import Range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.entry_index import Piece
from rokstad.series.entry_reader import EntryReader
from rokstad.steps import Steps

# An installation, and the seconds that its entries can supply.
_EntryRange = tuple[SensorInfo, int, int]


class EntryAnswers:
    """Completes the answers about radio readings. A link without a commit costs nothing."""

    def __init__(self, workers: WorkerPool) -> None:
        self._workers = workers

    async def list_pieces(
        self, served: ServedLink, addresses: Iterable[int], period: Range, revision: int
    ) -> dict[int, list[Piece]]:
        """Return the pieces of the installations that have entries in `period`, by address."""
        if not revision:
            return {}
        reader = await served.entries.create_reader(revision)
        ranges = _list_entry_ranges(served, reader, addresses)

        def split_ranges() -> dict[int, list[Piece]]:
            return {
                sensor.address: pieces
                for sensor, start, end in ranges
                if (
                    pieces := reader.split_range(
                        sensor.sensor_id, max(start, period[0]), min(end, period[1])
                    )
                )
            }

        return await self._workers.run_sized(split_ranges, sensor_count=len(ranges))

    async def find_latest(
        self, served: ServedLink, addresses: Iterable[int]
    ) -> dict[int, LatestReport]:
        """Return the last entry of each installation that has one, by address."""
        if not served.entries.revision:
            return {}
        ranges = _list_entry_ranges(served, await served.entries.create_reader(), addresses)
        found = await served.entries.find_last_entries(
            (each.sensor_id, end) for each, _, end in ranges
        )
        now = served.estimate_second()
        return {
            sensor.address: LatestReport(*entry, max(0, now - entry[0]), error_bound=0.0)
            for sensor, start, end in ranges
            if (entry := found.get((sensor.sensor_id, end))) and entry[0] >= start
        }

    async def complete_reports(self, served: ServedLink, reports: dict[int, SensorReport]) -> None:
        """Begin each series with its entries, and give it their age unless it has another."""
        period, revision = (MIN_SECOND, MAX_SECOND), served.entries.revision
        pieces = await self.list_pieces(served, reports, period, revision)
        starts = {address: each[0].start for address, each in pieces.items()}
        if starts and (reader := await served.entries.create_reader()).index.has_withdrawn_loads:

            def find_starts() -> Steps[None]:
                # A merged block can begin with the rows of a withdrawn load.
                for address, start in starts.items():
                    sensor_id, end = (
                        served.source.sensors[address].sensor_id,
                        pieces[address][-1].end,
                    )
                    if entry := reader.find_entry(sensor_id, start, end, is_last=False):
                        starts[address] = entry[0]
                    yield

            await self._workers.run_steps(find_starts(), lambda: None)
        for address, latest in (await self.find_latest(served, pieces)).items():
            reports[address].series_start = starts[address]
            if reports[address].age is None:
                reports[address].age = compute_delay(served.source.sensors[address], latest.age)

    async def complete_extremes(
        self,
        served: ServedLink,
        reports: dict[int, ExtremesReport],
        period: Range,
        flagged: Mapping[int, Sequence[Range]],
    ) -> None:
        """Add the valid entries in and before `period`, which precede any radio reading."""
        if not served.entries.revision:
            return
        reader = await served.entries.create_reader()
        ranges = _list_entry_ranges(served, reader, reports)

        def add_extremes() -> Steps[None]:
            for each in ranges:
                address = each[0].address
                _add_extremes(reports[address], reader, each, period, flagged.get(address, ()))
                yield

        await self._workers.run_steps(add_extremes(), lambda: None)


def _list_entry_ranges(
    served: ServedLink, reader: EntryReader, addresses: Iterable[int]
) -> list[_EntryRange]:
    sensors = map(served.source.sensors.__getitem__, addresses)
    return [
        (sensor, *served.source.get_series(sensor.address).get_entry_range())
        for sensor in sensors
        if reader.index.has_sensor(sensor.sensor_id)
    ]


def _add_extremes(
    report: ExtremesReport,
    reader: EntryReader,
    entry_range: _EntryRange,
    period: Range,
    flagged: Sequence[Range],
) -> None:
    sensor, start, end = entry_range
    find_invalid = partial(find_invalid_entries, sensor, flagged)
    find_entry = partial(reader.find_entry, sensor.sensor_id, find_invalid=find_invalid)
    bounds = max(start, period[0]), min(end, period[1])
    first, last = find_entry(*bounds, is_last=False), find_entry(*bounds, is_last=True)
    if not (report.baseline and report.baseline[0] < period[0]):
        previous = find_entry(start, min(end, period[0]), is_last=True)
        report.baseline = previous or first or report.baseline
    if first and last:
        report.known = first[0], report.known[1] if report.known else last[0] + 1
        report.last = report.last or last
