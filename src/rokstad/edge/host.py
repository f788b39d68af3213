"""An edge collector without I/O, apart from its spool. docs/architecture.md has its rules."""

import math
import random
import traceback
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec
import numpy as np

from rokstad.codec.packing import pack_symbols
from rokstad.configuration.model import NodeInfo
from rokstad.edge.collection import Collection
from rokstad.edge.link_state import LinkState
from rokstad.edge.owner_contact import OwnerContact
from rokstad.edge.readings import Crossing, LocalReadings
from rokstad.edge.spool import Spool
from rokstad.edge.uploader import Uploader
from rokstad.gateway import edge_messages as gateway_messages
from rokstad.ownership import edge_messages as messages
from rokstad.ownership.edge_intake import compute_key_id
from rokstad.ownership.gateway_selection import GatewaySelector
from rokstad.ownership.side_information import remove_editable_fields
from rokstad.prediction.neighbourhood import Neighbourhood, plan_neighbourhoods
from rokstad.protocol.records import Block, Record
from rokstad.replication.messages import TickBatch, TickReply
from rokstad.replication.timers import Clock, RetryTimer

# New records are synced at this interval, or at once if one is critical.
_SYNC_INTERVAL_SECONDS = 1.0
# A collection ends after this long without a message of its gateway's session.
_SESSION_TIMEOUT_SECONDS = 5.0
# An upload counts as running for this long after a piece was saved.
_UPLOAD_TIMEOUT_SECONDS = 20.0
# A beacon starts a second after its tick, of which the gateway and the owner take the rest.
_MAX_OWNER_ROUND_TRIP_SECONDS = 0.85
_NODES_KEY = "nodes"


@dataclass(eq=False)
class EdgeLink:
    """One link of an edge. `collection` is None while the edge is on standby."""

    master_key: bytes = field(repr=False)
    state: LinkState
    contact: OwnerContact
    # See `EdgeReport`.
    token: int
    readings: LocalReadings = field(default_factory=LocalReadings)
    gateways: GatewaySelector = field(default_factory=GatewaySelector)
    collection: Collection | None = None
    session_time: float = -math.inf
    _earlier_counters: Counter[str] = field(default_factory=Counter)

    @property
    def has_current_key(self) -> bool:
        """Whether an owner has described the link, and no rotation has replaced its key."""
        return self.state.saved.key_id == compute_key_id(self.master_key)

    def sum_counters(self) -> Counter[str]:
        """Return the sums of `LinkStatus.counters` over the collections of this process."""
        counters = self.collection.collector.get_status().counters if self.collection else {}
        return self._earlier_counters + Counter(counters)

    def end_collection(self) -> None:
        if self.collection:
            self._earlier_counters, self.collection = self.sum_counters(), None
            self.token += 1


