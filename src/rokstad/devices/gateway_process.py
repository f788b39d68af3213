"""The sockets of `rokstad gateway`."""

import asyncio
from contextlib import aclosing, closing, suppress
from pathlib import Path

import msgspec
import structlog

from rokstad.devices.datagram import Subscription
from rokstad.devices.device_files import GatewayFile
from rokstad.devices.duty_cycle import DutyCycle, load_duty_cycle
from rokstad.devices.gateway_clock import GatewayClock
from rokstad.devices.udp_radio import SocketAddress, UdpRadio
from rokstad.errors import InvalidInputError
from rokstad.gateway.clock_messages import SensorTime
from rokstad.gateway.edge_messages import GATEWAY_CHANNEL
from rokstad.gateway.link_time import POLL_INTERVAL_SECONDS
from rokstad.net.edge_identity import create_edge_transport, format_edge_peer
from rokstad.net.gateway_driver import GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind, Transport
from rokstad.processes import run_concurrently
from rokstad.protocol.link import MICROSECONDS, Packet
from rokstad.protocol.witness import Witness
from rokstad.storage.private_files import write_private_file

# A packet that ends late in a second has this long to cross the local network.
_TICK_DELAY_US = 50_000
# The least interval between two checks of link time. Its subscriptions share the next one.
_CHECK_INTERVAL_SECONDS = 0.05
# The interval at which the witness is compared with its file.
_WITNESS_INTERVAL_SECONDS = 0.5
# The interval between log entries with the counters.
_LOG_INTERVAL_SECONDS = 60
_logger = structlog.get_logger()


