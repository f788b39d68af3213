"""The commands that add, drain, remove and replace nodes."""

import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rokstad.cli.cluster_options import (
    DirectoryArgument,
    HostsOption,
    NodesOption,
    ZonesOption,
    split_list,
)
from rokstad.cli.output import format_cell
from rokstad.cli.recovery import print_suspension
from rokstad.configuration.model import Configuration, NodeInfo

if TYPE_CHECKING:
    from rokstad.admin.administrator import Administrator

# A wait without progress is diagnosed at this interval.
_DIAGNOSIS_SECONDS = 20.0

NodeArgument = Annotated[str, typer.Argument(metavar="NODE", help="A name such as node-03.")]
BasePortOption = Annotated[
    int | None, typer.Option(help="First port to consider.", show_default="the cluster's")
]
StoppedOption = Annotated[
    bool, typer.Option("--stopped", help="Confirm that an unreachable node does not run.")
]
ForceOption = Annotated[
    bool,
    typer.Option(
        "--force",
        help="Give up any newer configuration that unreachable nodes hold, which suspends "
        "the tokens, and any readings that only a silent node to remove holds.",
    ),
]


def print_start_commands(directory: Path, nodes: Iterable[NodeInfo]) -> None:
    typer.echo("Copy each node's directory to its host, and run it there:")
    for node in nodes:
        typer.echo(f"  {node.host}: rokstad node {directory / node.name}")


def print_zone_risks(configuration: Configuration) -> None:
    from rokstad.configuration.zones import describe_layout_risks

    for risk in describe_layout_risks(configuration):
        typer.echo(f"warning: {format_cell(risk)}", err=True)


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
    from rokstad.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        added = administrator.add_nodes(nodes, split_list(hosts), split_list(zones), base_port)
        print_zone_risks(administrator.fetch_configuration())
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

    with _open_administrator(directory) as administrator:
        if cancel:
            administrator.execute_command(CancelDrain(name), is_forced=force)
            typer.echo(f"{name} is active.")
        else:
            _print_drain_progress(
                administrator, name, administrator.drain_node(name, is_forced=force)
            )


@contextmanager
def _open_administrator(directory: Path) -> Iterator["Administrator"]:
    """Finally print the suspension, if --force has begun an incarnation."""
    from rokstad.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        try:
            yield administrator
        finally:
            if administrator.new_token_name:
                print_suspension(directory, administrator.new_token_name)


def _monitor_progress(
    administrator: "Administrator", name: str, states: Iterable[object]
) -> Iterator[object]:
    """Yield each change in `states`. While there is none, print what delays the drain of `name`."""
    previous_state, previous_remedy, deadline = None, None, 0.0
    for state in states:
        if state != previous_state:
            previous_state, deadline = state, time.monotonic() + _DIAGNOSIS_SECONDS
            yield state
        elif time.monotonic() > deadline:
            remedy = administrator.describe_drain_delay(name)
            if remedy and remedy != previous_remedy:
                typer.echo(remedy, err=True)
            previous_remedy, deadline = remedy, time.monotonic() + _DIAGNOSIS_SECONDS


def _print_drain_progress(
    administrator: "Administrator", name: str, remaining_counts: Iterable[int]
) -> None:
    for index, remaining_count in enumerate(
        _monitor_progress(administrator, name, remaining_counts)
    ):
        if not index:
            print_zone_risks(administrator.fetch_configuration())
        typer.echo(f"Draining {name}: {remaining_count} left to move", err=True)
    typer.echo(f"{name} is drained.")


def remove_node(
    directory: DirectoryArgument,
    name: NodeArgument,
    force: ForceOption = False,
    stopped: StoppedOption = False,
) -> None:
    """Drain a node, alive or dead, and then remove it."""
    with _open_administrator(directory) as administrator:
        _drain_and_remove(administrator, directory, name, is_forced=force, is_stopped=stopped)
    _print_consumer_instruction(directory)


def remove_zone(
    directory: DirectoryArgument,
    zone: Annotated[str, typer.Argument(metavar="ZONE", help="A name given with --zones.")],
    force: ForceOption = False,
    stopped: StoppedOption = False,
) -> None:
    """Give up a zone: rebuild its replicas in the other zones, and remove all its nodes."""
    from rokstad.configuration.node_changes import list_zone_nodes
    from rokstad.configuration.node_commands import DrainZone

    with _open_administrator(directory) as administrator:
        configuration = administrator.execute_command(DrainZone(zone, force), is_forced=force)
        for name in list_zone_nodes(configuration, zone):
            _drain_and_remove(administrator, directory, name, is_forced=force, is_stopped=stopped)
    _print_consumer_instruction(directory)


def _drain_and_remove(
    administrator: "Administrator", directory: Path, name: str, *, is_forced: bool, is_stopped: bool
) -> None:
    if name not in administrator.fetch_configuration().removed_nodes:
        counts = administrator.drain_node(name, is_removal=True, is_forced=is_forced)
        _print_drain_progress(administrator, name, counts)
    serial_numbers = administrator.remove_node(name)
    typer.echo(f"{name} is removed.")
    if not administrator.stop_removed_node(name, is_stopped=is_stopped):
        typer.echo(
            f"warning: {name} may still run and accept its tokens, so their revocations stay "
            f"incomplete; stop it, and run `rokstad cluster remove-node {directory} {name} "
            "--stopped`",
            err=True,
        )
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
    with _open_administrator(directory) as administrator:
        added = administrator.add_successor(name, host, base_port, is_forced=force)
        print_start_commands(directory, [added])
        for _ in _monitor_progress(administrator, name, administrator.poll_join(added.name)):
            typer.echo(f"Waiting for {added.name} to start", err=True)
    remove_node(directory, name, force)
