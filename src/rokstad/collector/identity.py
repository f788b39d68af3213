"""Finds the streams of a device that the collector does not know, and proposes them to the owner.

The owner answers with the `Branch` under which that device's records are stored.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field

from rokstad.collector.events import ReceiverEvent
from rokstad.protocol.records import Branch, Stream
from rokstad.protocol.reports import Parent, StreamReport

# A sign of a second device is checked for this many block lengths.
_SUSPICION_BLOCKS = 4
# Empty slots are such a sign only while fewer addresses than this are being checked.
_MAX_OUTLIER_SUSPICIONS = 4
# They are such a sign for an address once in this many block lengths.
_OUTLIER_PERIOD_BLOCKS = 30


@dataclass(slots=True)
class Inquiry:
    """The reported streams at one address by id, and the newest of them.

    `events` have been verified under the stream with their id, and wait for the owner's answer.
    """

    newest_id: int
    reports: dict[int, StreamReport] = field(default_factory=dict)
    is_proposed: bool = False
    events: list[tuple[int, ReceiverEvent]] = field(default_factory=list)


class StreamDirectory:
    """The durable branches of a link by address and id, and the inquiries by address."""

    def __init__(self, branches: Iterable[Branch]) -> None:
        self.inquiries: dict[int, Inquiry] = {}
        self._branches: dict[int, dict[int, Branch]] = {}
        for branch in branches:
            self.add_branch(branch)

    def add_branch(self, branch: Branch) -> bool:
        """Take a durable `branch`, and return whether it is the newest version."""
        branches = self._branches.setdefault(branch.address, {})
        if branch.revision < branches.get(branch.stream_id, branch).revision:
            return False
        branches[branch.stream_id] = branch
        return True

    def find_branch(self, address: int, stream_id: int) -> Branch | None:
        """Return the branch whose newest stream is `stream_id`, preferably that of the series."""
        branches = (each for _, each in sorted(self._branches.get(address, {}).items()))
        return next((each for each in branches if each.streams[-1].stream_id == stream_id), None)

    def add_report(self, address: int, report: StreamReport, depth: int) -> Inquiry | None:
        """Return the inquiry that a verified `report` starts or continues, if it does."""
        inquiry, stream_id = self.inquiries.get(address), report.header.stream_id
        if inquiry is None and not depth:
            inquiry = self.inquiries[address] = Inquiry(stream_id)
        if inquiry is None or inquiry.is_proposed:
            return None
        inquiry.reports[stream_id] = report
        inquiry.newest_id = inquiry.newest_id if depth else stream_id
        return inquiry

    def list_streams(self, address: int, legacy_id: int) -> tuple[list[Stream], bool]:
        """Return the reported ancestry of an inquiry, oldest first, and whether it is complete.

        It ends at a recorded stream, or at the flash's oldest sample. If an earlier release has
        bound the address to `legacy_id`, only the whole journal can show that it is that flash.
        """
        inquiry, branches = self.inquiries[address], self._branches.get(address, {})
        known_ids = {each.stream_id for branch in branches.values() for each in branch.streams}
        needed = {Parent.HELD}
        if legacy_id and address not in branches:
            needed.add(Parent.OVERWRITTEN)
        streams, stream_id = list[Stream](), inquiry.newest_id
        # A device with the key could report a cycle of colliding ids.
        while len(streams) < len(inquiry.reports) and (report := inquiry.reports.get(stream_id)):
            streams.insert(0, Stream(stream_id, address, *report.header))
            if known_ids & {stream_id, report.header.parent_id} or report.parent not in needed:
                return streams, True
            stream_id = report.header.parent_id
        return streams, False


class Suspicions:
    """The addresses that may have two devices, whose packets collide."""

    def __init__(self, block_length: int) -> None:
        self._block_length = block_length
        # By address: until when it is checked, and when its empty slots next cause a check.
        self._deadlines: dict[int, int] = {}
        self._outlier_seconds: dict[int, int] = {}

    def record_suspicion(self, address: int, second: int) -> None:
        """Ask for several reports, since each device answers only half of them."""
        self._deadlines[address] = second + _SUSPICION_BLOCKS * self._block_length

    def record_outlier(self, address: int, second: int) -> None:
        """Note a sensor whose slots are mostly empty."""
        is_due = second >= self._outlier_seconds.get(address, second)
        if is_due and len(self._deadlines) < _MAX_OUTLIER_SUSPICIONS:
            self._outlier_seconds[address] = second + _OUTLIER_PERIOD_BLOCKS * self._block_length
            self.record_suspicion(address, second)

    def list_due(self, second: int) -> list[int]:
        """Return the addresses whose devices are to report again in `second`."""
        if second % max(self._block_length // 4, 2):
            return []
        self._deadlines = {key: until for key, until in self._deadlines.items() if until > second}
        return list(self._deadlines)
