"""The commands that show and change a cluster's settings."""

from collections import Counter
from pathlib import Path
from typing import Annotated

import typer
from msgspec import UNSET, to_builtins
from msgspec.structs import asdict

from rokstad.cli.cluster_nodes import print_zone_risks
from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.cli.cluster_sensors import commit_command
from rokstad.cli.output import print_json
from rokstad.errors import InvalidInputError, UnavailableError


def show_configuration(directory: DirectoryArgument) -> None:
    """Print the settings, the nodes, the edge collectors and the moving links, as JSON."""
    from rokstad.admin.administrator import Administrator
    from rokstad.configuration.edges import read_edges

    with Administrator(directory) as administrator:
        configuration = administrator.fetch_configuration()
    placements = configuration.placements.values()
    link_counts = Counter(node for replicas in placements for node in replicas.nodes)
    fields = ("generation", "max_age", "replica_count", "retention_days", "rebuild_after_seconds")
    summary = {field: getattr(configuration, field) for field in (*fields, "cluster_version")} | {
        "nodes": [
            asdict(node) | {"link_count": link_counts[name]}
            for name, node in configuration.nodes.items()
        ],
        "moving_links": sorted(configuration.placement_targets),
    }
    if (register := read_edges(configuration)).events:
        summary |= {"edges": to_builtins(register.edges), "edge_log": to_builtins(register.events)}
    print_json(summary)


def change_settings(
    directory: DirectoryArgument,
    retention_days: Annotated[
        int | None, typer.Option(min=1, max=100_000, help="Delete older readings, irreversibly.")
    ] = None,
    confirm_deletion: Annotated[
        bool,
        typer.Option(
            "--confirm-deletion", help="Allow --retention-days to expire stored readings."
        ),
    ] = False,
    no_retention: Annotated[bool, typer.Option("--no-retention", help="Delete nothing.")] = False,
    rebuild_after: Annotated[
        int | None,
        typer.Option(min=1, max=10**9, help="Seconds until a dead node's replicas are rebuilt."),
    ] = None,
    replicas: Annotated[int | None, typer.Option(help="Copies of each link.")] = None,
) -> None:
    """Change the settings of a running cluster."""
    from rokstad.configuration.node_commands import ChangeSettings

    if no_retention and retention_days is not None:
        raise InvalidInputError("--no-retention excludes --retention-days")
    if not no_retention and (retention_days, rebuild_after, replicas) == (None, None, None):
        raise InvalidInputError("no setting was given; see `rokstad cluster set --help`")
    if retention_days is not None:
        _check_retention(directory, retention_days, is_confirmed=confirm_deletion)
    command = ChangeSettings(
        retention_days=None if no_retention else retention_days or UNSET,
        rebuild_after_seconds=rebuild_after or UNSET,
        replica_count=UNSET if replicas is None else replicas,
    )
    print_zone_risks(commit_command(directory, command))


def _check_retention(directory: Path, retention_days: int, *, is_confirmed: bool) -> None:
    """Print what a shorter retention would delete, and raise unless `is_confirmed`."""
    from rokstad.admin.administrator import Administrator
    from rokstad.node.retention import describe_expiries

    with Administrator(directory) as administrator:
        current_days = administrator.fetch_configuration().retention_days
        if current_days is not None and retention_days >= current_days:
            return
        try:
            previews = administrator.preview_retention(retention_days).values()
        except UnavailableError as error:
            if not is_confirmed:
                raise
            typer.echo(f"warning: {error}", err=True)
            return
    immediate = describe_expiries(preview.immediate for preview in previews)
    if immediate and not is_confirmed:
        raise InvalidInputError(
            f"--retention-days {retention_days} would irreversibly delete {immediate}; "
            "add --confirm-deletion to proceed"
        )
    typer.echo(f"Expiring {immediate}." if immediate else "No stored reading expires now.")
    if (eventual := describe_expiries(preview.eventual for preview in previews)) != immediate:
        typer.echo(f"Once every link has current readings, {eventual} will have expired.")
