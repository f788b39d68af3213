"""Runs the seeded cluster simulation on many seeds.

python -m benchmarks.cluster_simulation --count 2000
python -m benchmarks.cluster_simulation --first 1234 --count 1   # replays one seed
"""

import argparse
import os
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from threadpoolctl import threadpool_limits

from tests.support.simulated_cluster.archives import run_archive_seed
from tests.support.simulated_cluster.edge import run_edge_seed
from tests.support.simulated_cluster.random_run import run_seed
from tests.support.simulated_cluster.register_run import run_register_seed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=2000, help="the number of seeds")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--edge", action="store_true", help="add an edge collector and its faults")
    parser.add_argument("--archives", action="store_true", help="give the nodes sealed files")
    parser.add_argument("--register", action="store_true", help="add commands, restores and alarms")
    arguments = parser.parse_args()
    run = run_edge_seed if arguments.edge else run_archive_seed if arguments.archives else run_seed
    if arguments.register:
        run = partial(run_register_seed, has_alarms=True)
    seeds = range(arguments.first, arguments.first + arguments.count)
    totals: Counter[str] = Counter()
    failed_seeds = []
    start_time = time.monotonic()
    with ProcessPoolExecutor(arguments.processes, None, threadpool_limits, (1,)) as pool:
        for seed, future in [(seed, pool.submit(run, seed)) for seed in seeds]:
            if error := future.exception():
                failed_seeds.append(seed)
                print(f"seed {seed}: {error!r:.400}", flush=True)
                if len(seeds) == 1:
                    traceback.print_exception(error)
            else:
                totals += future.result()
    for name, total in sorted(totals.items()):
        print(f"{name:32}{total:>14,}")
    elapsed_seconds = time.monotonic() - start_time
    print(f"{len(seeds)} seeds in {elapsed_seconds:.0f} s; failed: {failed_seeds or 'none'}")
    return 1 if failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
