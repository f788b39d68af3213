"""Which certificates consumers and nodes accept."""

import asyncio
import contextlib
import shutil
import ssl

import pytest
import uvloop
from msgspec.structs import replace

from rokstad.admin import certificates
from rokstad.admin.administrator import Administrator
from rokstad.admin.creation import create_cluster
from rokstad.admin.directory import ClusterDirectory, RotationStep
from rokstad.configuration.model import NodeInfo
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import SensorInfo
from tests.control.test_transport import create_transport, echo_request
from tests.support.configuration_nodes import start_configuration_nodes

HOSTS = ["a.example.test", "192.0.2.1", "2001:db8::1"]


def verify_identity(ca_file, identity_file, host):
    """Perform a handshake in memory, with the verification flags of Python 3.13."""
    client_context = ssl.create_default_context(cafile=ca_file)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT | ssl.VERIFY_X509_PARTIAL_CHAIN
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(identity_file)
    buffers = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(*buffers, server_hostname=host)
    for endpoint in client, server_context.wrap_bio(*buffers[::-1], server_side=True):
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    client.do_handshake()


def verify_nodes(directory):
    for node in directory.read_nodes():
        identity_file = directory.path / node.name / "identity.pem"
        verify_identity(directory.path / "ca.pem", identity_file, node.host)


@pytest.fixture
def configuration(tmp_path):
    return create_cluster(tmp_path, [SensorInfo("s", "d", "l", "k")], base_port=8400, hosts=HOSTS)


@pytest.fixture
def directory(tmp_path, configuration):
    return ClusterDirectory(tmp_path)


@pytest.mark.parametrize("host", ["example.test", "ba.example.test", "192.0.2.2", "2001:db8::2"])
def test_authority_of_consumers_is_valid_only_for_the_nodes(tmp_path, directory, host):
    for _ in RotationStep:
        verify_nodes(directory)
        authority = (tmp_path / "admin/authorities/nodes-current.pem").read_bytes()
        identity = certificates.issue_identity(authority, "other", [host])
        (tmp_path / "other.pem").write_bytes(identity + certificates.extract_certificate(authority))
        with pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree violation"):
            verify_identity(tmp_path / "ca.pem", tmp_path / "other.pem", host)
        directory.rotate_authorities(directory.read_nodes())


def test_authority_of_consumers_follows_added_and_removed_nodes(tmp_path, directory, configuration):
    old_ca_file = shutil.copy(tmp_path / "ca.pem", tmp_path / "old.pem")
    added = NodeInfo("node-03", "b.example.test", 8400)
    successor = NodeInfo("node-04", HOSTS[0], 8404)
    nodes = {node.name: node for node in (configuration.nodes["node-01"], added, successor)}
    changed = replace(configuration, nodes=nodes)
    directory.write_nodes(changed, [added.name, successor.name], is_local=False)
    directory.write_addresses(changed)
    verify_nodes(directory)
    verify_identity(old_ca_file, tmp_path / "node-01/identity.pem", HOSTS[1])
    verify_identity(tmp_path / "node-01/ca.pem", tmp_path / "node-03/identity.pem", added.host)
    with pytest.raises(ssl.SSLCertVerificationError, match="excluded subtree violation"):
        verify_identity(tmp_path / "ca.pem", tmp_path / "node-00/identity.pem", HOSTS[0])


def test_renewal_constrains_the_authority_of_release_0_1_0(tmp_path, directory):
    # That release gave consumers the nodes' file, and kept no record of certificates.
    shutil.copy(tmp_path / "node-00/ca.pem", tmp_path)
    shutil.rmtree(tmp_path / "admin/issued")
    deployed = shutil.copy(tmp_path / "node-00/identity.pem", tmp_path / "deployed.pem")
    assert certificates.has_unconstrained_authority((tmp_path / "ca.pem").read_bytes())
    directory.renew_certificates(directory.read_nodes())
    assert not certificates.has_unconstrained_authority((tmp_path / "ca.pem").read_bytes())
    verify_identity(tmp_path / "ca.pem", deployed, HOSTS[0])
    assert set(directory.list_serial_numbers("node-00")) == {
        certificates.get_serial_number(path.read_bytes())
        for path in (deployed, tmp_path / "node-00/identity.pem")
    }


def test_removed_node_is_refused_on_open_and_new_connections(tmp_path):
    def call_administrator(method, argument):
        with Administrator(tmp_path) as administrator:
            method(administrator, argument)

    async def exchange_frames():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (node, *_):
            node.transport.register_request_handler("echo", echo_request)
            await asyncio.to_thread(call_administrator, Administrator.add_nodes, 1)
            with create_transport(tmp_path, "node-03") as client:
                assert await client.send_request("node-00", "echo", b"") == b"node-03"
                await asyncio.to_thread(call_administrator, Administrator.remove_node, "node-03")
                await node.replica.synchronize_copy()
                for _ in range(2):
                    with pytest.raises(UnavailableError, match="node-03 was removed"):
                        await client.send_request("node-00", "echo", b"")
                    client.close_connections()
                    await asyncio.sleep(0.3)
                assert client.is_removed

    uvloop.run(exchange_frames())
