"""Assembly of the JSON response bodies from the owners' reports."""

import math
import time
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import fields

import numpy as np

from rokstad.collector.status import LinkStatus, RadioHealth
from rokstad.configuration.model import Configuration
from rokstad.configuration.sensor_changes import is_scheduled
from rokstad.delivery import views
from rokstad.delivery.annotations import AnnotationIndex
from rokstad.delivery.latest import compute_search_seconds
from rokstad.delivery.messages import LatestReport, NodeReport, SensorReport
from rokstad.delivery.selection import Catalog, Selection
from rokstad.delivery.times import MIN_SECOND, convert_optional_second, convert_to_datetime
from rokstad.errors import InvalidInputError
from rokstad.formulas.register import FormulaIndex
from rokstad.protocol.inventory import (
    SensorInfo,
    get_radio_link,
    has_radio,
    is_in_service,
    is_radio_link,
)
from rokstad.protocol.sensor_columns import count_in_service
from rokstad.protocol.validity import find_invalid_values, get_exact_validity
from rokstad.series.register import get_installed_range, has_start
from rokstad.series.stored import GapReport
from rokstad.series.time_errors import convert_time_error

# More than the gaps that `a51c5a4` left in the longest backlog of a link.
MAX_GAPS = 1_000_000
_GATEWAY_TIMEOUT_SECONDS = 15


def build_sensor_list(
    sensors: Sequence[SensorInfo], reports: Mapping[str, Mapping[int, SensorReport]], max_age: int
) -> views.SensorList:
    """Return a view per sensor id, which describes the last of its installations.

    A scheduled one is omitted until it begins, as is one with another unit than `latest` has.
    The age and the radio statistics are those of the installation in service.
    """
    by_id: dict[str, views.SensorView] = {}
    in_service = {
        sensor.sensor_id: report
        for sensor in sensors
        if (report := reports.get(sensor.link, {}).get(sensor.address))
        and report.link_second is not None
        and is_in_service(sensor, report.link_second)
    }
    series_ends = {sensor.sensor_id: sensor.valid_until for sensor in sensors}
    for sensor in _omit_future_installations(sensors, reports):
        view = views.SensorView(
            sensor.sensor_id,
            sensor.dam,
            get_radio_link(sensor),
            sensor.kind,
            sensor.position,
            sensor.unit,
            sensor.description,
            convert_optional_second(series_ends[sensor.sensor_id]),
            sensor.error_bound if has_radio(sensor) or sensor.formulas else 0.0,
            sensor.interval_seconds,
            sensor.valid_min,
            sensor.valid_max,
            dict(sensor.attributes),
        )
        if sensor.formulas:
            view.formula, view.error_bound = sensor.formulas[-1].expression, None
        if sensor.link in reports:
            report = reports[sensor.link][sensor.address]
            current = in_service.get(sensor.sensor_id, report)
            view.series_start, view.age = convert_optional_second(report.series_start), current.age
            view.is_stale = None if current.age is None else _is_stale(sensor, current.age, max_age)
            if status := current.status:
                view.mode, view.rate_version = status.mode, status.rate_version
            if status and sensor.sensor_id in in_service:
                view.loss, view.retries_per_block = status.loss, status.retries_per_block
                view.airtime_share, view.is_weak = status.airtime_share, current.is_weak
            view.is_drifting, view.drift_score = report.is_drifting, report.drift_score
        if earlier := by_id.get(sensor.sensor_id):
            view.series_start = earlier.series_start or view.series_start
            view.is_drifting = earlier.is_drifting or view.is_drifting
        by_id[sensor.sensor_id] = view
    return views.SensorList(list(by_id.values()), _list_unavailable_links(sensors, reports))


def _omit_future_installations(
    sensors: Sequence[SensorInfo], reports: Mapping[str, Mapping[int, SensorReport]]
) -> Iterator[SensorInfo]:
    """Yield `sensors` without the installations that are scheduled or will change the unit."""
    units: dict[str, str] = {}
    # As in `build_latest_list`, the time is that of the link with the newest reading.
    link_seconds: dict[str, int | None] = {}
    for sensor in sensors:
        report = reports.get(sensor.link, {}).get(sensor.address)
        has_readings = report is not None and report.age is not None
        if report and (has_readings or sensor.sensor_id not in link_seconds):
            link_seconds[sensor.sensor_id] = report.link_second
        second, start = link_seconds.get(sensor.sensor_id), get_installed_range(sensor)[0]
        if second is None:
            second = int(time.time())  # No owner has answered with its link time.
        if has_readings or start <= second + 1:
            units[sensor.sensor_id] = sensor.unit
        elif sensor.sensor_id in units and is_scheduled(sensor, second):
            continue
        if units.setdefault(sensor.sensor_id, sensor.unit) == sensor.unit:
            yield sensor


