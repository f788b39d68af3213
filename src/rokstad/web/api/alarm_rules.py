"""The routes of the alarm rules."""

import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import Annotated

import msgspec
import structlog
from fastapi import APIRouter, Query, Request, Response, status
from msgspec.structs import replace

from rokstad.alarms.exemptions import list_exemptions
from rokstad.alarms.raw_limits import describe_delay
from rokstad.alarms.request_router import ListAlarms
from rokstad.alarms.rule_edits import RuleEdit, convert_decoding_error
from rokstad.alarms.rule_effects import LimitChange, LimitView, check_rule_change, create_limit_view
from rokstad.alarms.rules import Rule
from rokstad.alarms.settings import AlarmSettingsHandle, iterate_sensors
from rokstad.alarms.triggers import TriggerResolver
from rokstad.context.node_context import NodeContext
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.service import DeliveryService
from rokstad.errors import InvalidInputError
from rokstad.formulas.register import get_formula_index
from rokstad.protocol.inventory import SensorInfo
from rokstad.series.register import find_installation
from rokstad.web.api.bodies import JsonBody
from rokstad.web.api.responses import encode_json_response
from rokstad.web.api.scoped_alarms import WITHHELD_RULE, ScopedAlarms
from rokstad.web.auth.authentication import Operator
from rokstad.web.auth.dam_scope import CallerScope, DamScope, OutOfScopeError

# The ending alarms that a preview lists. It counts all.
_MAX_PREVIEWED_ALARMS = 100

_RULE_BODY = JsonBody[Rule](Rule, convert_error=convert_decoding_error)
_RULE_LIST_BODY = JsonBody[list[Rule]](Rule, is_list=True, convert_error=convert_decoding_error)
_EDIT_BODY = JsonBody[RuleEdit](RuleEdit, convert_error=convert_decoding_error)
_Revision = Annotated[
    str | None,
    Query(description="Fail with 409 unless the rule has this revision; `new` if it has none."),
]

_logger = structlog.get_logger()


