"""Blocking operations on a running cluster, with the administrator's certificate."""

import asyncio
import hashlib
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from rokstad.admin.creation import list_hosts
from rokstad.admin.directory import LOOPBACK_HOST, ClusterDirectory, plan_nodes
from rokstad.admin.recovery import replace_admin_token
from rokstad.configuration import node_changes
from rokstad.configuration.drain_delays import describe_drain_delay
from rokstad.configuration.incarnations import Recovery
from rokstad.configuration.model import Configuration, NodeInfo
from rokstad.configuration.node_commands import (
    AddNodes,
    ChangeSettings,
    ConfirmNodeStopped,
    DrainNode,
    RemoveNode,
)
from rokstad.configuration.requests import AnyCommand
from rokstad.configuration.revocations import list_unstopped_nodes
from rokstad.configuration.sensor_commands import AddSensors, RotateLinkKey
from rokstad.context.settings import SENSOR_DIRECTORY, read_radio_key
from rokstad.errors import InvalidInputError, RokstadError, UnavailableError
from rokstad.net.credentials import Credentials
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.node.administrator_calls import RESOLVE_END, EndRequest
from rokstad.node.control.removal import NOTIFY_REMOVAL, PROBE_TIMEOUT_SECONDS, is_node_stopped
from rokstad.node.key_service import KEY_STATUS, KeyStatus
from rokstad.node.retention import PREVIEW_RETENTION, RetentionPreview
from rokstad.protocol.inventory import has_radio
from rokstad.protocol.link import MASTER_KEY_BYTES

_POLL_SECONDS = 0.5


