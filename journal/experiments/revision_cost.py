"""The CPU time of a dam's alarms after changes of many series, on one node in one process.

Run from the repository's root: `python journal/experiments/revision_cost.py`.
"""

import asyncio
import time

from rokstad.alarms.rules import LimitRule
from rokstad.configuration.formula_changes import set_formulas
from rokstad.formulas.definitions import Definition
from rokstad.protocol.inventory import SensorInfo
from tests.support.entries import AUTHOR
from tests.support.live import GROUP, LiveNode

COUNT, NOW = 300, int(time.time())


async def time_alarms(node: LiveNode, title: str) -> None:
    start_time, events = time.process_time(), await node.evaluate_alarms()
    milliseconds = (time.process_time() - start_time) * 1000 / COUNT
    print(f"{title}: {milliseconds:.2f} ms per sensor, {len(events)} events")


async def main() -> None:
    names = [f"s{index}" for index in range(COUNT)]
    node = LiveNode([SensorInfo(name, "A", GROUP, "manual") for name in names])
    node.rules = (LimitRule(name="limit", high=100, high_high=200),)
    await node.evaluate_alarms()
    for title, end in ("three days, hourly", NOW - 86_400), ("the same and a day more", NOW):
        seconds = range(NOW - 95 * 3600, end, 3600)
        await node.enter_rows(*((name, second, 1.0) for name in names for second in seconds))
        await time_alarms(node, title)
    gauges = [SensorInfo(name, "A", "L", "strain") for name in names]
    node = LiveNode([*gauges, SensorInfo("level", "A", GROUP, "manual")])
    node.rules = (LimitRule(name="limit", kind="computed", high=100, high_high=200),)
    for name in names:
        await node.collect_values(name, 0, [1] * 100)
    for title, factor in ("calibration", 2), ("recalibration", 3):
        definitions = [Definition(f"c{name}", f'{factor} * "{name}"') for name in names]
        change = set_formulas(node.context.configuration, definitions, AUTHOR)
        node.set_configuration(change.configuration)
        await time_alarms(node, title)


asyncio.run(main())
