"""The spool's file, and the order and pace of its upload."""

import heapq
import random
import sqlite3
from contextlib import closing

import numpy as np
import pytest

from rokstad.codec.packing import pack_symbols
from rokstad.edge.spool import Priority, Spool
from rokstad.edge.uploader import Uploader
from rokstad.edge.window import UploadWindow
from rokstad.errors import RokstadError
from rokstad.ownership import edge_messages as messages
from rokstad.ownership.spool_chunks import Chunk, DeviceRecords
from rokstad.protocol.records import Block
from rokstad.replication.timers import Clock


def create_chunk(start, length=10, sensor_count=1):
    rng = np.random.default_rng(start)
    payloads = (pack_symbols(rng.integers(-8, 8, length)) for _ in range(sensor_count))
    blocks = (Block(index, start, start + length, each) for index, each in enumerate(payloads))
    return Chunk([DeviceRecords(block.stream_id, 0, [block], ()) for block in blocks])


@pytest.fixture
def spool():
    with closing(Spool(None)) as spool:
        yield spool


def test_committed_chunks_outlast_the_process_and_a_damaged_one_yields_no_reading(tmp_path):
    with closing(Spool(path := tmp_path / "spool.sqlite")) as spool:
        for start in 0, 10, 20:
            spool.commit_changes()
            spool.add_chunk("link", Priority.LIVE, start + 10, create_chunk(start))
    with closing(sqlite3.connect(path)) as connection, connection:
        (data,) = connection.execute("SELECT data FROM chunks WHERE id = 2").fetchone()
        damaged = data[:-2] + bytes([data[-2] ^ 1]) + data[-1:]
        connection.execute("UPDATE chunks SET data = ? WHERE id = 2", (damaged,))
    with closing(Spool(path)) as spool:
        infos = spool.indices["link"].chunks[Priority.LIVE].values()
        assert list(map(spool.read_chunk, infos)) == [create_chunk(0), Chunk([])]


def test_file_that_is_no_spool_is_refused_and_kept(tmp_path):
    (path := tmp_path / "spool.sqlite").write_bytes(b"text" * 1000)
    with pytest.raises(RokstadError, match="cannot open the spool"):
        Spool(path)
    assert path.read_bytes() == b"text" * 1000


class Backhaul:
    """A queue of unbounded length, and an owner that saves every upload."""

    def __init__(self, spool, bits_per_second, round_trip_seconds):
        self.clock, self.starts, self.queue_seconds = Clock(), [], []
        self._spool, self._results, self._idle_time = spool, [], 0.0
        self._bits_per_second, self._round_trip_seconds = bits_per_second, round_trip_seconds
        self.uploader = Uploader(spool, self.clock, random.Random(0), self._send_frame)

    def run_upload(self, is_saved=lambda: True):
        while self._spool.byte_count:
            self.uploader.send_pieces({"link": "node"})
            if not self._results:
                self.clock.now += 1
                continue
            self.clock.now, upload_id = heapq.heappop(self._results)
            self.uploader.receive_result(messages.UploadResult(upload_id, is_saved()))

    def _send_frame(self, _node, frame):
        ((_, upload),) = messages.decompress_value(frame, messages.EDGE_DECODER)
        self.starts += [(block.start, block.stream_id) for block in upload.chunk.list_blocks()]
        self.queue_seconds.append(max(self._idle_time - self.clock.now, 0))
        self._idle_time = (
            max(self._idle_time, self.clock.now) + 8 * len(frame) / self._bits_per_second
        )
        heapq.heappush(
            self._results, (self._idle_time + self._round_trip_seconds, upload.upload_id)
        )


def test_critical_chunks_go_first_then_the_newest_then_the_backlog_in_order(spool):
    priorities = [Priority.BACKLOG] * 2 + [Priority.CRITICAL] + [Priority.LIVE] * 2
    for index, priority in enumerate(priorities):
        spool.add_chunk("link", priority, index, create_chunk(index * 50_000, 40_000))
    backhaul = Backhaul(spool, 1e6, 0.1)
    backhaul.run_upload()
    assert [start // 50_000 for start, _ in backhaul.starts] == [2, 4, 3, 0, 1]


def test_chunk_is_deleted_only_once_all_its_pieces_are_saved(spool):
    spool.add_chunk("link", Priority.BACKLOG, 0, create_chunk(0, 400, 300))
    backhaul, results = Backhaul(spool, 1e6, 0.1), iter([True, True, False])
    backhaul.run_upload(lambda: next(results, True))
    assert backhaul.starts[-300:] == [(0, address) for address in range(300)]
    assert len(backhaul.starts) > 300


@pytest.mark.parametrize(("bits_per_second", "round_trip_seconds"), [(400e3, 0.9), (2e6, 0.05)])
def test_upload_fills_the_backhaul_without_a_long_queue(spool, bits_per_second, round_trip_seconds):
    for index in range(60):
        spool.add_chunk("link", Priority.BACKLOG, index, create_chunk(400 * index, 400, 300))
    limit_seconds = 8 * spool.byte_count / bits_per_second
    backhaul = Backhaul(spool, bits_per_second, round_trip_seconds)
    backhaul.run_upload()
    assert backhaul.clock.now < 1.25 * limit_seconds and max(backhaul.queue_seconds) < max(
        0.6, round_trip_seconds
    )


def test_window_forgets_the_round_trip_of_an_earlier_backhaul():
    window = UploadWindow()
    window.record_delivery(1000, 0.02, now=1.0)
    window.record_delivery(1000, 0.9, now=2.0)
    assert window.round_trip_seconds == 0.02
    window.record_delivery(1000, 0.9, now=60.0)
    assert window.round_trip_seconds == 0.9


def test_unplaced_devices_are_kept_and_sent_again_only_when_offered(spool):
    def answer_upload(unplaced_indices):
        uploader.send_pieces({"link": "node"})
        ((_, upload),) = messages.decompress_value(frames.pop(), messages.EDGE_DECODER)
        uploader.receive_result(messages.UploadResult(upload.upload_id, True, 0, unplaced_indices))
        return upload.chunk.devices

    frames, index = [], spool.indices["link"]
    uploader = Uploader(spool, Clock(), random.Random(0), lambda _, frame: frames.append(frame))
    spool.add_chunk("link", Priority.BACKLOG, 0, create_chunk(0, sensor_count=3))
    expected = answer_upload([1])[1:2]
    for unplaced_indices in [0], []:
        uploader.send_pieces({"link": "node"})
        assert (frames, index.byte_count, index.unplaced_count) == ([], 0, 10)
        uploader.offer_unplaced_chunks("link")
        assert answer_upload(unplaced_indices) == expected
    assert spool.byte_count == 0


def test_links_take_turns_with_their_live_chunks(spool):
    for link, second in ("a", 3), ("a", 4), ("b", 1), ("b", 2):
        spool.add_chunk(link, Priority.LIVE, second, create_chunk(0, 40_000))
    frames = []
    uploader = Uploader(spool, Clock(), random.Random(0), lambda _, frame: frames.append(frame))
    uploader.window.size = 1 << 20
    uploader.send_pieces({"a": "node", "b": "node"})
    links = [messages.decompress_value(frame, messages.EDGE_DECODER)[0][0] for frame in frames]
    assert links[:4] == ["a", "b", "a", "b"]
