"""Registers this node in etcd, follows the live nodes and owners, and elects as coordinator."""

import asyncio
import contextlib
import math
import time
from collections.abc import Mapping

import structlog

from rokstad.configuration.election import elect_owners, rebalance_owners
from rokstad.configuration.encoding import decode_compressed, encode_compressed
from rokstad.configuration.model import Inventory
from rokstad.configuration.placement import LinkGroup, group_links
from rokstad.context.node_context import NodeContext
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.net.calls import Call, OneWayCall
from rokstad.node.control.failure_detection import LeaseTracker
from rokstad.node.etcd.client import EtcdClient, EtcdEntry
from rokstad.node.etcd.keys import NODE_PREFIX, OWNERS_KEY, STATE_PREFIX, VERSION_KEY
from rokstad.node.etcd.lease import LEASE_TTL_SECONDS, RENEWAL_SECONDS, Lease, Renewal
from rokstad.ownership.ownership_transfers import OwnershipTransfers
from rokstad.processes import run_concurrently, wait_for_event

# By link: the owner that gives it up, and its successor.
_Moves = dict[str, tuple[str, str]]

_MOVE_LINKS = OneWayCall("membership.move_links", _Moves)
_REFRESH = OneWayCall("membership.refresh", type(None))
PING = Call("membership.ping", type(None), type(None))
# The interval between the coordinator's reads of the state in etcd.
_POLL_SECONDS = 1.0
# Other nodes read it when a renewal of their lease shows a change. A member that is slow to apply
# changes could hide one, so they also read it at this interval.
_MAX_POLL_SECONDS = 15.0
# The interval after a sign of a failure, and while this node has no lease.
_FAST_POLL_SECONDS = 0.25
# Polling is fast for this long after a sign of a failure, so that an expiry is seen at once.
_FAST_POLL_DURATION_SECONDS = 2 * LEASE_TTL_SECONDS
# After etcd has lost every lease, elections wait this long after the latest registration.
_REGISTRATION_SECONDS = 3.0
# They wait at most this long after the first registration.
_MAX_REGISTRATION_SECONDS = 15.0
# A node gets links from live owners only after it has been live for this long. By then, links
# have caught up with the outage, which another change of owner would prolong.
_STABLE_SECONDS = 300.0
# A node gets one group of links at this interval, so a site that returns has its share in minutes.
_REBALANCE_SECONDS = 2.0
# The shortest silence that can also let a lease expire.
_PING_TIMEOUT_SECONDS = LEASE_TTL_SECONDS - RENEWAL_SECONDS
# A node's key has a value for this long after it resigned a link. Rebalancing avoids such nodes.
_RESIGNED_SECONDS = 600.0
# Its value if it has only shed links, which shows no fault.
_SHED_VALUE = b"shed"
# Its value while it catches up after a start. It has no links then, but no spare time either.
_RECOVERING_VALUE = b"recovering"

_logger = structlog.get_logger()


