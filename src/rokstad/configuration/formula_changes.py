"""Pure edits of formulas. Each is logged, and one that changes rows begins a revision."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from rokstad.configuration.model import Configuration
from rokstad.configuration.register import (
    MAX_EDIT_COUNT,
    Author,
    compare_fields,
    log_change,
)
from rokstad.configuration.sensor_changes import (
    add_sensors,
    index_installations,
    log_correction,
    update_installations,
)
from rokstad.errors import InvalidInputError
from rokstad.formulas.definitions import Definition, apply_definition
from rokstad.formulas.expression import Name, list_quoted_ids, parse_expression
from rokstad.formulas.register import (
    FormulaIndex,
    Piece,
    bind_constants,
    convert_to_name,
    list_references,
)
from rokstad.protocol.inventory import (
    Correction,
    FieldChange,
    Formula,
    SensorInfo,
    has_radio,
    validate_sensor,
)
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND, format_time

# The kind of a new sensor, unless it is given. Rules for the kind of its gauge do not apply to it.
DEFAULT_KIND = "computed"
MAX_FORMULA_COUNT = 200
# The changes of other sensors that the log entry of a revision names.
_MAX_CAUSE_COUNT = 20

_Chains = Mapping[str, Sequence[SensorInfo]]


class FormulaEdit(NamedTuple):
    """The edited configuration, and the ids of the sensors whose definitions differ in it."""

    configuration: Configuration
    changed_ids: list[str]


def set_formulas(
    configuration: Configuration, definitions: Sequence[Definition], author: Author
) -> FormulaEdit:
    """Apply all of `definitions` or none. An unknown id becomes a sensor of its inputs' dam."""
    by_id: dict[str, list[Definition]] = defaultdict(list)
    for definition in definitions:
        by_id[definition.sensor_id].append(definition)
    references = {
        sensor_id: [name for each in own for name in list_quoted_ids(each.expression or "")]
        for sensor_id, own in by_id.items()
    }
    chains = index_installations(configuration, set(by_id).union(*references.values()))
    inherited = {
        name
        for sensor_id in by_id
        for sensor in chains[sensor_id][-1:]
        for formula in sensor.formulas
        for name in list_references(formula)
    }
    if missing_ids := inherited - chains.keys():
        chains |= index_installations(configuration, missing_ids)
    added = _create_sensors(by_id, references, chains)
    updated = []
    for sensor_id, own in by_id.items():
        sensor = _get_computable(sensor_id, chains)
        try:
            updated.append(_apply_definitions(sensor, own, chains))
        except InvalidInputError as error:
            raise InvalidInputError(f"sensor {sensor_id[:80]!r}: {error}") from None
    base = configuration
    if added:
        _refuse_similar_ids(configuration, added)
        new_sensors = [replace(each, formulas=()) for each in updated if each.sensor_id in added]
        configuration = add_sensors(configuration, new_sensors, author)
        chains |= index_installations(configuration, added)
        updated = [
            replace(chains[each.sensor_id][-1], formulas=each.formulas)
            if each.sensor_id in added
            else each
            for each in updated
        ]
    return _store_sensors(base, configuration, updated, author)


def remove_formulas(
    configuration: Configuration, sensor_ids: Collection[str], start: int | None, author: Author
) -> FormulaEdit:
    """Remove the sensors' formulas that take effect at `start`, or all their formulas."""
    chains, updated = index_installations(configuration, sensor_ids), []
    for sensor_id in chains:
        sensor = _get_computable(sensor_id, chains)
        removed = sensor.formulas if start is None else [_get_dated_formula(sensor, start)]
        if not removed:
            raise InvalidInputError(f"sensor {sensor_id!r} has no formula")
        updated.append(
            replace(sensor, formulas=tuple(f for f in sensor.formulas if f not in removed))
        )
    emptied = [each.sensor_id for each in updated if not each.formulas]
    for dependant in FormulaIndex(configuration.links).list_dependants(*emptied):
        if dependant.sensor_id not in emptied and dependant.valid_until is None:
            raise InvalidInputError(
                f"sensor {dependant.sensor_id!r} is computed from a sensor that would have no "
                "formula; change or remove its formula first"
            )
    return _store_sensors(configuration, configuration, updated, author)


