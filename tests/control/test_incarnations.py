"""Who follows, refuses and stops for an incarnation, on real sockets and files."""

import asyncio
from contextlib import aclosing

import pytest
from msgspec.structs import replace

from rokstad.configuration.incarnations import Recovery
from rokstad.configuration.lineage import advance_generation
from rokstad.configuration.local_copy import AcceptorState, DiskState
from rokstad.configuration.model import Incarnation, NodeInfo
from rokstad.configuration.paxos import update_outdated_nodes
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from tests.support.configuration_nodes import start_configuration_nodes

FUTURE_NUMBER = 1 << 35


def open_session(directory, kind, number=None):
    if number:
        content = f'{{"format_version": 1, "incarnation": [{number}, 1]}}'
        (directory / kind / "incarnation.json").write_text(content)
    return aclosing(ClusterSession(directory, kind, timeout_seconds=0))


@pytest.mark.parametrize(
    ("kind", "expected"),
    [(PeerKind.GATEWAY, DiskState.MEMBER), (PeerKind.ADMIN, DiskState.SUPERSEDED)],
)
def test_only_the_administrator_stops_nodes_for_a_later_incarnation(tmp_path, kind, expected):
    async def run_nodes():
        async with (
            start_configuration_nodes(tmp_path, asyncio.Lock()) as nodes,
            open_session(tmp_path, kind, FUTURE_NUMBER) as session,
        ):
            with pytest.raises(UnavailableError):
                await session.fetch_configuration()
            assert {node.replica.copy.disk_state for node in nodes} == {expected}

    asyncio.run(run_nodes())


def test_incarnation_exceeds_one_that_only_a_gateway_remembers(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (node, *_):
            async with open_session(tmp_path, PeerKind.GATEWAY, FUTURE_NUMBER) as session:
                with pytest.raises(UnavailableError):
                    await session.fetch_configuration()
                assert "is refused by a gateway" in node.recovery.check_history()
                first = await node.recovery.begin_incarnation(Recovery())
                assert first.incarnation.number == FUTURE_NUMBER + 1
                while session.transport.hello.incarnation != first.incarnation:  # noqa: ASYNC110
                    await asyncio.sleep(0.01)
                assert (await session.fetch_configuration()).version == first.version
            async with open_session(tmp_path, PeerKind.GATEWAY) as restarted:
                assert restarted.transport.hello.incarnation == first.incarnation

    asyncio.run(run_nodes())


def test_damaged_incarnation_file_is_refused_with_its_remedy(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()):
            with pytest.raises(InvalidInputError, match=r"incarnation\.json.*delete it"):
                open_session(tmp_path, PeerKind.GATEWAY, "text")

    asyncio.run(run_nodes())


@pytest.mark.parametrize("has_earlier_nodes", [False, True])
@pytest.mark.parametrize("change_count", [1, 2, 5])
def test_diverged_copies_neither_merge_nor_vote(tmp_path, change_count, has_earlier_nodes):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (diverged, *others):
            copy = diverged.replica.copy
            branch = replace(copy.configuration, retention_days=99)
            for time_ns in range(change_count):
                branch = advance_generation(branch, time_ns)
            for days in (1, 2):
                await others[0].writer.update_configuration(
                    lambda base, days=days: replace(base, retention_days=days)
                )
            if has_earlier_nodes:
                joined = {"node-03": NodeInfo("node-03", "127.0.0.1", 1)}
                await others[0].writer.update_configuration(
                    lambda base: replace(base, nodes=base.nodes | joined, next_node_index=4)
                )
            for node in (diverged, *others):
                assert await node.replica.synchronize_copy()
            copy.configuration, copy.acceptor = branch, AcceptorState()
            for node in (*others, diverged, *others):
                operation = update_outdated_nodes(node.replica.copy, branch.nodes)
                await node.replica.run_operation(operation)
            assert copy.configuration is branch and branch.incarnation == Incarnation()
            assert not await diverged.replica.read_barrier.confirm_configuration(60)
            assert (copy.disk_state is DiskState.SUPERSEDED) == has_earlier_nodes
            for node in others:
                assert node.replica.copy.configuration.retention_days == 2
                assert "has another history than node-00" in node.recovery.check_history()

    asyncio.run(run_nodes())
