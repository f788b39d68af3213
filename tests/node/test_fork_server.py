"""The replacement of a fork server that runs, but starts no worker."""

import os
import signal
import sys
import time
from contextlib import closing

import pytest

from rokstad.ownership import fork_server
from rokstad.processes import start_process

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")

REPLACEMENT = """
import socket, sys
from rokstad.ownership.fork_server import serve_requests
serve_requests(socket.socket(fileno=int(sys.argv[1])), lambda end, _: end.send(b"replacement"))
"""


def start_server():
    return closing(
        fork_server.ForkServer(
            lambda connection, _: connection.send(b"%d" % os.getppid()),
            lambda descriptor: start_process(
                [sys.executable, "-c", REPLACEMENT, str(descriptor)], descriptors=(descriptor,)
            ),
        )
    )


def run_worker(server):
    with server.start_worker(0) as connection:
        connection.settimeout(60)
        return connection.recv(100)


def test_paused_server_is_replaced():
    with start_server() as server:
        process_id = int(run_worker(server))
        assert int(run_worker(server)) == process_id
        os.kill(process_id, signal.SIGSTOP)
        os.waitid(os.P_PID, process_id, os.WSTOPPED | os.WNOWAIT)
        assert run_worker(server) == b"replacement"


def test_server_that_does_not_reply_is_replaced(monkeypatch):
    monkeypatch.setattr(fork_server, "serve_requests", lambda *_: time.sleep(600))
    monkeypatch.setattr(fork_server, "_REPLY_TIMEOUT_SECONDS", 0.5, raising=False)
    with start_server() as server, server.start_worker(0):
        time.sleep(0.6)
        assert run_worker(server) == b"replacement"
