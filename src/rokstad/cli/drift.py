"""The commands that list and accept departures from expected values."""

from typing import Annotated, Any

import typer

from rokstad.cli.api_calls import call_api
from rokstad.cli.options import ClusterOption, JsonOption, SelectorOption
from rokstad.cli.output import print_json, print_table

drift_app = typer.Typer(
    help="Sensors that depart from their expected values.", no_args_is_help=True
)


@drift_app.command("list")
def list_departures(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    dam: SelectorOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the sensors that depart from their expected values."""
    result = call_api(cluster, "GET", "drift", params={"sensor": sensor, "link": link, "dam": dam})
    if as_json:
        return print_json(result)
    _print_departures(result["departures"], "active")


@drift_app.command("accept")
def accept_departures(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    link: SelectorOption = None,
    comment: Annotated[str, typer.Option(help="Logged with the acceptance.")] = "",
) -> None:
    """Accept a sensor's new behaviour as normal, or with --link alone a link-wide change."""
    body = {"sensor": sensor, "link": link, "comment": comment}
    result = call_api(cluster, "POST", "drift", "acceptances", body=body)
    _print_departures(result["accepted"], "accepted")


def _print_departures(departures: list[dict[str, Any]], state: str) -> None:
    rows = [
        (
            each["sensor_id"],
            each["link"],
            each["since"],
            None if each["residual"] is None else f"{each['residual']:+.4g} {each['unit']}",
            "link" if each["is_link_wide"] else "sensor",
        )
        for each in departures
    ]
    if rows:
        print_table(["Sensor", "Link", "Since", "Residual", "Scope"], rows)
    typer.echo(f"{len(rows)} departure(s) {state}")
