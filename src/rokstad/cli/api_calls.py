"""Requests of the commands that wrap one API route."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any
from urllib.parse import quote

from rokstad.errors import InvalidInputError

_MAX_FILE_CHARACTERS = 10_000


def call_api(
    cluster: Path,
    method: str,
    *segments: str,
    params: Mapping[str, Any] | None = None,
    body: Mapping[str, Any] | list[Any] | None = None,
) -> Any:
    """Request /api/v1/SEGMENTS, and return the body, decoded if it is JSON. None is not sent."""
    from rokstad.client import Client

    if invalid := [segment for segment in segments if not segment.strip(".") or "/" in segment]:
        raise InvalidInputError(
            f"name must consist of letters, digits and _.@-, got {invalid[0]!r}"
        )
    path = "/api/v1/" + "/".join(map(quote, segments))
    with Client.from_directory(cluster) as client:
        if method == "POST":
            # A failed POST is not repeated, so a read first selects a node that can execute it.
            needs_etcd = segments[-1] not in ("acknowledgements", "shelves", "acceptances")
            client.send_request("GET", "/readyz" if needs_etcd else "/api/v1/session")
        response = client.send_request(
            method,
            path,
            params=_drop_none(params),
            json=body if isinstance(body, list) else _drop_none(body),
        )
    is_json = response.headers.get("Content-Type") == "application/json"
    return response.json() if is_json and response.content else response.content or None


def read_option_file(path: Path | None) -> str | None:
    """Return the text of a file with a secret or a certificate, without its final newline."""
    if path is None:
        return None
    with path.open(encoding="utf-8", errors="replace") as file:
        return file.read(_MAX_FILE_CHARACTERS + 1).rstrip("\r\n")


def _drop_none(fields: Mapping[str, Any] | None) -> dict[str, Any] | None:
    return {key: value for key, value in fields.items() if value is not None} if fields else None
