"""The token commands."""

import re
from datetime import UTC, datetime, timedelta
from typing import Annotated, Any

import typer

from rokstad.cli.api_calls import call_api
from rokstad.cli.options import ClusterOption, JsonOption
from rokstad.cli.output import print_json, print_table

_TOKEN_TITLES = ("Name", "Role", "Dams", "Expires")
_UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}

token_app = typer.Typer(help="Create, list, revoke and reinstate API tokens.", no_args_is_help=True)


@token_app.command("create")
def create_token(
    name: Annotated[str, typer.Argument(help="The holder, as the alarm log will name them.")],
    cluster: ClusterOption,
    role: Annotated[str, typer.Option(help="viewer, recorder, operator or admin.")] = "viewer",
    dams: Annotated[
        list[str] | None,
        typer.Option("--dam", help="Limit it to this dam. Repeatable.", show_default="all"),
    ] = None,
    expires: Annotated[
        str | None,
        typer.Option(
            metavar="WHEN", help="A time, or a duration such as 90d or 12h.", show_default="never"
        ),
    ] = None,
) -> None:
    """Create a token and print its secret, which cannot be shown again."""
    body = {
        "name": name,
        "role": role,
        "dams": dams or None,
        "expires_at": _resolve_expiry(expires),
    }
    typer.echo(call_api(cluster, "POST", "tokens", body=body)["token"])


@token_app.command("list")
def list_tokens(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List the tokens, and the revocations that are incomplete."""
    result = call_api(cluster, "GET", "tokens")
    if as_json:
        return print_json(result)
    rows = (
        (
            *_list_token_cells(token),
            next((each for each in ("expired", "suspended") if token[f"is_{each}"]), "valid"),
            token["created_at"],
            token["created_by"],
        )
        for token in result["tokens"]
    )
    print_table([*_TOKEN_TITLES, "State", "Created", "By"], rows)
    for revocation in result["incomplete_revocations"]:
        typer.echo(_describe_revocation(revocation))


@token_app.command("log")
def list_token_events(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """Show who created and revoked which token, newest first."""
    result = call_api(cluster, "GET", "tokens", "events")
    if as_json:
        return print_json(result)
    rows = (
        (event["time"], event["user"], event["type"], *_list_token_cells(event["token"]))
        for event in result["events"]
    )
    print_table(["Time", "User", "Event", *_TOKEN_TITLES], rows)


@token_app.command("revoke")
def revoke_token(name: str, cluster: ClusterOption) -> None:
    """Revoke a token, which also ends its streams and dashboard sessions."""
    revocation = call_api(cluster, "DELETE", "tokens", name)
    typer.echo(f"Revoked token {name} on {'a majority of the' if revocation else 'all'} nodes.")
    if revocation:
        typer.echo(_describe_revocation(revocation))


@token_app.command("reinstate")
def reinstate_tokens(
    names: Annotated[list[str], typer.Argument(metavar="NAME...")], cluster: ClusterOption
) -> None:
    """Make tokens valid again after a restore or a recovery. Omit any that had been revoked."""
    for name in names:
        call_api(cluster, "POST", "tokens", name, "reinstatement")
        typer.echo(f"Reinstated token {name}.")


def _resolve_expiry(text: str | None) -> str | None:
    """Return the end of a duration from now. The API validates any other text as a time."""
    if match := re.fullmatch(r"([0-9]{1,6})([smhd])", text or ""):
        duration = timedelta(seconds=int(match[1]) * _UNIT_SECONDS[match[2]])
        return (datetime.now(UTC) + duration).isoformat()
    return text


def _list_token_cells(token: dict[str, Any]) -> list[str]:
    return [
        token["name"],
        token["role"],
        ",".join(token["dams"] or ["all"]),
        token["expires_at"] or "never",
    ]


def _describe_revocation(revocation: dict[str, Any]) -> str:
    from rokstad.configuration.revocations import describe_revocation

    return describe_revocation("token", revocation["name"], revocation["unconfirmed_nodes"])
