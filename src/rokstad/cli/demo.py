"""The demo command."""

import dataclasses
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from rokstad.cli.progress import create_progress
from rokstad.protocol.link import DEFAULT_MAX_AGE

if TYPE_CHECKING:
    from rokstad.formats.scenario import Scenario

# The smallest cluster that tolerates the failure of a node.
_NODE_COUNT = 3
# Sensors on the generated dam.
_SENSOR_COUNT = 300
# Radio links among which those sensors are divided.
_LINK_COUNT = 2
# The acceleration of link time, within the two limits below.
_SPEED = 60
# Seconds of link time. Even a short demo must pass the minutes in which a link fits its model.
_MIN_DURATION = 900
# Seconds of link time. A longer demo slows down toward real time.
_MAX_ACCELERATED_DURATION = 7200


def run_demo(
    seconds: Annotated[
        int, typer.Option(min=1, max=86_400, help="Approximate wall-clock seconds of collection.")
    ] = 20,
) -> None:
    """Collect from simulated sensors with a local cluster, and verify every reading."""
    # The compiler's callbacks can swallow a KeyboardInterrupt, and nothing needs cleanup yet.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    typer.echo("[1/5] Compiling the codec and locating etcd (slow only the first time)")

    import pyarrow.parquet as pq

    from rokstad.kernel_loading import compile_kernels
    from rokstad.node.etcd.binary import find_etcd
    from rokstad.processes import interrupt_on_signals
    from rokstad.simulation.live.verification import verify_readings
    from rokstad.simulation.simulate import simulate_scenario

    with ThreadPoolExecutor(1) as executor:
        etcd_search = executor.submit(find_etcd)
        compile_kernels()
        etcd_search.result()
    interrupt_on_signals()
    with tempfile.TemporaryDirectory(prefix="rokstad-demo-") as name:
        directory = Path(name)
        scenario = _generate_scenario(directory / "scenario", seconds)
        summary = _collect_readings(scenario, directory / "run", scenario.row_count / seconds)
        typer.echo("[5/5] Verifying, and simulating the same field without side information")
        largest_error = verify_readings(
            scenario, pq.read_table(directory / "run/delivered.parquet")
        )
        baseline = simulate_scenario(scenario, directory / "baseline", has_side_information=False)
    bits, baseline_bits = summary["bits_per_reading"], baseline["bits_per_reading"]
    typer.echo(
        f"\nVerified {summary['readings']:,} readings: none missing, repeated or out of order; "
        f"largest error {largest_error:.5f}.\n"
        f"On air: {bits:.2f} bits per reading, with all headers, tags, beacons and retries.\n"
        f"Bits saved: {1 - bits / baseline_bits:.0%} of the {baseline_bits:.2f} that the sensors "
        f"need when each is coded by itself, and {1 - bits / 32:.0%} of a 32-bit float."
    )


def _generate_scenario(directory: Path, seconds: int) -> "Scenario":
    from rokstad.formats.scenario import BackhaulOutage, load_scenario
    from rokstad.simulation.synthetic.generator import generate_scenario
    from rokstad.simulation.synthetic.settings import FieldSettings

    duration = max(seconds, _MIN_DURATION, min(seconds * _SPEED, _MAX_ACCELERATED_DURATION))
    typer.echo(f"[2/5] Generating {duration // 60} minutes of {_SENSOR_COUNT} sensors on one dam")
    settings = FieldSettings(
        sensor_count=_SENSOR_COUNT,
        link_count=_LINK_COUNT,
        duration=duration,
        start=int(time.time()) - duration + seconds,
    )
    scenario = load_scenario(generate_scenario(directory, settings))
    outage = BackhaulOutage(scenario.sensors[0].link, start=duration // 2, duration=duration // 4)
    return dataclasses.replace(scenario, events=(*scenario.events, outage))


def _collect_readings(scenario: "Scenario", output_directory: Path, speed: float) -> dict[str, Any]:
    from rokstad.client.settings import load_client_settings
    from rokstad.simulation.live.replay import replay_scenario, start_temporary_cluster

    total, delivered_count = scenario.row_count * len(scenario.sensors), 0

    def report_progress(reading_count: int) -> None:
        nonlocal delivered_count
        previous_count, delivered_count = delivered_count, delivered_count + reading_count
        text = f"      {delivered_count:,} of {total:,} readings delivered"
        progress.update(task, completed=delivered_count, description=text)
        if progress.disable and 10 * delivered_count // total > 10 * previous_count // total:
            typer.echo(text)

    typer.echo(f"[3/5] Starting {_NODE_COUNT} collector nodes")
    with start_temporary_cluster(scenario, _NODE_COUNT, DEFAULT_MAX_AGE) as cluster:
        client = load_client_settings(cluster.directory)
        typer.echo(
            f"      Dashboard: {client.urls[0]}/ (use --seconds 600 for time to explore it)\n"
            f"      Accept its certificate, and sign in with this temporary token: {client.token}\n"
            f"      Or run: rokstad tail --cluster {cluster.directory}\n"
            f"[4/5] Collecting over 2 kbit/s links with 5% loss, at up to {speed:.0f}x real time"
        )
        with create_progress() as progress:
            task = progress.add_task("", total=total)
            return replay_scenario(
                scenario,
                cluster,
                output_directory,
                speed=speed,
                report_progress=report_progress,
                report_event=lambda text: typer.echo(f"      {text}"),
            )
