"""Python and kernels see the same fields of a struct, and call each other's methods."""

import copy
import sys

import numpy as np
import pytest

from rokstad.arrays import FloatArray, FloatMatrix, allocation_free_kernel
from rokstad.structs import compiled_struct, interpreted_method


@compiled_struct
class Account:
    balance: float
    count: int
    is_used: bool

    @property
    def mean(self) -> float:
        return self.balance / self.count

    def add_amount(self, amount: float) -> None:
        self.balance, self.count, self.is_used = self.balance + amount, self.count + 1, True


@compiled_struct
class Ledger:
    accounts: list[Account]
    amounts: FloatMatrix

    def __init__(self) -> None:
        self.accounts, self.amounts = [Account(), Account()], np.array([[1.0, 2.0], [3.0, 5.0]])
        self.audits = []

    @allocation_free_kernel
    def book_row(self, index: int) -> Account | None:
        for amount in self.audit_amounts(index, self.amounts[index]):
            self.accounts[index].add_amount(amount)
        return self.accounts[index] if self.accounts[index].mean > 5 else None

    @interpreted_method
    def audit_amounts(self, index: int, amounts: FloatArray) -> FloatArray:
        if (amounts < 0).any():
            raise ValueError(f"row {index} has a negative amount")
        self.audits.append(amounts.tolist())
        return 2 * amounts


def test_a_kernel_and_python_share_fields_and_methods():
    ledger = Ledger()
    ledger.accounts[1].add_amount(8.0)
    assert ledger.book_row(0) is None
    account = ledger.book_row(1)
    assert account is ledger.accounts[1]
    assert (account.balance, account.count, account.is_used, account.mean) == (24.0, 3, True, 8.0)
    assert ledger.audits == [[1.0, 2.0], [3.0, 5.0]]


def test_an_exception_passes_through_a_kernel():
    ledger = Ledger()
    ledger.amounts[1, 0] = -1.0
    with pytest.raises(ValueError, match="row 1 has a negative amount"):
        ledger.book_row(1)
    assert not ledger.accounts[1].is_used


def test_calls_leave_the_reference_counts_unchanged():
    ledger = Ledger()
    ledger.book_row(1)
    expected = sys.getrefcount(ledger), sys.getrefcount(ledger.accounts[1])
    for _ in range(100):
        ledger.book_row(1)
    assert (sys.getrefcount(ledger), sys.getrefcount(ledger.accounts[1])) == expected


def test_a_deep_copy_shares_no_state():
    original = Ledger()
    original.book_row(1)
    duplicate = copy.deepcopy(original)
    duplicate.amounts[1] = 7.0
    assert duplicate.book_row(1) is duplicate.accounts[1]
    assert (original.accounts[1].balance, duplicate.accounts[1].balance) == (16.0, 44.0)
    assert (len(original.audits), len(duplicate.audits)) == (1, 2)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("amounts", np.zeros(2)),
        ("amounts", np.zeros((2, 2), np.float32)),
        ("amounts", np.zeros((2, 3)).T),
        ("accounts", [Ledger()]),
    ],
)
def test_a_field_refuses_a_value_that_a_kernel_would_misread(name, value):
    with pytest.raises(TypeError, match=name):
        setattr(Ledger(), name, value)
