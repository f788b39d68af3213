"""The socket and timer loop of `rokstad sensor`."""

import hashlib
import random
import select
import socket
from contextlib import suppress
from pathlib import Path

import structlog

from rokstad.devices.datagram import MAX_DATAGRAM_BYTES
from rokstad.devices.sample_input import SampleInput
from rokstad.devices.sensor_host import SensorHost
from rokstad.errors import RokstadError
from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning
from rokstad.server.clocks import read_monotonic_us

# On Linux, the boot and the time namespace determine the origin of the monotonic clock.
_CLOCK_IDENTITY_FILES = (Path("/proc/sys/kernel/random/boot_id"), Path("/proc/self/timens_offsets"))
_logger = structlog.get_logger()


def drive_sensor(
    provisioning: Provisioning, flash: Flash, samples: SampleInput, gateway: tuple[str, int]
) -> None:
    """Run a sensor until its input has ended and every sample is acknowledged."""
    try:
        family, *_, address = socket.getaddrinfo(*gateway, type=socket.SOCK_DGRAM)[0]
    except (OSError, UnicodeError) as error:
        raise RokstadError(f"cannot resolve the gateway {gateway[0]!r}: {error}") from error
    rng = random.SystemRandom()
    host = SensorHost(
        provisioning,
        flash,
        samples.read_sample,
        rng=rng,
        clock_id=_derive_clock_id(rng),
        now_us=read_monotonic_us(),
    )
    _logger.info("waiting for link time", host=gateway[0], port=gateway[1])
    with socket.socket(family, socket.SOCK_DGRAM) as udp_socket:
        udp_socket.setblocking(False)
        while not host.is_finished:
            timeout = max(0, host.get_deadline() - read_monotonic_us()) / MICROSECONDS
            # A network error is a lost packet, from which the link protocol recovers.
            if select.select([udp_socket], [], [], timeout)[0]:
                with suppress(OSError):
                    data = udp_socket.recv(MAX_DATAGRAM_BYTES)
                    host.receive_datagram(data, now_us=read_monotonic_us())
            was_synchronized, was_displaced = host.is_synchronized, host.is_displaced
            for create_datagrams in (host.advance_time, host.poll_subscription):
                for data in create_datagrams(read_monotonic_us()):
                    with suppress(OSError):
                        udp_socket.sendto(data, address)
            if host.is_synchronized != was_synchronized:
                _log_synchronization(host)
            if host.is_displaced and not was_displaced:
                _logger.warning("another device has this address; these samples are not collected")
    _logger.info("input ended and every reading is acknowledged")


def _log_synchronization(host: SensorHost) -> None:
    if host.is_synchronized:
        _logger.info("synchronized with link time")
    else:
        _logger.warning("link time needs verification; samples get their timestamps afterwards")


def _derive_clock_id(rng: random.Random) -> int:
    """Return a nonzero id of the monotonic clock. It is random if the system has no boot id."""
    identity = b"".join(path.read_bytes() for path in _CLOCK_IDENTITY_FILES if path.exists())
    if not _CLOCK_IDENTITY_FILES[0].exists():
        identity = rng.randbytes(16)
    return int.from_bytes(hashlib.blake2s(identity, digest_size=8).digest()) | 1
