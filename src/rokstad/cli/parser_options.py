"""The options with which `import` and `load` read files."""

import functools
import inspect
from collections.abc import Callable
from typing import Annotated, Any

from typer import Option

from rokstad.formats.delimited import DEFAULT_ENCODING, TextEncodingError
from rokstad.formats.number_text import DecimalSeparator
from rokstad.importer.options import ConflictPolicy, ImportOptions, SpellingPolicy


def _create_options(
    time_column: Annotated[
        str | None, Option(help="Column with the time, or its date or clock time.")
    ] = None,
    sensor_column: Annotated[
        list[str] | None,
        Option(help="Column or header line that tells sensors apart. Repeatable."),
    ] = None,
    value_column: Annotated[str | None, Option(help="Column with a long table's values.")] = None,
    include: Annotated[
        list[str] | None, Option(help="Column with readings, whatever its name. Repeatable.")
    ] = None,
    exclude: Annotated[
        list[str] | None, Option(help="Column or header line to skip. Repeatable.")
    ] = None,
    date_format: Annotated[str | None, Option(help="Date format, such as %d/%m/%Y.")] = None,
    timezone: Annotated[
        str | None,
        Option(
            help="Zone of times without one, such as Europe/Oslo or +01:00.", show_default="UTC"
        ),
    ] = None,
    start: Annotated[str | None, Option(help="Skip readings before this time.")] = None,
    end: Annotated[str | None, Option(help="Skip readings at or after this time.")] = None,
    decimal: Annotated[DecimalSeparator | None, Option(help="Decimal separator.")] = None,
    missing: Annotated[
        list[str] | None, Option(help="Further missing-value marker. Repeatable.")
    ] = None,
    keep_sentinels: Annotated[
        bool, Option("--keep-sentinels", help="Read -7999 and similar markers as values.")
    ] = False,
    skip_invalid_rows: Annotated[
        bool, Option("--skip-invalid-rows", help="Skip and report rows without a valid time.")
    ] = False,
    pad_short_rows: Annotated[
        bool, Option("--pad-short-rows", help="A short row lacks its last cells, and no others.")
    ] = False,
    on_conflict: Annotated[
        ConflictPolicy, Option(help="Which of two values for one sensor and time to keep.")
    ] = ConflictPolicy.ERROR,
    similar_ids: Annotated[
        SpellingPolicy, Option(help="Whether ids such as PZ-1 and pz1 are one sensor.")
    ] = SpellingPolicy.ERROR,
    encoding: Annotated[
        str, Option(help="Text encoding, such as cp1252 or utf-16.", show_default="UTF-8")
    ] = DEFAULT_ENCODING,
) -> ImportOptions:
    return ImportOptions(
        encoding=encoding,
        time_column=time_column,
        sensor_columns=tuple(sensor_column or ()),
        value_column=value_column,
        include=tuple(include or ()),
        exclude=tuple(exclude or ()),
        date_format=date_format,
        timezone=timezone,
        decimal=decimal,
        missing=tuple(missing or ()),
        keep_sentinels=keep_sentinels,
        skip_invalid_rows=skip_invalid_rows,
        pad_short_rows=pad_short_rows,
        on_conflict=on_conflict,
        similar_ids=similar_ids,
        start=start,
        end=end,
    )


def add_parser_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the first parameter of `command`, its `ImportOptions`, by the options above."""
    _, *own = inspect.signature(command).parameters.values()
    shared = inspect.signature(_create_options).parameters

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        options = _create_options(**{name: arguments.pop(name) for name in shared})
        try:
            command(options, **arguments)
        except TextEncodingError as error:
            message = f"{error}, or pass --encoding cp1252, utf-16 or another"
            raise TextEncodingError(message) from error

    parameters = [*own, *shared.values()]
    run_command.__dict__["__signature__"] = inspect.Signature(parameters)
    run_command.__annotations__ = {each.name: each.annotation for each in parameters}
    return run_command
