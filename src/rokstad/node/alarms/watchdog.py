"""Alarms for links that have no owner with a majority, and so cannot raise one themselves.

The reachable node with the lowest name watches all links. It asks the other nodes directly, so it
needs neither etcd nor a majority. It keeps the alarm on its disk and sends it to the channels; once
the link is served again, its owner adds the alarm to the replicated log. The other nodes keep
copies, from which the next watcher continues. Links that fail with a site, with all other
nodes, or in large numbers share one alarm.
"""

import asyncio
import time
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from itertools import islice

import msgspec
import structlog
from msgspec.structs import replace

from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, Acknowledgement, AlarmEvent, Trigger
from rokstad.alarms.request_router import AlarmRequestRouter
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.state import LinkAlarmState
from rokstad.configuration.actions import get_queued_actions, remove_logged_actions
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.node.alarms.outage_file import Outage, OutageFile
from rokstad.node.alarms.sites import describe_zones, find_down_zones
from rokstad.notifications.dispatcher_pool import DispatcherPool
from rokstad.notifications.notifier import EventSource, LinkNotifier
from rokstad.series.continuity import index_series

# The pause between surveys, and the time for which a node's answer is waited for.
SURVEY_INTERVAL_SECONDS = 3.0
# The consecutive surveys that must miss a link. They outlast a failover, and a paused watcher.
_MISSED_SURVEY_COUNT = 8
# A shorter queue of actions is not worth a commit of the configuration.
_MIN_REMOVED_ACTIONS = 100
# A stalled disk delays an outage's event by this time.
_SAVE_TIMEOUT_SECONDS = 1.0
# More links than this share an alarm even if no site is down.
_MAX_SEPARATE_ALARM_COUNT = 8
# The returned links of one alarm whose owners are asked to log it at a time.
_MAX_LOGGED_LINK_COUNT = 64

_TRIGGER = Trigger("link_unavailable", "critical", BUILT_IN_RULE)

_logger = structlog.get_logger()


class _GatherReply(msgspec.Struct):
    # The id of the last logged action of each link that the node serves.
    action_ids: dict[str, str]
    outages: dict[str, Outage]
    # The node's `_miss_times` of links without an alarm, or None before its first survey.
    miss_times: dict[str, list[float]] | None = None
    has_finished_startup: bool = False


_GATHER = Call[None, _GatherReply]("alarms/survey", type(None), _GatherReply)


