"""One validator per promise. They use plain sets, and none of the product's range arithmetic."""

from collections import defaultdict
from collections.abc import Hashable, Iterator

import numpy as np
from msgspec.structs import replace

from rokstad.codec.packing import unpack_symbols
from rokstad.codec.quantizer import ERROR_BOUND, reconstruct_values
from rokstad.delivery.batches import LOST
from rokstad.protocol.rates import INITIAL_RATE, Rate
from rokstad.protocol.records import (
    Block,
    LinkSummary,
    LostRange,
    RateRecord,
    Record,
    SeriesStart,
    StateRecord,
    Stream,
)
from rokstad.protocol.streams import get_address
from tests.support.simulated_cluster.history import (
    COUNTER_KEY,
    Acknowledgement,
    Delivery,
    History,
    Read,
    SentCommand,
    Sync,
)


class DurabilityError(AssertionError):
    pass


class ErrorBoundError(AssertionError):
    pass


class OrderError(AssertionError):
    pass


class RateVersionError(AssertionError):
    pass


class ConfigurationError(AssertionError):
    pass


def validate_history(history: History) -> None:
    validate_durability(history)
    validate_error_bound(history)
    validate_order(history)
    validate_rate_versions(history)
    validate_configurations(history)


def validate_durability(history: History) -> None:
    """Whatever is acknowledged or delivered is on a majority, and in every later read."""
    # By link and fact, then by the id under which it is stored.
    holders: dict[Hashable, dict[int, set[str]]] = defaultdict(lambda: defaultdict(set))
    saved: dict[str, _SavedState] = defaultdict(_SavedState)
    for index, event in enumerate(history.events):
        if isinstance(event, Sync):
            for branch_id, fact in _iterate_facts(event.records):
                holders[event.link, fact][branch_id].add(event.node)
        elif isinstance(event, Acknowledgement | Delivery):
            records = [event.block] if isinstance(event, Delivery) else event.records
            for branch_id, fact in _iterate_facts(records):
                nodes = _select_holders(holders[event.link, fact], branch_id)
                if len(nodes) < history.majority_size:
                    raise DurabilityError(f"event {index}: {fact} of {event} is only on {nodes}")
            if isinstance(event, Delivery) and saved[event.link].has_lost_reading(event.block):
                raise DurabilityError(f"event {index}: {event} has a saved reading as lost")
            if isinstance(event, Acknowledgement):
                saved[event.link].add_records(records)
        elif isinstance(event, Read) and event.result is not None:
            missing = saved[event.link].find_missing(event.result)
            if missing:
                raise DurabilityError(f"event {index}: a read of {event.link} lacks {missing}")


def validate_error_bound(history: History) -> None:
    """Every stored or delivered reading is within the bound of its sample."""
    blocks: set[tuple[str, Block]] = set()
    for event in history.events:
        if isinstance(event, Delivery):
            blocks.add((event.link, event.block))
        elif isinstance(event, Sync):
            blocks.update((event.link, each) for each in event.records if isinstance(each, Block))
    for link, block in blocks:
        symbols = unpack_symbols([block.payload])
        rows = slice(block.start - history.start, block.end - history.start)
        samples = history.samples[link][rows, get_address(block.stream_id)]
        is_present = symbols != LOST
        if samples.shape != symbols.shape or not np.allclose(
            reconstruct_values(symbols[is_present]),
            samples[is_present],
            rtol=0,
            atol=ERROR_BOUND,
            equal_nan=True,
        ):
            raise ErrorBoundError(f"{block} of {link} differs from the samples {samples}")


def validate_order(history: History) -> None:
    """Each sensor's readings are delivered from its first, with no gap, repeat or reordering."""
    positions: dict[tuple[str, int], int] = {}
    for index, event in enumerate(history.events):
        if isinstance(event, Delivery):
            sensor = (event.link, event.block.stream_id)
            expected = positions.get(sensor, history.start)
            if event.block.start != expected:
                raise OrderError(f"event {index}: expected start {expected}, got {event}")
            positions[sensor] = event.block.end


