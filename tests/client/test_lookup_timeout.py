"""The client's failover from a node whose host name does not resolve in time."""

import socket
import threading

import pytest

from rokstad.client.failover import NodePool
from rokstad.errors import UnavailableError


@pytest.mark.xfail(strict=True, reason="N200: the client waits for a lookup without a timeout")
def test_next_node_is_tried_while_a_lookup_is_outstanding(monkeypatch):
    hosts, has_second_lookup, results = [], threading.Event(), []

    def fail_lookup(host, *_arguments, **_options):
        hosts.append(host)
        if len(hosts) == 1:
            # Longer than the client's connect timeout.
            results.append(has_second_lookup.wait(5))
        elif host != hosts[0]:
            has_second_lookup.set()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    monkeypatch.setattr(socket, "getaddrinfo", fail_lookup)
    pool = NodePool(["https://a.test", "https://b.test"], "token", None, retry_seconds=0)
    with pytest.raises(UnavailableError):
        list(pool.iterate_response("GET", "/", iter, timeout_seconds=1))
    assert False not in results
