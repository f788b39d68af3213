"""The checks that all commands share: text must be UTF-8, and a path must not be a URL.

Python decodes other bytes to lone surrogates, and takes `s3://bucket` for a relative path.
"""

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


def _list_non_utf8_inputs() -> list[str]:
    """Return those of the arguments and the working directory that are not UTF-8."""
    inputs = sys.argv[1:]
    # A command with absolute paths also runs in a deleted working directory.
    with suppress(OSError):
        inputs.append(str(Path.cwd()))
    return [text for text in inputs if not is_utf8(text)]


def add_argument_validation(app: typer.Typer) -> None:
    """Make every command of `app` validate its arguments. A path may have any bytes."""
    for command in app.registered_commands:
        if command.callback:
            command.callback = _wrap_command(command.callback)
    for group in app.registered_groups:
        if group.typer_instance:
            add_argument_validation(group.typer_instance)


def _wrap_command(command: Callable[..., object]) -> Callable[..., object]:
    @functools.wraps(command)
    def run_command(**arguments: object) -> object:
        for name, argument in arguments.items():
            for value in argument if isinstance(argument, list | tuple) else [argument]:
                _validate_argument(name, value)
        try:
            return command(**arguments)
        except UnicodeEncodeError as error:
            # Some libraries and file formats take a path only as text.
            # `error.object` can be a whole document with credentials, so it is never shown.
            if not (paths := ", ".join(map(_format_bytes, _list_non_utf8_inputs()))):
                raise
            raise RokstadError(f"this command needs a path in UTF-8, got {paths}") from error

    return run_command


def _validate_argument(name: str, value: object) -> None:
    if isinstance(value, str) and not is_utf8(value):
        raise InvalidInputError(f"{name} must be UTF-8, got {_format_bytes(value)}")
    # The rest of a URL can have a password, so only its scheme is shown.
    if isinstance(value, Path) and value.parts and value.parts[0].endswith(":"):
        raise InvalidInputError(
            f"{name} must be a path on this machine, got a URL or a remote path that begins with "
            f"{_format_bytes(value.parts[0])}; for a directory of that name, give its absolute path"
        )


def _format_bytes(text: str) -> str:
    return repr(os.fsencode(text[:200])).removeprefix("b")
