"""Write a scenario of slow signals, for a history on which calibrations are realistic.

Even addresses are piezometers in digits, odd ones their thermistors, and the last is a barometer.
"""

import argparse
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rokstad.formats.inventory_file import write_inventory
from rokstad.protocol.inventory import SensorInfo
from rokstad.storage.coverage import DAY_SECONDS

_SENSOR_COUNT, _DURATION = 8, 61 * DAY_SECONDS + 13


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    rng, seconds = np.random.default_rng(options.seed), np.arange(_DURATION)

    def draw_signal(level, daily_change, daily_cycle, noise):
        """Return a random walk that ends where it begins, with a daily cycle and white noise."""
        walk = rng.normal(0, daily_change / DAY_SECONDS**0.5, _DURATION)
        cycle = daily_cycle * np.sin(2 * np.pi * (seconds / DAY_SECONDS + rng.random()))
        return level + (walk - walk.mean()).cumsum() + cycle + rng.normal(0, noise, _DURATION)

    signals = [(8700, 5, 3, 0.1), (6, 0.3, 0.5, 0.02)] * (_SENSOR_COUNT // 2)
    signals[-1] = 1000, 5, 0.5, 0.03
    columns = {str(index): draw_signal(*each).round(2) for index, each in enumerate(signals)}
    options.output.mkdir(parents=True)
    timestamps = pa.array(seconds + 1_767_225_600, pa.timestamp("s", "UTC"))
    pq.write_table(
        pa.table({"timestamp": timestamps} | columns), options.output / "readings.parquet"
    )
    sensors = (SensorInfo(name, "dam", "link", "gauge") for name in columns)
    write_inventory(options.output / "sensors.csv", sensors)
    settings = 'seed = 1\nsensors = "sensors.csv"\nreadings = "readings.parquet"\n'
    (options.output / "scenario.toml").write_text(settings)


if __name__ == "__main__":
    main()
