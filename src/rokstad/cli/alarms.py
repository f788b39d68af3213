"""The commands that list, acknowledge and shelve alarms."""

from pathlib import Path
from typing import Annotated, Any

import typer

from rokstad.cli.alarm_channels import channel_app
from rokstad.cli.alarm_rules import rule_app
from rokstad.cli.api_calls import call_api
from rokstad.cli.options import ClusterOption, JsonOption, SelectorOption
from rokstad.cli.output import print_json, print_table
from rokstad.delivery.times import format_duration
from rokstad.errors import InvalidInputError, RokstadError

alarm_app = typer.Typer(help="Alarms, their rules and their notifications.", no_args_is_help=True)
alarm_app.add_typer(rule_app, name="rule")
alarm_app.add_typer(channel_app, name="channel")

_Limit = Annotated[int, typer.Option(help="The maximum number of rows.")]


@alarm_app.command("list")
def list_alarms(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    limit: _Limit = 1000,
    partial: Annotated[
        bool, typer.Option("--partial", help="Skip unavailable links instead of failing.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """List the alarms that are active or unacknowledged, most urgent first."""
    parameters = {"sensor": sensor, "link": link, "dam": dam, "limit": limit}
    result = call_api(cluster, "GET", "alarms", params=parameters | {"partial": partial})
    if as_json:
        return print_json(result)
    titles = ["Id", "Severity", "Source", "Condition", "Started", "State", "Acknowledged by"]
    rows = [
        (*_describe_alarm(alarm), alarm["started_at"], _get_state(alarm), alarm["acknowledged_by"])
        for alarm in result["alarms"]
    ]
    if rows:
        print_table(titles, rows)
    total = sum(count for name, count in result["counts"].items() if name != "unacknowledged")
    typer.echo(f"{len(rows)} of {total} open alarms" if total else "No open alarms")
    for link in result["unavailable_links"]:
        typer.echo(f"warning: the alarms of link {link!r} are unavailable", err=True)
    for channel in result["failing_channels"]:
        typer.echo(f"warning: notifications to channel {channel} are failing", err=True)


@alarm_app.command("log")
def list_events(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    start: Annotated[str | None, typer.Option(help="RFC 3339, inclusive.")] = None,
    end: Annotated[str | None, typer.Option(help="RFC 3339, exclusive.")] = None,
    clock: Annotated[
        str, typer.Option(help="Select by the time recorded or sampled.")
    ] = "recorded",
    limit: _Limit = 100,
    output: Annotated[
        Path | None, typer.Option(metavar="CSV", help="Export all selected entries.")
    ] = None,
    dialect: Annotated[
        str, typer.Option(help="standard, raw, excel or excel-semicolon.")
    ] = "standard",
    timezone: Annotated[str | None, typer.Option(help="Of the times in an excel dialect.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Show the events of alarms and the changes of rules, newest first."""
    parameters = {
        "sensor": sensor,
        "link": link,
        "dam": dam,
        "start": start,
        "end": end,
        "clock": clock,
        "limit": limit,
    }
    if output is not None:
        parameters |= {"format": "csv", "dialect": dialect, "timezone": timezone}
        output.write_bytes(call_api(cluster, "GET", "alarms", "events", params=parameters))
        return typer.echo(f"Wrote {output}")
    result = call_api(cluster, "GET", "alarms", "events", params=parameters)
    if as_json:
        return print_json(result)
    rows = []
    entries = result["events"] + result["actions"]
    for entry in sorted(entries, key=lambda entry: entry["recorded_at"].rstrip("Z"), reverse=True):
        text = entry["type"].replace("_", " ")
        if entry.get("shelf_seconds"):
            text += f" for {format_duration(entry['shelf_seconds'])}"
        if entry["user"]:
            text = f"{text} by {entry['user']}: {entry['comment']}".rstrip(": ")
        subject = _describe_alarm(entry["alarm"]) if "alarm" in entry else _describe_action(entry)
        rows.append((*subject, f"{entry['recorded_at'][:19]}Z", entry.get("sampled_at"), text))
    print_table(["Id", "Severity", "Source", "Condition", "Logged", "Sample time", "Event"], rows)
    if result["next_cursor"]:
        typer.echo("There are older entries; use --limit, --end or --output", err=True)


@alarm_app.command("acknowledge")
def acknowledge_alarms(
    cluster: ClusterOption,
    alarm_ids: Annotated[list[str] | None, typer.Argument(metavar="ID...")] = None,
    rule: Annotated[
        str | None, typer.Option(metavar="NAME", help="All open alarms of a rule, instead of ids.")
    ] = None,
    comment: Annotated[str, typer.Option(help="Logged with the acknowledgement.")] = "",
) -> None:
    """Acknowledge alarms in the name of the token in client.toml."""
    from rokstad.alarms.model import MAX_ACKNOWLEDGED_COUNT, MAX_LISTED_COUNT

    if bool(alarm_ids) == (rule is not None):
        raise InvalidInputError("pass either alarm ids or --rule")
    listed = {}
    if not alarm_ids:
        listing = call_api(cluster, "GET", "alarms", params={"limit": MAX_LISTED_COUNT})
        pending = [alarm for alarm in listing["alarms"] if alarm["acknowledged_by"] is None]
        listed = {each["id"]: each for each in pending if each["rule"] == rule}
        alarm_ids = list(listed)
        if len(listing["alarms"]) == MAX_LISTED_COUNT:
            typer.echo(f"warning: only {MAX_LISTED_COUNT:,} alarms were searched", err=True)
        if not alarm_ids:
            raise InvalidInputError(f"--rule {rule!r} has no unacknowledged alarm")
    outdated_ids = []
    for index in range(0, len(alarm_ids), MAX_ACKNOWLEDGED_COUNT):
        ids = alarm_ids[index : index + MAX_ACKNOWLEDGED_COUNT]
        shown = [listed[each] for each in listed.keys() & ids]
        body = {
            "ids": ids,
            "occurrence_counts": {each["id"]: each["occurrence_count"] for each in shown},
            "severities": {each["id"]: each["severity"] for each in shown},
            "comment": comment,
        }
        result = call_api(cluster, "POST", "alarms", "acknowledgements", body=body)
        for alarm in result["alarms"]:
            if (outcome := result["outcomes"][alarm["id"]]) == "raised_again":
                outdated_ids.append(alarm["id"])
                continue
            text = f"acknowledged by {alarm['acknowledged_by']} at {alarm['acknowledged_at'][:19]}Z"
            if outcome == "already_acknowledged":
                text = f"was already {text}; your comment is logged"
            typer.echo(f"{alarm['id']} {text}")
    if outdated_ids:
        raise RokstadError(
            f"raised again meanwhile, and not acknowledged: {' '.join(outdated_ids)}"
        )


@alarm_app.command("shelve")
def shelve_alarms(
    cluster: ClusterOption,
    alarm_ids: Annotated[list[str], typer.Argument(metavar="ID...")],
    minutes: Annotated[int, typer.Option(min=1, help="Until the shelf expires; at most 7 days.")],
    comment: Annotated[str, typer.Option(help="The reason, which is logged.")] = "",
) -> None:
    """Stop the notifications of alarms for a time. They are still listed and logged."""
    body = {"ids": alarm_ids, "duration_seconds": 60 * minutes, "comment": comment}
    result = call_api(cluster, "POST", "alarms", "shelves", body=body)
    for alarm in result["alarms"]:
        text = f"shelved until {alarm['shelved_until'][:19]}Z"
        if result["outcomes"][alarm["id"]] == "already_shelved":
            text = f"was already {text} by {alarm['shelved_by']}; your comment is logged"
        typer.echo(f"{alarm['id']} {text}")
    if "already_shelved" in result["outcomes"].values():
        raise RokstadError("another user's shelf was kept; unshelve the alarm first to replace it")


@alarm_app.command("unshelve")
def unshelve_alarms(
    cluster: ClusterOption,
    alarm_ids: Annotated[list[str], typer.Argument(metavar="ID...")],
    comment: Annotated[str, typer.Option(help="The reason, which is logged.")] = "",
) -> None:
    """Resume the notifications of shelved alarms."""
    body = {"ids": alarm_ids, "duration_seconds": 0, "comment": comment}
    outcomes = call_api(cluster, "POST", "alarms", "shelves", body=body)["outcomes"]
    for alarm_id, outcome in outcomes.items():
        typer.echo(f"{alarm_id} {'was not shelved' if outcome == 'not_shelved' else outcome}")


def _describe_action(action: dict[str, Any]) -> tuple[str, ...]:
    selectors = filter(None, (action[name] for name in ("sensor", "kind", "link", "dam")))
    return "", "", ", ".join(selectors), action["message"]


def _describe_alarm(alarm: dict[str, Any]) -> tuple[str, ...]:
    return alarm["id"], alarm["severity"], alarm["sensor_id"] or alarm["link"], alarm["message"]


def _get_state(alarm: dict[str, Any]) -> str:
    if alarm["shelved_until"]:
        state = _get_state(alarm | {"shelved_until": None})
        return f"{state}, shelved until {alarm['shelved_until'][:19]}Z"
    if alarm["is_cancelled"]:
        return "cancelled"
    state = "active" if alarm["is_active"] else "cleared"
    return f"{state}, backfilled" if alarm["is_backfilled"] else state
