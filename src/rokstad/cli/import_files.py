"""The import command."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from rokstad.cli.progress import create_progress
from rokstad.formats.delimited import DEFAULT_ENCODING, TextEncodingError
from rokstad.formats.number_text import DecimalSeparator
from rokstad.importer.options import ConflictPolicy, ImportOptions, SpellingPolicy


def import_files(
    files: Annotated[list[Path], typer.Argument(metavar="FILE...")],
    output: Annotated[Path, Option(metavar="DIR", file_okay=False, help="Scenario directory.")],
    sensors: Annotated[
        Path | None, Option(metavar="CSV", help="Inventory with links, kinds and coordinates.")
    ] = None,
    link_size: Annotated[int, Option(help="Sensors per link, without --sensors.")] = 300,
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
    interval: Annotated[float | None, Option(help="Seconds between the recorded rows.")] = None,
    keep_interval: Annotated[
        bool,
        Option("--keep-interval", help="Keep the recorded times, instead of one row per second."),
    ] = False,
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
) -> None:
    """Turn TOA5, CSV or Parquet recordings into a scenario."""
    from rokstad.importer.conversion import import_recordings

    options = ImportOptions(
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
        interval=interval,
        keep_interval=keep_interval,
        start=start,
        end=end,
        sensors=sensors,
        link_size=link_size,
    )
    try:
        with create_progress() as progress:
            paths = progress.track(files, description="Importing")
            result = import_recordings(paths, output, options)
    except TextEncodingError as error:
        raise TextEncodingError(f"{error}, or pass --encoding cp1252, utf-16 or another") from error
    for note in result.notes:
        typer.echo(f"note: {note}")
    missing_count = result.sensor_count * result.row_count - result.reading_count
    typer.echo(
        f"Wrote {output / 'scenario.toml'}: {result.sensor_count:,} sensors, "
        f"{result.row_count:,} rows from {result.start}, "
        f"{result.reading_count:,} readings, {missing_count:,} empty cells"
    )
