"""Entry point of the rokstad command."""

import atexit
import gc
import pkgutil
import sys
from typing import Annotated

import typer

from rokstad.cli.argument_validation import add_argument_validation
from rokstad.errors import InvalidInputError, RokstadError

# Imports and decoded responses allocate many objects and no garbage. Python's default is 700.
_GC_ALLOCATION_THRESHOLD = 10_000
# Each command's function or group, as module:name in this package.
_COMMANDS_BY_TOPIC = {
    "Trying and planning": {
        "demo": "demo:run_demo",
        "generate": "generate:generate_field",
        "import": "import_files:import_files",
        "simulate": "simulate:run_simulation",
        "plan": "plan:plan_scenario",
        "replay": "live:start_replay",
        "field": "live:start_field",
    },
    "Using a cluster": {
        "status": "status:show_status",
        "export": "readings:export_readings",
        "tail": "readings:follow_readings",
        "load": "load:load_files",
        "loads": "entries:loads_app",
        "entry": "entries:entry_app",
        "extremes": "extremes:list_extremes",
        "alarm": "alarms:alarm_app",
        "drift": "drift:drift_app",
        "instrument": "instruments:instrument_app",
        "formula": "formulas:formula_app",
        "annotation": "annotations:annotation_app",
        "report": "report:write_report",
        "mqtt": "mqtt:mqtt_app",
    },
    "Running a cluster": {
        "cluster": "cluster:cluster_app",
        "node": "node:start_node",
        "token": "tokens:token_app",
        "backup": "backup:back_up_node",
        "restore": "backup:restore_node",
        "rejoin": "recovery:rejoin_node",
    },
    "Devices": {
        "provision": "devices:provision_link",
        "gateway": "devices:start_gateway",
        "edge": "edge:start_edge",
        "sensor": "devices:start_sensor",
    },
}


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        typer.echo(f"rokstad {version('rokstad')}")
        raise typer.Exit


def declare_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    """Collect dam sensor readings over narrow radio links."""


def create_app(command_name: str = "") -> typer.Typer:
    """Return the application. If `command_name` is a command, no other one is imported."""
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(declare_options)
    is_known = any(command_name in commands for commands in _COMMANDS_BY_TOPIC.values())
    for topic, commands in _COMMANDS_BY_TOPIC.items():
        for name, reference in commands.items():
            if name == command_name or not is_known:
                command = pkgutil.resolve_name(f"rokstad.cli.{reference}")
                if isinstance(command, typer.Typer):
                    app.add_typer(command, name=name, rich_help_panel=topic)
                else:
                    app.command(name, rich_help_panel=topic)(command)
    return app


def __getattr__(name: str) -> typer.Typer:
    """Provide `app`, the application with every command."""
    if name != "app":
        raise AttributeError(name)
    return create_app()


def main() -> None:
    """Run the command. Exit with status 2 on invalid input and 1 on any other expected failure."""
    gc.set_threshold(_GC_ALLOCATION_THRESHOLD)
    # The interpreter's exit would otherwise traverse every imported object several times.
    atexit.register(gc.freeze)
    try:
        app = create_app("".join(sys.argv[1:2]))
        add_argument_validation(app)
        app()
    except (RokstadError, OSError) as error:
        typer.echo(f"error: {error}", err=True)
        sys.exit(2 if isinstance(error, InvalidInputError) else 1)
