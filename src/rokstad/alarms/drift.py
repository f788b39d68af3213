"""The findings and logged actions that follow from a link's drift state."""

from collections.abc import Iterable, Sequence

from rokstad.alarms.findings import Finding
from rokstad.alarms.model import LINK_ADDRESS, Condition
from rokstad.configuration.actions import OperatorAction
from rokstad.drift.state import Departure
from rokstad.protocol.inventory import SensorInfo

# The conditions of a sensor's own departure, and of a link-wide change.
DRIFT_CONDITIONS: tuple[Condition, ...] = ("drift", "link_change")


def list_drift_findings(departures: Iterable[Departure]) -> dict[Condition, list[Finding]]:
    """Return the findings of each of `DRIFT_CONDITIONS`."""
    active = [departure for departure in departures if departure.end is None]
    findings = [
        Finding(departure.address, departure.start, "Departs from its expected value")
        for departure in active
        if not departure.is_link_wide
    ]
    link_findings = []
    if starts := [departure.start for departure in active if departure.is_link_wide]:
        message = f"Link-wide change: {len(starts)} sensor(s) depart from their expected values"
        link_findings.append(Finding(LINK_ADDRESS, min(starts), message))
    return dict(zip(DRIFT_CONDITIONS, (findings, link_findings), strict=True))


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
