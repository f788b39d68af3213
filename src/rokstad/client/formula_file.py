"""Reading of a file of formulas and constants, which has a row per sensor and effective date."""

import math
import re
from collections.abc import Collection, Mapping
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from rokstad.delivery.formula_views import MAX_DEFINITION_COUNT, FormulaDefinition
from rokstad.delivery.times import format_time, parse_step, parse_time
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import Row, find_header, normalize_column_name, unescape_cell
from rokstad.formats.number_text import NumberParser
from rokstad.formulas.expression import QUOTED_PATTERN, Name, parse_expression
from rokstad.formulas.register import convert_to_name

_TEXT_FIELDS = ("kind", "unit", "description")
# The field of each column that is no constant.
_FIELDS = {name: name for name in ("sensor_id", "expression", "from", "max_age", *_TEXT_FIELDS)}
_FIELDS |= {"formula": "expression", "units": "unit"}
_FIELDS |= dict.fromkeys(("start", "valid_from", "effective_from", "effective_date"), "from")
# In an expression, it stands for the id in the named column, or within quotes for a part of an id.
_PLACEHOLDER_PATTERN = re.compile(r"\{(\w+)\}")
_OPERAND_PATTERN = re.compile(f"{QUOTED_PATTERN.pattern}|{_PLACEHOLDER_PATTERN.pattern}")
_DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d|\d{1,2}[./]\d{1,2}[./]\d{2,4}\b")


class FormulaFile(NamedTuple):
    """The rows of a file, and the headings of the columns that no expression names."""

    definitions: list[FormulaDefinition]
    unused_columns: list[str]


def read_formula_file(path: Path, expression: str | None = None) -> FormulaFile:
    """Return the formulas in a CSV file. `expression` applies to the rows that have none."""
    delimiter, header, all_rows = find_header(path, ("sensor_id", "expression"))
    rows = list(islice(all_rows, MAX_DEFINITION_COUNT + 1))
    if not 1 <= len(rows) <= MAX_DEFINITION_COUNT:
        raise InvalidInputError(f"{path}: expected 1 to {MAX_DEFINITION_COUNT} rows of formulas")
    field_indices, other_indices = _index_columns(path, header)
    numbers = NumberParser(
        (row.cells[i] for row in rows for i in other_indices.values() if i < len(row.cells)),
        delimiter,
    )
    # Ids are opaque, so their spaces are kept unless the header shows that cells are padded.
    is_padded = any(cell != cell.strip() for cell in header.cells)
    definitions, unused_names = [], set(other_indices)
    line_numbers: dict[tuple[str, str | None], int] = {}
    for line_number, cells in rows:
        texts = [unescape_cell(each.strip() if is_padded else each) for each in cells]
        texts += [""] * (len(header.cells) - len(texts))
        fields = {name: texts[i] for name, i in field_indices.items() if texts[i].strip()}
        others = {name: texts[index] for name, index in other_indices.items()}
        try:
            if any(map(str.strip, texts[len(header.cells) :])):
                raise ValueError(
                    f"expected {len(header.cells)} cells, got {len(cells)}; an expression that "
                    f"contains {delimiter!r} needs quotes around it, and its own quotes doubled"
                )
            text = fields.get("expression", expression)
            definition = _parse_row(fields, text, others, numbers, unused_names)
            key = definition.sensor_id, definition.start
            if (first_line := line_numbers.setdefault(key, line_number)) != line_number:
                raise ValueError(f"line {first_line} has the same sensor_id and date")
        except ValueError as error:
            raise InvalidInputError(f"{path}: line {line_number}: {error}") from error
        definitions.append(definition)
    unused_indices = sorted(other_indices[name] for name in unused_names)
    if "from" not in field_indices:
        _refuse_dates(path, header, rows, unused_indices)
    return FormulaFile(definitions, [header.cells[index].strip() for index in unused_indices])


def parse_max_age(text: str) -> int:
    """Return the seconds of a number or of a duration such as "2h"."""
    seconds = 0 if text == "0" else parse_step("max_age", text)
    if isinstance(seconds, str):
        raise InvalidInputError(f"max_age must be a duration such as 7d, got {text!r}")
    return seconds


def _index_columns(path: Path, header: Row) -> tuple[dict[str, int], dict[str, int]]:
    """Return the indices of the fields, and those of the other columns by their names."""
    fields: dict[str, int] = {}
    others: dict[str, int] = {}
    for index, cell in enumerate(header.cells):
        field = _FIELDS.get(normalize_column_name(cell))
        name = field or convert_to_name(cell)
        if name and (fields if field else others).setdefault(name, index) != index:
            raise InvalidInputError(
                f"{path}: line {header.line_number}: expected one column {name!r}, got several"
            )
    return fields, others


def _parse_row(
    fields: Mapping[str, str],
    expression: str | None,
    others: Mapping[str, str],
    numbers: NumberParser,
    unused_names: set[str],
) -> FormulaDefinition:
    def read_cell(name: str, exact_names: Collection[str] = ()) -> str:
        """A heading can have another letter case, unless it is among `exact_names` in that one."""
        if name not in others:
            headings = (each for each in others if each not in exact_names)
            name = next((each for each in headings if each.lower() == name.lower()), name)
        unused_names.discard(name)
        return others.get(name, "")

    def substitute_ids(operand: re.Match[str]) -> str:
        quoted = f'"{operand[0]}"' if operand[1] else operand[0]

        def substitute_id(placeholder: re.Match[str]) -> str:
            if not (text := read_cell(placeholder[1])).strip():
                raise ValueError(
                    f"the expression needs a sensor id in the column {placeholder[1]!r}"
                )
            return text.replace(quoted[-1], 2 * quoted[-1])

        return _PLACEHOLDER_PATTERN.sub(substitute_id, quoted)

    if "sensor_id" not in fields:
        raise ValueError("sensor_id must not be blank")
    names = list(others)
    if expression is not None:
        expression = _OPERAND_PATTERN.sub(substitute_ids, expression.strip().removeprefix("="))
        operands = parse_expression(expression).constants
        names = [each.name for each in operands if isinstance(each, Name) and not each.sensor_id]
    constants = {}
    for name in names:
        if text := read_cell(name, names).strip():
            constants[name] = numbers.parse_number(name, text)
            if not math.isfinite(constants[name]):
                raise ValueError(f"{name} must be a finite number, got {text[:60]!r}")
    start, max_age = fields.get("from"), fields.get("max_age")
    return FormulaDefinition(
        fields["sensor_id"],
        expression,
        start and format_time(parse_time("from", start.strip())),
        constants,
        None if max_age is None else parse_max_age(max_age.strip()),
        **{name: fields[name].strip() for name in _TEXT_FIELDS if name in fields},
    )


def _refuse_dates(path: Path, header: Row, rows: list[Row], indices: list[int]) -> None:
    """An effective date that is ignored would apply a recalibration to the whole history."""
    for line_number, cells in rows:
        for index in indices:
            if index < len(cells) and _DATE_PATTERN.match(cells[index].strip()):
                raise InvalidInputError(
                    f"{path}: line {line_number}: the column {header.cells[index]!r} has the date "
                    f"{cells[index][:60]!r}; name it 'from' if the formula takes effect then, or "
                    "else add an empty column 'from'"
                )
