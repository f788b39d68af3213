"""Concurrent and repeated changes of the configuration."""

import asyncio
import contextlib
import random
from itertools import pairwise

import pytest
import uvloop
from msgspec.structs import replace

from rokstad.admin.administrator import Administrator
from rokstad.configuration.model import Role, Token
from rokstad.configuration.node_changes import add_nodes
from rokstad.configuration.node_commands import CancelDrain, ChangeSettings, DrainNode
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.configuration.requests import MAX_OUTCOME_COUNT, CommandRequest
from rokstad.configuration.sensor_commands import AddSensors, RotateLinkKey
from rokstad.configuration.token_commands import CreateToken, RevokeToken
from rokstad.configuration.validation import validate_successor
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.node.control.configuration_writer import EXECUTE_COMMAND, MAX_CONFIGURATION_BYTES
from rokstad.protocol.inventory import SensorInfo
from tests.support.configuration_nodes import start_configuration_nodes
from tests.support.configurations import build_configuration, build_nodes, converge_placement

BASE = build_configuration(5, link_count=2)
CHANGE_COUNT = 16


def build_token_command(name):
    return CreateToken(f"hash-{name}", Token(name, Role.VIEWER))


def build_sensor_command(name):
    return AddSensors((SensorInfo(name, "dam", f"link-{name}", "strain"),), installation_id=1)


def build_document_edit(key, data=b""):
    return lambda base: replace(base, documents=base.documents | {key: data})


def open_session(directory):
    return contextlib.aclosing(ClusterSession(directory, PeerKind.ADMIN, timeout_seconds=120))


@pytest.mark.parametrize("is_new_link", [False, True])
def test_changes_that_queue_behind_another_commit_all_take_effect(tmp_path, is_new_link):
    async def commit_changes():
        lock = asyncio.Lock()
        async with (
            start_configuration_nodes(tmp_path, lock) as (node, *_),
            open_session(tmp_path) as session,
        ):
            writer = node.writer
            await writer.update_configuration(build_token_command("kari").apply_to)
            first = build_sensor_command("new") if is_new_link else RevokeToken("kari")
            async with asyncio.TaskGroup() as tasks, lock:
                tasks.create_task(writer.update_configuration(lambda base: base))
                await asyncio.sleep(0.01)
                for index, command in enumerate([first, ChangeSettings(retention_days=9)]):
                    request = CommandRequest(bytes([index]), 2, command)
                    tasks.create_task(
                        EXECUTE_COMMAND.send_request(session.transport, "node-00", request, 60)
                    )
                    while writer._queue.qsize() <= index:  # noqa: ASYNC110
                        await asyncio.sleep(0.01)
            return node.replica.copy.configuration

    final = uvloop.run(commit_changes())
    assert final.retention_days == 9
    assert ("hash-kari" in final.tokens) == ("link-new" in final.placements) == is_new_link


def lose_replies(session, rng):
    """Make a third of the session's commands fail, although the node receives them."""
    send_request, tasks = session.transport.send_request, []

    async def send_unreliably(peer, channel, payload, **options):
        request = send_request(peer, channel, payload, **options)
        if channel != EXECUTE_COMMAND.channel or rng.random() > 1 / 3:
            return await request
        tasks.append(asyncio.gather(request, return_exceptions=True))
        raise UnavailableError("the reply was lost")

    session.transport.send_request = send_unreliably


