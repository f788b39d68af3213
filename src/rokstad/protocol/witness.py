"""The copy of a link's seals and branches that its gateway keeps.

An old disk can hide them from a majority. An owner of that majority would then deliver seconds that
are sealed as lost, or store a second device's readings under the branch of the first.
"""

from collections.abc import Iterable

import msgspec

from rokstad.protocol.records import Branch, StateRecord

# The only `StateRecord` among them is the seal log.
Decision = Branch | StateRecord


class Witness(msgspec.Struct, frozen=True, array_like=True):
    """`tag` authenticates `records`, and is empty without any. The gateway cannot compute it."""

    tag: bytes = b""
    records: tuple[Decision, ...] = ()


class WitnessUpdate(msgspec.Struct, frozen=True, array_like=True):
    """`records` turn the witness with `base_tag` into the one with `tag`."""

    base_tag: bytes
    tag: bytes
    records: tuple[Decision, ...]

    def apply_to(self, witness: Witness) -> Witness:
        """Return the updated `witness`. An empty `base_tag` replaces any."""
        if self.tag == witness.tag or self.base_tag not in (b"", witness.tag):
            return witness
        base = witness.records if self.base_tag else ()
        return Witness(self.tag, sort_decisions([*base, *self.records]))


def sort_decisions(records: Iterable[Decision]) -> tuple[Decision, ...]:
    """Return the last record of each key, in the order that a tag covers."""
    by_key = {each.stream_id if isinstance(each, Branch) else -1: each for each in records}
    return tuple(by_key[key] for key in sorted(by_key))
