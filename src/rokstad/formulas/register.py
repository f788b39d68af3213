"""Which program, constants and stored installations supply each second of a computed sensor.

The formulas of computed inputs are inlined, so that every piece is evaluated in one step.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

from rokstad.errors import InvalidInputError
from rokstad.formulas.expression import (
    CONSTANT,
    Expression,
    Name,
    Program,
    list_quoted_ids,
    parse_expression,
)
from rokstad.protocol.inventory import (
    MAX_INTERVAL_SECONDS,
    Formula,
    SensorInfo,
    has_radio,
    is_radio_link,
)
from rokstad.protocol.ranges import Range
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND

# The number of computed sensors through which a value can pass.
MAX_FORMULA_DEPTH = 16
# Limits of a formula with those of its computed inputs inlined.
MAX_INPUT_COUNT, MAX_STEP_COUNT = 200, 4000

# Matches a number with a decimal comma, unless the comma could separate thousands.
_DECIMAL_COMMA_PATTERN = re.compile(r"[+-]?(?![1-9]\d{0,2},\d{3}$)\d+,\d+([eE][+-]?\d+)?")


class Input(NamedTuple):
    """The stored readings of an installation. A sample is used until it is `max_age` s old."""

    sensor: SensorInfo
    max_age: int


class Piece(NamedTuple):
    """The definition of the seconds `[start, end)`. `intermediates` are the inlined sensors."""

    start: int
    end: int
    program: Program
    constants: tuple[float, ...]
    inputs: tuple[Input, ...]
    intermediates: tuple[SensorInfo, ...] = ()


class FormulaIndex:
    """The computed sensors of one inventory. Everything is resolved on first use."""

    def __init__(self, links: Mapping[str, Sequence[SensorInfo]]) -> None:
        self.links = links
        self._pieces: dict[tuple[str, int], tuple[SensorInfo, list[Piece]]] = {}
        self._depths: dict[str, int] = {}

    @cached_property
    def computed(self) -> list[SensorInfo]:
        """The installations that have a formula."""
        groups = (sensors for link, sensors in self.links.items() if not is_radio_link(link))
        return [each for sensors in groups for each in sensors if each.formulas]

    def select_computed(self, addresses: Mapping[str, Iterable[int]]) -> list[SensorInfo]:
        """Return those of the installations at `addresses`, by link, that have a formula."""
        return [
            sensor
            for link, own in addresses.items()
            if not is_radio_link(link)
            for sensor in map(self.links[link].__getitem__, own)
            if sensor.formulas
        ]

    def find_chain(self, sensor_id: str) -> Sequence[SensorInfo]:
        """Return the installations in time order of a sensor that has or is in a formula."""
        return self._chains.get(sensor_id, ())

    def list_dependants(self, *sensor_ids: str) -> list[SensorInfo]:
        """Return the installations that any formula computes from the sensors, even indirectly."""
        found: dict[tuple[str, int], SensorInfo] = {}
        pending = list(sensor_ids)
        while pending:
            for sensor in self._direct_dependants.get(pending.pop(), ()):
                if (sensor.link, sensor.address) not in found:
                    found[sensor.link, sensor.address] = sensor
                    pending.append(sensor.sensor_id)
        return list(found.values())

    def list_pieces(self, sensor: SensorInfo) -> Sequence[Piece]:
        """Return the disjoint pieces of an installation of this inventory, in time order.

        Before its first formula, it supplies its own stored readings. A second at which an input
        has no installation has no piece.
        """
        key = sensor.link, sensor.address
        # The caller's installation can be from another generation.
        if (cached := self._pieces.get(key)) is None or cached[0] != sensor:
            cached = self._pieces[key] = sensor, list(self._iterate_pieces(sensor))
        return cached[1]

    def is_resolved(self, sensor: SensorInfo) -> bool:
        """Return whether `list_pieces` is a mere lookup."""
        return (sensor.link, sensor.address) in self._pieces

    def validate_sensor(self, sensor: SensorInfo) -> None:
        """Raise `InvalidInputError` if the formulas of `sensor` have a cycle or are too large."""
        self._measure_depth(sensor.sensor_id, ())
        self.list_pieces(sensor)

    @cached_property
    def _chains(self) -> dict[str, list[SensorInfo]]:
        sensor_ids = (*self._direct_dependants, *(each.sensor_id for each in self.computed))
        chains: dict[str, list[SensorInfo]] = {sensor_id: [] for sensor_id in sensor_ids}
        for sensors in self.links.values() if chains else ():
            for sensor in sensors:
                if sensor.sensor_id in chains:
                    chains[sensor.sensor_id].append(sensor)
        for chain in chains.values():
            if len(chain) > 1:
                chain.sort(key=_get_period)
        return chains

    @cached_property
    def _direct_dependants(self) -> dict[str, list[SensorInfo]]:
        dependants = defaultdict(list)
        for sensor in self.computed:
            for sensor_id in {each for f in sensor.formulas for each in list_references(f)}:
                dependants[sensor_id].append(sensor)
        return dependants

    def _measure_depth(self, sensor_id: str, path: tuple[str, ...]) -> int:
        if sensor_id in path:
            cycle = " -> ".join(map(repr, (*path[path.index(sensor_id) :], sensor_id)))
            raise InvalidInputError(f"the formulas would form the cycle {cycle}")
        if sensor_id not in self._depths and len(path) <= MAX_FORMULA_DEPTH:
            depths = (
                1 + self._measure_depth(each, (*path, sensor_id))
                for sensor in self.find_chain(sensor_id)
                for formula in sensor.formulas
                for each in parse_expression(formula.expression).sensor_ids
            )
            self._depths[sensor_id] = max(depths, default=0)
        if len(path) + self._depths.get(sensor_id, 0) > MAX_FORMULA_DEPTH:
            raise InvalidInputError(
                f"formulas can be nested at most {MAX_FORMULA_DEPTH} deep, which that of "
                f"{(*path, sensor_id)[0]!r} would exceed"
            )
        return self._depths[sensor_id]

    def _iterate_pieces(self, sensor: SensorInfo) -> Iterator[Piece]:
        first, last = _get_period(sensor)
        starts = [MIN_SECOND if each.start is None else each.start for each in sensor.formulas]
        if first < (end := min([last, *starts])):
            yield Piece(first, end, (0,), (), (Input(sensor, sensor.interval_seconds - 1),))
        for formula, start, end in zip(sensor.formulas, starts, [*starts[1:], last], strict=False):
            if (start := max(start, first)) < (end := min(end, last)):
                yield from self._resolve_formula(sensor, formula, (start, end))

    def _find_in_dam(self, sensor_id: str, dam: str) -> list[SensorInfo]:
        """The id of a retired sensor can be reused in another dam."""
        return [each for each in self.find_chain(sensor_id) if each.dam == dam]

    def _list_operands(self, sensor_id: str, dam: str, max_age: int | None) -> list[Piece]:
        operands = []
        for sensor in self._find_in_dam(sensor_id, dam):
            for piece in self.list_pieces(sensor):
                if max_age is not None:
                    # The limit of an outer formula does not shorten those of an inlined one.
                    inputs = (
                        Input(
                            stored,
                            _limit_age(stored, max(max_age, own_age * bool(sensor.formulas))),
                        )
                        for stored, own_age in piece.inputs
                    )
                    piece = piece._replace(inputs=tuple(inputs))
                if sensor.formulas:
                    piece = piece._replace(intermediates=(*piece.intermediates, sensor))
                operands.append(piece)
        return operands

    def _resolve_formula(
        self, sensor: SensorInfo, formula: Formula, period: Range
    ) -> Iterator[Piece]:
        expression = parse_expression(formula.expression)
        sources = bind_constants(expression, formula)
        operands = [
            self._list_operands(each, sensor.dam, formula.max_age) for each in expression.sensor_ids
        ]
        holders = {
            each.sensor_id: self._find_in_dam(each.sensor_id, sensor.dam)
            for each in sources
            if isinstance(each, Name) and each.sensor_id is not None
        }
        edges = {edge for pieces in operands for piece in pieces for edge in piece[:2]}
        edges.update(e for chain in holders.values() for each in chain for e in _get_period(each))
        starts = [period[0], *sorted(edge for edge in edges if period[0] < edge < period[1])]
        for start, end in zip(starts, [*starts[1:], period[1]], strict=True):
            parts = [p for pieces in operands for p in pieces if p.start <= start < p.end]
            if len(parts) == len(operands):
                constants = [_read_constant(each, holders, start) for each in sources]
                yield _inline_operands(sensor, (start, end), expression.program, constants, parts)


# The index of the inventory that was last asked for.
_newest_index = FormulaIndex({})


def get_formula_index(links: Mapping[str, Sequence[SensorInfo]]) -> FormulaIndex:
    """Return an index of `links`, which the process shares until the inventory changes."""
    global _newest_index
    if (index := _newest_index).links is not links:
        index = _newest_index = FormulaIndex(links)
    return index


def bind_constants(expression: Expression, formula: Formula) -> list[float | Name]:
    """Return the number or the attribute that each constant of `formula` stands for."""
    bindings = dict(formula.constants)
    sources: list[float | Name] = []
    for each in expression.constants:
        if isinstance(each, Name) and each.sensor_id is None:
            binding = bindings[each.name]
            each = Name(each.name, binding) if isinstance(binding, str) else binding
        sources.append(each)
    return sources


def list_references(formula: Formula) -> list[str]:
    """Return the ids of the sensors whose readings or attributes `formula` uses."""
    holders = (binding for _, binding in formula.constants if isinstance(binding, str))
    return [*list_quoted_ids(formula.expression), *holders]


def list_attributes(sensor: SensorInfo) -> dict[str, str]:
    """Return the texts that the register has for `sensor`, by the names that expressions use."""
    coordinates = zip("xyz", map(repr, sensor.position or ()), strict=False)
    attributes = ((convert_to_name(name), text) for name, text in sensor.attributes)
    return dict(coordinates) | dict(attributes)


def convert_to_name(heading: str) -> str:
    """Return the name of a column's constant, such as `Gauge_factor` for "Gauge factor (kPa)"."""
    return "_".join(re.findall(r"\w+", re.split(r"[(\[]", heading)[0]))


