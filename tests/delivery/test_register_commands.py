"""Register commands, redating and retention, against queries and a stream that stays open."""

import asyncio
import random

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import MISSING, OVERWRITTEN
from rokstad.collector.coverage import Series
from rokstad.collector.identity import get_inheritance_key
from rokstad.configuration import sensor_changes
from rokstad.configuration.register import Author, SensorFields
from rokstad.configuration.sensor_commands import AddSensors, EndInstallations
from rokstad.delivery import reader
from rokstad.delivery.cursor import Cursor, decode_cursor, encode_cursor
from rokstad.delivery.redating import choose_start, report_installation
from rokstad.delivery.selection import Catalog, Selection, select_device
from rokstad.delivery.stream import OrderedStream
from rokstad.delivery.times import MIN_SECOND
from rokstad.protocol.inventory import Change
from rokstad.protocol.records import StateRecord
from rokstad.storage.summary import (
    HORIZON_KEY,
    create_restore_records,
    create_restored_start,
    encode_horizon,
    get_horizon,
)
from tests.support.configurations import build_configuration
from tests.support.delivery import DeliveryHarness

SENSOR_ID, LINKS = "0/0", ("link-0", "link-1")
AUTHOR = Author("admin", 1)
RESTORE_RECORDS = create_restore_records(5, 35)


class Register:
    """One sensor's installations, their collection, and a consumer of its stream."""

    def __init__(self):
        self.configuration = build_configuration(3, link_count=2)
        self.harness = DeliveryHarness(sum(self.configuration.links.values(), ()))
        self.streamed, self._cursor = [], encode_cursor(Cursor(Selection((SENSOR_ID,))))

    @property
    def chain(self):
        return sensor_changes.index_installations(self.configuration, [SENSOR_ID])[SENSOR_ID]

    def set_configuration(self, configuration):
        self.configuration = configuration
        self.harness.catalog = Catalog(configuration.links, self.harness.catalog.generation + 1)
        self.harness.replace_owner()

    def end_installation(self, second, action="replaced", link=LINKS[0], **options):
        fields = SensorFields(link=link)
        command = EndInstallations(action, (SENSOR_ID,), second, AUTHOR, fields, **options)
        self.set_configuration(command.apply_to(self.configuration))

    def abandon_backlogs(self, now):
        """Follow the advice of the alarm `backlog_wait`."""
        waiting = [each for each in self.chain if self.harness.get_series(each).has_backlog(now)]
        self.set_configuration(sensor_changes.abandon_backlogs(self.configuration, waiting, AUTHOR))

    def expire_readings(self, horizon, links=LINKS):
        for link in links:
            record = StateRecord(HORIZON_KEY, (1, 1), encode_horizon(horizon))
            self.harness.commit_records(link, record)

    def collect_samples(self, sensor, first, start, end, symbol=10, *, is_inherited=False):
        """Store what a collector takes of `[start, end)` from a device that began at `first`."""
        summary = self.harness.summaries[sensor.link]
        series = Series(sensor, summary, ())
        series.set_horizon(get_horizon(summary))
        records = series.record_bounds(sensor.address, first, first)
        records += series.record_symbols(sensor.address, start, np.full(end - start, symbol))
        records += [StateRecord(get_inheritance_key(sensor.address), (1, 1), b"")] * is_inherited
        self.harness.commit_records(sensor.link, *records)

    def redate_installations(self, link_second=None, recovery_second=0):
        async def survey_installations(sensors, start):
            return [report_installation(harness.get_series(each), start) for each in sensors]

        async def read_symbols(sensor, start, end):
            plan = harness.get_series(sensor).plan_span(start, end)
            return reader.read_symbols(harness.store, sensor.link, [plan])

        harness = self.harness
        for link, address in [
            (each.link, each.address)
            for each in self.chain
            if each.is_start_provisional or harness.get_series(each).find_hidden_start()
        ]:
            source = harness.sources[link]
            arguments = source, address, self.chain, survey_installations, read_symbols
            if redating := asyncio.run(choose_start(*arguments, link_second, recovery_second)):
                configuration = sensor_changes.redate_installation(
                    self.configuration, link, address, redating.second, AUTHOR,
                    replaces_readings=redating.replaces_readings, is_restored=True,
                    is_provisional=redating.is_provisional,
                )  # fmt: skip
                self.set_configuration(configuration)

    def read_stream(self):
        stream = OrderedStream(decode_cursor(self._cursor), self.harness.catalog)
        self.streamed += self.harness.drain_stream(stream)
        self._cursor = stream.build_checkpoint().cursor
        return self.streamed

    def read_query(self):
        return self.harness.read_rows(sensors=self.chain)


