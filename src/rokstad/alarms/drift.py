"""The alarm conditions and logged actions that follow from a link's drift state."""

from collections.abc import Container, Iterable, Sequence

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS, Condition
from rokstad.configuration.actions import OperatorAction
from rokstad.drift.state import Departure
from rokstad.protocol.inventory import SensorInfo

# The conditions of a sensor's own departure, and of a link-wide change.
DRIFT_CONDITIONS: tuple[Condition, ...] = ("drift", "link_change")


def list_drift_conditions(
    departures: Iterable[Departure], replayed: Container[int] = ()
) -> dict[Condition, list[AlarmCondition]]:
    """Return the alarm conditions of each of `DRIFT_CONDITIONS`.

    They include the departures that ended in the `replayed` seconds of an edge collector's upload,
    which is judged so quickly that no alarm may have seen them last.
    """
    listed = [each for each in departures if each.end is None or each.end in replayed]
    alarm_conditions = [
        AlarmCondition(
            departure.address, departure.start, "Departs from its expected value", departure.end
        )
        for departure in listed
        if not departure.is_link_wide
    ]
    link_conditions, link_wide = [], [each for each in listed if each.is_link_wide]
    if changes := [each for each in link_wide if each.end is None] or link_wide:
        message = f"Link-wide change: {len(changes)} sensor(s) depart from their expected values"
        end = max((each.end for each in changes if each.end is not None), default=None)
        link_conditions.append(
            AlarmCondition(LINK_ADDRESS, min(each.start for each in changes), message, end)
        )
    return dict(zip(DRIFT_CONDITIONS, (alarm_conditions, link_conditions), strict=True))


def list_acceptance_actions(
    departures: Iterable[Departure], sensors: Sequence[SensorInfo]
) -> list[OperatorAction]:
    """Return an action per accepted sensor, and one per accepted link-wide change."""
    actions = (
        OperatorAction(
            type="drift_accepted",
            user=each.acceptance.user,
            wall_time=each.acceptance.wall_time,
            message=f"Accepted the {'link-wide change' if each.is_link_wide else 'new behaviour'}",
            comment=each.acceptance.comment,
            sensor=None if each.is_link_wide else sensors[each.address].sensor_id,
            link=sensors[each.address].link,
        )
        for each in departures
        if each.acceptance
    )
    return list(dict.fromkeys(actions))
