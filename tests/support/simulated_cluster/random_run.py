"""One seeded run: random faults, healing, then the liveness and safety checks."""

import random
from collections import Counter
from contextlib import closing, nullcontext

from rokstad.formats.scenario import RadioSettings, SensorReboot
from tests.support.simulated_cluster.cluster import (
    LINK,
    WARM_UP_SECONDS,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.faults import FaultInjector
from tests.support.simulated_cluster.fixtures import shorten_periods
from tests.support.simulated_cluster.history import Read, SentCommand
from tests.support.simulated_cluster.validators import validate_history

FAULT_SECONDS = 70


def run_seed(seed: int) -> Counter[str]:
    """Return the counts of what the run exercised. A violation raises `AssertionError`."""
    with shorten_periods() if seed % 2 else nullcontext():
        return _run_faults(seed)


def _run_faults(seed: int) -> Counter[str]:
    rng = random.Random(seed)
    replica_count = rng.choice((1, 3, 3, 3, 5, 5, 5, 5, 5, 5))
    is_warm = rng.random() < 0.5
    options = ClusterOptions(
        seed=seed,
        replica_count=replica_count,
        node_count=replica_count + rng.randint(0, 2),
        link_count=rng.choice((1, 1, 2)),
        sensor_count=rng.choice((2, 3, 4, 6, 8, 20)),
        sample_count=is_warm * WARM_UP_SECONDS + FAULT_SECONDS + 10,
        has_varying_noise=True,
        max_age=rng.choice((6, 10, 20)),
        radio=RadioSettings(
            loss=rng.choice((0.0, 0.05, 0.2)), duplicate=0.02, corrupt=0.01, reorder=0.02
        ),
        radio_events=[SensorReboot(LINK, start=rng.randrange(FAULT_SECONDS), fraction=0.5)],
    )
    with closing(SimulatedCluster(options)) as cluster:
        cluster.network.mean_delay_seconds = rng.choice((0.002, 0.002, 0.05))
        cluster.clients.is_enabled = False
        cluster.scheduler.run_until(lambda: cluster.site.coding_count, is_warm * WARM_UP_SECONDS)
        cluster.clients.is_enabled = True
        injector = FaultInjector(cluster)
        try:
            injector.run_for(FAULT_SECONDS)
            delivered_count = sum(cluster.clients.delivered_counts.values())
            cluster.heal_faults()
            cluster.wait_for_convergence()
        finally:
            validate_history(cluster.history)
    counts = sum((node.counters for node in cluster.nodes.values()), Counter[str]())
    counts.update({f"fault_{name}": count for name, count in injector.counts.items()})
    events = cluster.history.events
    counts["readings"] = sum(cluster.clients.delivered_counts.values())
    counts["readings_during_faults"] = delivered_count
    counts["reads"] = sum(isinstance(each, Read) and each.result is not None for each in events)
    counts["rate_commands"] = sum(isinstance(each, SentCommand) for each in events)
    for field in cluster.site.fields.values():
        assert not field.radio.violations, f"broken radio rules: {field.radio.violations}"
        collision_count = field.radio.counters["collisions"]
        assert not collision_count, f"{collision_count} packets collided in granted airtime"
    counts["network_bytes"] = cluster.network.byte_count
    return counts
