"""Follows which device supplies each address, from its reports to the owner's `Branch` record.

The collector decides nothing: it proposes the streams that it has verified, holds the address's
events until the owner has placed them, and then admits or displaces the device.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from rokstad.collector.coverage import UNBOUNDED
from rokstad.collector.events import BlockDecoded, BlockId, ReceiverEvent, ReportVerified
from rokstad.collector.identity import Inquiry, StreamDirectory
from rokstad.collector.rate_control import RateController
from rokstad.collector.rate_table import RateTable
from rokstad.collector.scheduler import Scheduler
from rokstad.collector.second_devices import SecondDevices
from rokstad.collector.sensor_table import Presence
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Branch, Record, Stream
from rokstad.protocol.reports import BoundsReport, StreamReport
from rokstad.protocol.streams import NO_PARENT, StreamHeader

# A beacon that is not yet planned starts at least this long after the last tick.
_BEACON_LEAD_SECONDS = 2


def load_streams(table: RateTable, branches: Iterable[Branch], second: int) -> list[Record]:
    """Follow the `branches` that are newer than their rate records, or a clock that went back."""
    records: list[Record] = []
    second += _BEACON_LEAD_SECONDS
    for branch in (each for each in branches if each.stream_id == each.address):
        entry, stream_id = table.entries[branch.address], branch.streams[-1].stream_id
        entry.header = _get_header(branch.streams[-1])
        if entry.stream_id != stream_id or entry.stream_second > second:
            # An operator may have chosen another device, which has another rate.
            entry.is_doubted |= entry.stream_id not in (0, *(s.stream_id for s in branch.streams))
            records += filter(None, [table.bind_stream(branch.address, stream_id, second)])
    return records


class DeviceTracker:
    """The caller drains `proposals`, and records the `released_events` without further checks."""

    def __init__(
        self, sensors: Sequence[SensorInfo], branches: Sequence[Branch], scheduler: Scheduler,
        rate_controller: RateController, others: SecondDevices,
    ) -> None:  # fmt: skip
        self._scheduler, self._rate_controller, self._others = scheduler, rate_controller, others
        self._rows, self._directory = scheduler.table.rows, StreamDirectory(branches)
        self.proposals: list[Record] = []
        self.released_events: list[ReceiverEvent] = []
        # By address, the earlier ones of its sensor that a flash can have been reassigned from.
        self._earlier_addresses: dict[int, list[int]] = {}
        addresses: dict[tuple[str, float], list[int]] = defaultdict(list)
        for sensor in sensors:
            earlier = addresses[sensor.sensor_id, sensor.error_bound]
            self._earlier_addresses |= {sensor.address: earlier.copy()} if earlier else {}
            earlier.append(sensor.address)
        # By the address of a reassigned flash: each former one, with its stream and that one's end.
        self._former_streams: dict[int, list[tuple[int, int, int]]] = {}
        for branch in branches:
            if branch.stream_id == branch.address:
                self._release_start(branch)
                self._find_former_streams(branch)

    def admit_event(self, address: int, event: ReceiverEvent) -> bool:
        """Return whether a verified `event` may be recorded now. Otherwise it is kept."""
        stream_id = self._rows[address].rate.stream_id
        if isinstance(event, BlockDecoded) and event.stream:
            stream_id = event.stream.header.stream_id
        for former_address, former_id, end in self._former_streams.get(address, ()):
            copy = _clip_event(event, former_address, end)
            if copy and self._admit_stream(former_address, former_id, copy):
                self.released_events.append(copy)
        return self._admit_stream(address, stream_id, event)

    def record_report(self, address: int, report: StreamReport, depth: int, second: int) -> None:
        """Follow a reported stream to a recorded one, and propose those that lie between."""
        directory, row = self._directory, self._rows[address]
        if not depth and (branch := directory.find_branch(address, report.header.stream_id)):
            # The ancestry of another device may be incomplete.
            row.stream_attempts *= row.stream_depth > 0
            row.needs_provisional_admission = not row.is_restarting
            self._answer_device(branch, second)
        elif inquiry := directory.add_report(address, report, depth):
            streams, is_complete = directory.list_streams(address, row.rate.series_id)
            if is_complete:
                self._propose_streams(inquiry, streams)
            else:
                # Another answer comes from a second device, or from one that has restarted again.
                is_expected = not depth or len(streams) == depth + 1
                self._scheduler.request_stream(address, len(streams) * is_expected)

    def confirm_branch(self, branch: Branch, second: int) -> None:
        """Take a durable `branch`, after the tick of `second`."""
        address, stream = branch.address, branch.streams[-1]
        if not self._directory.add_branch(branch):
            return
        row, inquiry = self._rows[address], self._directory.inquiries.get(address)
        if branch.stream_id != address:
            self._others.record_branch(branch, second, is_heard=False)
        elif row.rate.stream_id != stream.stream_id:
            row.needs_admission, row.reported_second = True, second
            row.rate.header = _get_header(stream)
            # An introduction may have shown that the device has stopped.
            if row.rate.stream_id or not (inquiry and inquiry.events):
                self._scheduler.resume_sensor(address)
            beacon_second = second + _BEACON_LEAD_SECONDS
            self._rate_controller.bind_stream(address, stream.stream_id, beacon_second)
            self._release_start(branch)
            self._find_former_streams(branch)
        self._scheduler.table.changed.add(address)
        if inquiry and row.awaits_branch and inquiry.newest_id == stream.stream_id:
            del self._directory.inquiries[address]
            row.awaits_branch = False
            if inquiry.reports:
                self._answer_device(branch, second)
            self.released_events += (e for key, e in inquiry.events if key == row.rate.stream_id)

    def _admit_stream(self, address: int, stream_id: int, event: ReceiverEvent) -> bool:
        row = self._rows[address]
        if stream_id == row.rate.stream_id and not row.awaits_branch:
            return True
        if inquiry := self._directory.inquiries.get(address):
            inquiry.events.append((stream_id, event))
        return False

    def _propose_streams(self, inquiry: Inquiry, streams: Sequence[Stream]) -> None:
        row = self._rows[streams[-1].address]
        inquiry.is_proposed, row.awaits_branch = True, True
        row.stream_depth = row.stream_attempts = 0
        self.proposals += streams

    def _answer_device(self, branch: Branch, second: int) -> None:
        """Admit or displace a device that has reported the newest stream of `branch`."""
        row = self._rows[branch.address]
        row.needs_admission = True
        if branch.stream_id != row.address:
            self._others.record_branch(branch, second, is_heard=True)
            row.has_second_device = True
            if row.is_restarting:  # An admission displaces no unreported device.
                self._scheduler.request_stream(row.address, 0)
        elif row.presence is not Presence.PRESENT:
            self._scheduler.table.set_presence(row, Presence.PRESENT, second)

    def _release_start(self, branch: Branch) -> None:
        """A flash's first stream states the start of its series, which saves a report."""
        root, series = branch.streams[0], self._rows[branch.address].series
        if root.parent_id == NO_PARENT and series.start is None:
            report = BoundsReport(root.start, root.start)
            self.released_events.append(ReportVerified(branch.address, report))

    def _find_former_streams(self, branch: Branch) -> None:
        """Let a reassigned flash complete the installations whose streams it descends from."""
        parent_ids = [each.parent_id for each in branch.streams] + [branch.streams[-1].stream_id]
        self._former_streams.pop(branch.address, None)
        for address in self._earlier_addresses.get(branch.address, ()):
            row = self._rows[address]
            series, stream_id = row.series, row.rate.stream_id
            is_complete = series.find_next_unknown(series.installed_start) == UNBOUNDED
            if not stream_id or stream_id not in parent_ids or is_complete or row.awaits_branch:
                continue
            later = branch.streams[parent_ids.index(stream_id) :]
            # After a fork, only the seconds before it are that installation's.
            count = sum(series.known_end <= each.start < series.valid_until for each in later)
            if count and series.known_end <= later[0].start:
                stream_id = later[count - 1].stream_id
                inquiry = self._directory.inquiries[address] = Inquiry(stream_id)
                self._propose_streams(inquiry, [replace(s, address=address) for s in later[:count]])
                later = later[count:]
            former = address, stream_id, later[0].start if later else UNBOUNDED
            self._former_streams.setdefault(branch.address, []).append(former)


def _get_header(stream: Stream) -> StreamHeader:
    return StreamHeader(stream.parent_id, stream.nonce, stream.start, stream.time_error)


def _clip_event(event: ReceiverEvent, address: int, end: int) -> ReceiverEvent | None:
    """Return what `event` says of the seconds before `end`, as an event of `address`."""
    if isinstance(event, BlockDecoded) and (start := event.block.start) < end:
        block, symbols = BlockId(min(event.block.end, end), address, start), event.symbols
        return replace(event, block=block, symbols=symbols[: block.end - start], newest=None)
    if isinstance(event, ReportVerified) and isinstance(report := event.report, BoundsReport):
        return ReportVerified(
            address, replace(report, oldest_second=min(report.oldest_second, end))
        )
    return None
