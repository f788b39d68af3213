"""The notification channel commands."""

from pathlib import Path
from typing import Annotated

import typer

from rokstad.cli.api_calls import call_api, read_option_file
from rokstad.cli.options import CaFileOption, ClusterOption, JsonOption, PasswordFileOption
from rokstad.cli.output import print_json, print_named_settings

channel_app = typer.Typer(help="Send alarms by webhook and email.", no_args_is_help=True)

_MinSeverity = Annotated[str, typer.Option(help="advisory, warning or critical.")]
_ReminderSeconds = Annotated[
    int | None,
    typer.Option(
        help="Between reminders of unacknowledged critical alarms; 0 for none.", show_default="900"
    ),
]
_Dams = Annotated[list[str] | None, typer.Option("--dam", help="Repeatable.", show_default="all")]


@channel_app.command("list")
def list_channels(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List the channels, without their credentials."""
    result = call_api(cluster, "GET", "alarms", "channels")
    if as_json:
        return print_json(result)
    print_named_settings(result["channels"])


@channel_app.command("webhook")
def set_webhook(
    name: str,
    url: str,
    cluster: ClusterOption,
    secret_file: Annotated[
        Path | None, typer.Option(help="A file that holds the key of the HMAC signature.")
    ] = None,
    ca_file: CaFileOption = None,
    min_severity: _MinSeverity = "advisory",
    dams: _Dams = None,
    reminder_seconds: _ReminderSeconds = None,
) -> None:
    """Create or replace a channel that POSTs JSON to URL."""
    fields = {"type": "webhook", "name": name, "url": url, "secret": read_option_file(secret_file)}
    _set_channel(
        cluster,
        ca_file,
        min_severity=min_severity,
        dams=dams,
        reminder_seconds=reminder_seconds,
        **fields,
    )


@channel_app.command("email")
def set_email(
    name: str,
    cluster: ClusterOption,
    host: Annotated[str, typer.Option(help="The SMTP server.")],
    sender: Annotated[str, typer.Option("--from", metavar="ADDRESS")],
    recipients: Annotated[list[str], typer.Option("--to", metavar="ADDRESS", help="Repeatable.")],
    port: int = 587,
    security: Annotated[str, typer.Option(help="starttls, tls or none.")] = "starttls",
    username: str | None = None,
    password_file: PasswordFileOption = None,
    ca_file: CaFileOption = None,
    min_severity: _MinSeverity = "advisory",
    dams: _Dams = None,
    reminder_seconds: _ReminderSeconds = None,
    digest_seconds: Annotated[
        int | None,
        typer.Option(help="Interval between emails in a flood; 0 for none.", show_default="300"),
    ] = None,
) -> None:
    """Create or replace a channel that sends email."""
    _set_channel(
        cluster,
        ca_file,
        type="email",
        name=name,
        host=host,
        port=port,
        security=security,
        username=username,
        password=read_option_file(password_file),
        sender=sender,
        recipients=recipients,
        digest_seconds=digest_seconds,
        min_severity=min_severity,
        dams=dams,
        reminder_seconds=reminder_seconds,
    )


@channel_app.command("test")
def send_test_notification(name: str, cluster: ClusterOption) -> None:
    """Send a test notification from one node."""
    call_api(cluster, "POST", "alarms", "channels", name, "test")
    typer.echo(f"Channel {name} accepted the test notification")


@channel_app.command("delete")
def delete_channel(name: str, cluster: ClusterOption) -> None:
    """Delete a channel and discard its unsent events."""
    call_api(cluster, "DELETE", "alarms", "channels", name)
    typer.echo(f"Deleted channel {name}")


def _set_channel(cluster: Path, ca_file: Path | None, /, **fields: object) -> None:
    body = fields | {"ca_certificate": read_option_file(ca_file)}
    print_named_settings([call_api(cluster, "POST", "alarms", "channels", body=body)])