def build_latest_list(
    sensors: Sequence[SensorInfo],
    reports: Mapping[str, Mapping[int, LatestReport]],
    max_age: int,
    annotations: AnnotationIndex,
    formulas: FormulaIndex | None = None,
) -> views.LatestList:
    """Return a reading per sensor id, from the last of its installations that has one."""
    by_id = {sensor.sensor_id: views.LatestReading(sensor.sensor_id) for sensor in sensors}
    newest: dict[str, SensorInfo] = {}
    # The installation whose report is shown. A slow sensor's newest one may have no sample yet.
    shown: dict[str, SensorInfo] = {}
    # The installation on an unavailable link that may have the sample to show.
    unavailable: dict[str, SensorInfo] = {}
    for sensor in sensors:
        if sensor.link not in reports:
            # Once it has begun, this installation may have a newer reading than its predecessors.
            source = newest.get(sensor.sensor_id)
            if source and _has_begun(sensor, reports[source.link][source.address]):
                del newest[sensor.sensor_id], shown[sensor.sensor_id]
            unavailable[sensor.sensor_id] = sensor
        elif sensor.address in reports[sensor.link]:
            report, unknown = (
                reports[sensor.link][sensor.address],
                unavailable.get(sensor.sensor_id),
            )
            if unknown and _may_have_latest_sample(unknown, sensor, report):
                continue  # Otherwise the timestamp would go back when that link is available again.
            unavailable.pop(sensor.sensor_id, None)
            newest[sensor.sensor_id], earlier = sensor, shown.get(sensor.sensor_id)
            if earlier is None or not _has_latest_sample(earlier, sensor, reports):
                shown[sensor.sensor_id] = sensor
    # A reading has no unit, so consumers take that of the last installation that has begun.
    units = {sensor.sensor_id: sensor.unit for sensor in newest.values()}
    for sensor in sensors:
        if has_start(sensor) and (source := newest.get(sensor.sensor_id)):
            report = reports[source.link][source.address]
            if sensor is source or _has_begun(sensor, report):
                units[sensor.sensor_id] = sensor.unit
    reporting = [sensor for sensor in shown.values() if sensor.unit == units[sensor.sensor_id]]
    values = np.array([reports[sensor.link][sensor.address].value for sensor in reporting])
    invalid_mask = find_invalid_values(values, reporting, [1] * len(reporting))
    for sensor, is_invalid in zip(reporting, invalid_mask.tolist(), strict=True):
        report = reports[sensor.link][sensor.address]
        value = views.convert_to_json_float(report.value)
        if report.error_bound is not None:
            is_invalid = bool(get_exact_validity(sensor).find_invalid(np.array(report.value)))
        flags = annotations.find_annotations("flag", sensor, report.second, report.second + 1)
        sources = [newest[sensor.sensor_id]]
        if formulas and sensor.formulas:
            pieces = [each for each in formulas.list_pieces(sensor) if each.start <= report.second]
            sources = [each.sensor for piece in pieces[-1:] for each in piece.inputs]
        is_stale = any(_is_stale(e, compute_delay(e, report.age), max_age) for e in sources)
        time_error = 0 if value is None else report.time_error
        bound = sensor.error_bound if report.error_bound is None else report.error_bound
        by_id[sensor.sensor_id] = views.LatestReading(
            sensor.sensor_id,
            convert_to_datetime(report.second),
            value,
            "invalid"
            if report.is_invalid
            else "no_reading"
            if value is None
            else "uncertain"
            if time_error
            else "ok",
            report.age,
            is_stale=value is None or is_stale,
            is_invalid=report.is_invalid or (value is not None and (is_invalid or bool(flags))),
            error_bound=None if math.isnan(bound) else bound,
            time_error_seconds=views.convert_to_json_float(convert_time_error(time_error)),
        )
    return views.LatestList(list(by_id.values()), _list_unavailable_links(sensors, reports))


