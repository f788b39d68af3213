"""Selection, ordering and merging of the alarms of several links."""

import heapq
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import chain

from rokstad.alarms.model import Alarm
from rokstad.alarms.rules import SEVERITY_RANKS
from rokstad.alarms.views import (
    AlarmList,
    AlarmView,
    create_alarm_view,
)
from rokstad.delivery.selection import Selection
from rokstad.protocol.inventory import SensorInfo

_Inventory = Mapping[str, Sequence[SensorInfo]]


def list_alarms(
    alarms: Mapping[str, Iterable[Alarm]],
    inventory: _Inventory,
    selection: Selection,
    limit: int,
    search: str = "",
    visible_dams: Collection[str] = (),
) -> AlarmList:
    """Return the `limit` most urgent of the selected `alarms`, which are keyed by link.

    Each has every word of `search`. Unless `visible_dams` is empty, no other dam's text matches.
    """
    result, selected, words = AlarmList(), [], search.lower().split()
    for link, link_alarms in alarms.items():
        for alarm in link_alarms:
            sensors = filter(selection.matches_sensor, alarm.select_sensors(inventory[link]))
            if dams := {sensor.dam for sensor in sensors}:
                text = _format_search_text(alarm, inventory[link], visible_dams) if words else ""
                if all(word in text for word in words):
                    selected.append((alarm, inventory[link]))
                is_unacknowledged = int(alarm.acknowledgement is None)
                counts = {alarm.trigger.severity: 1, "unacknowledged": is_unacknowledged}
                if alarm.shelf:
                    counts = {"shelved": 1, "unacknowledged": 0}
                _add_counts(result.counts, counts)
                _add_counts(result.link_counts.setdefault(link, {}), counts)
                for dam in dams:
                    _add_counts(result.dam_counts.setdefault(dam, {}), counts)
                    if alarm.is_active:
                        _add_counts(result.active_dam_counts.setdefault(dam, {}), counts)
    result.match_count = len(selected)
    most_urgent = heapq.nlargest(limit, selected, key=lambda item: _get_urgency(item[0]))
    result.alarms = [create_alarm_view(*item) for item in most_urgent]
    return result


def merge_alarm_lists(parts: Sequence[AlarmList], limit: int) -> AlarmList:
    """Combine the results of `list_alarms` for disjoint sets of links."""
    alarms = chain.from_iterable(part.alarms for part in parts)
    result = AlarmList(heapq.nlargest(limit, alarms, key=_get_view_urgency))
    result.failing_channels = sorted({name for part in parts for name in part.failing_channels})
    for part in parts:
        _add_counts(result.counts, part.counts)
        result.link_counts |= part.link_counts
        for dam, counts in part.dam_counts.items():
            _add_counts(result.dam_counts.setdefault(dam, {}), counts)
        for dam, counts in part.active_dam_counts.items():
            _add_counts(result.active_dam_counts.setdefault(dam, {}), counts)
        result.match_count += part.match_count
    return result


def _format_search_text(
    alarm: Alarm, sensors: Sequence[SensorInfo], visible_dams: Collection[str]
) -> str:
    view = create_alarm_view(alarm, sensors)
    state = "cancelled" if view.is_cancelled else "active" if view.is_active else "cleared"
    dams = [dam for dam in view.dams if not visible_dams or dam in visible_dams]
    fields = [view.id, view.severity, view.condition, state, view.link, *dams]
    fields += [view.sensor_id or "", view.description]
    fields += ["unacknowledged"] * (not alarm.acknowledgement) + ["shelved"] * bool(alarm.shelf)
    if dams == view.dams:
        fields += [view.message, view.rule]
    return "\n".join(fields).lower()


def _add_counts(totals: dict[str, int], counts: Mapping[str, int]) -> None:
    for name, count in counts.items():
        totals[name] = totals.get(name, 0) + count


def _get_urgency(alarm: Alarm) -> tuple[int, bool, bool, int]:
    rank = -1 if alarm.shelf else SEVERITY_RANKS[alarm.trigger.severity]
    return rank, alarm.is_active, alarm.acknowledgement is None, alarm.last_raise.second


def _get_view_urgency(alarm: AlarmView) -> tuple[int, bool, bool, float]:
    rank = -1 if alarm.shelved_until else SEVERITY_RANKS[alarm.severity]
    return rank, alarm.is_active, alarm.acknowledged_by is None, alarm.last_raised_at.timestamp()
