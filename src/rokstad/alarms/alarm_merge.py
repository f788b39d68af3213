"""The union of the alarms that two branches of the log have for one address and condition."""

from collections.abc import Collection, Sequence
from operator import attrgetter

from msgspec.structs import replace

from rokstad.alarms.model import Alarm

# The comments that a merged alarm shows besides that of its acknowledgement.
_MAX_COMMENT_COUNT = 5


def merge_alarms(
    own: Sequence[Alarm],
    others: Sequence[Alarm],
    replayed_ids: Collection[str],
    logged: Sequence[Alarm],
) -> list[Alarm]:
    """Return the merged alarms in time order. Only the last can be active.

    `own` and `others` are in time order, and only `own` is current. An active alarm of `others` is
    known to last until the next of `own` only if its id is in `replayed_ids`. `logged` has the
    alarms of the own branch's events.
    """
    alarms, merged = list(own), []
    for other, successor in zip(others, [*others[1:], None], strict=True):
        matches = [each for each in alarms if _is_overlapping(each, other)]
        later = [each for each in alarms if each.started_at > other.last_raise.second]
        if not matches and later and other.is_active and other.id in replayed_ids:
            alarms[alarms.index(later[0])] = _continue_occurrence(later[0], other)
        elif not matches:
            merged.append(other)
        elif successor and not other.is_open and _is_overlapping(matches[-1], successor):
            # The own branch has missed the acknowledgement that separates the two.
            merged.append(other)
            alarms[alarms.index(matches[-1])] = _remove_prefix(matches[-1], [other], successor)
        else:
            if len(matches) > 1:
                other = _remove_prefix(other, matches[:-1], matches[-1])
            alarms[alarms.index(matches[-1])] = _unify_alarms(matches[-1], other)
    merged = sorted([*merged, *alarms], key=attrgetter("last_raise.second"))
    newest = own[-1] if own else None
    # What the own branch finds active is active now, whichever began last.
    active = [each for each in alarms if each.is_active and newest and newest.is_active]
    merged.sort(key=lambda each: each in active)
    for index, alarm in enumerate(merged[:-1]):
        if alarm.is_active:
            end = max(merged[index + 1].started_at, alarm.last_raise.second)
            merged[index] = replace(alarm, cleared_at=end)
    joined: list[Alarm] = []
    for alarm in (_restore_acknowledgement(each, logged) for each in merged):
        # An acknowledged alarm stays apart, since a join would withdraw its acknowledgement.
        if (
            joined
            and joined[-1].is_open
            and (joined[-1].id == alarm.id or not alarm.acknowledgement)
        ):
            joined[-1] = _join_alarms(joined[-1], alarm)
        else:
            joined.append(alarm)
    return joined


def correct_occurrences(
    own: Sequence[Alarm], replayed: Sequence[Alarm], threshold_start: int, logged: Sequence[Alarm]
) -> list[Alarm]:
    """Return `own` with what `replayed` has found in the seconds before `threshold_start`.

    No reading of those seconds was decisive in the own branch, so its last alarm that began in or
    before them can lack occurrences and end too late. `logged` has the alarms of its events.
    """
    alarms = list(own)
    earlier = [each for each in own if each.started_at < threshold_start]
    if not earlier:
        return alarms
    alarm = earlier.pop()
    matches = [
        each
        for each in replayed
        if spans_second(alarm, each.started_at) or spans_second(each, alarm.started_at)
    ]
    if not matches or (last := matches[-1]).trigger.threshold != alarm.trigger.threshold:
        return alarms
    counted = [each for each in earlier if any(_is_overlapping(each, match) for match in matches)]
    count = sum(a.occurrence_count for a in matches) - sum(a.occurrence_count for a in counted)
    # An occurrence under the former threshold counts again if its other seconds arrive late.
    is_counted_twice = any(
        spans_second(match, each.last_raise.second)
        for each in logged
        if each.trigger.threshold != alarm.trigger.threshold
        for match in matches
    )
    own_count = max(alarm.occurrence_count - is_counted_twice, 1)
    corrected = replace(alarm, occurrence_count=max(own_count, count))
    if not counted:
        corrected = replace(corrected, started_at=min(alarm.started_at, matches[0].started_at))
    if last.cleared_at is None or alarm.last_raise.second < last.cleared_at:
        end = alarm.cleared_at and (last.cleared_at or alarm.cleared_at)
        corrected = replace(corrected, last_raise=last.last_raise, cleared_at=end)
    if count > alarm.occurrence_count or corrected.last_raise.second > alarm.last_raise.second:
        corrected = replace(corrected, acknowledgement=None)
    alarms[alarms.index(alarm)] = corrected
    return alarms


