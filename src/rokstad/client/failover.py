"""HTTP requests to whichever node answers."""

import contextlib
import copy
import io
import random
import re
import ssl
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import httpx

from rokstad.client.probes import NodeProber
from rokstad.client.transport import Transport
from rokstad.errors import ConflictError, InvalidInputError, UnavailableError
from rokstad.net.tls import ReloadingContext

_Item = TypeVar("_Item")

_CONNECT_TIMEOUT_SECONDS = 3.0
_MAX_UNWATCHED_SECONDS = 5.0
_RETRY_DELAY_SECONDS = 0.5
# A refusal can take a node 10 s, and asking all nodes of a large cluster would take minutes.
_MAX_REFUSAL_COUNT = 3


class NodePool:
    """Connections to the nodes. Requests stay with one node until it fails."""

    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | Path | None, retry_seconds: float
    ) -> None:
        if not urls or not all(url.startswith("https://") for url in urls):
            raise InvalidInputError(f"urls must be a list of https:// URLs, got {urls!r}")
        if not re.fullmatch(r"[!-~]+", token):
            raise InvalidInputError("token must be printable ASCII with no spaces")
        try:
            paths = [] if ca_file is None else [Path(ca_file)]
            context = ReloadingContext(lambda: ssl.create_default_context(cafile=ca_file), paths)
        except OSError as error:
            raise InvalidInputError(f"ca_file {str(ca_file)!r} cannot be loaded: {error}") from None
        self._urls = [url.rstrip("/") for url in urls]
        # A random first node spreads consumers over the cluster.
        self._index = random.randrange(len(urls))
        self._retry_seconds = retry_seconds
        # Nodes are reached directly, whatever proxy the environment names for the internet.
        self._http = httpx.Client(
            transport=Transport(context),
            headers={"Authorization": f"Bearer {token}"},
            trust_env=False,
        )
        self._prober = NodeProber(self._http, self._urls)

    def close(self) -> None:
        self._http.close()

    def create_sibling(self, offset: int) -> "NodePool":
        """Return a pool that shares these connections, and begins `offset` nodes further on."""
        sibling = copy.copy(self)
        sibling._index = (self._index + offset) % len(self._urls)
        return sibling

    def iterate_response(
        self,
        method: str,
        path: str,
        parse_response: Callable[[httpx.Response], Iterator[_Item]],
        *,
        timeout_seconds: float,
        is_idempotent: bool = True,
        is_change: bool = False,
        **arguments: Any,
    ) -> Generator[_Item, None, None]:
        """Yield the items of a response, sending the request to the next node after a failure.

        `arguments` are encoded anew for each attempt, so the caller resumes after an item by
        updating them in place. Raises UnavailableError when there was no item for `retry_seconds`,
        and every node has failed or several have refused, or when the repetition of a change is
        invalid, since an earlier copy can still apply.
        """
        timeout = httpx.Timeout(timeout_seconds, connect=_CONNECT_TIMEOUT_SECONDS)
        failure_count, refusal_count, deadline, message = 0, 0, 0.0, ""
        was_sent = False
        # A change waits for its answer, and a shorter timeout needs no probes.
        is_watched = is_idempotent and not is_change and timeout_seconds > _MAX_UNWATCHED_SECONDS
        while True:
            index = self._index
            url = self._urls[index]
            successors: list[int] = []
            extensions = self._prober.build_extensions(index)
            try:
                with (
                    self._prober.watch_node(index, successors)
                    if is_watched
                    else contextlib.nullcontext(),
                    self._http.stream(
                        method, url + path, timeout=timeout, extensions=extensions, **arguments
                    ) as response,
                ):
                    _raise_for_status(response)
                    for item in parse_response(response):
                        failure_count = refusal_count = 0
                        yield item
                    return
            except httpx.InvalidURL as error:
                raise InvalidInputError(f"invalid request to {url}{path}: {error}") from None
            except InvalidInputError as error:
                if is_change and was_sent:
                    raise UnavailableError(
                        f"{url}: {error}; an earlier attempt had no answer, and may take effect"
                    ) from error
                raise
            except (httpx.TransportError, UnavailableError) as error:
                self._index = successors[0] if successors else (index + 1) % len(self._urls)
                refusal_count += isinstance(error, UnavailableError)
                # A node's own explanation says more than another node's refused connection.
                if failure_count == 0 or isinstance(error, UnavailableError):
                    message = f"{url}: {str(error) or type(error).__name__}"
                was_sent |= not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
                if was_sent and not is_idempotent:
                    raise UnavailableError(
                        f"{url}: {error}; the request may have taken effect"
                    ) from error
                if isinstance(error, httpx.TimeoutException) and not successors:
                    # The next nodes may be in the same site, and would time out one after another.
                    successor = self._prober.find_successor(index)
                    self._index = self._index if successor is None else successor
            if failure_count == 0:
                deadline = time.monotonic() + self._retry_seconds
            failure_count += 1
            is_exhausted = failure_count >= len(self._urls) or refusal_count >= _MAX_REFUSAL_COUNT
            if is_exhausted and time.monotonic() >= deadline:
                raise UnavailableError(f"no node can answer: {message}")
            if failure_count % len(self._urls) == 0:
                time.sleep(_RETRY_DELAY_SECONDS * random.uniform(0.5, 1.5))


class ResponseFile(io.RawIOBase):
    """A response body as the file that Arrow needs: a read is short only at the end."""

    def __init__(self, response: httpx.Response) -> None:
        self._chunks = response.iter_bytes()
        self._remainder = memoryview(b"")

    def readable(self) -> bool:
        return True

    def read(self, size: int = -1) -> bytes:
        parts = []
        while size:
            self._remainder = self._remainder or memoryview(next(self._chunks, b""))
            if not self._remainder:
                break
            part = self._remainder if size < 0 else self._remainder[:size]
            self._remainder = self._remainder[len(part) :]
            parts.append(part)
            size -= len(part)
        return b"".join(parts)


def _raise_for_status(response: httpx.Response) -> None:
    if response.is_success:
        return
    response.read()
    try:
        detail = str(response.json()["detail"])
    except (ValueError, KeyError, TypeError):
        detail = f"HTTP status {response.status_code}"
    if response.is_server_error or response.status_code == httpx.codes.TOO_MANY_REQUESTS:
        raise UnavailableError(detail)
    is_conflict = response.status_code == httpx.codes.CONFLICT
    raise (ConflictError if is_conflict else InvalidInputError)(detail)
