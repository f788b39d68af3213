"""The time zone of each row, wherever the file states it."""

from datetime import tzinfo

import numpy as np

from rokstad.arrays import BoolArray
from rokstad.errors import InvalidInputError
from rokstad.importer.options import ImportOptions
from rokstad.importer.table import Column, Table
from rokstad.importer.zones import (
    ZONE_LABEL_PATTERN,
    ZONE_PATTERN,
    find_zone_statements,
    find_zones,
    parse_timezone,
    parse_zone_value,
)

# Abbreviations that are also the states and locations of instruments.
_ORDINARY_WORDS = {"WET", "WEST", "EST"}


def extract_zone_column(table: Table) -> Column | None:
    """Remove and return the column that has each row's zone, if there is one."""
    for column in table.columns:
        cells = set(column.sample_texts()) - _ORDINARY_WORDS
        has_zone_name = bool(ZONE_LABEL_PATTERN.fullmatch(column.name.partition("(")[0].strip()))
        # "Tz" is also the name of a tilt or a torque.
        if column.name.lower() == "tz":
            has_zone_name = any(map(parse_zone_value, column.sample_texts()))
        if has_zone_name or (cells and all(map(ZONE_PATTERN.fullmatch, cells))):
            table.columns.remove(column)
            return Column(column.name, table.convert_to_text(column))
    return None


def assign_zones(
    table: Table,
    time_column: Column,
    zone_column: Column | None,
    is_local: BoolArray,
    options: ImportOptions,
) -> list[tuple[tzinfo, BoolArray]]:
    """Partition the rows that `is_local` selects by their zone.

    A row's own zone has priority, then the time column's header, the text around the table, and
    `--timezone`.
    """
    assignments = []
    is_unassigned = is_local.copy()
    if zone_column:
        table.notes.append(f"read time zones from the column {zone_column.name!r}")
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
    if is_unassigned.any():
        assignments.append((_select_table_zone(table, time_column, options), is_unassigned))
    return assignments


def _select_table_zone(table: Table, time_column: Column, options: ImportOptions) -> tzinfo:
    header = f"{time_column.name} {time_column.unit}".strip()
    statements = dict.fromkeys(find_zones(header), header) or find_zone_statements(table.comments)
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
        table.notes.append("read times without a zone as UTC; --timezone selects another zone")
    return parse_timezone(options.timezone)
