"""A sensor's UDP socket. A network error is a lost packet, from which the protocol recovers."""

import select
import socket
from collections import deque
from contextlib import suppress

from rokstad.devices.datagram import MAX_DATAGRAM_BYTES
from rokstad.errors import RokstadError


class GatewaySocket:
    """Sends to one address of the gateway's host. The first address that replies is kept."""

    def __init__(self, host: str, port: int) -> None:
        try:
            addresses = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)
        except (OSError, UnicodeError) as error:
            raise RokstadError(f"cannot resolve the gateway {host!r}: {error}") from error
        self._addresses = {}
        for family, *_, address in addresses:
            # This machine may not support every address family.
            with suppress(OSError):
                udp_socket = socket.socket(family, socket.SOCK_DGRAM)
                udp_socket.setblocking(False)
                self._addresses[udp_socket] = address
        if not self._addresses:
            raise RokstadError(f"cannot open a socket for the gateway {host!r}")
        self._candidates = deque(self._addresses)

    def close(self) -> None:
        for udp_socket in self._addresses:
            udp_socket.close()

    def select_next_address(self) -> None:
        """Send later datagrams to the host's next address, unless one has replied."""
        self._candidates.rotate(-1)

    def send_datagram(self, data: bytes) -> None:
        udp_socket = self._candidates[0]
        with suppress(OSError):
            udp_socket.sendto(data, self._addresses[udp_socket])

    def receive_datagram(self, timeout_seconds: float) -> bytes | None:
        """Return a datagram, or None if there is none within `timeout_seconds`."""
        for udp_socket in select.select(self._candidates, [], [], timeout_seconds)[0]:
            with suppress(OSError):
                data: bytes = udp_socket.recv(MAX_DATAGRAM_BYTES)
                self._candidates = deque([udp_socket])
                return data
        return None
