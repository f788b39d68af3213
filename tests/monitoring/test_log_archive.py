"""The files of the alarm log on two nodes' stores and transports."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from rokstad.alarms.model import ActionEvent
from rokstad.configuration.actions import OperatorAction
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.errors import UnavailableError
from rokstad.protocol.records import StateRecord
from rokstad.server.alarms.archive import LogArchive
from rokstad.server.control.configuration_store import load_node_configuration
from rokstad.server.settings import load_settings
from rokstad.storage.store import Store
from rokstad.storage.summary import HORIZON_KEY, encode_horizon
from tests.control.test_transport import create_directory, create_transport
from tests.support.receivers import HOST

ENTRIES = [ActionEvent(0, OperatorAction(type="note", user="kari", wall_time=100.0, message=""))]


def test_segment_needs_a_majority_follows_its_link_and_expires_with_the_readings(tmp_path):
    directory = create_directory(tmp_path / "cluster")
    nodes = load_node_configuration(load_settings(directory / "node-00")).nodes
    configuration = Mock(nodes=nodes, placements={"l": ReplicaSet(tuple(nodes))})

    def list_holders():
        return sorted(path.parents[2].name for path in tmp_path.glob("*/alarm-log/*/*"))

    async def start_archive(stack, name):
        transport = stack.enter_context(create_transport(directory, name))
        store = stack.enter_context(contextlib.closing(Store(tmp_path / name)))
        await transport.listen(HOST, nodes[name].transport_port)
        context = Mock(transport=transport, store=store, configuration=configuration)
        context.name = name
        return LogArchive(context), store

    async def move_link(stack):
        new, store = await start_archive(stack, "node-01")
        with pytest.raises(UnavailableError, match="no majority"):
            await new.store_segment("l", ENTRIES)
        next(tmp_path.glob("*/alarm-log/*/*")).unlink()
        old, _ = await start_archive(stack, "node-00")
        configuration.placements["l"] = ReplicaSet(("node-00",))
        key, value = await old.store_segment("l", ENTRIES)
        assert list_holders() == ["node-00"]
        configuration.placements["l"] = ReplicaSet(("node-01",))
        await old.maintain_files()
        for horizon in (100, 101):
            assert list_holders() == ["node-01"]
            assert await new.read_segment("l", key[-32:]) == ENTRIES
            expiry = StateRecord(HORIZON_KEY, (1, 1), encode_horizon(horizon))
            store.write({"l": [StateRecord(key, (1, 1), value), expiry]})
            await new.maintain_files()
        with pytest.raises(UnavailableError, match="no reachable node"):
            await new.read_segment("l", key[-32:])

    async def run_nodes():
        with contextlib.ExitStack() as stack:
            await move_link(stack)

    asyncio.run(run_nodes())
