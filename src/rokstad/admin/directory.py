"""The directory that `rokstad cluster init` writes. docs/operations.md lists its content."""

import contextlib
import enum
import fcntl
import ipaddress
import re
import secrets
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rokstad.admin.certificates import (
    constrain_authority,
    create_authority,
    extract_certificate,
    issue_identity,
)
from rokstad.admin.issued_certificates import IssuedCertificates
from rokstad.configuration.encoding import encode_compressed
from rokstad.configuration.model import (
    PORTS_PER_NODE,
    Configuration,
    NodeInfo,
    Role,
    Token,
    format_node_name,
    generate_token_secret,
    hash_token,
)
from rokstad.context import settings
from rokstad.errors import InvalidInputError
from rokstad.net.credentials import AUTHORITY_FILE, CLIENT_AUTHORITY_FILE, IDENTITY_FILE
from rokstad.net.identities import get_expiry_time
from rokstad.net.session import ADDRESS_FILE, AddressFile, read_addresses
from rokstad.net.transport import NODE_DOMAIN, PeerKind, format_node_host
from rokstad.node.control.configuration_store import ConfigurationStore
from rokstad.protocol.link import MASTER_KEY_BYTES
from rokstad.storage.files import sync_path
from rokstad.storage.private_files import write_private_file

LOOPBACK_HOST = "127.0.0.1"
# Every node certificate is also valid for these, so that an SSH tunnel reaches the API.
_LOCAL_HOSTS = ("localhost", LOOPBACK_HOST)
_HOST_NAME = re.compile(r"(?=.{1,253}$)\w[\w-]{0,62}(\.\w[\w-]{0,62})*", re.ASCII)
# The authority that signs the nodes' certificates.
_NODE_AUTHORITY = "nodes"
# The authority that signs the certificates of gateways and the administrator.
_CLIENT_AUTHORITY = "clients"
_CLIENT_KINDS = (PeerKind.GATEWAY, PeerKind.ADMIN)


class RotationStep(enum.Enum):
    """The steps of replacing the authorities. Neighbouring steps interoperate."""

    TRUSTED = "new authorities are trusted beside the old ones"
    ISSUED = "all keys and certificates come from the new authorities"
    RETIRED = "the old authorities are no longer trusted"


def plan_nodes(
    configuration: Configuration, hosts: Sequence[str], zones: Sequence[str], base_port: int
) -> list[NodeInfo]:
    """Name new nodes, and give each the first ports from `base_port` that its host has free."""
    if zones and len(zones) != len(hosts):
        raise InvalidInputError(f"--zones must have {len(hosts)} entries, got {len(zones)}")
    # Nodes that share a host fail together.
    zones = zones or (hosts if 1 < len(set(hosts)) < len(hosts) else [""] * len(hosts))
    nodes = list(configuration.nodes.values())
    for index, host in enumerate(hosts):
        machine, port = _identify_machine(host), base_port
        used_ports = [node.api_port for node in nodes if _identify_machine(node.host) == machine]
        while any(abs(port - used_port) < PORTS_PER_NODE for used_port in used_ports):
            port += PORTS_PER_NODE
        name = format_node_name(configuration.next_node_index + index)
        nodes.append(NodeInfo(name, host, port, zones[index]))
    return nodes[len(configuration.nodes) :]


def _identify_machine(host: str) -> str:
    try:
        return LOOPBACK_HOST if ipaddress.ip_address(host).is_loopback else host
    except ValueError:
        if not _HOST_NAME.fullmatch(host):
            raise InvalidInputError(
                f"a host must be a host name or an IP address, without a port, got {host!r}"
            ) from None
        return LOOPBACK_HOST if host == "localhost" else host


