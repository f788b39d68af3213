"""The properties of a link that cannot collapse, each as a measured figure with a limit.

The load is the traffic of the same case on four times the budget, as a share of the budget.

| Check | Applies | Requirement |
|---|---|---|
| `cost` | Always | Bits per reading at most 10% above the unconstrained run's |
| `airtime` | Most sensors are two blocks behind for `max_age` | 80% of that airtime is in use |
| `recovery` | Load up to 80%, and an ideal queue has drained | The last readings have normal ages |
| `capacity` | Load above 80% | The throughput that `cost` and `airtime` imply |
| `isolation` | Impaired sensors | The others are about as late as without the impairment |
| `freshness` | Streams are behind, and the budget has room | Newest readings within 2 `max_age` |

The output files do not show when a loss burst hid the link. With bursts, the limits on airtime
therefore exclude the share that is lost, and those on ages allow for one long burst.
"""

import dataclasses
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa

from benchmarks.links.cases import Case, write_case
from benchmarks.links.runs import Result, Simulator
from benchmarks.links.timeline import USABLE_SHARE, measure_timeline

# The unconstrained run has this multiple of the budget.
_UNCONSTRAINED_FACTOR = 4
# The limit of the bits per reading, relative to the unconstrained run.
_MAX_COST_RATIO = 1.1
# An age is normal up to this multiple of `max_age`, or of the comparison run's age if greater.
_AGE_TOLERANCE = 1.25
# The 99th percentile of an exponentially distributed burst, relative to its mean.
_LONG_BURST_FACTOR = 4.6
# The payload of one authenticated reading.
_READING_PACKET_BYTES = 9
# Freshness is judged if the streams are behind for more than this share of the time.
_MIN_BEHIND_SHARE = 0.01


class Check(NamedTuple):
    value: float
    limit: float
    has_passed: bool


def check_case(simulator: Simulator, case: Case) -> Result:
    """Run `case` and its comparison runs. Return their figures, the checks and the misses."""
    budget = case.bytes_per_second
    variants = {
        "run": case,
        "unconstrained": dataclasses.replace(case, bytes_per_second=_UNCONSTRAINED_FACTOR * budget),
    }
    if case.impairment:
        variants["unimpaired"] = dataclasses.replace(case, impairment="")
    runs = {name: _measure_case(simulator, variant, budget) for name, variant in variants.items()}
    misses = [f"{name} {run['status']}" for name, run in runs.items() if run["status"] != "ok"]
    checks = {} if misses else evaluate_checks(case, **runs)
    has_load = runs["unconstrained"]["status"] == "ok"
    return {
        "case": dataclasses.asdict(case),
        "load": round(_compute_load(case, runs["unconstrained"]), 3) if has_load else None,
        "checks": {name: check._asdict() for name, check in checks.items()},
        "misses": misses + [name for name, check in checks.items() if not check.has_passed],
        **runs,
    }


def evaluate_checks(
    case: Case, run: Result, unconstrained: Result, unimpaired: Result | None = None
) -> dict[str, Check]:
    """Return the checks that apply to `case`."""
    load = _compute_load(case, unconstrained)
    min_airtime = USABLE_SHARE * (1 - case.loss if case.burst_seconds else 1)
    burst_seconds = _LONG_BURST_FACTOR * case.burst_seconds

    def compare_ages(name: str, comparison: Result) -> Check:
        normal_age = max(case.max_age, comparison[name])
        return _check_maximum(run[name], _AGE_TOLERANCE * normal_age + burst_seconds)

    cost_ratio = run["bits_per_reading"] / unconstrained["bits_per_reading"]
    checks = {"cost": _check_maximum(cost_ratio, _MAX_COST_RATIO)}
    if run["backlog_seconds"] >= case.max_age:
        checks["airtime"] = _check_minimum(run["backlog_airtime"], min_airtime)
    if load > USABLE_SHARE:
        working_seconds = run["completion_seconds"] - case.outage_seconds
        carried_share = load * case.seconds / working_seconds
        checks["capacity"] = _check_minimum(carried_share, min_airtime / _MAX_COST_RATIO)
    elif unconstrained["final_queue_seconds"] == 0:
        checks["recovery"] = compare_ages("final_p90_age", unconstrained)
    if unimpaired:
        checks["isolation"] = compare_ages("p99_age", unimpaired)
    if (
        run["behind_share"] > _MIN_BEHIND_SHARE
        and load + _compute_newest_load(case) <= USABLE_SHARE
    ):
        limit = 2 * case.max_age + burst_seconds
        checks["freshness"] = _check_maximum(run["backlog_newest_p99_age"], limit)
    return checks


def _measure_case(simulator: Simulator, case: Case, queue_bytes_per_second: int) -> Result:
    if simulator.is_past_deadline:
        return {"status": "skipped"}
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        result = simulator.measure_run(write_case(case, directory), directory / "run", case.max_age)
        if result["status"] == "ok":
            result |= measure_timeline(case, directory, queue_bytes_per_second)
        elif result["status"] in ("timeout", "failed"):
            with suppress(OSError, pa.ArrowInvalid):  # The process did not close its files.
                result |= measure_timeline(case, directory, queue_bytes_per_second)
    return result


def _compute_load(case: Case, unconstrained: Result) -> float:
    return unconstrained["traffic_bytes"] / (case.seconds * case.bytes_per_second)


def _compute_newest_load(case: Case) -> float:
    """Return the share of the budget that one reading per sensor in twice `max_age` takes."""
    packet_bytes = (_READING_PACKET_BYTES + case.packet_overhead_bytes) / (1 - case.loss)
    return case.sensor_count * packet_bytes / (2 * case.max_age * case.bytes_per_second)


def _check_maximum(value: float, limit: float) -> Check:
    return Check(round(value, 3), round(limit, 3), value <= limit)


def _check_minimum(value: float, limit: float) -> Check:
    return Check(round(value, 3), round(limit, 3), value >= limit)
