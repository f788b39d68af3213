"""Two gateways that reach the same sensors, and are used in turn."""

from functools import partial

import pytest

from rokstad.gateway.host import GatewayHost
from tests.support.simulated_cluster.cluster import LINK
from tests.support.simulated_cluster.fixtures import run_cluster, wait_for_delivery
from tests.support.simulated_cluster.node import GATEWAY_NAME
from tests.support.simulated_cluster.scheduler import Process


class SecondGateway(Process):
    """Shares the radio of the site's gateway."""

    def __init__(self, cluster):
        super().__init__(f"{GATEWAY_NAME}/second", cluster.scheduler)
        self._cluster, self._field, self.is_running = cluster, cluster.site.fields[LINK], True
        budgets, rng = {LINK: cluster.options.radio.budget}, cluster.scheduler.create_rng()
        self._host = GatewayHost(budgets, list(cluster.nodes), rng, name="second")
        cluster.network.processes[self.name] = self
        self._run_field_second, self._field.run_second = self._field.run_second, self._run_second
        self.beacon_count = 0

    def receive_frame(self, sender, frame):
        for _, packet in self._host.receive_frame(sender, frame):
            self.beacon_count += 1
            self._field.transmit_beacon(packet)

    def advance_time(self, now):
        self._host.advance_time(now)

    def flush_output(self):
        for node, frame in self._host.drain_frames():
            self._cluster.network.send_frame(self.name, node, frame)

    def _run_second(self):
        arrivals = self._run_field_second()
        if self.is_running:
            self.apply_input(partial(self._host.submit_tick, LINK, self._field.second, arrivals))
        return arrivals


@pytest.mark.parametrize("seed", range(4))
def test_gateway_that_is_used_again_avoids_the_grants_of_the_other(seed):
    with run_cluster(
        node_count=1, replica_count=1, sensor_count=30, sample_count=100, max_age=20, seed=seed
    ) as cluster:
        cluster.run_for(20)
        cluster.site.checks_beacons = False
        second_gateway = SecondGateway(cluster)
        reconnect = cluster.network.isolate_group(GATEWAY_NAME)
        cluster.run_for(10)
        reconnect()
        cluster.run_for(15)
        assert second_gateway.beacon_count
        assert "in use: gateway" in cluster.get_owned_link().gateways.describe_conflict()
        wait_for_delivery(cluster, 40)
        assert not cluster.site.fields[LINK].radio.counters["collisions"]
