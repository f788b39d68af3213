"""The choice of the error distribution's shape."""

import numpy as np

from rokstad.arrays import FloatArray
from rokstad.codec.distribution import SHAPE_COUNT
from rokstad.structs import compiled_struct

# Moderate tails, until errors have been seen.
_INITIAL_SHAPE = 1
# Per review.
_COST_DECAY = 0.98


@compiled_struct
class ShapeChoice:
    """`index` is the shape with the lowest recent `costs`, which the learning kernels add to."""

    index: int
    costs: FloatArray

    def __init__(self) -> None:
        self.index, self.costs = _INITIAL_SHAPE, np.zeros(SHAPE_COUNT)

    def review_costs(self) -> None:
        """Choose the shape again."""
        self.index = int(self.costs.argmin()) if self.costs.any() else _INITIAL_SHAPE
        self.costs[:] *= _COST_DECAY
