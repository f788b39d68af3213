"""Open bugs of the configuration. docs/known-issues.md lists them."""

import asyncio
import socket
from types import SimpleNamespace

import pytest
from fastapi import Request

from rokstad.configuration.model import Freshness, NodeInfo
from rokstad.node.control.removal import is_node_stopped
from rokstad.web.auth.sign_outs import SignOuts
from tests.support.configurations import build_configuration


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an earlier configuration applies after a rollback"
)
def test_nodes_do_not_answer_while_a_silent_node_may_hold_a_confirmed_change():
    # node-01 may have missed a change, and node-02 may have lost it with its disk.
    peers = {"node-01": Freshness.RECOVERED, "node-02": Freshness.UNCHECKED}
    assert build_configuration(3, 1).assess_freshness(peers) is Freshness.UNCHECKED


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a TCP reset on the route looks like a stopped node"
)
def test_removed_node_counts_as_running_if_only_the_probed_route_rejects_connections():
    with socket.create_server(("127.0.0.1", 0)) as server:
        node = NodeInfo("node-00", "127.0.0.2", server.getsockname()[1])
        assert not asyncio.run(is_node_stopped(node))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sign-out is recorded only for one client address"
)
def test_sessions_of_one_browser_share_a_sign_out_after_its_address_changes():
    sign_outs = SignOuts(SimpleNamespace(configuration=build_configuration(1, 1)))
    first, second = (
        sign_outs.create_session_id(
            Request({"type": "http", "headers": [], "client": (address, 1)}), "secret"
        )
        for address in ("192.0.2.1", "192.0.2.2")
    )
    assert first == second