def _has_latest_sample(
    earlier: SensorInfo, later: SensorInfo, reports: Mapping[str, Mapping[int, LatestReport]]
) -> bool:
    """Return whether `earlier` has a sample that the report of `later` does not outdate."""
    sample, report = reports[earlier.link][earlier.address], reports[later.link][later.address]
    return not math.isnan(sample.value) and _is_sample_kept(earlier, sample.second, later, report)


def _may_have_latest_sample(earlier: SensorInfo, later: SensorInfo, report: LatestReport) -> bool:
    """Return whether a sample in the last second of `earlier` would be shown despite `report`."""
    return _is_sample_kept(earlier, get_installed_range(earlier)[1] - 1, later, report)


def _is_sample_kept(
    earlier: SensorInfo, sample_second: int, later: SensorInfo, report: LatestReport
) -> bool:
    return (
        later.interval_seconds > 1
        and earlier.unit == later.unit
        and math.isnan(report.value)
        and report.second - sample_second < compute_search_seconds(later)
    )


def find_unselected_predecessors(
    catalog: Catalog,
    selection: Selection,
    sensors: Sequence[SensorInfo],
    reports: Mapping[str, Mapping[int, LatestReport]],
) -> list[SensorInfo]:
    """Return the installations outside `selection.links` that may have a sensor's latest sample.

    They match the other selectors, which include the dams that the caller may read.
    """
    other_selectors = Selection(dams=selection.dams, kinds=selection.kinds)
    predecessors: dict[tuple[str, int], SensorInfo] = {}
    # By sensor id: the start of its latest selected installation that has a sample.
    sampled_starts: dict[str, int] = {}
    for sensor in sensors:
        report = reports.get(sensor.link, {}).get(sensor.address)
        if report is None or not has_start(sensor):
            continue
        start = get_installed_range(sensor)[0]
        if not math.isnan(report.value):
            sampled_starts[sensor.sensor_id] = start
        sampled_start = sampled_starts.get(sensor.sensor_id, MIN_SECOND)
        # By link time, so that a silent device does not make the query depend on a link forever.
        current = LatestReport(report.second + report.age, report.value, 0)
        for earlier in catalog.chains.get(sensor.sensor_id, ()):
            if (
                sampled_start < get_installed_range(earlier)[1] <= start
                and earlier.link not in selection.links
                and other_selectors.matches_sensor(earlier)
                and _may_have_latest_sample(earlier, sensor, current)
            ):
                predecessors[earlier.link, earlier.address] = earlier
    return list(predecessors.values())


def merge_installations(
    sensors: Sequence[SensorInfo], predecessors: Sequence[SensorInfo]
) -> list[SensorInfo]:
    """Return `sensors` with `predecessors` inserted in each sensor's time order."""
    chains: dict[str, list[SensorInfo]] = {}
    for sensor in (*sensors, *predecessors):
        chains.setdefault(sensor.sensor_id, []).append(sensor)
    return [each for chain in chains.values() for each in sorted(chain, key=get_installed_range)]


def _has_begun(sensor: SensorInfo, report: LatestReport) -> bool:
    """Return whether the installation has begun at the link time of `report`."""
    return get_installed_range(sensor)[0] <= report.second + report.age + 1


def compute_delay(sensor: SensorInfo, age: int) -> int:
    """Return `age` without the seconds between two samples, in which nothing is due."""
    return max(0, age - (sensor.interval_seconds - 1))


def build_gap_list(
    sensors: Sequence[SensorInfo], reports: Mapping[str, Sequence[GapReport]]
) -> views.GapList:
    """Return the gaps by link, address and time."""
    if (gap_count := sum(map(len, reports.values()))) > MAX_GAPS:
        raise InvalidInputError(
            f"the request matches {gap_count} gaps, and the limit is {MAX_GAPS}; "
            "select fewer sensors or a shorter range"
        )
    by_address = {(sensor.link, sensor.address): sensor for sensor in sensors}
    gaps = [
        views.Gap(
            by_address[link, report.address].sensor_id,
            link if is_radio_link(link) else "",
            None if report.start == MIN_SECOND else convert_to_datetime(report.start),
            convert_to_datetime(report.end),
            "lost" if report.is_lost else "undecoded",
        )
        for link in sorted(reports)
        for report in reports[link]
    ]
    return views.GapList(gaps, _list_unavailable_links(sensors, reports))


