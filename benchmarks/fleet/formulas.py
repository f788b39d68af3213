"""The computed sensors of `load --formulas`: their definitions, limits and checks.

Half of the sensors are calibrated: linearly, by a polynomial, or with a second sensor as its
temperature. One in sixty has a formula over two to eight sensors on any links of its dam.
"""

import contextlib
import json
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.fleet import alarms
from benchmarks.fleet.checker import ERROR_BOUND, ReadingChecker
from benchmarks.fleet.consumers import COMPLETION_TIMEOUT_SECONDS, ConsumerResult
from benchmarks.fleet.deployment import Deployment
from benchmarks.fleet.report import compute_p99, print_figures
from benchmarks.fleet.workload import Workload
from rokstad.client import Client
from rokstad.client.api import FormulaDefinition
from rokstad.errors import UnavailableError
from rokstad.formats.inventory_file import read_inventory
from tests.support.receivers import WebhookServer

ID_PREFIX = "computed-"
# The share of the computed sensors that reach their H limit.
_ALARMED_SHARE = 0.02


@dataclass(frozen=True)
class ComputedFleet:
    """`workload` has the true values. `inputs` has each sensor's indices in the fleet."""

    workload: Workload
    inputs: list[list[int]]
    error_bounds: np.ndarray
    # By condition, each sensor's limit.
    limits: dict[str, np.ndarray]


@dataclass
class ComputedResult(ConsumerResult):
    """`delays` is [computed sensors, seconds]: each row's age minus that of its oldest input."""

    delays: np.ndarray | None = None


def _define_calibration(number, names, samples, rng):
    """Return an expression, its values, and its slope by each input."""
    gain, zero, raw = (
        round(rng.uniform(1.99, 2.01), 5),
        round(rng.uniform(-0.1, 0.1), 4),
        samples[0],
    )
    expression, values = f'{gain} * ("{names[0]}" - {zero})', gain * (raw - zero)
    if number % 3 == 1:
        slope = gain + 2e-5 * (np.abs(raw).max() + ERROR_BOUND)
        return f'1e-5 * "{names[0]}" ^ 2 + {expression}', 1e-5 * raw**2 + values, [slope]
    if number % 3 == 2:
        return f'{expression} + 0.004 * "{names[1]}"', values + 0.004 * samples[1], [gain, 0.004]
    return expression, values, [gain]


def _define_formula(number, names, samples):
    """Like `_define_calibration`, for a sum or a Euclidean norm."""
    if number % 2:
        return " + ".join(f'"{name}"' for name in names), samples.sum(axis=0), [1] * len(names)
    expression = f"""sqrt({" + ".join(f'"{name}" ^ 2' for name in names)})"""
    return expression, np.linalg.norm(samples, axis=0), [1] * len(names)


