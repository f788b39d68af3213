"""Which reconstructed values are instrument faults rather than measurements.

The limits and codes pass through the quantizer before the comparison, as the sample did. So a
sample within `[valid_min, valid_max]` is never invalid, and one that is outside by more than twice
the error bound always is.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from rokstad.arrays import BoolArray, FloatArray
from rokstad.codec.quantizer import quantize_values, reconstruct_values
from rokstad.protocol.inventory import SensorInfo

# Values that data loggers write for a failed measurement.
ERROR_CODES = (-6999.0, -7999.0, -9999.0, -99999.0, -2147483648.0)


class Validity(NamedTuple):
    """The valid reconstructed values: those in `[minimum, maximum]`, except `error_codes`."""

    minimum: float
    maximum: float
    error_codes: tuple[float, ...]

    def compute_inner_range(self) -> tuple[float, float]:
        """Return an open interval in which every value is valid."""
        lower = max([math.nextafter(self.minimum, -math.inf), *self.error_codes])
        return lower, math.nextafter(self.maximum, math.inf)

    def find_invalid(self, values: FloatArray) -> BoolArray:
        """Return whether each reconstructed value is invalid. NaN, for no sample, is not."""
        is_invalid = (values < self.minimum) | (values > self.maximum)
        if self.error_codes and np.any(values <= max(self.error_codes)):
            is_invalid |= np.isin(values, self.error_codes)
        return is_invalid


def find_invalid_values(
    values: FloatArray, sensors: Sequence[SensorInfo], run_lengths: Sequence[int]
) -> BoolArray:
    """Like `Validity.find_invalid`, for the concatenated runs of `sensors`."""
    is_invalid, offset = np.zeros(values.size, np.bool_), 0
    runs = zip(map(get_validity, sensors), run_lengths, strict=True)
    for validity, equal_runs in groupby(runs, key=itemgetter(0)):
        rows = slice(offset, offset := offset + sum(length for _, length in equal_runs))
        is_invalid[rows] = validity.find_invalid(values[rows])
    return is_invalid


def get_validity(sensor: SensorInfo) -> Validity:
    """Return the valid values of `sensor`. `ERROR_CODES` apply unless it has a `valid_min`."""
    return _compute_validity(sensor.error_bound, sensor.valid_min, sensor.valid_max)


def get_exact_validity(sensor: SensorInfo) -> Validity:
    """Like `get_validity`, for values that no quantizer has changed."""
    maximum = math.inf if sensor.valid_max is None else sensor.valid_max
    if sensor.valid_min is None:
        return Validity(-math.inf, maximum, ERROR_CODES)
    return Validity(sensor.valid_min, maximum, ())


@lru_cache(maxsize=4096)
def _compute_validity(
    error_bound: float, valid_min: float | None, valid_max: float | None
) -> Validity:
    samples = [
        -math.inf if valid_min is None else valid_min,
        math.inf if valid_max is None else valid_max,
        *(ERROR_CODES if valid_min is None else ()),
    ]
    symbols = quantize_values(np.array(samples, np.float64), error_bound)
    minimum, maximum, *codes = reconstruct_values(symbols, error_bound).tolist()
    # A bound that is larger than a code makes it indistinguishable from a measured zero.
    return Validity(minimum, maximum, tuple(code for code in codes if code))
