"""The format of a cluster's backup. No object is changed, and each precedes those that name it.

snapshots/NUMBER            the configuration, and the name of each link's object
inventories/ID              the sensors of a configuration
links/LINK/ID               a link's records that belong to no period, and its periods
periods/LINK/START_ID       ten days of a link: its segments, lost ranges and alarm log
archive/LINK/SEGMENT.*      segments of ten days, as in a node's store
recent/LINK/SEGMENT.*       shorter ones, which the segment of their ten days replaces
"""

import zlib
from collections.abc import Iterable
from typing import TypeVar

import msgspec

from rokstad.admin.cluster_backup.object_store import ObjectStore
from rokstad.configuration.encoding import compute_digest
from rokstad.configuration.model import Configuration
from rokstad.configuration.versions import decode_configuration
from rokstad.errors import InvalidInputError
from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.protocol.records import LogChunk, Record
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.checksums import decode_document, encode_document
from rokstad.storage.chunk_index import encode_headers
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.identities import Identities
from rokstad.storage.packed_summary import PERIOD_SECONDS, Period
from rokstad.storage.range_table import RangeTable
from rokstad.storage.segment import INDEX_SUFFIX, Segment, SegmentIndex
from rokstad.storage.segment_transfer import decode_offer

_VERSION = 1
_SNAPSHOT_DIRECTORY = "snapshots"
# All that a backup's root may contain.
_ROOT_NAMES = {
    _SNAPSHOT_DIRECTORY,
    "inventories",
    "links",
    "periods",
    "archive",
    "recent",
    "lost+found",
}

_Value = TypeVar("_Value")


class PeriodContent(msgspec.Struct):
    """`lost` is encoded as `Period.lost`."""

    segments: list[Segment] = []
    lost: bytes = b""
    chunks: list[LogChunk] = []

    def decode_coverage(self) -> RangeTable:
        return RangeTable.from_tables([segment.decode_coverage() for segment in self.segments])

    def build_period(self, start: int, horizon: int) -> Period:
        """Return the period of a replica that has this content."""
        headers = sorted((chunk.header for chunk in self.chunks), key=lambda header: header.key)
        return Period(start).replace_parts(
            self.decode_coverage().clip_seconds(horizon),
            Period(start, lost=self.lost).decode_lost().clip_seconds(horizon),
            encode_headers([header for header in headers if not header.is_expired(horizon)]),
        )


class PeriodEntry(msgspec.Struct, frozen=True):
    """Describes the `PeriodContent` in the object `name`."""

    name: str
    digest: int
    # Whether one segment of the whole period has all its readings.
    is_merged: bool
    # Its covered and lost seconds together, encoded as `Period.covered`.
    known: bytes
    # The objects of its segments.
    sizes: dict[str, int]
    # Whether it has loaded or manual readings, and so outlasts the retention.
    has_entries: bool = False


class LinkContent(msgspec.Struct):
    """`lineage` changes if a restore gives an address to another installation."""

    lineage: str
    identities: Identities = ()
    epoch: Epoch = NO_EPOCH
    metadata: list[Record] = []
    periods: dict[int, PeriodEntry] = {}


class Snapshot(msgspec.Struct, frozen=True):
    """It has all that was acknowledged before `started_at`, except as `problems` describes."""

    started_at: float
    # The result of `encode_configuration`, with encrypted credentials.
    configuration: bytes
    inventory_object: str
    # A token that only the cluster's radio key decrypts.
    key_check: bytes
    links: dict[str, str]
    problems: list[str]

    def decode_configuration(self) -> Configuration:
        return decode_configuration("the cluster of this backup", self.configuration)


def is_whole_period(segment: Segment) -> bool:
    return segment.end - segment.start == PERIOD_SECONDS


def format_segment_object(segment: Segment, suffix: str) -> str:
    directory = "archive" if is_whole_period(segment) else "recent"
    return f"{directory}/{derive_directory_name(segment.link)}/{segment.name}{suffix}"


def format_snapshot_object(number: int) -> str:
    return f"{_SNAPSHOT_DIRECTORY}/{number:08}"


