"""Compiles the Numba kernels of a link before a process has deadlines to meet."""

import fcntl
import functools
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numba.core import event

from rokstad.codec.hash_tree import Layout
from rokstad.codec.lanes import Lanes
from rokstad.drift.warm_up import call_drift_kernels
from rokstad.formats.scenario import RadioSettings
from rokstad.prediction.evidence import CONTEXT_SECONDS
from rokstad.prediction.factor_smoother import smooth_factors
from rokstad.processes import start_process
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MASTER_KEY_BYTES, LinkConfig
from rokstad.simulation.field import LinkField
from rokstad.simulation.runner import create_local_links

# Sensors on the link that is simulated to compile the kernels.
_SENSOR_COUNT = 12
# The duration of that simulation.
_SECONDS = 360
_START = 1_000_000_000


class _CompilerLock(event.Listener):  # type: ignore[misc]
    """Locks `file` at the first cache miss, until it is closed."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file

    def on_start(self, _event: object) -> None:
        fcntl.flock(self._file, fcntl.LOCK_EX)

    def on_end(self, _event: object) -> None:
        """Keep the lock for the remaining kernels."""


class _CacheMissError(Exception):
    pass


class _CompilerGuard(event.Listener):  # type: ignore[misc]
    """Raises `_CacheMissError` instead of compiling."""

    def on_start(self, _event: object) -> None:
        raise _CacheMissError

    def on_end(self, _event: object) -> None:
        """Do nothing, since no compilation has started."""


def call_with_cached_kernels(function: Callable[[], None]) -> None:
    """Call a module-level `function`. After a cache miss, a child process calls it first.

    A process that compiles the kernels keeps about 85 MiB more than one that loads them. If the
    child fails, this process compiles them, and reports any error.
    """
    try:
        with event.install_listener("numba:compile", _CompilerGuard()):
            return function()
    except _CacheMissError:
        program = f"from {function.__module__} import {function.__name__}; {function.__name__}()"
    with Path(os.devnull).open("wb") as output:
        start_process([sys.executable, "-P", "-c", program], output=output).wait()
    return function()


@functools.cache
def compile_kernels() -> None:
    """Simulate a small link until its model has settled, which calls every kernel of a link.

    On a cold cache, processes take turns: one compiles, and the others load its machine code.
    """
    with (
        Path(__file__).open("rb") as lock,
        event.install_listener("numba:compile", _CompilerLock(lock)),
    ):
        _simulate_link()
        call_drift_kernels()


def _simulate_link() -> None:
    sensors = tuple(
        SensorInfo(str(index), "", "", "", address=index) for index in range(_SENSOR_COUNT)
    )
    config = LinkConfig("", sensors, bytes(MASTER_KEY_BYTES))
    rng = np.random.default_rng(0)
    values = rng.normal(0, 2, (_SECONDS, 1)) + rng.normal(0, 0.03, (_SECONDS, _SENSOR_COUNT))
    field = LinkField(
        config, radio=RadioSettings(), events=(), seed=0, start=_START, chunks=iter([values])
    )
    link = create_local_links({"": config}, _START)[""]
    for _ in range(_SECONDS):
        arrivals = field.run_second()
        step = link.advance(field.second, arrivals)
        for beacon in step.beacons:
            field.transmit_beacon(beacon)
    list(link.poll_readings())
    Lanes(0, Layout(8, 0), 1).add_increment(0, 8, 0)
    # Only fields with delays or resonances reach the smoother.
    evidence = np.zeros((2, CONTEXT_SECONDS + 1))
    smooth_factors(evidence, CONTEXT_SECONDS, np.eye(1), 1.0, np.ones(1), np.empty((2, 1)))
