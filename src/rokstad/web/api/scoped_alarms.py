"""Alarms and their log, without what they say about dams outside a token's scope.

A selection by dam still matches entries that also concern other dams: the link-wide alarms and the
channels of a shared link, and the change that moved a rule from one dam to another.
"""

import asyncio
from collections.abc import Collection, Iterable
from dataclasses import replace
from typing import Any

from rokstad.alarms.log_query import LogQuery
from rokstad.alarms.model import BUILT_IN_RULE, Condition
from rokstad.alarms.request_router import AlarmRequestRouter, ListAlarms
from rokstad.alarms.rule_edits import describe_difference
from rokstad.alarms.rule_effects import SELECTOR_NAMES
from rokstad.alarms.rules import Scope
from rokstad.alarms.settings import AlarmSettingsHandle
from rokstad.alarms.views import ActionView, AlarmList, AlarmView, EventList
from rokstad.context.node_context import NodeContext
from rokstad.web.auth.dam_scope import DamScope

# Replaces the name of a rule that the token cannot list.
WITHHELD_RULE = "(withheld)"
# Their messages describe only the shared link. Others can name a channel or count sensors.
_SHARED_CONDITIONS: set[Condition] = {
    "dead_link",
    "late_link",
    "link_unavailable",
    "clock_disagreement",
    "duplicate_gateway",
    "replica_wait",
    "site_unavailable",
    "edge_unavailable",
    "edge_spool",
}


class ScopedAlarms(AlarmRequestRouter):
    """The directory as `scope` may see it. The caller restricts the selections."""

    def __init__(
        self, context: NodeContext, settings: AlarmSettingsHandle, scope: DamScope
    ) -> None:
        super().__init__(context)
        self._settings = settings
        self._scope = scope

    async def list_alarms(
        self, links: Collection[str], operation: ListAlarms, *, is_partial: bool
    ) -> AlarmList:
        result = await super().list_alarms(links, operation, is_partial=is_partial)
        if self._scope.dams:
            await self._redact_alarms(result.alarms)
            result.failing_channels = sorted(
                channel.name
                for channel in self._settings.get_value().channels
                if channel.name in result.failing_channels
                and (not channel.dams or any(map(self._scope.includes_dam, channel.dams)))
            )
        return result

    async def list_events(
        self, links: Collection[str], query: LogQuery, *, is_partial: bool
    ) -> EventList:
        return await self.redact_page(
            await super().list_events(links, query, is_partial=is_partial)
        )

    async def redact_page(self, page: EventList) -> EventList:
        """Redact `page` in place and return it. Its `ActionView` objects are not modified."""
        if self._scope.dams:
            await self._redact_alarms(event.alarm for event in page.events)
            for event in page.events:
                event.message = event.alarm.message
            page.actions = await asyncio.to_thread(_redact_actions, self._scope, page.actions)
        return page

    async def _redact_alarms(self, alarms: Iterable[AlarmView]) -> None:
        scope = self._scope
        if not (shared := [each for each in alarms if not all(map(scope.includes_dam, each.dams))]):
            return
        rules = await asyncio.to_thread(scope.filter_rules, self._settings.get_rules())
        rule_names = {BUILT_IN_RULE, *(rule.name for rule in rules)}
        for alarm in shared:
            alarm.dams = list(filter(scope.includes_dam, alarm.dams))
            if alarm.rule not in rule_names:
                alarm.rule = WITHHELD_RULE
            if alarm.condition not in _SHARED_CONDITIONS:
                label = alarm.condition.replace("_", " ").capitalize()
                alarm.message = f"{label}; the details need a token for all dams of the link"


def _redact_actions(scope: DamScope, actions: list[ActionView]) -> list[ActionView]:
    """Return `actions` without the versions of rules that applied only to other dams."""

    def get_key(action: ActionView, rule: dict[str, Any]) -> tuple[Scope, int]:
        return tuple(map(rule.get, SELECTOR_NAMES)), int(action.recorded_at.timestamp())

    changes = [action for action in actions if action.type.startswith("rule_")]
    visible = scope.filter_selectors(
        {get_key(each, rule) for each in changes for rule in (each.old, each.new) if rule}
    )
    replacements: dict[str, ActionView | None] = {}
    for action in changes:
        old, new = (
            rule if rule and get_key(action, rule) in visible else None
            for rule in (action.old, action.new)
        )
        if not (rule := old or new):
            replacements[action.id] = None
        elif (old, new) != (action.old, action.new):
            message = (
                f"Rule {rule['name']} moved {'to' if old else 'from'} another dam: "
                f"{describe_difference(old, new)}"
            )
            replacements[action.id] = replace(action, old=old, new=new, message=message)
    return list(filter(None, (replacements.get(action.id, action) for action in actions)))