def redate_formula(
    configuration: Configuration,
    sensor_id: str,
    start: int | None,
    new_start: int | None,
    author: Author,
) -> FormulaEdit:
    """Let the formula from `start` take effect at `new_start`. None is the series' beginning."""
    sensor = _get_computable(sensor_id, index_installations(configuration, [sensor_id]))
    moved = _get_dated_formula(sensor, start)
    others = [each for each in sensor.formulas if each is not moved]
    if any(each.start == new_start for each in others):
        raise InvalidInputError(
            f"sensor {sensor_id!r} has another formula from {_format_start(new_start)}"
        )
    sensor = replace(sensor, formulas=_sort_formulas([*others, replace(moved, start=new_start)]))
    return _store_sensors(configuration, configuration, [sensor], author)


def refuse_old_calibrations(
    configuration: Configuration,
    sensor_ids: Collection[str],
    attributes: Collection[str],
    second: int,
) -> None:
    """Raise `InvalidInputError` if devices that are new at `second` would inherit a calibration.

    They do unless `attributes` names all that a formula reads from them, and it reads some.
    """
    new_names = set(map(convert_to_name, attributes))
    for sensor in FormulaIndex(configuration.links).list_dependants(*sensor_ids):
        starts = [MIN_SECOND if each.start is None else each.start for each in sensor.formulas]
        first = max(bisect_right(starts, second) - 1, 0)
        for formula in sensor.formulas[first:] if sensor.valid_until is None else ():
            expression = parse_expression(formula.expression)
            sources = [e for e in bind_constants(expression, formula) if isinstance(e, Name)]
            for sensor_id in set(sensor_ids).intersection(expression.sensor_ids):
                names = {each.name for each in sources if each.sensor_id == sensor_id} - {*"xyz"}
                if not names or names - new_names:
                    options = [f"--attribute {name}=VALUE" for name in sorted(names - new_names)]
                    raise InvalidInputError(
                        f"{sensor.sensor_id!r} is computed from {sensor_id!r}, whose new device "
                        "may have other constants; "
                        + (f"give {' '.join(options)}, or " if options else "")
                        + "pass --keep-calibration and set any with `rokstad formula set --from`"
                    )


def record_revisions(
    base: Configuration, edited: Configuration, sensor_ids: Collection[str], author: Author
) -> Configuration:
    """Return `edited` with a correction of each computed row that its `sensor_ids` have changed.

    It raises `InvalidInputError` if a formula that involves them has a cycle or is too large.
    """
    before, after = FormulaIndex(base.links), FormulaIndex(edited.links)
    edited_ids = set(sensor_ids)
    own = (each for each in (*before.computed, *after.computed) if each.sensor_id in edited_ids)
    affected = {(each.link, each.address) for each in (*own, *after.list_dependants(*edited_ids))}
    revision, updated = edited.register_revision + 1, []
    for link, address in sorted(affected):
        sensor = edited.links[link][address]
        after.validate_sensor(sensor)
        if address >= len(base.links.get(link, ())):
            continue
        old_pieces = before.list_pieces(base.links[link][address])
        if ranges := _compare_pieces(old_pieces, after.list_pieces(sensor)):
            *earlier, last = (Correction(revision, *each) for each in ranges)
            sensor = replace(sensor, corrections=(*sensor.corrections, *earlier))
            fields = _describe_range(ranges[0][0], ranges[-1][1])
            fields += _list_causes(base, after, sensor, edited_ids)[:_MAX_CAUSE_COUNT]
            updated.append(log_correction(sensor, last, author, tuple(fields)))
    if not updated:
        return edited
    return replace(update_installations(edited, updated), correction_revision=revision)


def _describe_range(start: int, end: int) -> list[FieldChange]:
    first = _format_start(None if start == MIN_SECOND else start)
    last = "on" if end == MAX_SECOND else f"until {format_time(end)}"
    return [FieldChange("changed rows", None, f"from {first} {last}")]


