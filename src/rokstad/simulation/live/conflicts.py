"""Refuses to run a scenario over other readings that a cluster already has.

An acknowledgement denotes a time range, so the scenario's readings would be acknowledged without
being stored. A real sensor never repeats a timestamp, but a simulated one starts with empty flash.
"""

import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from rokstad.client import Client
from rokstad.delivery.times import convert_to_datetime
from rokstad.delivery.views import SensorList, SensorView
from rokstad.errors import InvalidInputError, UnavailableError
from rokstad.formats.scenario import Scenario
from rokstad.protocol.link import MICROSECONDS, LinkConfig
from rokstad.series.register import get_installed_range
from rokstad.simulation.live.verification import count_wrong_values
from rokstad.storage.coverage import DAY_SECONDS

# The time for which a cluster may be starting, which includes compiling its kernels.
_TIMEOUT_SECONDS = 300.0
_POLL_SECONDS = 0.2
_LINKS_PER_REQUEST = 50


def validate_stored_readings(
    scenario: Scenario,
    configs: Mapping[str, LinkConfig],
    cluster_directory: Path,
    start: int,
    *,
    retention_days: int | None = None,
) -> None:
    """Raise `InvalidInputError` unless a run from second `start` repeats or continues each series.

    A comparison that fails raises its error, so that the run does not start unchecked.
    """
    try:
        with Client.from_directory(cluster_directory, retry_seconds=_TIMEOUT_SECONDS) as client:
            conflict = next(_find_conflicts(client, scenario, configs, start, retention_days), None)
    except (InvalidInputError, UnavailableError) as error:
        raise type(error)(f"the stored readings cannot be compared: {error}") from error
    if conflict is not None:
        raise InvalidInputError(
            f"{scenario.path}: the run would start at {convert_to_datetime(start)}, but link "
            f"{conflict!r} already has other readings from that time on; "
            "start later or use a new cluster"
        )


def _find_conflicts(
    client: Client,
    scenario: Scenario,
    configs: Mapping[str, LinkConfig],
    start: int,
    retention_days: int | None,
) -> Iterator[str]:
    """Yield each link that has conflicting rows. A `no_reading` row is as final as a value."""
    links, deadline = list(configs), time.monotonic() + _TIMEOUT_SECONDS
    for index in range(0, len(links), _LINKS_PER_REQUEST):
        batch = links[index : index + _LINKS_PER_REQUEST]
        rows = _fetch_sensors(client, batch, deadline)
        series_starts = {
            row.sensor_id: int(row.series_start.timestamp()) for row in rows if row.series_start
        }
        # A query per link would take minutes for a fleet at a distance.
        used_ids = {row.sensor_id for row in rows if row.series_start or row.age is not None}
        for link in batch:
            config = configs[link]
            sensor_ids = sorted({sensor.sensor_id for sensor in config.sensors})
            if used_ids.isdisjoint(sensor_ids):
                continue
            if any(
                not _may_be_horizon(client, link, series_start, retention_days)
                for series_start in _list_later_series_starts(config, series_starts, start)
            ) or (
                _has_rows(client, link, start)
                and (
                    _has_rows(client, link, start + scenario.row_count)
                    or _has_other_values(client, scenario, config, sensor_ids, start)
                )
            ):
                yield link


def _fetch_sensors(client: Client, links: Sequence[str], deadline: float) -> list[SensorView]:
    """Return the sensors of `links`. Wait for the owners until the monotonic `deadline`."""
    while True:
        response = client.send_request("GET", "/api/v1/sensors", {"link": links})
        body = msgspec.json.decode(response.content, type=SensorList)
        if not body.unavailable_links or time.monotonic() >= deadline:
            break
        time.sleep(_POLL_SECONDS)
    if body.unavailable_links:
        raise UnavailableError(f"link {body.unavailable_links[0]!r} has no owner")
    return body.sensors


def _list_later_series_starts(
    config: LinkConfig, series_starts: Mapping[str, int], start: int
) -> set[int]:
    """Return the series starts before which a device would sample, where no stream returns."""
    later_starts = set()
    for sensor in config.sensors:
        valid_from, valid_until = get_installed_range(sensor)
        series_start = series_starts.get(sensor.sensor_id, start)
        if max(start, valid_from) < series_start < valid_until:
            later_starts.add(series_start)
    return later_starts


def _may_be_horizon(client: Client, link: str, second: int, retention_days: int | None) -> bool:
    """Return whether the readings of `link` before `second` may have expired."""
    if not retention_days or second % DAY_SECONDS:
        return False
    expiry_second = second + retention_days * DAY_SECONDS
    return expiry_second <= time.time() and _has_rows(client, link, expiry_second)


def _has_rows(client: Client, link: str, start: int) -> bool:
    with closing(client.iterate_readings(link=link, start=start)) as batches:
        return next(batches, None) is not None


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
