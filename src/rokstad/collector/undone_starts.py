"""Keeps the start of an installation that a restore has undone.

No backup has the time of a later command. Without it, a repeated command would move the start back
over the samples that the device took before it was in service. So the gateway keeps a link's fixed
starts, and a collector replicates those that its inventory lacks.
"""

import zlib
from collections.abc import Sequence

import msgspec

from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.open_grants import OpenGrants
from rokstad.protocol.records import LinkSummary

# The key of the encoded starts that were fixed, and that the inventory lacks or has as provisional.
UNDONE_STARTS_KEY = "collector/undone-starts/1"

# The `sensor_id` and `valid_from`, by address.
Starts = dict[int, tuple[str, int]]


def get_undone_start(summary: LinkSummary, sensor: SensorInfo) -> int | None:
    """Return the `valid_from` that the same sensor had at this address until a restore."""
    sensor_id, second = _load_saved_starts(summary).get(sensor.address, (None, None))
    return second if sensor_id == sensor.sensor_id else None


class UndoneStarts:
    """Maintains `encoded_starts` for the gateway, and the value of `UNDONE_STARTS_KEY`."""

    def __init__(
        self, sensors: Sequence[SensorInfo], summary: LinkSummary, open_grants: OpenGrants | None
    ) -> None:
        own = {
            each.address: (each.sensor_id, each.valid_from)
            for each in sensors
            if each.valid_from is not None and not each.is_start_provisional
        }
        saved = _load_saved_starts(summary)
        known = saved | _decode_starts(open_grants.fixed_starts if open_grants else b"")
        undone = {address: start for address, start in known.items() if address not in own}
        self.encoded_starts = _encode_starts(undone | own)
        self._unsaved_value = None if undone == saved else _encode_starts(undone)

    def save_if_changed(self) -> bytes | None:
        """Return a new value of `UNDONE_STARTS_KEY`, at most once."""
        value, self._unsaved_value = self._unsaved_value, None
        return value


def _load_saved_starts(summary: LinkSummary) -> Starts:
    record = summary.states.get(UNDONE_STARTS_KEY)
    return _decode_starts(record.value if record else b"")


def _encode_starts(starts: Starts) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(starts)) if starts else b""


def _decode_starts(value: bytes) -> Starts:
    return msgspec.msgpack.decode(zlib.decompress(value), type=Starts) if value else {}
