import contextlib
import errno
import zlib
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from rokstad.admin.creation import create_cluster
from rokstad.admin.directory import ClusterDirectory
from rokstad.configuration import encoding as codec
from rokstad.configuration.local_copy import AcceptorState, CopyUpdate
from rokstad.configuration.model import Configuration
from rokstad.configuration.sensor_changes import retire_sensors
from rokstad.context.settings import load_settings
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.node.control.configuration_store import ConfigurationStore, NodeConfigurationStore
from tests.support.configurations import build_configuration

BASE = build_configuration(3, link_count=3)
ENCODED = codec.encode_configuration(BASE)


def test_configuration_round_trips_and_a_damaged_inventory_is_detected(tmp_path):
    store = ConfigurationStore(tmp_path)
    digest = store.save_inventory(codec.encode_compressed(BASE.links))
    store.save_configuration(replace(BASE, inventory_digest=digest))
    assert store.load_configuration() == replace(BASE, inventory_digest=digest)
    next(tmp_path.glob("inventory-*")).write_bytes(codec.encode_compressed({}))
    with pytest.raises(InvalidInputError, match="is damaged"):
        store.load_configuration()


def test_unchanged_links_keep_their_identity():
    edited = retire_sensors(BASE, ["0/0"], 5).links
    decoded = codec.decode_inventory(codec.encode_compressed(edited), BASE.links)
    assert decoded == edited
    assert decoded["link-1"] is BASE.links["link-1"]


def test_no_truncation_or_flipped_bit_yields_another_configuration():
    for index in range(len(ENCODED)):
        with pytest.raises(InvalidInputError):
            codec.decode_compressed(ENCODED[:index], Configuration)
        flipped = ENCODED[:index] + bytes([ENCODED[index] ^ 4]) + ENCODED[index + 1 :]
        with contextlib.suppress(InvalidInputError):
            assert codec.decode_compressed(flipped, Configuration) == replace(BASE, links={})


@pytest.mark.parametrize(
    "value",
    [replace(BASE, links={}), CopyUpdate(AcceptorState((2, 1), (1, 1), replace(BASE, links={})))],
)
@settings(max_examples=300, derandomize=True, deadline=None)
@given(st.integers(0, 800), st.binary(min_size=1, max_size=8))
def test_fuzzed_content_is_decoded_or_refused(value, offset, patch):
    content = bytearray(zlib.decompress(codec.encode_compressed(value)[1:]))
    content[offset : offset + len(patch)] = patch
    with contextlib.suppress(InvalidInputError):
        decoded = codec.decode_compressed(ENCODED[:1] + zlib.compress(content), type(value))
        assert isinstance(decoded, type(value))


def test_damaged_inventory_counts_as_absent_until_it_is_saved_again(tmp_path):
    store = ConfigurationStore(tmp_path)
    digest = store.save_inventory(b"inventory")
    next(tmp_path.glob("inventory-*.bin")).write_bytes(b"damaged")
    assert not store.has_inventory(digest)
    assert store.has_inventory(store.save_inventory(b"inventory"))


@pytest.mark.parametrize("is_missing", [False, True])
@pytest.mark.parametrize("prefix", ["configuration", "acceptor", "inventory"])
def test_only_node_never_reverts_to_its_initial_configuration(tmp_path, prefix, is_missing):
    create_cluster(tmp_path, BASE.links["link-0"], base_port=10_000, node_count=1)
    node_settings = load_settings(tmp_path / "node-00")
    store = NodeConfigurationStore(node_settings)
    changed = retire_sensors(store.load_configuration(), ["0/0"], 5)
    digest = store.save_inventory(codec.encode_compressed(changed.links))
    changed = replace(changed, generation=2, inventory_digest=digest, tokens={})
    store.save_acceptor(AcceptorState((1, 1), (1, 1), replace(changed, links={})))
    store.save_configuration(changed)

    (path,) = node_settings.data_directory.glob(f"configuration/{prefix}*")
    path.unlink() if is_missing else path.write_bytes(path.read_bytes()[:-1])
    if prefix == "inventory":
        with pytest.raises(RokstadError, match="restore any backup"):
            store.load_copy()
    else:
        assert store.load_copy().configuration == changed


@pytest.mark.parametrize("prefix", ["configuration", "acceptor", "inventory"])
def test_file_of_another_user_is_not_taken_for_damage(tmp_path, monkeypatch, prefix):
    create_cluster(tmp_path, BASE.links["link-0"], base_port=10_000, node_count=3)
    node_settings = load_settings(tmp_path / "node-00")
    store = NodeConfigurationStore(node_settings)
    store.copy_configuration(replace(store.load_configuration(), generation=2), store)
    store.save_acceptor(AcceptorState())
    (denied_path,) = node_settings.data_directory.glob(f"configuration/{prefix}*")
    open_path = Path.open

    def open_permitted_path(path, *arguments, **options):
        # File modes do not restrict root, which may run this test.
        if path == denied_path:
            raise PermissionError(errno.EACCES, "Permission denied", str(path))
        return open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_permitted_path)
    with pytest.raises(RokstadError, match=f"{denied_path.name}: permission denied.*chown"):
        store.load_copy()


def test_node_starts_from_the_administrators_copy_if_its_own_is_older(tmp_path):
    create_cluster(tmp_path, BASE.links["link-0"], base_port=10_000, node_count=3)
    store = NodeConfigurationStore(load_settings(tmp_path / "node-00"))
    initial = store.load_configuration()
    ClusterDirectory(tmp_path).write_configurations(
        replace(initial, generation=3), codec.encode_compressed(initial.links)
    )
    for stored_generation, expected in (2, (3, True)), (4, (4, False)):
        store.save_configuration(replace(initial, generation=stored_generation))
        copy = NodeConfigurationStore(load_settings(tmp_path / "node-00")).load_copy()
        assert (copy.configuration.generation, copy.is_provisioned) == expected


def test_link_that_was_stored_without_a_replica_set_gets_one(tmp_path):
    store = ConfigurationStore(tmp_path)
    digest = store.save_inventory(codec.encode_compressed(BASE.links))
    placements = {link: BASE.placements[link] for link in ("link-0", "link-1")}
    store.save_configuration(replace(BASE, inventory_digest=digest, placements=placements))
    assert store.load_configuration().placements == BASE.placements