def create_rule_router(
    context: NodeContext, settings: AlarmSettingsHandle, delivery: DeliveryService
) -> APIRouter:
    """Return the routes that read and change the alarm rules."""
    router = APIRouter(prefix="/api/v1/alarms/rules", tags=["alarms"])
    run_function = delivery.query_workers.run_function

    def iterate_visible_sensors(scope: DamScope) -> Iterator[SensorInfo]:
        sensors = iterate_sensors(context.configuration.links)
        return (sensor for sensor in sensors if scope.includes_dam(sensor.dam))

    async def list_changes(
        old_rules: Sequence[Rule], rules: Sequence[Rule], scope: DamScope
    ) -> list[LimitChange]:
        configuration, second = context.configuration, int(time.time())
        index, sensors = get_formula_index(configuration.links), iterate_visible_sensors(scope)
        describe = partial(
            describe_delay, index=index, second=second, max_age=configuration.max_age
        )
        return await run_function(check_rule_change, old_rules, rules, sensors, second, describe)

    async def commit_edit(edit: RuleEdit, user: str, scope: DamScope) -> dict[str, object]:
        """Return the `delays` of the new limits of computed sensors, if there are any."""
        old_rules = settings.get_rules()
        await settings.edit_rules(edit, user, partial(_authorize_edit, scope, edit))
        for name in edit.delete:
            _logger.info("alarm_rule_deleted", user=user, rule=name)
        for rule in edit.put:
            _logger.info("alarm_rule_set", user=user, rule=msgspec.to_builtins(rule))
        delays = []
        if edit.put and get_formula_index(context.configuration.links).computed:
            # Another edit can have made the rules that this node had seen inconsistent with it.
            with suppress(InvalidInputError):
                changes = await list_changes(old_rules, settings.get_rules(), scope)
                delays = [each.message for each in changes if each.delay]
        return {"delays": delays} if delays else {}

    @router.get("")
    async def list_rules(scope: CallerScope, sensor: str | None = None) -> Response:
        """All rules, or those in force for `sensor` with the origin of each of its limits."""
        all_rules = await run_function(scope.filter_rules, settings.get_rules())
        body: dict[str, object] = {}
        rules, sensors = (
            sorted(all_rules, key=lambda rule: rule.name),
            iterate_visible_sensors(scope),
        )
        if sensor is not None:
            selection = scope.restrict_selection(Selection((sensor,)))
            installations = (await delivery.get_catalog()).select_installations(selection)
            current = find_installation(installations, int(time.time())) or installations[-1]
            resolver, sensors = TriggerResolver(all_rules), iter([current])
            rules, triggers = resolver.find_effective_rules(current), resolver.get_triggers(current)
            body["limits"] = {
                name: create_limit_view(triggers[name])
                if name in triggers
                else LimitView(None, rule.name)
                for name, rule in resolver.find_limit_origins(current).items()
            }
        body["revisions"] = {rule.name: rule.revision for rule in rules}
        body["switched_off"] = await run_function(
            list_exemptions, all_rules, sensors, int(time.time())
        )
        return encode_json_response({"rules": rules} | body)

    @router.post("", openapi_extra=_RULE_BODY.openapi)
    async def set_rule(
        caller: Operator, scope: CallerScope, request: Request, revision: _Revision = None
    ) -> Response:
        """Create a rule, or replace the rule of the same name."""
        rule = scope.restrict_rule(await _RULE_BODY.read_value(request))
        revisions = {} if revision is None else {rule.name: revision}
        delays = await commit_edit(RuleEdit(put=[rule], revisions=revisions), caller.name, scope)
        return encode_json_response(msgspec.to_builtins(rule) | delays)

    @router.patch("", openapi_extra=_RULE_LIST_BODY.openapi)
    async def set_rules(caller: Operator, scope: CallerScope, request: Request) -> Response:
        """Create or replace several rules, all or none."""
        rules = list(map(scope.restrict_rule, await _RULE_LIST_BODY.read_value(request)))
        delays = await commit_edit(RuleEdit(put=rules), caller.name, scope)
        return encode_json_response({"rules": rules} | delays)

    @router.post("/preview", openapi_extra=_EDIT_BODY.openapi)
    async def preview_edit(_caller: Operator, scope: CallerScope, request: Request) -> Response:
        """Validate an edit without saving it. List the limits that change and alarms that end."""
        old_rules = settings.get_rules()
        edit = await _EDIT_BODY.read_value(request)
        edit = msgspec.structs.replace(edit, put=list(map(scope.restrict_rule, edit.put)))
        _authorize_edit(scope, edit, old_rules)
        rules = edit.apply_to(old_rules)
        changes = await list_changes(old_rules, rules, scope)
        operation = ListAlarms(Selection(dams=scope.dams), _MAX_PREVIEWED_ALARMS, ended_by=rules)
        ending = await ScopedAlarms(context, settings, scope).list_alarms(
            scope.list_links(), operation, is_partial=True
        )
        return encode_json_response(
            {
                "changes": changes,
                "ending_alarms": ending.alarms,
                "ending_alarm_count": sum(ending.counts.values())
                - ending.counts.get("unacknowledged", 0),
                "unavailable_links": ending.unavailable_links,
            }
        )

    @router.delete("/{name}", status_code=status.HTTP_204_NO_CONTENT)
    async def delete_rule(
        caller: Operator, scope: CallerScope, name: str, revision: _Revision = None
    ) -> None:
        """Delete a rule. Its sensors fall back to the broader rules of its type."""
        revisions = {} if revision is None else {name: revision}
        await commit_edit(RuleEdit(delete=[name], revisions=revisions), caller.name, scope)

    return router


def _authorize_edit(scope: DamScope, edit: RuleEdit, old_rules: Sequence[Rule]) -> None:
    """Each rule must name a dam or a sensor in `scope`. A link can get other dams' sensors."""
    names = {*edit.delete, *edit.revisions, *(rule.name for rule in edit.put)}
    refused_names: set[str] = set()
    for rule in (*edit.put, *(rule for rule in old_rules if rule.name in names)):
        if not (
            scope.includes_dam(rule.dam) or (rule.sensor and scope.includes_sensor(rule.sensor))
        ):
            refused_names.add(rule.name)
    if scope.dams:
        # An unknown name gets the same answer as another dam's.
        refused_names |= names - {rule.name for rule in (*old_rules, *edit.put)}
    if refused_names:
        raise OutOfScopeError(f"the dam or sensor of rule {min(refused_names)[:80]!r}")
    for rule in edit.put:
        sensors, kinds, links, dams = (() if name is None else (name,) for name in rule.scope)
        scope.restrict_selection(Selection(sensors, links, dams, kinds=kinds))
    if scope.dams:
        known_names = names.union(rule.name for rule in scope.filter_rules(old_rules))
        edit.validate_added_dams(
            [
                rule if rule.name in known_names else replace(rule, name=WITHHELD_RULE)
                for rule in old_rules
            ]
        )
