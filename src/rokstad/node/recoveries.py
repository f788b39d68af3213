"""Commits a revision when an imported disk or backup has readings for seconds that were `lost`."""

import asyncio
import time
from functools import partial

import structlog

from rokstad.configuration.register import Author
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.owned import ServedLinks
from rokstad.errors import RokstadError
from rokstad.processes import wait_for_period
from rokstad.series.recoveries import Recovery, apply_recoveries

_CHECK_INTERVAL_SECONDS = 0.5
# Each commit renews the epochs of its links.
_COMMIT_INTERVAL_SECONDS = 5.0
# A search lets replication run at this interval.
_SLICE_SECONDS = 0.005
_REASON = "`rokstad rejoin` or `restore` has imported readings that the device had overwritten"

_logger = structlog.get_logger()


class RecoveryService:
    """Records the recoveries of all this node's links in one revision."""

    def __init__(self, context: NodeContext, served: ServedLinks) -> None:
        self._context, self._served = context, served

    async def run(self) -> None:
        """Work until cancelled."""
        recoveries: list[Recovery] = []
        while True:
            await wait_for_period(_CHECK_INTERVAL_SECONDS)
            if not (recoveries := recoveries or await self._find_recoveries()):
                continue
            author = Author(self._context.name, int(time.time()), _REASON)
            try:
                await self._context.update_configuration(
                    partial(apply_recoveries, recoveries=recoveries, author=author)
                )
                recoveries = []
            except RokstadError as error:
                _logger.warning("revision_delayed", count=len(recoveries), error=str(error))
            await asyncio.sleep(_COMMIT_INTERVAL_SECONDS)

    async def _find_recoveries(self) -> list[Recovery]:
        recoveries, deadline = [], time.monotonic() + _SLICE_SECONDS
        for source in [each.source for each in self._served.links.values()]:
            for _ in range(len(source.unchecked_addresses)):
                recoveries += source.check_next_address()
                if time.monotonic() >= deadline:
                    await asyncio.sleep(_SLICE_SECONDS)
                    deadline = time.monotonic() + _SLICE_SECONDS
        return recoveries
