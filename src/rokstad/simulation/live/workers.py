"""Runs a scenario's links against a cluster, in this process or spread over several."""

import contextlib
import math
import multiprocessing
import os
import sys
import tempfile
import time
from collections.abc import Callable, Mapping, MutableSequence, Sequence
from dataclasses import dataclass, replace
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import cast

import pyarrow.parquet as pq

from rokstad.configuration.model import Configuration
from rokstad.configuration.placement import group_links
from rokstad.errors import RokstadError
from rokstad.formats.scenario import Scenario, load_scenario
from rokstad.kernel_loading import compile_kernels
from rokstad.net.session import ClusterSession
from rokstad.net.transport import PeerKind
from rokstad.node.logs import configure_logging
from rokstad.processes import request_parent_death_signal, run_until_signal
from rokstad.protocol.link import LinkConfig
from rokstad.simulation.field import FieldLog
from rokstad.simulation.live.conflicts import validate_stored_readings
from rokstad.simulation.live.driver import FieldDriver
from rokstad.simulation.live.edges import EdgeSite, register_edges
from rokstad.simulation.live.provisioning import build_link_configs
from rokstad.simulation.outputs import SCHEMAS, RunWriter, TableName

_TABLES: tuple[TableName, ...] = ("packets", "acks")
_READINGS_PER_SECOND_PER_WORKER = 10_000
_CLUSTER_TIMEOUT_SECONDS = 120.0


@dataclass(frozen=True)
class FieldOptions:
    """With `worker_count` None, the number of processes follows from the load."""

    cluster_directory: Path
    output_directory: Path
    speed: float = 1.0
    links: Sequence[str] = ()
    starts_now: bool = False
    worker_count: int | None = None
    has_edges: bool = True
    # The sensors that have readings from before the run.
    continued_ids: frozenset[str] = frozenset()


def run_field(
    scenario: Scenario, options: FieldOptions, report_progress: Callable[[int, int], None]
) -> int:
    """Return the number of late beacons, once every reading is acknowledged.

    `report_progress` gets the numbers of simulated and of all sensor-seconds. After SIGINT or
    SIGTERM, the output files are complete up to that moment.
    """
    configuration = run_until_signal(fetch_configuration(options.cluster_directory))
    configs = build_link_configs(scenario, configuration, options.cluster_directory, options.links)
    start = _get_next_second() if options.starts_now else scenario.start
    continued_ids = validate_stored_readings(
        scenario,
        configs,
        options.cluster_directory,
        start,
        retention_days=configuration.retention_days,
    )
    return run_links(
        scenario, configs, replace(options, continued_ids=continued_ids), report_progress
    )


def run_links(
    scenario: Scenario,
    configs: Mapping[str, LinkConfig],
    options: FieldOptions,
    report_progress: Callable[[int, int], None],
) -> int:
    """Like `run_field`, with the sensors provisioned from `configs`."""
    total = scenario.row_count * sum(len(config.sensors) for config in configs.values())
    shares = _partition_links(configs, options)

    def report_count(count: int) -> None:
        report_progress(min(count, total), total)

    if len(shares) == 1:
        return _drive_links(scenario, configs, options, _get_next_second, report_count)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".parts-", dir=options.output_directory) as name:
        try:
            parts = replace(options, output_directory=Path(name))
            return _run_workers(scenario.path, shares, parts, report_count)
        finally:
            _merge_parts(Path(name), options.output_directory)


async def fetch_configuration(directory: Path) -> Configuration:
    session = ClusterSession(directory, PeerKind.GATEWAY, timeout_seconds=_CLUSTER_TIMEOUT_SECONDS)
    async with contextlib.aclosing(session):
        return await session.fetch_configuration()


def _get_next_second() -> int:
    return math.ceil(time.time())


def _partition_links(
    configs: Mapping[str, LinkConfig], options: FieldOptions
) -> list[dict[str, LinkConfig]]:
    groups = group_links({link: config.sensors for link, config in configs.items()})
    rate = options.speed * sum(group.sensor_count for group in groups)
    default_count = min(
        math.ceil(rate / _READINGS_PER_SECOND_PER_WORKER), (os.cpu_count() or 1) // 2
    )
    loads = [0] * max(1, min(options.worker_count or default_count, len(groups)))
    shares: list[dict[str, LinkConfig]] = [{} for _ in loads]
    for group in groups:
        index = loads.index(min(loads))
        loads[index] += group.sensor_count
        shares[index] |= {link: configs[link] for link in group.links}
    return shares


