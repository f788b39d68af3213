"""Runs `configuration.incarnations` on a node, for a restore or for the administrator."""

import secrets
import time

import structlog
from msgspec.structs import replace

from rokstad.configuration.incarnations import Recovery, attach_copy, begin_incarnation
from rokstad.configuration.local_copy import DiskState
from rokstad.configuration.model import Configuration, Freshness
from rokstad.net.configuration_calls import (
    BEGIN_INCARNATION,
    DESCRIBE_COPY,
    CopyDescription,
)
from rokstad.net.connection import Hello
from rokstad.net.transport import PeerKind, Transport, get_peer_kind
from rokstad.node.control.configuration_replica import ConfigurationReplica

# A running cluster contacts an absent node within this time, even if its backup lists no other.
_CONTACT_SECONDS = 3.0
# A gateway must not be able to use up the numbers of incarnations.
_MAX_NUMBER = 1 << 40

_logger = structlog.get_logger()


class RecoveryService:
    """Begins incarnations, and stops the node if another one has begun without it."""

    def __init__(
        self, replica: ConfigurationReplica, transport: Transport, kept_token_hash: str = ""
    ) -> None:
        """`kept_token_hash` is that of the latest restore."""
        self._replica, self._copy, self._transport = replica, replica.copy, transport
        self._kept_token_hash = kept_token_hash
        self._start_time = time.monotonic()
        transport.on_hello = self._observe_hello
        transport.unfenced_channels |= {DESCRIBE_COPY.channel, BEGIN_INCARNATION.channel}
        DESCRIBE_COPY.register_handler(transport, self._describe_copy)
        BEGIN_INCARNATION.register_handler(transport, self.begin_incarnation)

    async def attach_copy(self) -> None:
        """Make one attempt to turn a restored or rejoining disk into a member."""
        has_waited = time.monotonic() > self._start_time + _CONTACT_SECONDS
        if await self._replica.run_operation(attach_copy(self._copy)) and has_waited:
            await self.begin_incarnation(Recovery(self._kept_token_hash))

    async def force_recovery(self, recovery: Recovery) -> None:
        """Begin an incarnation if a majority answers, but a silent node may have a newer copy."""
        if not await self._replica.synchronize_copy() and self._copy.freshness is Freshness.CURRENT:
            await self.begin_incarnation(recovery)

    async def begin_incarnation(self, recovery: Recovery) -> Configuration:
        """Continue from this node's copy, and return the result without its inventory."""
        # A gateway may have followed an incarnation of which no disk is left.
        numbers = [each.incarnation.number for each in self._transport.list_peer_hellos().values()]
        operation = begin_incarnation(
            self._copy,
            recovery,
            min_number=max((number for number in numbers if number < _MAX_NUMBER), default=0),
            nonce=secrets.randbits(63) + 1,
            now_ns=time.time_ns(),
        )
        await self._replica.run_operation(operation)
        _logger.warning("incarnation_begun", incarnation=str(self._copy.configuration.incarnation))
        return replace(self._copy.configuration, links={})

    def check_history(self) -> str | None:
        """Return the problem and its remedy, if the node needs the operator to continue."""
        copy, diverged_peers = self._copy, ", ".join(self._replica.list_diverged_peers())
        if copy.disk_state is DiskState.REJOINING:
            return (
                "is rejoining, and waits for a running cluster; if there is none, run "
                "`rokstad cluster recover`"
            )
        if copy.disk_state is DiskState.RESTORED and copy.awaited_nodes and not diverged_peers:
            return (
                f"was restored, and waits for {', '.join(sorted(copy.awaited_nodes))}; start "
                "each, or give it up with `rokstad cluster recover`"
            )
        if diverged_peers:
            return (
                f"has another history than {diverged_peers}; to give up its settings, stop it and "
                f"run `rokstad rejoin`, or to give up theirs, run `rokstad cluster recover --from "
                f"{copy.name}`"
            )
        if copy.disk_state is DiskState.RESTORED:
            return "was restored, and is comparing its configuration with the other nodes'"
        for peer, hello in sorted(self._transport.list_peer_hellos().items()):
            is_node, own = get_peer_kind(peer) is PeerKind.NODE, copy.configuration.incarnation
            if is_node and hello.is_confirmed and hello.incarnation < own:
                return (
                    f"refuses {peer}, which runs with a disk of an earlier incarnation; stop that, "
                    "and run `rokstad rejoin` for it"
                )
            if not is_node and hello.incarnation > own:
                return (
                    "is refused by a gateway or an edge that has followed a later incarnation; if "
                    "that no longer runs anywhere, run `rokstad cluster recover --from "
                    f"{copy.name}`"
                )
        return None

    def _observe_hello(self, peer: str, hello: Hello) -> None:
        """A gateway or a removed node may be in other hands, so neither can stop this node."""
        is_trusted = get_peer_kind(peer) in (PeerKind.NODE, PeerKind.ADMIN)
        if hello.is_confirmed and is_trusted and peer not in self._transport.removed_nodes:
            self._copy.observe_incarnation(hello.incarnation)
            self._replica.publish_state()

    async def _describe_copy(self, _request: None) -> CopyDescription:
        configuration = replace(self._copy.configuration, links={})
        return CopyDescription(configuration, self._copy.create_status())
