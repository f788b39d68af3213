"""Tracks each revocation of a token or of a node's certificates until every node has stored it.

A majority makes it effective. A node that lacks it would accept the credential while it is
partitioned, or after forming a majority with nodes whose disks were rolled back.
"""

from collections.abc import Collection

from msgspec.structs import replace

from rokstad.configuration.model import Configuration, CredentialType, Revocation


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
    unconfirmed = tuple(sorted(configuration.voters.difference(holders)))
    revocations = (
        replace(each, unconfirmed_nodes=unconfirmed) if each.generation <= generation else each
        for each in configuration.incomplete_revocations
    )
    incomplete = tuple(each for each in revocations if each.unconfirmed_nodes)
    return replace(configuration, incomplete_revocations=incomplete)


def describe_revocation(
    credential_type: CredentialType, name: str, unconfirmed_nodes: Collection[str]
) -> str:
    return (
        f"The revocation of {credential_type} {name} is incomplete: it is not confirmed on "
        f"{', '.join(unconfirmed_nodes)}. Repair or remove each of these nodes."
    )
