"""The envelopes that a summary keeps until readings have replaced them.

An owner records which envelopes are obsolete. A replica cannot tell from its own blocks, which a
majority may not have.
"""

from collections.abc import Iterable
from functools import lru_cache

import msgspec

from rokstad.protocol.records import Envelope, LinkSummary
from rokstad.protocol.streams import get_address

OBSOLETE_ENVELOPES_KEY = "envelopes/obsolete/1"
# Beyond this number, a stream's oldest envelope is dropped, and its seconds are unknown again.
MAX_STREAM_ENVELOPES = 64


class ObsoleteEnvelopes(msgspec.Struct, frozen=True, array_like=True):
    """The envelopes that end by second `end`, except those of `exempt_addresses`."""

    end: int
    exempt_addresses: frozenset[int] = frozenset()

    def includes_envelope(self, envelope: Envelope) -> bool:
        is_exempt = get_address(envelope.stream_id) in self.exempt_addresses
        return envelope.end <= self.end and not is_exempt


def list_envelopes(summary: LinkSummary) -> list[Envelope]:
    """Return the envelopes of all streams."""
    return [each for envelopes in summary.envelopes.values() for each in envelopes]


def merge_envelopes(summary: LinkSummary, envelopes: Iterable[Envelope], horizon: int) -> None:
    """Add those of `envelopes` that are neither obsolete nor expired to `summary` in place."""
    record = summary.states.get(OBSOLETE_ENVELOPES_KEY)
    obsolete = _decode_obsolete(record.value) if record else ObsoleteEnvelopes(horizon)
    for envelope in envelopes:
        if envelope.start >= horizon and not obsolete.includes_envelope(envelope):
            merged = {envelope, *summary.envelopes.get(envelope.stream_id, ())}
            ordered = sorted(merged, key=lambda each: (each.end, msgspec.structs.astuple(each)))
            summary.envelopes[envelope.stream_id] = tuple(ordered[-MAX_STREAM_ENVELOPES:])


def remove_obsolete_envelopes(summary: LinkSummary, horizon: int) -> None:
    """Apply a new `horizon`, or a new value of `OBSOLETE_ENVELOPES_KEY`, in place."""
    envelopes, summary.envelopes = list_envelopes(summary), {}
    merge_envelopes(summary, envelopes, horizon)


def plan_obsolescence(summary: LinkSummary, needed: Iterable[Envelope]) -> bytes | None:
    """Return a value of `OBSOLETE_ENVELOPES_KEY`, or None if that would remove too little.

    It keeps every envelope of the addresses that have one of `needed`.
    """
    exempt_addresses = frozenset(get_address(each.stream_id) for each in needed)
    ends = [
        each.end
        for each in list_envelopes(summary)
        if get_address(each.stream_id) not in exempt_addresses
    ]
    # Each record removes at least half of the streams, so a recovery writes only a few.
    if not ends or 2 * len(exempt_addresses) > len(summary.envelopes):
        return None
    if record := summary.states.get(OBSOLETE_ENVELOPES_KEY):
        ends.append(_decode_obsolete(record.value).end)
    return msgspec.msgpack.encode(ObsoleteEnvelopes(max(ends), exempt_addresses))


@lru_cache(maxsize=1024)
def _decode_obsolete(value: bytes) -> ObsoleteEnvelopes:
    return msgspec.msgpack.decode(value, type=ObsoleteEnvelopes)
