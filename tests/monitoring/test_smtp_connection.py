"""Scoped IPv6 addresses, and the text of errors in connecting to an SMTP server."""

import socket

import pytest

from rokstad.alarms.channels import EmailChannel
from rokstad.net.tcp import connect_socket
from rokstad.notifications.senders import NotificationError, NotificationSender
from rokstad.resolver import run_event_loop
from tests.support.receivers import start_smtp_server


def test_connection_to_a_link_local_address_keeps_its_scope():
    # Linux rejects a link-local address without a scope as invalid, before it looks for a route.
    with pytest.raises(OSError, match=r"unreachable|not supported|Cannot assign"):
        run_event_loop(connect_socket("fe80::25%lo", 25))


def assert_error_names_server(port, security):
    addresses = {"sender": "a@example.org", "recipients": ("b@example.org",)}
    channel = EmailChannel(name="m", host="localhost", port=port, security=security, **addresses)
    with pytest.raises(NotificationError, match=f"Error connecting to localhost on port {port}: "):
        run_event_loop(NotificationSender().send_test_notification(channel))


def test_refused_connection_names_host_and_port():
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        assert_error_names_server(bound_socket.getsockname()[1], "none")


def test_failed_tls_handshake_names_host_and_port():
    with start_smtp_server() as mailbox:
        assert_error_names_server(mailbox.port, "tls")
