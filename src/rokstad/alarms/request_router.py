"""Alarm requests from any node to the owners of the links concerned."""

import time
from collections.abc import AsyncIterator, Collection
from typing import Generic, Literal, TypeVar

import msgspec

from rokstad.alarms.listing import merge_alarm_lists
from rokstad.alarms.log_query import LogPart, LogQuery, merge_log_parts, parse_log_cursor
from rokstad.alarms.model import AcknowledgementOutcome, AlarmEvent, ShelfOutcome, get_id_prefix
from rokstad.alarms.moves import StateTransfer, TransferRequest, list_later_links
from rokstad.alarms.rules import Rule, Severity
from rokstad.alarms.views import AlarmList, AlarmView, EventList
from rokstad.context.node_context import NodeContext
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.calls import request_from_owners
from rokstad.errors import InvalidInputError
from rokstad.net.calls import Call

# The transport channel of every `Operation`.
CHANNEL = "alarms"
# For a listing of alarms, which an owner has in memory.
_LISTING_TIMEOUT_SECONDS = 2.0
# For operations that write, or read the archive.
_DISK_TIMEOUT_SECONDS = 10.0

_Result = TypeVar("_Result")


class ListAlarms(msgspec.Struct, tag=0):
    """The result is an `AlarmList`. With `ended_by`, it has only those that these rules cancel."""

    selection: Selection
    limit: int
    ended_by: tuple[Rule, ...] | None = None
    # See `list_alarms`.
    search: str = ""
    visible_dams: tuple[str, ...] = ()


class AcknowledgeAlarms(msgspec.Struct, tag=2):
    """The result is a list of `AlarmView` with their `AcknowledgementOutcome`."""

    alarm_ids: set[str]
    user: str
    comment: str
    occurrence_counts: dict[str, int] = {}
    severities: dict[str, Severity] = {}
    # Unless empty, an alarm that also concerns another dam is treated as unknown.
    dams: tuple[str, ...] = ()
    # The key of the caller's token, which must be valid when the owner applies the operation.
    token_hash: str | None = None


class ShelveAlarms(msgspec.Struct, tag=3):
    """The result is a list of `AlarmView` with their `ShelfOutcome`. A duration of 0 unshelves."""

    alarm_ids: set[str]
    user: str
    comment: str
    duration_seconds: int
    # As in `AcknowledgeAlarms`.
    dams: tuple[str, ...] = ()
    token_hash: str | None = None


class RecordOutage(msgspec.Struct, tag=4):
    """Logs the events of an alarm that was raised while the link had no owner."""

    events: list[AlarmEvent]


class ExportSeries(msgspec.Struct, tag=5):
    """The result is a list with the `StateTransfer` of each series that has left the link."""

    requests: list[TransferRequest]


class RefreshShelves(msgspec.Struct, tag=6):
    """Applies the current shelves that the sensors have on the links from which they moved."""

    sensor_ids: set[str]


Operation = (
    ListAlarms
    | LogQuery
    | AcknowledgeAlarms
    | ShelveAlarms
    | RecordOutage
    | ExportSeries
    | RefreshShelves
)


class Request(msgspec.Struct):
    """An operation on links that the receiver is believed to own."""

    links: list[str]
    operation: Operation
    version: Literal[3] = 3
    # The generation of the sender's configuration, whose changes the answer must reflect.
    generation: int = 0


class Response(msgspec.Struct, Generic[_Result]):
    """`links` are those of the request that `result` covers."""

    links: list[str]
    result: _Result


def create_call(response_type: type[Response[_Result]]) -> Call[Request, Response[_Result]]:
    """Return the channel of all operations, with the `response_type` of one of them."""
    return Call(CHANNEL, Request, response_type)


