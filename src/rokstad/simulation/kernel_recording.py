"""Records the argument types of a link's kernels. Run this module after changing one."""

import json
import pkgutil
import sys

import numpy as np
from numba.core.dispatcher import Dispatcher

from rokstad.codec.hash_tree import Layout
from rokstad.codec.lanes import Lanes
from rokstad.codec.packing import find_symbol_range
from rokstad.drift.warm_up import call_drift_kernels
from rokstad.formats.scenario import RadioSettings
from rokstad.kernel_loading import SIGNATURE_PATH, call_with_cached_kernels, encode_type
from rokstad.prediction.evidence import CONTEXT_SECONDS
from rokstad.prediction.factor_filter import filter_factors
from rokstad.prediction.factor_smoother import smooth_factors
from rokstad.prediction.group import Group
from rokstad.prediction.readings import Readings
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.link import MASTER_KEY_BYTES, LinkConfig
from rokstad.simulation.field import LinkField
from rokstad.simulation.runner import create_local_links
from rokstad.storage.tier_builder import call_reduction_kernels

# Sensors on the link that is simulated to call the kernels.
_SENSOR_COUNT = 12
# The duration of that simulation.
_SECONDS = 360
_START = 1_000_000_000


def call_kernels() -> None:
    """Simulate a small link until its model has settled, which calls every kernel of a link."""
    _simulate_link()
    _call_factor_kernels()
    call_drift_kernels()
    find_symbol_range(b"")
    call_reduction_kernels()


def record_signatures() -> str:
    """Return the content of the signature file. The process must have called no kernel yet."""
    # A kernel that only other kernels call has no signature if they were loaded from the cache.
    call_with_cached_kernels(call_kernels)
    return list_signatures()


def list_signatures() -> str:
    """Return a line for each signature that this process has compiled or loaded."""
    lines = {
        json.dumps([f"{kernel.__module__}:{kernel.__qualname__}", *map(encode_type, signature)])
        + "\n"
        for name, module in list(sys.modules.items())
        if name.startswith("rokstad.")
        for member in vars(module).values()
        for value in (vars(member).values() if isinstance(member, type) else [member])
        if isinstance(kernel := getattr(value, "__func__", value), Dispatcher)
        for signature in kernel.signatures
    }
    return "".join(sorted(lines))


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
    link.collector.get_status()
    Lanes(0, Layout(8, 0), 1).add_increment(0, 8, 0)


def _call_factor_kernels() -> None:
    """Call those that depend on which predictors a link's sensors choose, and on its losses."""
    readings, rng = Readings(np.zeros(_SENSOR_COUNT, np.int64), 56, 0), np.random.default_rng(0)
    group = Group(readings, slice(0, _SENSOR_COUNT))
    for index in range(_SENSOR_COUNT):
        group.store_symbols(index, 0, rng.integers(0, 9, 200))
    group.review_models()
    group.forecast_entropies(0, 200, 256)
    group.compute_entropies(0, 200, 256, [(1, 200, 256)])
    # Only fields with delays or resonances reach the smoother.
    evidence = np.zeros((2, CONTEXT_SECONDS + 1))
    for infer in (filter_factors, smooth_factors):
        infer(evidence, CONTEXT_SECONDS, np.eye(1), 1.0, np.ones(1), np.empty((2, 1)))


if __name__ == "__main__":
    # The compiling child process needs this module's importable name.
    SIGNATURE_PATH.write_text(pkgutil.resolve_name(f"{__spec__.name}:record_signatures")())
