"""Keeps this node's etcd member running, without letting an old or empty disk erase commits.

| The other members | This node's disk | Action |
|---|---|---|
| have a quorum | any | discard it, join as a learner, vote once caught up |
| have none | a voter's log | resume |
| have none | empty | wait; if a majority is empty, bootstrap a new cluster with a new token |

A voter discards its log if a majority of the nodes is reachable and still forms no quorum, if more
members are in another quorum, or if its state differs from theirs. That is safe because etcd holds
nothing that cannot be written back from the nodes.
"""

import asyncio
import contextlib
import math
import secrets
import time
from collections import Counter, deque

import msgspec
import structlog

from rokstad.configuration.model import NodeInfo
from rokstad.context.node_context import NodeContext
from rokstad.errors import UnavailableError
from rokstad.net.calls import Call
from rokstad.node.control.failure_detection import ForkDetector, StallDetector, VoterIds
from rokstad.node.etcd.client import EtcdClient
from rokstad.node.etcd.divergence import DivergenceDetector
from rokstad.node.etcd.process import EtcdProcess, get_peer_url

_RETRY_SECONDS = 0.25
_HEALTH_CHECK_SECONDS = 3.0
# A bootstrap waits this long for the last nodes, which would otherwise join one at a time.
_BOOTSTRAP_DELAY_SECONDS = 3.0
_ELECTION_SECONDS = 6.0
_LEARNER_SECONDS = 15.0
_MAX_FAILED_STARTS = 3
# A member that has stopped twice in this time is reported, even while it votes.
_CRASH_LOOP_SECONDS = 120.0

_logger = structlog.get_logger()


class _MemberStatus(msgspec.Struct):
    """`cluster_id` is set while the member is in a quorum, `bootstrap_token` before its first."""

    is_voter: bool
    is_running: bool
    bootstrap_token: str
    cluster_id: int | None
    voter_ids: VoterIds = ()


_MEMBER_STATUS = Call("etcd.status", type(None), _MemberStatus)


