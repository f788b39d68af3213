"""A link's replicated drift state. Times are Unix seconds of link time.

It holds only what the stored readings cannot reproduce: the frozen reference of each departed or
absent sensor, and the ranges that must not be learned from. So it is seldom written.
"""

from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec

from rokstad.drift.reference import Reference
from rokstad.protocol.records import StateRecord

# The key of the state record.
STATE_KEY = "departures"
# Version 1 has the keys `drift/ADDRESS/start` and `drift/ADDRESS/end`.
_VERSION_1_PREFIX = "drift/"
# Their value is (format version, address, second, is_drifting).
_VERSION_1_DECODER = msgspec.msgpack.Decoder(tuple[Literal[1], int, int, bool])


class Acceptance(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The name of the token that accepted a new behaviour, and the wall-clock time."""

    user: str
    wall_time: float
    comment: str = ""


class Departure(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The time from `start` in which a sensor disagrees with `reference` by about `magnitude`.

    A link-wide departure is part of a change of many sensors. An ended departure has no
    reference. Nor has one from version 1, which therefore ends only by acceptance.
    """

    address: int
    start: int
    reported_at: int
    is_link_wide: bool = False
    magnitude: float = 0.0
    reference: Reference | None = None
    end: int | None = None
    acceptance: Acceptance | None = None


class RetainedReference(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a sensor's rows from `start` must agree with. It left the model by `retained_at`."""

    reference: Reference
    start: int
    retained_at: int


class _State(msgspec.Struct, array_like=True):
    version: Literal[2, 3]
    departures: list[Departure]
    # Version 2 has neither of these.
    retained: Sequence[RetainedReference] = ()
    unlogged_acceptances: Sequence[Acceptance] | None = None


def encode_state(
    departures: list[Departure],
    retained: Sequence[RetainedReference] = (),
    unlogged_acceptances: Sequence[Acceptance] = (),
) -> bytes:
    """Return the value of `STATE_KEY`."""
    return msgspec.msgpack.encode(_State(3, departures, retained, unlogged_acceptances))


def decode_unlogged_acceptances(records: Mapping[str, StateRecord]) -> Sequence[Acceptance]:
    """Return the acceptances in a link's state records that its alarm log may lack."""
    if STATE_KEY not in records:
        return []
    state = msgspec.msgpack.decode(records[STATE_KEY].value, type=_State)
    if state.unlogged_acceptances is not None:
        return state.unlogged_acceptances
    # Only the last one can be missing, and version 2 records no order but the wall-clock times.
    acceptances = (each.acceptance for each in state.departures if each.acceptance)
    return sorted(acceptances, key=lambda each: each.wall_time)[-1:]


def decode_retained_references(records: Mapping[str, StateRecord]) -> list[RetainedReference]:
    """Return the retained references in a link's state records, which are given by key."""
    if STATE_KEY not in records:
        return []
    return list(msgspec.msgpack.decode(records[STATE_KEY].value, type=_State).retained)


def decode_state(records: Mapping[str, StateRecord]) -> list[Departure]:
    """Return the departures in a link's state records, which are given by key."""
    if STATE_KEY in records:
        return msgspec.msgpack.decode(records[STATE_KEY].value, type=_State).departures
    reports = [record for key, record in records.items() if key.startswith(_VERSION_1_PREFIX)]
    departures = {}
    for record in sorted(reports, key=lambda record: record.revision):
        _, address, second, is_drifting = _VERSION_1_DECODER.decode(record.value)
        departures[address] = Departure(address, second, second) if is_drifting else None
    return [departure for departure in departures.values() if departure]
