"""The invariants that each generation of the configuration must satisfy before it is proposed."""

from collections.abc import Iterator
from itertools import chain

from rokstad.configuration.model import Configuration
from rokstad.errors import InvalidInputError


def validate_successor(base: Configuration, edited: Configuration) -> None:
    """Raise `InvalidInputError` unless `edited` may be the generation after `base`."""
    for violation in chain(
        _check_settings(base, edited),
        _check_nodes(base, edited),
        _check_placements(base, edited),
        _check_inventory(base, edited),
    ):
        raise InvalidInputError(f"the change was not made, because {violation}")


def _check_settings(base: Configuration, edited: Configuration) -> Iterator[str]:
    for field in ("cluster_id", "max_age", "generation", "inventory_digest"):
        if (value := getattr(edited, field)) != getattr(base, field):
            yield f"{field} must stay {getattr(base, field)!r}, got {value!r}"
    for field in ("replica_count", "rebuild_after_seconds", "retention_days"):
        if (value := getattr(edited, field)) is not None and value < 1:
            yield f"{field} must be at least 1, got {value}"


def _check_nodes(base: Configuration, edited: Configuration) -> Iterator[str]:
    # The majorities of consecutive generations must intersect.
    if len(changed := base.voters ^ edited.voters) > 1:
        yield f"at most one voter may change in a generation, got {sorted(changed)}"
    if reused := base.removed_nodes - edited.removed_nodes:
        yield f"the names of removed nodes must not be reused, got {sorted(reused)}"
    if not edited.etcd_nodes:
        yield "no node would run etcd"
    if len(edited.placement_nodes) < edited.replica_count:
        yield f"{len(edited.placement_nodes)} nodes cannot hold {edited.replica_count} replicas"


def _check_placements(base: Configuration, edited: Configuration) -> Iterator[str]:
    if unmatched := edited.links.keys() ^ edited.placements.keys():
        yield f"link {min(unmatched)!r} must have both sensors and a replica set"
    if unknown := edited.placement_targets.keys() - edited.placements.keys():
        yield f"link {min(unknown)!r} has a placement target but no replica set"
    assigned = set(edited.placement_nodes).union(
        *edited.placement_targets.values(), *(each.nodes for each in edited.placements.values())
    )
    if unknown := assigned - edited.voters:
        yield f"replicas are assigned to {min(unknown)}, which is removed or has not joined"
    for link, previous in base.placements.items():
        current = edited.placements.get(link, previous)
        if current.version <= previous.version and current.fingerprint != previous.fingerprint:
            yield f"the replica set of link {link!r} must change to a higher version"


def _check_inventory(base: Configuration, edited: Configuration) -> Iterator[str]:
    """Records are keyed by link and address, so an address keeps its sensor and its bound."""
    for link in base.links.keys() | edited.links.keys():
        previous, sensors = base.links.get(link, ()), edited.links.get(link, ())
        if sensors is previous:
            continue
        if len(sensors) < len(previous):
            yield f"link {link!r} must keep its {len(previous)} addresses, got {len(sensors)}"
        for old, new in zip(previous, sensors, strict=False):
            if old.sensor_id != new.sensor_id:
                yield f"address {old.address} of link {link!r} must keep sensor {old.sensor_id!r}"
            if old.error_bound != new.error_bound:
                yield f"address {old.address} of link {link!r} must keep its error_bound"
        for address, sensor in enumerate(sensors):
            if (sensor.link, sensor.address) != (link, address):
                yield f"sensor {sensor.sensor_id!r} must have address {address} of link {link!r}"