def set_formulas(deployment: Deployment, seed: int) -> ComputedFleet:
    """Define the computed sensors, and give each an H and an HH limit."""
    fleet, rng = deployment.workload, np.random.default_rng([seed, 2])
    sensors, samples = read_inventory(fleet.directory / "initial.csv"), fleet.map_samples()
    dams, count = {each.sensor_id: each.dam for each in sensors}, len(fleet.sensor_ids)
    links = {index: indices for indices in fleet.links.values() for index in indices}
    by_dam = defaultdict(list)
    for index, sensor_id in enumerate(fleet.sensor_ids):
        by_dam[dams[sensor_id]].append(index)
    gauges = np.sort(rng.choice(count, count // 2, replace=False)).tolist()
    inputs = [[index, int(rng.choice(links[index]))] for index in gauges]
    for index in rng.choice(count, count // 60).tolist():
        members = by_dam[dams[fleet.sensor_ids[index]]]
        inputs.append(rng.choice(members, rng.integers(2, 9), replace=False).tolist())
    ids = [f"{ID_PREFIX}{number}" for number in range(len(inputs))]
    kinds = [f"{ID_PREFIX}{fleet.kinds[each]}" for each in gauges]
    kinds += [f"{ID_PREFIX}formula"] * (len(ids) - len(gauges))
    directory = fleet.directory / "computed"
    directory.mkdir()
    workload = replace(fleet, directory=directory, sensor_ids=ids, kinds=kinds, changes=None)
    values, definitions, bounds = workload.map_samples("w+"), [], np.empty(len(ids))
    for number, indices in enumerate(inputs):
        arguments = number, [fleet.sensor_ids[each] for each in indices], samples[indices]
        expression, values[number], slopes = (
            _define_calibration(*arguments, rng)
            if number < len(gauges)
            else _define_formula(*arguments)
        )
        inputs[number], bounds[number] = indices[: len(slopes)], ERROR_BOUND * sum(slopes)
        definitions.append(FormulaDefinition(ids[number], expression, kind=kinds[number]))
    start_time = time.monotonic()
    deployment.client.set_formulas(definitions)
    deployment.wait_until_recovered()
    print_figures("formulas", {"count": len(ids), "set_seconds": time.monotonic() - start_time})
    is_crossing = np.array([each in fleet.crossings for each in fleet.sensor_ids])
    is_natural = np.array([not is_crossing[indices].any() for indices in inputs])
    peaks, limits = values.max(axis=1), {name: np.empty(len(ids)) for name in ("high", "high_high")}
    for kind in sorted(set(kinds)):
        natural_peaks = peaks[is_natural & (is_kind := np.array(kinds) == kind)]
        rule = {"high": np.quantile(natural_peaks, 1 - _ALARMED_SHARE)}
        rule["high_high"] = natural_peaks.max() + 1.0
        for condition, limit in rule.items():
            limits[condition][is_kind] = rule[condition] = float(limit)
        body = {"type": "limit", "name": kind, "kind": kind} | rule
        deployment.client.send_request("POST", "/api/v1/alarms/rules", json=body)
    return ComputedFleet(workload, inputs, bounds, limits)


def follow_stream(computed: ComputedFleet, workload: Workload, client: Client) -> ComputedResult:
    """Like `consumers.follow_stream` of the whole fleet, with its computed sensors."""
    deadline = time.time() + workload.duration + COMPLETION_TIMEOUT_SECONDS
    raw = ReadingChecker(workload, range(len(workload.sensor_ids)))
    checker = ReadingChecker(computed.workload, range(len(computed.inputs)))
    checker.error_bounds, progress = computed.error_bounds, [(time.time(), 0)]
    with contextlib.suppress(UnavailableError):
        for batch in client.stream_readings():
            now, readings = time.time(), batch.readings
            if readings.num_rows:
                is_computed = pc.starts_with(readings["sensor_id"].cast(pa.string()), ID_PREFIX)
                raw.check_readings(readings.filter(pc.invert(is_computed)), now)
                checker.check_readings(readings.filter(is_computed), now)
                progress.append((now, raw.counts["checked"]))
            if (raw.is_complete and checker.is_complete) or now > deadline:
                break
    counts = Counter(raw.get_final_counts())
    counts.update(checker.get_final_counts())
    counts["computed"] = checker.counts["checked"]
    delays = checker.ages - np.array([raw.ages[each].max(axis=0) for each in computed.inputs])
    return ComputedResult(counts, None, raw.ages, progress, delays=delays)


def report_formulas(
    deployment: Deployment,
    computed: ComputedFleet,
    results: Sequence[ConsumerResult],
    period: slice,
    start_second: int,
    webhook: WebhookServer | None,
) -> Counter[str]:
    """Print the delays of the computed rows and alarms, and count wrong and missing alarms."""
    streams = [each for each in results if isinstance(each, ComputedResult)]
    delays = np.array([each.delays[:, period] for each in streams])
    figures = {"median": np.median(delays), "p99": compute_p99(delays), "max": delays.max()}
    print_figures("computed age minus its inputs'", {k: float(v) for k, v in figures.items()})
    ids, counts = computed.workload.sensor_ids, Counter()
    values, listed = computed.workload.map_samples(), alarms.list_open_alarms(deployment)
    for condition, limits in computed.limits.items():
        alarmed_ids = {each["sensor_id"] for each in listed if each["condition"] == condition}
        is_alarmed, excess = np.array([each in alarmed_ids for each in ids]), values.max(1) - limits
        counts.update(
            {condition: int(is_alarmed.sum())},
            wrong=int((is_alarmed & (excess < -2 * computed.error_bounds)).sum()),
            missing=int((~is_alarmed & (excess >= 0)).sum()),
        )
    print_figures("computed alarms", counts)
    crossing_delays = {}
    requests = zip(webhook.arrival_times, webhook.requests, strict=False) if webhook else ()
    for arrival_time, (_, body) in requests:
        for alarm in (event["alarm"] for event in json.loads(body)["events"]):
            if alarm["condition"] == "high_high" and alarm["sensor_id"].startswith(ID_PREFIX):
                number = int(alarm["sensor_id"].removeprefix(ID_PREFIX))
                second = start_second + values[number].argmax()
                crossing_delays.setdefault(number, arrival_time - second)
    for title, is_single in ("one gauge", True), ("several inputs", False):
        selected = (
            v for k, v in crossing_delays.items() if (len(computed.inputs[k]) == 1) == is_single
        )
        if (seconds := np.array(list(selected))).size:
            figures = {"count": seconds.size, "median": np.median(seconds), "max": seconds.max()}
            print_figures(f"computed crossing delay, {title}", figures)
    return counts
