"""Calls every kernel of drift surveillance, so that none is compiled while a link is served."""

import numpy as np

from rokstad.codec.packing import pack_symbols
from rokstad.drift.monitor import DriftMonitor
from rokstad.protocol.inventory import SensorInfo
from rokstad.protocol.records import Block

# Long enough for a model to be fitted and used.
_SECONDS = 300


def call_drift_kernels() -> None:
    """Evaluate one constant sensor."""
    monitor = DriftMonitor([SensorInfo("", "", "", "", address=0)])
    monitor.receive_records([Block(0, 0, _SECONDS, pack_symbols(np.zeros(_SECONDS, np.int64)))])
