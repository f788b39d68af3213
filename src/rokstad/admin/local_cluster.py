"""The node processes of a cluster on this machine."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Self

from rokstad.context.settings import SETTINGS_FILE
from rokstad.errors import InvalidInputError, RokstadError
from rokstad.node.etcd.binary import find_etcd
from rokstad.processes import start_process, stop_processes

_STOP_TIMEOUT_SECONDS = 8.0
_LOG_EXCERPT_BYTES = 2000


class LocalCluster:
    """Runs each node in its own process group, and stops them all on exit.

    With `has_log_files`, a node logs to DIR/<name>.log instead of standard error.
    """

    def __init__(self, directory: Path, *, has_log_files: bool = True) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._has_log_files = has_log_files

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_nodes(*self.processes)

    def list_nodes(self) -> list[str]:
        names = sorted(path.parent.name for path in self.directory.glob(f"node-*/{SETTINGS_FILE}"))
        if not names:
            raise InvalidInputError(f"{self.directory} has no nodes; run `rokstad cluster init`")
        return names

    def start_nodes(self, *names: str) -> None:
        find_etcd()
        for name in names:
            command = [sys.executable, "-m", "rokstad", "node", str(self.directory / name)]
            log_path = self.get_log_path(name)
            with log_path.open("ab") if self._has_log_files else contextlib.nullcontext() as output:
                self.processes[name] = start_process(command, output=output, has_own_group=True)

    def stop_nodes(self, *names: str) -> None:
        """Shut nodes down in order; kill whatever remains of their process groups."""
        try:
            stop_processes([self.processes[name] for name in names], _STOP_TIMEOUT_SECONDS)
        finally:
            self.kill_nodes(*names)

    def kill_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def signal_nodes(self, signal_number: signal.Signals, *names: str) -> None:
        """Send a signal to the nodes and their etcd members."""
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, signal_number)

    def check_processes(self) -> None:
        """Raise `RokstadError`, with the end of its log, if a node has exited."""
        for name, process in self.processes.items():
            if process.poll() is not None:
                log = self.get_log_path(name).read_bytes() if self._has_log_files else b""
                excerpt = log[-_LOG_EXCERPT_BYTES:].decode(errors="replace")
                raise RokstadError(f"{name} exited with status {process.returncode}\n{excerpt}")

    def get_log_path(self, name: str) -> Path:
        return self.directory / f"{name}.log"
