"""`rokstad cluster restore`: prepares the nodes, and then sends the history to the running cluster.

Each segment is read once and goes to its link's owner, newest first. The other replicas copy it by
repair. The owner knows what is still pending, so an interrupted restore continues where it was.
"""

import asyncio
import math
import secrets
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path

from rokstad.admin.cluster_backup.nodes import Nodes, gather_results
from rokstad.admin.cluster_backup.object_store import ObjectStore
from rokstad.admin.cluster_backup.repository import (
    LinkContent,
    PeriodContent,
    Repository,
    Snapshot,
)
from rokstad.admin.cluster_backup.seeding import Seeding
from rokstad.admin.cluster_backup.verification import SegmentDownloader
from rokstad.admin.directory import ClusterDirectory
from rokstad.admin.recovery import describe_copies, replace_admin_token
from rokstad.configuration.model import Configuration
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.errors import InvalidInputError, RokstadError, UnavailableError
from rokstad.net.connection import Hello
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.node import backup_calls as calls
from rokstad.protocol.records import LinkSummary
from rokstad.protocol.seconds import format_time
from rokstad.replication.messages import MAX_REQUEST_CHUNKS
from rokstad.resolver import run_event_loop
from rokstad.storage.coverage import MIN_SECOND
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.identities import is_prefix, list_identities
from rokstad.storage.packed_summary import PERIOD_SECONDS, Period
from rokstad.storage.range_table import RangeTable, decode_table, encode_table
from rokstad.storage.segment import Segment
from rokstad.storage.segment_transfer import Piece
from rokstad.storage.summary import get_horizon, merge_records

# With fewer, the store is idle while the owners sync their files. With many more, the links would
# all send at once, and then all wait for their replicas at once.
_MAX_ACTIVE_PERIODS = 4
_MAX_ACTIVE_SEGMENTS = 24
# Once a majority has a period, the link waits this long for its other replicas.
_STRAGGLER_SECONDS = 30.0
_CHECK_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.25
_MAX_POLL_SECONDS = 4.0
# A link begins again, with its current owner, if its history makes no progress for this long.
_STALL_SECONDS = 120.0
# The command fails if no link makes any progress for this long.
_TIMEOUT_SECONDS = 600.0


@dataclass
class RestoreOptions:
    """`number` selects a snapshot, by default the newest. See `Seeding` for the others."""

    number: int | None = None
    radio_key_path: Path | None = None
    keeps_token: bool = False


@dataclass
class RestoreReport:
    """`on_prepared` runs before the nodes are awaited, with those that the command has prepared."""

    on_prepared: Callable[[Snapshot, Configuration, list[str]], None]
    # Takes the name of any new token in client.toml.
    on_started: Callable[[str | None], None]
    on_progress: Callable[[str], None]
    # Takes the nodes that do not answer while others do, whenever they change.
    on_silent_nodes: Callable[[list[str]], None] = lambda _: None
    byte_count: int = 0
    # What has not been restored.
    problems: list[str] = field(default_factory=list)


def restore_cluster(
    directory: Path, location: str, options: RestoreOptions, report: RestoreReport
) -> None:
    """Restore a snapshot to the nodes of `directory`, or continue to."""

    async def run_steps() -> None:
        reporter = asyncio.create_task(_report_silent_nodes(directory, report))
        try:
            await _run_restore(ClusterDirectory(directory), location, options, report)
        finally:
            reporter.cancel()

    run_event_loop(run_steps())


async def _report_silent_nodes(directory: Path, report: RestoreReport) -> None:
    """A restored replica recovers only from all its peers, so one silent node stops the restore."""
    reported: list[str] = []
    while True:
        await asyncio.sleep(_CHECK_TIMEOUT_SECONDS)
        if copies := await describe_copies(directory):
            newest = max((each.configuration for each in copies.values()), key=lambda c: c.version)
            if (silent := sorted(newest.nodes.keys() - copies.keys())) and silent != reported:
                report.on_silent_nodes(silent)
            reported = silent


