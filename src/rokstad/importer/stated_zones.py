"""The time zone of each row, wherever the file states it."""

import re
from collections.abc import Sequence
from datetime import UTC, tzinfo

import numpy as np

from rokstad.arrays import BoolArray
from rokstad.errors import InvalidInputError
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import Column, Table
from rokstad.importer.zones import (
    ORDINARY_WORDS,
    ZONE_LABEL_PATTERN,
    ZONE_PATTERN,
    find_header_zones,
    find_timezone,
    find_zone_statements,
    parse_timezone,
    parse_zone_value,
)


def extract_zone_column(table: Table, columns: Sequence[Column]) -> Column | None:
    """Remove and return the one of `columns` that clearly has each row's zone, if there is one."""
    column = next(filter(_has_zone_name, columns), None) or next(filter(_has_zones, columns), None)
    if column is None:
        return None
    table.columns.remove(column)
    return Column(column.name, table.convert_to_text(column))


def _has_zone_name(column: Column) -> bool:
    # "Tz" is also the name of a tilt or a torque.
    if column.name.lower() == "tz":
        return any(map(ZONE_PATTERN.fullmatch, column.sample_texts()))
    return bool(ZONE_LABEL_PATTERN.fullmatch(column.name.partition("(")[0].strip()))


def _has_zones(column: Column) -> bool:
    """Return whether every cell is a zone. An abbreviation or "+00:05" also has other meanings."""
    texts = _list_possible_zones(column)
    is_named = column.name.lower() == "zone"
    return bool(texts) and all(
        find_timezone(text) and (is_named or re.match(r"(?!US/)\w+/|(UTC|GMT).", text))
        for text in texts
    )


def _list_possible_zones(column: Column) -> list[str]:
    """Return the distinct cells of `column` if all of them have the form of a zone."""
    is_zone = parse_zone_value if column.name.lower() == "tz" else ZONE_PATTERN.fullmatch
    if not any(is_zone(text) for text in set(column.sample_texts()) - set(ORDINARY_WORDS)):
        return []
    texts = column.list_distinct_texts()
    return texts if all(is_zone(text) for text in texts) else []


def assign_zones(
    table: Table,
    time_column: Column,
    zone_column: Column | None,
    other_columns: Sequence[Column],
    is_local: BoolArray,
    options: ImportOptions,
) -> list[tuple[tzinfo, BoolArray]]:
    """Partition the rows that `is_local` selects by their zone.

    A row's own zone has priority, then the time column's header, the text around the table, and
    `--timezone`. That is required if the text or one of `other_columns` only suggests a zone.
    """
    assignments = []
    is_unassigned = is_local.copy()
    if zone_column:
        encoded = zone_column.cells.combine_chunks().dictionary_encode()
        zones = [parse_zone_value(text) for text in encoded.dictionary.to_pylist()]
        for zone in filter(None, set(zones)):
            has_zone = np.array([other == zone for other in zones])[encoded.indices.to_numpy()]
            assignments.append((zone, is_local & has_zone))
            is_unassigned &= ~has_zone
        if is_unassigned.any() and options.timezone is None:
            raise table.create_cell_error(
                zone_column, int(is_unassigned.argmax()), "is not one time zone; pass --timezone"
            )
        if assignments:
            table.notes.append(f"read time zones from the column {zone_column.name!r}")
        if row_count := int(is_unassigned.sum()):
            table.notes.append(f"ignored {zone_column.name!r} in {row_count:,} rows without a zone")
    if is_unassigned.any():
        zone = _select_table_zone(table, time_column, other_columns, options)
        assignments.append((zone, is_unassigned))
    return assignments


def _select_table_zone(
    table: Table, time_column: Column, other_columns: Sequence[Column], options: ImportOptions
) -> tzinfo:
    statements = find_header_zones(time_column.name, time_column.unit)
    statements = statements or find_zone_statements(table.comments)
    texts = " and ".join(repr(text[:80]) for text in dict.fromkeys(statements.values()))
    if len(statements) == 1 and (zone := next(iter(statements))):
        precedence = ", which overrides --timezone" if options.timezone else ""
        table.notes.append(f"read times in the zone {zone} from {texts}{precedence}")
        return zone
    if options.timezone is None:
        if statements:
            raise InvalidInputError(
                f"{table.path}: the time zone in {texts} is ambiguous; pass --timezone"
            )
        for column in other_columns:
            if set(map(find_timezone, _list_possible_zones(column))) - {UTC}:
                raise table.create_cell_error(
                    column, 0, "may be a time zone; pass --timezone, or name the column 'timezone'"
                )
        table.notes.append("read times without a zone as UTC; --timezone selects another zone")
    return parse_timezone(options.timezone)
