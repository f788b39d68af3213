"""Reading and writing of `sensors.csv`."""

import csv
import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from pathlib import Path

from rokstad.codec.quantizer import ERROR_BOUND
from rokstad.errors import InvalidInputError
from rokstad.formats.delimited import (
    BYTE_ORDER_MARK,
    DITTO_PATTERN,
    Row,
    find_header,
    normalize_column_name,
)
from rokstad.formats.number_text import NumberParser
from rokstad.protocol.inventory import (
    INVENTORY_COLUMNS,
    MAX_LINK_ADDRESSES,
    NO_RADIO_PREFIX,
    REQUIRED_FIELDS,
    SensorInfo,
    assign_addresses,
    get_radio_link,
    validate_sensor,
)
from rokstad.protocol.spellings import normalize_spelling

MAX_SENSORS = 1_000_000
MAX_COORDINATE_METRES = 1e8

_AXES = ("x", "y", "z")
_INSTRUMENT_COLUMNS = ("error_bound", "interval_seconds", "valid_min", "valid_max")
# A column name that ends with a unit, such as "Error bound (m)".
_UNIT_SUFFIX_PATTERN = re.compile(r"([^(\[]*)[(\[]([^()\[\]]*)[)\]]")
# Spellings of the unit of coordinates, which include those for metres above sea level.
_METRE_UNITS = ("m", "metre", "metres", "meter", "meters", "masl", "moh")
# Units in which coordinates are refused. With other text, as in "X (UTM32)", they are attributes.
_OTHER_LENGTH_UNITS = ("mm", "cm", "km", "in", "ft", "feet", "yd")
# Spellings of the unit of `interval_seconds`.
_SECOND_UNITS = ("s", "sec", "seconds")
# The units under which a column named "Interval" is a duration, and not a range of depths.
_DURATION_UNITS = (*_SECOND_UNITS, "min", "minutes", "h", "hours")


def read_inventory(path: Path) -> list[SensorInfo]:
    """Return the sensors in file order, with their addresses assigned."""
    delimiter, header, all_rows = find_header(path, REQUIRED_FIELDS + _AXES)
    rows = list(islice(all_rows, MAX_SENSORS + 1))
    column_indices = _index_columns(path, header)
    numeric_indices = {column_indices.get(name) for name in _AXES + _INSTRUMENT_COLUMNS}
    numbers = NumberParser(
        (cell for row in rows for index, cell in enumerate(row.cells) if index in numeric_indices),
        delimiter,
    )
    header_units = {
        name: unit
        for name in _AXES + _INSTRUMENT_COLUMNS
        if name in column_indices and (unit := _split_unit(header.cells[column_indices[name]])[1])
    }
    # Ids are opaque, so their spaces are kept unless the header shows that cells are padded.
    is_padded = any(cell != cell.strip() for cell in header.cells)
    sensors: list[SensorInfo] = []
    line_numbers: dict[str, int] = {}
    for line_number, cells in rows:
        try:
            if any(map(str.strip, cells[len(header.cells) :])):
                raise ValueError(f"expected {len(header.cells)} cells, got {len(cells)}")
            fields = dict.fromkeys(INVENTORY_COLUMNS, "")
            for name, index in column_indices.items():
                if index < len(cells):
                    fields[name] = cells[index].strip() if is_padded else cells[index]
            _validate_units(fields, header_units)
            sensor = _parse_sensor(fields, numbers)
            first_line = line_numbers.setdefault(sensor.sensor_id, line_number)
            if first_line != line_number:
                raise ValueError(f"sensor_id {sensor.sensor_id!r} is also on line {first_line}")
        except ValueError as error:
            raise InvalidInputError(f"{path}: line {line_number}: {error}") from error
        sensors.append(sensor)
    _validate_links(path, sensors)
    return assign_addresses(sensors)


def write_inventory(path: Path, sensors: Iterable[SensorInfo]) -> None:
    """Write `sensors` in the format that `read_inventory` reads."""
    sensors = list(sensors)
    attribute_names = dict.fromkeys(name for sensor in sensors for name, _ in sensor.attributes)
    # Without quotes, the mark would be read as the start of a concatenated file.
    has_mark = any(sensor.sensor_id.startswith(BYTE_ORDER_MARK) for sensor in sensors)
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(
            file,
            (*INVENTORY_COLUMNS, *attribute_names),
            quoting=csv.QUOTE_ALL if has_mark else csv.QUOTE_MINIMAL,
        )
        writer.writeheader()
        for sensor in sensors:
            row = {name: getattr(sensor, name) for name in INVENTORY_COLUMNS if name not in _AXES}
            row.update(zip(_AXES, sensor.position or (), strict=False), link=get_radio_link(sensor))
            writer.writerow(dict(sensor.attributes) | row)


def describe_similar_names(sensors: Sequence[SensorInfo]) -> Iterator[str]:
    """Yield a warning per misspelled kind or padded name, whose sensors a rule would miss."""
    spellings: dict[str, str] = {}
    for name in dict.fromkeys(sensor.kind for sensor in sensors):
        if (other := spellings.setdefault(normalize_spelling(name), name)) != name:
            yield f"{other!r} and {name!r} look alike, but each is a kind of its own"
    for field in ("sensor_id", "link"):
        for name in dict.fromkeys(getattr(sensor, field) for sensor in sensors):
            if name != name.strip():
                yield f"the outer spaces of {name!r} are part of that {field}"


