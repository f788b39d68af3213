"""Which writes of an alarm commit wait for the batch of the link's readings."""

import numpy as np
import pytest

from rokstad.alarms.rules import LimitRule
from rokstad.codec.packing import pack_symbols
from rokstad.codec.quantizer import quantize_values
from rokstad.protocol.records import Block, LogChunk
from tests.support.alarm_owner import run_owners


def create_block(address, start, value):
    return Block(address, start, start + 10, pack_symbols(quantize_values(np.full(10, value))))


@pytest.mark.parametrize(("arriving_value", "expected_may_wait"), [(0.0, True), (20.0, False)])
def test_chunk_of_a_warning_waits_unless_a_crossing_arrives_during_the_commit(
    tmp_path, arriving_value, expected_may_wait
):
    async def run_scenario(owner, _other):
        owner.rules = (LimitRule(name="limit", high=5, high_high=10),)
        await owner.take_over(1)
        for address in (0, 1):
            await owner.add_values(100, [0] * 10, address)
        worker, write_state, write_records = owner.worker, owner.write_state, owner.write_records
        chunk_may_wait = []

        async def write_checkpoint(*arguments, **options):
            await write_state(*arguments, **options)
            worker.add_records([create_block(1, 110, arriving_value)])

        async def write_chunks(link, records, *, may_wait):
            chunk_may_wait.extend(may_wait for each in records if isinstance(each, LogChunk))
            await write_records(link, records)

        await write_records("link", [create_block(0, 110, 7.0)])
        owner.write_state, owner.write_records = write_checkpoint, write_chunks
        worker.feed.wakeup.clear()
        await worker._evaluate_readings()
        await worker._commit_results()
        assert chunk_may_wait == [expected_may_wait]
        assert worker.feed.wakeup.is_set() != expected_may_wait

    run_owners(tmp_path, run_scenario, sensor_count=2)
