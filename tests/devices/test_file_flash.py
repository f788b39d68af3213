"""The flash file: locking, ownership, damage and migration from version 1."""

import json
import os
import random
import shutil
import sqlite3
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.devices.file_flash import (
    _WRITE_MARK,
    _WRITE_MARK_OFFSETS,
    FileDevice,
    Installation,
    open_flash,
)
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.machine_clocks import derive_clock_id, read_monotonic_us
from rokstad.sensor.flash import Flash
from rokstad.sensor.settings import Settings, encode_settings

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


def test_only_the_downtime_of_an_untouched_file_is_missing(tmp_path):
    start, backup = int(time.time()) - 2, tmp_path / "backup"
    names = "untouched", "overwritten", "renamed", "unmarked", "unmarked-overwritten"
    for name in names:
        with open_flash(tmp_path / name, OWNER, RNG) as flash:
            flash.append_symbols(start, np.arange(int(time.time()) + 2 - start))
        if "unmarked" in name:
            with (tmp_path / name).open("r+b") as file:
                file.seek(4080)
                file.write(b"\xff" * 16)
    shutil.copy2(tmp_path / "renamed", tmp_path / "copy")
    time.sleep(3.1)
    for name in ("overwritten", "unmarked-overwritten"):
        shutil.copy2(shutil.copy2(tmp_path / name, backup), tmp_path / name)
    (tmp_path / "renamed").replace(backup).replace(tmp_path / "renamed")
    symbols = {}
    for name in (*names, "copy"):
        with open_flash(tmp_path / name, OWNER, RNG):
            pass
        with open_flash(tmp_path / name, OWNER, RNG) as flash:
            flash.append_symbols(start + 400, np.arange(1))
            assert flash.read_block(start, start + 3).tolist() == [0, 1, 2]
            symbols[name] = flash.read_block(start + 399, start + 400).item()
    assert symbols.pop("untouched") == symbols.pop("unmarked") == MISSING
    assert set(symbols.values()) == {OVERWRITTEN}


@pytest.mark.parametrize("owner", [OWNER, Installation("readdressed", "a")])
def test_a_restored_file_takes_the_samples_from_before_it_was_opened(path, tmp_path, owner):
    with open_flash(path, OWNER, RNG) as flash:
        flash.append_symbols(0, np.arange(2))
    copy_path, start_us = shutil.copy(path, tmp_path / "copy"), read_monotonic_us() - 5_000_000
    with open_flash(copy_path, owner, RNG, may_reassign=True, start_us=start_us) as flash:
        first_second, clock_id = start_us // 1_000_000 + 1, derive_clock_id()
        flash.append_symbols(first_second, np.arange(8), clock_id)
        flash.stamp_samples(clock_id, first_second + 8, 108)
        assert flash.read_block(2, 108).tolist() == [OVERWRITTEN] * 98 + list(range(8))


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


def test_file_of_layout_version_2_keeps_its_series_and_gets_the_current_label(path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("rokstad.devices.file_flash.FORMAT_VERSION", 2)
        with open_flash(path, OWNER, RNG) as flash:
            flash.append_symbols(0, np.arange(3))
    for _ in range(2):
        with open_flash(path, OWNER, RNG) as reopened:
            assert reopened.series_id == flash.series_id
            assert reopened.read_block(0, 3).tolist() == [0, 1, 2]
    assert path.read_bytes().count(b"RKfl\x03") == 2


def test_flipped_bit_in_the_write_mark_is_not_taken_for_a_copy(tmp_path):
    with open_flash(tmp_path / "flash", OWNER, RNG):
        pass
    with (tmp_path / "flash").open("r+b") as file:
        device = FileDevice(file)
        status = device.read_status()
        for offset in range(4056, 4096):
            [byte] = device.read_bytes(0, offset, 1)
            for mask in (1, 128, 0):
                os.pwrite(file.fileno(), bytes([byte ^ mask]), offset)
                assert not device.was_replaced(status, 0), offset


@pytest.mark.parametrize(
    "acknowledgement_delay",
    [0, pytest.param(60, marks=pytest.mark.xfail(strict=True, reason="N263: taken for a copy"))],
)
def test_final_acknowledgement_without_a_write_mark_is_no_copy(path, acknowledgement_delay):
    with open_flash(path, OWNER, RNG):
        pass
    with path.open("r+b") as file:
        # The file may have been written up to 60 s before `second`, so a slow disk has 30 s.
        flash, second = Flash(device := FileDevice(file)), int(time.time()) + 30
        flash.append_symbols(second - acknowledgement_delay, np.array([7]))
        settings = Settings(acknowledged_until=flash.bounds.next_second, beacon_second=second)
        flash.write_settings(encode_settings(settings))
        # Release a51c5a4 wrote no write mark.
        for offset in _WRITE_MARK_OFFSETS:
            device.overwrite_bytes(0, offset, b"\xff" * _WRITE_MARK.size)
    with open_flash(path, OWNER, RNG) as reopened:
        assert reopened.series_id == flash.series_id
