"""Mutated frames of a real run, against the parsers and the receivers of gateway traffic."""

import random
from contextlib import closing
from typing import get_args

import pytest

from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import StateRecord
from rokstad.replication import frames, messages
from rokstad.storage.segment_transfer import Piece
from tests.support.simulated_cluster.cluster import LINK, ClusterOptions, SimulatedCluster
from tests.support.simulated_cluster.fixtures import build_block
from tests.support.simulated_cluster.node import GATEWAY_NAME

DECODERS = (frames.NODE_DECODER, frames.GATEWAY_REQUEST_DECODER, frames.GATEWAY_REPLY_DECODER)


def mutate_frame(frame, rng):
    mutated = bytearray(frame)
    for _ in range(rng.choice((1, 1, 2, 5))):
        index = rng.randrange(len(frame))
        mutated[index : index + rng.choice((0, 1, 1, 1, 4))] = rng.randbytes(rng.choice((0, 1, 1)))
    return bytes(mutated)


def encode_frame(message, fingerprint=0):
    outbox = frames.Outbox()
    outbox.add_message("peer", LINK, message, fingerprint)
    return outbox.drain_frames()[0][1]


@pytest.fixture
def cluster():
    with closing(SimulatedCluster(ClusterOptions(link_count=2))) as cluster:
        yield cluster


def test_parsers_accept_or_reject_mutations_of_every_message_type(cluster):
    # Every node of this cluster stores every link, and has no archive, so none sends these.
    unsent = (
        messages.LinkAbsent(1),
        messages.SegmentRequest(1, 0, b"held", 5, 10),
        messages.SegmentReply(1, [b"index"]),
        messages.PieceRequest(1, Piece("name", ".suffix", 0), True),
        messages.PieceReply(1, b"data"),
    )
    corpus = {type(message): encode_frame(message) for message in unsent}

    def record_frame(_sender, _recipient, frame):
        for decoder in DECODERS:
            for _, _, message in frames.decode_frame(frame, decoder) or ():
                corpus[type(message)] = encode_frame(message)
        return True

    cluster.network.frame_filter = record_frame
    cluster.kill_nodes("E")
    cluster.run_for(30)
    cluster.nodes["E"].disk_delay_seconds = 1.0
    cluster.start_nodes("E")
    cluster.run_for(10)
    cluster.coordinator.disconnected.add("A")
    cluster.network.block_routes([(GATEWAY_NAME, "B")])
    # Only C has this block, so the next owner sends hints to the other replicas.
    cluster.nodes["C"].write_records(LINK, [build_block(cluster, 0, 110, 120)])
    cluster.run_for(15)
    assert set(corpus) == set(get_args(messages.Message))
    rng = random.Random(0)
    results = [
        frames.decode_frame(mutate_frame(frame, rng), decoder)
        for frame in corpus.values()
        for decoder in DECODERS * 1000
    ]
    assert 0 < results.count(None) < len(results)


def test_mutated_gateway_traffic_raises_no_exception(cluster):
    rng = random.Random(0)

    def add_mutations(sender, recipient, frame):
        for _ in range(10 * (GATEWAY_NAME in (sender, recipient) and rng.random() < 0.5)):
            cluster.network.processes[recipient].receive_frame(sender, mutate_frame(frame, rng))
        return True

    cluster.run_for(10)
    cluster.network.frame_filter = add_mutations
    cluster.site.checks_beacons = False
    for _ in range(8):
        cluster.run_for(6)
        cluster.site.kill_process()
        cluster.run_for(0.5)
        cluster.site.start_process()
    assert sum(node.counters["malformed_frames"] for node in cluster.nodes.values()) > 100


def test_gateway_ignores_a_report_whose_epoch_it_cannot_send(cluster):
    cluster.run_for(10)
    gateway, epoch = cluster.site.host.gateways[LINK], Epoch(messages.GATEWAY_EPOCH_LIMIT, 1)
    expected, replica_set = gateway.epoch, cluster.initial_configuration.placements[LINK]
    report = messages.OwnerReport(gateway._session, replica_set, epoch, True, epoch, 1)
    gateway.receive_reply("A", report)
    cluster.run_for(3)
    assert gateway.epoch == expected


def test_gateway_cannot_send_the_messages_of_an_owner(cluster):
    node = cluster.nodes["A"]
    write = messages.Write(Epoch(9, 1), 0, 1, [StateRecord("key", (9, 1), b"")])
    node.receive_frame(
        GATEWAY_NAME, encode_frame(write, node.configuration.placements[LINK].fingerprint)
    )
    cluster.run_for(1)
    assert node.counters["malformed_frames"] == 1
    assert "key" not in node.store.get_summary(LINK).states


def test_other_format_version_is_rejected():
    frame = encode_frame(messages.EpochQuery(1))
    assert frames.decode_frame(frame, frames.NODE_DECODER) == [(LINK, 0, messages.EpochQuery(1))]
    assert frames.decode_frame(b"\x01" + frame[1:], frames.NODE_DECODER) is None


def test_large_batch_is_split_into_frames_in_order():
    outbox, record = frames.Outbox(), StateRecord("key", (1, 1), bytes(400_000))
    for sequence in range(9):
        outbox.add_message("peer", LINK, messages.Write(Epoch(1, 1), 0, sequence, [record]))
    encoded = [frame for _, frame in outbox.drain_frames()]
    entries = [
        each for frame in encoded for each in frames.decode_frame(frame, frames.NODE_DECODER)
    ]
    assert max(map(len, encoded)) <= 2**20
    assert [message.sequence for _, _, message in entries] == list(range(9))
