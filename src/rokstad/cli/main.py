"""Entry point of the rokstad command."""

import sys
from collections.abc import Callable
from typing import Annotated

import typer

from rokstad.cli.alarms import alarm_app
from rokstad.cli.annotations import annotation_app
from rokstad.cli.backup import back_up_node, restore_node
from rokstad.cli.cluster import cluster_app
from rokstad.cli.demo import run_demo
from rokstad.cli.devices import provision_link, start_gateway, start_sensor
from rokstad.cli.drift import drift_app
from rokstad.cli.generate import generate_field
from rokstad.cli.import_files import import_files
from rokstad.cli.instruments import instrument_app
from rokstad.cli.live import start_field, start_replay
from rokstad.cli.mqtt import mqtt_app
from rokstad.cli.node import start_node
from rokstad.cli.plan import plan_scenario
from rokstad.cli.readings import export_readings, follow_readings
from rokstad.cli.report import write_report
from rokstad.cli.simulate import run_simulation
from rokstad.cli.status import show_status
from rokstad.cli.tokens import token_app
from rokstad.errors import InvalidInputError, RokstadError

app = typer.Typer(
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
_COMMANDS_BY_TOPIC: dict[str, dict[str, Callable[..., None] | typer.Typer]] = {
    "Trying and planning": {
        "demo": run_demo,
        "generate": generate_field,
        "import": import_files,
        "simulate": run_simulation,
        "plan": plan_scenario,
        "replay": start_replay,
        "field": start_field,
    },
    "Using a cluster": {
        "status": show_status,
        "export": export_readings,
        "tail": follow_readings,
        "alarm": alarm_app,
        "drift": drift_app,
        "instrument": instrument_app,
        "annotation": annotation_app,
        "report": write_report,
        "mqtt": mqtt_app,
    },
    "Running a cluster": {
        "cluster": cluster_app,
        "node": start_node,
        "token": token_app,
        "backup": back_up_node,
        "restore": restore_node,
    },
    "Devices": {"provision": provision_link, "gateway": start_gateway, "sensor": start_sensor},
}
for _topic, _commands in _COMMANDS_BY_TOPIC.items():
    for _name, _command in _commands.items():
        if isinstance(_command, typer.Typer):
            app.add_typer(_command, name=_name, rich_help_panel=_topic)
        else:
            app.command(_name, rich_help_panel=_topic)(_command)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"rokstad {version('rokstad')}")
        raise typer.Exit


@app.callback()
def declare_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    """Collect dam sensor readings over narrow radio links."""


def main() -> None:
    """Run the command. Exit with status 2 on invalid input and 1 on any other expected failure."""
    try:
        app()
    except (RokstadError, OSError) as error:
        typer.echo(f"error: {error}", err=True)
        sys.exit(2 if isinstance(error, InvalidInputError) else 1)
