"""The field and replay commands."""

from typing import Annotated

import typer

from rokstad.cli.cluster_options import split_list
from rokstad.cli.options import ClusterOption
from rokstad.cli.progress import create_progress
from rokstad.cli.runs import EdgeOption, MaxAgeOption, OutputOption, ScenarioArgument, print_summary
from rokstad.errors import InvalidInputError
from rokstad.protocol.link import DEFAULT_MAX_AGE

# The lowest --speed, in seconds of link time per real second.
_MIN_SPEED = 0.001
# The highest --speed.
_MAX_SPEED = 1e9


def _validate_speed(speed: float) -> float:
    if not _MIN_SPEED <= speed <= _MAX_SPEED:
        raise InvalidInputError(
            f"--speed must be in [{_MIN_SPEED:g}, {_MAX_SPEED:g}], got {speed:g}"
        )
    return speed


SpeedOption = Annotated[
    float,
    typer.Option(
        callback=_validate_speed,
        help="Scenario seconds per wall second. Above 1, the run slows to the cluster's pace.",
    ),
]


def start_field(
    scenario_path: ScenarioArgument,
    cluster: ClusterOption,
    output_directory: OutputOption,
    speed: SpeedOption = 1.0,
    links: Annotated[
        str, typer.Option(metavar="A,B,...", help="Links to run.", show_default="all")
    ] = "",
    start_now: Annotated[
        bool, typer.Option("--start-now", help="Shift the timestamps to the present.")
    ] = False,
    workers: Annotated[
        int | None, typer.Option(min=1, max=256, help="Processes.", show_default="by load")
    ] = None,
    allow_false_timestamps: Annotated[
        bool,
        typer.Option(
            "--allow-false-timestamps",
            help="Store an imported recording at one row per second, whatever its interval.",
        ),
    ] = False,
    edge: EdgeOption = True,
) -> None:
    """Run a scenario's sensors, radios and gateways until a cluster has acknowledged them."""
    from rokstad.formats.scenario import load_scenario, read_row_interval
    from rokstad.node.logs import configure_logging
    from rokstad.simulation.live.workers import FieldOptions, run_field

    scenario = load_scenario(scenario_path)
    if not allow_false_timestamps and (interval := read_row_interval(scenario)) != 1:
        raise InvalidInputError(
            f"{scenario.path}: the rows were recorded {interval:g} s apart, but the cluster would "
            "store them permanently with timestamps 1 s apart; import them with --keep-interval, "
            "or pass --allow-false-timestamps for a test cluster"
        )
    options = FieldOptions(
        cluster, output_directory, speed, split_list(links), start_now, workers, edge
    )
    configure_logging()
    with create_progress() as progress:
        task = progress.add_task("Sampling", total=None)
        late_beacon_count = run_field(
            scenario,
            options,
            lambda count, total: progress.update(task, completed=count, total=total),
        )
    typer.echo(
        f"Every reading is acknowledged; {late_beacon_count:,} beacons were late. "
        f"Wrote {output_directory}"
    )


def start_replay(
    scenario_path: ScenarioArgument,
    output_directory: OutputOption,
    nodes: Annotated[int, typer.Option(min=1, max=100, help="Number of node processes.")] = 3,
    speed: SpeedOption = 1.0,
    max_age: MaxAgeOption = DEFAULT_MAX_AGE,
    edge: EdgeOption = True,
) -> None:
    """Run a scenario through a temporary local cluster and a consumer of its HTTP stream."""
    from rokstad.formats.scenario import load_scenario
    from rokstad.simulation.live.replay import replay_scenario, start_temporary_cluster

    scenario = load_scenario(scenario_path)
    output_directory.mkdir(parents=True, exist_ok=True)
    with create_progress() as progress:
        task = progress.add_task(f"Starting {nodes} nodes", total=None)
        with start_temporary_cluster(scenario, nodes, max_age) as cluster:
            total = scenario.row_count * len(scenario.sensors)
            progress.update(task, description="Replaying", total=total)
            summary = replay_scenario(
                scenario,
                cluster,
                output_directory,
                speed=speed,
                has_edges=edge,
                report_progress=lambda reading_count: progress.advance(task, reading_count),
            )
    print_summary(summary, output_directory)
