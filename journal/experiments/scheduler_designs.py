"""Replays the packet sizes of a run on an ample budget through rival schedules (entry 260).

python journal/experiments/scheduler_designs.py RUN_DIRECTORY SENSOR_COUNT
"""

import sys
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq

BLOCK_LENGTH, MAX_AGE, BUDGET = 56, 60, 250
# A cell's overhead and margins, and a block's tag, in bytes.
CELL_BYTES, TAG_BYTES = 9.5, 5
# The bytes of a second that remain for cells, after beacon headers and the packing loss.
GRANTABLE_BYTES = 237
GRANT_BYTES, BEACON_LOSS = 1.5, 0.05


def read_uplink(directory):
    packets = pq.read_table(directory / "packets.parquet")
    packets = packets.filter(pc.equal(packets["direction"].cast("string"), "up"))
    seconds = packets["timestamp"].cast("int64").to_numpy() // 10**6
    return seconds - seconds.min(), pc.binary_length(packets["payload"]).to_numpy()


def simulate_grants(seconds, sizes, sensor_count, *, extends_to_present):
    """Return each reading's sample time and age, if every block gets a single grant."""
    duration, rate = seconds.max() - BLOCK_LENGTH, sensor_count / BLOCK_LENGTH
    window = np.ones(15) / 15
    packet_counts = np.convolve(np.bincount(seconds), window, "same") / rate
    bodies = np.bincount(seconds, np.maximum(sizes - TAG_BYTES, 0)).cumsum() / sensor_count
    fixed_bytes = packet_counts * (CELL_BYTES + TAG_BYTES + GRANT_BYTES)
    starts, now, times, ages = np.zeros(sensor_count, int), 0.0, [], []
    while starts.min() < duration - 4 * BLOCK_LENGTH:
        for address, start in enumerate(starts.tolist()):
            phase = address * BLOCK_LENGTH // sensor_count
            now = max(now, start + 1 + (phase - start - 1) % BLOCK_LENGTH)
            end = int(now) if extends_to_present else int(now) - (int(now) - phase) % BLOCK_LENGTH
            end = min(end, start + 4 * BLOCK_LENGTH, duration)
            shift = BLOCK_LENGTH // 2
            size = fixed_bytes[end] + bodies[end + shift] - bodies[start + shift * (start > 0)]
            now += size / (1 - BEACON_LOSS) / GRANTABLE_BYTES
            times.append(np.arange(start, end))
            ages.append(now - times[-1])
            starts[address] = end
    return np.concatenate(times), np.concatenate(ages)


def main():
    seconds, sizes = read_uplink(Path(sys.argv[1]))
    sensor_count = int(sys.argv[2])
    steady = sizes[(seconds > 900) & (sizes > TAG_BYTES + 1)]
    for name, width in (("one width", np.percentile(steady, 97)), ("own", steady.mean() + 1.5)):
        share = sensor_count / BLOCK_LENGTH * (width + CELL_BYTES) / BUDGET
        print(f"slots, {name}: {share:.0%} of the airtime")
    for extends in (False, True):
        times, ages = simulate_grants(seconds, sizes, sensor_count, extends_to_present=extends)
        settled = ages[times >= 900]
        print(
            f"grants, {extends=}: p99 {np.percentile(ages, 99):.0f} s, largest {ages.max():.0f} s, "
            f"late after 900 s {np.mean(settled > MAX_AGE):.2%}"
        )


if __name__ == "__main__":
    main()
