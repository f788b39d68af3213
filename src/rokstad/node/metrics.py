"""Prometheus metrics. A node reports itself and the links that it owns, so scrape every node.

The values are read from the services during a scrape, which costs the data path nothing.
"""

import shutil
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import get_args

from fastapi import APIRouter, Response
from prometheus_client import Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from rokstad.alarms.rules import SEVERITY_RANKS
from rokstad.alarms.views import list_dams
from rokstad.configuration.edges import EdgeRegister, read_edges
from rokstad.configuration.model import Inventory
from rokstad.context.components import Component
from rokstad.context.node_context import NodeContext
from rokstad.delivery.health import NodeHealth
from rokstad.delivery.messages import LinkReport, NodeReport
from rokstad.delivery.serving import calls
from rokstad.node.alarms.service import AlarmService
from rokstad.node.backup_records import read_backup_time
from rokstad.node.health import HealthReporter, count_checksum_failures
from rokstad.node.key_service import KeyService
from rokstad.notifications.mqtt.service import MqttService
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.edge_messages import SpoolStatus
from rokstad.web.auth.dam_scope import CallerScope, DamScope

_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# (metric name after "link_", field of `LinkReport`, `LinkStatus` or `PathSummary`, description)
_REPORT_GAUGES = (
    ("epoch", "epoch", "The owner's epoch number."),
    ("recovered", "is_recovered", "1 if the link has a read quorum."),
    ("age_seconds", "age", "Age of the newest reading of the most delayed sensor."),
    ("gateway_idle_seconds", "gateway_idle_seconds", "Time since the gateway's last tick."),
    ("drifting_sensors", "drifting_count", "Sensors that disagree with their prediction."),
)
_STATUS_GAUGES = (
    ("budget_used_ratio", "budget_used", "Fraction of the radio budget in use."),
    ("bits_per_reading", "bits_per_reading", "On-air bits per verified reading."),
    ("loss_ratio", "loss", "Fraction of packets lost."),
    ("late_ratio", "late_fraction", "Fraction of readings verified later than max_age."),
    ("backlog_readings", "backlog_readings", "Readings that are still to be collected."),
    ("catch_up_seconds", "catch_up_seconds", "Estimated time to collect the backlog."),
    ("overloaded", "is_overloaded", "1 if demand exceeds the radio budget."),
    ("saving_ratio", "saving", "Fraction of the bits of self-contained coding that is saved."),
    ("spare_sensors", "spare_sensors", "Further sensors that the link could take."),
)
_PATH_GAUGES = (
    ("max_sensor_loss_ratio", "max_loss", "The highest loss of any sensor."),
    ("max_sensor_retries_per_block", "max_retries_per_block", "The most retries of any sensor."),
    ("max_sensor_airtime_ratio", "max_airtime_share", "The largest airtime of any sensor."),
    ("weak_sensors", "weak_count", "Sensors whose loss is far above the link's median."),
)
# (metric name after "edge_", field of `SpoolStatus`, description)
_EDGE_GAUGES = (
    ("collecting", "is_collecting", "1 if the edge collector has the link."),
    ("spool_bytes", "byte_count", "Size of the link's part of the spool."),
    ("spool_readings", "reading_count", "Spooled readings of the link."),
    ("spool_used_ratio", "used_share", "Fraction of the spool's disk space in use."),
    ("catch_up_seconds", "catch_up_seconds", "Estimated time to upload the whole spool."),
)


class _Snapshot(Collector):
    def __init__(self, families: list[Metric]) -> None:
        self._families = families

    def collect(self) -> list[Metric]:
        return self._families


