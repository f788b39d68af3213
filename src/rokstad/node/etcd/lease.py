"""The etcd lease that proves a node alive.

It is renewed on its own thread, so that a busy event loop causes no failover. Renewal stops if
the event loop stalls for `_STALL_SECONDS`, so that a hung node does lose its links.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

import structlog

from rokstad.errors import UnavailableError
from rokstad.node.etcd.client import EtcdClient, EtcdVersion
from rokstad.processes import compute_period_delay
from rokstad.resolver import run_event_loop

# After the death of the etcd leader, a lease lasts an election (1 to 2 s), the TTL and 1 s more.
LEASE_TTL_SECONDS = 4
RENEWAL_SECONDS = 1.0
_RETRY_SECONDS = 0.25
_STALL_SECONDS = 20.0

_logger = structlog.get_logger()


class Renewal(NamedTuple):
    """A successful renewal, the monotonic time of its request, and the version in its reply."""

    lease_id: int
    start_time: float
    version: EtcdVersion


class Lease:
    """Holds a lease while the event loop is responsive, and revokes it on shutdown."""

    def __init__(self, create_client: Callable[[], EtcdClient]) -> None:
        self.lease_id: int | None = None
        self.renewal = Renewal(0, -math.inf, EtcdVersion())
        # Called on the event loop of `run` when a renewal shows another version than the last.
        self.on_version_change: Callable[[], None] = lambda: None
        self._create_client = create_client
        self._renewal_deadline = 0.0
        self._stop_request = Future[None]()

    async def run(self) -> None:
        self._loop = asyncio.get_running_loop()
        renewal = asyncio.create_task(asyncio.to_thread(lambda: run_event_loop(self._keep_lease())))
        try:
            while not renewal.done():
                self._renewal_deadline = time.monotonic() + _STALL_SECONDS
                await asyncio.wait([renewal], timeout=compute_period_delay(RENEWAL_SECONDS))
        finally:
            self._stop_request.set_result(None)
            await renewal

    async def _keep_lease(self) -> None:
        async with contextlib.aclosing(self._create_client()) as etcd:
            async with asyncio.TaskGroup() as tasks:
                renewals = tasks.create_task(self._renew_periodically(etcd))
                await asyncio.shield(asyncio.wrap_future(self._stop_request))
                renewals.cancel()
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(self._revoke_lease(etcd), RENEWAL_SECONDS)

    async def _renew_periodically(self, etcd: EtcdClient) -> None:
        while True:
            try:
                if time.monotonic() < self._renewal_deadline:
                    await self._renew_lease(etcd)
                else:
                    await self._revoke_lease(etcd)
                await asyncio.sleep(RENEWAL_SECONDS)
            except UnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)

    async def _renew_lease(self, etcd: EtcdClient) -> None:
        if (lease_id := self.lease_id) is not None:
            start_time, previous = time.monotonic(), self.renewal.version
            if version := await etcd.renew_lease(lease_id):
                self.renewal = Renewal(lease_id, start_time, version)
            else:
                _logger.warning("lease_expired")
                self.lease_id = None
            if version != previous:
                self._loop.call_soon_threadsafe(self.on_version_change)
        if self.lease_id is None:
            self.lease_id = await etcd.grant_lease(LEASE_TTL_SECONDS)

    async def _revoke_lease(self, etcd: EtcdClient) -> None:
        lease_id, self.lease_id = self.lease_id, None
        if lease_id is not None:
            await etcd.revoke_lease(lease_id)
