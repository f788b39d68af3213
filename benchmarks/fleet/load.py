"""Run a fleet in real time with 100 consumers, and optionally with faults or cluster changes.

Run from the repository root: python -m benchmarks.fleet.load
"""

import argparse
import contextlib
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv

from benchmarks.fleet import alarms, consumers, formulas, report
from benchmarks.fleet.breakdown import EventRecord, print_breakdown
from benchmarks.fleet.checker import count_violations
from benchmarks.fleet.deployment import (
    Deployment,
    create_parser,
    start_deployment,
)
from benchmarks.fleet.durability import audit_cluster, check_acknowledgements
from benchmarks.fleet.events import EVENTS, FIELD_PAUSING_EVENTS
from benchmarks.fleet.monitor import LinkMonitor, MetricsMonitor, ProcessMonitor, run_periodically
from benchmarks.fleet.report import MAX_AGE, Measurements, print_figures
from benchmarks.fleet.workload import Workload
from tests.support.receivers import WebhookServer, start_webhook_server

_FLEET_STREAM_COUNT, _QUERY_CONSUMER_COUNT = 3, 24
# The most consumers of one link in a process, which checks their readings under one GIL.
_STREAMS_PER_PROCESS, _QUERY_CONSUMERS_PER_PROCESS = 25, 8
# The seconds, from an event's start, in which a crossing counts as affected by its owner's loss.
_FAILOVER_PERIOD = range(-5, 30)


def parse_event(text: str) -> tuple[str, int]:
    name, _, second = text.partition("@")
    if name not in EVENTS or not second.isdecimal():
        raise argparse.ArgumentTypeError(f"expected NAME@SECOND, got {text!r}")
    return name, int(second)


def plan_consumers(
    workload: Workload, seed: int, link_stream_count: int
) -> list[list[consumers.Consumer]]:
    """Return the consumers of each process. The popularity of links is Zipf-distributed."""
    rng = np.random.default_rng(seed)
    # A consumer of one link would see only a part of a moved sensor's series.
    excluded = workload.changes.links if workload.changes else ()
    links = rng.permutation([link for link in workload.links if link not in excluded]).tolist()
    link_consumers = []
    for index in range(link_stream_count + _QUERY_CONSUMER_COUNT):
        link = links[consumers.draw_zipf_index(len(links), rng)]
        if index < link_stream_count:
            link_consumers.append(partial(consumers.follow_stream, link=link))
        else:
            link_consumers.append(partial(consumers.repeat_queries, link=link, seed=index))
    # A query that shared its process with streams would also measure their hold on the GIL.
    streams, queries = link_consumers[:link_stream_count], link_consumers[link_stream_count:]
    link_groups = [
        part[offset : offset + size]
        for part, size in ((streams, _STREAMS_PER_PROCESS), (queries, _QUERY_CONSUMERS_PER_PROCESS))
        for offset in range(0, len(part), size)
    ]
    return [[consumers.follow_stream]] * _FLEET_STREAM_COUNT + link_groups


@contextlib.contextmanager
def pause_process_tree(process_id: int) -> Iterator[None]:
    root = psutil.Process(process_id)
    with contextlib.ExitStack() as stack:
        for process in [root, *root.children()]:
            process.suspend()
            stack.callback(process.resume)
        yield


def run_event(
    deployment: Deployment, name: str, second: int, start_second: int, field_process_id: int
) -> EventRecord:
    time.sleep(max(0, start_second + second - time.time()))
    radio_links = deployment.workload.links
    links = [each for each in deployment.client.get_links() if each.link in radio_links]
    start_time = time.time()
    start = round(start_time - start_second)
    print(time.strftime("%X"), f"{name} starts at {start} s", flush=True)
    nodes = EVENTS[name](deployment)
    is_paused, pause_second = name in FIELD_PAUSING_EVENTS, int(time.time())
    with pause_process_tree(field_process_id) if is_paused else contextlib.nullcontext():
        recovery_seconds = deployment.wait_until_recovered()
        audit = audit_cluster(deployment.workload, deployment.client)
    end = audit.second - start_second
    if is_paused:
        # The field simulates the paused seconds after the audit.
        audit = replace(audit, second=pause_second - 1)
    print(time.strftime("%X"), f"{name}: all replicas have recovered at {end} s", flush=True)
    affected_links = {link.link for link in links if nodes.intersection(link.replicas)}
    orphaned_links = {link.link for link in links if link.owner in nodes}
    durations = [recovery_seconds[node] for node in nodes & recovery_seconds.keys()]
    return EventRecord(
        name, start, end, affected_links, orphaned_links, audit, start_time, durations
    )


