"""The collection of one link for one session of its gateway."""

import random

from msgspec.structs import replace

from rokstad.collector.link import LinkCollector
from rokstad.edge.link_state import SavedLink
from rokstad.prediction.neighbourhood import Neighbourhood
from rokstad.protocol.link import LinkConfig, Packet
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.records import Record
from rokstad.replication.messages import TickBatch, TickReply
from rokstad.series.branches import record_local_streams

# An owner's generation is 0.
_GENERATIONS = range(1, 127)


class Collection:
    """Runs a `LinkCollector` from the first tick of `batch`, in the epoch of the last owner.

    Sensors refuse an epoch below one that they have seen. An edge therefore begins none, so that
    it cannot lock out an owner that has never heard of it.
    """

    def __init__(
        self,
        link: str,
        master_key: bytes,
        saved: SavedLink,
        neighbourhood: Neighbourhood | None,
        batch: TickBatch,
        rng: random.Random,
    ) -> None:
        self.session, self.epoch, self.neighbourhood = batch.session, saved.epoch, neighbourhood
        self.config = LinkConfig(link, saved.sensors, master_key, batch.budget, saved.max_age)
        self._saved = saved
        revision = saved.summary.rate_revision
        self._rate_revision = batch.open_grants.rate_revision if batch.open_grants else revision
        # Only the gateway's record of the last beacon can show that no rate has changed since.
        is_verifiable = batch.open_grants is not None or not saved.summary.rates
        self.collector = LinkCollector(
            self.config,
            epoch=saved.epoch,
            summary=saved.summary,
            is_rate_table_complete=is_verifiable and self._rate_revision <= revision,
            neighbourhood=neighbourhood,
            second=batch.ticks[0].second - 1,
            open_grants=batch.open_grants,
            time_error=batch.time_error,
        )
        self.collector.restrict_to_edge(rng.choice(_GENERATIONS))

    def process_batch(self, batch: TickBatch) -> tuple[list[Record], TickReply | None]:
        """Return the records of the new ticks, and the reply. After a gap there is none."""
        collector, records, beacons = self.collector, list[Record](), list[Packet]()
        if batch.previous_second is not None and batch.previous_second > collector.second:
            return [], None
        for tick in batch.ticks:
            can_transmit = batch.is_current and tick is batch.ticks[-1]
            step = collector.advance(tick.second, tick.arrivals, can_transmit=can_transmit)
            records += step.records
            branches = record_local_streams(self._saved.summary, step.records, records)
            records += branches
            # This only lets it acknowledge alerts. The sensors keep the readings.
            collector.confirm_records([*step.records, *branches])
            beacons += step.beacons
        second, grants = collector.second, self._get_open_grants() if beacons else None
        return records, TickReply(batch.session, batch.epoch, second, second, beacons, grants)

    def _get_open_grants(self) -> OpenGrants:
        """Keep what the gateway knows of the cluster's rates."""
        return replace(self.collector.get_open_grants(), rate_revision=self._rate_revision)
