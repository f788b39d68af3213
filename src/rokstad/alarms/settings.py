"""The alarm rules and notification channels in the cluster's configuration."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from typing import Literal

import msgspec
import structlog
from msgspec.structs import replace

from rokstad.alarms.channels import Channel
from rokstad.alarms.exemptions import list_exemptions, make_exemptions_explicit
from rokstad.alarms.rule_edits import RuleEdit, list_rule_actions
from rokstad.alarms.rule_effects import check_rule_change
from rokstad.alarms.rules import DEFAULT_RULES, Rule
from rokstad.configuration.actions import record_actions
from rokstad.configuration.model import Configuration, Inventory
from rokstad.context.documents import Document, DocumentHandle
from rokstad.context.node_context import NodeContext
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo

_logger = structlog.get_logger()


class AlarmSettings(Document, frozen=True):
    """A new cluster has the default rules, which can be changed or deleted like any other."""

    rules: tuple[Rule, ...] = DEFAULT_RULES
    channels: tuple[Channel, ...] = ()
    # In version 1, a rule inherited no limit from a broader one.
    version: Literal[1, 2] = 2  # type: ignore[assignment]

    def upgrade_rules(self, inventory: Inventory) -> tuple[Rule, ...]:
        """Return rules of the current version that have the effect of `rules` on `inventory`."""
        if self.version == 1:
            return make_exemptions_explicit(self.rules, iterate_sensors(inventory))
        return self.rules


class _ChannelTimes(Document, frozen=True):
    # The wall-clock time of each channel's creation, by name. Earlier releases recorded none.
    times: dict[str, float] = msgspec.field(default_factory=dict)


class AlarmSettingsHandle(DocumentHandle[AlarmSettings]):
    """Access to the settings. Read and change the rules only through its own methods."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context, "alarms", AlarmSettings)
        self._channel_times = DocumentHandle(context, "channel-times", _ChannelTimes)
        self._rules: tuple[Rule, ...] = ()
        self._rule_inputs: tuple[AlarmSettings, str] | None = None

    def get_channel_times(self) -> dict[str, float]:
        """Return the wall-clock time at which each channel was created, by name, if known."""
        return self._channel_times.get_value().times

    def get_rules(self) -> tuple[Rule, ...]:
        """Return the rules. They are the same object for as long as they are unchanged."""
        settings, configuration = self.get_value(), self._context.configuration
        if (inputs := (settings, configuration.inventory_digest)) != self._rule_inputs:
            self._rule_inputs, rules = inputs, settings.upgrade_rules(configuration.links)
            if rules != self._rules:
                self._rules = rules
                if rules != settings.rules:
                    for exemption in list_exemptions(rules, iterate_sensors(configuration.links)):
                        _logger.warning("alarm_limit_switched_off", message=exemption.message)
        return self._rules

    async def edit_rules(
        self, edit: RuleEdit, user: str, authorize: Callable[[Sequence[Rule]], None]
    ) -> None:
        """Validate `edit` against the newest configuration, and commit it with its log entries.

        `authorize` gets the newest rules, and raises if `user` may not apply `edit` to them.
        """
        now = time.time()

        def edit_configuration(configuration: Configuration) -> Configuration:
            settings = self._decode_value(configuration.documents.get(self._key))
            old_rules = settings.upgrade_rules(configuration.links)
            authorize(old_rules)
            new_rules = edit.apply_to(old_rules)
            check_rule_change(
                old_rules, new_rules, iterate_sensors(configuration.links), int(time.time())
            )
            edited = self._store_value(configuration, replace(settings, rules=new_rules, version=2))
            return record_actions(edited, list_rule_actions(old_rules, new_rules, user, now=now))

        await self._context.update_configuration(edit_configuration)

    def _store_value(self, configuration: Configuration, value: AlarmSettings) -> Configuration:
        """Also record the time of each channel that `value` adds."""
        handle, documents = self._channel_times, configuration.documents
        previous = {each.name for each in self._decode_value(documents.get(self._key)).channels}
        if added := {each.name for each in value.channels} - previous:
            times = handle._decode_value(documents.get(handle._key)).times
            times = {name: times[name] for name in previous & times.keys()}
            times |= dict.fromkeys(added, time.time())
            configuration = handle._store_value(configuration, _ChannelTimes(times))
        return super()._store_value(configuration, value)


def iterate_sensors(inventory: Inventory) -> Iterator[SensorInfo]:
    """Yield the installations of all links."""
    return chain.from_iterable(inventory.values())


def find_channel(channels: Iterable[Channel], name: str) -> Channel:
    """Return the channel called `name`, or raise `InvalidInputError`."""
    for channel in channels:
        if channel.name == name:
            return channel
    raise InvalidInputError(f"no channel has the name {name[:80]!r}")


def remove_channel(channels: tuple[Channel, ...], name: str) -> tuple[Channel, ...]:
    """Return `channels` without the one called `name`, which must exist."""
    removed = find_channel(channels, name)
    return tuple(channel for channel in channels if channel is not removed)
