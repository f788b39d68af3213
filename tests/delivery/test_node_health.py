from unittest.mock import Mock

import pytest

from rokstad.configuration.versions import Program
from rokstad.delivery.health import NodeHealth, add_health
from rokstad.delivery.overview import build_cluster_view
from rokstad.node.alarms.worker import LinkWorker
from rokstad.node.health import HealthReporter
from tests.support.configurations import build_configuration

CONFIGURATION = build_configuration(3, link_count=1)
HEALTHY = NodeHealth(Program("1.0", 1, 1, "host"), "3.5")
UNWRITABLE = NodeHealth(Program("1.0", 1, 1, "host"), "3.5", {"disk_writes": "cannot write"})


@pytest.mark.parametrize(
    ("reports", "is_healthy", "last_problem"),
    [
        ([HEALTHY] * 3, True, None),
        ([HEALTHY, HEALTHY, UNWRITABLE], True, "node-02 cannot write."),
        ([HEALTHY, UNWRITABLE], False, "1 link(s) have no majority of replicas that can write."),
        (
            [HEALTHY, NodeHealth(Program("1.1", 1, 1, "host"), "3.5"), HEALTHY],
            True,
            "The nodes have different versions of Rokstad: "
            "1.0 on node-00, node-02; 1.1 on node-01.",
        ),
    ],
)
def test_verdict_follows_the_reports(reports, is_healthy, last_problem):
    view = build_cluster_view("node-00", CONFIGURATION, {}, {})
    view.is_healthy = view.links[0].is_available = True
    for node in view.nodes:
        node.is_reachable = True
    add_health(view, CONFIGURATION, dict(zip(CONFIGURATION.nodes, reports, strict=False)), {})
    assert (view.is_healthy, [None, *view.problems][-1]) == (is_healthy, last_problem)


def test_notifications_are_healthy_while_a_new_owner_loads_its_alarms():
    alarms = Mock(workers={"link": LinkWorker(Mock(), Mock())})
    assert HealthReporter(Mock(), Mock(), alarms, Mock())._check_notifications() is None
