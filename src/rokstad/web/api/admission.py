"""Admission of requests under the node's limits, for as long as their responses last."""

from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack
from typing import Annotated

from fastapi import Depends

from rokstad.delivery.serving.service import DeliveryService
from rokstad.protocol.inventory import SensorInfo
from rokstad.web.api import limits
from rokstad.web.api.parameters import SelectionParameters
from rokstad.web.auth.dam_scope import DamScope


async def _open_reservations() -> AsyncIterator[ExitStack]:
    with ExitStack() as reservations:
        yield reservations


# Closed after the last byte of the response, or when the request fails.
Reservations = Annotated[ExitStack, Depends(_open_reservations, scope="request")]


class Admission:
    """The quotas of one node. Its methods raise status 429."""

    def __init__(self, delivery: DeliveryService) -> None:
        self._delivery = delivery
        self._streams = limits.Quota(limits.MAX_STREAMS, "streams")
        self._large_streams = limits.Quota(limits.MAX_LARGE_STREAMS, "streams of many sensors")
        self._queries = limits.Quota(limits.MAX_QUERIES, "queries")
        self._large_queries = limits.Quota(limits.MAX_LARGE_QUERIES, "queries with large results")
        self._sensors = limits.Quota(limits.MAX_QUERIED_SENSORS, "sensors in running queries")

    def admit_stream(self, reservations: ExitStack) -> None:
        reservations.enter_context(self._streams.reserve_units())

    def admit_positions(self, reservations: ExitStack, position_count: int) -> None:
        """Admit the size of a stream, which has a position for each sensor of its links."""
        if position_count > limits.LARGE_STREAM_SENSORS:
            reservations.enter_context(self._large_streams.reserve_units())

    def admit_result(self, reservations: ExitStack, row_count: int) -> int:
        """Return how many bytes of the result may be encoded ahead of its consumer."""
        if row_count > limits.LARGE_RESULT_ROWS:
            reservations.enter_context(self._large_queries.reserve_units())
        return limits.SHARED_PREFETCH_BYTES // self._queries.used_count

    async def admit_query(
        self, reservations: ExitStack, scope: DamScope, parameters: SelectionParameters
    ) -> Sequence[SensorInfo]:
        """Return the installations in `scope` that the query selects."""
        reservations.enter_context(self._queries.reserve_units())
        catalog = await self._delivery.get_catalog()
        sensors = catalog.select_installations(
            scope.restrict_selection(parameters.build_selection())
        )
        reservations.enter_context(self._sensors.reserve_units(len(sensors)))
        return sensors
