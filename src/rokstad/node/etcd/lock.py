"""An advisory lock in etcd. It prevents contention; safety must not depend on it."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from rokstad.errors import UnavailableError
from rokstad.node.etcd.client import EtcdClient
from rokstad.node.etcd.lease import LEASE_TTL_SECONDS, RENEWAL_SECONDS

_POLL_SECONDS = 0.05
_ACQUIRE_TIMEOUT_SECONDS = 25.0
# A holder whose disk has stalled must not block the other nodes.
_MAX_RENEWALS = 10


@contextlib.asynccontextmanager
async def hold_lock(etcd: EtcdClient, key: bytes) -> AsyncIterator[None]:
    """Hold `key` under a lease of its own, which expires if the release fails."""
    lease_id = await etcd.grant_lease(LEASE_TTL_SECONDS)
    renewals = asyncio.create_task(_renew_lease(etcd, lease_id))
    deadline = time.monotonic() + _ACQUIRE_TIMEOUT_SECONDS
    try:
        while (entry := await etcd.get_entry(key)).lease != lease_id:
            if time.monotonic() > deadline:
                raise UnavailableError("another node is changing the configuration; try again")
            if entry.lease:
                await asyncio.sleep(_POLL_SECONDS)
            elif await etcd.compare_and_put(entry, b"", lease_id=lease_id):
                break
        yield
    finally:
        renewals.cancel()
        with contextlib.suppress(UnavailableError, TimeoutError):
            await asyncio.wait_for(etcd.revoke_lease(lease_id), RENEWAL_SECONDS)


async def _renew_lease(etcd: EtcdClient, lease_id: int) -> None:
    for _ in range(_MAX_RENEWALS):
        await asyncio.sleep(RENEWAL_SECONDS)
        with contextlib.suppress(UnavailableError):
            await etcd.renew_lease(lease_id)
