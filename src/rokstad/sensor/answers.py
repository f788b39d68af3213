"""Builds a sensor's uplink payloads from its flash."""

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.hash_tree import Layout, encode_lane
from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.protocol import envelopes, reports, uplink
from rokstad.protocol.bodies import encode_body
from rokstad.protocol.grants import (
    RANGE_KINDS,
    REPORT_KINDS,
    STREAM_KINDS,
    Grant,
    GrantKind,
    get_min_size,
)
from rokstad.protocol.rates import Mode, Rate
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning
from rokstad.sensor.settings import Settings


class AnswerEncoder:
    """The payloads of one device."""

    __slots__ = ("_flash", "_provisioning", "identity")

    def __init__(self, provisioning: Provisioning, flash: Flash) -> None:
        self._provisioning, self._flash = provisioning, flash
        self.identity = uplink.Identity(provisioning.sensor_key, flash.stream_id)

    def draw_number(self, second: int, limit: int) -> int:
        """Return a number below `limit`, independently of other seconds and other devices."""
        return self.identity.compute_tag(b"draw/5", second.to_bytes(8, signed=True), 16) % limit

    def encode_answer(self, grant: Grant, second: int, settings: Settings) -> bytes | None:
        """Return the answer to a grant in the beacon of `second`, unless it does not exist."""
        kind = grant.terms.kind
        if kind == GrantKind.CLAIM:
            return reports.encode_claim(self._provisioning.address)
        if kind == GrantKind.ENVELOPE:
            return self._encode_envelope(grant, second, settings)
        if kind in REPORT_KINDS:
            return self._encode_report(grant, second, settings)
        if kind not in RANGE_KINDS:
            return None
        if (symbols := self._flash.read_block(grant.start, grant.end)) is None:
            return None
        return self._encode_granted_block(grant, second, symbols, settings.rate)

    def encode_presence(self, second: int, *, is_unknown: bool) -> bytes:
        """Return the presence byte for the beacon of `second`."""
        bounds = self._flash.bounds
        next_second = bounds.next_second if bounds else reports.NEVER_SAMPLED
        key = self.identity.key
        return reports.encode_presence(key, second, next_second, is_unknown=is_unknown)

    def encode_block(
        self,
        start: int,
        symbols: IntArray,
        rate: Rate,
        *,
        is_continuation: bool,
        bias_bits: int = 0,
        trailer: uplink.Trailer | None = None,
    ) -> bytes:
        """Return the first packet of the block `symbols`, whose tag covers `trailer`."""
        version, coding = rate.version, rate.coding
        assert coding is not None
        max_size = rate.grant.size if rate.grant else coding.size
        tag = uplink.compute_block_tag(self.identity, start, symbols, rate, trailer)
        if coding.mode == Mode.SELF_CONTAINED:
            body = self._encode_body(start, symbols, is_continuation=is_continuation)
            return uplink.encode_message(version, coding, tag, body, max_size)
        size = min(uplink.get_syndrome_size(coding, symbols, bias_bits), max_size)
        seed = uplink.derive_seed(self.identity.key, start)
        return uplink.encode_syndrome(version, coding, tag, symbols, seed, size)

    def encode_alert(self, second: int, crossing: reports.Reading) -> bytes:
        """Return the alert that is transmitted in `second`."""
        tag = reports.compute_alert_tag(self.identity, crossing)
        return reports.encode_alert(self._provisioning.address, second, crossing, tag)

    def encode_restart(self, second: int, max_size: int) -> bytes | None:
        """Return the restart report for a cell in `second`, if it fits."""
        header = self._flash.find_stream(0)
        assert header is not None
        tag = reports.compute_restart_tag(self.identity, second)
        payload = reports.encode_restart(self._provisioning.address, second, header, tag)
        return payload if len(payload) <= max_size else None

    def _encode_body(self, start: int, symbols: IntArray, *, is_continuation: bool) -> bytes:
        earlier = self._flash.read_block(start - 1, start) if is_continuation else None
        previous = MISSING if earlier is None else earlier.item()
        return encode_body(symbols, self._provisioning.interval_seconds, previous)

    def _encode_granted_block(
        self, grant: Grant, second: int, symbols: IntArray, own_rate: Rate
    ) -> bytes | None:
        terms, start = grant.terms, grant.start
        if terms.kind == GrantKind.FRAGMENT:
            body = self._encode_body(start, symbols, is_continuation=bool(terms.parameter))
            return uplink.encode_fragment(body, grant)
        if terms.kind == GrantKind.INCREMENT:
            seed = uplink.derive_seed(self.identity.key, start)
            layout = Layout(8 * grant.size, terms.profile)
            lane = encode_lane(symbols, layout, seed=seed, lane=terms.parameter)
            return lane.to_bytes(grant.size)
        prefix, trailer = b"", None
        if terms.kind == GrantKind.INTRODUCTION:
            report = self._create_stream_report(0)
            prefix = reports.encode_introduction(report, grant.end) if report else b""
            if not prefix or grant.size - len(prefix) < get_min_size(terms):
                return None
        elif terms.has_trailer:
            trailer = self._encode_trailer(uplink.get_trailer_second(grant, second), symbols)
            prefix = trailer.data
        rate = uplink.get_granted_rate(grant, uplink.get_version_bit(own_rate.version), len(prefix))
        is_continuation = terms.kind == GrantKind.CONTINUATION
        return prefix + self.encode_block(
            start, symbols, rate, is_continuation=is_continuation, trailer=trailer
        )

    def _encode_trailer(self, second: int, symbols: IntArray) -> uplink.Trailer:
        newest = self._flash.read_block(second, second + 1)
        symbol = MISSING if newest is None else newest.item()
        return uplink.encode_trailer(second, symbol, symbols.item(-1))

    def _encode_envelope(self, grant: Grant, second: int, settings: Settings) -> bytes | None:
        start, end = envelopes.get_envelope_range(grant, second)
        if (symbols := self._flash.read_block(start, end)) is None:
            return None
        report = envelopes.create_envelope(start, symbols, grant.bounds)
        tag = envelopes.compute_envelope_tag(self.identity, second, settings.session, grant, report)
        payload = envelopes.encode_envelope(report, tag, grant.terms.tag_bits)
        return payload if len(payload) <= grant.size else None

    def _encode_report(self, grant: Grant, second: int, settings: Settings) -> bytes | None:
        terms, identity = grant.terms, self.identity
        if (report := self._create_report(grant, second, settings)) is None:
            return None
        if isinstance(report, reports.StreamReport):
            identity = identity._replace(stream_id=report.header.stream_id)
        tag = reports.compute_report_tag(identity, second, settings.session, terms, report)
        payload = reports.encode_report(report, second, tag, terms.tag_bits)
        return payload if len(payload) <= grant.size else None

    def _create_stream_report(self, depth: int) -> reports.StreamReport | None:
        flash = self._flash
        if (header := flash.find_stream(depth)) is None:
            return None
        if not header.parent_id:
            return reports.StreamReport(header, reports.Parent.NONE)
        if flash.find_stream(depth + 1) is None:
            return reports.StreamReport(header, reports.Parent.UNKNOWN)
        is_held = flash.get_oldest_second() < header.start
        return reports.StreamReport(
            header, reports.Parent.HELD if is_held else reports.Parent.OVERWRITTEN
        )

    def _create_report(
        self, grant: Grant, second: int, settings: Settings
    ) -> reports.Report | None:
        flash, kind = self._flash, grant.terms.kind
        if kind in STREAM_KINDS:
            return self._create_stream_report(grant.offset)
        if kind == GrantKind.RATE_REPORT:
            return reports.create_rate_report(settings.rate)
        if flash.bounds is None or (oldest_second := flash.get_oldest_second()) > second:
            return None
        if kind == GrantKind.BOUNDS_REPORT:
            return reports.BoundsReport(flash.bounds.first_second, oldest_second)
        end = min(flash.bounds.next_second, second)
        start = end - self._provisioning.interval_seconds
        symbols = flash.read_block(start, end)
        assert symbols is not None
        indices = np.flatnonzero((symbols < MISSING) | (symbols > OVERWRITTEN)).tolist()
        return reports.Reading(start + indices[-1], symbols.item(indices[-1])) if indices else None
