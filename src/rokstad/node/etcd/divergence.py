"""Finds that the local etcd member has applied other entries than the rest of its quorum.

Members with rolled-back logs can elect a leader that overwrites applied entries. etcd does not
notice that, and each member goes on answering from its own state.
"""

import asyncio
import contextlib
import time
from collections.abc import Sequence

from rokstad.configuration.model import NodeInfo
from rokstad.errors import UnavailableError
from rokstad.node.etcd.client import EtcdClient, EtcdEntry
from rokstad.node.etcd.keys import STATE_PREFIX

# The interval between comparisons that find no difference.
_INTERVAL_SECONDS = 15.0
# The timeout of the read from another member.
_TIMEOUT_SECONDS = 2.0


class DivergenceDetector:
    """Compares the local member's state with that of the others, by linearizable reads."""

    def __init__(self, local: EtcdClient, others: EtcdClient) -> None:
        self._local, self._others = local, others
        self._due_time = 0.0

    async def is_diverged(self, others: Sequence[NodeInfo]) -> bool:
        """Return whether a comparison is due, and the member differs from most of `others`."""
        if time.monotonic() < self._due_time:
            return False
        # A key that is created and deleted between two reads could fail one comparison.
        with contextlib.suppress(UnavailableError):
            return await self._compare_states(others) and await self._compare_states(others)
        return False

    async def _compare_states(self, others: Sequence[NodeInfo]) -> bool:
        own = await self._local.get_entries(STATE_PREFIX)
        states = await asyncio.gather(*map(self._read_state, others))
        if own != await self._local.get_entries(STATE_PREFIX):
            self._due_time = 0.0
            return False
        self._due_time = time.monotonic() + _INTERVAL_SECONDS
        return sum(state not in (None, own) for state in states) > states.count(own)

    async def _read_state(self, node: NodeInfo) -> dict[bytes, EtcdEntry] | None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                return await self._others.get_entries(STATE_PREFIX, member=node)
        return None
