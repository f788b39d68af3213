"""Refuses to run a scenario over other readings that a cluster already has.

An acknowledgement denotes a time range, so the scenario's readings would be acknowledged without
being stored. A real sensor never repeats a timestamp, but a simulated one starts with empty flash.
"""

import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.client import Client
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import LatestList
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.formats.scenario import Scenario
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.simulation.live.verification import count_wrong_values

# The time for which a cluster may be starting, which includes compiling its kernels.
_TIMEOUT_SECONDS = 300.0
_POLL_SECONDS = 0.2
_LINKS_PER_REQUEST = 50


def validate_stored_readings(
    scenario: Scenario, configs: Mapping[str, LinkConfig], cluster_directory: Path, start: int
) -> None:
    """Raise `InvalidInputError` if a stored reading from second `start` on is not the scenario's.

    A comparison that fails raises its error, so that the run does not start unchecked.
    """
    try:
        with Client.from_directory(cluster_directory, retry_seconds=_TIMEOUT_SECONDS) as client:
            conflict = next(_find_conflicts(client, scenario, configs, start), None)
    except (InvalidInputError, UnavailableError) as error:
        raise type(error)(f"the stored readings cannot be compared: {error}") from error
    if conflict:
        link, newest_second = conflict
        raise InvalidInputError(
            f"{scenario.path}: the run would start at {convert_to_datetime(start)}, but link "
            f"{link!r} already has other readings until {convert_to_datetime(newest_second)}; "
            "start later or use a new cluster"
        )


def _find_conflicts(
    client: Client, scenario: Scenario, configs: Mapping[str, LinkConfig], start: int
) -> Iterator[tuple[str, int]]:
    """Yield each link that has conflicting readings, with the second of its newest reading."""
    links, deadline = list(configs), time.monotonic() + _TIMEOUT_SECONDS
    for index in range(0, len(links), _LINKS_PER_REQUEST):
        batch = links[index : index + _LINKS_PER_REQUEST]
        newest_seconds = _fetch_newest_seconds(client, batch, deadline)
        for link in batch:
            link_ids = {sensor.sensor_id for sensor in configs[link].sensors}
            if sensor_ids := [each for each in link_ids if newest_seconds.get(each, -1) >= start]:
                newest_second = max(newest_seconds[each] for each in sensor_ids)
                is_after_scenario = newest_second >= start + scenario.row_count
                if is_after_scenario or _has_other_values(
                    client, scenario, configs[link], sensor_ids, start
                ):
                    yield link, newest_second


def _fetch_newest_seconds(client: Client, links: Sequence[str], deadline: float) -> dict[str, int]:
    """Return the newest second by sensor id. Wait for the owners until the monotonic `deadline`."""
    while True:
        response = client.send_request("GET", "/api/v1/latest", {"link": links, "partial": True})
        body = msgspec.json.decode(response.content, type=LatestList)
        if not body.unavailable_links or time.monotonic() >= deadline:
            break
        time.sleep(_POLL_SECONDS)
    if body.unavailable_links:
        raise UnavailableError(f"link {body.unavailable_links[0]!r} has no owner")
    return {row.sensor_id: int(row.timestamp.timestamp()) for row in body.readings if row.timestamp}


def _has_other_values(
    client: Client, scenario: Scenario, config: LinkConfig, sensor_ids: Sequence[str], start: int
) -> bool:
    bounds_by_id = {sensor.sensor_id: sensor.error_bound for sensor in config.sensors}
    error_bounds = np.array([bounds_by_id[sensor_id] for sensor_id in sensor_ids])
    for samples in scenario.iterate_readings(sensor_ids):
        stored = client.read_readings(sensor=sensor_ids, start=start, end=start + len(samples))
        stored = stored.filter(pc.field("state") != "undecoded")
        rows = stored["timestamp"].cast(pa.int64()).to_numpy() // MICROSECONDS - start
        columns = pc.index_in(stored["sensor_id"], pa.array(sensor_ids)).to_numpy()
        if count_wrong_values(
            stored["value"].to_numpy(), samples[rows, columns], error_bounds[columns]
        ):
            return True
        start += len(samples)
    return False
