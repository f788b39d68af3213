"""What an administrator or a gateway reads of the configuration, and what a stalled node adopts."""

import asyncio
import threading
from contextlib import aclosing

import pytest
import uvloop
from msgspec.structs import replace

from rokstad.admin.ports import reserve_base_port
from rokstad.configuration.model import NodeInfo
from rokstad.configuration.node_commands import AddNodes, ChangeSettings
from rokstad.configuration.sensor_changes import add_sensors
from rokstad.errors import UnavailableError
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.protocol.inventory import SensorInfo
from tests.support.configuration_nodes import start_configuration_nodes


def run_with_nodes(directory, test, timeout_seconds=60):
    async def run_test():
        async with (
            start_configuration_nodes(directory, asyncio.Lock()) as nodes,
            aclosing(
                ClusterSession(directory, PeerKind.ADMIN, timeout_seconds=timeout_seconds)
            ) as session,
        ):
            await test(nodes, session)

    uvloop.run(run_test())


def test_minority_of_the_nodes_gives_no_configuration(tmp_path):
    async def read_configuration(nodes, session):
        for node in nodes[1:]:
            node.transport.close()
        with pytest.raises(UnavailableError, match="majority"):
            await session.fetch_configuration()
        assert "link" in (await session.fetch_configuration(needs_majority=False)).links

    run_with_nodes(tmp_path, read_configuration, timeout_seconds=1)


def test_session_learns_of_nodes_that_are_added_after_a_restore(tmp_path):
    async def read_configuration(nodes, session):
        await session.execute_command(ChangeSettings(retention_days=1))
        restored = nodes[0].replica.copy.configuration
        for node in nodes:
            node.replica.copy.configuration = replace(restored, generation=40)
        assert (await session.fetch_configuration()).generation == 40
        added = AddNodes((NodeInfo("node-03", "127.0.0.1", reserve_base_port(1), state="joining"),))
        for node in nodes:
            node.replica.copy.configuration = added.apply_to(restored)
        await session.fetch_configuration()
        assert "node-03" in session.nodes

    run_with_nodes(tmp_path, read_configuration, timeout_seconds=20)


def test_inventory_comes_from_a_node_that_has_it(tmp_path, monkeypatch):
    async def read_configuration(nodes, session):
        first_nodes = []
        for node in nodes:

            def read_inventory(digest, node=node, read=node.replica._store.read_inventory):
                first_nodes.append(node)
                if node is first_nodes[0]:
                    raise FileNotFoundError(digest)
                return read(digest)

            monkeypatch.setattr(node.replica._store, "read_inventory", read_inventory)
        assert "link" in (await session.fetch_configuration()).links
        assert len(first_nodes) == 2

    run_with_nodes(tmp_path, read_configuration, timeout_seconds=20)


def test_node_with_a_stalled_disk_adopts_and_commits_changes(tmp_path, monkeypatch):
    async def change_configuration(nodes, _session):
        stalled, resumed = nodes[0], threading.Event()
        for name in "save_acceptor", "save_configuration", "save_inventory":
            save = getattr(stalled.replica._store, name)
            monkeypatch.setattr(
                stalled.replica._store,
                name,
                lambda *each, save=save: resumed.wait() and save(*each),
            )
        try:
            async with asyncio.timeout(25):
                for link, node in ("first", nodes[1]), ("second", stalled), ("third", nodes[1]):
                    added = [SensorInfo(link, "dam", link, "strain")]
                    await node.writer.update_configuration(
                        lambda base, added=added: add_sensors(base, added)
                    )
                    while link not in stalled.replica.copy.configuration.links:  # noqa: ASYNC110
                        await asyncio.sleep(0.05)
        finally:
            resumed.set()

    run_with_nodes(tmp_path, change_configuration)


def test_session_reads_its_address_file_again_when_no_known_node_responds(tmp_path):
    async def read_configuration(_nodes, session):
        session.nodes = {"node-09": NodeInfo("node-09", "127.0.0.1", reserve_base_port(1))}
        session.transport.set_nodes(session.nodes)
        assert "link" in (await session.fetch_configuration()).links

    run_with_nodes(tmp_path, read_configuration, timeout_seconds=20)