def print_periods(measurements: Measurements, warm_up: int, events: list[EventRecord]) -> None:
    workload = measurements.workload
    print_figures("warm-up", measurements.summarize_period(slice(0, warm_up)))
    period = slice(warm_up, workload.duration)
    print_figures("after warm-up", measurements.summarize_period(period))
    if shaken_links := workload.shaken_links:
        for title, links in (
            ("shaken", shaken_links),
            ("unshaken", workload.links.keys() - shaken_links),
        ):
            print_figures(f"after warm-up, {title}", measurements.summarize_links(links, period))
    for event in events:
        # An event also delays the readings that were sampled, but not yet sent, before it.
        period = slice(max(0, min(event.start, workload.duration) - MAX_AGE), event.end)
        unaffected_links = workload.links.keys() - event.affected_links
        for title, links in (
            ("orphaned", event.orphaned_links),
            ("affected", event.affected_links),
            ("unaffected", unaffected_links),
        ):
            print_figures(f"{event.name}, {title}", measurements.summarize_links(links, period))
        for minute in range(-1, 3):
            start = event.start + 60 * minute
            if 0 <= start <= workload.duration - 60:
                figures = measurements.summarize_period(slice(start, start + 60))
                print_figures(f"{event.name}, minute {minute}", figures)


def write_tables(deployment: Deployment, measurements: Measurements, warm_up: int) -> None:
    """Write minutes.csv, and links.csv for the period after the warm-up.

    seconds.npz has the largest age and the number of late readings [links, seconds], and the bytes
    [links, directions, seconds]. It also has each query's start and duration.
    """
    duration, link_rows = deployment.workload.duration, deployment.workload.links.values()
    np.savez_compressed(
        deployment.directory / "seconds.npz",
        ages=[measurements.ages[rows].max(axis=0) for rows in link_rows],
        late_counts=[(measurements.ages[rows] > MAX_AGE).sum(axis=0) for rows in link_rows],
        traffic=list(measurements.traffic.values()),
        queries=measurements.queries - [measurements.start_second, 0],
    )
    minutes = [
        {"second": start, **measurements.summarize_period(slice(start, start + 60))}
        for start in range(0, duration, 60)
    ]
    links = [
        {"link": link, **measurements.summarize_link(link, slice(warm_up, duration))}
        for link in deployment.workload.links
    ]
    for name, rows in ("minutes", minutes), ("links", links):
        pyarrow.csv.write_csv(pa.Table.from_pylist(rows), deployment.directory / f"{name}.csv")


def report_alarms(
    deployment: Deployment, start_second: int, limits: np.ndarray, webhook: WebhookServer | None
) -> Counter[str]:
    """Print and return the counts of the listed and the notified alarms."""
    sources = {"listed": alarms.list_open_alarms(deployment)}
    if webhook:
        sources["notified"] = [event["alarm"] for event in webhook.get_events()]
    total_counts = Counter()
    for title, reported in sources.items():
        counts = alarms.check_alarms(deployment, start_second, limits, reported)
        print_figures(f"alarms, {title}", {"entries": len(reported), **counts})
        total_counts.update(counts)
    return total_counts


def report_crossings(
    deployment: Deployment, start_second: int, events: list[EventRecord], webhook: WebhookServer
) -> Counter[str]:
    """Print the delays from sample to webhook, write crossings.csv, and count missing alarms."""
    workload = deployment.workload
    delays = alarms.measure_crossing_delays(workload, start_second, webhook)
    rows = [
        {"link": link, "sensor": name, "second": workload.crossings[name], "delay": delays[name]}
        for link, indices in workload.links.items()
        for name in filter(delays.__contains__, map(workload.sensor_ids.__getitem__, indices))
    ]
    pyarrow.csv.write_csv(pa.Table.from_pylist(rows), deployment.directory / "crossings.csv")
    orphaned_ids = {
        sensor_id
        for event in events
        for link in event.orphaned_links
        for sensor_id in map(workload.sensor_ids.__getitem__, workload.links[link])
        if sensor_id in delays and workload.crossings[sensor_id] - event.start in _FAILOVER_PERIOD
    }
    for title, sensor_ids in ("owner lost", orphaned_ids), ("other", delays.keys() - orphaned_ids):
        if sensor_ids:
            values = np.array([delays[sensor_id] for sensor_id in sensor_ids])
            quantiles = np.quantile(values, [0.5, 0.99, 1], method="higher")
            figures = dict(zip(("median", "p99", "max"), quantiles, strict=True))
            print_figures(f"crossing delay, {title}", {"count": len(values), **figures})
    return Counter(missing=sum(map(np.isinf, delays.values())))


