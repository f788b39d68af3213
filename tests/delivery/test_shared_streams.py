"""Consumers at one cursor share a stream, and none can delay or end another."""

import asyncio

import pyarrow as pa
import pytest

from rokstad.delivery.cursor import Cursor, encode_cursor
from rokstad.delivery.formats import encode_stream_batch
from rokstad.delivery.packed_readings import PACKED_SCHEMA, unpack_blocks
from rokstad.delivery.schemas import CHECKPOINT_KEY, READING_SCHEMA
from rokstad.delivery.selection import Selection
from rokstad.delivery.serving.shared_streams import CheckpointedBatch, SharedStreams
from rokstad.delivery.views import Checkpoint
from rokstad.errors import UnavailableError
from tests.delivery.test_polling import Node
from tests.support.delivery import list_rows


class CountingSource:
    """Streams whose batches each have one number, which is the `start` of the cursor before it."""

    def __init__(self):
        self.open_count, self.built_numbers, self.end = 0, [], 10**9
        self.failing_number = None
        self.shared = SharedStreams(self.open_stream)

    async def open_stream(self, cursor, _schema):
        self.open_count += 1
        numbers, position = [], cursor.start
        try:
            while True:
                text = encode_cursor(Cursor(cursor.selection, position))
                yield CheckpointedBatch(numbers, Checkpoint(text, 0, [], []))
                await asyncio.sleep(0)
                while position >= self.end:  # noqa: ASYNC110
                    await asyncio.sleep(0.001)
                if position == self.failing_number:
                    self.failing_number = None
                    raise UnavailableError("scripted")
                numbers, position = [position], position + 1
                self.built_numbers += numbers
        finally:
            self.open_count -= 1

    def follow_stream(self, selection=Selection(), schema=READING_SCHEMA):  # noqa: B008
        return self.shared.follow_stream(Cursor(selection, 0), schema)


async def read_numbers(stream, count):
    numbers = []
    while len(numbers) < count:
        numbers += (await anext(stream)).readings
    return numbers


def test_each_batch_is_built_once_per_selection_and_schema():
    async def run_test():
        source = CountingSource()
        streams = [source.follow_stream() for _ in range(20)]
        streams += [
            source.follow_stream(Selection(("a",))),
            source.follow_stream(schema=PACKED_SCHEMA),
        ]
        results = await asyncio.gather(*(read_numbers(stream, 5) for stream in streams))
        assert results == [list(range(5))] * 22
        assert (sorted(source.built_numbers), source.open_count) == (sorted(3 * list(range(5))), 3)
        for stream in streams:
            await stream.aclose()
        assert source.open_count == 0

    asyncio.run(run_test())


@pytest.mark.parametrize("missed_count", [1, 2, 50])
def test_stalled_consumer_delays_no_other_and_then_shares_again(missed_count):
    async def run_test():
        source = CountingSource()
        fast, slow = source.follow_stream(), source.follow_stream()
        await asyncio.gather(read_numbers(fast, 2), read_numbers(slow, 2))
        assert source.open_count == 1
        expected = list(range(2, 2 + missed_count))
        assert await read_numbers(fast, missed_count) == expected
        assert await read_numbers(slow, missed_count) == expected
        first, second = await asyncio.gather(read_numbers(fast, 3), read_numbers(slow, 3))
        assert first == second == list(range(2 + missed_count, 5 + missed_count))
        assert source.open_count == 1

    asyncio.run(run_test())


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_others_continue_without_a_gap_when_the_fetching_consumer_ends(is_cancelled):
    async def run_test():
        source = CountingSource()
        source.end = 2
        tasks = [asyncio.create_task(read_numbers(source.follow_stream(), 4)) for _ in range(5)]
        await asyncio.sleep(0.05)
        if is_cancelled:
            tasks[0].cancel()
            tasks[1].cancel()
        else:
            source.failing_number = 2
        source.end = 4
        results = await asyncio.gather(*tasks, return_exceptions=True)
        assert results.count([0, 1, 2, 3]) == (3 if is_cancelled else 4)
        assert source.built_numbers.count(3) == 1

    asyncio.run(run_test())


@pytest.mark.parametrize("schema", [READING_SCHEMA, PACKED_SCHEMA])
def test_batches_of_different_streams_form_one_arrow_stream(schema):
    async def collect_messages():
        node, messages = Node({"x": "live", "y": "live"}), [schema.serialize()]
        for link in "xyx":
            node.stream = node.service.follow_stream(Cursor(Selection(links=(link,))), schema)
            empty = await anext(node.stream)
            for batch in empty, await node.receive_batch(lambda batch: batch.readings.num_rows):
                messages.append(encode_stream_batch(batch.readings, batch.checkpoint, "zstd"))
        return b"".join(messages)

    reader = pa.ipc.open_stream(asyncio.run(collect_messages()))
    batches, metadata = zip(*reader.iter_batches_with_custom_metadata(), strict=True)
    rows = list_rows(map(unpack_blocks, batches) if schema is PACKED_SCHEMA else batches)
    assert [(row[0], row[1], round(row[2]), row[3]) for row in rows] == [
        (name, 0, 1, "ok") for name in "aba"
    ]
    assert all(CHECKPOINT_KEY in each for each in metadata)
