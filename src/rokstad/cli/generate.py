"""The generate command."""

from pathlib import Path
from typing import Annotated

import typer

from rokstad.cli.progress import create_progress
from rokstad.simulation.synthetic.settings import DriftKind, DriftLayout, FieldSettings, Physics


def generate_field(
    output_directory: Annotated[Path, typer.Argument(metavar="DIR", file_okay=False)],
    sensors: Annotated[int, typer.Option(help="Number of sensors on all dams together.")] = 300,
    dams: Annotated[int, typer.Option(help="Number of dams.")] = 1,
    links: Annotated[
        int | None,
        typer.Option(help="Number of equal links.", show_default="uneven, of 20 to 450 sensors"),
    ] = None,
    duration: Annotated[
        int, typer.Option("--duration", "--seconds", help="Seconds of readings.")
    ] = 3600,
    seed: Annotated[int, typer.Option(help="Seed of the field and of the radio.")] = 1,
    storm_dams: Annotated[int, typer.Option(help="Number of dams that a storm crosses.")] = 0,
    failing_seals: Annotated[
        bool, typer.Option("--failing-seals", help="Make 2% of the sensors drift.")
    ] = False,
    drift_fraction: Annotated[
        float | None, typer.Option(help="Fraction of drifting sensors. Implies --failing-seals.")
    ] = None,
    drift_kind: Annotated[
        list[DriftKind] | None,
        typer.Option(help="Repeatable. Implies --failing-seals.", show_default="all"),
    ] = None,
    drift_layout: Annotated[
        DriftLayout | None, typer.Option(help="Implies --failing-seals.", show_default="scattered")
    ] = None,
    physics: Annotated[
        list[Physics] | None,
        typer.Option(metavar="EFFECT", help=f"Repeatable. One of: {', '.join(Physics)}."),
    ] = None,
    bytes_per_second: Annotated[int, typer.Option(help="Radio budget of each link.")] = 250,
    packet_overhead_bytes: Annotated[int, typer.Option(help="Charged for each packet.")] = 0,
    loss: Annotated[float, typer.Option(help="Fraction of packets lost.")] = 0.05,
) -> None:
    """Write a synthetic scenario to DIR."""
    from rokstad.formats.scenario import parse_radio_options
    from rokstad.simulation.synthetic.generator import generate_scenario

    if drift_fraction is None:
        drift_fraction = 0.02 if failing_seals or drift_kind or drift_layout else 0.0
    settings = FieldSettings(
        sensor_count=sensors,
        dam_count=dams,
        link_count=links,
        duration=duration,
        seed=seed,
        storm_dam_count=storm_dams,
        drift_fraction=drift_fraction,
        drift_kinds=tuple(drift_kind or DriftKind),
        drift_layout=drift_layout or DriftLayout.SCATTERED,
        physics=frozenset(physics or ()),
    )
    radio = parse_radio_options(
        bytes_per_second=bytes_per_second, packet_overhead_bytes=packet_overhead_bytes, loss=loss
    )
    with create_progress() as progress:
        task = progress.add_task("Generating", total=sensors)
        path = generate_scenario(
            output_directory,
            settings,
            radio,
            report_progress=lambda sensor_count: progress.update(task, completed=sensor_count),
        )
    typer.echo(f"Wrote {path}: {sensors:,} sensors, {duration:,} s")