def get_values(rows):
    return {row[1]: round(row[2]) for row in rows if row[3] == "ok"}


@pytest.mark.parametrize("action", ["moved", "retired"])
def test_stream_passes_an_abandoned_backlog_whose_successor_became_empty(action):
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 5)
    register.end_installation(10, is_provisional=True, abandons_backlog=True)
    register.end_installation(10, action, LINKS[1])
    assert [row[3] for row in register.read_stream()] == ["ok"] * 5 + ["lost"] * 5


def test_stored_readings_that_wait_for_a_successor_are_reported_until_it_is_retired():
    register = Register()
    register.collect_samples(register.chain[0], 0, 5, 10)
    register.end_installation(10, is_provisional=True, abandons_backlog=True)
    assert not register.read_stream()
    assert register.harness.get_series(register.chain[0]).is_waiting_for_successor()
    register.end_installation(20, "retired", abandons_backlog=True)
    assert len(register.read_stream()) == 20
    assert not register.harness.get_series(register.chain[0]).is_waiting_for_successor()


def test_provisional_end_that_an_earlier_release_left_behind_is_cleared():
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 5)
    register.end_installation(10, is_provisional=True, abandons_backlog=True)
    *others, newest = register.configuration.links[LINKS[0]]
    links = register.configuration.links | {LINKS[0]: (*others, replace(newest, valid_until=10))}
    register.set_configuration(replace(register.configuration, links=links))
    register.redate_installations()
    assert len(register.read_stream()) == 10


@pytest.mark.parametrize("expired_links", [LINKS, LINKS[1:]])
def test_stream_passes_an_expired_installation_that_never_reported(expired_links):
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 5)
    register.end_installation(10, "moved", LINKS[1], is_provisional=True, abandons_backlog=True)
    register.end_installation(20, link=LINKS[1])
    register.collect_samples(register.chain[2], 20, 20, 40)
    register.expire_readings(30, expired_links)
    register.redate_installations()
    assert register.read_stream()[-1][1] == 39


@pytest.mark.parametrize("is_inherited", [False, True])
def test_redating_never_hides_a_reading_that_the_new_device_lacks(is_inherited):
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 5)
    register.collect_samples(register.chain[0], 0, 8, 30)
    register.end_installation(40, is_provisional=True)
    expected = get_values(register.read_query()).items()
    for start, end, symbol in ((40, 50, 10), (5, 20, OVERWRITTEN), (20, 40, 10)):
        register.collect_samples(
            register.chain[1], 5, start, end, symbol, is_inherited=is_inherited
        )
        register.redate_installations()
        assert get_values(register.read_query()).items() >= expected
    assert register.chain[1].valid_from == 20


@pytest.mark.parametrize("is_restored", [False, True])
def test_future_start_moves_back_although_the_old_device_stays_ahead(is_restored):
    register = Register()
    register.harness.commit_records(LINKS[0], *RESTORE_RECORDS * is_restored)
    register.end_installation(600, is_provisional=True)
    for now in (30, 40, 50):
        register.collect_samples(register.chain[0], 0, 0, now)
        register.collect_samples(register.chain[1], 10, 10, now - 5, 20)
        expected_seconds = get_values(register.read_query()).keys()
        register.redate_installations(now)
        assert get_values(register.read_query()).keys() >= expected_seconds
    old_count = 10 if is_restored else 30
    expected = [1] * old_count + [2] * (45 - old_count)
    assert list(get_values(register.read_query()).values()) == expected


def test_reassigned_flash_supplies_a_backlog_before_the_newest_stored_reading():
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 5)
    register.collect_samples(register.chain[0], 0, 20, 30)
    register.end_installation(40, "moved", LINKS[1], is_provisional=True)
    register.read_stream()
    register.collect_samples(register.chain[1], 0, 0, 50, is_inherited=True)
    register.redate_installations()
    assert register.chain[1].valid_from == 5
    assert get_values(register.read_stream()) == dict.fromkeys(range(50), 1)