class _UdpGateway(asyncio.DatagramProtocol):
    """Neither ticks nor answers sensors while link time awaits a vote."""

    def __init__(
        self,
        settings: GatewayFile,
        session: ClusterSession,
        duty_cycle: DutyCycle,
        time_path: Path,
        edge: Transport | None = None,
    ) -> None:
        self._link = settings.link
        self._radio = UdpRadio(
            settings.budget, settings.datagram_key, now_us=0, duty_cycle=duty_cycle
        )
        self._driver = GatewayDriver(
            session,
            {self._link: settings.budget},
            self._transmit_beacon,
            edge_links=[self._link] if edge else [],
            send_to_edge=lambda frame: (
                edge and edge.send_message(format_edge_peer(self._link), GATEWAY_CHANNEL, frame)
            ),
        )
        self._witness_path = time_path.with_suffix(".witness")
        with suppress(OSError, msgspec.DecodeError):
            witness = msgspec.msgpack.decode(self._witness_path.read_bytes(), type=Witness)
            self._driver.host.gateways[self._link].witness = witness
        if edge:
            edge.register_message_handler(GATEWAY_CHANNEL, self._driver.receive_edge_frame)
        self._clock = GatewayClock(
            self._link,
            session,
            edge,
            time_path,
            gateway_name=self._driver.name,
            get_replicas=lambda: self._driver.host.gateways[self._link].replicas,
            start_session=self._start_session,
        )
        # The subscriptions that wait for a check of link time.
        self._subscriptions: dict[SocketAddress, Subscription] = {}
        self._subscription_event = asyncio.Event()

    async def run(self, listen_address: tuple[str, int]) -> None:
        loop = asyncio.get_running_loop()
        self._socket, _ = await loop.create_datagram_endpoint(lambda: self, listen_address)
        with closing(self._socket):
            host, port, *_ = self._socket.get_extra_info("sockname")
            _logger.info("listening", host=host, port=port)
            await run_concurrently(
                self._driver.run(),
                self._clock.run(),
                self._answer_subscriptions(),
                self._submit_ticks(),
                self._save_witness(),
                self._log_status(),
            )

    def datagram_received(self, data: bytes, address: SocketAddress) -> None:
        now_us = self._clock.read_time()
        if subscription := self._radio.receive_datagram(data, address, now_us=now_us):
            if subscription.error_us is not None:
                time = SensorTime(*msgspec.structs.astuple(subscription)[1:])
                self._clock.record_sensor_time(str(address), time)
            if now_us is not None:
                self._subscriptions[address] = subscription
                self._subscription_event.set()

    async def _answer_subscriptions(self) -> None:
        """A sensor that has paused together with the gateway would accept an early time."""
        while True:
            await self._subscription_event.wait()
            self._subscription_event.clear()
            subscriptions, self._subscriptions = self._subscriptions, {}
            if await self._clock.check_time():
                for address, subscription in subscriptions.items():
                    self._send_reply(subscription, address)
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)

    def _send_reply(self, subscription: Subscription, address: SocketAddress) -> None:
        if (now_us := self._clock.read_time()) is not None:
            time = self._clock.link_time
            reply = self._radio.encode_reply(
                subscription,
                now_us=now_us,
                verified_us=time.verified_us,
                error_us=time.compute_error(),
            )
            self._socket.sendto(reply, address)

    def _start_session(self, now_us: int, time_error: int) -> None:
        if self._radio.second:
            self._driver.host.start_session(self._link)
        # Before the first tick, the gateway keeps its session and what it knows of the owner.
        self._driver.host.gateways[self._link].time_error = time_error
        self._radio.restart_time(now_us)

    def _transmit_beacon(self, _link: str, beacon: Packet) -> bool:
        if (now_us := self._clock.read_time()) is None:
            return True
        for data, address in self._radio.address_beacon(beacon, now_us=now_us):
            self._socket.sendto(data, address)
        return beacon.time_us >= now_us

    async def _submit_ticks(self) -> None:
        while True:
            if (now_us := self._clock.read_time()) is None:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                continue
            second, elapsed_us = divmod(now_us - _TICK_DELAY_US, MICROSECONDS)
            if second > self._radio.second:
                self._driver.host.submit_tick(
                    self._link, second, self._radio.drain_arrivals(second)
                )
                self._driver.send_frames()
            else:
                await asyncio.sleep(min(1 - elapsed_us / MICROSECONDS, POLL_INTERVAL_SECONDS))

    async def _save_witness(self) -> None:
        gateways, path = self._driver.host.gateways, self._witness_path
        saved = gateways[self._link].witness
        while True:
            await asyncio.sleep(_WITNESS_INTERVAL_SECONDS)
            if (witness := gateways[self._link].witness) is saved:
                continue
            try:
                await asyncio.to_thread(write_private_file, path, msgspec.msgpack.encode(witness))
                saved = witness
            except OSError as error:
                _logger.error("witness_not_stored", path=str(path), error=str(error))
                await asyncio.sleep(_LOG_INTERVAL_SECONDS)

    async def _log_status(self) -> None:
        while True:
            await asyncio.sleep(_LOG_INTERVAL_SECONDS)
            gateway = self._driver.host.gateways[self._link]
            _logger.info(
                "status",
                has_link_time=self._clock.read_time() is not None,
                time_error=gateway.time_error,
                uses_edge=gateway.uses_edge,
                unanswered_seconds=gateway.unanswered_count,
                dropped_seconds=gateway.dropped_tick_count,
                refused_replies=gateway.refused_reply_count,
                malformed_frames=self._driver.host.malformed_frame_count,
                subscribers=self._radio.subscriber_count,
                **self._radio.counters,
            )


async def drive_gateway(
    settings: GatewayFile,
    cluster_directory: Path,
    listen_address: tuple[str, int],
    airtime_path: Path,
    edge_address: tuple[str, int] | None = None,
) -> None:
    """Relay between one link's radio and its owner or edge collector, until cancelled."""
    duty_cycle = load_duty_cycle(settings.budget.downlink_duty_cycle, airtime_path)
    time_path = airtime_path.with_name(f"{airtime_path.name}.time")
    async with aclosing(ClusterSession(cluster_directory, PeerKind.GATEWAY)) as session:
        if edge_address is None:
            await _validate_link(session, settings.link, cluster_directory)
            await _UdpGateway(settings, session, duty_cycle, time_path).run(listen_address)
            return
        # With an edge, the gateway must start while no node is reachable.
        directory = cluster_directory / PeerKind.GATEWAY
        with closing(create_edge_transport(directory, settings.link, edge_address)) as edge:
            await _UdpGateway(settings, session, duty_cycle, time_path, edge).run(listen_address)


async def _validate_link(session: ClusterSession, link: str, cluster_directory: Path) -> None:
    # The link's replicas may be a minority of the nodes, and that may not know a new link.
    known_links = (await session.fetch_configuration(needs_majority=False)).links
    if link not in known_links and link not in (await session.fetch_configuration()).links:
        raise InvalidInputError(f"{cluster_directory}: the cluster has no link {link!r}")
