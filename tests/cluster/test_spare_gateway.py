"""Gateways whose radio reaches no sensor, beside the real gateway of a link."""

from functools import partial

import pytest

from rokstad.formats.scenario import RadioSettings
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


@pytest.mark.parametrize("is_spare_first", [False, True])
@pytest.mark.parametrize(("max_age", "duty_cycle"), [(120, 0.01), (300, 1.0)])
def test_spare_does_not_interrupt_a_quiet_link(max_age, duty_cycle, is_spare_first):
    radio = RadioSettings(loss=0.0, downlink_duty_cycle=duty_cycle)
    with run_cluster(
        node_count=1, replica_count=1, sensor_count=1, sample_count=6 * max_age, max_age=max_age,
        radio=radio, has_gateway=not is_spare_first,
    ) as cluster:  # fmt: skip
        SpareGateway(cluster)
        cluster.run_for(5)
        if is_spare_first:
            cluster.site.start_process()
        # The spare's trial lasts until slots have been due.
        wait_for_delivery(cluster, (2 + is_spare_first) * max_age)
        epoch = cluster.get_owned_link().epoch
        for _ in range(4):
            wait_for_delivery(cluster, 2 * max_age)
        assert cluster.get_owned_link().epoch == epoch
        cluster.run_for(3 * max_age)


def test_restart_of_the_only_gateway_is_no_conflict():
    with run_cluster(node_count=3, replica_count=3, sample_count=50) as cluster:
        wait_for_delivery(cluster, 30)
        gateways = cluster.get_owned_link().gateways
        cluster.site.kill_process()
        cluster.site.start_process()
        assert not cluster.scheduler.run_until(gateways.describe_conflict, 20)
