"""The table of where the time goes, in Markdown."""

import json
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime

import numpy as np

from benchmarks.fleet.deployment import Deployment
from benchmarks.fleet.durability import Audit
from benchmarks.fleet.report import MAX_AGE, Measurements, compute_p99

Row = tuple[str, str]


@dataclass(frozen=True)
class EventRecord:
    """`affected_links` had a replica on a disturbed node, and `orphaned_links` their owner.

    `recovery_seconds` has the time that each disturbed node needed after the event's last step.
    """

    name: str
    start: int
    end: int
    affected_links: set[str]
    orphaned_links: set[str]
    audit: Audit
    start_time: float
    recovery_seconds: list[float]


def _format_quantiles(values: Iterable[float]) -> str:
    if not (values := list(values)):
        return "None"
    return ", ".join(f"{each:.1f}" for each in np.quantile(values, [0.5, 0.9, 1], method="higher"))


def _list_age_rows(
    measurements: Measurements, title: str, links: Collection[str], period: slice
) -> Iterator[Row]:
    figures = [measurements.summarize_link(link, period) for link in links]
    last = sorted(figures, key=lambda each: -each["max_age"])[:5]
    yield f"{title}: largest age, s", _format_quantiles(each["max_age"] for each in figures)
    late_count = sum(each["p99_age"] > MAX_AGE for each in figures)
    yield f"{title}: late links", f"{late_count} of {len(figures)}"
    yield (
        f"{title}: sensors and used airtime of the last five links",
        ", ".join(f"{each['sensors']} ({each['budget_used']:.0%})" for each in last),
    )


def _list_query_rows(measurements: Measurements, title: str, period: slice) -> Iterator[Row]:
    seconds = measurements.queries[:, 0] - measurements.start_second
    values = 1000 * measurements.queries[(period.start <= seconds) & (seconds < period.stop), 1]
    if len(values):
        figures = np.median(values), compute_p99(values), values.max()
        yield f"{title}: query median, p99, largest, ms", "{:.0f}, {:.0f}, {:.0f}".format(*figures)


def _list_resource_rows(measurements: Measurements, title: str, period: slice) -> Iterator[Row]:
    processes = measurements.processes
    start, end = (measurements.start_second + each for each in (period.start, period.stop))
    if not (usage := processes.summarize_usage(start, end)):
        return
    reading_rate = len(measurements.workload.sensor_ids)
    cores = [usage[name] for name in ("collector_cores", "worker_cores", "etcd_cores")]
    yield f"{title}: cores", f"{cores[0]:.2f}"
    costs = [1e6 * each / reading_rate for each in (cores[0] - sum(cores[1:]), *cores[1:])]
    yield (
        f"{title}: µs per reading in nodes, workers, etcd",
        "{:.1f}, {:.1f}, {:.1f}".format(*costs),
    )
    rates = {
        name: processes.resources.get_increase(name, start, end) / (end - start)
        for name in processes.resources.samples
    }
    yield f"{title}: share of that in the kernel", f"{rates['system_seconds'] / cores[0]:.0%}"
    node_count = sum(name.startswith("node-") for name in processes.cpu_seconds.samples)
    running, runnable = (
        rates[f"loop_{name}_seconds"] / node_count for name in ("running", "queued")
    )
    yield (
        f"{title}: an event loop computes, waits for a core, waits for input",
        f"{running:.1%}, {runnable:.1%}, {1 - running - runnable:.1%}",
    )
    yield f"{title}: bytes written per reading", f"{rates['written_bytes'] / reading_rate:.0f}"
    yield f"{title}: largest node, MiB", f"{usage['max_node_mib']:.0f}"


def _measure_failovers(deployment: Deployment, event: EventRecord) -> list[float]:
    """Return the seconds until each orphaned link had a new owner, by the nodes' logs."""
    delays = dict.fromkeys(event.orphaned_links, np.inf)
    for path in deployment.cluster.directory.glob("*.log"):
        for line in path.read_text().splitlines():
            if '"ownership_started"' in line and (entry := json.loads(line))["link"] in delays:
                delay = datetime.fromisoformat(entry["timestamp"]).timestamp() - event.start_time
                if delay > 0:
                    delays[entry["link"]] = min(delay, delays[entry["link"]])
    return list(delays.values())


def print_breakdown(
    deployment: Deployment, measurements: Measurements, warm_up: int, events: list[EventRecord]
) -> None:
    """The steady period lasts from `warm_up` until the first event can delay a reading."""
    links, duration = deployment.workload.links, deployment.workload.duration
    steady = slice(warm_up, min((each.start - MAX_AGE for each in events), default=duration))
    rows = list(_list_age_rows(measurements, "Cold start", links, slice(0, warm_up)))
    if steady.start < steady.stop:
        rows += _list_age_rows(measurements, "Steady", links, steady)
        rows += _list_query_rows(measurements, "Steady", steady)
        rows += _list_resource_rows(measurements, "Steady", steady)
    for event in events:
        period = slice(max(0, min(event.start, duration) - MAX_AGE), min(event.end, duration))
        rows += [
            (
                f"{event.name}: new owner, s",
                _format_quantiles(_measure_failovers(deployment, event)),
            ),
            (f"{event.name}: nodes recovered, s", _format_quantiles(event.recovery_seconds)),
            *_list_age_rows(measurements, event.name, links, period),
            *_list_query_rows(measurements, event.name, period),
            *_list_resource_rows(measurements, event.name, period),
        ]
    print("\n| Figure | Half of the links or nodes, 90%, the last |\n|---|---|")
    for title, value in rows:
        print(f"| {title} | {value} |", flush=True)