class ClusterDirectory:
    """Writes the keys and settings of nodes, gateways, clients and the administrator."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self._issued = IssuedCertificates(self.path / PeerKind.ADMIN / "issued")

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Exclude the other commands that write this directory."""
        self.read_nodes()  # Refuses a directory without a cluster.
        (path := self.path / PeerKind.ADMIN / "lock").touch(0o600)
        with path.open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield

    def initialize(self, configuration: Configuration, *, is_local: bool) -> None:
        """Write a new cluster, adding an admin token to `configuration`."""
        for name in ("client.toml", "admin", *configuration.nodes):
            if (self.path / name).exists():
                raise InvalidInputError(f"{self.path / name} exists; DIR must not hold a cluster")
        secret = generate_token_secret()
        token = Token("admin", Role.ADMIN, int(time.time()))
        configuration = replace(configuration, tokens={hash_token(secret): token})
        radio_key = secrets.token_hex(MASTER_KEY_BYTES).encode()
        write_private_file(self._radio_key_path, radio_key)
        for purpose in (_NODE_AUTHORITY, _CLIENT_AUTHORITY):
            write_private_file(self._get_authority_path(purpose), create_authority(purpose))
        self.write_addresses(configuration, secret)
        self.renew_certificates([])
        self.write_configurations(configuration, encode_compressed(configuration.links))
        self.write_nodes(configuration, list(configuration.nodes), is_local=is_local)

    def write_nodes(
        self, configuration: Configuration, names: Sequence[str], *, is_local: bool
    ) -> None:
        """Write the directories of nodes. Local ones listen on the loopback interface only.

        Only nodes warn of an expiry, so their certificates end with the administrator's, which
        is issued together with the gateways'. A node that was written before keeps its
        certificate, which may have been copied to its host.
        """
        written_hosts = {node.name: node.host for node in self.read_nodes()}
        expiry_time = get_expiry_time((self.path / PeerKind.ADMIN / IDENTITY_FILE).read_bytes())
        for name in names:
            node, directory = configuration.nodes[name], self.path / name
            listen_host = node.host if is_local else "::" if ":" in node.host else "0.0.0.0"
            content = msgspec.toml.encode(settings.SettingsFile(1, name, listen_host))
            write_private_file(directory / settings.SETTINGS_FILE, content)
            write_private_file(
                directory / settings.RADIO_KEY_FILE, self._radio_key_path.read_bytes()
            )
            if written_hosts.get(name) != node.host or not (directory / IDENTITY_FILE).exists():
                self._issue_node_identity(node, expiry_time)
        self._write_trust([configuration.nodes[name] for name in names])

    def write_configurations(self, configuration: Configuration, inventory_data: bytes) -> None:
        """Write the copies from which nodes start if their data directories are empty or older."""
        for name in configuration.nodes:
            store = ConfigurationStore(self.path / name / settings.CONFIGURATION_DIRECTORY)
            digest = store.save_inventory(inventory_data)
            store.save_configuration(replace(configuration, inventory_digest=digest))

    def write_addresses(self, configuration: Configuration, token: str | None = None) -> None:
        """Write the nodes' addresses for clients, gateways and the administrator."""
        for kind in _CLIENT_KINDS:
            content = msgspec.json.encode(AddressFile(1, configuration.nodes))
            write_private_file(self.path / kind / ADDRESS_FILE, content)
        path = self.path / "client.toml"
        client: dict[str, object] = {"urls": []}
        if token is not None:
            client |= {"token": token, "ca_file": str(self.path / AUTHORITY_FILE)}
        elif path.exists():
            client |= tomllib.loads(path.read_text())
        client["urls"] = [node.api_url for node in configuration.nodes.values()]
        write_private_file(path, msgspec.toml.encode(client))
        self._write_consumer_trust()

    def read_token_hash(self) -> str:
        """Return the hash of the token in client.toml, or "" if that cannot be read."""
        try:
            return hash_token(str(tomllib.loads((self.path / "client.toml").read_text())["token"]))
        except (OSError, ValueError, KeyError):
            return ""

    def read_nodes(self) -> list[NodeInfo]:
        return list(read_addresses(self.path / PeerKind.ADMIN).values())

    def list_written_nodes(self) -> set[str]:
        """Return the nodes that have both a certificate and an address."""
        return self._issued.list_nodes().intersection(node.name for node in self.read_nodes())

    def list_serial_numbers(self, name: str) -> tuple[str, ...]:
        """Return those of all known certificates of a node."""
        self._record_current_identity(name)
        return self._issued.list_serial_numbers(name)

    def retire_node(self, name: str) -> None:
        """Delete a removed node's settings and keys, but not its data."""
        for file_name in (settings.SETTINGS_FILE, IDENTITY_FILE, settings.RADIO_KEY_FILE):
            (self.path / name / file_name).unlink(missing_ok=True)

    def renew_certificates(self, nodes: Sequence[NodeInfo]) -> None:
        """Give `nodes`, the gateways and the administrator new keys and certificates."""
        for node in nodes:
            self._issue_node_identity(node)
        authority = self._get_authority_path(_CLIENT_AUTHORITY).read_bytes()
        for kind in _CLIENT_KINDS:
            path = self.path / kind / IDENTITY_FILE
            write_private_file(path, issue_identity(authority, kind.value))
        self._write_trust(nodes)

    def write_edge_credentials(self, directory: Path, name: str, hosts: Sequence[str]) -> None:
        """Write a gateway's files to `directory`, with an identity that can serve at `hosts`."""
        for host in hosts:
            _identify_machine(host)  # Refuses an invalid name.
        # A gateway of an earlier release lacks the authority with which it verifies its edge.
        self._write_trust([])
        for file_name in (AUTHORITY_FILE, CLIENT_AUTHORITY_FILE, ADDRESS_FILE):
            content = (self.path / PeerKind.GATEWAY / file_name).read_bytes()
            write_private_file(directory / file_name, content)
        authority = self._get_authority_path(_CLIENT_AUTHORITY).read_bytes()
        identity = issue_identity(authority, name, [*hosts, *_LOCAL_HOSTS])
        write_private_file(directory / IDENTITY_FILE, identity)

    def find_unfinished_step(self) -> RotationStep | None:
        """Return the step of a rotation that was interrupted."""
        return next((step for step in RotationStep if self._get_step_path(step).exists()), None)

    def rotate_authorities(
        self,
        nodes: Sequence[NodeInfo],
        report_step: Callable[[RotationStep], None] = lambda _: None,
    ) -> RotationStep:
        """Take the next step. Every process must have its files before the next.

        A step is repeated until it has been written and passed to `report_step`.
        """
        step, get_path = (
            self.find_unfinished_step() or self._find_next_step(),
            self._get_authority_path,
        )
        write_private_file(self._get_step_path(step), b"")
        for purpose in (_NODE_AUTHORITY, _CLIENT_AUTHORITY):
            has_next = get_path(purpose, "next").exists()
            if step is RotationStep.TRUSTED and not has_next:
                write_private_file(get_path(purpose, "next"), create_authority(purpose))
            elif step is RotationStep.ISSUED and has_next:
                write_private_file(get_path(purpose, "previous"), get_path(purpose).read_bytes())
                get_path(purpose, "next").replace(get_path(purpose))
            elif step is RotationStep.RETIRED:
                get_path(purpose, "previous").unlink(missing_ok=True)
        sync_path(self._get_step_path(step).parent)
        if step is RotationStep.ISSUED:
            self.renew_certificates(nodes)
        else:
            self._write_trust(nodes)
        report_step(step)
        self._get_step_path(step).unlink()
        return step

    def _find_next_step(self) -> RotationStep:
        if self._get_authority_path(_CLIENT_AUTHORITY, "next").exists():
            return RotationStep.ISSUED
        if self._get_authority_path(_CLIENT_AUTHORITY, "previous").exists():
            return RotationStep.RETIRED
        return RotationStep.TRUSTED

    def _get_step_path(self, step: RotationStep) -> Path:
        """Return the empty file that exists while `step` is unfinished."""
        return self.path / PeerKind.ADMIN / "authorities" / f"unfinished-{step.name.lower()}"

    def add_radio_key(self, nodes: Sequence[NodeInfo]) -> None:
        """Append a radio key. Links keep their keys until each is rotated."""
        content = f"{self._radio_key_path.read_text()}\n{secrets.token_hex(MASTER_KEY_BYTES)}"
        self.write_radio_key(content, [node.name for node in nodes])

    def write_radio_key(self, content: str, names: Iterable[str]) -> None:
        """Replace the administrator's key file, and those of the nodes of `names`."""
        for name in (settings.SENSOR_DIRECTORY, *names):
            write_private_file(self.path / name / settings.RADIO_KEY_FILE, content.encode())

    @property
    def _radio_key_path(self) -> Path:
        return self.path / settings.SENSOR_DIRECTORY / settings.RADIO_KEY_FILE

    def _get_authority_path(self, purpose: str, stage: str = "current") -> Path:
        return self.path / PeerKind.ADMIN / "authorities" / f"{purpose}-{stage}.pem"

    def _issue_node_identity(self, node: NodeInfo, expiry_time: datetime | None = None) -> None:
        authority = self._get_authority_path(_NODE_AUTHORITY).read_bytes()
        hosts = [format_node_host(node.name), node.host, *_LOCAL_HOSTS]
        identity = issue_identity(authority, node.name, hosts, expiry_time)
        self._record_current_identity(node.name)
        self._issued.record_identity(node.name, identity)
        write_private_file(self.path / node.name / IDENTITY_FILE, identity)

    def _record_current_identity(self, name: str) -> None:
        """Release 0.1.0 recorded none. The file may have been moved to its host, or be damaged."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            identity = (self.path / name / IDENTITY_FILE).read_bytes()
            self._issued.record_identity(name, identity)

    def _read_authorities(self, purpose: str) -> list[bytes]:
        current = self._get_authority_path(purpose)
        paths = {current, *current.parent.glob(f"{purpose}-*.pem")}
        return [path.read_bytes() for path in sorted(paths)]

    def _write_trust(self, nodes: Sequence[NodeInfo]) -> None:
        """The cluster's own processes get no constraints, so that they accept added hosts."""
        names = [node.name for node in nodes]
        for purpose, file_name, directories in (
            (_NODE_AUTHORITY, AUTHORITY_FILE, [*_CLIENT_KINDS, *names]),
            (_CLIENT_AUTHORITY, CLIENT_AUTHORITY_FILE, [PeerKind.GATEWAY, *names]),
        ):
            bundle = b"".join(map(extract_certificate, self._read_authorities(purpose)))
            for directory in directories:
                write_private_file(self.path / directory / file_name, bundle)
        self._write_consumer_trust()

    def _write_consumer_trust(self) -> None:
        """Write the authorities that browsers import, valid only for the current nodes."""
        nodes = self.read_nodes()
        hosts = [NODE_DOMAIN, *_LOCAL_HOSTS, *(node.host for node in nodes)]
        removed_nodes = self._issued.list_nodes().difference(node.name for node in nodes)
        excluded_hosts = sorted(map(format_node_host, removed_nodes))
        bundle = b"".join(
            constrain_authority(authority, hosts, excluded_hosts)
            for authority in self._read_authorities(_NODE_AUTHORITY)
        )
        write_private_file(self.path / AUTHORITY_FILE, bundle)
