"""The administrator's certificate replaces an admin token that commit 5d861fb kept as revoked."""

import hashlib
import zlib

import msgspec
import pytest

from rokstad.client import Client
from rokstad.client.settings import load_client_settings
from rokstad.errors import InvalidInputError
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
        fields = msgspec.msgpack.encode(("admin", "admin", admin.created_at, "", None, ()))
        digests = msgspec.msgpack.encode([hashlib.blake2s(fields, digest_size=16).digest()])
        path = cluster.get_data_directory(NODE) / "revoked-tokens.bin"
        path.write_bytes(b"\x03" + zlib.compress(digests))
        cluster.start_nodes(NODE)
        cluster.wait_for_control_plane()
        with cluster.create_client() as client, pytest.raises(InvalidInputError, match="revoked"):
            client.get_sensors()

        original_text = settings_path.read_text()
        message = run_command("status", "--cluster", directory, expected_status=2).stderr
        assert "create-admin-token" in message

        run_command("cluster", "create-admin-token", directory, "a/b", expected_status=2)
        secret = run_command("cluster", "create-admin-token", directory, "admin2").stdout.strip()
        settings_path.write_text(original_text.replace(settings.token, secret))
        names = run_command("token", "list", "--cluster", directory).stdout.split()
        assert "admin2" in names
        revoked_client = Client(settings.urls, settings.token, settings.ca_file)
        with revoked_client, pytest.raises(InvalidInputError, match="revoked"):
            revoked_client.get_sensors()