def measure_load(
    deployment: Deployment, options: argparse.Namespace, webhook: WebhookServer | None
) -> int:
    """Print the figures of one run, and return the number of violations."""
    workload, limits = deployment.workload, alarms.set_limit_rules(deployment)
    if webhook:
        alarms.set_webhook(deployment, webhook.url)
    groups = plan_consumers(workload, options.seed, options.link_streams)
    if computed := options.formulas and formulas.set_formulas(deployment, options.seed):
        groups[:_FLEET_STREAM_COUNT] = [
            [partial(formulas.follow_stream, computed)]
        ] * _FLEET_STREAM_COUNT
    with consumers.start_consumers(deployment, groups) as pending:
        field = deployment.start_real_time_field()
        processes, links = ProcessMonitor(deployment, field.pid), LinkMonitor(deployment.client)
        metrics = MetricsMonitor(deployment.cluster)
        with (
            run_periodically(processes.sample_processes, 1),
            run_periodically(links.sample_links, 10),
            run_periodically(metrics.sample_metrics, 30),
        ):
            start_second = consumers.wait_for_start_second(workload, deployment.client)
            events = [
                run_event(deployment, *event, start_second, field.pid) for event in options.event
            ]
            results = [result for group in pending.get() for result in group]
    is_acknowledged = deployment.finish_field(field)
    stream_counts, query_counts = Counter(), Counter()
    for result in results:
        (query_counts if result.ages is None else stream_counts).update(result.counts)
    print_figures("streamed", stream_counts)
    print_figures("queried", query_counts)
    queries = np.array([query for result in results for query in result.queries])
    packets_path = deployment.directory / "field" / "packets.parquet"
    traffic = report.read_traffic(packets_path, workload, start_second)
    ages = report.merge_ages(workload, results, start_second)
    monitors = processes, links, metrics
    measurements = Measurements(workload, start_second, ages, traffic, queries, *monitors)
    print_periods(measurements, options.warm_up, events)
    write_tables(deployment, measurements, options.warm_up)
    stored_counts = consumers.check_stored_readings(deployment, start_second)
    print_figures("stored", stored_counts)
    audits = [*(event.audit for event in events), audit_cluster(workload, deployment.client)]
    acknowledged = check_acknowledgements(packets_path.with_name("acks.parquet"), workload, audits)
    print_figures("acknowledgements", acknowledged)
    alarm_counts = report_alarms(deployment, start_second, limits, webhook)
    if webhook:
        alarm_counts += report_crossings(deployment, start_second, events, webhook)
    if computed:
        period = slice(options.warm_up, workload.duration)
        alarm_counts += formulas.report_formulas(
            deployment, computed, results, period, start_second, webhook
        )
    print_breakdown(deployment, measurements, options.warm_up, events)
    deployment.cluster.check_processes()
    all_counts = stream_counts + query_counts + stored_counts + alarm_counts + Counter(acknowledged)
    return count_violations(all_counts) + (not is_acknowledged)


def main() -> None:
    parser = create_parser(__doc__, sensors=60_000, nodes=20, seconds=1620)
    parser.add_argument(
        "--event",
        type=parse_event,
        action="append",
        default=[],
        metavar="NAME@SECOND",
        help=f"repeatable; each waits for the previous one. Names: {', '.join(EVENTS)}",
    )
    parser.add_argument(
        "--cluster", type=Path, help="use this running cluster, which must hold no readings"
    )
    parser.add_argument("--link-streams", type=int, default=73, help="streams of one link each")
    parser.add_argument(
        "--formulas", action="store_true", help="add a computed sensor for every other sensor"
    )
    options = parser.parse_args()
    change_second = dict(options.event).get("change-sensors")
    # Nodes on other hosts cannot reach a webhook on the loopback interface.
    webhook_context = contextlib.nullcontext() if options.cluster else start_webhook_server()
    with (
        start_deployment(
            options, external_cluster=options.cluster, change_second=change_second
        ) as deployment,
        webhook_context as webhook,
    ):
        for name, second in options.event:
            if name == "reboot-sensors":
                deployment.workload.schedule_reboot(second)
        if violation_count := measure_load(deployment, options, webhook):
            sys.exit(f"{violation_count} violations")


if __name__ == "__main__":
    main()