def _index_columns(path: Path, header: Row) -> dict[str, int]:
    """Return the index of each named column. An attribute keeps the header's spelling."""
    names = [normalize_column_name(cell) for cell in header.cells]
    exact_names = set(names)
    fields = list(map(_match_field, header.cells))
    # A position needs all axes, so "Z (m)" alone remains an attribute.
    has_position = set(_AXES) <= {*exact_names, *fields}
    for index, field in enumerate(fields):
        if field and field not in exact_names and (has_position or field not in _AXES):
            names[index] = field
    for name in INVENTORY_COLUMNS:
        count = names.count(name)
        if count > 1 or (count == 0 and name in REQUIRED_FIELDS):
            raise InvalidInputError(
                f"{path}: line {header.line_number}: expected one column {name!r}, got {count}"
            )
    indices: dict[str, int] = {}
    for index, (name, cell) in enumerate(zip(names, header.cells, strict=True)):
        key = name if name in INVENTORY_COLUMNS else cell.strip()
        if key:
            indices[f"{key} (column {index + 1})" if key in indices else key] = index
    return indices


def _split_unit(column_name: str) -> tuple[str, str]:
    match = _UNIT_SUFFIX_PATTERN.fullmatch(column_name.strip())
    return (match[1], match[2].strip()) if match else (column_name, "")


def _remove_separators(text: str) -> str:
    return re.sub(r"[\s_.:*-]", "", text.lower())


def _match_field(column_name: str) -> str | None:
    """Return the numeric field for a name such as "ErrorBound" or "Valid min. (m)"."""
    name, unit = map(_remove_separators, _split_unit(column_name))
    if name == "interval" and unit in _DURATION_UNITS:
        return "interval_seconds"
    if name in _AXES and unit not in ("", *_METRE_UNITS, *_OTHER_LENGTH_UNITS):
        return None
    return {_remove_separators(field): field for field in _AXES + _INSTRUMENT_COLUMNS}.get(name)


def _validate_units(fields: dict[str, str], header_units: dict[str, str]) -> None:
    """Raise `ValueError` if the header gives a number another unit than its field has."""
    for name, unit in header_units.items():
        if name in (*_AXES, "interval_seconds"):
            spellings = _METRE_UNITS if name in _AXES else _SECOND_UNITS
            expected = unit if _remove_separators(unit) in spellings else spellings[0]
        else:
            expected = fields["unit"].strip() or unit
        if unit != expected and fields[name].strip():
            raise ValueError(
                f"{name} must be in {expected!r}, but its column is in {unit!r}; "
                "convert the column, or rename it to keep it as an attribute"
            )


def _parse_sensor(fields: dict[str, str], numbers: NumberParser) -> SensorInfo:
    for name in ("dam", "link", "kind"):
        # An import uses the unit as the kind, and a quote is also the unit of inches.
        if DITTO_PATTERN.fullmatch(fields[name]) and (name, fields[name]) != (
            "kind",
            fields["unit"],
        ):
            raise ValueError(
                f"{name} is the ditto mark {fields[name]!r}; replace it with the value"
            )
    if fields["link"].startswith(NO_RADIO_PREFIX):
        raise ValueError(
            f"link must not begin with {NO_RADIO_PREFIX!r}, got {fields['link'][:60]!r}; "
            "leave it empty for a sensor without a radio"
        )
    x, y, z = (_parse_coordinate(axis, fields[axis].strip(), numbers) for axis in _AXES)
    error_bound, interval, valid_min, valid_max = (
        _parse_optional_number(name, fields[name].strip(), numbers) for name in _INSTRUMENT_COLUMNS
    )
    if interval is not None and not interval.is_integer():
        raise ValueError(f"interval_seconds must be a whole number, got {interval}")
    sensor = SensorInfo(
        sensor_id=fields["sensor_id"],
        dam=fields["dam"].strip(),
        link=fields["link"] if fields["link"].strip() else "",
        kind=fields["kind"].strip(),
        position=None if math.isnan(x + y + z) else (x, y, z),
        unit=fields["unit"].strip(),
        description=fields["description"].strip(),
        error_bound=ERROR_BOUND if error_bound is None else error_bound,
        interval_seconds=1 if interval is None else int(interval),
        valid_min=valid_min,
        valid_max=valid_max,
        attributes=tuple(
            (name, text.strip())
            for name, text in islice(fields.items(), len(INVENTORY_COLUMNS), None)
            if text.strip()
        ),
    )
    validate_sensor(sensor)
    return sensor


def _parse_optional_number(name: str, text: str, numbers: NumberParser) -> float | None:
    is_empty = text.lower() in ("", "na", "n/a", "nan", "null")
    return None if is_empty else numbers.parse_number(name, text)


def _parse_coordinate(axis: str, text: str, numbers: NumberParser) -> float:
    """Return the coordinate in metres, or NaN if it is unknown."""
    if (coordinate := _parse_optional_number(axis, text, numbers)) is None:
        return math.nan
    if not abs(coordinate) <= MAX_COORDINATE_METRES:
        raise ValueError(f"{axis} must be within ±{MAX_COORDINATE_METRES:g} m, got {text[:60]!r}")
    return coordinate


def _validate_links(path: Path, sensors: list[SensorInfo]) -> None:
    if not 1 <= len(sensors) <= MAX_SENSORS:
        actual = "more" if sensors else "0"
        raise InvalidInputError(f"{path}: expected 1 to {MAX_SENSORS} sensors, got {actual}")
    spellings: dict[str, str] = {}
    for link, sensor_count in Counter(each.link for each in sensors if each.link).items():
        if sensor_count > MAX_LINK_ADDRESSES:
            raise InvalidInputError(
                f"{path}: link {link!r} has {sensor_count} sensors; "
                f"the limit is {MAX_LINK_ADDRESSES}"
            )
        other = spellings.setdefault(link.strip(), link)
        if other != link:
            raise InvalidInputError(f"{path}: links {other!r} and {link!r} differ only in spaces")
