"""Write a scenario whose field follows a physical equation instead of a factor model.

The predictor was developed on DEVELOPMENT_FIELDS. HELD_OUT_FIELDS are for measuring only: do not
tune to them. Sensors are listed in random order, and their noise is a third of a quantizer step.
"""

import argparse
import csv
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.random import Generator
from numpy.typing import ArrayLike
from scipy.signal import lfilter

from rokstad.arrays import FloatArray

SENSOR_COUNT = 120
NOISE_STD = 0.1 / 3
# Simulated before the first row, so that a field starts near its steady state.
SPIN_UP_SECONDS = 600


class Field(NamedTuple):
    """Noise-free `values` [second, sensor], at `positions` [sensor, axis] in the unit square."""

    values: FloatArray
    positions: FloatArray
    kinds: tuple[str, ...] = ("strain",) * SENSOR_COUNT


def draw_positions(rng: Generator, axis_count: int, count: int = SENSOR_COUNT) -> FloatArray:
    """Return uniform positions that avoid the boundary."""
    return rng.uniform(0.03, 0.97, (count, axis_count))


def list_wavenumbers(count: int, axis_count: int) -> FloatArray:
    """Return [mode, axis] for `count` sine modes per axis."""
    return np.pi * (1.0 + np.indices((count,) * axis_count).reshape(axis_count, -1).T)


def compute_shapes(wavenumbers: FloatArray, positions: FloatArray) -> FloatArray:
    """Return the sine modes as [mode, position]."""
    return np.asarray(np.sin(wavenumbers[:, None] * positions).prod(axis=2))


def filter_modes(forces: FloatArray, exponents: ArrayLike) -> FloatArray:
    """Return each mode's response to `forces` [second, mode]. Its pole is exp(exponent)."""
    poles = zip(np.exp(exponents), forces.T, strict=True)
    return np.column_stack([lfilter([1.0], [1.0, -pole], force) for pole, force in poles])


def scale_changes(values: FloatArray, change_std: float) -> FloatArray:
    """Scale `values` so that their first differences have the deviation `change_std`."""
    return np.asarray(values * change_std / np.diff(values, axis=0).std())


def simulate_diffusion(rng: Generator, seconds: int) -> Field:
    """Solve the heat equation on a slab with 60 fluctuating sources."""
    positions, wavenumbers = draw_positions(rng, 2), list_wavenumbers(20, 2)
    squares = (wavenumbers**2).sum(axis=1)
    sources = lfilter([1.0], [1.0, -0.8], rng.normal(size=(seconds, 60)), axis=0)
    forces = sources @ compute_shapes(wavenumbers, draw_positions(rng, 2, 60)).T
    modes = filter_modes(forces * np.exp(-squares * 0.04**2 / 2), -1e-3 * squares)
    return Field(scale_changes(modes @ compute_shapes(wavenumbers, positions), 0.6), positions)


def simulate_beam(rng: Generator, seconds: int) -> Field:
    """Return the curvature of an Euler-Bernoulli beam under 8 random forces. High modes alias."""
    positions, wavenumbers = draw_positions(rng, 1), list_wavenumbers(16, 1)
    frequencies = 0.09 * (wavenumbers[:, 0] / np.pi) ** 2
    forces = rng.normal(size=(seconds, 8)) @ compute_shapes(wavenumbers, rng.random((8, 1))).T
    modes = filter_modes(forces, (1j - 0.02) * frequencies).imag
    return Field(scale_changes(modes @ compute_shapes(wavenumbers, positions), 1.5), positions)


