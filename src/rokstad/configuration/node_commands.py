"""The commands that change the nodes and the settings of a cluster."""

from typing import Annotated

from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from rokstad.configuration import node_changes
from rokstad.configuration.command import Command
from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.revocations import (
    begin_revocation,
    confirm_node_stopped,
    record_removed_node,
)

# RFC 5280 allows a positive integer of up to 159 bits.
_SerialNumber = Annotated[str, Meta(pattern=r"\A(?!0)[1-7]?[0-9a-f]{1,39}\Z")]


class AddNodes(Command, frozen=True):
    nodes: tuple[NodeInfo, ...]

    def apply_to(self, configuration: Configuration) -> Configuration:
        return node_changes.add_nodes(configuration, self.nodes)


class DrainNode(Command, frozen=True):
    name: str
    is_removal: bool = False
    abandons_disk: bool = False

    def apply_to(self, configuration: Configuration) -> Configuration:
        if self.abandons_disk:
            configuration = node_changes.set_disk_abandoned(
                configuration, self.name, is_abandoned=True
            )
        return node_changes.drain_node(configuration, self.name, is_removal=self.is_removal)


class DrainZone(Command, frozen=True):
    """Begins the removal of all nodes of a zone at once, so that none replaces another."""

    zone: str
    abandons_disks: bool = False

    def apply_to(self, configuration: Configuration) -> Configuration:
        for name in node_changes.list_zone_nodes(configuration, self.zone):
            command = DrainNode(name, is_removal=True, abandons_disk=self.abandons_disks)
            configuration = command.apply_to(configuration)
        return configuration


class CancelDrain(Command, frozen=True):
    name: str

    def apply_to(self, configuration: Configuration) -> Configuration:
        return node_changes.cancel_drain(configuration, self.name)


class RemoveNode(Command, frozen=True):
    """Removes a drained node, and revokes its certificates."""

    name: str
    serial_numbers: tuple[_SerialNumber, ...]

    def apply_to(self, configuration: Configuration) -> Configuration:
        removed = replace(
            node_changes.remove_node(configuration, self.name),
            revoked_serial_numbers=configuration.revoked_serial_numbers + self.serial_numbers,
        )
        removed = record_removed_node(removed, configuration.nodes[self.name])
        return begin_revocation(removed, "certificate", self.name)


class ConfirmNodeStopped(Command, frozen=True):
    """Ends the wait of revocations for a removed node."""

    name: str

    def apply_to(self, configuration: Configuration) -> Configuration:
        return confirm_node_stopped(configuration, self.name)


class ChangeSettings(Command, frozen=True):
    """A field that is `UNSET` keeps its value."""

    retention_days: int | UnsetType | None = UNSET
    rebuild_after_seconds: int | UnsetType = UNSET
    replica_count: int | UnsetType = UNSET

    def apply_to(self, configuration: Configuration) -> Configuration:
        if self.retention_days is not UNSET:
            configuration = replace(configuration, retention_days=self.retention_days)
        if self.rebuild_after_seconds is not UNSET:
            configuration = replace(configuration, rebuild_after_seconds=self.rebuild_after_seconds)
        if self.replica_count is not UNSET:
            configuration = node_changes.set_replica_count(configuration, self.replica_count)
        return configuration


NodeCommand = (
    AddNodes
    | DrainNode
    | DrainZone
    | CancelDrain
    | RemoveNode
    | ConfirmNodeStopped
    | ChangeSettings
)