class EdgeHost:
    """After any other calls, the driver sends the frames of both `drain_` methods.

    `capacity_bytes` limits the spool. At the limit the edge stops collecting, and deletes nothing.
    """

    def __init__(
        self,
        master_keys: Mapping[str, bytes],
        spool: Spool,
        nodes: Mapping[str, NodeInfo],
        rng: random.Random,
    ) -> None:
        self.spool, self._rng, self._clock = spool, rng, Clock()
        self.capacity_bytes = 1 << 62
        self.expiry_second: int | None = None
        # False only for the comparison run of a simulation.
        self.has_side_information = True
        self.nodes = dict(nodes) | (spool.read_state(_NODES_KEY, dict[str, NodeInfo]) or {})
        self.links = {
            link: EdgeLink(
                key, LinkState(link, spool), OwnerContact(self._clock, rng), rng.getrandbits(62)
            )
            for link, key in master_keys.items()
        }
        # What the driver is to report, and then remove: crossings, and (link, traceback) pairs.
        self.crossings: list[Crossing] = []
        self.failures: list[tuple[str, str]] = []
        self._node_frames: list[tuple[str, bytes]] = []
        self._replies: dict[str, list[tuple[str, gateway_messages.EdgeReply]]] = defaultdict(list)
        self._uploader = Uploader(
            spool, self._clock, rng, lambda node, frame: self._node_frames.append((node, frame))
        )
        self._sync_timer = RetryTimer(self._clock, _SYNC_INTERVAL_SECONDS)
        # The owner and the epoch to which each link's uploads go.
        self._destinations: dict[str, object] = {}

    @property
    def used_share(self) -> float:
        """The spool's share of `capacity_bytes`."""
        is_full = self.spool.byte_count >= self.capacity_bytes
        return 1.0 if is_full else self.spool.byte_count / self.capacity_bytes

    def get_status(self, link: str) -> messages.SpoolStatus:
        edge_link, index = self.links[link], self.spool.indices[link]
        rate, byte_count = self._uploader.window.bytes_per_second, self.spool.byte_count
        return messages.SpoolStatus(
            is_collecting=edge_link.collection is not None,
            has_current_key=edge_link.has_current_key or not edge_link.state.saved.sensors,
            byte_count=index.byte_count,
            reading_count=index.reading_count,
            backlog_start=edge_link.state.find_backlog_start(),
            used_share=self.used_share,
            catch_up_seconds=math.ceil(byte_count / rate) if rate else None,
            unplaced_count=index.unplaced_count,
            expiry_second=self.expiry_second,
        )

    def receive_gateway_frame(self, peer: str, frame: bytes) -> None:
        for link, request in gateway_messages.decode_entries(
            frame, gateway_messages.REQUEST_DECODER
        ):
            if link in self.links and (reply := self._answer_gateway(link, request)):
                self._replies[peer].append((link, reply))

    def receive_node_frame(self, node: str, frame: bytes, now: float) -> None:
        """`now` is as in `advance_time`, and measures the round trips of the upload."""
        self._clock.advance_time(now)
        for link, message in messages.decompress_value(frame, messages.OWNER_DECODER) or ():
            if (edge_link := self.links.get(link)) is None:
                continue
            if isinstance(message, messages.UploadResult):
                self._uploader.receive_result(message)
            elif isinstance(message, messages.Redirect):
                self._set_nodes(self.nodes | message.nodes)
                edge_link.contact.receive_redirect(node, message.owner)
            elif isinstance(message, messages.Refusal):
                edge_link.contact.refusal = message.message
            elif edge_link.contact.receive_update(node, message):
                self._apply_update(link, message)
        self._send_uploads()

    def advance_time(self, now: float) -> None:
        """Run the timers. `now` is the machine's monotonic time in seconds."""
        self._clock.advance_time(now)
        has_ended = False
        for edge_link in self.links.values():
            is_expired = self._clock.now - edge_link.session_time >= _SESSION_TIMEOUT_SECONDS
            if edge_link.collection and is_expired:
                edge_link.end_collection()
                has_ended = True
        is_urgent = any(each.state.has_critical_records for each in self.links.values())
        if self._sync_timer.poll_expiry() or is_urgent or has_ended:
            self.sync_spool()
        reports: dict[str, list[tuple[str, messages.LinkReport]]] = defaultdict(list)
        nodes = list(self.nodes)
        for link, edge_link in self.links.items():
            if node := edge_link.contact.select_report_node(nodes):
                reports[node].append((link, edge_link.contact.create_report(self.get_status(link))))
        self._node_frames += [(node, messages.compress_value(reports[node])) for node in reports]
        self._uploader.advance_time()
        self._send_uploads()

    def sync_spool(self) -> None:
        """Make the verified records and the links' states durable, with one sync."""
        for edge_link in self.links.values():
            edge_link.state.write_changes(self._uploader.claimed_ids, self._clock.now)
        self.spool.commit_changes()

    def drain_gateway_frames(self) -> list[tuple[str, bytes]]:
        """Return the (peer, frame) pairs for gateways."""
        replies, self._replies = self._replies, defaultdict(list)
        return [(peer, msgspec.msgpack.encode(entries)) for peer, entries in replies.items()]

    def drain_node_frames(self) -> list[tuple[str, bytes]]:
        """Return the (node, frame) pairs to send."""
        frames, self._node_frames = self._node_frames, []
        return frames

    def _answer_gateway(
        self, link: str, request: gateway_messages.EdgeRequest
    ) -> gateway_messages.EdgeReply | None:
        edge_link = self.links[link]
        message = request.batch if isinstance(request, gateway_messages.EdgeTicks) else request
        edge_link.state.observe_epoch(message.epoch)
        if edge_link.collection and edge_link.collection.session == message.session:
            edge_link.session_time = self._clock.now
        if (
            isinstance(request, gateway_messages.EdgeTicks)
            and request.token == edge_link.token
            and self._can_collect(edge_link)
        ):
            return self._receive_ticks(link, request.batch)
        if isinstance(request, gateway_messages.EdgeQuery) and request.has_late_owner:
            edge_link.contact.discard_progress()
        return self._create_report(link, message.session)

    def _can_collect(self, edge_link: EdgeLink) -> bool:
        return edge_link.has_current_key and self.used_share < 1

    def _has_upload_progress(self, link: str) -> bool:
        progress_time = self._uploader.progress_times.get(link, -math.inf)
        return self._clock.now - progress_time < _UPLOAD_TIMEOUT_SECONDS

    def _is_uploading(self, link: str) -> bool:
        has_progress = self._has_upload_progress(link)
        return has_progress and self.links[link].state.find_backlog_start() is not None

    def _create_report(self, link: str, session: int) -> gateway_messages.EdgeReport:
        """A collected link stays while an upload or the backhaul would make its beacons late."""
        edge_link = self.links[link]
        if is_collecting := edge_link.collection is not None:
            is_slow = self._uploader.window.round_trip_seconds > _MAX_OWNER_ROUND_TRIP_SECONDS
            requests_link = (is_slow and self._has_upload_progress(link)) or any(
                map(self._is_uploading, self.links)
            )
        else:
            requests_link = self._is_uploading(link)
        has_backlog = edge_link.state.find_backlog_start() is not None
        is_needed = is_collecting or requests_link or not edge_link.contact.is_cluster_collecting
        return gateway_messages.EdgeReport(
            session,
            edge_link.token,
            can_collect=is_needed and self._can_collect(edge_link),
            has_backlog=has_backlog and edge_link.contact.refusal is None,
            requests_link=requests_link,
        )

    def _receive_ticks(self, link: str, batch: TickBatch) -> TickReply | None:
        edge_link, now = self.links[link], self._clock.now
        state, collection = edge_link.state, edge_link.collection
        session = edge_link.gateways.select_session(batch, now=now, max_age=state.saved.max_age)
        if session != batch.session:
            return None
        if collection and collection.session != session:
            edge_link.end_collection()
            self.sync_spool()
            return None
        try:
            if collection is None:
                if batch.previous_second is not None:
                    return None
                arguments = state.saved, self._acquire_predictor(link), batch, self._rng
                collection = Collection(link, edge_link.master_key, *arguments)
            records, reply = collection.process_batch(batch)
        except Exception:  # noqa: BLE001
            # The ticks are given up, so that they cannot fail again. The sensors have the readings.
            self.failures.append((link, traceback.format_exc()))
            edge_link.collection, second = None, batch.ticks[-1].second
            edge_link.token += 1
            self.sync_spool()
            return TickReply(session, batch.epoch, second, second, [])
        edge_link.collection, edge_link.session_time = collection, now
        if batch.is_current:
            edge_link.gateways.count_on_air_second(session, collection.collector.empty_slot_count)
        state.second = collection.collector.second
        self._add_collected_records(edge_link, records)
        return reply

    def _add_collected_records(self, edge_link: EdgeLink, records: list[Record]) -> None:
        saved, readings = edge_link.state.saved, edge_link.readings
        crossings = list(readings.find_crossings(records, saved.sensors, saved.summary))
        self.crossings += crossings
        critical = [
            Block(sensor.address, second, second + 1, pack_symbols(np.array([symbol], np.int64)))
            for sensor, _, second, symbol, is_exact in crossings
            if is_exact
        ]
        edge_link.state.add_collected_records(records, critical)
        readings.update_latest(records, is_saved=False)

    def _list_neighbours(self, link: str) -> tuple[str, ...]:
        sensors = {name: each.state.saved.sensors for name, each in self.links.items()}
        groups = plan_neighbourhoods({name: each for name, each in sensors.items() if each})
        return next(group for group in groups if link in group)

    def _acquire_predictor(self, link: str) -> Neighbourhood | None:
        """Return the predictor of a collected neighbour, or one trained on the recent blocks."""
        if not self.has_side_information:
            return None
        members = {name: self.links[name] for name in self._list_neighbours(link)}
        for member in members.values():
            if member.collection:
                return member.collection.neighbourhood
        predictor = Neighbourhood(
            {name: member.state.saved.sensors for name, member in members.items()},
            members[link].state.saved.max_age,
        )
        for name, member in members.items():
            predictor.load_history(name, list(member.state.history))
        predictor.fit_history()
        return predictor

    def _apply_update(self, link: str, update: messages.Update) -> None:
        edge_link = self.links[link]
        state = edge_link.state
        state.observe_epoch(update.epoch)
        if snapshot := update.snapshot:
            self._set_nodes(snapshot.nodes)
            self.sync_spool()
            previous = remove_editable_fields(state.saved.sensors), state.saved.max_age
            if (remove_editable_fields(snapshot.sensors), snapshot.max_age) != previous:
                # The neighbourhoods may have changed too. The next tick starts a new collector.
                edge_link.readings = LocalReadings()
                for each in self.links.values():
                    each.end_collection()
            if state.apply_snapshot(snapshot):
                edge_link.end_collection()
            self._uploader.offer_unplaced_chunks(link)
        state.add_committed_records(update.records)
        edge_link.readings.update_latest(update.records, is_saved=True)
        if edge_link.collection is None and update.records:
            blocks = [each for each in update.records if type(each) is Block]
            collections = (each.collection for each in self.links.values() if each.collection)
            for predictor in {each.neighbourhood for each in collections if each.neighbourhood}:
                predictor.observe_blocks(link, blocks)

    def _set_nodes(self, nodes: dict[str, NodeInfo]) -> None:
        if nodes and nodes != self.nodes:
            self.nodes = nodes
            self.spool.write_state(_NODES_KEY, nodes)

    def _send_uploads(self) -> None:
        owners = {}
        for link, edge_link in self.links.items():
            contact = edge_link.contact
            if self._destinations.get(link) != (destination := (contact.owner, contact.epoch)):
                self._destinations[link] = destination
                self._uploader.abort_transfers(link)
            if contact.owner:
                owners[link] = contact.owner
        if self.spool.byte_count:
            self._uploader.send_pieces(owners)
