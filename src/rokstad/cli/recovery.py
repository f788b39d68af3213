"""The commands that begin a new incarnation of a cluster, and that bring a disk into one."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rokstad.cli.cluster_options import DirectoryArgument, split_list
from rokstad.errors import InvalidInputError

if TYPE_CHECKING:
    from rokstad.admin.recovery import RecoveryPlan
    from rokstad.configuration.model import Configuration

NodeDirectoryArgument = Annotated[
    Path, typer.Argument(metavar="NODE", help="A node's directory, such as DIR/node-00.")
]
KeepTokenOption = Annotated[
    bool,
    typer.Option(
        "--keep-token", help="Do not suspend the token of client.toml, which was never revoked."
    ),
]
SUSPENSION_NOTICE = (
    "The earlier tokens and edge collectors are suspended. For each that had not been revoked, run "
    "`rokstad token reinstate NAME`, or after repeating the changes of devices, `rokstad cluster "
    "reinstate-edge DIR NAME`."
)

_MAX_LISTED_LINKS = 10


def recover_cluster(
    directory: DirectoryArgument,
    give_up: Annotated[
        str,
        typer.Option(
            metavar="A,B,...", help="The nodes or zones that are gone for good.", show_default=False
        ),
    ] = "",
    source: Annotated[
        str,
        typer.Option(
            "--from", metavar="NODE", help="Keep this node's settings.", show_default="the newest"
        ),
    ] = "",
    keep_token: KeepTokenOption = False,
) -> None:
    """Continue on the nodes that answer, after the loss of a majority of the nodes or disks.

    It prints what may be missing, and changes nothing unless --give-up names every silent node.
    """
    from rokstad.admin import recovery

    plan = recovery.plan_recovery(directory, source)
    if plan.is_intact and not source:
        raise InvalidInputError(
            "nothing was changed, since all nodes answer and have one history; to begin a new "
            f"incarnation anyway, which suspends all tokens and edges, pass --from {plan.source}"
        )
    _print_plan(plan)
    plan.validate_given_up([name for name in split_list(give_up) if name])
    configuration, token_name = recovery.recover_cluster(directory, plan, keeps_token=keep_token)
    typer.echo(f"Incarnation {configuration.incarnation} runs on {', '.join(configuration.nodes)}.")
    print_suspension(directory, token_name)
    if configuration.replica_count < plan.base.replica_count:
        typer.echo(
            f"Each link has {configuration.replica_count} replica(s). Add nodes, and then run "
            f"`rokstad cluster set {directory} --replicas {plan.base.replica_count}`."
        )


def rejoin_node(node_directory: NodeDirectoryArgument) -> None:
    """Let a stopped node take the running cluster's settings, and import its readings there."""
    from rokstad.admin.backup import mark_rejoining

    mark_rejoining(node_directory)
    typer.echo(
        "Start the node. It gives up its own settings once it reaches the cluster, which then "
        "copies the readings that only this disk has."
    )


def print_suspension(directory: Path, new_token_name: str | None) -> None:
    """Print what a new incarnation has suspended, and the remedy."""
    if new_token_name:
        typer.echo(f"{directory / 'client.toml'} has the new admin token {new_token_name}.")
    typer.echo(SUSPENSION_NOTICE)


def describe_last_change(configuration: "Configuration") -> str:
    """Return the time of the last change as RFC 3339, or the command that made the first."""
    from datetime import UTC, datetime

    change_time = datetime.fromtimestamp(configuration.updated_at_ns // 10**9, UTC)
    return f"{change_time:%Y-%m-%dT%H:%M:%SZ}" if configuration.updated_at_ns else "`cluster init`"


def _print_plan(plan: "RecoveryPlan") -> None:
    from rokstad.configuration.lineage import may_descend_from

    typer.echo(f"Nodes that answer: {', '.join(sorted(plan.copies))}")
    typer.echo(f"Silent nodes: {', '.join(plan.silent_nodes) or 'none'}")
    typer.echo(
        f"The settings of {plan.source} apply. Changes after {describe_last_change(plan.base)} "
        "may be missing, and must be repeated."
    )
    for name, each in sorted(plan.copies.items()):
        if not may_descend_from(plan.base, each.configuration):
            typer.echo(f"The settings of {name} have changed separately, and are given up.")
    if links := plan.list_incomplete_links():
        typer.echo(
            f"Acknowledged readings may be missing on {_format_links(links)}. They are requested "
            "again from the sensors, and are `lost` if those no longer have them. No "
            "sensor has entries: repeat the loads and corrections that `rokstad loads list` lacks."
        )
    if links := plan.list_lost_links():
        typer.echo(f"No stored reading is left of {_format_links(links)}. Restore a backup.")


def _format_links(links: list[str]) -> str:
    names = ", ".join(links[:_MAX_LISTED_LINKS])
    return f"{len(links):,} link(s): {names}{', ...' if len(links) > _MAX_LISTED_LINKS else ''}"
