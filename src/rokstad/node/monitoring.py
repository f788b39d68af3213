"""Assembly of what an engineer works with: alarms, dashboard, MQTT feed, metrics and keys."""

from functools import partial

from fastapi import APIRouter

from rokstad.context.node_context import NodeContext, Service
from rokstad.delivery.serving.service import DeliveryService
from rokstad.node.alarms.service import AlarmService
from rokstad.node.clocks import ClockVoter
from rokstad.node.collector_failures import find_collector_failures
from rokstad.node.drift.service import DriftService
from rokstad.node.duplicate_devices import DuplicateDevices
from rokstad.node.duplicate_gateways import find_duplicate_gateways
from rokstad.node.edge_alarms import EdgeAlarms
from rokstad.node.health import HealthReporter
from rokstad.node.installations import InstallationService
from rokstad.node.key_service import KeyService
from rokstad.node.metrics import create_metrics_router
from rokstad.node.replica_waits import ReplicaWaits
from rokstad.notifications.mqtt.service import MqttService
from rokstad.ownership.data_plane_service import DataPlaneService
from rokstad.ownership.edge_service import EdgeService
from rokstad.web.api.alarm_rules import create_rule_router
from rokstad.web.api.alarms import create_alarm_router
from rokstad.web.api.drift import create_drift_router
from rokstad.web.api.integrations import create_channel_router, create_mqtt_router
from rokstad.web.api.report import create_report_router
from rokstad.web.api.tokens import create_token_router
from rokstad.web.dashboard.routes import create_lookup_router, create_page_router


def create_monitoring(
    context: NodeContext, data_plane: DataPlaneService, delivery: DeliveryService
) -> tuple[list[Service], list[APIRouter]]:
    """Return the services for the node to run, and the routers for its API."""
    alarms = AlarmService(context, data_plane, delivery)
    edges = EdgeService(context, data_plane)
    clocks = ClockVoter(context)
    alarms.add_condition_source("clock_disagreement", clocks.get_conditions)
    alarms.add_condition_source("duplicate_device", DuplicateDevices(context).get_conditions)
    alarms.add_condition_source("duplicate_gateway", find_duplicate_gateways)
    edge_alarms = EdgeAlarms(edges)
    alarms.add_condition_source("edge_unavailable", edge_alarms.find_unavailable_edge)
    alarms.add_condition_source("edge_spool", edge_alarms.find_spool_problem)
    replica_waits = ReplicaWaits(context, delivery, edges.is_spool_awaited)
    alarms.add_condition_source("replica_wait", replica_waits.get_conditions)
    mqtt = MqttService(context, data_plane, delivery)
    drift = DriftService(context, data_plane, delivery, alarms, edges.get_status)
    keys = KeyService(context)
    installations = InstallationService(context, delivery)
    alarms.add_condition_source(
        "backlog_wait",
        lambda owned: installations.list_overdue_backlogs(
            owned, alarms.list_active_starts(owned.link, "backlog_wait")
        ),
    )
    alarms.add_condition_source("excluded_readings", installations.list_excluded_readings)
    alarms.add_condition_source(
        "collector_failure", partial(find_collector_failures, data_plane.failures)
    )
    health = HealthReporter(context, data_plane, alarms, mqtt, edges.collect_statuses)
    routers = [
        create_alarm_router(context, alarms.settings, delivery),
        create_rule_router(context, alarms.settings, delivery),
        create_channel_router(alarms.settings, alarms.sender, delivery),
        create_mqtt_router(mqtt.settings),
        create_drift_router(context, delivery),
        create_report_router(context, alarms.settings, delivery),
        create_token_router(context, delivery),
        create_metrics_router(context, data_plane, alarms, mqtt, keys, health),
        create_lookup_router(context, delivery),
        create_page_router(context),
    ]
    return [alarms, drift, mqtt, keys, replica_waits, edges], routers
