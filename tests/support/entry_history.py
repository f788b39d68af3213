"""Random writes of entries, the record of what their clients saw, and its checker.

A slot is some consecutive rows of one sensor. Every write covers a whole slot with values that no
other write has, so each slot must behave as an atomic register.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import combinations
from typing import Literal, NamedTuple

import numpy as np

# On both sides of 1970, and before any radio reading. The long slots are stored as parts.
FIRST_SECOND, SLOT_SECONDS = -40_000, 2000
SLOT_ROW_COUNTS = [1, 1, 3, 1500] * 10


class Slot(NamedTuple):
    sensor_id: str
    index: int

    @property
    def seconds(self) -> np.ndarray:
        return FIRST_SECOND + SLOT_SECONDS * self.index + np.arange(SLOT_ROW_COUNTS[self.index])

    def list_values(self, number: int) -> np.ndarray:
        return number + np.arange(SLOT_ROW_COUNTS[self.index]) / 7000


@dataclass
class EntryWrite:
    """Its values follow from `number`. Without an answer, `confirmed_at` is infinite."""

    slot: Slot
    kind: Literal["load", "correction", "withdrawal"]
    number: int
    started_at: float
    confirmed_at: float = math.inf
    is_refused: bool = False

    def __str__(self) -> str:
        return f"{self.kind} {self.number} from {self.started_at:.2f} to {self.confirmed_at:.2f}"


class EntryRead(NamedTuple):
    """A successful query of all the slots of a sensor."""

    sensor_id: str
    started_at: float
    received_at: float
    seconds: np.ndarray
    values: np.ndarray


@dataclass
class EntryHistory:
    writes: list[EntryWrite] = field(default_factory=list)
    reads: list[EntryRead] = field(default_factory=list)
    # From the start of a backup until the cluster has been restored from it.
    restore_periods: list[tuple[float, float]] = field(default_factory=list)

    def begin_write(self, sensor_ids, rng, now: float) -> EntryWrite:
        """Record and return a random write. Recent slots are likelier, so that writes collide."""
        recent = [each.slot for each in self.writes[-3:]]
        slot = Slot(rng.choice(sensor_ids), rng.randrange(len(SLOT_ROW_COUNTS)))
        kind = rng.choice(["load", "load", "load", "correction", "correction", "withdrawal"])
        write = EntryWrite(rng.choice([slot] * 4 + recent), kind, rng.getrandbits(40), now)
        self.writes.append(write)
        return write


def check_entry_history(history: EntryHistory) -> Iterator[str]:
    """A slot has the exact values of one write, and of none that a confirmed one has replaced."""
    writes = defaultdict(list)
    for write in history.writes:
        if not write.is_refused:
            writes[write.slot].append(write)
    # By number, the time by which a client knew of a write.
    known_times = {each.number: each.confirmed_at for each in history.writes}
    observations = []
    for read in history.reads:
        if (np.diff(read.seconds) <= 0).any():
            yield f"{read.sensor_id}: the rows are out of order at {read.received_at:.2f}"
        row_count = 0
        for slot in (Slot(read.sensor_id, index) for index in range(len(SLOT_ROW_COUNTS))):
            values = read.values[slice(*read.seconds.searchsorted(slot.seconds[[0, -1]] + [0, 1]))]
            number, row_count = int(values[0]) if values.size else None, row_count + values.size
            if number is None or np.array_equal(values, slot.list_values(number)):
                observations.append((slot, read, number))
                known_times[number] = min(known_times.get(number, math.inf), read.received_at)
            else:
                yield f"{slot}: the rows at {read.received_at:.2f} are not those of one write"
        if row_count != read.seconds.size:
            yield f"{read.sensor_id}: has rows that nobody wrote at {read.received_at:.2f}"

    reads_by_number = defaultdict(list)
    for _, read, number in observations:
        reads_by_number[number].append(read)

    def is_undone(write: EntryWrite, started_at: float, ended_at: float) -> bool:
        """Return whether a restore may have hidden `write` from the request with these times."""
        return any(
            start < known_times[write.number]
            and write.started_at < end < ended_at
            and not any(
                end < read.started_at and read.received_at < started_at
                for read in reads_by_number[write.number]
            )
            for start, end in history.restore_periods
        )

    for slot, read, number in observations:
        # The ends of the writes that can have supplied the value.
        ends = [
            known_times[each.number]
            for each in writes[slot]
            if each.started_at < read.received_at
            and (each.number == number or (number is None and each.kind == "withdrawal"))
        ] + [-math.inf] * (number is None)
        if not ends:
            yield f"{slot}: has {number} at {read.received_at:.2f}, but no write stored that"
            continue
        for each in writes[slot]:
            is_later = max(ends) < each.started_at and known_times[each.number] < read.started_at
            if is_later and not is_undone(each, read.started_at, read.received_at):
                yield f"{slot}: has {number} at {read.started_at:.2f}, after the {each}"
                break
    for slot, slot_writes in writes.items():
        loads = [w for w in slot_writes if w.kind == "load" and w.confirmed_at < math.inf]
        for first, second in combinations(loads, 2):
            end = max(first.confirmed_at, second.confirmed_at)
            times = second.started_at, end
            if not (is_undone(first, *times) or is_undone(second, *times)) and not any(
                each.kind == "withdrawal"
                and each.started_at < end
                and first.started_at < each.confirmed_at
                for each in slot_writes
            ):
                yield f"{slot}: both the {first} and the {second} were confirmed"