def _drive_links(
    scenario: Scenario,
    configs: Mapping[str, LinkConfig],
    options: FieldOptions,
    choose_start: Callable[[], int],
    report_count: Callable[[int], None],
) -> int:
    sample_count = 0

    def record_log(config: LinkConfig, log: FieldLog) -> None:
        nonlocal sample_count
        writer.write_log(config, log)
        sample_count += len(config.sensors)
        report_count(sample_count)

    async def run_driver(edge_sites: Sequence[EdgeSite]) -> int:
        session = ClusterSession(options.cluster_directory, PeerKind.GATEWAY)
        driver = FieldDriver(
            scenario,
            configs,
            session,
            speed=options.speed,
            record_log=record_log,
            edge_sites=edge_sites,
            continued_ids=options.continued_ids,
        )
        async with contextlib.aclosing(session):
            await (driver.run(choose_start) if options.starts_now else driver.run())
        return driver.late_beacon_count

    directory = options.cluster_directory
    with (
        RunWriter(options.output_directory, _TABLES) as writer,
        register_edges(scenario, configs, directory, is_enabled=options.has_edges) as edge_sites,
    ):
        compile_kernels()
        return run_until_signal(run_driver(edge_sites))


@dataclass(frozen=True)
class _SharedState:
    """Memory that the parent and its workers share. The counts are indexed by worker."""

    barrier: Barrier
    start_second: MutableSequence[int]
    sample_counts: MutableSequence[int]
    late_beacon_counts: MutableSequence[int]

    def agree_on_start(self) -> int:
        if self.barrier.wait() == 0:
            self.start_second[0] = _get_next_second()
        self.barrier.wait()
        return self.start_second[0]


def _run_workers(
    scenario_path: Path,
    shares: Sequence[Mapping[str, LinkConfig]],
    options: FieldOptions,
    report_count: Callable[[int], None],
) -> int:
    context = multiprocessing.get_context("spawn")
    arrays = (context.RawArray("q", size) for size in (1, len(shares), len(shares)))
    state = _SharedState(
        context.Barrier(len(shares)), *(cast(MutableSequence[int], array) for array in arrays)
    )
    workers = [
        context.Process(target=_run_worker, args=(scenario_path, configs, options, state, index))
        for index, configs in enumerate(shares)
    ]
    try:
        for worker in workers:
            worker.start()
        while (statuses := {worker.exitcode for worker in workers}) != {0}:
            if failures := statuses - {0, None}:
                raise RokstadError(f"a worker process exited with status {failures.pop()}")
            report_count(sum(state.sample_counts))
            time.sleep(0.2)
    finally:
        running = [worker for worker in workers if worker.is_alive()]
        deadline = time.monotonic() + 10
        for worker in running:
            worker.terminate()
        for worker in running:
            worker.join(max(0.0, deadline - time.monotonic()))
            worker.kill()
    return sum(state.late_beacon_counts)


def _run_worker(
    scenario_path: Path,
    configs: Mapping[str, LinkConfig],
    options: FieldOptions,
    state: _SharedState,
    index: int,
) -> None:
    def report_count(count: int) -> None:
        state.sample_counts[index] = count

    request_parent_death_signal()
    configure_logging()
    options = replace(options, output_directory=options.output_directory / str(index))
    try:
        state.late_beacon_counts[index] = _drive_links(
            load_scenario(scenario_path), configs, options, state.agree_on_start, report_count
        )
    except KeyboardInterrupt:
        sys.exit(1)
    except (RokstadError, OSError) as error:
        sys.exit(f"error: {error}")


def _merge_parts(parts_directory: Path, output_directory: Path) -> None:
    for table in _TABLES:
        path = output_directory / f"{table}.parquet"
        with pq.ParquetWriter(path, SCHEMAS[table], compression="zstd") as writer:
            for part in sorted(parts_directory.glob(f"*/{path.name}")):
                for batch in pq.ParquetFile(part).iter_batches():
                    writer.write_batch(batch)
