"""The sockets and the clock of `rokstad gateway`."""

import asyncio
from contextlib import aclosing, closing
from pathlib import Path

import structlog

from rokstad.devices.device_files import GatewayFile
from rokstad.devices.duty_cycle import DutyCycle, load_duty_cycle
from rokstad.devices.udp_radio import SocketAddress, UdpRadio
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.gateway.link_time import (
    MAX_ROUND_TRIP_US,
    ClockSample,
    LinkTime,
    RawTime,
    select_voters,
)
from rokstad.gateway.stalls import POLL_INTERVAL_SECONDS
from rokstad.machine_clocks import derive_clock_id, read_monotonic_us, read_raw_us, read_system_us
from rokstad.net.gateway_driver import READ_CLOCKS, GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.processes import run_concurrently
from rokstad.protocol.link import MICROSECONDS, Packet

# A packet that ends late in a second has this long to cross the local network.
_TICK_DELAY_US = 50_000
# The interval between votes while link time runs.
_VOTE_INTERVAL_SECONDS = 2.0
# The interval between votes while link time awaits a vote.
_RETRY_INTERVAL_SECONDS = 0.25
# The interval between log entries with the counters.
_LOG_INTERVAL_SECONDS = 60
_logger = structlog.get_logger()


class _UdpGateway(asyncio.DatagramProtocol):
    """Neither ticks nor answers sensors while link time awaits a vote."""

    def __init__(
        self, settings: GatewayFile, session: ClusterSession, duty_cycle: DutyCycle
    ) -> None:
        self._link, self._session = settings.link, session
        self._radio = UdpRadio(
            settings.budget, settings.datagram_key, now_us=0, duty_cycle=duty_cycle
        )
        self._driver = GatewayDriver(session, {self._link: settings.budget}, self._transmit_beacon)
        self._time = LinkTime(
            self._link, now_us=read_monotonic_us(), gateway_name=self._driver.name
        )

    async def run(self, listen_address: tuple[str, int]) -> None:
        loop = asyncio.get_running_loop()
        self._socket, _ = await loop.create_datagram_endpoint(lambda: self, listen_address)
        with closing(self._socket):
            host, port, *_ = self._socket.get_extra_info("sockname")
            _logger.info("listening", host=host, port=port)
            await run_concurrently(
                self._driver.run(), self._run_votes(), self._submit_ticks(), self._log_status()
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

    def _transmit_beacon(self, _link: str, beacon: Packet) -> None:
        if (now_us := self._read_time()) is not None:
            for data, address in self._radio.address_beacon(beacon, now_us=now_us):
                self._socket.sendto(data, address)

    async def _run_votes(self) -> None:
        while True:
            if replicas := self._driver.host.gateways[self._link].replicas:
                voters = select_voters(replicas, self._session.nodes)
                samples = await asyncio.gather(*map(self._query_clocks, voters))
                self._count_votes(dict(zip(voters, samples, strict=True)))
            is_running = self._read_time() is not None
            await asyncio.sleep(_VOTE_INTERVAL_SECONDS if is_running else _RETRY_INTERVAL_SECONDS)

    async def _query_clocks(self, node: str) -> ClockSample | None:
        query, sent_us = self._time.create_query(), read_monotonic_us()
        try:
            report = await READ_CLOCKS.send_request(
                self._session.transport, node, query, MAX_ROUND_TRIP_US / MICROSECONDS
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
                self._driver.host.submit_tick(
                    self._link, second, self._radio.drain_arrivals(second)
                )
                self._driver.send_frames()
            await asyncio.sleep(min(1 - elapsed_us / MICROSECONDS, POLL_INTERVAL_SECONDS))

    async def _log_status(self) -> None:
        while True:
            await asyncio.sleep(_LOG_INTERVAL_SECONDS)
            gateway = self._driver.host.gateways[self._link]
            _logger.info(
                "status",
                has_link_time=self._read_time() is not None,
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
) -> None:
    """Relay between one link's radio and its owner, until cancelled."""
    duty_cycle = load_duty_cycle(settings.budget.downlink_duty_cycle, airtime_path)
    async with aclosing(ClusterSession(cluster_directory, PeerKind.GATEWAY)) as session:
        # The link's replicas may be a minority of the nodes, and that may not know a new link.
        known_links = (await session.fetch_configuration(needs_majority=False)).links
        if (
            settings.link not in known_links
            and settings.link not in (await session.fetch_configuration()).links
        ):
            raise InvalidInputError(
                f"{cluster_directory}: the cluster has no link {settings.link!r}"
            )
        await _UdpGateway(settings, session, duty_cycle).run(listen_address)
