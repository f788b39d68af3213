"""The record of how far an edge's upload has been read in time order.

An upload begins with its newest readings, but drift is judged only forwards. So the first write of
a backlog records where the link's readings ended, and any owner continues from there. The revision
is (number of the replay, position), so the greatest one is right in any order of the merges.
"""

from rokstad.protocol.records import LinkSummary, StateRecord
from rokstad.storage.coverage import MAX_SECOND, MIN_SECOND
from rokstad.storage.summary import get_newest_second

REPLAY_KEY = "edge/replay/1"


def get_replay_position(summary: LinkSummary) -> int | None:
    """Return the first second that is yet to be replayed, or None if no replay is in progress."""
    record = summary.states.get(REPLAY_KEY)
    position = record.revision[1] + MIN_SECOND if record else MAX_SECOND
    return position if position < MAX_SECOND else None


def create_replay_start(summary: LinkSummary, backlog_start: int) -> StateRecord | None:
    """Return the record that begins a replay, unless one is in progress."""
    if get_replay_position(summary) is not None:
        return None
    position = get_newest_second(summary) if summary.covered else backlog_start
    return StateRecord(REPLAY_KEY, (_get_number(summary) + 1, position - MIN_SECOND), b"")


def create_replay_progress(summary: LinkSummary, position: int = MAX_SECOND) -> StateRecord:
    """Return the record that the replay has reached `position`, by default its end."""
    return StateRecord(REPLAY_KEY, (_get_number(summary), position - MIN_SECOND), b"")


def _get_number(summary: LinkSummary) -> int:
    record = summary.states.get(REPLAY_KEY)
    return record.revision[0] if record else 0
