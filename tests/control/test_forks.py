"""A copy that outranks the cluster's configuration, but lacks one of its changes."""

import asyncio
import contextlib
import functools
import itertools

import pytest
from msgspec.structs import replace

from rokstad.configuration.ancestry import advance_generation, get_user_change, may_lack_user_change
from rokstad.configuration.forks import ForkOutcome, resolve_fork
from rokstad.configuration.local_copy import AcceptorState, ConfigurationCopy, CopyUpdate
from rokstad.configuration.model import Freshness, NodeInfo, format_node_name
from rokstad.configuration.node_commands import ChangeSettings
from rokstad.configuration.paxos import synchronize_copy, update_outdated_nodes
from rokstad.configuration.requests import CommandRequest
from rokstad.context.settings import load_settings
from rokstad.node.control.configuration_store import NodeConfigurationStore
from tests.support.configuration_nodes import start_configuration_nodes
from tests.support.configurations import build_configuration

PAST_NS, FUTURE_NS = 10, 1 << 62


def apply_user_changes(configuration, change_count, time_ns):
    for _ in range(change_count):
        configuration = advance_generation(configuration, time_ns, is_user_change=True)
    return configuration


def add_reports(operation, copy):
    """Run `operation`, and answer its rounds for `copy`, whose node has no transport."""
    reports = None
    with contextlib.suppress(StopIteration):
        while True:
            request = operation.send(reports)
            reports = dict((yield request))
            if copy.name in request.nodes:
                reports[copy.name] = copy.create_report(request.update, is_synced=True)


@pytest.mark.parametrize(
    ("time_ns", "epoch", "node_change", "is_restarted"),
    [
        (PAST_NS, 0, None, False),
        (FUTURE_NS, 5, None, False),
        (FUTURE_NS, 5, None, True),
        (PAST_NS, 0, "added", False),
        (PAST_NS, 0, "removed", False),
    ],
)
def test_abandoned_history_does_not_replace_the_change_of_a_majority(
    tmp_path, time_ns, epoch, node_change, is_restarted
):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (restored, *others):
            copy = restored.replica.copy
            fork = replace(copy.configuration, retention_days=99).advance_recovery_epoch(epoch)
            if node_change == "added":
                added = {"node-03": NodeInfo("node-03", "127.0.0.1", 1)}
                fork = replace(fork, nodes=fork.nodes | added, next_node_index=4)
            if node_change == "removed":
                fork = replace(
                    fork, nodes={name: fork.nodes[name] for name in sorted(fork.nodes)[:2]}
                )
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
            if node_change == "added":
                # The others may be two old disks of four nodes, so the silent node-03 decides.
                assert copy.configuration is fork
                assert not await restored.replica.synchronize_copy()
                for node in (restored, *others):
                    problem = node.replica.check_files()
                    assert "node-00 waits, since it lacks a change of node-01, node-02" in problem
                fourth = ConfigurationCopy("node-03", others[0].replica.copy.configuration)
                await restored.replica.run_operation(add_reports(synchronize_copy(copy), fourth))
                assert copy.configuration is not fork
            result = await restored.writer.update_configuration(
                ChangeSettings(rebuild_after_seconds=5).apply_to
            )
            assert (result.retention_days, len(result.nodes)) == (7, 3)
            assert files.load_configuration().retention_days == 7
            [path] = tmp_path.glob("node-00/data/superseded/*/configuration/configuration.bin")
            assert path.stat().st_size
            assert not any(node.replica.check_files() for node in (restored, *others))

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
# Upper case is recovered, and "-" does not answer. The first "a" decides.
@pytest.mark.parametrize(
    ("states", "b_node_count", "a_epoch", "is_b_later", "expected"),
    [
        ("aB-", 3, 1, False, ForkOutcome.DISCARD),
        ("abo", 3, 0, True, ForkOutcome.DISCARD),
        ("abo", 3, 0, False, ForkOutcome.KEEP),
        ("abo", 3, 1, True, ForkOutcome.KEEP),
        ("ab-", 3, 1, True, ForkOutcome.UNDECIDED),
        ("ao-", 3, 1, True, ForkOutcome.KEEP),
        ("BBa-", 2, 0, True, ForkOutcome.UNDECIDED),
        ("BBaa", 2, 0, True, ForkOutcome.KEEP),
        ("BB-aa", 3, 0, True, ForkOutcome.UNDECIDED),
        ("BBaa-", 3, 0, True, ForkOutcome.KEEP),
        ("BBBa-", 3, 0, True, ForkOutcome.DISCARD),
        ("BBa--", 2, 0, True, ForkOutcome.UNDECIDED),
        ("aaB", 3, 1, False, ForkOutcome.DISCARD),
        ("aAB", 3, 0, True, ForkOutcome.KEEP),
        ("aOO", 3, 0, True, ForkOutcome.KEEP),
        ("abbb", 3, 0, True, ForkOutcome.DISCARD),
        ("aaBB", 3, 0, True, ForkOutcome.KEEP),
        ("aBB--", 3, 0, True, ForkOutcome.UNDECIDED),
        ("aB--", 3, 0, True, ForkOutcome.UNDECIDED),
        ("aBBaa", 3, 0, True, ForkOutcome.KEEP),
        ("aB-", 1, 0, True, ForkOutcome.KEEP),
        ("aaab-", 5, 1, True, ForkOutcome.KEEP),
        ("aaab-", 5, 0, False, ForkOutcome.KEEP),
        ("aaaab--", 7, 1, False, ForkOutcome.KEEP),
        ("aaob-", 5, 0, False, ForkOutcome.UNDECIDED),
        ("aaaB-", 5, 0, False, ForkOutcome.UNDECIDED),
        ("aaaBB", 5, 0, False, ForkOutcome.DISCARD),
        ("aBB--", 5, 0, False, ForkOutcome.DISCARD),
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
    configurations = build_fork(len(states), b_node_count, a_epoch, is_b_later)
    assert resolve_states(configurations, states) is expected


@pytest.mark.parametrize("node_count", range(2, 8))
@pytest.mark.parametrize("is_b_later", [False, True])
def test_no_answer_of_a_silent_node_changes_an_outcome(node_count, is_b_later):
    for b_node_count in range(1, node_count + 1):
        configurations = build_fork(node_count, b_node_count, 0, is_b_later)
        resolve = functools.cache(functools.partial(resolve_states, configurations))
        # The nodes that both histories list are interchangeable, and so are the added ones.
        for shared, added in itertools.product(
            itertools.combinations_with_replacement("-abBo", b_node_count),
            itertools.combinations_with_replacement("-ao", node_count - b_node_count),
        ):
            states = "".join(shared + added)
            if "a" not in states:
                continue
            if "b" not in states.lower():
                assert resolve(states) is ForkOutcome.KEEP, states
            elif resolve(states) is not ForkOutcome.UNDECIDED:
                # One answer suffices, since the resulting states are checked too.
                for index in (index for index, state in enumerate(states) if state == "-"):
                    for answer in "abBo" if index < b_node_count else "ao":
                        later = states[:index] + answer + states[index + 1 :]
                        assert resolve(later) is resolve(states), (states, later, b_node_count)


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        ("aBB", ForkOutcome.DISCARD),
        pytest.param(
            *("aaB", ForkOutcome.DISCARD),
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="N41: two late disks wait, since they may be the intact majority",
            ),
        ),
        pytest.param(
            *("aab", ForkOutcome.KEEP),
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="N64: the intact majority waits, since it may be two late disks",
            ),
        ),
        ("aaa", ForkOutcome.KEEP),
    ],
)
def test_outcome_of_a_fork_after_two_of_five_nodes_were_removed(states, expected):
    configurations = build_fork(3, 5, 0, is_b_later=True)
    configurations["a"] = replace(configurations["a"], next_node_index=5)
    assert resolve_states(configurations, states) is expected


