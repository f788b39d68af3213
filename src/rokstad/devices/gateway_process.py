"""The sockets and the clock of `rokstad gateway`."""

import asyncio
from contextlib import aclosing, closing
from pathlib import Path

import structlog

from rokstad.devices.device_files import GatewayFile
from rokstad.devices.duty_cycle import DutyCycle, load_duty_cycle
from rokstad.devices.udp_radio import SocketAddress, UdpRadio
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.gateway.edge_messages import GATEWAY_CHANNEL
from rokstad.gateway.link_time import (
    MAX_ROUND_TRIP_US,
    ClockSample,
    LinkTime,
    RawTime,
    select_voters,
)
from rokstad.gateway.stalls import POLL_INTERVAL_SECONDS
from rokstad.machine_clocks import derive_clock_id, read_monotonic_us, read_raw_us, read_system_us
from rokstad.net.edge_identity import create_edge_transport, format_edge_peer
from rokstad.net.gateway_driver import READ_CLOCKS, GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind, Transport
from rokstad.processes import run_concurrently
from rokstad.protocol.link import MICROSECONDS, Packet

# A packet that ends late in a second has this long to cross the local network.
_TICK_DELAY_US = 50_000
# The interval between votes while link time runs.
_VOTE_INTERVAL_SECONDS = 2.0
# The interval between votes while link time awaits a vote.
_RETRY_INTERVAL_SECONDS = 0.25
# A tick waits only for the voters whose last round trip was shorter, so its beacon is not late.
_MAX_FAST_ROUND_TRIP_US = 100_000
# The timeout of that wait.
_CHECK_TIMEOUT_US = 300_000
# The edge collector votes once the nodes have not for this long.
_EDGE_VOTE_AFTER_US = 5 * MICROSECONDS
# Its name in the message of a disagreement.
_EDGE_VOTER = "the edge collector"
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
        edge: Transport | None = None,
    ) -> None:
        self._link, self._session = settings.link, session
        self._edge, self._edge_peer = edge, format_edge_peer(settings.link)
        self._radio = UdpRadio(
            settings.budget,
            settings.datagram_key,
            now_us=0,
            duty_cycle=duty_cycle,
            record_sensor_time=self._record_sensor_time,
        )
        self._driver = GatewayDriver(
            session,
            {self._link: settings.budget},
            self._transmit_beacon,
            edge_links=[self._link] if edge else [],
            send_to_edge=lambda frame: (
                edge and edge.send_message(self._edge_peer, GATEWAY_CHANNEL, frame)
            ),
        )
        if edge:
            edge.register_message_handler(GATEWAY_CHANNEL, self._driver.receive_edge_frame)
        # When enough nodes last answered a vote, or else the start of this process.
        self._node_vote_us = read_monotonic_us()
        self._time = LinkTime(
            self._link, now_us=read_monotonic_us(), gateway_name=self._driver.name
        )
        self._fast_voters: set[str] = set()
        self._vote_lock = asyncio.Lock()

    async def run(self, listen_address: tuple[str, int]) -> None:
        loop = asyncio.get_running_loop()
        self._socket, _ = await loop.create_datagram_endpoint(lambda: self, listen_address)
        with closing(self._socket):
            host, port, *_ = self._socket.get_extra_info("sockname")
            _logger.info("listening", host=host, port=port)
            await run_concurrently(
                self._driver.run(),
                self._run_votes(),
                self._poll_clock(),
                self._submit_ticks(),
                self._log_status(),
            )

    def datagram_received(self, data: bytes, address: SocketAddress) -> None:
        if (now_us := self._read_time()) is None:
            return
        reply = self._radio.receive_datagram(
            data,
            address,
            now_us=now_us,
            verified_us=self._time.verified_us,
            references=self._time.references,
        )
        if reply:
            self._socket.sendto(reply, address)

    def _read_time(self) -> int | None:
        return self._time.read_time(read_monotonic_us())

    def _record_sensor_time(self, link_us: int) -> None:
        self._time.record_sensor_time(link_us, now_us=read_monotonic_us())

    async def _poll_clock(self) -> None:
        while True:
            self._read_time()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _transmit_beacon(self, _link: str, beacon: Packet) -> bool:
        if (now_us := self._read_time()) is None:
            return True
        for data, address in self._radio.address_beacon(beacon, now_us=now_us):
            self._socket.sendto(data, address)
        return beacon.time_us >= now_us

    async def _run_votes(self) -> None:
        while True:
            await self._hold_vote()
            is_running = self._read_time() is not None
            await asyncio.sleep(_VOTE_INTERVAL_SECONDS if is_running else _RETRY_INTERVAL_SECONDS)

    async def _hold_vote(self) -> None:
        async with self._vote_lock:
            if replicas := self._driver.host.gateways[self._link].replicas:
                voters = select_voters(replicas, self._session.nodes)
                self._fast_voters.intersection_update(voters)
                samples = await asyncio.gather(*map(self._query_clocks, voters))
                self._count_votes(dict(zip(voters, samples, strict=True)))
                if 2 * sum(map(bool, samples)) >= len(voters):
                    self._node_vote_us = read_monotonic_us()
            if self._edge and read_monotonic_us() - self._node_vote_us >= _EDGE_VOTE_AFTER_US:
                sample = await self._read_clocks(self._edge, self._edge_peer, MAX_ROUND_TRIP_US)
                self._count_votes({_EDGE_VOTER: sample})

    async def _check_time(self) -> None:
        """Hold a vote at once if this machine has paused since the last one."""
        queries = (self._query_clocks(node, _CHECK_TIMEOUT_US) for node in self._fast_voters)
        if any(each and self._time.is_behind(each) for each in await asyncio.gather(*queries)):
            await self._hold_vote()

    async def _query_clocks(
        self, node: str, timeout_us: int = MAX_ROUND_TRIP_US
    ) -> ClockSample | None:
        sample = await self._read_clocks(self._session.transport, node, timeout_us)
        if sample and sample.received_us - sample.sent_us <= _MAX_FAST_ROUND_TRIP_US:
            self._fast_voters.add(node)
        else:
            self._fast_voters.discard(node)
        return sample

    async def _read_clocks(
        self, transport: Transport, peer: str, timeout_us: int
    ) -> ClockSample | None:
        query, sent_us = self._time.create_query(), read_monotonic_us()
        try:
            report = await READ_CLOCKS.send_request(
                transport, peer, query, timeout_us / MICROSECONDS
            )
        except UnavailableError:
            return None
        return ClockSample(report, sent_us, read_monotonic_us())

    def _count_votes(self, replies: dict[str, ClockSample | None]) -> None:
        step_count, problem = self._time.step_count, self._time.problem
        self._time.count_votes(
            replies,
            raw=RawTime(derive_clock_id(), read_raw_us()),
            system_us=read_system_us(),
            now_us=read_monotonic_us(),
        )
        if self._time.step_count != step_count:
            _logger.info("link_time_set", second=self._time.verified_us // MICROSECONDS)
            self._radio.restart_time(self._time.verified_us)
            if step_count:
                self._driver.host.start_session(self._link)
        if self._time.problem and self._time.problem != problem:
            _logger.warning("clock_disagreement", message=self._time.problem)

    async def _submit_ticks(self) -> None:
        while True:
            if (now_us := self._read_time()) is None:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                continue
            second, elapsed_us = divmod(now_us - _TICK_DELAY_US, MICROSECONDS)
            if second > self._radio.second:
                await self._submit_tick(second)
            else:
                await asyncio.sleep(min(1 - elapsed_us / MICROSECONDS, POLL_INTERVAL_SECONDS))

    async def _submit_tick(self, second: int) -> None:
        arrivals, step_count = self._radio.drain_arrivals(second), self._time.step_count
        if arrivals:
            # The packets of a sensor that paused together with the gateway have early timestamps.
            await self._check_time()
        if self._time.step_count == step_count:
            self._driver.host.submit_tick(self._link, second, arrivals)
            self._driver.send_frames()

    async def _log_status(self) -> None:
        while True:
            await asyncio.sleep(_LOG_INTERVAL_SECONDS)
            gateway = self._driver.host.gateways[self._link]
            _logger.info(
                "status",
                has_link_time=self._read_time() is not None,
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
    async with aclosing(ClusterSession(cluster_directory, PeerKind.GATEWAY)) as session:
        if edge_address is None:
            await _validate_link(session, settings.link, cluster_directory)
            await _UdpGateway(settings, session, duty_cycle).run(listen_address)
            return
        # With an edge, the gateway must start while no node is reachable.
        directory = cluster_directory / PeerKind.GATEWAY
        with closing(create_edge_transport(directory, settings.link, edge_address)) as edge:
            await _UdpGateway(settings, session, duty_cycle, edge).run(listen_address)


async def _validate_link(session: ClusterSession, link: str, cluster_directory: Path) -> None:
    # The link's replicas may be a minority of the nodes, and that may not know a new link.
    known_links = (await session.fetch_configuration(needs_majority=False)).links
    if link not in known_links and link not in (await session.fetch_configuration()).links:
        raise InvalidInputError(f"{cluster_directory}: the cluster has no link {link!r}")
