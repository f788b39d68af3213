"""Decides, in one batch for all of a node's links, which new records cannot wait for a step.

Nearly all blocks are within their sensor's normal range, and can cause no event. They stay in their
feed until the link's next periodic step.
"""

from collections.abc import Container, Sequence

from rokstad.node.reading_feed import ReadingFeed
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block, Envelope, NewestReading, SymbolRecord
from rokstad.protocol.value_batches import ValueRecord, decode_blocks

_SYMBOL_TYPES = Block, NewestReading


class FeedScreen:
    """The state of the screening of one `feed`."""

    def __init__(self, feed: ReadingFeed) -> None:
        self.feed = feed
        # So many records at the start of the feed's queue can cause no event.
        self.screened_count = 0
        self.sensors: Sequence[SensorInfo] = ()
        self.normal_ranges: Sequence[tuple[float, float]] = ()
        self.watched_addresses: Container[int] = ()

    @property
    def has_unscreened_records(self) -> bool:
        return len(self.feed.queue) > self.screened_count

    def set_ranges(
        self,
        sensors: Sequence[SensorInfo],
        normal_ranges: Sequence[tuple[float, float]],
        watched_addresses: Container[int],
    ) -> None:
        """Let the values in `normal_ranges`, by address, wait, except at `watched_addresses`."""
        self.sensors, self.normal_ranges = sensors, normal_ranges
        self.watched_addresses = watched_addresses

    def clear_ranges(self) -> None:
        """Let nothing wait. Call it before emptying the feed."""
        self.screened_count, self.normal_ranges = 0, ()

    def take_screened_records(self) -> list[ValueRecord]:
        """Remove the records that can cause no event from the feed, and return them."""
        count, self.screened_count = self.screened_count, 0
        return self.feed.take_records(count)


def screen_feeds(screens: Sequence[FeedScreen]) -> None:
    """Set the `wakeup` of each feed that has a new record which may cause an event."""
    blocks: list[SymbolRecord] = []
    owners: list[FeedScreen] = []
    for screen in screens:
        address_count, watched_addresses = len(screen.normal_ranges), screen.watched_addresses
        for record in screen.feed.queue[screen.screened_count :]:
            if not isinstance(record, _SYMBOL_TYPES):
                if type(record) is Envelope:
                    screen.feed.wakeup.set()
            elif record.stream_id >= address_count or record.stream_id in watched_addresses:
                screen.feed.wakeup.set()
            else:
                blocks.append(record)
                owners.append(screen)
    if blocks:
        pairs = zip(owners, blocks, strict=True)
        batch = decode_blocks(blocks, [s.sensors[each.stream_id].error_bound for s, each in pairs])
        extremes = batch.compute_extremes(ignores_nan=True)
        for screen, address, minimum, maximum in zip(owners, batch.indices, *extremes, strict=True):
            lower, upper = screen.normal_ranges[address]
            if minimum <= lower or maximum >= upper:
                screen.feed.wakeup.set()
    for screen in screens:
        if not screen.feed.wakeup.is_set():
            screen.screened_count = len(screen.feed.queue)
