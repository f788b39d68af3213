"""The commands that back up a whole cluster, check the backup and restore it."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.cli.progress import create_progress
from rokstad.cli.recovery import KeepTokenOption, describe_last_change, print_suspension
from rokstad.errors import RokstadError

if TYPE_CHECKING:
    from rokstad.admin.cluster_backup.repository import Snapshot
    from rokstad.configuration.model import Configuration

LocationArgument = Annotated[
    str, typer.Argument(metavar="BACKUP", help="A directory, or s3://BUCKET/PREFIX.")
]
SnapshotOption = Annotated[
    int | None, typer.Option(metavar="NUMBER", help="The snapshot.", show_default="the newest")
]


def back_up_cluster(
    directory: DirectoryArgument,
    location: LocationArgument,
    verify: Annotated[
        bool,
        typer.Option("--verify", help="Read the previous snapshot, and replace what is damaged."),
    ] = False,
    keep: Annotated[
        int | None,
        typer.Option(
            metavar="COUNT", min=1, help="Delete all but the newest snapshots.", show_default="all"
        ),
    ] = None,
) -> None:
    """Add a snapshot of the running cluster to BACKUP. Only what is new is copied."""
    from rokstad.admin.cluster_backup import backup

    with _show_progress() as report_progress:
        result = backup.back_up_cluster(
            directory, location, report_progress, verifies=verify, kept_count=keep
        )
    deletion = f", and deleted {result.deleted_bytes:,}" if result.deleted_bytes else ""
    typer.echo(
        f"Snapshot {result.number} has {result.link_count:,} link(s). "
        f"Wrote {result.written_bytes:,} bytes{deletion}."
    )
    _raise_problems("the snapshot is incomplete:", result.problems)


def verify_backup(location: LocationArgument, snapshot: SnapshotOption = None) -> None:
    """Read and check every byte of a snapshot. This needs no cluster and no key."""
    from rokstad.admin.cluster_backup import verification

    with _show_progress() as report_progress:
        number, saved, result = verification.verify_backup(location, snapshot, report_progress)
    typer.echo(
        f"Snapshot {number}, of {_format_start(saved)}, has {len(saved.links):,} link(s). "
        f"Checked {result.downloader.byte_count:,} bytes of readings."
    )
    _raise_problems(
        "the snapshot is damaged or incomplete; run `rokstad cluster backup` with --verify:",
        [*saved.problems, *result.damage.values()],
    )


def restore_cluster(
    directory: DirectoryArgument,
    location: LocationArgument,
    snapshot: SnapshotOption = None,
    radio_key: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="The backed-up cluster's radio.key, if DIR is a new one."
        ),
    ] = None,
    keep_token: KeepTokenOption = False,
) -> None:
    """Restore BACKUP to the stopped, empty nodes of DIR, wait for them, and send the history.

    Collection resumes when the nodes start. After an interruption, run the command again.
    """
    from rokstad.admin.cluster_backup import restore

    def print_instructions(
        saved: "Snapshot", configuration: "Configuration", names: list[str]
    ) -> None:
        if names:
            typer.echo(
                f"Prepared {', '.join(names)} with the snapshot of {_format_start(saved)}.\n"
                f"Repeat the changes of settings after {describe_last_change(configuration)}, "
                "and the loads, manual readings and corrections since the snapshot."
            )
        typer.echo(
            f"Copy each directory {directory}/node-NN to its host, and start all nodes. "
            "Waiting for them."
        )

    def print_start(token_name: str | None) -> None:
        print_suspension(directory, token_name)
        typer.echo("The cluster collects. Sending the history, newest first.")

    def print_silence(names: list[str]) -> None:
        typer.echo(
            f"No answer from {', '.join(names)}, which can stop the restore. Start each, or give "
            f"it up with `rokstad cluster recover {directory}`."
        )

    options = restore.RestoreOptions(snapshot, radio_key, keep_token)
    with _show_progress() as report_progress:
        report = restore.RestoreReport(
            print_instructions, print_start, report_progress, print_silence
        )
        restore.restore_cluster(directory, location, options, report)
    typer.echo(f"Sent {report.byte_count:,} bytes. A majority of each link's replicas has them.")
    _raise_problems("these parts were not restored:", report.problems)


@contextmanager
def _show_progress() -> Iterator[Callable[[str], None]]:
    with create_progress() as progress:
        task = progress.add_task("Reading", total=None)
        yield lambda text: progress.update(task, description=text)


def _format_start(snapshot: "Snapshot") -> str:
    from rokstad.protocol.seconds import format_time

    return format_time(int(snapshot.started_at))


def _raise_problems(heading: str, problems: Iterable[str]) -> None:
    if problems := list(problems):
        raise RokstadError("\n  ".join([heading, *problems]))
