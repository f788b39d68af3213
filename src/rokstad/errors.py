"""Exceptions that the commands and the HTTP API report to users."""

import re

import msgspec

# For invalid UTF-8 and for deep nesting, msgspec does not raise its own error.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeError, RecursionError)

_FIELD_FORMATS = {
    "name": "1 to 64 ASCII letters, digits and _.@-, beginning with a letter or digit",
    "host": "a host name or an IP address",
    "sender": "an address such as name@example.org",
    "recipients": "addresses such as name@example.org",
    "topic_prefix": "levels of ASCII letters, digits and _.-, separated by /",
    **dict.fromkeys(("username", "password", "secret"), "one line of 1 to 500 characters"),
}


class RokstadError(Exception):
    """An operation failed for a reason that the message explains. Commands exit with status 1."""


class InvalidInputError(RokstadError, ValueError):
    """A file, option or request is invalid. Commands exit with status 2."""


class InvalidFieldError(InvalidInputError):
    """The input's `field` is invalid. A form shows the message beside that field."""

    def __init__(self, field: str, message: str) -> None:
        super().__init__(message)
        self.field = field


class ConflictError(InvalidInputError):
    """An edit is based on a version that has since been changed or deleted."""


class UnavailableError(RokstadError):
    """The reachable nodes cannot complete the operation. A retry may succeed."""


def describe_validation_error(error: Exception) -> str:
    """Return the message of a msgspec error, with the required format instead of its regex."""
    match = re.fullmatch(r"Expected `str` matching regex .* - at `.*\.(\w+)[^.]*`", str(error))
    if match and match[1] in _FIELD_FORMATS:
        return f"{match[1]} must be {_FIELD_FORMATS[match[1]]}"
    return str(error)
