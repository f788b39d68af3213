"""Real HTTP, SMTP and MQTT servers on free loopback ports."""

import asyncio
import contextlib
import email
import email.policy
import getpass
import json
import os
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import paho.mqtt.client as mqtt
import pytest
from aiosmtpd.controller import Controller

from rokstad.admin.certificates import create_authority, extract_certificate, issue_identity
from rokstad.admin.ports import reserve_base_port
from tests.support.cluster import wait_until

HOST = "127.0.0.1"


def find_program(name: str) -> str:
    """Return the path of a program. Its absence skips the test, or fails it if CI is set."""
    path = shutil.which(name) or shutil.which(name, path="/usr/sbin")
    if path is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not installed")
    return path


def find_free_port() -> int:
    return reserve_base_port(1)


def write_server_identity(directory: Path) -> tuple[Path, str]:
    """Return a PEM file with a key and a certificate for `HOST`, and the CA's certificate."""
    authority, path = create_authority("test"), directory / "identity.pem"
    path.write_bytes(issue_identity(authority, "server", [HOST]))
    return path, extract_certificate(authority).decode()


class WebhookServer(ThreadingHTTPServer):
    """Answers with `get_status(body)`, and records the requests that it answered with 200."""

    # The default backlog of 5 would delay concurrent connections by a retransmission.
    request_queue_size = 256

    def __init__(self, port: int = 0) -> None:
        super().__init__((HOST, port), _WebhookHandler)
        self.url = f"http://{HOST}:{self.server_port}/secret-path"
        self.status = 200
        self.refused_count = 0
        self.requests, self.arrival_times = [], []

    def get_status(self, _body: bytes) -> int:
        return self.status

    def get_events(self) -> list[dict]:
        return [event for _, body in self.requests for event in json.loads(body)["events"]]


class _WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        byte_count = int(self.headers["Content-Length"])
        body = self.rfile.read(byte_count)
        if len(body) < byte_count:
            return  # The sender was killed or cancelled during the request.
        if (status := self.server.get_status(body)) == 200:
            self.server.arrival_times.append(time.time())
            self.server.requests.append((self.headers, body))
        else:
            self.server.refused_count += 1
        self.send_response(status)
        self.send_header("Location", self.server.url)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


@contextlib.contextmanager
def start_webhook_server(port: int = 0) -> Iterator[WebhookServer]:
    with WebhookServer(port) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


class Mailbox:
    """An aiosmtpd handler that rejects `rejected_recipients` and defers `deferred_recipients`.

    It refuses the next `failure_count` messages, and confirms others after `delay_seconds`.
    """

    def __init__(self) -> None:
        self.port = find_free_port()
        self.messages = []
        self.recipients = []
        self.failure_count = 0
        self.delay_seconds = 0
        self.deferred_recipients = set()
        self.rejected_recipients = {"unknown@example.org"}

    async def handle_RCPT(self, _server, _session, envelope, address, _options) -> str:  # noqa: N802
        if address in self.rejected_recipients:
            return "550 No such user"
        if address in self.deferred_recipients:
            return "450 Mailbox busy"
        envelope.rcpt_tos.append(address)
        return "250 OK"

    async def handle_DATA(self, _server, _session, envelope) -> str:  # noqa: N802
        if self.failure_count:
            self.failure_count -= 1
            return "451 Try again later"
        self.recipients += envelope.rcpt_tos
        self.messages.append(email.message_from_bytes(envelope.content, policy=email.policy.SMTP))
        await asyncio.sleep(self.delay_seconds)
        return "250 OK"


@contextlib.contextmanager
def start_smtp_server(**options: object) -> Iterator[Mailbox]:
    mailbox = Mailbox()
    controller = Controller(mailbox, HOST, mailbox.port, ready_timeout=60, **options)
    controller.start()
    try:
        yield mailbox
    finally:
        controller.stop()


@contextlib.contextmanager
def start_broker(directory: Path, *settings: str, port: int | None = None) -> Iterator[int]:
    """Run mosquitto with additional lines of configuration, and yield its port."""
    port, path = port or find_free_port(), directory / "mosquitto.conf"
    lines = [f"user {getpass.getuser()}", "allow_anonymous true", f"listener {port} {HOST}"]
    path.write_text("\n".join([*lines, "max_queued_messages 100000", *settings, ""]))

    def is_listening() -> bool:
        assert process.poll() is None, "mosquitto has exited"
        with socket.socket() as probe:
            return probe.connect_ex((HOST, port)) == 0

    with subprocess.Popen([find_program("mosquitto"), "-c", path]) as process:
        try:
            wait_until(is_listening)
            yield port
        finally:
            process.terminate()


@contextlib.contextmanager
def subscribe_to_feed(port: int) -> Iterator[list[tuple[str, dict]]]:
    """Yield a growing list of the topics and decoded payloads that the broker forwards."""
    messages, subscribed = [], threading.Event()
    client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, "subscriber", clean_session=False)
    client.reconnect_delay_set(max_delay=1)
    client.on_message = lambda _client, _userdata, message: messages.append(
        (message.topic, json.loads(message.payload))
    )
    client.on_subscribe = lambda *_: subscribed.set()
    client.connect(HOST, port)
    client.subscribe("rokstad/+/+", qos=1)
    client.loop_start()
    try:
        assert subscribed.wait(60)
        yield messages
    finally:
        client.disconnect()
        client.loop_stop()
