"""Describes why a drain makes no progress, and what the administrator can do about it."""

from collections.abc import Collection

from rokstad.configuration.model import Configuration
from rokstad.configuration.zones import describe_lost_zones


def describe_drain_delay(
    configuration: Configuration, name: str, reachable: Collection[str]
) -> str | None:
    """Return the remedy for a stalled drain of `name`, or None if all nodes are `reachable`."""
    silent = sorted(configuration.voters.difference(reachable))
    for link, replicas in configuration.placements.items():
        if name in replicas.nodes and not replicas.is_quorum(reachable):
            return (
                f"Link {link} has no majority of replicas without "
                f"{', '.join(node for node in silent if node in replicas.nodes)}. Start them. If a "
                "disk is lost, copy that node's directory to its host again, and restore any "
                "backup before you start it."
            )
    if remedy := next(describe_lost_zones(configuration, reachable), None):
        return remedy
    if awaited := [node for node in silent if node not in configuration.abandoned_nodes]:
        return (
            f"No response from {', '.join(awaited)}, which may hold the only copy of a reading or "
            "a change. Start each, or if its disk is lost, run `rokstad cluster replace-node` for "
            "it with --force. This command may keep running meanwhile."
        )
    if joining := sorted(configuration.nodes.keys() - configuration.voters - set(reachable)):
        return f"The replicas may need {', '.join(joining)}. Start each."
    if silent:
        return "If a node has restarted since this command began, run it again with --force."
    return None
