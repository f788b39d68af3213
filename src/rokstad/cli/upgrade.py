"""The command that ends a rolling upgrade, and the progress that `status` shows."""

from collections import Counter
from typing import TYPE_CHECKING, Annotated

import typer

from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.cli.output import format_cell
from rokstad.errors import RokstadError

if TYPE_CHECKING:
    from rokstad.delivery.views import UpgradeView

_MAX_LISTED_COUNT = 20


def finalize_upgrade(
    directory: DirectoryArgument,
    ignore_unreachable: Annotated[
        bool,
        typer.Option(
            "--ignore-unreachable",
            help="Continue without the nodes, gateways and edges that are unreachable. Any that "
            "runs the old release is refused until it is upgraded.",
        ),
    ] = False,
) -> None:
    """Let the cluster write the formats of the new release. The old one can then no longer run."""
    from rokstad.admin.administrator import Administrator
    from rokstad.client import Client
    from rokstad.configuration.versions import FinalizeUpgrade, get_program

    with Client.from_directory(directory) as client:
        upgrade = client.get_cluster().upgrade
    if upgrade is None:
        raise RokstadError(f"the token of {directory} must not be limited to some dams")
    if upgrade.target_version == upgrade.cluster_version:
        typer.echo(f"The cluster is at version {upgrade.cluster_version}; nothing to finalize.")
        return
    if outdated := _list_outdated(upgrade):
        raise RokstadError(f"first upgrade {_join_names(outdated)}")
    if upgrade.unreachable and not ignore_unreachable:
        raise RokstadError(
            f"the release of {_join_names(upgrade.unreachable)} is unknown; start each, or pass "
            "--ignore-unreachable"
        )
    if get_program().max_version < upgrade.target_version:
        raise RokstadError("first upgrade this machine, whose commands would be refused afterwards")
    with Administrator(directory) as administrator:
        administrator.execute_command(FinalizeUpgrade(upgrade.target_version))
    typer.echo(f"The cluster is at version {upgrade.target_version}.")


def print_progress(upgrade: "UpgradeView") -> None:
    """Print nothing unless a node supports a higher version than the cluster has."""
    if (target := upgrade.target_version) == upgrade.cluster_version:
        return
    totals = Counter(each.kind for each in upgrade.processes)
    counts = Counter(each.kind for each in upgrade.processes if each.max_version >= target)
    titles = {"node": "nodes", "gateway": "gateway hosts", "edge": "edge hosts"}
    shares = ", ".join(f"{counts[kind]} of {totals[kind]} {titles[kind]}" for kind in totals)
    typer.echo(f"Upgrade from cluster version {upgrade.cluster_version} to {target}: {shares}.")
    if outdated := _list_outdated(upgrade):
        typer.echo(f"  Not upgraded: {_join_names(outdated)}.")
    if upgrade.unreachable:
        typer.echo(f"  Unreachable: {_join_names(upgrade.unreachable)}.")
    if not (outdated or upgrade.unreachable):
        typer.echo("  Each can go back until you run `rokstad cluster finalize-upgrade`.")


def _list_outdated(upgrade: "UpgradeView") -> list[str]:
    return [
        each.name if each.kind == "node" else f"the {each.kind} on {each.name}"
        for each in upgrade.processes
        if each.max_version < upgrade.target_version
    ]


def _join_names(names: list[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return format_cell(", ".join(names[:_MAX_LISTED_COUNT])) + suffix
