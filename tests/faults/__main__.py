"""Run faults against five real nodes, and check the promises of docs/guarantees.md."""

import argparse
import logging
import pickle
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from tests.faults.checkers import CHECKERS, DEVICE_CHECKERS, find_violations
from tests.faults.defects import DEFECTS
from tests.faults.run import FAULTS, run_faults


def check_run(seed: int, faults: list[str], defect: str = "", expected_checker: str = "") -> bool:
    """Return whether `expected_checker` fails or, without one, whether every checker passes."""
    directory = Path(tempfile.mkdtemp(prefix="rokstad-faults-"))
    print(f"Seed {seed}, injected defect: {defect or 'none'}, directory: {directory}", flush=True)
    started_at = time.monotonic()
    history = run_faults(directory, seed=seed, faults=faults, defect=defect, has_feed=not defect)
    violations = find_violations(history)
    print(
        f"Recorded {len(history.acknowledgements)} acknowledgements, {len(history.schedules)} "
        f"beacons, {sum(stream.get_readings().size for stream in history.streams)} streamed "
        f"readings, {len(history.queries)} queries, {len(history.audits)} audits, "
        f"{len(history.latest_results)} latest, {len(history.gap_results)} gap and "
        f"{len(history.aggregate_results)} aggregate results, "
        f"{len(history.notifications)} alarm events, {len(history.rate_tables)} rate tables and "
        f"{len(history.stale_packets)} stale packets, "
        f"{len(history.entries.writes)} writes and {len(history.entries.reads)} queries of entries "
        f"in {time.monotonic() - started_at:.0f} s."
    )
    for fault, injected_at, recovered_at in history.fault_periods:
        print(f"{fault}: from {injected_at:.1f} to {recovered_at:.1f}")
    if devices := history.device_history:
        print(
            f"{len(devices.devices)} real devices took "
            f"{sum(device.sample_times.size for device in devices.devices)} samples and "
            f"{len(devices.acknowledgements)} acknowledgements."
        )
    for name in CHECKERS | (DEVICE_CHECKERS if devices else {}):
        messages = violations.get(name, [])
        print(f"{name}: {len(messages)} violations", *messages[:3], sep="\n    ")
    has_passed = expected_checker in violations if expected_checker else not violations
    if has_passed:
        print(f"PASS: {expected_checker} detected {defect}" if defect else "PASS", flush=True)
        shutil.rmtree(directory)
    else:
        (directory / "history.pickle").write_bytes(pickle.dumps(history))
        print(f"FAIL: the history, logs and data of seed {seed} are in {directory}", flush=True)
    return has_passed


def exit_on_signal(number: int, _frame: object) -> None:
    """Raise SystemExit, so that the run ends its child processes. Ignore any further SIGTERM."""
    signal.signal(signal.SIGTERM, lambda *_: None)
    sys.exit(128 + number)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault", action="append", choices=FAULTS, help="default: all, shuffled")
    parser.add_argument(
        "--defect", choices=[*DEFECTS, "all"], help="succeed only if this defect is detected"
    )
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, exit_on_signal)
    logging.basicConfig(format="%(asctime)s %(message)s", stream=sys.stdout)
    logging.getLogger("tests.faults").setLevel(logging.INFO)
    if arguments.defect:
        results = [
            check_run(
                arguments.seed,
                arguments.fault or list(defect.required_faults),
                name,
                defect.expected_checker,
            )
            for name, defect in DEFECTS.items()
            if arguments.defect in (name, "all")
        ]
        return 0 if all(results) else 1
    faults = arguments.fault or random.Random(arguments.seed).sample(list(FAULTS), len(FAULTS))
    return 0 if check_run(arguments.seed, faults) else 1


if __name__ == "__main__":
    sys.exit(main())
