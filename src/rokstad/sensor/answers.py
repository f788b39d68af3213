"""Builds a sensor's uplink payloads from its flash."""

import numpy as np

from rokstad.arrays import IntArray
from rokstad.codec.hash_tree import Layout, encode_lane
from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.protocol import reports, uplink
from rokstad.protocol.bodies import encode_body
from rokstad.protocol.grants import FIRST_PACKET_MODES, REPORT_KINDS, Grant, GrantKind
from rokstad.protocol.rates import Coding, Mode, RateVersion
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning
from rokstad.sensor.settings import Admission, Settings


class AnswerEncoder:
    """The payloads of one device."""

    __slots__ = ("_flash", "_provisioning", "identity")

    def __init__(self, provisioning: Provisioning, flash: Flash) -> None:
        self._provisioning, self._flash = provisioning, flash
        self.identity = uplink.Identity(provisioning.sensor_key, flash.series_id)

    def encode_answer(self, grant: Grant | None, second: int, settings: Settings) -> bytes | None:
        """Return the answer to a grant or a roll call in the beacon of `second`."""
        if grant and grant.terms.span:
            start = grant.end - grant.terms.span * self._provisioning.rotation.block_length
            if (symbols := self._flash.read_block(start, grant.end)) is not None:
                return self._encode_granted_block(grant, start, symbols)
            if grant.terms.kind not in FIRST_PACKET_MODES:
                return None
        elif grant and (payload := self._encode_report(grant, second, settings)):
            return payload
        bounds, is_admitted = self._flash.bounds, settings.admission == Admission.ADMITTED
        next_second = bounds.next_second if bounds else reports.NEVER_SAMPLED
        key = self.identity.key
        return reports.encode_presence(key, second, next_second, is_admitted=is_admitted)

    def encode_block(
        self, start: int, symbols: IntArray, version: RateVersion, coding: Coding, max_size: int
    ) -> bytes:
        """Return the first packet of the block `symbols`."""
        tag = uplink.compute_block_tag(self.identity, start, symbols, version, coding)
        if coding.mode == Mode.SELF_CONTAINED:
            body = encode_body(symbols, self._provisioning.interval_seconds)
            return uplink.encode_message(version, coding, tag, body, max_size)
        seed = uplink.derive_seed(self.identity.key, start)
        return uplink.encode_syndrome(version, coding, tag, symbols, seed, max_size)

    def encode_alert(self, second: int, crossing: reports.Reading) -> bytes:
        """Return the alert that is transmitted in `second`."""
        tag = reports.compute_alert_tag(self.identity, crossing)
        return reports.encode_alert(self._provisioning.address, second, crossing, tag)

    def _encode_granted_block(self, grant: Grant, start: int, symbols: IntArray) -> bytes:
        terms = grant.terms
        if terms.kind == GrantKind.FRAGMENT:
            body = encode_body(symbols, self._provisioning.interval_seconds)
            return uplink.encode_fragment(body, grant)
        if terms.kind == GrantKind.INCREMENT:
            seed = uplink.derive_seed(self.identity.key, start)
            layout = Layout(8 * grant.size, terms.profile)
            lane = encode_lane(symbols, layout, seed=seed, lane=terms.parameter)
            return lane.to_bytes(grant.size)
        coding = uplink.get_grant_coding(grant)
        payload = self.encode_block(start, symbols, uplink.GRANTED_VERSION, coding, coding.size)
        if terms.kind == GrantKind.INTRODUCTION:
            return self.identity.series_id.to_bytes(uplink.SERIES_ID_BYTES) + payload
        return payload

    def _encode_report(self, grant: Grant, second: int, settings: Settings) -> bytes | None:
        terms = grant.terms
        if terms.kind not in REPORT_KINDS:
            return None
        if (report := self._create_report(terms.kind, second, settings)) is None:
            return None
        tag = reports.compute_report_tag(self.identity, second, settings.session, terms, report)
        payload = reports.encode_report(report, second, tag, terms.tag_bits)
        return payload if len(payload) <= grant.size else None

    def _create_report(
        self, kind: GrantKind, second: int, settings: Settings
    ) -> reports.Report | None:
        flash = self._flash
        if kind == GrantKind.RATE_REPORT:
            return settings.rate
        if flash.bounds is None or (oldest_second := flash.get_oldest_second()) > second:
            return None
        if kind == GrantKind.SERIES_REPORT:
            return reports.SeriesReport(flash.series_id, flash.bounds.first_second, oldest_second)
        end = min(flash.bounds.next_second, second)
        start = end - self._provisioning.interval_seconds
        symbols = flash.read_block(start, end)
        assert symbols is not None
        indices = np.flatnonzero((symbols < MISSING) | (symbols > OVERWRITTEN)).tolist()
        return reports.Reading(start + indices[-1], symbols.item(indices[-1])) if indices else None
