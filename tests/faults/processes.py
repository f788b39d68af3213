"""The named child processes of a fault run, each in its own session."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from tests.faults.damage_reports import REPORT_HEADING

REPOSITORY = Path(__file__).parents[2]
# Detects a hang. It is not a speed requirement, and allows for compilation on a busy machine.
TIMEOUT_SECONDS = 240

T = TypeVar("T")


def wait_until(get_result: Callable[[], T], description: str) -> T:
    """Return the first true value of `get_result`, or raise TimeoutError."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {TIMEOUT_SECONDS} s waiting until {description}")
        time.sleep(0.3)
    return result


class Processes:
    def __init__(self, log_directory: Path) -> None:
        log_directory.mkdir(parents=True)
        self._log_directory = log_directory
        self._processes: dict[str, subprocess.Popen] = {}

    def start_process(
        self,
        name: str,
        *arguments: object,
        module: str = "rokstad",
        stdin: int = subprocess.DEVNULL,
        stdout: int | None = None,
        **variables: str,
    ) -> None:
        with self.get_log_path(name).open("ab") as log:
            self._processes[name] = subprocess.Popen(
                [sys.executable, "-m", module, *map(str, arguments)],
                cwd=REPOSITORY,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"} | variables,
                stdin=stdin,
                stdout=stdout or log,
                stderr=log,
                start_new_session=True,
            )

    def run_command(self, *arguments: object, may_report_damage: bool = False) -> str:
        """Return the command's output. The caller checks a report of damage, if it allows one."""
        path = self.get_log_path("command")
        offset = path.stat().st_size if path.exists() else 0
        self.start_process("command", *arguments)
        status = self._processes["command"].wait(TIMEOUT_SECONDS)
        del self._processes["command"]
        output = path.read_bytes()[offset:].decode()
        if status and not (may_report_damage and status == 1 and REPORT_HEADING in output):
            raise ChildProcessError(f"{arguments[:2]} exited with status {status}: {output[-500:]}")
        return output

    def get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"

    def list_tracebacks(self) -> list[str]:
        """Return the end of each log entry that has a traceback, with its process's name."""
        return [
            f"{path.stem} logged an exception: {line[-400:]}"
            for path in sorted(self._log_directory.iterdir())
            for line in path.read_text(errors="replace").splitlines()
            if "Traceback (most recent call last)" in line
        ]

    def get_process_ids(self) -> dict[str, int]:
        return {name: process.pid for name, process in self._processes.copy().items()}

    def get_exit_statuses(self) -> dict[str, int]:
        """Return the status of each process that has exited by itself."""
        statuses = {name: process.poll() for name, process in self._processes.copy().items()}
        return {name: status for name, status in statuses.items() if status is not None}

    def send_signal(self, name: str, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._processes[name].pid, number)

    def kill_process(self, name: str) -> None:
        self.send_signal(name, signal.SIGKILL)
        self._processes.pop(name).wait()

    def terminate_process(self, name: str) -> None:
        self._processes[name].terminate()
        self._processes[name].wait(TIMEOUT_SECONDS)
        self.kill_process(name)

    def close(self) -> None:
        for name in list(self._processes):
            self.kill_process(name)
