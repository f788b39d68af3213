"""What beacons carry besides grants for blocks: acknowledgements, commands, reports and setups."""

from collections import Counter
from collections.abc import Callable, Container, Iterable, Sequence

from msgspec.structs import replace

from rokstad.collector.acknowledgements import Acknowledger
from rokstad.collector.coverage import Series
from rokstad.collector.events import PresenceReceived
from rokstad.collector.frames import FrameBuilder, PlannedFrame
from rokstad.protocol.beacon import Beacon, RateCommand
from rokstad.protocol.grants import NO_LIMITS, TOKEN_BITS, Grant, GrantKind, Limits, Terms
from rokstad.protocol.link import MICROSECONDS
from rokstad.protocol.rates import Rate
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, BlockGrid

# Setups are all that a failover or a change of limits adds. They take at most this much airtime.
_SETUP_SHARE = 0.08
# Setups force a beacon once they have waited for this many seconds.
_SETUP_BURST_SECONDS = 8
# Tokens give way to blocks for this many block lengths.
_MAX_SETUP_DELAY_BLOCKS = 10
# A series report follows each time that this many tokens have been sent to one address.
_TOKENS_PER_SERIES_REPORT = 4
# The size of an acknowledgement's list of ranges is at most this.
_MAX_ACKNOWLEDGED_RANGES = 16
# After the first command, further ones may fill this share of the largest beacon.
_COMMAND_SHARE = 0.4
# By kind: the bits of the longest body of a report.
_REPORT_BITS = {GrantKind.SERIES_REPORT: 104, GrantKind.RATE_REPORT: 180}
# The bits of the body of a newest reading that is an index, and of any.
_NEWEST_BITS = (24, 104)


