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
import structlog

from rokstad.client import Client
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import LatestList
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.formats.scenario import Scenario
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.simulation.live.verification import count_wrong_values

_OWNER_TIMEOUT_SECONDS = 30.0
_POLL_SECONDS = 0.2
_LINKS_PER_REQUEST = 50

_logger = structlog.get_logger()


def validate_stored_readings(
    scenario: Scenario, configs: Mapping[str, LinkConfig], cluster_directory: Path, start: int
) -> None:
    """Raise `InvalidInputError` if a stored reading from second `start` on is not the scenario's.

    Collection must not depend on the HTTP API, so a failed request causes only a warning.
    """
    try:
        with Client.from_directory(cluster_directory) as client:
            conflict = next(_find_conflicts(client, scenario, configs, start), None)
    except RokstadError as error:
        _logger.warning("stored_readings_not_compared", error=str(error))
        return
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
    links, deadline = list(configs), time.monotonic() + _OWNER_TIMEOUT_SECONDS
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
        _logger.warning("stored_readings_not_compared", unavailable_links=body.unavailable_links)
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
