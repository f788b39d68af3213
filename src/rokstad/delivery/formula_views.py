"""JSON bodies of the routes of formulas, and their assembly."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from typing import Annotated

import msgspec

from rokstad.delivery.register_views import FieldChangeView
from rokstad.delivery.times import convert_optional_second, convert_to_datetime
from rokstad.formulas.expression import Name, parse_expression
from rokstad.formulas.register import FormulaIndex, list_attributes, parse_attribute
from rokstad.protocol.inventory import Formula, SensorInfo

MAX_DEFINITION_COUNT = 100_000


class FormulaDefinition(
    msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True
):
    """A formula of `sensor_id` from the time `start` until its next later one.

    Without `start`, an expression replaces all its formulas, and constants change each. An omitted
    expression, constant or `max_age` is that of the formula that was in force. `max_age` is in
    seconds. Only a new sensor can be given a `kind`.
    """

    sensor_id: str
    expression: str | None = None
    start: str | None = None
    constants: dict[str, float] = {}
    max_age: int | None = None
    kind: str | None = None
    unit: str | None = None
    description: str | None = None


class FormulaUpdate(msgspec.Struct, forbid_unknown_fields=True):
    """Formulas of which all or none are set. With `dry_run` they are only checked."""

    formulas: Annotated[
        list[FormulaDefinition], msgspec.Meta(min_length=1, max_length=MAX_DEFINITION_COUNT)
    ]
    reason: str = ""
    dry_run: bool = False


@dataclass(slots=True)
class FormulaResult:
    """The number of sensors whose definitions changed, and the register's revision after that."""

    changed_count: int
    revision: int


@dataclass(slots=True)
class ConstantView:
    """With `sensor_id`, the constant is an attribute, and `value` is its newest installation's."""

    name: str
    value: float | None
    sensor_id: str | None = None


@dataclass(slots=True)
class FormulaView:
    """The formula of `[start, end)`, where null is unbounded.

    Without `max_age`, a sample is used for less than its sensor's `interval_seconds`.
    """

    sensor_id: str
    dam: str
    unit: str
    start: datetime | None
    end: datetime | None
    expression: str
    constants: list[ConstantView]
    inputs: list[str]
    max_age: int | None


@dataclass(slots=True)
class FormulaList:
    """Body of /formulas, by sensor and time."""

    formulas: list[FormulaView]


@dataclass(slots=True)
class FormulaChange:
    """An entry of a computed sensor's log.

    With the action "defined", `fields` has the old and the new formula of one effective date. With
    "corrected" it has a revision, the rows that it changed, and the changes of inputs behind it.
    """

    sensor_id: str
    action: str
    user: str
    recorded_at: datetime
    reason: str
    fields: list[FieldChangeView]


@dataclass(slots=True)
class FormulaHistory:
    """Body of /formulas/history, by sensor and in the order of the changes."""

    changes: list[FormulaChange]


def build_formula_list(sensors: Iterable[SensorInfo], index: FormulaIndex) -> FormulaList:
    """Return a view of each formula of `sensors`."""
    views = []
    for sensor in sensors:
        ends = [*(each.start for each in sensor.formulas[1:]), sensor.valid_until]
        for formula, end in zip(sensor.formulas, ends, strict=False):
            views.append(_build_formula_view(sensor, formula, end, index))
    return FormulaList(views)


def build_formula_history(sensors: Iterable[SensorInfo]) -> FormulaHistory:
    """Return the log of those of `sensors` that have or had a formula."""
    return FormulaHistory(
        [
            FormulaChange(
                sensor.sensor_id,
                change.action,
                change.user,
                convert_to_datetime(change.recorded_at),
                change.reason,
                [FieldChangeView(each.name, each.old, each.new) for each in change.fields],
            )
            for sensor in sensors
            if any(change.action == "defined" for change in sensor.changes)
            for change in sensor.changes
            if change.action in ("defined", "corrected")
        ]
    )


def _build_formula_view(
    sensor: SensorInfo, formula: Formula, end: int | None, index: FormulaIndex
) -> FormulaView:
    def build_constant_view(name: str, source: float | str) -> ConstantView:
        if not isinstance(source, str):
            return ConstantView(name, source)
        holders = [each for each in index.find_chain(source) if each.dam == sensor.dam]
        value = parse_attribute(list_attributes(holders[-1]).get(name, "") if holders else "")
        return ConstantView(name, None if math.isnan(value) else value, source)

    expression = parse_expression(formula.expression)
    names = (each for each in expression.constants if isinstance(each, Name))
    attributes = dict.fromkeys((name, holder) for name, holder in names if holder is not None)
    return FormulaView(
        sensor.sensor_id,
        sensor.dam,
        sensor.unit,
        convert_optional_second(formula.start),
        convert_optional_second(end),
        formula.expression,
        [build_constant_view(*each) for each in (*formula.constants, *attributes)],
        list(expression.sensor_ids),
        formula.max_age,
    )
