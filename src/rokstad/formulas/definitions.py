"""A user's definition of a formula, and the binding of its names."""

import math
from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from rokstad.errors import InvalidInputError
from rokstad.formulas.expression import Name, parse_expression
from rokstad.formulas.register import list_attributes, parse_attribute
from rokstad.protocol.inventory import MAX_ENTRY_INTERVAL_SECONDS, Formula, SensorInfo


class Definition(msgspec.Struct, frozen=True, gc=False):
    """A formula from `start` until the next later one. Without `start` it replaces all others.

    An omitted expression, constant or `max_age` is that of the formula that was in force. With
    neither `start` nor `expression`, it changes each formula and keeps their dates.
    """

    sensor_id: str
    expression: str | None = None
    start: int | None = None
    constants: Mapping[str, float] = {}
    max_age: int | None = None
    kind: str | None = None
    unit: str | None = None
    description: str | None = None


def apply_definition(
    definition: Definition,
    formulas: Sequence[Formula],
    sensor: SensorInfo,
    chains: Mapping[str, Sequence[SensorInfo]],
) -> list[Formula]:
    """Return the formulas of `sensor` after `definition`. `chains` has those that they name."""
    if (start := definition.start) is not None:
        begun = [each for each in formulas if each.start is None or each.start <= start]
        previous = begun[-1] if begun else next(iter(formulas), None)
        kept = [each for each in formulas if each.start != start]
        return [*kept, _build_formula(definition, previous, sensor, chains)]
    if definition.expression is None and formulas:
        return [
            _build_formula(replace(definition, start=each.start), each, sensor, chains)
            for each in formulas
        ]
    formula = _build_formula(definition, formulas[-1] if formulas else None, sensor, chains)
    for name, value in formula.constants:
        values = {dict(each.constants).get(name, value) for each in formulas}
        if name not in definition.constants and len(values) > 1:
            raise InvalidInputError(
                f"constant {name} has changed over time; give its value for all time, or the date "
                "from which the expression applies"
            )
    return [formula]


def _build_formula(
    definition: Definition,
    previous: Formula | None,
    sensor: SensorInfo,
    chains: Mapping[str, Sequence[SensorInfo]],
) -> Formula:
    text, max_age = definition.expression, definition.max_age
    if text is None and previous is None:
        raise InvalidInputError("an expression is required, because it has no formula")
    previous = previous or Formula("")
    text = previous.expression if text is None else text.strip()
    expression = parse_expression(text)
    if max_age is not None and not 0 <= max_age <= MAX_ENTRY_INTERVAL_SECONDS:
        raise InvalidInputError(
            f"max_age must be in [0, {MAX_ENTRY_INTERVAL_SECONDS}] seconds, got {max_age}"
        )

    def get_sensor(sensor_id: str) -> SensorInfo:
        if not (chain := chains.get(sensor_id)):
            raise InvalidInputError(f"the input {sensor_id[:80]!r} is not in the inventory")
        if chain[-1].dam != sensor.dam:
            raise InvalidInputError(
                f"the input {sensor_id!r} must be in dam {sensor.dam!r}, got {chain[-1].dam!r}"
            )
        return chain[-1]

    if not (inputs := list(map(get_sensor, expression.sensor_ids))):
        raise InvalidInputError(f"the expression must have a sensor id in quotes, got {text!r}")
    inherited = {name: value for name, value in previous.constants if not isinstance(value, str)}
    constants: dict[str, float | str] = {}
    for name, sensor_id in (each for each in expression.constants if isinstance(each, Name)):
        if sensor_id is not None:
            _validate_attribute(get_sensor(sensor_id), name)
        elif (value := definition.constants.get(name, inherited.get(name))) is None:
            constants[name] = _find_attribute_holder(name, sensor, inputs)
        elif math.isfinite(value):
            constants[name] = float(value)
        else:
            raise InvalidInputError(f"constant {name} must be a finite number, got {value}")
    if unused := definition.constants.keys() - constants.keys():
        raise InvalidInputError(f"the expression has no constant {min(unused)[:80]!r}")
    max_age = previous.max_age if max_age is None else max_age
    return Formula(text, definition.start, tuple(constants.items()), max_age)


def _find_attribute_holder(name: str, sensor: SensorInfo, inputs: Sequence[SensorInfo]) -> str:
    """The sensor's own coordinates do not count: they are a copy of those of an input."""
    holders = [each for each in inputs if name in list_attributes(each)]
    if name in list_attributes(replace(sensor, position=None)):
        holders = [sensor]
    if not holders:
        raise InvalidInputError(
            f"the name {name[:80]} is neither a given constant nor an attribute of an input; "
            "a sensor id needs quotes"
        )
    if len(holders) > 1:
        raise InvalidInputError(
            f"the name {name} is an attribute of both {holders[0].sensor_id!r} and "
            f'{holders[1].sensor_id!r}; write "{holders[0].sensor_id}".{name} for the first'
        )
    _validate_attribute(holders[0], name)
    return holders[0].sensor_id


def _validate_attribute(sensor: SensorInfo, name: str) -> None:
    attributes = list_attributes(sensor)
    if name not in attributes and name in ("x", "y", "z"):
        raise InvalidInputError(
            f"sensor {sensor.sensor_id!r} has no {name}, because a position needs x, y and z; use "
            "an attribute instead, such as `rokstad instrument edit ID --attribute elevation=412.3`"
        )
    if name not in attributes:
        others = f"only {', '.join(attributes)[:200]}" if attributes else "nor any other"
        raise InvalidInputError(
            f"sensor {sensor.sensor_id!r} has no attribute {name[:80]}, {others}"
        )
    if math.isnan(parse_attribute(attributes[name])):
        raise InvalidInputError(
            f"attribute {name} of {sensor.sensor_id!r} must be a finite number without a "
            f"thousands separator, got {attributes[name][:60]!r}"
        )
