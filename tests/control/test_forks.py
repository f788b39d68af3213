"""A copy that outranks the cluster's configuration, but lacks one of its changes."""

import asyncio

import pytest
from msgspec.structs import replace

from rokstad.configuration.ancestry import advance_generation
from rokstad.configuration.forks import ForkOutcome, resolve_fork
from rokstad.configuration.local_copy import AcceptorState, ConfigurationCopy, CopyUpdate
from rokstad.configuration.model import Freshness, NodeInfo, format_node_name
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.configuration.paxos import update_outdated_nodes
from rokstad.configuration.requests import CommandRequest
from rokstad.server.control.configuration_store import NodeConfigurationStore
from rokstad.server.settings import load_settings
from tests.support.configuration_nodes import start_configuration_nodes
from tests.support.configurations import build_configuration

PAST_NS, FUTURE_NS = 10, 1 << 62


def apply_user_changes(configuration, change_count, time_ns):
    for _ in range(change_count):
        configuration = advance_generation(configuration, time_ns, is_user_change=True)
    return configuration


@pytest.mark.parametrize(
    ("time_ns", "epoch", "has_added_node", "is_restarted"),
    [
        (PAST_NS, 0, False, False),
        (FUTURE_NS, 5, False, False),
        (FUTURE_NS, 5, False, True),
        (PAST_NS, 0, True, False),
    ],
)
def test_abandoned_history_does_not_replace_the_change_of_a_majority(
    tmp_path, time_ns, epoch, has_added_node, is_restarted
):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (restored, *others):
            copy = restored.replica.copy
            fork = replace(copy.configuration, retention_days=99).advance_recovery_epoch(epoch)
            if has_added_node:
                added = {"node-03": NodeInfo("node-03", "127.0.0.1", 1)}
                fork = replace(fork, nodes=fork.nodes | added, next_node_index=4)
            fork = apply_user_changes(fork, 5, time_ns)
            request = CommandRequest(b"id", 1, ChangeSettings(retention_days=7))
            await others[0].writer.update_configuration(request)
            for node in (restored, *others):
                assert await node.replica.synchronize_copy()
            files = NodeConfigurationStore(load_settings(tmp_path / "node-00"))
            files._provisioned.save_configuration(fork)
            copy.configuration, copy.freshness = fork, Freshness.UNCHECKED
            copy.acceptor = AcceptorState((50, 1), (50, 1), fork)
            copy.begin_recovery_epoch(1000)
            await restored.replica.run_operation(update_outdated_nodes(copy, fork.nodes))
            for node in others:
                if is_restarted:
                    node.replica.copy.freshness = Freshness.UNCHECKED
                assert await node.replica.read_barrier.confirm_configuration(60)
                assert node.replica.copy.configuration.retention_days == 7
            assert not await restored.replica.synchronize_copy()
            assert copy.freshness is Freshness.UNCHECKED
            result = await restored.writer.update_configuration(
                ChangeSettings(rebuild_after_seconds=5).apply_to
            )
            assert (result.retention_days, len(result.nodes)) == (7, 3)
            assert files.load_configuration().retention_days == 7
            [path] = tmp_path.glob("node-00/data/superseded/*/configuration/configuration.bin")
            assert path.stat().st_size

    asyncio.run(run_nodes())


