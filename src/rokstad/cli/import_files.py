"""The import command."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from rokstad.cli.parser_options import add_parser_options
from rokstad.cli.progress import add_task, create_progress
from rokstad.importer.options import ImportOptions


@add_parser_options
def import_files(
    options: ImportOptions,
    files: Annotated[list[Path], typer.Argument(metavar="FILE...")],
    output: Annotated[Path, Option(metavar="DIR", file_okay=False, help="Scenario directory.")],
    sensors: Annotated[
        Path | None, Option(metavar="CSV", help="Inventory with links, kinds and coordinates.")
    ] = None,
    link_size: Annotated[int, Option(help="Sensors per link, without --sensors.")] = 300,
    interval: Annotated[float | None, Option(help="Seconds between the recorded rows.")] = None,
    keep_interval: Annotated[
        bool,
        Option("--keep-interval", help="Keep the recorded times, instead of one row per second."),
    ] = False,
) -> None:
    """Turn TOA5, CSV or Parquet recordings into a scenario."""
    from rokstad.importer.conversion import import_recordings

    options = replace(
        options,
        interval=interval,
        keep_interval=keep_interval,
        sensors=sensors,
        link_size=link_size,
    )
    with create_progress() as progress:
        result = import_recordings(files, output, options, add_task(progress, "Importing"))
    for note in result.notes:
        typer.echo(f"note: {note}")
    missing_count = result.sensor_count * result.row_count - result.reading_count
    typer.echo(
        f"Wrote {output / 'scenario.toml'}: {result.sensor_count:,} sensors, "
        f"{result.row_count:,} rows from {result.start}, "
        f"{result.reading_count:,} readings, {missing_count:,} empty cells"
    )
