"""The options and the closing message of the commands that run a scenario."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any

import typer

from rokstad.protocol.link import MAX_MAX_AGE, MIN_MAX_AGE

ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO")]
OutputOption = Annotated[Path, typer.Option("--output", metavar="DIR", file_okay=False)]
EdgeOption = Annotated[
    bool, typer.Option(help="Run an edge collector for each dam that has a backhaul_outage.")
]
MaxAgeOption = Annotated[
    int, typer.Option(min=MIN_MAX_AGE, max=MAX_MAX_AGE, help="Limit on the p99 age in seconds.")
]


def print_summary(summary: Mapping[str, Any], output_directory: Path) -> None:
    typer.echo(
        f"Delivered {summary['readings']:,} readings with {summary['bits_per_reading']:.2f} "
        f"on-air bits each and a p99 age of {summary['age']['p99']} s. Wrote {output_directory}"
    )
