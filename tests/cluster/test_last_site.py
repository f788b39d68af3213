"""A minority resumes without the readings, epochs and rates of the others, in virtual time."""

from contextlib import closing

import pytest

from rokstad.configuration.incarnations import Recovery, begin_incarnation
from rokstad.protocol.records import UNVERIFIED_RATES_KEY
from tests.support.simulated_cluster import validators
from tests.support.simulated_cluster.cluster import ClusterOptions, SimulatedCluster
from tests.support.simulated_cluster.fixtures import count_delivered_readings, list_rate_commands

SURVIVORS, GIVEN_UP = "AB", "CDE"
UNIX_TIME = 1_800_000_000


@pytest.mark.parametrize("restarts_gateway", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_last_site_collects_what_it_missed(seed, restarts_gateway):
    options = ClusterOptions(seed=seed, sample_count=500, has_varying_noise=True)
    with closing(SimulatedCluster(options)) as cluster:
        for node in cluster.nodes.values():
            node.clock_offset = UNIX_TIME
        cluster.run_for(20)
        # A stays the owner in its own view, since its etcd member has no quorum.
        cluster.network.isolate_group(*SURVIVORS)
        cluster.coordinator.disconnected.update(SURVIVORS)
        command_count = len(list_rate_commands(cluster))
        cluster.run_for(280)
        missed_commands = list_rate_commands(cluster)[command_count:]
        assert missed_commands and count_delivered_readings(cluster) > 250 * options.sensor_count

        cluster.kill_nodes(GIVEN_UP)
        for name in GIVEN_UP:
            cluster.nodes[name].start_process = lambda: None
            cluster.nodes[name].replace_disk()
        if restarts_gateway:
            cluster.site.kill_process()
        cluster.heal_faults()
        control, recovery = cluster.nodes["A"].control, Recovery("", tuple(GIVEN_UP))
        control.start_task(
            "recovery", begin_incarnation(control.copy, recovery, min_number=0, nonce=1, now_ns=1)
        )
        cluster.wait_for_convergence()
        assert UNVERIFIED_RATES_KEY in cluster.get_owned_link().summary.states
        validators.validate_error_bound(cluster.history)
        validators.validate_order(cluster.history)
        versions = {}
        for command in list_rate_commands(cluster):
            assert command.version >= versions.get(command.address, command.version)
            versions[command.address] = command.version
