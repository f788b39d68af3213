"""The source of the `replica_wait` alarm."""

from rokstad.alarms.findings import Finding
from rokstad.alarms.model import LINK_ADDRESS
from rokstad.replication.events import OwnedLink

# A shorter wait is part of an ordinary recovery.
_MIN_WAIT_SECONDS = 30


def find_replica_waits(owned: OwnedLink) -> list[Finding] | None:
    """Return a finding if streams wait for an absent replica, or None while that is uncertain."""
    if owned.second is None:
        return None
    if owned.blocked_since is None:
        return []
    if owned.second - owned.blocked_since < _MIN_WAIT_SECONDS:
        return None
    message = (
        "Streams wait at readings that an absent replica may hold, and sensors keep a backlog for "
        "72 hours. Start the nodes that `rokstad status` shows as down, or if a disk is lost, run "
        "`rokstad cluster replace-node` for it with `--force`."
    )
    return [Finding(LINK_ADDRESS, owned.blocked_since, message)]
