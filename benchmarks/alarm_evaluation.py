"""CPU time of alarm evaluation per block, for one link of 300 sensors. No disk or network."""

import time

import numpy as np

from rokstad.alarms.monitor import LinkMonitor
from rokstad.alarms.rule_updates import RuleUpdate
from rokstad.alarms.rules import DEFAULT_RULES, LimitRule, RateOfChangeRule, Rule
from rokstad.alarms.state import LinkAlarmState
from rokstad.codec.packing import pack_symbols
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block

# The number of sensors.
SENSOR_COUNT = 300
# The length of a block.
BLOCK_SECONDS = 58
# The number of blocks per sensor.
ROUND_COUNT = 100
START = 1_767_225_600
# (rules besides the defaults, blocks per call). The link yields about 5 blocks a second, and
# those that can cause no event are evaluated every 30 s.
CASES: dict[str, tuple[list[Rule], int]] = {
    "default rules": ([], 150),
    "four limits": ([LimitRule(name="r", low_low=-20, low=-10, high=10, high_high=20)], 150),
    "limit, all in alarm": ([LimitRule(name="r", high=-10)], 5),
    "rate of change": ([RateOfChangeRule(name="r", max_change=20, window_seconds=30)], 150),
}


def create_blocks() -> list[Block]:
    generator, blocks = np.random.default_rng(1), []
    for index in range(SENSOR_COUNT * ROUND_COUNT):
        start = START + index * BLOCK_SECONDS // SENSOR_COUNT
        payload = pack_symbols(generator.integers(-30, 30, BLOCK_SECONDS))
        blocks.append(Block(index % SENSOR_COUNT, start, start + BLOCK_SECONDS, payload))
    return blocks


def measure_case(blocks: list[Block], rules: list[Rule], batch_size: int) -> tuple[float, int]:
    """Return the microseconds per block and the bytes of the checkpoint."""
    sensors = [SensorInfo(f"s{n}", "dam", "link", "strain", address=n) for n in range(SENSOR_COUNT)]
    state = LinkAlarmState("link", {})
    monitor = LinkMonitor(
        RuleUpdate(state, sensors, [*DEFAULT_RULES, *rules]), max_age=60, series_starts={}, now=0
    )
    start_time = time.process_time()
    for index in range(SENSOR_COUNT, len(blocks), batch_size):
        batch = blocks[index : index + batch_size]
        history = blocks[index - SENSOR_COUNT : index - SENSOR_COUNT + batch_size]
        monitor.evaluate_blocks(batch, history, now=0)
        monitor.check_timeouts(batch[-1].end, now=0)
    microseconds = 1e6 * (time.process_time() - start_time) / (len(blocks) - SENSOR_COUNT)
    return microseconds, len(state.encode_checkpoint())


def main() -> None:
    blocks = create_blocks()
    measure_case(blocks, [], 10)
    for name, case in CASES.items():
        times, sizes = zip(*(measure_case(blocks, *case) for _ in range(3)), strict=True)
        print(f"{name}: {min(times):.1f} to {max(times):.1f} us/block, checkpoint {sizes[0]} bytes")


if __name__ == "__main__":
    main()
