"""`rokstad cluster backup`: one more replica of every link, which only ever adds objects.

A link is read from a recovered majority of one replica set, which holds everything that was
acknowledged before. A replica refuses a request for another set, and the link is then read again.
"""

import asyncio
import fcntl
import hashlib
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass
from itertools import filterfalse
from pathlib import Path

import msgspec

from rokstad.admin.backup_secrets import create_key_check, encrypt_secrets
from rokstad.admin.cluster_backup.nodes import Nodes, ReplicaReport, gather_results
from rokstad.admin.cluster_backup.object_store import ObjectStore
from rokstad.admin.cluster_backup.period_backup import LinkSource, PeriodBackup, PeriodVersion
from rokstad.admin.cluster_backup.repository import (
    LinkContent,
    Repository,
    Snapshot,
    format_snapshot_object,
)
from rokstad.admin.cluster_backup.verification import Verification
from rokstad.configuration.encoding import compute_digest, encode_configuration
from rokstad.configuration.lineage import may_descend_from
from rokstad.configuration.model import Configuration
from rokstad.context.settings import SENSOR_DIRECTORY, read_radio_key
from rokstad.errors import InvalidInputError, RokstadError, UnavailableError
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.node import backup_calls
from rokstad.protocol.records import LinkSummary
from rokstad.protocol.seconds import format_time
from rokstad.resolver import run_event_loop
from rokstad.storage.catalog import derive_directory_name
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.identities import is_prefix, list_identities
from rokstad.storage.packed_summary import PERIOD_SECONDS, Period
from rokstad.storage.pending_history import PENDING_HISTORY_KEY, decode_pending_history
from rokstad.storage.range_table import RangeTable, decode_table
from rokstad.storage.summary import (
    get_horizon,
    list_metadata_records,
    merge_records,
    merge_summary,
)

_MAX_ACTIVE_LINKS = 8
# Each holds one segment in memory, which is about 200 MB for 300 sensors.
_MAX_ACTIVE_PERIODS = 4
# A link is given up once it has made no progress for this long.
_RETRY_TIMEOUT_SECONDS = 60.0
_RETRY_DELAY_SECONDS = 1.0


@dataclass
class BackupResult:
    """`problems` describes what the snapshot lacks."""

    number: int
    link_count: int
    written_bytes: int
    deleted_bytes: int
    problems: list[str]


def back_up_cluster(
    directory: Path,
    location: str,
    report_progress: Callable[[str], None],
    *,
    verifies: bool = False,
    kept_count: int | None = None,
) -> BackupResult:
    """Add a snapshot of the running cluster of `directory` to the backup at `location`."""

    async def run_backup() -> BackupResult:
        async with aclosing(ClusterSession(directory, PeerKind.ADMIN)) as session:
            repository = Repository(ObjectStore(location, creates_directory=True))
            # A deletion must not remove what a concurrent backup has written.
            digest = hashlib.sha256(str(repository.objects.directory or location).encode())
            with (directory / PeerKind.ADMIN / f"backup-{digest.hexdigest()[:8]}.lock").open(
                "w"
            ) as lock:
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    raise RokstadError(f"another backup to {location} is running") from None
                backup = _ClusterBackup(Nodes(session), repository, report_progress)
                radio_key = read_radio_key(directory / SENSOR_DIRECTORY)
                return await backup.run(radio_key, verifies=verifies, kept_count=kept_count)

    return run_event_loop(run_backup())


