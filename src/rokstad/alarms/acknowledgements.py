"""Acknowledgements in the log that the checkpoint lacks.

An owner with a bare majority can continue from an old checkpoint and overwrite a newer one. The
chunks of the newer one return with their replicas, and their acknowledgements then apply again.
"""

from collections.abc import Collection, Iterable

from rokstad.alarms.chunks import find_overlaps
from rokstad.alarms.model import Alarm, AlarmEvent, Condition, LogEntry
from rokstad.alarms.state import LinkAlarmState
from rokstad.protocol.records import ChunkHeader


class AcknowledgementSet:
    """The newest acknowledged alarm of each address and condition, in the log's other branches."""

    def __init__(self) -> None:
        self._merged_headers: set[ChunkHeader] = set()
        self._alarms: dict[tuple[int, Condition], Alarm] = {}
        # Every acknowledged alarm of each address and condition, by id.
        self._all_alarms: dict[tuple[int, Condition], dict[str, Alarm]] = {}

    def find_unmerged_chunks(
        self, headers: Collection[ChunkHeader], archived_sequence: int
    ) -> list[ChunkHeader]:
        """Return the new `headers` that may belong to another branch than the checkpoint's."""
        overlaps = find_overlaps(headers)
        return [
            header
            for header in headers
            if header.key in overlaps or header.end > archived_sequence
            if header not in self._merged_headers
        ]

    def merge_chunk(self, header: ChunkHeader, entries: Iterable[LogEntry]) -> None:
        """Add the acknowledgements among the `entries` of a chunk."""
        self._merged_headers.add(header)
        for entry in entries:
            if isinstance(entry, AlarmEvent) and entry.type == "acknowledged":
                key = entry.alarm.address, entry.alarm.trigger.condition
                candidates = entry.alarm, self._alarms.get(key, entry.alarm)
                self._alarms[key] = max(candidates, key=_rank_alarm)
                by_id = self._all_alarms.setdefault(key, {})
                candidates = entry.alarm, by_id.get(entry.alarm.id, entry.alarm)
                by_id[entry.alarm.id] = max(candidates, key=_rank_alarm)

    def restore_acknowledgements(self, state: LinkAlarmState) -> None:
        """Acknowledge the alarms of `state` whose occurrences were all acknowledged before."""
        for alarm in state.table.get_alarms() if self._alarms else ():
            saved = self._alarms.get(key := (alarm.address, alarm.trigger.condition))
            if (
                saved
                and saved.acknowledgement
                and _is_repeat(alarm, saved, state)
                and not _has_unseen_prefix(alarm, saved, self._all_alarms[key].values())
            ):
                state.table.restore_acknowledgement(alarm, saved.acknowledgement)


def _has_unseen_prefix(alarm: Alarm, saved: Alarm, acknowledged: Iterable[Alarm]) -> bool:
    """Return whether `alarm` has an occurrence before `saved` that none of `acknowledged` had."""
    counts = (
        each.occurrence_count for each in acknowledged if each.last_raise.second >= alarm.started_at
    )
    return alarm.started_at < saved.started_at and alarm.occurrence_count > sum(counts)


def _is_repeat(alarm: Alarm, saved: Alarm, state: LinkAlarmState) -> bool:
    if not alarm.trigger.is_equivalent(saved.trigger):
        return False
    # Backfill withdraws it for a further occurrence, or for a new peak of a closed alarm.
    was_closed = not saved.is_active or alarm.withdrawn_acknowledgement == saved.acknowledgement
    # A merge can have given the first occurrence of `saved` to an earlier alarm.
    known_count = max(saved.occurrence_count - (saved.started_at < alarm.started_at), 1)
    is_extended = alarm.occurrence_count > known_count or (
        was_closed and alarm.trigger.select_peak(alarm.peak, saved.peak).value != saved.peak.value
    )
    first_second = last_second = alarm.last_raise.second
    if alarm.peak.value is not None:
        # Backfill can move the start of an acknowledged excursion before `saved.started_at`.
        last_second = (alarm.cleared_at or _find_evaluated_end(alarm, state)) - 1
    is_covered = saved.started_at <= last_second and first_second <= saved.last_raise.second
    return is_covered and not (alarm.is_backfilled and is_extended)


def _find_evaluated_end(alarm: Alarm, state: LinkAlarmState) -> int:
    """Return the second up to which the condition of the active `alarm` is known to hold."""
    condition, progress, get_key = alarm.trigger.condition, state.progress, state.table.get_key
    addresses = progress.compared if condition == "rate_of_change" else progress.evaluated
    ends = (
        end
        for address in addresses
        if get_key(address, condition) == get_key(alarm.address, condition)
        for _, end in progress.get_ranges(address, condition)[-1:]
    )
    return max(ends, default=alarm.last_raise.second + 1)


def _rank_alarm(alarm: Alarm) -> tuple[int, int, float, float]:
    """Of several acknowledgements of the same facts, the first ranks highest."""
    assert alarm.acknowledgement is not None
    withdrawn = alarm.withdrawn_acknowledgement
    return (
        alarm.last_raise.second,
        alarm.occurrence_count,
        withdrawn.wall_time if withdrawn else 0.0,
        -alarm.acknowledgement.wall_time,
    )
