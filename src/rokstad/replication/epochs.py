"""The fencing rule, which replicas and gateways share."""

import random
from collections.abc import Iterable

from rokstad.configuration.replica_set import get_majority_size
from rokstad.protocol.rates import Epoch

EPOCH_FIELD_LIMIT = 1 << 32
_CLOCK_ORIGIN = 1_767_225_600  # 2026-01-01; small numbers are shorter on air.
_SECONDS_PER_NUMBER = 4
_MAX_CLOCK_NUMBER = 1 << 30


def choose_epoch(highest: Epoch, unix_time: float, rng: random.Random) -> Epoch:
    """Return a new epoch above `highest`. No owner has the nonce 0.

    `unix_time` only sets a lower bound. Sensors refuse an epoch below one that they have seen, and
    would otherwise lock out a cluster that was restored from a backup. A time in the future has
    that effect too, so it must not come from a single clock.
    """
    number = max(highest.number + 1, compute_clock_number(unix_time))
    return Epoch(number, rng.randrange(1, EPOCH_FIELD_LIMIT))


def compute_clock_number(unix_time: float) -> int:
    """Return the least epoch number at `unix_time`. The cap keeps numbers from running out."""
    return min(int(unix_time - _CLOCK_ORIGIN) // _SECONDS_PER_NUMBER, _MAX_CLOCK_NUMBER)


def select_confirmed_time(unix_seconds: Iterable[int], replica_count: int) -> int:
    """Return the latest time that two or more clocks, and a majority, have reached, or 0."""
    required_count = max(2, get_majority_size(replica_count))
    latest = sorted(unix_seconds, reverse=True)[:required_count]
    return latest[-1] if len(latest) == required_count else 0


def admits_epoch(promised: Epoch, epoch: Epoch) -> bool:
    """Return whether a party that has promised `promised` may follow the owner of `epoch`."""
    return epoch.number > promised.number or epoch == promised


def merge_epochs(first: Epoch, second: Epoch) -> Epoch:
    """Return a promise that refuses every epoch that either argument refuses.

    Two candidates can pick the same number. It is unknown which of them reached a majority, so
    the result is an epoch without an owner, which fences both.
    """
    if first.number == second.number and first != second:
        return Epoch(first.number + 1, 0)
    return max(first, second)
