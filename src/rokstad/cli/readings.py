"""The export and tail commands."""

import signal
import sys
from pathlib import Path
from typing import Annotated, Literal, cast

import typer

from rokstad.cli.options import ClusterOption, SelectorOption
from rokstad.cli.progress import create_progress
from rokstad.delivery.times import parse_step, parse_time_range, parse_zone
from rokstad.delivery.views import ChangedRange, Checkpoint


def export_readings(
    cluster: ClusterOption,
    output: Annotated[
        Path, typer.Option(dir_okay=False, help="A .parquet, .csv, .json or .arrow file.")
    ],
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    kind: SelectorOption = None,
    address: Annotated[
        int | None, typer.Option(min=0, help="Write all that this one device has delivered.")
    ] = None,
    branch: Annotated[
        str | None, typer.Option(help="With --address: one of several devices at that address.")
    ] = None,
    state: Annotated[
        list[str] | None, typer.Option(help="Write only rows in this state. Repeatable.")
    ] = None,
    start: Annotated[str | None, typer.Option(metavar="T", help="RFC 3339, inclusive.")] = None,
    end: Annotated[str | None, typer.Option(metavar="T", help="RFC 3339, exclusive.")] = None,
    step: Annotated[
        str | None,
        typer.Option(
            metavar="30s|1h|day|week|month|year", help="Write min, mean and max per interval."
        ),
    ] = None,
    timezone: Annotated[
        str | None,
        typer.Option(
            help="Of days, months and an excel dialect's times, as in Europe/Oslo.",
            show_default="UTC",
        ),
    ] = None,
    error_bound: Annotated[
        bool, typer.Option("--error-bound", help="Add each reading's error bound as a column.")
    ] = False,
    dialect: Annotated[
        Literal["standard", "raw", "excel", "excel-semicolon"],
        typer.Option(help="The CSV dialect."),
    ] = "standard",
) -> None:
    """Write stored readings, by default all of them. A failed export leaves no file."""
    from rokstad.client import Client
    from rokstad.client.api import Selectors
    from rokstad.client.export import choose_file_format, write_result
    from rokstad.delivery.formats import ResultFormat, create_encoder
    from rokstad.delivery.schemas import OptionalColumn, State, get_result_schema
    from rokstad.delivery.text import CsvDialect

    file_format = choose_file_format(output)
    parse_time_range(start, end)
    parsed_step = None if step is None else parse_step("--step", step)
    zone = None if timezone is None else parse_zone(timezone)
    is_spreadsheet = file_format is ResultFormat.CSV and CsvDialect(dialect).is_for_spreadsheets
    if is_spreadsheet and not isinstance(parsed_step, str):
        timezone = None  # Only the encoder needs it.
    selectors = Selectors(sensor=sensor, link=link, dam=dam, kind=kind)
    columns: list[OptionalColumn] = ["flag", "note", "time_error_seconds"] if step is None else []
    if error_bound:
        columns.append("error_bound")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Removes the staged file too.
    with (
        Client.from_directory(cluster) as client,
        create_progress() as progress,
    ):
        task = progress.add_task("Exporting", total=None)
        is_ascii = True
        if file_format is ResultFormat.CSV:
            sensor_ids = client.get_sensors(**selectors)["sensor_id"]
            annotations = [] if step else client.get_annotations(start=start, end=end, **selectors)
            texts = [*sensor_ids.to_pylist(), *(annotation.text for annotation in annotations)]
            is_ascii = "".join(texts).isascii()
        row_count = write_result(
            output,
            client.iterate_readings(
                start=start,
                end=end,
                step=parsed_step,
                timezone=timezone,
                address=address,
                branch=branch,
                state=cast("list[State] | None", state),
                column=columns or None,
                **selectors,
            ),
            create_encoder(
                file_format,
                get_result_schema(step, columns),
                CsvDialect(dialect),
                is_ascii=is_ascii,
                zone=zone,
            ),
            lambda completed, total: progress.update(task, completed=completed, total=total),
        )
    typer.echo(f"Wrote {output}: {row_count:,} rows")


def follow_readings(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    kind: SelectorOption = None,
    start: Annotated[
        str, typer.Option(metavar="T", help="An RFC 3339 time, 'earliest' or 'latest'.")
    ] = "latest",
    output_format: Annotated[
        Literal["csv", "ndjson"], typer.Option("--format", help="ndjson includes the cursors.")
    ] = "csv",
) -> None:
    """Follow the ordered stream, from each sensor's newest reading, until Ctrl-C."""
    from rokstad.client import Client
    from rokstad.delivery.formats import CsvEncoder, NdjsonEncoder
    from rokstad.delivery.schemas import READING_SCHEMA
    from rokstad.delivery.text import CsvDialect

    csv_encoder = CsvEncoder(READING_SCHEMA, CsvDialect.STANDARD, is_ascii=True)
    last_notice = ""
    with Client.from_directory(cluster) as client:
        for batch in client.stream_readings(
            start=None if start == "earliest" else start,
            sensor=sensor,
            link=link,
            dam=dam,
            kind=kind,
        ):
            if batch.readings.num_rows:
                [rows] = batch.readings.cast(READING_SCHEMA).to_batches()
                sys.stdout.buffer.writelines(
                    csv_encoder.encode_batch(rows)
                    if output_format == "csv"
                    else NdjsonEncoder().encode_batch(rows, batch.checkpoint)
                )
                sys.stdout.buffer.flush()
            for changed in batch.checkpoint.changed:
                typer.echo(_describe_change(changed, batch.checkpoint.revision), err=True)
            notice = _describe_delays(batch.checkpoint)
            if notice != last_notice:
                typer.echo(notice or "no longer waiting", err=True)
                last_notice = notice


def _describe_change(changed: ChangedRange, revision: int) -> str:
    if changed.start is None:
        return f"revision {revision} is a restore, which may have changed any earlier row"
    end = f"to {changed.end:%Y-%m-%dT%H:%M:%SZ}" if changed.end else "on"
    return (
        f"revision {revision} has changed the rows of {changed.sensor_id!r} from "
        f"{changed.start:%Y-%m-%dT%H:%M:%SZ} {end}"
    )


def _describe_delays(checkpoint: Checkpoint) -> str:
    notices = []
    if checkpoint.waiting:
        notices.append(
            f"waiting at an undecoded reading of {checkpoint.waiting_count} sensor(s), "
            f"among them {checkpoint.waiting[0].sensor_id!r}"
        )
    if links := checkpoint.unavailable_links:
        notices.append(f"waiting for the owner of {len(links)} link(s), among them {links[0]!r}")
    return "; ".join(notices)
