"""The commands that show and change a cluster's settings."""

from collections import Counter
from typing import Annotated

import typer
from msgspec import UNSET
from msgspec.structs import asdict

from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.cli.cluster_sensors import commit_command
from rokstad.cli.output import print_json
from rokstad.errors import InvalidInputError


def show_configuration(directory: DirectoryArgument) -> None:
    """Print the settings, the nodes and the links that are moving, as JSON."""
    from rokstad.server.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        configuration = administrator.fetch_configuration()
    placements = configuration.placements.values()
    link_counts = Counter(node for replicas in placements for node in replicas.nodes)
    fields = ("generation", "max_age", "replica_count", "retention_days", "rebuild_after_seconds")
    summary = {field: getattr(configuration, field) for field in fields} | {
        "nodes": [
            asdict(node) | {"link_count": link_counts[name]}
            for name, node in configuration.nodes.items()
        ],
        "moving_links": sorted(configuration.placement_targets),
    }
    print_json(summary)


def change_settings(
    directory: DirectoryArgument,
    retention_days: Annotated[
        int | None, typer.Option(min=1, max=100_000, help="Delete older readings, irreversibly.")
    ] = None,
    no_retention: Annotated[bool, typer.Option("--no-retention", help="Delete nothing.")] = False,
    rebuild_after: Annotated[
        int | None,
        typer.Option(min=1, max=10**9, help="Seconds until a dead node's replicas are rebuilt."),
    ] = None,
    replicas: Annotated[int | None, typer.Option(help="Copies of each link.")] = None,
) -> None:
    """Change the settings of a running cluster."""
    from rokstad.cluster.node_commands import ChangeSettings

    if no_retention and retention_days is not None:
        raise InvalidInputError("--no-retention excludes --retention-days")
    if not no_retention and (retention_days, rebuild_after, replicas) == (None, None, None):
        raise InvalidInputError("no setting was given; see `rokstad cluster set --help`")
    command = ChangeSettings(
        retention_days=None if no_retention else retention_days or UNSET,
        rebuild_after_seconds=rebuild_after or UNSET,
        replica_count=UNSET if replicas is None else replicas,
    )
    commit_command(directory, command)
