"""A revocation applies whichever configuration prevails."""

import asyncio
from types import SimpleNamespace

import pytest
from fastapi import Request
from msgspec.structs import replace

from rokstad.configuration.ancestry import advance_generation
from rokstad.configuration.local_copy import CopyUpdate
from rokstad.configuration.model import Freshness, NodeInfo, Role, Token
from rokstad.configuration.paxos import update_outdated_nodes
from rokstad.configuration.revoked_tokens import compute_token_digest, list_revoked_digests
from rokstad.configuration.token_commands import CreateToken, RevokeToken
from rokstad.errors import InvalidInputError
from rokstad.node.control import revoked_token_store
from rokstad.node.control.revoked_token_store import RevokedTokenStore
from rokstad.web.api.tokens import _apply_command
from rokstad.web.auth.authentication import _build_refusal
from tests.support.cluster import wait_until
from tests.support.configuration_nodes import start_configuration_nodes
from tests.support.configurations import build_configuration

KARI, OLA, VALID = (Token(name, Role.VIEWER, 100) for name in ("kari", "ola", "valid"))
ROOT = Token("root", Role.ADMIN, 100)


def apply_commands(configuration, time_ns, *commands):
    for command in commands:
        edited = command.apply_to(configuration)
        configuration = advance_generation(edited, time_ns, is_user_change=True)
    return configuration


def create_tokens(configuration, *tokens):
    return apply_commands(configuration, 100, *(CreateToken(each.name, each) for each in tokens))


async def adopt_configuration(replica, configuration, freshness):
    await replica.apply_update(CopyUpdate(configuration=configuration), replica.copy.name)
    replica.copy.freshness = freshness


def list_refused_names(replica, *tokens):
    return [token.name for token in tokens if replica.is_token_revoked(token)]


def test_both_sides_of_an_undecided_fork_refuse_the_tokens_that_either_has_revoked(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as nodes:
            old, *intact = (node.replica for node in nodes)
            [admin] = old.copy.configuration.tokens.values()
            shared = replace(
                create_tokens(old.copy.configuration, KARI, OLA, VALID), next_node_index=4
            )
            removed = {"node-03": NodeInfo("node-03", "127.0.0.1", 1)}
            larger = replace(shared, nodes=shared.nodes | removed)
            larger = apply_commands(larger, 300, RevokeToken("ola"))
            await adopt_configuration(old, larger, Freshness.RECOVERED)
            commands = RevokeToken("kari"), CreateToken("root", ROOT), RevokeToken("admin")
            shrunk = apply_commands(shared, 200, *commands)
            for replica in intact:
                await adopt_configuration(replica, shrunk, Freshness.UNCHECKED)
            for replica in (*intact, *intact):
                assert not await replica.synchronize_copy()
            for replica in (old, *intact):
                assert replica.check_fork()
                refused = list_refused_names(replica, KARI, OLA, VALID, ROOT, admin)
                assert refused == ["kari", "ola", "admin"]
            request = Request({"type": "http", "path": "/api/v1/cluster"})
            assert b"choose one side" in _build_refusal(request, old.check_fork()).body

    asyncio.run(run_nodes())


def test_last_admin_token_is_refused_after_a_late_disk_has_undone_its_replacement(tmp_path):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as (node, *_):
            initial = node.replica.copy.configuration
            [admin] = initial.tokens.values()
            revoked = apply_commands(initial, 300, CreateToken("root", ROOT), RevokeToken("admin"))
            for configuration in revoked, replace(initial, next_node_index=4):
                await adopt_configuration(node.replica, configuration, Freshness.RECOVERED)
            assert node.replica.is_token_revoked(admin)
            assert "create-admin-token" in node.replica.check_files()

    asyncio.run(run_nodes())


@pytest.mark.parametrize("is_admin_replaced", [False, True])
def test_revocation_outlives_the_configuration_that_a_late_disk_replaces(
    tmp_path, is_admin_replaced
):
    async def run_nodes():
        async with start_configuration_nodes(tmp_path, asyncio.Lock()) as nodes:
            restored, *late = (node.replica for node in nodes)
            [admin] = restored.copy.configuration.tokens.values()
            shared = create_tokens(restored.copy.configuration, KARI, VALID)
            commands = [CreateToken("root", ROOT), RevokeToken("admin")] * is_admin_replaced
            revoked = apply_commands(shared, 300, RevokeToken("kari"), *commands)
            await adopt_configuration(restored, revoked, Freshness.RECOVERED)
            later = apply_commands(replace(shared, next_node_index=4), 200, CreateToken("ola", OLA))
            for replica in late:
                await adopt_configuration(replica, later, Freshness.RECOVERED)
            for replica in late:
                await replica.run_operation(update_outdated_nodes(replica.copy, later.nodes))
            for replica in (restored, *late):
                assert replica.copy.configuration.version == later.version
                expected_names = ["kari"] + ["admin"] * is_admin_replaced
                assert list_refused_names(replica, KARI, OLA, VALID, admin) == expected_names
                assert ("revoked admin token" in str(replica.check_files())) == is_admin_replaced
            await adopt_configuration(restored, create_tokens(later, ROOT), Freshness.RECOVERED)
            assert restored.is_token_revoked(admin) == is_admin_replaced
            await asyncio.gather(*(node.replica._revoked_tokens._save_task for node in nodes))

    asyncio.run(run_nodes())
    for name in ("node-00", "node-01", "node-02"):
        store = RevokedTokenStore(tmp_path / name / "data", frozenset())
        assert compute_token_digest(KARI) in store.digests


@pytest.mark.parametrize("is_deleted", [False, True])
def test_running_store_repairs_its_file(tmp_path, monkeypatch, is_deleted):
    monkeypatch.setattr(revoked_token_store, "_VERIFICATION_INTERVAL_SECONDS", 0.01)
    digests = frozenset({compute_token_digest(KARI)})
    revoked_token_store.add_revoked_tokens(tmp_path, digests)
    path = tmp_path / revoked_token_store.REVOKED_TOKENS_NAME

    async def run_store():
        task = asyncio.create_task(RevokedTokenStore(tmp_path, frozenset()).maintain_file())
        if is_deleted:
            path.unlink()
        else:
            path.write_bytes(path.read_bytes()[:-3] + b"xyz")
        await asyncio.to_thread(
            wait_until, lambda: revoked_token_store.read_revoked_tokens(tmp_path, []) == digests, 30
        )
        task.cancel()

    asyncio.run(run_store())


def test_token_that_is_created_again_in_the_same_second_is_not_revoked():
    configuration, digests = create_tokens(build_configuration(1, 1), ROOT, KARI), set()
    for _ in range(3):
        configuration = apply_commands(configuration, 100, RevokeToken("kari"))
        digests |= list_revoked_digests(configuration)
        configuration = create_tokens(configuration, KARI)
        assert compute_token_digest(configuration.tokens["kari"]) not in digests


def test_token_revoked_in_another_history_frees_its_name_and_counts_as_no_admin():
    leaked = Token("leaked", Role.ADMIN, 100)
    base = create_tokens(replace(build_configuration(1, 1), tokens={}), ROOT, leaked, KARI)
    context = SimpleNamespace(is_token_revoked=lambda token: token in (leaked, KARI))
    with pytest.raises(InvalidInputError, match="last admin token"):
        _apply_command(context, RevokeToken("root"), base)
    assert _apply_command(context, RevokeToken("kari"), base).tokens.keys() == {"root", "leaked"}
    created = _apply_command(context, CreateToken("new", replace(KARI, created_at=200)), base)
    assert created.tokens.keys() == {"root", "leaked", "new"}
