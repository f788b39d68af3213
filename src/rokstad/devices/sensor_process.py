"""The socket and timer loop of `rokstad sensor`."""

import random
from contextlib import closing

import structlog

from rokstad.devices.gateway_socket import GatewaySocket
from rokstad.devices.local_clock import LocalClock
from rokstad.devices.sample_input import LiveInput, RecordedInput
from rokstad.devices.sensor_host import SensorHost
from rokstad.devices.slew_mark import read_slew, save_slew_mark
from rokstad.machine_clocks import derive_clock_id, read_system_us
from rokstad.protocol.link import MICROSECONDS
from rokstad.sensor.flash import Flash
from rokstad.sensor.provisioning import Provisioning

_logger = structlog.get_logger()


def drive_sensor(
    provisioning: Provisioning,
    flash: Flash,
    sample_input: RecordedInput | LiveInput,
    gateway: tuple[str, int],
    *,
    clock: LocalClock,
    start_us: int,
) -> None:
    """Sample from the time `start_us` of `clock`, until the input has ended and is acknowledged."""
    clock_id = derive_clock_id()
    # The local seconds in `flash` also exclude the slews from before this process.
    earlier_slew_us = read_slew(flash.device, clock_id, clock.initial_state)

    def read_local_us() -> int:
        return clock.read_time_us() - earlier_slew_us

    def read_local_sample(sample_us: int, until_us: int) -> float | None:
        return sample_input.read_sample(sample_us + earlier_slew_us, until_us + earlier_slew_us)

    gateway_socket = GatewaySocket(*gateway)
    host = SensorHost(
        provisioning,
        flash,
        read_local_sample,
        rng=random.SystemRandom(),
        clock_id=clock_id,
        now_us=start_us - earlier_slew_us,
        get_arrival_us=lambda: sample_input.arrival_us - earlier_slew_us,
        poll_input=sample_input.poll_lines,
    )
    _logger.info("waiting for link time", host=gateway[0], port=gateway[1])
    with closing(gateway_socket):
        while not host.is_finished:
            state = clock.state
            state = state._replace(slew_us=earlier_slew_us + state.slew_us)
            save_slew_mark(flash.device, clock_id, state)
            timeout = max(0, host.get_deadline() - read_local_us()) / MICROSECONDS
            if (data := gateway_socket.receive_datagram(timeout)) is not None:
                host.receive_datagram(data, now_us=read_local_us())
            was_synchronized, was_displaced = host.is_synchronized, host.is_displaced
            host.record_system_time(read_system_us(), now_us=read_local_us())
            for data in host.advance_time(read_local_us()):
                gateway_socket.send_datagram(data)
            for data in host.poll_subscription(read_local_us()):
                gateway_socket.send_datagram(data)
                gateway_socket.select_next_address()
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
