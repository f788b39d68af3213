"""The search for each dam's least number of links, and the files of a plan."""

import math
import os
import shutil
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from rokstad.errors import InvalidInputError, RokstadError
from rokstad.formats.inventory_file import write_inventory
from rokstad.formats.scenario import (
    RadioSettings,
    Scenario,
    ScenarioSettings,
    claim_directory,
    read_row_interval,
    write_settings,
)
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES, SensorInfo
from rokstad.simulation.planning.assignment import LinkAssigner
from rokstad.simulation.planning.spare_sensors import measure_spare_sensors
from rokstad.simulation.planning.trials import LinkPlan, ProgressFactory, TrialRunner
from rokstad.simulation.planning.workload import write_workload
from rokstad.simulation.report.findings import MAX_LATE_FRACTION

# The file with the figures of a plan.
PLAN_FILE = "plan.json"
# With this much headroom at its peak, a link is late from loss, which more links do not reduce.
_IDLE_HEADROOM = 0.7
# Sensors hold their readings for this long.
_MAX_OUTAGE_HOURS = 72


class PlanTargets(msgspec.Struct, frozen=True):
    """The options of `rokstad plan`, under the same names."""

    max_age: int
    min_headroom: float
    outage_hours: float
    seconds: int

    def __post_init__(self) -> None:
        for option, value, maximum in (
            ("--min-headroom", self.min_headroom, _IDLE_HEADROOM),
            ("--outage-hours", self.outage_hours, _MAX_OUTAGE_HOURS),
        ):
            if not 0 <= value <= maximum:
                raise InvalidInputError(f"{option} must be in [0, {maximum}], got {value}")


class Plan(msgspec.Struct, frozen=True):
    """The content of `plan.json`."""

    links: list[LinkPlan]
    radio: RadioSettings
    targets: PlanTargets
    version: int = 2


@dataclass(frozen=True)
class _Candidate:
    sensors: list[SensorInfo]
    links: list[LinkPlan]


def plan_links(
    scenario: Scenario,
    output_directory: Path,
    targets: PlanTargets,
    start_progress: ProgressFactory,
) -> Plan:
    """Write `plan.json`, and a scenario whose inventory has the planned links."""
    if output_directory.resolve() == scenario.path.parent.resolve():
        raise InvalidInputError(f"{scenario.path}: the plan would overwrite it; change --output")
    claim_directory(output_directory / PLAN_FILE)
    sensors: list[SensorInfo] = []
    links: list[LinkPlan] = []
    with tempfile.TemporaryDirectory(prefix=".trials-", dir=output_directory) as directory:
        workload = write_workload(scenario, Path(directory), targets.seconds, targets.max_age)
        runner = TrialRunner(workload, targets.max_age, start_progress)
        dams = defaultdict(list)
        for sensor in workload.scenario.sensors:
            dams[sensor.dam].append(sensor)
        for members in dams.values():
            best = _find_fewest_links(members, len(links), runner, targets)
            hours = runner.measure_recovery(best.sensors, targets.outage_hours)
            spare_counts = measure_spare_sensors(runner, best.sensors, best.links)
            sensors += best.sensors
            links += [
                replace(
                    link,
                    recovery_hours=hours.get(link.link),
                    spare_sensor_count=spare_counts[link.link],
                )
                for link in best.links
            ]
        _write_planned_scenario(output_directory, scenario, workload.scenario, sensors)
    plan = Plan(links, scenario.radio, targets)
    (output_directory / PLAN_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(plan)))
    return plan


def _find_fewest_links(
    sensors: list[SensorInfo], first_number: int, runner: TrialRunner, targets: PlanTargets
) -> _Candidate:
    """Narrow the range between a link count that misses the targets and one that meets them."""
    assigner = LinkAssigner(sensors, runner.workload.scenario.radio, targets.max_age)
    failed_count = math.ceil(len(sensors) / MAX_LINK_ADDRESSES) - 1
    best: _Candidate | None = None
    # The step doubles, for links that are late although their mean load fits.
    step = 1
    while best is None or len(best.links) > failed_count + 1:
        estimate = math.ceil(assigner.total_load / (1 - targets.min_headroom))
        if best is None:
            link_count = min(max(estimate, failed_count + step), len(sensors))
        else:
            midpoint = (failed_count + len(best.links)) // 2
            link_count = min(max(estimate, midpoint), len(best.links) - 1)
        link_indices = assigner.assign_links(link_count)
        names = [f"link-{first_number + index:03d}" for index in range(link_count)]
        assigned = [
            replace(sensor, link=names[index])
            for sensor, index in zip(sensors, link_indices, strict=True)
        ]
        links = runner.measure_links(assigned, f"a link count of {link_count}")
        links.sort(key=lambda link: names.index(link.link))
        assigner.update_loads(link_indices, [1 - link.headroom for link in links])
        failures = [link for link in links if not _meets_targets(link, targets)]
        if not failures:
            best = _Candidate(assigned, links)
        elif best is None and not any(map(_may_gain_from_split, failures)):
            raise RokstadError(_describe_failure(failures[0], targets))
        else:
            failed_count, step = link_count, 2 * step if failed_count else step
    return best


def _meets_targets(link: LinkPlan, targets: PlanTargets) -> bool:
    return link.headroom >= targets.min_headroom and link.late_fraction <= MAX_LATE_FRACTION


def _may_gain_from_split(link: LinkPlan) -> bool:
    return link.sensor_count > 1 and min(link.headroom, link.peak_headroom) < _IDLE_HEADROOM


def _describe_failure(link: LinkPlan, targets: PlanTargets) -> str:
    return (
        f"no number of links meets --max-age {targets.max_age} and --min-headroom "
        f"{targets.min_headroom:g} on dam {link.dam!r}: with a sensor count of "
        f"{link.sensor_count}, a link has a p99 age of {link.p99_age} s and "
        f"{link.headroom:.0%} headroom"
    )


def _write_planned_scenario(
    directory: Path, source: Scenario, workload: Scenario, sensors: list[SensorInfo]
) -> None:
    """Refer to the readings of `source`, or copy the workload's if only those have true times."""
    settings = ScenarioSettings(source.seed, radio=source.radio)
    if read_row_interval(source) == 1:
        path = os.path.relpath(source.readings.path.resolve(), directory.resolve())
        settings = replace(settings, readings=path)
    else:
        shutil.copyfile(workload.readings.path, directory / settings.readings)
    write_inventory(directory / settings.sensors, sensors)
    write_settings(directory / "scenario.toml", settings)
