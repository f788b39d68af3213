"""Writing of a synthetic scenario, in bounded memory."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import cycle
from pathlib import Path

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.formats.readings_file import allocate_series
from rokstad.formats.scenario import (
    RadioSettings,
    ScenarioEvent,
    ScenarioSettings,
    claim_directory,
    write_scenario,
)
from rokstad.protocol.inventory import SensorInfo
from rokstad.simulation.synthetic.faults import DEFECTS, add_noise, apply_defect, apply_drift
from rokstad.simulation.synthetic.layout import SensorGroup, create_groups, create_inventory
from rokstad.simulation.synthetic.physics import compute_response
from rokstad.simulation.synthetic.settings import DriftLayout, FieldSettings, Physics

_BATCH_VALUES = 4_000_000
_FAULTY_FRACTION = 0.05
# Drift begins between these fractions of the duration, while a storm approaches its peak.
_DRIFT_ONSET_RANGE = (0.42, 0.52)
_DEFAULT_RADIO = RadioSettings()


def generate_scenario(
    output_directory: Path,
    settings: FieldSettings,
    radio: RadioSettings = _DEFAULT_RADIO,
    events: Sequence[ScenarioEvent] = (),
    report_progress: Callable[[int], None] = lambda sensor_count: None,
) -> Path:
    """Write a scenario and its `reference.json`. Return the path of `scenario.toml`.

    `report_progress` receives the number of sensors computed so far.
    """
    seed_rng = np.random.default_rng(settings.seed)
    layout_rng, field_rng, defect_rng, drift_rng = seed_rng.spawn(4)
    groups = create_groups(settings, layout_rng)
    sensors = create_inventory(groups, settings, layout_rng)
    reference_path = output_directory / "reference.json"
    claim_directory(reference_path)
    series = allocate_series(output_directory, len(sensors), settings.duration)
    offset = 0
    for batch in _iterate_batches(groups, settings, field_rng):
        series[offset : offset + len(batch)] = batch
        offset += len(batch)
        report_progress(offset)
    defects = _apply_defects(series, sensors, settings, defect_rng)
    drifts = _apply_drifts(series, sensors, settings, drift_rng)
    reference = {"drifting_sensor_ids": list(drifts), "drifts": drifts, "defects": defects}
    scenario_settings = ScenarioSettings(settings.seed, radio=radio, events=tuple(events))
    path = write_scenario(output_directory, scenario_settings, sensors, settings.start, series)
    reference_path.write_text(json.dumps(reference, indent=2) + "\n")
    return path


def _iterate_batches(
    groups: list[SensorGroup], settings: FieldSettings, rng: np.random.Generator
) -> Iterator[FloatArray]:
    batch_size = _BATCH_VALUES // settings.duration
    is_heavy_tailed = Physics.HEAVY_NOISE in settings.physics
    for group in groups:
        for offset in range(0, len(group.positions), batch_size):
            positions = group.positions[offset : offset + batch_size]
            batch = compute_response(settings, group.dam_index, group.kind, positions, rng)
            add_noise(batch, group.kind, rng, is_heavy_tailed=is_heavy_tailed)
            yield batch


def _apply_defects(
    series: FloatArray, sensors: list[SensorInfo], settings: FieldSettings, rng: np.random.Generator
) -> dict[str, str]:
    """Return the defect given to each faulty sensor, by id."""
    if Physics.FAULTY_SENSORS not in settings.physics:
        return {}
    indices = rng.permutation(len(sensors))[: max(1, round(_FAULTY_FRACTION * len(sensors)))]
    defects = {}
    for index, defect in zip(indices, cycle(DEFECTS)):
        apply_defect(series[index], defect, rng)
        defects[sensors[index].sensor_id] = defect
    return defects


def _apply_drifts(
    series: FloatArray, sensors: list[SensorInfo], settings: FieldSettings, rng: np.random.Generator
) -> dict[str, dict[str, str | int]]:
    """Return the kind and first second of the drift given to each drifting sensor, by id."""
    if not settings.drift_fraction:
        return {}
    priorities = rng.random(len(sensors))
    if settings.drift_layout is DriftLayout.CONCENTRATED:
        link_priorities: dict[str, float] = defaultdict(rng.random)
        priorities = np.array([link_priorities[sensor.link] for sensor in sensors])
    drift_count = max(1, round(settings.drift_fraction * len(sensors)))
    indices = np.argsort(priorities, kind="stable")[:drift_count]
    drifts: dict[str, dict[str, str | int]] = {}
    for index, kind in zip(indices, cycle(settings.drift_kinds)):
        start = int(settings.duration * rng.uniform(*_DRIFT_ONSET_RANGE))
        apply_drift(series[index, start:], kind, rng)
        drifts[sensors[index].sensor_id] = {"kind": kind, "start": start}
    return drifts
