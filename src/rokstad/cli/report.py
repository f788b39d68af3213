"""The command that writes a dam's periodic report."""

from pathlib import Path
from typing import Annotated

import typer

from rokstad.cli.options import ClusterOption

# A node sends nothing until the whole report is ready.
_TIMEOUT_SECONDS = 600


def write_report(
    cluster: ClusterOption,
    dam: Annotated[str, typer.Option(metavar="ID")],
    start: Annotated[str, typer.Option(metavar="T", help="A date or RFC 3339, inclusive.")],
    end: Annotated[str, typer.Option(metavar="T", help="A date or RFC 3339, exclusive.")],
    output: Annotated[Path, typer.Option(metavar="FILE", dir_okay=False)],
    timezone: Annotated[str, typer.Option(metavar="ZONE", help="Such as Europe/Oslo.")] = "UTC",
    plot: Annotated[
        list[str] | None,
        typer.Option(
            metavar="ID", help="A sensor to plot; repeatable. Default: those that reached a limit."
        ),
    ] = None,
    reservoir: Annotated[
        str | None,
        typer.Option(
            metavar="ID",
            help="The sensor beside them. Default: the first whose kind has 'reservoir'.",
        ),
    ] = None,
) -> None:
    """Write a dam's report for a period, as one printable HTML file."""
    from rokstad.client import Client

    parameters: dict[str, object] = {"dam": dam, "start": start, "end": end, "timezone": timezone}
    parameters |= {"plot": plot or [], "reservoir": [] if reservoir is None else reservoir}
    with Client.from_directory(cluster) as client:
        response = client.send_request(
            "GET", "/api/v1/report", parameters, timeout_seconds=_TIMEOUT_SECONDS
        )
    output.write_bytes(response.content)
    typer.echo(f"Wrote {output}")
