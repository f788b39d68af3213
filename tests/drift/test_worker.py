"""A failure of drift surveillance is reported, and does not stop the node."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.state import STATE_KEY, Departure, encode_state
from rokstad.protocol.records import LinkSummary, StateRecord
from rokstad.server.drift.worker import DriftWorker
from tests.support.drift import create_sensors


def test_numerical_error_keeps_the_worker_and_its_alarms(monkeypatch):
    monkeypatch.setattr(DriftMonitor, "load_history", lambda *_: np.linalg.inv(np.zeros((1, 1))))
    record = StateRecord(STATE_KEY, (1, 1), encode_state([Departure(1, 100, 160)]))
    owned = SimpleNamespace(link="link", summary=LinkSummary(states={STATE_KEY: record}))
    configuration = SimpleNamespace(links={"link": create_sensors(3)})
    worker = DriftWorker(
        SimpleNamespace(configuration=configuration, store=None), None, None, owned
    )

    async def run_until_failure():
        task = asyncio.create_task(worker.run(asyncio.Lock()))
        while not (worker.failure or task.done()):
            await asyncio.wait([task], timeout=0.01)
        task.cancel()
        await task

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(run_until_failure())
    assert "Singular" in worker.failure and worker.drifting_since == {1: 100}
