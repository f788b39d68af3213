"""Alarms for links that have no owner with a majority, and so cannot raise one themselves.

The reachable node with the lowest name watches all links. It asks the other nodes directly, so it
needs neither etcd nor a majority. It keeps the alarm on its disk and sends it to the channels; once
the link is served again, its owner adds the alarm to the replicated log. The other nodes keep
copies, from which the next watcher continues.
"""

import asyncio
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress

import msgspec
import structlog
from msgspec.structs import replace

from rokstad.alarms.model import BUILT_IN_RULE, LINK_ADDRESS, AlarmEvent, Shelf, Trigger
from rokstad.alarms.request_router import AlarmRequestRouter
from rokstad.alarms.series import index_series
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.state import LinkAlarmState
from rokstad.configuration.actions import get_queued_actions, remove_logged_actions
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.notifications.late_outages import LateEventDetector
from rokstad.notifications.mailer import Mailer
from rokstad.notifications.notifier import LinkNotifier, Outbox
from rokstad.notifications.outage_file import Outage, OutageFile
from rokstad.notifications.senders import NotificationSender

# The pause between surveys, and the time for which a node's answer is waited for.
SURVEY_INTERVAL_SECONDS = 3.0
# The consecutive surveys that must miss a link. They outlast a failover, and a paused watcher.
_MISSED_SURVEY_COUNT = 8
# A shorter queue of actions is not worth a commit of the configuration.
_MIN_REMOVED_ACTIONS = 100
# A stalled disk delays an outage's event by this time.
_SAVE_TIMEOUT_SECONDS = 1.0
# A node that does not answer delays the reply to a change of a shelf by this time.
_ANNOUNCEMENT_TIMEOUT_SECONDS = 2.0

_TRIGGER = Trigger("link_unavailable", "critical", BUILT_IN_RULE)

_logger = structlog.get_logger()


class _GatherReply(msgspec.Struct):
    # The id of the last logged action of each link that the node serves.
    action_ids: dict[str, str]
    outages: dict[str, Outage]
    # The shelves of `link_unavailable` by link: of the served links, and the last known of others.
    shelves: dict[str, Shelf] = {}
    ended_shelves: set[Shelf] = set()
    # The node's `_miss_times` of links without an alarm, or None before its first survey.
    miss_times: dict[str, list[float]] | None = None
    has_finished_startup: bool = False


class _ShelfChange(msgspec.Struct):
    shelves: dict[str, Shelf]
    ended_shelves: set[Shelf]


_CHANGE_SHELVES = Call[_ShelfChange, None]("alarms/shelves", _ShelfChange, type(None))
_GATHER = Call[None, _GatherReply]("alarms/survey", type(None), _GatherReply)


