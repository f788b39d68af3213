"""The check of a gateway's clock before it submits packets."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from rokstad.devices.datagram import Uplink, encode_datagram
from rokstad.devices.duty_cycle import DutyCycle
from rokstad.devices.gateway_process import _UdpGateway
from rokstad.gateway.link import Gateway
from rokstad.gateway.link_time import ClockReport
from tests.devices.test_sensor_host import CONFIG, KEY, MICROSECONDS, START

NODES = ("a", "b", "c")


@pytest.mark.parametrize(("pause_seconds", "expected_tick_count"), [(0, 1), (4, 0)])
def test_packets_from_after_a_pause_are_not_submitted(
    monkeypatch, pause_seconds, expected_tick_count
):
    async def report_clocks(*_, **__):
        return msgspec.msgpack.encode(ClockReport(1, node_us, node_us, node_us))

    node_us = gateway_us = START * MICROSECONDS
    for name in ("read_monotonic_us", "read_system_us"):
        monkeypatch.setattr(f"rokstad.devices.gateway_process.{name}", lambda: gateway_us)
    monkeypatch.setattr(Gateway, "replicas", NODES)
    transport = SimpleNamespace(
        send_request=report_clocks, register_message_handler=lambda *_: None
    )
    gateway = _UdpGateway(
        SimpleNamespace(link="l", budget=CONFIG.budget, datagram_key=KEY),
        SimpleNamespace(nodes=NODES, transport=transport),
        DutyCycle(1),
    )
    asyncio.run(gateway._hold_vote())
    node_us += pause_seconds * MICROSECONDS
    gateway.datagram_received(encode_datagram(Uplink(gateway_us, b"packet"), KEY), ("sensor",))
    asyncio.run(gateway._submit_tick(START + 1))
    assert gateway._driver.host.gateways["l"].unanswered_count == expected_tick_count