def validate_rate_versions(history: History) -> None:
    """A version names one set of parameters, and is on a majority before it is transmitted."""
    rates: dict[Hashable, object] = {}
    # By version: each node that has its rate, and the active rate of the same record.
    holders: dict[Hashable, set[tuple[str, Rate]]] = defaultdict(set)
    # By link, address and the epoch of its revision: the newest record.
    newest_records: dict[Hashable, RateRecord] = {}
    for index, event in enumerate(history.events):
        if isinstance(event, SentCommand):
            command = event.command
            key = event.link, command.address, command.version
            nodes = {node for node, base in holders[key] if command.apply_to(base) == rates[key]}
            if len(nodes) < history.majority_size:
                raise RateVersionError(f"event {index}: {event} is only on {nodes}")
        elif isinstance(event, Sync):
            for record in (each for each in event.records if isinstance(each, RateRecord)):
                writer = event.link, record.address, record.revision[0]
                previous = newest_records.setdefault(writer, record)
                if previous.revision < record.revision:
                    newest_records[writer] = record
                    if _discards_parameters(previous, record):
                        raise RateVersionError(f"event {index}: {record} discards {previous}")
                for rate in filter(None, (record.active, record.pending)):
                    key = event.link, record.address, rate.version
                    # An owner that lacks a reported rate stores only its version, and no coding.
                    if rate == Rate(rate.version) and rate != record.pending:
                        if rate != INITIAL_RATE and key not in rates:
                            raise RateVersionError(f"event {index}: no owner has issued {rate}")
                        continue
                    holders[key].add((event.node, record.active))
                    other = rates.setdefault(key, rate)
                    if other != rate:
                        raise RateVersionError(f"event {index}: {rate} has the version of {other}")


def validate_configurations(history: History) -> None:
    """All nodes agree on each generation, so no change is ever replaced by another."""
    first = {}
    for configuration in history.configurations:
        if first.setdefault(configuration.generation, configuration) != configuration:
            raise ConfigurationError(f"generation {configuration.generation} has two contents")


def _discards_parameters(previous: RateRecord, record: RateRecord) -> bool:
    """Return whether `record` has only the version of a rate whose parameters `previous` has."""
    known_rates = filter(None, (previous.active, previous.pending))
    return record.active != INITIAL_RATE and any(
        rate != record.active == Rate(rate.version) for rate in known_rates
    )


def _iterate_facts(records: list[Record]) -> Iterator[tuple[int, Hashable]]:
    """Yield each fact's branch id, or 0 without one, and the fact with an address instead."""
    for record in records:
        if isinstance(record, Block | LostRange):
            address, seconds = get_address(record.stream_id), range(record.start, record.end)
            yield from ((record.stream_id, (address, second)) for second in seconds)
        elif hasattr(record, "stream_id") and not isinstance(record, RateRecord | Stream):
            yield record.stream_id, replace(record, stream_id=get_address(record.stream_id))
        else:
            yield 0, record


def _select_holders(holders: dict[int, set[str]], branch_id: int) -> set[str]:
    """Return the most nodes that store a fact under one id that `branch_id` can stand for.

    Outside the store, the branch that an installation follows has the address as its id, and the
    branch that is stored under the address has the id of the followed one.
    """
    address = get_address(branch_id)
    keys = holders if branch_id == address else holders.keys() & {branch_id, address}
    return max((holders[key] for key in keys), key=len, default=set())


def _rank_state(record: StateRecord) -> tuple[int, ...]:
    return tuple(record.value) if record.key == COUNTER_KEY else record.revision


class _SavedState:
    """The acknowledged records of a link."""

    def __init__(self) -> None:
        self._seconds: dict[int, set[int]] = defaultdict(set)
        self._series_starts: dict[int, int] = {}
        self._rate_revisions: dict[int, tuple[int, int]] = defaultdict(lambda: (0, 0))
        self._states: dict[str, tuple[int, ...]] = defaultdict(tuple)

    def add_records(self, records: list[Record]) -> None:
        for record in records:
            if isinstance(record, Block):
                self._seconds[record.stream_id].update(range(record.start, record.end))
            elif isinstance(record, SeriesStart):
                self._series_starts[record.stream_id] = record.start
            elif isinstance(record, RateRecord):
                revision = max(record.revision, self._rate_revisions[record.address])
                self._rate_revisions[record.address] = revision
            elif isinstance(record, StateRecord):
                self._states[record.key] = max(_rank_state(record), self._states[record.key])

    def has_lost_reading(self, block: Block) -> bool:
        lost_seconds = block.start + np.flatnonzero(unpack_symbols([block.payload]) == LOST)
        return not self._seconds[block.stream_id].isdisjoint(lost_seconds.tolist())

    def find_missing(self, summary: LinkSummary) -> str | None:
        for address, seconds in self._seconds.items():
            ranges = [range(*each) for each in summary.covered.get(address, ())]
            if missing := seconds.difference(*ranges):
                return f"seconds {sorted(missing)} of address {address}"
        for address, start in self._series_starts.items():
            if summary.series_starts.get(address) != start:
                return f"the series start of address {address}"
        for address, revision in self._rate_revisions.items():
            if address not in summary.rates or summary.rates[address].revision < revision:
                return f"rate revision {revision} of address {address}"
        for key, rank in self._states.items():
            if key not in summary.states or _rank_state(summary.states[key]) < rank:
                return f"write {rank} of state {key!r}"
        return None
