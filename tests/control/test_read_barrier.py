"""The confirmation of a node's configuration before it answers a request."""

import asyncio

from msgspec.structs import replace

from rokstad.server.control.read_barrier import ReadBarrier
from tests.support.configuration_nodes import start_configuration_nodes


def test_barrier_fetches_a_missed_change_and_fails_without_a_majority(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (first, second, stale):
            copy, barrier = stale.replica.copy, stale.replica.read_barrier
            copy.merge_update = lambda _: None
            await first.writer.update_configuration(lambda base: replace(base, retention_days=7))
            second.transport.close()
            del copy.merge_update
            assert copy.configuration.retention_days is None
            assert await barrier.confirm_configuration(60)
            assert copy.configuration.retention_days == 7
            first.transport.close()
            assert not await barrier.confirm_configuration(60)

    asyncio.run(run_nodes())


def test_callers_share_only_a_round_that_begins_after_their_calls():
    async def call_barrier():
        rounds = asyncio.Queue()

        def synchronize():
            rounds.put_nowait(result := asyncio.Future())
            return result

        barrier = ReadBarrier(synchronize)
        first_call = asyncio.create_task(barrier.confirm_configuration(60))
        first_round = await rounds.get()
        later_calls = asyncio.gather(*(barrier.confirm_configuration(60) for _ in range(3)))
        assert not await barrier.confirm_configuration(0)
        first_round.set_result(True)
        (await rounds.get()).set_result(False)
        assert (await first_call, await later_calls, rounds.qsize()) == (True, [False] * 3, 0)

    asyncio.run(call_barrier())
