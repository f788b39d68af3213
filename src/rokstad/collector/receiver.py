"""The receiver: it keeps every received bit until its block decodes, and reports the outcomes."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.codec.quantizer import MISSING
from rokstad.collector import events, tuning
from rokstad.collector.decoder import Decoder
from rokstad.collector.events import BlockId, ReceiverEvent, Refusal, Slot
from rokstad.collector.rate_table import RateState, RateTable
from rokstad.collector.reception import Reception, get_continuation_size
from rokstad.collector.side_information import SideInformation
from rokstad.collector.statistics import LinkStatistics
from rokstad.prediction.group import Group
from rokstad.protocol import envelopes, reports, uplink
from rokstad.protocol.bits import MalformedPacketError
from rokstad.protocol.fields import validate_field
from rokstad.protocol.grants import FIRST_PACKET_MODES, Grant, GrantKind
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.protocol.rates import Mode, Rate
from rokstad.protocol.schedule import ALERT_BYTES

# In one second, a model's waiting blocks are searched until this many have failed. It bounds the
# search time that an overloaded link takes from the others.
_MAX_FAILED_SEARCHES = 6
# Two arrivals that differ in at most this many bits may be corrupted copies of one packet.
_MAX_CORRUPTED_BITS = 16
_PURPOSES = {
    GrantKind.SYNDROME: "granted_syndrome",
    GrantKind.ADAPTIVE_SYNDROME: "granted_syndrome",
    GrantKind.INCREMENT: "increment",
    GrantKind.CONTINUATION: "granted_self_contained",
    GrantKind.MESSAGE: "granted_self_contained",
    GrantKind.FRAGMENT: "granted_self_contained",
    GrantKind.INTRODUCTION: "granted_self_contained",
    GrantKind.NEWEST_REPORT: "newest",
    GrantKind.ENVELOPE: "envelope",
}
_STANDING_PURPOSES = {Mode.SYNDROME: "syndrome", Mode.SELF_CONTAINED: "self_contained"}


def _are_unrelated(first: bytes, second: bytes) -> bool:
    difference = int.from_bytes(first) ^ int.from_bytes(second)
    return len(first) != len(second) or difference.bit_count() > _MAX_CORRUPTED_BITS


class Receiver:
    """Each packet for a block leads to `BlockDecoded` or `BlockIncomplete`, at once or later.

    It only reads `table`, the rate controller's.
    """

    def __init__(
        self,
        config: LinkConfig,
        table: RateTable,
        side_information: SideInformation,
        decoder: Decoder,
        statistics: LinkStatistics,
    ) -> None:
        self.identities, self._rates = table.identities, table.entries
        self._intervals = [sensor.interval_seconds for sensor in config.sensors]
        self._side_information = side_information
        self._decoder, self._statistics = decoder, statistics
        self._receptions: dict[BlockId, Reception] = {}
        self._transfers: dict[BlockId, events.Transfer] = {}
        # The failed syndromes that wait for neighbours, and their last slots.
        self._waiting: dict[BlockId, Slot] = {}
        # The models that have learned a delayed block since the waiting ones were searched.
        self._updated_groups: set[Group] = set()
        # By address: the packets that wait until the sensor has stated its rate.
        self._held_packets: dict[int, list[tuple[Slot, bytes]]] = {}
        # The arguments of the last `record_attempt`.
        self._attempt: tuple[Slot | None, list[bytes]] = None, []

    @property
    def has_searches(self) -> bool:
        """Whether `search_waiting` may have anything to do."""
        return bool(self._receptions or self._updated_groups)

    def record_attempt(self, slot: Slot, rejected: list[bytes]) -> None:
        """Note that the packet of the next `slot` has failed once, with the `rejected` symbols."""
        self._attempt = slot, rejected

    def receive_slot(self, slot: Slot, payloads: Sequence[bytes]) -> Iterator[ReceiverEvent]:
        """Process the distinct `payloads` that arrived in `slot`."""
        if len(payloads) > 1 and _are_unrelated(*payloads[:2]):
            yield events.PacketRefused(slot.address, Refusal.SECOND_DEVICE)
        elif not (payloads or slot.grant):
            yield events.PacketRefused(slot.address, Refusal.UNVERIFIED_RATE)
        # Only a report can be verified by itself, so any other slot yields its first packet.
        if len(payloads) > 1 and (slot.block or not slot.grant):
            payloads = sorted(payloads, key=lambda each: len(each) == 1)[:1]
        for payload in payloads:
            try:
                yield from self._receive_packet(slot, payload)
            except MalformedPacketError:
                self._statistics.record_packet("malformed", payload)
                yield from self._report_progress(slot.block)

    def receive_alert(self, second: int, payload: bytes) -> ReceiverEvent | None:
        """Return the outcome of a packet that started in `second`, if it has an alert's form."""
        address, tag_bits = reports.read_alert_address(payload), reports.ALERT_TAG_BITS
        try:
            tag, reading = reports.decode_alert(payload, second)
        except MalformedPacketError:
            return None
        if address >= len(self.identities) or not self._decoder.can_test(tag_bits):
            return None
        expected = reports.compute_alert_tag(self.identities[address], reading)
        if not self._decoder.check_tag(Mode.SYNDROME, tag_bits, expected, tag):
            return events.PacketRefused(address, Refusal.WRONG_ALERT)
        self._statistics.record_packet("alert", payload)
        return events.AlertVerified(address, reading)

    def release_packets(self, address: int, second: int) -> Iterator[ReceiverEvent]:
        """Decode or refuse the packets that waited for the sensor to state its rate."""
        for held_slot, payload in self._held_packets.pop(address, ()):
            # Its neighbours' packets may still be held.
            wait_seconds = tuning.PREDECESSOR_WAIT_SECONDS
            slot = replace(held_slot, search_second=second, predecessor_seconds=wait_seconds)
            try:
                yield from self._receive_standing(slot, payload)
            except MalformedPacketError:
                yield from self._report_progress(slot.block)

    def search_waiting(
        self, second: int, lacks_predecessor: Callable[[BlockId], bool], *, can_request: bool
    ) -> Iterator[ReceiverEvent]:
        """Search failed syndromes again, oldest first, so that one retry can resolve a whole run.

        If the scheduler `can_request` more bits now, those that have waited enough are reported.
        An overdue one that `lacks_predecessor` waits longer, since it will probably need no more.
        """
        failure_counts: dict[Group, int] = defaultdict(int)
        for block in sorted(self._receptions):
            if not self._receptions[block].lanes:
                continue
            if (
                can_request
                and (slot := self._waiting.get(block))
                and (waited_seconds := second - slot.search_second) >= 0
                and (waited_seconds >= slot.predecessor_seconds or not lacks_predecessor(block))
            ):
                del self._waiting[block]
                event = self._search_block(block, is_thorough=True)
                yield from (event,) if event else self._report_progress(block)
            elif self._updated_groups:
                group, _ = self._side_information.find_group(block)
                if group in self._updated_groups and failure_counts[group] < _MAX_FAILED_SEARCHES:
                    event = self._search_block(block, is_thorough=False)
                    failure_counts[group] += not event
                    yield from (event,) if event else ()
        self._updated_groups.clear()

    def _receive_packet(self, slot: Slot, payload: bytes) -> Iterator[ReceiverEvent]:
        grant, block = slot.grant, slot.block
        if len(payload) > slot.size:
            raise MalformedPacketError(f"expected at most {slot.size} bytes, got {len(payload)}")
        if grant and block and grant.terms.kind not in FIRST_PACKET_MODES:
            if reception := self._receptions.get(block):
                reception.add_packet(payload, grant)
            self._record_granted_packet(block, grant, payload)
            yield from (
                self._decode_block(block, slot) if reception else self._report_progress(block)
            )
        elif len(payload) == 1 and payload[0] & 1:
            self._statistics.record_packet("status", payload)
            yield events.PacketRefused(slot.address, Refusal.UNKNOWN_DEVICE)
            yield from self._report_progress(block)
        elif slot.beacon_second is not None and len(payload) == 1:
            yield self._receive_presence(slot, slot.beacon_second, payload)
        elif grant and grant.terms.kind == GrantKind.CLAIM:
            address = validate_field(
                "address", int.from_bytes(payload), 0, len(self.identities) - 1
            )
            self._statistics.record_packet("status", payload)
            yield events.PacketRefused(address, Refusal.UNKNOWN_DEVICE)
        elif grant and not block:
            yield self.verify_report(slot, payload, self._rates[slot.address].stream_id)
        elif (
            len(payload) <= ALERT_BYTES
            and reports.read_alert_address(payload) == slot.address
            and isinstance(
                alert := self.receive_alert(slot.starts_us[0] // MICROSECONDS, payload),
                events.AlertVerified,
            )
        ):
            yield alert
            yield from self._report_progress(block)
        elif reports.read_alert_address(payload) == reports.get_restart_prefix(slot.address) and (
            restart := self._receive_restart(slot, payload)
        ):
            yield restart
            yield from self._report_progress(block)
        elif grant and block and slot.beacon_second is not None:
            yield from self._start_granted_reception(block, grant, slot.beacon_second, payload)
            yield from self._decode_block(block, slot)
        elif self._rates[slot.address].state is RateState.UNKNOWN:
            self._held_packets.setdefault(slot.address, []).append((slot, payload))
            yield events.PacketRefused(slot.address, Refusal.UNVERIFIED_RATE)
        else:
            yield from self._receive_standing(slot, payload)

    def _receive_restart(self, slot: Slot, payload: bytes) -> ReceiverEvent | None:
        """Return the outcome of a packet that has the form of a restart report."""
        second, entry = slot.starts_us[0] // MICROSECONDS, self._rates[slot.address]
        try:
            tag, header = reports.decode_restart(payload, second)
        except MalformedPacketError:
            return None
        self._statistics.record_packet("status", payload)
        # A device that has only missed a renewal still has the known stream.
        known, tag_bits = entry.header, reports.ALERT_TAG_BITS
        is_known = known is not None and known[1:] == header[1:]
        header = known if known and is_known else header._replace(parent_id=entry.stream_id)
        identity = self.identities[slot.address]._replace(stream_id=header.stream_id)
        expected = reports.compute_restart_tag(identity, second)
        if self._decoder.can_test(tag_bits) and self._decoder.check_tag(
            Mode.SYNDROME, tag_bits, expected, tag
        ):
            report = reports.StreamReport(header, reports.Parent.UNKNOWN)
            return events.ReportVerified(slot.address, report, is_restart=True)
        return events.PacketRefused(slot.address, Refusal.UNKNOWN_DEVICE)

    def _receive_presence(self, slot: Slot, second: int, payload: bytes) -> ReceiverEvent:
        self._statistics.record_packet("status", payload)
        if slot.block:
            self._discard_block(slot.block)
        has_new_samples = slot.sampled_until is not None and payload != reports.encode_presence(
            self.identities[slot.address].key, second, slot.sampled_until, is_unknown=False
        )
        return events.PresenceReceived(slot, has_new_samples)

    def verify_report(self, slot: Slot, payload: bytes, stream_id: int) -> ReceiverEvent:
        """Return the report or envelope of the device `stream_id`. Raises MalformedPacketError."""
        grant, second, session = slot.grant, slot.beacon_second, slot.session
        assert grant is not None
        assert second is not None
        terms, identity = grant.terms, self.identities[grant.address]._replace(stream_id=stream_id)
        event: ReceiverEvent
        if terms.kind == GrantKind.ENVELOPE:
            tag, envelope = envelopes.decode_envelope(payload, grant, second)
            expected = envelopes.compute_envelope_tag(identity, second, session, grant, envelope)
            event = events.EnvelopeVerified(grant.address, envelope)
        else:
            tag, report = reports.decode_report(payload, second, terms)
            if isinstance(report, reports.StreamReport):
                identity = identity._replace(stream_id=report.header.stream_id)
            expected = reports.compute_report_tag(identity, second, session, terms, report)
            event = events.ReportVerified(grant.address, report, grant.offset)
        self._statistics.record_packet(_PURPOSES.get(terms.kind, "status"), payload)
        if self._decoder.can_test(terms.tag_bits) and self._decoder.check_tag(
            Mode.SELF_CONTAINED, terms.tag_bits, expected, tag
        ):
            return event
        # An admitted device answers no stream report, so this says nothing about the sensor.
        is_foreign = terms.kind == GrantKind.STREAM_REPORT and stream_id and not grant.offset
        reason = Refusal.FOREIGN_DEVICE if is_foreign else Refusal.WRONG_TAG
        return events.PacketRefused(grant.address, reason)

    def _match_rate(self, address: int, payload: bytes) -> Rate | None:
        """Return the current rate whose version bit `payload` has."""
        version_bit = uplink.read_version_bit(payload)
        for rate in self._rates[address].list_accepted_rates():
            if uplink.get_version_bit(rate.version) == version_bit:
                return rate
        return None

    def _receive_standing(self, slot: Slot, payload: bytes) -> Iterator[ReceiverEvent]:
        rate, block = self._match_rate(slot.address, payload), slot.block
        if rate is None or rate.coding is None:
            self._statistics.record_packet("stale_version", payload)
            yield events.PacketRefused(slot.address, Refusal.STALE_VERSION)
            yield from self._report_progress(block)
            return
        yield from self._check_command(slot.address, rate)
        self._statistics.record_packet(_STANDING_PURPOSES[rate.coding.mode], payload)
        if block is None:
            return
        previous = self._get_previous(block) if rate.coding.mode == Mode.SELF_CONTAINED else MISSING
        if previous is None:
            yield from self._report_progress(block)
            return
        reception = Reception(block, self.identities[slot.address], rate, payload, previous)
        reception.sensor_rate = rate
        self._start_reception(block, reception, rate, len(payload))
        if slot is self._attempt[0]:
            reception.is_searched, reception.rejected = True, self._attempt[1]
            yield from self._report_attempt(block, slot)
        else:
            yield from self._decode_block(block, slot)
        if block in self._transfers:
            yield events.PacketRefused(slot.address, Refusal.UNVERIFIED_RATE)

    def _get_previous(self, block: BlockId) -> int | None:
        """Return the symbol from which a message continues, if it is known. A list needs none."""
        if self._intervals[block.address] > 1:
            return MISSING
        return self._side_information.get_previous(block)

    def _check_command(self, address: int, rate: Rate) -> Iterator[ReceiverEvent]:
        if (pending := self._rates[address].pending) and rate is not pending:
            yield events.CommandMissed(address)

    def _start_granted_reception(
        self, block: BlockId, grant: Grant, second: int, payload: bytes
    ) -> Iterator[ReceiverEvent]:
        address, kind, identity = block.address, grant.terms.kind, self.identities[block.address]
        prefix, trailer, stream = b"", None, None
        if kind == GrantKind.INTRODUCTION:
            stream, size = reports.decode_introduction(payload, block.end)
            prefix, identity = payload[:size], identity._replace(stream_id=stream.header.stream_id)
        elif grant.terms.has_trailer:
            trailer = uplink.read_trailer(payload, uplink.get_trailer_second(grant, second))
            prefix = trailer.data
        validate_field("size", len(payload), len(prefix) + 1)
        packet = payload[len(prefix) :]
        previous = self._get_previous(block) if kind == GrantKind.CONTINUATION else None
        rate = uplink.get_granted_rate(grant, uplink.read_version_bit(packet), len(prefix))
        reception = Reception(
            block, identity, rate, packet, MISSING if previous is None else previous, trailer
        )
        reception.stream = stream
        self._start_reception(block, reception, None, len(packet))
        self._record_granted_packet(block, grant, payload)
        if self._rates[address].state is RateState.UNKNOWN:
            return
        reception.sensor_rate = self._match_rate(address, packet)
        if reception.sensor_rate:
            yield from self._check_command(address, reception.sensor_rate)
        else:
            yield events.PacketRefused(address, Refusal.STALE_VERSION)

    def _start_reception(
        self, block: BlockId, reception: Reception, rate: Rate | None, size: int
    ) -> None:
        previous, self._receptions[block] = self._receptions.get(block), reception
        if previous and previous.lanes:
            self._transfers[block].abandoned_bits = previous.lanes.layout.bit_count
            self._statistics.counters["fallbacks"] += not reception.lanes
        elif block not in self._transfers:
            self._statistics.record_undecoded_seconds(block.address, block.end - block.start)
            self._transfers[block] = events.Transfer(
                rate, size, bool(reception.lanes), reception.is_truncated
            )

    def _record_granted_packet(self, block: BlockId, grant: Grant, payload: bytes) -> None:
        purpose, transfer = _PURPOSES[grant.terms.kind], self._transfers.get(block)
        if transfer and (transfer.abandoned_bits or grant.terms.kind == GrantKind.INCREMENT):
            transfer.retry_count += 1
            transfer.retry_bits += 8 * len(payload)
            purpose = "fallback" if purpose == "granted_self_contained" else purpose
        self._statistics.record_packet(purpose, payload)

    def _decode_block(self, block: BlockId, slot: Slot) -> Iterator[ReceiverEvent]:
        self._find_symbols(block, self._receptions[block])
        return self._report_attempt(block, slot)

    def _report_attempt(self, block: BlockId, slot: Slot) -> Iterator[ReceiverEvent]:
        reception = self._receptions[block]
        if reception.symbols is not None:
            yield self._finish_block(block, reception.symbols)
        elif reception.lanes:
            self._waiting[block] = slot
        else:
            if reception.rejected:
                yield events.PacketRefused(block.address, Refusal.WRONG_TAG, block)
            yield from self._report_progress(block)

    def _can_verify(self, block: BlockId, reception: Reception) -> bool:
        """Return whether the risk budget allows a test, and the sender is the sensor's device."""
        is_bound = self._rates[block.address].stream_id in (0, reception.identity.stream_id)
        return is_bound and self._decoder.can_test(reception.coding.tag_bits)

    def _find_symbols(
        self, block: BlockId, reception: Reception, *, is_thorough: bool = False
    ) -> None:
        """Set the `symbols` of `reception` if they verify, and its model."""
        if not reception.lanes:
            if not reception.missing and self._can_verify(block, reception):
                self._decode_message(block, reception)
            return
        group, index = reception.group, reception.index = self._side_information.find_group(block)
        if not (group and self._can_verify(block, reception)):
            return
        prediction = reception.prediction = group.predict_block(index, block.start, block.end)
        if prediction:
            is_delayed = reception.is_searched
            reception.symbols = self._decoder.search_block(
                block, reception, reception.lanes, group, prediction, is_thorough=is_thorough
            )
            if is_delayed and reception.symbols is not None:
                self._updated_groups.add(group)

    def _decode_message(self, block: BlockId, reception: Reception) -> None:
        interval = self._intervals[block.address]
        reception.symbols = self._decoder.decode_message(block, reception, interval)
        if reception.symbols is not None:
            reception.group, reception.index = self._side_information.find_group(block)
            has_literal = reception.previous == MISSING and interval == 1
            reception.body_size = get_continuation_size(len(reception.body), has_literal)

    def _search_block(self, block: BlockId, *, is_thorough: bool) -> events.BlockDecoded | None:
        reception = self._receptions[block]
        self._find_symbols(block, reception, is_thorough=is_thorough)
        return None if reception.symbols is None else self._finish_block(block, reception.symbols)

    def _finish_block(self, block: BlockId, symbols: IntArray) -> events.BlockDecoded:
        """Let the model learn verified `symbols`, and return their event."""
        reception, transfer, fit = self._receptions[block], self._transfers[block], None
        group, index = reception.group, reception.index
        self._discard_block(block)
        self._side_information.anchors.record_symbols(block.address, block.start, symbols)
        cost = (
            group.observe_block(index, block.start, symbols, reception.prediction)
            if group
            else None
        )
        if group and cost is not None:
            fit = events.ModelFit(cost, *group.describe_fit(index))
            if not reception.rate.grant:
                self._updated_groups.add(group)
        body_size = None if reception.lanes else reception.body_size
        newest, trailer = None, reception.trailer
        if trailer and (symbol := trailer.decode_symbol(symbols.item(-1))) is not None:
            newest = reports.Reading(trailer.second, symbol)
        return events.BlockDecoded(
            block, symbols, reception.sensor_rate,
            body_size, transfer, fit, newest, reception.stream,
        )  # fmt: skip

    def _discard_block(self, block: BlockId) -> None:
        self._receptions.pop(block, None)
        if self._transfers.pop(block, None):
            self._statistics.record_undecoded_seconds(block.address, block.start - block.end)
        self._waiting.pop(block, None)

    def _report_progress(self, block: BlockId | None) -> Iterator[ReceiverEvent]:
        """Say what an undecoded block has. A reception that can never verify is dropped."""
        if block is None:
            return
        progress: events.Progress = None
        reception = self._receptions.get(block)
        if reception and reception.missing:
            progress = events.MessageProgress(reception.missing, reception.previous != MISSING)
        elif reception and (lanes := reception.lanes) and self._can_verify(block, reception):
            transfer = self._transfers[block]
            progress = events.SyndromeProgress(
                lanes.estimate_symbol_bits(), len(lanes.increments), transfer.is_truncated,
                transfer.abandoned_bits > 0,
            )  # fmt: skip
        elif reception:
            del self._receptions[block]
        yield events.BlockIncomplete(block, progress)
