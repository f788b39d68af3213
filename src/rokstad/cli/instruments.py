"""The commands of the instrument register."""

import math
from typing import Annotated, Any

import typer

from rokstad.cli.options import (
    AttributeOption,
    ClusterOption,
    JsonOption,
    ReasonOption,
    SelectorOption,
    SensorsArgument,
    parse_attributes,
)
from rokstad.cli.output import print_json, print_table
from rokstad.errors import InvalidInputError

instrument_app = typer.Typer(
    no_args_is_help=True, help="Show and correct the register of instruments."
)

_LimitOption = Annotated[
    str | None, typer.Option(metavar="NUMBER", help="A limit of valid values, or '' for none.")
]
_BoundOption = Annotated[
    str | None,
    typer.Option(
        metavar="TIME",
        help="Can replace the readings of another device.",
        show_default="at those readings",
    ),
]


@instrument_app.command("list")
def list_installations(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    kind: SelectorOption = None,
    changes: Annotated[bool, typer.Option("--changes", help="Show who changed what.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Show each sensor's installations, or the log of their changes."""
    import msgspec

    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        installations = client.get_installations(sensor=sensor, link=link, dam=dam, kind=kind)
    if as_json:
        print_json({"installations": msgspec.to_builtins(installations)})
    elif changes:
        _print_changes(msgspec.to_builtins(installations))
    else:
        _print_installations(msgspec.to_builtins(installations))


@instrument_app.command("edit")
def edit_sensors(
    cluster: ClusterOption,
    sensor_ids: SensorsArgument,
    unit: Annotated[str | None, typer.Option(help="No stored value is converted.")] = None,
    description: str | None = None,
    valid_min: _LimitOption = None,
    valid_max: _LimitOption = None,
    attribute: AttributeOption = None,
    reason: ReasonOption = "",
) -> None:
    """Correct the unit, description, valid range or attributes of sensors."""
    from rokstad.client import Client

    texts = {"unit": unit, "description": description}
    fields: dict[str, Any] = {name: text for name, text in texts.items() if text is not None}
    for name, text in (("valid_min", valid_min), ("valid_max", valid_max)):
        if text is not None:
            fields[name] = _parse_limit(name, text)
    if attribute:
        fields["attributes"] = parse_attributes(attribute)
    if not fields:
        raise InvalidInputError("no field was given; see `rokstad instrument edit --help`")
    with Client.from_directory(cluster) as client:
        client.edit_sensors(sensor_ids, reason=reason, **fields)
    typer.echo("The edit is on a majority of the nodes.")


@instrument_app.command("abandon-backlog")
def abandon_backlogs(
    cluster: ClusterOption, sensor_ids: SensorsArgument, reason: ReasonOption = ""
) -> None:
    """Stop waiting for the sensors' former devices. Their missing seconds become `lost`."""
    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        abandoned = client.abandon_backlogs(sensor_ids, reason=reason)
    typer.echo(f"Abandoned the backlog of {len(abandoned)} ended installation(s).")


@instrument_app.command("excluded")
def list_excluded_readings(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    kind: SelectorOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the stored readings that are outside their sensor's series."""
    import msgspec

    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        excluded = client.get_excluded_readings(sensor=sensor, link=link, dam=dam, kind=kind)
    rows = msgspec.to_builtins(excluded)
    if as_json:
        print_json({"excluded": rows})
    else:
        header = ["Sensor", "Link", "Address", "Start", "End", "Branch"]
        print_table(header, (list(row.values()) for row in rows))


@instrument_app.command("include")
def include_readings(
    cluster: ClusterOption,
    sensor_id: Annotated[str | None, typer.Argument(metavar="[ID]")] = None,
    address: Annotated[
        int | None, typer.Option(help="The sensor's device, from `rokstad instrument excluded`.")
    ] = None,
    branch: Annotated[
        str | None, typer.Option(help="A second device at that address, from the same list.")
    ] = None,
    link: Annotated[str | None, typer.Option(help="Select the devices of this link.")] = None,
    dam: Annotated[str | None, typer.Option(help="Select the devices of this dam.")] = None,
    start: _BoundOption = None,
    end: _BoundOption = None,
    reason: ReasonOption = "",
) -> None:
    """Bring a device's excluded readings into its sensor's series, as a new revision.

    Without --address, include what an abandoned spool has supplied for `lost` seconds.
    """
    from rokstad.client import Client

    with Client.from_directory(cluster) as client:
        result = client.include_readings(
            sensor_id,
            address,
            branch=branch,
            link=link,
            dam=dam,
            start=start,
            end=end,
            reason=reason,
        )
    end_text = f"to {result.end:%Y-%m-%dT%H:%M:%SZ}" if result.end else "on"
    typer.echo(
        f"Revision {result.revision} has changed the rows from "
        f"{result.start:%Y-%m-%dT%H:%M:%SZ} {end_text}."
    )


def _parse_limit(name: str, text: str) -> float | None:
    if not text:
        return None
    try:
        limit = float(text)
    except ValueError:
        limit = math.nan
    if not math.isfinite(limit):
        raise InvalidInputError(f"{name} must be empty or a finite number, got {text[:60]!r}")
    return limit


def _print_installations(installations: list[dict[str, Any]]) -> None:
    names = (
        "sensor_id",
        "link",
        "address",
        "start",
        "end",
        "unit",
        "error_bound",
        "action",
        "reason",
    )
    headers = "Sensor", "Link", "Address", "Start", "End", "Unit", "Bound", "Action", "Reason"
    print_table(
        [*headers, "Attributes"],
        (
            [*map(each.get, names), " ".join(map("=".join, each["attributes"].items()))]
            for each in installations
        ),
    )


def _print_changes(installations: list[dict[str, Any]]) -> None:
    rows = [
        [
            change["recorded_at"],
            installation["sensor_id"],
            *map(change.get, ("user", "action", "reason")),
            "; ".join("{name}: {old!r} -> {new!r}".format(**field) for field in change["fields"]),
        ]
        for installation in installations
        for change in installation["changes"]
    ]
    rows.sort(key=lambda row: row[0])
    print_table(["Time", "Sensor", "User", "Action", "Reason", "Fields"], rows)