class _ClusterBackup:
    def __init__(
        self, nodes: Nodes, repository: Repository, report_progress: Callable[[str], None]
    ) -> None:
        self._nodes, self._repository = nodes, repository
        self._report_progress = report_progress
        self._link_limit = asyncio.Semaphore(_MAX_ACTIVE_LINKS)
        self._period_limit = asyncio.Semaphore(_MAX_ACTIVE_PERIODS)
        self._damaged_objects: set[str] = set()
        self._problems: list[str] = []
        self._link_objects: dict[str, str] = {}
        self._link_count = 0

    async def run(
        self, radio_key: bytes, *, verifies: bool, kept_count: int | None
    ) -> BackupResult:
        repository, start_time = self._repository, time.time()
        first = await self._nodes.fetch_configuration()
        await repository.load_listing()
        previous = await self._read_previous_snapshot(first)
        if previous and verifies:
            verification = Verification(repository, self._report_progress)
            await verification.check_links(previous)
            self._damaged_objects = set(verification.damage)
        previous_links, self._link_count = previous.links if previous else {}, len(first.links)
        await gather_results(
            self._copy_link(link, previous_links.get(link)) for link in first.links
        )
        # It is read last, so that it has every sensor that has a reading in the snapshot.
        configuration = await self._nodes.session.fetch_configuration()
        if configuration.incarnation != first.incarnation:
            raise RokstadError("the cluster has begun a new incarnation; run the backup again")
        number = max(repository.list_snapshot_numbers(), default=0) + 1
        await self._write_snapshot(number, previous, configuration, radio_key, start_time)
        deleted_bytes = 0
        if not self._problems:
            transport = self._nodes.session.transport
            await backup_calls.RECORD_BACKUP.gather_replies(
                transport, configuration.nodes, start_time, 5
            )
            if kept_count is not None:
                deleted_bytes = await repository.delete_old_snapshots(kept_count)
        written_bytes = repository.written_bytes
        return BackupResult(number, len(first.links), written_bytes, deleted_bytes, self._problems)

    async def _read_previous_snapshot(self, current: Configuration) -> Snapshot | None:
        """Return the newest intact one. Raise an error unless `current` continues its history."""
        location = self._repository.objects.location
        for number in reversed(self._repository.list_snapshot_numbers()):
            with suppress(DamagedDataError):
                snapshot = await self._repository.read_snapshot(number)
                saved = snapshot.decode_configuration()
                if saved.cluster_id != current.cluster_id:
                    raise InvalidInputError(f"{location} is a backup of another cluster")
                if not (
                    current.incarnation > saved.incarnation or may_descend_from(current, saved)
                ):
                    raise RokstadError(
                        f"nothing was copied, since {location} has changes of the configuration "
                        "that the cluster lacks; restore it, or back up to another location"
                    )
                return snapshot
        return None

    async def _write_snapshot(
        self,
        number: int,
        previous: Snapshot | None,
        configuration: Configuration,
        radio_key: bytes,
        start_time: float,
    ) -> None:
        repository, digest = self._repository, configuration.inventory_digest
        name = previous.inventory_object if previous else ""
        data = await repository.objects.read_object(name) if name in repository.sizes else b""
        if compute_digest(data) != digest:
            name = f"inventories/{secrets.token_hex(8)}"
            await repository.write_object(name, self._nodes.session.inventory_data)
        encoded = encode_configuration(encrypt_secrets(configuration, radio_key))
        links = dict(sorted(self._link_objects.items()))
        snapshot = Snapshot(
            start_time, encoded, name, create_key_check(radio_key), links, self._problems
        )
        is_new = await repository.write_document(format_snapshot_object(number), snapshot)
        if not is_new and await repository.read_snapshot(number) != snapshot:
            raise RokstadError(f"another backup has written snapshot {number}; run this one again")

    async def _copy_link(self, link: str, previous_name: str | None) -> None:
        async with self._link_limit:
            content = await self._read_previous_link(link, previous_name)
            previous_periods, deadline = content.periods.copy(), 0.0
            while True:
                period_count = len(content.periods)
                try:
                    await self._update_link(link, content)
                    break
                except UnavailableError as error:
                    if not deadline or len(content.periods) > period_count:
                        deadline = time.monotonic() + _RETRY_TIMEOUT_SECONDS
                    if time.monotonic() > deadline:
                        self._problems.append(f"link {link!r} may be incomplete: {error}")
                        break
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            for start, entry in sorted(content.periods.items()):
                known = decode_table(previous_periods.get(start, entry).known, start)
                lost = known.subtract_table(decode_table(entry.known, start))
                if count := lost.clip_seconds(_get_horizon(content)).count_seconds():
                    self._problems.append(
                        f"link {link!r} lacks {count:,} readings of the ten days from "
                        f"{format_time(start)}: they are damaged here, and the cluster has none"
                    )
            name = f"links/{derive_directory_name(link)}/{secrets.token_hex(8)}"
            await self._repository.write_document(name, content)
            self._link_objects[link] = name

    async def _read_previous_link(self, link: str, name: str | None) -> LinkContent:
        configuration = await self._nodes.fetch_configuration()
        identities = list_identities(configuration.links[link])
        if name:
            with suppress(DamagedDataError):
                content = await self._repository.read_document(name, LinkContent)
                if is_prefix(content.identities, identities):
                    return content
        origin = configuration.cluster_id, configuration.incarnation, identities
        return LinkContent(hashlib.sha256(msgspec.msgpack.encode(origin)).hexdigest()[:16])

    async def _update_link(self, link: str, content: LinkContent) -> None:
        """Add what the replicas have. Raise `UnavailableError` if that may not be everything."""
        configuration = await self._nodes.fetch_configuration()
        view = backup_calls.create_link_view(configuration, link)
        digests = {
            start: entry.digest
            for start, entry in content.periods.items()
            if entry.is_merged
            and entry.name in self._repository.sizes
            and not self._repository.find_missing_objects(entry)
            and self._damaged_objects.isdisjoint([entry.name, *entry.sizes])
        }
        reports, error = await self._read_replicas(configuration, view, digests)
        metadata = LinkSummary()
        merge_records(metadata, content.metadata)
        versions: dict[int, dict[int, PeriodVersion]] = defaultdict(dict)
        for node, report in reports.items():
            merge_summary(metadata, report.metadata)
            content.epoch = max(content.epoch, report.epoch)
            # A period that the backup must check again has no digest, so an empty one is omitted.
            reported = {period.start: period for period in report.periods}
            for start in reported.keys() | (content.periods.keys() - digests.keys()):
                period = reported.get(start) or Period(start)
                versions[start].setdefault(period.digest, PeriodVersion(period, [])).nodes.append(
                    node
                )
        pending = decode_pending_history(metadata.states.pop(PENDING_HISTORY_KEY, None))
        sensors, horizon = configuration.links[link], get_horizon(metadata)
        content.identities, content.metadata = (
            list_identities(sensors),
            list_metadata_records(metadata),
        )
        source = LinkSource(
            self._nodes,
            self._repository,
            view,
            sensors,
            content.lineage,
            horizon,
            self._damaged_objects,
        )

        async def copy_period(start: int) -> UnavailableError | None:
            async with self._period_limit:
                backup = PeriodBackup(
                    source, content.periods.get(start), [*versions[start].values()]
                )
                try:
                    content.periods[start] = await backup.run()
                except UnavailableError as failure:
                    return failure
                self._report_progress(
                    f"{len(self._link_objects):,} of {self._link_count:,} links, "
                    f"{self._repository.written_bytes:,} bytes"
                )
                return None

        def is_expired(start: int) -> bool:
            """Entries never expire."""
            reported = (version.period for version in versions.get(start, {}).values())
            return start + PERIOD_SECONDS <= horizon and not (
                (start in content.periods and content.periods[start].has_entries)
                or any(each.has_readings for period in reported for each in period.decode_chunks())
            )

        for start in list(filter(is_expired, content.periods)):
            del content.periods[start]
        starts = sorted(filterfalse(is_expired, versions), reverse=True)
        if error := next(
            filter(None, [*await gather_results(map(copy_period, starts)), error]), None
        ):
            raise error
        if pending:
            known = [decode_table(entry.known, start) for start, entry in content.periods.items()]
            missing = RangeTable.from_coverage(pending).subtract_table(
                RangeTable.from_tables(known)
            )
            if missing.clip_seconds(horizon).range_count:
                self._problems.append(f"link {link!r} lacks history that is still being restored")

    async def _read_replicas(
        self, configuration: Configuration, view: backup_calls.LinkView, digests: dict[int, int]
    ) -> tuple[dict[str, ReplicaReport], UnavailableError | None]:
        """Return the reports of a recovered majority, or else all that there are, and why."""
        replica_set, known = configuration.placements[view.link], dict[Period, Period]()
        tasks = {
            asyncio.ensure_future(self._nodes.read_replica(node, view, digests, known)): node
            for node in replica_set.nodes
        }
        reports: dict[str, ReplicaReport] = {}
        reason = ""
        try:
            while tasks:
                for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                    node = tasks.pop(task)
                    try:
                        reports[node] = task.result()
                    except UnavailableError as error:
                        reason = f" ({error})"
                recovered = [node for node, report in reports.items() if report.is_recovered]
                if replica_set.is_quorum_without_newcomer(recovered):
                    return reports, None
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        return reports, UnavailableError(f"no recovered majority of its replicas answers{reason}")


def _get_horizon(content: LinkContent) -> int:
    metadata = LinkSummary()
    merge_records(metadata, content.metadata)
    return get_horizon(metadata)
