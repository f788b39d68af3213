"""The confirmation of a node's configuration before it answers a request."""

import asyncio

from msgspec.structs import replace

from rokstad.configuration.local_copy import ConfigurationCopy, CopyUpdate
from rokstad.configuration.model import Freshness
from rokstad.configuration.paxos import synchronize_copy
from rokstad.node.control.read_barrier import ReadBarrier
from tests.support.configuration_nodes import start_configuration_nodes
from tests.support.configurations import build_configuration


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


def test_barrier_awaits_a_slow_node_until_a_restarted_one_has_caught_up():
    configuration = build_configuration(3, 1)
    lagging = ConfigurationCopy("node-00", configuration, freshness=Freshness.RECOVERED)
    restarted = ConfigurationCopy("node-01", configuration)

    def is_round_complete():
        reports = {
            copy.name: copy.create_report(CopyUpdate(), is_synced=True)
            for copy in (lagging, restarted)
        }
        return next(synchronize_copy(lagging, Freshness.CURRENT)).is_sufficient(reports)

    assert not is_round_complete()
    restarted.freshness = Freshness.CURRENT
    assert is_round_complete()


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


def test_barrier_needs_no_round_while_the_nearest_majority_has_an_equal_copy(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (first, second, stale):
            copy, comparison = stale.replica.copy, stale.replica.comparison
            peers = {first.replica.copy.name, second.replica.copy.name}
            for node in (first, second, stale):
                assert await node.replica.synchronize_copy()
            assert not await comparison.confirm_majority()
            assert await comparison.find_equal_peers(peers, 60) == peers
            async with asyncio.timeout(60):
                while not await comparison.confirm_majority():
                    await comparison.find_equal_peers(peers, 60)

            copy.merge_update = lambda _: None
            await first.writer.update_configuration(lambda base: replace(base, retention_days=7))
            del copy.merge_update
            assert not await comparison.confirm_majority()
            assert await comparison.find_equal_peers(peers, 60) == set()
            assert await stale.replica.read_barrier.confirm_configuration(60)
            assert copy.configuration.retention_days == 7

            # A restarted node can have an equal copy, and have lost a newer one.
            second.replica.copy.freshness = Freshness.UNCHECKED
            assert await comparison.find_equal_peers(peers, 60) == {first.replica.copy.name}

    asyncio.run(run_nodes())