def create_metrics_router(
    context: NodeContext,
    data_plane: DataPlaneService,
    alarms: AlarmService,
    mqtt: MqttService,
    keys: KeyService,
    health: HealthReporter,
) -> APIRouter:
    """Return the route of /metrics."""
    router = APIRouter(tags=["metrics"])
    process = ProcessCollector(registry=None)

    @router.get("/metrics", response_class=Response)
    async def get_metrics(scope: CallerScope) -> Response:
        """The metrics of this node and of the links that it owns, in Prometheus' text format."""
        report = await calls.NODE.send_request(
            context.transport, context.name, scope.dams, calls.GATHER_TIMEOUT_SECONDS
        )
        node_health = health.create_report()
        families = [
            *process.collect(),
            *_collect_node(context, data_plane, report, node_health, keys.expiry_time.timestamp()),
            data_plane.load.build_histogram(),
            *_collect_health(node_health),
            *_collect_links(report.links),
            *_collect_edges(read_edges(context.configuration), report.links, node_health.spools),
            *_collect_alarms(alarms, context.configuration.links, scope),
            *_collect_feeds(mqtt),
        ]
        if scope.dams:
            links = scope.list_links()
            for family in families:
                family.samples = [
                    each for each in family.samples if each.labels.get("link") in links
                ]
        return Response(generate_latest(_Snapshot(families)), media_type=_CONTENT_TYPE)

    return router


def _create_family(
    name: str,
    description: str,
    labels: Sequence[str],
    samples: Iterable[tuple[Sequence[str], float | None]],
) -> Metric:
    """Return a counter if `name` ends in _total, or else a gauge. None omits a sample."""
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = family_type(f"rokstad_{name}", description, labels=labels)
    for label_values, value in samples:
        if value is not None:
            family.add_metric(label_values, value)
    return family


def _collect_edges(
    register: EdgeRegister, owned_links: Iterable[str], spools: Mapping[str, SpoolStatus]
) -> Iterator[Metric]:
    names, labels = register.index_links(), ["edge", "link"]
    links = [link for link in owned_links if link in names]
    samples = [([names[link], link], link in spools) for link in links]
    yield _create_family("edge_reachable", "1 if the edge collector reports.", labels, samples)
    for name, field, description in _EDGE_GAUGES:
        values = [([names[link], link], getattr(spools.get(link), field, None)) for link in links]
        yield _create_family(f"edge_{name}", description, labels, values)


def _collect_node(
    context: NodeContext,
    data_plane: DataPlaneService,
    report: NodeReport,
    health: NodeHealth,
    expiry_time: float,
) -> Iterator[Metric]:
    configuration = context.configuration
    disk = shutil.disk_usage(context.settings.data_directory)
    archive_bytes = sum(segment.byte_count for segment in context.store.archive.list_segments())
    damage_count = count_checksum_failures(context)
    revocation_count = len(configuration.incomplete_revocations)
    backup_time = read_backup_time(context.settings.data_directory)
    recovering_count = (
        sum(context.name in each.nodes for each in configuration.placements.values())
        if health.is_joining
        else len(report.recovering_links)
    )
    for name, description, value in (
        ("cluster_nodes", "Configured nodes.", len(configuration.nodes)),
        ("cluster_live_nodes", "Nodes that hold an etcd lease.", len(context.live_nodes)),
        ("cluster_links", "Configured links.", len(configuration.links)),
        ("configuration_generation", "The configuration in use.", configuration.generation),
        ("cluster_incomplete_revocations", "Revocations that a node may lack.", revocation_count),
        ("node_has_lease", "1 while this node reaches an etcd quorum.", context.has_lease()),
        ("node_served_links", "Owned links with a majority of replicas.", len(report.links)),
        ("node_recovering_links", "Replicas that are recovering.", recovering_count),
        ("node_workers", "Worker processes.", len(data_plane.workers.workers)),
        ("node_worker_delay_seconds", "Wait for a worker.", data_plane.workers.get_delay()),
        ("node_disk_healthy", "1 if writes succeed in time.", data_plane.is_disk_healthy),
        ("node_disk_free_bytes", "Free space for the data directory.", disk.free),
        ("node_disk_size_bytes", "Size of the data directory's file system.", disk.total),
        ("node_archive_bytes", "Size of the sealed Parquet files.", archive_bytes),
        ("node_backup_timestamp_seconds", "Start of the last successful backup.", backup_time),
        ("node_checksum_failures_total", "Damaged log entries and archive files.", damage_count),
        ("node_certificate_expiry_timestamp_seconds", "Expiry of the certificate.", expiry_time),
    ):
        yield _create_family(name, description, [], [([], value)])
    counts = (([event], count) for event, count in data_plane.counters.items())
    yield _create_family("replication_events_total", "Replication events.", ["event"], counts)