def simulate_moving_loads(rng: Generator, seconds: int) -> Field:
    """Return the bending moment of a beam on an elastic foundation, under two-way traffic."""
    positions, values = draw_positions(rng, 1), np.zeros((seconds, SENSOR_COUNT))
    for middle in rng.uniform(0, seconds, seconds // 45):
        rows = np.arange(max(0, int(middle) - 90), min(seconds, int(middle) + 90))
        speed = rng.choice([-1, 1]) * rng.uniform(0.015, 0.035)
        distances = np.abs(0.5 + speed * (rows[:, None] - middle) - positions[:, 0]) / 0.08
        moments = np.exp(-distances) * (np.cos(distances) - np.sin(distances))
        values[rows] += rng.lognormal(0.0, 0.6) * moments
    return Field(scale_changes(values, 0.8), positions)


def simulate_turbulence(rng: Generator, seconds: int) -> Field:
    """Return eddies with a von Karman spectrum, which decay while a mean wind advects them."""
    positions, mode_count = draw_positions(rng, 2) * [1.0, 0.15], 500
    magnitudes = np.exp(rng.uniform(np.log(2), np.log(90), mode_count))
    angles = rng.uniform(0, 2 * np.pi, mode_count)
    wavenumbers = magnitudes[:, None] * np.column_stack([np.cos(angles), np.sin(angles)])
    decays = 0.006 * magnitudes ** (2 / 3)
    amplitudes = np.sqrt(decays * magnitudes / (1 + (magnitudes / 6) ** 2) ** (5 / 6))
    forces = amplitudes * (rng.normal(size=(seconds, mode_count, 2)) @ [1, 1j])
    modes = filter_modes(forces, -decays - 0.02j * wavenumbers[:, 0])
    values = (modes @ np.exp(1j * wavenumbers @ positions.T)).real
    return Field(scale_changes(values, 1.0), positions)


def simulate_plate(rng: Generator, seconds: int) -> Field:
    """Return the velocity of a Kirchhoff plate under a random pressure with gusts."""
    positions, wavenumbers = draw_positions(rng, 2), list_wavenumbers(6, 2)
    frequencies = 0.012 * (wavenumbers**2 @ [1.0, 1.7])
    gusts = np.exp(lfilter([1.0], [1.0, -0.99], rng.normal(0.0, 0.05, seconds)))
    forces = gusts[:, None] * rng.normal(size=(seconds, len(frequencies))) / frequencies
    modes = filter_modes(forces, (1j - 0.03) * frequencies).real
    return Field(scale_changes(modes @ compute_shapes(wavenumbers, positions), 1.5), positions)


def simulate_basin_waves(rng: Generator, seconds: int) -> Field:
    """Solve the damped wave equation in a basin with 5 sources, whose walls reflect."""
    positions, wavenumbers = draw_positions(rng, 2), list_wavenumbers(14, 2)
    magnitudes = np.linalg.norm(wavenumbers, axis=1)
    sources = compute_shapes(wavenumbers, draw_positions(rng, 2, 5)).T
    forces = rng.normal(size=(seconds, 5)) @ sources * np.exp(-((0.07 * magnitudes) ** 2) / 2)
    modes = filter_modes(forces, 0.05j * magnitudes - 0.05).imag
    return Field(scale_changes(modes @ compute_shapes(wavenumbers, positions), 1.0), positions)


def simulate_lattice(rng: Generator, seconds: int) -> Field:
    """Return the velocities of a chain of masses with unequal springs, under random impacts."""
    positions = rng.permutation(np.linspace(0.03, 0.97, SENSOR_COUNT))[:, None]
    extensions = np.diff(np.eye(SENSOR_COUNT)[positions[:, 0].argsort()], axis=0)
    stiffness = extensions.T * rng.lognormal(0.0, 0.3, SENSOR_COUNT - 1) @ extensions
    squares, shapes = np.linalg.eigh(stiffness + 0.05 * np.eye(SENSOR_COUNT))
    impacts = rng.normal(size=(seconds, 1)) * (rng.random((seconds, 1)) < 0.3)
    forces = impacts * np.exp(-(((rng.random((seconds, 1)) - positions.T) / 0.02) ** 2))
    modes = filter_modes(forces @ shapes, 1j * np.sqrt(squares) - 0.04).real
    return Field(scale_changes(modes @ shapes.T, 0.8), positions)


def simulate_channel(rng: Generator, seconds: int) -> Field:
    """Solve the advection-dispersion equation in a channel with 6 fluctuating inflows."""
    positions, values = draw_positions(rng, 1), np.zeros((seconds, SENSOR_COUNT))
    ages = np.arange(1.0, 160.0)
    variances = 4e-5 * ages + 1e-4
    for inlet in np.linspace(0.0, 0.8, 6):
        inflow = lfilter([1.0], [1.0, -0.7], rng.standard_t(5, seconds))
        responses = np.exp(-((positions - inlet - 0.01 * ages) ** 2) / (2 * variances))
        for index, response in enumerate(responses / np.sqrt(variances)):
            values[:, index] += np.convolve(inflow, response)[:seconds]
    return Field(scale_changes(values, 0.8), positions, ("seepage",) * SENSOR_COUNT)


def simulate_poroelasticity(rng: Generator, seconds: int) -> Field:
    """Return a diffusing pore pressure, and the strain of opposite sign that it causes nearby."""
    half, wavenumbers = SENSOR_COUNT // 2, list_wavenumbers(14, 2)
    positions = np.tile(draw_positions(rng, 2, half), (2, 1))
    positions += rng.normal(0.0, 0.005, positions.shape)
    squares = (wavenumbers**2).sum(axis=1)
    forces = rng.normal(size=(seconds, len(squares))) / np.sqrt(100 + squares)
    modes = filter_modes(forces, -0.02 - 4e-4 * squares)
    values = scale_changes(modes @ compute_shapes(wavenumbers, positions), 0.8)
    load = lfilter([1.0], [1.0, -0.9], rng.normal(0.0, 0.5, seconds))
    values[:, half:] = np.outer(load, positions[half:, 1]) - 0.7 * values[:, half:]
    return Field(values, positions, ("seepage",) * half + ("strain",) * half)


DEVELOPMENT_FIELDS = {
    "diffusion": simulate_diffusion,
    "beam": simulate_beam,
    "moving-loads": simulate_moving_loads,
    "turbulence": simulate_turbulence,
    "basin-waves": simulate_basin_waves,
}
HELD_OUT_FIELDS = {
    "plate": simulate_plate,
    "lattice": simulate_lattice,
    "channel": simulate_channel,
    "poroelasticity": simulate_poroelasticity,
}
FIELDS = DEVELOPMENT_FIELDS | HELD_OUT_FIELDS


def write_scenario(name: str, output_directory: Path, seconds: int, seed: int) -> None:
    """Write the inventory, readings and scenario file of the field `name`."""
    rng = np.random.default_rng(seed)
    field = FIELDS[name](rng, SPIN_UP_SECONDS + seconds)
    readings = field.values[SPIN_UP_SECONDS:] + rng.normal(100.0, 5.0, SENSOR_COUNT)
    readings += rng.normal(0.0, NOISE_STD, readings.shape)
    coordinates = 100 * np.pad(field.positions, ((0, 0), (0, 3 - field.positions.shape[1])))
    sensor_ids = [f"sensor-{index:03d}" for index in range(SENSOR_COUNT)]

    output_directory.mkdir(parents=True, exist_ok=True)
    with (output_directory / "sensors.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["sensor_id", "dam", "link", "kind", "x", "y", "z"])
        for sensor_id, kind, position in zip(sensor_ids, field.kinds, coordinates, strict=True):
            writer.writerow([sensor_id, name, "link-000", kind, *position.round(2)])
    timestamps = np.datetime64("2027-01-01T00:00:00", "s") + np.arange(seconds)
    columns = [pa.array(timestamps, pa.timestamp("s", "UTC")), *readings.T]
    table = pa.table(columns, names=["timestamp", *sensor_ids])
    pq.write_table(table, output_directory / "readings.parquet", use_dictionary=False)
    (output_directory / "scenario.toml").write_text(
        f'seed = {seed}\nsensors = "sensors.csv"\nreadings = "readings.parquet"\n\n'
        "[radio]\nbytes_per_second = 250\nloss = 0.05\n"
    )


def main() -> None:
    """Write the scenario that the command line names."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=FIELDS)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seconds", type=int, default=7200)
    parser.add_argument("--seed", type=int, default=1)
    write_scenario(**vars(parser.parse_args()))


if __name__ == "__main__":
    main()
