"""The search for each dam's least number of links, and the files of a plan."""

import dataclasses
import math
import os
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Callable
from functools import partial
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
from rokstad.simulation.planning.simulations import LinkPlan, ProgressFactory, SimulationRunner
from rokstad.simulation.planning.spare_sensors import measure_spare_sensors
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


# Returns a runner for the busiest period of the given sensors, with or without side information.
_RunnerFactory = Callable[[list[SensorInfo], bool], SimulationRunner]


@dataclasses.dataclass(frozen=True)
class _Simulation:
    """The figures of the links of `sensors` in the period of `runner`."""

    runner: SimulationRunner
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
    with tempfile.TemporaryDirectory(prefix=".simulations-", dir=output_directory) as directory:
        workload = write_workload(scenario, Path(directory), targets.seconds, targets.max_age)
        if not workload.activity.any():
            raise InvalidInputError(f"{scenario.path}: no sensor has two readings")
        dams = defaultdict(list)
        for sensor in workload.scenario.sensors:
            dams[sensor.dam].append(sensor)
        for members in dams.values():
            with tempfile.TemporaryDirectory(dir=directory) as dam_directory:
                factory = partial(_create_runner, scenario, dam_directory, targets, start_progress)
                simulations = _find_fewest_links(members, len(links), factory, targets)
                sensors += simulations[0].sensors
                links += _merge_simulations(
                    [_measure_reserves(simulation, targets) for simulation in simulations]
                )
        _write_planned_scenario(output_directory, scenario, workload.scenario, sensors)
    plan = Plan(links, scenario.radio, targets)
    (output_directory / PLAN_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(plan)))
    return plan


def _create_runner(
    source: Scenario,
    parent_directory: str,
    targets: PlanTargets,
    start_progress: ProgressFactory,
    sensors: list[SensorInfo],
    uses_neighbours: bool,
) -> SimulationRunner:
    directory = Path(tempfile.mkdtemp(dir=parent_directory))
    selection = dataclasses.replace(source, sensors=sensors)
    workload = write_workload(
        selection, directory, targets.seconds, targets.max_age, uses_neighbours=uses_neighbours
    )
    return SimulationRunner(workload, targets.max_age, start_progress)


def _find_fewest_links(
    sensors: list[SensorInfo],
    first_number: int,
    create_runner: _RunnerFactory,
    targets: PlanTargets,
) -> list[_Simulation]:
    """Narrow the range between a link count that misses the targets and one that meets them.

    Return the simulations of the latter, beginning with that of the whole dam.
    """
    runner = create_runner(sensors, False)
    assigner = LinkAssigner(sensors, runner.workload.scenario.radio, targets.max_age)
    failed_count = math.ceil(len(sensors) / MAX_LINK_ADDRESSES) - 1
    best: list[_Simulation] | None = None
    # The step doubles, for links that are late although their mean load fits.
    step = 1
    while best is None or len(best[0].links) > failed_count + 1:
        estimate = math.ceil(assigner.total_load / (1 - targets.min_headroom))
        if best is None:
            link_count = min(max(estimate, failed_count + step), len(sensors))
        else:
            midpoint = (failed_count + len(best[0].links)) // 2
            link_count = min(max(estimate, midpoint), len(best[0].links) - 1)
        link_indices = assigner.assign_links(link_count)
        names = [f"link-{first_number + index:03d}" for index in range(link_count)]
        assigned = [
            replace(sensor, link=names[index])
            for sensor, index in zip(sensors, link_indices, strict=True)
        ]
        links = runner.measure_links(assigned, f"a link count of {link_count}")
        links.sort(key=lambda link: names.index(link.link))
        simulations = [_Simulation(runner, assigned, links)]
        if all(_meets_targets(link, targets) for link in links):
            simulations += _measure_link_peaks(simulations[0], create_runner)
            links = _merge_simulations(simulations)
        assigner.update_loads(link_indices, [1 - link.headroom for link in links])
        failures = [link for link in links if not _meets_targets(link, targets)]
        if not failures:
            best = simulations
        elif best is None and not any(map(_may_gain_from_split, failures)):
            raise RokstadError(_describe_failure(failures[0], targets))
        else:
            failed_count, step = link_count, 2 * step if failed_count else step
    return best


def _measure_link_peaks(
    dam_simulation: _Simulation, create_runner: _RunnerFactory
) -> list[_Simulation]:
    """Return a simulation of each link that is busier in another period than in that of its dam.

    Side information saves between nothing and all that sensors share, so both extremes count.
    """
    simulations = []
    for link in dam_simulation.links:
        sensors = [sensor for sensor in dam_simulation.sensors if sensor.link == link.link]
        simulated = [dam_simulation.runner.workload]
        for uses_neighbours in (False, True):
            runner = create_runner(sensors, uses_neighbours)
            if any(map(runner.workload.is_busiest_during, simulated)):
                continue
            simulated.append(runner.workload)
            links = runner.measure_links(sensors, f"the busiest period of {link.link}")
            simulations.append(_Simulation(runner, sensors, links))
    return simulations


def _measure_reserves(simulation: _Simulation, targets: PlanTargets) -> _Simulation:
    """Return `simulation` with each link's `recovery_hours` and `spare_sensor_count`."""
    hours = simulation.runner.measure_recovery(simulation.sensors, targets.outage_hours)
    counts = measure_spare_sensors(simulation.runner, simulation.sensors, simulation.links)
    links = [
        replace(link, recovery_hours=hours.get(link.link), spare_sensor_count=counts[link.link])
        for link in simulation.links
    ]
    return dataclasses.replace(simulation, links=links)


def _merge_simulations(simulations: list[_Simulation]) -> list[LinkPlan]:
    """Return the worst value of each figure of each link."""
    merged: dict[str, LinkPlan] = {}
    for link in (link for simulation in simulations for link in simulation.links):
        other = merged.get(link.link, link)
        hours, other_hours = link.recovery_hours, other.recovery_hours
        merged[link.link] = replace(
            link,
            headroom=min(link.headroom, other.headroom),
            peak_headroom=min(link.peak_headroom, other.peak_headroom),
            p99_age=max(link.p99_age, other.p99_age),
            late_fraction=max(link.late_fraction, other.late_fraction),
            recovery_hours=None
            if hours is None or other_hours is None
            else max(hours, other_hours),
            spare_sensor_count=min(link.spare_sensor_count, other.spare_sensor_count),
        )
    return list(merged.values())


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
