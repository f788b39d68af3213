"""Commits the seals of the owned links to the register."""

import asyncio
import time
from functools import partial

import structlog

from rokstad.configuration.register import Author
from rokstad.configuration.sensor_changes import Seal, apply_seals
from rokstad.context.node_context import NodeContext
from rokstad.delivery.serving.owned import ServedLink, ServedLinks
from rokstad.errors import RokstadError, UnavailableError
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.processes import wait_for_period
from rokstad.series.seal_log import extend_seal_log
from rokstad.series.seals import compute_seals
from rokstad.storage.summary import SEALED_GENERATION_KEY

_CHECK_INTERVAL_SECONDS = 0.2
_IDLE_INTERVAL_SECONDS = 1.0
_RETRY_DELAY_SECONDS = 2.0
_CONFIRMATION_TIMEOUT_SECONDS = 3.0
# The reason in the log of an installation whose end or start a seal has increased.
_REASON = "the old device's readings until then were stored before the change took effect"

_logger = structlog.get_logger()


class SealService:
    """Seals all due installations of this node's links in one generation."""

    def __init__(
        self, context: NodeContext, data_plane: DataPlaneService, served: ServedLinks
    ) -> None:
        self._context, self._data_plane, self._served = context, data_plane, served

    async def run(self) -> None:
        """Work until cancelled."""
        while True:
            is_pending = any(each.source.unsealed for each in self._served.links.values())
            await wait_for_period(_CHECK_INTERVAL_SECONDS if is_pending else _IDLE_INTERVAL_SECONDS)
            due = list(filter(self._is_due, self._served.links.values()))
            results = await asyncio.gather(*map(self._prepare_seals, due))
            if not (seals := [seal for result in results for seal in result]):
                continue
            author = Author(self._context.name, int(time.time()), _REASON)
            try:
                await self._context.update_configuration(
                    partial(apply_seals, seals=seals, author=author)
                )
            except RokstadError as error:
                _logger.warning("seal_delayed", installation_count=len(seals), error=str(error))
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

    def _is_due(self, served: ServedLink) -> bool:
        if not served.has_read_quorum:
            return False
        is_current = served.source.has_all_seals(self._context.configuration)
        return not is_current or bool(self._compute_seals(served))

    def _compute_seals(self, served: ServedLink) -> list[Seal]:
        drained_second = self._served.get_drained_second(served.owned.link)
        return compute_seals(served.source.unsealed, served.owned.summary, drained_second)

    async def _prepare_seals(self, served: ServedLink) -> list[Seal]:
        """Stop every later owner that lacks this register, and then compute the seals.

        This also lowers a stored generation that a restore has undone.
        """
        context, link = self._context, served.owned.link
        if not await context.confirm_configuration(_CONFIRMATION_TIMEOUT_SECONDS):
            return []
        if served.source.sensors != context.configuration.links.get(link):
            return []  # The next epoch has the newer register.
        value = extend_seal_log(
            served.owned.summary, context.configuration.generation, self._compute_seals(served)
        )
        try:
            await self._data_plane.write_state(link, SEALED_GENERATION_KEY, value)
            owned = await self._data_plane.confirm_ownership(link)
        except UnavailableError:
            return []
        return self._compute_seals(served) if owned is served.owned else []