def parse_attribute(text: str) -> float:
    """Return the finite number in an attribute, or else NaN."""
    text = text.strip().replace("\N{MINUS SIGN}", "-")
    try:
        number = float(text.replace(",", ".") if _DECIMAL_COMMA_PATTERN.fullmatch(text) else text)
    except ValueError:
        return math.nan
    return number if math.isfinite(number) else math.nan


def _limit_age(sensor: SensorInfo, max_age: int) -> int:
    """Each read of a slow radio sensor includes every second of that age."""
    is_scanned = has_radio(sensor) and sensor.interval_seconds > 1
    return min(max_age, 2 * MAX_INTERVAL_SECONDS) if is_scanned else max_age


def _get_period(sensor: SensorInfo) -> Range:
    return (
        MIN_SECOND if sensor.valid_from is None else sensor.valid_from,
        MAX_SECOND if sensor.valid_until is None else sensor.valid_until,
    )


def _read_constant(
    source: float | Name, holders: Mapping[str, Sequence[SensorInfo]], second: int
) -> float:
    if not isinstance(source, Name):
        return source
    for sensor in holders[source.sensor_id or ""]:
        if second in range(*_get_period(sensor)):
            return parse_attribute(list_attributes(sensor).get(source.name, ""))
    return math.nan


def _inline_operands(
    sensor: SensorInfo,
    period: Range,
    program: Program,
    own_constants: list[float],
    operands: Sequence[Piece],
) -> Piece:
    steps: list[int | str] = []
    constants: list[float] = []
    indices: dict[tuple[str, int, int], int] = {}
    inputs: list[Input] = []
    unused_constants = iter(own_constants)

    def find_input_index(each: Input) -> int:
        key = each.sensor.link, each.sensor.address, each.max_age
        if indices.setdefault(key, len(inputs)) == len(inputs):
            inputs.append(each)
        return indices[key]

    for step in program:
        if isinstance(step, str):
            steps.append(step)
            constants += [next(unused_constants)] if step == CONSTANT else []
            continue
        operand = operands[step]
        numbers = list(map(find_input_index, operand.inputs))
        steps += (numbers[each] if isinstance(each, int) else each for each in operand.program)
        constants += operand.constants
        if len(steps) > MAX_STEP_COUNT or len(inputs) > MAX_INPUT_COUNT:
            raise InvalidInputError(
                f"the formula of {sensor.sensor_id!r}, with those of its inputs, can have at most "
                f"{MAX_INPUT_COUNT} inputs and {MAX_STEP_COUNT} operands and operations"
            )
    if sensor.valid_min is not None or sensor.valid_max is not None:
        steps += CONSTANT, CONSTANT, "check_range"
        constants.append(-math.inf if sensor.valid_min is None else sensor.valid_min)
        constants.append(math.inf if sensor.valid_max is None else sensor.valid_max)
    intermediates = {(e.link, e.address): e for each in operands for e in each.intermediates}
    return Piece(
        *period, tuple(steps), tuple(constants), tuple(inputs), tuple(intermediates.values())
    )