def test_running_node_that_missed_the_change_does_not_impose_a_restored_copy(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as nodes:
            restored, holder, lagging = (node.replica for node in nodes)
            initial = restored.copy.configuration
            holder.copy.configuration = changed = apply_user_changes(initial, 1, PAST_NS)
            restored.copy.configuration = apply_user_changes(initial, 5, FUTURE_NS)
            restored.copy.freshness = Freshness.UNCHECKED
            await restored.run_operation(update_outdated_nodes(restored.copy, ["node-02"]))
            assert lagging.copy.configuration.generation == initial.generation + 5
            await lagging.run_operation(update_outdated_nodes(lagging.copy, ["node-01"]))
            for replica in (lagging, restored, holder):
                await replica.synchronize_copy()
                assert replica.copy.configuration.version == changed.version

    asyncio.run(run_nodes())


def test_node_does_not_exit_for_a_removal_that_only_an_unchecked_copy_has(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (restored, _, removed):
            restored.transport.removed_nodes = {"node-02"}
            for freshness in (Freshness.UNCHECKED, Freshness.CURRENT):
                restored.replica.copy.freshness = freshness
                await removed.replica.run_operation(
                    update_outdated_nodes(removed.replica.copy, ["node-00"])
                )
                assert removed.transport.is_removed == (freshness is Freshness.CURRENT)

    asyncio.run(run_nodes())


def test_restarted_majority_replaces_a_running_smaller_cluster_with_a_later_ballot(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (restored, *others):
            copy = restored.replica.copy
            initial = copy.configuration
            smaller = replace(initial, nodes={copy.name: initial.nodes[copy.name]})
            smaller = replace(smaller, next_node_index=1).advance_recovery_epoch(1000)
            copy.configuration = apply_user_changes(smaller, 5, FUTURE_NS)
            copy.begin_recovery_epoch(1000)
            others[1].transport.close()
            intact = others[0].replica
            intact.copy.freshness = Freshness.UNCHECKED
            assert await intact.read_barrier.confirm_configuration(60)
            await intact.run_operation(update_outdated_nodes(intact.copy, [copy.name]))
            assert copy.configuration.version == initial.version

    asyncio.run(run_nodes())


# A state for each node. "a" has the higher version, "b" the other history, and "o" their ancestor.
# Upper case is recovered, and "-" does not answer. The first node decides.
@pytest.mark.parametrize(
    ("states", "b_node_count", "a_epoch", "is_b_later", "expected"),
    [
        ("aB-", 3, 1, False, ForkOutcome.DISCARD),
        ("abo", 3, 0, True, ForkOutcome.DISCARD),
        ("abo", 3, 0, False, ForkOutcome.KEEP),
        ("ab-", 3, 1, True, ForkOutcome.KEEP),
        ("aaB", 3, 1, False, ForkOutcome.DISCARD),
        ("aAB", 3, 0, True, ForkOutcome.KEEP),
        ("aOO", 3, 0, True, ForkOutcome.KEEP),
        ("abbb", 3, 0, True, ForkOutcome.DISCARD),
        ("aaBB", 3, 0, True, ForkOutcome.KEEP),
        ("aBB--", 3, 0, True, ForkOutcome.UNDECIDED),
        ("aB--", 3, 0, True, ForkOutcome.UNDECIDED),
        ("aBBaa", 3, 0, True, ForkOutcome.KEEP),
        ("aB-", 1, 0, True, ForkOutcome.KEEP),
        pytest.param(
            *("aB", 1, 0, True, ForkOutcome.DISCARD),
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="N41: the restored nodes may be a minority of a later set of nodes",
            ),
        ),
    ],
)
def test_outcome_of_a_fork(states, b_node_count, a_epoch, is_b_later, expected):
    higher = build_configuration(len(states), 1).advance_recovery_epoch(a_epoch)
    ancestor = build_configuration(b_node_count, 1)
    configurations = {
        "a": apply_user_changes(higher, 5, 200),
        "b": apply_user_changes(ancestor, 1, 300 if is_b_later else 100),
        "o": ancestor,
    }
    copies = [
        ConfigurationCopy(
            format_node_name(index),
            configurations[state.lower()],
            freshness=Freshness.RECOVERED if state.isupper() else Freshness.UNCHECKED,
        )
        for index, state in enumerate(states)
        if state != "-"
    ]
    reports = {copy.name: copy.create_report(CopyUpdate(), is_synced=True) for copy in copies}
    assert resolve_fork(copies[0], reports) is expected
