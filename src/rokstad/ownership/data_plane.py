"""All replication and collection logic of one node, without I/O.

A driver passes in frames, the time, the configuration and completed disk operations. After any of
these it calls `drain_output` and performs the result. It also drives the runtime's `WorkerPool`.
docs/architecture.md explains the protocol.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from rokstad.configuration.model import Configuration, Freshness
from rokstad.ownership.events import Event, ReplicaStatus, ResignationRequested
from rokstad.ownership.load_shedding import LoadShedder
from rokstad.ownership.owner import Owner
from rokstad.ownership.runtime import NodeRuntime, ShardContext
from rokstad.ownership.shard import Shard
from rokstad.ownership.side_information import SideInformation
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import RadioBudget
from rokstad.protocol.records import UNVERIFIED_RATES_KEY, StateRecord
from rokstad.replication import messages
from rokstad.replication.disk import DiskOperation, WriteOperation
from rokstad.replication.frames import GATEWAY_REQUEST_DECODER, NODE_DECODER, decode_frame
from rokstad.replication.timers import RetryTimer
from rokstad.replication.transfers import TransferScheduler
from rokstad.storage.identities import Identities, IdentityMap, is_prefix, list_identities

# The timers of an idle link run only at this interval.
_IDLE_INTERVAL_SECONDS = 0.45
# A timer that one of these starts, as after a missed write, can wait that long.
_ROUTINE_MESSAGES = {messages.Write, messages.WriteVote, messages.Heartbeat, messages.HeartbeatVote}
# After a start, a node is catching up until at most this many of its replicas are recovering.
_MAX_RECOVERING_COUNT = 64


@dataclass(slots=True)
class Output:
    """(peer, frame) pairs to send, operations to execute and pass back, and events to handle."""

    frames: list[tuple[str, bytes]]
    disk_operations: list[DiskOperation]
    events: list[Event]


class DataPlane:
    """The shards of a node."""

    def __init__(
        self, runtime: NodeRuntime, configuration: Configuration, radio_key: bytes
    ) -> None:
        self._runtime = runtime
        self._radio_key = radio_key
        self._incarnation = runtime.rng.getrandbits(63)
        self._shards: dict[str, Shard] = {}
        # The links whose timers run at every step, as an ordered set.
        self._active_links: dict[str, None] = {}
        self._idle_timer = RetryTimer(runtime.clock, _IDLE_INTERVAL_SECONDS)
        self._configuration, self._placements = configuration, configuration.placements
        self._owners: Mapping[str, str] = {}
        runtime.cluster_incarnation = configuration.incarnation
        # The configured identities of the links whose stored addresses denote other installations.
        self._conflicts: IdentityMap = {}
        self._locked_links: set[str] = set()
        # By link: its sensors in the last configuration, and their identities.
        self._identity_cache: dict[str, tuple[Sequence[SensorInfo], Identities]] = {}
        self._has_caught_up = False
        self._transfers = TransferScheduler()
        self._shedder = LoadShedder(runtime.name, runtime.rng)
        self._side_information = SideInformation(runtime, configuration)
        self.apply_configuration(configuration, {}, Freshness.UNCHECKED)

    def get_owner(self, link: str) -> Owner | None:
        """Return the local owner of `link` if a quorum has synced its epoch."""
        shard = self._shards.get(link)
        return shard.get_owner() if shard else None

    def get_replica_statuses(self) -> dict[str, ReplicaStatus]:
        return {link: shard.get_status() for link, shard in self._shards.items()} | {
            link: ReplicaStatus("recovering", self._runtime.store.get_epoch(link))
            for link in self._conflicts
        }

    def is_catching_up(self) -> bool:
        """Return whether the recovery that followed the start still takes most of the CPU."""
        if not self._has_caught_up:
            replicas = [shard.replica for shard in self._shards.values() if shard.replica]
            recovering_count = sum(not replica.is_recovered for replica in replicas)
            self._has_caught_up = recovering_count <= _MAX_RECOVERING_COUNT
        return not self._has_caught_up

    def get_replica_state(self, link: str) -> str | None:
        """Return the `ReplicaStatus.state` of `link`, unless this node cannot use its records."""
        return self._shards[link].get_status().state if link in self._shards else None

    def describe_repair(self, missing_readings: int) -> str | None:
        """See `RepairRate.describe_progress`."""
        return self._transfers.rate.describe_progress(missing_readings, self._runtime.clock.now)

    def lock_conflicting_links(self) -> IdentityMap:
        """Return the links to readdress. They stay unused until `unlock_conflicting_links`."""
        runtime = self._runtime
        # Otherwise the configuration may be older than the store.
        if runtime.configuration_freshness is Freshness.RECOVERED:
            self._locked_links = {
                link for link in self._conflicts if not runtime.disk.has_pending_write(link)
            }
        return {link: self._conflicts[link] for link in self._locked_links}

    def unlock_conflicting_links(self) -> None:
        """Let the next `apply_configuration` compare the locked links with the store again."""
        self._locked_links = set()

    def is_busy(self) -> bool:
        """Return whether background work should yield to the ticks. Any thread may call this."""
        return self._shedder.is_busy

    def accept_link(self, link: str) -> bool:
        """Return whether this node takes `link` from an overloaded owner."""
        replica = self._shards[link].replica if link in self._shards else None
        return (
            replica is not None and replica.repairer.has_caught_up and self._shedder.accept_link()
        )

    def prepare_ownership(self, link: str) -> bool:
        """See `Shard.prepare_ownership`."""
        return link not in self._shards or self._shards[link].prepare_ownership()

    def apply_configuration(
        self,
        configuration: Configuration,
        owners: Mapping[str, str],
        freshness: Freshness,
    ) -> None:
        """Follow `configuration` and the elected owner of each link."""
        runtime, previous_owners, self._owners = self._runtime, self._owners, dict(owners)
        self._side_information.apply_configuration(configuration, self._owners)
        self._shedder.set_owners(owners)
        is_unchanged = configuration is self._configuration and not self._conflicts
        if is_unchanged and previous_owners and freshness is runtime.configuration_freshness:
            # Every node sees each change of any link's owner.
            for link, shard in self._shards.items():
                if owners.get(link) != previous_owners.get(link):
                    self._assign_roles(link, shard)
            return
        # Only a recovered configuration shows that a link did not exist before.
        was_recovered = runtime.configuration_freshness is Freshness.RECOVERED
        known_links = self._placements if was_recovered else configuration.placements
        runtime.configuration_freshness = freshness
        runtime.nodes, runtime.abandoned_nodes = configuration.nodes, configuration.abandoned_nodes
        replica_sets = configuration.placements.values()
        runtime.link_count = sum(runtime.name in each.nodes for each in replica_sets)
        self._configuration, self._placements = configuration, configuration.placements
        # The data of a link that is not configured stays on disk: the configuration may be old.
        for link in [link for link in self._shards if link not in self._placements]:
            self._shards.pop(link).release_roles()
        stored_links = set(runtime.store.get_links())
        if configuration.incarnation != runtime.cluster_incarnation:
            runtime.cluster_incarnation = configuration.incarnation
            self._enter_incarnation(stored_links)
        self._conflicts = {}
        for link, replica_set in self._placements.items():
            if not (
                link in self._shards or runtime.name in replica_set.nodes or link in stored_links
            ):
                continue
            identities = self._get_identities(link, configuration.links[link])
            if self._has_conflict(link, identities):
                self._suspend_link(link, identities, is_owner=owners.get(link) == runtime.name)
                continue
            if link not in self._shards:
                is_unknown = link not in known_links and link not in stored_links
                is_new = is_unknown and replica_set.version == 1
                context = ShardContext(runtime, link, replica_set, is_new_link=is_new)
                self._shards[link] = Shard(context, self._transfers, self._side_information)
            context = self._shards[link].context
            context.set_identities(identities)
            context.may_join = _may_join(configuration, runtime.name, link)
            self._assign_roles(link, self._shards[link])

    def advance_time(self, now: float) -> None:
        """Run the timers. `now` is the machine's monotonic time in seconds."""
        self._runtime.advance_time(now)
        self._runtime.workers.advance_time()
        self._transfers.advance_time()
        workers = self._runtime.workers
        delays = workers.get_delay(), workers.get_queueing_delay()
        if count := self._shedder.record_step(
            now, *delays, self._runtime.counters["missed_beacons"]
        ):
            for link in self._shedder.choose_offers(count, self._is_late):
                self._runtime.events.append(ResignationRequested(link, "overloaded"))
        includes_idle = self._idle_timer.poll_expiry()
        self._side_information.advance_time(includes_idle=includes_idle)
        links = list(self._shards if includes_idle else self._active_links)
        self._active_links.clear()
        for link in links:
            if shard := self._shards.get(link):
                shard.advance_time()
                if not shard.is_idle:
                    self._active_links[link] = None
                    if shard.is_finished:
                        del self._shards[link]

    def receive_node_frame(self, node: str, frame: bytes) -> None:
        self._runtime.frame_times[node] = self._runtime.clock.now
        entries = decode_frame(frame, NODE_DECODER)
        if entries is None:
            self._runtime.counters["malformed_frames"] += 1
        for entry in entries or ():
            self._route_node_message(node, *entry)

    def receive_gateway_frame(self, peer: str, frame: bytes) -> None:
        entries = decode_frame(frame, GATEWAY_REQUEST_DECODER)
        if entries is None:
            self._runtime.counters["malformed_frames"] += 1
        for link, _, request in entries or ():
            shard = self._shards.get(link)
            if not (shard and shard.receive_gateway_request(peer, request)):
                self._send_owner_report(peer, link, request.session)
                if shard:
                    self._wake_shard(link, shard)

    def finish_disk_operation(self, operation: DiskOperation) -> None:
        if type(operation) is WriteOperation and operation.records:
            self._runtime.counters["disk_transactions"] += 1
        if operation.errors:
            self._runtime.counters["disk_errors"] += 1
        self._runtime.disk.finish_operation(operation)

    def report_damage(self, link: str) -> None:
        """Account for blocks of `link` that the store has lost."""
        if shard := self._shards.get(link):
            shard.report_damage()
            self._wake_shard(link, shard)

    def start_disk_operations(self) -> list[DiskOperation]:
        """Return the disk operations of the next `drain_output`, which then omits them."""
        runtime = self._runtime
        while runtime.loopback:
            self._route_node_message(runtime.name, *runtime.loopback.popleft())
        return runtime.disk.start_operations()

    def drain_output(self) -> Output:
        runtime, operations = self._runtime, self.start_disk_operations()
        events, runtime.events = runtime.events, []
        return Output(runtime.outbox.drain_frames(), operations, events)

    def _is_late(self, link: str) -> bool:
        """Return whether the gateway of `link` is connected, and its sensors have no lease."""
        if (owner := self.get_owner(link)) is None or owner.driver.session is None:
            return False
        collector = owner.publisher.owned.collector
        return collector is None or not collector.has_lease

    def _assign_roles(self, link: str, shard: Shard) -> None:
        name, replica_set, config = self._runtime.name, self._placements[link], None
        if self._owners.get(link) == name and name in replica_set.nodes:
            config = self._configuration.build_link_config(link, self._radio_key, RadioBudget())
        shard.assign_roles(replica_set, config)
        self._wake_shard(link, shard)

    def _enter_incarnation(self, stored_links: set[str]) -> None:
        """Nodes that were given up may have owned any link since, and have changed its rates."""
        for link, shard in self._shards.items():
            shard.release_roles()
            if link in stored_links:
                revision = (
                    self._runtime.store.get_packed_summary(link).unpack_metadata().rate_revision
                )
                record = StateRecord(UNVERIFIED_RATES_KEY, revision, b"")
                self._runtime.disk.submit_write(link, [record], None, lambda _: None)

    def _wake_shard(self, link: str, shard: Shard) -> None:
        if not shard.is_idle:
            self._active_links[link] = None

    def _get_identities(self, link: str, sensors: Sequence[SensorInfo]) -> Identities:
        cached = self._identity_cache.get(link)
        if cached is None or cached[0] is not sensors:
            cached = self._identity_cache[link] = sensors, list_identities(sensors)
        return cached[1]

    def _has_conflict(self, link: str, identities: Identities) -> bool:
        """Return whether an address that is stored or in use has another of `identities`."""
        if self._runtime.store.identities.get_pending_transfer(link):
            return True  # The resolution of an earlier conflict was interrupted.
        disk = self._runtime.disk
        used = [self._runtime.store.identities.links.get(link, ())]
        if link in self._shards or disk.has_pending_write(link):
            used.append(disk.identities[link])
        return link in self._locked_links or not all(is_prefix(each, identities) for each in used)

    def _suspend_link(self, link: str, identities: Identities, *, is_owner: bool) -> None:
        self._conflicts[link] = identities
        if shard := self._shards.pop(link, None):
            shard.release_roles()
        if is_owner and self._runtime.configuration_freshness is not Freshness.UNCHECKED:
            self._runtime.events.append(ResignationRequested(link, "local_replica_behind"))

    def _route_node_message(
        self, node: str, link: str, fingerprint: int, message: messages.NodeMessage
    ) -> None:
        # On a `Struct`, a failing `isinstance` goes through the metaclass and is much slower.
        if type(message) is messages.SideBlocks:
            self._side_information.receive_side_blocks(link, message.blocks)
        elif type(message) is messages.BlockReply and message.is_history:
            self._side_information.receive_history(link, node, message)
        elif shard := self._shards.get(link):
            shard.receive_node_message(node, fingerprint, message)
            if type(message) not in _ROUTINE_MESSAGES:
                self._wake_shard(link, shard)
        elif type(message) is messages.SummaryRequest:
            self._report_absent_link(node, link, fingerprint, message)
        elif isinstance(message, messages.Probe):
            self._runtime.receive_probe(node, message)

    def _report_absent_link(
        self, node: str, link: str, fingerprint: int, request: messages.SummaryRequest
    ) -> None:
        if link not in self._runtime.store.get_links():
            self._runtime.send_message(
                node, link, messages.LinkAbsent(request.request_id), fingerprint
            )

    def _send_owner_report(self, peer: str, link: str, session: int) -> None:
        if link not in self._placements:
            self._runtime.counters["unknown_link_requests"] += 1
            return
        replica = self._shards[link].replica if link in self._shards else None
        owner = self.get_owner(link)
        used_session = owner.driver.session if owner else None
        report = messages.OwnerReport(
            session,
            self._placements[link],
            promised=replica.promise.epoch if replica else None,
            is_recovered=replica is not None and replica.is_recovered,
            owned_epoch=owner.epoch if owner else None,
            incarnation=self._incarnation,
            uses_other_gateway=used_session is not None and used_session.session != session,
        )
        self._runtime.outbox.add_message(peer, link, report)


def _may_join(configuration: Configuration, name: str, link: str) -> bool:
    """Return whether `link` is moving to node `name`, or links have yet to be assigned to it."""
    placed = configuration.placement_nodes or configuration.nodes
    is_unplaced = name not in placed and configuration.nodes[name].state in ("joining", "active")
    return is_unplaced or name in configuration.placement_targets.get(link, ())
