"""The seals that a link's records name, so that an owner with an older register can tell.

The value of `SEALED_GENERATION_KEY` is a generation, and then the latest seals up to it.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from rokstad.configuration.sensor_changes import Seal
from rokstad.protocol.ranges import Range, add_range
from rokstad.protocol.records import LinkSummary
from rokstad.series.register import get_installed_range
from rokstad.storage.summary import encode_generation, get_seal_log, get_sealed_generation

# A register that lacks more seals serves no row.
_MAX_ENTRIES = 4
_GENERATION_BYTES = len(encode_generation(0))


class _Entry(NamedTuple):
    """Seals of commands after `previous_generation`, up to `generation`."""

    previous_generation: int
    generation: int
    # The first second whose row they decide, and their addresses.
    second: int
    addresses: list[Range]


def extend_seal_log(summary: LinkSummary, generation: int, seals: Sequence[Seal]) -> bytes:
    """Return the value that adds `seals`, which were computed from the register of `generation`."""
    previous = get_sealed_generation(summary)
    if previous > generation:  # A restore has undone those seals.
        return encode_generation(generation)
    entries, addresses, seconds = _decode_entries(summary), list[Range](), []
    for sensor, _, gaps in seals:
        add_range(addresses, sensor.address, sensor.address + 1)
        seconds.append(get_installed_range(sensor)[1])
        if gaps:
            seconds += [start for start, end in gaps.ranges if end > gaps.first_sample][:1]
    entry = _Entry(previous, generation, min(seconds, default=0), addresses)
    if entries[-1:] != [entry]:
        entries.append(entry)
    return encode_generation(generation) + msgspec.msgpack.encode(entries[-_MAX_ENTRIES:])


def find_hidden_seconds(summary: LinkSummary, generation: int) -> dict[int, int] | None:
    """Return, by address, the first second that depends on a seal which `generation` lacks.

    Return None if any second can.
    """
    entries, seconds = _decode_entries(summary), dict[int, int]()
    if generation < (entries[0].previous_generation if entries else get_sealed_generation(summary)):
        return None
    for entry in (each for each in entries if each.generation > generation):
        for address in (each for addresses in entry.addresses for each in range(*addresses)):
            seconds[address] = min(entry.second, seconds.get(address, entry.second))
    return seconds


def _decode_entries(summary: LinkSummary) -> list[_Entry]:
    try:
        return msgspec.msgpack.decode(get_seal_log(summary)[_GENERATION_BYTES:], type=list[_Entry])
    except msgspec.DecodeError:  # It has no entry.
        return []