def separate_acknowledged_alarm(
    alarm: Alarm, others: Sequence[Alarm], logged: Sequence[Alarm]
) -> Alarm:
    """Return `alarm` without the earlier `others` that repair has added since its acknowledgement.

    Their readings arrive as backfill, which joins the next alarm. `logged` has its former states.
    """
    states = (each for each in reversed(logged) if each.id == alarm.id and each.acknowledgement)
    if alarm.acknowledgement or (saved := next(states, None)) is None:
        return alarm
    prefix = [
        each
        for each in others
        if alarm.started_at <= each.last_raise.second and each.started_at < saved.started_at
    ]
    if not prefix or any(
        each.started_at < alarm.started_at or _is_overlapping(saved, each) for each in prefix
    ):
        return alarm
    alarm = _remove_prefix(alarm, prefix, saved)
    return replace(
        alarm,
        last_raise=max(alarm.last_raise, saved.last_raise, key=attrgetter("second")),
        occurrence_count=max(alarm.occurrence_count, saved.occurrence_count),
    )


def spans_second(alarm: Alarm, second: int) -> bool:
    """Return whether `second` is between the start and the end of `alarm`."""
    is_before_end = alarm.cleared_at is None or second < alarm.cleared_at
    return alarm.started_at <= second and (is_before_end or second <= alarm.last_raise.second)


def _restore_acknowledgement(alarm: Alarm, logged: Sequence[Alarm]) -> Alarm:
    """Return `alarm` with the acknowledgement that `logged` has of exactly its occurrences.

    Repaired readings can have withdrawn it for an occurrence that belongs to another alarm.
    """
    for saved in () if alarm.acknowledgement else reversed(logged):
        if (
            saved.acknowledgement not in (None, alarm.withdrawn_acknowledgement)
            and saved.trigger.is_equivalent(alarm.trigger)
            and saved.occurrence_count == alarm.occurrence_count
            and saved.started_at >= alarm.started_at
            and saved.last_raise.second >= alarm.last_raise.second
            and spans_second(alarm, saved.last_raise.second)
        ):
            return replace(alarm, acknowledgement=saved.acknowledgement)
    return alarm


def _is_overlapping(own: Alarm, other: Alarm) -> bool:
    known = replace(other, cleared_at=other.cleared_at or other.last_raise.second)
    return (
        own.id == other.id
        or spans_second(own, other.started_at)
        or spans_second(known, own.started_at)
    )


def _remove_prefix(alarm: Alarm, closed: Sequence[Alarm], successor: Alarm) -> Alarm:
    """Return `alarm` without the occurrences of `closed`, as the alarm `successor`."""
    return replace(
        alarm,
        id=successor.id,
        started_at=successor.started_at,
        peak=alarm.peak if alarm.peak.second >= successor.started_at else successor.peak,
        occurrence_count=max(alarm.occurrence_count - sum(a.occurrence_count for a in closed), 1),
    )


def _continue_occurrence(own: Alarm, other: Alarm) -> Alarm:
    """The first occurrence of `own` is the rest of the last of `other`."""
    extended = replace(
        own,
        started_at=other.started_at,
        last_raise=own.last_raise if own.occurrence_count > 1 else other.last_raise,
        occurrence_count=other.occurrence_count + own.occurrence_count - 1,
    )
    return _unify_alarms(extended, other)


def _unify_alarms(own: Alarm, other: Alarm) -> Alarm:
    """Return one alarm for two that describe the same period."""
    is_own_newer = own.started_at > other.last_raise.second or spans_second(
        own, other.last_raise.second
    )
    newer = own if is_own_newer else other
    count = max(own.occurrence_count, other.occurrence_count)
    alarm = replace(
        newer,
        started_at=min(own.started_at, other.started_at),
        peak=newer.trigger.select_peak(own.peak, other.peak),
        occurrence_count=count,
    )
    if count == 1:
        alarm = replace(
            alarm, last_raise=min(own.last_raise, other.last_raise, key=attrgetter("second"))
        )
    withdrawn = own.withdrawn_acknowledgement, other.withdrawn_acknowledgement
    # An acknowledgement covers the occurrences that its branch knew.
    responses = {
        each.acknowledgement
        for each in (own, other)
        if each.acknowledgement and each.acknowledgement not in withdrawn
        if each.occurrence_count == count and each.last_raise.second >= alarm.last_raise.second
    }
    first = min(responses, key=attrgetter("wall_time"), default=None)
    comments = {*responses, *own.later_comments, *other.later_comments} - {first}
    return replace(
        alarm,
        id=other.id if other.is_open or first else own.id,
        acknowledgement=first,
        withdrawn_acknowledgement=withdrawn[0] or withdrawn[1],
        shelf=own.shelf or other.shelf,
        later_comments=tuple(sorted(comments, key=attrgetter("wall_time"))[-_MAX_COMMENT_COUNT:]),
    )


def _join_alarms(earlier: Alarm, later: Alarm) -> Alarm:
    """Return `later` as a recurrence of the open alarm `earlier`."""
    return replace(
        later,
        id=earlier.id,
        started_at=min(earlier.started_at, later.started_at),
        peak=later.trigger.select_peak(earlier.peak, later.peak),
        occurrence_count=earlier.occurrence_count + later.occurrence_count,
        # Like backfill, unacknowledged occurrences need another acknowledgement.
        is_backfilled=later.is_backfilled
        or bool(later.acknowledgement and not earlier.acknowledgement),
        acknowledgement=earlier.acknowledgement and later.acknowledgement,
        shelf=later.shelf or earlier.shelf,
    )
