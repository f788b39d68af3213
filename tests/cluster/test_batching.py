"""Which writes share frames and fsyncs, and which do not wait, in virtual time."""

from collections import Counter
from functools import partial

import numpy as np

from rokstad.collector.link import LinkCollector
from rokstad.ownership.quorum import QuorumWriter
from rokstad.protocol.records import Block, RateRecord
from rokstad.replication import messages
from rokstad.replication.disk import DiskQueue
from rokstad.replication.frames import NODE_DECODER, decode_frame
from rokstad.storage.batches import pack_records, unpack_records
from tests.support.simulated_cluster.cluster import LINK, START_SECOND
from tests.support.simulated_cluster.fixtures import run_cluster
from tests.support.simulated_cluster.node import GATEWAY_NAME

# Two frames and an fsync of the simulation take less.
IMMEDIATE_SECONDS = 0.05


def record_commit_delays(cluster, monkeypatch):
    """Return a list that gets the records of each write, and the seconds until its commit."""
    commits, submit_write = [], QuorumWriter.submit_write

    def submit_and_time(writer, records, on_commit, **options):
        def record_commit(start_time=cluster.scheduler.now):
            commits.append((unpack_records(records), cluster.scheduler.now - start_time))
            on_commit()

        submit_write(writer, records, record_commit, **options)

    monkeypatch.setattr(QuorumWriter, "submit_write", submit_and_time)
    return commits


def test_links_share_one_frame_per_peer_and_one_fsync_per_second():
    with run_cluster(link_count=10, sensor_count=12, sample_count=70) as cluster:
        cluster.run_for(46)
        write_counts, frame_counts = Counter(), Counter()

        def count_writes(sender, recipient, frame):
            if GATEWAY_NAME not in (sender, recipient):
                entries = decode_frame(frame, NODE_DECODER)
                count = sum(type(message) is messages.Write for _, _, message in entries)
                write_counts[sender, recipient] += count
                frame_counts[sender, recipient] += count > 0
            return True

        cluster.network.frame_filter = count_writes
        for node in cluster.nodes.values():
            node.counters.clear()
        cluster.run_for(10)
        counters = sum((node.counters for node in cluster.nodes.values()), Counter())
        immediate_count = counters["immediate_writes"]
        assert counters["batched_writes"] > 50 + immediate_count
        assert write_counts.total() == 4 * (counters["batched_writes"] + immediate_count)
        assert max(frame_counts.values()) <= 10 + immediate_count
        assert counters["disk_transactions"] <= 5 * (10 + immediate_count)
        assert not counters["resent_writes"]


def test_critical_reading_does_not_wait_for_a_batch(monkeypatch):
    samples = np.zeros((1, 80, 6))
    samples[0, 65:, 2] = 100.0
    with run_cluster(samples=samples, sample_count=80, max_age=30) as cluster:
        cluster.get_owned_link().set_limits([(-500, 500)] * 6)
        commits = record_commit_delays(cluster, monkeypatch)
        cluster.run_for(70)
        delays = {
            (each.stream_id, each.start, each.end): delay
            for records, delay in commits
            for each in records
            if type(each) is Block
        }
        assert delays.pop((2, START_SECOND + 65, START_SECOND + 66)) < IMMEDIATE_SECONDS
        assert 0.15 < np.median(list(delays.values())) <= max(delays.values()) < 0.45


def test_batch_delays_no_rate_command(monkeypatch):
    """Each is confirmed before the tick after its own, even with round trips of 100 ms."""
    advance, confirm_records = LinkCollector.advance, LinkCollector.confirm_records
    decided, confirmed = {}, {}

    def advance_and_record(collector, second, *arguments, **options):
        step = advance(collector, second, *arguments, **options)
        decided.update({each: second for each in step.records if type(each) is RateRecord})
        return step

    def confirm_and_record(collector, records):
        confirmed.update({each: collector.second for each in records if type(each) is RateRecord})
        confirm_records(collector, records)

    with run_cluster(sample_count=260, has_varying_noise=True) as cluster:
        cluster.run_for(2)
        monkeypatch.setattr(LinkCollector, "advance", advance_and_record)
        monkeypatch.setattr(LinkCollector, "confirm_records", confirm_and_record)
        cluster.network.mean_delay_seconds = 0.05
        cluster.wait_for_rate_command()
    assert any(each.pending for each in decided)
    assert {each: confirmed[each] for each in decided} == decided


def test_read_barrier_waits_for_no_batch():
    with run_cluster(sample_count=40) as cluster:
        cluster.run_for(15)
        node, confirmations = cluster.nodes["A"], []
        for count in range(1, 100):
            node.apply_input(
                lambda: node.get_owner(LINK).confirm_ownership(lambda: confirmations.append(True))
            )
            cluster.run_for(IMMEDIATE_SECONDS + 0.003)
            assert len(confirmations) == count


def test_stalled_disk_refuses_writes_beyond_its_limit_of_bytes():
    disk, results = DiskQueue(), []
    records = pack_records([Block(address, 0, 1000, bytes(1000)) for address in range(1000)])
    disk.submit_write(LINK, records, None, results.append)
    [stalled] = disk.start_operations()
    for _ in range(100):
        disk.submit_write(LINK, records, None, results.append)
    assert results == [False] * 34
    disk.finish_operation(stalled)
    disk.finish_operation(*disk.start_operations())
    assert results == [False] * 34 + [True] * 67


def test_checkpoints_share_the_fsync_of_a_tick_unless_an_urgent_write_follows():
    with run_cluster(sensor_count=12, sample_count=70) as cluster:
        cluster.clients.is_enabled = False
        cluster.run_for(46)
        owner, counters, commits = (
            cluster.nodes["A"].get_owner(LINK),
            cluster.nodes["B"].counters,
            [],
        )
        counters.clear()
        for index in range(30):
            owner.write_state("key", b"", partial(commits.append, index), may_wait=True)
            cluster.run_for(0.3)
        assert counters["disk_transactions"] <= 10
        owner.write_state("key", b"", partial(commits.append, 30))
        cluster.nodes["A"].flush_output()
        cluster.run_for(IMMEDIATE_SECONDS)
        assert commits == list(range(31))

        owner.write_state("key", b"", partial(commits.append, 31), may_wait=True)
        cluster.site.pause_process()
        cluster.run_for(2.5)
        assert commits[-1] == 31
        cluster.site.resume_process()
