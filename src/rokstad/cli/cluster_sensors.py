"""The commands that add, replace, move and retire sensors."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.delivery.times import parse_time
from rokstad.protocol.inventory import SensorInfo

if TYPE_CHECKING:
    from rokstad.cluster.configuration_requests import AnyCommand

SensorsArgument = Annotated[list[str], typer.Argument(metavar="SENSOR_ID...")]
TimeOption = Annotated[
    str | None, typer.Option(metavar="TIME", help="When it takes effect.", show_default="now")
]


def commit_command(directory: Path, command: "AnyCommand") -> None:
    from rokstad.server.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        generation = administrator.execute_command(command).generation
    typer.echo(f"Configuration {generation} is on a majority of the nodes.")


def read_checked_inventory(path: Path) -> list[SensorInfo]:
    """Return the sensors of `path`, after printing any warnings about them."""
    from rokstad.simulation.inventory_file import describe_similar_names, read_inventory

    sensors = read_inventory(path)
    for warning in describe_similar_names(sensors):
        typer.echo(f"warning: {path}: {warning}", err=True)
    return sensors


def add_sensors(
    directory: DirectoryArgument,
    sensors: Annotated[Path, typer.Option(metavar="CSV", help="The new sensors, as sensors.csv.")],
) -> None:
    """Add sensors, on existing or new links."""
    from rokstad.cluster.sensor_commands import AddSensors

    added = read_checked_inventory(sensors)
    commit_command(directory, AddSensors(tuple(added)))


def replace_sensors(
    directory: DirectoryArgument, sensor_ids: SensorsArgument, at: TimeOption = None
) -> None:
    """Continue the sensors' series with new devices, which get new addresses and keys."""
    from rokstad.cluster.sensor_commands import ReinstallSensors

    second = _parse_second(at)
    commit_command(directory, ReinstallSensors(tuple(sensor_ids), second))


def move_sensors(
    directory: DirectoryArgument,
    sensor_ids: SensorsArgument,
    link: Annotated[str, typer.Option(help="The new link, which must exist.")],
    at: TimeOption = None,
) -> None:
    """Continue the sensors' series on another link."""
    from rokstad.cluster.sensor_commands import ReinstallSensors

    second = _parse_second(at)
    commit_command(directory, ReinstallSensors(tuple(sensor_ids), second, link))


def retire_sensors(
    directory: DirectoryArgument, sensor_ids: SensorsArgument, at: TimeOption = None
) -> None:
    """End the sensors' series. Their readings stay."""
    from rokstad.cluster.sensor_commands import RetireSensors

    second = _parse_second(at)
    commit_command(directory, RetireSensors(tuple(sensor_ids), second))


def _parse_second(text: str | None) -> int:
    return int(time.time()) if text is None else parse_time("--at", text)
