"""Lookups that never return, and hosts whose first address drops packets.

Each scenario runs in a process with `resolver_faults.c`, which must also exit.
"""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from rokstad.alarms.channels import EmailChannel, WebhookChannel
from rokstad.devices.device_files import write_device_files
from rokstad.net.session import read_addresses
from rokstad.node.control.removal import is_node_stopped
from rokstad.node.etcd.client import EtcdClient
from rokstad.node.etcd.lease import Lease
from rokstad.notifications.mqtt.session import BrokerSession
from rokstad.notifications.mqtt.settings import BrokerSettings
from rokstad.notifications.senders import NotificationSender
from rokstad.processes import run_until_signal
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import LinkConfig
from tests.control.test_transport import create_directory, create_transport, start_server
from tests.support.cluster import ROKSTAD
from tests.support.receivers import start_smtp_server, start_webhook_server

ROOT = Path(__file__).parents[2]


def create_email_channel(name, host, port):
    addresses = {"sender": "a@example.org", "recipients": ("b@example.org",)}
    return EmailChannel(name=name, host=host, port=port, security="none", **addresses)


@contextlib.contextmanager
def drop_connections(port):
    """Linux drops the SYN packets for a listener whose backlog is full."""
    address = ("127.0.0.2", port)
    with socket.create_server(address, backlog=0), socket.create_connection(address):
        yield


async def send_node_request(directory, host):
    node = read_addresses(directory / "admin")["node-00"]
    with create_transport(directory, "node-01") as client:
        client.set_nodes({node.name: replace(node, host=host)})
        return await client.send_request(node.name, "echo", b"", timeout_seconds=30)


async def check_lookup_timeouts(directory):
    # The lease occupies one thread.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
    sender, node = NotificationSender(), read_addresses(directory / "admin")["node-00"]
    coroutines = [
        Lease(lambda: EtcdClient(False, lambda: [replace(node, host="timeout.test")])).run()
    ]
    for index in range(4):
        host = f"{index}.timeout.test"
        coroutines += [
            sender.send_test_notification(WebhookChannel(name=f"w{index}", url=f"http://{host}/")),
            sender.send_test_notification(create_email_channel(f"e{index}", host, 25)),
            BrokerSession(BrokerSettings(host=host, tls=False), "test").connect(),
            send_node_request(directory, host),
            is_node_stopped(replace(node, host=host)),
        ]
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    await asyncio.sleep(1)
    with start_webhook_server() as server, start_smtp_server(server_hostname="smtp") as mailbox:
        url = f"http://single.test:{server.server_port}/"
        await sender.send_test_notification(WebhookChannel(name="hook", url=url))
        await sender.send_test_notification(create_email_channel("m", "single.test", mailbox.port))
    assert len(server.requests) == len(mailbox.messages) == 1
    async with start_server(directory):
        assert await send_node_request(directory, "single.test") == b"node-01"
    assert await asyncio.to_thread(directory.exists)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def check_repeated_lookups(_directory):
    for _ in range(20):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(asyncio.get_running_loop().getaddrinfo("timeout.test", 1), 0.01)
    assert threading.active_count() <= 2


async def check_second_smtp_address(_directory):
    with start_smtp_server() as mailbox, drop_connections(mailbox.port):
        channel = create_email_channel("mail", "dual.test", mailbox.port)
        await NotificationSender().send_test_notification(channel)
    assert len(mailbox.messages) == 1


async def check_second_node_address(directory):
    async with start_server(directory):
        with drop_connections(read_addresses(directory / "admin")["node-00"].transport_port):
            assert await send_node_request(directory, "dual.test") == b"node-01"


async def check_second_gateway_address(directory):
    config = LinkConfig("l", (SensorInfo("a", "d", "l", "k", address=0),), bytes(32))
    (path,) = write_device_files(config, directory / "devices")
    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        gateway.settimeout(30)
        command = [*ROKSTAD, "sensor", path, f"--gateway=dual.test:{gateway.getsockname()[1]}"]
        with subprocess.Popen(command, stdin=subprocess.PIPE) as sensor:  # noqa: ASYNC220
            try:
                subscription, address = gateway.recvfrom(2048)
                assert subscription
                gateway.sendto(b"reply", address)
                # The address that has replied is kept.
                with socket.socket(type=socket.SOCK_DGRAM) as first:
                    for _ in range(2):
                        gateway.recv(2048)
                    first.bind(("127.0.0.2", gateway.getsockname()[1]))
                    for _ in range(2):
                        gateway.recv(2048)
                    with pytest.raises(BlockingIOError):
                        first.recv(2048, socket.MSG_DONTWAIT)
            finally:
                sensor.kill()


@pytest.mark.parametrize(
    ("scenario", "local_name"),
    [
        ("check_lookup_timeouts", "local.timeout.test"),
        ("check_repeated_lookups", "localhost"),
        ("check_second_smtp_address", "localhost"),
        ("check_second_gateway_address", "localhost"),
        ("check_second_node_address", "localhost"),
    ],
)
def test_resolver_fault(tmp_path, scenario, local_name):
    library, source = tmp_path / "faults.so", ROOT / "tests/support/resolver_faults.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    directory = create_directory(tmp_path / "cluster")
    subprocess.run(
        [sys.executable, "-m", "tests.monitoring.test_host_names", scenario, directory],
        cwd=ROOT,
        env=os.environ | {"LD_PRELOAD": str(library), "TEST_HOST_NAME": local_name},
        timeout=60,
        check=True,
    )


if __name__ == "__main__":
    run_until_signal(globals()[sys.argv[1]](Path(sys.argv[2])))
