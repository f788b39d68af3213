"""Numbers as spreadsheets write them, with either decimal separator and with digit groups."""

import re
from collections.abc import Iterable
from contextlib import suppress
from enum import StrEnum
from functools import cached_property

_NEUTRAL_GROUP_MARKS = " '\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}"
_SIGN_PATTERN = "[+\N{MINUS SIGN}-]?"
_AMBIGUOUS_PATTERN = re.compile(_SIGN_PATTERN + r"[1-9]\d{0,2}[.,]\d{3}")


class DecimalSeparator(StrEnum):
    """The character between the integer and fractional digits."""

    POINT = "point"
    COMMA = "comma"

    @property
    def decimal_mark(self) -> str:
        """The character itself."""
        return "." if self is DecimalSeparator.POINT else ","

    @property
    def group_mark(self) -> str:
        """The other character, which separates groups of three digits."""
        return "," if self is DecimalSeparator.POINT else "."

    @property
    def group_pattern(self) -> str:
        """A regular expression for any separator of digit groups."""
        return f"[{self.group_mark}{_NEUTRAL_GROUP_MARKS}]"

    @property
    def number_pattern(self) -> str:
        """A regular expression for a whole number cell, for both `re` and Arrow."""
        integer = rf"\d+|[1-9]\d{{0,2}}({self.group_pattern}\d{{3}})+"
        mantissa = rf"({integer})([{self.decimal_mark}]\d*)?|[{self.decimal_mark}]\d+"
        return rf"(?i)^{_SIGN_PATTERN}(({mantissa})(e[+-]?\d{{1,4}})?|inf|infinity)$"


class NumberParser:
    """Parses single cells of a file whose numeric cells are `texts`."""

    def __init__(self, texts: Iterable[str], delimiter: str) -> None:
        self._texts, self._delimiter = texts, delimiter

    def parse_number(self, field: str, text: str) -> float:
        """Return the value of `text`, or raise a `ValueError` that names `field`."""
        if _AMBIGUOUS_PATTERN.fullmatch(text):
            if self._separator.group_mark in text:
                raise ValueError(
                    f"{field} is ambiguous: write {text!r} without a thousands separator, "
                    f"or with a decimal {self._separator}"
                )
            return _convert_number(text, self._separator)
        with suppress(ValueError):
            return float(text)
        for separator in DecimalSeparator:
            if re.match(separator.number_pattern, text):
                return _convert_number(text, separator)
        raise ValueError(f"{field} must be empty or a number, got {text[:60]!r}")

    @cached_property
    def _separator(self) -> DecimalSeparator:
        """The separator under which more cells are numbers, or else the delimiter's usual one."""
        texts = [text.strip() for text in self._texts]
        usual = DecimalSeparator.COMMA if self._delimiter == ";" else DecimalSeparator.POINT

        def rank_separator(separator: DecimalSeparator) -> tuple[int, bool]:
            matches = map(re.compile(separator.number_pattern).match, texts)
            return sum(map(bool, matches)), separator is usual

        return max(DecimalSeparator, key=rank_separator)


def _convert_number(text: str, separator: DecimalSeparator) -> float:
    digits = re.sub(separator.group_pattern, "", text).replace(separator.decimal_mark, ".")
    return float(digits.replace("\N{MINUS SIGN}", "-"))
