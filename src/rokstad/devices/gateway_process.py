"""The sockets and the clock of `rokstad gateway`."""

import asyncio
from collections import deque
from contextlib import aclosing, closing
from pathlib import Path

import structlog

from rokstad.devices import radio_clock
from rokstad.devices.device_files import GatewayFile
from rokstad.devices.duty_cycle import DutyCycle, load_duty_cycle
from rokstad.devices.udp_radio import SocketAddress, UdpRadio
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.gateway.link_time import MAX_ROUND_TRIP_US, ClockSample, LinkTime, select_voters
from rokstad.gateway.stalls import POLL_INTERVAL_SECONDS
from rokstad.machine_clocks import read_monotonic_us, read_system_us
from rokstad.net.gateway_driver import READ_CLOCKS, GatewayDriver
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.processes import run_concurrently, wait_for_event
from rokstad.protocol.link import MICROSECONDS, Packet

# A packet that ends late in a second has this long to cross the local network.
_TICK_DELAY_US = 50_000
# The interval between votes while link time runs.
_VOTE_INTERVAL_SECONDS = 2.0
# The interval between votes while link time awaits a vote or is contradicted.
_RETRY_INTERVAL_SECONDS = 0.25
# A check that begins this long into a second follows the samples in that second's packets.
_CHECK_PHASE_US = 200_000
# The least interval between checks. The subscriptions that arrive meanwhile share one.
_CHECK_INTERVAL_SECONDS = 0.05
# A subscriber cannot wait for checks that all take longer than this.
_MAX_AWAITED_CHECK_US = 200_000
# The number of successful checks by which that is judged.
_RECENT_CHECK_COUNT = 10
# The interval between log entries with the counters.
_LOG_INTERVAL_SECONDS = 60
_logger = structlog.get_logger()


class _UdpGateway(asyncio.DatagramProtocol):
    """Passes on no time and no packet until the nodes have confirmed link time afterwards.

    Its machine may have been paused together with a sensor's, so that both agree on a wrong time.
    A *check* only confirms link time, and needs just the first replies. A vote can also step it.
    """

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
        # The unanswered subscriptions, and the monotonic times of their arrival.
        self._subscriptions: dict[SocketAddress, tuple[bytes, int]] = {}
        self._check_durations_us = deque([0], maxlen=_RECENT_CHECK_COUNT)
        self._check_event, self._vote_event = asyncio.Event(), asyncio.Event()

    async def run(self, listen_address: tuple[str, int]) -> None:
        loop = asyncio.get_running_loop()
        self._socket, _ = await loop.create_datagram_endpoint(lambda: self, listen_address)
        with closing(self._socket):
            host, port, *_ = self._socket.get_extra_info("sockname")
            _logger.info("listening", host=host, port=port)
            await run_concurrently(
                self._driver.run(),
                self._run_votes(),
                self._run_checks(),
                self._submit_ticks(),
                self._log_status(),
            )

    def datagram_received(self, data: bytes, address: SocketAddress) -> None:
        if (reply := self._receive_datagram(data, address)) is None:
            return
        now_us, duration_us = read_monotonic_us(), min(self._check_durations_us)
        if duration_us <= _MAX_AWAITED_CHECK_US:
            self._subscriptions[address] = data, now_us
            self._check_event.set()
        elif now_us - self._time.verified_until_us <= MICROSECONDS + MAX_ROUND_TRIP_US:
            self._socket.sendto(reply, address)

    def _receive_datagram(self, data: bytes, address: SocketAddress) -> bytes | None:
        if (now_us := self._read_time()) is None:
            return None
        return self._radio.receive_datagram(
            data, address, now_us=now_us, verified_us=self._time.verified_us
        )

    def _release_verified(self) -> None:
        """Answer the subscriptions and send the ticks that precede the newest verification."""
        expiry_us = read_monotonic_us() - radio_clock.MAX_ROUND_TRIP_US
        subscriptions, self._subscriptions = self._subscriptions, {}
        for address, (data, arrival_us) in subscriptions.items():
            if arrival_us <= self._time.verified_until_us:
                if reply := self._receive_datagram(data, address):
                    self._socket.sendto(reply, address)
            elif arrival_us > expiry_us:
                self._subscriptions[address] = data, arrival_us
        second = (self._time.verified_us - _CHECK_PHASE_US) // MICROSECONDS + 1
        self._driver.host.gateways[self._link].set_verified_second(second)
        self._driver.send_frames()

    def _read_time(self) -> int | None:
        return self._time.read_time(read_monotonic_us())

    def _transmit_beacon(self, _link: str, beacon: Packet) -> None:
        if (now_us := self._read_time()) is not None:
            for data, address in self._radio.address_beacon(beacon, now_us=now_us):
                self._socket.sendto(data, address)

    def _list_voters(self) -> list[str]:
        replicas = self._driver.host.gateways[self._link].replicas
        return select_voters(replicas, self._session.nodes) if replicas else []

    async def _run_votes(self) -> None:
        while True:
            if voters := self._list_voters():
                samples = await asyncio.gather(*map(self._query_clocks, voters))
                self._count_votes(dict(zip(voters, samples, strict=True)))
            self._release_verified()
            await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
            if self._read_time() is not None:
                timeout_seconds = _VOTE_INTERVAL_SECONDS - _RETRY_INTERVAL_SECONDS
                await wait_for_event(self._vote_event, timeout_seconds)

    async def _run_checks(self) -> None:
        """Begin a check after each subscription, and at `_CHECK_PHASE_US` of every second."""
        async with asyncio.TaskGroup() as checks:
            while True:
                if (now_us := self._read_time()) is not None and (voters := self._list_voters()):
                    checks.create_task(self._check_time(voters))
                delay_us = MICROSECONDS - ((now_us or 0) - _CHECK_PHASE_US) % MICROSECONDS
                await asyncio.gather(
                    asyncio.sleep(_CHECK_INTERVAL_SECONDS),
                    wait_for_event(self._check_event, delay_us / MICROSECONDS),
                )

    async def _check_time(self, voters: list[str]) -> None:
        replies: dict[str, ClockSample | None] = dict.fromkeys(voters)
        start_us, is_confirmed = read_monotonic_us(), False

        async def query_voter(node: str) -> None:
            nonlocal is_confirmed
            replies[node] = await self._query_clocks(node)
            now_us = read_monotonic_us()
            if not is_confirmed and self._time.confirm_time(replies, now_us=now_us):
                is_confirmed = True
                self._check_durations_us.append(now_us - start_us)
                self._release_verified()

        await asyncio.gather(*map(query_voter, voters))
        if not is_confirmed:
            self._vote_event.set()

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
        self._time.count_votes(replies, system_us=read_system_us(), now_us=read_monotonic_us())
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
