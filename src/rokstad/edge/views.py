"""What an edge collector tells the people at the dam."""

from collections.abc import Iterator
from datetime import datetime
from typing import Literal

import msgspec
import numpy as np

from rokstad.codec.quantizer import reconstruct_values
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import JsonFloat, convert_to_json_float
from rokstad.edge.host import EdgeHost
from rokstad.protocol.inventory import SensorInfo, is_in_service
from rokstad.series.time_errors import convert_time_error, list_time_errors
from rokstad.storage.time_errors import clip_time_errors


class ReadingView(msgspec.Struct, kw_only=True):
    """A verified reading. Unless `is_saved`, no majority of the cluster is known to have it."""

    sensor_id: str
    dam: str
    link: str
    timestamp: datetime
    value: JsonFloat | None
    unit: str
    state: Literal["ok", "uncertain"]
    time_error_seconds: JsonFloat | None
    is_saved: bool


class LinkView(msgspec.Struct):
    """`owner` is the node that the edge reaches. `problem` is why it cannot collect or upload."""

    link: str
    is_collecting: bool
    owner: str | None
    spool_bytes: int
    spool_readings: int
    unplaced_readings: int
    problem: str | None


def iterate_latest_readings(host: EdgeHost) -> Iterator[ReadingView]:
    for edge_link in host.links.values():
        for address, (second, symbol, is_saved) in sorted(edge_link.readings.latest.items()):
            if is_in_service(sensor := edge_link.state.saved.sensors[address], second):
                time_error = find_time_error(host, sensor, second)
                yield ReadingView(
                    sensor_id=sensor.sensor_id,
                    dam=sensor.dam,
                    link=sensor.link,
                    timestamp=convert_to_datetime(second),
                    value=convert_to_json_float(reconstruct_value(sensor, symbol)),
                    unit=sensor.unit,
                    state="uncertain" if time_error else "ok",
                    time_error_seconds=convert_to_json_float(convert_time_error(time_error)),
                    is_saved=is_saved,
                )


def find_time_error(host: EdgeHost, sensor: SensorInfo, second: int) -> int:
    """Return the class of the error of the reading of `sensor` at `second`."""
    summary = host.links[sensor.link].state.saved.summary
    ranges = [*summary.time_errors.get(sensor.address, ())]
    if branch := summary.branches.get(sensor.address):
        ranges += list_time_errors(branch)
    ranges = clip_time_errors(ranges, second, second + 1)
    return max((each.time_error for each in ranges), default=0)


def create_link_view(host: EdgeHost, link: str) -> LinkView:
    edge_link, status = host.links[link], host.get_status(link)
    problem = edge_link.contact.refusal
    if not edge_link.state.saved.sensors:
        problem = problem or "it has never reached the link's owner"
    elif not status.has_current_key:
        problem = "the link's key was rotated; provision this edge again"
    elif status.used_share >= 1:
        problem = "the spool is full"
    owner = edge_link.contact.owner
    return LinkView(
        link,
        status.is_collecting,
        owner,
        status.byte_count,
        status.reading_count,
        status.unplaced_count,
        problem,
    )


def reconstruct_value(sensor: SensorInfo, symbol: int) -> float:
    return float(reconstruct_values(np.array([symbol], np.int64), sensor.error_bound)[0])
