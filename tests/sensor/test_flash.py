"""The flash layout against a model of the series, power loss, flipped bits and wear."""

import random
from collections import Counter

import numpy as np
import pytest

from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.sensor.cell_ring import GROUP_CELLS
from rokstad.sensor.flash import (
    DEFAULT_CAPACITY,
    MAX_SETTINGS_BYTES,
    Flash,
    count_sectors,
    create_memory_flash,
    format_flash,
)
from rokstad.sensor.nor import ERASED_SECTOR, SECTOR_BYTES, clear_bits

DAY = 86_400


class PowerLossError(Exception):
    pass


class FaultyDevice:
    """A chip that applies a random part of the write after `remaining_writes` complete ones."""

    def __init__(self, rng, capacity):
        self.rng, self.remaining_writes, self.erase_counts = rng, -1, Counter()
        self.content = bytearray(ERASED_SECTOR * count_sectors(capacity))
        format_flash(self, rng, capacity)

    def read_bytes(self, sector, offset, size):
        assert offset + size <= SECTOR_BYTES
        start = sector * SECTOR_BYTES + offset
        return bytes(self.content[start : start + size])

    def program_bytes(self, sector, offset, data):
        self._write(sector, offset, clear_bits(self.read_bytes(sector, offset, len(data)), data))

    def erase_sector(self, sector):
        self.erase_counts[sector] += 1
        self._write(sector, 0, ERASED_SECTOR)

    def discard_sector(self, sector):
        pass

    def _write(self, sector, offset, data):
        self.remaining_writes -= 1
        if is_interrupted := self.remaining_writes == -1:
            bit_count = 8 * len(data)
            prefix = (1 << self.rng.randrange(bit_count + 1)) - 1
            mask = self.rng.choice([0, -1, prefix, self.rng.getrandbits(bit_count)])
            old = int.from_bytes(self.read_bytes(sector, offset, len(data)), "little")
            merged = int.from_bytes(data, "little") & mask | old & ~mask
            data = merged.to_bytes(len(data), "little")
        start = sector * SECTOR_BYTES + offset
        self.content[start : start + len(data)] = data
        if is_interrupted:
            raise PowerLossError


@pytest.fixture
def flash():
    return create_memory_flash(random.Random(1), 1000)


def append_seconds(flash, start, count):
    """Append symbols that equal their own second."""
    flash.append_symbols(start, np.arange(start, start + count))


def test_clock_steps_rewrite_no_sample(flash):
    for start, symbols in ((10, [1, 2, 3]), (-20, [9, 9]), (12, [9, 4]), (16, [5])):
        flash.append_symbols(start, np.array(symbols))
    assert flash.read_block(9, 18).tolist() == [ABSENT, 1, 2, 3, 4, MISSING, MISSING, 5, ABSENT]
    assert flash.read_block(17, 27) is None


def test_ring_marks_overwritten_seconds(flash):
    append_seconds(flash, 0, 5000)
    expected = [ABSENT] + [OVERWRITTEN] * 4000 + list(range(4000, 5000))
    assert flash.read_block(-1, 5000).tolist() == expected
    assert flash.get_oldest_second() == 4000


def test_downtime_overwrites_nothing(flash):
    append_seconds(flash, 0, 900)
    append_seconds(flash, 4 * DAY, 110)
    assert flash.get_oldest_second() == 10
    assert flash.read_block(9, 901).tolist() == [OVERWRITTEN, *range(10, 900), MISSING]
    assert flash.read_block(4 * DAY - 1, 4 * DAY + 1).tolist() == [MISSING, 4 * DAY]


def test_unstamped_samples_survive_reboots_while_their_clock_runs(flash):
    append_seconds(flash, 100, 1)
    for local_second in (3, 5, 700):
        flash = Flash(flash.device, 0)
        flash.append_symbols(local_second, np.array([100 + local_second]), clock_id=7)
    assert flash.bounds == (100, 101)
    flash.stamp_samples(7, 720, 820)
    symbols = flash.read_block(*flash.bounds)
    assert symbols[symbols != MISSING].tolist() == [100, 103, 105, 800]
    assert np.flatnonzero(symbols != MISSING).tolist() == [0, 3, 5, 700]


@pytest.mark.parametrize("has_new_sample", [False, True])
def test_samples_of_a_stopped_clock_make_their_possible_seconds_lost(flash, has_new_sample):
    append_seconds(flash, 100, 1)
    flash.append_symbols(0, np.array([-1, -1]), clock_id=7)
    flash = Flash(flash.device, 0)
    flash.append_symbols(0, np.array([105] * has_new_sample, np.int64), clock_id=8)
    flash.stamp_samples(8, 1, 106)
    last_symbol = 105 if has_new_sample else OVERWRITTEN
    assert flash.read_block(100, 107).tolist() == [100, *[OVERWRITTEN] * 4, last_symbol, ABSENT]


def test_abandoned_samples_of_a_new_series_are_lost_before_its_first_timestamp(flash):
    flash.append_symbols(0, np.array([-1, -1]), clock_id=7)
    append_seconds(flash, 100, 1)
    assert flash.read_block(97, 101).tolist() == [ABSENT, OVERWRITTEN, OVERWRITTEN, 100]


def test_settings_and_series_id_survive_a_reboot(flash):
    assert flash.settings == b""
    for count in range(500):
        flash.write_settings(count.to_bytes(MAX_SETTINGS_BYTES))
    with pytest.raises(ValueError, match="at most 96 bytes, got 97"):
        flash.write_settings(bytes(97))
    rebooted = Flash(flash.device, 0)
    assert (rebooted.series_id, int.from_bytes(rebooted.settings)) == (flash.series_id, 499)
    assert flash.series_id != create_memory_flash(random.Random(2)).series_id