class ControlTraffic:
    """`commanded` has the sensors that were sent a coding, and have not yet confirmed it."""

    def __init__(
        self, grid: BlockGrid, airtime: Airtime, series: Sequence[Series], second: int
    ) -> None:
        self._commands: dict[int, Rate] = {}
        self.commanded: set[int] = set()
        self._grid, self._airtime = grid, airtime
        self._acknowledger = Acknowledger(series, grid.block_length)
        self._acknowledged_second = self._setup_second = second
        # The reports that are needed, and the second from which each may be granted again.
        self._reports: dict[tuple[int, GrantKind], int] = {}
        self._long_readings: set[int] = set()
        self._limits = [NO_LIMITS] * len(series)
        self._bound: set[int] = set()
        self._admitted: set[int] = set()
        self._confirmed_limits = [NO_LIMITS] * len(series)
        # The sensors that need a setup, and the second from which each may be granted again.
        self._setups: dict[int, int] = {}
        self._setup_credit_us = 0.0
        # A new owner learns the limits a little later, and must not remove them meanwhile.
        self._first_setup_second = second + _SETUP_BURST_SECONDS
        self._token_counts: Counter[int] = Counter()

    def set_command(self, address: int, rate: Rate | None) -> None:
        """Send the durable `rate` once more, or no command if it is None."""
        self.commanded.discard(address)
        self._commands.pop(address, None)
        if rate:
            self._commands[address] = rate

    def is_bound(self, address: int) -> bool:
        """Return whether the sensor's series id is durable."""
        return address in self._bound

    def request_report(self, address: int, kind: GrantKind, second: int) -> None:
        """Grant a report of `kind` until `close_report` is called."""
        self._reports.setdefault((address, kind), second)

    def close_report(self, address: int, kind: GrantKind) -> None:
        """Stop asking for a report."""
        self._reports.pop((address, kind), None)

    def enlarge_newest_report(self, address: int) -> bool:
        """Leave room for any reading of the sensor. Return False if there was room already."""
        is_new = address not in self._long_readings
        self._long_readings ^= {address}
        return is_new

    def set_limits(self, limits: Sequence[Limits], second: int) -> None:
        """Tell each sensor its critical limits, by address."""
        self._limits = list(limits)
        for address in self._bound:
            self._update_setup(address, second)

    def mark_bound(self, address: int, second: int) -> None:
        """Admit the sensor's device, whose series id is durable."""
        self._bound.add(address)
        self._update_setup(address, second)

    def repeat_admissions(self, addresses: Iterable[int], second: int) -> None:
        """Send the sensors' tokens again."""
        for address in addresses:
            self._admitted.discard(address)
            self._update_setup(address, second)

    def mark_unbound(self, address: int) -> None:
        """Admit no device at `address` until `mark_bound` is called again."""
        self._bound.discard(address)
        self._setups.pop(address, None)

    def record_presence(self, event: PresenceReceived, second: int) -> None:
        """Note whether a sensor is admitted. An answer to a setup shows that it was heard."""
        address, grant = event.slot.address, event.slot.grant
        if not event.is_admitted:
            self._admitted.discard(address)
        if grant and grant.terms.kind == GrantKind.SETUP:
            self._confirmed_limits[address] = grant.limits
            self._admitted.update([address] * event.is_admitted)
        self._update_setup(address, second)

    def list_addressed(self, second: int, excluded: Container[int]) -> list[int]:
        """Return the sensors that are due for a report or a setup."""
        due = [address for (address, _), ready in self._reports.items() if ready <= second]
        due += [address for address, ready in self._setups.items() if ready <= second]
        return [address for address in due if address not in excluded]

    def needs_beacon(self, second: int, excluded: Container[int], *, has_slots: bool) -> bool:
        """Return whether something cannot wait for a later beacon than that of `second`."""
        deadline = second + BEACON_PERIOD_SECONDS
        is_setup_due = second - self._setup_second >= _SETUP_BURST_SECONDS
        return (
            any(ready <= second and key[0] not in excluded for key, ready in self._reports.items())
            or (is_setup_due and bool(self.list_addressed(second - _SETUP_BURST_SECONDS, excluded)))
            or any(
                self._grid.get_boundary(address, deadline) > second and address not in excluded
                for address in (self._commands if has_slots else ())
            )
        )

    def add_announcements(
        self, builder: FrameBuilder, excluded: Container[int], period: int
    ) -> None:
        """Add rate commands, and an acknowledgement every `period` seconds."""
        second, length = builder.beacon.second, self._grid.block_length
        if second - self._acknowledged_second >= period:
            max_ranges = min(max(builder.spare_bytes // 4, 1), _MAX_ACKNOWLEDGED_RANGES)
            acknowledgement = self._acknowledger.create_acknowledgement(second - 1, max_ranges)
            if builder.replace_beacon(replace(builder.beacon, acknowledgement=acknowledgement)):
                self._acknowledged_second = second
        addresses = (address for address in self._commands if address not in excluded)
        for address in sorted(
            addresses, key=lambda each: self._grid.get_boundary(each, second + length)
        ):
            commands = (*builder.beacon.commands, RateCommand(address, self._commands[address]))
            max_share = _COMMAND_SHARE if len(commands) > 1 else 1.0
            if not builder.replace_beacon(replace(builder.beacon, commands=commands), max_share):
                break

    def add_reports(self, builder: FrameBuilder, excluded: Container[int], tag_bits: int) -> None:
        """Grant the reports that have been needed longest."""
        second, grants = builder.beacon.second, []
        free_us, max_size = builder.get_free_airtime(), builder.get_max_size(second)
        for (address, kind), ready in self._reports.items():
            if ready > second or address in excluded:
                continue
            body_bits = _REPORT_BITS.get(kind, _NEWEST_BITS[address in self._long_readings])
            size = min((tag_bits + body_bits + 7) // 8, max_size)
            free_us -= self._airtime.get_cell(size)
            if free_us < 0 or 8 * size < tag_bits + _NEWEST_BITS[0]:
                break
            end = self._grid.get_boundary(address, second)
            grants.append(Grant(address, end, Terms(kind, 0, tag_bits), size))
        _add_in_rotation(builder, grants)

    def add_setups(
        self, builder: FrameBuilder, excluded: Container[int], compute_token: Callable[[int], int],
        *, is_airtime_scarce: bool,
    ) -> None:  # fmt: skip
        """Grant the setups that have been needed longest, within their share of the airtime.

        Limits are urgent. Tokens only enable acknowledgements, so they give way to a backlog.
        """
        delay_seconds = is_airtime_scarce * _MAX_SETUP_DELAY_BLOCKS * self._grid.block_length
        second, grants = builder.beacon.second, []
        credit_us = self._get_setup_credit(second)
        for address, ready in self._setups.items():
            if credit_us <= 0:
                break
            needs_token = ready + delay_seconds <= second and address not in self._admitted
            is_due = needs_token or (ready <= second and self._lacks_limits(address))
            if is_due and address not in excluded:
                token = compute_token(address) if needs_token else None
                end, limits = self._grid.get_boundary(address, second), self._limits[address]
                grants.append(Grant(address, end, Terms(GrantKind.SETUP), 1, 0, token, limits))
                credit_us -= self._get_setup_airtime(grants[-1], builder.beacon)
        _add_in_rotation(builder, grants)

    def record_frame(self, frame: PlannedFrame) -> None:
        """Note what the beacon of `frame` carries."""
        beacon = frame.beacon
        for command in beacon.commands:
            del self._commands[command.address]
            if command.rate.coding:
                self.commanded.add(command.address)
        for _, grant, start_us in frame.answers:
            if grant is None:
                continue
            # This is the first beacon that is planned after the answer was due.
            retry_second = start_us // MICROSECONDS + 2
            if (key := (grant.address, grant.terms.kind)) in self._reports:
                self._reports[key] = retry_second
            elif grant.terms.kind == GrantKind.SETUP:
                self._count_token(grant, retry_second)
                del self._setups[grant.address]
                self._setups[grant.address] = retry_second
                credit_us = self._get_setup_credit(beacon.second)
                self._setup_credit_us = credit_us - self._get_setup_airtime(grant, beacon)
                self._setup_second = beacon.second

    def _count_token(self, grant: Grant, second: int) -> None:
        """Ask which device is at an address that keeps needing its token."""
        if grant.token is not None:
            self._token_counts[grant.address] += 1
            if self._token_counts[grant.address] % _TOKENS_PER_SERIES_REPORT == 0:
                self.request_report(grant.address, GrantKind.SERIES_REPORT, second)

    def _get_setup_credit(self, second: int) -> float:
        rate_us = _SETUP_SHARE * MICROSECONDS
        credit_us = self._setup_credit_us + (second - self._setup_second) * rate_us
        return min(credit_us, _SETUP_BURST_SECONDS * rate_us)

    def _get_setup_airtime(self, grant: Grant, beacon: Beacon) -> int:
        grant_bytes = 2 + TOKEN_BITS // 8 * (grant.token is not None)
        return self._airtime.get_cell(grant.size + beacon.copy_count * grant_bytes)

    def _lacks_limits(self, address: int) -> bool:
        return self._confirmed_limits[address] != self._limits[address]

    def _update_setup(self, address: int, second: int) -> None:
        if address in self._bound and (
            address not in self._admitted or self._lacks_limits(address)
        ):
            self._setups.setdefault(address, max(second, self._first_setup_second))
        else:
            self._setups.pop(address, None)


def _add_in_rotation(builder: FrameBuilder, grants: list[Grant]) -> None:
    """Add the `grants` that fit, in the order that takes the fewest bits."""
    for grant in sorted(grants, key=lambda each: (each.end, each.address)):
        builder.add_grant(grant)
