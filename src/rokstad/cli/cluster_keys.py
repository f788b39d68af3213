"""The commands that replace keys and certificates. docs/security.md has the procedures."""

from typing import Annotated

import msgspec
import typer

from rokstad.cli.cluster_options import DirectoryArgument
from rokstad.cli.cluster_sensors import create_author
from rokstad.errors import InvalidInputError

_ForceOption = Annotated[
    bool, typer.Option("--force", help="Continue although a node has not confirmed its files.")
]
_COPY_INSTRUCTION = "Copy each directory's .pem files to its host. No process needs a restart."


def create_admin_token(
    directory: DirectoryArgument,
    name: Annotated[str, typer.Argument(help="A new name, other than that of the lost token.")],
    save: Annotated[
        bool, typer.Option("--save", help="Write it to DIR/client.toml, instead of printing it.")
    ] = False,
) -> None:
    """Create an admin token with the certificate in DIR/admin, and print its secret."""
    from rokstad.admin.administrator import Administrator
    from rokstad.admin.directory import ClusterDirectory
    from rokstad.alarms.rules import Name
    from rokstad.configuration.model import Role, Token, generate_token_secret, hash_token
    from rokstad.configuration.token_commands import CreateToken

    try:
        msgspec.convert(name, Name)
    except (msgspec.ValidationError, UnicodeError):
        raise InvalidInputError(
            f"name must be 1 to 64 ASCII letters, digits and _.@-, beginning with a letter or "
            f"digit, got {name[:80]!r}"
        ) from None
    secret, author = generate_token_secret(), create_author("")
    token = Token(name, Role.ADMIN, author.recorded_at, author.user)
    with Administrator(directory) as administrator:
        configuration = administrator.execute_command(CreateToken(hash_token(secret), token))
    if save:
        with (cluster_directory := ClusterDirectory(directory)).hold_lock():
            cluster_directory.write_addresses(configuration, secret)
    typer.echo(f"{directory / 'client.toml'} has the new admin token {name}." if save else secret)


def renew_certificates(directory: DirectoryArgument) -> None:
    """Write new TLS keys and certificates, under the same authorities."""
    from rokstad.admin.directory import ClusterDirectory

    cluster_directory = ClusterDirectory(directory)
    with cluster_directory.hold_lock():
        cluster_directory.renew_certificates(cluster_directory.read_nodes())
    typer.echo(_COPY_INSTRUCTION)


def rotate_authorities(directory: DirectoryArgument, force: _ForceOption = False) -> None:
    """Take the next of three steps after which no old TLS key is accepted."""
    from rokstad.admin.administrator import Administrator
    from rokstad.admin.directory import ClusterDirectory, RotationStep

    def print_step(step: RotationStep) -> None:
        typer.echo(f"Step {list(RotationStep).index(step) + 1} of 3: {step.value}.")
        typer.echo(_COPY_INSTRUCTION)
        if step is not RotationStep.RETIRED:
            typer.echo("Once nodes, gateways and consumers have them, run this command again.")

    cluster_directory = ClusterDirectory(directory)
    with cluster_directory.hold_lock():
        if not (force or cluster_directory.find_unfinished_step()):
            with Administrator(directory) as administrator:
                administrator.confirm_certificates()
        cluster_directory.rotate_authorities(cluster_directory.read_nodes(), print_step)


def rotate_link_key(
    directory: DirectoryArgument,
    link: Annotated[str, typer.Argument(help="The id of the link.")],
    force: _ForceOption = False,
) -> None:
    """Replace a link's keys. Its sensors buffer until they are given their new keys."""
    from rokstad.admin.administrator import Administrator

    with Administrator(directory) as administrator:
        administrator.rotate_link_key(link, is_forced=force)
    typer.echo(f"Link {link} has new keys. Provision its gateway and its sensors again.")


def rotate_radio_key(directory: DirectoryArgument) -> None:
    """Add a radio key, from which each later rotate-link-key derives the link's keys."""
    from rokstad.admin.directory import ClusterDirectory

    cluster_directory = ClusterDirectory(directory)
    with cluster_directory.hold_lock():
        cluster_directory.add_radio_key(cluster_directory.read_nodes())
    typer.echo("Copy each node's radio.key to its host, and restart the nodes one at a time.")
    typer.echo("Then run rotate-link-key for each link, and renew the offline copy of DIR.")
