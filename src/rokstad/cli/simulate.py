"""The simulate command."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from rokstad.cli.progress import create_progress
from rokstad.cli.runs import EdgeOption, MaxAgeOption, OutputOption, ScenarioArgument, print_summary
from rokstad.protocol.link import DEFAULT_MAX_AGE

_MAX_COMPARED_READINGS = 500_000


def run_simulation(
    scenario_path: ScenarioArgument,
    output_directory: OutputOption,
    max_age: MaxAgeOption = DEFAULT_MAX_AGE,
    side_information: Annotated[
        bool, typer.Option(help="Predict each sensor from its neighbours.")
    ] = True,
    edge: EdgeOption = True,
    rules_path: Annotated[
        Path | None,
        typer.Option(
            "--rules", metavar="CSV", help="Apply these alarm rules, and write DIR/alarms.parquet."
        ),
    ] = None,
    report: Annotated[bool, typer.Option(help="Write DIR/report.html.")] = True,
    compare: Annotated[
        bool | None,
        typer.Option(
            help="For the report, run again without side information.",
            show_default=f"up to {_MAX_COMPARED_READINGS:,} readings",
        ),
    ] = None,
) -> None:
    """Run a scenario from a cold start, in one process and in virtual time."""
    from rokstad.formats.scenario import load_scenario
    from rokstad.importer.rule_file import load_scenario_rules
    from rokstad.simulation.report.page import write_report
    from rokstad.simulation.simulate import simulate_scenario

    scenario, comparison = load_scenario(scenario_path), None
    rules = load_scenario_rules(rules_path, scenario.sensors) if rules_path else ()
    reading_count = scenario.row_count * len(scenario.sensors)
    if compare is None:
        compare = report and reading_count <= _MAX_COMPARED_READINGS
    with create_progress() as progress:
        task = progress.add_task("Simulating", total=reading_count)
        simulate = partial(
            simulate_scenario,
            scenario,
            max_age=max_age,
            has_edges=edge,
            report_progress=partial(progress.advance, task),
        )
        summary = simulate(output_directory, has_side_information=side_information, rules=rules)
        if compare and side_information:
            progress.reset(task, description="Simulating without side information")
            comparison = simulate(output_directory / "comparison", has_side_information=False)
    if report:
        path = write_report(
            scenario,
            output_directory,
            summary,
            has_side_information=side_information,
            comparison=comparison,
        )
        typer.echo(f"Report: {path}")
    print_summary(summary, output_directory)
    for link in summary["late_links"]:
        typer.echo(
            f"warning: link {link!r} does not meet --max-age {max_age}: its p99 age is "
            f"{summary['links'][link]['age']['p99']} s. Unless an outage caused this, it needs a "
            "larger --max-age, fewer sensors or more bytes_per_second.",
            err=True,
        )