def test_reassigned_flash_of_a_duplicate_alters_no_reading():
    register = Register()
    register.collect_samples(register.chain[0], 0, 10, 30)
    register.end_installation(40, is_provisional=True)
    register.collect_samples(register.chain[1], 5, 5, 50, 20, is_inherited=True)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 20 + [2] * 20
    device = select_device(register.chain, register.chain[1].address)
    assert get_values(register.harness.read_rows(sensors=device)) == dict.fromkeys(range(5, 50), 2)


@pytest.mark.parametrize("is_reassigned", [False, True])
def test_stream_waits_for_the_middle_device_of_two_repeated_replacements(is_reassigned):
    register = Register()
    if is_reassigned:
        register.harness.commit_records(LINKS[0], *RESTORE_RECORDS)
    register.collect_samples(register.chain[0], 0, 0, 5)
    register.end_installation(40, is_provisional=True, abandons_backlog=True)
    register.end_installation(42, is_provisional=True)
    for index, first, end in ((2, 30, 50), (1, 10, 30), (2, 30, 60)):
        is_inherited = is_reassigned and index == 2
        register.collect_samples(
            register.chain[index], first, first, end, is_inherited=is_inherited
        )
        register.redate_installations()
        register.read_stream()
    assert [row[3] for row in register.streamed] == ["ok"] * 5 + ["lost"] * 5 + ["ok"] * 50


@pytest.mark.parametrize("abandons_first", [False, True])
@pytest.mark.parametrize("is_last_redated", [False, True])
def test_restored_readings_of_an_abandoned_device_join_the_series(abandons_first, is_last_redated):
    register = Register()
    register.harness.commit_records(LINKS[0], *RESTORE_RECORDS)
    register.collect_samples(register.chain[0], 0, 0, 5)
    register.end_installation(40, is_provisional=True, abandons_backlog=abandons_first)
    middle = register.chain[1]
    register.end_installation(42, is_provisional=True, abandons_backlog=True)
    register.collect_samples(register.chain[2], 30, 30, 50, 30)
    if is_last_redated:
        register.redate_installations()
        register.harness.commit_records(LINKS[0], create_restored_start(middle.address, 10))
    register.collect_samples(middle, 10, 10, 25, 20)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 5 + [2] * 15 + [3] * 20
    register.abandon_backlogs(50)
    assert register.read_stream() == register.read_query()


@pytest.mark.parametrize(("old_symbol", "expected_start"), [(10, 30), (MISSING, 10)])
def test_abandoned_device_hides_no_reading_behind_its_gap(old_symbol, expected_start):
    register = Register()
    register.harness.commit_records(LINKS[0], *RESTORE_RECORDS)
    register.collect_samples(register.chain[0], 0, 0, 30, old_symbol)
    register.end_installation(40, is_provisional=True)
    register.collect_samples(register.chain[1], 10, 10, 20, 20)
    register.end_installation(42, is_provisional=True, abandons_backlog=True)
    register.redate_installations()
    assert register.chain[1].valid_from == expected_start


@pytest.mark.parametrize("first_after_restore", [10, 45], ids=["same_flash", "new_flash"])
def test_cursor_does_not_return_to_a_replaced_device_after_a_restore(first_after_restore):
    original, restored = Register(), Register()
    original.collect_samples(original.chain[0], 0, 0, 10)
    original.end_installation(10, is_provisional=True)
    original.collect_samples(original.chain[1], 10, 10, 15, 20)
    original.read_stream()

    restored._cursor = original._cursor
    restored.harness.commit_records(LINKS[0], *RESTORE_RECORDS)
    restored.collect_samples(restored.chain[0], 0, 0, 40)
    assert not restored.read_stream()
    stream = OrderedStream(decode_cursor(restored._cursor), restored.harness.catalog)
    assert [each.sensor_id for each in stream.build_checkpoint().waiting] == [SENSOR_ID]
    restored.end_installation(40, is_provisional=True)
    restored.collect_samples(restored.chain[1], first_after_restore, first_after_restore, 50, 20)
    assert not restored.read_stream()
    restored.redate_installations()
    assert restored.read_stream() == restored.read_query()[15:]