def _list_causes(
    base: Configuration, index: FormulaIndex, sensor: SensorInfo, edited_ids: set[str]
) -> list[FieldChange]:
    """Return what was just logged for those of `edited_ids` from which `sensor` is computed."""
    computed = [sensor, *(each for p in index.list_pieces(sensor) for each in p.intermediates)]
    names = (name for each in computed for f in each.formulas for name in list_references(f))
    causes: list[FieldChange] = []
    for name in filter(edited_ids.__contains__, dict.fromkeys(names)):
        for source in index.find_chain(name):
            previous = base.links.get(source.link, ())[source.address : source.address + 1]
            for change in source.changes[sum(len(each.changes) for each in previous) :]:
                if change.action == "edited":
                    causes += (replace(f, name=f'"{name}".{f.name}') for f in change.fields)
                elif change.action == "defined" and name != sensor.sensor_id:
                    causes.append(FieldChange("changed formula", None, name))
    return list(dict.fromkeys(causes))


def _create_sensors(
    definitions: Mapping[str, Sequence[Definition]],
    references: Mapping[str, Sequence[str]],
    chains: dict[str, list[SensorInfo]],
) -> set[str]:
    """Put the sensors that are not yet registered into `chains`, and return their ids."""
    added = {sensor_id for sensor_id in definitions if not chains[sensor_id]}
    for sensor_id in filter(added.__contains__, definitions):
        path = {sensor_id: None}
        while not chains[name := next(reversed(path))]:
            if name not in definitions:
                raise InvalidInputError(
                    f"sensor {sensor_id[:80]!r}: the input {name[:80]!r} is not in the inventory"
                )
            if not references[name]:
                raise InvalidInputError(
                    f"sensor {name[:80]!r} needs an expression with a sensor id in quotes, such "
                    "as '2 * \"P-7\"'; a shell removes quotes that are not within others"
                )
            if references[name][0] in path:
                raise InvalidInputError(f"the formula of {name[:80]!r} would form a cycle")
            path[references[name][0]] = None
        *unregistered, source_id = path
        source = chains[source_id][-1]
        for name in unregistered:
            sensor = SensorInfo(name, source.dam, "", DEFAULT_KIND, source.position)
            chains[name] = [replace(sensor, interval_seconds=source.interval_seconds)]
    return added


def _refuse_similar_ids(configuration: Configuration, new_ids: Collection[str]) -> None:
    """A stray space would define another sensor, and leave the intended one as it was."""
    existing_ids = (each.sensor_id for each in FormulaIndex(configuration.links).computed)
    spellings = {" ".join(each.split()): each for each in existing_ids}
    for sensor_id in sorted(new_ids):
        if (other := spellings.setdefault(" ".join(sensor_id.split()), sensor_id)) != sensor_id:
            raise InvalidInputError(
                f"sensor_id {sensor_id!r} differs from {other!r} only in spaces"
            )


def _get_computable(sensor_id: str, chains: _Chains) -> SensorInfo:
    if not (chain := chains[sensor_id]):
        raise InvalidInputError(f"sensor {sensor_id[:80]!r} is not in the inventory")
    if has_radio(chain[-1]):
        raise InvalidInputError(
            f"sensor {sensor_id!r} has a radio, and its readings never change; give the computed "
            "sensor another id"
        )
    return chain[-1]


def _apply_definitions(
    sensor: SensorInfo, definitions: Sequence[Definition], chains: _Chains
) -> SensorInfo:
    if len({each.start for each in definitions}) < len(definitions):
        raise InvalidInputError("two of its formulas have the same effective date")
    is_new, formulas = not sensor.link, sensor.formulas
    for definition in sorted(definitions, key=_get_start):
        formulas = _sort_formulas(apply_definition(definition, formulas, sensor, chains))
        texts = {name: getattr(definition, name) for name in ("kind", "unit", "description")}
        if not is_new and definition.kind not in (None, sensor.kind):
            raise InvalidInputError(f"kind must stay {sensor.kind!r}, got {definition.kind!r}")
        sensor = replace(sensor, **{name: text for name, text in texts.items() if text is not None})
    if len(formulas) > MAX_FORMULA_COUNT:
        raise InvalidInputError(f"at most {MAX_FORMULA_COUNT} dated formulas are allowed")
    if is_new or (sensor.interval_seconds == 1 and not sensor.formulas):
        inputs = (chains[name][-1] for name in list_quoted_ids(formulas[-1].expression))
        sensor = replace(sensor, interval_seconds=min(each.interval_seconds for each in inputs))
    validate_sensor(sensor)
    return replace(sensor, formulas=formulas)


