"""Removals that wait for other nodes, and removed nodes that may still run."""

import asyncio
import socket

import pytest

from rokstad.cli import cluster_nodes
from rokstad.configuration.drain_delays import describe_drain_delay
from rokstad.configuration.model import Freshness, Role, Token
from rokstad.configuration.node_changes import add_nodes, count_assignments, drain_node
from rokstad.configuration.node_commands import ConfirmNodeStopped, DrainNode, RemoveNode
from rokstad.configuration.revocations import confirm_revocations, list_unstopped_nodes
from rokstad.configuration.token_commands import CreateToken, RevokeToken
from rokstad.server.admin.administrator import Administrator
from tests.support.configuration_nodes import start_configuration_nodes
from tests.support.configurations import build_configuration, build_nodes, converge_placement

CREATE = CreateToken("hash", Token("kari", Role.VIEWER))
REVOKE, REMOVE = RevokeToken("kari"), RemoveNode("node-03", ())


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ((CREATE, REVOKE, REMOVE), [("node-03",)]),
        ((CREATE, REMOVE, REVOKE), [("node-03",)]),
        ((REMOVE, CREATE, REVOKE), []),
        ((CREATE, REVOKE, REMOVE, ConfirmNodeStopped("node-03")), []),
    ],
)
def test_revocation_stays_incomplete_while_a_removed_node_may_accept_the_token(commands, expected):
    configuration = converge_placement(drain_node(build_configuration(4, 1), "node-03"))[-1]
    for command in (CreateToken("admin", Token("admin", Role.ADMIN)), *commands):
        configuration = command.apply_to(configuration)
    confirmed = confirm_revocations(configuration, 2, configuration.voters)
    assert [each.unconfirmed_nodes for each in confirmed.incomplete_revocations] == expected


def test_removed_node_is_told_to_exit_and_counts_as_running_until_its_port_closes(tmp_path):
    def stop_node():
        with Administrator(tmp_path, timeout_seconds=0) as administrator:
            return administrator.stop_removed_node("node-02")

    def remove_node(base):
        drained = converge_placement(drain_node(base, "node-02"))[-1]
        return RemoveNode("node-02", ()).apply_to(drained)

    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (first, _, removed):
            node = first.replica.copy.configuration.nodes["node-02"]
            removed.transport.removed_nodes = {"node-00", "node-01"}
            await first.writer.update_configuration(remove_node)
            with socket.create_server((node.host, node.api_port)):
                assert not await asyncio.to_thread(stop_node)
            assert removed.transport.is_removed
            assert await asyncio.to_thread(stop_node)
            assert not list_unstopped_nodes(first.replica.copy.configuration)

    asyncio.run(run_nodes())


def test_replaced_node_loses_its_etcd_member_while_another_dead_node_has_expired():
    successors = build_nodes(range(5, 6), state="joining", predecessor="node-03")
    configuration = add_nodes(build_configuration(5, 1), successors)
    converged = converge_placement(configuration, ["node-03", "node-04"])[-1]
    assert count_assignments(converged, "node-03") == 0


def test_stalled_drain_names_the_nodes_for_which_it_waits():
    def describe_delay(node_count, silent_count):
        configuration = build_configuration(node_count, 1)
        name, *others = configuration.placements["link-0"].members
        configuration = DrainNode(name, True, True).apply_to(configuration)
        reachable = configuration.voters.difference([name, *others][:silent_count])
        return others[0], describe_drain_delay(configuration, name, reachable)

    assert describe_delay(6, 0)[1] is None
    other, remedy = describe_delay(6, 2)
    assert f"from {other}, which" in remedy and "replace-node" in remedy
    other, remedy = describe_delay(4, 2)
    assert other in remedy and "no majority" in remedy and "--force" not in remedy


def test_drain_can_be_cancelled_by_force(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (first, restarted, dead):
            await first.writer.update_configuration(DrainNode("node-00").apply_to)
            dead.transport.close()
            restarted.replica.copy.freshness = Freshness.CURRENT
            await asyncio.to_thread(
                cluster_nodes.drain_node, tmp_path, "node-00", cancel=True, force=True
            )
            assert first.replica.copy.configuration.nodes["node-00"].state == "active"

    asyncio.run(run_nodes())
