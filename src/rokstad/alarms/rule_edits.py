"""Edits of the set of rules, and their entries in the log."""

import re
from collections.abc import Iterator, Sequence
from typing import Annotated

import msgspec

from rokstad.alarms.rules import (
    LIMIT_LABELS,
    MAX_TIMEOUT_SECONDS,
    MAX_WINDOW_SECONDS,
    LimitRule,
    Rule,
)
from rokstad.configuration.actions import OperatorAction
from rokstad.errors import (
    ConflictError,
    InvalidFieldError,
    InvalidInputError,
    describe_validation_error,
)

# The rules of a cluster.
MAX_RULE_COUNT = 2000
# The revision of a rule that does not exist.
NEW_REVISION = "new"

_FIELD_REQUIREMENTS: dict[str, str] = {
    **{str(name): f'{label} must be a number or "off"' for name, label in LIMIT_LABELS.items()},
    "type": "the type must be limit, rate_of_change, no_data, dead_link or drift",
    "hysteresis": "the hysteresis must be a number",
    "max_change": "the maximum change must be a number",
    "severity": "the severity must be advisory, warning or critical",
    "enabled": "enabled must be true or false",
    "window_seconds": f"the window must be 1 to {MAX_WINDOW_SECONDS} whole seconds",
    "timeout_seconds": f"the timeout must be 1 to {MAX_TIMEOUT_SECONDS} whole seconds",
    "persistence_seconds": f"the persistence time must be 0 to {MAX_WINDOW_SECONDS} whole seconds",
}


