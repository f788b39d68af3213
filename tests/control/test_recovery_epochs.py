"""A disk that returns with generations which a restore or a forced recovery has given up."""

import asyncio

import pytest
from msgspec.structs import replace

from rokstad.configuration.local_copy import AcceptorState
from rokstad.configuration.model import Freshness
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.configuration.requests import CommandRequest
from tests.support.configuration_nodes import start_configuration_nodes
from tests.support.stopped_node import StoppedNode


async def restore_node(nodes, directory):
    files = StoppedNode(directory / "node-00")
    with files.open_store():
        assert not files.create_backup(directory / "backup")
    assert not files.restore_backup(directory / "backup")
    nodes[0].replica.copy.acceptor = files.files.load_copy().acceptor


async def force_recovery(nodes, _directory):
    nodes[2].transport.removed_nodes = {"node-00", "node-01"}
    nodes[0].replica.copy.freshness = Freshness.UNCHECKED
    await nodes[0].replica.force_recovery()
    nodes[2].transport.removed_nodes = ()


@pytest.mark.parametrize("recover_cluster", [restore_node, force_recovery])
@pytest.mark.parametrize(("is_user_change", "expected_days"), [(True, 7), (False, 99)])
def test_only_a_change_by_a_user_supersedes_a_late_disk(
    tmp_path, recover_cluster, is_user_change, expected_days
):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as nodes:
            late = nodes[2].replica.copy
            old = replace(late.configuration, generation=20, retention_days=99)
            await recover_cluster(nodes, tmp_path)
            command = ChangeSettings(retention_days=7)
            change = CommandRequest(b"id", 1, command) if is_user_change else command.apply_to
            await nodes[0].writer.update_configuration(change)
            late.configuration, late.freshness = old, Freshness.UNCHECKED
            late.acceptor = AcceptorState((50, 1), (50, 1), replace(old, generation=21))
            result = await nodes[2].writer.update_configuration(
                ChangeSettings(rebuild_after_seconds=5).apply_to
            )
            assert (result.retention_days, result.rebuild_after_seconds) == (expected_days, 5)

    asyncio.run(run_nodes())
