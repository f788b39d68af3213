"""The queries, timers and state file behind the link time of `rokstad gateway`."""

import asyncio
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

import msgspec
import structlog

from rokstad.errors import UnavailableError
from rokstad.gateway.clock_messages import SensorTime, select_voters
from rokstad.gateway.link_time import (
    EDGE,
    MAX_ROUND_TRIP_US,
    POLL_INTERVAL_SECONDS,
    ClockSample,
    LinkTime,
    SavedTime,
)
from rokstad.gateway.offsets import classify_error
from rokstad.machine_clocks import LocalClock, derive_clock_id, read_system_us
from rokstad.net.edge_identity import format_edge_peer
from rokstad.net.gateway_driver import READ_CLOCKS
from rokstad.net.session import ClusterSession
from rokstad.net.transport import Transport
from rokstad.processes import run_concurrently
from rokstad.protocol.link import MICROSECONDS
from rokstad.storage.private_files import write_private_file

# The interval between votes while link time runs.
_VOTE_INTERVAL_SECONDS = 2.0
# The interval between votes while link time awaits a vote.
_RETRY_INTERVAL_SECONDS = 0.25
# A check asks only the machines that have had such a short round trip within the second limit, so
# that replies to sensors are not late.
_MAX_FAST_ROUND_TRIP_US = 100_000
_MAX_FAST_AGE_US = 3 * MICROSECONDS
# The timeout of a check.
_CHECK_TIMEOUT_US = 200_000
# Votes count without the nodes once too few have replied for this long.
_OUTAGE_AFTER_US = 5 * MICROSECONDS
# The interval between writes of the state file.
_SAVE_INTERVAL_US = 60 * MICROSECONDS
_logger = structlog.get_logger()


class GatewayClock:
    """Calls `start_session` with link time and its `time_error` when either has stepped."""

    def __init__(
        self,
        link: str,
        session: ClusterSession,
        edge: Transport | None,
        path: Path,
        *,
        gateway_name: str,
        get_replicas: Callable[[], Sequence[str]],
        start_session: Callable[[int, int], None],
    ) -> None:
        self._link, self._session, self._edge, self._path = link, session, edge, path
        self._get_replicas, self._start_session = get_replicas, start_session
        self._read_local_us = LocalClock().read_time_us
        now_us = self._read_local_us()
        self.link_time = LinkTime(
            link,
            now_us=now_us,
            gateway_name=gateway_name,
            clock_id=derive_clock_id(),
            saved=_read_state(path),
        )
        # When enough nodes last replied, and when the state was last saved.
        self._quorum_us = self._save_us = now_us
        # The `step_count` and the `time_error` of the gateway's session.
        self._session_state = 0, 0
        # The local time of each machine's last short round trip.
        self._fast_times_us: dict[str, int] = {}
        self._vote_lock = asyncio.Lock()

    async def run(self) -> None:
        """Hold votes, until cancelled."""
        await run_concurrently(self._run_votes(), self._poll_clock())

    def read_time(self) -> int | None:
        """Return link time, or None while it awaits a vote."""
        return self.link_time.read_time(self._read_local_us())

    def record_sensor_time(self, name: str, time: SensorTime) -> None:
        self.link_time.record_sensor_time(name, time, now_us=self._read_local_us())

    async def check_time(self) -> bool:
        """Hold a vote if a machine nearby shows that this one has paused since the last vote.

        Return False if none of them has replied.
        """
        start_us = self._read_local_us() - _MAX_FAST_AGE_US
        peers = [name for name, time_us in self._fast_times_us.items() if time_us >= start_us]
        samples = await self._query_peers(peers, _CHECK_TIMEOUT_US)
        if any(each and self.link_time.is_behind(each) for each in samples.values()):
            await self._hold_vote()
        return not samples or any(samples.values())

    async def _poll_clock(self) -> None:
        while True:
            self.read_time()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _run_votes(self) -> None:
        while True:
            await self._hold_vote()
            is_running = self.read_time() is not None
            await asyncio.sleep(_VOTE_INTERVAL_SECONDS if is_running else _RETRY_INTERVAL_SECONDS)

    async def _hold_vote(self) -> None:
        async with self._vote_lock:
            replicas = self._get_replicas()
            voters = select_voters(replicas, self._session.nodes) if replicas else []
            peers = [*voters, EDGE] if self._edge else voters
            replies = await self._query_peers(peers, MAX_ROUND_TRIP_US)
            now_us, time = self._read_local_us(), self.link_time
            if voters and 2 * sum(bool(replies[node]) for node in voters) >= len(voters):
                self._quorum_us = now_us
            problem = time.problem
            time.count_votes(
                replies,
                voters,
                system_us=read_system_us(),
                now_us=now_us,
                is_outage=now_us - self._quorum_us >= _OUTAGE_AFTER_US,
            )
            if time.problem and time.problem != problem:
                _logger.warning("clock_disagreement", message=time.problem)
            if (link_us := self.read_time()) is None:
                return
            time_error = classify_error(time.compute_error())
            is_changed = self._session_state != (time.step_count, time_error)
            if is_changed:
                self._session_state = time.step_count, time_error
                _logger.info("link_time_set", second=link_us // MICROSECONDS, time_error=time_error)
                self._start_session(link_us, time_error)
            if is_changed or now_us - self._save_us >= _SAVE_INTERVAL_US:
                self._save_us = now_us
                await asyncio.to_thread(_write_state, self._path, time.export_state())

    async def _query_peers(
        self, peers: Collection[str], timeout_us: int
    ) -> dict[str, ClockSample | None]:
        samples = await asyncio.gather(*(self._query_peer(each, timeout_us) for each in peers))
        for name, sample in zip(peers, samples, strict=True):
            if sample and sample.received_us - sample.sent_us <= _MAX_FAST_ROUND_TRIP_US:
                self._fast_times_us[name] = sample.received_us
        return dict(zip(peers, samples, strict=True))

    async def _query_peer(self, name: str, timeout_us: int) -> ClockSample | None:
        transport, peer = self._session.transport, name
        if self._edge and name == EDGE:
            transport, peer = self._edge, format_edge_peer(self._link)
        query, sent_us = self.link_time.create_query(), self._read_local_us()
        try:
            report = await READ_CLOCKS.send_request(
                transport, peer, query, timeout_us / MICROSECONDS
            )
        except UnavailableError:
            return None
        return ClockSample(report, sent_us, self._read_local_us())


def _read_state(path: Path) -> SavedTime | None:
    """Without the state, link time only has a larger error until the nodes verify it."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=SavedTime)
    except (OSError, msgspec.DecodeError):
        return None


def _write_state(path: Path, state: SavedTime | None) -> None:
    try:
        write_private_file(path, msgspec.json.encode(state))
    except OSError as error:
        _logger.error("link_time_not_stored", path=str(path), error=str(error))