class LinkWatchdog:
    """`get_served_links` returns the `action_ids` of this node's reply to a survey."""

    def __init__(
        self,
        context: NodeContext,
        settings: AlarmSettingsHandle,
        dispatchers: DispatcherPool,
        get_served_links: Callable[[], dict[str, str]],
    ) -> None:
        self._context, self._settings = context, settings
        self._dispatchers = dispatchers
        # The wall-clock times of the consecutive surveys that have missed each link. The other
        # nodes copy the watcher's, so that its restart or its successor continues the count.
        self._miss_times: dict[str, list[float]] = {}
        self._survey_count = 0
        self._unavailable_links: set[str] = set()
        # Whether the cluster has other nodes, and none of them answered the last survey.
        self._is_isolated = False
        # The zones of which no node answered the last survey.
        self._down_zones: list[str] = []
        self._file = OutageFile(context.settings.data_directory / "outages.bin")
        # The outages of the nodes with lower names that answered last. Older ones may have ended.
        self._copies: dict[str, dict[str, Outage]] = {}
        # Whether the links have had time to return since this node started.
        self._has_finished_startup = False

        async def answer_gather_request(_request: None) -> _GatherReply:
            links = self._miss_times.keys() - self._unavailable_links
            return _GatherReply(
                get_served_links(),
                self._file.outages,
                {link: self._miss_times[link] for link in links} if self._survey_count else None,
                self._has_finished_startup,
            )

        _GATHER.register_handler(context.transport, answer_gather_request)

    async def run(self) -> None:
        """Survey the links until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._file.run())
            self._start_reports(await self._file.read_outages(), group)
            while True:
                await asyncio.sleep(SURVEY_INTERVAL_SECONDS)
                is_watcher = await self._is_watcher()
                while is_watcher and self._copies:
                    self._start_reports(self._copies.popitem()[1], group)
                # A former watcher still ends the alarms that it has raised.
                served = await self._gather_links() if is_watcher or self._unavailable_links else {}
                self._unavailable_links -= served.keys()
                self._survey_count += 1
                self._has_finished_startup = self._survey_count >= _MISSED_SURVEY_COUNT
                if not is_watcher:
                    continue
                links = self._context.configuration.placements.keys()
                self._miss_times = {
                    link: [*self._miss_times.get(link, ()), time.time()]
                    for link in links - served.keys() - self._unavailable_links
                }
                for missed in self._group_missed_links():
                    start = int(min(self._miss_times[link][0] for link in missed))
                    self._start_reports(self._create_outage(missed, start), group)
                await self._remove_logged_actions(served)

    async def _is_watcher(self) -> bool:
        context = self._context
        if context.name not in (voters := context.configuration.voters):
            self._miss_times = {}
            return False
        lower = sorted(name for name in voters if name < context.name)
        for nodes in filter(None, (lower[:1], lower[1:])):
            if replies := await _GATHER.gather_replies(
                context.transport, nodes, None, SURVEY_INTERVAL_SECONDS, bool
            ):
                self._copies = {name: reply.outages for name, reply in replies.items()}
                if not self._has_finished_startup:
                    self._miss_times = {}  # Its links may only have waited for the other nodes.
                if (miss_times := replies[min(replies)].miss_times) is not None:
                    self._merge_miss_times(miss_times)
                    self._miss_times = {link: self._miss_times[link] for link in miss_times}
                return False
        return True

    def _merge_miss_times(self, miss_times: Mapping[str, list[float]]) -> None:
        """Keep the longer count of each link in `miss_times`."""
        for link, times in miss_times.items():
            self._miss_times[link] = max(times, self._miss_times.get(link, []), key=len)

    async def _gather_links(self) -> dict[str, str]:
        transport, configuration = self._context.transport, self._context.configuration

        def merge_replies(replies: Mapping[str, _GatherReply]) -> dict[str, str]:
            return {
                link: each for reply in replies.values() for link, each in reply.action_ids.items()
            }

        replies = await _GATHER.gather_replies(
            transport,
            configuration.nodes,
            None,
            SURVEY_INTERVAL_SECONDS,
            is_sufficient=lambda each: (
                merge_replies(each).keys() >= configuration.placements.keys()
            ),
        )
        for reply in replies.values():
            # A restarted watcher continues the count of the nodes that have kept running.
            if reply.has_finished_startup and not self._has_finished_startup:
                self._merge_miss_times(reply.miss_times or {})
        others = configuration.nodes.keys() - {self._context.name}
        self._down_zones = find_down_zones(configuration, {*replies, self._context.name})
        self._is_isolated = bool(others) and others.isdisjoint(replies)
        return merge_replies(replies)

    def _group_missed_links(self) -> list[list[str]]:
        """Return the links of each alarm that is due."""
        counts = {link: len(times) for link, times in sorted(self._miss_times.items())}
        due = [link for link, count in counts.items() if count >= _MISSED_SURVEY_COUNT]
        # The links of one failure are first missed some surveys apart.
        missed = [link for link, count in counts.items() if count >= _MISSED_SURVEY_COUNT // 2]
        has_common_cause = self._is_isolated or self._down_zones
        if due and (has_common_cause or len(missed) > _MAX_SEPARATE_ALARM_COUNT):
            return [missed]
        return [[link] for link in due]

    def _create_outage(self, links: list[str], start: int) -> dict[str, Outage]:
        name, subject = self._context.name, "the link's readings"
        if len(links) > 1:
            subject = f"the readings of {len(links):,} links"
        message = f"{name} finds no owner with a majority of replicas: "
        if self._is_isolated:
            message = f"{name} reaches no other node: unless only this node is cut off, "
        message += f"{subject} are not collected or checked"
        if self._down_zones:
            message = f"{describe_zones(self._down_zones)} not reachable. {message}"
        state = self._raise_alarm(links[0], start, message)
        _logger.error("link_unavailable", link=links[0], link_count=len(links), message=message)
        outage = Outage(links[0], state.encode_checkpoint(), tuple(links[1:]))
        return {state.table.get_alarms()[0].id: outage}

    def _raise_alarm(self, link: str, start: int, message: str) -> LinkAlarmState:
        state = LinkAlarmState(link, {})
        state.table.set_series(index_series(self._context.configuration.links.get(link, ())))
        state.log.set_channels([each.name for each in self._settings.get_value().channels])
        state.table.raise_alarm(LINK_ADDRESS, _TRIGGER, start, now=time.time(), message=message)
        return state

    def _start_reports(self, outages: Mapping[str, Outage], group: asyncio.TaskGroup) -> None:
        for alarm_id, outage in outages.items():
            if (
                alarm_id not in self._file.outages
                and outage.link in self._context.configuration.links
            ):
                self._file.set_outage(alarm_id, outage)
                if (state := outage.decode_state()).table.active_conditions:
                    self._unavailable_links |= {outage.link, *outage.other_links}
                group.create_task(self._report_outage(alarm_id, outage, state))

    async def _report_outage(self, alarm_id: str, outage: Outage, state: LinkAlarmState) -> None:
        """Send the events of `state`, and log them once the links have returned."""
        context, log, table = self._context, state.log, state.table
        links = outage.link, *outage.other_links
        source = EventSource(
            log,
            get_sensors=lambda: [
                sensor for link in links for sensor in context.configuration.links.get(link, ())
            ],
            get_open_alarms=lambda: [alarm for alarm in table.get_alarms() if alarm.is_active],
            request_commit=lambda: None,
        )
        unavailable, unlogged = set(links), dict[str, list[AlarmEvent]]()
        async with asyncio.TaskGroup() as group:
            notifier = LinkNotifier(source, self._dispatchers, group)
            while unavailable or unlogged or any(notifier.count_pending_entries().values()):
                returned = unavailable - self._unavailable_links
                unavailable -= returned
                for link in returned - {outage.link}:
                    unlogged[link] = self._create_shared_events(link, state)
                if returned and not unavailable:
                    _clear_alarm(state)
                self._file.set_outage(
                    alarm_id, replace(outage, checkpoint=state.encode_checkpoint())
                )
                with suppress(TimeoutError):
                    async with asyncio.timeout(_SAVE_TIMEOUT_SECONDS):
                        await self._file.is_saved.wait()
                notifier.set_channels(self._settings.get_value().channels)
                log.committed_sequence = log.next_sequence
                notifier.notify_commit()
                if returned and not unavailable:
                    unlogged[outage.link] = log.get_committed_events()
                for link in await self._log_events(unlogged):
                    del unlogged[link]
                await asyncio.sleep(SURVEY_INTERVAL_SECONDS)
            notifier.set_channels([])
        self._file.set_outage(alarm_id, None)

    def _create_shared_events(self, link: str, shared: LinkAlarmState) -> list[AlarmEvent]:
        """Return the log entries of a link that has returned. They need no acknowledgement."""
        [alarm] = shared.table.get_alarms()
        state = self._raise_alarm(link, alarm.started_at, alarm.message)
        _clear_alarm(state)
        response = Acknowledgement(self._context.name, time.time(), f"Part of alarm {alarm.id}")
        return [
            replace(event, alarm=replace(event.alarm, acknowledgement=response))
            for event in state.log.take_new_entries(0)
            if isinstance(event, AlarmEvent)
        ]

    async def _log_events(self, events: Mapping[str, list[AlarmEvent]]) -> Collection[str]:
        """Pass each link's `events` to its owner, and return the links that have logged them."""
        router, logged = AlarmRequestRouter(self._context), []

        async def log_events(link: str) -> None:
            with suppress(UnavailableError):
                await router.record_outage(link, events[link])
                logged.append(link)

        await asyncio.gather(*map(log_events, islice(events, _MAX_LOGGED_LINK_COUNT)))
        return logged

    async def _remove_logged_actions(self, served: Mapping[str, str]) -> None:
        """Remove from the configuration's queue the actions that every link has logged."""
        configuration = self._context.configuration
        action_ids = list(get_queued_actions(configuration))
        counts = {action_id: index + 1 for index, action_id in enumerate(action_ids)}
        count = min(
            (counts.get(served.get(link, ""), 0) for link in configuration.links), default=0
        )
        if count >= _MIN_REMOVED_ACTIONS:
            with suppress(UnavailableError):
                await self._context.update_configuration(
                    lambda newest: remove_logged_actions(newest, action_ids[count - 1])
                )


def _clear_alarm(state: LinkAlarmState) -> None:
    state.table.clear_alarm(LINK_ADDRESS, _TRIGGER.condition, int(time.time()), now=time.time())
