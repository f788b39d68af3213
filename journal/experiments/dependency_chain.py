"""Ages under the product's predictor, and under a fixed chain that gets the same packets.

Usage: python -m journal.experiments.dependency_chain
It runs at release 0.1.0 (`88a501c`), whose collector it measured.
"""

import numpy as np

from tests.support.link import LinkRun, create_values

SENSOR_COUNT, ROW_COUNT, CASE_SECONDS = 300, 1700, 300
# (first second, number of silent sensors)
CASES = ((400, 0), (800, 1), (1200, 90))


def record_arrivals(run):
    """Return an array that receives the second at which each reading's first packet arrived."""
    arrivals, decoder = np.full(run.values.shape, np.inf), run.collector.state.decoder
    start_reception = decoder.start_reception

    def record_reception(request, *arguments):
        rows = slice(max(0, request.start - run.start), max(0, request.end - run.start))
        seconds = arrivals[rows, request.address]
        np.minimum(seconds, run.elapsed_seconds, out=seconds)
        start_reception(request, *arguments)

    decoder.start_reception = record_reception
    return arrivals


def compute_chain_ages(run, arrivals):
    """Each round of slots is a chain, in which a block is decoded after the one before it."""
    grid, ages = run.collector.state.grid, np.zeros(arrivals.shape)
    for end in range(grid.block_length, ROW_COUNT):
        if end % grid.block_length == 0:
            decoded_second = 0
        seconds = np.arange(end - grid.block_length, end)
        for address in grid.get_addresses(run.start + end):
            decoded_second = max(decoded_second, arrivals[end - 1, address])
            ages[seconds, address] = decoded_second - seconds
    return ages


def compare_ages():
    run = LinkRun(create_values(SENSOR_COUNT, ROW_COUNT))
    arrivals = record_arrivals(run)
    for start, silent_count in CASES:
        for device in run.run_until(start).field.devices[:silent_count]:
            device.reboot(run.field.second + CASE_SECONDS)
    chain_ages = compute_chain_ages(run.run_to_completion(), arrivals)
    for start, silent_count in CASES:
        for scheme, all_ages in (("product", run.ages), ("chain", chain_ages)):
            ages = all_ages[start : start + CASE_SECONDS, silent_count:]
            print(
                f"{silent_count} silent, {scheme}: p99 {np.percentile(ages, 99):.0f} s, "
                f"max {ages.max():.0f} s, over 60 s {(ages > 60).mean():.2%}"
            )


if __name__ == "__main__":
    compare_ages()
