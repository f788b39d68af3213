"""Parts on one node's disk: their files, damage, deletion and backup."""

from contextlib import closing

import numpy as np
import pytest

from rokstad.node.store_identities import find_highest_address
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import SeriesStart
from rokstad.series.entry_commits import HAS_ENTRIES_RECORD
from rokstad.storage.archiver import Archiver
from rokstad.storage.backup import merge_store
from rokstad.storage.coverage import HOUR_SECONDS
from rokstad.storage.entry_parts import Entries, encode_parts
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.identities import list_identities
from rokstad.storage.readdressing import readdress_link, transfer_link
from rokstad.storage.store import Store
from tests.support.storage import flip_bit

LINK = "no-radio:Øvre/dam"
ENTRIES = Entries(np.arange(-70_000, 0) * 3600 // 120, np.random.default_rng(0).random(70_000))
CHUNKS = [part.build_chunk() for part in encode_parts(["a"], [70_000], ENTRIES)]
KEYS = [chunk.header.key for chunk in CHUNKS]


@pytest.fixture
def directory(tmp_path):
    with closing(Store(tmp_path / "node")) as store:
        store.write({LINK: CHUNKS})
    return tmp_path / "node"


def find_file(directory, index):
    [path] = directory.glob(f"entries/*/{KEYS[index].rpartition('/')[2]}.part")
    return path


def test_log_has_only_headers_and_a_dropped_link_frees_its_files(directory):
    with closing(Store(directory)) as store:
        assert store.read_chunks(LINK, KEYS) == CHUNKS
        assert sum(len(value) for _, value in store.log.database.scan_rows()) < 1000
        store.drop_link(LINK)
        Archiver(store).run_pass({}, 0)
    assert not list(directory.rglob("*.part"))


def test_missing_or_damaged_file_leaves_the_summary_until_it_is_written_again(directory):
    find_file(directory, 0).unlink()
    flip_bit(find_file(directory, 1), 5000)
    with closing(Store(directory)) as store:
        store.add_damage_listener((links := []).append)
        assert store.get_summary(LINK).chunks.keys() == {*KEYS[1:]}
        with pytest.raises(DamagedDataError):
            store.read_chunks(LINK, KEYS)
        assert (store.get_summary(LINK).chunks.keys(), links) == ({KEYS[2]}, [LINK])
        store.write({LINK: CHUNKS[:2]})
        assert store.read_chunks(LINK, KEYS) == CHUNKS


def test_damage_is_found_within_a_day_on_a_link_that_seals_nothing(directory):
    flip_bit(find_file(directory, 1), 5000)
    with closing(Store(directory)) as store:
        archiver = Archiver(store)
        for hour in range(25):
            archiver.run_pass({LINK: []}, hour * HOUR_SECONDS)
        assert store.get_summary(LINK).chunks.keys() == {KEYS[0], KEYS[2]}


def test_backup_copies_each_part_once_and_reports_damage(directory, tmp_path):
    def run_backup(**options):
        return merge_store(directory, backup, now=0, is_backup=True, **options)

    backup, intact = tmp_path / "backup", find_file(directory, 0).read_bytes()
    flip_bit(find_file(directory, 0), 5000)
    [message] = run_backup().damage
    assert find_file(directory, 0).name in message
    find_file(directory, 0).write_bytes(intact)
    assert [run_backup().byte_count for _ in range(2)] == [len(CHUNKS[0].payload), 0]
    flip_bit(find_file(backup, 1), 5000)
    assert not run_backup(verify_destination=True).damage
    assert not merge_store(backup, tmp_path / "restored", now=0).damage
    with closing(Store(tmp_path / "restored")) as store:
        assert store.read_chunks(LINK, KEYS) == CHUNKS


def test_entries_stay_when_the_addresses_of_their_link_are_reassigned(directory, tmp_path):
    def create_identities(*sensor_ids):
        return list_identities([SensorInfo(name, "A", LINK, "weir") for name in sensor_ids])

    def check_store(store):
        assert store.read_chunks(LINK, KEYS) == CHUNKS
        assert HAS_ENTRIES_RECORD in store.get_states(LINK).values()

    with closing(Store(directory)) as store, closing(Store(tmp_path / "other")) as other:
        store.identities.extend_link(LINK, create_identities("b", "a"))
        store.write({LINK: [HAS_ENTRIES_RECORD, SeriesStart(1, 0)]})
        other.identities.extend_link(LINK, create_identities("a"))
        assert transfer_link(store, other, LINK, find_highest_address, 0) == []
        check_store(other)
        readdress_link(store, LINK, create_identities("a"), find_highest_address, 0)
        check_store(store)
