"""The order and the bounds of a data plane's inputs."""

import asyncio
import time
from functools import partial

import pytest

from rokstad.ownership.rounds import RoundScheduler
from rokstad.processes import run_until_first_result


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
    scheduler, applied = RoundScheduler(lambda: 0.0), []

    def apply_bulk_frame(index):
        applied.append(index)
        time.sleep(0.01)
        if index == 1:
            scheduler.queue_frame(partial(applied.append, "vote"))

    for index in range(4):
        scheduler.queue_bulk_frame(partial(apply_bulk_frame, index), 1000)
    assert run_rounds(scheduler, applied, 5) == [[0], [1], ["vote", 2], [3]]


def test_bulk_frames_are_dropped_while_their_queue_is_full():
    scheduler, applied = RoundScheduler(lambda: 0.0), []
    accepted = [
        index
        for index in range(100)
        if scheduler.queue_bulk_frame(partial(applied.append, index), 1 << 20)
    ]
    run_rounds(scheduler, applied, len(accepted))
    assert applied == accepted == list(range(32))
    assert scheduler.queue_bulk_frame(lambda: None, 1 << 20)


def test_exception_of_an_input_ends_the_rounds():
    scheduler, applied = RoundScheduler(lambda: 0.0), []
    scheduler.queue_input(lambda: 1 / 0)
    scheduler.queue_input(partial(applied.append, "later"))
    with pytest.raises(ZeroDivisionError):
        run_rounds(scheduler, applied, 1)
    assert not applied