class Administrator:
    """A context manager that keeps the cluster directory in step with its changes."""

    def __init__(self, directory: Path, *, timeout_seconds: float = 15.0) -> None:
        self.new_token_name: str | None = None
        self._directory = ClusterDirectory(directory)
        self._session = ClusterSession(directory, PeerKind.ADMIN, timeout_seconds=timeout_seconds)
        self._runner = asyncio.Runner()
        self._timeout_seconds = timeout_seconds

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._runner.run(self._session.aclose())
        self._runner.close()

    def fetch_configuration(self) -> Configuration:
        return self._runner.run(self._session.fetch_configuration())

    def execute_command(self, command: AnyCommand, *, is_forced: bool = False) -> Configuration:
        """If `is_forced` has suspended the token of client.toml, that gets `new_token_name`."""
        recovery = Recovery() if is_forced else None
        configuration = self._runner.run(self._session.execute_command(command, recovery=recovery))
        token = configuration.tokens.get(self._directory.read_token_hash()) if is_forced else None
        if token and token.is_suspended:
            replacement = replace_admin_token(self._session, self._directory, configuration)
            self.new_token_name = self._runner.run(replacement)
        return configuration

    def resolve_end(self, request: EndRequest) -> int:
        """Return the second at which installations can end without preceding a stored reading."""
        start_time = time.monotonic()
        try:
            return self._runner.run(self._session.send_query(RESOLVE_END, request))
        except InvalidInputError:
            delay_seconds = int(time.monotonic() - start_time)
            if request.administrator_second is None or not delay_seconds:
                raise
            # A request that has waited for a node appears to come from a slow clock.
            request.administrator_second += delay_seconds
        return self._runner.run(self._session.send_query(RESOLVE_END, request))

    def add_nodes(
        self,
        node_count: int | None,
        hosts: Sequence[str] = (),
        zones: Sequence[str] = (),
        base_port: int | None = None,
        predecessor: str = "",
        *,
        is_forced: bool = False,
    ) -> list[NodeInfo]:
        """Register nodes and write their directories. They get replicas once they run.

        Nodes that an interrupted call has registered on the same hosts are completed instead.
        """
        all_hosts = list_hosts(node_count, hosts)
        with self._directory.hold_lock():
            configuration = self.fetch_configuration()
            written = self._directory.list_written_nodes()
            nodes = [
                node
                for node in configuration.nodes.values()
                if node.state == "joining"
                and (node.name not in written or (predecessor and node.predecessor == predecessor))
            ]
            if [(node.host, node.predecessor) for node in nodes] != [
                (host, predecessor) for host in all_hosts
            ]:
                configuration, nodes = self._register_nodes(
                    all_hosts, zones, base_port, predecessor, is_forced=is_forced
                )
            self._write_nodes(configuration, [node.name for node in nodes], is_local=not hosts)
        return nodes

    def _register_nodes(
        self,
        all_hosts: Sequence[str],
        zones: Sequence[str],
        base_port: int | None,
        predecessor: str,
        *,
        is_forced: bool,
    ) -> tuple[Configuration, list[NodeInfo]]:
        while True:
            base = self.fetch_configuration()
            first_port = min(node.api_port for node in base.nodes.values())
            nodes = tuple(
                replace(node, state="joining", predecessor=predecessor)
                for node in plan_nodes(
                    base, all_hosts, zones, first_port if base_port is None else base_port
                )
            )
            try:
                return self.execute_command(AddNodes(nodes), is_forced=is_forced), list(nodes)
            except InvalidInputError:
                # Plan again only if a concurrent command has taken the names.
                if self.fetch_configuration().next_node_index == base.next_node_index:
                    raise

    def add_successor(
        self, name: str, host: str, base_port: int | None, *, is_forced: bool = False
    ) -> NodeInfo:
        """Return the node that replaces `name`. It is added unless an earlier call has done so."""
        configuration = self.fetch_configuration()
        successors = (
            node
            for node in configuration.nodes.values()
            if node.predecessor == name
            and (node.state == "joining" or name not in configuration.placement_nodes)
        )
        if (successor := next(successors, None)) is None:
            zone = node_changes.get_node(configuration, name).zone
            hosts, zones = [host] if host else [], [zone] if zone else []
            node_count = None if host else 1
            return self.add_nodes(node_count, hosts, zones, base_port, name, is_forced=is_forced)[0]
        if successor.host != (host or LOOPBACK_HOST):
            raise InvalidInputError(
                f"{successor.name} on {successor.host} already replaces {name}; pass that --host, "
                f"or first remove {successor.name}"
            )
        # The successor can join only once the configuration has recovered.
        self.execute_command(ChangeSettings(), is_forced=is_forced)
        if successor.state == "joining":
            with self._directory.hold_lock():
                self._write_nodes(self.fetch_configuration(), [successor.name], is_local=not host)
        return successor

    def poll_join(self, name: str) -> Iterator[str]:
        """Yield the state of node `name` periodically, until it has joined."""
        while (state := node_changes.get_node(self.fetch_configuration(), name).state) == "joining":
            yield state
            time.sleep(_POLL_SECONDS)

    def drain_node(
        self, name: str, *, is_removal: bool = False, is_forced: bool = False
    ) -> Iterator[int]:
        """Begin a drain, and yield the number of assignments left until it is zero."""
        command = DrainNode(name, is_removal, abandons_disk=is_removal and is_forced)
        configuration = self.execute_command(command, is_forced=is_forced)
        while remaining_count := node_changes.count_assignments(configuration, name):
            if configuration.nodes[name].state == "active":
                raise RokstadError(f"another command has cancelled the drain of {name}")
            yield remaining_count
            time.sleep(_POLL_SECONDS)
            configuration = self.fetch_configuration()

    def remove_node(self, name: str) -> tuple[str, ...]:
        """Remove a drained node, which exits if it runs. Return the revoked serial numbers.

        For a node that is already removed, only the cluster directory is updated.
        """
        with self._directory.hold_lock():
            serial_numbers = self._directory.list_serial_numbers(name)
            if name not in (configuration := self.fetch_configuration()).removed_nodes:
                configuration = self.execute_command(RemoveNode(name, serial_numbers))
            self._directory.write_addresses(configuration)
            self._write_configurations(configuration)
            self._directory.retire_node(name)
        return serial_numbers

    def describe_drain_delay(self, name: str) -> str | None:
        """Return the remedy if a node that does not respond may delay the drain of `name`."""
        configuration = self.fetch_configuration()
        request = KEY_STATUS.gather_replies(
            self._session.transport, configuration.nodes, None, PROBE_TIMEOUT_SECONDS
        )
        return describe_drain_delay(configuration, name, self._runner.run(request))

    def stop_removed_node(self, name: str, *, is_stopped: bool = False) -> bool:
        """Tell a removed node to exit, unless it `is_stopped`. Return whether it has stopped."""
        configuration = self.fetch_configuration()
        nodes = {each.node.name: each.node for each in list_unstopped_nodes(configuration)}
        if name not in nodes:
            return True
        self._session.transport.set_nodes(configuration.nodes | nodes)
        if not (is_stopped or self._runner.run(self._request_exit(nodes[name]))):
            return False
        self.execute_command(ConfirmNodeStopped(name))
        return True

    async def _request_exit(self, node: NodeInfo) -> bool:
        # A node that is already exiting does not reply.
        deadline = time.monotonic() + PROBE_TIMEOUT_SECONDS
        with suppress(RokstadError):
            await NOTIFY_REMOVAL.send_request(
                self._session.transport, node.name, None, PROBE_TIMEOUT_SECONDS
            )
            deadline += self._timeout_seconds
        while not await is_node_stopped(node):
            if time.monotonic() > deadline:
                return False
            await asyncio.sleep(_POLL_SECONDS)
        return True

    def preview_retention(self, retention_days: int) -> dict[str, RetentionPreview]:
        """Return what would expire on each link, or raise `UnavailableError`."""
        configuration = self.fetch_configuration()
        previews: dict[str, RetentionPreview] = {}
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            request = PREVIEW_RETENTION.gather_replies(
                self._session.transport, configuration.nodes, retention_days, self._timeout_seconds
            )
            for reply in self._runner.run(request).values():
                previews |= reply
            if not (missing := configuration.links.keys() - previews.keys()):
                return previews
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"cannot tell which readings would expire: {len(missing)} link(s) are "
                    f"unavailable, among them {min(missing)!r}"
                )
            time.sleep(_POLL_SECONDS)

    def confirm_certificates(self) -> None:
        """Wait until every node uses the TLS files that the cluster directory has for it."""
        path = self._directory.path
        self._confirm_keys(
            lambda name, status: status.tls_digest == Credentials(path / name).compute_digest(),
            "the current .pem files; copy them there, or pass --force",
        )

    def rotate_link_key(self, link: str, *, is_forced: bool = False) -> Configuration:
        """Derive new keys for `link` from the newest radio key, which every node must have."""
        return self.execute_command(
            RotateLinkKey(link, self._confirm_radio_key(0, is_forced=is_forced))
        )

    def add_sensors(self, command: AddSensors, *, is_forced: bool = False) -> Configuration:
        """Execute `command`. A new link gets the newest radio key, which every node must have."""
        configuration = self.fetch_configuration()
        has_new_link = any(
            has_radio(sensor) and sensor.link not in configuration.links
            for sensor in command.sensors
        )
        # The command needs only the subdirectory admin, from which no key can be rotated.
        if has_new_link and (self._directory.path / SENSOR_DIRECTORY).exists():
            used_index = max(configuration.radio_key_indices.values(), default=0)
            index = self._confirm_radio_key(used_index, is_forced=is_forced)
            command = replace(command, radio_key_index=index)
        return self.execute_command(command)

    def _confirm_radio_key(self, confirmed_index: int, *, is_forced: bool) -> int:
        """Return the newest key's index. Above `confirmed_index`, every node must have that key."""
        radio_key = read_radio_key(self._directory.path / SENSOR_DIRECTORY)
        index, digest = len(radio_key) // MASTER_KEY_BYTES - 1, hashlib.sha256(radio_key).digest()
        if index > confirmed_index:
            self._confirm_keys(
                lambda _, status: status.radio_key_digest == digest,
                "the current radio.key; copy it there and restart the node, or if it is down, pass "
                "--force",
                is_forced=is_forced,
            )
        return index

    def _write_nodes(
        self, configuration: Configuration, names: Sequence[str], *, is_local: bool
    ) -> None:
        self._write_configurations(configuration)
        self._directory.write_nodes(configuration, names, is_local=is_local)
        self._directory.write_addresses(configuration)

    def _write_configurations(self, configuration: Configuration) -> None:
        self._directory.write_configurations(configuration, self._session.inventory_data)

    def _confirm_keys(
        self,
        is_current: Callable[[str, KeyStatus], bool],
        description: str,
        *,
        is_forced: bool = False,
    ) -> None:
        """Wait for every node, or if `is_forced`, for a majority and every node that responds."""
        configuration = self.fetch_configuration()
        pending = set(configuration.nodes)
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            request = KEY_STATUS.gather_replies(self._session.transport, pending, None)
            replies = self._runner.run(request)
            for name, status in replies.items():
                if is_current(name, status):
                    pending.remove(name)
            has_majority = configuration.is_majority(configuration.voters - pending)
            if not pending or (is_forced and has_majority and pending.isdisjoint(replies)):
                return
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"{', '.join(sorted(pending))} did not confirm {description}"
                )
            time.sleep(_POLL_SECONDS)