def _collect_health(health: NodeHealth) -> Iterator[Metric]:
    versions = [([health.program.release, health.etcd_version], 1)]
    yield _create_family("node_info", "The versions in use.", ["version", "etcd_version"], versions)
    problems = (([component], component in health.problems) for component in get_args(Component))
    yield _create_family("node_problem", "1 if `status` reports it.", ["component"], problems)


def _collect_links(reports: Mapping[str, LinkReport]) -> Iterator[Metric]:
    statuses = {link: report.status for link, report in reports.items() if report.status}
    paths = {link: report.paths for link, report in reports.items() if report.paths}
    for gauges, sources in (
        (_REPORT_GAUGES, reports),
        (_STATUS_GAUGES, statuses),
        (_PATH_GAUGES, paths),
    ):
        for name, field, description in gauges:
            samples = (([link], getattr(source, field)) for link, source in sources.items())
            yield _create_family(f"link_{name}", description, ["link"], samples)
    counts = (
        ([link, event], count)
        for link, status in statuses.items()
        for event, count in status.counters.items()
    )
    yield _create_family("link_events_total", "Collector events.", ["link", "event"], counts)
    losses = (
        ([link, sensor.sensor_id], sensor.loss)
        for link, summary in paths.items()
        for sensor in summary.weak_sensors
    )
    description = "The loss of each link's weakest sensors."
    yield _create_family("weak_sensor_loss_ratio", description, ["link", "sensor"], losses)


def _collect_alarms(
    service: AlarmService, inventory: Inventory, scope: DamScope
) -> Iterator[Metric]:
    active: Counter[tuple[str, str]] = Counter()
    unacknowledged: Counter[tuple[str, str]] = Counter()
    pending = Counter({(channel.name,): 0 for channel in service.settings.get_value().channels})
    failing, dropped = pending.copy(), []
    for link, worker in service.workers.items():
        if not worker.is_loaded:
            continue
        for severity in SEVERITY_RANKS:
            active[link, severity] = unacknowledged[link, severity] = 0
        for alarm in (each for each in worker.committer.open_alarms if each.shelf is None):
            if scope.dams and not any(map(scope.includes_dam, list_dams(alarm, inventory[link]))):
                continue
            active[link, alarm.trigger.severity] += alarm.is_active
            unacknowledged[link, alarm.trigger.severity] += alarm.acknowledgement is None
        for channel_name, count in worker.notifier.count_pending_entries().items():
            pending[(channel_name,)] += count
        failing.update((channel_name,) for channel_name in worker.notifier.failing_channels)
        dropped.append(([link], worker.state.log.dropped_notification_count))
    attempts = service.sender.counts.items()
    alarm_labels = ["link", "severity"]
    for name, description, labels, samples in (
        ("alarms_active", "Alarms whose condition holds.", alarm_labels, active.items()),
        ("alarms_unacknowledged", "Unacknowledged alarms.", alarm_labels, unacknowledged.items()),
        ("notification_pending_events", "Unsent alarm events.", ["channel"], pending.items()),
        ("notification_failing_links", "Links that retry a send.", ["channel"], failing.items()),
        ("notification_dropped_events_total", "Unsent events overwritten.", ["link"], dropped),
        ("notification_attempts_total", "Notification attempts.", ["channel", "result"], attempts),
    ):
        yield _create_family(name, description, labels, samples)


def _collect_feeds(service: MqttService) -> Iterator[Metric]:
    feeds = service.statuses.items()
    counts = (([link], feed.reading_count) for link, feed in feeds)
    yield _create_family("mqtt_readings_total", "Readings that were published.", ["link"], counts)
    failures = (([link], feed.failure_count) for link, feed in feeds)
    description = "Failures since the broker last accepted readings."
    yield _create_family("mqtt_consecutive_failures", description, ["link"], failures)
    lags = (([link], service.measure_lag(link)) for link in service.statuses)
    description = "Time from the newest published reading to the newest stored one."
    yield _create_family("mqtt_lag_seconds", description, ["link"], lags)
