import asyncio
from contextlib import aclosing

import pytest

from rokstad.errors import UnavailableError
from rokstad.web.api.responses import _MAX_CHUNK_BYTES, prefetch_chunks


@pytest.mark.parametrize("max_bytes", [1, 12 * _MAX_CHUNK_BYTES])
def test_error_is_raised_after_the_chunks_before_it(max_bytes):
    received = []

    async def generate_chunks():
        yield b"first"
        yield b"second"
        raise UnavailableError("no owner")

    async def consume_chunks():
        async for chunk in prefetch_chunks(generate_chunks(), max_bytes):
            received.append(chunk)

    with pytest.raises(UnavailableError, match="no owner"):
        asyncio.run(consume_chunks())
    assert received == [b"first", b"second"]


def test_stalled_consumer_stops_the_producer_and_closing_ends_it():
    produced, is_closed = [], asyncio.Event()

    async def generate_chunks():
        try:
            for index in range(1000):
                produced.append(index)
                yield b"chunk"
        finally:
            is_closed.set()

    async def consume_one_chunk():
        async with aclosing(prefetch_chunks(generate_chunks(), 12 * _MAX_CHUNK_BYTES)) as chunks:
            await anext(chunks)
            for _ in range(100):
                await asyncio.sleep(0)
        await asyncio.wait_for(is_closed.wait(), 60)

    asyncio.run(consume_one_chunk())
    # One chunk was consumed, and the producer holds one that does not fit.
    assert len(produced) == 12 + 2


def test_parts_of_a_large_chunk_do_not_reference_it():
    async def generate_chunks():
        yield bytes(3 * _MAX_CHUNK_BYTES)

    async def list_referenced_sizes():
        chunks = prefetch_chunks(generate_chunks(), _MAX_CHUNK_BYTES)
        return [len(memoryview(chunk).obj) async for chunk in chunks]

    assert asyncio.run(list_referenced_sizes()) == [_MAX_CHUNK_BYTES] * 3
