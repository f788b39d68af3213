"""The commands that enter one reading, and that list and withdraw entries and loads."""

import math
import time
from datetime import datetime
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from rokstad.cli.options import ClusterOption, JsonOption, ReasonOption, SelectorOption
from rokstad.cli.output import format_cell, print_json, print_table
from rokstad.errors import ConflictError, InvalidInputError

if TYPE_CHECKING:
    from rokstad.delivery.entry_views import WriteResult

entry_app = typer.Typer(no_args_is_help=True, help="Enter, correct and withdraw manual readings.")
loads_app = typer.Typer(no_args_is_help=True, help="List and withdraw loads.")

CorrectOption = Annotated[
    bool, typer.Option("--correct", help="Replace stored values that differ. Needs --reason.")
]
DryRunOption = Annotated[
    bool, typer.Option("--dry-run", help="Compare with the stored readings, and store nothing.")
]
_SensorArgument = Annotated[str, typer.Argument(metavar="SENSOR_ID")]
_TimeOption = Annotated[str | None, typer.Option(metavar="T", help="RFC 3339.")]
_ZoneOption = Annotated[
    str, typer.Option(help="Zone of a time without an offset, such as Europe/Oslo.")
]
_LimitOption = Annotated[int, typer.Option(min=1, max=10_000, help="Show this many, the newest.")]

_PREVIOUS_VALUE_COUNT = 3


# A negative value is then an argument.
@entry_app.command("add", context_settings={"ignore_unknown_options": True})
def add_entry(
    sensor: _SensorArgument,
    value: str,
    cluster: ClusterOption,
    at: Annotated[
        str | None, typer.Option(metavar="T", help="When it was read.", show_default="now")
    ] = None,
    timezone: _ZoneOption = "UTC",
    correct: CorrectOption = False,
    reason: ReasonOption = "",
    dry_run: DryRunOption = False,
    as_json: JsonOption = False,
) -> None:
    """Store one exact reading, and show the ones before it."""
    from rokstad.client import Client
    from rokstad.delivery.times import format_time

    number = _parse_value(value)
    if correct and at is None:
        raise InvalidInputError("--correct needs --at, the time of the reading")
    second = int(time.time()) if at is None else _parse_time("--at", at, timezone)
    with Client.from_directory(cluster) as client:
        earlier = client.get_entries(sensor, end=second, limit=10 * _PREVIOUS_VALUE_COUNT)
        try:
            result = client.add_reading(
                sensor, number, timestamp=second, correct=correct, reason=reason, dry_run=dry_run
            )
        except ConflictError as error:
            raise ConflictError(f"{error}; pass --correct and --reason") from None
    if not as_json:
        previous = [each for each in earlier if each.state == "current"][:_PREVIOUS_VALUE_COUNT]
        rows = [(_format_time(each.timestamp), each.value, "") for each in reversed(previous)]
        change = f"{number - float(previous[0].value or 0):+.6g}" if previous else ""
        print_table(["Time", sensor, "Change"], [*rows, (format_time(second), number, change)])
    print_result(result, correct=correct, dry_run=dry_run, as_json=as_json)


@entry_app.command("list")
def list_entries(
    sensor: _SensorArgument,
    cluster: ClusterOption,
    start: _TimeOption = None,
    end: _TimeOption = None,
    limit: _LimitOption = 50,
    as_json: JsonOption = False,
) -> None:
    """Show a sensor's entered values with their authors, also corrected and withdrawn ones."""
    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        entries = client.get_entries(sensor, start=start, end=end, limit=limit)
    if as_json:
        return print_json({"entries": msgspec.to_builtins(entries)})
    names = ["timestamp", "value", "state", "user", "recorded_at", "load_id", "reason"]
    return _print_fields(names, msgspec.to_builtins(entries[::-1]))


