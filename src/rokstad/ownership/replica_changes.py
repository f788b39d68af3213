"""Commits completed replica set changes, with many links in one configuration generation."""

import asyncio
import time
from functools import partial

import structlog

from rokstad.configuration.model import Configuration
from rokstad.configuration.replica_moves import advance_placements, complete_changes
from rokstad.configuration.replica_set import ChangeReady
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.calls import OneWayCall

_REPORT_CHANGE = OneWayCall("replica_change.ready", ChangeReady)
_BATCH_SECONDS = 0.5
# The committing node rotates, so that a node that some owner cannot reach only delays a change.
_ROTATION_SECONDS = 10

_logger = structlog.get_logger()


class ChangeCommitter:
    """All owners report to one node, because concurrent commits conflict and each costs O(nodes).

    Any node may commit a report at any time: it applies only to the same version of the set.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._changes: set[ChangeReady] = set()
        self._has_changes = asyncio.Event()
        _REPORT_CHANGE.register_handler(context.transport, self._receive_change)

    def report_change(self, change: ChangeReady) -> None:
        """Request the commit of `change`. The report may be lost, so the owner repeats it."""
        nodes = sorted(self._context.live_nodes | {self._context.name})
        node = nodes[int(time.time() / _ROTATION_SECONDS) % len(nodes)]
        _REPORT_CHANGE.send_message(self._context.transport, node, change)

    async def run(self) -> None:
        """Commit the reported changes until cancelled."""
        while await self._has_changes.wait():
            await asyncio.sleep(_BATCH_SECONDS)
            self._has_changes.clear()
            changes, self._changes = self._changes, set()
            try:
                await self._context.update_configuration(partial(self._apply_changes, changes))
            except UnavailableError as error:
                _logger.warning("replica_set_change_delayed", count=len(changes), error=str(error))

    def _apply_changes(self, changes: set[ChangeReady], base: Configuration) -> Configuration:
        """Also begin each link's next change, which would otherwise cost it one more epoch."""
        completed, context = complete_changes(changes, base), self._context
        if not context.has_lease():
            return completed
        return advance_placements(completed, context.live_nodes, context.owners)

    def _receive_change(self, change: ChangeReady) -> None:
        self._changes.add(change)
        self._has_changes.set()
