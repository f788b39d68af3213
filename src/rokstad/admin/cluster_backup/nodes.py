"""The administrator's requests to the replicas of a running cluster."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Iterable, Mapping
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.net.calls import Call
from rokstad.net.session import ClusterSession
from rokstad.node import backup_calls
from rokstad.node.backup_calls import LinkView, PageRequest
from rokstad.protocol.rates import NO_EPOCH, Epoch
from rokstad.protocol.records import LinkSummary, Revision
from rokstad.replication.comparison import SummaryQuery
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND
from rokstad.storage.packed_summary import PERIOD_SECONDS, Period
from rokstad.storage.summary import merge_records, merge_summary

_REQUEST_TIMEOUT_SECONDS = 60.0
# The pieces of this many requests fit in the send buffer of a connection.
_MAX_NODE_REQUESTS = 10
# A configuration that is this recent serves all the links that retry.
_CONFIGURATION_SECONDS = 1.0

_Request = TypeVar("_Request")
_Reply = TypeVar("_Reply")


class ReplicaReport(NamedTuple):
    """A replica's metadata, and its periods that differ from the digests of a query."""

    is_recovered: bool
    epoch: Epoch
    metadata: LinkSummary
    periods: list[Period]


class Nodes:
    """Limits the requests to each node. A failure raises `UnavailableError`."""

    def __init__(self, session: ClusterSession) -> None:
        self.session = session
        self._limits = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(_MAX_NODE_REQUESTS)
        )
        self._lock = asyncio.Lock()
        self._fetched: tuple[float, Configuration] | None = None

    async def fetch_configuration(self) -> Configuration:
        async with self._lock:
            if self._fetched is None or time.monotonic() > self._fetched[0]:
                configuration = await self.session.fetch_configuration()
                self._fetched = time.monotonic() + _CONFIGURATION_SECONDS, configuration
            return self._fetched[1]

    async def send_request(
        self, call: Call[_Request, _Reply], node: str, request: _Request
    ) -> _Reply:
        async with self._limits[node]:
            transport = self.session.transport
            return await call.send_request(transport, node, request, _REQUEST_TIMEOUT_SECONDS)

    async def read_replica(
        self, node: str, view: LinkView, digests: Mapping[int, int], known: dict[Period, Period]
    ) -> ReplicaReport:
        """Compare `node` with `digests`. Reports share equal periods through `known`."""
        report = ReplicaReport(True, NO_EPOCH, LinkSummary(), [])
        end: int | None = MAX_SECOND
        tables_digest, revisions = 0, dict[str, Revision]()
        while end is not None:
            listed = {start: digest for start, digest in digests.items() if start < end}
            query = SummaryQuery(
                revisions, tables_digest, MIN_SECOND - PERIOD_SECONDS, end, listed, 0
            )
            reply = await self.send_request(backup_calls.READ_PAGE, node, PageRequest(view, query))
            page = reply.page
            merge_records(report.metadata, filter(None, page.states.values()))
            revisions = {key: each.revision for key, each in report.metadata.states.items()}
            if page.tables:
                merge_summary(report.metadata, replace(page.tables.decode_summary(), states={}))
                tables_digest = page.tables.digest
            report.periods.extend(known.setdefault(each, each) for each in page.periods)
            is_recovered = report.is_recovered and reply.is_recovered
            report, end = (
                report._replace(is_recovered=is_recovered, epoch=reply.epoch),
                page.next_end,
            )
        return report


async def gather_results(awaitables: Iterable[Awaitable[_Reply]]) -> list[_Reply]:
    """Like `asyncio.gather`, but the first failure cancels the others."""
    tasks = list(map(asyncio.ensure_future, awaitables))
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