def test_gap_before_a_reading_that_was_stored_after_the_end_is_not_lost():
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 10)
    register.collect_samples(register.chain[0], 0, 14, 15)
    register.end_installation(10)
    assert len(register.read_stream()) == 10
    assert register.harness.get_series(register.chain[0]).has_backlog(20)
    register.collect_samples(register.chain[0], 0, 0, 20)
    assert [row[3] for row in register.read_stream()] == ["ok"] * 15


class RandomRun:
    """Many installations never get a device, and an empty one never does."""

    def __init__(self, seed):
        self.register, self.rng, self.now = Register(), random.Random(seed), 20
        self.horizon = MIN_SECOND
        # By link and address: the first sample and whether it is inherited, or None for no device.
        self._devices = {}

    def apply_command(self):
        register, rng, newest = self.register, self.rng, self.register.chain[-1]
        if newest.valid_until is not None:
            command = AddSensors((replace(newest, link=rng.choice(LINKS)),), AUTHOR)
            register.set_configuration(command.apply_to(register.configuration))
            return
        valid_from = newest.valid_from or 1
        at = rng.choice([None, None, valid_from, self.now, self.now + rng.randint(-15, 15)])
        second = self.now if at is None else at
        # The owner may store a few more seconds before it learns of the end.
        if second >= max(valid_from, register.harness.get_series(newest).get_stored_end() - 3):
            register.end_installation(
                second, rng.choice(["replaced", "moved", "retired"]), rng.choice(LINKS),
                is_provisional=at is None,
                abandons_backlog=second <= self.now and rng.random() < 0.4,
            )  # fmt: skip

    def collect_samples(self, sensor=None):
        """Collect a random range of a random installation, or all samples of `sensor`."""
        rng, is_complete = self.rng, sensor is not None
        sensor = sensor or rng.choice(self.register.chain[-3:])
        if (key := (sensor.link, sensor.address)) not in self._devices:
            first = min(max((sensor.valid_from or 0) + rng.randint(-20, 20), 0), self.now - 1)
            is_empty = sensor.valid_from == sensor.valid_until is not None
            has_device = not is_empty and rng.random() < 0.7
            self._devices[key] = (first, rng.random() < 0.5) if has_device else None
        if self._devices[key] and not sensor.is_abandoned:
            first, is_inherited = self._devices[key]
            start = first if is_complete or rng.random() < 0.5 else rng.randint(first, self.now)
            end = self.now if is_complete else rng.randint(start, self.now)
            symbol = OVERWRITTEN if rng.random() < 0.15 else 10
            self.register.collect_samples(
                sensor, first, start, end, symbol, is_inherited=is_inherited
            )

    def redate_installations(self):
        self.register.redate_installations(self.now)

    def abandon_backlogs(self):
        self.register.abandon_backlogs(self.now)

    def expire_readings(self):
        self.horizon = max(self.horizon, self.now - self.rng.randint(10, 60))
        self.register.expire_readings(self.horizon, self.rng.choice([LINKS, LINKS[:1], LINKS[1:]]))

    def select_unexpired(self, rows):
        return [row for row in rows if row[1] >= self.horizon]


@pytest.mark.parametrize("seed", range(100))
def test_stream_equals_the_query_after_random_commands(seed):
    run = RandomRun(seed)
    register, stored = run.register, {}
    steps = {
        run.apply_command: 5, run.collect_samples: 8, run.redate_installations: 4,
        register.read_stream: 4, run.abandon_backlogs: 1, run.expire_readings: seed % 2,
    }  # fmt: skip
    for step in run.rng.choices(list(steps), list(steps.values()), k=40):
        run.now += run.rng.choice([0, 0, 1, 8])
        step()
        previous, stored = stored, get_values(run.select_unexpired(register.read_query()))
        assert stored.keys() >= {second for second in previous if second >= run.horizon}

    run.now += 30
    if register.chain[-1].valid_until is not None:
        run.apply_command()
    register.end_installation(run.now, is_provisional=True)
    for sensor in register.chain[:-1]:
        if run.rng.random() < 0.5:
            run.collect_samples(sensor)
    register.collect_samples(register.chain[-1], run.now, run.now, run.now + 5)
    for step in (register.redate_installations, run.abandon_backlogs) * 2:
        step()
    streamed = run.select_unexpired(register.read_stream())
    assert streamed == run.select_unexpired(register.read_query())
    assert [row[1] for row in streamed] == list(range(streamed[0][1], run.now + 5))


