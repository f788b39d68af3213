"""The command that stores the readings of files in a cluster."""

import time
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from typer import Option

from rokstad.cli.entries import CorrectOption, DryRunOption, print_result
from rokstad.cli.options import ClusterOption, JsonOption, ReasonOption
from rokstad.cli.output import format_cell
from rokstad.cli.parser_options import add_parser_options
from rokstad.cli.progress import add_task, create_progress
from rokstad.errors import InvalidInputError
from rokstad.importer.options import ImportOptions

if TYPE_CHECKING:
    from rokstad.client import Client
    from rokstad.delivery.entry_views import WriteResult
    from rokstad.importer.load_plan import LoadPlan, Register
    from rokstad.protocol.inventory import SensorInfo

_FIRST_YEAR = 1900
# A logger's clock, or this machine's, can be a little wrong.
_MAX_CLOCK_ERROR_SECONDS = 300
_MAX_SOURCE_LENGTH = 200


@add_parser_options
def load_files(
    options: ImportOptions,
    files: Annotated[list[Path], typer.Argument(metavar="FILE...")],
    cluster: ClusterOption,
    dry_run: DryRunOption = False,
    correct: CorrectOption = False,
    reason: ReasonOption = "",
    register: Annotated[
        str | None, Option(metavar="DAM", help="Add unknown sensors to this dam, without a radio.")
    ] = None,
    rename: Annotated[
        list[str] | None,
        Option(metavar="OLD=ID", help="Load a file's sensor into the sensor ID. Repeatable."),
    ] = None,
    skip_unknown: Annotated[
        bool, Option("--skip-unknown", help="Skip the sensors that are not registered.")
    ] = False,
    ignore_units: Annotated[
        bool, Option("--ignore-units", help="Accept a unit that differs from the register's.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Store the exact readings of TOA5, CSV or Parquet files. Repeating it changes nothing."""
    from rokstad.client import Client
    from rokstad.delivery.times import format_time
    from rokstad.importer import load_plan
    from rokstad.importer.recordings import read_recordings
    from rokstad.importer.samples import SampleStore
    from rokstad.importer.table import format_names

    if correct and not (reason.strip() or dry_run):
        raise InvalidInputError("--correct needs a --reason")
    if register is not None and skip_unknown:
        raise InvalidInputError("pass either --register or --skip-unknown, not both")
    options, new_ids = replace(options, first_year=_FIRST_YEAR), _parse_renames(rename or [])

    def print_line(text: str) -> None:
        typer.echo(format_cell(text), err=as_json)

    with Client.from_directory(cluster) as client, SampleStore() as store:
        known = {each["sensor_id"]: each for each in client.get_sensors().to_pylist()}
        with create_progress() as progress:
            report_progress = add_task(progress, "Reading")
            recordings = read_recordings(files, options, store, report_progress, known)
            load_plan.rename_sensors(recordings, new_ids)
            latest_second = int(time.time()) + _MAX_CLOCK_ERROR_SECONDS
            plan = load_plan.plan_load(recordings, latest_second, add_task(progress, "Checking"))
        for note in recordings.notes:
            print_line(f"note: {note}")
        print_line(
            f"Read {plan.row_counts.total():,} readings of {len(plan.sensors):,} sensors, "
            f"from {format_time(plan.start)} to {format_time(plan.end)}."
        )
        if not ignore_units:
            load_plan.validate_units(plan, known)
        unknown_ids = [each for each in plan.sensors if each not in known]
        may_skip = skip_unknown and len(unknown_ids) < len(plan.sensors)
        if unknown_ids and register is None and not may_skip:
            raise InvalidInputError(load_plan.describe_unknown_sensors(unknown_ids, list(known)))
        if register is None:
            plan.remove_sensors(unknown_ids)
        result = _compare_readings(client, plan, known, correct=correct)
        is_needed = result.new_count or result.conflict_count
        must_store = not dry_run and is_needed and (correct or not result.conflict_count)
        if unknown_ids and register is not None and must_store:
            _register_sensors(cluster, [plan.sensors[each] for each in unknown_ids], register)
        if unknown_ids:
            action = "Skipped" if may_skip else "Registered" if must_store else "Would register"
            is_new_dam = all(sensor["dam"] != register for sensor in known.values())
            target = "" if may_skip else f" in the {'NEW ' * is_new_dam}dam {register!r}"
            names = format_names(unknown_ids)
            print_line(f"{action} {len(unknown_ids):,} sensors{target}: {names}")
        if must_store:
            with create_progress() as progress:
                series = plan.iterate_series(plan.sensors, known, add_task(progress, "Storing"))
                source = _describe_source(files)
                result = client.load_series(series, correct=correct, reason=reason, source=source)
    print_result(result, correct=correct, dry_run=dry_run, as_json=as_json)


def _compare_readings(
    client: "Client", plan: "LoadPlan", known: "Register", *, correct: bool
) -> "WriteResult":
    """Compare before anything is stored, since the batches of a refused load stay on the disks."""
    sensor_ids = [
        sensor_id
        for sensor_id in plan.sensors.keys() & known.keys()
        if (sensor := known[sensor_id])["link"] or sensor["series_start"]
    ]
    with create_progress() as progress:
        series = plan.iterate_series(sensor_ids, known, add_task(progress, "Comparing"))
        result = client.compare_series(series, correct=correct)
    result.new_count += plan.row_counts.total() - result.row_count
    result.row_count = plan.row_counts.total()
    return result


def _parse_renames(assignments: list[str]) -> dict[str, str]:
    new_ids = {}
    for assignment in assignments:
        name, _, new_id = assignment.rpartition("=")
        if not (name and new_id):
            raise InvalidInputError(f"--rename must be OLD=ID, got {assignment[:80]!r}")
        new_ids[name] = new_id
    return new_ids


def _describe_source(files: list[Path]) -> str:
    """Return the names of `files`, without the directories of this machine."""
    text = format_cell(files[0].name)[:_MAX_SOURCE_LENGTH]
    return f"{text} and {len(files) - 1:,} more" if files[1:] else text


def _register_sensors(directory: Path, sensors: "list[SensorInfo]", dam: str) -> None:
    from rokstad.admin.administrator import Administrator
    from rokstad.cli.cluster_sensors import create_author
    from rokstad.configuration.sensor_commands import AddSensors, create_installation_id

    command = AddSensors(
        tuple(msgspec.structs.replace(sensor, dam=dam) for sensor in sensors),
        create_author("registered by a load"),
        installation_id=create_installation_id(),
    )
    with Administrator(directory if directory.is_dir() else directory.parent) as administrator:
        administrator.add_sensors(command, is_forced=False)
