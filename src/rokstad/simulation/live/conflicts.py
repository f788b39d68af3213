"""Refuses to run a scenario over other readings that a cluster already has.

A simulated sensor starts with an empty flash and a seeded nonce, so two runs can have one stream.
The second one's readings would then be acknowledged without being stored.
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
) -> frozenset[str]:
    """Return the ids of the sensors whose series began before a run from the second `start`.

    Raise `InvalidInputError` unless the run repeats or continues each series. A comparison that
    fails raises its error, so that the run does not start unchecked.
    """
    try:
        with Client.from_directory(cluster_directory, retry_seconds=_TIMEOUT_SECONDS) as client:
            rows = _fetch_sensors(client, list(configs))
            conflicts = _find_conflicts(client, scenario, configs, rows, start, retention_days)
            conflict = next(conflicts, None)
    except (InvalidInputError, UnavailableError) as error:
        raise type(error)(f"the stored readings cannot be compared: {error}") from error
    if conflict is not None:
        raise InvalidInputError(
            f"{scenario.path}: the run would start at {convert_to_datetime(start)}, but link "
            f"{conflict!r} already has other readings from that time on; "
            "start later or use a new cluster"
        )
    return frozenset(key for key, second in _index_series_starts(rows).items() if second < start)


def _index_series_starts(rows: Sequence[SensorView]) -> dict[str, int]:
    return {row.sensor_id: int(row.series_start.timestamp()) for row in rows if row.series_start}


def _find_conflicts(
    client: Client,
    scenario: Scenario,
    configs: Mapping[str, LinkConfig],
    rows: Sequence[SensorView],
    start: int,
    retention_days: int | None,
) -> Iterator[str]:
    """Yield each link that has conflicting rows. A `no_reading` row is as final as a value."""
    series_starts = _index_series_starts(rows)
    # A query per link would take minutes for a fleet at a distance.
    used_ids = {row.sensor_id for row in rows if row.series_start or row.age is not None}
    for link, config in configs.items():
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


def _fetch_sensors(client: Client, links: Sequence[str]) -> list[SensorView]:
    """Return the sensors of `links`, once those have owners."""
    rows, deadline = list[SensorView](), time.monotonic() + _TIMEOUT_SECONDS
    while links:
        query = {"link": links[:_LINKS_PER_REQUEST]}
        response = client.send_request("GET", "/api/v1/sensors", query)
        body = msgspec.json.decode(response.content, type=SensorList)
        if not body.unavailable_links:
            rows, links = rows + body.sensors, links[_LINKS_PER_REQUEST:]
        elif time.monotonic() >= deadline:
            raise UnavailableError(f"link {body.unavailable_links[0]!r} has no owner")
        else:
            time.sleep(_POLL_SECONDS)
    return rows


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
