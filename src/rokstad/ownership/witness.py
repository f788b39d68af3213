"""Keeps a gateway's `Witness` current, and reads it when the replicas may lack a record."""

import hashlib
import hmac

import msgspec

from rokstad.protocol.records import Branch, LinkSummary, Record, StateRecord
from rokstad.protocol.witness import Decision, Witness, WitnessUpdate, sort_decisions
from rokstad.replication.coverage import find_missing_metadata
from rokstad.storage.summary import SEALED_GENERATION_KEY, merge_records

_TAG_BYTES = 8
# A gateway that lags by more versions gets the whole witness.
_MAX_VERSIONS = 8


class WitnessTracker:
    """The owner's view of one gateway session. `key` differs between incarnations."""

    def __init__(self, key: bytes) -> None:
        self._key, self._gateway_tag = key, b""
        # Whether the gateway has had a witness. A spare's or a restored disk's can be old.
        self.is_authentic = False
        # The gateway's authentic records, once it has sent them.
        self._inherited: tuple[Decision, ...] | None = None
        # By tag, oldest first: what this owner has offered.
        self._versions: dict[bytes, tuple[Decision, ...]] = {}
        self._tag, self._branches = b"", dict[int, Branch]()
        self._seal_log: StateRecord | None = None

    def record_report(self, tag: bytes, witness: Witness | None) -> None:
        """Note the `tag` of the gateway's witness, and the whole of it if that was requested."""
        self._gateway_tag = tag
        if witness is not None:
            self.is_authentic = hmac.compare_digest(witness.tag, self._compute_tag(witness.records))
            self._inherited = witness.records if self.is_authentic else ()

    def find_missing_records(self, durable: LinkSummary, sensor_count: int) -> list[Record] | None:
        """Return the witnessed records that `durable` lacks, or None if they must be requested."""
        if self._inherited is None and self._gateway_tag:
            self.is_authentic = self._gateway_tag == self._update_tag(durable)
            return [] if self.is_authentic else None
        records = (
            r for r in self._inherited or () if type(r) is not Branch or r.address < sensor_count
        )
        merge_records(witnessed := LinkSummary(), records)
        return find_missing_metadata(durable, witnessed)

    def create_update(self, durable: LinkSummary) -> WitnessUpdate | None:
        """Return what the gateway lacks of `durable`."""
        if (tag := self._update_tag(durable)) == self._gateway_tag:
            return None
        base = set(self._versions.get(self._gateway_tag, ()))
        records = tuple(each for each in self._versions.get(tag, ()) if each not in base)
        return WitnessUpdate(self._gateway_tag if base else b"", tag, records)

    def _update_tag(self, durable: LinkSummary) -> bytes:
        seal_log = durable.states.get(SEALED_GENERATION_KEY)
        if seal_log != self._seal_log or durable.branches != self._branches:
            self._seal_log, self._branches = seal_log, durable.branches.copy()
            records = sort_decisions(filter(None, [seal_log, *self._branches.values()]))
            self._tag = self._compute_tag(records)
            self._versions[self._tag] = records
            if len(self._versions) > _MAX_VERSIONS:
                del self._versions[next(iter(self._versions))]
        return self._tag

    def _compute_tag(self, records: tuple[Decision, ...]) -> bytes:
        message = msgspec.msgpack.encode(records)
        return hashlib.blake2s(message, key=self._key, digest_size=_TAG_BYTES).digest()
