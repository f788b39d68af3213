"""The command that ranks sensors by how far they moved."""

from collections import Counter
from typing import Annotated, Any, Literal

import typer

from rokstad.cli.options import ClusterOption, JsonOption, SelectorOption
from rokstad.cli.output import format_cell, print_json, print_table

_NAMED_SENSOR_COUNT = 10


def list_extremes(
    cluster: ClusterOption,
    start: Annotated[str | None, typer.Option(metavar="T", help="RFC 3339, inclusive.")] = None,
    end: Annotated[str | None, typer.Option(metavar="T", help="RFC 3339, exclusive.")] = None,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    kind: SelectorOption = None,
    order: Annotated[
        Literal["excursion", "change"], typer.Option(help="The column that ranks the sensors.")
    ] = "excursion",
    limit: Annotated[int, typer.Option(min=1, help="The rows of the table. JSON has all.")] = 20,
    as_json: JsonOption = False,
) -> None:
    """Rank sensors by their largest excursion or change of level, also during a backlog."""
    from rokstad.client.api import EXTREMES_TIMEOUT_SECONDS, Client

    selectors = {"sensor": sensor, "link": link, "dam": dam, "kind": kind}
    parameters = {**selectors, "start": start, "end": end, "order": order, "partial": True}
    with Client.from_directory(cluster) as client:
        result = client.send_request(
            "GET",
            "/api/v1/extremes",
            {name: value for name, value in parameters.items() if value is not None},
            timeout_seconds=EXTREMES_TIMEOUT_SECONDS,
        ).json()
    if as_json:
        return print_json(result)
    rows = result["extremes"]
    titles = ["Sensor", "Kind", "Unit", "Excursion", "Change", "Min", "Max", "From", "Until"]
    if known := [row for row in rows if row["min"] is not None]:
        print_table([*titles, "State"], map(_format_row, known[:limit]))
    counts = Counter(row["state"] for row in rows)
    typer.echo(
        f"{len(rows)} sensor(s): {counts['complete']} complete, {counts['partial']} partial, "
        f"{counts['unknown']} unknown"
    )
    _print_names(
        "Not fully known", [row["sensor_id"] for row in rows if row["state"] != "complete"]
    )
    _print_names("Unavailable links", result["unavailable_links"])


def _format_row(row: dict[str, Any]) -> list[object]:
    from rokstad.codec.quantizer import compute_decimal_count

    precision = f"{compute_decimal_count(bound)}f" if (bound := row["error_bound"]) else "8g"
    values = [
        None if row[name] is None else f"{float(row[name]):{sign}.{precision}}"
        for name, sign in (("excursion", "+"), ("change", "+"), ("min", "-"), ("max", "-"))
    ]
    names = [row[name] for name in ("sensor_id", "kind", "unit")]
    return [*names, *values, row["start"], row["end"], row["state"]]


def _print_names(title: str, names: list[str]) -> None:
    if names:
        remainder = f" and {count} more" if (count := len(names[_NAMED_SENSOR_COUNT:])) else ""
        typer.echo(
            f"{title}: {', '.join(map(format_cell, names[:_NAMED_SENSOR_COUNT]))}{remainder}"
        )
