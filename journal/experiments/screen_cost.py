"""The CPU time of 250 calibrations' alarms per block, with and without their screen.

Run from the repository's root: `python journal/experiments/screen_cost.py`.
"""

import asyncio
import time
from contextlib import nullcontext
from unittest.mock import patch

import numpy as np

from rokstad.alarms.formula_screen import FormulaScreen
from rokstad.alarms.rules import LimitRule
from rokstad.configuration.formula_changes import set_formulas
from rokstad.formulas.definitions import Definition
from rokstad.protocol.inventory import SensorInfo
from tests.support.entries import AUTHOR
from tests.support.live import GROUP, LiveNode

COUNT, BLOCK_COUNT, BLOCK_SECONDS = 250, 20, 56
EXPRESSIONS = '2 * "{0}"', '1e-5 * "{0}" ^ 2 + 2 * "{0}"', '2 * "{0}" + 0.004 * "{1}"'


async def measure_alarms(seed: int) -> tuple[float, int]:
    """Return the microseconds per formula and block, with the polls, and the number of events."""
    names = [f"s{index}" for index in range(COUNT)]
    gauges = [SensorInfo(name, "A", "L", "strain", error_bound=0.5) for name in names]
    node = LiveNode([*gauges, SensorInfo("level", "A", GROUP, "manual")])
    node.rules = (LimitRule(name="limit", kind="computed", high=160, high_high=300),)
    definitions = [
        Definition(f"c{name}", EXPRESSIONS[index % 3].format(name, names[index - 1]))
        for index, name in enumerate(names)
    ]
    change = set_formulas(node.context.configuration, definitions, AUTHOR)
    node.set_configuration(change.configuration)
    steps = np.random.default_rng(seed).integers(-2, 3, (COUNT, BLOCK_COUNT * BLOCK_SECONDS))
    values, seconds = (0.7 * steps).cumsum(axis=1).round(), 0.0
    for start in range(0, values.shape[1], BLOCK_SECONDS):
        for name, own in zip(names, values, strict=True):
            await node.collect_values(name, start, own[start : start + BLOCK_SECONDS])
        start_time = time.process_time()
        await node.evaluate_alarms()
        seconds += (time.process_time() - start_time) * (start > 0)
    return seconds * 1e6 / COUNT / (BLOCK_COUNT - 1), len(node.events)


for seed in range(1, 9):
    disabled = patch.object(FormulaScreen, "skip_normal_series", lambda *_: [])
    for title, context in ("without", disabled), ("with", nullcontext()):
        with context:
            microseconds, event_count = asyncio.run(measure_alarms(seed))
        print(f"seed {seed}, {title}: {microseconds:.0f} µs, {event_count} events")
