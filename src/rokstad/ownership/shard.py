"""A node's roles for one link, and the routing of messages to them."""

from rokstad.configuration.model import Freshness
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.ownership.candidacy import Candidacy
from rokstad.ownership.events import ReplicaStatus
from rokstad.ownership.owner import Owner
from rokstad.ownership.runtime import ShardContext
from rokstad.ownership.side_information import SideInformation
from rokstad.ownership.standby import Standby
from rokstad.protocol.link import LinkConfig
from rokstad.replication import messages
from rokstad.replication.replica import Replica, answer_block_request, answer_summary_request
from rokstad.replication.replica_removal import ReplicaRemoval
from rokstad.replication.segment_copy import answer_piece_request, answer_segment_request
from rokstad.replication.transfers import TransferScheduler


class Shard:
    """A member has a replica and, while elected, a candidacy. A former member has a removal."""

    def __init__(
        self, context: ShardContext, transfers: TransferScheduler, side_information: SideInformation
    ) -> None:
        self._context = context
        self._transfers = transfers
        self._side_information = side_information
        self.replica: Replica | None = None
        self._candidacy: Candidacy | None = None
        self._standby: Standby | None = None
        self._removal: ReplicaRemoval | None = None
        self._assign_storage_role()

    @property
    def context(self) -> ShardContext:
        return self._context

    @property
    def is_finished(self) -> bool:
        """Whether the node has left the set and deleted its copy."""
        return self._removal is not None and self._removal.is_finished

    @property
    def is_idle(self) -> bool:
        """Whether `advance_time` has no short timeout to run."""
        if self.replica is None or not self.replica.repairer.is_idle:
            return False
        return self._candidacy is None or self._candidacy.is_steady

    def get_owner(self) -> Owner | None:
        """Return the local owner if a quorum has synced its epoch."""
        return self._candidacy.get_started_owner() if self._candidacy else None

    def get_status(self) -> ReplicaStatus:
        if self.replica is None:
            epoch = self._context.runtime.store.get_epoch(self._context.link)
            return ReplicaStatus("handing_over", epoch)
        return ReplicaStatus(
            "recovered" if self.replica.is_recovered else "recovering",
            self.replica.promise.epoch,
            self.replica.repairer.get_backlog(),
            self.replica.repairer.list_awaited_peers(),
        )

    def prepare_ownership(self) -> bool:
        """Train the link's predictor for an election. Return False while that is in progress."""
        if self.replica is None or self._candidacy:
            return True
        self._standby = self._standby or Standby(self._context, self._side_information)
        return self._standby.poll_completion()

    def assign_roles(self, replica_set: ReplicaSet, config: LinkConfig | None) -> None:
        """Follow the configuration. `config` is None unless this node is the elected owner."""
        if self._candidacy and config:
            self._candidacy.apply_config(config)
        elif self._candidacy:
            self._candidacy.close()
            self._candidacy = None
            self._end_standby()
        previous, self._context.replica_set = self._context.replica_set, replica_set
        if replica_set.fingerprint != previous.fingerprint:
            if self._candidacy:
                self._candidacy.renew_epoch()
            if self.replica and replica_set.supersedes_set(previous):
                # It may have recovered from the peers of a set that no longer had the link.
                self.replica.restart_recovery()
            self._assign_storage_role()
        if config and self.replica and self._candidacy is None:
            self._candidacy = Candidacy(self._context, config, self._side_information)

    def release_roles(self) -> None:
        """Stop all work, because the configuration lacks the link or has reassigned an address."""
        self.assign_roles(self._context.replica_set, None)
        self._end_standby()
        self._close_storage_role()

    def report_damage(self) -> None:
        """Account for blocks that the store has lost."""
        if self.replica:
            self.replica.restart_recovery()
        if owner := self.get_owner():
            owner.publisher.withdraw_damaged_records()

    def advance_time(self) -> None:
        if self.replica:
            self.replica.repairer.advance_time()
        if self._candidacy:
            self._candidacy.advance_time()
        if self._standby and self._standby.is_expired:
            self._end_standby()
        if self._removal:
            self._removal.advance_time()

    def receive_node_message(
        self, node: str, fingerprint: int, message: messages.NodeMessage
    ) -> None:
        context = self._context
        if type(message) is messages.BlockRequest:
            is_recovered = self.replica is not None and self.replica.is_recovered
            answer_block_request(context, node, message, is_recovered=is_recovered)
        elif fingerprint != context.fingerprint:
            context.runtime.counters["replica_set_mismatches"] += 1
        elif context.runtime.configuration_freshness is Freshness.UNCHECKED:
            # Its vote could complete a quorum of a replica set that has been replaced.
            context.runtime.counters["unchecked_configuration_drops"] += 1
        elif type(message) is messages.PieceRequest:
            answer_piece_request(context, node, message)
        elif type(message) is messages.SegmentRequest:
            answer_segment_request(context, node, message)
        elif self.replica:
            self._route_member_message(self.replica, node, message)
        elif isinstance(message, messages.SummaryRequest):
            answer_summary_request(context, node, message, None)
        elif isinstance(message, messages.RepairReply):
            context.runtime.repair_requests.receive_reply(node, message)

    def receive_gateway_request(self, peer: str, request: messages.GatewayRequest) -> bool:
        """Return whether the request was a batch of ticks for the local owner."""
        if self._candidacy:
            self._candidacy.observe_promise(request.epoch)
        if isinstance(request, messages.TickBatch):
            if self._candidacy:
                self._candidacy.observe_link_time(request.ticks[0].second)
            if (owner := self.get_owner()) and owner.epoch == request.epoch:
                owner.driver.receive_ticks(peer, request)
                return True
        elif request.is_stalled and self.replica and (node := self.replica.get_active_owner()):
            self._context.send_message(node, messages.GatewayStalled())
        return False

    def _end_standby(self) -> None:
        self._standby = None
        if self._candidacy is None:
            self._side_information.release_predictor(self._context.link)

    def _close_storage_role(self) -> None:
        if self.replica:
            self.replica.repairer.close()
        if self._removal:
            self._removal.close()

    def _assign_storage_role(self) -> None:
        self._close_storage_role()
        if self._context.runtime.name not in self._context.replica_set.nodes:
            self.replica, self._removal = None, ReplicaRemoval(self._context)
        elif self.replica is None:
            self.replica, self._removal = Replica(self._context, self._transfers), None
        else:
            self.replica.repairer.restart_merges()

    def _route_member_message(
        self, replica: Replica, node: str, message: messages.NodeMessage
    ) -> None:
        # Almost all messages are writes and their votes, and a failing `isinstance` is slow.
        if type(message) is messages.Write:
            replica.receive_write(node, message)
            if self._standby and not self.get_owner():
                self._standby.observe_write(message.records)
            return
        if isinstance(message, messages.Vote):
            owner = self._candidacy.owner if self._candidacy else None
            if owner and owner.epoch == message.epoch:
                owner.receive_vote(node, message)
            return
        match message:
            case messages.OwnerRequest():
                replica.receive_owner_request(node, message)
            case messages.EpochQuery():
                replica.receive_epoch_query(node, message)
            case messages.SummaryRequest():
                replica.receive_summary_request(node, message)
            case _ if isinstance(message, messages.RepairReply):
                self._context.runtime.repair_requests.receive_reply(node, message)
            case messages.RepairHint():
                for source in message.sources:
                    replica.repairer.schedule_merge(source)
            case messages.EpochReport() if self._candidacy:
                self._candidacy.receive_epoch_report(node, message)
            case messages.Refusal() if self._candidacy:
                self._candidacy.observe_promise(message.promised)
            case messages.GatewayStalled() if self._candidacy:
                self._candidacy.receive_stall_report()
