"""The flash file: locking, ownership, damage and migration from version 1."""

import json
import os
import random
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.devices.file_flash import (
    Installation,
    open_flash,
)
from rokstad.errors import InvalidInputError, RokstadError

RELEASED_FLASH = Path(__file__).parents[1] / "release" / "node-0.1.0" / "sensor.flash"
RNG = random.Random(1)
OWNER = Installation("a", "a")


@pytest.fixture
def path(tmp_path):
    return tmp_path / "flash"


def test_a_second_process_and_another_installation_are_refused(path):
    with (
        open_flash(path, OWNER, RNG),
        pytest.raises(RokstadError, match="locked"),
        open_flash(path, OWNER, RNG),
    ):
        pass
    with (
        pytest.raises(InvalidInputError, match="to a, not to b"),
        open_flash(path, Installation("b", "b"), RNG, may_reassign=True),
    ):
        pass


@pytest.mark.parametrize(
    ("content", "message"),
    [(b"notes", "not a flash file"), (RELEASED_FLASH.read_bytes(), "to sensor, not to a")],
    ids=["text", "version_1"],
)
def test_a_foreign_file_is_refused_and_unchanged(path, content, message):
    path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=message), open_flash(path, OWNER, RNG):
        pass
    assert path.read_bytes() == content


def test_reassignment_needs_consent_and_keeps_only_the_samples(path):
    with open_flash(path, OWNER, RNG) as flash:
        flash.append_symbols(0, np.arange(5))
        flash.write_settings(b"acknowledged")
    readdressed = OWNER._replace(description="a at address 2")
    with pytest.raises(InvalidInputError, match="--reassign"), open_flash(path, readdressed, RNG):
        pass
    for may_reassign in (True, False):
        with open_flash(path, readdressed, RNG, may_reassign=may_reassign) as flash:
            assert (flash.read_block(0, 5).tolist(), flash.settings) == ([0, 1, 2, 3, 4], b"")


def test_samples_are_never_read_with_another_error_bound(path):
    shutil.copy(RELEASED_FLASH, path)
    for _version in (1, 2):
        with (
            pytest.raises(InvalidInputError, match=r"error_bound 0\.05, not 0\.1"),
            open_flash(path, Installation("sensor", "sensor", 0.1), RNG, may_reassign=True),
        ):
            pass
        with open_flash(path, Installation("sensor", "sensor"), RNG):
            pass


def test_a_flipped_bit_in_the_file_makes_one_group_lost(path):
    with open_flash(path, OWNER, RNG) as flash:
        flash.append_symbols(0, np.arange(1000, 1040))
    content = bytearray(path.read_bytes())
    content[content.index((1020 ^ OVERWRITTEN).to_bytes(8, "little"))] ^= 1
    content[content.index(b"RKfl")] ^= 1
    path.write_bytes(content)
    with open_flash(path, OWNER, RNG) as flash:
        expected = [*range(1000, 1016), *[OVERWRITTEN] * 16, *range(1032, 1040)]
        assert flash.read_block(0, 40).tolist() == expected


def test_a_wrapped_version_1_ring_keeps_its_backlog_and_first_second(path):
    shutil.copy(RELEASED_FLASH, path)
    state = {"installation": "a", "cell_count": 856, "bounds": [5000, 7000]}
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("UPDATE state SET json = ?", (json.dumps(state).encode(),))
        rows = [(index % 856, 5000 + index) for index in range(2000)]
        connection.executemany("INSERT OR REPLACE INTO cells VALUES (?, ?)", rows)
    with open_flash(path, OWNER, RNG) as flash:
        assert (flash.bounds, flash.get_oldest_second()) == ((5000, 7000), 6400)
        assert flash.read_block(6399, 7000).tolist() == [OVERWRITTEN, *range(6400, 7000)]
        assert flash.find_stream(0)[::2] == (flash.series_id, 7000)


@pytest.mark.parametrize("version", [2, 3])
def test_file_of_an_earlier_layout_continues_its_series_in_a_stream(path, monkeypatch, version):
    with monkeypatch.context() as patch:
        patch.setattr("rokstad.devices.file_flash.FORMAT_VERSION", version)
        with open_flash(path, OWNER, RNG) as flash:
            flash.append_symbols(0, np.arange(3))
    os.truncate(path, 693 * 4096)
    for _ in range(2):
        with open_flash(path, OWNER, RNG) as reopened:
            assert reopened.read_block(0, 3).tolist() == [0, 1, 2]
            stream = reopened.find_stream(0)
            assert (stream.parent_id, stream.start) == (flash.series_id, 3)
            assert reopened.find_stream(1) is None
    assert path.read_bytes().count(b"RKfl\x04") == 2
