"""Each validator of the simulation rejects a history that breaks its promise."""

import numpy as np
import pytest
from msgspec.structs import replace

from rokstad.codec.packing import pack_symbols
from rokstad.configuration.model import Configuration
from rokstad.delivery.batches import LOST
from rokstad.protocol.beacon import RateCommand
from rokstad.protocol.rates import (
    INITIAL_RATE,
    Coding,
    Epoch,
    Mode,
    Rate,
    RateVersion,
    StandingGrant,
)
from rokstad.protocol.records import Block, LinkSummary, RateRecord, SeriesStart, StateRecord
from rokstad.protocol.streams import derive_branch_id
from rokstad.storage.summary import merge_records
from tests.support.simulated_cluster import validators
from tests.support.simulated_cluster.history import (
    COUNTER_KEY,
    Acknowledgement,
    Delivery,
    History,
    Read,
    SentCommand,
    Sync,
)


def build_block(start, *symbols):
    return Block(0, start, start + len(symbols), pack_symbols(np.array(symbols)))


def build_command(size, limits=None):
    version, coding = RateVersion(Epoch(1, 1), 1), Coding(Mode.SYNDROME, 0, 32)
    return RateCommand(0, version, coding, StandingGrant(0, size) if size else None, limits)


def build_rate_record(size):
    return RateRecord(0, (1, 1), INITIAL_RATE, build_command(size).apply_to(INITIAL_RATE))


def build_syncs(nodes, *records):
    return [Sync("link", node, list(records)) for node in nodes]


def build_read(*records):
    read = Read("link", LinkSummary())
    merge_records(read.result, records)
    return read


def validate_events(events):
    validators.validate_history(History(0, {"link": np.zeros((4, 1))}, 2, events))


FIRST, SECOND, RATE = build_block(0, 0, 0), build_block(2, 0, 0), build_rate_record(10)
RECORDS = [FIRST, SECOND, RATE, SeriesStart(0, 0), StateRecord(COUNTER_KEY, (1, 1), b"2")]
# The first block, under the ids of two other branches of its address.
FORKED, REFORKED = (replace(FIRST, stream_id=derive_branch_id(each, 0)) for each in (7, 8))
SAVED = [*build_syncs("AB", *RECORDS), Acknowledgement("link", RECORDS)]


def test_valid_history_is_accepted():
    deliveries = [Delivery("link", FIRST), Delivery("link", SECOND)]
    command = SentCommand("link", build_command(10))
    validate_events([build_read(), *SAVED, *deliveries, command, build_read(*RECORDS)])


@pytest.mark.parametrize(
    "events",
    [
        [*build_syncs("AA", FIRST), Acknowledgement("link", [FIRST]), *build_syncs("B", FIRST)],
        [*build_syncs("A", FIRST), Delivery("link", FIRST)],
        [*build_syncs("A", FIRST), *build_syncs("B", FORKED), Acknowledgement("link", [FIRST])],
        [*build_syncs("A", FIRST), *build_syncs("B", FORKED), Delivery("link", FIRST)],
        [*build_syncs("AB", FORKED), Acknowledgement("link", [REFORKED])],
        [*SAVED, Delivery("link", build_block(0, 0, LOST))],
        [*SAVED, build_read(*RECORDS, StateRecord(COUNTER_KEY, (2, 1), b"1"))],
        *([*SAVED, build_read(*set(RECORDS) - {omitted})] for omitted in RECORDS),
    ],
)
def test_durability_violation_is_rejected(events):
    with pytest.raises(validators.DurabilityError):
        validate_events(events)


@pytest.mark.parametrize(
    "events",
    [
        build_syncs("A", build_block(0, 0, 1)),
        build_syncs("A", build_block(3, 0, 0)),
        [*SAVED, Delivery("link", build_block(0, -1, 0))],
    ],
)
def test_error_bound_violation_is_rejected(events):
    with pytest.raises(validators.ErrorBoundError):
        validate_events(events)


@pytest.mark.parametrize("blocks", [[SECOND, FIRST], [FIRST, FIRST], [FIRST, build_block(3, 0)]])
def test_order_violation_is_rejected(blocks):
    with pytest.raises(validators.OrderError):
        validate_events([*SAVED, *(Delivery("link", block) for block in blocks)])


@pytest.mark.parametrize(
    "events",
    [
        [*build_syncs("A", RATE), SentCommand("link", build_command(10))],
        [*SAVED, SentCommand("link", build_command(11))],
        [*SAVED, SentCommand("link", build_command(None))],
        [*SAVED, SentCommand("link", build_command(10, limits=(None, 5)))],
        [
            *SAVED,
            *build_syncs("C", RateRecord(0, (2, 1), INITIAL_RATE, Rate(RATE.pending.version))),
        ],
        [*SAVED, *build_syncs("C", build_rate_record(11))],
        build_syncs("C", RateRecord(0, (2, 1), Rate(RATE.pending.version), None)),
        [*SAVED, *build_syncs("C", RateRecord(0, (1, 99), Rate(RATE.pending.version), None))],
    ],
)
def test_rate_version_violation_is_rejected(events):
    with pytest.raises(validators.RateVersionError):
        validate_events(events)


def test_generation_with_two_contents_is_rejected():
    first, second = (Configuration(cluster_id="", nodes={}, replica_count=n) for n in (1, 3))
    validators.validate_history(History(0, {}, 2, configurations=[first, first]))
    with pytest.raises(validators.ConfigurationError):
        validators.validate_history(History(0, {}, 2, configurations=[first, second]))