def draw_command(rng):
    name, node = rng.choice("ab"), f"node-{rng.randrange(3):02d}"
    return rng.choice(
        [
            build_token_command(name),
            RevokeToken(name),
            build_sensor_command(name),
            RotateLinkKey("link"),
            RotateLinkKey(f"link-{name}"),
            ChangeSettings(replica_count=rng.randint(1, 4)),
            rng.choice([DrainNode, CancelDrain])(node),
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_random_concurrent_changes_apply_once_if_confirmed_and_never_if_refused(tmp_path, seed):
    rng, confirmed, document_keys = random.Random(seed), [], set()

    async def execute_command(command):
        await asyncio.sleep(rng.random() / 5)
        async with open_session(tmp_path) as session:
            lose_replies(session, rng)
            with contextlib.suppress(InvalidInputError):
                await session.execute_command(command)
                confirmed.append(command)

    async def commit_local_edits(writer, key):
        await asyncio.sleep(rng.random() / 5)
        with contextlib.suppress(UnavailableError):
            await writer.update_configuration(build_document_edit(key))
            document_keys.add(key)
            await writer.update_configuration(lambda base: converge_placement(base)[:3][-1])

    async def commit_changes():
        # Without the lock, the nodes contend as they do when etcd has split or lost its data.
        lock = asyncio.Lock() if seed % 2 else contextlib.nullcontext()
        async with start_configuration_nodes(tmp_path, lock) as nodes:
            await asyncio.gather(
                *(execute_command(draw_command(rng)) for _ in range(CHANGE_COUNT)),
                *(commit_local_edits(rng.choice(nodes).writer, key) for key in "abcd"),
            )
            # Attempts whose replies were lost can still be queued.
            for node in nodes:
                with contextlib.suppress(UnavailableError):
                    await node.writer.update_configuration(lambda base: base)
            return await nodes[0].writer.update_configuration(lambda base: base)

    final = uvloop.run(commit_changes())
    assert final.documents.keys() >= document_keys
    assert final.placements.keys() == final.links.keys()
    for link in "link", "link-a", "link-b":
        assert final.link_key_versions.get(link, 0) == confirmed.count(RotateLinkKey(link))
    for name in "ab":
        token_count = confirmed.count(build_token_command(name)) - confirmed.count(
            RevokeToken(name)
        )
        assert (f"hash-{name}" in final.tokens) == token_count
        sensor_count = confirmed.count(build_sensor_command(name))
        assert len(final.links.get(f"link-{name}", ())) == sensor_count


def test_delayed_first_attempt_of_a_refused_command_has_no_effect(tmp_path):
    async def commit_changes():
        async with (
            start_configuration_nodes(tmp_path, asyncio.Lock()),
            open_session(tmp_path) as session,
        ):
            first_attempt = CommandRequest(b"id", 1, RevokeToken("kari"))
            retry = replace(first_attempt, is_retry=True)
            with pytest.raises(InvalidInputError, match="no token has the name 'kari'"):
                await EXECUTE_COMMAND.send_request(session.transport, "node-01", retry, 60)
            await session.execute_command(build_token_command("kari"))
            with pytest.raises(InvalidInputError, match="no token has the name 'kari'"):
                await EXECUTE_COMMAND.send_request(session.transport, "node-00", first_attempt, 60)
            assert "hash-kari" in (await session.fetch_configuration()).tokens

    uvloop.run(commit_changes())


def test_request_older_than_the_recorded_outcomes_is_not_applied_again():
    requests = [
        CommandRequest(index.to_bytes(2), 1 + index, ChangeSettings())
        for index in range(MAX_OUTCOME_COUNT + 2)
    ]
    configuration = BASE
    for request in requests[:-1]:
        generation = configuration.generation + 1
        configuration = replace(request.record_outcome(configuration), generation=generation)
    with pytest.raises(UnavailableError, match="unknown"):
        requests[0].find_outcome(configuration)
    assert requests[1].find_outcome(configuration).generation == 3
    assert requests[-1].find_outcome(configuration) is None


def test_invalid_edit_fails_alone(tmp_path):
    edits = [
        lambda base: replace(base, placements={}),
        build_document_edit("large", random.Random(0).randbytes(MAX_CONFIGURATION_BYTES)),
        build_document_edit("small"),
    ]

    async def commit_changes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (node, *_):
            commits = map(node.writer.update_configuration, edits)
            return await asyncio.gather(*commits, return_exceptions=True)

    unplaced, oversized, final = uvloop.run(commit_changes())
    assert "must have both sensors and a replica set" in str(unplaced)
    assert "must be at most" in str(oversized)
    assert (final.generation, list(final.user_documents)) == (2, ["small"])


def test_concurrent_additions_of_nodes_get_distinct_names(tmp_path):
    def add_node(zone):
        with Administrator(tmp_path) as administrator:
            return administrator.add_nodes(1, zones=[zone])[0]

    async def commit_changes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()):
            return await asyncio.gather(*(asyncio.to_thread(add_node, zone) for zone in "xy"))

    added = uvloop.run(commit_changes())
    assert [node.zone for node in added] == ["x", "y"]
    assert {node.name for node in added} == {"node-03", "node-04"}


def test_every_step_of_a_growing_cluster_is_valid():
    history = converge_placement(add_nodes(BASE, build_nodes(range(5, 10), state="joining")))
    assert len(history[-1].placement_nodes) == 10
    for base, edited in pairwise(history):
        validate_successor(base, edited)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"generation": 0}, "generation must stay 1"),
        ({"retention_days": 0}, "retention_days must be at least 1"),
        ({"replica_count": 6}, "5 nodes cannot hold 6"),
        ({"nodes": dict(list(BASE.nodes.items())[:3])}, "at most one voter"),
        ({"nodes": dict(list(BASE.nodes.items())[:4])}, "assigned to node-04"),
        ({"placement_targets": {"other": ()}}, "no replica set"),
        ({"placements": dict.fromkeys(BASE.links, ReplicaSet(("node-00",)))}, "higher version"),
        ({"links": BASE.links | {"link-0": BASE.links["link-0"][:-1]}}, "must keep its"),
        ({"links": BASE.links | {"link-0": BASE.links["link-0"][::-1]}}, "must keep sensor"),
    ],
)
def test_invalid_successor_is_refused(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_successor(BASE, replace(BASE, **fields))
