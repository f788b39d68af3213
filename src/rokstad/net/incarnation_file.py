"""How a gateway, an edge or the administrator follows the newest incarnation of its cluster."""

import fcntl
import os
from pathlib import Path
from typing import Literal

import msgspec
import structlog

from rokstad.configuration.model import Incarnation
from rokstad.errors import InvalidInputError
from rokstad.net.connection import Hello
from rokstad.net.transport import Transport
from rokstad.storage.private_files import write_private_file

INCARNATION_FILE = "incarnation.json"

_logger = structlog.get_logger()


class _IncarnationFile(msgspec.Struct):
    format_version: Literal[1]
    incarnation: Incarnation


def follow_incarnations(transport: Transport, directory: Path) -> None:
    """Make `transport` adopt each later, confirmed incarnation, and record it in `directory`.

    The nodes of an earlier one refuse it from then on, also after a restart of this process.
    """

    def follow_hello(_peer: str, hello: Hello) -> None:
        if hello.is_confirmed and hello.incarnation > transport.hello.incarnation:
            transport.set_hello(hello)
            try:
                _save_incarnation(directory, hello.incarnation)
            except (OSError, InvalidInputError) as error:
                _logger.error("incarnation_not_saved", error=str(error))

    transport.set_hello(Hello(_read_incarnation(directory), is_confirmed=True))
    transport.on_hello = follow_hello


def _read_incarnation(directory: Path) -> Incarnation:
    path = directory / INCARNATION_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=_IncarnationFile).incarnation
    except FileNotFoundError:
        return Incarnation()
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}; delete it to follow any incarnation") from error


def _save_incarnation(directory: Path, incarnation: Incarnation) -> None:
    """The processes of several links can share `directory`."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        if incarnation > _read_incarnation(directory):
            content = msgspec.json.encode(_IncarnationFile(1, incarnation))
            write_private_file(directory / INCARNATION_FILE, content)
    finally:
        os.close(descriptor)
