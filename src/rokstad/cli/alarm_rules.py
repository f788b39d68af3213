"""The alarm rule commands."""

import math
from pathlib import Path
from typing import Annotated, Any

import typer

from rokstad.cli.api_calls import call_api
from rokstad.cli.options import ClusterOption, JsonOption
from rokstad.cli.output import format_cell, print_json, print_named_settings, print_table
from rokstad.errors import InvalidInputError

rule_app = typer.Typer(help="List, set and delete alarm rules.", no_args_is_help=True)

_Selector = Annotated[str | None, typer.Option(help="Restricts the rule.", show_default="any")]
_WarningLimit = Annotated[
    str | None,
    typer.Option(metavar="NUMBER|off", help="limit: raises a warning.", show_default="inherited"),
]
_CriticalLimit = Annotated[
    str | None,
    typer.Option(
        metavar="NUMBER|off", help="limit: raises a critical alarm.", show_default="inherited"
    ),
]
_DryRun = Annotated[bool, typer.Option("--dry-run", help="Show the effects, and change nothing.")]


@rule_app.command("list")
def list_rules(
    cluster: ClusterOption,
    sensor: Annotated[str | None, typer.Option(help="Only the rules in force for it.")] = None,
    as_json: JsonOption = False,
) -> None:
    """List the rules, and those that switch off the limit of a broader rule."""
    result = call_api(cluster, "GET", "alarms", "rules", params={"sensor": sensor})
    if as_json:
        return print_json(result)
    print_named_settings(result["rules"])
    if limits := result.get("limits"):
        typer.echo()
        rows = [
            (
                name,
                "off" if each["value"] is None else each["value"],
                each["hysteresis"],
                each["rule"],
            )
            for name, each in limits.items()
        ]
        print_table(["Limit", "Value", "Hysteresis", "From rule"], rows)
    for exemption in result["switched_off"]:
        typer.echo(f"warning: {exemption['message']}", err=True)


@rule_app.command("set")
def set_rule(
    context: typer.Context,
    name: str,
    cluster: ClusterOption,
    type: Annotated[
        str, typer.Option(help="limit, rate_of_change, no_data, dead_link or drift.")
    ] = "limit",
    sensor: _Selector = None,
    kind: _Selector = None,
    link: _Selector = None,
    dam: _Selector = None,
    low_low: _CriticalLimit = None,
    low: _WarningLimit = None,
    high: _WarningLimit = None,
    high_high: _CriticalLimit = None,
    hysteresis: Annotated[
        float | None, typer.Option(help="How far inside the limit an alarm clears.")
    ] = None,
    max_change: Annotated[float | None, typer.Option(help="rate_of_change: the limit.")] = None,
    window_seconds: Annotated[
        int | None, typer.Option(help="rate_of_change: the time between the compared readings.")
    ] = None,
    timeout_seconds: Annotated[
        int | None, typer.Option(help="no_data and dead_link: the tolerated silence.")
    ] = None,
    persistence_seconds: Annotated[
        int | None, typer.Option(help="How long the condition must hold before it raises.")
    ] = None,
    severity: Annotated[str | None, typer.Option(help="advisory, warning or critical.")] = None,
    enabled: Annotated[
        bool, typer.Option("--enabled/--disabled", help="A disabled rule exempts its sensors.")
    ] = True,
    dry_run: _DryRun = False,
) -> None:
    """Create or replace a rule. A limit that it omits is inherited from the broader rules."""
    # The parameters have the names of the rule's fields.
    rule = {
        field: _parse_setting(field, value)
        for field, value in context.params.items()
        if value is not None and field not in ("cluster", "dry_run")
    }
    _print_effects(cluster, {"put": [rule]}, is_dry_run=dry_run)
    if not dry_run:
        saved = call_api(cluster, "POST", "alarms", "rules", body=rule)
        saved.pop("delays", None)  # The preview has stated them.
        print_named_settings([saved])


@rule_app.command("import")
def import_rules(
    file: Annotated[Path, typer.Argument(metavar="CSV")],
    cluster: ClusterOption,
    dry_run: _DryRun = False,
) -> None:
    """Set a rule per row, all or none. The columns are `name` and the options of `set`."""
    import msgspec

    from rokstad.importer.rule_file import read_rules

    body = msgspec.to_builtins(read_rules(file))
    _print_effects(cluster, {"put": body}, is_dry_run=dry_run)
    if not dry_run:
        print_named_settings(call_api(cluster, "PATCH", "alarms", "rules", body=body)["rules"])


@rule_app.command("delete")
def delete_rule(name: str, cluster: ClusterOption, dry_run: _DryRun = False) -> None:
    """Delete a rule. Its sensors fall back to the broader rules of its type."""
    _print_effects(cluster, {"delete": [name]}, is_dry_run=dry_run)
    if not dry_run:
        call_api(cluster, "DELETE", "alarms", "rules", name)
        typer.echo(f"Deleted rule {name}")


def _parse_setting(field: str, value: Any) -> Any:
    if field in ("low_low", "low", "high", "high_high") and value != "off":
        try:
            value = float(value)
        except ValueError:
            raise InvalidInputError(
                f"{field} must be a number such as 17.5, or off, got {value!r}"
            ) from None
    if isinstance(value, float) and not math.isfinite(value):
        raise InvalidInputError(f"{field} must be finite, got {value}")
    return value


def _print_effects(cluster: Path, edit: dict[str, Any], *, is_dry_run: bool) -> None:
    preview = call_api(cluster, "POST", "alarms", "rules", "preview", body=edit)
    lines = []
    for change in preview["changes"]:
        names = change["sensors"][:3] + ["..."] * (change["sensor_count"] > 3)
        lines.append(f"{change['message']}: {', '.join(names)}")
    if count := preview["ending_alarm_count"]:
        lines.append(f"Active alarms that end: {count:,}")
    for alarm in preview["ending_alarms"]:
        lines.append(f"  {alarm['sensor_id'] or alarm['link']}: {alarm['message']}")
    if links := preview["unavailable_links"]:
        lines.append(f"The alarms of {len(links)} unavailable links were not checked")
    typer.echo(
        "\n".join(map(format_cell, lines)) or "No sensor's limits change", err=not is_dry_run
    )
