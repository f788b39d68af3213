"""Gateways whose radio reaches no sensor, beside the real gateway of a link."""

from functools import partial

import pytest

from rokstad.gateway.host import GatewayHost
from tests.support.simulated_cluster.cluster import LINK
from tests.support.simulated_cluster.fixtures import run_cluster, wait_for_delivery
from tests.support.simulated_cluster.node import GATEWAY_NAME
from tests.support.simulated_cluster.scheduler import Process


class SpareGateway(Process):
    def __init__(self, cluster, index=0):
        super().__init__(f"{GATEWAY_NAME}/spare-{index}", cluster.scheduler)
        self._cluster, self.is_running = cluster, True
        budgets, rng = {LINK: cluster.options.radio.budget}, cluster.scheduler.create_rng()
        self._host = GatewayHost(budgets, list(cluster.nodes), rng, name=f"spare-{index}")
        cluster.network.processes[self.name] = self
        self._run_second()

    def receive_frame(self, sender, frame):
        self._host.receive_frame(sender, frame)

    def advance_time(self, now):
        self._host.advance_time(now)

    def flush_output(self):
        for node, frame in self._host.drain_frames():
            self._cluster.network.send_frame(self.name, node, frame)

    def _run_second(self):
        self.scheduler.call_later(1.0, self._run_second)
        second = self._cluster.site.fields[LINK].second
        self.apply_input(partial(self._host.submit_tick, LINK, second, []))


def describe_conflict(cluster):
    return cluster.get_owned_link().gateways.describe_conflict()


# After the longer downtime the sensors have fallen silent, so no gateway hears them.
@pytest.mark.parametrize(
    ("spare_count", "downtime_seconds", "timeout_seconds"), [(1, 5, 50), (1, 100, 20), (2, 100, 50)]
)
def test_restarted_gateway_takes_over_from_spares(spare_count, downtime_seconds, timeout_seconds):
    with run_cluster(node_count=3, replica_count=3, sample_count=200) as cluster:
        wait_for_delivery(cluster, 30)
        for index in range(spare_count):
            SpareGateway(cluster, index)
        cluster.site.kill_process()
        cluster.run_for(downtime_seconds)
        cluster.site.start_process()
        wait_for_delivery(cluster, timeout_seconds)
        assert "in use: gateway; idle: spare-0" in describe_conflict(cluster)


def test_spare_is_reported_while_it_runs_and_never_replaces_a_working_gateway():
    with run_cluster(node_count=3, replica_count=3) as cluster:
        wait_for_delivery(cluster, 30)
        epoch, spare = cluster.get_owned_link().epoch, SpareGateway(cluster)
        cluster.run_for(80)
        assert "in use: gateway; idle: spare-0" in describe_conflict(cluster)
        spare.kill_process()
        cluster.run_for(12)
        assert (describe_conflict(cluster), cluster.get_owned_link().epoch) == ("", epoch)


def test_restart_of_the_only_gateway_is_no_conflict():
    with run_cluster(node_count=3, replica_count=3, sample_count=50) as cluster:
        wait_for_delivery(cluster, 30)
        gateways = cluster.get_owned_link().gateways
        cluster.site.kill_process()
        cluster.site.start_process()
        assert not cluster.scheduler.run_until(gateways.describe_conflict, 20)