def build_cluster_view(
    name: str,
    configuration: Configuration,
    owners: Mapping[str, str],
    reports: Mapping[str, NodeReport],
    dams: Collection[str] = (),
) -> views.ClusterView:
    """Return the cluster as node `name` sees it, with only the sensors of `dams` if there are any.

    `reports` has the nodes that answered.
    """
    all_links = (
        _build_link_view(link, configuration, owners.get(link), reports, dams)
        for link in sorted(configuration.links)
    )
    links = [view for view in all_links if view.dams]
    recovering = {(node, link) for node, each in reports.items() for link in each.recovering_links}
    nodes = [
        views.NodeView(
            node.name,
            node.api_url,
            node.zone,
            is_reachable=node.name in reports,
            owned_links=[view.link for view in links if view.owner == node.name],
            replica_links=[view.link for view in links if node.name in view.replicas],
            recovering_links=[view.link for view in links if (node.name, view.link) in recovering],
            state=node.state,
            has_etcd=node.has_etcd,
        )
        for node in configuration.nodes.values()
    ]
    is_healthy = all(view.is_available for view in links)
    return views.ClusterView(
        name, configuration.generation, configuration.max_age, is_healthy, nodes, links
    )


def _build_link_view(
    link: str,
    configuration: Configuration,
    owner: str | None,
    reports: Mapping[str, NodeReport],
    dams: Collection[str],
) -> views.LinkView:
    placement = configuration.placements.get(link)
    report = reports[owner].links.get(link) if owner and owner in reports else None
    second = report.link_second if report and report.link_second is not None else int(time.time())
    counts = count_in_service(configuration.links[link], second)
    visible_dams = sorted(dam for dam in counts if not dams or dam in dams)
    view = views.LinkView(
        link,
        dams=visible_dams,
        sensor_count=sum(counts[dam] for dam in visible_dams),
        owner=owner,
        replicas=list(placement.nodes) if placement else [],
    )
    if report:
        view.is_available, view.is_recovered, view.epoch = True, report.is_recovered, report.epoch
        view.age, view.drifting_count = report.age, report.drifting_count
        view.gateway_idle_seconds, view.paths = report.gateway_idle_seconds, report.paths
        if report.status:
            view.time = convert_to_datetime(report.status.second)
            view.health = _build_link_health(report.status)
        view.state = _classify_link(view, counts.total(), configuration.max_age)
    return view


def _classify_link(view: views.LinkView, sensor_count: int, max_age: int) -> views.LinkState:
    """Return the most serious state that applies to an available link."""
    if not is_radio_link(view.link):
        return "normal"
    health, is_idle = view.health, (view.gateway_idle_seconds or 0) > _GATEWAY_TIMEOUT_SECONDS
    if health is None or view.time is None or is_idle:
        return "gateway_offline"
    if health.last_arrival is None:
        return "no_packets_yet"
    if (view.time - health.last_arrival).total_seconds() > max_age:
        return "radio_silent"
    if health.is_overloaded:
        return "overloaded"
    # A few retries always leave some readings outstanding.
    has_backlog = health.backlog_readings > sensor_count + max_age
    if has_backlog and health.catch_up_seconds:
        return "catching_up"
    return "late_sensors" if has_backlog or _is_late(view.age or 0, max_age) else "normal"


def _is_stale(sensor: SensorInfo, delay: int, max_age: int) -> bool:
    """No entry is due for a sensor that declares no interval."""
    is_due = has_radio(sensor) or bool(sensor.formulas) or sensor.interval_seconds > 1
    return is_due and _is_late(delay, max_age)


def _is_late(delay: int, max_age: int) -> bool:
    return delay > 2 * max_age


def _build_link_health(status: LinkStatus) -> views.LinkHealth:
    shared = {field.name: getattr(status, field.name) for field in fields(RadioHealth)}
    return views.LinkHealth(
        **shared, last_arrival=convert_optional_second(status.last_arrival_second)
    )


def _list_unavailable_links(
    sensors: Sequence[SensorInfo], reports: Mapping[str, object]
) -> list[str]:
    return sorted({sensor.link for sensor in sensors} - reports.keys())
