"""Replicated sign-outs, which end a browser's sessions on hosts whose cookies it cannot delete.

Hosts share no cookie, so a browser is identified by its token, address and `User-Agent`. A session
has the number of that browser's sign-outs before it began, and ends with the next one.
"""

import asyncio
import hashlib
from functools import partial
from pathlib import Path

import msgspec
import structlog
from fastapi import Request

from rokstad.configuration.model import SIGN_OUTS_KEY
from rokstad.context.documents import Document, DocumentHandle
from rokstad.context.node_context import NodeContext
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.storage.private_files import write_private_file
from rokstad.web.auth.session_cookies import SessionId

# The counts are part of the configuration, which every change sends to every node.
_MAX_BROWSER_COUNT = 5000
_RETRY_SECONDS = 2.0
# A stalled disk must not delay the response that deletes the cookies.
_SAVE_TIMEOUT_SECONDS = 1.0

_logger = structlog.get_logger()


class _SignOutCounts(Document, frozen=True):
    # By browser id, in the order of the latest sign-outs.
    counts: dict[str, int] = msgspec.field(default_factory=dict)


class SignOuts:
    """One node's access to the sign-outs of all browsers."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._document = DocumentHandle(context, SIGN_OUTS_KEY, _SignOutCounts)
        self._uncommitted_counts: dict[str, int] = {}
        self._commit_task: asyncio.Task[None] | None = None
        self._save_task: asyncio.Task[None] | None = None

    def create_session_id(self, request: Request, secret: str) -> SessionId:
        """Return the id of a session that `request` begins with the token `secret`."""
        fields = secret, request.client and request.client.host, request.headers.get("User-Agent")
        browser_id = hashlib.blake2s(msgspec.msgpack.encode(fields), digest_size=8).hexdigest()
        return SessionId(browser_id, self._get_count(browser_id))

    def is_signed_out(self, session_id: SessionId) -> bool:
        return session_id.sign_out_count < self._get_count(session_id.browser_id)

    async def record_sign_out(self, session_id: SessionId) -> None:
        """Commit the sign-out in the background, as soon as a majority of the nodes responds."""
        if not self.is_signed_out(session_id):
            self._uncommitted_counts[session_id.browser_id] = session_id.sign_out_count + 1
            self._start_commit()
            await self._save_counts()

    def resume_commit(self) -> None:
        """Commit the sign-outs that were uncommitted when the node last stopped."""
        try:
            saved = msgspec.msgpack.decode(self._get_path().read_bytes(), type=_SignOutCounts)
        except FileNotFoundError:
            return
        except (OSError, msgspec.DecodeError, UnicodeError) as error:
            _logger.error("sign_out_not_saved", error=str(error))
            return
        self._uncommitted_counts = saved.counts
        self._start_commit()

    def _get_path(self) -> Path:
        return self._context.settings.data_directory / "sign-outs.bin"

    def _start_commit(self) -> None:
        if self._commit_task is None or self._commit_task.done():
            self._commit_task = asyncio.create_task(self._commit_counts())

    async def _save_counts(self) -> None:
        if self._save_task is None or self._save_task.done():
            self._save_task = asyncio.create_task(self._write_counts())
        await asyncio.wait([self._save_task], timeout=_SAVE_TIMEOUT_SECONDS)

    async def _write_counts(self) -> None:
        written = None
        try:
            while written != self._uncommitted_counts:
                written = dict(self._uncommitted_counts)
                data = msgspec.msgpack.encode(_SignOutCounts(written))
                await asyncio.to_thread(write_private_file, self._get_path(), data)
        except OSError as error:
            _logger.error("sign_out_not_saved", error=str(error))

    def _get_count(self, browser_id: str) -> int:
        committed_count = self._document.get_value().counts.get(browser_id, 0)
        return max(committed_count, self._uncommitted_counts.get(browser_id, 0))

    async def _commit_counts(self) -> None:
        while counts := dict(self._uncommitted_counts):
            try:
                await self._document.update_value(partial(_merge_counts, counts))
            except UnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            except InvalidInputError as error:
                _logger.error("sign_out_not_saved", error=str(error))
            self._uncommitted_counts = dict(self._uncommitted_counts.items() - counts.items())
            await self._save_counts()


def _merge_counts(counts: dict[str, int], document: _SignOutCounts) -> _SignOutCounts:
    newer = {key: count for key, count in counts.items() if count > document.counts.get(key, 0)}
    unchanged = [item for item in document.counts.items() if item[0] not in newer]
    return _SignOutCounts(dict([*unchanged, *newer.items()][-_MAX_BROWSER_COUNT:]))
