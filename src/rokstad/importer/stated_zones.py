"""The time zone of each row, wherever the file states it."""

from datetime import UTC, tzinfo

import numpy as np

from rokstad.arrays import BoolArray
from rokstad.errors import InvalidInputError
from rokstad.importer.mapping import ColumnMapping, Role
from rokstad.importer.options import ImportOptions
from rokstad.importer.zones import (
    ORDINARY_WORDS,
    ZONE_LABEL_PATTERN,
    ZONE_PATTERN,
    find_header_zones,
    find_timezone,
    find_zone_statements,
    parse_timezone,
)


def assign_zone_role(mapping: ColumnMapping) -> None:
    """Assign the column whose name says that it has each row's zone, if there is one."""
    for column in mapping.list_columns(None):
        # "Tz" is also the name of a tilt or a torque, and "Zone" that of a part of a dam.
        if column.name.lower() in ("tz", "zone"):
            is_zone = any(map(ZONE_PATTERN.fullmatch, set(column.sample_texts()) - ORDINARY_WORDS))
        else:
            is_zone = bool(ZONE_LABEL_PATTERN.fullmatch(column.name.partition("(")[0].strip()))
        if is_zone and not mapping.get_column(Role.ZONE):
            mapping.assign_role(column, Role.ZONE)


def assign_zones(
    mapping: ColumnMapping, is_local: BoolArray, options: ImportOptions
) -> list[tuple[tzinfo, BoolArray]]:
    """Partition the rows that `is_local` selects by their zone.

    A row's own zone has priority, then the time column's header, the text around the table, and
    `--timezone`. That is required if the text or another column only suggests a zone.
    """
    table, assignments = mapping.table, []
    is_unassigned = is_local.copy()
    if zone_column := mapping.get_column(Role.ZONE):
        encoded = table.convert_to_text(zone_column).combine_chunks().dictionary_encode()
        zones = [find_timezone(text) for text in encoded.dictionary.to_pylist()]
        for zone in filter(None, set(zones)):
            has_zone = np.array([other == zone for other in zones])[encoded.indices.to_numpy()]
            assignments.append((zone, is_local & has_zone))
            is_unassigned &= ~has_zone
        if is_unassigned.any() and options.timezone is None:
            raise table.create_cell_error(
                zone_column, int(is_unassigned.argmax()), "is not one time zone; pass --timezone"
            )
        if row_count := int(is_unassigned.sum()):
            table.info.add_note(
                f"ignored {zone_column.name!r} in {row_count:,} rows without a zone"
            )
    if is_unassigned.any():
        zone = _select_table_zone(mapping, options)
        if table.info.default_zone not in (None, zone):
            raise InvalidInputError(
                f"{table.info.describe_line(table.line_numbers[0])}: text below this line states "
                f"the zone {zone} for times that were read in {table.info.default_zone}; pass it "
                "as --timezone, or move that text above the header"
            )
        table.info.default_zone = zone
        assignments.append((zone, is_unassigned))
    return assignments


def _select_table_zone(mapping: ColumnMapping, options: ImportOptions) -> tzinfo:
    table = mapping.table
    parts = mapping.list_columns(Role.TIME) + mapping.list_columns(Role.CLOCK)
    statements = find_header_zones(text for part in parts for text in (part.name, part.unit))
    statements = statements or find_zone_statements(table.comments)
    texts = " and ".join(repr(text[:80]) for text in dict.fromkeys(statements.values()))
    if len(statements) == 1 and (zone := next(iter(statements))):
        precedence = ", which overrides --timezone" if options.timezone else ""
        table.info.add_note(f"read times in the zone {zone} from {texts}{precedence}")
        return zone
    if options.timezone is None:
        if statements:
            raise InvalidInputError(
                f"{table.info.path}: the time zone in {texts} is ambiguous; pass --timezone"
            )
        for column in mapping.list_columns(None):
            cells = set(column.sample_texts()) - ORDINARY_WORDS
            if set(map(find_timezone, filter(ZONE_PATTERN.fullmatch, cells))) - {UTC}:
                raise table.create_cell_error(
                    column, 0, "may be a time zone; pass --timezone, or name the column 'timezone'"
                )
        table.info.add_note("read times without a zone as UTC; --timezone selects another zone")
    return parse_timezone(options.timezone)