async def _run_restore(
    directory: ClusterDirectory, location: str, options: RestoreOptions, report: RestoreReport
) -> None:
    token_hash = directory.read_token_hash() if options.keeps_token else ""
    async with aclosing(
        ClusterSession(directory.path, PeerKind.ADMIN, timeout_seconds=0)
    ) as session:
        # The directory may know a later incarnation, for which the restored nodes must not stop.
        session.transport.set_hello(Hello(session.transport.hello.incarnation))
        repository = Repository(ObjectStore(location))
        await repository.load_listing()
        snapshot = await repository.read_snapshot(repository.select_snapshot(options.number))
        report.problems += [f"from the backup: {problem}" for problem in snapshot.problems]
        contents = await _read_links(repository, snapshot)
        if await _find_running_cluster(session, snapshot) is None:
            seeding = Seeding(directory, repository, snapshot)
            with directory.hold_lock():
                prepared = await seeding.prepare_nodes(contents, options.radio_key_path, token_hash)
            report.problems += seeding.problems
            report.on_prepared(snapshot, *prepared)
        while (configuration := await _find_running_cluster(session, snapshot)) is None:  # noqa: ASYNC110
            await asyncio.sleep(2 * _POLL_SECONDS)
    async with aclosing(
        ClusterSession(directory.path, PeerKind.ADMIN, timeout_seconds=120)
    ) as session:
        token, token_name = configuration.tokens.get(directory.read_token_hash()), None
        if token is None or token.is_suspended:
            with directory.hold_lock():
                token_name = await replace_admin_token(session, directory, configuration)
        report.on_started(token_name)
        await _HistoryRestore(Nodes(session), repository, report).run(contents)


async def _read_links(repository: Repository, snapshot: Snapshot) -> dict[str, LinkContent]:
    contents, limit = {}, asyncio.Semaphore(_MAX_ACTIVE_SEGMENTS)

    async def read_link(link: str) -> None:
        try:
            async with limit:
                contents[link] = await repository.read_document(snapshot.links[link], LinkContent)
        except DamagedDataError as error:
            raise RokstadError(f"{error}; restore an earlier --snapshot") from error

    await gather_results(map(read_link, snapshot.links))
    return dict(sorted(contents.items()))


async def _find_running_cluster(
    session: ClusterSession, snapshot: Snapshot
) -> Configuration | None:
    """Return the configuration of the nodes if they have begun a later incarnation.

    A snapshot of their own incarnation also continues a restore that has pending history.
    """
    saved = snapshot.decode_configuration()
    try:
        configuration = await session.fetch_configuration(has_inventory=False)
    except UnavailableError:
        return None
    if configuration.incarnation > saved.incarnation:
        return configuration
    if any(hello.is_confirmed for hello in session.transport.list_peer_hellos().values()):
        if configuration.incarnation == saved.incarnation and await _has_pending_history(session):
            return configuration
        raise InvalidInputError(
            "the nodes are running with other data; a restore needs stopped nodes without a data/"
        )
    return None


async def _has_pending_history(session: ClusterSession) -> bool:
    configuration = await session.fetch_configuration()
    replies = await gather_results(
        _query_owner(session, configuration, link) for link in configuration.links
    )
    return any(end is not None for each in replies for end in each.values())


async def _query_owner(
    session: ClusterSession, configuration: Configuration, link: str
) -> dict[str, int | None]:
    """Return the end of the link's pending history by its owner's name, or {} without an owner."""
    update = calls.RestoreUpdate(calls.create_link_view(configuration, link))
    return await calls.UPDATE_RESTORE.gather_replies(
        session.transport, configuration.placements[link].nodes, update, 10, is_sufficient=bool
    )


async def _pause_polling(start_time: float) -> None:
    if (seconds := time.monotonic() - start_time) > _STALL_SECONDS:
        raise UnavailableError("no majority of its replicas copies its history")
    await asyncio.sleep(min(max(seconds / 8, _POLL_SECONDS), _MAX_POLL_SECONDS))


