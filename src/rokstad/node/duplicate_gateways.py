"""The source of the `duplicate_gateway` alarm."""

from rokstad.alarms.findings import Finding
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.ownership.events import OwnedLink


def find_duplicate_gateways(owned: OwnedLink) -> list[Finding] | None:
    """Return a finding if several gateways serve the link, or None before its first tick."""
    if owned.second is None:
        return None
    conflict = owned.gateways.describe_conflict()
    return [Finding(LINK_ADDRESS, owned.second, conflict)] if conflict else []