@entry_app.command("withdraw")
def withdraw_entries(
    sensor: _SensorArgument,
    cluster: ClusterOption,
    reason: ReasonOption,
    at: Annotated[str | None, typer.Option(metavar="T", help="The time of one reading.")] = None,
    start: _TimeOption = None,
    end: _TimeOption = None,
    timezone: _ZoneOption = "UTC",
) -> None:
    """Take the entered reading --at a time, or those from --start to --end, out of the series."""
    from rokstad.client import Client

    if at is not None and start is end is None:
        first_second = _parse_time("--at", at, timezone)
        end_second = first_second + 1
    elif at is None and start is not None and end is not None:
        first_second = _parse_time("--start", start, timezone)
        end_second = _parse_time("--end", end, timezone)
    else:
        raise InvalidInputError("pass either --at, or both --start and --end")
    with Client.from_directory(cluster) as client:
        result = client.withdraw_entries(sensor, start=first_second, end=end_second, reason=reason)
    _print_withdrawal(result)


@loads_app.command("list")
def list_loads(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    limit: _LimitOption = 50,
    as_json: JsonOption = False,
) -> None:
    """Show loads, manual entries, corrections and withdrawals, oldest first."""
    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        loads = msgspec.to_builtins(client.get_loads(sensor=sensor or None, limit=limit))
    if as_json:
        return print_json({"loads": loads})
    for load in loads:
        load["kind"] += " (withdrawn)" if load["is_withdrawn"] else ""
    names = ["load_id", "kind", "recorded_at", "user", "sensor_count", "row_count", "start", "end"]
    return _print_fields([*names, "source", "reason"], loads[::-1])


@loads_app.command("withdraw")
def withdraw_load(
    load_id: Annotated[str, typer.Argument(metavar="ID")],
    cluster: ClusterOption,
    reason: ReasonOption,
) -> None:
    """Take all readings of a load out of the series. They stay in each sensor's history."""
    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        _print_withdrawal(client.withdraw_load(load_id, reason=reason))


def print_result(result: "WriteResult", *, correct: bool, dry_run: bool, as_json: bool) -> None:
    """Print the outcome of a write. Raise the error that a comparison has found."""
    from rokstad.delivery.entry_views import refuse_conflicts

    counts = f"{result.new_count:,} new, {result.unchanged_count:,} already stored"
    if result.conflict_count:
        counts += f", {result.conflict_count:,} {'corrected' if correct else 'different'}"
    if as_json:
        print_json(msgspec.to_builtins(result))
    elif dry_run:
        typer.echo(f"Dry run: {counts}. Nothing was stored.")
    elif result.is_stored:
        typer.echo(f"Stored as load {format_cell(result.load_id)}: {counts}.")
    elif not result.conflict_count:
        typer.echo(f"Nothing changed: all {result.row_count:,} readings are stored already.")
    if result.skipped_count and not as_json:
        typer.echo(
            f"{result.skipped_count:,} of the stored readings have been corrected or withdrawn, "
            "and stay so. To restore them, pass --correct and --reason."
        )
    if result.conflicts and not as_json:
        rows = [
            (each.sensor_id, _format_time(each.timestamp), each.stored_value, each.value)
            for each in result.conflicts
        ]
        print_table(["Sensor", "Time", "Old value", "New value"], rows)
    if not correct:
        refuse_conflicts(result, "--correct and --reason")


def _print_withdrawal(result: "WriteResult") -> None:
    if result.is_stored:
        typer.echo(f"Withdrew {result.row_count:,} readings.")
    else:
        typer.echo("Nothing changed: there is no such reading, or it is withdrawn already.")


def _print_fields(names: list[str], items: list[dict[str, object]]) -> None:
    titles = [name.replace("_", " ").capitalize() for name in names]
    print_table(titles, (map(item.get, names) for item in items))


def _parse_value(text: str) -> float:
    """Accept a decimal point or comma, unless the comma may separate thousands."""
    from rokstad.formats.number_text import NumberParser

    try:
        number = NumberParser([], ",").parse_number("VALUE", text.strip())
    except ValueError as error:
        raise InvalidInputError(str(error).replace("empty or ", "")) from None
    if not math.isfinite(number):
        raise InvalidInputError(f"VALUE must be a finite number, got {text[:60]!r}")
    return number


def _parse_time(name: str, text: str, zone: str) -> int:
    from rokstad.delivery.times import parse_time, parse_zone

    return parse_time(name, text, parse_zone(zone))


def _format_time(timestamp: datetime) -> str:
    return f"{timestamp:%Y-%m-%dT%H:%M:%SZ}"
