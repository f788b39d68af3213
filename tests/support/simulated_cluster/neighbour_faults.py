"""Faults of node A, which supplies side information to the owners of the other links."""

from contextlib import closing
from itertools import product

import numpy as np

from tests.support.simulated_cluster.cluster import START_SECOND, ClusterOptions, SimulatedCluster
from tests.support.simulated_cluster.history import Delivery
from tests.support.simulated_cluster.validators import validate_history


def _crash_without_failover(cluster: SimulatedCluster) -> None:
    cluster.coordinator.disconnected.update(cluster.nodes)
    cluster.kill_nodes("A")


FAULTS = {
    "none": lambda cluster: None,
    "crash": lambda cluster: cluster.kill_nodes("A"),
    "one_way_partition": lambda cluster: cluster.network.block_routes(product("A", cluster.nodes)),
    "crash_without_failover": _crash_without_failover,
}


def measure_neighbour_age(options: ClusterOptions, fault: str, period: range) -> float:
    """Inject `fault` at `period.start`. Return the worst p99 age of a link that A did not own.

    A reading counts if it is due within `period`. One that is not delivered has an infinite age.
    """
    with closing(SimulatedCluster(options)) as cluster:
        cluster.clients.is_enabled = False
        cluster.run_for(period.start - options.max_age)
        cluster.clients.is_enabled = True
        owners, events = cluster.coordinator.owners, cluster.history.events
        shape = (options.sensor_count, options.sample_count)
        ages = {link: np.full(shape, np.inf) for link in owners if owners[link] != "A"}
        for second in range(period.start - options.max_age, period.stop + options.max_age):
            if second == period.start:
                FAULTS[fault](cluster)
            event_count = len(events)
            cluster.run_for(1)
            for event in events[event_count:]:
                if isinstance(event, Delivery) and event.link in ages:
                    rows = np.arange(event.block.start, event.block.end) - START_SECOND
                    ages[event.link][event.block.stream_id, rows] = second + 1 - rows
        validate_history(cluster.history)
        assert cluster.nodes["B"].counters["side_blocks"] > 0
    columns = slice(period.start - options.max_age, period.stop - options.max_age)
    return max(np.quantile(each[:, columns], 0.99, method="higher") for each in ages.values())