class LinkWatchdog:
    """`get_served_links` returns the `action_ids` of this node's reply to a survey.

    `get_shelves` returns the shelves of those links' `link_unavailable` alarms.
    """

    def __init__(
        self,
        context: NodeContext,
        settings: AlarmSettingsHandle,
        sender: NotificationSender,
        mailer: Mailer,
        get_served_links: Callable[[], dict[str, str]],
        get_shelves: Callable[[], dict[str, Shelf]] = dict,
    ) -> None:
        self._context, self._settings = context, settings
        self._sender, self._mailer = sender, mailer
        # The wall-clock times of the consecutive surveys that have missed each link. The other
        # nodes copy the watcher's, so that its restart or its successor continues the count.
        self._miss_times: dict[str, list[float]] = {}
        self._survey_count = 0
        self._unavailable_links: set[str] = set()
        # Whether the cluster has other nodes, and none of them answered the last survey.
        self._is_isolated = False
        self._file = OutageFile(context.settings.data_directory / "outages.bin")
        # The outages of the nodes with lower names that answered last. Older ones may have ended.
        self._copies: dict[str, dict[str, Outage]] = {}
        # The outages of each other node, from its last reply to a survey of the links.
        self._surveyed_outages: dict[str, dict[str, Outage]] = {}
        # The outages of the previous process, and whether their links have had time to return.
        self._restored_ids: set[str] = set()
        self._has_finished_startup = False
        # No owner can be asked for a shelf during an outage. They are not saved, because a shelf
        # can end while this node is stopped.
        self._shelves: dict[str, Shelf] = {}
        # Those that were ended or replaced before their expiry. They override every older reply.
        self._ended_shelves: set[Shelf] = set()

        async def answer_gather_request(_request: None) -> _GatherReply:
            self._update_shelves(served := get_served_links(), get_shelves())
            links = self._miss_times.keys() - self._unavailable_links
            return _GatherReply(
                served,
                self._file.outages,
                self._shelves,
                self._ended_shelves,
                {link: self._miss_times[link] for link in links} if self._survey_count else None,
                self._has_finished_startup,
            )

        async def apply_change(change: _ShelfChange) -> None:
            self._shelves |= change.shelves
            self._end_shelves(change.ended_shelves)

        _GATHER.register_handler(context.transport, answer_gather_request)
        _CHANGE_SHELVES.register_handler(context.transport, apply_change)

    async def announce_shelves(
        self, before: Mapping[str, Shelf], after: Mapping[str, Shelf]
    ) -> None:
        """Tell all nodes of changed shelves, since an outage can begin before the next survey."""
        if before != after:
            await _CHANGE_SHELVES.gather_replies(
                self._context.transport,
                self._context.configuration.nodes,
                _ShelfChange(dict(after), {*before.values()} - {*after.values()}),
                _ANNOUNCEMENT_TIMEOUT_SECONDS,
            )

    async def run(self) -> None:
        """Survey the links until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._file.run())
            outages = await self._file.read_outages()
            self._restored_ids = set(outages)
            self._start_reports(outages, group)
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
                for link, times in self._miss_times.items():
                    if len(times) >= _MISSED_SURVEY_COUNT:
                        self._start_reports(self._create_outage(link, int(times[0])), group)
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
                self._shelves = replies[min(replies)].shelves
                self._end_shelves(replies[min(replies)].ended_shelves)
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
            self._update_shelves(reply.action_ids, reply.shelves)
            self._end_shelves(reply.ended_shelves)
            # A restarted watcher continues the count of the nodes that have kept running.
            if reply.has_finished_startup and not self._has_finished_startup:
                self._merge_miss_times(reply.miss_times or {})
        others = configuration.nodes.keys() - {self._context.name}
        self._surveyed_outages |= {name: replies[name].outages for name in others & replies.keys()}
        self._is_isolated = bool(others) and others.isdisjoint(replies)
        return merge_replies(replies)

    def _update_shelves(self, served: Mapping[str, str], shelves: Mapping[str, Shelf]) -> None:
        """Take the `shelves` of the links that their node has `served`."""
        self._shelves = {link: each for link, each in self._shelves.items() if link not in served}
        self._shelves |= {link: each for link, each in shelves.items() if link in served}

    def _end_shelves(self, ended: Iterable[Shelf]) -> None:
        now = time.time()
        self._ended_shelves = {e for e in (*self._ended_shelves, *ended) if e.expiry_time > now}

    def _find_shelf(self, link: str) -> Shelf | None:
        shelf = self._shelves.get(link)
        is_valid = shelf and shelf.expiry_time > time.time() and shelf not in self._ended_shelves
        return shelf if is_valid else None

    def _has_shelf_ended(self, alarm_id: str, link: str, shelf: Shelf) -> bool:
        """A shelf that only the previous process knew may have ended, and so counts as ended."""
        if alarm_id in self._restored_ids and self._has_finished_startup:
            return shelf != self._find_shelf(link)
        return shelf in self._ended_shelves

    def _create_outage(self, link: str, start: int) -> dict[str, Outage]:
        state = LinkAlarmState(link, {})
        state.table.set_series(index_series(self._context.configuration.links.get(link, ())))
        message = (
            f"{self._context.name} finds no owner with a majority of replicas: "
            "the link's readings are not collected or checked"
        )
        if self._is_isolated:
            message = (
                f"{self._context.name} reaches no other node: unless only this node is cut off, "
                "the link's readings are not collected or checked"
            )
        state.log.set_channels([each.name for each in self._settings.get_value().channels])
        state.table.raise_alarm(LINK_ADDRESS, _TRIGGER, start, now=time.time(), message=message)
        if shelf := self._find_shelf(link):
            [event] = state.log.take_new_entries(0)
            assert isinstance(event, AlarmEvent)
            state.table.restore_alarm(alarm := replace(event.alarm, shelf=shelf))
            state.log.append_event(replace(event, alarm=alarm, is_silent=True))
        _logger.error("link_unavailable", link=link)
        return {state.table.get_alarms()[0].id: Outage(link, state.encode_checkpoint())}

    def _start_reports(self, outages: Mapping[str, Outage], group: asyncio.TaskGroup) -> None:
        for alarm_id, outage in outages.items():
            if (
                alarm_id not in self._file.outages
                and outage.link in self._context.configuration.links
            ):
                self._file.set_outage(alarm_id, outage)
                if (state := outage.decode_state()).table.active_conditions:
                    self._unavailable_links.add(outage.link)
                group.create_task(self._report_outage(alarm_id, outage.link, state))

    def _get_known_outages(self) -> dict[str, dict[str, Outage]]:
        return self._surveyed_outages | {self._context.name: self._file.outages}

    async def _report_outage(self, alarm_id: str, link: str, state: LinkAlarmState) -> None:
        context, log, table = self._context, state.log, state.table

        async def save_state() -> None:
            self._file.set_outage(alarm_id, Outage(link, state.encode_checkpoint()))
            with suppress(TimeoutError):
                async with asyncio.timeout(_SAVE_TIMEOUT_SECONDS):
                    await self._file.is_saved.wait()

        outbox = Outbox(
            log,
            self._sender,
            self._mailer,
            get_sensors=lambda: context.configuration.links[link],
            get_open_alarms=lambda: [alarm for alarm in table.get_alarms() if alarm.is_active],
            request_commit=lambda: None,
            save_state=save_state,
        )
        async with asyncio.TaskGroup() as group:
            notifier, is_logged = LinkNotifier(outbox, group), False
            late_events = LateEventDetector(alarm_id, link)
            late_events.find_channels(self._get_known_outages())
            while not is_logged or any(notifier.count_pending_entries().values()):
                if link not in self._unavailable_links:
                    table.clear_alarm(
                        LINK_ADDRESS, _TRIGGER.condition, int(time.time()), now=time.time()
                    )
                if table.active_conditions:
                    [alarm] = table.get_alarms()
                    if alarm.shelf and self._has_shelf_ended(alarm_id, link, alarm.shelf):
                        shelf = replace(alarm.shelf, expiry_time=0)
                        table.restore_alarm(replace(alarm, shelf=shelf))
                    table.expire_shelves(now=time.time())
                    for name in late_events.find_channels(self._get_known_outages()):
                        notifier.restate_newest_event(name)
                await save_state()
                notifier.set_channels(self._settings.get_value().channels)
                log.committed_sequence = log.next_sequence
                notifier.notify_commit()
                if not (is_logged or table.active_conditions):
                    with suppress(UnavailableError):
                        await AlarmRequestRouter(context).record_outage(
                            link, log.get_committed_events()
                        )
                        is_logged = True
                await asyncio.sleep(SURVEY_INTERVAL_SECONDS)
            notifier.set_channels([])
        self._file.set_outage(alarm_id, None)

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