def test_majority_includes_a_node_that_lacks_only_an_automatic_generation():
    configurations = build_fork(5, 5, 1, is_b_later=False)
    configurations["c"] = configurations["a"]
    configurations["a"] = advance_generation(configurations["c"], 400, is_user_change=False)
    assert resolve_states(configurations, "aacb-") is ForkOutcome.KEEP


def test_majority_excludes_a_node_that_outranks_the_rival_with_another_change():
    configurations = build_fork(5, 5, 1, is_b_later=False)
    configurations["c"] = configurations["a"]
    configurations["a"] = apply_user_changes(configurations["c"], 1, 400)
    assert resolve_states(configurations, "aacb-") is ForkOutcome.UNDECIDED


def test_majority_excludes_a_node_that_has_the_change_but_would_adopt_the_rival():
    configurations = build_fork(5, 5, 0, is_b_later=False)
    configurations["c"] = apply_user_changes(configurations["o"], 1, 200)
    for name, base, generation_count in ("a", "c", 4), ("b", "b", 2):
        configurations[name] = configurations[base]
        for _ in range(generation_count):
            configurations[name] = advance_generation(configurations[name], 400)
    assert resolve_states(configurations, "aaab-") is ForkOutcome.KEEP
    assert resolve_states(configurations, "aacb-") is ForkOutcome.UNDECIDED


@pytest.mark.parametrize("node_count", [4, 5])
@pytest.mark.parametrize("states", ["aab", "aaB", "aB-"])
def test_disk_from_before_a_removal_does_not_replace_the_intact_majority(node_count, states):
    configurations = build_fork(3, node_count, 0, is_b_later=True)
    configurations["a"] = replace(configurations["a"], next_node_index=node_count)
    assert resolve_states(configurations, states) is not ForkOutcome.DISCARD


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N41: the late disk asks no node that it has removed"
)
def test_late_disk_of_a_shrunk_cluster_does_not_recover_without_the_restored_nodes(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (late, *others):
            copy = late.replica.copy
            initial = copy.configuration
            for node in others:
                node.replica.copy.configuration = apply_user_changes(initial, 1, FUTURE_NS)
            shrunk = replace(initial, nodes={copy.name: initial.nodes[copy.name]})
            copy.configuration = apply_user_changes(shrunk, 5, PAST_NS)
            copy.freshness = Freshness.UNCHECKED
            assert not await late.replica.synchronize_copy()

    asyncio.run(run_nodes())


def test_ancestor_of_an_earlier_release_with_a_fast_clock_does_not_wait_for_a_dead_node():
    ancestor = replace(build_configuration(3, 1), updated_at_ns=FUTURE_NS)
    successor = replace(ancestor, generation=ancestor.generation + 1, updated_at_ns=PAST_NS)
    assert may_lack_user_change(successor, get_user_change(ancestor))
    assert resolve_states({"a": successor, "b": ancestor}, "ab-") is ForkOutcome.KEEP


def build_fork(node_count, b_node_count, a_epoch, is_b_later):
    higher = build_configuration(node_count, 1).advance_recovery_epoch(a_epoch)
    ancestor = build_configuration(b_node_count, 1)
    return {
        "a": apply_user_changes(higher, 5, 200),
        "b": apply_user_changes(ancestor, 1, 300 if is_b_later else 100),
        "o": ancestor,
    }


def resolve_states(configurations, states):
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
    return resolve_fork(copies[states.replace("-", "").index("a")], reports)
