"""The administrator's certificate replaces an admin token that another history has revoked."""

import pytest

from rokstad.admin.ports import reserve_base_port
from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.configuration.revoked_tokens import compute_token_digest
from rokstad.errors import InvalidInputError
from rokstad.node.control.revoked_token_store import add_revoked_tokens
from rokstad.protocol.inventory import SensorInfo
from tests.support.cluster import run_command, start_cluster

NODE = "node-00"
SENSORS = [SensorInfo("sensor", "dam", "link", "strain")]


def test_administrator_without_a_valid_token_creates_another(tmp_path):
    directory = tmp_path / "cluster"
    with start_cluster(directory, SENSORS, node_count=1) as cluster:
        settings, settings_path = load_client_settings(directory), directory / "client.toml"
        [admin] = cluster.read_configuration(NODE).tokens.values()
        cluster.kill_nodes(NODE)
        digests = frozenset({compute_token_digest(admin)})
        add_revoked_tokens(cluster.get_data_directory(NODE), digests)
        cluster.start_nodes(NODE)
        cluster.wait_for_control_plane()
        with cluster.create_client() as client, pytest.raises(InvalidInputError, match="revoked"):
            client.get_sensors()

        # The port of `other_url` is free, so its error differs from that of the node.
        [url] = settings.urls
        other_url = f"https://127.0.0.1:{reserve_base_port(1)}"
        original_text = settings_path.read_text()
        settings_path.write_text(original_text.replace(f'"{url}"', f'"{url}", "{other_url}"'))
        message = run_command("status", "--cluster", directory, expected_status=2).stderr
        assert other_url in message and "create-admin-token" in message

        run_command("cluster", "create-admin-token", directory, "a/b", expected_status=2)
        secret = run_command("cluster", "create-admin-token", directory, "admin2").stdout.strip()
        settings_path.write_text(original_text.replace(settings.token, secret))
        names = run_command("token", "list", "--cluster", directory).stdout.split()
        assert "admin2" in names
        revoked_client = Client([url], settings.token, settings.ca_file)
        with revoked_client, pytest.raises(InvalidInputError, match="revoked"):
            revoked_client.get_sensors()
