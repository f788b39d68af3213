"""The credentials of channels and of the MQTT broker in a backup."""

import zlib

import msgspec
import pytest

from rokstad.admin.backup import create_backup, restore_backup
from rokstad.admin.creation import create_cluster
from rokstad.admin.directory import ClusterDirectory
from rokstad.alarms.channels import EmailChannel, WebhookChannel
from rokstad.alarms.rules import LimitRule
from rokstad.alarms.settings import AlarmSettings
from rokstad.context.settings import load_settings
from rokstad.node.control.configuration_store import (
    ConfigurationStore,
    NodeConfigurationStore,
    load_node_configuration,
)
from rokstad.notifications.mqtt.settings import BrokerSettings, FeedSettings
from rokstad.storage.store import Store
from tests.support.alarms import create_sensors

SECRET = "credential-under-test"
LOGIN = {"host": "example.test", "username": "user", "password": SECRET}
RULES = (LimitRule(name="limit", high=10),)
CHANNELS = (
    WebhookChannel(name="hook", url=f"https://example.test/{SECRET}", secret=SECRET),
    EmailChannel(name="mail", sender="a@example.test", recipients=("b@example.test",), **LOGIN),
)
DOCUMENTS = {
    "alarms": msgspec.msgpack.encode(AlarmSettings(rules=RULES, channels=CHANNELS)),
    "mqtt": msgspec.msgpack.encode(FeedSettings(BrokerSettings(**LOGIN))),
}


@pytest.fixture
def node_store(tmp_path):
    create_cluster(tmp_path, create_sensors(1), base_port=8400, node_count=2)
    store = NodeConfigurationStore(load_settings(tmp_path / "node-00"))
    edited = msgspec.structs.replace(store.load_configuration(), generation=9, documents=DOCUMENTS)
    store.copy_configuration(edited, store)
    Store(tmp_path / "node-00/data/store").close()
    return store


def back_up_node(directory):
    create_backup(directory / "node-00", directory / "backup", lambda _: None, verify=False)
    for path in (directory / "backup/configuration").iterdir():
        assert SECRET.encode() not in zlib.decompress(path.read_bytes()[1:])


def restore_node(directory):
    report = restore_backup(directory / "backup", directory / "node-01", lambda _: None)
    return load_node_configuration(load_settings(directory / "node-01")).documents, report.damage


def test_credentials_are_encrypted_and_restored_after_a_key_rotation(tmp_path, node_store):
    for _ in range(2):
        back_up_node(tmp_path)
        directory = ClusterDirectory(tmp_path)
        directory.add_radio_key(directory.read_nodes())
    assert restore_node(tmp_path) == (DOCUMENTS, [])


def test_unencrypted_backup_is_restored_and_the_next_backup_encrypts_it(tmp_path, node_store):
    back_up_node(tmp_path)
    backup_store = ConfigurationStore(tmp_path / "backup/configuration")
    backup_store.save_configuration(node_store.load_configuration())
    assert restore_node(tmp_path) == (DOCUMENTS, [])
    back_up_node(tmp_path)


def test_restore_with_an_older_key_reports_that_it_omits_the_credentials(tmp_path, node_store):
    directory = ClusterDirectory(tmp_path)
    directory.add_radio_key(directory.read_nodes()[:1])
    back_up_node(tmp_path)
    documents, [damage] = restore_node(tmp_path)
    assert "radio.key" in damage
    assert msgspec.msgpack.decode(documents["alarms"], type=AlarmSettings) == AlarmSettings(
        rules=RULES
    )
    assert msgspec.msgpack.decode(documents["mqtt"], type=FeedSettings).broker is None

    (tmp_path / "node-01/radio.key").write_bytes((tmp_path / "node-00/radio.key").read_bytes())
    assert restore_node(tmp_path) == (DOCUMENTS, [])


def test_second_restore_reports_credentials_that_a_later_change_keeps_out(tmp_path, node_store):
    directory = ClusterDirectory(tmp_path)
    directory.add_radio_key(directory.read_nodes()[:1])
    back_up_node(tmp_path)
    restore_node(tmp_path)
    store = NodeConfigurationStore(load_settings(tmp_path / "node-01"))
    changed = msgspec.structs.replace(store.load_configuration(), generation=10)
    store.save_configuration(changed)
    (tmp_path / "node-01/radio.key").write_bytes((tmp_path / "node-00/radio.key").read_bytes())
    assert ["set them again" in message for message in restore_node(tmp_path)[1]] == [True]
    store.save_configuration(
        msgspec.structs.replace(changed, documents=changed.documents | DOCUMENTS)
    )
    assert restore_node(tmp_path)[1] == []
