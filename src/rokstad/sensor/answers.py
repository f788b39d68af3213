"""Builds a sensor's uplink payloads from its flash."""

import numpy as np
from msgspec.structs import replace

from rokstad.arrays import IntArray
from rokstad.codec.hash_tree import Layout, encode_lane
from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.protocol import envelopes, reports, uplink
from rokstad.protocol.bodies import encode_body
from rokstad.protocol.grants import BLOCK_KINDS, FIRST_PACKET_MODES, REPORT_KINDS, Grant, GrantKind
from rokstad.protocol.rates import Mode, Rate
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning
from rokstad.sensor.settings import Admission, Settings


class AnswerEncoder:
    """The payloads of one device."""

    __slots__ = ("_boot_id", "_flash", "_provisioning", "identity")

    def __init__(self, provisioning: Provisioning, flash: Flash, boot_id: int) -> None:
        self._provisioning, self._flash, self._boot_id = provisioning, flash, boot_id
        self.identity = uplink.Identity(provisioning.sensor_key, flash.series_id)

    def draw_number(self, second: int, limit: int) -> int:
        """Return a number below `limit`, independently of other seconds and other devices."""
        message = self._boot_id.to_bytes(2) + second.to_bytes(8, signed=True)
        return self.identity.compute_tag(b"draw/5", message, 16) % limit

    def encode_answer(self, grant: Grant, second: int, settings: Settings) -> bytes | None:
        """Return the answer to a grant in the beacon of `second`."""
        kind = grant.terms.kind
        if kind == GrantKind.CLAIM:
            return reports.encode_claim(self._provisioning.address)
        if kind in BLOCK_KINDS:
            if (symbols := self._flash.read_block(grant.start, grant.end)) is not None:
                return self._encode_granted_block(grant, second, symbols, settings.rate)
            if kind not in FIRST_PACKET_MODES:
                return None
        elif kind == GrantKind.ENVELOPE:
            if payload := self._encode_envelope(grant, second, settings):
                return payload
        elif kind in REPORT_KINDS and (payload := self._encode_report(grant, second, settings)):
            return payload
        bounds, is_displaced = self._flash.bounds, settings.admission == Admission.DISPLACED
        next_second = bounds.next_second if bounds else reports.NEVER_SAMPLED
        key = self.identity.key
        return reports.encode_presence(key, second, next_second, is_displaced=is_displaced)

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

    def _encode_body(self, start: int, symbols: IntArray, *, is_continuation: bool) -> bytes:
        earlier = self._flash.read_block(start - 1, start) if is_continuation else None
        previous = MISSING if earlier is None else earlier.item()
        return encode_body(symbols, self._provisioning.interval_seconds, previous)

    def _encode_granted_block(
        self, grant: Grant, second: int, symbols: IntArray, own_rate: Rate
    ) -> bytes:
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
            prefix = self.identity.series_id.to_bytes(uplink.SERIES_ID_BYTES)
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
        terms = grant.terms
        if (report := self._create_report(terms.kind, second, settings)) is None:
            return None
        if isinstance(report, reports.SeriesReport) and (origin := self._flash.find_origin()):
            extended = replace(report, origin=origin)
            if len(reports.encode_report(extended, second, 0, terms.tag_bits)) <= grant.size:
                report = extended
        tag = reports.compute_report_tag(self.identity, second, settings.session, terms, report)
        payload = reports.encode_report(report, second, tag, terms.tag_bits)
        return payload if len(payload) <= grant.size else None

    def _create_report(
        self, kind: GrantKind, second: int, settings: Settings
    ) -> reports.Report | None:
        flash = self._flash
        if kind == GrantKind.RATE_REPORT:
            return reports.create_rate_report(settings.rate)
        if flash.bounds is None or (oldest_second := flash.get_oldest_second()) > second:
            return None
        if kind != GrantKind.NEWEST_REPORT:
            return reports.SeriesReport(
                flash.series_id, flash.find_own_start(), oldest_second, self._boot_id,
                settings.admission == Admission.DISPLACED,
            )  # fmt: skip
        end = min(flash.bounds.next_second, second)
        start = end - self._provisioning.interval_seconds
        symbols = flash.read_block(start, end)
        assert symbols is not None
        indices = np.flatnonzero((symbols < MISSING) | (symbols > OVERWRITTEN)).tolist()
        return reports.Reading(start + indices[-1], symbols.item(indices[-1])) if indices else None
