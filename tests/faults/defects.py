"""Defects that the launcher patches into nodes and gateways, for the checkers to detect."""

import itertools
from collections.abc import Callable
from typing import NamedTuple

from rokstad.codec.packing import pack_symbols, unpack_symbols
from rokstad.collector import frames
from rokstad.collector.decoder import Decoder
from rokstad.collector.pacing import Pacer
from rokstad.collector.rate_table import RateTable
from rokstad.collector.receiver import Receiver
from rokstad.configuration.model import Configuration
from rokstad.configuration.replica_set import ReplicaSet
from rokstad.delivery.stream import OrderedStream
from rokstad.gateway import link_time
from rokstad.protocol.beacon import MAX_COPY_COUNT
from rokstad.replication.disk import DiskQueue
from rokstad.storage import database


def confirm_before_fsync() -> None:
    """A replica confirms a write when it is queued. The write and its sync still follow."""
    submit_write = DiskQueue.submit_write

    def submit_and_confirm(self, link, records, epoch, callback, *options):
        if records and not epoch:
            submit_write(self, link, records, epoch, lambda _is_synced: None, *options)
            callback(True)
        else:
            submit_write(self, link, records, epoch, callback, *options)

    DiskQueue.submit_write = submit_and_confirm


def skip_fsync() -> None:
    """SQLite syncs at checkpoints, but not at commits."""
    database._WRITER_PRAGMAS = (*database._WRITER_PRAGMAS, "synchronous = NORMAL")


def accept_minority_quorum() -> None:
    """Two of five replicas count as a majority."""
    ReplicaSet.is_quorum = lambda self, nodes: len(set(nodes) & set(self.nodes)) >= 2


def settle_changes_early() -> None:
    """A replica set change may complete as soon as a quorum of its replicas stores it."""
    Configuration.can_settle_change = lambda _self, change, holders: change.is_quorum(holders)


def skip_tag_check() -> None:
    """The first candidate of every block is accepted."""
    Decoder.verify_symbols = lambda *_arguments: True


def swap_delivered_readings() -> None:
    """The first two readings on each stream connection are exchanged."""
    advance_positions = OrderedStream.advance_positions

    def advance_and_swap(self, deltas):
        runs, payloads = advance_positions(self, deltas)
        if not runs or runs[0][2] < 2 or hasattr(self, "has_swapped"):
            return runs, payloads
        self.has_swapped = True
        (sensor, start, count), symbols = runs[0], unpack_symbols(payloads[:1])
        parts = (1, 2), (0, 1), (2, count)
        runs[:1] = [(sensor, start + first, end - first) for first, end in parts]
        payloads[:1] = [pack_symbols(symbols[first:end]) for first, end in parts]
        return runs, payloads

    OrderedStream.advance_positions = advance_and_swap


def accept_stale_version() -> None:
    """The collector keeps accepting a sensor's previous rate version after a change."""
    adopt_rate, match_rate = RateTable.adopt_rate, Receiver._match_rate
    previous_rates = {}

    def adopt_and_retain(self, address, rate):
        if self.entries[address].active != rate:
            previous_rates[id(self.entries), address] = self.entries[address].active
        return adopt_rate(self, address, rate)

    def match_either_rate(self, address, payload):
        return match_rate(self, address, payload) or previous_rates.get((id(self._rates), address))

    RateTable.adopt_rate, Receiver._match_rate = adopt_and_retain, match_either_rate


def overfill_beacon_seconds() -> None:
    """Every tenth beacon has the most copies, each of which may fill a second.

    If all had, a full link would deliver nothing, and the run would wait for its timeout.
    """
    choose_shape, beacon_numbers = Pacer.choose_shape, itertools.count(1)

    def choose_most_copies(*arguments, **options):
        copy_count, size = choose_shape(*arguments, **options)
        return copy_count if next(beacon_numbers) % 10 else MAX_COPY_COUNT, size

    Pacer.choose_shape = choose_most_copies
    frames.get_max_beacon_size = lambda airtime, *_: airtime.max_size


def trust_gateway_clock() -> None:
    """A gateway takes link time from its own system clock."""
    link_time._find_majority = lambda clocks, _: clocks[link_time._GATEWAY]
    link_time.LinkTime._follow_majority = lambda self, offset, *_: self._set_anchor(offset, 0)


class InjectedDefect(NamedTuple):
    install: Callable[[], None]
    expected_checker: str
    required_faults: tuple[str, ...] = ()


DEFECTS = {
    "ack-before-fsync": InjectedDefect(confirm_before_fsync, "durability", ("cut_cluster_power",)),
    "skipped-fsync": InjectedDefect(skip_fsync, "durability", ("cut_cluster_power",)),
    "minority-quorum": InjectedDefect(
        accept_minority_quorum, "durability", ("restart_cluster_with_full_disks",)
    ),
    "early-replica-change": InjectedDefect(
        settle_changes_early, "query_completeness", ("roll_back_replica_set_change",)
    ),
    "skipped-tag-check": InjectedDefect(skip_tag_check, "error_bound"),
    "swapped-delivery": InjectedDefect(swap_delivered_readings, "order"),
    "stale-version": InjectedDefect(accept_stale_version, "rate_versions"),
    "oversized-beacon": InjectedDefect(overfill_beacon_seconds, "radio_budget", ("pause_owner",)),
    "trusted-gateway-clock": InjectedDefect(
        trust_gateway_clock, "timestamps", ("skew_gateway_clocks",)
    ),
}
