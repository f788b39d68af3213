"""Converts the inventories of releases before 0.3.0, in which the system could move a boundary.

Every boundary stays where that release had last put it. The owners then seal each end with the
rule of that release, so a series keeps its rows.
"""

from collections import defaultdict
from collections.abc import Mapping
from datetime import datetime

import msgspec
from msgspec.structs import replace

from rokstad.configuration.sensor_changes import align_chain, get_time_order
from rokstad.protocol.inventory import SensorInfo


class _LegacyFields(msgspec.Struct, gc=False):
    """With `is_end_redated`, the readings after `valid_until` were outside the series."""

    is_end_redated: bool = False


def decode_legacy_links(links: Mapping[str, msgspec.Raw]) -> dict[str, list[SensorInfo]]:
    """Return the installations of each encoded link, by address."""
    inventory, chains = {}, defaultdict(list)
    for link in sorted(links):
        inventory[link] = msgspec.msgpack.decode(links[link], type=list[SensorInfo])
        legacy_fields = msgspec.msgpack.decode(links[link], type=list[_LegacyFields])
        for sensor, fields in zip(inventory[link], legacy_fields, strict=True):
            if (sensor.valid_from, sensor.valid_until) != (None, None):
                chains[sensor.sensor_id].append(_convert_installation(sensor, fields))
    for chain in chains.values():
        for sensor in align_chain(sorted(chain, key=get_time_order)):
            inventory[sensor.link][sensor.address] = sensor
    return {link: inventory[link] for link in links}


def _convert_installation(sensor: SensorInfo, fields: _LegacyFields) -> SensorInfo:
    if not fields.is_end_redated:
        return replace(sensor, is_end_unsealed=sensor.valid_until is not None)
    # Only the log has the start of a scheduled installation that a later command advanced.
    redatings = [each.fields for each in sensor.changes if each.action == "redated"]
    if not (redatings and redatings[-1]):
        return sensor
    scheduled_start = int(datetime.fromisoformat(str(redatings[-1][0].old)).timestamp())
    return replace(sensor, is_end_unsealed=True, scheduled_start=scheduled_start)