class AlarmRequestRouter:
    """Unless `is_partial`, a method raises `UnavailableError` if an owner does not answer."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context

    async def list_alarms(
        self, links: Collection[str], operation: ListAlarms, *, is_partial: bool
    ) -> AlarmList:
        """Return the open alarms of `links`."""
        parts, missing = await self._query_owners(links, operation, Response[AlarmList], is_partial)
        result = merge_alarm_lists(parts, operation.limit)
        result.unavailable_links = missing
        return result

    async def list_events(
        self, links: Collection[str], query: LogQuery, *, is_partial: bool
    ) -> EventList:
        """Return a page of the log of `links`."""
        parts, missing = await self._query_owners(links, query, Response[LogPart], is_partial)
        result = merge_log_parts(parts, query.limit)
        result.unavailable_links = missing
        return result

    async def iterate_events(
        self, links: Collection[str], query: LogQuery
    ) -> AsyncIterator[EventList]:
        """Yield every page of the log of `links`, newest first."""
        while True:
            yield (page := await self.list_events(links, query, is_partial=False))
            if page.next_cursor is None:
                return
            query = msgspec.structs.replace(query, before=parse_log_cursor(page.next_cursor))

    async def acknowledge_alarms(
        self, operation: AcknowledgeAlarms
    ) -> list[tuple[AlarmView, AcknowledgementOutcome]]:
        """Return each alarm with its outcome. The first acknowledgement of an alarm is kept."""
        response_type = Response[list[tuple[AlarmView, AcknowledgementOutcome]]]
        links = self._find_links(operation.alarm_ids)
        parts, _ = await self._query_owners(links, operation, response_type, False)
        results = [result for part in parts for result in part]
        _require_alarms(operation, [alarm for alarm, _ in results], "alarm")
        return results

    async def shelve_alarms(self, operation: ShelveAlarms) -> list[tuple[AlarmView, ShelfOutcome]]:
        """Return each alarm with its outcome. Another user's shelf is not replaced."""
        response_type = Response[list[tuple[AlarmView, ShelfOutcome]]]
        links = self._find_links(operation.alarm_ids)
        parts, _ = await self._query_owners(links, operation, response_type, False)
        results = [result for part in parts for result in part]
        alarms = [alarm for alarm, _ in results]
        await self._refresh_shelves(alarms, is_required=not operation.duration_seconds)
        if refused := [alarm.id for alarm, outcome in results if outcome == "not_shelvable"]:
            raise InvalidInputError(
                f"alarm {refused[0]!r} is link_unavailable, which cannot be shelved; the request "
                f"was applied to {len(alarms) - len(refused)} of {len(operation.alarm_ids)} alarms"
            )
        _require_alarms(operation, alarms, "open alarm")
        return results

    async def record_outage(self, link: str, events: list[AlarmEvent]) -> None:
        """Add `events`, which the channels have been sent, to the log of `link`."""
        await self._query_owners([link], RecordOutage(events), Response[None], False)

    async def fetch_transfers(
        self, link: str, requests: list[TransferRequest]
    ) -> list[StateTransfer]:
        """Return the answers of the owner of `link` to those `requests` that it can answer."""
        operation = ExportSeries(requests)
        parts, _ = await self._query_owners([link], operation, Response[list[StateTransfer]], False)
        return [transfer for part in parts for transfer in part]

    async def _refresh_shelves(self, alarms: list[AlarmView], *, is_required: bool) -> None:
        """Pass a change of the shelves of `alarms` to the links to which their sensors moved.

        Those links also poll for it, but until an unshelving arrives they would omit notifications.
        """
        origins = {(each.sensor_id, each.link) for each in alarms if each.sensor_id}
        operation = RefreshShelves({sensor_id for sensor_id, _ in origins})
        for links in list_later_links(self._context.configuration, origins, int(time.time())):
            await self._query_owners(links, operation, Response[None], not is_required)

    def _find_links(self, alarm_ids: set[str]) -> list[str]:
        prefixes = {alarm_id.partition("-")[0] for alarm_id in alarm_ids}
        return [
            link for link in self._context.configuration.links if get_id_prefix(link) in prefixes
        ]

    async def _query_owners(
        self,
        links: Collection[str],
        operation: Operation,
        response_type: type[Response[_Result]],
        is_partial: bool,
    ) -> tuple[list[_Result], list[str]]:
        """Return each owner's result, and the links that none of them covers."""
        call, results = create_call(response_type), []
        is_listing = isinstance(operation, ListAlarms)
        timeout_seconds = _LISTING_TIMEOUT_SECONDS if is_listing else _DISK_TIMEOUT_SECONDS

        async def query_node(node: str, owned: list[str]) -> list[str]:
            request = Request(owned, operation, generation=self._context.configuration.generation)
            response = await call.send_request(
                self._context.transport, node, request, timeout_seconds
            )
            results.append(response.result)
            return response.links

        missing = await request_from_owners(self._context, links, query_node, is_partial=is_partial)
        return results, missing


def _require_alarms(
    operation: AcknowledgeAlarms | ShelveAlarms, alarms: list[AlarmView], noun: str
) -> None:
    alarm_ids = operation.alarm_ids
    noun += " that concerns only the token's dams" if operation.dams else ""
    if unknown := alarm_ids - {alarm.id for alarm in alarms}:
        raise InvalidInputError(
            f"no {noun} has the id {min(unknown)!r}; "
            f"the request was applied to {len(alarms)} of {len(alarm_ids)} alarms"
        )
