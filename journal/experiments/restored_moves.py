"""Restores a moved sensor's old link at random, and counts the runs that leave an alarm active.

Run from the repository's root: `python journal/experiments/restored_moves.py FIRST_SEED COUNT`.
"""

import copy
import random
import sys

import numpy as np
from msgspec.structs import replace

from rokstad.alarms.rules import DEFAULT_RULES, LimitRule, RateOfChangeRule
from tests.support.alarms import NOW, MonitorHarness

END = 150


def list_active_conditions(seed: int, has_link_time: bool, is_sealed: bool) -> list[str]:
    rng = random.Random(seed)
    options = {"persistence_seconds": rng.choice([0, 5]), "hysteresis": 2}
    rules = [
        *DEFAULT_RULES,
        LimitRule(name="high", high=10, **options),
        RateOfChangeRule(name="rate", max_change=5, window_seconds=20, **options),
    ]
    harness, snapshots = MonitorHarness(rules), []
    values = np.repeat(rng.choices([0, 9, 20, 20, -7999, np.nan], k=END // 5), 5)
    starts = sorted(range(0, END, 10), key=lambda start: start + rng.randrange(60))

    def deliver_block(start: int) -> None:
        if rng.random() < 0.3 and not np.isnan(values[second := rng.randrange(start, END)]):
            harness.add_newest_reading(second, values[second])
        if rng.random() < 0.2 and not np.isnan(values[start:]).all():
            harness.add_envelope(start, values[start:])
        harness.add_values(start, values[start : start + 10])
        if rng.random() < 0.2:
            harness.acknowledge_alarms()

    move_index = rng.randrange(len(starts))
    for index, start in enumerate(starts):
        if index == move_index:
            harness.retire_sensor(0, END)
        deliver_block(start)
        harness.commit_state()
        snapshots.append(copy.deepcopy((harness.records, harness.blocks, harness.envelopes)))
    # The state and the readings can be of different backups.
    index = rng.randrange(len(starts))
    harness.records, (_, harness.blocks, harness.envelopes) = (
        rng.choice(snapshots)[0],
        snapshots[index],
    )
    harness.sensors[0] = replace(harness.sensors[0], valid_until=END)
    harness.fail_over()
    harness.state.waiting_addresses = frozenset() if is_sealed else frozenset({0})
    check_index = rng.randrange(index, len(starts))
    for position, start in enumerate(starts[index:], index):
        for now in (NOW, NOW + 10) if position == check_index else ():
            second = END + 100 + int(now - NOW)
            harness.monitor.check_timeouts(second, now=now, is_link_time=has_link_time)
        deliver_block(start)
    return sorted(harness.state.table.active_conditions.get(0, ()))


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for has_link_time, is_sealed in [(True, True), (False, True), (True, False)]:
        seeds = range(first, first + count)
        active = [each for each in seeds if list_active_conditions(each, has_link_time, is_sealed)]
        print(f"{has_link_time=}, {is_sealed=}: {len(active)} of {count} active, {active[:5]}")
