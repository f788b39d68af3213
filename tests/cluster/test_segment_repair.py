"""Repair by copies of sealed files, in virtual time."""

import re
from unittest.mock import patch

import pytest

from rokstad.replication import comparison, frames, messages
from rokstad.storage.coverage import HOUR_SECONDS
from rokstad.storage.segment import READINGS_SUFFIX
from tests.support.simulated_cluster.archives import (
    ARCHIVE_END,
    run_archive_seed,
    run_archiving_cluster,
)
from tests.support.simulated_cluster.cluster import LINK, START_SECOND
from tests.support.simulated_cluster.fixtures import complete_change, run_cluster, stop_writes
from tests.support.storage import flip_bit

SMALL = {"sensor_count": 2, "sample_count": 20}


def record_messages(cluster, node):
    """Return a list that receives (peer, link, message) for each message from or to `node`."""
    recorded = []

    def record_frame(sender, recipient, frame):
        if node in (sender, recipient) and frames.is_bulk_frame(frame):
            peer = sender if recipient == node else recipient
            entries = frames.decode_frame(frame, frames.NODE_DECODER)
            recorded.extend((peer, link, message) for link, _, message in entries)
        return True

    cluster.network.frame_filter = record_frame
    return recorded


def select_messages(recorded, message_type):
    return [each for each in recorded if type(each[2]) is message_type]


def wipe_node(cluster, name="E"):
    cluster.nodes[name].replace_disk()
    cluster.start_nodes(name)
    return cluster.nodes[name]


def wait_for_recovery(cluster, node, timeout_seconds=30):
    links = [
        link for link in cluster.links if node.name in node.configuration.placements[link].nodes
    ]
    cluster.wait_until(
        lambda: all(node.get_replica_state(link) == "recovered" for link in links), timeout_seconds
    )


def count_archive_bytes(node):
    return sum(segment.byte_count for segment in node.store.archive.list_segments())


def count_sealed_block_readings(recorded):
    replies = select_messages(recorded, messages.BlockReply)
    blocks = (block for _, _, reply in replies for block in reply.blocks)
    return sum(block.end - block.start for block in blocks if block.start < ARCHIVE_END)


@pytest.mark.parametrize("gap_count", [0, 40])
def test_empty_replica_copies_each_sealed_second_once_from_several_peers(gap_count):
    with run_archiving_cluster(8, gap_count=gap_count, **SMALL) as cluster:
        recorded = record_messages(cluster, "E")
        node = wipe_node(cluster)
        wait_for_recovery(cluster, node)
        assert node.counters["repaired_bytes"] == count_archive_bytes(node)
        segments = node.store.archive.list_segments()
        sealed_count = sum(each.decode_coverage().count_seconds() for each in segments)
        source = cluster.nodes["A"].store
        expected = source.get_coverage(LINK, 0, ARCHIVE_END)
        assert sealed_count == sum(end - start for each in expected.values() for start, end in each)
        assert count_sealed_block_readings(recorded) == 0
        assert len({peer for peer, *_ in select_messages(recorded, messages.PieceReply)}) > 2
        assert node.store.get_summary(LINK).lost == source.get_summary(LINK).lost
        other_names = {
            s.name for n in "ABCD" for s in cluster.nodes[n].store.archive.list_segments()
        }
        assert other_names.isdisjoint(each.name for each in segments)


def test_newest_periods_and_links_with_the_fewest_copies_go_first():
    with (
        run_archiving_cluster(24, node_count=6, link_count=2, **SMALL) as cluster,
        patch.object(comparison, "_PAGE_BYTES", 1 << 18),
    ):
        # Only the second link has a replica on F.
        cluster.kill_nodes("F")
        cluster.network.mean_delay_seconds = 0.02
        recorded = record_messages(cluster, "E")
        wait_for_recovery(cluster, wipe_node(cluster))
        requests = select_messages(recorded, messages.SegmentRequest)
        for link in cluster.links:
            starts = [each.period_start for _, name, each in requests if name == link]
            assert list(dict.fromkeys(starts)) == sorted(set(starts), reverse=True)
        # Node A has only the first link, and the first copies begin before the other needs any.
        links = [link for peer, link, _ in requests if peer != "A"]
        assert set(links[6:20]) == {"link-1"} and links[-1] == "link-0"


