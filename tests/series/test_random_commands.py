"""Random commands, late readings, seals and retention, against a stream that stays open."""

import random
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from rokstad.codec.quantizer import OVERWRITTEN
from rokstad.configuration.sensor_changes import apply_seals
from rokstad.configuration.sensor_commands import AddSensors
from rokstad.delivery.times import MIN_SECOND
from rokstad.errors import InvalidInputError
from tests.support.register import AUTHOR, LINKS, Register
from tests.support.series_model import SeriesModel


class RandomRun:
    """Many installations never get a device. Others are collected under an outdated register."""

    def __init__(self, seed):
        self.register, self.rng, self.now = Register(), random.Random(seed), 20
        self.model, self.horizon = SeriesModel(), MIN_SECOND
        # By link and address: the first sample, or None for no device.
        self._devices = {}
        self._pending_seals = []

    def apply_command(self):
        register, rng, newest = self.register, self.rng, self.register.chain[-1]
        if newest.valid_until is not None:
            command = AddSensors((replace(newest, link=rng.choice(LINKS)),), AUTHOR)
            register.set_configuration(command.apply_to(register.configuration))
            return
        # The owner may store a few more seconds before it learns of the end.
        stored_end = register.harness.get_series(newest).get_stored_end()
        second = max(self.now + rng.choice([-3, 0, 0, 15]), stored_end - 3)
        action = rng.choice(["replaced", "moved", "retired"])
        is_advanced = action != "moved" and (newest.valid_from or 0) > self.now
        if is_advanced or second >= (newest.valid_from or 1):
            register.end_installation(
                max(second, self.now) if is_advanced else second, action, rng.choice(LINKS),
                abandons_backlog=second <= self.now and rng.random() < 0.4,
            )  # fmt: skip

    def collect_samples(self, sensor=None):
        """Collect a random range of a random installation, or all samples of `sensor`."""
        rng, is_complete = self.rng, sensor is not None
        sensor = sensor or rng.choice(self.register.chain[-3:])
        if (key := (sensor.link, sensor.address)) not in self._devices:
            first = min(max((sensor.valid_from or 0) + rng.randint(-20, 20), 0), self.now - 1)
            self._devices[key] = first if rng.random() < 0.7 else None
        if (first := self._devices[key]) is None:
            return
        if rng.random() < 0.3:
            sensor = replace(sensor, valid_until=None, is_abandoned=False)
        start = first if is_complete or rng.random() < 0.5 else rng.randint(first, self.now)
        end = self.now if is_complete else rng.randint(start, self.now)
        symbol = OVERWRITTEN if rng.random() < 0.15 else 10 * (1 + sensor.address)
        self.register.collect_samples(sensor, first, start, end, symbol)

    def include_readings(self):
        rng, bounds = self.rng, [None, self.rng.randint(0, self.now)]
        index = rng.randrange(len(self.register.chain))
        with suppress(InvalidInputError):
            self.register.include_readings(index, rng.choice(bounds), rng.choice([None, self.now]))
            self.model.record_correction()

    def seal_one_link(self):
        """Commit the seals that the previous call has computed, and compute the next ones."""
        register = self.register
        register.set_configuration(apply_seals(register.configuration, self._pending_seals))
        self._pending_seals = register.compute_seals([self.rng.choice(LINKS)])

    def abandon_backlogs(self):
        self.register.abandon_backlogs(self.now)

    def expire_readings(self):
        self.horizon = max(self.horizon, self.now - self.rng.randint(10, 60))
        self.register.expire_readings(self.horizon, self.rng.choice([LINKS, LINKS[:1], LINKS[1:]]))

    def read_stream(self, *, has_read_quorum=False):
        register = self.register
        register.streamed, register.changed = [], []
        rows = register.read_stream(has_read_quorum=has_read_quorum)
        revision = register.configuration.register_revision
        self.model.record_stream(revision, register.changed, self._select_unexpired(rows))

    def read_query(self):
        rows = self._select_unexpired(self.register.read_query())
        self.model.record_query(self.register.configuration.register_revision, rows)
        return rows

    def _select_unexpired(self, rows):
        return [row for row in rows if row[1] >= self.horizon]


def run_commands(seed):
    run = RandomRun(seed)
    register = run.register
    steps = {
        run.apply_command: 5, run.collect_samples: 9, run.seal_one_link: 6, run.read_stream: 5,
        run.read_query: seed % 2 * 2, run.abandon_backlogs: 1, run.include_readings: seed % 3,
        run.expire_readings: seed % 4 == 0,
    }  # fmt: skip
    with closing(register.harness.store):
        for step in run.rng.choices(list(steps), list(steps.values()), k=50):
            run.now += run.rng.choice([0, 0, 1, 8])
            step()
        run.now += 30
        if register.chain[-1].valid_until is not None:
            run.apply_command()
        register.end_installation(run.now)
        for sensor in register.chain[:-1]:
            if run.rng.random() < 0.5:
                run.collect_samples(sensor)
        register.collect_samples(register.chain[-1], run.now, run.now, run.now + 5)
        register.seal_installations()
        run.abandon_backlogs()
        run.read_stream(has_read_quorum=True)
        rows = run.read_query()
        assert [row[1] for row in rows] == list(range(rows[0][1], run.now + 5))
        assert all(row[3] != "undecoded" for row in rows)
        run.model.validate_final_query(rows, first_second=run.horizon)


@pytest.mark.parametrize("seed", range(200))
def test_rows_change_only_by_correction_and_the_stream_equals_the_query(seed):
    run_commands(seed)