def test_reassigned_flash_of_a_replacing_device_regains_its_seconds_after_a_restore():
    register = Register()
    register.harness.commit_records(LINKS[0], *RESTORE_RECORDS)
    register.collect_samples(register.chain[0], 0, 0, 30)
    register.end_installation(40, is_provisional=True)
    register.collect_samples(register.chain[1], 10, 10, 50, 20, is_inherited=True)
    register.redate_installations()
    assert list(get_values(register.read_query()).values()) == [1] * 10 + [2] * 40


@pytest.mark.parametrize("is_reassigned", [False, True])
def test_early_replacement_omits_the_bench_samples_of_the_spare(is_reassigned):
    register = Register()
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.end_installation(1000)
    register.end_installation(40, is_provisional=True, abandons_backlog=True)
    first = 10 if is_reassigned else 40
    register.collect_samples(register.chain[-1], first, first, 50, 20, is_inherited=is_reassigned)
    register.redate_installations()
    assert list(get_values(register.read_query())) == [*range(20), *range(40, 50)]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    ("first", "symbol", "expected_start"), [(5, 20, 40), (25, 20, 40), (0, 10, 20), (10, 10, 20)]
)
def test_early_replacement_takes_the_backlog_only_from_the_failed_devices_flash(
    first, symbol, expected_start, is_restored
):
    register = Register()
    register.harness.commit_records(LINKS[0], *RESTORE_RECORDS * is_restored)
    register.collect_samples(register.chain[0], 0, 0, 20)
    register.end_installation(1000)
    register.collect_samples(register.chain[1], 5, 5, 30, 20)
    register.end_installation(40, is_provisional=True, abandons_backlog=True)
    for start, end in ((40, 50), (first, 40)):
        register.collect_samples(register.chain[-1], first, start, end, symbol, is_inherited=True)
        register.redate_installations()
    values = get_values(register.read_query())
    assert list(values) == [*range(20), *range(expected_start, 50)]
    assert values == get_values(register.read_stream()) and values[19] == 1


def add_as_earlier_release(retirement_times, addition_time):
    """Return a register in which 0.2.0 has added the sensor again, after an end at second 1000."""
    register = Register()
    first, *others = register.configuration.links[LINKS[0]]
    changes = tuple(Change("retired", "admin", each) for each in retirement_times)
    added = replace(
        first, address=len(others) + 1, valid_from=1000, is_start_provisional=True,
        changes=(Change("added", "admin", addition_time),),
    )  # fmt: skip
    sensors = replace(first, valid_until=1000, changes=changes), *others, added
    links = register.configuration.links | {LINKS[0]: sensors}
    register.set_configuration(replace(register.configuration, links=links))
    return register


@pytest.mark.parametrize("retirement_times", [(), (5,)], ids=["0.1.0", "0.2.0"])
def test_addition_that_an_earlier_release_scheduled_can_be_advanced(retirement_times):
    register = add_as_earlier_release(retirement_times, 10)
    register.redate_installations()
    register.end_installation(400, is_provisional=True)
    assert [each.valid_until for each in register.chain] == [400, 400, None]


@pytest.mark.parametrize(
    ("retirement_times", "addition_time", "expected_start"),
    [((), 10, 1000), ((5,), 10, 1000), ((), 1000, 990), ((990,), 10, 990)],
    ids=["0.1.0", "0.2.0", "after the end", "slow clock"],
)
def test_addition_of_an_earlier_release_moves_back_unless_it_was_scheduled(
    retirement_times, addition_time, expected_start
):
    register = add_as_earlier_release(retirement_times, addition_time)
    register.collect_samples(register.chain[0], 970, 970, 990)
    register.collect_samples(register.chain[1], 980, 980, 1010, 20)
    register.redate_installations()
    assert register.chain[1].valid_from == expected_start