class _HistoryRestore:
    def __init__(self, nodes: Nodes, repository: Repository, report: RestoreReport) -> None:
        self._nodes, self._repository, self._report = nodes, repository, report
        self._downloader = SegmentDownloader(repository)
        self._period_limit = asyncio.Semaphore(_MAX_ACTIVE_PERIODS)
        self._segment_limit = asyncio.Semaphore(_MAX_ACTIVE_SEGMENTS)
        self._start_time = self._progress_time = time.monotonic()
        self._remaining_bytes: dict[tuple[str, int], int] = {}
        self._restored_links: list[str] = []

    async def run(self, contents: dict[str, LinkContent]) -> None:
        self._remaining_bytes = {
            (link, start): sum(entry.sizes.values())
            for link, content in contents.items()
            for start, entry in content.periods.items()
        }
        await gather_results(self._restore_link(*item) for item in contents.items())
        self._report.byte_count = self._downloader.byte_count
        if contents and not self._restored_links:
            raise InvalidInputError(
                "nothing was copied, since the running cluster has no restore in progress"
            )

    async def _restore_link(self, link: str, content: LinkContent) -> None:
        while True:
            try:
                return await self._send_link(link, content)
            except UnavailableError as error:
                if time.monotonic() > self._progress_time + _TIMEOUT_SECONDS:
                    raise UnavailableError(
                        f"link {link!r} makes no progress ({error}); run the command again"
                    ) from error
            await asyncio.sleep(2 * _POLL_SECONDS)

    async def _send_link(self, link: str, content: LinkContent) -> None:
        configuration = await self._nodes.fetch_configuration()
        if not is_prefix(content.identities, list_identities(configuration.links.get(link, ()))):
            self._report.problems.append(f"link {link!r}, which has other sensors in the cluster")
            return
        view = calls.create_link_view(configuration, link)
        if not (replies := await _query_owner(self._nodes.session, configuration, link)):
            raise UnavailableError("it has no owner")
        owner, incomplete_end = next(iter(replies.items()))
        if incomplete_end is None:
            return
        self._restored_links.append(link)
        digests = {start: entry.digest for start, entry in content.periods.items()}
        report = await self._nodes.read_replica(owner, view, digests, {})
        merge_records(metadata := LinkSummary(), report.metadata.states.values())
        horizon = get_horizon(metadata)
        periods = [each for each in report.periods if each.start in content.periods]
        for start in content.periods.keys() - {each.start for each in periods}:
            self._remaining_bytes.pop((link, start), None)
        for held in periods:
            async with self._period_limit:
                sent = await self._send_period(owner, view, content, held, horizon)
            self._remaining_bytes.pop((link, held.start), None)
            self._report_progress()
            check = calls.PeriodCheck(view, held.start, encode_table(sent, held.start))
            await self._wait_for_copies(owner, configuration.placements[link], check)
            await self._send_update(owner, calls.RestoreUpdate(view, compares_replicas=True))
        await self._wait_for_majority(owner, view)
        await self._send_update(owner, calls.RestoreUpdate(view, is_final=True))

    async def _send_period(
        self, owner: str, view: calls.LinkView, link: LinkContent, held: Period, horizon: int
    ) -> RangeTable:
        """Send what the owner lacks, given that it has `held`. Return all that is not damaged."""
        start, entry, covered = held.start, link.periods[held.start], held.decode_covered()
        damaged: list[RangeTable] = []

        def record_damage(table: RangeTable, error: DamagedDataError) -> None:
            damaged.append(table)
            problem = (
                f"readings of link {view.link!r} in the ten days from {format_time(start)}: {error}"
            )
            self._report.problems += {problem}.difference(self._report.problems)

        async def send_segment(segment: Segment) -> None:
            table = segment.decode_coverage()
            if table.clip_seconds(horizon).subtract_table(covered).range_count:
                try:
                    await self._send_segment(owner, view, len(link.identities), segment)
                except DamagedDataError as error:
                    record_damage(table, error)

        try:
            content = await self._repository.read_document(entry.name, PeriodContent)
        except DamagedDataError as error:
            content = PeriodContent()
            record_damage(decode_table(entry.known, start), error)
        await gather_results(map(send_segment, content.segments))
        if content.lost and content.lost != held.lost:
            request = calls.LostRanges(view, len(link.identities), start, content.lost)
            await self._nodes.send_request(calls.WRITE_LOST_RANGES, owner, request)
        ends = {header.key: header.end for header in held.decode_chunks()}
        chunks = [
            each for each in content.chunks if ends.get(each.header.key, -1) < each.header.end
        ]
        for offset in range(0, len(chunks), MAX_REQUEST_CHUNKS):
            update = calls.RestoreUpdate(view, chunks[offset : offset + MAX_REQUEST_CHUNKS])
            await self._send_update(owner, update)
        abandoned = RangeTable.from_tables(damaged)
        if damaged:
            update = calls.RestoreUpdate(view, abandoned={start: encode_table(abandoned, start)})
            await self._send_update(owner, update)
        return decode_table(entry.known, start).subtract_table(abandoned)

    async def _send_segment(
        self, owner: str, view: calls.LinkView, address_count: int, segment: Segment
    ) -> None:
        async def send_piece(piece: Piece, data: memoryview) -> None:
            request = calls.UploadedPiece(upload_id, piece, bytes(data))
            if not await self._nodes.send_request(calls.WRITE_PIECE, owner, request):
                raise DamagedDataError(f"checksum mismatch in {piece.name}{piece.suffix}")
            self._progress_time = time.monotonic()

        async with self._segment_limit:
            offer, index = await self._repository.read_index(segment)
            upload = calls.Upload(view, address_count, upload_id := secrets.token_bytes(16), offer)
            await self._nodes.send_request(calls.BEGIN_UPLOAD, owner, upload)
            try:
                await self._downloader.read_pieces(index, send_piece)
            except DamagedDataError:
                with suppress(UnavailableError):
                    await self._nodes.send_request(calls.END_UPLOAD, owner, (upload_id, False))
                raise
            await self._nodes.send_request(calls.END_UPLOAD, owner, (upload_id, True))

    async def _send_update(self, owner: str, update: calls.RestoreUpdate) -> int:
        end = await self._nodes.send_request(calls.UPDATE_RESTORE, owner, update)
        return MIN_SECOND if end is None else end

    async def _wait_for_copies(
        self, owner: str, replicas: ReplicaSet, check: calls.PeriodCheck
    ) -> None:
        """The owner would compare a period on which they differ slowly, range by range."""
        start_time, quorum_time = time.monotonic(), math.inf
        transport = self._nodes.session.transport
        while True:
            await self._send_update(owner, calls.RestoreUpdate(check.view, requests_copies=True))
            replies = await calls.CHECK_PERIOD.gather_replies(
                transport, replicas.nodes, check, _CHECK_TIMEOUT_SECONDS
            )
            now = time.monotonic()
            if replicas.is_quorum_without_newcomer([node for node in replies if replies[node]]):
                quorum_time = min(quorum_time, now)
                if all(replies.values()) or now > quorum_time + _STRAGGLER_SECONDS:
                    self._progress_time = now
                    return
            await _pause_polling(start_time)

    async def _wait_for_majority(self, owner: str, view: calls.LinkView) -> None:
        """Return once the owner has found the whole history on a majority."""
        update, start_time = calls.RestoreUpdate(view, compares_replicas=True), time.monotonic()
        while await self._send_update(owner, update) > MIN_SECOND:
            await _pause_polling(start_time)

    def _report_progress(self) -> None:
        if byte_count := self._downloader.byte_count:
            remaining_bytes = sum(self._remaining_bytes.values())
            seconds = remaining_bytes * (time.monotonic() - self._start_time) / byte_count
            end = max((start for _, start in self._remaining_bytes), default=None)
            self._report.on_progress(
                f"{byte_count:,} bytes of history, {timedelta(seconds=round(seconds))} left"
                + ("" if end is None else f"; sent from {format_time(end + PERIOD_SECONDS)} on")
            )
