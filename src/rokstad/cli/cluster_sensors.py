"""The commands that add, replace, move and retire sensors."""

import getpass
import re
import shlex
import time
from collections.abc import Sequence
from operator import attrgetter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec import UNSET

from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.cli.options import AttributeOption, ReasonOption, SensorsArgument, parse_attributes
from rokstad.configuration.register import Author, SensorFields
from rokstad.delivery.times import format_time, parse_time
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import MAX_INTERVAL_SECONDS, ChangeAction, SensorInfo, has_radio

if TYPE_CHECKING:
    from rokstad.configuration.model import Configuration
    from rokstad.configuration.requests import AnyCommand

# A retirement within this time is taken as the start of the change of device that is under way.
_MAX_CHANGEOVER_SECONDS = 3600
# The fields that `replace-sensors` cannot change.
_get_measurement_fields = attrgetter("dam", "link", "kind", "unit", "position")

_BoundOption = Annotated[float | None, typer.Option(help="In the sensor's unit.")]
_IntervalOption = Annotated[
    int | None, typer.Option(min=1, max=MAX_INTERVAL_SECONDS, help="The time between samples.")
]
_AbandonOption = Annotated[
    bool,
    typer.Option("--abandon-backlog", help="What the old devices have not sent becomes `lost`."),
]
_ReplaceOption = Annotated[
    bool,
    typer.Option(
        "--replace-readings", help="The old devices' stored readings from --at on leave the series."
    ),
]
_InstallationOption = Annotated[
    str | None,
    typer.Option(
        metavar="HEX",
        help="The id that an undone command printed, so that its devices keep their keys.",
        show_default="random",
    ),
]
TimeOption = Annotated[
    str | None, typer.Option(metavar="TIME", help="When it takes effect.", show_default="now")
]


def commit_command(directory: Path, command: "AnyCommand") -> "Configuration":
    from rokstad.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        configuration = administrator.execute_command(command)
    _print_generation(configuration.generation)
    return configuration


def _print_generation(generation: int) -> None:
    typer.echo(f"Configuration {generation} is on a majority of the nodes.")


def read_checked_inventory(path: Path) -> list[SensorInfo]:
    """Return the sensors of `path`, after printing any warnings about them."""
    from rokstad.formats.inventory_file import describe_similar_names, read_inventory

    sensors = read_inventory(path)
    for warning in describe_similar_names(sensors):
        typer.echo(f"warning: {path}: {warning}", err=True)
    if names := [each.sensor_id for each in sensors if not has_radio(each)]:
        typer.echo(f"{len(names):,} sensor(s) have no link, and so no radio, such as {names[0]!r}.")
    return sensors


def add_sensors(
    directory: DirectoryArgument,
    sensors: Annotated[Path, typer.Option(metavar="CSV", help="The new sensors, as sensors.csv.")],
    reason: ReasonOption = "",
    force: Annotated[
        bool, typer.Option("--force", help="Add a link without checking a dead node's radio key.")
    ] = False,
    installation_id: _InstallationOption = None,
) -> None:
    """Add sensors, on existing or new links."""
    from rokstad.admin.administrator import Administrator
    from rokstad.configuration.sensor_commands import AddSensors

    command = AddSensors(
        tuple(read_checked_inventory(sensors)),
        create_author(reason),
        installation_id=_parse_installation_id(installation_id),
    )
    with Administrator(directory) as administrator:
        notes = _check_scheduled_retirements(administrator.fetch_configuration(), command.sensors)
        _print_generation(administrator.add_sensors(command, is_forced=force).generation)
    _print_installation_id(command.installation_id)
    for note in notes:
        typer.echo(note)


def _check_scheduled_retirements(
    configuration: "Configuration", sensors: Sequence[SensorInfo]
) -> list[str]:
    """Return a note for each of `sensors` that will begin at its id's scheduled retirement.

    Raises `InvalidInputError` for a mere change of device, which may be meant for now or for then.
    """
    from rokstad.configuration.sensor_changes import find_scheduled_retirements

    now, notes = int(time.time()), []
    retiring = find_scheduled_retirements(configuration, (each.sensor_id for each in sensors), now)
    for new in sensors:
        if (old := retiring.get(new.sensor_id)) is None or old.valid_until is None:
            continue
        name, end = new.sensor_id, format_time(old.valid_until)
        is_replacement = _get_measurement_fields(old) == _get_measurement_fields(new)
        if is_replacement and old.valid_until > now + _MAX_CHANGEOVER_SECONDS:
            raise InvalidInputError(
                f"sensor_id {name!r} is installed until its retirement at {end}; to change its "
                f"device now, run `rokstad cluster replace-sensors DIR {shlex.quote(name)}`, or "
                f"with `--at {end}` to change it then; nothing was added"
            )
        notes.append(
            f"Sensor {name!r} begins at its scheduled retirement, {end}. To begin now, run "
            f"`rokstad cluster replace-sensors DIR {shlex.quote(name)}` before you provision it."
        )
    return notes