@pytest.mark.parametrize("seed", range(8))
def test_power_loss_at_any_write_keeps_completed_writes_and_invents_nothing(seed):
    rng, capacity = random.Random(seed), 1200
    device = FaultyDevice(rng, capacity)
    series_id, second, completed, possible_settings = Flash(device, 0).series_id, 0, [], {b""}
    for nonce in range(1, 121):
        device.remaining_writes = rng.randrange(14)
        with pytest.raises(PowerLossError):
            flash, previous_end = Flash(device, nonce), completed[-1] + 1 if completed else 0
            while True:
                start = second + rng.choice([0] * 20 + [3, 600])
                second = start + rng.choice([1, 1, 1, 15, 56])
                append_seconds(flash, start, second - start)
                completed += range(start, second)
                stream = flash.find_stream(0)
                assert stream.nonce == nonce and previous_end <= stream.start <= start
                if rng.random() < 0.5:
                    possible_settings.add(settings := rng.randbytes(rng.randrange(97)))
                    flash.write_settings(settings)
                    possible_settings = {settings}
        if rng.random() < 0.5:
            continue  # The next power loss may interrupt the recovery.
        flash = Flash(device, 0)
        assert flash.series_id == series_id and flash.settings in possible_settings
        if completed:
            seconds, symbols = np.arange(*flash.bounds), flash.read_block(*flash.bounds)
            assert np.all((symbols == seconds) | np.isin(symbols, [MISSING, OVERWRITTEN]))
            assert flash.bounds.next_second <= second
            retained = [each for each in completed if each >= second - capacity]
            assert np.isin(retained, symbols).all()


def test_a_flipped_bit_anywhere_loses_at_most_one_group():
    rng = random.Random(1)
    device = FaultyDevice(rng, 1000)
    flash = Flash(device, 0)
    append_seconds(flash, 0, 40)
    append_seconds(flash, 600, 30)
    flash.write_settings(b"settings")
    expected, image = np.append(flash.read_block(0, 630), range(630, 670)), bytes(device.content)
    programmed = np.flatnonzero(np.frombuffer(image, np.uint8) != 0xFF)
    lost_counts = set()
    # The second half are mostly erased bytes that the next writes use.
    for index in {*programmed, *(programmed + 150)}:
        device.content[:] = image
        device.content[index] ^= 1 << rng.randrange(8)
        damaged = Flash(device, 0)
        append_seconds(damaged, 630, 40)
        assert (damaged.series_id, damaged.settings) == (flash.series_id, b"settings")
        symbols = damaged.read_block(*damaged.bounds)
        assert set(symbols[symbols != expected]) <= {OVERWRITTEN}
        lost_counts.add(np.count_nonzero(symbols != expected))
    assert max(lost_counts) == GROUP_CELLS


@pytest.mark.parametrize("fill", [b"\xff", b"\0"])
def test_an_erased_or_zeroed_sector_of_cells_holds_no_value(fill):
    device = FaultyDevice(random.Random(1), 1000)
    append_seconds(Flash(device, 0), 0, 2200)
    device.content[-33 * SECTOR_BYTES : -32 * SECTOR_BYTES] = fill * SECTOR_BYTES
    expected = [*range(1200, 1488), *[OVERWRITTEN] * 496, *range(1984, 2200)]
    assert Flash(device, 0).read_block(1200, 2200).tolist() == expected


def test_no_sector_reaches_100_000_erases_in_ten_years():
    device, second_count = FaultyDevice(random.Random(1), DEFAULT_CAPACITY), 40_000
    flash = Flash(device, 0)
    for second in range(second_count):
        append_seconds(flash, second, 1)
        if second % 30 == 0:
            flash.write_settings(second.to_bytes(MAX_SETTINGS_BYTES))
    assert max(device.erase_counts.values()) * 3653 * DAY / second_count < 100_000
    assert Flash(device, 0).read_block(0, second_count).tolist() == list(range(second_count))
    assert len(device.content) <= 4 << 20


def test_streams_form_a_chain_of_the_boots_and_time_errors_that_stamped_a_second():
    flash = create_memory_flash(random.Random(1))
    assert (flash.stream_id, flash.find_stream(0)) == (0, None)
    flash.append_symbols(10, np.arange(5))
    flash.append_symbols(15, np.arange(5), time_error=2)
    for nonce in range(100):
        flash = Flash(flash.device, nonce)
        flash.append_symbols(nonce, np.arange(1), clock_id=9)
    flash.stamp_samples_before(50, 1000, time_error=31)
    flash.stamp_samples(9, 100, 1100)
    flash.append_symbols(1100, np.arange(5))
    streams = [flash.find_stream(depth) for depth in range(4)]
    expected = [(1050, 0), (20, 31), (15, 2), (10, 0)]
    assert [(each.start, each.time_error) for each in streams] == expected
    assert [each.parent_id for each in streams] == [*(each.stream_id for each in streams[1:]), 0]
    assert flash.find_stream(4) is None and flash.stream_id == streams[0].stream_id


def test_journal_keeps_the_newest_2511_streams():
    flash = create_memory_flash(random.Random(1))
    for second in range(2593):
        flash.append_symbols(second, np.arange(1), time_error=second % 2)
    assert flash.find_stream(2511).start == 2592 - 2511 and flash.find_stream(2512) is None
