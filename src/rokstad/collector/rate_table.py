"""Each sensor's stream, its rate in use and its pending change.

| State        | Event                              | Next state                   |
|--------------|------------------------------------|------------------------------|
| STABLE       | `propose_rate`                     | REPLICATING                  |
| REPLICATING  | the record is on a majority        | COMMANDED                    |
| COMMANDED    | a block of the new version verifies| STABLE                       |
| any          | a report shows another rate        | STABLE, to be commanded again|
| UNKNOWN      | a report verifies                  | STABLE, with its rate        |
| INHERITED    | a report verifies                  | STABLE, with its rate        |
| INHERITED    | a block of the new version verifies| STABLE                       |

A change that an earlier owner left pending is INHERITED: this owner cannot repeat the command,
because its version names the earlier epoch. Without a complete table every sensor is UNKNOWN.
After a restore or another loss of records, each one is until it has a newer record.
"""

import enum
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import astuple, replace

from rokstad.arrays import IntArray, inline_kernel
from rokstad.protocol import reports
from rokstad.protocol.beacon import RateCommand
from rokstad.protocol.rates import (
    INITIAL_RATE,
    Coding,
    CodingFields,
    Epoch,
    Limits,
    Rate,
    RateVersion,
    StandingGrant,
    pack_rate,
)
from rokstad.protocol.records import LinkSummary, RateRecord, Revision
from rokstad.protocol.streams import StreamHeader
from rokstad.protocol.uplink import Identity, get_version_bit
from rokstad.structs import compiled_struct


class RateState(enum.Enum):
    """What the owner knows about a sensor's rate."""

    UNKNOWN = enum.auto()
    STABLE = enum.auto()
    REPLICATING = enum.auto()
    COMMANDED = enum.auto()
    INHERITED = enum.auto()


@compiled_struct
class RateEntry:
    """One sensor's row. `stream_id` and `header` are of its series' newest stream, if any."""

    stream_id: int
    # Whether `state` is STABLE, and whether it is UNKNOWN.
    is_stable: bool
    is_unknown: bool
    # Whether the sensor is to report its rate.
    is_doubted: bool
    # The standing grants since the last one whose block verified.
    unverified_count: int
    # Whether the collector may propose no rate, as at an edge.
    is_frozen: bool
    # Whether `active` has been found to suit the alarms' limits and cells since the last change.
    is_set_up: bool

    state: RateState = RateState.UNKNOWN
    # See `RateRecord`. The stream is admitted once it equals `durable_stream_id`.
    stream_second: int = 0
    durable_stream_id: int = 0
    header: StreamHeader | None = None
    series_id: int = 0
    active: Rate = INITIAL_RATE
    pending: Rate | None = None
    next_counter: int = 0
    # The command of `pending`, if this owner has proposed it.
    proposal: RateCommand | None = None
    # The highest version that has been active, with any device.
    highest_version: RateVersion = INITIAL_RATE.version
    # The `highest_version` that is on a majority. Unlike `active`, it never reverts.
    durable_version: RateVersion | None = None

    def __init__(self, state: RateState) -> None:
        self.state = state

    @property
    def command(self) -> RateCommand | None:
        """The command that is durable, and not yet confirmed."""
        return self.proposal if self.state is RateState.COMMANDED else None

    @property
    def is_certain(self) -> bool:
        """Whether the sensor has one known device, whose rate is certain."""
        return self.is_stable and not self.is_doubted and self.stream_id != 0

    @property
    def can_change(self) -> bool:
        """Whether a rate may be proposed."""
        return self.is_certain and not self.is_frozen

    @property
    def has_unknown_grant(self) -> bool:
        """Whether the sensor has reported a rate that is not in the table, as after a restore."""
        return not self.active.is_commanded and self.active.version != INITIAL_RATE.version

    @property
    def has_unknown_cell(self) -> bool:
        """Whether the sensor may have a standing grant that its rates lack."""
        return self.state is RateState.UNKNOWN or self.has_unknown_grant

    def list_accepted_rates(self) -> list[Rate]:
        """Return the rates that the sensor may be using."""
        is_commanded = self.state is not RateState.REPLICATING
        return [self.active, self.pending] if self.pending and is_commanded else [self.active]


@inline_kernel
def load_coding(codings: IntArray, address: int) -> CodingFields:
    """Return an active coding from `RateTable.codings`."""
    row = codings[address]
    return CodingFields(row[0], row[1], row[2], row[3], row[4], row[5])


