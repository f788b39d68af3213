"""Acknowledgements, stored apart from the checkpoint so that no later write supersedes them.

An owner with a bare majority can continue from an old checkpoint and overwrite a newer one. Each
epoch therefore also writes the acknowledgements under a key of its own, and all keys are merged.
"""

from collections.abc import Iterable
from typing import Literal

import msgspec

from rokstad.alarms.model import Alarm, Condition
from rokstad.alarms.state import LinkAlarmState, Progress
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import StateRecord

_KEY_PREFIX = "alarms/acknowledged/"


class _Record(msgspec.Struct, array_like=True):
    version: Literal[1, 2]
    alarms: list[Alarm]


class AcknowledgementSet:
    """The newest acknowledged alarm of each address and condition."""

    def __init__(self, epoch: Epoch) -> None:
        self.key = f"{_KEY_PREFIX}{epoch.number}.{epoch.nonce}"
        # The keys of other epochs. They may be emptied once `key` holds their content.
        self.merged_keys: set[str] = set()
        self._alarms: dict[tuple[int, Condition], Alarm] = {}

    def merge_records(self, records: Iterable[StateRecord]) -> None:
        for record in records:
            if record.key.startswith(_KEY_PREFIX) and record.key != self.key and record.value:
                self.merged_keys.add(record.key)
                self.add_alarms(msgspec.msgpack.decode(record.value, type=_Record).alarms)

    def add_alarms(self, alarms: Iterable[Alarm]) -> None:
        """Add those of `alarms` that are acknowledged."""
        for alarm in (each for each in alarms if each.acknowledgement):
            key = alarm.address, alarm.trigger.condition
            candidates = alarm, self._alarms.get(key, alarm)
            self._alarms[key] = max(candidates, key=_rank_alarm)

    def restore_acknowledgements(self, state: LinkAlarmState) -> None:
        """Acknowledge the alarms of `state` whose occurrences were all acknowledged before."""
        for alarm in state.table.get_alarms():
            saved = self._alarms.get((alarm.address, alarm.trigger.condition))
            if saved and saved.acknowledgement and _is_repeat(alarm, saved, state.progress):
                state.table.restore_acknowledgement(alarm, saved.acknowledgement)

    def encode_value(self) -> bytes:
        return msgspec.msgpack.encode(_Record(2, list(self._alarms.values())))


def _is_repeat(alarm: Alarm, saved: Alarm, progress: Progress) -> bool:
    if alarm.acknowledgement or not alarm.trigger.is_equivalent(saved.trigger):
        return False
    # Backfill withdraws it for a further occurrence, or for a new peak of a closed alarm.
    was_closed = not saved.is_active or alarm.withdrawn_acknowledgement == saved.acknowledgement
    is_extended = alarm.occurrence_count > saved.occurrence_count or (
        was_closed and alarm.trigger.select_peak(alarm.peak, saved.peak).value != saved.peak.value
    )
    first_second = last_second = alarm.last_raise.second
    if alarm.peak.value is not None:
        # Backfill can move the start of an acknowledged excursion before `saved.started_at`.
        end = alarm.cleared_at or progress.get_ranges(alarm.address, alarm.trigger.condition)[-1][1]
        last_second = end - 1
    is_covered = saved.started_at <= last_second and first_second <= saved.last_raise.second
    return is_covered and not (alarm.is_backfilled and is_extended)


def _rank_alarm(alarm: Alarm) -> tuple[int, int, float]:
    assert alarm.acknowledgement is not None
    return alarm.last_raise.second, alarm.occurrence_count, alarm.acknowledgement.wall_time
