"""Which commits supply the entries of a link's sensors.

The index only grows, so a thread can read it as of any revision while commits are added.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from rokstad.arrays import BoolArray, IntArray
from rokstad.protocol.seconds import MAX_SECOND, MIN_SECOND
from rokstad.series.entries import EntryChange, LoadInfo
from rokstad.series.entry_checkpoints import Checkpoint, MergedBlock, MergedCommit
from rokstad.series.entry_commits import Boundary, Commit
from rokstad.storage.entry_parts import Run

# The columns of a sensor's table of runs. `PART` indexes `EntryIndex.part_keys`.
START, END, ROW_COUNT, COMMIT, PART, OFFSET = range(6)
# The `PART` of one inline entry, whose `OFFSET` has its value's bits, and of a withdrawn range.
INLINE, WITHDRAWN = -1, -2
# The `PART` of a block of the checkpoint. `OFFSET` indexes `EntryIndex.blocks`, and `COMMIT` is -1.
MERGED = -3
# The `PART` of a range whose rows `COMMIT` has in its parts, but does not write.
SKIPPED = -4

_NO_RUNS = np.empty((0, 6), np.int64)
# A range is read in pieces of about this many rows.
_PIECE_ROWS = 200_000


class Piece(NamedTuple):
    """Seconds `[start, end)` with about `row_count` rows, and none between two pieces."""

    start: int
    end: int
    row_count: int


class EntryIndex:
    """The commits of one link, by rank. Revision `n` has the first `n` of them.

    It has those of `checkpoint`, and `commits`. `read_page` takes the key of a page of the former,
    and a least number of commits. Only the methods that list runs, changes or loads call it.
    """

    def __init__(
        self,
        commits: Iterable[Commit] = (),
        checkpoint: Checkpoint | None = None,
        read_page: Callable[[str, int], list[Commit]] = lambda key, commit_count: [],
    ) -> None:
        self._checkpoint = checkpoint = checkpoint or Checkpoint()
        self._read_page = read_page
        self._index_page = lru_cache(2)(
            lambda key: {each.rank: each for each in read_page(key, checkpoint.commit_counts[key])}
        )
        # Unlike the index, this takes no memory when it outlives it.
        self._identity = object()
        # A reader sets it when a file of the checkpoint is missing or damaged.
        self.is_damaged = False
        self.blocks: list[MergedBlock] = []
        self.commits: list[Commit] = []
        self.part_keys: list[str] = []
        self.staged_commit_count = 0
        self._tables: dict[str, IntArray] = {}
        # By sensor id: the end of all that was ever written, and the last `Boundary.second`.
        self._ends: dict[str, int] = {}
        self._boundary_seconds: dict[str, int] = {}
        # Earlier revisions have rows that a device's readings have replaced since.
        self.overlap_revision = 0
        self.overlap_indices: list[int] = []
        # The indices of the commits, by load id and by request id.
        self._load_indices: dict[str, list[int]] = defaultdict(list)
        self._request_indices: dict[int, int] = {}
        # By the index of a withdrawal of a load: those of the commits that it removed.
        self._withdrawals: dict[int, list[int]] = {}
        self._withdrawn_indices: set[int] = set()
        self._last_withdrawal_index = -1
        for sensor_id, blocks in checkpoint.blocks.items():
            numbered = enumerate(blocks, len(self.blocks))
            rows = [(b.start, b.end, b.row_count, -1, MERGED, offset) for offset, b in numbered]
            self._tables[sensor_id] = np.array(rows, np.int64)
            self._ends[sensor_id] = max(each.end for each in blocks)
            self.blocks += blocks
        unsorted = [*checkpoint.commits, *commits]
        order = sorted(range(len(unsorted)), key=lambda index: unsorted[index].rank)
        # The index in `commits` of each commit of the checkpoint.
        self.merged_indices = np.argsort(order)[: len(checkpoint.commits)]
        self._append_commits([unsorted[index] for index in order])

    @property
    def revision(self) -> int:
        return len(self.commits)

    def add_commits(self, commits: Sequence[Commit]) -> "EntryIndex":
        """Return this index with `commits`, or a new one if they do not rank above its own."""
        commits = sorted(commits, key=attrgetter("rank"))
        if commits and self.commits and commits[0].rank < self.commits[-1].rank:
            unmerged = [each for each in self.commits if not isinstance(each, MergedCommit)]
            return EntryIndex([*unmerged, *commits], self._checkpoint, self._read_page)
        self._append_commits(commits)
        return self

    @property
    def has_withdrawn_loads(self) -> bool:
        return bool(self._withdrawals)

    def has_sensor(self, sensor_id: str) -> bool:
        """Return whether any commit has written an entry of the sensor."""
        return sensor_id in self._tables

    def find_moved_boundary(self, sensor_id: str, second: int) -> Boundary | None:
        """Return what no commit has announced, if entries supply the sensor before `second`.

        Withdrawn entries count, since a stream that has delivered them is past their seconds.
        """
        end = self._ends.get(sensor_id, MIN_SECOND)
        seconds = min(self._boundary_seconds.get(sensor_id, end), end), min(second, end)
        if seconds[0] == seconds[1]:
            return None
        run = Run(sensor_id, min(seconds), max(seconds), 0)
        return Boundary(second if second < end else MAX_SECOND, run)

    def get_sensor_version(self, sensor_id: str, revision: int) -> object:
        """Return a value that differs between any indices and revisions whose entries of it do."""
        last_index = max([self._tables[sensor_id].item(-1, COMMIT), self._last_withdrawal_index])
        return self._identity, min(last_index + 1, revision)

    def find_request(self, request_id: int) -> Commit | None:
        index = self._request_indices.get(request_id)
        return None if index is None else self.commits[index]

    def find_load(self, load_id: str, *, includes_withdrawn: bool = False) -> list[int]:
        """Return the indices of the commits of a load."""
        indices = self._load_indices.get(load_id, ())
        return [i for i in indices if includes_withdrawn or i not in self._withdrawn_indices]

    def find_withdrawn(self, commit_indices: IntArray, revision: int) -> BoolArray:
        """Return whether each of `commit_indices` belongs to a load that `revision` lacks."""
        withdrawals = self._withdrawals.copy().items()
        removed = [each for index, targets in withdrawals if index < revision for each in targets]
        return np.isin(commit_indices, removed)

    def select_runs(
        self,
        sensor_id: str,
        start: int,
        end: int,
        revision: int,
        *,
        includes_withdrawn: bool = False,
    ) -> IntArray:
        """Return the rows of the sensor's table that overlap `[start, end)`, by their start."""
        runs = self._tables.get(sensor_id, _NO_RUNS)
        if start >= end:
            return _NO_RUNS
        runs = runs[(runs[:, START] < end) & (runs[:, END] > start) & (runs[:, COMMIT] < revision)]
        if self._withdrawals and not includes_withdrawn:
            runs = runs[~self.find_withdrawn(runs[:, COMMIT], revision)]
        return runs[np.argsort(runs[:, START], kind="stable")]

    def list_changes(self, after_revision: int) -> list[EntryChange]:
        """Return ranges that cover all changes since the link had `after_revision` commits."""
        commits, first = self.commits.copy(), after_revision
        # A commit that is later in the list than when it was written follows one that has surfaced.
        for index in reversed(range(len(commits))):
            if index < first:
                break
            first = min(first, commits[index].revision - 1)
        return [
            EntryChange(
                run.sensor_id, run.start, run.end, index + 1, load.kind, load.author.recorded_at
            )
            for index in range(first, len(commits))
            for load in [commits[index].load]
            for run in self.list_changed_runs(index)
        ]

    def list_changed_runs(self, commit_index: int) -> list[Run]:
        """Return the runs that a commit has written or withdrawn."""
        indices = self._withdrawals.get(commit_index, [commit_index])
        return [run for index in indices for run in self._read_commit(index).list_runs()]

    def list_withdrawals(self, commit_indices: set[int]) -> list[int]:
        """Return the withdrawals of loads that have removed any of `commit_indices`."""
        withdrawals = self._withdrawals.copy().items()
        return [index for index, targets in withdrawals if not commit_indices.isdisjoint(targets)]

    def describe_load(self, index: int, runs: list[Run]) -> LoadInfo:
        """Describe the `runs` of a commit, which must not be empty."""
        load = self.commits[index].load
        return LoadInfo(
            load.load_id,
            load.kind,
            load.author.user,
            load.author.recorded_at,
            load.author.reason,
            load.source,
            sensor_count=len({run.sensor_id for run in runs}),
            row_count=sum(run.row_count for run in runs),
            start=min(run.start for run in runs),
            end=max(run.end for run in runs),
            is_withdrawn=index in self._withdrawn_indices,
            withdrawn_load_id=self.commits[index].withdrawn_load_id,
        )

    def _read_commit(self, index: int) -> Commit:
        if isinstance(commit := self.commits[index], MergedCommit):
            return self._index_page(commit.page_key)[commit.rank]
        return commit

    def _append_commits(self, commits: Sequence[Commit]) -> None:
        rows: dict[str, list[int]] = defaultdict(list)
        for index, commit in enumerate(commits, self.revision):
            if commit.withdrawn_load_id is not None:
                self._withdrawals[index] = self.find_load(commit.withdrawn_load_id)
                self._withdrawn_indices.update(self._withdrawals[index])
                self._last_withdrawal_index = index
            elif run := commit.withdrawn_run:
                rows[run.sensor_id] += run.start, run.end, 0, index, WITHDRAWN, 0
            elif part := commit.inline:
                entries = part.decode_entries()
                ids = (run.sensor_id for run in part.runs for _ in range(run.row_count))
                columns = entries.seconds.tolist(), entries.values.view(np.int64).tolist()
                for sensor_id, second, bits in zip(ids, *columns, strict=True):
                    rows[sensor_id] += second, second + 1, 1, index, INLINE, bits
            for run in commit.skipped_runs:
                rows[run.sensor_id] += run.start, run.end, 0, index, SKIPPED, 0
            for boundary in commit.boundaries:
                self._boundary_seconds[boundary.run.sensor_id] = boundary.second
                self.overlap_revision = index + 1
            if commit.boundaries:
                self.overlap_indices.append(index)
            self.staged_commit_count += bool(commit.parts)
            for key, runs in commit.parts.items():
                offset, part_index = 0, len(self.part_keys)
                self.part_keys.append(key)
                for run in runs:
                    fields = run.start, run.end, run.row_count, index, part_index, offset
                    rows[run.sensor_id] += fields
                    offset += run.row_count
            self._load_indices[commit.load.load_id].append(index)
            self._request_indices[commit.load.request_id] = index
        for sensor_id, values in rows.items():
            added = np.array(values, np.int64).reshape(-1, 6)
            self._tables[sensor_id] = np.vstack([self._tables.get(sensor_id, _NO_RUNS), added])
            end = self._ends.get(sensor_id, MIN_SECOND)
            self._ends[sensor_id] = int(added[added[:, ROW_COUNT] > 0, END].max(initial=end))
        # Readers take the revision first, so it changes last.
        self.commits += commits


def split_runs(
    runs: IntArray, start: int = MIN_SECOND, end: int = MAX_SECOND, row_count: int = _PIECE_ROWS
) -> list[Piece]:
    """Return pieces that cover the entries of a result of `select_runs` within `[start, end)`."""
    if not (runs := runs[runs[:, ROW_COUNT] > 0]).size:
        return []
    starts, ends = np.maximum(runs[:, START], start), np.minimum(runs[:, END], end)
    counts = np.ceil(runs[:, ROW_COUNT] * ((ends - starts) / (runs[:, END] - runs[:, START])))
    if (total_count := int(counts.sum())) <= row_count:
        return [Piece(int(starts[0]), int(ends.max()), total_count)]
    # A piece begins with the first run of a second, after each multiple of `row_count`.
    groups = ((np.cumsum(counts) - counts) // row_count)[starts.searchsorted(starts)]
    firsts = np.flatnonzero(np.diff(groups, prepend=-1))
    edges = [*starts[firsts].tolist(), int(ends.max())]
    return list(map(Piece, edges, edges[1:], np.add.reduceat(counts, firsts).astype(int).tolist()))
