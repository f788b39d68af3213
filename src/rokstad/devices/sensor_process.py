"""The socket and timer loop of `rokstad sensor`."""

import random
from contextlib import closing

import structlog

from rokstad.devices.gateway_socket import GatewaySocket
from rokstad.devices.sample_input import ReadSample
from rokstad.devices.sensor_host import SensorHost
from rokstad.machine_clocks import LocalClock, derive_clock_id, read_system_us
from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning

_logger = structlog.get_logger()


def drive_sensor(
    provisioning: Provisioning,
    flash: Flash,
    read_sample: ReadSample,
    gateway: tuple[str, int],
    *,
    clock: LocalClock,
    start_us: int,
) -> None:
    """Sample from the time `start_us` of `clock`, until the input has ended and is acknowledged."""
    gateway_socket, read_local_us = GatewaySocket(*gateway), clock.read_time_us
    host = SensorHost(
        provisioning,
        flash,
        read_sample,
        rng=random.SystemRandom(),
        clock_id=derive_clock_id(),
        now_us=start_us,
        system_us=read_system_us() - (read_local_us() - start_us),
    )
    _logger.info("waiting for link time", host=gateway[0], port=gateway[1])
    with closing(gateway_socket):
        while not host.is_finished:
            timeout = max(0, host.get_deadline() - read_local_us()) / MICROSECONDS
            if (data := gateway_socket.receive_datagram(timeout)) is not None:
                host.receive_datagram(data, now_us=read_local_us())
            time_error, was_displaced = host.time_error, host.is_displaced
            host.record_system_time(read_system_us(), now_us=read_local_us())
            for data in host.advance_time(read_local_us()):
                gateway_socket.send_datagram(data)
            for data in host.poll_subscription(read_local_us()):
                gateway_socket.send_datagram(data)
                gateway_socket.select_next_address()
            if host.time_error != time_error:
                _log_time_error(host.time_error)
            if host.is_displaced and not was_displaced:
                _logger.warning("another device has this address; these samples are stored apart")
    _logger.info("input ended and every reading is acknowledged")


def _log_time_error(time_error: int | None) -> None:
    if time_error is not None:
        _logger.info("synchronized with link time", time_error=time_error)
    else:
        _logger.warning("link time needs verification; samples get their timestamps afterwards")
