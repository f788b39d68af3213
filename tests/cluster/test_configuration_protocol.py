"""Agreement on the configuration. `run_cluster` checks that no generation has two contents."""

from functools import partial

import pytest
from msgspec.structs import replace

from rokstad.configuration.model import Freshness
from rokstad.configuration.revocations import begin_revocation, confirm_revocations
from tests.support.configurations import build_configuration
from tests.support.simulated_cluster.fixtures import run_cluster

run_small_cluster = partial(
    run_cluster, node_count=3, replica_count=3, sensor_count=1, sample_count=5
)


def add_document(cluster, writer, key):
    cluster.coordinator.submit_edit(
        writer, lambda base: replace(base, documents=base.documents | {key: b""})
    )


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_rollback_sequence_keeps_the_configuration(is_disk_empty):
    with run_small_cluster() as cluster:
        snapshot = None if is_disk_empty else cluster.nodes["C"].take_snapshot()
        cluster.kill_nodes("B")
        add_document(cluster, "A", "first")
        cluster.wait_until(lambda: cluster.nodes["C"].configuration.documents)

        cluster.kill_nodes("A")
        cluster.nodes["C"].replace_disk(snapshot)
        cluster.run_for(1)
        cluster.start_nodes("BC")
        add_document(cluster, "B", "refused")
        cluster.run_for(5)
        assert cluster.nodes["B"].control.copy.freshness is Freshness.CURRENT
        assert not cluster.nodes["B"].configuration.documents

        cluster.start_nodes("A")
        add_document(cluster, "B", "second")
        cluster.run_for(1)
        assert list(cluster.nodes["C"].configuration.documents) == ["first", "second"]


@pytest.mark.parametrize("is_chosen", [False, True])
def test_interrupted_change_never_replaces_a_later_one(is_chosen):
    with run_small_cluster() as cluster:
        copy = cluster.nodes["A"].control.copy
        add_document(cluster, "A", "interrupted")
        if is_chosen:
            cluster.wait_until(lambda: copy.configuration.documents)
        else:
            cluster.wait_until(copy.get_pending_proposal)
        # The peers restart, which discards the messages in flight, and are then cut off from A.
        cluster.kill_nodes("BC")
        reconnect_node = cluster.network.isolate_group("A")
        cluster.run_for(1)
        cluster.start_nodes("BC")
        for name in "BC":
            cluster.nodes[name].control.copy.freshness = Freshness.RECOVERED
        add_document(cluster, "B", "later")
        cluster.run_for(5)

        reconnect_node()
        cluster.wait_until(lambda: "later" in copy.configuration.documents)
        assert ("interrupted" in copy.configuration.documents) == is_chosen


def test_revocation_completes_only_when_every_voter_holds_its_generation():
    first = replace(begin_revocation(build_configuration(3, 1), "token", "a"), generation=2)
    second = begin_revocation(first, "token", "b")
    for holders, expected in [
        (["node-00", "node-01"], {"a": {"node-02"}, "b": second.voters}),
        (second.voters, {"b": second.voters}),
    ]:
        revocations = confirm_revocations(second, 2, holders).incomplete_revocations
        assert {each.name: set(each.unconfirmed_nodes) for each in revocations} == expected
