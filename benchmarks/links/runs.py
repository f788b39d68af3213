"""Runs `rokstad simulate` of any release as a subprocess, and checks its output files."""

import argparse
import json
import multiprocessing
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any, Self

from benchmarks.links.reference import check_delivery, check_freshness, generate_scenario

Result = dict[str, Any]

# The directory of this checkout's package.
SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
# The default of `rokstad simulate --max-age`.
DEFAULT_MAX_AGE = 60
# A file of this name beside a scenario is passed as `--rules`.
RULES_FILE = "rules.csv"
# The time in which an interrupted run may close its files.
_CLOSE_TIMEOUT_SECONDS = 10


@dataclass(frozen=True)
class Simulator:
    """The package in `source_directory`. No run continues past the Unix time `deadline`."""

    source_directory: Path = SOURCE_DIRECTORY
    timeout_seconds: float = 1800
    deadline: float = float("inf")

    @classmethod
    def from_options(cls, options: argparse.Namespace) -> Self:
        if not (options.source / "rokstad" / "__main__.py").is_file():
            sys.exit(f"--source must contain the package rokstad, got {options.source}")
        return cls(options.source.resolve(), options.timeout, time.time() + options.total_timeout)

    @property
    def is_past_deadline(self) -> bool:
        return time.time() >= self.deadline

    def measure_run(
        self, scenario_path: Path, output_directory: Path, max_age: int = DEFAULT_MAX_AGE
    ) -> Result:
        """Return `status`, and the checkers' figures if the run ended. Call once at a time.

        The status is `ok`, `violation` (of a promise or the radio's limits), `timeout`, `skipped`
        (by the deadline), `refused` (as invalid input) or `failed`.
        """
        initial_cpu_seconds = _get_child_cpu_seconds()
        result = self._run_process(scenario_path, output_directory, max_age)
        result["cpu_seconds"] = round(_get_child_cpu_seconds() - initial_cpu_seconds, 1)
        if result["status"] == "ok":
            result |= check_delivery.check_run(scenario_path, output_directory, max_age)
            if check_delivery.count_violations(result):
                return result | {"status": "violation"}
            try:
                result |= check_freshness.measure_freshness(scenario_path, output_directory)
            except ValueError as error:
                return result | {"status": "violation", "error": str(error)}
            result["summary"] = json.loads((output_directory / "summary.json").read_text())
            del result["summary"]["links"]
            result["sensor_receive_share"] = result["summary"].get("sensor_receive_share", 1)
        return result

    def _run_process(self, scenario_path: Path, output_directory: Path, max_age: int) -> Result:
        if self.is_past_deadline:
            return {"status": "skipped"}
        command = [sys.executable, "-P", "-m", "rokstad", "simulate", str(scenario_path)]
        command += [f"--output={output_directory}", f"--max-age={max_age}", "--no-report"]
        if (rules_path := scenario_path.with_name(RULES_FILE)).exists():
            command.append(f"--rules={rules_path}")
        environment = os.environ | {"PYTHONPATH": _prepend_path(self.source_directory)}
        with subprocess.Popen(
            command,
            env=environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            # A background job inherits an ignored SIGINT.
            preexec_fn=partial(signal.signal, signal.SIGINT, signal.SIG_DFL),
        ) as process:
            try:
                timeout = min(self.timeout_seconds, self.deadline - time.time())
                _, error = process.communicate(timeout=timeout)
            except subprocess.TimeoutExpired:
                status = "skipped" if self.is_past_deadline else "timeout"
                process.send_signal(signal.SIGINT)
                with suppress(subprocess.TimeoutExpired):
                    process.communicate(timeout=_CLOSE_TIMEOUT_SECONDS)
                return {"status": status}
            finally:
                process.kill()
        status = {0: "ok", 2: "refused"}.get(process.returncode, "failed")
        return {"status": status} | ({"error": error[-1500:].strip()} if process.returncode else {})

    def compile_kernels(self) -> None:
        """Run a small scenario, so that concurrent runs do not each compile the kernels."""
        with tempfile.TemporaryDirectory() as name:
            generate_scenario.write_scenario("irregular", Path(name), 900, 1, 40, 0)
            simulator = replace(self, timeout_seconds=Simulator.timeout_seconds)
            result = simulator.measure_run(Path(name, "scenario.toml"), Path(name, "run"))
        if result["status"] != "ok":
            sys.exit(f"the warm-up run did not succeed: {result}")


def measure_all(
    measure: Callable[[Simulator, Any], Result], tasks: Sequence[Any], options: argparse.Namespace
) -> Iterator[Result]:
    """Yield the result of each task in order, and append it to `--output` as a line of JSON."""
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    simulator = Simulator.from_options(options)
    simulator.compile_kernels()
    with (
        options.output.open("w") as file,
        ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool,
    ):
        for result in pool.map(partial(measure, simulator), tasks):
            print(json.dumps(result), file=file, flush=True)
            yield result


def add_run_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that `Simulator.from_options` and `measure_all` read."""
    parser.add_argument("--source", type=Path, default=SOURCE_DIRECTORY, help="a checkout's src")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--timeout", type=float, default=1800, help="seconds for one run")
    parser.add_argument(
        "--total-timeout", type=float, default=float("inf"), help="seconds until runs are skipped"
    )
    parser.add_argument("--output", type=Path, default=Path(os.devnull), help="JSON lines")


def _prepend_path(directory: Path) -> str:
    return os.pathsep.join(filter(None, [str(directory), os.environ.get("PYTHONPATH")]))


def _get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
