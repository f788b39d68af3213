"""The order and the bounds of a data plane's inputs."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest

from rokstad.ownership.rounds import RoundScheduler
from rokstad.ownership.write_pacing import WritePacer
from rokstad.processes import run_until_first_result
from rokstad.replication.disk import DiskQueue


def run_rounds(scheduler, applied, input_count):
    """Run until `applied` has `input_count` inputs, and return the inputs of each round."""
    rounds, is_finished = [], asyncio.Event()

    def finish_round():
        rounds.append(applied[sum(map(len, rounds)) :])
        if len(applied) >= input_count:
            is_finished.set()

    asyncio.run(run_until_first_result(scheduler.run(finish_round), is_finished.wait()))
    return rounds


def test_vote_passes_a_backlog_of_slow_bulk_frames():
    scheduler, applied = RoundScheduler(), []

    def apply_bulk_frame(index):
        applied.append(index)
        time.sleep(0.01)
        if index == 1:
            scheduler.queue_input(partial(applied.append, "vote"))

    for index in range(4):
        scheduler.queue_bulk_frame(partial(apply_bulk_frame, index), 1000)
    assert run_rounds(scheduler, applied, 5) == [[0], [1], ["vote", 2], [3]]


def test_bulk_frames_are_dropped_while_their_queue_is_full():
    scheduler, applied = RoundScheduler(), []
    accepted = [
        index
        for index in range(100)
        if scheduler.queue_bulk_frame(partial(applied.append, index), 1 << 20)
    ]
    run_rounds(scheduler, applied, len(accepted))
    assert applied == accepted == list(range(32))
    assert scheduler.queue_bulk_frame(lambda: None, 1 << 20)


def test_exception_of_an_input_ends_the_rounds():
    scheduler, applied = RoundScheduler(), []
    scheduler.queue_input(lambda: 1 / 0)
    scheduler.queue_input(partial(applied.append, "later"))
    with pytest.raises(ZeroDivisionError):
        run_rounds(scheduler, applied, 1)
    assert not applied


def test_saturated_node_holds_a_write_until_a_worker_answers_or_is_overdue():
    async def run_test():
        workers, disk = SimpleNamespace(is_busy=True, answer_count=0), DiskQueue()
        round_request = asyncio.Event()
        pacer = WritePacer(workers, disk, round_request.set)

        def is_written_in_next_round():
            disk.submit_write("link", (), None, lambda _: None)
            pacer.update_hold()
            operations = disk.start_operations()
            for operation in operations:
                disk.finish_operation(operation)
            return bool(operations)

        assert [is_written_in_next_round() for _ in range(2)] == [True, True]
        for _ in range(20):
            pacer.sample_load()
        workers.answer_count += 1
        assert [is_written_in_next_round() for _ in range(2)] == [True, False]
        workers.answer_count += 1
        assert [is_written_in_next_round() for _ in range(2)] == [True, False]
        await asyncio.wait_for(round_request.wait(), 10)
        assert is_written_in_next_round()

    with mock.patch("rokstad.ownership.write_pacing.time", SimpleNamespace(monotonic=lambda: 1.0)):
        asyncio.run(run_test())


def test_deferred_input_starts_no_round_and_keeps_its_order():
    scheduler, applied, rounds = RoundScheduler(), [], []

    async def queue_inputs():
        await asyncio.sleep(0.01)
        scheduler.defer_input(partial(applied.append, "routine"))
        await asyncio.sleep(0.01)
        scheduler.queue_input(partial(applied.append, "urgent"))
        await asyncio.sleep(0.01)

    finish_round = lambda: rounds.append(applied.copy())  # noqa: E731
    asyncio.run(run_until_first_result(scheduler.run(finish_round), queue_inputs()))
    assert rounds == [[], ["routine", "urgent"]]
