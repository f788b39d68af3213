"""Collects the devices that have a sensor's key, but do not supply its series.

Their readings are stored under their own branches, where an operator can include them. They send
only whole messages, one per frame, so they touch no rate, predictor or cell of the first device.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.collector.coverage import UNBOUNDED, Series
from rokstad.collector.decoder import Decoder
from rokstad.collector.events import ReportVerified, Slot, get_block_id
from rokstad.collector.receiver import Receiver
from rokstad.collector.reception import Reception
from rokstad.collector.requests import Need, Request
from rokstad.protocol import reports, uplink
from rokstad.protocol.beacon import Beacon, BranchAcknowledgement
from rokstad.protocol.bits import MalformedPacketError
from rokstad.protocol.grants import (
    SELECTIVE_KINDS,
    Grant,
    GrantKind,
    Terms,
    get_max_block_seconds,
    get_min_size,
    get_selector,
)
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.ranges import Range
from rokstad.protocol.records import Branch, LinkSummary, Record
from rokstad.protocol.schedule import BEACON_PERIOD_SECONDS, Airtime, get_block_length
from rokstad.protocol.streams import MIN_BRANCH_ID, get_address

# A device is forgotten after this many block lengths without a packet.
_TIMEOUT_BLOCKS = 8
# A message takes at most this share of a second, so that it fits beside the standing cells.
_MAX_CELL_SHARE = 0.3
# The size of a body that holds any one symbol.
_MIN_BODY_BYTES = 12
# A body is granted this many times its expected size.
_SIZE_MARGIN = 1.25


@dataclass(slots=True)
class _Device:
    """One device that has been heard. Its next grant waits for `ready_second`."""

    branch_id: int
    stream_id: int
    heard_second: int
    ready_second: int
    # When its next acknowledgement is due.
    acknowledgement_second: int
    needs_bounds: bool = True
    # Until it has sent a reading, it is collected from the end of the series, where an inclusion
    # continues. Its older samples can take hours.
    priority_start: int | None = None
    miss_count: int = 0
    # The last body's bytes per symbol.
    symbol_size: float = 1.0


class SecondDevices:
    """`series` has the coverage of the branches that supply no series, by their ids."""

    def __init__(
        self, config: LinkConfig, summary: LinkSummary, repairing: Mapping[int, Sequence[Range]],
        receiver: Receiver, decoder: Decoder, followed: Sequence[Series],
    ) -> None:  # fmt: skip
        self._sensors, self._receiver, self._decoder = config.sensors, receiver, decoder
        self._block_length, self._airtime = (
            get_block_length(config.max_age),
            Airtime(config.budget),
        )
        self.series = {
            key: self._load_series(key, summary, repairing.get(key, ()))
            for key, branch in summary.branches.items()
            if key >= MIN_BRANCH_ID and branch.address < len(config.sensors)
        }
        self._devices: dict[int, _Device] = {}
        self._followed = followed

    def list_addresses(self) -> list[int]:
        """Return the addresses at which a second device has been heard recently."""
        return sorted(set(map(get_address, self._devices)))

    def record_branch(self, branch: Branch, second: int, *, is_heard: bool) -> None:
        """Take a durable `branch`. If its device `is_heard`, collect it."""
        key, stream_id = branch.stream_id, branch.streams[-1].stream_id
        if key not in self.series:
            self.series[key] = self._load_series(key, LinkSummary(), ())
        if device := self._devices.get(key):
            device.stream_id = stream_id
        elif is_heard:
            device = self._devices[key] = _Device(key, stream_id, second, second, second)
            device.priority_start = self._followed[branch.address].known_end

    def list_requests(self, second: int, tag_bits: int) -> Iterator[Request]:
        """Yield the grants and the acknowledgements that are due."""
        for key, device in list(self._devices.items()):
            if second - device.heard_second > _TIMEOUT_BLOCKS * self._block_length:
                del self._devices[key]
                continue
            request = Request(Need.SECOND_DEVICE, device.ready_second, second, get_address(key), 0)
            if device.ready_second <= second:
                yield request._replace(grant=self._create_grant(device, second, tag_bits))
            end = self.series[key].get_durable_end()
            if end is not None and device.acknowledgement_second <= second:
                item = BranchAcknowledgement(request.address, device.stream_id, min(end, second))
                yield request._replace(ready_second=0, announcement=item)

    def record_beacon(self, beacon: Beacon) -> None:
        """Grant nothing more until the answers to `beacon` are due, and longer after misses."""
        items = beacon.announcements if self._devices else ()
        stream_ids = {each.stream_id for each in items if type(each) is BranchAcknowledgement}
        for each in self._devices.values():
            if each.stream_id in stream_ids:
                each.acknowledgement_second = beacon.second + self._block_length // 2
        for grant in beacon.grants if self._devices else ():
            if device := self.find_device(grant):
                backoff = min(device.miss_count * BEACON_PERIOD_SECONDS, self._block_length)
                device.ready_second = beacon.second + grant.delay + 1 + backoff
                device.miss_count += 1

    def find_device(self, grant: Grant) -> _Device | None:
        """Return the device that `grant` selects."""
        devices = (
            each
            for key, each in self._devices.items()
            if (get_address(key), get_selector(each.stream_id)) == (grant.address, grant.offset)
        )
        return next(devices, None) if grant.terms.kind in SELECTIVE_KINDS else None

    def receive_packet(
        self, device: _Device, slot: Slot, payload: bytes, second: int
    ) -> list[Record]:
        """Return the records that follow from the `payload` in a slot of `device`."""
        grant, key = slot.grant, device.branch_id
        assert grant is not None
        device.heard_second, device.ready_second, device.miss_count = second, second, 0
        try:
            if len(payload) == 1:
                device.ready_second += self._block_length
                device.priority_start = None
            elif grant.terms.kind == GrantKind.BRANCH:
                return self._receive_message(device, grant, payload)
            elif isinstance(
                event := self._receiver.verify_report(slot, payload, device.stream_id),
                ReportVerified,
            ) and isinstance(report := event.report, reports.BoundsReport):
                device.needs_bounds = False
                device.ready_second += self._block_length * (self._find_start(key) == UNBOUNDED)
                return self.series[key].record_bounds(
                    key, report.first_second, report.oldest_second
                )
        except MalformedPacketError:
            pass
        return []

    def _load_series(self, key: int, summary: LinkSummary, repairing: Sequence[Range]) -> Series:
        return Series(replace(self._sensors[get_address(key)], address=key), summary, repairing)

    def _find_start(self, key: int) -> int:
        series = self.series[key]
        return -UNBOUNDED if series.start is None else series.find_next_unknown(series.start)

    def _create_grant(self, device: _Device, second: int, tag_bits: int) -> Grant:
        key, selector = device.branch_id, get_selector(device.stream_id)
        start, max_size = self._find_start(key), self._airtime.max_size
        if device.priority_start is not None and start < device.priority_start:
            next_start = self.series[key].find_next_unknown(device.priority_start)
            start = next_start if next_start < second else start
        if device.needs_bounds or start >= second:
            terms = Terms(GrantKind.BOUNDS_REPORT, tag_bits)
            size = min((tag_bits + reports.MAX_BODY_BITS + 7) // 8, max_size)
            return Grant(get_address(key), terms, size, offset=selector)
        terms = Terms(GrantKind.BRANCH, tag_bits)
        header_size = get_min_size(terms)
        capacity = self._airtime.get_capacity(round(_MAX_CELL_SHARE * MICROSECONDS))
        body_size = max(capacity - header_size, _MIN_BODY_BYTES)
        length = int(min(body_size, max_size - header_size) / _SIZE_MARGIN / device.symbol_size)
        length = min(max(length, 1), get_max_block_seconds(self._block_length))
        start, end = self.series[key].find_unknown(start, min(start + length, second))[0]
        body_size = max(round((end - start) * device.symbol_size * _SIZE_MARGIN), _MIN_BODY_BYTES)
        size = min(header_size + body_size, max_size)
        return Grant(get_address(key), terms, size, start, end, selector)

    def _receive_message(self, device: _Device, grant: Grant, payload: bytes) -> list[Record]:
        block, key = get_block_id(grant), device.branch_id
        identity = self._receiver.identities[grant.address]._replace(stream_id=device.stream_id)
        rate = uplink.get_granted_rate(grant, uplink.read_version_bit(payload))
        reception, length = Reception(block, identity, rate, payload), grant.end - grant.start
        device.symbol_size = max(len(reception.body), 1) / length
        if reception.missing or not self._decoder.can_test(grant.terms.tag_bits):
            return []
        interval_seconds = self._sensors[grant.address].interval_seconds
        if (symbols := self._decoder.decode_message(block, reception, interval_seconds)) is None:
            return []
        if np.any(symbols != MISSING):
            device.priority_start = None
        device.needs_bounds = symbols.item(-1) == OVERWRITTEN or bool(np.all(symbols == ABSENT))
        # A device that is current, or has stopped, is asked once per block length.
        if symbols.item(-1) == ABSENT or device.heard_second - grant.end < self._block_length:
            device.ready_second += self._block_length
        return self.series[key].record_symbols(key, grant.start, symbols)
