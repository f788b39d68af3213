"""The commands that define sensors by formulas."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rokstad.cli.options import (
    ClusterOption,
    JsonOption,
    ReasonOption,
    SelectorOption,
    SensorsArgument,
)
from rokstad.cli.output import print_json, print_table
from rokstad.errors import InvalidInputError

if TYPE_CHECKING:
    from rokstad.delivery.formula_views import FormulaChange, FormulaResult, FormulaView

formula_app = typer.Typer(no_args_is_help=True, help="Calibrate gauges, and compute sensors.")

_IdArgument = Annotated[str, typer.Argument(metavar="ID")]
_IdsArgument = Annotated[list[str] | None, typer.Argument(metavar="[ID...]", show_default=False)]
_DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Check, and change nothing.")]


# An expression can begin with a minus sign.
@formula_app.command("set", context_settings={"ignore_unknown_options": True})
def set_formula(
    sensor_id: _IdArgument,
    cluster: ClusterOption,
    expression: Annotated[
        str | None,
        typer.Argument(help="Such as '0.0291 * (\"P-7\" - R0)'.", show_default="the one in force"),
    ] = None,
    start: Annotated[
        str | None,
        typer.Option(
            "--from",
            metavar="T",
            help="The effective date. The formula lasts until the next later one.",
            show_default="all time, replacing any other formula",
        ),
    ] = None,
    constant: Annotated[
        list[str] | None, typer.Option(metavar="NAME=NUMBER", help="Repeatable.")
    ] = None,
    max_age: Annotated[
        str | None,
        typer.Option(
            metavar="DURATION",
            help="How long a slower input's sample is used, such as 2h.",
            show_default="less than its interval_seconds",
        ),
    ] = None,
    unit: str | None = None,
    kind: Annotated[str | None, typer.Option(help="Of a new sensor.")] = None,
    description: str | None = None,
    reason: ReasonOption = "",
) -> None:
    """Define the sensor ID by an expression, in which a quoted name is a sensor id."""
    from rokstad.client import Client
    from rokstad.client.formula_file import parse_max_age

    constants = dict(map(_parse_constant, constant or ()))
    with Client.from_directory(cluster) as client:
        result = client.set_formula(
            sensor_id,
            expression,
            start=start,
            constants=constants,
            max_age=None if max_age is None else parse_max_age(max_age),
            kind=kind,
            unit=unit,
            description=description,
            reason=reason,
        )
        _print_formulas(client.get_formulas(sensor=sensor_id))
    _print_result(result)


@formula_app.command("import")
def import_formulas(
    file: Annotated[Path, typer.Argument(help="CSV with sensor_id, expression and constants.")],
    cluster: ClusterOption,
    expression: Annotated[
        str | None,
        typer.Option(help="For rows without one. {COLUMN} is the sensor named in that column."),
    ] = None,
    reason: ReasonOption = "",
    dry_run: _DryRunOption = False,
) -> None:
    """Set the formulas and constants of a file: all of them, or none."""
    from rokstad.client import Client
    from rokstad.client.formula_file import read_formula_file

    definitions, unused_columns = read_formula_file(file, expression)
    if unused_columns:
        typer.echo(f"No expression uses {', '.join(map(repr, unused_columns))}.", err=True)
    with Client.from_directory(cluster) as client:
        try:
            result = client.set_formulas(definitions, reason=reason, dry_run=dry_run)
        except InvalidInputError as error:
            raise InvalidInputError(f"{file}: {error}") from error
    if dry_run:
        typer.echo(f"The file is valid, and would change {result.changed_count:,} sensor(s).")
    else:
        _print_result(result)


@formula_app.command("list")
def list_formulas(
    cluster: ClusterOption,
    sensor_ids: _IdsArgument = None,
    dam: SelectorOption = None,
    kind: SelectorOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show formulas with their effective dates and constants."""
    import msgspec

    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        formulas = client.get_formulas(sensor=sensor_ids or None, dam=dam, kind=kind)
    if as_json:
        print_json({"formulas": msgspec.to_builtins(formulas)})
    else:
        _print_formulas(formulas)


@formula_app.command("history")
def list_formula_changes(
    cluster: ClusterOption,
    sensor_ids: _IdsArgument = None,
    dam: SelectorOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show who changed which formula or constant, when and why."""
    import msgspec

    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        changes = client.get_formula_history(sensor=sensor_ids or None, dam=dam)
    if as_json:
        print_json({"changes": msgspec.to_builtins(changes)})
    else:
        print_table(["Time", "Sensor", "User", "Reason", "Change"], map(_format_change, changes))


@formula_app.command("redate")
def redate_formula(
    sensor_id: _IdArgument,
    cluster: ClusterOption,
    start: Annotated[
        str | None, typer.Option("--from", metavar="T", help="Its date, if it has one.")
    ] = None,
    new_start: Annotated[
        str | None, typer.Option("--to", metavar="T", show_default="the series' beginning")
    ] = None,
    reason: ReasonOption = "",
) -> None:
    """Change the effective date of a formula."""
    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        result = client.redate_formula(sensor_id, start=start, new_start=new_start, reason=reason)
        _print_formulas(client.get_formulas(sensor=sensor_id))
    _print_result(result)


@formula_app.command("remove")
def remove_formulas(
    sensor_ids: SensorsArgument,
    cluster: ClusterOption,
    start: Annotated[
        str | None,
        typer.Option("--from", metavar="T", help="Only the formula with this effective date."),
    ] = None,
    reason: ReasonOption = "",
) -> None:
    """Remove formulas. They stay in the history, and their sensors in the inventory."""
    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        _print_result(client.remove_formulas(sensor_ids, start=start, reason=reason))


def _parse_constant(assignment: str) -> tuple[str, float]:
    name, _, text = assignment.partition("=")
    try:
        value = float(text)
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise InvalidInputError(f"--constant must be NAME=NUMBER, got {assignment[:60]!r}")
    return name.strip(), value


def _print_result(result: "FormulaResult") -> None:
    if result.changed_count:
        typer.echo(f"Changed the definition of {result.changed_count:,} sensor(s).")
    else:
        typer.echo("Nothing changed.")


def _print_formulas(formulas: "list[FormulaView]") -> None:
    rows = (
        [
            each.sensor_id,
            *(time and time.isoformat().replace("+00:00", "Z") for time in (each.start, each.end)),
            each.unit,
            each.max_age,
            each.expression,
            " ".join(
                f'"{c.sensor_id}".{c.name}={c.value}' if c.sensor_id else f"{c.name}={c.value}"
                for c in each.constants
            ),
        ]
        for each in formulas
    )
    print_table(["Sensor", "From", "Until", "Unit", "Max age", "Expression", "Constants"], rows)


def _format_change(change: "FormulaChange") -> list[str]:
    fields = [
        f"{name}: {new}"
        if old in (None, new)
        else f"{name}: {old} -> {'(removed)' if new is None else new}"
        for name, old, new in ((each.name, each.old, each.new) for each in change.fields)
    ]
    time = f"{change.recorded_at:%Y-%m-%dT%H:%M:%SZ}"
    return [time, change.sensor_id, change.user, change.reason, "; ".join(fields)]