class RateTable:
    """The rates of one link, as its owner knows them.

    For kernels, `cells` [address, rate, (start_ms, size)] repeats the standing grants of the active
    and the pending rate, with zeros for none, and `has_unknown_cells` that property of each entry.
    `codings` [address, field] has the active rate's `CodingFields`, and then its version bit.
    `packed_rates` has the active rates as tags cover them, and `identities` the devices that
    supply the series.
    """

    def __init__(
        self,
        keys: Sequence[bytes],
        epoch: Epoch,
        summary: LinkSummary,
        *,
        is_complete: bool,
        get_revision: Callable[[], Revision],
        unverified_revision: Revision | None,
    ) -> None:
        self._epoch, self._get_revision, sensor_count = epoch, get_revision, len(keys)
        self.identities = [Identity(key, 0) for key in keys]
        state = RateState.STABLE if is_complete else RateState.UNKNOWN
        self.entries = [RateEntry(state) for _ in range(sensor_count)]
        self.cells = np.zeros((sensor_count, 2, 2), np.int64)
        self.codings = np.zeros((sensor_count, len(CodingFields._fields) + 1), np.int64)
        self.packed_rates = [b""] * sensor_count
        # The addresses whose next block may have no standing grant.
        self.polled_addresses: set[int] = set()
        self.has_unknown_cells = np.zeros(sensor_count, np.bool_)
        for address, entry in enumerate(self.entries):
            record = summary.rates.get(address)
            if unverified_revision and (record is None or record.revision <= unverified_revision):
                entry.state = RateState.UNKNOWN
            is_known = entry.state is RateState.STABLE
            if record:
                entry.series_id, entry.active = record.series_id, record.active
                entry.highest_version = record.highest_version
                # No device has kept a rate of an earlier radio format.
                if record.active.coding and not record.active.is_commanded:
                    entry.active = INITIAL_RATE
                if record.pending and record.pending.is_commanded:
                    entry.pending = record.pending
                    entry.state = RateState.INHERITED if is_known else RateState.UNKNOWN
            else:
                # If its readings have outlived its record, the device may have any rate.
                entry.is_doubted = address in summary.covered
            if record and is_known:
                entry.stream_id = entry.durable_stream_id = record.stream_id
                entry.stream_second = record.stream_second
            if is_known:
                entry.durable_version = entry.highest_version
            self._update_cells(address)

    def bind_stream(self, address: int, stream_id: int, second: int) -> RateRecord | None:
        """Change the stream from the beacon of `second`. An unknown rate delays the record."""
        entry = self.entries[address]
        is_unknown = entry.state is RateState.UNKNOWN
        entry.stream_second = second if entry.stream_id or is_unknown else 0
        entry.stream_id, entry.durable_stream_id = stream_id, 0
        self._update_cells(address)
        return None if is_unknown else self._record_change(address)

    def propose_rate(
        self, address: int, coding: Coding | None, grant: StandingGrant | None, limits: Limits
    ) -> RateRecord:
        """Start a change. It is sent once the record is durable."""
        entry = self.entries[address]
        active, counter = entry.active, entry.next_counter
        counter += counter % 2 == active.version.counter % 2
        entry.next_counter = counter + 1
        # A device whose rate is not in this table may have any limits.
        knows_limits = not entry.has_unknown_grant
        entry.proposal = RateCommand(
            address, RateVersion(self._epoch, counter), coding, grant,
            None if knows_limits and limits == active.limits else limits,
        )  # fmt: skip
        entry.pending, entry.state = entry.proposal.apply_to(active), RateState.REPLICATING
        return self._record_change(address)

    def confirm_record(self, record: RateRecord) -> None:
        """Note that `record` is durable, so that its command may be sent."""
        entry = self.entries[record.address]
        entry.durable_version = record.highest_version
        if (record.stream_id, record.stream_second) == (entry.stream_id, entry.stream_second):
            entry.durable_stream_id = record.stream_id
        if entry.state is RateState.REPLICATING and entry.pending == record.pending:
            entry.state = RateState.COMMANDED

    def adopt_report(self, address: int, report: reports.RateReport) -> RateRecord | None:
        """Take the rate that `report` names. Of any other than the two known, only its version."""
        accepted = self.entries[address].list_accepted_rates()
        rates = accepted + [replace(rate, version=report.version) for rate in accepted]
        known = (rate for rate in rates if reports.create_rate_report(rate) == report)
        return self.adopt_rate(address, next(known, Rate(report.version)))

    def adopt_rate(self, address: int, rate: Rate) -> RateRecord | None:
        """Take the rate that the sensor has authenticated. Return a record if it is a change."""
        entry = self.entries[address]
        entry.is_doubted = False
        # A report can precede a command that is already on its way, so the change stays pending.
        if entry.active == rate and entry.state not in (RateState.UNKNOWN, RateState.INHERITED):
            return None
        return self._set_active(address, rate)

    def _set_active(self, address: int, rate: Rate) -> RateRecord:
        entry = self.entries[address]
        entry.state, entry.active, entry.pending = RateState.STABLE, rate, None
        return self._record_change(address)

    def _record_change(self, address: int) -> RateRecord:
        entry, revision = self.entries[address], self._get_revision()
        record = RateRecord(
            address, revision, entry.active, entry.pending, entry.series_id, entry.highest_version,
            entry.stream_id, entry.stream_second,
        )  # fmt: skip
        entry.highest_version = record.highest_version
        self._update_cells(address)
        return record

    def _update_cells(self, address: int) -> None:
        entry = self.entries[address]
        entry.is_stable = entry.state is RateState.STABLE
        entry.is_unknown, entry.is_set_up = entry.state is RateState.UNKNOWN, False
        self.packed_rates[address] = pack_rate(entry.active)
        self.identities[address] = Identity(self.identities[address].key, entry.stream_id)
        self.has_unknown_cells[address] = entry.has_unknown_cell
        self.codings[address, :-1] = astuple(entry.active.coding) if entry.active.coding else 0
        self.codings[address, -1] = get_version_bit(entry.active.version)
        is_polled = entry.pending or not entry.active.grant
        (self.polled_addresses.add if is_polled else self.polled_addresses.discard)(address)
        grants = (rate and rate.grant for rate in (entry.active, entry.pending))
        self.cells[address] = [(each.start_ms, each.size) if each else (0, 0) for each in grants]
