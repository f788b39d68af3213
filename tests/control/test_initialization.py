import pytest

from rokstad.admin.creation import create_cluster
from rokstad.client.settings import load_client_settings
from rokstad.configuration.model import Role, hash_token
from rokstad.context.settings import load_settings
from rokstad.errors import InvalidInputError
from rokstad.node.control.configuration_store import load_node_configuration
from rokstad.protocol.inventory import SensorInfo

SENSORS = [SensorInfo("007", "dam", "a/b", "strain")]


def test_secrets_are_private_and_only_where_they_are_needed(tmp_path):
    create_cluster(tmp_path, SENSORS, base_port=8400, node_count=4)
    token = load_client_settings(tmp_path).token
    settings = load_settings(tmp_path / "node-03")
    configuration = load_node_configuration(settings)
    assert settings.listen_host == "127.0.0.1"
    assert configuration.replica_count == len(configuration.etcd_nodes) == 3
    assert configuration.tokens[hash_token(token)].role is Role.ADMIN
    assert token not in configuration.tokens
    assert {path.stat().st_mode & 0o077 for path in tmp_path.rglob("*") if path.is_file()} == {0}
    gateway_files = {path.name for path in (tmp_path / "gateway").iterdir()}
    assert gateway_files == {"ca.pem", "client-ca.pem", "identity.pem", "nodes.json"}


def test_hosts_listen_on_all_interfaces_and_share_a_machine_without_conflict(tmp_path):
    hosts = ["a.invalid", "b.invalid", "a.invalid", "127.0.0.1", "127.0.0.2", "2001:db8::1"]
    create_cluster(tmp_path, SENSORS, base_port=8400, hosts=hosts)
    assert [url.removeprefix("https://") for url in load_client_settings(tmp_path).urls] == [
        "a.invalid:8400", "b.invalid:8400", "a.invalid:8404",
        "127.0.0.1:8400", "127.0.0.2:8404", "[2001:db8::1]:8400",
    ]  # fmt: skip
    assert load_settings(tmp_path / "node-00").listen_host == "0.0.0.0"


def test_existing_cluster_is_not_overwritten(tmp_path):
    create_cluster(tmp_path, SENSORS, base_port=8400, node_count=1)
    with pytest.raises(InvalidInputError, match="must not hold a cluster"):
        create_cluster(tmp_path, SENSORS, base_port=8400, node_count=1)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({}, "exactly one of"),
        ({"node_count": 1, "hosts": ["a"]}, "exactly one of"),
        ({"node_count": 0}, "1 to 100 nodes, got 0"),
        ({"node_count": 2, "replica_count": 3}, "--replicas .* got 3"),
        ({"node_count": 1, "max_age": 1}, "--max-age .* got 1"),
        ({"node_count": 2, "base_port": 65530}, "port of node-01 .* got 65534"),
        ({"hosts": ["a:80"]}, "got 'a:80'"),
        ({"hosts": ["a", ""]}, "got ''"),
        ({"hosts": ["a", "b"], "zones": ["z"]}, "--zones must have 2 entries, got 1"),
    ],
)
def test_invalid_option_is_named_and_nothing_is_written(tmp_path, options, message):
    with pytest.raises(InvalidInputError, match=message):
        create_cluster(tmp_path, SENSORS, **{"base_port": 8400} | options)
    assert not list(tmp_path.iterdir())