def replace_sensors(
    directory: DirectoryArgument,
    sensor_ids: SensorsArgument,
    at: TimeOption = None,
    reason: ReasonOption = "",
    attribute: AttributeOption = None,
    error_bound: _BoundOption = None,
    interval_seconds: _IntervalOption = None,
    abandon_backlog: _AbandonOption = False,
    replace_readings: _ReplaceOption = False,
    installation_id: _InstallationOption = None,
    keep_calibration: Annotated[
        bool,
        typer.Option(
            "--keep-calibration", help="Let formulas use their constants for the new one."
        ),
    ] = False,
) -> None:
    """Continue the sensors' series with new devices, which get new addresses and keys."""
    fields = _build_device_fields(error_bound, interval_seconds, attribute)
    _end_installations(
        directory,
        "replaced",
        sensor_ids,
        at,
        reason,
        fields,
        abandon_backlog,
        replace_readings,
        installation_id,
        keeps_calibration=keep_calibration,
    )


def reconfigure_sensors(
    directory: DirectoryArgument,
    sensor_ids: SensorsArgument,
    error_bound: _BoundOption = None,
    interval_seconds: _IntervalOption = None,
    at: TimeOption = None,
    reason: ReasonOption = "",
    abandon_backlog: _AbandonOption = False,
    replace_readings: _ReplaceOption = False,
    installation_id: _InstallationOption = None,
) -> None:
    """Continue the sensors' series with another bound or interval, and new addresses and keys."""
    if error_bound is None and interval_seconds is None:
        raise InvalidInputError("give --error-bound, --interval-seconds or both")
    fields = _build_device_fields(error_bound, interval_seconds)
    _end_installations(
        directory,
        "reconfigured",
        sensor_ids,
        at,
        reason,
        fields,
        abandon_backlog,
        replace_readings,
        installation_id,
    )


def move_sensors(
    directory: DirectoryArgument,
    sensor_ids: SensorsArgument,
    link: Annotated[str, typer.Option(help="The new link, which must exist.")],
    at: TimeOption = None,
    reason: ReasonOption = "",
    abandon_backlog: _AbandonOption = False,
    replace_readings: _ReplaceOption = False,
    installation_id: _InstallationOption = None,
) -> None:
    """Continue the sensors' series on another link."""
    fields = SensorFields(link=link)
    _end_installations(
        directory,
        "moved",
        sensor_ids,
        at,
        reason,
        fields,
        abandon_backlog,
        replace_readings,
        installation_id,
    )


def retire_sensors(
    directory: DirectoryArgument,
    sensor_ids: SensorsArgument,
    at: TimeOption = None,
    reason: ReasonOption = "",
    abandon_backlog: _AbandonOption = False,
    replace_readings: _ReplaceOption = False,
) -> None:
    """End the sensors' series. Their readings stay."""
    _end_installations(
        directory, "retired", sensor_ids, at, reason, None, abandon_backlog, replace_readings
    )


def create_author(reason: str) -> Author:
    """All administrators share a certificate, so the local account tells them apart."""
    return Author(f"admin:{getpass.getuser()}", int(time.time()), reason)


def _parse_installation_id(text: str | None) -> int:
    from rokstad.configuration.sensor_commands import create_installation_id

    if text is None:
        return create_installation_id()
    if not re.fullmatch("[0-9a-fA-F]{16}", text):
        raise InvalidInputError(
            f"--installation-id must be 16 hexadecimal digits, got {text[:40]!r}"
        )
    return int(text, 16)


def _print_installation_id(installation_id: int) -> None:
    typer.echo(f"To repeat this after a restore, pass --installation-id {installation_id:016x}")


def _build_device_fields(
    error_bound: float | None, interval_seconds: int | None, attributes: list[str] | None = None
) -> SensorFields:
    return SensorFields(
        error_bound=UNSET if error_bound is None else error_bound,
        interval_seconds=UNSET if interval_seconds is None else interval_seconds,
        attributes=parse_attributes(attributes),
    )


def _end_installations(
    directory: Path,
    action: ChangeAction,
    sensor_ids: list[str],
    at: str | None,
    reason: str,
    fields: SensorFields | None,
    abandons_backlog: bool = False,
    replaces_readings: bool = False,
    installation_id: str | None = None,
    keeps_calibration: bool = False,
) -> None:
    from rokstad.admin.administrator import Administrator
    from rokstad.configuration.sensor_changes import index_installations
    from rokstad.configuration.sensor_commands import EndInstallations
    from rokstad.node.administrator_calls import EndRequest

    if replaces_readings and at is None:
        raise InvalidInputError("--replace-readings needs --at")
    ids, author = tuple(sensor_ids), create_author(reason)
    requested_second = None if at is None else parse_time("--at", at)
    new_id = _parse_installation_id(installation_id)
    with Administrator(directory) as administrator:
        now = int(time.time())
        request = EndRequest(ids, requested_second, abandons_backlog, now, replaces_readings)
        second = administrator.resolve_end(request)
    command = EndInstallations(
        action, ids, second, author, fields, is_explicit=at is not None,
        abandons_backlog=abandons_backlog, replaces_readings=replaces_readings,
        installation_id=new_id, keeps_calibration=keeps_calibration,
    )  # fmt: skip
    chains = index_installations(commit_command(directory, command), ids)
    typer.echo(f"The sensors are {action} from {format_time(second)}.")
    if action != "retired":
        _print_installation_id(new_id)
    ended = (each for chain in chains.values() for each in chain if each.valid_until is not None)
    if not abandons_backlog and any(map(has_radio, ended)):
        typer.echo("Keep the old devices on the air until they have sent their earlier readings.")
