"""`rokstad cluster recover`: continues a cluster as a new incarnation, on the nodes that answer."""

import asyncio
import time
from collections.abc import Collection
from contextlib import aclosing
from dataclasses import dataclass
from pathlib import Path

from rokstad.admin.directory import ClusterDirectory
from rokstad.configuration.incarnations import Recovery
from rokstad.configuration.lineage import may_descend_from
from rokstad.configuration.local_copy import DiskState
from rokstad.configuration.model import (
    Configuration,
    Role,
    Token,
    generate_token_secret,
    hash_token,
)
from rokstad.configuration.paxos import QUERY_TIMEOUT_SECONDS, TRANSFER_TIMEOUT_SECONDS
from rokstad.configuration.token_commands import CreateToken
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.configuration_calls import BEGIN_INCARNATION, DESCRIBE_COPY, CopyDescription
from rokstad.net.connection import Hello
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind

# A new admin token needs etcd, which the remaining nodes may first have to start again.
_COMMAND_TIMEOUT_SECONDS = 120.0


@dataclass(frozen=True)
class RecoveryPlan:
    """The copy from which a cluster would continue, and the state of each node that answered."""

    source: str
    copies: dict[str, CopyDescription]

    @property
    def base(self) -> Configuration:
        return self.copies[self.source].configuration

    @property
    def silent_nodes(self) -> list[str]:
        return sorted(self.base.nodes.keys() - self.copies.keys())

    @property
    def intact_nodes(self) -> set[str]:
        """The nodes that answered with a disk that was not restored, old or empty."""
        return {
            name
            for name, each in self.copies.items()
            if each.status.disk_state is DiskState.MEMBER and not each.status.is_pristine
        }

    @property
    def is_intact(self) -> bool:
        """Whether all nodes answered as members of one history."""
        return not self.silent_nodes and all(
            each.status.disk_state is DiskState.MEMBER
            and each.configuration.incarnation == self.base.incarnation
            and may_descend_from(self.base, each.configuration)
            for each in self.copies.values()
        )

    def list_incomplete_links(self) -> list[str]:
        """Return the links of which a majority of replicas is not intact."""
        placements = sorted(self.base.placements.items())
        nodes = self.intact_nodes
        return [link for link, each in placements if not each.intersects_every_majority(nodes)]

    def list_lost_links(self) -> list[str]:
        """Return the links of which no replica answered."""
        placements = sorted(self.base.placements.items())
        return [link for link, each in placements if self.copies.keys().isdisjoint(each.nodes)]

    def validate_given_up(self, names: Collection[str]) -> None:
        """Raise `InvalidInputError` unless the nodes and zones in `names` are the silent nodes."""
        nodes = self.base.nodes.values()
        if unknown := set(names).difference(*((node.name, node.zone) for node in nodes)):
            raise InvalidInputError(f"--give-up must name nodes or zones, got {min(unknown)!r}")
        selected = {node.name for node in nodes if node.name in names or node.zone in names}
        if running := sorted(selected & self.copies.keys()):
            raise InvalidInputError(
                f"--give-up must name no node that answers, got {', '.join(running)}"
            )
        if selected != set(self.silent_nodes):
            raise InvalidInputError(
                "nothing was changed; start the silent nodes, or if they are gone for good, add "
                f"--give-up {','.join(self.silent_nodes)}"
            )


def plan_recovery(directory: Path, source: str = "") -> RecoveryPlan:
    """Ask every node for its copy. By default, the plan continues from the newest one."""
    copies = asyncio.run(describe_copies(directory))
    if not copies:
        raise UnavailableError("no node answers; start those that are left")
    if source and source not in copies:
        raise InvalidInputError(f"--from must be one of {sorted(copies)}, got {source!r}")

    def rank_copy(name: str) -> tuple[object, ...]:
        status = copies[name].status
        is_member = status.disk_state is DiskState.MEMBER
        return status.disk_state is not DiskState.REJOINING, status.version, is_member

    return RecoveryPlan(source or max(sorted(copies), key=rank_copy), copies)


def recover_cluster(
    directory: Path, plan: RecoveryPlan, *, keeps_token: bool = False
) -> tuple[Configuration, str | None]:
    """Execute `plan`. Return the result, and the name of any new token in client.toml."""
    cluster_directory = ClusterDirectory(directory)
    with cluster_directory.hold_lock():
        token_hash = cluster_directory.read_token_hash() if keeps_token else ""
        return asyncio.run(_execute_plan(cluster_directory, plan, token_hash))


async def replace_admin_token(
    session: ClusterSession, directory: ClusterDirectory, configuration: Configuration
) -> str:
    """Write a new admin token to client.toml, and return its name."""
    secret = generate_token_secret()
    token = Token(f"admin-{configuration.incarnation.number}", Role.ADMIN, int(time.time()))
    await session.execute_command(CreateToken(hash_token(secret), token))
    directory.write_addresses(configuration, secret)
    return token.name


def _open_session(directory: Path) -> "aclosing[ClusterSession]":
    session = ClusterSession(directory, PeerKind.ADMIN, timeout_seconds=_COMMAND_TIMEOUT_SECONDS)
    # The nodes that are left may have an earlier incarnation, and must not stop for this one.
    session.transport.set_hello(Hello(session.transport.hello.incarnation))
    return aclosing(session)


async def describe_copies(directory: Path) -> dict[str, CopyDescription]:
    """Return the state of each node that answers, whatever its incarnation."""
    async with _open_session(directory) as session:
        nodes, copies, asked = dict(session.nodes), dict[str, CopyDescription](), set[str]()
        while names := nodes.keys() - asked:
            asked |= names
            session.transport.set_nodes(nodes)
            copies |= await DESCRIBE_COPY.gather_replies(
                session.transport, names, None, 2 * QUERY_TIMEOUT_SECONDS
            )
            for description in copies.values():
                nodes = description.configuration.nodes | nodes
        return copies


async def _execute_plan(
    directory: ClusterDirectory, plan: RecoveryPlan, kept_token_hash: str
) -> tuple[Configuration, str | None]:
    serial_numbers = (
        each for name in plan.silent_nodes for each in directory.list_serial_numbers(name)
    )
    recovery = Recovery(kept_token_hash, (*plan.silent_nodes,), (*serial_numbers,))
    async with _open_session(directory.path) as session:
        session.nodes = plan.base.nodes
        session.transport.set_nodes(session.nodes)
        first = await BEGIN_INCARNATION.send_request(
            session.transport, plan.source, recovery, TRANSFER_TIMEOUT_SECONDS
        )
        directory.write_addresses(first)
        directory.write_configurations(await session.fetch_configuration(), session.inventory_data)
        for name in plan.silent_nodes:
            directory.retire_node(name)
        if (kept := first.tokens.get(kept_token_hash)) and not kept.is_suspended:
            return first, None
        return first, await replace_admin_token(session, directory, first)
