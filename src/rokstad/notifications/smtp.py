"""The connection to an SMTP server."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator

import aiosmtplib

from rokstad.alarms.channels import EmailChannel
from rokstad.net.outbound import get_tls_context
from rokstad.net.tcp import connect_socket
from rokstad.resolver import resolve_local_name

_LOCAL_NAME_TIMEOUT_SECONDS = 2.0


@contextlib.asynccontextmanager
async def open_smtp_session(
    channel: EmailChannel, timeout_seconds: float
) -> AsyncIterator[aiosmtplib.SMTP]:
    """Connect and log in. `timeout_seconds` applies to the connection and to each command."""
    local_name = None
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_LOCAL_NAME_TIMEOUT_SECONDS):
            local_name = await resolve_local_name()
    try:
        async with asyncio.timeout(timeout_seconds):
            tcp_socket = await connect_socket(channel.host, channel.port)
    except TimeoutError:
        raise
    except OSError as error:
        raise _build_connect_error(channel, error) from error
    try:
        client = aiosmtplib.SMTP(
            sock=tcp_socket,
            hostname=channel.host,
            local_hostname=local_name or _format_address_literal(tcp_socket),
            username=channel.username,
            password=channel.password,
            use_tls=channel.security == "tls",
            start_tls=channel.security == "starttls",
            tls_context=get_tls_context(channel.ca_certificate),
            timeout=timeout_seconds,
        )
    except BaseException:
        tcp_socket.close()
        raise
    async with contextlib.AsyncExitStack() as stack:
        try:
            await stack.enter_async_context(client)
        except aiosmtplib.SMTPConnectError as error:
            # aiosmtplib accepts no port with a socket, so its message names port None.
            if isinstance(error, TimeoutError) or error.__cause__ is None:
                raise
            raise _build_connect_error(channel, error.__cause__) from error
        yield client


def _build_connect_error(channel: EmailChannel, cause: BaseException) -> Exception:
    return aiosmtplib.SMTPConnectError(
        f"Error connecting to {channel.host} on port {channel.port}: {cause}"
    )


def _format_address_literal(tcp_socket: socket.socket) -> str:
    """Return the argument of EHLO for a client whose name is unknown (RFC 5321, 4.1.4)."""
    prefix = "IPv6:" if tcp_socket.family == socket.AF_INET6 else ""
    return f"[{prefix}{tcp_socket.getsockname()[0]}]"
