"""The source of the `duplicate_gateway` alarm."""

from rokstad.alarms.conditions import AlarmCondition
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.ownership.events import OwnedLink


def find_duplicate_gateways(owned: OwnedLink) -> list[AlarmCondition] | None:
    """Return the condition if several gateways serve the link, or None before its first tick."""
    if owned.second is None:
        return None
    conflict = owned.gateways.describe_conflict()
    return [AlarmCondition(LINK_ADDRESS, owned.second, conflict)] if conflict else []
