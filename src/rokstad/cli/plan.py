"""The plan command."""

import dataclasses
from collections.abc import Callable
from functools import partial
from typing import Annotated

import typer
from rich.markup import escape
from typer import Option

from rokstad.cli.progress import create_progress
from rokstad.cli.runs import MaxAgeOption, OutputOption, ScenarioArgument
from rokstad.errors import InvalidInputError
from rokstad.protocol.link import DEFAULT_MAX_AGE, RadioBudget
from rokstad.protocol.radio_profiles import DEFAULT_RADIO_PROFILE, RADIO_PROFILES


def plan_scenario(
    scenario_path: ScenarioArgument,
    output_directory: OutputOption,
    radio_profile: Annotated[
        str | None,
        Option(
            metavar="NAME",
            help=f"One of: {', '.join(RADIO_PROFILES)}, scenario.",
            show_default=f"{DEFAULT_RADIO_PROFILE}, with the scenario's own settings",
        ),
    ] = None,
    loss: Annotated[
        float | None, Option(help="Fraction of packets lost.", show_default="the scenario's")
    ] = None,
    max_age: MaxAgeOption = DEFAULT_MAX_AGE,
    min_headroom: Annotated[float, Option(help="Unused share of each link's budget.")] = 0.2,
    outage_hours: Annotated[float, Option(help="The outage whose recovery is reported.")] = 24,
    seconds: Annotated[int, Option(min=1, max=86_400, help="Length of each simulation.")] = 3600,
) -> None:
    """Find the links that a scenario's sensors need, by simulation."""
    import msgspec

    from rokstad.formats.scenario import load_scenario, parse_radio_options
    from rokstad.simulation.planning.planner import PlanTargets, plan_links
    from rokstad.simulation.report.page import format_duration

    targets = PlanTargets(max_age, min_headroom, outage_hours, seconds)
    scenario = load_scenario(scenario_path)
    settings = msgspec.structs.asdict(scenario.radio)
    profiles = RADIO_PROFILES | {"scenario": scenario.radio.budget}
    profile = profiles.get(DEFAULT_RADIO_PROFILE if radio_profile is None else radio_profile)
    if profile is None:
        raise InvalidInputError(
            f"--radio-profile must be one of {', '.join(profiles)}, got {radio_profile!r}"
        )
    for name, default in msgspec.structs.asdict(RadioBudget()).items():
        if radio_profile or settings[name] == default:
            settings[name] = getattr(profile, name)
    if loss is not None:
        settings["loss"] = loss
    scenario = dataclasses.replace(scenario, radio=parse_radio_options(**settings))
    with create_progress() as progress:
        task = progress.add_task("Selecting the busiest period", total=None)

        def start_progress(description: str, total: int) -> Callable[[int], None]:
            if progress.disable:
                typer.echo(description, err=True)
            progress.reset(task, description=escape(description), total=total)
            return partial(progress.advance, task)

        plan = plan_links(scenario, output_directory, targets, start_progress)
    budget = msgspec.structs.asdict(plan.radio.budget)
    typer.echo("Radio: " + ", ".join(f"{name} {value:g}" for name, value in budget.items()))
    for link in plan.links:
        hours = link.recovery_hours
        recovery = (
            "is never recovered"
            if hours is None
            else f"takes {format_duration(3600 * hours)} to recover"
        )
        typer.echo(
            f"{link.link} on dam {link.dam!r}: {link.sensor_count:,} sensors, "
            f"room for at least {link.spare_sensor_count:,} more, "
            f"{1 - link.late_fraction:.1%} of readings within "
            f"{max_age} s; an outage of {outage_hours:g} h {recovery}"
        )
    typer.echo(f"Links needed: {len(plan.links):,}. Wrote {output_directory / 'sensors.csv'}")
