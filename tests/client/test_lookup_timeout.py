"""The client's failover from a node whose host name does not resolve in time."""

import socket
import threading

import pytest

from rokstad.client.failover import NodePool
from rokstad.errors import UnavailableError


def test_next_node_is_tried_while_a_lookup_is_outstanding(monkeypatch):
    hosts, has_second_lookup, results = [], threading.Event(), []

    def fail_lookup(host, *_arguments, **_options):
        hosts.append(host)
        if len(hosts) == 1:
            # Longer than the client's connect timeout.
            results.append(has_second_lookup.wait(120))
        elif host != hosts[0]:
            has_second_lookup.set()
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    monkeypatch.setattr(socket, "getaddrinfo", fail_lookup)
    pool = NodePool(["https://a.test", "https://b.test"], "token", None, retry_seconds=0)
    with pytest.raises(UnavailableError):
        list(pool.iterate_response("GET", "/", iter, timeout_seconds=1))
    assert has_second_lookup.is_set()
    assert False not in results


def test_a_lookup_that_timed_out_serves_a_later_attempt(monkeypatch):
    is_released, look_up = threading.Event(), socket.getaddrinfo
    hosts = []

    def delay_lookup(host, *arguments, **options):
        if host == "a.test":
            hosts.append(host)
            is_released.wait(120)
        return look_up("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", delay_lookup)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        pool = NodePool([f"https://a.test:{closed.getsockname()[1]}"], "token", None, 0)
        with pytest.raises(UnavailableError, match=r"lookup of 'a\.test' timed out"):
            list(pool.iterate_response("GET", "/", iter, timeout_seconds=1))
        is_released.set()
        with pytest.raises(UnavailableError, match="refused"):
            list(pool.iterate_response("GET", "/", iter, timeout_seconds=1))
    assert hosts == ["a.test"]
