"""The status command."""

from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import typer

from rokstad.cli.options import ClusterOption, JsonOption
from rokstad.cli.output import format_cell, print_json, print_table
from rokstad.cli.upgrade import print_progress
from rokstad.errors import InvalidInputError

if TYPE_CHECKING:
    from rokstad.delivery.views import ClusterView


def show_status(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """Show nodes and links. Exit 0 if every link has an owner and a majority of replicas."""
    from rokstad.client import Client

    with Client.from_directory(cluster, retry_seconds=0) as client:
        try:
            view = client.get_cluster()
        except InvalidInputError as error:
            raise InvalidInputError(
                f"{error}\nAn administrator without a valid token can run "
                "`rokstad cluster create-admin-token`."
            ) from None
    if as_json:
        print_json(msgspec.to_builtins(view))
    else:
        for print_section in (_print_nodes, _print_links, *[_print_edges] * bool(view.edges)):
            print_section(view)
            typer.echo()
        _print_summary(view)
        if view.upgrade:
            print_progress(view.upgrade)
        _print_weak_sensors(view)
    _check_authority(cluster)
    raise typer.Exit(0 if view.is_healthy else 1)


def _check_authority(cluster: Path) -> None:
    from rokstad.admin.certificates import has_unconstrained_authority
    from rokstad.client.settings import load_client_settings

    path = Path(load_client_settings(cluster).ca_file)
    if has_unconstrained_authority(path.read_bytes()):
        typer.echo(
            f"warning: {path} is valid for any host. Run `rokstad cluster renew-certificates`, "
            "and replace it in every browser that has imported it.",
            err=True,
        )


def _print_nodes(view: "ClusterView") -> None:
    rows = []
    for node in view.nodes:
        state = (
            ("up, DEGRADED" if node.failing_components else "up") if node.is_reachable else "DOWN"
        )
        state += "" if node.state == "active" else f", {node.state}"
        rows.append(
            (
                node.name,
                state,
                node.url,
                node.zone,
                len(node.owned_links),
                len(node.replica_links),
                len(node.recovering_links) or ("joining" if node.is_joining else 0),
                node.version,
                node.etcd_version,
            )
        )
    print_table(
        ["Node", "State", "URL", "Zone", "Owns", "Stores", "Recovering", "Version", "etcd"], rows
    )


def _print_links(view: "ClusterView") -> None:
    reachable = {node.name for node in view.nodes if node.is_reachable}
    rows = []
    for link in view.links:
        state = link.state + (", recovering" if link.is_available and not link.is_recovered else "")
        replicas = f"{len(reachable.intersection(link.replicas))} of {len(link.replicas)}"
        radio: tuple[object, ...] = (None,) * 4
        if health := link.health:
            fractions = health.budget_used, health.loss, health.saving
            radio = *map(_format_percent, fractions), health.spare_sensors
        rows.append((link.link, state, link.sensor_count, link.owner, replicas, link.age, *radio))
    titles = ["Link", "State", "Sensors", "Owner", "Replicas up", "Age (s)"]
    print_table([*titles, "Budget", "Loss", "Saving", "Spare sensors"], rows)


def _print_edges(view: "ClusterView") -> None:
    rows = [
        (
            edge.name,
            edge.state,
            len(edge.links),
            edge.spool_readings,
            None if edge.spool_bytes is None else f"{edge.spool_bytes / 1e6:,.1f}",
            _format_percent(edge.used_share),
            edge.catch_up_seconds,
        )
        for edge in view.edges
    ]
    titles = ["Edge collector", "State", "Links", "Spooled readings", "Spool (MB)", "Spool used"]
    print_table([*titles, "Catch-up (s)"], rows)


def _format_percent(fraction: float | None) -> str | None:
    return None if fraction is None else f"{fraction:.0%}"


def _print_weak_sensors(view: "ClusterView") -> None:
    for link in view.links:
        if (paths := link.paths) and paths.weak_count:
            texts = [f"{each.sensor_id} ({each.loss:.0%} loss)" for each in paths.weak_sensors]
            if omitted_count := paths.weak_count - len(texts):
                texts.append(f"and {omitted_count} more")
            typer.echo(format_cell(f"Weak sensors of {link.link}: {', '.join(texts)}."))


def _print_summary(view: "ClusterView") -> None:
    available_count = sum(link.is_available for link in view.links)
    verdict = ("DEGRADED" if view.problems else "Healthy") if view.is_healthy else "NOT HEALTHY"
    typer.echo(f"{verdict}: {available_count} of {len(view.links)} links are available.")
    for problem in view.problems:
        typer.echo(f"  {format_cell(problem)}")
    states = Counter(link.state for link in view.links if link.is_available)
    if problems := [f"{count} {state}" for state, count in states.items() if state != "normal"]:
        typer.echo(f"Links that are not delivering on time: {', '.join(problems)}.")
