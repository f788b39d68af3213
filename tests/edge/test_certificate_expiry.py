"""`status` reports an edge collector's certificate before it expires."""

import time

import pytest

from rokstad.configuration.edges import ProvisionEdge
from rokstad.configuration.register import Author
from rokstad.delivery.edge_views import add_edges
from rokstad.delivery.overview import build_cluster_view
from rokstad.ownership.edge_messages import SpoolStatus
from tests.support.configurations import build_configuration


@pytest.mark.parametrize(("day_count", "problem_count"), [(-1, 1), (89, 1), (91, 0)])
def test_problem_begins_90_days_before_the_expiry(day_count, problem_count):
    command = ProvisionEdge("edge", "credential", ("link-0",), Author("admin", 0, ""))
    configuration = command.apply_to(build_configuration(3, link_count=1))
    view = build_cluster_view("node-00", configuration, {}, {})
    status = SpoolStatus(expiry_second=int(time.time()) + day_count * 86_400)
    add_edges(view, configuration, {"link-0": status})
    assert ["certificate that expires" in each for each in view.problems] == [True] * problem_count
