"""The etcd process of a node, and its data directory."""

import asyncio
import contextlib
import shutil
import subprocess
from collections.abc import Callable, Mapping, Sequence

import structlog

from rokstad.configuration.model import NodeInfo, format_url
from rokstad.context.settings import NodeSettings
from rokstad.net.identities import build_revocation_list
from rokstad.node.etcd.binary import build_etcd_environment, find_etcd
from rokstad.processes import start_process, stop_processes
from rokstad.storage.private_files import write_private_file

_logger = structlog.get_logger()


def get_peer_url(node: NodeInfo) -> str:
    return format_url(node.host, node.etcd_peer_port)


class EtcdProcess:
    """Runs etcd in the node's process group."""

    def __init__(
        self,
        settings: NodeSettings,
        node: NodeInfo,
        get_revoked_serial_numbers: Callable[[], Sequence[str]],
    ) -> None:
        self._settings = settings
        self._node = node
        self._directory = settings.data_directory / "etcd"
        self._voter_marker = self._directory / "voter"
        self._get_revoked_serial_numbers = get_revoked_serial_numbers
        self._revocation_list_path = self._directory / "revoked.crl"
        # The serial numbers and the content of the revocation list that was last written.
        self._revocation_list: tuple[Sequence[str], bytes] | None = None
        self._process: subprocess.Popen[bytes] | None = None
        self._command: list[str] = []
        self._ca_bundle = b""
        self._authorities: set[bytes] = set()

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def has_voter_data(self) -> bool:
        """Whether the directory holds the log of a member that has voted in a quorum."""
        return self._voter_marker.exists() and any(self._directory.glob("raft/member/wal/*.wal"))

    def mark_voter(self, cluster_id: int) -> None:
        self._voter_marker.write_bytes(b"%d" % cluster_id)

    def has_voted_elsewhere(self, cluster_id: int) -> bool:
        """Return whether the directory holds the log of a cluster other than `cluster_id`."""
        return self._voter_marker.exists() and self._voter_marker.read_bytes() != b"%d" % cluster_id

    async def discard_data(self) -> None:
        await self.stop(timeout_seconds=0)
        self._voter_marker.unlink(missing_ok=True)
        if self._directory.exists():
            await asyncio.to_thread(shutil.rmtree, self._directory)

    async def start(self, peer_urls: Mapping[str, str], *, bootstrap_token: str = "") -> None:
        """Start a member of an existing cluster or, with `bootstrap_token`, of a new one."""
        binary = await asyncio.to_thread(find_etcd)
        node, listen_host = self._node, self._settings.listen_host
        credentials = self._settings.credentials
        experimental = "experimental-" if binary.version < (3, 6) else ""
        options: dict[str, object] = {
            "name": node.name,
            "data-dir": self._directory / "raft",
            "listen-client-urls": format_url(listen_host, node.etcd_client_port),
            "advertise-client-urls": format_url(node.host, node.etcd_client_port),
            "listen-peer-urls": format_url(listen_host, node.etcd_peer_port),
            "initial-advertise-peer-urls": get_peer_url(node),
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "initial-cluster-state": "new" if bootstrap_token else "existing",
            "initial-cluster-token": bootstrap_token or "unused",
            "heartbeat-interval": 200,
            "election-timeout": 1000,
            "pre-vote": "true",
            # The check refuses to add a learner while any other member is down.
            "strict-reconfig-check": "false",
            # Nothing reads old revisions, and etcd keeps the log since its snapshot in memory.
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": 10,
            "snapshot-count": 1000,
            "client-crl-file": self._revocation_list_path,
            "peer-crl-file": self._revocation_list_path,
            "logger": "zap",
            "log-level": "error",
            # A peer's source address need not be its advertised one. Its chain is still verified.
            f"{experimental}peer-skip-client-san-verification": "true",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}cert-file"] = options[f"{prefix}key-file"] = credentials.identity_file
            options[f"{prefix}trusted-ca-file"] = credentials.ca_file
            options[f"{prefix}client-cert-auth"] = "true"
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        await self.follow_revocations()
        self._command = [str(binary.path), *(f"--{key}={value}" for key, value in options.items())]
        self._start_command()

    async def follow_revocations(self) -> None:
        """Write the revocation list if it is outdated, damaged or missing.

        etcd reads it for each connection, and compares only serial numbers, so the node signs it.
        """
        serial_numbers, path = self._get_revoked_serial_numbers(), self._revocation_list_path
        with contextlib.suppress(OSError):
            if self._revocation_list == (serial_numbers, path.read_bytes()):
                return
        try:
            identity = self._settings.credentials.identity_file.read_bytes()
            content = build_revocation_list(identity, serial_numbers)
            await asyncio.to_thread(write_private_file, path, content)
        except (OSError, ValueError) as error:
            _logger.error("revocation_list_not_saved", error=str(error))
        else:
            self._revocation_list = serial_numbers, content

    async def follow_authorities(self) -> None:
        """Restart on the same disk if the authorities have changed. etcd reloads only its key."""
        credentials = self._settings.credentials
        try:
            if credentials.ca_file.read_bytes() == self._ca_bundle:
                return
            self._ca_bundle, authorities = (
                credentials.ca_file.read_bytes(),
                credentials.read_authorities(),
            )
        except OSError:
            return
        if authorities != self._authorities:
            await self.stop(timeout_seconds=1.5)
            self._start_command()

    async def stop(self, *, timeout_seconds: float) -> None:
        """Stop the process. Given time, a leader first transfers its leadership."""
        if self._process is not None:
            await asyncio.to_thread(stop_processes, [self._process], timeout_seconds)
            self._process = None

    def _start_command(self) -> None:
        self._authorities = self._settings.credentials.read_authorities()
        self._process = start_process(self._command, environment=build_etcd_environment())
