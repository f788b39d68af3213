"""Replacement of all certificates and authorities on a running cluster."""

import contextlib
import shutil
import socket
import ssl

import pytest

from rokstad.admin.administrator import Administrator
from rokstad.admin.certificates import extract_certificate
from rokstad.admin.directory import ClusterDirectory, RotationStep
from rokstad.cli.cluster_keys import renew_certificates, rotate_authorities
from rokstad.errors import UnavailableError
from rokstad.net.credentials import Credentials
from tests.support.cluster import start_cluster
from tests.support.consumer import BackgroundConsumer


def request_version(credentials, host, port):
    """Return whether the server answers. A TLS alert or an untrusted server raises `SSLError`."""
    context = credentials.create_context(is_server=False)
    try:
        with (
            socket.create_connection((host, port), timeout=60) as connection,
            context.wrap_socket(connection, server_hostname=host) as stream,
        ):
            # If an alert has closed the connection already, `recv` still reads it.
            with contextlib.suppress(ssl.SSLEOFError, ConnectionError):
                stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return bool(stream.recv(1))
    except (ssl.SSLEOFError, ConnectionError):
        return False


def is_answered(credentials, host, port):
    try:
        return request_version(credentials, host, port)
    except ssl.SSLError:
        return False


def wait_for_refusal(cluster, refused, accepted, address):
    """A restarting etcd answers nobody, so a refusal counts only between answers.

    From the first refusal on, only a closed connection is retried for `accepted`, and a TLS alert
    fails at once. Before it, etcd may still have the previous authorities.
    """
    cluster.wait_until(lambda: not is_answered(refused, *address))
    cluster.wait_until(
        lambda: (
            request_version(accepted, *address)
            and all(
                not is_answered(refused, *address) and request_version(accepted, *address)
                for _ in range(2)
            )
        )
    )


def test_certificates_are_replaced_with_no_restart_and_no_gap(scenario, tmp_path):
    with start_cluster(tmp_path / "cluster", scenario.sensors, node_count=3) as cluster:
        directory = cluster.directory
        leaked = Credentials(tmp_path)
        shutil.copy(directory / "node-00/identity.pem", leaked.identity_file)
        consumer = BackgroundConsumer(cluster, scenario)
        field = cluster.start_field(scenario.path, tmp_path / "field", "--speed=40")
        consumer.wait_for_progress()

        (directory / "node-01/identity.pem").write_text("truncated")
        with (
            Administrator(directory, timeout_seconds=0) as administrator,
            pytest.raises(UnavailableError, match=r"node-01.* did not confirm"),
        ):
            administrator.confirm_certificates()
        with cluster.create_client("node-01") as client:
            assert client.get_cluster().is_healthy
        renew_certificates(directory)
        for _ in RotationStep:
            rotate_authorities(directory)

        shutil.copy(directory / "ca.pem", leaked.ca_file)
        for node in ClusterDirectory(directory).read_nodes():
            credentials = Credentials(directory / node.name)
            served = ssl.get_server_certificate((node.host, node.api_port))
            assert served.encode() == extract_certificate(credentials.identity_file.read_bytes())
            wait_for_refusal(cluster, leaked, credentials, (node.host, node.etcd_client_port))

        # A failover needs new connections among the nodes, etcd, the gateway and the consumer.
        cluster.wait_until_healthy()
        cluster.kill_nodes(cluster.get_owner("link-000"))
        cluster.wait_until_healthy()
        consumer.verify_readings()
        assert field.wait(120) == 0
