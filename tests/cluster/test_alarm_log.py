"""Chunks of the alarm log in ordinary replication, in virtual time."""

from rokstad.protocol.records import ChunkHeader, LogChunk
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.support.simulated_cluster.cluster import LINK
from tests.support.simulated_cluster.fixtures import complete_change, run_cluster


def create_chunk(key, end, second=100.0):
    return LogChunk(ChunkHeader(key, 0, end, (second, second), (second, second)), bytes(end))


def write_chunks(cluster, chunks):
    cluster.nodes["A"].get_owner(LINK).write_records(chunks, lambda: None)
    cluster.run_for(1)


def read_chunks(cluster, name):
    store = cluster.nodes[name].store
    return set(store.read_chunks(LINK, store.get_summary(LINK).chunks))


def test_replica_recovers_only_with_the_longest_version_of_every_chunk():
    with run_cluster() as cluster:
        write_chunks(cluster, [create_chunk("0", 1)])
        cluster.kill_nodes("E")
        write_chunks(cluster, chunks := [create_chunk(str(index), 2) for index in range(40)])
        cluster.start_nodes("E")
        cluster.wait_until(lambda: cluster.nodes["E"].get_replica_state(LINK) == "recovered")
        assert read_chunks(cluster, "E") == set(chunks)


def test_former_member_hands_over_a_chunk_that_only_it_has():
    with run_cluster(node_count=6) as cluster:
        cluster.kill_nodes("E")
        cluster.nodes["E"].write_records(LINK, [create_chunk("lost", 3)])
        complete_change(cluster, leaving="E", joining="F")
        cluster.start_nodes("E")
        cluster.wait_until(lambda: not read_chunks(cluster, "E"))
        assert sum(read_chunks(cluster, name) == {create_chunk("lost", 3)} for name in "ABCDF") >= 3


def test_repair_does_not_restore_expired_chunks():
    with run_cluster() as cluster:
        write_chunks(cluster, [create_chunk("old", 1, 99.5), create_chunk("new", 1)])
        cluster.kill_nodes("E")
        cluster.nodes["A"].get_owner(LINK).write_state(
            HORIZON_KEY, encode_horizon(100), lambda: None
        )
        cluster.run_for(1)
        cluster.start_nodes("E")
        cluster.run_for(20)
        assert all(read_chunks(cluster, name) == {create_chunk("new", 1)} for name in "ABCDE")
