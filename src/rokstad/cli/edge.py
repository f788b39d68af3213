"""The edge command, and the cluster commands that end the wait for an edge collector."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.cli.cluster_sensors import create_author
from rokstad.cli.devices import parse_address
from rokstad.cli.output import format_cell

_NameArgument = Annotated[str, typer.Argument(help="The name of the edge collector.")]
_ReasonOption = Annotated[str, typer.Option(help="Recorded with the command.")]


def start_edge(
    file: Annotated[Path, typer.Argument(help="The edge.toml from `rokstad provision --edge`.")],
    listen: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="TCP address for the dam's gateways.")
    ] = "127.0.0.1:8398",
    api: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="HTTPS address of the latest values.")
    ] = "127.0.0.1:8397",
    spool: Annotated[
        Path | None, typer.Option(dir_okay=False, show_default="spool.sqlite beside FILE")
    ] = None,
    webhook: Annotated[
        str | None,
        typer.Option(
            metavar="URL", envvar="ROKSTAD_WEBHOOK", help="Gets LL and HH crossings in an outage."
        ),
    ] = None,
    trust_clock: Annotated[
        bool,
        typer.Option(
            "--trust-clock", help="The system clock has a reference that the kernel is not told of."
        ),
    ] = False,
) -> None:
    """Collect a dam's links while they have no owner, and upload later. Runs until a signal."""
    from rokstad.edge.process import SPOOL_FILE, EdgeOptions, EdgeProcess
    from rokstad.kernel_loading import compile_kernels
    from rokstad.node.logs import configure_logging
    from rokstad.processes import run_until_signal

    options = EdgeOptions(
        path=file,
        spool_path=spool or file.with_name(SPOOL_FILE),
        gateway_address=parse_address("--listen", listen),
        api_address=parse_address("--api", api),
        webhook_url=webhook,
        webhook_secret=os.environ.get("ROKSTAD_WEBHOOK_SECRET") or None,
        trusts_clock=trust_clock,
    )
    process = EdgeProcess(options)
    configure_logging()
    with suppress(KeyboardInterrupt):
        # A takeover must not wait for the compiler.
        compile_kernels()
        run_until_signal(process.run())


def abandon_spool(
    directory: DirectoryArgument, name: _NameArgument, reason: _ReasonOption = ""
) -> None:
    """Stop waiting for a dead edge collector: what its sensors have overwritten becomes lost."""
    from rokstad.admin.administrator import Administrator
    from rokstad.configuration.edges import AbandonSpool

    with Administrator(directory) as administrator:
        administrator.execute_command(AbandonSpool(name, create_author(reason)))
    typer.echo(f"Streams no longer wait for {format_cell(name)}. If it returns, its spool is kept.")


def revoke_edge(
    directory: DirectoryArgument,
    name: _NameArgument,
    reason: _ReasonOption = "",
    keep_keys: Annotated[
        bool, typer.Option("--keep-keys", help="Rotate no key, since its disk has been erased.")
    ] = False,
) -> None:
    """Refuse an edge collector for good, give up its spool, and rotate the keys of its links."""
    from rokstad.admin.administrator import Administrator
    from rokstad.configuration.edges import RevokeEdge, read_edges

    with Administrator(directory) as administrator:
        links = read_edges(administrator.fetch_configuration()).get_edge(name).links
        administrator.execute_command(RevokeEdge(name, create_author(reason), keep_keys))
    typer.echo(f"{format_cell(name)} is revoked.")
    if not keep_keys:
        listing = ", ".join(map(format_cell, links))
        typer.echo(f"Provision the gateways and sensors of these links again: {listing}")


def reinstate_edge(
    directory: DirectoryArgument,
    names: Annotated[list[str], typer.Argument(help="Edge collectors that had not been revoked.")],
    reason: _ReasonOption = "",
) -> None:
    """Accept edge collectors again, after a restore or a forced recovery has suspended them."""
    from rokstad.admin.administrator import Administrator
    from rokstad.configuration.edges import ReinstateEdge

    with Administrator(directory) as administrator:
        for name in names:
            administrator.execute_command(ReinstateEdge(name, create_author(reason)))
            typer.echo(f"{format_cell(name)} is reinstated.")
