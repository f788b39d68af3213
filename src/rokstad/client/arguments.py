"""Conversion of Python, NumPy, pandas and Arrow values to the parameters of a request."""

import math
from collections.abc import Iterable, Mapping
from datetime import date, timedelta
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa

from rokstad.delivery.times import MAX_SECOND, MIN_SECOND, format_time
from rokstad.errors import InvalidInputError

# A date, a datetime, RFC 3339 text or Unix seconds. A time with no offset is UTC.
Time: TypeAlias = date | str | float | np.generic | pa.Scalar | None
# Seconds per interval, a duration, a calendar unit, or None for a row per reading.
Step: TypeAlias = int | str | timedelta | np.generic | pa.Scalar | None
Names: TypeAlias = str | Iterable[Any] | pa.Scalar | None


def convert_scalar(value: object) -> Any:
    """Return a NumPy or Arrow scalar as a Python value, and any other value unchanged."""
    if isinstance(value, np.datetime64 | np.timedelta64):
        # With nanoseconds, `item` would return an integer.
        return value.astype(f"{value.dtype.kind}8[us]").item()
    if isinstance(value, pa.Scalar):
        return value.as_py()
    return value.item() if isinstance(value, np.generic) else value


def build_parameters(
    selectors: Mapping[str, Any], start: Time = None, end: Time = None
) -> dict[str, Any]:
    """Return the parameters for `selectors`, which may include the other options of a query."""
    parameters: dict[str, Any] = {}
    for name, values in selectors.items():
        if name == "timezone":
            parameters[name] = None if values is None else str(convert_scalar(values))
        elif name in ("address", "branch"):
            parameters[name] = convert_scalar(values)
        elif values is not None:
            parameters[name] = _list_names(name, values)
    for name, value in (("start", start), ("end", end)):
        if value is not None:
            parameters[name] = _format_instant(name, value)
    return parameters


def format_step(step: Step) -> int | str | None:
    """Return the parameter `step`."""
    value = convert_scalar(step)
    if isinstance(value, timedelta):
        value = value.total_seconds()
    if isinstance(value, float) and value.is_integer():
        value = int(value)
    if step is None or (isinstance(value, int | str) and not isinstance(value, bool)):
        return None if step is None else value
    raise InvalidInputError(f"step must be whole seconds, a duration or a unit, got {step!r}")


def _list_names(name: str, values: Any) -> list[str]:
    values = convert_scalar(values)
    is_list = isinstance(values, Iterable | pa.Array | pa.ChunkedArray) and not isinstance(
        values, str | bytes
    )
    names = []
    for value in map(convert_scalar, values if is_list else [values]):
        # A table reads ids such as 17 as integers.
        if not isinstance(value, str | int) or isinstance(value, bool):
            raise InvalidInputError(f"{name} must be text or a list of texts, got {value!r}")
        names.append(str(value))
    if not names:  # In a URL it would be no selector, and select all sensors.
        raise InvalidInputError(f"{name} must not be an empty list")
    return names


def _format_instant(name: str, instant: Time) -> str:
    value = convert_scalar(instant)
    if isinstance(value, str):
        return value
    if isinstance(value, date):
        return value.isoformat()
    if not isinstance(value, int | float) or isinstance(value, bool):
        raise InvalidInputError(
            f"{name} must be a datetime, a date, text or Unix seconds, got {instant!r}"
        )
    if not MIN_SECOND <= value <= MAX_SECOND:
        raise InvalidInputError(
            f"a time in Unix seconds must be in [{MIN_SECOND}, {MAX_SECOND}], got {value}"
        )
    return format_time(math.ceil(value))
