"""Chunks of the alarm log on one node's disk."""

import sqlite3
from contextlib import closing

import pytest

from rokstad.protocol.records import StateRecord
from rokstad.storage.backup import merge_store
from rokstad.storage.errors import DamagedDataError
from rokstad.storage.store import Store
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.cluster.test_alarm_log import create_chunk
from tests.support.storage import LINK, run_maintenance


def test_only_the_longest_unexpired_chunks_take_space_and_are_backed_up(tmp_path):
    with closing(Store(tmp_path / "node")) as store:
        for end in (1, 3, 2, 3):
            store.write({LINK: [create_chunk("new", end), create_chunk("old", end, 50.0)]})
        store.write({LINK: [StateRecord(HORIZON_KEY, (1, 1), encode_horizon(100))]})
        run_maintenance(store)
        assert len(list(store.log.database.scan_rows())) == 2
    for _ in range(2):
        assert not merge_store(tmp_path / "node", tmp_path / "backup", now=0).damage
    with closing(Store(tmp_path / "backup")) as store:
        assert store.read_chunks(LINK, ["old", "new"]) == [create_chunk("new", 3)]


def test_damaged_chunk_leaves_the_summary_and_is_reported(tmp_path):
    with closing(Store(tmp_path)) as store:
        store.add_damage_listener((links := []).append)
        store.write({LINK: [create_chunk("key", 3)]})
        store.rebuild_coverage(LINK)
        with closing(sqlite3.connect(tmp_path / "log.sqlite")) as connection, connection:
            connection.execute("UPDATE log SET data = zeroblob(length(data))")
        with pytest.raises(DamagedDataError):
            store.read_chunks(LINK, ["key"])
        assert (store.get_summary(LINK).chunks, links) == ({}, [LINK])