def _store_sensors(
    base: Configuration, edited: Configuration, sensors: Iterable[SensorInfo], author: Author
) -> FormulaEdit:
    updated = []
    for sensor in sensors:
        previous = edited.links[sensor.link][sensor.address]
        if sensor == previous:
            continue
        if len(sensor.changes) >= MAX_EDIT_COUNT:
            raise InvalidInputError(
                f"sensor {sensor.sensor_id!r} has reached the limit of {MAX_EDIT_COUNT} changes"
            )
        if fields := compare_fields(previous, sensor):
            sensor = log_change(sensor, "edited", author, fields)
        old, new = ({f.start: f for f in each.formulas} for each in (previous, sensor))
        for start in old | new:
            if old.get(start) != new.get(start):
                fields = _compare_formulas(old.get(start), new.get(start))
                sensor = log_change(sensor, "defined", author, fields)
        updated.append(sensor)
    sensor_ids = [each.sensor_id for each in updated]
    edited = update_installations(edited, updated)
    return FormulaEdit(record_revisions(base, edited, sensor_ids, author), sensor_ids)


def _compare_formulas(old: Formula | None, new: Formula | None) -> tuple[FieldChange, ...]:
    """Return the fields of both formulas, including equal ones, so that an entry is complete."""

    def list_values(formula: Formula | None) -> dict[str, str | float | None]:
        if formula is None:
            return {}
        values: dict[str, str | float | None] = {"expression": formula.expression}
        values["start"] = None if formula.start is None else format_time(formula.start)
        values["max_age"] = None if formula.max_age is None else float(formula.max_age)
        for name, source in formula.constants:
            is_attribute = isinstance(source, str)
            values[f"constant {name}"] = f'"{source}".{name}' if is_attribute else source
        return {name: value for name, value in values.items() if value is not None}

    before, after = list_values(old), list_values(new)
    return tuple(FieldChange(name, before.get(name), after.get(name)) for name in before | after)


def _compare_pieces(old: Sequence[Piece], new: Sequence[Piece]) -> list[Range]:
    """Return the seconds at which the definitions differ."""

    def describe_second(pieces: Sequence[Piece], second: int) -> list[object]:
        return [
            (
                piece.program,
                [None if math.isnan(each) else each for each in piece.constants],
                [(s.link, s.address, s.valid_min, s.valid_max, age) for s, age in piece.inputs],
                [each.sensor_id for each in piece.intermediates],
            )
            for piece in pieces
            if piece.start <= second < piece.end
        ]

    ranges: list[Range] = []
    for start, end in pairwise(sorted({edge for piece in (*old, *new) for edge in piece[:2]})):
        if describe_second(old, start) != describe_second(new, start):
            add_range(ranges, start, end)
    return ranges


def _get_dated_formula(sensor: SensorInfo, start: int | None) -> Formula:
    for formula in sensor.formulas:
        if formula.start == start:
            return formula
    starts = ", ".join(_format_start(each.start) for each in sensor.formulas[:10])
    raise InvalidInputError(
        f"sensor {sensor.sensor_id!r} has no formula from {_format_start(start)}"
        + (f", only from {starts}" if starts else "")
    )


def _format_start(start: int | None) -> str:
    return "the beginning" if start is None else format_time(start)


def _get_start(formula: Formula | Definition) -> int:
    return MIN_SECOND if formula.start is None else formula.start


def _sort_formulas(formulas: Iterable[Formula]) -> tuple[Formula, ...]:
    return tuple(sorted(formulas, key=_get_start))
