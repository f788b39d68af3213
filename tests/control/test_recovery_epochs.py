"""A disk that returns with generations which a restore or a forced recovery has given up."""

import asyncio

import pytest
from msgspec.structs import replace

from rokstad.configuration.local_copy import AcceptorState
from rokstad.configuration.model import Freshness
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.configuration.paxos import update_outdated_nodes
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


@pytest.mark.parametrize("is_restored", [False, True])
def test_node_of_a_smaller_cluster_does_not_override_the_majority(tmp_path, is_restored):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as nodes:
            old, intact = nodes[0].replica.copy, nodes[1].replica.copy
            initial = old.configuration
            nodes[0].transport.removed_nodes = {"node-01", "node-02"}
            await nodes[1].writer.update_configuration(ChangeSettings(retention_days=99).apply_to)
            only_node = {"node-00": initial.nodes["node-00"]}
            old.configuration = replace(
                initial,
                nodes=only_node,
                next_node_index=1,
                placement_nodes=("node-00",),
            )
            if is_restored:
                old.begin_recovery_epoch(1000)
            for days in range(1, 6):
                request = CommandRequest(bytes(days), 1, ChangeSettings(retention_days=days))
                await nodes[0].writer.update_configuration(request)
            assert await nodes[1].replica.synchronize_copy()
            await nodes[1].replica.run_operation(update_outdated_nodes(intact, ["node-00"]))
            assert old.configuration.retention_days == 99
            result = await nodes[0].writer.update_configuration(
                ChangeSettings(rebuild_after_seconds=5).apply_to
            )
            assert (result.retention_days, len(result.nodes)) == (99, 3)
            proposals = [node.replica.copy.acceptor.proposal for node in nodes]
            assert [each and each.version for each in proposals].count(result.version) >= 2

    asyncio.run(run_nodes())
