"""Each sensor's device, its rate in use and its pending change.

| State        | Event                              | Next state                   |
|--------------|------------------------------------|------------------------------|
| STABLE       | `propose_rate`                     | REPLICATING                  |
| REPLICATING  | the record is on a majority        | COMMANDED                    |
| COMMANDED    | a block of the new version verifies| STABLE                       |
| any          | a report shows another rate        | STABLE, with that rate       |
| UNKNOWN      | a report verifies                  | STABLE, with its rate        |
| INHERITED    | a report verifies                  | STABLE, with its rate        |
| INHERITED    | a block of the new version verifies| STABLE                       |

A change that an earlier owner left pending is INHERITED: this owner cannot repeat the command,
because its version names the earlier epoch. Without a complete table every sensor is UNKNOWN.
"""

import enum
from collections.abc import Callable
from dataclasses import dataclass

from rokstad.protocol.rates import INITIAL_RATE, Coding, Epoch, Rate, RateVersion
from rokstad.protocol.records import LinkSummary, RateRecord, Revision


class RateState(enum.Enum):
    """What the owner knows about a sensor's rate."""

    UNKNOWN = enum.auto()
    STABLE = enum.auto()
    REPLICATING = enum.auto()
    COMMANDED = enum.auto()
    INHERITED = enum.auto()


@dataclass(slots=True)
class RateEntry:
    """One sensor's row. `series_id` is 0 until a device has introduced itself."""

    state: RateState
    series_id: int = 0
    active: Rate = INITIAL_RATE
    pending: Rate | None = None
    next_counter: int = 0
    # The active version that is on a majority. Unlike `active`, no failover can revert it.
    durable_version: RateVersion | None = None

    def list_accepted_rates(self) -> list[Rate]:
        """Return the rates that the sensor may be using."""
        is_commanded = self.state is not RateState.REPLICATING
        return [self.active, self.pending] if self.pending and is_commanded else [self.active]


class RateTable:
    """The rates of one link, as its owner knows them."""

    def __init__(
        self,
        sensor_count: int,
        epoch: Epoch,
        summary: LinkSummary,
        *,
        is_complete: bool,
        get_revision: Callable[[], Revision],
    ) -> None:
        self._epoch, self._get_revision = epoch, get_revision
        state = RateState.STABLE if is_complete else RateState.UNKNOWN
        self.entries = [RateEntry(state) for _ in range(sensor_count)]
        for address, entry in enumerate(self.entries):
            # A record without a series id is of radio format 1, whose rates no device has kept.
            if (record := summary.rates.get(address)) and record.series_id:
                entry.series_id = record.series_id
                entry.active, entry.pending = record.active, record.pending
                if is_complete and record.pending:
                    entry.state = RateState.INHERITED
            if is_complete:
                entry.durable_version = entry.active.version

    def bind_series(self, address: int, series_id: int) -> RateRecord | None:
        """Make `series_id` the sensor's device. An unknown rate is recorded once it is reported."""
        entry = self.entries[address]
        is_first, entry.series_id = not entry.series_id, series_id
        if is_first and entry.state is RateState.UNKNOWN:
            return None
        entry.state, entry.active, entry.pending = RateState.STABLE, INITIAL_RATE, None
        return self._record_change(address)

    def propose_rate(self, address: int, coding: Coding | None) -> RateRecord:
        """Start a change of a STABLE sensor. The command is sent once the record is durable."""
        entry = self.entries[address]
        counter = entry.next_counter
        counter += counter % 2 == entry.active.version.counter % 2
        entry.next_counter = counter + 1
        entry.pending = Rate(RateVersion(self._epoch, counter), coding)
        entry.state = RateState.REPLICATING
        return self._record_change(address)

    def confirm_record(self, record: RateRecord) -> None:
        """Note that `record` is durable, so that its command may be sent."""
        entry = self.entries[record.address]
        entry.durable_version = record.active.version
        if entry.state is RateState.REPLICATING and entry.pending == record.pending:
            entry.state = RateState.COMMANDED

    def adopt_rate(self, address: int, rate: Rate) -> RateRecord | None:
        """Take the rate that the sensor has authenticated. Return a record if it is a change."""
        entry = self.entries[address]
        # A report can precede a command that is already on its way, so the change stays pending.
        if entry.active == rate and entry.state not in (RateState.UNKNOWN, RateState.INHERITED):
            return None
        entry.state, entry.active, entry.pending = RateState.STABLE, rate, None
        return self._record_change(address)

    def _record_change(self, address: int) -> RateRecord:
        entry, revision = self.entries[address], self._get_revision()
        return RateRecord(address, revision, entry.active, entry.pending, entry.series_id)