def test_restarted_node_keeps_the_segments_that_it_has_installed():
    with run_archiving_cluster(24, **SMALL) as cluster:
        cluster.network.mean_delay_seconds = 0.05
        node = wipe_node(cluster)
        cluster.wait_until(lambda: node.counters["repaired_segments"] >= 12)
        backlog = node.plane.get_replica_statuses()[LINK].backlog
        assert backlog.missing_readings > 0 and backlog.incomplete_end <= ARCHIVE_END
        cluster.wait_until(lambda: node.plane.describe_repair(10**6))
        assert re.fullmatch(r"\d% copied, 0:\d\d:\d\d left", node.plane.describe_repair(10**6))
        node.kill_process()
        assert node.counters["interrupted_copies"] == 1
        names = {each.name for each in node.store.archive.list_segments()}
        missing_bytes = count_archive_bytes(cluster.nodes["A"]) - count_archive_bytes(node)
        byte_count = node.counters["repaired_bytes"]
        node.start_process()
        wait_for_recovery(cluster, node)
        assert len(names & {each.name for each in node.store.archive.list_segments()}) >= 10
        assert node.counters["repaired_bytes"] - byte_count < 1.3 * missing_bytes


def test_lost_pieces_are_requested_again_and_a_dead_source_is_replaced():
    with run_archiving_cluster(8, **SMALL) as cluster:
        recorded = record_messages(cluster, "E")
        cluster.network.loss_probability = 0.1
        node = wipe_node(cluster)
        cluster.wait_until(lambda: select_messages(recorded, messages.PieceReply))
        cluster.kill_nodes(select_messages(recorded, messages.PieceReply)[0][0])
        wait_for_recovery(cluster, node, 60)
        assert node.counters["repaired_bytes"] < 1.5 * count_archive_bytes(node)


def test_damaged_file_of_a_source_is_not_copied_and_is_repaired():
    with run_archiving_cluster(8, **SMALL) as cluster:
        cluster.wait_for_convergence()
        stop_writes(cluster)
        source = cluster.nodes["B"]
        for path in source.store.directory.glob(f"archive/*/*{READINGS_SUFFIX}"):
            flip_bit(path, 100)
        node = wipe_node(cluster)
        wait_for_recovery(cluster, node)
        assert node.counters["damaged_pieces"] and source.counters["detected_damage"]
        node.scrub_segments()
        assert not node.counters["detected_damage"]


def test_replica_copies_only_the_files_that_it_lacks():
    with run_archiving_cluster(6, **SMALL) as cluster:
        node, hour = cluster.nodes["E"], ARCHIVE_END - 3 * HOUR_SECONDS
        node.kill_process()
        catalog = node.store.archive.get_catalog(LINK)
        catalog.remove_segments([each.name for each in catalog.find_segments(hour, hour + 1)])
        node.store.rebuild_coverage(LINK)
        recorded = record_messages(cluster, "E")
        node.start_process()
        wait_for_recovery(cluster, node)
        copied = catalog.find_segments(hour, hour + 1)
        assert node.counters["repaired_bytes"] == sum(each.byte_count for each in copied)
        assert count_sealed_block_readings(recorded) == 0


def test_new_member_copies_files_and_the_former_one_deletes_them():
    with run_archiving_cluster(4, node_count=6, **SMALL) as cluster:
        recorded = record_messages(cluster, "F")
        complete_change(cluster, joining="F", leaving="E")
        assert cluster.nodes["F"].counters["repaired_bytes"] > 0
        assert count_sealed_block_readings(recorded) == 0
        cluster.wait_until(lambda: not cluster.nodes["E"].store.archive.list_segments())
        assert cluster.nodes["F"].store.get_coverage(LINK, 0, START_SECOND)


def test_periodic_merges_fetch_no_block_that_is_on_its_way():
    with run_cluster(link_count=4, sensor_count=8, sample_count=70) as cluster:
        cluster.run_for(5)
        # A reordered write counts as missed, and the merge for that does not wait.
        for shard in cluster.nodes["E"].plane._shards.values():
            shard.replica.repairer.schedule_merge = lambda _: None
        recorded = record_messages(cluster, "E")
        for _ in range(60):
            for node in cluster.nodes.values():
                for shard in node.plane._shards.values():
                    shard.replica.repairer._start_anti_entropy()
            cluster.run_for(1.01)
        assert len(select_messages(recorded, messages.SummaryRequest)) > 200
        assert not select_messages(recorded, messages.BlockRequest)


@pytest.mark.parametrize("seed", range(8))
def test_promises_hold_under_random_faults(seed):
    run_archive_seed(seed)
