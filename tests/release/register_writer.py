"""Writes `registers-5d861fb.xz`. Run it with a checkout of that commit as the working directory.

Each case is the state after random register commands, with that release's rows and cursor.
"""

import lzma
import sys
from pathlib import Path

import msgspec
from msgspec.structs import replace
from tests.delivery.test_register_commands import LINKS, RandomRun

from rokstad.configuration.encoding import encode_compressed

CASE_COUNT = 300


def record_case(seed):
    run, records = RandomRun(seed), {link: [] for link in LINKS}
    register, commit_records = run.register, run.register.harness.commit_records

    def capture_records(link, *added):
        records[link] += added
        commit_records(link, *added)

    def advance_change():
        if register.chain[-1].valid_until is None:
            register.end_installation(max(run.now, register.chain[-1].valid_from or 0) + 6)
            run.now += run.rng.choice([0, 9])
            run.collect_samples(register.chain[-1])
            if not register.chain[-2].is_start_provisional:
                register.end_installation(register.chain[-1].valid_from - 3, is_provisional=True)

    def collect_after_end():
        """An owner with an earlier configuration collects a device whose end is final."""
        for sensor in register.chain[:-1]:
            series = register.harness.get_series(sensor)
            if series.end_limit < run.now and series.first_sample is not None:
                outdated = replace(sensor, valid_until=None, is_abandoned=False, changes=())
                register.collect_samples(
                    outdated, series.first_sample, series.end_limit, run.now, 30
                )

    register.harness.commit_records = capture_records
    # Only a stream records final ends, so a run without one stores what release 0.2.0 did.
    steps = {
        run.apply_command: 5, run.collect_samples: 10, run.redate_installations: 4,
        register.read_stream: 4 * (seed % 3 > 0), run.abandon_backlogs: 1, advance_change: seed % 2,
        collect_after_end: 2,
    }  # fmt: skip
    for step in run.rng.choices(list(steps), list(steps.values()), k=run.rng.randint(5, 30)):
        run.now += run.rng.choice([0, 0, 1, 8])
        step()
    inventory = encode_compressed(register.configuration.links)
    return inventory, records, register.read_query(), register.streamed, register._cursor


if __name__ == "__main__":
    cases = msgspec.msgpack.encode([record_case(seed) for seed in range(CASE_COUNT)])
    Path(sys.argv[1]).write_bytes(lzma.compress(cases))