class EtcdSupervisor:
    """The service that starts, checks and restarts the local member."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._node = context.configuration.nodes[context.name]
        self._process = EtcdProcess(
            context.settings, self._node, lambda: context.configuration.revoked_serial_numbers
        )
        tls = context.settings.credentials.create_context(is_server=False)
        self._local = EtcdClient(tls, lambda: [self._node])
        self._others = EtcdClient(
            tls, lambda: [node for node in self._etcd_nodes if node.name != context.name]
        )
        self._divergence = DivergenceDetector(self._local, self._others)
        self._incarnation = context.configuration.incarnation
        self._bootstrap_token = ""
        self._cluster_id: int | None = None
        self._voter_ids: VoterIds = ()
        self._learner_id: int | None = None
        self._has_voted = False
        self._failed_start_count = 0
        # By peer URL, because a learner that keeps crashing gets a new id at each start.
        self._learner_first_seen: dict[str, float] = {}
        self._stop_times = deque([-math.inf] * 2, maxlen=2)
        self._stop_reason = ""
        context.health_checks["etcd_member"] = self._check_member
        context.is_etcd_member_joining = self._is_joining
        _MEMBER_STATUS.register_handler(context.transport, self._answer_status)

    async def run(self) -> None:
        try:
            while True:
                try:
                    await self._run_member()
                except (UnavailableError, OSError) as error:
                    _logger.warning("etcd_start_delayed", error=str(error))
                await self._process.stop(timeout_seconds=0)
                await asyncio.sleep(2 * _RETRY_SECONDS)
        finally:
            await self._process.stop(timeout_seconds=1.5)
            await self._local.aclose()
            await self._others.aclose()

    @property
    def _etcd_nodes(self) -> list[NodeInfo]:
        return self._context.configuration.etcd_nodes

    @property
    def _is_member(self) -> bool:
        return any(node.name == self._node.name for node in self._etcd_nodes)

    def _check_member(self) -> str | None:
        if not self._is_member:
            return None
        if time.monotonic() - self._stop_times[0] < _CRASH_LOOP_SECONDS:
            return f"has an etcd member that restarts repeatedly ({self._stop_reason}); see its log"
        if self._cluster_id is None or not self._process.is_running:
            return "has an etcd member that is not in a quorum"
        return None

    def _is_joining(self) -> bool:
        return self._is_member and not (self._has_voted and self._process.is_running)

    def _is_majority(self, count: int) -> bool:
        return 2 * count > len(self._etcd_nodes)

    def _can_form_quorum(self, statuses: dict[str, _MemberStatus]) -> bool:
        return self._is_majority(
            sum(status.is_voter or bool(status.bootstrap_token) for status in statuses.values())
        )

    async def _run_member(self) -> None:
        self._bootstrap_token, self._cluster_id, self._learner_id = "", None, None
        self._has_voted = False
        if not self._is_member or self._failed_start_count >= _MAX_FAILED_STARTS:
            await self._process.discard_data()
        started = time.monotonic()
        while self._is_member and not await self._try_start(time.monotonic() - started):  # noqa: ASYNC110
            await asyncio.sleep(_RETRY_SECONDS)
        if self._is_member:
            self._failed_start_count += 1
            self._learner_first_seen.clear()
            self._stop_reason = await self._monitor_member()
            self._stop_times.append(time.monotonic())
            _logger.warning("etcd_member_stopped", reason=self._stop_reason)
            await asyncio.sleep(min(self._failed_start_count, 10) * _RETRY_SECONDS)

    async def _try_start(self, elapsed_seconds: float) -> bool:
        statuses = await self._collect_statuses()
        has_voter = any(status.is_voter for status in statuses.values())
        is_bootstrapping = _get_lowest_token(statuses) and not has_voter
        if not is_bootstrapping and await self._others.probe_quorum():
            await self._join_as_learner()
            return True
        running_count = sum(status.is_voter and status.is_running for status in statuses.values())
        if self._is_majority(running_count) and elapsed_seconds < _ELECTION_SECONDS:
            return False
        peer_urls = {node.name: get_peer_url(node) for node in self._etcd_nodes}
        if self._process.has_voter_data:
            _logger.info("etcd_resuming")
            await self._process.start(peer_urls)
            return True
        self._bootstrap_token = self._choose_bootstrap_token(statuses, elapsed_seconds)
        if self._bootstrap_token:
            _logger.info("etcd_bootstrapping")
            await self._process.discard_data()
            await self._process.start(peer_urls, bootstrap_token=self._bootstrap_token)
        return bool(self._bootstrap_token)

    def _choose_bootstrap_token(
        self, statuses: dict[str, _MemberStatus], elapsed_seconds: float
    ) -> str:
        empty_nodes = [name for name, status in statuses.items() if not status.is_voter]
        if not self._is_majority(len(empty_nodes)):
            return ""
        is_due = (
            len(statuses) == len(self._etcd_nodes) or elapsed_seconds > _BOOTSTRAP_DELAY_SECONDS
        )
        is_initiator = is_due and self._node.name == min(empty_nodes)
        return _get_lowest_token(statuses) or (secrets.token_hex(8) if is_initiator else "")

    async def _join_as_learner(self) -> None:
        own_url, now = get_peer_url(self._node), time.monotonic()
        members = await self._others.list_members()
        for member in members:
            if member.is_learner and own_url not in member.peer_urls:
                # etcd allows one learner at a time, so one that died must be removed.
                first_seen = self._learner_first_seen.setdefault(member.peer_urls[0], now)
                if now - first_seen < _LEARNER_SECONDS:
                    raise UnavailableError(f"the learner {member.peer_urls[0]} is still joining")
                await self._others.remove_member(member.member_id)
        for member in members:
            if own_url in member.peer_urls:
                await self._others.remove_member(member.member_id)
        await self._process.discard_data()
        peer_urls = {}
        for member in await self._others.add_learner(own_url):
            if own_url in member.peer_urls:
                self._learner_id = member.member_id
                peer_urls[self._node.name] = own_url
            else:
                peer_urls[str(member.member_id)] = member.peer_urls[0]
        _logger.info("etcd_joining_as_learner")
        await self._process.start(peer_urls)

    async def _monitor_member(self) -> str:
        """Return the reason why the member must stop."""
        stall, fork = StallDetector(time.monotonic()), ForkDetector()
        while self._process.is_running:
            await self._process.follow_revocations()
            await self._process.follow_authorities()
            await self._check_quorum()
            previous, self._incarnation = self._incarnation, self._context.configuration.incarnation
            is_stranded = self._cluster_id is None and self._process.has_voter_data
            if is_stranded and previous != self._incarnation:
                await self._process.discard_data()
                return "the cluster has a new incarnation, without this member's quorum"
            # Waiting for a silent node at every check would delay the detection of a stall.
            is_stalled = stall.failed_check_count > 0 and not self._bootstrap_token
            statuses = await self._collect_statuses(is_quorum_sufficient=is_stalled)
            # A member that left the configuration counts toward the quorum until it is removed.
            is_successful, is_possible = self._cluster_id is not None, True
            if self._is_member:
                is_successful |= not self._is_majority(len(statuses))
                is_possible = self._can_form_quorum(statuses) or not self._process.has_voter_data
            if stall.record_check(
                is_successful=is_successful, is_quorum_possible=is_possible, now=time.monotonic()
            ):
                await self._process.discard_data()
                return f"in no quorum at {stall.failed_check_count} consecutive checks"
            if self._is_superseded(statuses):
                await self._process.discard_data()
                return "the other members belong to another etcd cluster"
            all_ids = [status.voter_ids for status in statuses.values() if status.cluster_id]
            if fork.record_check(self._voter_ids, all_ids, now=time.monotonic()):
                await self._process.discard_data()
                return "the other members belong to another quorum of this etcd cluster"
            if self._voter_ids and await self._divergence.is_diverged(self._list_peers(statuses)):
                await self._process.discard_data()
                return "its state differs from that of the other members"
            await asyncio.sleep(_HEALTH_CHECK_SECONDS if self._cluster_id else _RETRY_SECONDS)
        return "the process exited"

    async def _check_quorum(self) -> None:
        if self._learner_id is not None:
            with contextlib.suppress(UnavailableError):
                await self._others.promote_learner(self._learner_id)
        # A learner refuses linearizable reads, so success also proves the promotion.
        self._cluster_id = await self._local.probe_quorum()
        if self._cluster_id and self._failed_start_count:
            self._process.mark_voter(self._cluster_id)
            self._bootstrap_token, self._learner_id, self._failed_start_count = "", None, 0
            self._has_voted = True
            _logger.info("etcd_voting")
        members = []
        if self._cluster_id:
            with contextlib.suppress(UnavailableError):
                members = await self._local.list_known_members()
        self._voter_ids = tuple(sorted(each.member_id for each in members if not each.is_learner))

    def _list_peers(self, statuses: dict[str, _MemberStatus]) -> list[NodeInfo]:
        """Return the other nodes whose members are in the same quorum."""
        names = {name for name, status in statuses.items() if status.voter_ids == self._voter_ids}
        return [node for node in self._etcd_nodes if node.name in names - {self._node.name}]

    def _is_superseded(self, statuses: dict[str, _MemberStatus]) -> bool:
        cluster_sizes = Counter(status.cluster_id for status in statuses.values())
        return self._bootstrap_token > _get_lowest_token(statuses) or any(
            cluster_id and self._process.has_voted_elsewhere(cluster_id)
            for cluster_id, size in cluster_sizes.items()
            if self._is_majority(size)
        )

    async def _collect_statuses(
        self, *, is_quorum_sufficient: bool = False
    ) -> dict[str, _MemberStatus]:
        return await _MEMBER_STATUS.gather_replies(
            self._context.transport,
            [node.name for node in self._etcd_nodes],
            None,
            is_sufficient=lambda statuses: is_quorum_sufficient and self._can_form_quorum(statuses),
        )

    async def _answer_status(self, _request: None) -> _MemberStatus:
        process = self._process
        return _MemberStatus(
            process.has_voter_data,
            process.is_running,
            self._bootstrap_token,
            self._cluster_id,
            self._voter_ids,
        )


def _get_lowest_token(statuses: dict[str, _MemberStatus]) -> str:
    return min(filter(None, (status.bootstrap_token for status in statuses.values())), default="")
