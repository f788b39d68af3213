"""A gateway's or an administrator's access to the configuration of a running cluster."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec.structs import replace

from rokstad.configuration.encoding import decode_inventory
from rokstad.configuration.incarnations import Recovery
from rokstad.configuration.model import Configuration, Inventory, NodeInfo
from rokstad.configuration.paxos import TRANSFER_TIMEOUT_SECONDS
from rokstad.configuration.requests import AnyCommand, CommandRequest
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.calls import Call
from rokstad.net.configuration_calls import EXECUTE_COMMAND, GET_CONFIGURATION, GET_INVENTORY
from rokstad.net.credentials import Credentials
from rokstad.net.incarnation_file import follow_incarnations
from rokstad.net.transport import PeerKind, Transport

# The name of an `AddressFile`.
ADDRESS_FILE = "nodes.json"
# The pause after a failed request.
_RETRY_SECONDS = 0.25

_Request = TypeVar("_Request")
_Reply = TypeVar("_Reply")


class AddressFile(msgspec.Struct):
    """The content of nodes.json: the nodes that a gateway or an administrator contacts first."""

    format_version: Literal[1]
    nodes: dict[str, NodeInfo]


def read_addresses(directory: Path) -> dict[str, NodeInfo]:
    path = directory / ADDRESS_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=AddressFile).nodes
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(
            f"--cluster must be a directory written by `rokstad cluster init`; {path}: {error}"
        ) from error


class ClusterSession:
    """Connects with the credentials in the subdirectory `kind` of a cluster directory."""

    def __init__(self, directory: Path, kind: PeerKind, *, timeout_seconds: float = 30.0) -> None:
        self._directory = directory / kind
        self.nodes = read_addresses(self._directory)
        self.transport = Transport(kind, Credentials(directory / kind), self.nodes)
        follow_incarnations(self.transport, self._directory)
        # The encoded inventory of the latest configuration that was returned with one.
        self.inventory_data = b""
        self._timeout_seconds = timeout_seconds
        self._source = ""
        self._failure_counts: Counter[str] = Counter()
        self._inventory: tuple[str, Inventory] = ("", {})

    async def aclose(self) -> None:
        self.transport.close()

    async def fetch_configuration(
        self, *, has_inventory: bool = True, needs_majority: bool = True
    ) -> Configuration:
        """Return the newest configuration of a majority, which has every confirmed change.

        Without `needs_majority`, any node suffices, and the result may be out of date.
        """
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                configuration = await self._fetch_newest(needs_majority=needs_majority)
                return await self._add_inventory(configuration) if has_inventory else configuration
            except UnavailableError:
                if time.monotonic() > deadline:
                    raise
                await asyncio.sleep(_RETRY_SECONDS)

    async def execute_command(
        self, command: AnyCommand, *, recovery: Recovery | None = None
    ) -> Configuration:
        """Apply `command` once, through any node, and return a configuration that includes it.

        After `InvalidInputError` it never takes effect. After `UnavailableError` it still may.
        """
        generation = (await self.fetch_configuration(has_inventory=False)).generation
        request = CommandRequest(secrets.token_bytes(16), generation, command, recovery)
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            try:
                committed = await EXECUTE_COMMAND.send_request(
                    self.transport, self._source, request, TRANSFER_TIMEOUT_SECONDS
                )
                return await self._add_inventory(committed)
            except UnavailableError:
                self._failure_counts[self._source] += 1
                if time.monotonic() > deadline:
                    raise
            request = replace(request, is_retry=True)
            await asyncio.sleep(_RETRY_SECONDS)
            with suppress(UnavailableError):
                await self._fetch_newest()

    async def send_query(self, call: Call[_Request, _Reply], request: _Request) -> _Reply:
        """Return the reply of a node with the newest configuration to a read-only request."""
        deadline = time.monotonic() + self._timeout_seconds
        while True:
            await self.fetch_configuration(has_inventory=False)
            try:
                return await call.send_request(
                    self.transport, self._source, request, self._timeout_seconds
                )
            except UnavailableError:
                self._failure_counts[self._source] += 1
                if time.monotonic() > deadline:
                    raise
            await asyncio.sleep(_RETRY_SECONDS)

    async def _fetch_newest(self, *, needs_majority: bool = True) -> Configuration:
        def is_sufficient(copies: Mapping[str, Configuration]) -> bool:
            """A node that the copies do not list may answer with a later incarnation."""
            listed = {name for copy in copies.values() for name in copy.nodes}
            return _has_majority(copies) and listed.issuperset(requested)

        requested = self.nodes
        replies = await GET_CONFIGURATION.gather_replies(
            self.transport, requested, None, timeout_seconds=5, is_sufficient=is_sufficient
        )
        incarnation = self.transport.hello.incarnation
        copies = {name: copy for name, copy in replies.items() if copy.incarnation == incarnation}
        if copies:
            self._source = max(
                copies, key=lambda name: (copies[name].version, -self._failure_counts[name])
            )
            configuration, has_majority = copies[self._source], _has_majority(copies)
            # A minority may not know the newest nodes, so it can only add addresses.
            self.nodes = configuration.nodes if has_majority else configuration.nodes | requested
            self.transport.set_nodes(self.nodes)
            if not has_majority and self.nodes.keys() > requested.keys():
                return await self._fetch_newest(needs_majority=needs_majority)
            if has_majority or not needs_majority:
                return configuration
        else:
            # All known nodes may have been replaced since the last request.
            with suppress(InvalidInputError):
                self.nodes = requested | read_addresses(self._directory)
                self.transport.set_nodes(self.nodes)
        if mismatches := self.transport.version_mismatches:
            reasons = "; ".join(f"{name} {text}" for name, text in sorted(mismatches.items()))
            raise UnavailableError(f"no majority of the nodes gave a configuration: {reasons}")
        raise UnavailableError(
            f"{len(copies) or 'none'} of the {len(self.nodes)} nodes gave a configuration; "
            "a majority must be reachable (if it is gone for good, run `rokstad cluster recover`)"
        )

    async def _add_inventory(self, configuration: Configuration) -> Configuration:
        digest = configuration.inventory_digest
        if digest != self._inventory[0]:
            try:
                self.inventory_data = await GET_INVENTORY.send_request(
                    self.transport, self._source, digest, TRANSFER_TIMEOUT_SECONDS
                )
            except UnavailableError:
                self._failure_counts[self._source] += 1
                raise
            self._inventory = digest, decode_inventory(self.inventory_data, self._inventory[1])
        return replace(configuration, links=self._inventory[1])


def _has_majority(copies: Mapping[str, Configuration]) -> bool:
    """Return whether the nodes of `copies` are a majority in the newest one."""
    newest = max(copies.values(), key=lambda copy: copy.version, default=None)
    return newest is not None and newest.is_majority(copies)