class Repository:
    """The objects of a backup. Reads raise `DamagedDataError` for a missing or damaged one."""

    def __init__(self, objects: ObjectStore) -> None:
        self.objects = objects
        # The objects that `load_listing` has found, and those written since.
        self.sizes: dict[str, int] = {}
        self.written_bytes = 0

    async def load_listing(self) -> None:
        self.sizes = await self.objects.list_sizes()
        if foreign := {name.partition("/")[0] for name in self.sizes} - _ROOT_NAMES:
            raise InvalidInputError(
                f"{self.objects.location} must be empty or a backup of `rokstad cluster backup`, "
                f"but has {min(foreign)!r}"
            )

    def list_snapshot_numbers(self) -> list[int]:
        """Return them in ascending order."""
        parts = (name.partition("/") for name in self.sizes)
        return sorted(
            int(name) for root, _, name in parts if root == _SNAPSHOT_DIRECTORY and name.isdecimal()
        )

    def select_snapshot(self, number: int | None) -> int:
        """Return `number`, or by default that of the newest snapshot."""
        if not (numbers := self.list_snapshot_numbers()):
            raise InvalidInputError(f"{self.objects.location} holds no completed backup")
        if number is not None and number not in numbers:
            raise InvalidInputError(
                f"--snapshot must be one that exists, from {numbers[0]} to {numbers[-1]}, "
                f"got {number}"
            )
        return numbers[-1] if number is None else number

    def find_missing_objects(self, entry: PeriodEntry) -> list[str]:
        """Return those of the period's segments that the listing lacks, or has truncated."""
        return [name for name, size in entry.sizes.items() if self.sizes.get(name) != size]

    async def read_snapshot(self, number: int) -> Snapshot:
        return await self.read_document(format_snapshot_object(number), Snapshot)

    async def read_inventory(self, name: str, digest: str) -> bytes:
        if compute_digest(data := await self.objects.read_object(name)) != digest:
            raise DamagedDataError(f"{name}: checksum mismatch")
        return data

    async def read_index(self, segment: Segment) -> tuple[bytes, SegmentIndex]:
        """Return the index of `segment` as an offer, and decoded. Check the files' sizes."""
        offer = await self.objects.read_object(name := format_segment_object(segment, INDEX_SUFFIX))
        index = decode_offer(offer, name)
        for suffix, checksums in index.checksums.items():
            if self.sizes.get(name := format_segment_object(segment, suffix)) != checksums.size:
                raise DamagedDataError(f"{name} is missing or truncated")
        return offer, index

    async def read_document(self, name: str, value_type: type[_Value]) -> _Value:
        try:
            frame = zlib.decompress(await self.objects.read_object(name))
        except zlib.error as error:
            raise DamagedDataError(f"{name}: {error}") from error
        return decode_document(frame, name, _VERSION, value_type)

    async def write_document(self, name: str, value: object) -> bool:
        return await self.write_object(name, zlib.compress(encode_document(_VERSION, value), 1))

    async def write_object(self, name: str, data: bytes | bytearray) -> bool:
        """See `ObjectStore.create_object`. A retried request can find its own first attempt."""
        is_new = await self.objects.create_object(name, data)
        self.sizes[name] = len(data)
        self.written_bytes += len(data)
        return is_new

    async def list_used_objects(self, numbers: Iterable[int]) -> set[str]:
        """Return the objects that the snapshots of `numbers` need, apart from their own."""
        names: set[str] = set()
        for number in numbers:
            snapshot = await self.read_snapshot(number)
            names.add(snapshot.inventory_object)
            for link_name in set(snapshot.links.values()) - names:
                names.add(link_name)
                for entry in (await self.read_document(link_name, LinkContent)).periods.values():
                    names.update([entry.name], entry.sizes)
        return names

    async def delete_old_snapshots(self, kept_count: int) -> int:
        """Delete all objects that the newest snapshots do not need. Return the bytes."""
        numbers = self.list_snapshot_numbers()[-kept_count:]
        used = await self.list_used_objects(numbers) | set(map(format_snapshot_object, numbers))
        unused = {name: size for name, size in self.sizes.items() if name not in used}
        # An interruption must leave no object that names a deleted one.
        for directory in (
            _SNAPSHOT_DIRECTORY,
            "links",
            "periods",
            "archive",
            "recent",
            "inventories",
        ):
            if names := [name for name in unused if name.startswith(f"{directory}/")]:
                await self.objects.delete_objects(names)
        return sum(unused.values())
