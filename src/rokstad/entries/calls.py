"""The requests with which any node has the owners of links write and list entries."""

import msgspec

from rokstad.net.calls import Call
from rokstad.series.entries import EntryVersion, LoadInfo, LoadResult
from rokstad.series.entry_commits import Load
from rokstad.storage.entry_parts import Part, Run


class StageRequest(msgspec.Struct, array_like=True):
    """Asks that a majority store `parts`."""

    link: str
    parts: list[Part]


class CommitRequest(msgspec.Struct, array_like=True):
    """A write of the staged `keys` or of `parts`, or a withdrawal, within `dams` unless empty.

    Only a dry run has several `parts`. It raises the errors of a commit, except for a conflict.
    """

    link: str
    load: Load
    dams: tuple[str, ...]
    keys: list[str] = []
    parts: list[Part] = []
    withdrawn_load_id: str | None = None
    withdrawn_run: Run | None = None
    is_dry_run: bool = False


class CommitReply(msgspec.Struct, array_like=True):
    """With `is_refused`, the conflicts of `result` prevent the commit."""

    result: LoadResult
    is_refused: bool = False
    # For the withdrawal of a load: whether the link has ever had it.
    is_known: bool = True


class ListRequest(msgspec.Struct, array_like=True):
    """Asks for up to `limit` loads or versions of `sensor_ids`."""

    link: str
    sensor_ids: list[str]
    limit: int
    start: int = 0
    end: int = 0
    # Unless it is empty, the loads' runs of other dams are omitted.
    dams: tuple[str, ...] = ()


STAGE = Call("entries/1/stage", StageRequest, type(None), is_bulk=True)
COMMIT = Call("entries/1/commit", CommitRequest, CommitReply, is_bulk=True)
# The reply pairs each load with its request id.
LOADS = Call("entries/1/loads", ListRequest, list[tuple[int, LoadInfo]], is_bulk=True)
VERSIONS = Call("entries/1/versions", ListRequest, list[EntryVersion], is_bulk=True)
