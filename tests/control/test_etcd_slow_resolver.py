"""An etcd member that joins a peer by name, with a mock name server in private namespaces."""

import asyncio
import contextlib
import shutil
import socket
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from rokstad.context.settings import load_settings
from rokstad.net.session import read_addresses
from rokstad.node.etcd.binary import find_etcd
from rokstad.node.etcd.process import EtcdProcess, get_peer_url
from tests.control.test_transport import create_directory

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]


def answer_queries(server, delay_seconds):
    """Resolve every name to 127.0.0.1."""
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4\x7f\0\0\1" * (question[-4:-2] == b"\0\1")
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([bool(answer)]) + bytes(4)
        threading.Timer(delay_seconds, server.sendto, [header + question + answer, client]).start()


async def has_member_connected(directory):
    node = read_addresses(directory / "admin")["node-00"]
    process = EtcdProcess(load_settings(directory / node.name), node, tuple)
    with socket.create_server(("127.0.0.1", 2380)) as peer:
        peer.settimeout(0.1)
        await process.start({node.name: get_peer_url(node), "peer": "https://peer.test:2380"})
        try:
            while process.is_running:
                with contextlib.suppress(TimeoutError):
                    peer.accept()[0].close()
                    return True
            return False
        finally:
            await process.stop(timeout_seconds=0)


def run_scenario(directory, delay_seconds):
    """Return the output of this module in private namespaces, which is empty if its setup fails."""
    command = [*UNSHARE, sys.executable, "-m", "tests.control.test_etcd_slow_resolver"]
    return subprocess.run(
        [*command, create_directory(directory), str(delay_seconds)],
        cwd=Path(__file__).parents[2],
        stdout=subprocess.PIPE,
        text=True,
        timeout=60,
    ).stdout.strip()


@pytest.mark.xfail(strict=True, reason="N247: etcd's connection timeout includes its lookup")
def test_joining_member_connects_to_a_peer_whose_lookup_takes_4_seconds(tmp_path):
    find_etcd()
    if not shutil.which("unshare") or run_scenario(tmp_path / "control", 0) != "True":
        pytest.skip("needs private network and mount namespaces")
    assert run_scenario(tmp_path / "slow", 4) == "True"


if __name__ == "__main__":
    cluster_directory = Path(sys.argv[1])
    (cluster_directory / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(
        ["mount", "--bind", cluster_directory / "resolv.conf", "/etc/resolv.conf"], check=True
    )
    name_server = socket.socket(type=socket.SOCK_DGRAM)
    name_server.bind(("127.0.0.1", 53))
    arguments = (name_server, float(sys.argv[2]))
    threading.Thread(target=answer_queries, args=arguments, daemon=True).start()
    print(asyncio.run(has_member_connected(cluster_directory)))
