"""The budget that bounds the rate of undetected errors.

A wrong candidate passes a tag of `b` bits with probability `2**-b`, so the sum of `2**-b` over
the wrong candidates tested is the expected number of undetected blocks. A link accrues its share
of the fleet's limit every second, pays for each wrong candidate, and tests no candidate that it
could not pay for. The balance is replicated, so a new owner inherits any debt.
"""

import math

import msgspec

from rokstad.arrays import allocation_free_kernel
from rokstad.codec.tags import MAX_TAG_BITS, MIN_TAG_BITS
from rokstad.protocol.rates import Mode
from rokstad.structs import compiled_struct

# One undetected block in 100 years of 60,000 sensors.
RISK_PER_READING = 1 / (60_000 * 100 * 365.25 * 86_400)
# The risk of one wrong candidate against the longest tag.
RISK_UNIT = 2.0**-MAX_TAG_BITS
STATE_KEY = "collector/risk/1"
# The rest of the limit covers the overdraft and what an owner spends after it last saved.
_ALLOWANCE_SHARE = 0.9
# Tags are sized to spend at most this share of the allowance.
_TARGET_SHARE = 0.87
# The balance may be negative by this many seconds of allowance.
_MAX_DEFICIT_SECONDS = 4 * 3600
# The highest balance, in seconds of allowance.
_MAX_BALANCE_SECONDS = 24 * 3600
# The balance is replicated once it has changed by this many seconds of allowance.
_SAVE_AFTER_SECONDS = 120
# From this balance on, in seconds of allowance, tag lengths are rounded down the most.
_FULL_ROUNDING_SECONDS = 900
_MIN_AVAILABLE_TESTS = 4
_MEMORY_BLOCKS = 2000
# (wrong candidates, blocks) assumed before any are counted, by mode.
_PRIORS = ((0.03, 30.0), (36.0, 120.0))


@compiled_struct
class _ModeTests:
    """The recent tests of one mode, and the tag length that they need."""

    wrong_count: float
    block_count: float
    required_bits: float
    tag_bits: int


@compiled_struct
class RiskBudget:
    """One link's balance, and the tag lengths that keep it positive."""

    balance: float
    _allowance: float
    _block_allowance: float
    _modes: list[_ModeTests]

    def __init__(self, sensor_count: int, block_length: int, saved: bytes | None) -> None:
        self._allowance = _ALLOWANCE_SHARE * RISK_PER_READING * sensor_count
        self._block_allowance = _ALLOWANCE_SHARE * RISK_PER_READING * block_length
        counts, self._modes = list(_PRIORS), [_ModeTests() for _ in Mode]
        if saved is not None:
            state_type = tuple[float, list[tuple[float, float]]]
            self.balance, counts = msgspec.msgpack.decode(saved, type=state_type)
        for tests, pair in zip(self._modes, counts, strict=True):
            tests.wrong_count, tests.block_count = pair
        self._saved_balance = self.balance
        self._update_tag_bits()

    @allocation_free_kernel
    def accrue_allowance(self, sensor_seconds: int) -> None:
        """Add the share of the sensors that are installed, summed over `sensor_seconds`."""
        accrued = _ALLOWANCE_SHARE * RISK_PER_READING * sensor_seconds
        self.balance = min(self.balance + accrued, _MAX_BALANCE_SECONDS * self._allowance)
        self._update_tag_bits()

    def can_test(self, tag_bits: int) -> bool:
        """Return whether the link can pay for one more wrong candidate."""
        return (self.balance + _MAX_DEFICIT_SECONDS * self._allowance) * (1 << tag_bits) >= 1

    def record_test(self, mode: int, tag_bits: int, *, is_match: bool) -> None:
        """Account for one comparison with a tag."""
        tests = self._modes[mode]
        if is_match:
            tests.wrong_count *= 1 - 1 / _MEMORY_BLOCKS
            tests.block_count += 1 - tests.block_count / _MEMORY_BLOCKS
        else:
            tests.wrong_count += 1
            self.balance -= 2.0**-tag_bits

    def get_required_bits(self, mode: int) -> float:
        """Return the tag length, before rounding up, that the wrong candidates of `mode` need."""
        return self._modes[mode].required_bits

    def get_tag_bits(self, mode: int) -> int:
        """Return the tag length for new codings of `mode`."""
        return self._modes[mode].tag_bits

    def _update_tag_bits(self) -> None:
        # A positive balance allows rounding down.
        surplus = min(max(self.balance / (_FULL_ROUNDING_SECONDS * self._allowance), 0.0), 1.0)
        for tests in self._modes:
            tests.required_bits = self._compute_required_bits(tests.wrong_count, tests.block_count)
            tests.tag_bits = math.ceil(tests.required_bits - 0.6 * surplus)

    def _compute_required_bits(self, wrong_count: float, block_count: float) -> float:
        ratio = max(wrong_count / block_count, 1e-6) / (_TARGET_SHARE * self._block_allowance)
        # Each 5 minutes of debt adds a bit.
        debt_bits = min(max(-self.balance / (300 * self._allowance), 0.0), 8.0)
        # The whole overdraft of a small link may not pay for one test against a short tag.
        available = max(self.balance + _MAX_DEFICIT_SECONDS * self._allowance, RISK_UNIT)
        budget_bits = math.log2(_MIN_AVAILABLE_TESTS / available)
        return min(max(math.log2(ratio) + debt_bits, budget_bits, MIN_TAG_BITS), MAX_TAG_BITS)

    def save_if_changed(self) -> bytes | None:
        """Return the state to replicate, if the balance has moved far from the saved one."""
        if abs(self.balance - self._saved_balance) < _SAVE_AFTER_SECONDS * self._allowance:
            return None
        self._saved_balance = self.balance
        return self._encode_state(self.balance)

    def _encode_state(self, balance: float) -> bytes:
        counts = [(each.wrong_count, each.block_count) for each in self._modes]
        return msgspec.msgpack.encode((balance, counts))


def decode_balance(saved: bytes) -> float:
    """Return the balance in a result of `RiskBudget.save_if_changed`."""
    return RiskBudget(1, 1, saved).balance


def lower_balance(saved: bytes | None, balance: float, sensor_count: int) -> bytes | None:
    """Return the state `saved` with another collector's `balance`, or None unless that is lower."""
    budget = RiskBudget(sensor_count, 1, saved)
    balance = max(balance, -_MAX_DEFICIT_SECONDS * budget._allowance)
    return budget._encode_state(balance) if balance < budget.balance else None