class Membership:
    """The service that maintains `context.live_nodes` and `context.owners`."""

    def __init__(self, context: NodeContext, etcd: EtcdClient, lease: Lease) -> None:
        self.version_value = b""
        self._context = context
        self._etcd = etcd
        self._lease = lease
        self._nodes: dict[str, EtcdEntry] = {}
        self._coordinator: str | None = None
        self._owners_entry = EtcdEntry(OWNERS_KEY)
        self._leases = LeaseTracker()
        self._groups: tuple[Inventory, list[LinkGroup]] = ({}, [])
        self._election_inputs: object = None
        # The start of the last read that showed this node as live, with its lease and version.
        self._live_read: Renewal | None = None
        self._fast_poll_deadline = self._resigned_deadline = self._shed_deadline = 0.0
        # The moves that the next write of the owners is to include.
        self._moves: _Moves = {}
        self._rebalance_deadline = 0.0
        self._resignation_count = 0
        self._is_pinging = False
        # The etcd term before an election during which no ping was outstanding, or 0.
        self._unprobed_term = 0
        self._transfers = OwnershipTransfers(context, self._request_election)
        self._refresh, self._slow_read = asyncio.Event(), asyncio.Event()
        PING.register_handler(context.transport, lambda _: asyncio.sleep(0))
        _REFRESH.register_handler(context.transport, lambda _: self._refresh.set())
        _MOVE_LINKS.register_handler(context.transport, self._receive_moves)
        context.transport.add_disconnect_listener(self._handle_disconnect)
        lease.on_version_change = self._handle_version_change

    def has_lease(self) -> bool:
        """Return whether the state that shows this node as live was current recently."""
        return time.monotonic() < self._get_confirmation_time() + LEASE_TTL_SECONDS

    def is_coordinator(self) -> bool:
        return self._coordinator == self._context.name and self.has_lease()

    def get_groups(self) -> list[LinkGroup]:
        inventory = self._context.configuration.links
        if self._groups[0] is not inventory:
            self._groups = inventory, group_links(inventory)
        return self._groups[1]

    def request_refresh(self) -> None:
        self._refresh.set()

    async def run(self) -> None:
        await run_concurrently(self._lease.run(), self._poll_etcd(), self._detect_silent_nodes())

    async def refresh_state(self) -> None:
        """Read etcd, or raise `UnavailableError`. Then attempt the writes that are due."""
        await self._read_state()
        with contextlib.suppress(UnavailableError):
            await self._register_node()
            await self._revoke_failed_nodes()
            await self._update_owners()

    async def _poll_etcd(self) -> None:
        is_available = True
        while True:
            try:
                await self.refresh_state()
                if not is_available:
                    _logger.info("etcd_available")
                is_available = True
            except UnavailableError as error:
                if is_available:
                    _logger.warning("etcd_unavailable", error=str(error))
                is_available = False
                self._slow_read.set()
                # Their causes may end with the outage. Owners repeat those that remain valid.
                self._context.resigned_links.clear()
                self._context.shed_links.clear()
                self._moves.clear()
                self._fast_poll_deadline = time.monotonic() + _FAST_POLL_DURATION_SECONDS
            await self._wait_until_read_due()

    async def _wait_until_read_due(self) -> None:
        now = time.monotonic()
        if now < self._fast_poll_deadline or not self.has_lease():
            await wait_for_event(self._refresh, _FAST_POLL_SECONDS)
        elif self.is_coordinator():
            await wait_for_event(self._refresh, _POLL_SECONDS)
        else:
            # An overdue renewal is the sign of an etcd election, which `_read_state` looks for.
            timeout_seconds = _POLL_SECONDS
            deadline = now + _MAX_POLL_SECONDS
            while not await wait_for_event(self._refresh, timeout_seconds):
                due_time = self._get_confirmation_time() + RENEWAL_SECONDS + _FAST_POLL_SECONDS
                timeout_seconds = min(due_time, deadline) - time.monotonic()
                if timeout_seconds <= 0 or self._context.resigned_links or self._context.shed_links:
                    break

    def _get_confirmation_time(self) -> float:
        """Return the last time at which the state that was read was current, and had this node."""
        read, renewal = self._live_read, self._lease.renewal
        if read is None:
            return -math.inf
        is_unchanged = (renewal.lease_id, renewal.version) == (read.lease_id, read.version)
        return max(read.start_time, renewal.start_time) if is_unchanged else read.start_time

    def _handle_version_change(self) -> None:
        if self._lease.renewal.version != self._etcd.version:
            self._refresh.set()

    def _request_election(self) -> None:
        self._election_inputs = None
        self._refresh.set()

    def _handle_disconnect(self, peer: str) -> None:
        if peer in self._nodes:
            self._fast_poll_deadline = time.monotonic() + _FAST_POLL_DURATION_SECONDS
            self._refresh.set()
            # Reconnecting reveals whether the process is gone.
            asyncio.get_running_loop().call_later(
                _FAST_POLL_SECONDS,
                _REFRESH.send_message,
                self._context.transport,
                peer,
                None,
            )

    async def _detect_silent_nodes(self) -> None:
        """Ping all nodes around an etcd election, to find those that died with its leader."""
        context = self._context
        while await self._slow_read.wait():
            sent_at, nodes = time.monotonic(), context.live_nodes
            term = self._unprobed_term or self._etcd.version.raft_term
            self._is_pinging, self._unprobed_term = True, 0
            responses = await PING.gather_replies(
                context.transport, nodes, None, _PING_TIMEOUT_SECONDS
            )
            self._is_pinging = False
            if context.configuration.is_majority(responses):
                self._leases.observe_silence(
                    nodes - responses.keys(), sent_at=sent_at, raft_term=term, now=time.monotonic()
                )
                self._refresh.set()
            await asyncio.sleep(_POLL_SECONDS)

    async def _revoke_failed_nodes(self) -> None:
        refusal_times, now = self._context.transport.refusal_times, time.monotonic()
        term = self._etcd.version.raft_term
        for name in self._leases.find_failed_nodes(refusal_times, raft_term=term, now=now):
            await self._etcd.revoke_lease(self._nodes[name].lease)
            self._leases.record_revocation(name, now=now)
            self._broadcast_refresh()

    async def _read_state(self) -> None:
        context, started, term = self._context, time.monotonic(), self._etcd.version.raft_term
        timer = asyncio.get_running_loop().call_later(_FAST_POLL_SECONDS, self._slow_read.set)
        try:
            entries = await self._etcd.get_entries(STATE_PREFIX)
        finally:
            timer.cancel()
        # A short election delays no read, but extends the leases all the same.
        if term != self._etcd.version.raft_term and not self._is_pinging:
            self._unprobed_term = term
        if self._unprobed_term:
            self._slow_read.set()
        else:
            self._slow_read.clear()
        self.version_value = entries.get(VERSION_KEY, EtcdEntry(VERSION_KEY)).value
        keys = {name: NODE_PREFIX + name.encode() for name in context.configuration.nodes}
        self._nodes = {name: entries[key] for name, key in keys.items() if key in entries}
        self._coordinator = min(
            self._nodes, key=lambda name: self._nodes[name].create_revision, default=None
        )
        # A node can start and register during a slow read, so `started` would be too early.
        leases = {name: entry.lease for name, entry in self._nodes.items()}
        self._leases.observe_leases(leases, now=time.monotonic())
        lease_id, self._live_read = self._lease.lease_id, None
        if lease_id is not None and lease_id in leases.values():
            self._live_read = Renewal(lease_id, started, self._etcd.version)
        if context.live_nodes - self._nodes.keys() and self._coordinator:
            # No node announces an expiry, and the first renewal to show one is rarely its own.
            _REFRESH.send_message(context.transport, self._coordinator, None)

        # A new etcd cluster has no owners. The known ones stay until they are written back.
        owners, entry = context.owners, entries.get(OWNERS_KEY, EtcdEntry(OWNERS_KEY))
        if entry.value and entry.value != self._owners_entry.value:
            try:
                owners = decode_compressed(entry.value, dict[str, str])
            except InvalidInputError:
                # etcd has no checksum on stored values. The coordinator replaces an empty one.
                await self._write_entry(entry, b"")
                entry.value = b""
        self._owners_entry = entry
        if self._nodes.keys() != context.live_nodes or owners is not context.owners:
            context.live_nodes, context.owners = frozenset(self._nodes), owners
            _logger.info(
                "membership_changed",
                dead_nodes=sorted(keys.keys() - self._nodes),
                owned_link_count=list(owners.values()).count(context.name),
            )
            context.notify_listeners()

    async def _register_node(self) -> None:
        name, lease_id = self._context.name, self._lease.lease_id
        entry = self._nodes.get(name, EtcdEntry(NODE_PREFIX + name.encode()))
        # Each resignation changes the value, so `mod_revision` orders nodes by their latest one.
        value = _SHED_VALUE if time.monotonic() < self._shed_deadline else b""
        if self._context.is_catching_up():
            value = _RECOVERING_VALUE
        if time.monotonic() < self._resigned_deadline:
            value = b"resigned %d" % self._resignation_count
        if lease_id is not None and (entry.lease, entry.value) != (lease_id, value):
            await self._write_entry(entry, value, lease_id)

    async def _update_owners(self) -> None:
        context = self._context
        resigned = {
            link for link in context.resigned_links if context.owners.get(link) == context.name
        }
        context.resigned_links.intersection_update(resigned)
        owners = self._elect_owners() if self.is_coordinator() else None
        if owners is not None:
            owners = self._transfers.defer_transfers(owners)
        moves = {
            link: (context.name, successor)
            for link, successor in self._choose_successors(
                owners or context.owners, resigned
            ).items()
        }
        if moves and self._coordinator and not self.is_coordinator():
            # With many writers of one key, the slowest node would lose every race.
            _MOVE_LINKS.send_message(context.transport, self._coordinator, moves)
        moves, self._moves = self._moves | moves, {}
        # A resignation must also succeed without a connection to the coordinator.
        if moves and (resigned or self.is_coordinator()):
            owners = {**(owners or context.owners)} | {
                link: successor
                for link, (owner, successor) in moves.items()
                if context.owners.get(link) == owner
            }
        if owners is not None and (owners != context.owners or not self._owners_entry.value):
            self._election_inputs = None
            if not await self._write_entry(self._owners_entry, encode_compressed(owners)):
                self._moves = moves | self._moves
                return
        context.resigned_links.difference_update(resigned)

    def _is_registration_pending(self, now: float) -> bool:
        """Return whether nodes without a lease may only be slower to register than this one.

        A deposed etcd leader can revoke every lease (etcd issue 15247). So does a restart of all
        nodes, after which the first to register would otherwise get the links of the others.
        """
        times = self._leases.first_seen_times.values()
        deadline = min(max(times) + _REGISTRATION_SECONDS, min(times) + _MAX_REGISTRATION_SECONDS)
        is_complete = self._context.configuration.voters <= self._context.live_nodes
        return not is_complete and now < deadline

    def _elect_owners(self) -> Mapping[str, str] | None:
        """Return the owners, or None if no election is due."""
        context, configuration, now = self._context, self._context.configuration, time.monotonic()
        if self._is_registration_pending(now):
            return None
        inputs = (configuration.version, context.live_nodes, self._owners_entry.value)
        if inputs == self._election_inputs and now < self._rebalance_deadline:
            return None
        self._election_inputs = inputs
        planned = self._transfers.get_planned_owners()
        groups, limited_nodes = self.get_groups(), self._list_limited_nodes()
        recovering = {name for name, each in self._nodes.items() if each.value == _RECOVERING_VALUE}
        owners = elect_owners(
            configuration, groups, planned, context.live_nodes, limited_nodes, recovering
        )
        if now < self._rebalance_deadline:
            return owners
        self._rebalance_deadline = now + _REBALANCE_SECONDS
        stable_nodes = [
            name
            for name, entry in self._nodes.items()
            if not entry.value
            and now > self._leases.first_seen_times[entry.lease] + _STABLE_SECONDS
        ]
        # Links that a failure did not affect keep their owners while it lasts.
        if not context.live_nodes.issuperset(configuration.placement_nodes):
            return owners
        return rebalance_owners(configuration, groups, owners, stable_nodes)

    def _receive_moves(self, moves: _Moves) -> None:
        self._moves |= moves
        self._refresh.set()

    def _choose_successors(self, owners: Mapping[str, str], resigned: set[str]) -> dict[str, str]:
        """Return the next owner of each link that this node has shed or `resigned`."""
        shed, self._context.shed_links = self._context.shed_links, {}
        if shed:
            self._shed_deadline = time.monotonic() + _RESIGNED_SECONDS
        return shed | self._pass_links(owners, resigned) if resigned else shed

    def _list_limited_nodes(self) -> list[str]:
        return [name for name, entry in self._nodes.items() if entry.value]

    def _pass_links(self, owners: Mapping[str, str], links: set[str]) -> dict[str, str]:
        context = self._context
        self._resigned_deadline = time.monotonic() + _RESIGNED_SECONDS
        self._resignation_count += 1
        others = context.live_nodes - {context.name}
        # Two nodes with the same fault must not pass a link back and forth.
        preferred = {name for name in others if self._nodes[name].value in (b"", _SHED_VALUE)}
        successors = {
            link: min(candidates, key=lambda name: self._nodes[name].mod_revision)
            for link in links & context.configuration.placements.keys()
            if (candidates := others & set(context.configuration.placements[link].owner_candidates))
        }
        successors |= elect_owners(
            context.configuration, self.get_groups(), owners, preferred, self._list_limited_nodes()
        )
        _logger.warning("links_resigned", links=sorted(links))
        return {link: successors[link] for link in links & successors.keys()}

    async def _write_entry(self, entry: EtcdEntry, value: bytes, lease_id: int = 0) -> bool:
        is_written = await self._etcd.compare_and_put(entry, value, lease_id=lease_id)
        self._broadcast_refresh()
        return is_written

    def _broadcast_refresh(self) -> None:
        for name in {self._context.name, *self._nodes}:
            _REFRESH.send_message(self._context.transport, name, None)
