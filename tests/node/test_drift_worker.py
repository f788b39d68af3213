"""The acceptances that a link's next owner logs."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from rokstad.drift.monitor import DriftMonitor
from rokstad.drift.state import STATE_KEY, Acceptance, Departure, encode_state
from rokstad.errors import UnavailableError
from rokstad.node.drift.worker import DriftWorker
from rokstad.ownership.events import OwnedLink
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import LinkSummary, StateRecord
from tests.support.drift import create_sensors


def test_successor_logs_the_interrupted_acceptance_of_an_owner_with_a_slow_clock():
    sensors, summary = create_sensors(2), LinkSummary()

    async def write_value(value, *, may_wait=False):
        summary.states[STATE_KEY] = StateRecord(STATE_KEY, (1, 1), value)

    def create_worker(record_action):
        context = Mock(configuration=Mock(links={"link": sensors}))
        served = Mock(owned=OwnedLink("link", Epoch(1, 1), summary))
        worker = DriftWorker(context, Mock(), Mock(record_action=record_action), served, None)
        worker._checkpoint.write_value = write_value
        worker._load_state(None)
        worker.monitor = DriftMonitor(sensors, worker.departures)
        return worker

    async def run_owners():
        await write_value(encode_state([Departure(0, 0, 0), Departure(1, 0, 0)]))
        worker = create_worker(AsyncMock(side_effect=[None, UnavailableError("no majority")]))
        await worker.accept_departures([0], Acceptance("kari", 200), is_link_wide_only=False)
        with pytest.raises(UnavailableError):
            await worker.accept_departures([1], Acceptance("kari", 100), is_link_wide_only=False)
        await create_worker(record_action := AsyncMock())._commit_results()
        return [call.args[1].sensor for call in record_action.call_args_list]

    assert asyncio.run(run_owners()) == ["s1"]