class RuleEdit(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Deletes rules by name, then creates or replaces those of `put`.

    `revisions` has, by name, the revision on which the author has based the edit.
    """

    put: list[Rule] = []
    delete: Annotated[list[str], msgspec.Meta(max_length=MAX_RULE_COUNT)] = []
    revisions: dict[str, str] = {}

    def apply_to(self, rules: Sequence[Rule]) -> tuple[Rule, ...]:
        """Return the edited `rules`, or raise `InvalidInputError`."""
        by_name = {rule.name: rule for rule in rules}
        for name, revision in self.revisions.items():
            _check_revision(name[:80], by_name.get(name), revision)
        for name in self.delete:
            if by_name.pop(name, None) is None:
                raise InvalidInputError(f"no rule has the name {name[:80]!r}")
        added = {rule.name: rule for rule in self.put}
        result = (*(rule for rule in by_name.values() if rule.name not in added), *added.values())
        if len(result) > MAX_RULE_COUNT:
            raise InvalidInputError(
                f"at most {MAX_RULE_COUNT} rules are allowed, got {len(result)}"
            )
        by_scope: dict[object, Rule] = {}
        for rule in result:
            if (other := by_scope.setdefault((type(rule), rule.scope), rule)) is not rule:
                raise InvalidInputError(
                    f"rule {other.name!r} has the same type and selectors as {rule.name!r}; "
                    "change or delete that rule"
                )
        unchanged = [rule for rule in result if rule.name not in added]
        _validate_dam_precedence(unchanged, self._list_new_scope_rules(rules))
        return result

    def validate_added_dams(self, rules: Sequence[Rule]) -> None:
        """Refuse a limited token's new rule that overrides one of `rules` only by having a dam."""
        names = {*self.delete, *(rule.name for rule in self.put)}
        unchanged = [rule for rule in rules if rule.name not in names]
        _validate_dam_precedence(self._list_new_scope_rules(rules), unchanged)

    def _list_new_scope_rules(self, rules: Sequence[Rule]) -> list[Rule]:
        old_scopes = {(type(rule), rule.scope) for rule in rules}
        return [rule for rule in self.put if (type(rule), rule.scope) not in old_scopes]


def _validate_dam_precedence(narrower: Sequence[Rule], broader: Sequence[Rule]) -> None:
    """Refuse a sensor's rule in `narrower` that overrides one in `broader` only by having a dam.

    A limited token's rule for a sensor gets a dam, which its author did not ask for.
    """
    by_scope = {(type(rule), rule.scope): rule for rule in broader if rule.sensor}
    for rule in narrower:
        other = by_scope.get((type(rule), (rule.sensor, rule.kind, rule.link, None)))
        if other is None or rule.dam is None:
            continue
        if not isinstance(rule, LimitRule) or any(
            None not in (getattr(rule, name), getattr(other, name)) for name in LIMIT_LABELS
        ):
            raise InvalidInputError(
                f"rule {rule.name!r} would take precedence over {other.name!r} for sensor "
                f"{rule.sensor!r}; change or delete the existing rule"
            )


def list_rule_actions(
    old_rules: Sequence[Rule], new_rules: Sequence[Rule], user: str, *, now: float
) -> Iterator[OperatorAction]:
    """Yield the log entry of each rule that `user` created, changed or deleted at `now`."""
    old_by_name = {rule.name: rule for rule in old_rules}
    new_by_name = {rule.name: rule for rule in new_rules}
    for name, rule in (old_by_name | new_by_name).items():
        if old_by_name.get(name) == new_by_name.get(name):
            continue
        old, new = (msgspec.to_builtins(each.get(name)) for each in (old_by_name, new_by_name))
        verb = "changed" if old and new else "created" if new else "deleted"
        # A changed selector is left out, so that the entry reaches the old and the new sensors.
        sensor, kind, link, dam = (
            selector if selector == former else None
            for selector, former in zip(rule.scope, old_by_name.get(name, rule).scope, strict=True)
        )
        yield OperatorAction(
            type=f"rule_{verb}",
            user=user,
            wall_time=now,
            message=f"Rule {name} {verb}: {describe_difference(old, new)}",
            sensor=sensor,
            kind=kind,
            link=link,
            dam=dam,
            old=old,
            new=new,
        )


def convert_decoding_error(error: Exception) -> InvalidInputError:
    """Return msgspec's `error` about a rule in an operator's words, with its field."""
    if isinstance(error.__cause__, InvalidInputError):
        return error.__cause__
    text = str(error)
    if match := re.match(r"Object contains unknown field `(.{0,80}?)`", text):
        return InvalidFieldError(match[1], f"this type of rule has no setting {match[1]!r}")
    if match := re.match(r"Object missing required field `(\w+)`", text):
        return InvalidFieldError(match[1], _FIELD_REQUIREMENTS.get(match[1], "a rule needs a name"))
    description = describe_validation_error(error)[:300]
    if match := re.search(r" - at `\$\S*\.(\w+)`$", text):
        return InvalidFieldError(match[1], _FIELD_REQUIREMENTS.get(match[1], description))
    return InvalidInputError(description)


def _check_revision(name: str, rule: Rule | None, revision: str) -> None:
    if revision == (rule.revision if rule else NEW_REVISION):
        return
    if revision == NEW_REVISION:
        raise ConflictError(f"a rule with the name {name!r} exists already")
    raise ConflictError(
        f"rule {name!r} was {'changed' if rule else 'deleted'} after you opened it, "
        "so nothing was saved; the alarm log shows by whom"
    )


def describe_difference(old: dict[str, object] | None, new: dict[str, object] | None) -> str:
    """Return the changed settings of a rule, or all of them if only one version is given."""
    if old and new:
        return ", ".join(
            f"{field} from {_format_setting(old.get(field))} to {_format_setting(new.get(field))}"
            for field in old | new
            if old.get(field) != new.get(field)
        )
    return ", ".join(
        f"{field} {_format_setting(value)}"
        for field, value in (old or new or {}).items()
        if value is not None
        and (field, value) not in (("enabled", True), ("persistence_seconds", 0))
        and field != "name"
    )


def _format_setting(value: object) -> str:
    return "unset" if value is None else f"{value:.10g}" if isinstance(value, float) else str(value)
