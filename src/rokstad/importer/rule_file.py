"""Reading of alarm rules from a table whose columns are the fields of a rule."""

from collections.abc import Iterable
from itertools import islice
from pathlib import Path

import msgspec

from rokstad.alarms.rule_edits import MAX_RULE_COUNT, RuleEdit, convert_decoding_error
from rokstad.alarms.rule_effects import check_rule_change
from rokstad.alarms.rules import DEFAULT_RULES, LIMIT_LABELS, LimitRule, RateOfChangeRule, Rule
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import find_header, normalize_column_name, select_cells
from rokstad.formats.number_text import NumberParser
from rokstad.protocol.inventory import SensorInfo

_EXAMPLE_HEADER = ("name", "sensor", "low_low", "low", "high", "high_high")
_SELECTOR_COLUMNS = ("sensor", "kind", "link", "dam")
_NUMERIC_COLUMNS = (
    *("low_low", "low", "high", "high_high", "hysteresis"),
    *("max_change", "window_seconds", "timeout_seconds", "persistence_seconds"),
)
# Any other unknown column is refused, because it may be a misspelled limit.
_IGNORED_COLUMNS = ("comment", "comments", "description", "note", "notes", "remarks")


def read_rules(path: Path) -> list[Rule]:
    """Return a rule per row. An empty cell takes the default, and `type` is "limit" by default."""
    delimiter, header, row_iterator = find_header(path, _EXAMPLE_HEADER)
    rows = list(islice(row_iterator, MAX_RULE_COUNT + 1))
    if len(rows) > MAX_RULE_COUNT:
        raise InvalidInputError(
            f"{path}: at most {MAX_RULE_COUNT} rules are allowed, got more rows"
        )
    numbers = NumberParser(select_cells(header, rows, _NUMERIC_COLUMNS), delimiter)
    names = [normalize_column_name(cell) for cell in header.cells]
    if repeated := [name for name in names if name and names.count(name) > 1]:
        raise InvalidInputError(f"{path}: line {header.line_number}: {repeated[0]!r} is repeated")
    rules: list[Rule] = []
    line_numbers: dict[str, int] = {}
    for line_number, cells in rows:
        try:
            rules.append(_parse_rule(names, cells, numbers))
            if (first_line := line_numbers.setdefault(rules[-1].name, line_number)) != line_number:
                raise InvalidInputError(f"the name is also on line {first_line}")
        except ValueError as error:
            row_text = delimiter.join(cells)[:200]
            raise InvalidInputError(
                f"{path}: line {line_number}: {error}, in {row_text!r}"
            ) from None
    if not rules:
        raise InvalidInputError(f"{path}: the file has no data rows")
    return rules


def load_scenario_rules(path: Path, sensors: Iterable[SensorInfo]) -> tuple[Rule, ...]:
    """Return the rules that a new cluster of `sensors` would have after importing `path`."""
    edit = RuleEdit(put=read_rules(path))
    try:
        rules = edit.apply_to(DEFAULT_RULES)
        check_rule_change(DEFAULT_RULES, rules, sensors)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return rules


def _parse_rule(names: list[str], cells: list[str], numbers: NumberParser) -> Rule:
    if any(map(str.strip, cells[len(names) :])):
        raise InvalidInputError(f"expected {len(names)} cells, got {len(cells)}")
    fields: dict[str, str | float] = {"type": "limit"}
    for name, text in zip(names, map(str.strip, cells), strict=False):
        if name in LIMIT_LABELS and text.lower() == "off":
            fields[name] = "off"
        elif text and name in ("type", "severity"):
            fields[name] = normalize_column_name(text)
        elif text and name not in _IGNORED_COLUMNS:
            fields[name] = numbers.parse_number(name, text) if name in _NUMERIC_COLUMNS else text
    try:
        rule: Rule = msgspec.convert(fields, Rule, strict=False)
    except msgspec.ValidationError as error:
        raise convert_decoding_error(error) from None
    # A forgotten cell or a row of totals would otherwise set limits for the whole fleet.
    selectors = [name for name in names if name in _SELECTOR_COLUMNS]
    if selectors and isinstance(rule, LimitRule | RateOfChangeRule) and not any(rule.scope):
        raise InvalidInputError(f"{' or '.join(selectors)} must be set")
    return rule
