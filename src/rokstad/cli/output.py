"""Printing of tables and JSON."""

import json
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import typer
from rich.cells import cell_len, set_cell_size


def print_json(value: object) -> None:
    """Print `value` as indented JSON."""
    typer.echo(json.dumps(value, indent=2))


def print_table(titles: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    """Print `rows` in aligned columns."""
    texts = [list(map(format_cell, row)) for row in (titles, *rows)]
    # Rich's tables take about a millisecond per row, and fold the ids that users copy.
    widths = [max(map(cell_len, column)) for column in zip(*texts, strict=True)]
    typer.echo("\n".join("  ".join(map(set_cell_size, row, widths)).rstrip() for row in texts))


def print_named_settings(items: Iterable[Mapping[str, Any]]) -> None:
    """Print the name, the type and the other fields of each rule or channel."""

    def format_fields(item: Mapping[str, Any]) -> str:
        return " ".join(
            f"{key}={json.dumps(value, ensure_ascii=False)}"
            for key, value in item.items()
            if key not in ("name", "type", "ca_certificate") and value not in (None, [])
        )

    rows = ((item["name"], item["type"], format_fields(item)) for item in items)
    print_table(["Name", "Type", "Settings"], rows)


def format_cell(cell: object) -> str:
    """Return `cell` as text, with terminal control sequences escaped."""
    text = "" if cell is None else str(cell)
    return text if text.isprintable() else repr(text)
