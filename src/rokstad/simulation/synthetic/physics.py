"""The noise-free response of a dam.

A load is a row of independent point sources along the crest. A sensor reads the weighted sum of
the sources within the load's radius. Each source has its own seed, so any batch of sensors can be
computed alone, and adjacent links share sources.
"""

from dataclasses import dataclass
from zlib import crc32

import numpy as np
from scipy.signal import lfilter

from rokstad.arrays import FloatArray
from rokstad.simulation.synthetic.layout import (
    HEIGHT_METRES,
    SEEPAGE,
    STRAIN,
    TEMPERATURE,
    THICKNESS_METRES,
)
from rokstad.simulation.synthetic.settings import FieldSettings, Physics

# The start of the storm. This and the following times are fractions of the duration.
STORM_START = 0.35
# The end of the storm.
STORM_END = 0.8
GATE_OPENING_START = 0.5

_STORM_GAIN = 4.0
_SEEPAGE_METRES_PER_SECOND = 2.0
_THERMAL_LAG_SECONDS_PER_METRE = 15.0


@dataclass(frozen=True)
class _Load:
    """`innovation_std` is per second, at a sensor. `spacing` and `radius` are in metres."""

    name: str
    innovation_std: float
    relaxation_seconds: float
    spacing: float = 12.0
    radius: float = 130.0


_MEANS = {STRAIN: 350.0, SEEPAGE: 90.0, TEMPERATURE: 7.0}
_LOADS = {
    STRAIN: _Load("waves", 2.0, 2.5),
    SEEPAGE: _Load("pore pressure", 0.5, 15.0),
    TEMPERATURE: _Load("air", 0.005, 7200.0),
}
_MACHINERY = _Load("machinery", 0.4, 1.0, spacing=8.0, radius=45.0)
_SUNLIGHT = _Load("sunlight", 0.12, 600.0, spacing=50.0)
_SPILLWAY_LOADS = {
    STRAIN: _Load("spillway vibration", 3.0, 1.0, spacing=12.0, radius=80.0),
    SEEPAGE: _Load("tailwater", 0.8, 4.0, spacing=12.0, radius=80.0),
    TEMPERATURE: _Load("spray", 0.02, 300.0),
}


def compute_response(
    settings: FieldSettings,
    dam_index: int,
    kind: str,
    positions: FloatArray,
    rng: np.random.Generator,
) -> FloatArray:
    """Return the true values [sensors, seconds] at `positions`."""

    def compute_load(load: _Load) -> FloatArray:
        return _compute_load(settings, dam_index, load, positions)

    physics = settings.physics
    per_sensor = (len(positions), 1)
    response = compute_load(_LOADS[kind]) * rng.uniform(0.9, 1.1, per_sensor)
    if Physics.DRIVERS in physics and kind != TEMPERATURE:
        depth = 1 - positions[:, 2:] / HEIGHT_METRES
        response += depth**2 * _compute_reservoir_level(settings, dam_index)
    if Physics.DRIVERS in physics and kind == STRAIN:
        # A gauge's orientation sets the size and sign of its response.
        response += compute_load(_MACHINERY) * np.cos(rng.uniform(0, np.pi, per_sensor))
    if Physics.COUPLING in physics and kind != TEMPERATURE:
        gains = {STRAIN: 0.2} if kind == SEEPAGE else {SEEPAGE: 1.0, TEMPERATURE: 10.0}
        for other_kind, gain in gains.items():
            response += compute_load(_LOADS[other_kind]) * rng.uniform(0, 2 * gain, per_sensor)
    if Physics.GATE_OPENING in physics:
        elapsed = np.arange(settings.duration) - int(GATE_OPENING_START * settings.duration)
        spillway = _SPILLWAY_LOADS[kind]
        opened = compute_load(spillway) + 10 * spillway.innovation_std
        opened = 0.3 * response + opened * rng.uniform(0.5, 1.2, per_sensor)
        response += (opened - response) * np.clip(elapsed / 10, 0, 1)
    if Physics.DELAYS in physics and kind == SEEPAGE:
        seconds = np.arange(settings.duration)
        for series, y in zip(response, positions[:, 1], strict=True):
            series[:] = np.interp(seconds - y / _SEEPAGE_METRES_PER_SECOND, seconds, series)
    if Physics.DELAYS in physics and kind == TEMPERATURE:
        response += compute_load(_SUNLIGHT)
        for series, y in zip(response, positions[:, 1], strict=True):
            pole = np.exp(-1 / (1 + y * _THERMAL_LAG_SECONDS_PER_METRE))
            series[:] = lfilter([1 - pole], [1, -pole], series)
    response += _MEANS[kind] * rng.uniform(0.9, 1.1, per_sensor)
    return response


def _compute_load(
    settings: FieldSettings, dam_index: int, load: _Load, positions: FloatArray
) -> FloatArray:
    # Source i lies at x = i * spacing - radius, so the row begins before the dam does.
    first_source = int(positions[:, 0].min() // load.spacing)
    last_source = int((positions[:, 0].max() + 2 * load.radius) // load.spacing)
    load_seed = (settings.seed, dam_index, crc32(load.name.encode()))
    envelope = np.ones(settings.duration)
    if dam_index < settings.storm_dam_count:
        envelope = _compute_storm_envelope(settings.duration)
    weights = np.empty((len(positions), last_source + 1 - first_source))
    signals = np.empty((weights.shape[1], settings.duration))
    for index, source in enumerate(range(first_source, last_source + 1)):
        rng = np.random.default_rng((*load_seed, source))
        y, z = rng.uniform(0, (THICKNESS_METRES, HEIGHT_METRES))
        offsets = positions - (source * load.spacing - load.radius, y, z)
        weights[:, index] = np.maximum(0, 1 - (offsets**2).sum(axis=1) / load.radius**2) ** 3
        pole = np.exp(-1 / load.relaxation_seconds)
        gain, denominator = 1.0, [1, -pole]
        if Physics.RESONANCE in settings.physics and load == _LOADS[STRAIN]:
            # Neighbouring sources excite different ones of the dam's three modes.
            frequencies = np.random.default_rng(load_seed).uniform(0.4, 2.8, 3)
            gain, denominator = 0.5, [1, -2 * 0.95 * np.cos(frequencies[source % 3]), 0.95**2]
        innovations = envelope * rng.normal(0, load.innovation_std, settings.duration)
        signals[index] = lfilter([gain], denominator, innovations)
    weights /= np.maximum(np.linalg.norm(weights, axis=1, keepdims=True), 1e-9)
    return weights @ signals


def _compute_storm_envelope(duration: int) -> FloatArray:
    phase = np.clip(
        (np.arange(duration) / duration - STORM_START) / (STORM_END - STORM_START), 0, 1
    )
    envelope: FloatArray = 1 + (_STORM_GAIN - 1) * np.minimum(1, 2 * np.sin(np.pi * phase) ** 2)
    return envelope


def _compute_reservoir_level(settings: FieldSettings, dam_index: int) -> FloatArray:
    """Return the response at the dam's foot to two seiches and the daily regulation."""
    rng = np.random.default_rng((settings.seed, dam_index, crc32(b"reservoir")))
    periods = np.array([rng.uniform(25, 60), rng.uniform(200, 600), 86_400])
    phases = np.arange(settings.duration) / periods[:, None] + rng.random((3, 1))
    level: FloatArray = np.array([2.0, 8.0, 40.0]) @ np.sin(2 * np.pi * phases)
    return level
