"""The commands that add, list and undo flags and notes."""

from typing import Annotated

import typer

from rokstad.cli.api_calls import call_api
from rokstad.cli.options import ClusterOption, JsonOption, SelectorOption
from rokstad.cli.output import print_json, print_table

annotation_app = typer.Typer(
    no_args_is_help=True, help="Flag readings as invalid, and comment on them."
)

_StartOption = Annotated[str | None, typer.Option(metavar="T", help="RFC 3339, inclusive.")]
_EndOption = Annotated[str | None, typer.Option(metavar="T", help="RFC 3339, exclusive.")]
_NameOption = Annotated[str | None, typer.Option(metavar="ID")]


@annotation_app.command("flag")
def add_flag(
    reason: str, cluster: ClusterOption, sensor: _NameOption, start: _StartOption, end: _EndOption
) -> None:
    """Mark a range of a sensor as invalid, and print the flag's id. No reading is altered."""
    body = {"type": "flag", "sensor": sensor, "start": start, "end": end, "text": reason}
    typer.echo(call_api(cluster, "POST", "annotations", body=body)["id"])


@annotation_app.command("note")
def add_note(
    text: str,
    cluster: ClusterOption,
    start: _StartOption,
    end: _EndOption,
    sensor: _NameOption = None,
    dam: _NameOption = None,
) -> None:
    """Comment on a range of a sensor or of a dam, and print the note's id."""
    body = {"type": "note", "sensor": sensor, "dam": dam, "start": start, "end": end, "text": text}
    typer.echo(call_api(cluster, "POST", "annotations", body=body)["id"])


@annotation_app.command("list")
def list_annotations(
    cluster: ClusterOption,
    sensor: SelectorOption = None,
    dam: SelectorOption = None,
    start: _StartOption = None,
    end: _EndOption = None,
    undone: Annotated[bool, typer.Option("--undone", help="Include undone ones.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Show flags and notes, oldest first."""
    parameters = {"sensor": sensor, "dam": dam, "start": start, "end": end, "undone": undone}
    body = call_api(cluster, "GET", "annotations", params=parameters)
    if as_json:
        print_json(body)
        return
    names = ["id", "type", "dam", "sensor_id", "start", "end", "created_by", "created_at"]
    names += ["undone_by", "undone_at", "text"] if undone else ["text"]
    titles = [name.replace("_", " ").capitalize() for name in names]
    print_table(titles, (map(annotation.get, names) for annotation in body["annotations"]))


@annotation_app.command("undo")
def undo_annotation(
    annotation_id: Annotated[str, typer.Argument(metavar="ID")], cluster: ClusterOption
) -> None:
    """Undo a flag or a note. It stays in the log."""
    call_api(cluster, "DELETE", "annotations", annotation_id)
