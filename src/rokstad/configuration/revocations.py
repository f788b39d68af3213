"""Tracks each revocation of a token or of a node's certificates until every node has stored it.

A majority makes it effective. A node that lacks it would accept the credential while it is
partitioned, or after forming a majority with nodes whose disks were rolled back. So would a
removed node that is cut off, until it is known to have stopped.
"""

from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from rokstad.configuration.model import (
    REMOVED_NODE_PREFIX,
    Configuration,
    CredentialType,
    NodeInfo,
    Revocation,
)


class RemovedNode(msgspec.Struct, frozen=True):
    """A removed node that may still run, and the names of the tokens that it may accept."""

    node: NodeInfo
    token_names: tuple[str, ...]


def record_removed_node(configuration: Configuration, node: NodeInfo) -> Configuration:
    """Make the revocations of the tokens that `node` knows wait until it has stopped."""
    if node.state == "joining":
        return configuration
    names = {token.name for token in configuration.tokens.values()} | {
        each.name
        for each in configuration.incomplete_revocations
        if each.credential_type == "token" and node.name in each.unconfirmed_nodes
    }
    data = msgspec.msgpack.encode(RemovedNode(node, tuple(sorted(names))))
    documents = configuration.documents | {REMOVED_NODE_PREFIX + node.name: data}
    return replace(configuration, documents=documents)


def list_unstopped_nodes(configuration: Configuration) -> list[RemovedNode]:
    """Return the removed nodes that are not known to have stopped."""
    return [
        msgspec.msgpack.decode(data, type=RemovedNode)
        for key, data in configuration.documents.items()
        if key.startswith(REMOVED_NODE_PREFIX)
    ]


def confirm_node_stopped(configuration: Configuration, name: str) -> Configuration:
    """Record that the removed node `name` accepts no token any more."""
    documents = dict(configuration.documents)
    documents.pop(REMOVED_NODE_PREFIX + name, None)
    return replace(configuration, documents=documents)


def begin_revocation(
    configuration: Configuration, credential_type: CredentialType, name: str
) -> Configuration:
    """Add a revocation to a configuration that is about to become the next generation."""
    revocation = Revocation(
        credential_type, name, configuration.generation + 1, tuple(sorted(configuration.voters))
    )
    return replace(
        configuration, incomplete_revocations=(*configuration.incomplete_revocations, revocation)
    )


def confirm_revocations(
    configuration: Configuration, generation: int, holders: Collection[str]
) -> Configuration:
    """Record that `holders` all had `generation` on disk at the same time."""
    removed_nodes = list_unstopped_nodes(configuration)

    def update_revocation(revocation: Revocation) -> Revocation:
        unconfirmed = configuration.voters.difference(holders).union(
            each.node.name
            for each in removed_nodes
            if revocation.credential_type == "token" and revocation.name in each.token_names
        )
        return replace(revocation, unconfirmed_nodes=tuple(sorted(unconfirmed)))

    revocations = (
        update_revocation(each) if each.generation <= generation else each
        for each in configuration.incomplete_revocations
    )
    incomplete = tuple(each for each in revocations if each.unconfirmed_nodes)
    return replace(configuration, incomplete_revocations=incomplete)


def describe_revocation(
    credential_type: CredentialType, name: str, unconfirmed_nodes: Collection[str]
) -> str:
    return (
        f"The revocation of {credential_type} {name} is incomplete: it is not confirmed on "
        f"{', '.join(unconfirmed_nodes)}. Repair or remove each of these nodes. If one is "
        "already removed, stop it, and run remove-node for it with --stopped."
    )
