"""Removals that wait for other nodes, and removed nodes that may still run."""

import asyncio
import re
import shutil
import socket
import subprocess
import sys
from types import SimpleNamespace

import pytest

from rokstad.admin.administrator import Administrator
from rokstad.cli import cluster_nodes
from rokstad.configuration.drain_delays import describe_drain_delay
from rokstad.configuration.model import Freshness, Role, Token
from rokstad.configuration.node_changes import add_nodes, count_assignments, drain_node
from rokstad.configuration.node_commands import ConfirmNodeStopped, DrainNode, RemoveNode
from rokstad.configuration.revocations import confirm_revocations, list_unstopped_nodes
from rokstad.configuration.token_commands import CreateToken, RevokeToken
from rokstad.errors import InvalidInputError
from rokstad.node.replica_waits import find_replica_waits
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


FIREWALL_SCRIPT = """
import asyncio, socket, subprocess
from rokstad.configuration.model import NodeInfo
from rokstad.node.control.removal import is_node_stopped

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
chain = "chain input { type filter hook input priority 0; tcp dport 7001 reject; }"
subprocess.run(["nft", f"table inet test {{ {chain}; }}"], check=True)
with socket.create_server(("127.0.0.1", 7001)):
    for port in (7001, 7002):
        print(asyncio.run(is_node_stopped(NodeInfo("node-00", "127.0.0.1", port))))
"""


def test_node_behind_a_rejecting_firewall_does_not_count_as_stopped():
    unshare = ["unshare", "--map-root-user", "--net"]
    if (
        not all(map(shutil.which, ["unshare", "ip", "nft"]))
        or subprocess.run([*unshare, "nft", "add", "table", "inet", "test"]).returncode
    ):
        pytest.skip("needs nft in a private network namespace")
    output = subprocess.check_output([*unshare, sys.executable, "-c", FIREWALL_SCRIPT], text=True)
    assert output.split() == ["False", "True"]


def test_remedy_of_the_replica_wait_alarm_is_accepted_with_as_many_nodes_as_replicas():
    [alarm_condition] = find_replica_waits(SimpleNamespace(second=100, blocked_since=0))
    configuration = build_configuration(3, 1)
    successors = build_nodes(range(3, 4), state="joining", predecessor="node-02")
    bases = {"remove-node": configuration, "replace-node": add_nodes(configuration, successors)}
    command = DrainNode("node-02", is_removal=True, abandons_disk=True)
    with pytest.raises(InvalidInputError):
        command.apply_to(bases["remove-node"])
    names = re.findall(r"\b\w+-node\b", alarm_condition.message)
    assert names
    for name in names:
        assert command.apply_to(bases[name]).abandoned_nodes == {"node-02"}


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
