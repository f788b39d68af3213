"""The backup and restore commands."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rokstad.cli.progress import create_progress
from rokstad.cli.recovery import (
    SUSPENSION_NOTICE,
    KeepTokenOption,
    NodeDirectoryArgument,
    describe_last_change,
)
from rokstad.errors import RokstadError

if TYPE_CHECKING:
    from rokstad.storage.backup import MergeReport


def back_up_node(
    node_directory: NodeDirectoryArgument,
    output: Annotated[
        Path,
        typer.Option(
            metavar="BACKUP", file_okay=False, help="A new directory or an earlier backup."
        ),
    ],
    verify: Annotated[
        bool, typer.Option("--verify", help="Also check the files that BACKUP already has.")
    ] = False,
) -> None:
    """Add the data of a node, which may be running, to BACKUP."""
    from rokstad.admin.backup import create_backup

    _validate_report(
        _run_merge(partial(create_backup, node_directory, output, verify=verify), output)
    )


def restore_node(
    backup_directory: Annotated[Path, typer.Argument(metavar="BACKUP")],
    node_directory: NodeDirectoryArgument,
    keep_token: KeepTokenOption = False,
) -> None:
    """Add the data in BACKUP to a stopped node. The node's newer data is kept."""
    from rokstad.admin.backup import restore_backup
    from rokstad.configuration.local_copy import DiskState
    from rokstad.context.settings import load_settings
    from rokstad.node.control.configuration_store import NodeConfigurationStore

    restore = partial(restore_backup, backup_directory, node_directory, keeps_token=keep_token)
    report = _run_merge(restore, backup_directory)
    files = NodeConfigurationStore(load_settings(node_directory))
    if files.read_disk_state() is DiskState.RESTORED:
        change_time = describe_last_change(files.load_configuration())
        typer.echo(
            "Start the node. If half of the nodes still have their disks, it only catches up.\n"
            "Otherwise the cluster begins a new incarnation once all nodes run:\n"
            f"  The settings were last changed at {change_time}. "
            "Repeat the changes after the latest such time of any node"
            f"{', and any that are listed below' if report.damage else ''}.\n"
            f"  {SUSPENSION_NOTICE}"
        )
        if not keep_token:
            typer.echo("  First run `rokstad cluster create-admin-token DIR NAME --save`.")
    else:
        typer.echo("The node keeps its own settings.")
    _validate_report(report)


def _format_report(report: "MergeReport") -> str:
    return (
        f"Copied {report.segment_count:,} segments ({report.byte_count:,} bytes) "
        f"and {report.log_entry_count:,} log entries"
    )


def _run_merge(
    merge: Callable[[Callable[["MergeReport"], None]], "MergeReport"], backup_directory: Path
) -> "MergeReport":
    from rokstad.node.backup_records import list_superseded_backups

    with create_progress() as progress:
        task = progress.add_task("Reading", total=None)
        report = merge(lambda report: progress.update(task, description=_format_report(report)))
    typer.echo(_format_report(report))
    for directory in list_superseded_backups(backup_directory):
        typer.echo(f"{directory} is a separate backup, of a history that a restore has replaced")
    return report


def _validate_report(report: "MergeReport") -> None:
    if report.damage:
        raise RokstadError(
            "\n  ".join(["these parts are damaged or were skipped:", *report.damage])
        )
