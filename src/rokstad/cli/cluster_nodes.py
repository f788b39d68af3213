"""The commands that add, drain, remove and replace nodes."""

import time
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path
from typing import Annotated

import typer

from rokstad.cli.cluster_options import (
    DirectoryArgument,
    HostsOption,
    NodesOption,
    ZonesOption,
    split_list,
)
from rokstad.configuration.model import NodeInfo

NodeArgument = Annotated[str, typer.Argument(metavar="NODE", help="A name such as node-03.")]
BasePortOption = Annotated[
    int | None, typer.Option(help="First port to consider.", show_default="the cluster's")
]
ForceOption = Annotated[
    bool,
    typer.Option(
        "--force",
        help="Give up any newer configuration that unreachable nodes hold, "
        "and any readings that only a silent node to remove holds.",
    ),
]


def print_start_commands(directory: Path, nodes: Iterable[NodeInfo]) -> None:
    typer.echo("Copy each node's directory to its host, and run it there:")
    for node in nodes:
        typer.echo(f"  {node.host}: rokstad node {directory / node.name}")


def _print_consumer_instruction(directory: Path) -> None:
    typer.echo(f"Give consumers and browsers the new {directory / 'ca.pem'} and the new URLs.")


def add_nodes(
    directory: DirectoryArgument,
    nodes: NodesOption = None,
    hosts: HostsOption = "",
    zones: ZonesOption = "",
    base_port: BasePortOption = None,
) -> None:
    """Add nodes to a running cluster. Links move to them once they run."""
    from rokstad.server.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        added = administrator.add_nodes(nodes, split_list(hosts), split_list(zones), base_port)
    print_start_commands(directory, added)
    _print_consumer_instruction(directory)


def drain_node(
    directory: DirectoryArgument,
    name: NodeArgument,
    cancel: Annotated[bool, typer.Option("--cancel", help="Give the node links again.")] = False,
    force: ForceOption = False,
) -> None:
    """Move a node's replicas and etcd member to other nodes, and wait until they have moved."""
    from rokstad.configuration.node_commands import CancelDrain
    from rokstad.server.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        if cancel:
            administrator.execute_command(CancelDrain(name))
            typer.echo(f"{name} is active.")
        else:
            _print_drain_progress(name, administrator.drain_node(name, is_forced=force))


def _print_drain_progress(name: str, remaining_counts: Iterable[int]) -> None:
    for remaining_count, _ in groupby(remaining_counts):
        typer.echo(f"Draining {name}: {remaining_count} left to move", err=True)
    typer.echo(f"{name} is drained.")


def remove_node(
    directory: DirectoryArgument, name: NodeArgument, force: ForceOption = False
) -> None:
    """Drain a node, alive or dead, and then remove it."""
    from rokstad.server.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        if name not in administrator.fetch_configuration().removed_nodes:
            _print_drain_progress(
                name, administrator.drain_node(name, is_removal=True, is_forced=force)
            )
        serial_numbers = administrator.remove_node(name)
    typer.echo(f"{name} is removed. If it is cut off and still runs, stop it.")
    _print_consumer_instruction(directory)
    if not serial_numbers:
        typer.echo(
            f"warning: {directory} has no certificate of {name}, so etcd still accepts it; "
            "run `rokstad cluster rotate-authorities`",
            err=True,
        )


def replace_node(
    directory: DirectoryArgument,
    name: NodeArgument,
    host: Annotated[str, typer.Option(help="The new node's host.", show_default="local")] = "",
    base_port: BasePortOption = None,
    force: ForceOption = False,
) -> None:
    """Add a node in the same zone, wait until it runs, and remove the old one."""
    from rokstad.configuration.node_changes import get_node
    from rokstad.configuration.node_commands import ChangeSettings
    from rokstad.server.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        administrator.execute_command(ChangeSettings(), is_forced=force)
        added = administrator.add_successor(name, host, base_port)
        print_start_commands(directory, [added])
        typer.echo(f"Waiting for {added.name} to start", err=True)
        while get_node(administrator.fetch_configuration(), added.name).state == "joining":
            time.sleep(0.5)
    remove_node(directory, name, force)
