"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from rokstad.errors import InvalidInputError

ClusterOption = Annotated[
    Path,
    typer.Option(
        "--cluster",
        metavar="DIR",
        envvar="ROKSTAD_CLUSTER",
        help="The directory that `rokstad cluster init` wrote.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
CaFileOption = Annotated[
    Path | None, typer.Option(help="A PEM certificate to trust instead of the system's CAs.")
]
PasswordFileOption = Annotated[Path | None, typer.Option(help="A file that holds the password.")]
SelectorOption = Annotated[list[str] | None, typer.Option(metavar="ID", help="Repeatable.")]
SensorsArgument = Annotated[list[str], typer.Argument(metavar="SENSOR_ID...")]
ReasonOption = Annotated[str, typer.Option(help="Logged with the change.", show_default=False)]
AttributeOption = Annotated[
    list[str] | None,
    typer.Option(metavar="NAME=VALUE", help="Repeatable. An empty value removes the attribute."),
]


def parse_attributes(assignments: list[str] | None) -> dict[str, str | None]:
    """Return the values of an `AttributeOption` by name."""
    attributes: dict[str, str | None] = {}
    for assignment in assignments or ():
        name, separator, value = assignment.partition("=")
        if not separator:
            raise InvalidInputError(f"--attribute must be NAME=VALUE, got {assignment[:60]!r}")
        attributes[name.strip()] = value.strip()
    return attributes
