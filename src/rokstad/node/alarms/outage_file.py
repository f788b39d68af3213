"""The file in which a node keeps the outages that it has raised, until they are ended."""

import asyncio
from pathlib import Path
from typing import Literal

import msgspec
import structlog

from rokstad.alarms.state import CHECKPOINT_KEY, LinkAlarmState
from rokstad.errors import DECODE_ERRORS
from rokstad.storage.private_files import write_private_file

_logger = structlog.get_logger()


class Outage(msgspec.Struct, frozen=True, array_like=True):
    """`checkpoint` has one `link_unavailable` alarm of `link`, which `other_links` share."""

    link: str
    checkpoint: bytes
    other_links: tuple[str, ...] = ()

    def decode_state(self) -> LinkAlarmState:
        """Return the state of `checkpoint`."""
        return LinkAlarmState(self.link, {CHECKPOINT_KEY: self.checkpoint})


class _Content(msgspec.Struct, array_like=True):
    version: Literal[1]
    outages: dict[str, Outage]


class OutageFile:
    """`outages` are keyed by alarm id.

    `is_saved` is set while no write is pending. The alarm also reports failed disks, so an error of
    this file is only logged.
    """

    def __init__(self, path: Path) -> None:
        self.outages: dict[str, Outage] = {}
        self.is_saved = asyncio.Event()
        self._path, self._has_changed = path, asyncio.Event()

    async def read_outages(self) -> dict[str, Outage]:
        """Return the outages that the node's previous process has saved."""
        try:
            data = await asyncio.to_thread(self._path.read_bytes)
            content = msgspec.msgpack.decode(data, type=_Content)
            return {key: each for key, each in content.outages.items() if each.decode_state()}
        except FileNotFoundError:
            return {}
        except (OSError, *DECODE_ERRORS) as error:
            _logger.error("outage_file_failed", error=str(error))
            return {}

    def set_outage(self, alarm_id: str, outage: Outage | None) -> None:
        """Add or replace an outage, or remove it for None."""
        if outage == self.outages.get(alarm_id):
            return
        if outage:
            self.outages[alarm_id] = outage
        else:
            del self.outages[alarm_id]
        self.is_saved.clear()
        self._has_changed.set()

    async def run(self) -> None:
        """Write each change until cancelled."""
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            data = msgspec.msgpack.encode(_Content(1, self.outages))
            try:
                await asyncio.to_thread(write_private_file, self._path, data)
            except OSError as error:
                _logger.error("outage_file_failed", error=str(error))
            if not self._has_changed.is_set():
                self.is_saved.set()
