"""Errors for arguments that are not UTF-8, which Python decodes to lone surrogates."""

import functools
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import typer

from rokstad.errors import InvalidInputError, RokstadError


def is_utf8(text: str) -> bool:
    return not any("\ud800" <= character <= "\udfff" for character in text)


def list_non_utf8_inputs() -> list[str]:
    """Return those of the arguments and the working directory that are not UTF-8."""
    inputs = sys.argv[1:]
    # A command with absolute paths also runs in a deleted working directory.
    with suppress(OSError):
        inputs.append(str(Path.cwd()))
    return [text for text in inputs if not is_utf8(text)]


def add_text_validation(app: typer.Typer) -> None:
    """Make every command of `app` refuse text that is not UTF-8. A path may have any bytes."""
    for command in app.registered_commands:
        if command.callback:
            command.callback = _wrap_command(command.callback)
    for group in app.registered_groups:
        if group.typer_instance:
            add_text_validation(group.typer_instance)


def _wrap_command(command: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(command)
    def run_command(**arguments: object) -> object:
        for name, argument in arguments.items():
            for value in argument if isinstance(argument, list | tuple) else [argument]:
                if isinstance(value, str) and not is_utf8(value):
                    raise InvalidInputError(f"{name} must be UTF-8, got {_format_bytes(value)}")
        try:
            return command(**arguments)
        except UnicodeEncodeError as error:
            # Some libraries and file formats take a path only as text.
            # `error.object` can be a whole document with credentials, so it is never shown.
            paths = ", ".join(map(_format_bytes, list_non_utf8_inputs()))
            raise RokstadError(f"this command needs a path in UTF-8, got {paths}") from error

    return run_command


def _format_bytes(text: str) -> str:
    return repr(os.fsencode(text[:200])).removeprefix("b")
