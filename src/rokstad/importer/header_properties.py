"""Lines such as "Anchor: A1" above a table, whose key is no known label."""

from collections import defaultdict
from collections.abc import Collection

from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import normalize_column_name
from rokstad.importer.label_names import IDENTIFIER_KEY_PATTERN, TAG_PATTERN, TITLE_KEY
from rokstad.importer.series import Series
from rokstad.importer.table import format_names


def validate_properties(
    sensor_id: str, parts: list[Series], excluded_names: Collection[str], notes: list[str]
) -> None:
    """Refuse `parts` that differ in a line that may name the sensor. Note other differences."""
    excluded = set(map(normalize_column_name, excluded_names))
    sources: dict[str, dict[str, Series]] = defaultdict(dict)
    for part in parts:
        for key, value in part.logger.properties:
            sources[key].setdefault(value, part)
    serial_numbers = {part.logger.serial_number for part in parts}
    is_one_device = len(serial_numbers) == 1 and "" not in serial_numbers
    has_station = parts[0].logger.has_station
    for key, by_value in sources.items():
        if len(by_value) < 2:
            continue
        first, second, *_ = by_value
        has_tags = all(map(TAG_PATTERN.fullmatch, by_value))
        if has_station:
            may_be_label = has_tags and not is_one_device
        else:
            may_be_label = has_tags or bool(IDENTIFIER_KEY_PATTERN.search(key))
        if may_be_label and normalize_column_name(key) not in excluded:
            remedy = "prefix 'Sensor:'" if key == TITLE_KEY else "rename its key to 'Sensor'"
            raise InvalidInputError(
                f"{by_value[second].table.path}: the line {key!r}: {second[:60]!r} may be another "
                f"sensor than {first[:60]!r}; {remedy} if it is, or else pass "
                f"--exclude {key!r}"
            )
        notes.append(f"merged {sensor_id!r} although {key!r} differs: {format_names([*by_value])}")
