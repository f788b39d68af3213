"""Helpers for scripted executions of the simulated cluster."""

from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from typing import Any
from unittest.mock import patch

from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.protocol.beacon import RateCommand
from rokstad.protocol.records import Block, LinkSummary
from rokstad.replication import comparison, merges
from rokstad.replication.coverage import count_readings
from rokstad.storage import chunk_index, packed_summary, stored_link
from rokstad.storage.summary import copy_summary
from tests.support.simulated_cluster.cluster import (
    LINK,
    START_SECOND,
    ClusterOptions,
    SimulatedCluster,
)
from tests.support.simulated_cluster.history import SentCommand
from tests.support.simulated_cluster.validators import validate_history


@contextmanager
def run_cluster(*, has_gateway: bool = True, **options: Any) -> Iterator[SimulatedCluster]:
    """Yield a recovered cluster whose owner is A. Afterwards, heal it and check every promise."""
    with closing(SimulatedCluster(ClusterOptions(**options))) as cluster:
        if not has_gateway:
            cluster.site.kill_process()
            cluster.record_first_streams()
        cluster.run_for(3.5)
        yield cluster
        cluster.heal_faults()
        cluster.wait_for_convergence()
        validate_history(cluster.history)


@contextmanager
def shorten_periods(seconds: int = 8) -> Iterator[None]:
    """Scale the summaries' periods and pages down, so that a minute of readings spans several."""
    with ExitStack() as stack:
        for module in (chunk_index, packed_summary, stored_link, comparison, merges):
            stack.enter_context(patch.object(module, "PERIOD_SECONDS", seconds))
        stack.enter_context(patch.object(comparison, "_PAGE_BYTES", 100))
        yield


def build_block(cluster: SimulatedCluster, address: int, first_row: int, end_row: int) -> Block:
    """Return the true block of the seconds `[first_row, end_row)` after the start of the run."""
    offset = cluster.options.archived_count
    samples = cluster.history.samples[LINK][offset + first_row : offset + end_row, address]
    symbols = quantize_values(samples.copy())
    return Block(address, START_SECOND + first_row, START_SECOND + end_row, pack_symbols(symbols))


def count_stored_readings(cluster: SimulatedCluster, name: str) -> int:
    return count_readings(cluster.nodes[name].store.get_summary(LINK).covered)


def count_delivered_readings(cluster: SimulatedCluster) -> int:
    return cluster.clients.delivered_counts[LINK]


def list_rate_commands(cluster: SimulatedCluster) -> list[RateCommand]:
    return [event.command for event in cluster.history.events if isinstance(event, SentCommand)]


def wait_for_delivery(cluster: SimulatedCluster, timeout_seconds: float) -> None:
    """Run until the consumer receives another reading."""
    count = count_delivered_readings(cluster)
    cluster.wait_until(lambda: count_delivered_readings(cluster) > count, timeout_seconds)


def stop_writes(cluster: SimulatedCluster) -> LinkSummary:
    """Stop the gateway and the clients, and return what is then durable."""
    cluster.site.kill_process()
    cluster.clients.is_enabled = False
    cluster.run_for(1)
    return copy_summary(cluster.get_owned_link().summary)


def begin_change(cluster: SimulatedCluster, *, writer: str = "", **change: str) -> None:
    """Have `writer`, or the first running node, begin a change. Run until it is chosen."""
    coordinator = cluster.coordinator
    current = coordinator.configuration.placements[LINK]
    writer = writer or next(name for name, node in cluster.nodes.items() if node.is_running)
    # A node drops an edit while its previous one, which may have completed a change, still runs.
    cluster.wait_until(lambda: "writer" not in cluster.nodes[writer].control._rounds)
    coordinator.submit_placement(writer, LINK, current, current.begin_change(**change))
    cluster.wait_until(lambda: coordinator.configuration.placements[LINK] != current)


def complete_change(cluster: SimulatedCluster, **change: str) -> None:
    begin_change(cluster, **change)
    cluster.wait_until(lambda: not cluster.coordinator.configuration.placements[LINK].is_changing)
