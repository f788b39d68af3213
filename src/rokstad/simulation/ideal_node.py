"""A cluster of one ideal node, as a gateway and an edge collector see it in virtual time."""

import random
from collections import defaultdict
from collections.abc import Callable, Mapping

from rokstad.configuration.model import NodeInfo
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.ownership.edge_intake import EdgeIntake
from rokstad.ownership.events import OwnedLink
from rokstad.prediction.neighbourhood import Neighbourhood, get_history_seconds, plan_neighbourhoods
from rokstad.protocol.link import LinkConfig, Packet
from rokstad.protocol.rates import Epoch
from rokstad.protocol.records import Branch, Record
from rokstad.replication import messages
from rokstad.replication.frames import GATEWAY_REQUEST_DECODER, Outbox, decode_frame
from rokstad.series.branches import BranchRecorder
from rokstad.simulation.runner import LocalLink

NODE = NodeInfo("node", "", 0)


class IdealNode:
    """Owns `links`, and commits every record at once. It is the node of its `intake`."""

    def __init__(self, links: Mapping[str, LocalLink], get_time: Callable[[], float]) -> None:
        self.get_time = get_time
        self.intake = EdgeIntake(self, random.Random(0))
        self.owned_links: dict[str, OwnedLink] = {}
        # The records that were committed since the caller last removed them, by link.
        self.records: dict[str, list[Record]] = defaultdict(list)
        self._links = links
        # The links whose collector has ended with its epoch.
        self._fenced_links: set[str] = set()
        for link in links:
            self._begin_epoch(link, 1)

    def get_nodes(self) -> dict[str, NodeInfo]:
        return {NODE.name: NODE}

    def get_elected_owner(self, link: str) -> str | None:
        return NODE.name

    def build_link_config(self, link: str) -> LinkConfig:
        return self._links[link].config

    def authorize_edge(self, peer: str, link: str) -> str | None:
        return None

    def write_records(
        self, link: str, records: list[Record], on_result: Callable[[bool], None]
    ) -> None:
        self._links[link].add_records(records)
        self._links[link].collector.confirm_records([r for r in records if type(r) is Branch])
        self._publish_records(link, records)
        on_result(True)

    def record_drained_spool(self, link: str, second: int) -> None:
        """Its edge never fails, so no collector starts before the spool is drained."""

    def answer_gateway(self, frame: bytes) -> list[bytes]:
        """Return the frames of the replies."""
        outbox = Outbox()
        for link, _, request in decode_frame(frame, GATEWAY_REQUEST_DECODER) or ():
            if request.epoch > self.owned_links[link].epoch:
                self._begin_epoch(link, request.epoch.number + 1)
                self._fenced_links.add(link)
            epoch, reply = self.owned_links[link].epoch, None
            if not (isinstance(request, messages.TickBatch) and request.epoch == epoch):
                replica_set = ReplicaSet((NODE.name,))
                report = messages.OwnerReport(request.session, replica_set, epoch, True, epoch, 0)
                outbox.add_message("", link, report)
            elif reply := self._process_ticks(link, request):
                outbox.add_message("", link, reply)
        return [frame for _, frame in outbox.drain_frames()]

    def _begin_epoch(self, link: str, number: int) -> None:
        local = self._links[link]
        owned = self.owned_links[link] = OwnedLink(
            link, Epoch(number, 1), local.series_summary, True, sensors=local.config.sensors
        )
        owned.view, owned.branches = local.view, BranchRecorder(local.view)

    def _publish_records(self, link: str, records: list[Record]) -> None:
        self.records[link] += records
        self.intake.publish_records(link, self._links[link].view.select_records(records))

    def _process_ticks(self, link: str, batch: messages.TickBatch) -> messages.TickReply | None:
        local, owned, beacons = self._links[link], self.owned_links[link], list[Packet]()
        if link in self._fenced_links and batch.previous_second is None:
            second = batch.ticks[0].second - 1
            predictor = local.neighbourhood and self._acquire_predictor(link, second)
            local.restart_collector(owned.epoch, predictor, second, batch.open_grants)
            self._fenced_links.remove(link)
        if link in self._fenced_links or (batch.previous_second or 0) > local.collector.second:
            return None
        for tick in batch.ticks:
            can_transmit = batch.is_current and tick is batch.ticks[-1]
            step = local.advance(tick.second, tick.arrivals, can_transmit=can_transmit)
            self._publish_records(link, step.records)
            beacons += step.beacons
        second = owned.second = local.collector.second
        grants = local.collector.get_open_grants() if beacons else None
        return messages.TickReply(batch.session, batch.epoch, second, second, beacons, grants)

    def _acquire_predictor(self, link: str, second: int) -> Neighbourhood | None:
        """Return the predictor of a collected neighbour, or one trained on the stored blocks."""
        sensors = {name: local.config.sensors for name, local in self._links.items()}
        members = next(each for each in plan_neighbourhoods(sensors) if link in each)
        for name in members:
            if name not in self._fenced_links:
                return self._links[name].neighbourhood
        max_age = self._links[link].config.max_age
        predictor = Neighbourhood({name: sensors[name] for name in members}, max_age)
        start = second - get_history_seconds(max_age)
        for name in members:
            ranges = [(sensor.address, start, second) for sensor in sensors[name]]
            predictor.load_history(name, self._links[name].read_blocks(ranges))
        return predictor
